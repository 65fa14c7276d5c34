//! Reads TOML files as editors save them: with or without a byte order mark, LF or CRLF.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

use crate::config::contains_secret;

/// Room for about 150,000 checkpoints.
const MAX_FILE_LENGTH: u64 = 16 << 20;

/// A TOML file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct TomlFileError {
    path: PathBuf,
    cause: String,
}

impl TomlFileError {
    fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.into(), cause: cause.to_string().trim_end().into() }
    }
}

/// Reads and deserializes the file at `path`. An error names the file, the line and the key.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T, TomlFileError> {
    let text = read_text(path).map_err(|error| TomlFileError::new(path, error))?;
    toml::from_str(&text).map_err(|error| {
        let message = describe_without_source(&error, &text).unwrap_or_else(|| error.to_string());
        TomlFileError::new(path, message + suggest_fix(&error, &text).unwrap_or(""))
    })
}

/// Describes an error in a line that may hold a secret, which the parser's message would quote.
fn describe_without_source(error: &toml::de::Error, text: &str) -> Option<String> {
    let line_index = text.get(..error.span()?.start)?.matches('\n').count();
    let lines: Vec<_> = text.lines().take(line_index + 1).map(str::to_lowercase).collect();
    let table_header = lines.iter().rfind(|line| line.trim_start().starts_with('['));
    let value = text.get(error.span()?).unwrap_or_default();
    let message = match contains_secret(error.message()) || contains_secret(value) {
        true => "it has a secret key, which belongs only in its key file",
        false if error.message().contains("://") => "a URL is misplaced; mirrors takes a list",
        false => error.message(),
    };
    let mut context = lines.last().into_iter().chain(table_header);
    context
        .any(|line| {
            ["full_node", "rpc", "passw", "secret", "http", "s3:"]
                .iter()
                .any(|word| line.contains(word))
        })
        .then(|| format!("TOML parse error at line {}: {message}\n", line_index + 1))
}

/// Explains the mistakes whose cause the parser's message does not show.
fn suggest_fix(error: &toml::de::Error, text: &str) -> Option<&'static str> {
    let (before, after) = text.split_at_checked(error.span()?.start)?;
    let mut line = before.rsplit('\n').next()?.chars().chain(after.split('\n').next()?.chars());
    let is_in_table = before.lines().any(|line| line.trim_start().starts_with('['));
    let message = error.message();
    if line.any(|character| "\u{a0}\u{200b}\u{3000}“”‘’".contains(character)) {
        Some("the line has a typographic space or quote; type it again in ASCII")
    } else if is_in_table && message.starts_with("unknown field") {
        Some("a top-level key must be above the first [table]")
    } else if message.starts_with("invalid type: string") && message.ends_with(char::is_numeric) {
        // The message ends with the expected type, such as u64 or f64.
        Some("write the number without quotes")
    } else {
        None
    }
}

pub(crate) fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_LENGTH + 1).read_to_end(&mut bytes)?;
    if bytes.len() as u64 > MAX_FILE_LENGTH {
        return Err(io::Error::other(format!("the file is longer than {MAX_FILE_LENGTH} bytes")));
    }
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (_, encoding, true) => Err(io::Error::other(format!(
            "the file is not valid {}; save it as UTF-8",
            encoding.name()
        ))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_bytes(bytes: &[u8]) -> Result<toml::Table, TomlFileError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        read_toml_file(file.path())
    }

    #[test]
    fn byte_order_marks_and_crlf_do_not_change_the_result() {
        let expected = read_bytes("name = \"é\"\n".as_bytes()).unwrap();
        let text = "\u{feff}\r\nname = \"é\"\r\n";
        let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
        assert_eq!(read_bytes(text.as_bytes()).unwrap(), expected);
        assert_eq!(read_bytes(&utf16).unwrap(), expected);
    }

    #[test]
    fn other_encodings_and_oversized_files_are_refused() {
        assert!(read_bytes(b"name = \"\xe9\"").unwrap_err().to_string().contains("as UTF-8"));
        let oversized = vec![b'\n'; MAX_FILE_LENGTH as usize + 1];
        assert!(read_bytes(&oversized).unwrap_err().to_string().contains("longer than"));
    }
}
