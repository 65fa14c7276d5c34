//! The URL of a mirror, and the client that it opens.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::http::HttpBuilder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, HeaderMap, HeaderValue, ObjectStore, RetryConfig};
use percent_encoding::percent_decode_str;
use url::Url;

use crate::connector::BoundedConnector;

const MAX_MESSAGE_LENGTH: usize = 600;

/// A URL that names no mirror, or a mirror for which no client can be built. The message never has
/// a credential.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct LocationError(String);

fn fail<T>(message: impl Into<String>) -> Result<T, LocationError> {
    Err(LocationError(message.into()))
}

/// The source of the credentials for S3.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Credentials {
    #[default]
    Environment,
    /// A web identity, a container's role, or the instance metadata service.
    Instance,
    Anonymous,
}

#[derive(Clone, Default, PartialEq, Eq)]
struct S3Options {
    endpoint: Option<String>,
    region: Option<String>,
    credentials: Credentials,
}

impl S3Options {
    fn parse_query(url: &Url) -> Result<Self, LocationError> {
        let is_endpoint =
            |url: Url| matches!(url.scheme(), "http" | "https") && !url.authority().contains('@');
        let mut options = Self::default();
        for (key, value) in url.query_pairs() {
            match (&*key, &*value) {
                ("endpoint", text) if text.parse().is_ok_and(is_endpoint) => {
                    options.endpoint = Some(text.into());
                }
                ("region", text) => options.region = Some(text.into()),
                ("credentials", "instance") => options.credentials = Credentials::Instance,
                ("credentials", "anonymous") => options.credentials = Credentials::Anonymous,
                _ => {
                    return fail(
                        "an s3:// URL takes only endpoint=http(s)://HOST, region=NAME, and \
                         credentials=instance or credentials=anonymous",
                    );
                }
            }
        }
        Ok(options)
    }
}

#[derive(Clone, PartialEq, Eq)]
enum Kind {
    Directory(PathBuf),
    /// With the `user:password` of basic authentication.
    Http(Option<Vec<u8>>),
    S3(S3Options),
}

/// `file:///DIRECTORY`, `http(s)://[USER:PASSWORD@]HOST/PATH` or `s3://BUCKET/PREFIX[?OPTIONS]`.
/// Its `Display` and `Debug` forms omit the user and the password.
#[derive(Clone, PartialEq, Eq)]
pub struct Location {
    /// Without credentials.
    url: Url,
    kind: Kind,
}

impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, LocationError> {
        const EXPECTED: &str =
            "expected file:///DIRECTORY, http(s)://HOST/PATH or s3://BUCKET/PREFIX";
        let mut url = Url::parse(text).or_else(|error| fail(format!("{error}; {EXPECTED}")))?;
        let has_user = url.authority().contains('@');
        let kind = match url.scheme() {
            _ if url.fragment().is_some() => return fail("write `#` in a mirror's URL as %23"),
            "s3" if has_user => {
                return fail("put the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
            }
            // An unescaped `/` in a password ends the authority, so the rest would be shown as a path.
            "s3" | "http" | "https" if url.path().contains('@') => {
                return fail("write `/` in a mirror's password as %2F, and `@` in its path as %40");
            }
            "s3" if url.has_host() && url.port().is_none() => {
                Kind::S3(S3Options::parse_query(&url)?)
            }
            "file" | "http" | "https" if url.query().is_some() => {
                return fail("only an s3:// URL may have a query");
            }
            "file" => Kind::Directory(url.to_file_path().or_else(|()| fail(EXPECTED))?),
            "http" | "https" => {
                let pair = format!("{}:{}", url.username(), url.password().unwrap_or_default());
                url.set_password(None).and(url.set_username("")).or_else(|()| fail(EXPECTED))?;
                Kind::Http(has_user.then(|| percent_decode_str(&pair).collect()))
            }
            _ => return fail(EXPECTED),
        };
        Ok(Self { url, kind })
    }
}

impl fmt::Display for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.url.fmt(formatter)
    }
}

impl fmt::Debug for Location {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl Location {
    /// Names the directory at `path`, which may be relative to the working directory.
    pub fn from_directory(path: &Path) -> Result<Self, LocationError> {
        let path = std::path::absolute(path).or_else(|error| fail(error.to_string()))?;
        let url = Url::from_file_path(&path).expect("the path is absolute");
        Ok(Self { url, kind: Kind::Directory(path) })
    }

    /// Names the mirror that is nested at `path`.
    pub fn join(&self, path: &object_store::path::Path) -> Self {
        let mut nested = self.clone();
        if let Ok(mut segments) = nested.url.path_segments_mut() {
            segments.pop_if_empty().extend(path.parts());
        }
        if let Kind::Directory(directory) = &mut nested.kind {
            directory.push(path.as_ref());
        }
        nested
    }

    /// The directory of a `file://` URL.
    pub fn get_directory(&self) -> Option<&Path> {
        match &self.kind {
            Kind::Directory(path) => Some(path),
            _ => None,
        }
    }

    /// Whether it is an `s3://` URL.
    pub fn is_bucket(&self) -> bool {
        matches!(self.kind, Kind::S3(_))
    }

    /// Builds a client, without a request. A directory must exist. The `AWS_*` environment variables
    /// configure S3; only `credentials=instance` lets it ask a metadata service for keys.
    pub fn open(
        &self,
        options: ClientOptions,
        retry: RetryConfig,
    ) -> Result<Mirror, LocationError> {
        self.open_with_environment(
            options,
            retry,
            std::env::vars_os().filter_map(|(name, value)| {
                Some((name.into_string().ok()?, value.into_string().ok()?))
            }),
        )
    }

    /// Like [`Location::open`], with `variables` in place of the process's environment.
    pub fn open_with_environment(
        &self,
        options: ClientOptions,
        retry: RetryConfig,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Mirror, LocationError> {
        // An error means that the program has already chosen a provider.
        #[allow(deprecated, reason = "blocks are public, and an S3 request does not have the key")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let mut secrets = Vec::new();
        let store = match &self.kind {
            Kind::Directory(path) => LocalFileSystem::new_with_prefix(path)
                .map(|it| share_store(it.with_fsync(true).with_automatic_cleanup(true))),
            Kind::Http(user) => {
                let mut options = allow_plain_http(options, self.url.as_str());
                if let Some(user) = user {
                    let token = BASE64_STANDARD.encode(user);
                    let mut value = HeaderValue::try_from(format!("Basic {token}")).expect("ASCII");
                    value.set_sensitive(true);
                    let headers = HeaderMap::from_iter([(reqwest::header::AUTHORIZATION, value)]);
                    options = options.with_default_headers(headers);
                    secrets.push(token);
                }
                let builder = HttpBuilder::new().with_url(self.url.as_str()).with_retry(retry);
                let builder = builder.with_http_connector(BoundedConnector {
                    sends_credentials: user.is_some(),
                    endpoint_origin: None,
                });
                builder.with_client_options(options).build().map(share_store)
            }
            Kind::S3(s3_options) => {
                let builder = configure_s3(s3_options, options, variables)?;
                secrets.extend(SECRET_KEYS.iter().filter_map(|key| builder.get_config_value(key)));
                let sends_credentials = s3_options.credentials != Credentials::Anonymous;
                let keys = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
                let endpoint = keys.iter().find_map(|key| builder.get_config_value(key));
                let endpoint = endpoint.and_then(|it| Url::parse(&it).ok());
                secrets.extend(endpoint.as_ref().and_then(Url::password).map(str::to_owned));
                let endpoint_origin = endpoint.map(|it| it.origin());
                let builder = builder
                    .with_http_connector(BoundedConnector { sends_credentials, endpoint_origin });
                let bucket = self.url.host_str().unwrap_or_default();
                builder.with_bucket_name(bucket).with_retry(retry).build().and_then(|store| {
                    let prefix = object_store::path::Path::from_url_path(self.url.path())?;
                    Ok(share_store(PrefixStore::new(store, prefix)))
                })
            }
        };
        match store {
            Ok(store) => Ok(Mirror { store, secrets: secrets.into() }),
            Err(error) => fail(format_error(&error, &secrets)),
        }
    }
}

const SECRET_KEYS: [AmazonS3ConfigKey; 3] =
    [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey, AmazonS3ConfigKey::Token];

fn share_store(store: impl ObjectStore) -> Arc<dyn ObjectStore> {
    Arc::new(store)
}

/// A host without root certificates can then still use an `http://` URL.
fn allow_plain_http(options: ClientOptions, url: &str) -> ClientOptions {
    match Url::parse(url).is_ok_and(|url| url.scheme() == "http") {
        true => options.with_allow_http(true).with_no_system_certificates(true),
        false => options,
    }
}

fn configure_s3(
    S3Options { endpoint, region, credentials }: &S3Options,
    options: ClientOptions,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<AmazonS3Builder, LocationError> {
    let mut settings: Vec<(AmazonS3ConfigKey, String)> = Vec::new();
    for (name, value) in variables {
        let key = name.to_ascii_lowercase().parse().ok().filter(|_| name.starts_with("AWS_"));
        settings.extend(key.zip(Some(value.trim().to_owned()).filter(|it| !it.is_empty())));
    }
    settings.extend(endpoint.clone().map(|it| (AmazonS3ConfigKey::S3Endpoint, it)));
    settings.extend(region.clone().map(|it| (AmazonS3ConfigKey::Region, it)));
    let find = |key| settings.iter().rfind(|it| it.0 == key).map(|it| it.1.as_str());
    if *credentials == Credentials::Environment
        && SECRET_KEYS[..2].iter().any(|key| find(*key).is_none())
    {
        return fail(
            "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY are not both set; set them, or add \
             `?credentials=instance` to the URL for the role of this host or pod, or \
             `?credentials=anonymous` for a public bucket",
        );
    }
    let endpoint = find(AmazonS3ConfigKey::S3Endpoint).or(find(AmazonS3ConfigKey::Endpoint));
    let options = allow_plain_http(options, endpoint.unwrap_or_default());
    let builder = AmazonS3Builder::new().with_client_options(options);
    let builder = settings.into_iter().fold(builder, |it, (key, value)| it.with_config(key, value));
    Ok(builder.with_skip_signature(*credentials == Credentials::Anonymous))
}

/// A client of one mirror.
#[derive(Clone)]
pub struct Mirror {
    /// Its paths are relative to the mirror. Its errors and its `Debug` form may have credentials.
    pub store: Arc<dyn ObjectStore>,
    secrets: Arc<[String]>,
}

impl Mirror {
    /// Returns `error` and its causes as one bounded line without credentials.
    pub fn format_error(&self, error: &dyn std::error::Error) -> String {
        format_error(error, &self.secrets)
    }
}

impl fmt::Debug for Mirror {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Mirror").finish_non_exhaustive()
    }
}

fn format_error(error: &dyn std::error::Error, secrets: &[String]) -> String {
    let mut text = error.to_string();
    for cause in std::iter::successors(error.source(), |it| it.source()).map(|it| it.to_string()) {
        if !text.contains(&cause) {
            text = format!("{text}: {cause}");
        }
    }
    // The rest of an S3 error repeats the request, with the key id and the session token.
    text.truncate(text.find("</Message>").unwrap_or(text.len()));
    let text = secrets.iter().fold(text, |text, secret| text.replace(secret, "<redacted>"));
    text.chars().map(|it| if it.is_control() { ' ' } else { it }).take(MAX_MESSAGE_LENGTH).collect()
}
