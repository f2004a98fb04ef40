//! Finding the pages behind a connection's credit.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::FutureExt;
use keelhaul_wire::policy::{Bounds, Shortage};
use keelhaul_wire::{Side, StreamId};
use parking_lot::Mutex;

use super::entry::{Entry, Interest};
use super::receiver::Receiver;
use crate::Config;
use crate::budget::{Account, Intake, Lease, PAGE_BYTES, PageWait};

/// What a connection's streams share in getting pages for their credit.
#[derive(Debug)]
pub(super) struct Supply {
    pub(super) account: Account,
    side: Side,
    first_window: u32,
    pub(super) lone_window: u32,
    max_window: u32,
    /// The shortest so far, or zero.
    pub(super) round_trip: Duration,
    /// Streams waiting for a page from the reserve, each at most once.
    pub(super) starving: VecDeque<StreamId>,
    /// The connection waits in the budget's queue for the first of those.
    pub(super) queue_entry: Option<PageWait>,
    /// `None` unless it [bounds that](Config::bounds_intake).
    pub(super) intake: Option<Intake>,
    freed: Arc<Freed>,
    /// The budget's count of refusals at the last tick.
    refusals: u64,
}

impl Supply {
    pub(super) fn new(side: Side, account: Account, config: &Config) -> Self {
        Self {
            refusals: account.budget().refusals(),
            intake: config.bounds_intake.then(|| Intake::new(account.tenant().intake.clone())),
            account,
            side,
            first_window: config.first_window,
            lone_window: config.lone_window,
            max_window: config.max_window,
            round_trip: Duration::ZERO,
            starving: VecDeque::new(),
            queue_entry: None,
            freed: Arc::default(),
        }
    }

    pub(super) fn bounds(&self) -> Bounds {
        let spare_pages = self.account.budget().surplus() / PAGE_BYTES;
        Bounds::new(self.side, self.first_window, self.max_window, self.round_trip, spare_pages)
    }

    /// Sets aside the pages that a stream is due, and returns how many. It arranges for the stream to
    /// be among the [`freed`](Self::freed) when more may be due.
    pub(super) fn renew(&self, id: StreamId, entry: &mut Entry) -> u32 {
        let ceiling = entry.ceiling(self.intake.as_ref().and_then(Intake::ceiling));
        let Some(receiver) = &mut entry.receiver else { return 0 };
        let bounds = self.bounds().under(ceiling);
        let mut pages = receiver.renew(bounds);
        while let Some(threshold) = receiver.window.renew_below(receiver.occupancy()) {
            let waker = (entry.on_freed).get_or_insert_with(|| {
                Arc::new(FreedWaker { id, freed: self.freed.clone() }).into()
            });
            if receiver.account().watch(threshold, waker) {
                break;
            }
            pages += receiver.renew(bounds);
        }
        pages
    }

    /// Adds a stream to the `starving`, if it belongs there, and returns whether it did.
    ///
    /// The reserve is only for streams whose reader is waiting, and so will free the page soon. That is
    /// why stalled streams cannot use it up, although none has a floor.
    pub(super) fn enqueue_if_starving(&mut self, id: StreamId, entry: &mut Entry) -> bool {
        let joins = !entry.is_starving
            && entry.receiver.as_ref().is_some_and(Receiver::is_starving)
            && entry.is_awaited(Interest::Read);
        if joins {
            entry.is_starving = true;
            self.starving.push_back(id);
        }
        joins
    }

    /// A page from the reserve for the `account` of a starving stream, or else `cx` is woken later.
    pub(super) fn poll_reserve(&mut self, account: &Account, cx: &mut Context) -> Option<Lease> {
        let page = account.try_first_page().or_else(|| {
            let wait = self.queue_entry.get_or_insert_with(|| account.wait_for_first_page());
            let Poll::Ready(page) = wait.poll_unpin(cx) else { return None };
            self.queue_entry = None;
            Some(page)
        });
        Some(account.adopt(page?))
    }

    /// The streams that may be due for renewal. `driver` is woken when there are more.
    pub(super) fn freed(&self, driver: &Waker) -> Vec<StreamId> {
        let (ids, waker) = &mut *self.freed.0.lock();
        waker.get_or_insert_with(|| driver.clone());
        mem::take(ids)
    }

    /// How short of memory the process has been since this was last called.
    pub(super) fn shortage(&mut self) -> Shortage {
        let budget = self.account.budget();
        let has_refused = mem::replace(&mut self.refusals, budget.refusals()) != self.refusals;
        match (budget.has_waiters(), has_refused) {
            (true, _) => Shortage::Reserve,
            (false, true) => Shortage::Surplus,
            (false, false) => Shortage::None,
        }
    }
}

/// The streams whose pages have been freed. Blocks are dropped anywhere, under other connections'
/// locks too, so this has a lock of its own, under which no other is taken.
#[derive(Debug, Default)]
struct Freed(Mutex<(Vec<StreamId>, Option<Waker>)>);

/// Wakes once each time it is set, so the list holds a stream at most once for each renewal.
struct FreedWaker {
    id: StreamId,
    freed: Arc<Freed>,
}

impl Wake for FreedWaker {
    fn wake(self: Arc<Self>) {
        let driver = {
            let (ids, waker) = &mut *self.freed.0.lock();
            ids.push(self.id);
            waker.take()
        };
        driver.into_iter().for_each(Waker::wake);
    }
}
