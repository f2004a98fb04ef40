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

use super::lane::{CALM_FOR, Lane, Sample, WIDE};
use super::pause::Rest;
use super::{Direction, PaceReport};

/// Paths whose round trips differ much do not share a window. Each of these begins another class.
const DISTANCES: [f64; 3] = [0.003, 0.012, 0.048];

/// The seconds in which the whole line should have its turns.
const LONGEST_ROUND: f64 = 0.5;

/// A longer stall of this process counts as one of so many seconds.
const LONGEST_STALL: f64 = 0.02;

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
    /// The same of when its clients last took turns in a wide window.
    wide_at: AtomicU64,
    /// The bits of the seconds for which bytes usually wait in the kernel to be read.
    lateness: AtomicU64,
}

impl Crowds {
    pub(super) fn on_delayed(&self, now: f64) {
        self.0.delayed_at.store(now.to_bits(), Relaxed);
    }

    pub(super) fn delayed_at(&self) -> f64 {
        f64::from_bits(self.0.delayed_at.load(Relaxed))
    }

    pub(super) fn on_wide(&self, now: f64) {
        self.0.wide_at.store(now.to_bits(), Relaxed);
    }

    /// Whether it holds its clients to a wide window. That bounds what it asks of other servers, whose bursts such a
    /// path can take. To hold those too would only cut requests into more packets.
    pub(super) fn holds_clients_loosely(&self, now: f64) -> bool {
        now - f64::from_bits(self.0.wide_at.load(Relaxed)) < 1.0
    }

    pub(super) fn on_late(&self, seconds: f64) {
        let usual = self.lateness();
        let usual = usual + (seconds.min(LONGEST_STALL) - usual) / 1024.0;
        self.0.lateness.store(usual.to_bits(), Relaxed);
    }

    pub(super) fn lateness(&self) -> f64 {
        f64::from_bits(self.0.lateness.load(Relaxed))
    }

    /// The figures of one direction's crowds, from the nearest to the farthest.
    pub fn report(&self, direction: Direction, now: f64) -> [PaceReport; DISTANCES.len() + 1] {
        std::array::from_fn(|class| {
            let Crowd { lane, blocks, wait, .. } = &*self.lock(direction, class);
            let Rest { standing, noise } = lane.pause.rest;
            let figures = [lane.window, lane.level, lane.aim, standing + noise, *wait];
            let is_live = now - lane.sampled_at < 1.0 + lane.round;
            let [window, delay, allowed, foreign, wait] = if is_live { figures } else { [0.0; 5] };
            let distance = class.checked_sub(1).map_or(0.0, |it| DISTANCES[it]);
            PaceReport { distance, blocks: *blocks, window, delay, allowed, foreign, wait }
        })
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

#[derive(Debug, Default)]
pub(super) struct Crowd {
    pub(super) lane: Lane,
    /// All that it has given turns for.
    pub(super) blocks: u64,
    lines: VecDeque<VecDeque<Arc<Ticket>>>,
    /// The usual wait for a turn.
    pub(super) wait: f64,
    /// When a connection last came with a queue that it had found by itself.
    alarmed_at: f64,
    /// How many samples of a long queue free connections have had, and since when.
    witnesses: (u32, f64),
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

    /// Whether a connection with this round `trip` cannot be behind its queue.
    pub(super) fn is_far_above(&self, trip: f64, now: f64) -> bool {
        self.is_pressed(now) && self.lane.level > 8.0 * trip
    }

    /// Makes room for a connection that begins with such a `lane`.
    pub(super) fn admit(&mut self, mut lane: Lane, has_found_queue: bool, now: f64) {
        if !self.is_pressed(now) && now - self.lane.sampled_at > 1.0 {
            lane.flight = self.lane.flight;
            self.lane = lane;
        } else {
            self.lane.window += lane.window - 2.0;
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

    /// Whether it has room for so many `blocks`, for a round trip that timers can measure, and its line moves quickly.
    pub(super) fn is_wider_than(&self, blocks: f64) -> bool {
        self.lane.window > blocks && self.lane.round > 0.004 && self.wait < LONGEST_ROUND / 2.0
    }

    /// Turns are shorter while the line is long, so that everybody has one in good time.
    pub(super) fn turn(&self, least: u32) -> u32 {
        let waiting: usize = self.lines.iter().map(VecDeque::len).sum();
        let fair = LONGEST_ROUND * self.lane.window / self.lane.round / (waiting + 1) as f64;
        self.lane.turn(least).min(fair as u32).max(1)
    }

    /// Gives leave for up to `wanted` blocks at once, or else a place in the line.
    pub(super) fn ask(
        &mut self,
        (tenant, wanted, least): (u64, u32, u32),
        waker: &Waker,
        now: f64,
    ) -> Result<u32, Arc<Ticket>> {
        let turn = self.turn(least);
        let given =
            wanted.min(self.lane.room(turn.min(wanted), now)).min(turn.max(WIDE as u32 / 4));
        if self.lines.is_empty() && given > 0 {
            self.lane.flight += given;
            return Ok(given);
        }
        self.lane.limited_at = now;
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
    pub(super) fn withdraw(&mut self, ticket: &Arc<Ticket>, woken: &mut Vec<Waker>, now: f64) {
        if ticket.given() > 0 {
            return self.free(ticket.given(), woken, now);
        }
        self.lines.retain_mut(|line| {
            line.retain(|it| !Arc::ptr_eq(it, ticket));
            !line.is_empty()
        });
    }

    /// A queue that only some members meet is not the crowd's, so it goes by the least of its last delays.
    pub(super) fn adjust(&mut self, sample: Sample, now: f64) {
        if !self.lines.is_empty() {
            self.lane.limited_at = now;
        }
        self.lane.adjust(sample, 3, None, now);
    }

    pub(super) fn first_in_line(&self) -> Option<Waker> {
        self.lines.front().map(|line| line[0].waker.clone())
    }

    /// So many blocks count no more. Those whose turn that brings are added to `woken`.
    pub(super) fn free(&mut self, blocks: u32, woken: &mut Vec<Waker>, now: f64) {
        self.lane.flight -= blocks;
        while let Some(turn) = self.lines.front().map(|line| self.turn(line[0].least))
            && let room @ 1.. = self.lane.room(turn, now)
            && let Some(mut line) = self.lines.pop_front()
            && let Some(ticket) = line.pop_front()
        {
            let given = ticket.wanted.min(turn).min(room);
            self.lane.flight += given;
            ticket.given.store(given, Relaxed);
            woken.push(ticket.waker.clone());
            self.lines.extend((!line.is_empty()).then_some(line));
        }
    }
}
