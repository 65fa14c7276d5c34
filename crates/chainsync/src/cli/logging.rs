//! Writes log lines to standard error.

use std::io::{self, Write};

use chainsync::config::LogFormat;
use indicatif::ProgressBar;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::fmt::format::debug_fn;

use super::format::escape_text;

/// Writes above the progress bar.
struct LogWriter(ProgressBar);

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.suspend(|| io::stderr().write_all(line)).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Installs the global subscriber. `RUST_LOG` selects the levels.
pub(super) fn install_logger(format: LogFormat, bar: ProgressBar) {
    let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into());
    let has_color = !bar.is_hidden() && std::env::var_os("NO_COLOR").is_none();
    let builder = tracing_subscriber::fmt()
        // A closed standard error must not end the node.
        .log_internal_errors(false)
        .with_env_filter(filter.from_env_lossy())
        .with_writer(move || LogWriter(bar.clone()))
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
}
