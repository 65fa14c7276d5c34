//! Overrides config keys from `CHAINSYNC_<KEY>` and `CHAINSYNC_<TABLE>__<KEY>` variables.

use std::ffi::OsString;

use serde_json::{Value, json};

use super::{AnchorTable, ConfigError, ConfigFile};

const PREFIX: &str = "CHAINSYNC_";

fn convert_to_json(file: &ConfigFile) -> Result<Value, String> {
    let anchor = Some(file.anchor.clone().unwrap_or_default());
    serde_json::to_value(ConfigFile { anchor, ..file.clone() }).map_err(|error| error.to_string())
}

impl ConfigFile {
    /// Applies the `variables` that name a key, and returns their names. Other variables with
    /// the prefix are ignored, because container platforms create them from service names.
    pub(super) fn apply_environment(
        &mut self,
        variables: impl IntoIterator<Item = (OsString, OsString)>,
    ) -> Result<Vec<String>, ConfigError> {
        let defaults = convert_to_json(&Self::default()).expect("defaults have no path");
        let mut applied_names = Vec::new();
        for (name, text) in variables {
            let name = name.to_string_lossy().into_owned();
            let Some(key) = name.strip_prefix(PREFIX) else { continue };
            let pointer = format!("/{}", key.to_lowercase().replace("__", "/"));
            let Some(default) = defaults.pointer(&pointer) else { continue };
            let text = text.to_str().ok_or_else(|| "the value is not UTF-8".to_owned());
            *self = text
                .and_then(|text| self.override_key(&pointer, text.trim(), default))
                .map_err(|cause| ConfigError::Environment { name: name.clone(), cause })?;
            applied_names.push(name);
        }
        applied_names.sort();
        Ok(applied_names)
    }

    /// Tries `text` as a TOML value and then as unquoted text. Empty text selects `default`.
    fn override_key(&self, pointer: &str, text: &str, default: &Value) -> Result<Self, String> {
        let mut document = convert_to_json(self)?;
        let mut try_value = |value: Value| {
            *document.pointer_mut(pointer).expect("every key is serialized") = value;
            serde_json::from_value::<Self>(document.clone()).map_err(|error| error.to_string())
        };
        let unquoted_value = match default {
            _ if text.is_empty() => default.clone(),
            Value::Array(_) => text.split([',', ' ']).filter(|item| !item.is_empty()).collect(),
            _ => json!(text),
        };
        let toml_result = text.parse::<toml::Value>().ok().map(|value| try_value(json!(value)));
        let mut file = match toml_result {
            Some(Ok(file)) => file,
            Some(Err(error)) => try_value(unquoted_value).map_err(|_| error)?,
            None => try_value(unquoted_value)?,
        };
        file.anchor = file.anchor.filter(|table| *table != AnchorTable::default());
        Ok(file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::units::ByteSize;

    fn apply_variables(variables: &[(&str, &str)]) -> Result<ConfigFile, ConfigError> {
        let mut file = ConfigFile { max_peers: Some(7), ..Default::default() };
        file.apply_environment(variables.iter().map(|(name, text)| (name.into(), text.into())))?;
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
            ("CHAINSYNC_ANCHOR__MIN_CHAIN_WORK", "0x2ee2"),
            ("CHAINSYNC_POLICY__TIMEOUTS_ONLY", "true"),
            ("CHAINSYNC_SERVICE_PORT", "80"),
        ])
        .unwrap();
        assert_eq!(file.memory_budget, Some(ByteSize(64 << 20)));
        assert_eq!((file.retain_blocks, file.max_peers), (Some(1000), None));
        assert_eq!(file.data_directory.to_str(), Some("2024"));
        assert_eq!(file.peers, ["[::1]:1", "b:2"]);
        assert_eq!(file.anchor.unwrap().min_chain_work.unwrap(), "0x2ee2");
        assert!(file.policy.scheduling.timeouts_only);
        let file = apply_variables(&[("CHAINSYNC_PEERS", r#"["a:1"]"#)]).unwrap();
        assert_eq!((file.peers, file.anchor), (vec!["a:1".to_owned()], None));
    }

    #[test]
    fn invalid_value_names_the_variable() {
        let message = apply_variables(&[("CHAINSYNC_UPLOAD_RATE", "5Mb/s")]).unwrap_err();
        let message = message.to_string();
        assert!(message.contains("CHAINSYNC_UPLOAD_RATE") && message.contains("bits or bytes"));
    }
}
