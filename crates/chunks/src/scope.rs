//! The request on whose behalf storage nodes are asked.

use bytes::Bytes;
use keelhaul_model::Priority;
use keelhaul_model::chunk::Request;
use keelhaul_model::chunk::request::Operation;
use keelhaul_queue::RequestContext;
use prost::Message;
use tokio::time::timeout_at;

use crate::timers::REQUEST_TIMEOUT;
use crate::waits::Waits;

/// The request that a [`StorageClient`](crate::StorageClient) works for.
#[derive(Clone, Default)]
pub(crate) struct RequestScope {
    pub(crate) context: RequestContext,
    pub(crate) waits: Waits,
}

impl RequestScope {
    /// The scope of one call, which has a deadline even if its request has none.
    pub(crate) fn for_step(&self) -> Self {
        let deadline = Some(self.context.step_deadline(REQUEST_TIMEOUT));
        Self { context: RequestContext { deadline, ..self.context }, waits: self.waits.clone() }
    }

    /// Gives `None` once the request's client has stopped waiting.
    pub(crate) async fn unless_expired<F: Future + Unpin>(&self, future: F) -> Option<F::Output> {
        match self.context.deadline {
            Some(deadline) => timeout_at(deadline, future).await.ok(),
            None => Some(future.await),
        }
    }

    pub(crate) fn with_priority(mut self, priority: Priority) -> Self {
        self.context.priority = priority;
        self
    }

    /// What a node is sent. It says how much time is left now, so it is made after any queue.
    pub(crate) fn request(&self, operation: Operation) -> Bytes {
        let (id, time_left_ms) = (self.context.id, self.context.time_left_ms());
        let (tenant, client) = (self.context.tenant.0, self.context.client.0.into());
        Request { id, tenant, client, time_left_ms, operation: Some(operation) }
            .encode_to_vec()
            .into()
    }
}
