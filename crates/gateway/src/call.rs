//! One request that is being served: all that the code for an operation has to work with.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use keelhaul_catalog::{Catalog, WriteKey};
use keelhaul_chunks::StorageClient;
use keelhaul_model::chunk::UploadId;
use keelhaul_model::object::IdempotencyKey;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Charge, ServerStream};
use keelhaul_node::token::Verb;
use keelhaul_queue::{FairQueue, Permit, RequestContext};
use prost::Message;

use crate::memory::{Footprint, WORK_BYTES, WorkingMemory};
use crate::metrics::Activity;
use crate::session::Session;
use crate::state::Gateway;
use crate::under_way::HeldTicket;
use crate::{clock, validate};

/// A receipt is kept until its key's date has passed, so that date may not be far ahead (O-16).
const MAX_KEY_LEAD_MS: u64 = 3_600_000;

/// The payload of a successful CLOSE, or why there is none.
pub(crate) type Answer = Result<Bytes, Error>;

/// One request that is being served. It is a single pointer, since every future keeps two copies.
#[derive(Clone, Copy)]
pub(crate) struct Call<'a>(pub(crate) &'a CallParts<'a>);

impl<'a> Deref for Call<'a> {
    type Target = CallParts<'a>;

    fn deref(&self) -> &CallParts<'a> {
        self.0
    }
}

pub(crate) struct CallParts<'a> {
    pub(crate) gateway: &'a Arc<Gateway>,
    pub(crate) session: &'a Session,
    pub(crate) stream: &'a ServerStream,
    pub(crate) activity: &'a Activity,
    pub(crate) footprint: &'a Footprint,
    pub(crate) context: &'a RequestContext,
    pub(crate) is_resumed_download: bool,
    pub(crate) is_transfer: AtomicBool,
    pub(crate) ticket: HeldTicket,
}

impl Call<'_> {
    /// It has turned out not to be small. Its deadline then means nothing, and it gives up its place in the
    /// window for small work, since it will not end soon, and pays for each block.
    pub(crate) fn become_transfer(self) {
        self.is_transfer.store(true, Relaxed);
        self.ticket.take().into_iter().for_each(|ticket| self.gateway.cpu.end(ticket, false));
    }

    /// The catalog, for this request.
    pub(crate) fn catalog(self) -> Catalog {
        self.catalog_with(*self.context)
    }

    /// The same, where the request has `context` from here on.
    pub(crate) fn catalog_with(self, context: RequestContext) -> Catalog {
        self.gateway.catalog.for_request(context).on_behalf_of(self.session.pass.clone())
    }

    /// The storage nodes, for this request, which has `context` from here on.
    pub(crate) fn storage(self, context: RequestContext) -> StorageClient {
        self.gateway.storage.for_request(context, self.activity.waits.clone())
    }

    /// The request's idempotency key, as the catalog knows it.
    pub(crate) fn key(self, key: Option<&IdempotencyKey>) -> Result<WriteKey, Error> {
        let key = key.ok_or_else(|| validate::invalid("a write needs an idempotency key"))?;
        if key.issued_ms.saturating_sub(MAX_KEY_LEAD_MS) > clock::date_ms(self.gateway) {
            return Err(validate::invalid("the idempotency key is dated in the future"));
        }
        self.session.key(key)
    }

    /// The retention that a write to `bucket` has `asked` for, if its token may give one. That takes the
    /// right to manage, since nobody can free the space again before that time.
    pub(crate) fn retention<T>(self, bucket: &str, asked: Option<T>) -> Result<Option<T>, Error> {
        asked.map(|it| self.session.bucket(Verb::Manage, bucket, "").map(|_| it)).transpose()
    }

    /// For one attempt at a write.
    pub(crate) fn new_upload_id(self) -> UploadId {
        UploadId { started_ms: clock::date_ms(self.gateway), random: rand::random() }
    }

    /// Charges for `bytes` more until the request ends, as far as its slot does not cover them. Says whether
    /// it could. Only an [`Admission`](crate::admission::Admission) may refuse the request if not.
    #[must_use]
    pub(crate) fn try_hold(self, bytes: u64) -> bool {
        self.footprint.grow(bytes, |uncovered| self.try_charge(uncovered)).is_some()
    }

    /// Runs a step that waits only for other nodes, in memory that is charged for as long as it takes.
    pub(crate) async fn work<F: Future>(self, step: impl FnOnce() -> F) -> F::Output {
        const { assert!(size_of::<F>() as u64 <= WORK_BYTES / 2) };
        let _charge = self.charge_work().await;
        Box::pin(step()).await
    }

    /// Waits for the memory for one such step. Never wait for this while holding it.
    pub(crate) fn charge_work(self) -> impl Future<Output = Charge> + Unpin + use<> {
        self.stream.charge_work(WORK_BYTES)
    }

    /// Charges for `bytes` until the result is dropped, if there is room.
    pub(crate) fn try_charge(self, bytes: u64) -> Option<Charge> {
        self.stream.try_charge(bytes)
    }

    /// Refuses a new request whose tenant has a standing queue for `memory` (O-76).
    pub(crate) fn admit_to(self, memory: &WorkingMemory) -> Result<(), Error> {
        memory.admit(self.context, self.tenants_queue(memory))
    }

    /// Waits for `bytes` of `memory`, which are given back when the result is dropped.
    pub(crate) async fn take(
        self,
        memory: &WorkingMemory,
        bytes: u64,
    ) -> Result<Vec<Permit>, Error> {
        let take = memory.acquire(self.context, self.tenants_queue(memory), bytes);
        tokio::select! {
            biased;
            error = self.stream.closed() => Err(gone(error)),
            taken = take => Ok(taken),
        }
    }

    fn tenants_queue(self, memory: &WorkingMemory) -> Option<FairQueue> {
        let tenant = &self.session.pass.claims.tenant;
        let map = self.gateway.maps.borrow().clone();
        let limit = map.policy.tenant_limits.iter().find(|it| it.tenant == *tenant)?.memory_bytes?;
        Some(memory.queue_of(tenant, limit))
    }
}

pub(crate) fn encode(message: &impl Message) -> Bytes {
    message.encode_to_vec().into()
}

/// The error that stands for the client's having cancelled the stream, or gone.
pub(crate) fn gone(error: keelhaul_mux::Error) -> Error {
    Error::new(ErrorKind::Cancelled, error.to_string())
}
