//! A running node with its API, progress reports, signals and reloads.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use chainsync::api::Api;
use chainsync::config::{ConfigError, ConfigFile, Settings};
use chainsync::{
    Anchor, ExecutionRate, NodeHandle, Reload, SocketExecutor, StallReason, SyncState,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::MissedTickBehavior;

use super::ConfigArgument;
use super::check::{list_warnings, validate_config};
use super::console::Console;
use super::orders::execution::execute_order;
use super::orders::routes::{PendingOrder, build_routes};
use super::orders::stored::StoredOrders;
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

    /// Returns whether a signal to stop is queued, and makes later ones fatal. `exec` would discard
    /// the queue.
    #[allow(unsafe_code, reason = "Tokio cannot restore the default action of a signal")]
    pub(super) async fn uninstall(mut self) -> bool {
        for number in [libc::SIGTERM, libc::SIGINT] {
            // SAFETY: the default action runs no code of this process.
            unsafe { libc::signal(number, libc::SIG_DFL) };
        }
        // The first branches are polled again after the runtime has read its queue of signals.
        tokio::select! {
            biased;
            _ = self.terminate.recv() => true,
            _ = self.interrupt.recv() => true,
            () = tokio::task::yield_now() => false,
        }
    }
}

/// What follows the stop of a node.
pub(super) enum Ending {
    Stop,
    /// A mirror that was left out may have further blocks.
    IncompleteRestore,
    /// The next start finishes an order.
    Restart,
}

/// A running node with its settings.
pub(super) struct Daemon {
    config: ConfigArgument,
    /// As loaded at start, except for the keys that a reload changes. Its anchor lacks the `orders`.
    pub(super) settings: Settings,
    pub(super) orders: StoredOrders,
    pub(super) node: NodeHandle,
    api: Api,
    execution_rate: Option<ExecutionRate>,
}

impl Daemon {
    pub(super) fn start(
        config: ConfigArgument,
        settings: Settings,
        exit_at_tip: bool,
    ) -> anyhow::Result<Self> {
        let mut orders = StoredOrders::load(&settings)?;
        orders.finish_rewind(&settings)?;
        let (ordered, node) = validate_config(&settings, &orders)?;
        list_warnings(&ordered).for_each(|warning| tracing::warn!("{warning}"));
        raise_descriptor_limit();
        let Settings { file, definition, .. } = &settings;
        let node = node.sites(file.sites.build_map(&list_listen_ips(file), &BTreeMap::new()));
        let node = node.check_headers_before_ready(exit_at_tip);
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
        Ok(Self { config, settings, orders, api: Api::new(node.clone()), node, execution_rate })
    }

    /// Serves the API, reports progress and handles signals until the node should stop.
    pub(super) async fn serve(
        &mut self,
        exit_at_tip: bool,
        signals: &mut Signals,
        console: &Console,
    ) -> anyhow::Result<Ending> {
        let (order_sender, orders) = mpsc::channel(1);
        self.start_api(order_sender).await?;
        let file = &self.settings.file;
        let task = update_sites(self.node.clone(), file.sites.clone(), list_listen_ips(file));
        self.spawn_task("sites", task);
        let Signals { hangup, terminate, interrupt } = signals;
        // Whatever a reload or an order waits for, these signals end it.
        let signal_name = tokio::select! {
            _ = terminate.recv() => "SIGTERM",
            _ = interrupt.recv() => "SIGINT",
            ending = self.handle_requests(exit_at_tip, hangup, orders, console) => return ending,
        };
        tracing::info!(signal = signal_name, "received a signal to stop");
        ensure!(!exit_at_tip, "a signal stopped the node before it reached the tip");
        Ok(Ending::Stop)
    }

    /// Executes reloads and orders one at a time, and reports progress, until the node should stop.
    async fn handle_requests(
        &mut self,
        exit_at_tip: bool,
        hangup: &mut Signal,
        mut orders: mpsc::Receiver<PendingOrder>,
        console: &Console,
    ) -> anyhow::Result<Ending> {
        let mut reporter = ProgressReporter::new(console.clone());
        let mut ticks = tokio::time::interval(REPORT_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                outcome = self.node.wait_async() => return Ok(outcome.map(|()| Ending::Stop)?),
                _ = hangup.recv() => {
                    self.reload_config(false).await.ok();
                }
                Some((request, sender)) = orders.recv() => {
                    if execute_order(self, request, sender).await {
                        return Ok(Ending::Restart);
                    }
                }
                _ = ticks.tick() => {
                    if exit_at_tip && let Some(ending) = self.find_restore_ending()? {
                        return Ok(ending);
                    }
                    let status = self.api.get_status();
                    reporter.report_status(&status);
                    if exit_at_tip && status.state == SyncState::Synced {
                        return Ok(Ending::Stop);
                    }
                }
            }
        }
    }

    /// Returns how a node without peers ends, once it has the last block of its mirrors. Fails if it
    /// cannot get or commit the rest.
    fn find_restore_ending(&self) -> anyhow::Result<Option<Ending>> {
        use StallReason::{
            MirrorAboveLimit, MirrorBelowExecutor, MirrorEnd, MirrorLacksConfirmingBodies,
            MirrorLeftOut, MirrorsFailed,
        };
        match self.node.get_status().sync.stall_reason {
            Some(MirrorEnd { height }) => {
                tracing::info!(height, "reached the last block of the mirrors");
                Ok(Some(Ending::Stop))
            }
            Some(reason @ MirrorLeftOut { .. }) => {
                tracing::error!("INCOMPLETE: {reason}");
                Ok(Some(Ending::IncompleteRestore))
            }
            Some(
                reason @ (MirrorAboveLimit { .. }
                | MirrorBelowExecutor { .. }
                | MirrorLacksConfirmingBodies { .. }
                | MirrorsFailed { .. }),
            ) => Err(reason.into()),
            _ => Ok(None),
        }
    }

    /// Starts a task whose panic ends the node.
    fn spawn_task(&self, name: &'static str, task: impl Future<Output: Send> + Send + 'static) {
        let runtime = tokio::runtime::Handle::current();
        crate::worker_pool::spawn_task(name, (&runtime, self.node.control().inputs()), task);
    }

    async fn start_api(&self, orders: mpsc::Sender<PendingOrder>) -> anyhow::Result<()> {
        let api = &self.api;
        api.set_access(self.settings.file.read_api_access()?);
        let listener = bind_listener("api_address", self.settings.api_address()).await?;
        let (api_address, mut probe_address) = (listener.local_addr()?, None);
        let routes =
            build_routes(orders, self.node.clone(), self.settings.file.data_directory.clone());
        self.spawn_task("api", api.clone().serve_with_routes(listener, routes));
        if let Some(address) = self.settings.file.probe_address {
            let listener = bind_listener("probe_address", address).await?;
            probe_address = Some(listener.local_addr()?);
            self.spawn_task("probes", api.clone().serve_probes(listener));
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

    /// Reads the config again, and checks it as a start would.
    pub(super) fn load_config(&self) -> anyhow::Result<Settings> {
        let loaded = self.config.load_config()?;
        validate_config(&loaded, &self.orders)?;
        ensure!(
            loaded.definition.chain.genesis_header() == self.node.chain().genesis_header(),
            "chain now names another chain; restore it, or restart with a new data_directory"
        );
        Ok(loaded)
    }

    /// Gives the node `reload` with `anchor`, unless that contradicts a committed block.
    pub(super) async fn apply_reload(
        &self,
        reload: Reload,
        anchor: Anchor,
        is_dry_run: bool,
    ) -> anyhow::Result<()> {
        let apply_reload = move |node: &NodeHandle| {
            check_committed_checkpoints(node, &anchor, &node.get_anchor())?;
            if is_dry_run { Ok(()) } else { Ok(node.apply_reload(reload.anchor(anchor))?) }
        };
        self.node.run_reads(apply_reload).await?
    }

    /// Returns a description of the changes. Logs a failure, unless `is_dry_run`.
    pub(super) async fn reload_config(&mut self, is_dry_run: bool) -> anyhow::Result<Vec<String>> {
        let result = self.apply_config(is_dry_run).await;
        if !is_dry_run {
            self.api.record_reload(result.is_ok());
            if let Err(error) = &result {
                tracing::error!("reload failed, so the old settings stay: {error:#}");
            }
        }
        result
    }

    /// Fails if `file`, which mixes old and `loaded` keys, is invalid or has a warning that neither the
    /// old nor the `loaded` settings have.
    fn check_partial_reload(&self, loaded: &Settings, file: &ConfigFile) -> anyhow::Result<()> {
        let mixed = Settings { file: file.clone(), ..loaded.clone() };
        // An old path or address may have become unusable, which must not block a reload.
        if let Err(error) = validate_config(&mixed, &self.orders)
            && let Some(ConfigError::Node(_)) = error.downcast_ref()
        {
            return Err(error);
        }
        let known = Vec::from_iter(list_warnings(&self.settings).chain(list_warnings(loaded)));
        list_warnings(&mixed).find(|it| !known.contains(it)).map_or(Ok(()), |it| Err(anyhow!(it)))
    }

    async fn apply_config(&mut self, is_dry_run: bool) -> anyhow::Result<Vec<String>> {
        let loaded = self.load_config()?;
        let (signing_key, fleet_keys) = (loaded.read_signing_key()?, loaded.read_fleet_keys()?);
        let (access, anchor) =
            (loaded.file.read_api_access()?, self.orders.extend_anchor(&loaded)?);
        loaded.file.check_new_certificate(&access)?;
        let file = select_reloaded_keys(self.settings.file.clone(), loaded.file.clone());
        let mut keys = list_changed_keys(&self.settings.file, &file);
        let has_new_anchor =
            loaded.anchor != self.settings.anchor && !keys.iter().any(|key| key == "anchor");
        keys.extend(has_new_anchor.then(|| "anchor".into()));
        let restart_keys = list_changed_keys(&file, &loaded.file).join(", ");
        self.check_partial_reload(&loaded, &file).with_context(|| {
            format!("only a restart changes {restart_keys}, so restart the node; after a reload")
        })?;
        let mut changes = vec!["read the config, the keys and the tokens again".to_owned()];
        changes.extend((!keys.is_empty()).then(|| format!("change {}", keys.join(", "))));
        changes.extend(
            (!restart_keys.is_empty()).then(|| format!("only a restart changes {restart_keys}")),
        );
        let reload = Reload::default()
            .addresses(file.peers.clone())
            .sources(file.sources.clone())
            .mirrors(loaded.mirrors.clone())
            .signing_key(signing_key);
        self.apply_reload(reload, anchor.clone(), is_dry_run).await?;
        if is_dry_run {
            return Ok(changes);
        }
        self.node.set_fleet_keys(fleet_keys);
        self.api.set_access(access);
        if let Some(rate) = &self.execution_rate {
            rate.set(file.execution_rate.map(|rate| rate.0));
        }
        let (address_count, checkpoint_count) = (file.peers.len(), anchor.checkpoints.len());
        (self.settings.file, self.settings.anchor) = (file, loaded.anchor.clone());
        self.settings.mirrors.clone_from(&loaded.mirrors);
        list_warnings(&Settings { anchor, ..loaded })
            .for_each(|warning| tracing::warn!("{warning}"));
        if !restart_keys.is_empty() {
            tracing::warn!(keys = restart_keys, "these changes need a restart");
        }
        tracing::info!(address_count, checkpoint_count, "reloaded");
        Ok(changes)
    }
}

/// Returns `old` with the keys of `new` that need no restart.
fn select_reloaded_keys(old: ConfigFile, new: ConfigFile) -> ConfigFile {
    ConfigFile {
        peers: new.peers,
        sources: new.sources,
        mirrors: new.mirrors,
        anchor: new.anchor,
        anchor_file: new.anchor_file,
        signing_key_file: new.signing_key_file,
        fleet_key_file: new.fleet_key_file,
        api_read_token_file: new.api_read_token_file,
        api_admin_token_file: new.api_admin_token_file,
        api_tls: new.api_tls,
        execution_rate: new.execution_rate,
        ..old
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
