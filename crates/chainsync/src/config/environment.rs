//! Overrides config keys from `CHAINSYNC_<KEY>` and `CHAINSYNC_<TABLE>__<KEY>` variables.

use std::collections::BTreeMap;
use std::ffi::OsString;

use serde_json::{Value, json};

use super::{AnchorTable, ConfigError, ConfigFile, contains_secret};

const PREFIX: &str = "CHAINSYNC_";
/// What follows [`PREFIX`] in the variables of the command line, the tests and the test tools.
/// Images and charts set `VERSION` to the release that they install.
const TOOL_NAMES: [&str; 7] =
    ["CONFIG", "NODES_FILE", "TOKEN_FILE", "CA_FILE", "VERSION", "BITCOIN_DATA", "STORE_SEEDS"];
const TOOL_PREFIXES: [&str; 3] = ["TEST_", "TESTBED_", "SIM_"];

impl ConfigFile {
    /// Applies the `variables` with the prefix, and returns their names.
    pub(super) fn apply_environment(
        &mut self,
        variables: impl IntoIterator<Item = (OsString, OsString)>,
    ) -> Result<Vec<String>, ConfigError> {
        let overrides: BTreeMap<String, OsString> = variables
            .into_iter()
            .map(|(name, text)| (name.to_string_lossy().into_owned(), text))
            .filter(|(name, text)| is_override(name, &text.to_string_lossy()))
            .collect();
        let names: Vec<String> = overrides.keys().cloned().collect();
        if names.is_empty() {
            return Ok(names);
        }
        let blame_all = |error: serde_json::Error| ConfigError::Environment {
            name: names.join(" or "),
            cause: error.to_string(),
        };
        let mut document = serde_json::to_value(&*self).map_err(blame_all)?;
        for (name, text) in overrides {
            if contains_secret(&text.to_string_lossy()) {
                return Err(ConfigError::Secret { name });
            }
            let text = text.to_str().ok_or_else(|| "the value is not UTF-8".to_owned());
            text.and_then(|text| override_key(&mut document, &find_key(&name)?, text.trim()))
                .map_err(|cause| ConfigError::Environment { name, cause })?;
        }
        *self = serde_json::from_value(document).map_err(blame_all)?;
        self.anchor.take_if(|table| *table == AnchorTable::default());
        Ok(names)
    }
}

fn is_override(name: &str, text: &str) -> bool {
    name.strip_prefix(PREFIX).is_some_and(|suffix| {
        !TOOL_NAMES.contains(&suffix)
            && !TOOL_PREFIXES.iter().any(|prefix| suffix.starts_with(prefix))
            && !is_service_link(suffix, text)
    })
}

/// Whether Kubernetes sets this variable for a service named `chainsync` or `chainsync-*`.
fn is_service_link(suffix: &str, text: &str) -> bool {
    let words: Vec<&str> = suffix.split('_').collect();
    (0..words.len()).any(|index| match words[index..] {
        ["SERVICE", "HOST"] | ["SERVICE", "PORT", ..] => true,
        ["PORT", port, "TCP" | "UDP" | "SCTP", ..] => port.parse::<u16>().is_ok(),
        ["PORT"] => text.contains("://"),
        _ => false,
    })
}

/// Whether one of the variables `names` replaces `key` or its table.
pub(super) fn is_overridden(key: &str, names: &[String]) -> bool {
    let table = key.split_once('.').map_or(key, |(table, _)| table);
    let is_set = |expected: &String| names.iter().any(|name| name.eq_ignore_ascii_case(expected));
    [key, table].map(format_variable_name).iter().any(is_set)
}

fn format_variable_name(key: &str) -> String {
    format!("{PREFIX}{}", key.to_uppercase().replace('.', "__"))
}

/// Returns the key or table that the variable `name` overrides.
fn find_key(name: &str) -> Result<String, String> {
    let key = name[PREFIX.len()..].to_lowercase().replace("__", ".");
    let known_keys = ConfigFile::list_keys();
    // A shorter path is a whole table, and a longer one is an entry of a table with free names.
    let is_on_path = |known: &String| known.split('.').zip(key.split('.')).all(|(a, b)| a == b);
    if known_keys.iter().any(is_on_path) {
        return Ok(key);
    }
    let compute_similarity = |known: &str| strsim::sorensen_dice(known, &key);
    let nearest_key = known_keys
        .iter()
        .max_by(|left, right| compute_similarity(left).total_cmp(&compute_similarity(right)))
        .expect("there are keys");
    Err(format!("it names no config key; the nearest is {}", format_variable_name(nearest_key)))
}

/// Sets `key` in `document`. Empty text removes the key, which selects its default.
/// Checkpoints are appended, since dropping one would admit a chain that the file excludes.
fn override_key(document: &mut Value, key: &str, text: &str) -> Result<(), String> {
    if !text.is_empty() {
        let value = parse_value(key, text)?;
        match (get_entry(document, key), value) {
            (Value::Array(items), Value::Array(new_items)) if key == "anchor.checkpoints" => {
                items.extend(new_items);
            }
            (entry, value) => *entry = value,
        }
        return Ok(());
    }
    let pointer = format!("/{}", key.replace('.', "/"));
    let (table_pointer, field) = pointer.rsplit_once('/').expect("the pointer has a slash");
    if let Some(Value::Object(table)) = document.pointer_mut(table_pointer) {
        table.remove(field);
    }
    Ok(())
}

/// Returns the value of `key`, and creates the tables that lead to it.
fn get_entry<'a>(document: &'a mut Value, key: &str) -> &'a mut Value {
    key.split('.').fold(document, |table, field| &mut table[field])
}

/// Returns the first reading of `text` that `key` accepts: TOML, plain text, or a list of texts.
fn parse_value(key: &str, text: &str) -> Result<Value, String> {
    let toml_value = text.parse::<toml::Value>().ok().map(|value| json!(value));
    let list = text.split([',', ' ']).filter(|item| !item.is_empty()).collect();
    let mut causes = Vec::new();
    for value in toml_value.into_iter().chain([json!(text), list]) {
        let mut document = json!({});
        *get_entry(&mut document, key) = value.clone();
        match serde_json::from_value::<ConfigFile>(document).map_err(|error| error.to_string()) {
            // The file or another variable may supply the other fields of a table.
            Err(cause) if !cause.starts_with("missing field") => causes.push(cause),
            _ => return Ok(value),
        }
    }
    let index = causes.iter().position(|cause| !cause.starts_with("invalid type"));
    Err(causes.swap_remove(index.unwrap_or(0)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::units::ByteSize;

    fn create_file() -> ConfigFile {
        ConfigFile { max_peers: Some(7), ..Default::default() }
    }

    fn apply_variables(variables: &[(&str, &str)]) -> Result<ConfigFile, String> {
        let mut file = create_file();
        let variables = variables.iter().map(|(name, text)| (name.into(), text.into()));
        file.apply_environment(variables).map_err(|error| error.to_string())?;
        Ok(file)
    }

    #[test]
    fn variables_override_keys_of_every_type() {
        let file = apply_variables(&[
            ("CHAINSYNC_MEMORY_BUDGET", "64 MiB\r"),
            ("CHAINSYNC_RETAIN_BLOCKS", "1000"),
            ("CHAINSYNC_DATA_DIRECTORY", "2024"),
            ("CHAINSYNC_PEERS", "[::1]:1, b:2"),
            ("CHAINSYNC_MAX_PEERS", ""),
            ("CHAINSYNC_SIDECAR", "true"),
            ("CHAINSYNC_ANCHOR__MIN_CHAIN_WORK", "0x2ee2"),
            ("CHAINSYNC_POLICY__BUFFERED_WRITES", "true"),
        ])
        .unwrap();
        assert_eq!(file.memory_budget, Some(ByteSize(64 << 20)));
        assert_eq!((file.retain_blocks, file.max_peers), (Some(1000), None));
        assert_eq!(file.data_directory.to_str(), Some("2024"));
        assert_eq!(file.peers, ["[::1]:1", "b:2"]);
        assert_eq!(file.anchor.unwrap().min_chain_work.unwrap(), "0x2ee2");
        assert!(file.sidecar && file.policy.buffered_writes);
        let file = apply_variables(&[("CHAINSYNC_PEERS", r#"["a:1"]"#)]).unwrap();
        assert_eq!((file.peers, file.anchor), (vec!["a:1".to_owned()], None));
    }

    #[test]
    fn every_key_has_a_variable_that_takes_effect() {
        let checkpoints = "[{ height = 1, hash = 'ab' }]";
        let texts = [
            "true",
            "false",
            "3",
            "3MB",
            "3MB/s",
            "3s",
            "json",
            "snapshot",
            "[::1]:3",
            "{ a = ['b'] }",
        ];
        for key in ConfigFile::list_keys() {
            let name = format_variable_name(&key);
            let has_effect = |text: &str| match apply_variables(&[(&name, text)]) {
                Ok(file) => file != create_file(),
                Err(message) => message.contains("missing field"),
            };
            assert!(texts.into_iter().chain([checkpoints]).any(has_effect), "{name} has no effect");
        }
    }

    #[test]
    fn unknown_name_is_refused_with_the_nearest_key() {
        for (name, expected) in [
            ("CHAINSYNC_EXECUTER_SOCKET", "CHAINSYNC_EXECUTOR_SOCKET"),
            ("CHAINSYNC_ANCHOR_MIN_CHAIN_WORK", "CHAINSYNC_ANCHOR__MIN_CHAIN_WORK"),
            ("CHAINSYNC_CHECKPOINTS", "CHAINSYNC_ANCHOR__CHECKPOINTS"),
            ("CHAINSYNC_POLICY__BUFFERED_WRITE", "CHAINSYNC_POLICY__BUFFERED_WRITES"),
            ("CHAINSYNC_LISTEN_PORT", "CHAINSYNC_LISTEN_ADDRESS"),
        ] {
            let message = apply_variables(&[(name, "1")]).unwrap_err();
            assert!(message.contains(name) && message.ends_with(expected), "{message}");
        }
    }

    #[test]
    fn variables_of_tools_and_service_links_are_ignored() {
        let file = apply_variables(&[
            ("CHAINSYNC_CONFIG", "node.toml"),
            ("CHAINSYNC_VERSION", "1.2.3"),
            ("CHAINSYNC_BITCOIN_DATA", "data"),
            ("CHAINSYNC_TESTBED_CACHE", "cache"),
            ("CHAINSYNC_SERVICE_HOST", "10.0.0.11"),
            ("CHAINSYNC_PEERS_SERVICE_PORT_HTTP_API", "9334"),
            ("CHAINSYNC_PORT", "tcp://10.0.0.11:9333"),
            ("CHAINSYNC_ARCHIVE_0_PORT_9333_TCP_ADDR", "10.0.0.11"),
        ]);
        assert_eq!(file, Ok(create_file()));
    }

    #[test]
    fn invalid_value_names_the_variable() {
        let message = apply_variables(&[("CHAINSYNC_UPLOAD_RATE", "5Mb/s")]).unwrap_err();
        assert!(message.contains("CHAINSYNC_UPLOAD_RATE") && message.contains("bits or bytes"));
        assert!(apply_variables(&[("CHAINSYNC_MAX_PEERS__A", "1")]).is_err());
    }
}
