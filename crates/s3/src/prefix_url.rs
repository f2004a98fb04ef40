//! URLs for every name under a prefix.
//!
//! ```text
//! http://HOST/_/CAPABILITY/BUCKET/PREFIX/
//! ```
//!
//! The capability is in the path, so a relative name that a program resolves against the URL keeps
//! it, as it would not keep a query. It is a [`Grant`] and then an HMAC, in base64. The HMAC is made
//! with an access key's secret, and covers the bucket and the prefix too. No bucket can be called `_`.

use std::time::{Duration, SystemTime};

use aws_lc_rs::hmac;
use base64_simd::URL_SAFE_NO_PAD as BASE64;
use http::{Method, Uri};
use keelhaul_client::RevokedUrl;
use keelhaul_node::token::Claims;
use percent_encoding::{percent_decode_str, utf8_percent_encode};
use prost::Message;
use s3s::{HttpResponse, S3Error, S3Result, s3_error};

use crate::delivery::Delivery;
use crate::keys::AccessKey;
use crate::presign::{IN_PATH, check_lifetime, origin};
use crate::setup_error::Error;

pub(crate) const START: &str = "/_/";

/// A grant has a bit for each of these. GET brings HEAD with it.
const METHODS: [Method; 4] = [Method::GET, Method::HEAD, Method::PUT, Method::DELETE];

const SIGNATURE_BYTES: usize = 32;

/// Keeps these signatures apart from anything else that is signed with the same secret.
const PURPOSE: &[u8] = b"keelhaul prefix URL 1\0";

#[derive(Clone, Message)]
struct Grant {
    #[prost(string, tag = "1")]
    access_key: String,
    /// Random. It names the URL in a revocation.
    #[prost(fixed64, tag = "2")]
    id: u64,
    /// In Unix seconds.
    #[prost(uint64, tag = "3")]
    expires: u64,
    #[prost(uint32, tag = "4")]
    methods: u32,
    /// How much of the decoded `BUCKET/NAME` is signed.
    #[prost(uint32, tag = "5")]
    scope_bytes: u32,
    /// A digest of the tenant whose bucket is meant, and in which a revocation is therefore written.
    /// 0 if its maker did not say.
    #[prost(fixed64, tag = "6")]
    tenant: u64,
    #[prost(message, required, tag = "7")]
    delivery: Delivery,
}

/// A URL to which any relative name may be added, and with which anyone can then do one of
/// `methods` to it, until `lifetime` after `start`. `scope` is `BUCKET/`, or `BUCKET/PREFIX/`.
/// If `key` has a token, the URL works only where the key has one of the same tenant.
pub fn presign_prefix(
    endpoint: &str,
    key: &AccessKey,
    (methods, scope): (&[String], &str),
    (start, lifetime): (SystemTime, Duration),
    delivery: Delivery,
) -> Result<String, Error> {
    check_lifetime(lifetime)?;
    delivery.check(methods)?;
    let (scheme, host) = origin(endpoint)?;
    if !scope.ends_with('/') || has_dot_segment(scope) {
        return Err(Error::Config(
            "a prefix must end in /, and have no . or .. in its path".into(),
        ));
    }
    let is_granted = |it: &Method| {
        methods.iter().any(|name| name == it.as_str() || name == "GET" && it == Method::HEAD)
    };
    let expires = (start + lifetime).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let grant = Grant {
        access_key: key.access_key.clone(),
        id: rand::random(),
        expires: expires.as_millis().div_ceil(1000) as u64,
        methods: METHODS.iter().filter(|it| is_granted(it)).map(bit).sum(),
        scope_bytes: scope.len() as u32,
        tenant: key.token.as_deref().map_or(0, tenant_of),
        delivery,
    };
    let grant = grant.encode_to_vec();
    let signature = hmac::sign(&key.signing_key(), &statement(&grant, scope));
    let capability = BASE64.encode_to_string([&grant, signature.as_ref()].concat());
    Ok(format!("{scheme}://{host}{START}{capability}/{}", utf8_percent_encode(scope, IN_PATH)))
}

/// What revokes a URL for a prefix that one of `keys` made: a token of its tenant, its bucket, and
/// the entry for that. The token is `own` if that will do, as it is the likelier to have the right.
pub fn revocation_of<'a>(
    url: &str,
    keys: &'a [AccessKey],
    own: &'a str,
) -> Result<(&'a str, String, RevokedUrl), Error> {
    let url = url.parse::<Uri>().ok().and_then(|uri| PrefixUrl::parse(uri.path()).ok());
    let url = url.ok_or_else(|| Error::Config("that is not a URL for a prefix".into()))?;
    let name = url.access_key();
    let key = keys.iter().find(|key| key.access_key == name && url.is_signed_by(key));
    let unknown = || {
        Error::Config(format!("the URL is cut short, or its key {name:?} is not among the keys"))
    };
    let revoked = RevokedUrl { id: url.grant.id, expires: url.grant.expires };
    let of_key = key.ok_or_else(unknown)?.token.as_deref().unwrap_or(own);
    let token = if tenant_of(of_key) == tenant_of(own) { own } else { of_key };
    if !url.is_for(tenant_of(token)) {
        return Err(Error::Config(
            "the URL is another tenant's: use the config that made it".into(),
        ));
    }
    Ok((token, url.bucket().to_owned(), revoked))
}

/// A request's path that has a capability. Nothing in it is to be trusted before [`Self::verify`].
#[derive(Clone)]
pub(crate) struct PrefixUrl {
    grant: Grant,
    /// The grant as it was signed, and then its signature.
    capability: Vec<u8>,
    /// `BUCKET/NAME`, decoded.
    target: String,
}

impl PrefixUrl {
    /// The one in a request's path, if it has any. Where the host names a bucket, the path is a name,
    /// unless it has a capability, which as a name would reach that bucket's log.
    pub(crate) fn of(path: &str, host_is_bucket: bool) -> Option<S3Result<Self>> {
        let url = path.starts_with(START).then(|| Self::parse(path))?;
        if !host_is_bucket {
            return Some(url);
        }
        url.ok().filter(|it| !it.access_key().is_empty() && it.grant.expires > 0)?;
        Some(Err(s3_error!(AccessDenied, "A URL for a prefix has no bucket in its host.")))
    }

    fn parse(path: &str) -> S3Result<Self> {
        let parse = || {
            let (capability, target) = path.strip_prefix(START)?.split_once('/')?;
            let capability = BASE64.decode_to_vec(capability).ok()?;
            let grant =
                Grant::decode(&capability[..capability.len().checked_sub(SIGNATURE_BYTES)?]);
            let target = percent_decode_str(target).decode_utf8().ok()?.into_owned();
            Some(Self { grant: grant.ok()?, capability, target })
        };
        parse().ok_or_else(not_signed)
    }

    pub(crate) fn access_key(&self) -> &str {
        &self.grant.access_key
    }

    pub(crate) fn id(&self) -> u64 {
        self.grant.id
    }

    pub(crate) fn delivery(&self) -> &Delivery {
        &self.grant.delivery
    }

    /// Tells caches what to do with the answer to a read.
    pub(crate) fn label(&self, answer: &mut HttpResponse) {
        let name = self.target.get(self.grant.scope_bytes as usize..).unwrap_or_default();
        self.delivery().label(name, answer);
    }

    pub(crate) fn bucket(&self) -> &str {
        self.object().0
    }

    /// Its bucket and its name.
    pub(crate) fn object(&self) -> (&str, &str) {
        self.target.split_once('/').unwrap_or((&self.target, ""))
    }

    /// The path of an ordinary request for the same object. It is made from the decoded name, so
    /// what is verified here is what is decoded there.
    pub(crate) fn ordinary_path(&self) -> String {
        format!("/{}", utf8_percent_encode(&self.target, IN_PATH))
    }

    /// Whether it may be used with the rights of a token that has this [`tenant_of`].
    pub(crate) fn is_for(&self, tenant: u64) -> bool {
        [0, tenant].contains(&self.grant.tenant)
    }

    fn is_signed_by(&self, key: &AccessKey) -> bool {
        let (grant, signature) = self.capability.split_at(self.capability.len() - SIGNATURE_BYTES);
        self.target.get(..self.grant.scope_bytes as usize).is_some_and(|scope| {
            hmac::verify(&key.signing_key(), &statement(grant, scope), signature).is_ok()
        })
    }

    /// In Unix seconds.
    pub(crate) fn expires(&self) -> u64 {
        self.grant.expires
    }

    /// Checks all but whether it has expired or been revoked.
    pub(crate) fn verify(&self, key: &AccessKey, method: &Method) -> S3Result<()> {
        if !self.is_signed_by(key) {
            return Err(not_signed());
        }
        if self.grant.methods & bit(method) == 0 {
            return Err(s3_error!(AccessDenied, "The URL does not allow {method}."));
        }
        if has_dot_segment(&self.target) {
            return Err(not_signed());
        }
        Ok(())
    }
}

pub(crate) fn without_capability(path: &str) -> &str {
    path.strip_prefix(START).map_or(path, |rest| rest.trim_start_matches(|it| it != '/'))
}

/// To the cluster, `a/../b` is a name under `a/` like any other. But a proxy, or a program that
/// saves objects as files, may take it for `b`.
pub(crate) fn has_dot_segment(name: &str) -> bool {
    name.split(['/', '\\']).any(|segment| segment == "." || segment == "..")
}

/// A URL is shown to strangers, so it has a digest in place of its tenant's name.
pub(crate) fn tenant_of(token: &str) -> u64 {
    Claims::unverified(token).map_or(0, |claims| keelhaul_model::etag_digest(&claims.tenant))
}

fn bit(method: &Method) -> u32 {
    METHODS.iter().position(|it| it == method).map_or(0, |index| 1 << index)
}

/// The length keeps bytes from being moved between the grant and the scope.
fn statement(grant: &[u8], scope: &str) -> Vec<u8> {
    [PURPOSE, &(grant.len() as u64).to_be_bytes(), grant, scope.as_bytes()].concat()
}

fn not_signed() -> S3Error {
    s3_error!(AccessDenied, "The URL was not signed for this name.")
}
