//! Child processes, and requests to their HTTP servers.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use chainsync::SyncState;
use chainsync::api::StatusDocument;
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::Response;

use crate::fixture::Installation;

pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub(crate) fn wait_for_value<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[track_caller]
pub(crate) fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, || condition().then_some(()));
}

pub(crate) fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_chainsync"));
    command.args(arguments).env_clear();
    command
}

/// Runs `command`, checks its exit code, and returns its standard output.
#[track_caller]
pub(crate) fn expect_success(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?} gave {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// Runs `command`, checks that its exit code is 1, and returns both of its outputs.
#[track_caller]
pub(crate) fn expect_failure(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{command:?} gave {output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[track_caller]
pub(crate) fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "{part:?} is missing from:\n{text}");
    }
}

pub(crate) fn create_agent() -> ureq::Agent {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    config.timeout_global(Some(TIMEOUT)).build().into()
}

/// A child that is killed on drop. Its log is printed if the test fails.
pub(crate) struct Process {
    child: Child,
    log_path: PathBuf,
}

impl Process {
    pub(crate) fn spawn(command: &mut Command, log_path: PathBuf) -> Self {
        let child = command.stderr(File::create(&log_path).unwrap()).spawn().unwrap();
        Self { child, log_path }
    }

    pub(crate) fn spawn_without_log(command: &mut Command) -> Self {
        Self { child: command.spawn().unwrap(), log_path: PathBuf::new() }
    }

    pub(crate) fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        kill_process(self.get_pid(), signal).unwrap();
    }

    pub(crate) fn wait_for_exit(&mut self) -> ExitStatus {
        wait_for_value("the process exits", || self.poll_exit())
    }

    pub(crate) fn poll_exit(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().unwrap()
    }

    pub(crate) fn read_log(&self) -> String {
        fs::read_to_string(&self.log_path).unwrap_or_default()
    }

    /// Returns the first JSON log line whose message starts with `prefix`.
    #[track_caller]
    pub(crate) fn wait_for_log(&self, prefix: &str) -> Value {
        wait_for_value(&format!("{prefix:?} is logged"), || {
            let log = self.read_log();
            let lines = log.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            lines
                .map(|line| serde_json::from_str::<Value>(line).expect("every log line is JSON"))
                .find(|line| line["message"].as_str().is_some_and(|text| text.starts_with(prefix)))
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        if std::thread::panicking() {
            eprintln!("{}:\n{}", self.log_path.display(), self.read_log());
        }
    }
}

/// A running `chainsync run`.
pub(crate) struct Daemon {
    pub(crate) process: Process,
    pub(crate) api_address: String,
    pub(crate) token: Option<String>,
}

impl Daemon {
    pub(crate) fn start(installation: &Installation) -> Self {
        let mut command = create_command(&["run", "--config", &installation.write_config()]);
        Self::start_command(&mut command, installation)
    }

    /// `command` must end in `chainsync run`, in the same process.
    pub(crate) fn start_command(command: &mut Command, installation: &Installation) -> Self {
        let process = Process::spawn(command, installation.get_path("node.log"));
        let api_address = process.wait_for_log("started")["api_address"].as_str().unwrap().into();
        Self { process, api_address, token: None }
    }

    pub(crate) fn get_response(&self, path: &str) -> Response<ureq::Body> {
        let request = create_agent().get(format!("http://{}{path}", self.api_address));
        let add_token = |request: ureq::RequestBuilder<_>, token| {
            request.header("authorization", format!("Bearer {token}"))
        };
        self.token.iter().fold(request, add_token).call().unwrap()
    }

    #[track_caller]
    pub(crate) fn get_json<T: DeserializeOwned>(&self, path: &str) -> T {
        let mut response = self.get_response(path);
        assert_eq!(response.status(), 200, "{path}");
        response.body_mut().read_json().unwrap()
    }

    #[track_caller]
    pub(crate) fn wait_for_status(
        &self,
        description: &str,
        condition: impl Fn(&StatusDocument) -> bool,
    ) -> StatusDocument {
        wait_for_value(description, || Some(self.get_json("/status")).filter(&condition))
    }

    #[track_caller]
    pub(crate) fn wait_until_synced(&self, height: u64) -> StatusDocument {
        self.wait_for_status(&format!("the node is synced at height {height}"), |status| {
            (status.state, status.committed_height) == (SyncState::Synced, height)
        })
    }

    #[track_caller]
    pub(crate) fn wait_until_stalled(&self, code: &str) -> StatusDocument {
        self.wait_for_status(code, |status| status.stall_code.as_deref() == Some(code))
    }

    /// Writes the config and sends SIGHUP.
    pub(crate) fn reload(&self, installation: &Installation) {
        installation.write_config();
        self.process.send_signal(Signal::HUP);
    }

    pub(crate) fn stop(mut self) {
        self.process.send_signal(Signal::TERM);
        assert!(self.process.wait_for_exit().success());
        // The test may have sent another signal before.
        let line = self.process.wait_for_log("received a signal");
        assert!(matches!(line["signal"].as_str(), Some("SIGTERM" | "SIGINT")), "{line}");
        self.process.wait_for_log("stopped");
    }
}
