//! The end of a stream that serves it.

use std::future::{poll_fn, ready};
use std::ops::Deref;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::Either;
use keelhaul_wire::{Code, StreamId};

use super::Stream;
use crate::Label;
use crate::budget::{Account, Charge, Purpose};
use crate::state::Shared;

/// A request, as its server holds it. The server receives blocks and a [`trailer`](Self::trailer).
/// It sends an optional [head](Self::send_head) and blocks, and [`finish`](Self::finish)es with an
/// answer.
#[derive(Debug)]
pub struct ServerStream(pub(super) Stream);

impl ServerStream {
    pub(crate) fn new(shared: Arc<Shared>, id: StreamId) -> Self {
        Self(Stream::new(shared, id))
    }

    /// An account for the pages of a request that is known to move 256 KiB or less. It can be given
    /// pages when bulk has taken all the surplus.
    pub fn small_account(&self) -> Account {
        self.shared.small_account.child()
    }

    /// Says that the peer's body is 256 KiB or less, so that its credit need not wait behind bulk.
    pub fn expect_small_body(&self) {
        self.with(|state| state.treat_as_small(&self.shared.small_account));
    }

    /// Says that so many more `blocks` have a place waiting, so that [no backlog](crate::Config::bounds_intake)
    /// keeps their credit back.
    pub fn expect_blocks(&self, blocks: u32) {
        self.with(|state| state.expect_blocks(blocks));
    }

    /// Says that no body will be read, so the peer is given no credit for one, and cannot make the
    /// stream hold pages. Returns false if it is too late: the request must then be refused.
    #[must_use]
    pub fn decline_body(&self) -> bool {
        self.with(|state| state.decline_body())
    }

    /// Charges the client's tenant for memory that this request holds beyond what its slot pays
    /// for. `None` if the tenant is at its limit, or the server is full.
    pub fn try_charge(&self, bytes: u64) -> Option<Charge> {
        self.shared.account.try_charge(bytes)
    }

    /// Waits for memory that this request holds only while other nodes work for it. The request must
    /// not wait for its client until it has dropped the result. Towards a tenant's limit, this stands
    /// in for the one page that each stream may always have, so it must be smaller than that.
    pub fn charge_work(&self, bytes: u64) -> impl Future<Output = Charge> + Unpin + use<> {
        let (account, budget) = (&self.shared.account, self.shared.account.budget());
        match budget.try_take(Purpose::Work, bytes) {
            Some(charge) => Either::Left(ready(charge)),
            None => Either::Right(budget.enqueue(Purpose::Work, Some(account.tenant()), bytes)),
        }
    }

    /// The client's end mark, once it has come and every block before it has been taken.
    pub fn trailer(&self) -> Option<Bytes> {
        self.with(|state| state.entry.trailer())
    }

    /// Waits until the client's end mark has come, or the stream has ended. It takes no block, and
    /// so earns the client no credit.
    pub async fn arrived(&self) {
        poll_fn(|cx| self.with(|state| state.entry.poll_arrived(cx))).await;
    }

    /// Sends the head: at most once, and before any block.
    pub fn send_head(&self, head: Bytes) {
        self.with(|state| state.send_head(head));
    }

    /// Answers. [`Code::OK`] follows the queued blocks; any other code drops them.
    pub fn finish(&self, code: Code, answer: Bytes) {
        self.with(|state| state.close(code, answer));
    }

    /// Like [`finish`](Self::finish), for a request that has had no effect. If blocks that are still
    /// queued lack credit, now or later, they are dropped, and the answer is [`Code::BUSY`].
    pub fn finish_repeatable(&self, code: Code, answer: Bytes) {
        self.with(|state| state.close_repeatable(code, answer));
    }

    /// Makes the stream visible to its connection's [`Probe`](crate::Probe).
    pub fn set_label(&self, label: Label) {
        self.with(|state| state.entry.label = Some(label));
    }
}

impl Deref for ServerStream {
    type Target = Stream;

    fn deref(&self) -> &Stream {
        &self.0
    }
}

impl From<ServerStream> for Stream {
    fn from(stream: ServerStream) -> Self {
        stream.0
    }
}
