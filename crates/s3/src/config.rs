//! A front's settings, and the file that gives them when it is a node of a topology.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use keelhaul_model::address;
use keelhaul_model::units::{Size, Time};
use keelhaul_node::ConfigPath;
use serde::{Deserialize, Deserializer, de};

use crate::keys::AccessKey;
use crate::setup_error::Error;

/// What a front needs to know.
#[derive(Clone, Debug)]
pub struct Config {
    /// For logs and metrics.
    pub name: String,
    /// Where to listen, as `host:port`.
    pub listen: String,
    /// Where to serve `/metrics`, `/healthz` and `/readyz`, if anywhere.
    pub metrics: Option<SocketAddr>,
    /// How to reach the cluster. Each key has its own connections, and all share `memory`.
    pub client: keelhaul_client::Config,
    /// Who may send requests.
    pub keys: Vec<AccessKey>,
    /// The file that `keys` came from. They are replaced whenever it changes.
    pub keys_file: Option<PathBuf>,
    /// The files of a certificate chain and its key, in PEM, to serve HTTPS with. They are followed too.
    pub tls: Option<(PathBuf, PathBuf)>,
    /// A request to the host `BUCKET.DOMAIN` is for that bucket.
    pub domain: String,
    /// How many HTTP connections to serve at once. More wait to be accepted.
    pub max_clients: u32,
    /// How long to go on accepting after a request to stop. By default 2 s, if there is a `/readyz`.
    pub drain_delay: Option<Duration>,
}

impl Config {
    /// The default of [`domain`](Self::domain).
    pub const DOMAIN: &str = "localhost";
    /// The default of [`max_clients`](Self::max_clients).
    pub const MAX_CLIENTS: u32 = 16_384;

    /// The defaults, with the one key that goes with the client's token.
    pub fn new(listen: String, client: keelhaul_client::Config) -> Self {
        let keys = vec![AccessKey::derived_from(&client.token)];
        let (name, domain, max_clients) = ("s3".into(), Self::DOMAIN.into(), Self::MAX_CLIENTS);
        let (metrics, keys_file, tls, drain_delay) = (None, None, None, None);
        Self {
            name,
            listen,
            metrics,
            client,
            keys,
            keys_file,
            tls,
            domain,
            max_clients,
            drain_delay,
        }
    }

    /// Fails if a start would refuse the certificates that it names.
    pub fn check_certificates(&self) -> Result<(), Error> {
        let ca = &self.client.ca;
        let authorities = std::fs::read(ca).map_err(|error| Error::in_file(ca, error))?;
        keelhaul_mux::tls::Trust::from_pem(&authorities).map_err(|it| Error::in_file(ca, it))?;
        self.tls.clone().map(crate::tls::Tls::load).transpose().map(drop)
    }

    pub(crate) fn drain_delay(&self) -> Duration {
        self.drain_delay.or(self.metrics.map(|_| default_drain_delay().0)).unwrap_or_default()
    }
}

/// A front's `config.toml`. `deploy/config/s3.toml` explains each field.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigFile {
    name: String,
    listen: SocketAddr,
    metrics: Option<SocketAddr>,
    client: ConfigPath,
    keys: ConfigPath,
    tls_certificate: Option<ConfigPath>,
    tls_key: Option<ConfigPath>,
    #[serde(default = "default_domain", deserialize_with = "host")]
    domain: String,
    #[serde(default = "default_max_clients")]
    max_clients: u32,
    memory: Option<Size>,
    #[serde(default = "default_drain_delay")]
    drain_delay: Time,
    /// Worker threads. By default, one for each core.
    #[serde(default, deserialize_with = "keelhaul_node::config::threads")]
    pub threads: Option<usize>,
}

impl ConfigFile {
    /// Reads the files that it names.
    pub fn resolve(self) -> Result<Config, Error> {
        let Self { name, metrics, domain, max_clients, .. } = self;
        let mut client = keelhaul_client::Config::load(&self.client)?;
        client.memory = self.memory.map_or(client.memory, |size| size.0);
        let tls = tls_files(self.tls_certificate, self.tls_key)?;
        if !(1..=1_000_000).contains(&max_clients) {
            return Err(Error::Config("max_clients must be from 1 to a million".into()));
        }
        let (listen, keys) = (self.listen.to_string(), AccessKey::load(&self.keys)?);
        let (keys_file, drain_delay) = (Some(self.keys.0), Some(self.drain_delay.0));
        Ok(Config {
            name,
            listen,
            metrics,
            client,
            keys,
            keys_file,
            tls,
            domain,
            max_clients,
            drain_delay,
        })
    }
}

pub(crate) fn tls_files(
    chain: Option<ConfigPath>,
    key: Option<ConfigPath>,
) -> Result<Option<(PathBuf, PathBuf)>, Error> {
    match (chain, key) {
        (Some(chain), Some(key)) => Ok(Some((chain.0, key.0))),
        (None, None) => Ok(None),
        _ => Err(Error::Config("tls_certificate and tls_key go together".into())),
    }
}

pub(crate) fn host<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
    address::host(&String::deserialize(from)?).map_err(de::Error::custom)
}

pub(crate) fn default_domain() -> String {
    Config::DOMAIN.into()
}

fn default_drain_delay() -> Time {
    Time(Duration::from_secs(2))
}

fn default_max_clients() -> u32 {
    Config::MAX_CLIENTS
}
