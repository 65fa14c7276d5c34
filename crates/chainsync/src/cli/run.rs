//! `chainsync run`: the runtime, the logger and the exit.

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};
use std::time::Duration;

use anyhow::{Context, ensure};
use chainsync::config::{LogFormat, Settings};
use indicatif::ProgressBar;

use super::ConfigArgument;
use super::console::Console;
use super::daemon::{Daemon, Ending, Signals};
use super::export::INCOMPLETE_STATUS;
use super::logging::install_logger;
use super::progress::create_bar;

/// Exiting without closing the store loses no commit.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);
/// One thread sends at most about 2 GB/s of bodies; see `journal/operator-tools.md`.
const API_THREAD_COUNT: usize = 4;

#[derive(Debug, clap::Args)]
pub(super) struct Arguments {
    #[command(flatten)]
    pub(super) config: ConfigArgument,
    /// Exit with status 0 once the node is synced or, without peers, has the last block of its mirrors
    /// (3 if one is left out, 1 if all have failed)
    #[arg(long)]
    exit_at_tip: bool,
}

pub(super) fn run_node(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    // Installed first, so that a signal during a slow start is queued instead of fatal. This runtime
    // has no thread, because the allocator's settings need the config and must precede the second one.
    let signal_runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let mut signals = (signal_runtime.enter(), Signals::install()?).1;
    let settings = arguments.config.load_config()?;
    let ledger_memory_bytes = settings.definition.ledger_memory_bytes.unwrap_or(0);
    chainsync::configure_allocator(settings.memory_budget(), ledger_memory_bytes);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.thread_name("api").worker_threads(API_THREAD_COUNT);
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(async {
        let format = settings.file.log_format.unwrap_or_default();
        let bar = if format == LogFormat::Text { create_bar() } else { ProgressBar::hidden() };
        let console = Console::start(bar)?;
        install_logger(format, console.clone());
        let result = supervise_node(arguments, settings, &mut signals, &console).await;
        let result = result.inspect_err(|error| tracing::error!("{error:#}"));
        console.close();
        anyhow::Ok(result.ok())
    });
    // A DNS lookup or a read from a failing disk must not delay the exit.
    runtime.shutdown_background();
    match result? {
        Some(Ending::Stop) => Ok(ExitCode::SUCCESS),
        Some(Ending::IncompleteRestore) => Ok(ExitCode::from(INCOMPLETE_STATUS)),
        // The next start finishes the order.
        Some(Ending::Restart) if signal_runtime.block_on(signals.uninstall()) => {
            ensure!(!arguments.exit_at_tip, "a signal stopped the node before it reached the tip");
            Ok(ExitCode::SUCCESS)
        }
        Some(Ending::Restart) => {
            Err(restart_process()).context("cannot restart; start the node again")
        }
        None => Ok(ExitCode::FAILURE),
    }
}

/// Replaces the process with the same program and arguments, so that its supervisor sees no exit.
fn restart_process() -> std::io::Error {
    // The path is the better process name, unless an upgrade has replaced its file.
    let program = std::env::current_exe().ok().filter(|path| path.exists());
    let mut arguments = std::env::args_os();
    let name = arguments.next().unwrap_or_default();
    Command::new(program.unwrap_or("/proc/self/exe".into())).arg0(name).args(arguments).exec()
}

async fn supervise_node(
    arguments: &Arguments,
    settings: Settings,
    signals: &mut Signals,
    console: &Console,
) -> anyhow::Result<Ending> {
    let mut daemon = Daemon::start(arguments.config.clone(), settings, arguments.exit_at_tip)?;
    let result = daemon.serve(arguments.exit_at_tip, signals, console).await;
    let node = daemon.node;
    node.shutdown();
    let outcome = tokio::time::timeout(SHUTDOWN_TIMEOUT, node.wait_async()).await;
    outcome.with_context(|| format!("the store did not close within {SHUTDOWN_TIMEOUT:?}"))??;
    tracing::info!(committed_height = node.get_status().sync.committed.height, "stopped");
    result
}
