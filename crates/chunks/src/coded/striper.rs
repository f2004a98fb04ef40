//! Decides which of an upload's blocks are coded, and collects those into stripes (O-92, O-93).
//!
//! ```text
//!              a burst           memory          full
//!   Copying ------------> Waiting ------> Filling ----> Between
//!    ^  | no chunk is open  ^ |              |             | another block: Waiting again
//!    |  +--> Probing -------+ | no memory    | stalled
//!    +----------+-------------+--------------+
//! ```
//!
//! Every state but the first and the last ends by itself, so no block waits for its client for long
//! (P5.g), and an upload that has stopped holds none.

use std::mem;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use keelhaul_coding::CELL_BLOCKS;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::limits::{MAX_TRANSFER_BLOCKS, SMALL_BYTES};
use keelhaul_mux::{Account, Block, Charge, Delay, PeerTimer, Turn};
use tokio::time::{Instant, Sleep, sleep};

use super::Stripe;
use crate::client::StorageClient;
use crate::source::Source;
use crate::timers::STALL;

/// A burst is so many blocks within so long. A longer time codes slower uploads, whose stripes then
/// hold memory for longer.
const BURST_BLOCKS: u32 = CELL_BLOCKS;
const BURST_TIME: Duration = Duration::from_millis(100);

/// Once its sender has had this long, a stripe that is not full counts as late, and others stop waiting for its
/// memory; after [`STALL`] it goes as it is. Shorter lets a slow client delay others less, and
/// codes less.
const LATE_AFTER: Duration = Duration::from_millis(250);

/// After a stripe has come to nothing, bursts are ignored for a time that doubles from [`STALL`] up to
/// so many times that. Otherwise a client whose bursts are too small would get a chunk for each.
const MAX_BACKOFF_STALLS: u8 = 30;

/// An upload begins to be coded only for more than this. Once it has begun, even its smallest tail
/// is coded, or that would be lost to failures which the rest survives.
const SMALL_BLOCKS: usize = SMALL_BYTES as usize / BLOCK_SIZE;

/// What an open coded chunk keeps for as long as its client likes: a list of appends for each of up
/// to nine nodes, and up to 2 KiB of row sums.
const CHUNK_BYTES: u64 = 5 << 10;

/// The next blocks of a body, and how they are to be kept.
pub(crate) enum Batch {
    Copies(Vec<Block>),
    Stripe(Box<Stripe>),
}

impl Batch {
    pub(crate) fn scheme(&self) -> Scheme {
        match self {
            Self::Copies(_) => Scheme::Copies,
            Self::Stripe(stripe) => stripe.scheme,
        }
    }
}

pub(crate) struct Striper {
    account: Account,
    /// Blocks that are in no stripe or batch yet. They still count against their stream's window.
    held: Vec<Block>,
    state: State,
    /// When the latest blocks began to come, and how many have since.
    recent: (Instant, u32),
    /// How many more the sender says that it has ready.
    announced: u16,
    /// No more blocks may come until those that are here are durable.
    is_flushing: bool,
    has_coded: bool,
    /// For [`CHUNK_BYTES`], from its first stripe on (P5.l).
    charge: Option<Box<Charge>>,
    ignore_bursts_until: Instant,
    /// In multiples of [`STALL`].
    backoff: u8,
}

enum State {
    Copying,
    /// The first blocks of a chunk are held, to see whether they begin a burst.
    Probing(Pin<Box<Sleep>>),
    Waiting(BoxFuture<'static, Option<Box<Stripe>>>),
    Filling(Box<Stripe>, Box<PeerTimer>),
    Between,
}

impl Striper {
    /// Stripes are charged to the parent of `account`. An upload that is resumed `has_coded` if an
    /// earlier attempt had. One that `is_large` by its own word begins in a stripe, since a client with
    /// many uploads at once may show no burst of any.
    pub(crate) fn new(account: Account, has_coded: bool, is_large: bool) -> Self {
        let now = Instant::now();
        Self {
            account,
            held: Vec::new(),
            state: if has_coded || is_large { State::Between } else { State::Copying },
            recent: (now, 0),
            announced: 0,
            is_flushing: false,
            has_coded,
            charge: None,
            ignore_bursts_until: now,
            backoff: 1,
        }
    }

    /// How many blocks it takes now, if the chunk that they may go to has room for so many.
    pub(crate) fn room(&self, in_chunk: u32) -> u32 {
        match &self.state {
            _ if self.is_flushing => 0,
            State::Filling(stripe, _) => (stripe.room() as u32).min(MAX_TRANSFER_BLOCKS),
            State::Probing(_) => in_chunk,
            State::Copying | State::Between if self.held.is_empty() => in_chunk,
            _ => 0,
        }
    }

    pub(crate) fn push(&mut self, blocks: Vec<Block>) {
        let now = Instant::now();
        if now - self.recent.0 > BURST_TIME {
            self.recent = (now, 0);
        }
        self.recent.1 = self.recent.1.saturating_add(blocks.len() as u32);
        self.is_flushing |= blocks.last().is_some_and(|last| last.len() < BLOCK_SIZE);
        self.held.extend(blocks);
        if let State::Filling(stripe, _) = &mut self.state {
            stripe.fill_from(&mut self.held);
        }
    }

    pub(crate) fn announce(&mut self, blocks: u32) {
        self.announced = blocks.try_into().unwrap_or(u16::MAX);
    }

    pub(crate) fn stripe_room(&self) -> u32 {
        if let State::Filling(stripe, _) = &self.state { stripe.room() as u32 } else { 0 }
    }

    /// Has what is here go on without waiting for more.
    pub(crate) fn flush(&mut self) {
        self.is_flushing = !self.is_empty();
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.held.is_empty() && !matches!(self.state, State::Filling(..))
    }

    /// Gives back all its blocks, if they are too few to code and in no stripe yet.
    pub(crate) fn take_if_small(&mut self) -> Option<Vec<Block>> {
        let is_small = self.is_small(self.held.len()) && !matches!(self.state, State::Filling(..));
        is_small.then(|| mem::take(&mut self.held))
    }

    /// The next batch. `open` is the scheme of the upload's open chunk, if there is one. Unless that
    /// `has_room`, no stripe is begun, since it would only hold the pool's memory.
    pub(crate) fn poll_next(
        &mut self,
        storage: &StorageClient,
        (open, has_room): (Option<Scheme>, bool),
        source: &impl Source,
        context: &mut Context<'_>,
    ) -> Poll<Batch> {
        loop {
            let is_burst = self.recent.1.saturating_add(self.announced.into()) >= BURST_BLOCKS;
            let is_little = self.is_flushing && self.is_small(self.held.len());
            match &mut self.state {
                State::Filling(..) => return self.poll_filling(storage, source, context),
                State::Waiting(stripe) => {
                    match ready!(stripe.poll_unpin(context)).filter(|_| self.pay_for_chunks()) {
                        Some(mut stripe) => {
                            stripe.fill_from(&mut self.held);
                            self.state =
                                State::Filling(stripe, Box::new(PeerTimer::new(LATE_AFTER)));
                        }
                        None => {
                            storage.shared.metrics.uncoded_bursts.inc();
                            self.back_off();
                        }
                    }
                }
                State::Probing(_) if is_burst || self.is_flushing => self.state = State::Copying,
                State::Probing(timer) => {
                    ready!(timer.poll_unpin(context));
                    self.state = State::Copying;
                    return self.copies();
                }
                _ if self.held.is_empty() || !has_room => return Poll::Pending,
                _ if is_little || Instant::now() < self.ignore_bursts_until => {
                    return self.copies();
                }
                State::Between => self.state = State::Waiting(self.reserve(storage, open)),
                State::Copying if is_burst || self.held.len() > SMALL_BLOCKS => {
                    self.state = State::Between;
                }
                State::Copying if open.is_some() || self.is_flushing => return self.copies(),
                State::Copying => self.state = State::Probing(Box::pin(sleep(BURST_TIME))),
            }
        }
    }

    fn reserve(
        &self,
        storage: &StorageClient,
        open: Option<Scheme>,
    ) -> BoxFuture<'static, Option<Box<Stripe>>> {
        let topology = storage.topology();
        let scheme = topology.map.scheme();
        let has_group = open == Some(scheme) || topology.choose_coded_group(scheme).is_some();
        if !(scheme.is_coded() && has_group) {
            return Box::pin(async { None });
        }
        let (storage, account) = (storage.clone(), self.account.clone());
        Box::pin(async move {
            let (pool, turn) = (&storage.shared.stripes, || Turn::ours_if(storage.is_behind()));
            let reserving = pool.reserve(scheme, &storage.scope.context, &account, turn);
            let (reservation, lease) = reserving.await?;
            Some(Box::new(Stripe { scheme, blocks: Vec::new(), lease, reservation }))
        })
    }

    fn poll_filling(
        &mut self,
        storage: &StorageClient,
        source: &impl Source,
        context: &mut Context<'_>,
    ) -> Poll<Batch> {
        let State::Filling(stripe, timer) = &mut self.state else { return Poll::Pending };
        let is_stalled = stripe.room() > 0 && !self.is_flushing;
        let reservation = &mut stripe.reservation;
        if is_stalled && !reservation.is_late() {
            let overdue = ready!(timer.poll(context, || turn_of(source, storage, || false)));
            reservation.fall_late(overdue, source.delay() == Delay::Link);
            **timer = PeerTimer::new(STALL - LATE_AFTER);
        }
        if is_stalled {
            ready!(
                timer.poll(context, || turn_of(source, storage, || !reservation.is_in_demand()))
            );
        }
        let State::Filling(mut stripe, _) = mem::replace(&mut self.state, State::Between) else {
            return Poll::Pending;
        };
        stripe.reservation.end_filling();
        self.is_flushing &= !self.held.is_empty();
        if !is_stalled {
            self.backoff = 1;
        } else {
            storage.shared.metrics.stalled_stripes.inc();
            self.state = State::Copying;
            if stripe.blocks.len() < stripe.room() {
                self.back_off();
            }
        }
        if self.is_small(stripe.blocks.len()) {
            return Poll::Ready(Batch::Copies(stripe.blocks));
        }
        self.has_coded = true;
        Poll::Ready(Batch::Stripe(stripe))
    }

    fn pay_for_chunks(&mut self) -> bool {
        self.charge =
            self.charge.take().or_else(|| self.account.try_charge(CHUNK_BYTES).map(Box::new));
        self.charge.is_some()
    }

    fn is_small(&self, blocks: usize) -> bool {
        blocks <= SMALL_BLOCKS && !self.has_coded
    }

    fn copies(&mut self) -> Poll<Batch> {
        self.is_flushing = false;
        Poll::Ready(Batch::Copies(mem::take(&mut self.held)))
    }

    fn back_off(&mut self) {
        self.state = State::Copying;
        self.ignore_bursts_until = Instant::now() + STALL * self.backoff.into();
        self.backoff = (2 * self.backoff).min(MAX_BACKOFF_STALLS);
    }
}

/// Whose turn it is while a stripe is not full.
///
/// A link that is full may be the client's own. Others must not wait for that client, so it is
/// an excuse only where copies would be no faster, or the stripe's memory `is_spare`.
fn turn_of(source: &impl Source, storage: &StorageClient, is_spare: impl Fn() -> bool) -> Turn {
    Turn::ours_if(match source.delay() {
        Delay::Reader => true,
        Delay::Link => is_spare() || storage.is_behind(),
        Delay::Memory => storage.is_behind(),
        Delay::Sender => false,
    })
}
