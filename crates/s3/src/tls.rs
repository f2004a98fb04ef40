//! The front's own certificate, which is followed as it is renewed.

use std::fs;
use std::future::pending;
use std::path::PathBuf;
use std::sync::Arc;

use keelhaul_mux::tls::certificates;
use keelhaul_node::reload;
use parking_lot::RwLock;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use tokio_rustls::TlsAcceptor;

use crate::setup_error::Error;

/// Those of a chain and of its key.
type Files = (PathBuf, PathBuf);
type Contents = (Vec<u8>, Vec<u8>);

pub(crate) struct Tls {
    files: Files,
    at_start: Contents,
    acceptor: RwLock<TlsAcceptor>,
}

impl Tls {
    pub(crate) fn load(files: Files) -> Result<Self, Error> {
        let at_start = read(&files)?;
        Ok(Self { acceptor: RwLock::new(acceptor(&files, &at_start)?), files, at_start })
    }

    /// For one new connection.
    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        self.acceptor.read().clone()
    }
}

/// A chain and a key that do not go together are not taken up. Never returns.
pub(crate) async fn follow(tls: Option<&Tls>) {
    let Some(tls) = tls else { return pending().await };
    let files = tls.files.clone();
    let apply = |found: &Contents| {
        *tls.acceptor.write() = acceptor(&tls.files, found).map_err(Error::in_reload)?;
        Ok(())
    };
    let read = move || read(&files).map_err(Error::in_reload);
    reload::follow("HTTPS certificate", tls.at_start.clone(), read, apply).await;
}

fn read((chain, key): &Files) -> Result<Contents, Error> {
    let read = |path: &PathBuf| fs::read(path).map_err(|error| Error::in_file(path, error));
    Ok((read(chain)?, read(key)?))
}

fn acceptor((chain, key): &Files, pem: &Contents) -> Result<TlsAcceptor, Error> {
    let certificates = certificates(&pem.0).map_err(|error| Error::in_file(chain, error))?;
    let secret = PrivateKeyDer::from_pem_slice(&pem.1).map_err(|it| Error::in_file(key, it))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .and_then(|config| config.with_no_client_auth().with_single_cert(certificates, secret));
    let mut config = config.map_err(|error| Error::in_file(chain, error))?;
    // Tickets are sent after the handshake, when ffmpeg may have written its put and closed. Its
    // kernel would answer them with a reset, and throw away what it had yet to send.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}
