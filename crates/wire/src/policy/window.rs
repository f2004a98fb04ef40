//! How much credit a stream's sender gets.
//!
//! A window covers three kinds of page: credit that the peer has not spent, blocks waiting to be
//! read, and blocks that the application has read and still holds. Credit is renewed as pages
//! are freed, so a window fills up, and the sender stops, wherever downstream the delay is.

use std::time::Duration;

use super::{Idle, Shortage};
use crate::Side;

/// Credit is renewed in steps of half a window, but of no more than this. Larger steps would save
/// frames, and a long round trip would need up to twice the memory.
const LARGEST_STEP: u32 = 32;

/// The largest stripe, in blocks. A sender that asks for more than this is not sending one burst.
const LONGEST_BURST: u32 = 96;

/// The largest window for a stream that is slow: a stripe of 1 MiB, and some to read while the next is
/// on its way. Each step costs a round trip, and for a download a read from storage, which is as much
/// as 150 KiB of its bytes. A larger one would save more of that, and each slow stream would hold more.
const BURST_WINDOW: u64 = 72;

/// It is given only while so many times as much is free, since it makes the stream no faster.
const SPARE_FOR_BURST: u64 = 48;

/// A reader is slow once it has taken so many ticks over one step. The first may come at once.
const SLOW_AFTER_TICKS: u8 = 2;

/// The sizes, in blocks, between which a connection's windows move.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    /// The end that receives.
    side: Side,
    first: u32,
    largest: u32,
    /// The most that a slow stream moves in one step.
    burst: u32,
    /// The most that a stream may hold just now, whatever its window.
    ceiling: u32,
}

impl Bounds {
    /// For the receiver at `side`, whose windows start at `first` and may never pass `most`, and whose
    /// process has `spare_pages`.
    ///
    /// A window of 2 MiB hides the delays within two machines. A download's must cover the read
    /// from storage as well. The rest is for the distance between them, at 400 MB/s.
    pub fn new(side: Side, first: u32, most: u32, round_trip: Duration, spare_pages: u64) -> Self {
        let millis = round_trip.as_millis().min(1000) as u32;
        let local = if side == Side::Client { 256 } else { 128 };
        let largest = (local + 24 * millis).min(most).max(1);
        let first = first.clamp(1, largest);
        let burst =
            ((spare_pages / SPARE_FOR_BURST).min(BURST_WINDOW) as u32).clamp(first, largest);
        Self { side, first, largest, burst, ceiling: u32::MAX }
    }

    /// The same, for a stream that may hold no more than `ceiling` just now. Its window keeps its size.
    #[must_use]
    pub fn under(self, ceiling: u32) -> Self {
        Self { ceiling, ..self }
    }

    /// The size that a window starts with.
    pub fn first(self) -> u32 {
        self.first
    }

    /// The same for a download that may start with up to `wide`, beside so many `others` on its
    /// connection. It halves with each of them, so however many stall, they hold under twice that more.
    pub fn first_among(self, others: usize, wide: u32) -> u32 {
        let wide = if u64::from(self.burst) < BURST_WINDOW { 0 } else { wide };
        wide.checked_shr(others as u32).unwrap_or(0).clamp(self.first, self.largest)
    }

    fn within(self, limit: u32) -> Self {
        let [first, largest, burst] = [self.first, self.largest, self.burst].map(|n| n.min(limit));
        Self { first, largest, burst, ..self }
    }

    /// Whether a slow reader is given bursts. On an upload, it is for the sender to gather them.
    fn reads_in_bursts(self) -> bool {
        self.side == Side::Client
    }

    /// The size for a window whose reader is what holds it up.
    fn for_slow_reader(self) -> u32 {
        if self.reads_in_bursts() { self.burst } else { self.first }
    }
}

/// Where a stream's pages are at one instant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Occupancy {
    /// Set aside for blocks that the peer may still send.
    pub credit: u32,
    /// Holding blocks that the application has not taken.
    pub unread: u32,
    /// All of them: those two, and the blocks that the application has taken and not dropped.
    pub held: u32,
}

/// Decides the size of one stream's window, and when to renew it.
#[derive(Debug, Default)]
pub struct WindowController {
    /// False once the body has ended, and for credit that the application supplied.
    renews: bool,
    /// Its credit is not taken back for lying idle.
    is_kept: bool,
    /// Zero until the peer asks, and again after a take-back.
    size: u32,
    /// The application's own bound on `size`.
    limit: u32,
    /// Blocks that the peer has asked for since the last grant.
    wanted: u32,
    /// What has happened since `size` last had a chance to change.
    round: Round,
    idle: Idle,
    /// For how many ticks running there have been blocks to read, with no need for more credit.
    unread_ticks: u8,
    /// The reader is slow, so the window is renewed only when it is nearly empty.
    is_slow: bool,
}

#[derive(Debug, Default)]
struct Round {
    blocks: u32,
    sender_waited: bool,
    reader_waited: bool,
}

impl WindowController {
    /// A window that starts at `size`, and follows demand.
    pub fn following(size: u32) -> Self {
        Self { renews: true, size, limit: u32::MAX, ..Self::default() }
    }

    /// A window that is never renewed or taken back.
    pub fn fixed() -> Self {
        Self { renews: false, ..Self::following(0) }
    }

    /// Never larger than `limit`. At zero, nothing is ever [due](Self::due), and the stream moves
    /// only on the pages that it is given while it [is starving](Self::is_starving).
    #[must_use]
    pub fn limited(self, limit: u32) -> Self {
        Self { size: self.size.min(limit), limit, ..self }
    }

    /// Opens it to `size` without being asked, and keeps it open however little it is used.
    pub fn keep_open(&mut self, size: u32) {
        (self.size, self.is_kept) = (self.size.max(size), true);
    }

    /// No more blocks will come.
    pub fn close(&mut self) {
        self.renews = false;
    }

    /// A block has arrived.
    pub fn on_block(&mut self) {
        self.round.blocks = self.round.blocks.saturating_add(1);
        self.idle.spend(1);
    }

    /// The sender lacks credit for `blocks`, as [`Event::Wanted`](crate::Event::Wanted) says.
    pub fn on_sender_waiting(&mut self, blocks: u32, answered: bool, bounds: Bounds) {
        let bounds = bounds.within(self.limit);
        self.round.sender_waited = true;
        self.idle = Idle::default();
        if !answered {
            self.wanted = blocks.max(1);
        }
        // The peer's figure is only a hint, so it is believed no further than the first window,
        // unless it is that of one burst. A longer stream has the time to earn a larger window.
        self.size = self.size.max(self.size.saturating_add(blocks.max(1)).min(bounds.first));
        if blocks <= LONGEST_BURST {
            self.size = self.size.max(blocks.min(bounds.burst));
        }
    }

    /// The application wants a block, and there is none.
    pub fn on_reader_waiting(&mut self) {
        // Everyone waits for the first block; that says nothing about the window.
        self.round.reader_waited |= self.round.blocks > 0;
        (self.unread_ticks, self.is_slow) = (0, false);
    }

    /// The peer has been granted some credit.
    pub fn on_grant(&mut self) {
        (self.wanted, self.unread_ticks) = (0, 0);
    }

    /// How many blocks the peer has asked for since the last grant.
    pub fn wanted(&self) -> u32 {
        self.wanted
    }

    /// Whether a block has arrived since the last tick.
    pub fn is_receiving(&self) -> bool {
        self.idle.spent_since_tick > 0
    }

    /// Adjusts the window's size, and says how much credit to grant now.
    pub fn due(&mut self, pages: Occupancy, bounds: Bounds) -> u32 {
        if !self.renews {
            return 0;
        }
        let bounds = bounds.within(self.limit);
        self.is_slow |= bounds.reads_in_bursts() && self.unread_ticks >= SLOW_AFTER_TICKS;
        match self.is_slow {
            true => (self.size, self.round) = (bounds.burst, Round::default()),
            false => self.resize(pages, bounds),
        }
        if pages.credit == 0 {
            // The peer asks once for each grant, so a request made before a take-back still stands,
            // whether the credit came back or was spent in the meantime.
            self.size = self.size.max(self.wanted.min(bounds.first));
        }
        let size = self.size.min(bounds.ceiling);
        let room = size.saturating_sub(pages.held);
        if room >= self.step(size) || self.is_stuck(pages) { room } else { 0 }
    }

    /// When the stream holds fewer pages than this, it is worth asking again what is
    /// [due](Self::due). `None` if only the peer or the reader can make that so.
    pub fn renew_below(&self, pages: Occupancy) -> Option<u32> {
        let step = if self.is_stuck(pages) { 1 } else { self.step(pages.held) };
        let is_open = self.renews && (self.size > 0 || self.limit == 0);
        (is_open && pages.held > 0).then(|| pages.held + 1 - step)
    }

    /// Whether the stream cannot move unless it is given a page, even when there is no surplus.
    pub fn is_starving(&self, pages: Occupancy) -> bool {
        self.renews && self.wanted > 0 && pages.held == 0
    }

    /// The sender may be ready, and only waiting behind other streams. Its credit is then not idle.
    pub fn on_queued(&mut self) {
        self.idle.ticks = 0;
    }

    /// Returns whether to take the credit back, because it has been idle for too long.
    pub fn tick(&mut self, pages: Occupancy, shortage: Shortage) -> bool {
        if pages.unread > 0 {
            self.unread_ticks = self.unread_ticks.saturating_add(1);
        }
        let is_idle = self.renews
            && !self.is_kept
            && self.idle.tick(pages.credit) >= shortage.idle_ticks_allowed();
        if is_idle {
            (self.size, self.idle, self.round) = Default::default();
            (self.unread_ticks, self.is_slow) = (0, false);
        }
        is_idle
    }

    /// Once for each window's worth of blocks: doubles if the window alone was the limit, and
    /// moves towards the size for a slow reader if the reader was.
    fn resize(&mut self, pages: Occupancy, bounds: Bounds) {
        if self.size == 0 || self.round.blocks < self.size {
            return;
        }
        let taken = pages.held.saturating_sub(pages.credit).saturating_sub(pages.unread);
        let is_draining = taken <= self.size / 2;
        let round = std::mem::take(&mut self.round);
        if round.sender_waited && round.reader_waited && is_draining {
            self.size = (self.size * 2).min(bounds.largest);
        } else if !round.reader_waited && self.size >= bounds.first {
            self.size = (self.size - self.size / 4).max(bounds.for_slow_reader());
        }
    }

    /// How much of a window of `size` must be free before it is renewed.
    fn step(&self, size: u32) -> u32 {
        match self.is_slow {
            true => {
                // What is left lasts its reader a tick, unless that would be over a ninth.
                let left = self.size.div_ceil(self.unread_ticks.max(9).into());
                size.saturating_sub(left).max(1)
            }
            false => (size / 2).clamp(1, LARGEST_STEP),
        }
    }

    /// Whether both ends are waiting for credit, so that even one page is worth granting.
    fn is_stuck(&self, pages: Occupancy) -> bool {
        self.wanted > 0 && pages.credit == 0 && pages.unread == 0
    }
}
