//! `chainsync run`.

use std::io;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use chainsync::api::Api;
use chainsync::config::{ConfigFile, LogFormat, Settings};
use chainsync::{Anchor, ExecutionRate, Executor, NodeHandle, SocketExecutor, SyncState};
use indicatif::ProgressBar;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::MissedTickBehavior;

use super::ConfigArgument;
use super::check::list_warnings;
use super::logging::install_logger;
use super::progress::{ProgressReporter, create_bar};
use super::seeds::find_addresses;

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// Exiting without closing the store loses no commit.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);
/// One thread sends at most about 2 GB/s of bodies; see `journal/operator-tools.md`.
const API_THREAD_COUNT: usize = 4;
/// Threads for the API's disk reads and for DNS lookups.
const MAX_BLOCKING_THREADS: usize = 16;
/// With fewer peers than this, DNS seeds are resolved again every `SEED_INTERVAL`.
const MIN_SEEDED_PEER_COUNT: usize = 4;
const SEED_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Exit with status 0 once the node is synced
    #[arg(long)]
    exit_at_tip: bool,
}

struct Signals {
    hangup: Signal,
    terminate: Signal,
    interrupt: Signal,
}

impl Signals {
    fn install() -> io::Result<Self> {
        Ok(Self {
            hangup: signal(SignalKind::hangup())?,
            terminate: signal(SignalKind::terminate())?,
            interrupt: signal(SignalKind::interrupt())?,
        })
    }
}

pub(super) fn run_node(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.thread_name("api").worker_threads(API_THREAD_COUNT);
    let runtime = builder.max_blocking_threads(MAX_BLOCKING_THREADS).enable_all().build()?;
    let result = runtime.block_on(async {
        // Installed first, so that a signal during a slow start is queued instead of fatal.
        let mut signals = Signals::install()?;
        let settings = arguments.config.load_settings()?;
        let format = settings.file.log_format.unwrap_or_default();
        let bar = if format == LogFormat::Text { create_bar() } else { ProgressBar::hidden() };
        install_logger(format, bar.clone());
        let result = supervise_node(arguments, settings, &mut signals, &bar).await;
        bar.finish_and_clear();
        Ok(result.map_or_else(
            |error| {
                tracing::error!("{error:#}");
                ExitCode::FAILURE
            },
            |()| ExitCode::SUCCESS,
        ))
    });
    // A DNS lookup or a read from a failing disk must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn supervise_node(
    arguments: &Arguments,
    settings: Settings,
    signals: &mut Signals,
    bar: &ProgressBar,
) -> anyhow::Result<()> {
    let mut daemon = Daemon::start(settings).await?;
    let result = daemon.serve(arguments, signals, bar).await;
    let node = daemon.node;
    node.shutdown();
    let outcome = tokio::time::timeout(SHUTDOWN_TIMEOUT, node.wait_async()).await;
    outcome.with_context(|| format!("the store did not close within {SHUTDOWN_TIMEOUT:?}"))??;
    tracing::info!(committed_height = node.get_status().sync.committed.height, "stopped");
    result
}

/// A running node with its settings.
struct Daemon {
    /// As loaded at start, except for the keys that a reload changes.
    settings: Settings,
    node: NodeHandle,
    execution_rate: Option<ExecutionRate>,
    addresses_found_at: Instant,
}

impl Daemon {
    async fn start(settings: Settings) -> anyhow::Result<Self> {
        // Validated before any DNS lookup.
        settings.build_node(Vec::new())?;
        list_warnings(&settings).for_each(|warning| tracing::warn!("{warning}"));
        raise_descriptor_limit();
        let Settings { file, definition, .. } = &settings;
        let (executor, execution_rate): (Box<dyn Executor>, _) = match &file.executor_socket {
            Some(path) => (Box::new(SocketExecutor::new(path, definition.chain.clone())), None),
            None => {
                let executor = definition.create_executor(&file.data_directory);
                let rate = executor.rate();
                rate.set(file.execution_rate.map(|rate| rate.0));
                (Box::new(executor), Some(rate))
            }
        };
        let node = settings.build_node(find_addresses(&settings).await)?.start(executor)?;
        Ok(Self { settings, node, execution_rate, addresses_found_at: Instant::now() })
    }

    /// Serves the API, reports progress and handles signals until the node should stop.
    async fn serve(
        &mut self,
        arguments: &Arguments,
        signals: &mut Signals,
        bar: &ProgressBar,
    ) -> anyhow::Result<()> {
        let api = Api::new(self.node.clone());
        tokio::spawn(api.clone().serve(self.bind_api().await?));
        let mut reporter = ProgressReporter::new(bar.clone());
        let mut ticks = tokio::time::interval(REPORT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = signals.terminate.recv() => return Ok(()),
                _ = signals.interrupt.recv() => return Ok(()),
                outcome = self.node.wait_async() => return Ok(outcome?),
                _ = signals.hangup.recv() => {
                    let result = self.reload_config(&arguments.config).await;
                    api.record_reload(result.is_ok());
                    if let Err(error) = result {
                        tracing::error!("reload failed, so the old settings stay: {error:#}");
                    }
                }
                _ = ticks.tick() => {
                    let status = api.get_status();
                    reporter.report_status(&status);
                    if arguments.exit_at_tip && status.state == SyncState::Synced {
                        return Ok(());
                    }
                    self.handle_tick().await?;
                }
            }
        }
    }

    async fn handle_tick(&mut self) -> anyhow::Result<()> {
        let status = self.node.get_status();
        if status.sync.peer_count < MIN_SEEDED_PEER_COUNT
            && !self.settings.dns_seeds().is_empty()
            && self.addresses_found_at.elapsed() >= SEED_INTERVAL
        {
            self.apply_settings().await?;
        }
        Ok(())
    }

    async fn bind_api(&self) -> anyhow::Result<TcpListener> {
        let address = self.settings.api_address();
        let listener = TcpListener::bind(address).await.with_context(|| {
            format!("cannot listen on api_address {address}; set it to a free local address")
        })?;
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            chain = self.settings.definition.name,
            data_directory = ?self.settings.file.data_directory,
            committed_height = self.node.get_status().sync.committed.height,
            api_address = %listener.local_addr()?,
            listen_address = self.node.listen_address().map(tracing::field::display),
            "started"
        );
        Ok(listener)
    }

    async fn reload_config(&mut self, config: &ConfigArgument) -> anyhow::Result<()> {
        let loaded = config.load_settings()?;
        loaded.build_node(Vec::new())?;
        ensure!(
            loaded.definition.chain.genesis_header() == self.node.chain().genesis_header(),
            "chain now names another chain; restore it, or restart with a new data_directory"
        );
        let (node, anchor) = (self.node.clone(), loaded.anchor.clone());
        tokio::task::spawn_blocking(move || check_committed_checkpoints(&node, &anchor)).await??;
        let ConfigFile { peers, anchor, anchor_file, execution_rate, .. } = loaded.file.clone();
        let file = self.settings.file.clone();
        self.settings.file = ConfigFile { peers, anchor, anchor_file, execution_rate, ..file };
        self.settings.anchor = loaded.anchor;
        self.apply_settings().await?;
        let keys = list_changed_keys(&self.settings.file, &loaded.file)?;
        if !keys.is_empty() {
            tracing::warn!(keys = keys.join(", "), "these changes need a restart");
        }
        let checkpoint_count = self.settings.anchor.checkpoints.len();
        tracing::info!(address_count = loaded.file.peers.len(), checkpoint_count, "reloaded");
        Ok(())
    }

    async fn apply_settings(&mut self) -> anyhow::Result<()> {
        self.node.reload(find_addresses(&self.settings).await, self.settings.anchor.clone())?;
        self.addresses_found_at = Instant::now();
        if let Some(rate) = &self.execution_rate {
            rate.set(self.settings.file.execution_rate.map(|rate| rate.0));
        }
        Ok(())
    }
}

/// Refuses an anchor that the next start would refuse.
fn check_committed_checkpoints(node: &NodeHandle, anchor: &Anchor) -> anyhow::Result<()> {
    for (height, hash) in anchor.checkpoints.range(..=node.get_status().sync.committed.height) {
        // An unreadable header is being repaired, and proves no conflict.
        ensure!(
            node.read_header(*height).ok().is_none_or(|header| header.id.hash == *hash),
            "anchor.checkpoints contradicts the committed block at height {height}; correct the \
             checkpoint, or sync into a new data_directory"
        );
    }
    Ok(())
}

fn list_changed_keys(old: &ConfigFile, new: &ConfigFile) -> serde_json::Result<Vec<String>> {
    let (old, new) = (serde_json::to_value(old)?, serde_json::to_value(new)?);
    let keys = old.as_object().into_iter().flat_map(|object| object.keys());
    Ok(keys.filter(|key| old[key] != new[key]).cloned().collect())
}

/// The usual soft limit of 1,024 descriptors is too low for a large `max_peers`.
fn raise_descriptor_limit() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}
