//! A `chainsync` installation and its process.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::OnceLock;

use chainsync::api::{HeaderDocument, StatusDocument};
use chainsync::config::ConfigFile;
use chainsync::units::{ByteRate, ByteSize};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::process::{Process, draw_address, wait_for_value};

pub(crate) const CONFIRMATION_DEPTH: u64 = 6;

pub(crate) struct Daemon {
    pub(crate) config: ConfigFile,
    pub(crate) log_filter: &'static str,
    process: Option<Process>,
    agent: ureq::Agent,
    directory: TempDir,
}

impl Daemon {
    /// `peers` must not be empty, or a public network's DNS seeds would be resolved.
    pub(crate) fn new(chain: &str, peers: &[SocketAddr], checkpoint: (u64, &str)) -> Self {
        assert!(!peers.is_empty() && peers.iter().all(|peer| peer.ip().is_loopback()));
        let (height, hash) = checkpoint;
        let anchor = format!("checkpoints = [{{ height = {height}, hash = {hash:?} }}]");
        let config = ConfigFile {
            chain: chain.into(),
            data_directory: "data".into(),
            peers: peers.iter().map(SocketAddr::to_string).collect(),
            api_address: Some(draw_address()),
            confirmation_depth: Some(CONFIRMATION_DEPTH),
            anchor: Some(toml::from_str(&anchor).unwrap()),
            ..ConfigFile::default()
        };
        let agent = ureq::Agent::config_builder().proxy(None).build().into();
        Self {
            config,
            log_filter: "info",
            process: None,
            agent,
            directory: TempDir::new().unwrap(),
        }
    }

    fn write_config(&self) -> PathBuf {
        let path = self.directory.path().join("chainsync.toml");
        fs::write(&path, toml::to_string(&self.config).unwrap()).unwrap();
        path
    }

    pub(crate) fn build_command(&self, subcommand: &str) -> Command {
        let testbed_binary = Path::new(env!("CARGO_BIN_EXE_chainsync-testbed"));
        let mut command = Command::new(testbed_binary.with_file_name("chainsync"));
        command.env_clear().args([subcommand, "--config"]).arg(self.write_config());
        command.env("RUST_LOG", self.log_filter);
        command
    }

    pub(crate) fn kill_process(&mut self) {
        self.process = None;
    }

    /// Starts the process, after SIGKILL of any previous one.
    pub(crate) fn restart(&mut self) {
        self.process = None;
        let log_path = self.directory.path().join("chainsync.log");
        self.process = Some(Process::spawn(&mut self.build_command("run"), log_path));
    }

    /// Makes the daemon a member of the fleet that all such daemons form.
    pub(crate) fn set_fleet_key(&mut self) {
        static KEY: OnceLock<Vec<u8>> = OnceLock::new();
        let path = self.directory.path().join("fleet.key");
        chainsync::config::create_fleet_key_file(&path).unwrap();
        fs::write(&path, KEY.get_or_init(|| fs::read(&path).unwrap())).unwrap();
        self.config.fleet_key_file = Some(path);
    }

    /// Makes the daemon a signer, and returns its public key.
    pub(crate) fn create_signing_key(&mut self) -> String {
        let path = self.config.signing_key_file.insert(self.directory.path().join("signer.key"));
        chainsync::config::create_key_file(path).unwrap();
        chainsync::config::read_key_file(path).unwrap().public_key().to_string()
    }

    /// Returns the path of the file `name` in the data directory.
    pub(crate) fn get_data_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(&self.config.data_directory).join(name)
    }

    /// Kills the process and deletes its data.
    pub(crate) fn wipe_data(&mut self) {
        self.process = None;
        fs::remove_dir_all(self.directory.path().join("data")).unwrap();
    }

    /// Makes the next process stop downloading after at most 100 blocks, each of which takes a page.
    pub(crate) fn block_download(&mut self) {
        self.config.execution_rate = Some(ByteRate(0));
        self.config.staging_quota = Some(ByteSize(100 * 4096));
    }

    pub(crate) fn resume_download(&mut self) {
        self.config.execution_rate = None;
        self.write_config();
        self.process.as_ref().unwrap().send_signal(Signal::HUP);
    }

    /// Stops the process, and checks its store with `chainsync verify`.
    pub(crate) fn stop_and_verify(&mut self) {
        let process = self.process.take().unwrap();
        process.send_signal(Signal::TERM);
        process.wait_for_success();
        let output = self.build_command("verify").output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }

    fn fetch_path(&self, path: &str) -> Option<ureq::Body> {
        let url = format!("http://{}{path}", self.config.api_address.unwrap());
        let mut request = self.agent.get(url);
        if let Some(path) = &self.config.api_admin_token_file {
            let token = fs::read_to_string(path).unwrap();
            request = request.header("authorization", format!("Bearer {}", token.trim()));
        }
        Some(request.call().ok()?.into_body())
    }

    pub(crate) fn fetch_text(&self, path: &str) -> String {
        self.fetch_path(path).unwrap().read_to_string().unwrap()
    }

    #[track_caller]
    pub(crate) fn wait_for_metric(&self, name: &str, value: u64) {
        let expected = format!("{name} {value}");
        wait_for_value(&format!("the metrics have {expected}"), || {
            let metrics = self.fetch_path("/metrics")?.read_to_string().ok()?;
            metrics.lines().any(|line| line == expected).then_some(())
        });
    }

    pub(crate) fn is_ready(&self) -> bool {
        self.fetch_path("/readyz").is_some()
    }

    /// Returns the log of the current process once it contains `text`.
    #[track_caller]
    pub(crate) fn wait_for_log(&self, text: &str) -> String {
        let path = self.directory.path().join("chainsync.log");
        wait_for_value(&format!("the log has {text:?}"), || {
            fs::read_to_string(&path).ok().filter(|log| log.contains(text))
        })
    }

    /// Changes the last byte of `block` in the store's first segment.
    pub(crate) fn corrupt_body(&self, block: &bitcoin::Block) {
        let path = self.directory.path().join("data/segments/0000000000");
        let (segment, body) = (fs::read(&path).unwrap(), bitcoin::consensus::serialize(block));
        let offset = segment.windows(body.len()).position(|bytes| bytes == body).unwrap();
        let file = fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0xff], (offset + body.len() - 1) as u64).unwrap();
        file.sync_all().unwrap();
    }

    pub(crate) fn read_peak_rss_bytes(&self) -> u64 {
        self.process.as_ref().unwrap().read_peak_rss_bytes()
    }

    /// Returns the bytes that the store's segments occupy on disk.
    pub(crate) fn measure_segment_bytes(&self) -> u64 {
        let entries = fs::read_dir(self.directory.path().join("data/segments")).unwrap();
        entries.flatten().flat_map(|entry| entry.metadata()).map(|file| 512 * file.blocks()).sum()
    }

    pub(crate) fn fetch_hash(&self, height: u64) -> String {
        let mut body = self.fetch_path(&format!("/unconfirmed/headers/{height}")).unwrap();
        body.read_json::<HeaderDocument>().unwrap().hash
    }

    pub(crate) fn fetch_block(&self, height: u64) -> Vec<u8> {
        self.fetch_path(&format!("/unconfirmed/blocks/{height}")).unwrap().read_to_vec().unwrap()
    }

    #[track_caller]
    pub(crate) fn wait_for_status(
        &self,
        description: &str,
        condition: impl Fn(&StatusDocument) -> bool,
    ) -> StatusDocument {
        wait_for_value(description, || {
            self.fetch_path("/status")?.read_json().ok().filter(&condition)
        })
    }

    /// Waits until every block up to `tip_height` is stored, and committed if it is confirmed.
    #[track_caller]
    pub(crate) fn wait_for_tip(&self, tip_height: u64) -> StatusDocument {
        self.wait_for_status(&format!("the daemon's tip is {tip_height}"), |status| {
            (status.downloaded_height, status.committed_height + CONFIRMATION_DEPTH)
                == (tip_height, tip_height)
        })
    }
}
