//! A change of the settings that decide which blocks a running node may commit.

use crate::{Anchor, Config, Event, SigningKey, StartError};

/// New values for fields of a [`Config`]. A node applies all of them in one step, or none, so it never
/// runs with a mixture of two configs. A field that is `None` keeps its value.
#[derive(Clone, Debug, Default)]
pub struct Reload {
    /// See [`Config::addresses`].
    pub addresses: Option<Vec<String>>,
    /// See [`Config::sources`].
    pub sources: Option<Vec<String>>,
    /// See [`Config::mirrors`].
    pub mirrors: Option<Vec<String>>,
    /// See [`Config::anchor`].
    pub anchor: Option<Anchor>,
    /// See [`Config::signing_key`].
    pub signing_key: Option<Option<SigningKey>>,
}

impl Reload {
    /// Replaces the addresses and the anchor.
    pub fn new(addresses: Vec<String>, anchor: Anchor) -> Self {
        Self { addresses: Some(addresses), anchor: Some(anchor), ..Self::default() }
    }

    /// Replaces only the sources.
    pub fn from_sources(sources: Vec<String>) -> Self {
        Self { sources: Some(sources), ..Self::default() }
    }

    /// Replaces only the signing key.
    pub fn from_signing_key(key: Option<SigningKey>) -> Self {
        Self { signing_key: Some(key), ..Self::default() }
    }

    /// Replaces every field with that of `config`.
    pub fn from_config(config: Config) -> Self {
        Self {
            sources: Some(config.sources),
            mirrors: Some(config.mirrors),
            signing_key: Some(config.signing_key),
            ..Self::new(config.addresses, config.anchor)
        }
    }

    /// Returns `config` with the new values, unless a start would refuse the result on any store.
    pub fn apply_to(&self, config: &Config) -> Result<Config, StartError> {
        let (new, old) = (self.clone(), config.clone());
        let config = Config {
            addresses: new.addresses.unwrap_or(old.addresses),
            sources: new.sources.unwrap_or(old.sources),
            mirrors: new.mirrors.unwrap_or(old.mirrors),
            anchor: new.anchor.unwrap_or(old.anchor),
            signing_key: new.signing_key.unwrap_or(old.signing_key),
            ..old
        };
        config.check_trust()?;
        Ok(config)
    }
}

impl From<Reload> for Event {
    fn from(reload: Reload) -> Self {
        Self::Reload(Box::new(reload))
    }
}
