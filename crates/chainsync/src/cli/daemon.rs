//! A running node with its API, progress reports, signals and reloads.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, ensure};
use chainsync::api::Api;
use chainsync::config::{ConfigFile, Settings};
use chainsync::{Anchor, ExecutionRate, NodeHandle, SocketExecutor, SyncState};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::MissedTickBehavior;

use super::ConfigArgument;
use super::check::list_warnings;
use super::console::Console;
use super::progress::ProgressReporter;
use super::site_lookup::update_sites;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Signals {
    hangup: Signal,
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    pub(super) fn install() -> io::Result<Self> {
        // The handler stays installed, so a write past `RLIMIT_FSIZE` fails instead of killing.
        drop(signal(SignalKind::from_raw(libc::SIGXFSZ))?);
        Ok(Self {
            hangup: signal(SignalKind::hangup())?,
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }
}

/// A running node with its settings.
pub(super) struct Daemon {
    /// As loaded at start, except for the keys that a reload changes.
    settings: Settings,
    pub(super) node: NodeHandle,
    execution_rate: Option<ExecutionRate>,
}

impl Daemon {
    pub(super) fn start(settings: Settings) -> anyhow::Result<Self> {
        let node = settings.build_node(settings.file.peers.clone())?;
        list_warnings(&settings).for_each(|warning| tracing::warn!("{warning}"));
        raise_descriptor_limit();
        crate::heap::limit_heap_retention(settings.definition.ledger_memory_bytes.unwrap_or(0));
        let Settings { file, definition, .. } = &settings;
        let node = node.sites(file.sites.build_map(&list_listen_ips(file), &BTreeMap::new()));
        let mut execution_rate = None;
        let node = match (settings.sidecar.clone(), &file.executor_socket) {
            (Some((protocol, full_node)), _) => node.start_sidecar(protocol, full_node)?,
            (None, Some(path)) => node.start(match file.resolve_tls_endpoint()? {
                Some(endpoint) => SocketExecutor::with_tls(endpoint, definition.chain.clone()),
                None => SocketExecutor::new(path, definition.chain.clone()),
            })?,
            (None, None) => {
                let executor = definition.create_executor(&file.data_directory);
                let rate = executor.get_rate_limit();
                execution_rate =
                    rate.inspect(|rate| rate.set(file.execution_rate.map(|rate| rate.0)));
                node.start(executor)?
            }
        };
        Ok(Self { settings, node, execution_rate })
    }

    /// Serves the API, reports progress and handles signals until the node should stop.
    pub(super) async fn serve(
        &mut self,
        config: &ConfigArgument,
        exit_at_tip: bool,
        signals: &mut Signals,
        console: &Console,
    ) -> anyhow::Result<()> {
        let api = Api::new(self.node.clone());
        self.start_api(&api).await?;
        let file = &self.settings.file;
        tokio::spawn(update_sites(self.node.clone(), file.sites.clone(), list_listen_ips(file)));
        let mut reporter = ProgressReporter::new(console.clone());
        let mut ticks = tokio::time::interval(REPORT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = signals.terminate.recv() => break,
                _ = signals.interrupt.recv() => break,
                outcome = self.node.wait_async() => return Ok(outcome?),
                _ = signals.hangup.recv() => {
                    let result = self.reload_config(config, &api).await;
                    api.record_reload(result.is_ok());
                    if let Err(error) = result {
                        tracing::error!("reload failed, so the old settings stay: {error:#}");
                    }
                }
                _ = ticks.tick() => {
                    let status = api.get_status();
                    reporter.report_status(&status);
                    if exit_at_tip && status.state == SyncState::Synced {
                        return Ok(());
                    }
                }
            }
        }
        ensure!(!exit_at_tip, "a signal stopped the node before it reached the tip");
        Ok(())
    }

    async fn start_api(&self, api: &Api) -> anyhow::Result<()> {
        api.set_access(self.settings.file.read_api_access()?);
        let listener = bind_listener("api_address", self.settings.api_address()).await?;
        let (api_address, mut probe_address) = (listener.local_addr()?, None);
        tokio::spawn(api.clone().serve(listener));
        if let Some(address) = self.settings.file.probe_address {
            let listener = bind_listener("probe_address", address).await?;
            probe_address = Some(listener.local_addr()?);
            tokio::spawn(api.clone().serve_probes(listener));
        }
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            chain = self.settings.definition.name,
            data_directory = &*self.settings.file.data_directory.to_string_lossy(),
            committed_height = self.node.get_status().sync.committed.height,
            %api_address,
            probe_address = probe_address.map(tracing::field::display),
            listen_address = self.node.listen_address().map(tracing::field::display),
            native_listen_address = self.node.native_listen_address().map(tracing::field::display),
            "started"
        );
        Ok(())
    }

    async fn reload_config(&mut self, config: &ConfigArgument, api: &Api) -> anyhow::Result<()> {
        let loaded = config.load_settings()?;
        loaded.build_node(loaded.file.peers.clone())?;
        ensure!(
            loaded.definition.chain.genesis_header() == self.node.chain().genesis_header(),
            "chain now names another chain; restore it, or restart with a new data_directory"
        );
        let (signing_key, fleet_keys) = (loaded.read_signing_key()?, loaded.read_fleet_keys()?);
        let access = loaded.file.read_api_access()?;
        let (peers, anchor) = (loaded.file.peers.clone(), loaded.anchor.clone());
        let previous = self.settings.anchor.clone();
        let apply_anchor = move |node: &NodeHandle| {
            check_committed_checkpoints(node, &anchor, &previous)?;
            anyhow::Ok(node.reload_and_wait(peers, anchor)?)
        };
        self.node.run_reads(apply_anchor).await??;
        self.node.set_sources(loaded.file.sources.clone());
        self.settings.file.sources.clone_from(&loaded.file.sources);
        self.node.set_signing_key(signing_key);
        self.settings.file.signing_key_file.clone_from(&loaded.file.signing_key_file);
        self.node.set_fleet_keys(fleet_keys);
        self.settings.file.fleet_key_file.clone_from(&loaded.file.fleet_key_file);
        api.set_access(access);
        self.settings.file.api_read_token_file.clone_from(&loaded.file.api_read_token_file);
        self.settings.file.api_admin_token_file.clone_from(&loaded.file.api_admin_token_file);
        self.settings.file.api_tls.clone_from(&loaded.file.api_tls);
        list_warnings(&loaded).for_each(|warning| tracing::warn!("{warning}"));
        let ConfigFile { peers, anchor, anchor_file, execution_rate, .. } = loaded.file.clone();
        let file = self.settings.file.clone();
        self.settings.file = ConfigFile { peers, anchor, anchor_file, execution_rate, ..file };
        self.settings.anchor = loaded.anchor;
        self.apply_settings()?;
        let keys = list_changed_keys(&self.settings.file, &loaded.file);
        if !keys.is_empty() {
            tracing::warn!(keys = keys.join(", "), "these changes need a restart");
        }
        let checkpoint_count = self.settings.anchor.checkpoints.len();
        tracing::info!(address_count = loaded.file.peers.len(), checkpoint_count, "reloaded");
        Ok(())
    }

    fn apply_settings(&self) -> anyhow::Result<()> {
        self.node.reload(self.settings.file.peers.clone(), self.settings.anchor.clone())?;
        if let Some(rate) = &self.execution_rate {
            rate.set(self.settings.file.execution_rate.map(|rate| rate.0));
        }
        Ok(())
    }
}

async fn bind_listener(key: &str, address: SocketAddr) -> anyhow::Result<TcpListener> {
    let result = TcpListener::bind(address).await;
    result.with_context(|| {
        format!("cannot listen on {key} {address}; set it to a free local address")
    })
}

fn list_listen_ips(file: &ConfigFile) -> Vec<IpAddr> {
    let addresses = file.native_listen_address.iter().chain(&file.listen_address);
    addresses.map(|address| address.ip()).collect()
}

/// Refuses an anchor that the next start would refuse.
fn check_committed_checkpoints(
    node: &NodeHandle,
    anchor: &Anchor,
    previous: &Anchor,
) -> anyhow::Result<()> {
    let checkpoints = anchor.checkpoints.range(..=node.get_status().sync.committed.height);
    for (height, hash) in checkpoints.filter(|it| previous.checkpoints.get(it.0) != Some(it.1)) {
        let header = node.read_header(*height).with_context(|| {
            format!("cannot compare the checkpoint at height {height} with the committed block")
        })?;
        ensure!(
            header.id.hash == *hash,
            "anchor.checkpoints contradicts the committed block at height {height}; correct the \
             checkpoint, or undo that block with `chainsync fleet rewind`"
        );
    }
    Ok(())
}

fn list_changed_keys(old: &ConfigFile, new: &ConfigFile) -> Vec<String> {
    let (old, new) = (old.to_document(), new.to_document());
    let keys = old.keys().chain(new.keys().filter(|key| !old.contains_key(*key)));
    keys.filter(|key| old.get(*key) != new.get(*key)).cloned().collect()
}

/// The usual soft limit of 1,024 descriptors is too low for a long list of peers.
fn raise_descriptor_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}
