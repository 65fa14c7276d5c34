//! The keys that protect the HTTP API.

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::file::serialize_optional_path;
use super::secret_file::{check_file_mode, create_secret_file};
use crate::toml_file::read_text;

/// As many random hex digits have 128 bits.
const MIN_TOKEN_LENGTH: usize = 32;

/// The `[api_tls]` table. Both keys are required, and name PEM files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiTlsTable {
    /// The node's certificate, followed by any intermediate ones.
    #[serde(serialize_with = "serialize_optional_path")]
    pub certificate_file: Option<PathBuf>,
    /// The node's private key.
    #[serde(serialize_with = "serialize_optional_path")]
    pub key_file: Option<PathBuf>,
}

/// Durably writes a new token that only the file's owner can read. Never replaces a file.
pub fn create_token_file(path: &Path) -> io::Result<()> {
    create_secret_file(path, "api").map(drop)
}

/// Returns the tokens in the file at `path`, one for each line; there is at least one. Refuses a
/// file that every user can access.
pub fn read_token_file(path: &Path) -> io::Result<Vec<String>> {
    let tokens = parse_tokens(&read_text(path)?).ok_or_else(|| {
        io::Error::other(format!(
            "expected a token of at least {MIN_TOKEN_LENGTH} ASCII characters without spaces on \
             each line, and no signing or fleet key; `chainsync fleet token` writes one"
        ))
    })?;
    check_file_mode(path).map(|()| tokens)
}

/// A token is sent to other hosts, so a key that is named by mistake must not pass for one.
fn parse_tokens(text: &str) -> Option<Vec<String>> {
    let tokens = Vec::from_iter(text.lines().map(str::trim).filter(|line| !line.is_empty()));
    let is_valid = |token: &&str| {
        token.len() >= MIN_TOKEN_LENGTH
            && token.bytes().all(|byte| byte.is_ascii_graphic())
            && (token.starts_with("chainsync-secret-api-key:") || !super::contains_secret(token))
    };
    (!tokens.is_empty() && tokens.iter().all(is_valid))
        .then(|| tokens.into_iter().map(String::from).collect())
}

#[cfg(feature = "api")]
impl super::ConfigFile {
    /// Where the node keeps a copy of the certificate that it serves. Commands on its host then
    /// still recognize it after `certificate_file` has been replaced, and can order the reload.
    pub(crate) fn get_served_certificate_path(&self) -> PathBuf {
        self.data_directory.join("api_certificate.der")
    }

    /// Reads the token files and the certificate of the API.
    pub fn read_api_access(&self) -> Result<crate::api::Access, super::ConfigError> {
        use super::ConfigError;
        use crate::api::{Access, Permission};

        let describe_error = |key, path: &Path, error| {
            ConfigError::invalid_value(key, format!("{}: {error}", path.display()))
        };
        let (mut access, mut known_tokens) = (Access::default(), Vec::new());
        for (key, path, permission) in [
            ("api_read_token_file", &self.api_read_token_file, Permission::Read),
            ("api_admin_token_file", &self.api_admin_token_file, Permission::Administer),
        ] {
            let Some(path) = path else { continue };
            let tokens = read_token_file(path).map_err(|error| describe_error(key, path, error))?;
            if tokens.iter().any(|token| known_tokens.contains(token)) {
                let cause = "api_read_token_file has the same token; create another one";
                return Err(ConfigError::invalid_value(key, cause));
            }
            tokens.iter().for_each(|token| access.add_token(token, permission));
            known_tokens = tokens;
        }
        match self.api_tls.clone().unwrap_or_default() {
            ApiTlsTable { certificate_file: None, key_file: None } => {}
            ApiTlsTable { certificate_file: Some(certificate_file), key_file: Some(key_file) } => {
                let result = access.load_certificate(&certificate_file, &key_file);
                result.map_err(|error| ConfigError::invalid_value("api_tls", error))?;
                let copy_path = self.get_served_certificate_path();
                // Without a copy, it may be the one that the node has served under an older release.
                if copy_path.exists() {
                    self.check_new_certificate(&access)?;
                }
                access.certificate_copy_path = Some(copy_path);
                check_file_mode(&key_file)
                    .map_err(|error| describe_error("api_tls.key_file", &key_file, error))?;
            }
            _ => {
                return Err(ConfigError::invalid_value(
                    "api_tls",
                    "it needs both certificate_file and key_file",
                ));
            }
        }
        Ok(access)
    }

    /// Fails if commands on other hosts would refuse the certificate of `access`, unless the node has
    /// served it last. The expiry of that one must not prevent a restart, or another change.
    pub(crate) fn check_new_certificate(
        &self,
        access: &crate::api::Access,
    ) -> Result<(), super::ConfigError> {
        let served = std::fs::read(self.get_served_certificate_path()).ok();
        let is_new = served.as_deref() != access.certificate.as_deref();
        self.find_certificate_error(access).filter(|_| is_new).map_or(Ok(()), Err)
    }

    /// Returns why commands on other hosts would refuse the certificate of `access`.
    pub(crate) fn find_certificate_error(
        &self,
        access: &crate::api::Access,
    ) -> Option<super::ConfigError> {
        use crate::api::certificate::check_certificate_is_usable;

        let cause = check_certificate_is_usable(access.certificate.as_ref()?).err()?;
        let path = self.api_tls.as_ref()?.certificate_file.as_ref()?.display();
        let cause = format!("{path}: commands on other hosts would refuse it: {cause}");
        Some(super::ConfigError::invalid_value("api_tls.certificate_file", cause))
    }
}

#[cfg(test)]
mod tests {
    use chainsync_core::codec_harness::mutate_bytes;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn mutated_file_yields_only_long_tokens_that_it_spells() {
        let (token, mut rng) = ("5a".repeat(16), StdRng::seed_from_u64(1));
        let text = format!("\r\n {token} \r\n\r\n{token}b\n");
        assert_eq!(parse_tokens(&text), Some(vec![token.clone(), format!("{token}b")]));
        assert_eq!(parse_tokens(&format!("chainsync-secret-fleet-key:{token}")), None);
        assert_eq!(parse_tokens(" \n"), None);
        for _ in 0..10_000 {
            let text =
                String::from_utf8_lossy(&mutate_bytes(text.as_bytes(), &mut rng)).into_owned();
            if let Some(tokens) = parse_tokens(&text) {
                assert!(text.split_whitespace().eq(&tokens), "{text:?}");
                assert!(tokens.iter().all(|token| token.len() >= MIN_TOKEN_LENGTH));
            }
        }
    }
}
