//! Child processes and their addresses.

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Once;
use std::time::Duration;

use chainsync_testbed::run;
use rustix::process::{Pid, Signal, kill_process};

const TIMEOUT: Duration = Duration::from_secs(120);
/// CI shows only the last 100 lines, and a test has up to six processes.
const PRINTED_LINE_COUNT: usize = 12;
const PRINTED_LINE_LENGTH: usize = 240;

thread_local! {
    static PANIC_MESSAGE: RefCell<String> = RefCell::default();
}

/// Makes each panic also set [`PANIC_MESSAGE`].
fn install_panic_hook() {
    let previous_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        PANIC_MESSAGE.set(info.to_string());
        previous_hook(info);
    }));
}

#[track_caller]
pub(crate) fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    assert!(run::wait_until(TIMEOUT, condition), "timed out waiting until {description}");
}

#[track_caller]
pub(crate) fn wait_for_value<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let mut value = None;
    wait_until(description, || {
        value = poll();
        value.is_some()
    });
    value.unwrap()
}

/// Returns one of a million loopback addresses that scenario runs do not use. The port is below
/// the ephemeral range, so it is still free after a restart.
pub(crate) fn draw_address() -> SocketAddr {
    let [second, third, fourth] = [16..32, 0..255, 1..255].map(rand::random_range);
    ([127, second, third, fourth], rand::random_range(20_000..23_000)).into()
}

/// Unless the calling test has its process to itself, asserts that it passes in a new one, and returns `true`.
pub(crate) fn rerun_test_alone() -> bool {
    const VARIABLE: &str = "IS_ONLY_TEST";
    let thread = std::thread::current();
    // Concurrent tests run on threads that have their names.
    let name = thread.name().unwrap();
    if name == "main" || std::env::var_os(VARIABLE).is_some() {
        return false;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args([name, "--exact", "--include-ignored"]).env(VARIABLE, "1");
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains(" 1 passed;"), "{text}");
    true
}

/// A child that gets SIGKILL on drop. If the test fails, the end of its log is printed, and then
/// the panic message, so that this is the test's last output.
pub(crate) struct Process {
    child: Child,
    log_path: PathBuf,
}

impl Process {
    pub(crate) fn spawn(command: &mut Command, log_path: PathBuf) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(install_panic_hook);
        let log = File::create(&log_path).unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
        Self { child: child.unwrap_or_else(|error| panic!("{command:?}: {error}")), log_path }
    }

    pub(crate) fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    pub(crate) fn read_peak_rss_bytes(&self) -> u64 {
        let process = procfs::process::Process::new(self.child.id() as i32).unwrap();
        process.status().unwrap().vmhwm.unwrap() * 1024
    }

    pub(crate) fn wait_for_success(mut self) {
        let status = wait_for_value("the process exits", || self.child.try_wait().unwrap());
        assert!(status.success(), "{status}");
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
        if std::thread::panicking() {
            let log = fs::read_to_string(&self.log_path).unwrap_or_default();
            let lines: Vec<_> =
                log.lines().map(|it| format!("{it:.PRINTED_LINE_LENGTH$}")).collect();
            let tail = lines[lines.len().saturating_sub(PRINTED_LINE_COUNT)..].join("\n");
            let message = PANIC_MESSAGE.with_borrow(String::clone);
            eprintln!("{}:\n{tail}\nThe test {message}\n", self.log_path.display());
        }
    }
}

/// A file system in a private mount namespace, which lasts until its shell's input closes.
pub(crate) struct Disk {
    pub(crate) path: PathBuf,
    shell: Child,
    _directory: tempfile::TempDir,
}

impl Disk {
    pub(crate) fn mount_tmpfs(bytes: u64) -> Self {
        let script = format!(r#"mount -t tmpfs -o size={bytes} tmpfs "$0" && echo && read line"#);
        Self::run_shell(&["--map-root-user", "--mount"], &script)
    }

    /// Needs root. The device is an image beside the mount point.
    pub(crate) fn mount_ext4(bytes: u64) -> Self {
        let script = format!(
            r#"set -e; cd "$0/.."; truncate -s {bytes} image; mkfs.ext4 -q image
            while mount -o loop image "$0" && echo && read line; do
                cp --sparse=always image copy
                for attempt in $(seq 1000); do umount "$0" 2>/dev/null && break; sleep 0.01; done
                mountpoint -q "$0" && exit 1
                mv copy image
            done"#
        );
        Self::run_shell(&["--mount"], &script)
    }

    /// Replaces an ext4 file system by what its device has, without the dirty pages. It waits up to
    /// 10 s until no file is open, since clients may be reading a cookie.
    pub(crate) fn cut_power(&mut self) {
        self.shell.stdin.as_mut().unwrap().write_all(b"\n").unwrap();
        self.shell.stdout.as_mut().unwrap().read_exact(&mut [0]).expect("cannot mount the image");
    }

    fn run_shell(unshare_options: &[&str], script: &str) -> Self {
        let (directory, mut command) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
        let mount_point = directory.path().join("mount");
        fs::create_dir(&mount_point).unwrap();
        command.args(unshare_options).args(["sh", "-c", script]).arg(&mount_point);
        let mut shell = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        shell.stdout.as_mut().unwrap().read_exact(&mut [0]).expect("cannot mount a file system");
        let path = format!("/proc/{}/root{}", shell.id(), mount_point.display()).into();
        Self { path, shell, _directory: directory }
    }

    /// Returns the path of a new file that takes all free space.
    pub(crate) fn fill_space(&self) -> PathBuf {
        let path = self.path.join("filler");
        std::io::copy(&mut std::io::repeat(1), &mut File::create(&path).unwrap()).unwrap_err();
        path
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        self.shell.wait().ok();
    }
}
