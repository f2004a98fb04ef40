//! One direction of a connection, while its bulk is paced.

use std::collections::VecDeque;
use std::mem;
use std::sync::Arc;
use std::task::Waker;

use super::crowd::{Crowd, Crowds, Ticket};
use super::lane::{CALM_FOR, Lane, Sample, WIDE, WIDEST, is_tunnel, target};
use super::reserve::{Reserve, Usual};
use super::{Direction, Mark};

/// After so long in the crowd's line, one block goes without a turn.
const LONGEST_WAIT: f64 = 2.0;

/// A queue of its own looks like the crowd's, until it is held back. So one that has left stays away this long.
const APART_FOR: f64 = 1.0;

/// How many of its own blocks a connection keeps in a queue at least. It is more than a crowd does, so that if the queue is the
/// crowd's, that window is the narrower.
const OWN_BLOCKS: f64 = 0.7;

/// A peer that sends no times may be busy, and that looks just like a queue. So its host is taken to be this slow
/// at least, and to stall as much as any.
const UNSEEN_HOST: f64 = 0.005;

/// What a [`Way`] needs of its connection.
pub(super) struct Setting<'a> {
    pub(super) crowds: &'a Crowds,
    pub(super) tenant: u64,
    pub(super) base: f64,
    /// The fewest blocks that are worth a turn.
    pub(super) least_turn: u32,
    pub(super) is_lossy: bool,
    pub(super) woken: &'a mut Vec<Waker>,
    pub(super) now: f64,
}

/// Blocks that went, or were given credit, together.
#[derive(Debug)]
struct Flight {
    end: End,
    /// How many have yet to arrive, and how many of those count in the crowd's window.
    blocks: u32,
    shared: u32,
    at: f64,
}

/// When blocks count as having arrived.
#[derive(Clone, Copy, Debug)]
enum End {
    Mark(Mark),
    Time(f64),
}

#[derive(Debug)]
pub(super) struct Way {
    direction: Direction,
    pub(super) class: usize,
    pub(super) lane: Lane,
    /// The latest that has been measured. Until there is one, it only follows the crowd.
    delay: Option<f64>,
    /// The same of both directions together, if the peer sends times.
    both: Option<f64>,
    usual: Usual,
    /// Whether it meets the crowd's queue, and so takes turns in its window.
    is_member: bool,
    /// When it was last found not to.
    left_at: f64,
    /// Until it first lets a block go: when it began, and how many have moved since.
    prelude: Option<(f64, u32)>,
    /// If it has met no queue by then, that which began it was a passing one.
    trial_ends_at: f64,
    /// The usual delay of this connection, and of the crowd at the same moments.
    levels: Option<(f64, f64)>,
    ticket: Option<(Arc<Ticket>, f64)>,
    /// The latest wait for a turn that it knows of, and when it learnt that.
    waited: (f64, f64),
    /// How many blocks may go now, and how many of those count in the crowd's window.
    leave: (u32, u32),
    flights: VecDeque<Flight>,
    /// See [`Crowd::patience`].
    patience: f64,
    /// No block goes before the first, and no turn is asked for before the second. So a wide window does not leave
    /// all at once.
    next_at: f64,
    rests_until: f64,
    is_early: bool,
    /// It has waited for [`LONGEST_WAIT`].
    is_overdue: bool,
}

impl Way {
    /// For a connection that has been moving `window` blocks in each round trip.
    pub(super) fn new(
        direction: Direction,
        window: f64,
        delay: Option<f64>,
        at: &Setting<'_>,
    ) -> Self {
        let (class, round) =
            (Crowds::class_of(at.base), (at.base + delay.unwrap_or(0.0)).max(1e-4));
        let mut crowd = at.crowds.lock(direction, class);
        crowd.admit(window, round, delay.is_some(), at.now);
        let mut lane = Lane::new(window, round, Reserve::new(OWN_BLOCKS), at.now);
        lane.queued_at = crowd.lane.queued_at;
        Self {
            direction,
            class,
            lane,
            delay,
            both: None,
            usual: Usual::default(),
            is_member: true,
            left_at: 0.0,
            prelude: Some((at.now, 0)).filter(|_| direction == Direction::In),
            trial_ends_at: at.now + 0.2 + 10.0 * round,
            levels: None,
            ticket: None,
            waited: (0.0, 0.0),
            leave: (0, 0),
            flights: VecDeque::new(),
            patience: crowd.patience(at.base),
            next_at: 0.0,
            rests_until: 0.0,
            is_early: false,
            is_overdue: false,
        }
    }

    /// A transit also counts a wait in the sender's kernel, as for a lost packet or a peer that does not read.
    /// TCP's round trip does not, and so bounds it. But that is an average, which lags when few blocks go, and
    /// on a short path so few never wait.
    pub(super) fn on_delay(&mut self, delay: f64, both: Option<f64>, by_kernel: f64) {
        self.both = both;
        self.delay = Some(match self.class {
            0 if self.lane.window <= WIDE => delay,
            0 => delay.min(2.0 * by_kernel),
            _ => delay.min(by_kernel),
        });
    }

    /// Credit that was given before may take seconds to be spent. That shows how wide a window the path takes.
    pub(super) fn on_moved(&mut self, blocks: u32, at: &Setting<'_>) {
        let Some((since, moved)) = &mut self.prelude else { return };
        *moved = moved.saturating_add(blocks);
        let round = at.base + target(at.base);
        if at.now - *since > 4.0 * round {
            let window = (f64::from(*moved) * round / (at.now - *since)).clamp(2.0, WIDEST);
            let lane = &mut at.crowds.lock(self.direction, self.class).lane;
            lane.window =
                (lane.window + window - mem::replace(&mut self.lane.window, window)).max(1.0);
        }
    }

    /// How many blocks may go now. If none, `waker` is woken for its turn, or [`due`](Self::due) says when.
    pub(super) fn ask(&mut self, waker: &Waker, at: &mut Setting<'_>) -> u32 {
        if let Some((ticket, since)) = self.ticket.take_if(|it| it.0.given() > 0) {
            self.take_turn(
                (ticket.given(), since),
                &mut at.crowds.lock(self.direction, self.class),
                at.now,
            );
        }
        self.stop_waiting_if_overdue(at);
        self.leave.0 += u32::from(mem::take(&mut self.is_overdue));
        if self.ticket.is_none() && self.leave.0 == 0 {
            self.ask_afresh(waker, at);
        }
        self.is_early = at.now < self.next_at && (self.is_early || self.leave.0 > 0);
        if self.is_early { 0 } else { self.leave.0 }
    }

    fn take_turn(&mut self, (blocks, asked_at): (u32, f64), crowd: &mut Crowd, now: f64) {
        crowd.wait += (now - asked_at - crowd.wait) / 8.0;
        self.waited = (now - asked_at, now);
        (self.leave, self.next_at) = ((blocks, blocks), self.next_at.max(crowd.book(blocks, now)));
    }

    fn stop_waiting_if_overdue(&mut self, at: &mut Setting<'_>) {
        if let Some((ticket, _)) = self.ticket.take_if(|it| at.now >= it.1 + LONGEST_WAIT) {
            at.crowds.lock(self.direction, self.class).withdraw(&ticket, at.woken);
            (self.is_overdue, self.waited) = (true, (LONGEST_WAIT, at.now));
        }
    }

    fn ask_afresh(&mut self, waker: &Waker, at: &Setting<'_>) {
        // Each turn costs a write and a wake-up at both ends, however few its blocks.
        let turn = self.lane.turn(at.least_turn);
        let room = if self.lane.has_room_for(turn) { self.lane.room() } else { 0 };
        self.next_at = self.next_at.max(self.rests_until);
        self.is_early = room > 0 && at.now < self.next_at;
        if room == 0 || self.is_early {
            return self.lane.on_limited(at.now);
        }
        let room = room.min(((0.002 / self.spacing()) as u32).max(at.least_turn));
        if self.is_member {
            let mut crowd = at.crowds.lock(self.direction, self.class);
            match crowd.ask((at.tenant, room, at.least_turn), waker, at.now) {
                Ok(given) => self.take_turn((given, at.now), &mut crowd, at.now),
                Err(ticket) => {
                    (self.ticket, self.waited) = (Some((ticket, at.now)), (crowd.wait, at.now))
                }
            }
        } else {
            self.leave = (room, 0);
        }
    }

    /// So many of those have gone. The last has arrived once `mark` has been reached.
    pub(super) fn spend(&mut self, blocks: u32, mark: Mark, now: f64) {
        self.launch(blocks, End::Mark(mark), now);
    }

    pub(super) fn spend_blindly(&mut self, blocks: u32, base: f64, now: f64) {
        let round = self.delay.map_or(self.lane.round, |delay| base + 2.0 * delay);
        self.launch(blocks, End::Time(now + round.min(1.0)), now);
    }

    fn launch(&mut self, blocks: u32, end: End, now: f64) {
        self.prelude = None;
        let shared = blocks.min(self.leave.1);
        self.leave = (self.leave.0 - blocks, self.leave.1 - shared);
        self.lane.flight += blocks;
        if self.lane.room() == 0 {
            // A stream that has a whole window of credit does not ask for more.
            self.lane.on_limited(now);
        }
        self.flights.push_back(Flight { end, blocks, shared, at: now });
        // Timers are up to a millisecond late, which is made up for.
        self.rests_until = self.rests_until.max(now - 0.002) + f64::from(blocks) * self.spacing();
    }

    /// Nothing more can go for now, so others may have what is left of its turn.
    pub(super) fn give_back(&mut self, at: &mut Setting<'_>) {
        self.is_early = false;
        self.end_turn(at);
    }

    pub(super) fn end_turn(&mut self, at: &mut Setting<'_>) {
        self.is_early &= at.now < self.next_at;
        if self.is_early {
            return;
        }
        let given = self.ticket.take_if(|it| it.0.given() > 0).map_or(0, |it| it.0.given());
        let unused = mem::take(&mut self.leave).1 + given;
        self.stop_waiting_if_overdue(at);
        if unused > 0 {
            at.crowds.lock(self.direction, self.class).free(unused, at.woken);
        }
    }

    /// Counts off the blocks that have arrived, and those that are overdue. `missing` says how many blocks
    /// before a mark have not.
    pub(super) fn settle(&mut self, missing: impl Fn(Mark) -> u64, at: &mut Setting<'_>) {
        let (mut arrived, mut freed, mut took) = (0, 0, 0.0);
        let own_patience = self.own_patience(at.base);
        self.flights.retain_mut(|flight| {
            let (age, before) = (at.now - flight.at, flight.blocks);
            flight.blocks = match flight.end {
                End::Mark(mark) => missing(mark).min(before.into()) as u32,
                End::Time(time) => before * u32::from(at.now < time),
            };
            if flight.blocks < before {
                (arrived, took) = (arrived + before - flight.blocks, age);
            } else if age >= own_patience {
                flight.blocks = 0;
            }
            self.lane.flight -= before - flight.blocks;
            let kept = if age >= self.patience { 0 } else { flight.shared.min(flight.blocks) };
            freed += mem::replace(&mut flight.shared, kept) - kept;
            flight.blocks > 0
        });
        if arrived == 0 && freed == 0 {
            return;
        }
        let mut crowd = at.crowds.lock(self.direction, self.class);
        match self.delay {
            _ if arrived == 0 => {}
            Some(delay) => {
                let (base, since) = (at.base, at.now - self.lane.sampled_at);
                let both = self.both.unwrap_or(2.0 * delay);
                let (usual, dip) = self.usual.compare([delay, both], since, self.lane.round);
                let (unqueued, hosts) = match self.both {
                    Some(_) => (took - delay, took - both - base),
                    None => ((took - delay).max(base + UNSEEN_HOST), f64::INFINITY),
                };
                // After a loss, it is TCP that keeps the peer waiting. More blocks would only lose more.
                let (blocks, hosts) = (arrived, if at.is_lossy { 0.0 } else { hosts });
                let sample = Sample { blocks, took, delay, base, unqueued, hosts, usual, dip };
                self.adjust(sample, &mut crowd, at.now);
            }
            None => {
                let Lane { window, round, queued_at, .. } = crowd.lane;
                (self.lane.window, self.lane.round, self.lane.queued_at) =
                    (window, round, queued_at);
                (self.patience, self.lane.sampled_at) = (crowd.patience(at.base), at.now);
            }
        }
        crowd.free(freed, at.woken);
    }

    fn adjust(&mut self, sample: Sample, crowd: &mut Crowd, now: f64) {
        let mut foreign = 0.0;
        if self.is_member {
            crowd.adjust(Sample { took: sample.took.min(self.patience), ..sample }, now);
            self.lane.queued_at = self.lane.queued_at.max(crowd.lane.queued_at);
            self.lane.reserve.follow(&crowd.lane.reserve);
            foreign = crowd.lane.foreign;
            if crowd.lane.is_paused() {
                self.lane.skip_pause(now);
            }
        }
        self.patience = crowd.patience(sample.base);
        let has_spikes = self.lane.window > WIDE || is_tunnel(sample.base);
        self.lane.adjust(sample, if has_spikes { 3 } else { 1 }, foreign, now);

        if let Some(level) = crowd.telling_level(sample.base).filter(|_| crowd.is_pressed(now)) {
            let (own, theirs) = self.levels.get_or_insert((level, level));
            *own += (sample.delay.min(4.0 * level) - *own) / 8.0;
            *theirs += (level - *theirs) / 8.0;
            if self.is_member && *own < *theirs / 4.0 {
                (self.is_member, self.left_at) = (false, now);
            }
            self.is_member |= *own > *theirs / 2.0 && now - self.left_at > APART_FOR;
        } else if !crowd.is_pressed(now) && self.lane.queued_at == now {
            (self.is_member, self.levels) = (true, None);
        }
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
        let own = self.flights.front().map(|it| match it.end {
            End::Mark(_) => it.at + self.own_patience(base),
            End::Time(time) => time,
        });
        let turn = self.ticket.as_ref().map(|it| it.1 + LONGEST_WAIT);
        let times = [shared, own, turn, self.is_early.then_some(self.next_at)];
        times.into_iter().flatten().filter(|it| it.is_finite()).reduce(f64::min)
    }

    /// Whether there has been no reason to pace it for a while.
    pub(super) fn is_calm(&self, base: f64, now: f64) -> bool {
        let is_known = self.flights.is_empty() || self.lane.sampled_at == now;
        now - self.lane.queued_at > CALM_FOR
            && now > self.trial_ends_at
            && self.ticket.is_none()
            && is_known
            && (self.delay < Some(target(base)) || now - self.lane.sampled_at > CALM_FOR)
    }

    /// Gives back all that it has of the crowd's.
    pub(super) fn end(mut self, at: &mut Setting<'_>) {
        let mut crowd = at.crowds.lock(self.direction, self.class);
        self.ticket.take().inspect(|it| crowd.withdraw(&it.0, at.woken));
        crowd.free(self.leave.1 + self.flights.iter().map(|it| it.shared).sum::<u32>(), at.woken);
    }

    /// A ping is always answered. Credit may never be spent.
    fn own_patience(&self, base: f64) -> f64 {
        match self.direction {
            Direction::Out => f64::INFINITY,
            Direction::In => self.patience.max(4.0 * (base + self.delay.unwrap_or(0.0))),
        }
    }

    fn spacing(&self) -> f64 {
        0.8 * self.lane.round.min(1.0) / self.lane.window.max(WIDE)
    }
}
