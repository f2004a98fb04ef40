//! What downloads and follows share: one stream after another, each of which may be lost, or dropped for
//! the sake of its memory.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, stream};
use keelhaul_mux::Block;
use tokio::io::AsyncBufRead;
use tokio_util::io::StreamReader;

use super::reclaim::{SharedStream, StandIn, StreamSlot};
use crate::error::Fault;
use crate::exchange::Exchange;
use crate::operation::Operation;
use crate::pool::{Wait, Way};
use crate::{Client, Result};

pub(super) const EARLY_END: Fault = Fault::Garbled("the gateway ended the body early");

pub(super) struct Inflow(Arc<StreamSlot>);

/// What a stream gives next.
pub(super) enum Arrival {
    Block(Block),
    Answer(Bytes),
    /// It has been dropped for the sake of its memory, or a resume was cancelled.
    NoStream,
}

impl Inflow {
    pub(super) fn new(
        client: &Client,
        exchange: Option<Exchange>,
        stand_in: Option<StandIn>,
    ) -> Self {
        let is_reclaimable = client.read_ahead.is_none();
        let stream = SharedStream { exchange, stand_in, is_reclaimable, ..SharedStream::default() };
        let slot = Arc::new(StreamSlot::new(stream));
        client.shared.downloads.watch(&slot);
        Self(slot)
    }

    /// Gives up the stream until the next read.
    pub(super) fn rest(&self) {
        let exchange = self.0.lock().rest();
        drop(exchange);
    }

    pub(super) fn set(&self, exchange: Exchange) {
        self.0.lock().exchange = Some(exchange);
    }

    pub(super) fn set_stand_in(&self, stand_in: StandIn) {
        self.0.lock().stand_in = Some(stand_in);
    }

    pub(super) fn take(&self) -> Option<Exchange> {
        let mut slot = self.0.lock();
        (slot.is_resting, slot.standing_in) = (false, None);
        slot.exchange.take()
    }

    /// Looks at the stream's exchange, if there is one.
    pub(super) fn with<T>(&self, look: impl FnOnce(&Exchange) -> T) -> Option<T> {
        self.0.lock().exchange.as_ref().map(look)
    }

    pub(super) fn has_block(&self) -> bool {
        self.0.lock().exchange.as_ref().is_some_and(|it| it.stream.unread() > 0)
    }

    /// The lock is held only during each poll, so the reclaiming task can take the stream even from a
    /// reader that has walked away from its future.
    pub(super) fn poll(&self, cx: &mut Context<'_>) -> Poll<Result<Arrival, Fault>> {
        let mut slot = self.0.lock();
        slot.unread_since = None;
        let Some(Exchange { stream, delivery, .. }) = &slot.exchange else {
            return Poll::Ready(Ok(Arrival::NoStream));
        };
        stream.poll_recv(cx).map(|block| match block? {
            Some(block) => {
                delivery.add(Way::Down, block.len() as u64);
                Ok(Arrival::Block(block))
            }
            None => Ok(Arrival::Answer(stream.answer().now_or_never().ok_or(EARLY_END)??)),
        })
    }

    /// The next arrival. Meanwhile this counts as a transfer that waits for its gateway.
    pub(super) fn next(&self) -> impl Future<Output = Result<Arrival, Fault>> {
        let mut wait: Option<Wait> = None;
        poll_fn(move |cx| {
            let arrival = self.poll(cx);
            if arrival.is_pending() && wait.is_none() {
                wait = self.with(|it| it.delivery.wait(Way::Down));
            }
            arrival
        })
    }

    /// Ends the stream, if there is one. Returns when it is time to open the next.
    pub(super) async fn recover(
        &self,
        operation: &mut Operation,
        fault: Option<Fault>,
    ) -> Result<()> {
        operation.is_resumed = true;
        match (self.take(), fault) {
            (Some(exchange), Some(fault)) => operation.recover(exchange, fault).await,
            (None, Some(Fault::Fatal(error))) => Err(error),
            _ => Ok(()),
        }
    }
}

/// A stream ends after its error. A reader must keep failing, or that would pass for the body's end.
pub(super) fn reader_of(
    mut pieces: impl Stream<Item = Result<Bytes>> + Send + Unpin + 'static,
) -> impl AsyncBufRead + Send + Unpin + 'static {
    let mut failure: Option<crate::Error> = None;
    StreamReader::new(stream::poll_fn(move |cx| match failure.clone() {
        Some(error) => Poll::Ready(Some(Err(error))),
        None => pieces.poll_next_unpin(cx).map_err(|error| failure.insert(error).clone()),
    }))
}
