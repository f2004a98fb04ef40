//! The front's own certificate, which is followed as it is renewed.

use std::fs;
use std::future::pending;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};

use keelhaul_mux::tls::{RECORDS_A_KEY, RecordLayer, certificates};
use keelhaul_node::reload;
use parking_lot::RwLock;
use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider, aws_lc_rs};
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ServerConfig, SupportedCipherSuite, Tls13CipherSuite};

use crate::setup_error::Error;

/// Those of a chain and of its key.
type Files = (PathBuf, PathBuf);
type Contents = (Vec<u8>, Vec<u8>);

pub(crate) struct Tls {
    files: Files,
    at_start: Contents,
    records: RecordLayer,
    acceptor: RwLock<Arc<ServerConfig>>,
}

impl Tls {
    pub(crate) fn load(files: Files, records: RecordLayer) -> Result<Self, Error> {
        let at_start = read(&files)?;
        let acceptor = RwLock::new(records.for_server(acceptor(&files, &at_start)?));
        Ok(Self { files, at_start, records, acceptor })
    }

    /// For one new connection.
    pub(crate) fn acceptor(&self) -> Arc<ServerConfig> {
        self.acceptor.read().clone()
    }
}

/// A chain and a key that do not go together are not taken up. Never returns.
pub(crate) async fn follow(tls: Option<&Tls>) {
    let Some(tls) = tls else { return pending().await };
    let files = tls.files.clone();
    let apply = |found: &Contents| {
        let config = acceptor(&tls.files, found).map_err(Error::in_reload)?;
        *tls.acceptor.write() = tls.records.for_server(config);
        Ok(())
    };
    let read = move || read(&files).map_err(Error::in_reload);
    reload::follow("HTTPS certificate", tls.at_start.clone(), read, apply).await;
}

fn read((chain, key): &Files) -> Result<Contents, Error> {
    let read = |path: &PathBuf| fs::read(path).map_err(|error| Error::in_file(path, error));
    Ok((read(chain)?, read(key)?))
}

fn acceptor((chain, key): &Files, pem: &Contents) -> Result<Arc<ServerConfig>, Error> {
    let certificates = certificates(&pem.0).map_err(|error| Error::in_file(chain, error))?;
    let secret = PrivateKeyDer::from_pem_slice(&pem.1).map_err(|it| Error::in_file(key, it))?;
    let provider = Arc::new(provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|config| config.with_no_client_auth().with_single_cert(certificates, secret));
    let mut config = config.map_err(|error| Error::in_file(chain, error))?;
    // Tickets are sent after the handshake, when ffmpeg may have written its put and closed. Its
    // kernel would answer them with a reset, and throw away what it had yet to send.
    config.send_tls13_tickets = 0;
    config.ignore_client_order = true;
    Ok(Arc::new(config))
}

/// AES-128 comes first, since it is the fastest. But TLS 1.2 cannot change its key, and one of AES is worn out
/// after 256 GiB, which would cut a download. So there ChaCha20 comes before it.
fn provider() -> CryptoProvider {
    static SUITES: LazyLock<[Tls13CipherSuite; 3]> = LazyLock::new(|| {
        [TLS13_AES_128_GCM_SHA256, TLS13_AES_256_GCM_SHA384, TLS13_CHACHA20_POLY1305_SHA256].map(
            |it| {
                let usual = it.tls13().expect("a suite of TLS 1.3");
                let CipherSuiteCommon { suite, hash_provider, .. } = usual.common;
                let common = CipherSuiteCommon {
                    suite,
                    hash_provider,
                    confidentiality_limit: RECORDS_A_KEY,
                };
                Tls13CipherSuite { common, ..*usual }
            },
        )
    });
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.retain(|it| it.tls13().is_none());
    provider.cipher_suites.sort_by_key(|it| {
        ["CHACHA20", "AES_128"].map(|name| !it.suite().as_str().is_some_and(|it| it.contains(name)))
    });
    provider.cipher_suites.splice(..0, SUITES.iter().map(SupportedCipherSuite::Tls13));
    provider
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_changed_before_java_would_ask_for_that() {
        let suites = provider().cipher_suites;
        let limits = suites.iter().filter_map(|it| Some(it.tls13()?.common.confidentiality_limit));
        assert!(limits.max().unwrap() < (1 << 37) / (16 << 10));
    }
}
