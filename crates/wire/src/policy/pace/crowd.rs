//! The windows that a process's connections share.
//!
//! Connections that meet the same queue could each have a window of their own. But each would have to be
//! at least one block, and thousands of those fill any link. Even a few, each going when it likes, make a
//! queue by chance. So they take turns in one window: tenants in a ring, and each tenant's in order.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;

use super::lane::{CALM_FOR, Lane, Sample, WIDE, target};
use super::reserve::Reserve;
use super::{Direction, PaceReport};

/// Paths whose round trips differ much do not share a window. Each of these begins another class.
const DISTANCES: [f64; 3] = [0.003, 0.012, 0.048];

/// How many of its own blocks a crowd keeps in the queue at least. Fewer leave the link idle more often.
const OWN_BLOCKS: f64 = 0.5;

/// So many samples of a long queue, from any connections, within so long, show that it stands.
const WITNESSES: (u32, f64) = (8, 0.2);

/// All of one process's shared windows.
#[derive(Clone, Debug, Default)]
pub struct Crowds(Arc<Process>);

#[derive(Debug, Default)]
struct Process {
    crowds: [[Mutex<Crowd>; DISTANCES.len() + 1]; 2],
    /// The bits of the time at which bulk last moved that had had to wait.
    delayed_at: AtomicU64,
}

impl Crowds {
    pub(super) fn on_delayed(&self, now: f64) {
        self.0.delayed_at.store(now.to_bits(), Relaxed);
    }

    pub(super) fn delayed_at(&self) -> f64 {
        f64::from_bits(self.0.delayed_at.load(Relaxed))
    }

    /// The figures of one direction.
    pub fn report(&self, direction: Direction, now: f64) -> PaceReport {
        let mut report = PaceReport::default();
        for class in 0..=DISTANCES.len() {
            let Crowd { lane, blocks, .. } = &*self.lock(direction, class);
            report.blocks += blocks;
            if now - lane.sampled_at < 1.0 + lane.round && lane.window > report.window {
                (report.window, report.reserve) = (lane.window, lane.reserve.blocks);
                (report.delay, report.foreign) = (lane.level, lane.foreign.max(lane.reserve.floor));
            }
        }
        report
    }

    pub(super) fn class_of(base: f64) -> usize {
        DISTANCES.partition_point(|it| *it <= base)
    }

    pub(super) fn lock(&self, direction: Direction, class: usize) -> MutexGuard<'_, Crowd> {
        self.0.crowds[direction as usize][class].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// A connection's place in the line. Each has one at most.
#[derive(Debug)]
pub(super) struct Ticket {
    tenant: u64,
    wanted: u32,
    least: u32,
    /// Zero until its turn has come. The crowd's lock guards it.
    given: AtomicU32,
    waker: Waker,
}

impl Ticket {
    pub(super) fn given(&self) -> u32 {
        self.given.load(Relaxed)
    }
}

#[derive(Debug)]
pub(super) struct Crowd {
    pub(super) lane: Lane,
    /// All that it has given turns for.
    blocks: u64,
    lines: VecDeque<VecDeque<Arc<Ticket>>>,
    /// The usual wait for a turn.
    pub(super) wait: f64,
    /// When a connection last came with a queue that it had found by itself.
    alarmed_at: f64,
    /// How many samples of a long queue free connections have had, and since when.
    witnesses: (u32, f64),
    /// When the next turn may begin, so that a wide window's do not come in clumps.
    next_at: f64,
}

impl Default for Crowd {
    fn default() -> Self {
        Self {
            lane: Lane::new(0.0, 0.001, Reserve::new(OWN_BLOCKS), 0.0),
            blocks: 0,
            lines: VecDeque::new(),
            wait: 0.0,
            alarmed_at: 0.0,
            witnesses: (0, 0.0),
            next_at: 0.0,
        }
    }
}

impl Crowd {
    /// Whether its members have met a queue lately.
    pub(super) fn is_pressed(&self, now: f64) -> bool {
        now - self.lane.queued_at < 1.0 + self.lane.level || now - self.alarmed_at < 0.2
    }

    /// The same of a longer time, by which a connection goes that knows nothing of its own path.
    pub(super) fn was_pressed(&self, now: f64) -> bool {
        self.is_pressed(now) || now - self.lane.queued_at < CALM_FOR
    }

    /// A free connection has met a long queue once. Returns whether others have too.
    pub(super) fn confirms_queue(&mut self, now: f64) -> bool {
        let (count, since) = self.witnesses;
        self.witnesses = if now - since < WITNESSES.1 { (count + 1, since) } else { (1, now) };
        self.is_pressed(now) || self.witnesses.0 >= WITNESSES.0
    }

    /// Makes room for a connection that has been moving a `window` in each `round`.
    pub(super) fn admit(&mut self, window: f64, round: f64, has_found_queue: bool, now: f64) {
        if !self.is_pressed(now) && now - self.lane.sampled_at > 1.0 {
            let Lane { flight, reserve, .. } = self.lane;
            self.lane = Lane::new(window, round, reserve, now);
            self.lane.flight = flight;
        } else {
            self.lane.window += (window - 2.0).max(0.0);
        }
        if has_found_queue {
            self.alarmed_at = now;
        }
    }

    /// For how long a block may count here. After that its peer is slow, which must not hold up the others.
    pub(super) fn patience(&self, base: f64) -> f64 {
        let network = base + self.lane.level.min(1.0);
        (3.0 * self.lane.round).clamp(2.0 * network, 2.0 * network + 0.02) + 0.002
    }

    /// When a turn of so many blocks that has been given may begin.
    pub(super) fn book(&mut self, blocks: u32, now: f64) -> f64 {
        self.blocks += u64::from(blocks);
        // Timers are up to a millisecond late, which is made up for.
        let start = self.next_at.clamp(now - 0.001, now + self.lane.round);
        self.next_at = start + f64::from(blocks) * self.spacing();
        if start > now {
            self.lane.on_limited(now);
        }
        start - 0.001
    }

    fn spacing(&self) -> f64 {
        if self.lane.window > WIDE { 0.9 * self.lane.round / self.lane.window } else { 0.0 }
    }

    /// No more than its window lets go in 2 ms, unless that is under the `least` that is worth a turn.
    fn turn(&self, least: u32) -> u32 {
        self.lane.turn(least).min(((0.002 / self.spacing()) as u32).max(least))
    }

    /// Gives leave for up to `wanted` blocks at once, or else a place in the line.
    pub(super) fn ask(
        &mut self,
        (tenant, wanted, least): (u64, u32, u32),
        waker: &Waker,
        now: f64,
    ) -> Result<u32, Arc<Ticket>> {
        if self.lines.is_empty() && self.lane.has_room_for(self.turn(least).min(wanted)) {
            let given = wanted.min(self.lane.room()).min(self.turn(least).max(WIDE as u32 / 4));
            self.lane.flight += given;
            return Ok(given);
        }
        self.lane.on_limited(now);
        let ticket = Arc::new(Ticket {
            tenant,
            wanted,
            least,
            given: AtomicU32::new(0),
            waker: waker.clone(),
        });
        match self.lines.iter_mut().find(|line| line[0].tenant == tenant) {
            Some(line) => line.push_back(ticket.clone()),
            None => self.lines.push_back([ticket.clone()].into()),
        }
        Err(ticket)
    }

    /// Gives up a place, or the leave that it has brought.
    pub(super) fn withdraw(&mut self, ticket: &Arc<Ticket>, woken: &mut Vec<Waker>) {
        if ticket.given() > 0 {
            return self.free(ticket.given(), woken);
        }
        self.lines.retain_mut(|line| {
            line.retain(|it| !Arc::ptr_eq(it, ticket));
            !line.is_empty()
        });
    }

    /// A queue that only some members meet is not the crowd's, so it goes by the least of its last delays.
    pub(super) fn adjust(&mut self, sample: Sample, now: f64) {
        if !self.lines.is_empty() {
            self.lane.on_limited(now);
        }
        self.lane.adjust(sample, 3, 0.0, now);
    }

    /// The delay that its members usually meet, unless that is too short to tell anything by.
    pub(super) fn telling_level(&self, base: f64) -> Option<f64> {
        Some(self.lane.level).filter(|it| *it > target(base) / 2.0)
    }

    /// So many blocks count no more. Those whose turn that brings are added to `woken`.
    pub(super) fn free(&mut self, blocks: u32, woken: &mut Vec<Waker>) {
        self.lane.flight -= blocks;
        while let Some(turn) = self.lines.front().map(|line| self.turn(line[0].least))
            && self.lane.has_room_for(turn)
            && let Some(mut line) = self.lines.pop_front()
            && let Some(ticket) = line.pop_front()
        {
            let given = ticket.wanted.min(turn).min(self.lane.room());
            self.lane.flight += given;
            ticket.given.store(given, Relaxed);
            woken.push(ticket.waker.clone());
            self.lines.extend((!line.is_empty()).then_some(line));
        }
    }
}
