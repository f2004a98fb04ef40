//! How a client finds its cluster, and what it may use.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keelhaul_model::units::{Size, Time};
use keelhaul_model::{ErrorKind, address};
use keelhaul_mux::LocalAddress;
use keelhaul_mux::tls::RecordLayer;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};

use crate::{Error, Result};

/// A client's settings: the contents of `client.toml`.
///
/// ```toml
/// gateways = ["gateways.example.com:7300"]
/// ca = "ca.pem"
/// token = "eyJ..."
///
/// # The rest is optional. These are the defaults.
/// label = ""
/// connections = 4
/// memory = "256MiB"
/// timeout = "30s"
/// discover = true
/// tls_records = "in-place"
/// ```
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Some of the cluster's gateways, as `host:port`. A DNS name may stand for several.
    pub gateways: Vec<String>,
    /// The cluster's CA certificate, in PEM. In a file, the path is relative to that file.
    pub ca: PathBuf,
    /// The signed token that gives this client its rights.
    #[serde(default)]
    pub token: String,
    /// A file that holds the token, and overrides [`token`](Self::token). It is read again every
    /// few seconds, and the client moves to a new token without failing any operation.
    pub token_file: Option<PathBuf>,
    /// Tells apart clients that share a token. Clients with different labels do not see each
    /// other's idempotency keys.
    #[serde(default)]
    pub label: String,
    /// How many connections to keep. Each carries up to 128 operations at a time.
    #[serde(default = "default_connections")]
    pub connections: usize,
    /// The most bytes to hold for all streams together, unless the client is given a
    /// [budget](crate::Builder::budget) to share.
    #[serde(default = "default_memory", deserialize_with = "size")]
    pub memory: u64,
    /// How long an operation may go without progress. See [`Client::with_timeout`].
    ///
    /// [`Client::with_timeout`]: crate::Client::with_timeout
    #[serde(default = "default_timeout", deserialize_with = "time")]
    pub timeout: Duration,
    /// Whether to use the other gateways that these ones tell of. Turn it off behind a proxy.
    #[serde(default = "default_discover")]
    pub discover: bool,
    /// Which code encrypts and decrypts TLS records.
    #[serde(default)]
    pub tls_records: RecordLayer,
    /// Whether the client makes only an operator's requests. Gateways then serve it from memory that
    /// no tenant can fill, and refuse its other requests. It cannot be set in a file.
    #[serde(skip)]
    pub for_operator: bool,
    /// A gateway of this process, which every connection then goes to.
    #[doc(hidden)] // For a gateway's own S3 front.
    #[serde(skip)]
    pub local: Option<LocalAddress>,
}

impl Config {
    /// The defaults, for this cluster.
    pub fn new(gateways: Vec<String>, ca: impl Into<PathBuf>, token: impl Into<String>) -> Self {
        Self {
            gateways,
            ca: ca.into(),
            token: token.into(),
            token_file: None,
            label: String::new(),
            connections: default_connections(),
            memory: default_memory(),
            timeout: default_timeout(),
            discover: default_discover(),
            tls_records: RecordLayer::default(),
            for_operator: false,
            local: None,
        }
    }

    /// Reads a `client.toml`. An unknown field is an error.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let text = std::fs::read_to_string(path).map_err(|error| invalid_file(path, error))?;
        let mut config: Self = parse_secret_toml(&text).map_err(|it| invalid_file(path, it))?;
        config.problem().map_or(Ok(()), |problem| Err(invalid_file(path, problem)))?;
        for named in config.token_file.iter().chain([&config.ca]) {
            keelhaul_model::path::check(named).map_err(|problem| invalid_file(path, problem))?;
        }
        // Both files are read again later, perhaps from another working directory.
        let whole_path = std::path::absolute(path).map_err(|error| invalid_file(path, error))?;
        let folder = whole_path.parent().unwrap_or(Path::new(""));
        config.ca = folder.join(&config.ca);
        if let Some(file) = &mut config.token_file {
            *file = folder.join(&file);
            config.token = read_token(file)?;
        } else if config.token.is_empty() {
            return Err(Error::new(
                ErrorKind::Unauthenticated,
                format!("{} has no `token` or `token_file`", path.display()),
            ));
        }
        Ok(config)
    }

    pub(crate) fn check(&self) -> Result<()> {
        self.problem().map_or(Ok(()), |problem| Err(Error::new(ErrorKind::Invalid, problem)))
    }

    fn problem(&self) -> Option<String> {
        Some(if self.gateways.is_empty() {
            "`gateways` is empty".to_owned()
        } else if let Err(error) = self.gateways.iter().try_for_each(|it| address::check(it)) {
            format!("in `gateways`, {error}")
        } else if !(1..=MAX_CONNECTIONS).contains(&self.connections) {
            format!("`connections` must be from 1 to {MAX_CONNECTIONS}")
        } else if self.memory < MIN_MEMORY.0 {
            format!("`memory` is {} bytes, and must be at least {MIN_MEMORY}", self.memory)
        } else if self.timeout < Duration::from_millis(1) {
            "`timeout` must be at least 1ms; to wait without end, give a long one".to_owned()
        } else {
            return None;
        })
    }
}

/// Reads TOML that holds secrets. An error names its line and field, and does not quote the line.
#[doc(hidden)] // For the S3 front's keys.
pub fn parse_secret_toml<T: DeserializeOwned>(text: &str) -> std::result::Result<T, String> {
    toml::from_str(text).map_err(|mut error| {
        // What a file lacks has an empty place at its start.
        let before = error.span().filter(|it| it.end > 0).and_then(|it| text.get(..it.start));
        let line = before.map(|it| format!("line {}: ", it.split('\n').count()));
        error.set_input(None);
        line.unwrap_or_default() + &error.to_string().trim().replace('\n', ", ")
    })
}

impl fmt::Debug for Config {
    /// Leaves out the token.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Config")
            .field("gateways", &self.gateways)
            .field("label", &self.label)
            .field("connections", &self.connections)
            .finish_non_exhaustive()
    }
}

const MAX_CONNECTIONS: usize = 1024;

const MIN_MEMORY: Size = Size::kib(256);

/// With a label, it must fit in HELLO.
const MAX_TOKEN_BYTES: usize = 7 << 10;

pub(crate) fn read_token(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).map_err(|error| invalid_file(path, error))?;
    match text.trim() {
        "" => Err(invalid_file(path, "it is empty")),
        token if token.len() > MAX_TOKEN_BYTES => Err(invalid_file(path, "it is too long")),
        token => Ok(token.to_owned()),
    }
}

pub(crate) fn invalid_file(path: &Path, problem: impl fmt::Display) -> Error {
    Error::new(ErrorKind::Invalid, format!("{}: {problem}", path.display()))
}

fn default_connections() -> usize {
    4
}

fn default_memory() -> u64 {
    Size::mib(256).0
}

fn default_timeout() -> Duration {
    Duration::from_secs(30)
}

fn default_discover() -> bool {
    true
}

fn size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    Size::deserialize(deserializer).map(|size| size.0)
}

fn time<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Time::deserialize(deserializer).map(|time| time.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(extra: &str) -> Result<(Config, PathBuf)> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("client.toml");
        let base = "gateways = ['a:1']\nca = 'ca.pem'\ntoken = 'secret'\n";
        std::fs::write(&path, format!("{base}{extra}")).unwrap();
        Ok((Config::load(path)?, folder.path().to_owned()))
    }

    #[test]
    fn reads_units_and_finds_the_ca_beside_the_file() {
        let (config, folder) = load("memory = '8MiB'\ntimeout = '250ms'").unwrap();
        assert_eq!(config.ca, folder.join("ca.pem"));
        assert_eq!((config.memory, config.timeout), (8 << 20, Duration::from_millis(250)));
        assert!(!format!("{config:?}").contains("secret"));
    }

    #[test]
    fn a_path_that_begins_with_a_tilde_is_refused() {
        let error = load("token_file = '~/token'").unwrap_err();
        assert!(error.to_string().contains("only a shell"), "{error}");
    }

    #[test]
    fn a_mistyped_field_is_named() {
        let error = load("conections = 2").unwrap_err();
        assert!(error.to_string().contains("conections"), "{error}");
    }

    #[test]
    fn a_wrong_value_is_refused_with_its_place_and_no_token() {
        for (line, place) in [
            ("connections = '2'", &["line 4", "`connections`"][..]),
            ("memory = 64", &["line 4", "`memory`", "needs a unit"]),
            ("timeout = '6M'", &["line 4", "`timeout`", "months"]),
            ("token_file = 'secret", &["line 4"]),
            ("memory = '64B'", &["`memory`"]),
            ("timeout = '0s'", &["`timeout`"]),
        ] {
            let error = load(line).unwrap_err().to_string();
            assert!(place.iter().all(|it| error.contains(it)), "{error}");
            assert!(error.contains("client.toml") && !error.contains("secret"), "{error}");
        }
    }

    #[test]
    fn a_gateway_needs_a_port() {
        assert!(Config::new(vec!["[::1]:7300".into()], "ca.pem", "").check().is_ok());
        assert!(Config::new(vec!["gateway".into()], "ca.pem", "").check().is_err());
        assert!(Config::new(vec![], "ca.pem", "").check().is_err());
    }
}
