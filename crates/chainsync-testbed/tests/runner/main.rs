//! Runs `chainsync-testbed run` on real processes. It finds the `chainsync` binary beside itself,
//! where `cargo test --workspace` builds it.

mod command;
mod scenarios;

use std::path::Path;
use std::process::{Command, Output};

use parking_lot::{Condvar, Mutex};

/// A short scenario uses less than one core on average, for the node and all its peers.
const CORES_PER_RUN: usize = 2;

static RUN_COUNT: Mutex<usize> = Mutex::new(0);
static RUN_FINISHED: Condvar = Condvar::new();

/// The right to use [`CORES_PER_RUN`] cores. Runs have wall-clock bounds, so they must not compete.
struct RunPermit;

impl RunPermit {
    fn acquire() -> Self {
        let core_count = std::thread::available_parallelism().unwrap().get();
        let mut run_count = RUN_COUNT.lock();
        RUN_FINISHED
            .wait_while(&mut run_count, |count| *count >= (core_count / CORES_PER_RUN).max(1));
        *run_count += 1;
        Self
    }
}

impl Drop for RunPermit {
    fn drop(&mut self) {
        *RUN_COUNT.lock() -= 1;
        RUN_FINISHED.notify_one();
    }
}

/// Returns `chainsync-testbed run SCENARIO`, with all of its files in Cargo's target directory.
fn build_run_command(scenario: &Path) -> Command {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR"));
    let mut command = Command::new(env!("CARGO_BIN_EXE_chainsync-testbed"));
    command.env("CHAINSYNC_TESTBED_CACHE", directory.join("cache")).env("TMPDIR", directory);
    command.arg("run").arg(scenario);
    command
}

/// Asserts the exit code, and returns everything that the command printed.
#[track_caller]
fn assert_exit_code(output: &Output, expected: i32) -> String {
    let text = String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned();
    assert_eq!(output.status.code(), Some(expected), "{text}");
    text
}
