//! The sender of a request, and its way to the cluster.

use std::sync::Arc;

use http::HeaderValue;
use keelhaul_client::{CompleteOptions, ErrorKind, Key, MultipartId};
use md5::{Digest, Md5};
use s3s::dto::{Initiator, Owner};
use s3s::{S3Error, S3Request, S3Result, s3_error};
use tokio::time::Instant;

use crate::access_log::Sender;
use crate::accounts::Account;
use crate::clients::ClientLease;
use crate::overwrites::Arrival;

/// Who has sent a request.
pub(super) struct Caller {
    pub(super) account: Arc<Account>,
    /// A download keeps it until its body has ended.
    pub(super) client: Arc<ClientLease>,
    /// From the `Idempotency-Key` header.
    pub(super) key: Option<Key>,
    key_header: Option<HeaderValue>,
    began: std::time::Instant,
}

impl Caller {
    pub(super) fn of<T>(request: &S3Request<T>) -> S3Result<Self> {
        let account = request.extensions.get::<Arc<Account>>();
        let account = account.ok_or_else(|| s3_error!(AccessDenied))?.clone();
        let arrival = request.extensions.get::<Arrival>();
        let began = arrival.map_or_else(Instant::now, |it| it.sent_by).into();
        let key_header = request.headers.get("idempotency-key").cloned();
        let key = key_header.as_ref().map(|key| Key::new(key.as_bytes().to_vec()).begun_at(began));
        let sender =
            request.extensions.get::<Arc<Sender>>().ok_or_else(|| s3_error!(InternalError))?;
        let client = Arc::new(account.lease(sender.proxied(&account))?);
        Ok(Self { client, account, key, key_header, began })
    }

    /// The key for removing a version. One request may remove several of a name, and a key has only
    /// one result for each name.
    pub(super) fn key_for(&self, version_id: u64) -> Option<Key> {
        let digest = Md5::new_with_prefix(self.key_header.as_ref()?).finalize();
        Some(Key::new([&digest[..], &version_id.to_be_bytes()].concat()).begun_at(self.began))
    }

    /// Whether the caller's key has given a write of this object its result. The completion of an
    /// upload that never was changes nothing, and gets that result or `KeyReused` (O-17, O-66).
    pub(super) async fn has_result(&self, bucket: &str, name: &str) -> bool {
        let (Some(key), Some(id)) = (self.key.clone(), MultipartId::from_bytes(&[0; 16])) else {
            return false;
        };
        let options = CompleteOptions { key: Some(key), ..CompleteOptions::default() };
        let answer = self.client.multipart(bucket, name, id).earlier_result(options).await;
        answer
            .err()
            .is_none_or(|it| matches!(it.kind(), ErrorKind::KeyReused | ErrorKind::ConditionFailed))
    }

    /// For a refusal that may not last. An earlier request with the caller's key may yet take
    /// effect, and any 4xx would say that it cannot.
    pub(super) fn unless_resent(&self, error: S3Error) -> S3Error {
        if self.key.is_none() || error.status_code().is_some_and(|it| it.is_server_error()) {
            return error;
        }
        s3_error!(InternalError, "The outcome is unknown: {}", error.message().unwrap_or_default())
    }

    /// Buckets belong to tenants, which S3 has no word for. To each caller, all it sees is its own.
    pub(super) fn owner(&self) -> Owner {
        let name = Some(self.account.key.access_key.clone());
        Owner { id: name.clone(), display_name: name }
    }

    pub(super) fn initiator(&self) -> Initiator {
        let Owner { id, display_name } = self.owner();
        Initiator { id, display_name }
    }
}
