//! TLS for Keelhaul connections: version 1.3 only, ALPN, and no early data (T-1, T-2).
//!
//! [`client_config`] and [`server_config`] make the settings, and [`Rotating`] makes settings whose
//! certificates can be replaced. [`connect`] and [`accept`] run the handshake on a socket, and leave
//! [`Records`], which encrypts and decrypts in the caller's buffers and does no I/O. A [`Stream`]
//! joins them to their socket again.
//!
//! rustls does the handshake, checks the certificates and derives every key. What happens to each
//! record afterwards is the work of this crate or of rustls, as [`RecordLayer`] chooses.

mod bundle;
mod dialect;
mod handshake;
mod records;
mod rotating;
mod stream;

use std::sync::Arc;

use keelhaul_wire::ALPN;
pub use rustls::ClientConfig;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::version::TLS13;
use rustls::{RootCertStore, ServerConfig};

pub use self::bundle::{certificates, read_pem};
pub use self::dialect::Dialect;
pub use self::handshake::{Negotiated, accept, connect};
#[cfg(fuzzing)]
pub use self::records::forged::fuzz as fuzz_records;
pub use self::records::{MAX_OVERHEAD, MAX_PLAINTEXT, Opened, RECORDS_A_KEY, RecordLayer, Records};
pub use self::rotating::Rotating;
pub use self::stream::Stream;

/// Why certificates or keys could not be used.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The text is not what it should be.
    #[error("bad PEM: {0}")]
    Pem(#[from] pem::Error),
    /// Something that has this label could not be read.
    #[error("bad PEM: each {0} must begin with `-----BEGIN {0}-----`, on a line of its own")]
    PassedOver(&'static str),
    /// A certificate or a key was refused.
    #[error(transparent)]
    Tls(#[from] rustls::Error),
    /// The CA cannot verify clients.
    #[error(transparent)]
    Verifier(#[from] VerifierBuilderError),
}

/// The certificate authorities to believe.
#[derive(Clone, Debug)]
pub struct Trust(Arc<RootCertStore>);

impl Trust {
    /// Reads one or more CA certificates.
    pub fn from_pem(pem: &[u8]) -> Result<Self, Error> {
        let mut roots = RootCertStore::empty();
        for certificate in certificates(pem)? {
            roots.add(certificate)?;
        }
        Ok(Self(Arc::new(roots)))
    }

    /// Fails unless a peer that believes these authorities would accept `identity` now.
    pub fn verify(&self, identity: &Identity) -> Result<(), Error> {
        let (leaf, issuers) = identity.chain.split_first().ok_or(pem::Error::NoItemsFound)?;
        let peer = WebPkiClientVerifier::builder_with_provider(self.0.clone(), provider());
        peer.build()?.verify_client_cert(leaf, issuers, UnixTime::now())?;
        Ok(())
    }
}

/// A certificate chain and its private key.
#[derive(Debug)]
pub struct Identity {
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
}

impl Identity {
    /// Reads a chain, leaf first, and the leaf's key.
    pub fn from_pem(chain: &[u8], key: &[u8]) -> Result<Self, Error> {
        Ok(Self { chain: certificates(chain)?, key: PrivateKeyDer::from_pem_slice(key)? })
    }
}

impl Clone for Identity {
    fn clone(&self) -> Self {
        Self { chain: self.chain.clone(), key: self.key.clone_key() }
    }
}

/// Settings for dialling. Nodes show an `identity`, and are of generation 0; clients have none.
pub fn client_config(
    trust: &Trust,
    identity: Option<&Identity>,
) -> Result<Arc<ClientConfig>, Error> {
    let builder = ClientConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&TLS13])?
        .with_root_certificates(trust.0.clone());
    Ok(match identity.cloned() {
        Some(Identity { chain, key }) => {
            Dialect::Node(0).for_client(finish_client(builder.with_client_auth_cert(chain, key)?))
        }
        None => finish_client(builder.with_no_client_auth()),
    })
}

fn finish_client(mut config: ClientConfig) -> Arc<ClientConfig> {
    config.alpn_protocols = vec![ALPN.to_vec()];
    config.resumption = rustls::client::Resumption::disabled();
    RecordLayer::default().for_client(Arc::new(config))
}

/// Whether a dial failed because the peer's certificate was not to be trusted.
pub fn is_untrusted(error: &std::io::Error) -> bool {
    let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
}

/// Settings for listening. With a `client_ca`, every peer must show a certificate from it, and be of
/// generation 0.
pub fn server_config(
    identity: &Identity,
    client_ca: Option<&Trust>,
) -> Result<Arc<ServerConfig>, Error> {
    let builder =
        ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13])?;
    let builder = match client_ca {
        Some(trust) => builder.with_client_cert_verifier(
            WebPkiClientVerifier::builder_with_provider(trust.0.clone(), provider()).build()?,
        ),
        None => builder.with_no_client_auth(),
    };
    let Identity { chain, key } = identity.clone();
    let config = finish_server(builder.with_single_cert(chain, key)?);
    Ok(if client_ca.is_some() { Dialect::Node(0).for_server(config) } else { config })
}

fn finish_server(mut config: ServerConfig) -> Arc<ServerConfig> {
    config.alpn_protocols = vec![ALPN.to_vec()];
    // Connections are few and long, and after a failure they go to another server, which could
    // not resume them. Without resumption there is no early data to replay (P6.b).
    config.send_tls13_tickets = 0;
    RecordLayer::default().for_server(Arc::new(config))
}

/// AES-128 first: it is the cheapest for each byte, and every byte is encrypted several times.
fn provider() -> Arc<CryptoProvider> {
    use aws_lc_rs::cipher_suite::*;
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            TLS13_AES_128_GCM_SHA256,
            TLS13_AES_256_GCM_SHA384,
            TLS13_CHACHA20_POLY1305_SHA256,
        ],
        ..aws_lc_rs::default_provider()
    })
}
