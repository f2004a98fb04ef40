//! The token and the certificate authorities, which may be replaced while a client runs.

use std::path::PathBuf;
use std::sync::Arc;

use keelhaul_mux::tls::{self, ClientConfig, RecordLayer};
use parking_lot::Mutex;

use crate::config::{invalid_file, read_token};
use crate::{Config, Result};

/// A file that cannot be read is taken to be on its way, and what it last held is used.
pub(super) struct Credentials {
    token_file: Option<PathBuf>,
    token: Mutex<Arc<str>>,
    ca: PathBuf,
    records: RecordLayer,
    /// The file's bytes, and the settings that were made from them.
    tls: Mutex<(Vec<u8>, Arc<ClientConfig>)>,
}

impl Credentials {
    pub(super) fn new(config: &Config) -> Result<Self> {
        let pem = std::fs::read(&config.ca).map_err(|error| invalid_file(&config.ca, error))?;
        let tls =
            trusting(&pem, config.tls_records).map_err(|error| invalid_file(&config.ca, error))?;
        Ok(Self {
            token_file: config.token_file.clone(),
            token: Mutex::new(config.token.as_str().into()),
            ca: config.ca.clone(),
            records: config.tls_records,
            tls: Mutex::new((pem, tls)),
        })
    }

    pub(super) fn token(&self) -> Arc<str> {
        if let Some(Ok(token)) = self.token_file.as_deref().map(read_token) {
            *self.token.lock() = token.into();
        }
        self.token.lock().clone()
    }

    pub(super) fn tls(&self) -> Arc<ClientConfig> {
        let (found, mut current) = (std::fs::read(&self.ca), self.tls.lock());
        if let Some(pem) = found.ok().filter(|pem| *pem != current.0)
            && let Ok(tls) = trusting(&pem, self.records)
        {
            *current = (pem, tls);
        }
        current.1.clone()
    }
}

fn trusting(pem: &[u8], records: RecordLayer) -> Result<Arc<ClientConfig>, tls::Error> {
    Ok(records.for_client(tls::client_config(&tls::Trust::from_pem(pem)?, None)?))
}
