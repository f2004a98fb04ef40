//! Signature version 4, with the payload left unsigned.

use std::collections::BTreeMap;
use std::time::SystemTime;

use aws_lc_rs::{digest, hmac};
use hyper::Method;
use hyper::http::request::Builder;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode as encode};

const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');

const PAYLOAD_HEADER: &str = "x-amz-content-sha256";

#[derive(Clone)]
pub(super) struct Signer {
    pub credentials: Option<Credentials>,
    pub region: String,
}

#[derive(Clone)]
pub(super) struct Credentials {
    pub access_key: String,
    pub secret_key: String,
    pub session_token: Option<String>,
}

/// A request that is yet to be signed. Its path and query are already in canonical form.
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

    pub(super) fn signed(&self, host: &str, signer: &Signer, now: SystemTime) -> Builder {
        let time = humantime::format_rfc3339_seconds(now).to_string().replace(['-', ':'], "");
        let mut headers: BTreeMap<_, _> =
            [("host", host), ("x-amz-date", &time), (PAYLOAD_HEADER, "UNSIGNED-PAYLOAD")].into();
        headers.extend(self.headers.iter().map(|(name, value)| (*name, value.as_str())));
        let mark = if self.query.is_empty() { "" } else { "?" };
        let uri = format!("{}{mark}{}", self.path, self.query);
        let mut request = Builder::new().method(self.method.clone()).uri(uri);
        if let Some(credentials) = &signer.credentials {
            headers
                .extend(credentials.session_token.as_deref().map(|t| ("x-amz-security-token", t)));
            let authorization = self.authorization(&headers, credentials, &signer.region, &time);
            request = request.header("authorization", authorization);
        }
        headers.into_iter().fold(request, |request, (name, value)| request.header(name, value))
    }

    fn authorization(
        &self,
        headers: &BTreeMap<&str, &str>,
        credentials: &Credentials,
        region: &str,
        time: &str,
    ) -> String {
        let Self { method, path, query, .. } = self;
        let names = headers.keys().copied().collect::<Vec<_>>().join(";");
        let lines: String =
            headers.iter().flat_map(|(name, value)| [name, ":", value, "\n"]).collect();
        let payload = headers[PAYLOAD_HEADER];
        let canonical = format!("{method}\n{path}\n{query}\n{lines}\n{names}\n{payload}");
        let hash = hex(digest::digest(&digest::SHA256, canonical.as_bytes()).as_ref());

        let scope = format!("{}/{region}/s3/aws4_request", &time[.."YYYYMMDD".len()]);
        let to_sign = format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{hash}");
        let secret = format!("AWS4{}", credentials.secret_key).into_bytes();
        let signature = scope.split('/').chain([&*to_sign]).fold(secret, |key, text| {
            hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes()).as_ref().to_vec()
        });
        format!(
            "AWS4-HMAC-SHA256 Credential={}/{scope}, SignedHeaders={names}, Signature={}",
            credentials.access_key,
            hex(&signature),
        )
    }
}

fn hex(bytes: &[u8]) -> String {
    hex_simd::encode_to_string(bytes, hex_simd::AsciiCase::Lower)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn signs_the_example_in_amazons_documentation() {
        let credentials = Credentials {
            access_key: "example".to_owned(),
            secret_key: "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY".to_owned(),
            session_token: None,
        };
        let signer = Signer { credentials: Some(credentials), region: "us-east-1".to_owned() };
        let call = Call::new(Method::GET, "test.txt", "")
            .header("range", "bytes=0-9")
            .header(PAYLOAD_HEADER, hex(digest::digest(&digest::SHA256, b"").as_ref()));
        let may_24_2013 = SystemTime::UNIX_EPOCH + Duration::from_secs(1_369_353_600);
        let request = call.signed("examplebucket.s3.amazonaws.com", &signer, may_24_2013);
        let authorization = request.headers_ref().unwrap()["authorization"].to_str().unwrap();
        let expected = "f0e8bdb87c964420e857bd35b5d6ed310bd44f0170aba48dd91039c6036bdb41";
        assert!(authorization.ends_with(expected), "{authorization}");
    }
}
