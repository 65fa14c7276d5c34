//! Runs `chainsync-testbed run` on real processes. It finds the `chainsync` binary beside itself,
//! where `cargo test --workspace` builds it.

mod command;
mod scenarios;

use std::path::Path;
use std::process::{Command, Output};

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
