//! The sender of a request, and its way to the cluster.

use std::sync::Arc;

use keelhaul_node::token::Verb;
use s3s::dto::{Initiator, Owner};
use s3s::{S3Request, S3Result, s3_error};

use crate::access::{PublicSource, conceal, not_public};
use crate::access_log::Sender;
use crate::accounts::Account;
use crate::clients::ClientLease;
use crate::error::is_unknown;
use crate::head::Head;
use crate::receipts::Receipts;
use crate::retries::Attempt;
use crate::settings::Settings;
use crate::ticket::ambiguous;

/// Who has sent a request.
#[derive(Clone)]
pub(super) struct Caller {
    pub(super) account: Arc<Account>,
    /// A download keeps it until its body has ended.
    pub(super) client: Arc<ClientLease>,
    pub(super) attempt: Attempt,
    pub(super) sender: Arc<Sender>,
    /// If not, it has the account's rights only as far as a URL or a bucket's settings lend them.
    pub(super) is_signed: bool,
}

impl Caller {
    pub(super) fn of<T>(request: &S3Request<T>) -> S3Result<Self> {
        let account = request.extensions.get::<Arc<Account>>();
        let account = account.ok_or_else(|| s3_error!(AccessDenied))?.clone();
        let attempt = request.extensions.get().cloned().ok_or_else(|| s3_error!(InternalError))?;
        let is_signed = request.extensions.get::<Head>().is_some_and(|it| it.signer.is_some());
        let is_signed = is_signed && !account.is_anonymous();
        let sender =
            request.extensions.get::<Arc<Sender>>().ok_or_else(|| s3_error!(InternalError))?;
        Self::new(account, attempt, sender.clone(), is_signed)
    }

    /// The same under the label that its keys had up to `195dfb0a`, if that was another.
    pub(super) fn formerly(&self) -> S3Result<Option<Self>> {
        let new = |it| Self::new(it, self.attempt.clone(), self.sender.clone(), self.is_signed);
        self.account.by_name.clone().map(new).transpose()
    }

    /// A stranger, if it is as one that it reads the source of the copy that `request` asks for.
    pub(super) fn as_stranger<T>(&self, request: &S3Request<T>) -> S3Result<Option<Self>> {
        let new = |PublicSource(account): &_| {
            Self::new(account.clone(), Attempt::default(), self.sender.clone(), false)
        };
        request.extensions.get().map(new).transpose()
    }

    fn new(
        account: Arc<Account>,
        attempt: Attempt,
        sender: Arc<Sender>,
        is_signed: bool,
    ) -> S3Result<Self> {
        let proxied = sender.proxied(&account, attempt.call(&account.key.access_key));
        let client = Arc::new(account.lease(proxied)?);
        Ok(Self { client, account, attempt, sender, is_signed })
    }

    /// The same for a write, with the key of its ticket if it needs one: see [`crate::ticket`].
    pub(super) async fn writing(
        &self,
        (verb, at): (Verb, (&str, &str)),
        is_conditional: bool,
    ) -> S3Result<Self> {
        let receipts = Receipts { client: &self.client, at, verb };
        let attempt = self.attempt.admit(&self.account.key, receipts, is_conditional).await?;
        Ok(Self { attempt, ..self.clone() })
    }

    /// A write's `result`. If that may be another call's, it is what `find` shows to be so already.
    pub(super) async fn own_result<T, F: Future<Output = Option<T>>>(
        &self,
        result: S3Result<T>,
        find: impl FnOnce() -> F,
    ) -> S3Result<T> {
        // Until the key has a result, a first attempt could still take effect.
        if !self.attempt.is_ambiguous || result.as_ref().is_err_and(is_unknown) {
            return result;
        }
        Box::pin(find()).await.ok_or_else(ambiguous)
    }

    /// For after a read, which may have been delayed until its bucket had become private.
    pub(super) async fn check_still_public(
        &self,
        bucket: &str,
        allows: impl FnOnce(&Settings) -> bool,
    ) -> S3Result<()> {
        let is_allowed = !self.account.is_anonymous()
            || allows(&*self.account.settings(bucket).await.map_err(conceal)?);
        is_allowed.then_some(()).ok_or_else(not_public)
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
