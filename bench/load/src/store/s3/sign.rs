//! Requests, signed by the library that Amazon's own SDK uses. The payload is left unsigned.

use std::time::SystemTime;

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
    UriPathNormalizationMode, sign,
};
use aws_sigv4::sign::v4::SigningParams;
use hyper::Method;
use hyper::http::request::Builder;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode as encode};

use crate::failure::Failure;

const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

#[derive(Clone)]
pub(super) struct Signer {
    pub credentials: Option<Credentials>,
    pub region: String,
}

/// A request that is yet to be signed. Its path and query are already in canonical form.
#[derive(Clone)]
pub(super) struct Call {
    pub method: Method,
    path: String,
    query: String,
    headers: Vec<(&'static str, String)>,
}

impl Call {
    /// With an empty `name`, a request about the bucket.
    pub(super) fn new(method: Method, bucket: &str, name: &str) -> Self {
        let slash = if name.is_empty() { "" } else { "/" };
        let path = format!("/{bucket}{slash}{}", encode(name, IN_PATH));
        Self { method, path, query: String::new(), headers: Vec::new() }
    }

    /// `name` must be in lower case.
    pub(super) fn header(mut self, name: &'static str, value: impl Into<String>) -> Self {
        self.headers.push((name, value.into()));
        self
    }

    /// `pairs` must be sorted. Those with no value are left out.
    pub(super) fn query(self, pairs: &[(&str, &str)]) -> Self {
        let pairs = pairs.iter().filter(|(_, value)| !value.is_empty());
        let pairs = pairs.map(|(name, value)| format!("{name}={}", encode(value, IN_QUERY)));
        Self { query: pairs.collect::<Vec<_>>().join("&"), ..self }
    }

    pub(super) fn signed(
        &self,
        host: &str,
        signer: &Signer,
        now: SystemTime,
    ) -> Result<Builder, Failure> {
        let mark = if self.query.is_empty() { "" } else { "?" };
        let uri = format!("{}{mark}{}", self.path, self.query);
        let own = self.headers.iter().map(|(name, value)| (*name, value.as_str()));
        let headers = own.chain([("host", host)]);
        let add = |request: Builder, (name, value)| request.header(name, value);
        let request = headers.clone().fold(Builder::new().method(&self.method).uri(&uri), add);
        let Some(credentials) = signer.credentials.clone() else { return Ok(request) };

        let identity = credentials.into();
        let parameters = SigningParams::builder().identity(&identity).region(&signer.region);
        let parameters = parameters.name("s3").time(now).settings(s3_settings());
        let parameters = parameters.build().map_err(Failure::error)?.into();
        let signed = SignableRequest::new(
            self.method.as_str(),
            &uri,
            headers,
            SignableBody::UnsignedPayload,
        )
        .and_then(|signable| sign(signable, &parameters))
        .map_err(Failure::error)?;
        Ok(signed
            .output()
            .headers()
            .fold(request, |request, (name, value)| request.header(name, value)))
    }
}

/// Unlike Amazon's other services, S3 signs a path exactly as it is sent.
fn s3_settings() -> SigningSettings {
    let mut settings = SigningSettings::default();
    settings.percent_encoding_mode = PercentEncodingMode::Single;
    settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
    settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
    settings
}
