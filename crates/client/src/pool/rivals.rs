//! What [a late attempt](crate::hedge) asks of the pool.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelhaul_mux::Place;
use tokio::time::Instant;

use super::link::QUEUE_BYTES;
use super::record::{Loss, Status};
use super::{Link, Pool};
use crate::hedge::{Elsewhere, LEAST_DELAY};
use crate::timing::ANSWER_TIME;

/// A gateway whose pings usually lag by so much is busy, and one ping in a hundred then lags by so many times that.
const BUSY_LAG: Duration = Duration::from_millis(10);
const LATE_IN_LAGS: u32 = 8;

impl Pool {
    /// The best connection that leads to none of `gateways`. If all lead to the last of them, this asks
    /// for another.
    pub(crate) fn link_for_rival(&self, gateways: &[Arc<str>]) -> Option<(Arc<Link>, Elsewhere)> {
        let (now, others) = (Instant::now(), self.links_beyond(gateways.last()?)?);
        let others = others.into_iter().filter(|it| !gateways.contains(&it.gateway));
        let best = others.filter(|it| it.status() <= Status::Slow).min_by_key(|it| {
            (it.is_in_trouble(), it.connection.free_slots() == 0, it.load.cost(now))
        })?;
        let round_trip = best.connection.best_round_trip().unwrap_or_default();
        let waiting = best.load.waiting(now);
        Some((best, Elsewhere { round_trip, waiting }))
    }

    /// The connection that has relieved `link`, if one has.
    pub(crate) fn relief_of(&self, link: &Link) -> Option<Arc<Link>> {
        let relief = link.is_relieved.load(Relaxed).then(|| self.link(link.subchannel))?;
        relief.filter(|it| it.gateway != link.gateway && it.is_good())
    }

    /// Whether a stream may only be waiting behind the bytes that its connection is carrying.
    pub(crate) fn is_queued(&self, link: &Link, place: &Place) -> bool {
        if self.awaits_its_turn(link, place) {
            return true;
        }
        let Some(bytes) = link.connection.moving_bytes() else { return false };
        let is_recent = |at: Instant| at.elapsed() < LEAST_DELAY + link.connection.slack();
        if place.advanced_at().is_some_and(is_recent) {
            return true;
        } else if bytes >= QUEUE_BYTES {
            // The answers are for the next time that this is asked.
            self.links().for_each(|it| it.connection.ping());
        }
        self.has_own_queue(link)
    }

    /// Whether a transfer is only waiting for its turn on a full network, as it would at another gateway (T-72).
    fn awaits_its_turn(&self, link: &Link, place: &Place) -> bool {
        let is_slow = |it: &Link| it.connection.turn_wait() >= Some(LEAST_DELAY);
        is_slow(link)
            && place.is_within_turn()
            && self.links().any(|other| other.gateway != link.gateway && is_slow(&other))
    }

    /// Whether this client's own bytes may be what delays `link`.
    ///
    /// A slow link at this end delays all connections that are busy. If another gateway's is as busy and
    /// has no queue, the fault is at the far end.
    pub(super) fn has_own_queue(&self, link: &Link) -> bool {
        let bytes = link.connection.moving_bytes().unwrap_or(0);
        let is_witness = |other: Arc<Link>| {
            other.gateway != link.gateway
                && other.connection.moving_bytes().is_some_and(|it| 2 * it >= bytes)
                && !other.lags()
        };
        bytes >= QUEUE_BYTES && link.lags() && !self.links().any(is_witness)
    }

    /// Whether `link` is carrying blocks, and lags no more than is to be expected while every other gateway's does.
    pub(super) fn is_as_busy_as_others(&self, link: &Link) -> bool {
        let others = self.links().filter(|it| it.gateway != link.gateway);
        let least = others.map(|it| it.load.usual_lag(Instant::now())).min().unwrap_or_default();
        let connection = &link.connection;
        least >= BUSY_LAG
            && connection.moving_bytes().is_some_and(|it| it >= QUEUE_BYTES)
            && connection.lag(ANSWER_TIME).is_some_and(|it| it < LATE_IN_LAGS * least)
            && !connection.is_cut_off()
    }

    /// A small call at `gateway` has lost a race by far.
    pub(crate) fn was_outrun(&self, gateway: &str) {
        self.blame(gateway, Loss::Unanswered);
    }

    pub(super) fn blame(&self, gateway: &str, loss: Loss) {
        for link in self.all_links().iter().filter(|it| *it.gateway == *gateway) {
            link.record.lock().was_outrun(loss, Instant::now());
            self.judge(link);
        }
    }
}
