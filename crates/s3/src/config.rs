//! A front's settings, and the file that gives them when it is a node of a topology.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use keelhaul_model::address;
use keelhaul_model::units::{Size, Time};
use keelhaul_node::ConfigPath;
use keelhaul_node::machine::PROGRAM_MEMORY;
use serde::{Deserialize, Deserializer, de};

use crate::gathering;
use crate::keys::AccessKey;
use crate::memory::Division;
use crate::setup_error::Error;
use crate::tls::Tls;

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
        self.load_tls().map(drop)
    }

    pub(crate) fn load_tls(&self) -> Result<Option<Tls>, Error> {
        self.tls.clone().map(|files| Tls::load(files, self.client.tls_records)).transpose()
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
    max_clients: Option<u32>,
    memory: Option<Size>,
    #[serde(default = "default_drain_delay")]
    drain_delay: Time,
    /// Worker threads. By default, one for each core.
    #[serde(default, deserialize_with = "keelhaul_node::config::threads")]
    pub threads: Option<usize>,
}

/// What a front of its own needs however busy it is: its program, and the lists that it is gathering.
const FIXED_BYTES: u64 = PROGRAM_MEMORY.0 + gathering::SHARED_BYTES as u64;

impl ConfigFile {
    /// Says what is wrong with it, as far as that shows without reading a file.
    pub fn check(&self) -> Result<(), Error> {
        self.divide().map(drop)
    }

    /// The least `memory` that it may have.
    pub fn least_memory(&self) -> Size {
        Size(FIXED_BYTES + Division::least(self.max_clients))
    }

    /// `None` if its memory has no bound of its own.
    fn divide(&self) -> Result<Option<Division>, Error> {
        if self.max_clients.is_some_and(|it| !(1..=1_000_000).contains(&it)) {
            return Err(Error::Config("max_clients must be from 1 to a million".into()));
        }
        let divide = |memory: Size| {
            let division = Division::of(memory.0, self.max_clients, FIXED_BYTES);
            division.map_err(|lack| Error::Config(format!("memory is {memory}: {lack}")))
        };
        self.memory.map(divide).transpose()
    }

    /// Reads the files that it names.
    pub fn resolve(self) -> Result<Config, Error> {
        let division = self.divide()?;
        let Self { name, metrics, domain, .. } = self;
        let mut client = keelhaul_client::Config::load(&self.client)?;
        client.memory = division.as_ref().map_or(client.memory, |it| it.pages);
        let max_clients = division.map(|it| it.clients).or(self.max_clients);
        let max_clients = max_clients.unwrap_or(Config::MAX_CLIENTS);
        let tls = tls_files(self.tls_certificate, self.tls_key)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(settings: &str) -> ConfigFile {
        let text =
            format!("name = 'a'\nlisten = '127.0.0.1:1'\nclient = 'c'\nkeys = 'k'\n{settings}");
        keelhaul_client::parse_secret_toml(&text).unwrap()
    }

    #[test]
    fn p5_l_a_fronts_memory_pays_for_its_program_and_its_connections_or_is_refused() {
        for clients in ["", "max_clients = 8", "max_clients = 16384"] {
            let with = |bytes| parse(&format!("{clients}\nmemory = '{bytes}B'")).divide();
            let least = parse(clients).least_memory().0;
            for bytes in [least, 2 * least, 64 << 30] {
                assert!(FIXED_BYTES + with(bytes).unwrap().unwrap().bytes() <= bytes);
            }
            let error = with(least - (1 << 20)).unwrap_err().to_string();
            assert!(error.contains("it needs 112MiB, and 256KiB for each"), "{error}");
        }
    }
}
