//! Bodies that are not objects: pages of lists and of feeds, and reports.
//!
//! Each is made whole in memory, and then waits for its client to read it. Only the making may use
//! memory that all tenants share. What waits is charged to the client's tenant, at its real size.

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::Lease;
use keelhaul_node::document;
use prost::Message;
use tokio::time::sleep;

use crate::call::{Answer, Call, gone};
use crate::memory::WorkingMemory;
use crate::timers::SLOW_CLIENT;

/// What a page of a list may hold besides its entries: a cursor, or the upload that it is about.
const PAGE_OVERHEAD_BYTES: usize = 2 << 10;

/// Makes and sends one page of a list, which would take up to `most_bytes` if it were full.
///
/// `make` is told how many bytes there are for entries, and must cut the list short there (O-47).
/// What `working_memory` gives is kept until `make` has ended.
pub(crate) async fn send_list<W, M, F>(
    call: Call<'_>,
    working_memory: impl Fn() -> M,
    most_bytes: usize,
    make: impl FnOnce(usize) -> F,
) -> Answer
where
    M: Future<Output = Result<W, Error>>,
    F: Future<Output = Result<Vec<u8>, Error>>,
{
    let body = ListBody::reserve(call, working_memory, most_bytes).await?;
    let list = make(body.entry_bytes()).await?;
    body.send(list)?.await
}

/// The memory in which one page of a list is made, and that in which it then waits for its client.
/// The second is pages of the stream's own account, as a download's is.
pub(crate) struct ListBody<'a, W> {
    call: Call<'a>,
    lease: Lease,
    _working_memory: W,
}

impl<'a, W> ListBody<'a, W> {
    /// Waits for the client's credit, for `working_memory`, and for pages for up to `most_bytes`.
    pub(crate) async fn reserve<M: Future<Output = Result<W, Error>>>(
        call: Call<'a>,
        working_memory: impl Fn() -> M,
        most_bytes: usize,
    ) -> Result<Self, Error> {
        call.stream.room(0).await.map_err(gone)?;
        let pages = || lease(call, most_bytes + PAGE_OVERHEAD_BYTES);
        let _working_memory = working_memory().await?;
        if let Some(lease) = pages().now_or_never() {
            return Ok(Self { call, lease: lease?, _working_memory });
        }
        // The tenant's clients may keep its pages for as long as they like, and other tenants need
        // the working memory meanwhile.
        drop(_working_memory);
        let lease = pages().await?;
        Ok(Self { call, lease, _working_memory: working_memory().await? })
    }

    /// How many bytes the pages that could be had have for entries.
    pub(crate) fn entry_bytes(&self) -> usize {
        self.lease.pages() as usize * BLOCK_SIZE - PAGE_OVERHEAD_BYTES
    }

    /// Queues `list`, and frees all other memory. The result waits until the client has taken it.
    pub(crate) fn send(
        mut self,
        list: Vec<u8>,
    ) -> Result<impl Future<Output = Answer> + use<'a, W>, Error> {
        let (call, mut position) = (self.call, BlockPosition { salt: 0, offset: 0 });
        for piece in list.chunks(BLOCK_SIZE) {
            let too_long = || Error::new(ErrorKind::Internal, "a list is longer than its pages");
            let mut page = self.lease.page().ok_or_else(too_long)?;
            page.extend(piece);
            call.stream.send(page.into_block(position.checksum(piece))).map_err(gone)?;
            position = position.advance(piece.len() as u64);
        }
        Ok(until_overdue(call.stream.flushed(), short_of_memory(call)))
    }
}

/// Keeps as many of `entries` as take `bytes` in a page, and says whether any were dropped.
pub(crate) fn cut_short(entries: &mut Vec<impl Message>, mut bytes: usize) -> bool {
    let count = entries.len();
    let fitting = entries.iter().take_while(|entry| {
        let length = entry.encoded_len();
        let left = bytes.checked_sub(1 + prost::length_delimiter_len(length) + length);
        left.inspect(|left| bytes = *left).is_some()
    });
    entries.truncate(fitting.count());
    entries.len() < count
}

/// At least one page, and up to `bytes`. When bulk has taken the surplus, a list is cut to the size
/// of a small operation, and served as one.
async fn lease(call: Call<'_>, bytes: usize) -> Result<Lease, Error> {
    let wanted = bytes.div_ceil(BLOCK_SIZE) as u32;
    let small = wanted.min(SMALL_BYTES as u32 / BLOCK_SIZE as u32);
    if let Some(lease) = call.stream.account().try_lease(wanted).filter(|it| it.pages() >= small) {
        return Ok(lease);
    }
    let account = call.stream.small_account();
    tokio::select! {
        lease = account.lease(small) => Ok(lease),
        error = call.stream.closed() => Err(gone(error)),
    }
}

/// Makes an operator's report in up to `working_bytes` of `memory`, and sends it.
///
/// A report cannot be cut short, and an operator needs it most when memory has run out. So if its
/// tenant cannot be charged for it, it stays in the working memory, but only for a moment.
pub(crate) async fn send_report(
    call: Call<'_>,
    (memory, working_bytes): (&WorkingMemory, u64),
    make: impl Future<Output = Result<Vec<u8>, Error>>,
) -> Answer {
    call.stream.room(0).await.map_err(gone)?;
    let working_memory = call.take(memory, working_bytes).await?;
    let report = make.await?;
    let sent = document::send(call.stream, &report);
    if !call.try_hold(report.capacity() as u64) {
        return until_overdue(sent, sleep(SLOW_CLIENT)).await;
    }
    drop(working_memory);
    until_overdue(sent, short_of_memory(call)).await
}

/// Resolves when memory is short, and none of the body's blocks has left for a while.
async fn short_of_memory(call: Call<'_>) {
    let mut before = None;
    while before.replace(call.stream.queued()) != before {
        sleep(SLOW_CLIENT).await;
        call.gateway.node.budget().pressure().await;
    }
}

/// A body can be made again, so one that its client does not read may be dropped (O-49).
async fn until_overdue(
    sent: impl Future<Output = Result<(), keelhaul_mux::Error>>,
    overdue: impl Future<Output = ()>,
) -> Answer {
    tokio::select! {
        biased;
        sent = sent => sent.map(|()| Bytes::new()).map_err(gone),
        () = overdue => Err(Error::new(ErrorKind::Busy, "the answer was not read in time")),
    }
}
