//! Looks for the receipts of keys, and leaves some, by writes that can change no object.

use bytes::Bytes;
use keelhaul_client::{
    Client, Condition, DeleteOptions, Error, ErrorKind, Key, PutOptions, SetOptions,
};
use keelhaul_model::limits::SETTINGS_NAME;
use keelhaul_node::token::Verb;
use s3s::S3Result;

use crate::conditions::NEVER;
use crate::error::to_s3;

/// Those of one name, as a caller with this verb can reach them.
#[derive(Clone, Copy)]
pub(crate) struct Receipts<'a> {
    pub(crate) client: &'a Client,
    pub(crate) at: (&'a str, &'a str),
    pub(crate) verb: Verb,
}

impl<'a> Receipts<'a> {
    /// Those of the changes of `bucket` itself, for a caller that may manage it (O-43).
    pub(crate) fn of_bucket(client: &'a Client, bucket: &'a str) -> Self {
        Self { client, at: (bucket, SETTINGS_NAME), verb: Verb::Delete }
    }

    pub(crate) async fn has(self, key: Key) -> S3Result<bool> {
        self.differs(key.unused().only_to_replay(), NEVER).await
    }

    /// Makes a write whose `condition` is false, and says whether another request has had its key.
    pub(crate) async fn differs(self, key: Key, condition: Condition) -> S3Result<bool> {
        self.refusal(key, condition).await.map_or(Ok(false), |error| match error.cause_kind() {
            ErrorKind::KeyReused => Ok(true),
            ErrorKind::ConditionFailed => Ok(false),
            ErrorKind::BucketNotFound if !error.is_kept_refusal() => Ok(false),
            _ => Err(to_s3(error)),
        })
    }

    /// Makes the want of its bucket the result of `key`, if that is still missing and the key has no other.
    pub(crate) async fn keep_refusal(self, key: Key) -> Option<Error> {
        self.refusal(key.only_to_replay(), NEVER).await.filter(Error::is_kept_refusal)
    }

    /// Gives `key` a result that is no success, unless it has another request's. No attempt with it can then
    /// take effect, and this is the error that shows so.
    pub(crate) async fn bar(self, key: Key) -> Option<Error> {
        self.refusal(key, NEVER).await.filter(is_bar)
    }

    pub(crate) async fn refusal(self, key: Key, condition: Condition) -> Option<Error> {
        let Self { client, at: (bucket, name), verb } = self;
        let (key, condition) = (Some(key), Some(condition));
        if verb == Verb::Delete {
            let options = DeleteOptions { key, condition, ..DeleteOptions::default() };
            client.delete(bucket, name, options).await.err()
        } else {
            let options = PutOptions { key: key.clone(), condition, ..PutOptions::default() };
            let error = client.put(bucket, name, Bytes::new(), options).await.err()?;
            if error.cause_kind() != ErrorKind::StorageFull {
                return Some(error);
            }
            // This needs no room, but takes the right to read too.
            let key = key.map(Key::unused);
            let options = SetOptions { key, condition, in_place: true, ..SetOptions::default() };
            let other = client.set(bucket, name, options).await.err()?;
            Some(if other.cause_kind() == ErrorKind::Forbidden { error } else { other })
        }
    }
}

pub(crate) fn is_bar(error: &Error) -> bool {
    error.is_kept_refusal() || error.kind() == ErrorKind::ConditionFailed
}
