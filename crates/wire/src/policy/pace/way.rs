//! One direction of a connection, while its bulk is paced.

use std::collections::VecDeque;
use std::mem;
use std::sync::{Arc, MutexGuard};
use std::task::Waker;

use super::crowd::{Crowd, Crowds, Ticket};
use super::lane::{CALM_FOR, FOR_LATENESS, Lane, Sample, WIDE, target};
use super::{Direction, Mark};

/// After so long in the crowd's line, one block goes without a turn.
const LONGEST_WAIT: f64 = 2.0;

/// A queue of its own looks like the crowd's, until it is held back. So one that has left stays away this long.
const APART_FOR: f64 = 1.0;

/// Before it waits behind a queue of over the first, it pings, unless it has had a sample within the second.
const DOUBT: (f64, f64) = (0.005, 0.2);

/// In a crowd with room for many turns, a delay that is no older than this does in place of a ping's.
const INFORMED_FOR: f64 = 0.05;

/// What a [`Way`] needs of its connection.
pub(super) struct Setting<'a> {
    pub(super) crowds: &'a Crowds,
    pub(super) tenant: u64,
    pub(super) base: f64,
    /// The fewest blocks that are worth a turn.
    pub(super) least_turn: u32,
    pub(super) is_lossy: bool,
    pub(super) late: Option<f64>,
    pub(super) is_dialled: bool,
    pub(super) has_times: bool,
    pub(super) pinged_at: f64,
    pub(super) wants_ping: &'a mut bool,
    pub(super) woken: &'a mut Vec<Waker>,
    pub(super) now: f64,
}

impl Setting<'_> {
    pub(super) fn is_exempt(&self) -> bool {
        self.is_dialled && self.crowds.holds_clients_loosely(self.now)
    }
}

/// Blocks that went, or were given credit, together.
#[derive(Debug)]
struct Flight {
    /// What will show that they have arrived. With none, they count for a round trip.
    mark: Option<Mark>,
    /// How many have yet to arrive, and how many of those count in the crowd's window.
    blocks: u32,
    shared: u32,
    at: f64,
}

#[derive(Debug, Default)]
pub(super) struct Way {
    direction: Direction,
    pub(super) class: usize,
    pub(super) lane: Lane,
    /// The latest that has been measured, and when. Until there is one, it only follows the crowd.
    delay: Option<(f64, f64)>,
    /// Whether it meets the crowd's queue, and so takes turns in its window.
    is_member: bool,
    /// The part of the crowd's delay that it usually meets, and when that was last found to be too little.
    likeness: f64,
    left_at: f64,
    /// The crowd's [`Lane::queued_at`] and [`Crowd::patience`].
    pressed_at: f64,
    patience: f64,
    is_crowd_wide: bool,
    pub(super) ticket: Option<(Arc<Ticket>, f64)>,
    /// The latest wait for a turn that it knows of, and when it learnt that.
    waited: (f64, f64),
    /// How many blocks may go, how many of those count in the crowd's window, and from when.
    leave: (u32, u32),
    leave_at: Option<f64>,
    flights: VecDeque<Flight>,
    /// In a pause: when to ping, or else to go on.
    pause_due: Option<f64>,
    /// It has waited for [`LONGEST_WAIT`].
    is_overdue: bool,
}

impl Way {
    /// For a connection that has been moving so many blocks a second, and may have found a queue by itself.
    pub(super) fn new(direction: Direction, rate: f64, delay: Option<f64>, at: &Setting) -> Self {
        let (class, path) = (Crowds::class_of(at.base), [at.base, delay.unwrap_or(0.0)]);
        let mut crowd = at.crowds.lock(direction, class);
        let rest = crowd.lane.pause.rest;
        let mut lane = Lane::new(rate, path, rest, at.now);
        let is_member = delay.is_none_or(|it| !crowd.is_far_above(at.base + it, at.now));
        if delay.is_none() {
            lane.round = crowd.lane.round;
        }
        if is_member {
            crowd.admit(Lane::new(rate, path, rest, at.now), delay.is_some(), at.now);
        }
        if delay.is_some() {
            // If it meets no more of that queue soon, it was a passing one.
            lane.queued_at = at.now - CALM_FOR + 0.2 + 10.0 * lane.round;
        }
        Self {
            direction,
            class,
            lane,
            delay: delay.map(|it| (it, at.now)),
            is_member,
            likeness: f64::from(u8::from(is_member)),
            pressed_at: if delay.is_some() { crowd.lane.queued_at } else { at.now },
            patience: crowd.patience(at.base),
            ..Self::default()
        }
    }

    fn crowd<'a>(&self, at: &Setting<'a>) -> MutexGuard<'a, Crowd> {
        at.crowds.lock(self.direction, self.class)
    }

    /// Takes a new delay, which shows whether it meets the crowd's queue. A transit also counts a wait in the sender's
    /// kernel, and may be a lie. So it is bounded by TCP's figure, which is an average of eight and lags
    /// where few blocks go.
    pub(super) fn on_delay(&mut self, delay: f64, by_kernel: f64, at: &mut Setting) {
        let is_seldom = at.now - self.lane.sampled_at > 0.1;
        let delay = delay.min(by_kernel * if is_seldom { 8.0 } else { 2.0 });
        self.delay = Some((delay, at.now));
        if self.flights.is_empty() && delay > DOUBT.0 {
            // What went before the queue was found still fills it.
            self.lane.queued_at = at.now;
        }
        let mut crowd = self.crowd(at);
        let level = crowd.lane.level;
        if level > DOUBT.0 && crowd.is_far_above(at.base + delay.max(by_kernel), at.now) {
            self.likeness = 0.0;
        }
        if self.is_member && self.likeness < 0.25 {
            (self.is_member, self.left_at) = (false, at.now);
            self.ticket.take().inspect(|it| crowd.withdraw(&it.0, at.woken, at.now));
        }
        self.is_member |= self.likeness > 0.5 && at.now - self.left_at > APART_FOR;
    }

    /// A ping that was `sent` then has been answered, and has given its delay.
    pub(super) fn on_pong(&mut self, sent: f64, at: &Setting) {
        let Some((delay, _)) = self.delay else { return };
        if self.lane.pause.times(sent) {
            let noise = self.lane.pause.on_ping(delay, self.lane.least, None);
            if self.is_member {
                let lane = &mut self.crowd(at).lane;
                lane.pause.on_ping(delay, lane.least, Some(noise));
            }
        }
    }

    /// Whether a turn that goes now needs no ping, since the peer's own writes show the delay often enough.
    pub(super) fn is_informed(&self, now: f64) -> bool {
        self.is_member
            && self.is_crowd_wide
            && self.delay.is_some_and(|it| now - it.1 < INFORMED_FOR)
    }

    /// How many blocks may go now. If none, `waker` is woken for its turn, or [`due`](Self::due) says when.
    pub(super) fn ask(&mut self, waker: &Waker, at: &mut Setting) -> u32 {
        if let Some((ticket, since)) = self.ticket.take_if(|it| it.0.given() > 0) {
            self.take_turn((ticket.given(), since), &mut self.crowd(at), at);
        }
        self.stop_waiting_if_overdue(at);
        self.leave.0 += u32::from(mem::take(&mut self.is_overdue));
        if self.ticket.is_none() && self.leave.0 == 0 {
            self.ask_afresh(waker, at);
        }
        self.leave_at.take_if(|it| *it <= at.now);
        if self.leave_at.is_none() && self.leave.0 > 0 {
            return self.leave.0;
        }
        self.keep_pause(at);
        0
    }

    fn ask_afresh(&mut self, waker: &Waker, at: &mut Setting) {
        // Each turn costs a write and a wake-up at both ends, however few its blocks.
        let room = self.lane.room(self.lane.turn(at.least_turn), at.now);
        let room = room.min(self.lane.burst().max(at.least_turn));
        if room == 0 {
            self.lane.limited_at = at.now;
        } else if self.is_member {
            let mut crowd = self.crowd(at);
            match crowd.ask((at.tenant, room, at.least_turn), waker, at.now) {
                Ok(given) => self.take_turn((given, at.now), &mut crowd, at),
                Err(ticket) => {
                    (self.ticket, self.waited) = (Some((ticket, at.now)), (crowd.wait, at.now));
                    let is_stale = self.delay.is_none_or(|it| at.now - it.1 > DOUBT.1);
                    *at.wants_ping |= is_stale && crowd.lane.level > DOUBT.0;
                }
            }
        } else {
            (self.leave, self.leave_at) = ((room, 0), Some(self.lane.book(0, at.now)));
        }
    }

    fn take_turn(&mut self, (blocks, asked_at): (u32, f64), crowd: &mut Crowd, at: &Setting) {
        let now = at.now;
        if blocks < crowd.turn(at.least_turn).min(at.least_turn) {
            self.lane.limited_at = now;
        }
        crowd.wait += (now - asked_at - crowd.wait) / 8.0;
        crowd.blocks += u64::from(blocks);
        (self.waited, self.leave) = ((now - asked_at, now), (blocks, blocks));
        self.leave_at = Some(crowd.lane.book(blocks, now).max(self.lane.book(0, now)));
    }

    fn stop_waiting_if_overdue(&mut self, at: &mut Setting) {
        if let Some((ticket, _)) = self.ticket.take_if(|it| at.now >= it.1 + LONGEST_WAIT) {
            self.crowd(at).withdraw(&ticket, at.woken, at.now);
            (self.is_overdue, self.waited) = (true, (LONGEST_WAIT, at.now));
        }
    }

    /// Pings while bulk pauses, and sets the crowd going again afterwards.
    fn keep_pause(&mut self, at: &mut Setting) {
        let mut crowd = self.crowd(at);
        let lanes = [Some(&mut self.lane), self.is_member.then_some(&mut crowd.lane)];
        let next = |lane: &mut Lane| {
            lane.is_paused(at.now).then_some(())?;
            *at.wants_ping |= lane.pause.next(at.pinged_at) <= at.now;
            Some(lane.pause.next(if *at.wants_ping { at.now } else { at.pinged_at }))
        };
        let due = lanes.into_iter().flatten().filter_map(next).reduce(f64::min);
        if mem::replace(&mut self.pause_due, due).is_some() {
            crowd.free(0, at.woken, at.now);
        }
    }

    /// So many of the blocks that had leave have gone. The last has arrived once `mark` has been reached.
    pub(super) fn spend(&mut self, blocks: u32, mark: Option<Mark>, now: f64) {
        let shared = blocks.min(self.leave.1);
        self.leave = (self.leave.0 - blocks, self.leave.1 - shared);
        self.lane.flight += blocks;
        self.lane.book(blocks, now);
        if self.lane.room(1, now) == 0 {
            // A stream that has a whole window of credit does not ask for more.
            self.lane.limited_at = now;
        }
        self.flights.push_back(Flight { mark, blocks, shared, at: now });
    }

    /// Nothing more can go for now, so others may have what is left of its turn.
    pub(super) fn give_back(&mut self, at: &mut Setting) {
        self.leave_at = None;
        self.end_turn(at);
    }

    pub(super) fn end_turn(&mut self, at: &mut Setting) {
        self.leave_at.take_if(|it| *it <= at.now);
        if self.leave_at.is_some() {
            return;
        }
        let given = self.ticket.take_if(|it| it.0.given() > 0).map_or(0, |it| it.0.given());
        let unused = mem::take(&mut self.leave).1 + given;
        self.stop_waiting_if_overdue(at);
        if unused > 0 {
            self.crowd(at).free(unused, at.woken, at.now);
        }
    }

    /// Counts off the blocks that have arrived, and those that are overdue. `missing` says how many blocks
    /// before a mark have not.
    pub(super) fn settle(&mut self, missing: impl Fn(Mark) -> u64, at: &mut Setting) {
        let (mut arrived, mut freed, mut took) = (0, 0, 0.0);
        let lives = [false, true].map(|has_mark| self.life(has_mark, at.base));
        self.flights.retain_mut(|flight| {
            let (age, before) = (at.now - flight.at, flight.blocks);
            let is_old = age >= lives[usize::from(flight.mark.is_some())];
            let left = flight.mark.map_or(u64::from(!is_old) * u64::MAX, &missing);
            flight.blocks = left.min(before.into()) as u32;
            if flight.blocks < before {
                (arrived, took) = (arrived + before - flight.blocks, age);
            } else if is_old {
                flight.blocks = 0;
            }
            self.lane.flight -= before - flight.blocks;
            let kept = if age >= self.patience { 0 } else { flight.shared.min(flight.blocks) };
            freed += mem::replace(&mut flight.shared, kept) - kept;
            flight.blocks > 0
        });
        let has_changed = arrived > 0 || freed > 0;
        if has_changed {
            let mut crowd = self.crowd(at);
            at.late.filter(|_| arrived > 0 && !at.is_lossy).inspect(|it| at.crowds.on_late(*it));
            // Without times, a stall of the peer's cannot be told from the path's noise.
            let unseen = if at.has_times { 0.0 } else { self.lane.pause.rest.noise };
            let late = (at.crowds.lateness() - FOR_LATENESS.1).max(unseen);
            let sample = |delay| Sample {
                blocks: arrived,
                took,
                delay,
                base: at.base,
                late,
                is_lossy: at.is_lossy,
            };
            match self.delay {
                _ if arrived == 0 => {}
                Some((delay, _)) => self.adjust(sample(delay), &mut crowd, at.now),
                None => (self.lane.window, self.lane.round) = (crowd.lane.window, crowd.lane.round),
            }
            (self.patience, self.pressed_at) = (crowd.patience(at.base), crowd.lane.queued_at);
            self.is_crowd_wide = crowd.is_wider_than(128.0);
            let is_held = self.is_member && self.lane.level > 0.002;
            if is_held && crowd.is_wider_than(64.0) && self.class == 0 && !at.is_dialled {
                at.crowds.on_wide(at.now);
            }
            crowd.free(freed, at.woken, at.now);
        }
        if has_changed || self.ticket.is_some() || self.pause_due.is_some() {
            self.keep_pause(at);
        }
    }

    fn adjust(&mut self, sample: Sample, crowd: &mut Crowd, now: f64) {
        let shared = self.is_member.then(|| {
            crowd.adjust(Sample { took: sample.took.min(self.patience), ..sample }, now);
            crowd.lane.margin
        });
        let level = crowd.lane.level;
        if !crowd.is_pressed(now) && self.lane.queued_at > now - 0.1 {
            self.likeness = 1.0;
        } else if crowd.is_pressed(now) && level > target(sample.base) / 2.0 {
            self.likeness += ((sample.delay / level).min(2.0) - self.likeness) / 8.0;
        }
        let has_spikes = self.lane.window > WIDE || self.lane.aim > 0.001;
        self.lane.adjust(sample, if has_spikes { 3 } else { 1 }, shared, now);
    }

    /// How long its last turn was in coming, or its next will be.
    pub(super) fn turn_wait(&self, now: f64) -> f64 {
        let (wait, at) = self.waited;
        let so_far = self.ticket.as_ref().map_or(0.0, |it| now - it.1);
        so_far.max(if now - at < LONGEST_WAIT { wait } else { 0.0 }).min(LONGEST_WAIT)
    }

    /// When something changes by itself.
    pub(super) fn due(&self, base: f64) -> Option<f64> {
        let shared = self.flights.iter().find(|it| it.shared > 0).map(|it| it.at + self.patience);
        let own = self.flights.front().map(|it| it.at + self.life(it.mark.is_some(), base));
        let turn = self.ticket.as_ref().map(|it| it.1 + LONGEST_WAIT);
        let times = [shared, own, turn, self.leave_at, self.pause_due];
        times.into_iter().flatten().filter(|it| it.is_finite()).reduce(f64::min)
    }

    /// Whether there has been no reason to pace it for a while.
    pub(super) fn is_calm(&self, base: f64, now: f64) -> bool {
        let pressed_at =
            self.lane.queued_at.max(if self.is_member { self.pressed_at } else { 0.0 });
        let is_known = self.flights.is_empty() || self.lane.sampled_at == now;
        let is_clear = self.delay.is_none_or(|it| it.0 < target(base) || now - it.1 > CALM_FOR);
        now - pressed_at > CALM_FOR && self.ticket.is_none() && is_known && is_clear
    }

    /// Gives back all that it has of the crowd's.
    pub(super) fn end(mut self, at: &mut Setting) {
        let mut crowd = self.crowd(at);
        self.ticket.take().inspect(|it| crowd.withdraw(&it.0, at.woken, at.now));
        let held = self.leave.1 + self.flights.iter().map(|it| it.shared).sum::<u32>();
        crowd.free(held, at.woken, at.now);
        // Somebody else must now see the pause to its end.
        at.woken.extend(self.pause_due.and(crowd.first_in_line()));
    }

    /// For how long a block counts in its own window at most. A ping is always answered. Credit may never be spent.
    fn life(&self, has_mark: bool, base: f64) -> f64 {
        let delay = self.delay.map(|it| it.0);
        match self.direction {
            _ if !has_mark => delay.map_or(self.lane.round, |it| base + 2.0 * it).min(1.0),
            Direction::Out => f64::INFINITY,
            Direction::In => self.patience.max(4.0 * (base + delay.unwrap_or(0.0))),
        }
    }
}
