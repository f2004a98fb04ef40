//! The only way in which the gateway has the catalog name chunks (P1).
//!
//! [`Checked::commit`] is the commit of every put, part, copy, completion and access log. Only
//! [`Saver::check`] makes a [`Checked`], and the crate's `clippy.toml` forbids going round the two.

#![expect(clippy::disallowed_methods, reason = "this is the one place that may call them")]

use futures::future::BoxFuture;
use keelhaul_catalog::{Assembly, Body, Checkpoint, Holders, Live, Write};
use keelhaul_chunks::StorageClient;
use keelhaul_model::chunk::{Extent, Layout};
use keelhaul_model::object::Written;
use keelhaul_model::{Error, ErrorKind, PartSet, Priority};
use keelhaul_mux::Account;
use keelhaul_queue::RequestContext;

use crate::call::Call;
use crate::state::Gateway;

/// Who is saving chunks, and in whose memory the storage nodes are asked about them.
#[derive(Clone, Copy)]
pub(crate) struct Saver<'a> {
    pub(crate) gateway: &'a Gateway,
    pub(crate) context: &'a RequestContext,
    pub(crate) account: &'a Account,
}

/// A body that has passed every check that must come before its commit.
pub(crate) struct Checked<'a> {
    saver: Saver<'a>,
    body: Body,
    parts: Option<Box<(Assembly, PartSet)>>,
}

impl<'a> Saver<'a> {
    pub(crate) fn of(call: Call<'a>) -> Self {
        Self { gateway: call.0.gateway, context: call.0.context, account: call.0.stream.account() }
    }

    /// For a body whose chunks have been sealed. An error means that the write has had no effect.
    pub(crate) async fn check(self, body: Body) -> Result<Checked<'a>, Error> {
        // A body may take any time, so the gateway may have lost touch since it admitted the request.
        self.gateway.standing.check().await?;
        if self.has_known_holes(&body.layout).await {
            return Err(Error::new(ErrorKind::Unavailable, "storage has lost part of the body"));
        }
        Ok(Checked { saver: self, body, parts: None })
    }

    /// Says whether it was recorded. That promises the client nothing yet, so only the audit's fence judges it.
    pub(crate) async fn checkpoint(
        self,
        write: &Write,
        checkpoint: Checkpoint,
        live: Option<Box<Live>>,
    ) -> Result<bool, keelhaul_catalog::Error> {
        write.checkpoint_with(checkpoint, live, &self).await
    }

    /// Whether the storage nodes say that they have lost part of `layout`.
    pub(crate) async fn has_holes(self, layout: &Layout) -> bool {
        let storage = self.storage();
        let ask = || Box::pin(storage.has_lost_any(&layout.extents, self.account));
        // The chunks may only have moved.
        ask().await && Box::pin(self.gateway.catalog.refresh_map()).await.is_ok() && ask().await
    }

    /// The same, but it asks only while the audit knows of some loss.
    pub(crate) async fn has_known_holes(self, layout: &Layout) -> bool {
        let is_any_lost = self.gateway.maps.borrow().keeper.lost_chunks > 0;
        is_any_lost && Box::pin(self.has_holes(layout)).await
    }

    /// The questions are small, and a slow upload is past its deadline.
    fn storage(self) -> StorageClient {
        let context = RequestContext { priority: Priority::Small, deadline: None, ..*self.context };
        self.gateway.storage.for_request(context, Default::default())
    }
}

impl Holders for Saver<'_> {
    fn have<'a>(
        &'a self,
        extents: &'a [Extent],
        is_new: &'a (dyn Fn(&Extent) -> bool + Sync),
    ) -> BoxFuture<'a, bool> {
        Box::pin(async { self.storage().has_quorums(extents, is_new, self.account).await })
    }
}

impl Checked<'_> {
    /// The body joins the `used` parts of a multipart upload, which its commit ends.
    pub(crate) fn completing(self, parts: Assembly, used: PartSet) -> Self {
        Self { parts: Some(Box::new((parts, used))), ..self }
    }

    /// If a later attempt has taken over, it waits for that one's result, unless `may_wait` says no.
    pub(crate) async fn commit(
        self,
        write: &Write,
        may_wait: impl FnMut() -> bool + Send,
    ) -> Result<Written, keelhaul_catalog::Error> {
        write.commit_with(self.body, self.parts, &self.saver, may_wait).await
    }
}
