//! The runner itself: its report, its exit codes, its cleanup, and that it catches faulty nodes.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::{RunPermit, assert_exit_code, build_run_command};

/// A sync of 2 s.
const SCENARIO: &str = r#"
chain = { blocks = 500, body_size = { distribution = "fixed", mean = "10kB" } }
peers = [{ name = "honest", count = 2, behavior = "honest", bandwidth = "1MB/s" }]
node.downlink = "10MB/s"
"#;

struct Fixture {
    directory: TempDir,
    _permit: RunPermit,
}

impl Fixture {
    fn new(other_keys: &str) -> Self {
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let fixture = Self { directory, _permit: RunPermit::acquire() };
        fs::write(fixture.get_path("scenario.toml"), format!("{SCENARIO}{other_keys}")).unwrap();
        fixture
    }

    /// Makes the node a shell script that runs `prologue` and then the real node. In it, `$1` is
    /// the subcommand, `$3` the config file and `$data` the data directory.
    fn with_faulty_node(other_keys: &str, prologue: &str) -> Self {
        let fixture = Self::new(&format!("node.binary = 'node.sh'\n{other_keys}"));
        let binary = Path::new(env!("CARGO_BIN_EXE_chainsync-testbed")).with_file_name("chainsync");
        let script =
            format!("#!/bin/sh\ndata=\"${{3%.toml}}.data\"\n{prologue}\nexec {binary:?} \"$@\"\n");
        let path = fixture.get_path("node.sh");
        fs::write(&path, script).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        fixture
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_command(&self) -> Command {
        let mut command = build_run_command(&self.get_path("scenario.toml"));
        command.arg("--work-dir").arg(self.get_path("work"));
        command.arg("--report").arg(self.get_path("report.json"));
        command
    }

    /// Returns the printed text and the report.
    #[track_caller]
    fn run_scenario(&self, expected_code: i32) -> (String, Value) {
        let text = assert_exit_code(&self.build_command().output().unwrap(), expected_code);
        assert_eq!(self.count_remaining_resources(), 0);
        (text, serde_json::from_slice(&fs::read(self.get_path("report.json")).unwrap()).unwrap())
    }

    /// Counts the entries of the work directory, and the processes whose arguments name it.
    fn count_remaining_resources(&self) -> usize {
        let directory = self.get_path("work");
        let processes = procfs::process::all_processes().unwrap().flatten();
        let arguments = processes.filter_map(|process| process.cmdline().ok());
        let is_in_directory = |argument: &String| Path::new(argument).starts_with(&directory);
        arguments.filter(|arguments| arguments.iter().any(is_in_directory)).count()
            + fs::read_dir(&directory).unwrap().count()
    }
}

fn list_rules(report: &Value) -> Vec<&str> {
    let violations = report["violations"].as_array().unwrap();
    violations.iter().map(|violation| violation["rule"].as_str().unwrap()).collect()
}

#[test]
fn report_has_every_documented_field() {
    let (_, report) = Fixture::new("").run_scenario(0);
    let numbers = "elapsed_seconds limit_seconds efficiency goodput_bytes_per_second \
        first_commit_seconds max_commit_gap_seconds p99_commit_gap_seconds max_recovery_seconds \
        peak_rss_bytes cpu_seconds peak_disk_bytes peak_buffered_bytes redundant_ratio \
        hostile_bytes source_egress_ratio honest_peers_banned hostile_peers_banned";
    for field in numbers.split_whitespace() {
        assert!(report[field].is_number() && report["nodes"][0][field] == report[field], "{field}");
    }
    assert_eq!(report["outcome"], "tip");
    assert_eq!(report["committed_height"], 400);
    assert_eq!(report["committed_hash"], report["expected_hash"]);
    assert!(report["source_egress_ratio"].as_f64() >= Some(0.8));
    assert!(report["peak_disk_bytes"].as_u64() >= Some(4_000_000));
    assert!(report["peak_rss_bytes"].as_u64() > Some(1_000_000));
}

#[test]
fn second_download_after_a_wipe_is_redundant() {
    let event = "events = [{ at_height = 200, action = 'wipe', target = 'node' }]";
    let (_, report) = Fixture::new(event).run_scenario(0);
    assert!(report["redundant_ratio"].as_f64() >= Some(0.5), "{}", report["redundant_ratio"]);
}

#[test]
fn timeout_fails_the_run() {
    let (_, report) = Fixture::new("timeout = '500ms'").run_scenario(1);
    assert_eq!(report["outcome"], "timeout");
}

#[test]
fn invalid_scenario_is_refused_with_its_line() {
    let text =
        assert_exit_code(&Fixture::new("tmeout = '1s'").build_command().output().unwrap(), 2);
    assert!(text.contains("line 5") && text.contains("unknown field `tmeout`"), "{text}");
}

#[test]
fn node_that_exits_is_reported_with_its_log() {
    let (text, report) = Fixture::with_faulty_node("", "echo fatal error; exit 3").run_scenario(1);
    assert_eq!(list_rules(&report), ["unexpected_exit"]);
    assert!(text.contains("  fatal error"), "{text}");
}

#[test]
fn node_that_loses_its_data_in_a_restart_is_caught() {
    let event = "events = [{ at_height = 200, action = 'kill', target = 'node', duration = '0s' }]";
    let fixture = Fixture::with_faulty_node(event, r#"[ "$1" = run ] && rm -rf "$data""#);
    assert_eq!(list_rules(&fixture.run_scenario(1).1), ["height_regression"]);
}

#[test]
fn store_that_lacks_its_bodies_is_caught() {
    let fixture = Fixture::with_faulty_node("", r#"[ "$1" = verify ] && rm "$data"/segments/*"#);
    assert_eq!(list_rules(&fixture.run_scenario(1).1), ["damaged_store"]);
}

#[test]
fn pinned_node_sees_only_its_cores() {
    let prologue = r#"[ "$1" = verify ] || [ "$(nproc)" = 1 ] || exit 3"#;
    Fixture::with_faulty_node("node.cores = 1", prologue).run_scenario(0);
}

#[test]
#[ignore = "needs root, to create a cgroup"]
fn node_above_its_cgroup_limit_is_killed() {
    let keys = "node.memory_budget = '16MiB'\nnode.cgroup_memory_limit = true";
    let fixture =
        Fixture::with_faulty_node(keys, "exec dd if=/dev/zero of=/dev/null bs=100M count=1");
    let (text, _) = fixture.run_scenario(1);
    assert!(text.contains("SIGKILL"), "{text}");
}

#[test]
#[ignore = "needs root, to create a cgroup"]
fn default_budget_fits_the_cgroup_and_a_larger_one_is_refused() {
    let keys = "node.memory_budget = '448MiB'\nnode.cgroup_memory_limit = true";
    let binary = Path::new(env!("CARGO_BIN_EXE_chainsync-testbed")).with_file_name("chainsync");
    let prologue = format!(
        r#"sed -i /^memory_budget/d "$3"
        check_config() {{ {binary:?} config check --config "$1" 2>&1; }}
        if [ "$1" = run ]; then
            check_config "$3" | grep -q '^memory_budget  *256MiB' || exit 3
            CHAINSYNC_MEMORY_BUDGET=449MiB check_config "$3" | grep -q 'at most 448MiB' || exit 4
        fi"#
    );
    Fixture::with_faulty_node(keys, &prologue).run_scenario(0);
}

#[test]
fn signal_to_the_runner_leaves_no_process_and_no_file() {
    for signal in [Signal::INT, Signal::KILL] {
        // A stopped process cannot notice that its parent is gone.
        let fixture =
            Fixture::new("events = [{ at_height = 1, action = 'pause', target = 'honest' }]");
        let mut runner = fixture.build_command().stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(runner.stderr.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("Pause")));
        assert!(fixture.count_remaining_resources() >= 5);

        kill_process(Pid::from_child(&runner), signal).unwrap();
        assert!(!runner.wait().unwrap().success());
        let deadline = Instant::now() + Duration::from_secs(20);
        while fixture.count_remaining_resources() > 0 {
            assert!(Instant::now() < deadline, "processes or files remain after {signal:?}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
}

/// Bug 7801. Learned addresses bypass the shaped links, and take the slots of listed peers.
#[test]
fn member_discovery_is_off_in_every_release_that_has_the_key() {
    for (version, expected_value) in [("0.4.0", ""), ("0.5.0", "false"), ("0.10.0", "false")] {
        let prologue = format!(
            r#"[ "$1" = --version ] && exec echo chainsync {version}
            [ "$1" = run ] && [ "$CHAINSYNC_MEMBER_DISCOVERY" != "{expected_value}" ] && exit 3"#
        );
        let keys = "node.has_fleet_key = true\nnode.old_binary = 'node.sh'\nnode.old_count = 1";
        Fixture::with_faulty_node(keys, &prologue).run_scenario(0);
    }
}
