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
//! *mark*: the receipt of a write whose condition is false. A retry leaves one only if it may succeed,
//! since the first attempt of a call whose outcome is unknown may still take effect.

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join_all;
use http::{Request, Version};
use keelhaul_client::{Condition, ErrorKind, Key};
use keelhaul_model::limits::NO_VERSION;
use md5::{Digest, Md5};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};
use time::{Duration, OffsetDateTime};

use crate::agent::is_direct;
use crate::error::in_doubt;
use crate::receipts::Receipts;
use crate::signed::{self, MAX_SKEW};

/// How far a client's clock may go back between a first attempt and its retry. For as long after a
/// retry, and to the end of that minute, new calls with its id are ambiguous.
const CLOCK_SLACK: Duration = Duration::MINUTE;

/// The kind of connection that brought a request. libcurl's two sendings never have the same: it
/// sends again only what it sent on a used connection, and does that on a fresh one.
#[derive(Clone, Copy)]
pub(crate) struct Carrier(u64);

impl Carrier {
    /// Any that has brought no earlier request.
    pub(crate) const FRESH: Self = Self(0);
    pub(crate) const USED: Self = Self(1);

    /// For a request whose client's connection is hidden by a proxy.
    fn unique() -> Self {
        Self(rand::random())
    }

    /// A condition that is false, and is no other carrier's.
    fn condition(self) -> Condition {
        Condition::Version(self.0 | NO_VERSION)
    }
}

#[derive(Clone)]
pub(crate) struct SharedId {
    /// Of the id, and of all that the request's head asks for.
    digest: [u8; 16],
    /// By the client's clock, if its headers say.
    signed_at: Option<OffsetDateTime>,
    /// Its SDK does not call it a first attempt.
    is_retry: bool,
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
    pub(crate) fn of<B>(request: &Request<B>, call: &str, is_retry: bool) -> Self {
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
            signed_at: signed::date(headers),
            is_retry,
            carrier: carrier.unwrap_or_else(Carrier::unique),
        }
    }

    pub(crate) fn bytes(&self) -> Bytes {
        Bytes::copy_from_slice(&self.digest)
    }

    /// Leaves this request's mark. `key` is the one that its write has if it is the first.
    pub(crate) async fn standing(&self, receipts: Receipts<'_>, key: Key) -> S3Result<Standing> {
        let standing = self.find_standing(receipts, key, true).await;
        standing.map_err(|error| if self.is_retry { in_doubt(error) } else { error })
    }

    async fn find_standing(
        &self,
        receipts: Receipts<'_>,
        key: Key,
        needs_bucket: bool,
    ) -> S3Result<Standing> {
        // This comes first. Whichever request has used the key has then left its mark already.
        let is_used = receipts.has(key).await?;
        if self.is_retry && is_used {
            return Ok(Standing::Ambiguous);
        } else if self.is_retry {
            return self
                .mark_retry(receipts)
                .await
                .map(|()| Standing::First { may_be_repeat: true });
        }
        let second = self.signed_at.map(OffsetDateTime::unix_timestamp).unwrap_or_default();
        let own = self.mark(&second.to_string());
        // A missing bucket must stop libcurl's other sending too, which has the same date (O-74).
        let own =
            if needs_bucket && self.signed_at.is_some() { own.keeping_refusal() } else { own };
        let may_be_repeat = receipts.differs(own, self.carrier.condition()).await?;
        // That mark shows only the carrier that came first, whose request may yet lose the key to this one.
        let rival = self.mark(&format!("rival {second}"));
        if !is_used {
            if may_be_repeat {
                receipts.differs(rival, Carrier::FRESH.condition()).await?;
            }
            return Ok(Standing::First { may_be_repeat });
        }
        let is_ambiguous = may_be_repeat
            || receipts.has(rival).await?
            || self.may_follow_its_retry(receipts).await?;
        Ok(if is_ambiguous { Standing::Ambiguous } else { Standing::NewCall })
    }

    /// For a write that is to have no key. This uses `key` up in its place, and fails if it is ambiguous.
    pub(crate) async fn claim(&self, receipts: Receipts<'_>, key: Key) -> S3Result<()> {
        let standing = || self.standing(receipts, key.clone());
        let may_go_on = match standing().await? {
            Standing::First { .. } => {
                !receipts.differs(key.clone().unused(), Carrier::unique().condition()).await?
                    || standing().await? == Standing::NewCall
            }
            other => other == Standing::NewCall,
        };
        may_go_on.then_some(()).ok_or_else(ambiguous)
    }

    /// Makes the bucket that holds `receipts`. No mark can be left until it exists, so the first call is
    /// known by the receipt of its creation, and each call leaves its marks afterwards.
    pub(crate) async fn create<F: Future<Output = S3Result<()>>>(
        &self,
        receipts: Receipts<'_>,
        key: Key,
        create: impl Fn(Option<Key>) -> F,
    ) -> S3Result<()> {
        let first = create(Some(key.clone())).await;
        if first.as_ref().is_err_and(|it| *it.code() != S3ErrorCode::BucketAlreadyOwnedByYou) {
            return first;
        }
        let standing = || self.find_standing(receipts, key.clone(), false).map_err(in_doubt);
        match standing().await? {
            Standing::First { .. } => {
                let used = receipts.refusal(key.clone().unused(), Carrier::FRESH.condition()).await;
                match used.map(|it| it.kind()) {
                    Some(ErrorKind::ConditionFailed | ErrorKind::KeyReused) => first,
                    // If the bucket has gone, that may have been an earlier request's result.
                    _ => Err(ambiguous()),
                }
            }
            Standing::NewCall => {
                create(None).await?;
                standing().await.map(drop)
            }
            Standing::Ambiguous => match receipts.client.bucket_settings(receipts.at.0).await {
                Ok(_) => Err(s3_error!(BucketAlreadyOwnedByYou)),
                Err(_) => Err(ambiguous()),
            },
        }
    }

    /// If this is a retry, sees that its first attempt will not pass for a new call.
    pub(crate) async fn mark_retry(&self, receipts: Receipts<'_>) -> S3Result<()> {
        if self.is_retry {
            let dated = self.signed_at.map(|it| self.retry_in(minute_of(it)));
            for mark in dated.into_iter().chain([self.mark("retry")]) {
                receipts.differs(mark, Carrier::FRESH.condition()).await.map_err(in_doubt)?;
            }
        }
        Ok(())
    }

    /// Whether a retry has left its mark, and was not clearly signed before this first attempt.
    async fn may_follow_its_retry(&self, receipts: Receipts<'_>) -> S3Result<bool> {
        let has_any = receipts.has(self.mark("retry")).await?;
        // A date that is further off has not been checked, and could ask for any number of lookups.
        let now = OffsetDateTime::now_utc();
        let Some(signed_at) = self.signed_at.filter(|it| has_any && (now - *it).abs() <= MAX_SKEW)
        else {
            return Ok(has_any);
        };
        let minutes = minute_of(signed_at - CLOCK_SLACK)..=minute_of(now + MAX_SKEW + CLOCK_SLACK);
        Ok(try_join_all(minutes.map(|it| receipts.has(self.retry_in(it)))).await?.contains(&true))
    }

    fn retry_in(&self, minute: i64) -> Key {
        self.mark(&format!("retry {minute}"))
    }

    fn mark(&self, name: &str) -> Key {
        Key::new([&self.digest, &Md5::digest(name)[..]].concat()).passing().unused()
    }
}

fn minute_of(time: OffsetDateTime) -> i64 {
    time.unix_timestamp() / 60
}

pub(crate) fn ambiguous() -> S3Error {
    s3_error!(
        InternalError,
        "The outcome is unknown: an earlier write has had this invocation id. This one is not applied, \
         since it may be its retry, and could undo a newer write."
    )
}
