//! The list of config keys, derived from the definition of [`ConfigFile`].

use std::collections::BTreeMap;

use serde::de::{self, Deserialize, IntoDeserializer};

use super::ConfigFile;

/// Not the name of any key.
const PROBE_KEY: &str = "?";

/// A deserialization error that keeps the field names which serde reports for an unknown field.
#[derive(Debug, thiserror::Error)]
#[error("expected one of {0:?}")]
struct ExpectedFields(&'static [&'static str]);

impl de::Error for ExpectedFields {
    fn custom<T>(_message: T) -> Self {
        Self(&[])
    }

    fn unknown_field(_field: &str, expected: &'static [&'static str]) -> Self {
        Self(expected)
    }
}

/// Returns the fields of the table in which `document` has [`PROBE_KEY`].
fn list_fields<'de>(document: impl IntoDeserializer<'de, ExpectedFields>) -> Vec<&'static str> {
    let error = ConfigFile::deserialize(document.into_deserializer()).err();
    error.map_or_else(Vec::new, |ExpectedFields(fields)| fields.to_vec())
}

impl ConfigFile {
    /// Returns every key that a config may have, as `key` or `table.key`. The names come from the
    /// parser, so a key that is omitted from serialization is listed too.
    pub fn list_keys() -> Vec<String> {
        let defaults = serde_json::json!(Self::default());
        let probe = BTreeMap::from([(PROBE_KEY, ())]);
        let mut keys = Vec::new();
        for key in list_fields(probe.clone()) {
            let mut fields = list_fields(BTreeMap::from([(key, probe.clone())]));
            // Serde reports no field names for a table with a flattened part.
            if let Some(table) = defaults[key].as_object().filter(|_| fields.is_empty()) {
                fields = table.keys().map(String::as_str).collect();
            }
            keys.extend(fields.is_empty().then(|| key.to_owned()));
            keys.extend(fields.iter().map(|field| format!("{key}.{field}")));
        }
        keys
    }
}
