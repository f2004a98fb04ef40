//! Tells a write that is sent again from a new one.
//!
//! A client can say so with `Idempotency-Key`. AWS's SDKs do unasked: all attempts at one call have
//! the same `amz-sdk-invocation-id`, and `amz-sdk-request` numbers them.

use bytes::Bytes;
use http::Request;
use keelhaul_client::{Client, CompleteOptions, Error, ErrorKind, Key, MultipartId, ObjectInfo};
use keelhaul_node::token::Verb;
use md5::{Digest, Md5};
use s3s::{S3Error, S3ErrorCode, S3Result};

use crate::agent::Agent;
use crate::error::{cause_of, caused_by, in_doubt, is_unknown, to_s3};
use crate::headers;
use crate::keys::AccessKey;
use crate::query::parameters;
use crate::receipts::{Receipts, is_bar};
use crate::ticket::{Call, SharedId, ambiguous};

/// How many puts with one ticket, and each with other bytes, can be saved one after another.
const MOST_RESULTS: usize = 64;

/// What a request says of the write that it is an attempt at.
#[derive(Clone, Default)]
pub(crate) struct Attempt {
    id: Option<Bytes>,
    /// The id is an `Idempotency-Key`, which must be honoured or refused.
    pub(crate) is_keyed: bool,
    /// An earlier attempt with this id may have taken effect, or may yet.
    pub(crate) may_be_repeat: bool,
    /// It is taken for a first attempt, but its SDK calls all of them so.
    pub(crate) may_hide_retry: bool,
    /// An id that other calls may have too. It gives no key until it has been [admitted](Self::admit).
    pub(crate) shared: Option<Box<SharedId>>,
    /// Its key's result may be another call's: see [`crate::ticket`].
    pub(crate) is_ambiguous: bool,
}

/// The bucket and name of a write that may be a retry, though it says that it is none.
#[derive(Clone)]
pub(crate) struct HiddenRetry(pub(crate) Box<str>, pub(crate) Box<str>);

impl Attempt {
    pub(crate) fn of<B>(request: &mut Request<B>) -> Self {
        let (method, headers) = (request.method(), request.headers());
        if method.is_safe() {
            return Self::default();
        }
        if let Some(key) = headers.get("idempotency-key") {
            let id = Some(Bytes::copy_from_slice(key.as_bytes()));
            return Self { id, is_keyed: true, may_be_repeat: true, ..Self::default() };
        }
        let Some(call) = headers::text(headers, "amz-sdk-invocation-id") else {
            return Self::default();
        };
        let count = headers::text(headers, "amz-sdk-request").unwrap_or_default();
        let field = |name| count.split(';').find_map(|it| it.trim().strip_prefix(name));
        let is_first = field("attempt=") == Some("1")
            // Older SDKs for Java count only their retries.
            || headers::text(headers, "amz-sdk-retry").is_some_and(|it| it.starts_with("0/"));
        let may_be_repeat = !is_first;
        let agent = Agent::of(headers);
        if may_be_shared(&call) || agent.is_sdk_for_cpp() {
            let shared = Some(SharedId::of(request, &call, may_be_repeat).into());
            return Self { may_be_repeat, shared, ..Self::default() };
        }
        // A library that splits a call into parts may give them all its headers.
        let part = parameters(request.uri()).find(|it| it.0 == "partnumber").unwrap_or_default().1;
        let id = Some(Md5::digest(format!("{call} {method} {part}")).to_vec().into());
        let may_hide_retry = agent.hides_retries();
        Self { id, may_be_repeat, may_hide_retry, ..Self::default() }
    }

    /// The same with the key of its ticket, if its id is shared. See [`SharedId::admit`].
    pub(crate) async fn admit(
        &self,
        key: &AccessKey,
        receipts: Receipts<'_>,
        needs_own_result: bool,
    ) -> S3Result<Self> {
        let Some(shared) = &self.shared else { return Ok(self.clone()) };
        let Call { id, may_be_repeat, is_ambiguous } =
            Box::pin(shared.admit(key, receipts, needs_own_result)).await?;
        Ok(Self { id: Some(id), may_be_repeat, is_ambiguous, ..self.clone() })
    }

    /// Moves an ambiguous put on to the first key of its series that has no result, and gives the ETags of the
    /// results before. If its body has none of those, no earlier attempt of its own is saved, and it is a new write.
    pub(crate) async fn pass_results(
        &mut self,
        client: &Client,
        (bucket, name): (&str, &str),
    ) -> Vec<String> {
        let mut etags = Vec::new();
        while self.is_ambiguous
            && etags.len() < MOST_RESULTS
            && let Some(key) = self.key()
            && let Ok(Some(saved)) = Box::pin(client.recall(bucket, name, &key)).await
        {
            etags.push(saved.etag().into_owned());
            self.id = self.id.take().map(|id| [&id, &b"+"[..]].concat().into());
        }
        etags
    }

    pub(crate) fn key(&self) -> Option<Key> {
        self.id.clone().map(|id| self.key_with(id))
    }

    /// For one of several writes of a name that the request makes, since a key has one result.
    pub(crate) fn key_for(&self, step: u64) -> Option<Key> {
        let digest = Md5::digest(self.id.as_ref()?);
        Some(self.key_with([&digest[..], &step.to_be_bytes()].concat().into()))
    }

    /// What stands for its key in a change of a bucket's settings (O-125).
    pub(crate) fn call(&self, access_key: &str) -> Option<u64> {
        let digest = Md5::new().chain_update(self.id.as_ref()?).chain_update(access_key).finalize();
        Some(u128::from_be_bytes(digest.into()) as u64)
    }

    fn key_with(&self, id: Bytes) -> Key {
        let key = Key::new(id).keeping_refusal();
        let key = if self.is_keyed { key } else { key.passing() };
        if self.may_be_repeat { key } else { key.unused() }
    }

    /// For a refusal that an earlier attempt may not have met. Any 4xx would say that none has
    /// taken effect, or can.
    pub(crate) fn unless_resent(&self, error: S3Error) -> S3Error {
        if self.may_be_repeat { in_doubt(error) } else { error }
    }

    /// The same for any refusal that depends on what may have changed since, or may yet.
    pub(crate) fn judge(&self, error: S3Error) -> S3Error {
        use S3ErrorCode::{
            AccessDenied, BucketAlreadyOwnedByYou, InvalidBucketState, NoSuchBucket, NoSuchVersion,
            PreconditionFailed,
        };
        let cause = cause_of(&error);
        let may_differ = match error.code() {
            AccessDenied => !cause.is_some_and(Error::is_locked),
            InvalidBucketState => true,
            // With no key, it may be an earlier attempt that has made these so.
            PreconditionFailed | BucketAlreadyOwnedByYou => self.id.is_none(),
            // Only a key's result stops a request that no front has read yet (O-74).
            NoSuchBucket => !cause.is_some_and(is_final),
            // Each attempt looks for the version `null` anew.
            NoSuchVersion => cause.is_none(),
            _ if self.shared.is_some()
                && cause.is_some_and(|it| it.kind() == ErrorKind::KeyReused) =>
            {
                return ambiguous();
            }
            // An SDK's key is that of one call, so it is this call that has a result.
            _ => !self.is_keyed && cause.is_some_and(|it| it.kind() == ErrorKind::KeyReused),
        };
        if may_differ { self.unless_resent(error) } else { error }
    }

    /// The same for a refusal that the front has decided by a bucket's settings. If it has found no
    /// bucket, the cluster is first asked to keep that as the key's result.
    pub(crate) async fn settle(&self, receipts: Receipts<'_>, error: S3Error) -> S3Error {
        // An SDK's delete has other keys.
        let is_usable = self.is_keyed || self.may_be_repeat && receipts.verb != Verb::Delete;
        if *error.code() == S3ErrorCode::NoSuchBucket
            && let Some(key) = self.key().filter(|_| is_usable)
            && let Some(kept) = Box::pin(receipts.keep_refusal(key)).await
        {
            return to_s3(kept);
        }
        self.judge(error)
    }

    /// What an earlier attempt at an SDK's call has saved, in place of the `refusal` of this one. They
    /// may differ, since each looks anew for its source, or for the version `null`.
    pub(crate) async fn or_earlier(
        &self,
        client: &Client,
        (bucket, name): (&str, &str),
        refusal: S3Error,
    ) -> S3Result<ObjectInfo> {
        let is_retry =
            (self.may_be_repeat || self.may_hide_retry) && !self.is_keyed && !is_unknown(&refusal);
        let Some(key) = self.key().filter(|_| is_retry) else { return Err(refusal) };
        if self.is_ambiguous {
            return Err(refusal);
        } else if let Ok(Some(saved)) = client.recall(bucket, name, &key).await {
            return Ok(saved);
        }
        // The search for `null` has no key that could keep its refusal.
        let receipts = Receipts { client, at: (bucket, name), verb: Verb::Write };
        if *refusal.code() == S3ErrorCode::NoSuchBucket
            && !cause_of(&refusal).is_some_and(is_final)
            && let Some(bar) = Box::pin(receipts.bar(key)).await
        {
            return Err(caused_by(refusal, bar));
        }
        Err(refusal)
    }

    /// For a want of rights, which a retry that is not marked may meet though its call has been saved with one of `keys`.
    pub(crate) async fn unless_saved(
        &self,
        client: &Client,
        (bucket, name): (&str, &str),
        keys: Vec<Key>,
        refusal: S3Error,
    ) -> S3Error {
        if self.may_hide_retry && *refusal.code() == S3ErrorCode::AccessDenied {
            for key in keys {
                if !matches!(Box::pin(client.recall(bucket, name, &key)).await, Ok(None)) {
                    return in_doubt(refusal);
                }
            }
        }
        refusal
    }

    /// Whether an earlier attempt has given a write of this object its result. The completion of an
    /// upload that never was changes nothing, and gets that result or `KeyReused` (O-17, O-66).
    pub(crate) async fn has_result(&self, client: &Client, (bucket, name): (&str, &str)) -> bool {
        let key = self.key().filter(|_| self.may_be_repeat);
        let Some(id) = MultipartId::from_bytes(&[0; 16]).filter(|_| key.is_some()) else {
            return false;
        };
        let options = CompleteOptions { key, ..CompleteOptions::default() };
        let answer = client.multipart(bucket, name, id).earlier_result(options).await;
        answer
            .err()
            .is_none_or(|it| matches!(it.kind(), ErrorKind::KeyReused | ErrorKind::ConditionFailed))
    }
}

/// Processes that are forked from one user of AWS's SDK for C++ all send the same series of ids. It alone
/// writes them in capitals. The id is signed, and so outlasts any program or proxy that replaces `User-Agent`.
fn may_be_shared(id: &str) -> bool {
    id.len() == 36 && id.bytes().all(|it| matches!(it, b'0'..=b'9' | b'A'..=b'F' | b'-'))
}

/// Whether the `cause` of a `NoSuchBucket` is the result of every attempt.
fn is_final(cause: &Error) -> bool {
    cause.lacks_source_bucket() || is_bar(cause)
}
