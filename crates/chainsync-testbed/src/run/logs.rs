//! Shows the logs of failed processes.

use std::fs;
use std::path::Path;

use super::layout::Layout;
use crate::report::Report;
use crate::scenario::Host;

const LOG_TAIL_LINE_COUNT: usize = 25;
const MAX_PRINTED_LOG_COUNT: usize = 3;

pub(super) fn print_failed_logs(layout: &Layout<'_>, report: &Report) {
    let has_failed = |index: &usize| {
        report.nodes[*index].outcome != report.expect
            || report.violations.iter().any(|violation| violation.node == *index)
    };
    let mut indexes: Vec<usize> = (0..report.nodes.len()).filter(has_failed).collect();
    if indexes.is_empty() && !report.is_success() {
        indexes.push(0);
    }
    for index in indexes.into_iter().take(MAX_PRINTED_LOG_COUNT) {
        let tail = read_log_tail(&layout.get_log_path(Host::Node(index), "log"));
        eprintln!("End of the log of node-{index}:\n{tail}\n");
    }
}

/// Returns the last lines of a log, indented and without control characters.
pub(super) fn read_log_tail(path: &Path) -> String {
    let bytes = fs::read(path).unwrap_or_else(|error| error.to_string().into());
    let text = String::from_utf8_lossy(&bytes);
    let format_line = |line: &str| format!("  {}", line.replace(char::is_control, " "));
    let mut lines: Vec<String> =
        text.lines().rev().take(LOG_TAIL_LINE_COUNT).map(format_line).collect();
    lines.reverse();
    lines.join("\n")
}
