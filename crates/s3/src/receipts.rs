//! Looks for the receipts of keys, and leaves some, by writes that can change no object.

use bytes::Bytes;
use keelhaul_client::{Client, Condition, DeleteOptions, Error, ErrorKind, Key, PutOptions};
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

impl Receipts<'_> {
    pub(crate) async fn has(self, key: Key) -> S3Result<bool> {
        self.differs(key.unused().only_to_replay(), NEVER).await
    }

    /// Makes a write whose `condition` is false, and says whether another request has had its key.
    pub(crate) async fn differs(self, key: Key, condition: Condition) -> S3Result<bool> {
        self.refusal(key, condition).await.map_or(Ok(false), |error| match error.cause_kind() {
            ErrorKind::KeyReused => Ok(true),
            ErrorKind::ConditionFailed | ErrorKind::BucketNotFound => Ok(false),
            _ => Err(to_s3(error)),
        })
    }

    /// Makes the want of its bucket the result of `key`, if that is still missing and the key has no other.
    pub(crate) async fn keep_refusal(self, key: Key) -> Option<Error> {
        self.refusal(key.only_to_replay(), NEVER).await.filter(Error::is_kept_refusal)
    }

    async fn refusal(self, key: Key, condition: Condition) -> Option<Error> {
        let Self { client, at: (bucket, name), verb } = self;
        let (key, condition) = (Some(key), Some(condition));
        if verb == Verb::Delete {
            let options = DeleteOptions { key, condition, ..DeleteOptions::default() };
            client.delete(bucket, name, options).await.err()
        } else {
            let options = PutOptions { key, condition, ..PutOptions::default() };
            client.put(bucket, name, Bytes::new(), options).await.err()
        }
    }
}
