//! Whether this gateway may serve, from what it has heard and when. There is no I/O here, and no clock.

use std::time::Duration;

pub(super) use keelhaul_model::hearing::Share;
use keelhaul_model::limits::{LONG_LEASE, SHORT_LEASE};
use keelhaul_model::now_ms;
use tokio::time::Instant;

/// A smaller leap waits for the next question that a lease needs.
const LEAP_MS: u64 = 50;

/// A time by both clocks. Either may stand still while the machine is suspended.
#[derive(Clone, Copy, Debug)]
pub(super) struct Moment {
    pub(super) steady: Instant,
    pub(super) wall_ms: u64,
}

impl Moment {
    /// Whether the wall clock has been set ahead, or the monotonic one has stood still, as in a suspended machine.
    pub(super) fn has_leapt_since(self, earlier: Self) -> bool {
        let passed_ms = (self.steady - earlier.steady).as_millis() as u64;
        self.wall_ms > earlier.wall_ms + passed_ms + LEAP_MS
    }

    pub(super) fn now() -> Self {
        Self { steady: Instant::now(), wall_ms: now_ms() }
    }

    fn since(self, earlier: Self) -> Duration {
        let by_wall = Duration::from_millis(self.wall_ms.abs_diff(earlier.wall_ms));
        self.steady.saturating_duration_since(earlier.steady).max(by_wall)
    }
}

/// Whom the gateway asks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Peer {
    Root,
    OtherShards,
    Storage,
}

/// What has come of one question.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Answer {
    /// Whether the gateway has read the latest map.
    Root(bool),
    /// The root has answered some other read. A change of the map is not given out until it is secured.
    RootWithoutMap,
    /// Whether some shard has answered.
    OtherShards(bool),
    Storage(Share),
}

/// What the gateway sees without asking anyone.
#[derive(Clone, Copy, Debug)]
pub(super) struct View {
    pub(super) reaches_root_leader: bool,
    pub(super) has_most_storage_links: bool,
    /// Its map lists it, so the other gateways tell it of revocations.
    pub(super) is_listed: bool,
    /// The latest revocation in its map.
    pub(super) revoked_in: u64,
}

/// Something that the gateway must have heard lately, in order to serve.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Lease {
    /// No recovery has replaced it. One retires the root and the storage nodes, unless it must abandon them.
    Recovery,
    /// No revocation has passed it by. One is confirmed only once every shard has it.
    Revocation,
    /// It is on no island, whose shards a recovery may have abandoned.
    Island,
}

const LEASES: [Lease; 3] = [Lease::Recovery, Lease::Revocation, Lease::Island];

impl Lease {
    pub(super) fn limit(self) -> Duration {
        if self == Self::Recovery { SHORT_LEASE } else { LONG_LEASE }
    }

    /// The answers that renew it, each with the age at which it is sought. That leaves time for three tries.
    fn renewals(self) -> &'static [(Answer, Duration)] {
        const ALWAYS: Duration = Duration::ZERO;
        const SOON: Duration = Duration::from_secs(SHORT_LEASE.as_secs() * 2 / 5);
        const LATE: Duration = Duration::from_secs(LONG_LEASE.as_secs() / 3);
        match self {
            Self::Recovery => {
                &[(Answer::RootWithoutMap, ALWAYS), (Answer::Storage(Share::HalfAndApart), SOON)]
            }
            Self::Revocation => &[
                (Answer::Root(true), ALWAYS),
                (Answer::OtherShards(true), SOON),
                (Answer::Storage(Share::All), LATE),
            ],
            Self::Island => &[(Answer::Storage(Share::Half), LATE)],
        }
    }
}

impl Answer {
    fn peer(self) -> Peer {
        match self {
            Self::Root(_) | Self::RootWithoutMap => Peer::Root,
            Self::OtherShards(_) => Peer::OtherShards,
            Self::Storage(_) => Peer::Storage,
        }
    }

    fn covers(self, needed: Self) -> bool {
        match (self, needed) {
            (Self::Storage(share), Self::Storage(needed)) => share >= needed,
            (Self::Root(true), Self::RootWithoutMap) => true,
            _ => self == needed,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Verdict {
    Serve,
    /// The gateway may only have been paused, or its clock set, so the next answers decide.
    Wait,
    Expired(Lease),
    /// This one is for good.
    Replaced,
}

#[derive(Clone, Copy, Debug)]
struct Term {
    /// When the latest question was asked whose answer has renewed it.
    renewed: Moment,
    /// None has yet, and `renewed` is when the gateway started.
    is_new: bool,
    /// For each [`Peer`], whether it has failed a question that was asked after the limit.
    has_failed: [bool; 3],
}

impl Term {
    fn new(renewed: Moment) -> Self {
        Self { renewed, is_new: false, has_failed: [false; 3] }
    }

    /// Only an answer ends this, and no step of a clock does.
    fn is_in_doubt(&self) -> bool {
        self.is_new || self.has_failed.contains(&true)
    }
}

#[derive(Clone, Debug)]
pub(super) struct State {
    /// When the storage nodes were last asked for the time.
    pub(super) timed: Moment,
    /// One for each [`Lease`].
    terms: [Term; 3],
    view: View,
    root_answers: bool,
    /// For so many views in a row, most links to storage have been down.
    views_without_storage: u8,
    /// A peer knows of a later revocation than this one, and the root has not answered since.
    missed_after: Option<u64>,
    is_uninformed: bool,
    /// The failure domains, up to two, in which it has met a later generation.
    moved_on: Vec<String>,
}

impl State {
    /// For a gateway that has just read the map.
    pub(super) fn new(now: Moment, view: View) -> Self {
        Self {
            timed: now,
            terms: LEASES.map(|lease| Term { is_new: lease == Lease::Island, ..Term::new(now) }),
            view,
            root_answers: true,
            views_without_storage: 0,
            missed_after: None,
            is_uninformed: false,
            moved_on: Vec::new(),
        }
    }

    /// Whether a request may be served.
    pub(super) fn verdict(&self, now: Moment) -> Verdict {
        let is_fresh = |lease: Lease| {
            let term = &self.terms[lease as usize];
            !term.is_in_doubt() && now.since(term.renewed) < lease.limit()
        };
        if self.is_replaced() {
            Verdict::Replaced
        } else if LEASES.into_iter().all(is_fresh) {
            Verdict::Serve
        } else {
            LEASES.into_iter().find(|it| self.is_over(*it)).map_or(Verdict::Wait, Verdict::Expired)
        }
    }

    /// Whether even the streams that are open must stand still, since their tokens may have been revoked.
    pub(super) fn is_uninformed(&self) -> bool {
        self.is_uninformed
    }

    /// Whether clients should try another gateway. Links can seem down for a moment when this machine stalls.
    pub(super) fn is_cut_off(&self) -> bool {
        !self.reaches_root() || self.views_without_storage > 1 || self.is_uninformed
    }

    /// One node alone may only have been given a wrong config.
    pub(super) fn is_replaced(&self) -> bool {
        self.moved_on.len() > 1
    }

    /// Whether its latest question for the map has gone unanswered.
    pub(super) fn lacks_map(&self) -> bool {
        !self.root_answers
    }

    /// The answers that are worth a question to `peer` just now.
    pub(super) fn wanted(&self, peer: Peer, now: Moment) -> impl Iterator<Item = Answer> {
        LEASES.into_iter().zip(&self.terms).flat_map(move |(lease, term)| {
            let is_due = move |age| term.is_in_doubt() || now.since(term.renewed) >= age;
            let due = lease.renewals().iter().filter(move |it| it.0.peer() == peer && is_due(it.1));
            due.map(|it| it.0)
        })
    }

    /// Takes the answer to a question that was `asked` then.
    pub(super) fn hear(&mut self, asked: Moment, answer: Answer) {
        if let Answer::Root(has_answered) = answer {
            self.root_answers = has_answered;
            self.missed_after.take_if(|_| has_answered);
        }
        // Only the root says what has been revoked. The others can only say that nothing has.
        let needs_root = !self.view.is_listed || self.has_missed_a_revocation();
        for (lease, term) in LEASES.into_iter().zip(&mut self.terms) {
            let needed = lease.renewals().iter().find(|it| it.0.peer() == answer.peer());
            let Some(&(needed, _)) = needed.filter(|_| asked.steady >= term.renewed.steady) else {
                continue;
            };
            let is_barred = lease == Lease::Revocation && needs_root && answer.peer() != Peer::Root;
            // Requests wait a while for a first answer, since the other nodes may be starting too.
            let limit = if term.is_new { SHORT_LEASE } else { lease.limit() };
            if answer.covers(needed) && !is_barred {
                *term = Term::new(asked);
                self.is_uninformed &= lease != Lease::Revocation;
            } else if asked.since(term.renewed) >= limit || term.has_failed.contains(&true) {
                term.has_failed[answer.peer() as usize] = true;
            }
        }
        self.judge_tokens();
    }

    /// A peer knows of a later revocation than `revoked_in`.
    pub(super) fn hear_of_revocation_after(&mut self, revoked_in: u64) {
        self.missed_after = self.missed_after.max(Some(revoked_in));
        self.judge_tokens();
    }

    /// A storage node in `domain` belongs to a later generation.
    pub(super) fn hear_of_recovery(&mut self, domain: &str) {
        if !self.is_replaced() && self.moved_on.iter().all(|it| it != domain) {
            self.moved_on.push(domain.to_owned());
        }
    }

    pub(super) fn view(&self) -> View {
        self.view
    }

    pub(super) fn see(&mut self, view: View) {
        self.views_without_storage = match view.has_most_storage_links {
            true => 0,
            false => self.views_without_storage.saturating_add(1),
        };
        self.view = view;
        self.judge_tokens();
    }

    fn judge_tokens(&mut self) {
        self.is_uninformed |= self.is_over(Lease::Revocation)
            || self.is_over(Lease::Recovery) && self.has_missed_a_revocation()
            || !self.view.is_listed && !self.reaches_root();
    }

    fn is_over(&self, lease: Lease) -> bool {
        let has_failed = self.terms[lease as usize].has_failed;
        lease.renewals().iter().all(|(answer, _)| has_failed[answer.peer() as usize])
    }

    fn reaches_root(&self) -> bool {
        self.root_answers || self.view.reaches_root_leader
    }

    fn has_missed_a_revocation(&self) -> bool {
        self.missed_after >= Some(self.view.revoked_in)
    }
}
