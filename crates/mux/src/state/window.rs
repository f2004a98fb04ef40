//! How much credit a stream's sender gets.
//!
//! A window covers three kinds of page: credit that the peer has not spent, blocks waiting to be
//! read, and blocks that the application has read and still holds. Credit is renewed as pages
//! are freed, so a window fills up, and the sender stops, wherever downstream the delay is.

use std::collections::VecDeque;

use crate::budget::{Account, Block, Buffer, Lease};

/// Credit is renewed in steps of half a window, but of no more than this, so that a long round
/// trip does not need twice the memory.
const LARGEST_STEP: u32 = 32;

/// The largest stripe, in blocks.
const LONGEST_BURST: u32 = 96;

/// A reader is slow once it has taken so many sweeps over one step. The first may come at once.
const SLOW_AFTER_SWEEPS: u8 = 2;

/// The sizes between which a connection's windows move.
#[derive(Clone, Copy, Debug)]
pub(super) struct Bounds {
    pub(super) first: u32,
    pub(super) largest: u32,
    /// The most that a slow stream moves in one step. Each step costs a round trip, and for a download
    /// a read from storage, which is as much as 150 KiB of its bytes.
    pub(super) burst: u32,
    /// Whether a slow reader is given bursts. It is for a server's peer to gather its own.
    pub(super) reads_in_bursts: bool,
}

impl Bounds {
    fn within(self, limit: u32) -> Self {
        let [first, largest, burst] = [self.first, self.largest, self.burst].map(|n| n.min(limit));
        Self { first, largest, burst, ..self }
    }

    /// The size for a window whose reader is what holds it up.
    fn for_slow_reader(self) -> u32 {
        if self.reads_in_bursts { self.burst } else { self.first }
    }
}

/// The receiving half of a stream.
#[derive(Debug)]
pub(super) struct Window {
    /// One page for each block that the peer may still send.
    credit: Lease,
    pub(super) unread: VecDeque<Block>,
    /// False once the body has ended, and for credit that the application supplied.
    renews: bool,
    /// Its credit is not taken back for lying idle.
    is_kept: bool,
    /// Zero until the peer asks, and again after a take-back.
    size: u32,
    /// The application's own bound on `size`.
    limit: u32,
    /// Blocks that the peer has asked for since the last grant.
    pub(super) wanted: u32,
    /// What has happened since `size` last had a chance to change.
    round: Round,
    idle: Idle,
    /// For how many sweeps running there have been blocks to read, with no need for more credit.
    unhurried_sweeps: u8,
    /// The reader is slow, so the window is renewed only when it is nearly empty.
    is_slow: bool,
}

#[derive(Debug, Default)]
struct Round {
    blocks: u32,
    sender_waited: bool,
    reader_waited: bool,
}

/// Notices credit that is mostly not being used.
#[derive(Debug, Default)]
pub(super) struct Idle {
    pub(super) spent_since_sweep: u32,
    sweeps: u8,
}

impl Idle {
    /// Says for how many sweeps running, this one included, `credit` has been far more than enough.
    pub(super) fn sweep(&mut self, credit: u32) -> u8 {
        let spent = std::mem::take(&mut self.spent_since_sweep);
        self.sweeps =
            if credit > spent.saturating_mul(8) { self.sweeps.saturating_add(1) } else { 0 };
        self.sweeps
    }
}

impl Window {
    /// A window of `size` that follows demand, of which `credit` has been granted.
    pub(super) fn following(credit: Lease, size: u32) -> Self {
        let (unread, round, idle, unhurried_sweeps, is_slow) = Default::default();
        let (renews, is_kept, limit, wanted) = (true, false, u32::MAX, 0);
        Self {
            credit,
            unread,
            renews,
            is_kept,
            size,
            limit,
            wanted,
            round,
            idle,
            unhurried_sweeps,
            is_slow,
        }
    }

    /// Never larger than `limit`. At zero, every block is asked for by a reader that is waiting.
    pub(super) fn limited(self, limit: u32) -> Self {
        Self { size: self.size.min(limit), limit, ..self }
    }

    /// Exactly this credit, and no more.
    pub(super) fn fixed(credit: Lease) -> Self {
        Self { renews: false, ..Self::following(credit, 0) }
    }

    /// Opens it to `size` without being asked, and keeps it open however little it is used.
    pub(super) fn keep_open(&mut self, size: u32) {
        (self.size, self.is_kept) = (self.size.max(size), true);
    }

    pub(super) fn account(&self) -> &Account {
        self.credit.account()
    }

    /// Takes later credit from another account, unless this one has given some.
    pub(super) fn move_to(&mut self, account: &Account) {
        if self.account().held() == 0 {
            self.credit = account.empty_lease();
        }
    }

    /// Gives a block that has arrived the page that was set aside for it.
    pub(super) fn receive(&mut self, buffer: Buffer, checksum: u32) {
        let page = self.credit.cover(buffer).expect("the ledger admits only blocks with credit");
        self.unread.push_back(page.into_block(checksum));
        self.round.blocks = self.round.blocks.saturating_add(1);
        self.idle.spent_since_sweep = self.idle.spent_since_sweep.saturating_add(1);
    }

    pub(super) fn sender_waits(&mut self, blocks: u32, answered: bool, bounds: Bounds) {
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

    pub(super) fn reader_waits(&mut self) {
        // Everyone waits for the first block; that says nothing about the window.
        self.round.reader_waited |= self.round.blocks > 0;
        (self.unhurried_sweeps, self.is_slow) = (0, false);
    }

    /// Takes what credit is due from the surplus, and returns how much that was.
    pub(super) fn renew(&mut self, bounds: Bounds) -> u32 {
        if !self.renews {
            return 0;
        }
        let bounds = bounds.within(self.limit);
        self.is_slow |= bounds.reads_in_bursts && self.unhurried_sweeps >= SLOW_AFTER_SWEEPS;
        match self.is_slow {
            true => (self.size, self.round) = (bounds.burst, Round::default()),
            false => self.resize(bounds),
        }
        if self.credit.pages() == 0 {
            // The peer asks once for each grant, so a request made before a take-back still stands,
            // whether the credit came back or was spent in the meantime.
            self.size = self.size.max(self.wanted.min(bounds.first));
        }
        let room = self.size.saturating_sub(self.account().held());
        if room == 0 || (room < self.step(self.size) && !self.is_stuck()) {
            return 0;
        }
        self.account().try_lease(room).map_or(0, |lease| self.add(lease))
    }

    pub(super) fn add(&mut self, lease: Lease) -> u32 {
        let pages = lease.pages();
        self.credit.merge(lease);
        (self.wanted, self.unhurried_sweeps) = (0, 0);
        pages
    }

    /// Once for each window's worth of blocks: doubles if the window alone was the limit, and
    /// moves towards the size for a slow reader if the reader was.
    fn resize(&mut self, bounds: Bounds) {
        if self.size == 0 || self.round.blocks < self.size {
            return;
        }
        let in_use = self.account().held().saturating_sub(self.credit.pages());
        let draining = in_use.saturating_sub(self.unread.len() as u32) <= self.size / 2;
        let round = std::mem::take(&mut self.round);
        if round.sender_waited && round.reader_waited && draining {
            self.size = (self.size * 2).min(bounds.largest);
        } else if !round.reader_waited && self.size >= bounds.first {
            self.size = (self.size - self.size / 4).max(bounds.for_slow_reader());
        }
    }

    /// When the account holds fewer pages than this, it is worth renewing.
    pub(super) fn alarm(&self) -> Option<u32> {
        let held = self.account().held();
        let step = if self.is_stuck() { 1 } else { self.step(held) };
        (self.renews && (self.size > 0 || self.limit == 0) && held > 0).then(|| held + 1 - step)
    }

    /// How much of a window of `size` must be free before it is renewed.
    fn step(&self, size: u32) -> u32 {
        match self.is_slow {
            true => size.saturating_sub(self.size.div_ceil(9)).max(1),
            false => (size / 2).clamp(1, LARGEST_STEP),
        }
    }

    /// Whether both ends are waiting for credit, so that even one page is worth granting.
    fn is_stuck(&self) -> bool {
        self.wanted > 0 && self.credit.pages() == 0 && self.unread.is_empty()
    }

    /// Whether the stream cannot move without a page from the reserve.
    pub(super) fn is_starving(&self) -> bool {
        self.renews && self.wanted > 0 && self.account().held() == 0
    }

    /// Returns whether to take the credit back, after it has been idle for `idle_sweeps_allowed` sweeps.
    pub(super) fn sweep(&mut self, idle_sweeps_allowed: u8) -> bool {
        if !self.unread.is_empty() {
            self.unhurried_sweeps = self.unhurried_sweeps.saturating_add(1);
        } else if self.idle.spent_since_sweep == 0 {
            // A stream that was fast once does not keep the room that it needed then.
            self.unread = VecDeque::new();
        }
        let idle = self.renews
            && !self.is_kept
            && self.idle.sweep(self.credit.pages()) >= idle_sweeps_allowed;
        if idle {
            (self.size, self.idle, self.round) = Default::default();
            (self.unhurried_sweeps, self.is_slow) = (0, false);
        }
        idle
    }

    /// Frees the pages behind credit that the peer has given back.
    pub(super) fn forfeit(&mut self, blocks: u32) {
        drop(self.credit.split(blocks));
    }

    /// No more blocks will come.
    pub(super) fn close(&mut self) {
        self.renews = false;
        drop(self.credit.split(u32::MAX));
    }
}
