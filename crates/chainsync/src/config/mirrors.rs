//! The `mirrors` key. No message quotes an item, since it may have a password.

use super::ConfigError;
use crate::MirrorLocation;

/// Each has its own connections and caches.
const MAX_MIRROR_COUNT: usize = 16;

/// Whether `url` may have a user and a password.
pub fn has_password(url: &str) -> bool {
    url.split_once("://").is_some_and(|(_, rest)| !rest.starts_with('/') && rest.contains('@'))
}

/// Drops repeated URLs.
pub(super) fn parse_mirrors(urls: &[String]) -> Result<Vec<MirrorLocation>, ConfigError> {
    let refuse = |cause| Err(ConfigError::invalid_value("mirrors", cause));
    if urls.len() > MAX_MIRROR_COUNT {
        return refuse(format!("it has {} URLs; list at most {MAX_MIRROR_COUNT}", urls.len()));
    }
    let mut locations: Vec<MirrorLocation> = Vec::new();
    for (number, url) in (1..).zip(urls) {
        match url.trim().parse::<MirrorLocation>() {
            Err(error) => return refuse(format!("item {number}: {error}")),
            Ok(location) if locations.contains(&location) => {}
            Ok(location) if locations.iter().any(|it| it.to_string() == location.to_string()) => {
                return refuse(format!(
                    "{location} is listed with different credentials; remove one"
                ));
            }
            Ok(location) => locations.push(location),
        }
    }
    Ok(locations)
}
