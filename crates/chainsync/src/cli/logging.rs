//! Writes log lines to standard error.

use std::backtrace::{Backtrace, BacktraceStatus};

use chainsync::config::LogFormat;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::format::debug_fn;

use super::console::Console;
use super::format::escape_text;

/// Installs the global subscriber. `RUST_LOG` selects the levels.
pub(super) fn install_logger(format: LogFormat, console: Console) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    // The ledger's storage library reports each save, and warns about settings that are not in use.
    let storage_directive = "lsm_tree=error".parse().expect("the directive is valid");
    let has_color = console.has_bar() && std::env::var_os("NO_COLOR").is_none();
    let builder = tracing_subscriber::fmt()
        // Those would be written to standard error directly.
        .log_internal_errors(false)
        .with_env_filter(filter.from_env_lossy().add_directive(storage_directive))
        .with_writer(move || console.clone())
        .with_ansi(has_color);
    // Any field may quote a peer, so all are escaped here rather than by each caller.
    let fields = debug_fn(|writer, field, value| {
        let text = escape_text(&format!("{value:?}"));
        match field.name() {
            "message" => writer.write_str(&text),
            name => write!(writer, "{name}={text}"),
        }
    });
    match format {
        LogFormat::Json => builder.json().flatten_event(true).init(),
        LogFormat::Text => builder.with_target(false).fmt_fields(fields.delimited(" ")).init(),
    }
    // The default hook would block before the node learns of the panic.
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = Some(Backtrace::capture());
        let backtrace = backtrace.filter(|it| it.status() == BacktraceStatus::Captured);
        tracing::error!(backtrace = backtrace.map(tracing::field::display), "{panic}");
    }));
}
