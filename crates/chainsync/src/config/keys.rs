//! The list of config keys, derived from the definition of [`ConfigFile`].

use serde_json::{Value, json};

use super::ConfigFile;

/// Returns the fields of the table in which `document` has the key `?`. Serde names them, in
/// backticks, when it refuses that key.
fn list_fields(document: Value) -> Vec<String> {
    let error = serde_json::from_value::<ConfigFile>(document).err();
    let message = error.map(|error| error.to_string()).unwrap_or_default();
    let names = message.strip_prefix("unknown field `?`").unwrap_or_default();
    names.split('`').skip(1).step_by(2).map(String::from).collect()
}

impl ConfigFile {
    /// Returns every key that a config may have, as `key` or `table.key`. The names come from the
    /// parser, so a key that is omitted from serialization is listed too.
    pub fn list_keys() -> Vec<String> {
        let defaults = json!(Self::default());
        let mut keys = Vec::new();
        for key in list_fields(json!({ "?": null })) {
            let mut fields = list_fields(json!({ &key: { "?": null } }));
            // Serde names no fields for a table with a flattened part.
            if let Some(table) = defaults[&key].as_object().filter(|_| fields.is_empty()) {
                fields = table.keys().cloned().collect();
            }
            keys.extend(fields.iter().map(|field| format!("{key}.{field}")));
            keys.extend(fields.is_empty().then_some(key));
        }
        keys
    }
}
