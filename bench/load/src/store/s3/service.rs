//! Where an S3 service is, and who we are to it.

use std::path::PathBuf;
use std::sync::Arc;

use hyper::Uri;
use rustls::pki_types::ServerName;
use tokio_rustls::TlsConnector;

use aws_credential_types::Credentials;

use super::sign::Signer;
use super::sockets::Sockets;
use super::{Connection, tls};
use crate::Error;
use crate::meter::StreamGauge;
use crate::store::Shape;

/// How to reach an S3 service.
#[derive(Clone)]
pub struct S3Config {
    endpoints: Vec<String>,
    signer: Signer,
    ca_bundle: Option<PathBuf>,
}

impl S3Config {
    /// `endpoints` are URLs. The rest comes from `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`,
    /// `AWS_SESSION_TOKEN`, `AWS_REGION` (or `AWS_DEFAULT_REGION`) and `AWS_CA_BUNDLE`. With no
    /// keys, requests are anonymous.
    pub fn from_env(endpoints: Vec<String>) -> Self {
        let var = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let keys = var("AWS_ACCESS_KEY_ID").zip(var("AWS_SECRET_ACCESS_KEY"));
        let credentials = keys.map(|(access_key, secret_key)| {
            Credentials::new(access_key, secret_key, var("AWS_SESSION_TOKEN"), None, "environment")
        });
        let region = var("AWS_REGION").or_else(|| var("AWS_DEFAULT_REGION"));
        let signer = Signer { credentials, region: region.unwrap_or("us-east-1".to_owned()) };
        Self { endpoints, signer, ca_bundle: var("AWS_CA_BUNDLE").map(PathBuf::from) }
    }
}

pub(in crate::store) struct Service {
    /// Never empty.
    endpoints: Vec<Arc<Endpoint>>,
    pub(super) signer: Signer,
}

pub(super) struct Endpoint {
    /// As in the Host header.
    pub host: String,
    pub address: String,
    pub tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Service {
    pub(in crate::store) fn new(config: &S3Config) -> Result<Self, Error> {
        if config.endpoints.is_empty() {
            return Err(Error::Endpoint(String::new()));
        }
        let endpoints = config.endpoints.iter().map(|url| Endpoint::new(url, config).map(Arc::new));
        Ok(Self { endpoints: endpoints.collect::<Result<_, _>>()?, signer: config.signer.clone() })
    }

    /// Connections take the endpoints in turn.
    pub(in crate::store) fn connection(
        self: &Arc<Self>,
        &Shape { number, places, streams, .. }: &Shape,
        place: u32,
        bucket: &Arc<str>,
        gauge: &Arc<StreamGauge>,
    ) -> Connection {
        let endpoint = &self.endpoints[(number * places + place) as usize % self.endpoints.len()];
        let sockets = Arc::new(Sockets::new(endpoint.clone(), streams));
        let (bucket, gauge) = (bucket.clone(), gauge.clone());
        Connection { service: self.clone(), sockets, place, bucket, gauge }
    }
}

impl Endpoint {
    fn new(url: &str, config: &S3Config) -> Result<Self, Error> {
        let bad = || Error::Endpoint(url.to_owned());
        let uri: Uri = url.parse().map_err(|_| bad())?;
        let authority = uri.authority().ok_or_else(bad)?;
        let secure = match uri.scheme_str() {
            Some("https") => true,
            Some("http") => false,
            None => config.ca_bundle.is_some(),
            Some(_) => return Err(bad()),
        };
        let tls = if secure {
            let name = authority.host().trim_matches(['[', ']']).to_owned();
            let name = ServerName::try_from(name).map_err(|_| bad())?;
            Some((tls::connector(config.ca_bundle.as_deref())?, name))
        } else {
            None
        };
        let port = authority.port_u16().unwrap_or(if secure { 443 } else { 80 });
        let address = format!("{}:{port}", authority.host());
        Ok(Self { host: authority.to_string(), address, tls })
    }
}
