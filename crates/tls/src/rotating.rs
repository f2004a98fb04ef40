//! A node's TLS settings, whose certificate and authorities can be replaced while they are in use.

use std::sync::Arc;

use parking_lot::RwLock;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, WebPkiServerVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, ServerConfig, SignatureScheme,
};

use super::{Error, Identity, Trust, provider};

/// How many of the certificates that come with a caller's own are looked at. The search for a path
/// among many would cost far more than a handshake, and at a gateway any stranger can send them.
const MAX_ISSUERS: usize = 3;

/// What a node shows and believes. Each handshake uses the latest, in every config that was made
/// from this one; connections that are open already are not touched.
#[derive(Debug)]
pub struct Rotating(RwLock<Current>);

/// All checking is left to rustls's own verifiers.
#[derive(Debug)]
struct Current {
    key: Arc<CertifiedKey>,
    servers: Arc<dyn ServerCertVerifier>,
    clients: Arc<dyn ClientCertVerifier>,
}

/// Checks the certificates of a listener's peers.
#[derive(Debug)]
struct Callers {
    tls: Arc<Rotating>,
    must_show_one: bool,
}

impl Rotating {
    /// Starts with these.
    pub fn new(trust: &Trust, identity: Identity) -> Result<Arc<Self>, Error> {
        Ok(Arc::new(Self(RwLock::new(Current::new(trust, identity)?))))
    }

    /// Goes on with these, unless they do not belong together, as when only some of their files
    /// have been replaced.
    pub fn replace(&self, trust: &Trust, identity: Identity) -> Result<(), Error> {
        let next = Current::new(trust, identity)?;
        let (own, chain) = (next.key.end_entity_cert()?, &next.key.cert[1..]);
        next.clients.verify_client_cert(own, chain, UnixTime::now())?;
        *self.0.write() = next;
        Ok(())
    }

    /// Settings for dialling.
    pub fn client_config(self: &Arc<Self>) -> Result<Arc<ClientConfig>, Error> {
        let builder = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.clone());
        Ok(super::finish_client(builder.with_client_cert_resolver(self.clone())))
    }

    /// Settings for listening. If `mutual`, every peer must show a certificate, and otherwise it may.
    pub fn server_config(self: &Arc<Self>, mutual: bool) -> Result<Arc<ServerConfig>, Error> {
        let builder =
            ServerConfig::builder_with_provider(provider()).with_protocol_versions(&[&TLS13])?;
        let callers = Callers { tls: self.clone(), must_show_one: mutual };
        let builder = builder.with_client_cert_verifier(Arc::new(callers));
        Ok(super::finish_server(builder.with_cert_resolver(self.clone())))
    }
}

impl Current {
    fn new(Trust(roots): &Trust, Identity { chain, key }: Identity) -> Result<Self, Error> {
        Ok(Self {
            key: Arc::new(CertifiedKey::from_der(chain, key, &provider())?),
            servers: WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
                .build()?,
            clients: WebPkiClientVerifier::builder_with_provider(roots.clone(), provider())
                .build()?,
        })
    }
}

impl ResolvesServerCert for Rotating {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().key.clone())
    }
}

impl ResolvesClientCert for Rotating {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// The methods that the two kinds of verifier have in common.
macro_rules! verify_signatures_with {
    ($($tls:ident)? => $verifier:ident) => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self$(.$tls)?.0.read().$verifier.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self$(.$tls)?.0.read().$verifier.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self$(.$tls)?.0.read().$verifier.supported_verify_schemes()
        }
    };
}

impl ServerCertVerifier for Rotating {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        self.0.read().servers.verify_server_cert(certificate, chain, name, ocsp, now)
    }

    verify_signatures_with!(=> servers);
}

impl ClientCertVerifier for Callers {
    fn client_auth_mandatory(&self) -> bool {
        self.must_show_one
    }

    /// A node has one certificate, and needs no help in choosing.
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let chain = &chain[..chain.len().min(MAX_ISSUERS)];
        self.tls.0.read().clients.verify_client_cert(certificate, chain, now)
    }

    verify_signatures_with!(tls => clients);
}
