//! Formats values for a terminal or a log.

use std::time::Duration;

use indicatif::DecimalBytes;

/// Escapes control and invisible characters, so that text from a peer stays on its line and
/// cannot drive the terminal.
pub(super) fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            '"' | '\'' | '\\' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}

pub(super) fn format_size(bytes: u64) -> String {
    DecimalBytes(bytes).to_string()
}

pub(super) fn format_rate(bytes_per_second: f64) -> String {
    format!("{}/s", format_size(bytes_per_second as u64))
}

/// Above an hour, seconds are omitted.
pub(super) fn format_eta(eta_seconds: Option<u64>) -> String {
    let round = |seconds: u64| if seconds > 3600 { seconds - seconds % 60 } else { seconds };
    let duration = eta_seconds.map(round).map(Duration::from_secs);
    duration.map_or("-".into(), |duration| humantime::format_duration(duration).to_string())
}

/// Spells an enum variant as the API does.
pub(super) fn format_variant(variant: impl serde::Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().to_owned()
}

/// Escapes the cells and aligns their columns.
pub(super) fn format_table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(|cell| escape_text(&cell))).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell}{}", " ".repeat(width - cell.chars().count() + 2)));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_aligns_columns_and_escapes_control_characters() {
        let rows = [["PEER", "ERROR"], ["a:1", "\u{1b}[2J\n\"é\"\u{202e}"], ["host:22", ""]];
        let expected = "PEER     ERROR\na:1      \\u{1b}[2J\\n\"é\"\\u{202e}\nhost:22\n";
        assert_eq!(format_table(rows.map(|row| row.map(String::from))), expected);
    }
}
