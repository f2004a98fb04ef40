//! Tells a retry by AWS's SDK for C++ from a new call, though forked processes send the same ids.
//!
//! The first call with an id, for a name, uses that id as its key. A later request with it is one of:
//!
//! - A new call, which is applied with no key. It says `attempt=1`, and cannot have been sent before.
//! - *Ambiguous*: a repeat of that first call, or of another that has yet to take effect. It changes
//!   nothing, and succeeds only if the object is already as it asks.
//!
//! `attempt=1` alone proves little. libcurl sends the very same bytes again if a connection that it
//! has used before dies, and a first attempt may arrive after its retry. So each request leaves a
//! *mark*: the receipt of a write whose condition is false.

use bytes::Bytes;
use http::{Request, Version};
use keelhaul_client::{Condition, Key};
use md5::{Digest, Md5};
use s3s::{S3Error, S3Result, s3_error};

use crate::agent::is_direct;
use crate::headers;
use crate::receipts::Receipts;

/// Stands for the connection that brought a request. libcurl's two sendings never have the same.
#[derive(Clone, Copy)]
pub(crate) struct Carrier(u64);

impl Carrier {
    /// Any that has brought no earlier request.
    pub(crate) const FRESH: Self = Self(0);

    pub(crate) fn unique() -> Self {
        Self(rand::random())
    }

    /// A condition that is false, and is no other carrier's.
    fn condition(self) -> Condition {
        Condition::Version(self.0 | 1 << 63)
    }
}

#[derive(Clone)]
pub(crate) struct SharedId {
    /// Of the id, and of all that the request's head asks for.
    digest: [u8; 16],
    signed_at: String,
    carrier: Carrier,
}

/// What a request is, among those with its id.
#[derive(PartialEq)]
pub(crate) enum Standing {
    /// None has taken effect yet.
    First {
        may_be_repeat: bool,
    },
    NewCall,
    Ambiguous,
}

impl SharedId {
    pub(crate) fn of<B>(request: &Request<B>, call: &str) -> Self {
        let (headers, query) = (request.headers(), request.uri().query().unwrap_or_default());
        let asks = |name: &str| {
            ["content-md5", "content-type", "x-amz-"].iter().any(|it| name.starts_with(it))
                && !["x-amz-date", "x-amz-security-token"].contains(&name)
        };
        let asked = headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let asked = asked.filter(|it| asks(it.0));
        let mut lines = Vec::from_iter(asked.map(|it| [it.0.as_bytes(), it.1].join(&b':')));
        lines.sort();
        let digest = Md5::new_with_prefix(format!("{call} {} {query}\n", request.method()));
        let is_own = is_direct(headers) && request.version() == Version::HTTP_11;
        let carrier = request.extensions().get().copied().filter(|_| is_own);
        Self {
            digest: digest.chain_update(lines.join(&b'\n')).finalize().into(),
            signed_at: headers::text(headers, "x-amz-date").unwrap_or_default(),
            carrier: carrier.unwrap_or_else(Carrier::unique),
        }
    }

    pub(crate) fn bytes(&self) -> Bytes {
        Bytes::copy_from_slice(&self.digest)
    }

    /// Leaves this request's mark. `key` is the one that its write has if it is the first.
    pub(crate) async fn standing(
        &self,
        receipts: Receipts<'_>,
        key: Key,
        is_retry: bool,
    ) -> S3Result<Standing> {
        let mark = |name: &str| {
            Key::new([&self.digest, &Md5::digest(name)[..]].concat()).passing().unused()
        };
        // This comes first. Whichever request has used the key has then left its mark already.
        let is_used = receipts.has(key).await?;
        let may_be_repeat = if is_retry {
            receipts.differs(mark("retry"), Carrier::FRESH.condition()).await?;
            true
        } else {
            receipts.differs(mark(&self.signed_at), self.carrier.condition()).await?
                || is_used && receipts.has(mark("retry")).await?
        };
        Ok(match (is_used, may_be_repeat) {
            (false, _) => Standing::First { may_be_repeat },
            (true, false) => Standing::NewCall,
            (true, true) => Standing::Ambiguous,
        })
    }

    /// For a write that is to have no key. This uses `key` up in its place, and fails if it is ambiguous.
    pub(crate) async fn claim(
        &self,
        receipts: Receipts<'_>,
        key: Key,
        is_retry: bool,
    ) -> S3Result<()> {
        let standing = || self.standing(receipts, key.clone(), is_retry);
        let may_go_on = match standing().await? {
            Standing::First { .. } => {
                !receipts.differs(key.clone().unused(), Carrier::unique().condition()).await?
                    || standing().await? == Standing::NewCall
            }
            other => other == Standing::NewCall,
        };
        may_go_on.then_some(()).ok_or_else(ambiguous)
    }
}

pub(crate) fn ambiguous() -> S3Error {
    s3_error!(
        InternalError,
        "The outcome is unknown: an earlier write has had this invocation id. This one is not applied, \
         since it may be its retry, and could undo a newer write."
    )
}
