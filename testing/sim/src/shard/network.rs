//! The links between the members.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_shard::member::{MemberId, Message};
use raft::eraftpb::MessageType;

use super::Count;
use super::member::Input;
use super::plan::Draw;
use super::world::{Event, Seat, World};

/// The kinds of message that a fault can single out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    PreVoteRequest,
    PreVoteResponse,
    VoteRequest,
    VoteResponse,
    Append,
    AppendResponse,
    RejoinRequest,
    RejoinReply,
    Other,
}

impl Kind {
    pub(super) const ALL: [Self; 9] = [
        Self::PreVoteRequest,
        Self::PreVoteResponse,
        Self::VoteRequest,
        Self::VoteResponse,
        Self::Append,
        Self::AppendResponse,
        Self::RejoinRequest,
        Self::RejoinReply,
        Self::Other,
    ];

    pub(super) fn of(message: &Message) -> Self {
        match message {
            Message::Raft(message) => match message.msg_type {
                MessageType::MsgRequestPreVote => Self::PreVoteRequest,
                MessageType::MsgRequestPreVoteResponse => Self::PreVoteResponse,
                MessageType::MsgRequestVote => Self::VoteRequest,
                MessageType::MsgRequestVoteResponse => Self::VoteResponse,
                MessageType::MsgAppend => Self::Append,
                MessageType::MsgAppendResponse => Self::AppendResponse,
                _ => Self::Other,
            },
            Message::RejoinRequest(_) => Self::RejoinRequest,
            Message::RejoinReply(_) => Self::RejoinReply,
            Message::Ping(_) | Message::Pong(_) | Message::Clearance(_) | Message::Claim(_) => {
                Self::Other
            }
        }
    }
}

/// What a fault does to the messages that it catches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Harm {
    Drop,
    /// They arrive after the fault has ended, in any order.
    Hold,
    /// They arrive as usual, and again after the fault has ended.
    Repeat,
    Delay(Duration),
}

/// A fault of the link from one member to another.
#[derive(Clone, Copy, Debug)]
pub(super) struct Obstacle {
    pub(super) until: Duration,
    /// `None` for every message.
    pub(super) kind: Option<Kind>,
    pub(super) harm: Harm,
}

#[derive(Clone)]
pub(super) struct Packet {
    from: Seat,
    to: Seat,
    /// The sender's.
    run: u64,
    bytes: Bytes,
}

pub(super) struct Network {
    /// By sender, and then by receiver.
    obstacles: Vec<Vec<Vec<Obstacle>>>,
}

impl Network {
    pub(super) fn new(size: usize) -> Self {
        Self { obstacles: vec![vec![Vec::new(); size]; size] }
    }

    pub(super) fn obstruct(&mut self, from: Seat, to: Seat, obstacle: Obstacle) {
        self.obstacles[from][to].push(obstacle);
    }

    pub(super) fn heal(&mut self) {
        self.obstacles.iter_mut().flatten().for_each(Vec::clear);
    }

    /// The newest obstacle in the way of a message.
    pub(super) fn obstacle(
        &mut self,
        (from, to): (Seat, Seat),
        kind: Kind,
        now: Duration,
    ) -> Option<Obstacle> {
        let link = &mut self.obstacles[from][to];
        link.retain(|obstacle| obstacle.until > now);
        link.iter().rfind(|obstacle| obstacle.kind.is_none_or(|it| it == kind)).copied()
    }
}

impl World {
    pub(super) fn send(&mut self, from: Seat, run: u64, to: Seat, message: &Message) {
        let (conditions, timeout) = (self.conditions, self.plan.timeout);
        let obstacle = self.network.obstacle((from, to), Kind::of(message), self.now);
        let delay = match obstacle {
            _ if self.rng.chance(conditions.loss) => None,
            Some(Obstacle { harm: Harm::Drop, .. }) => None,
            Some(Obstacle { harm: Harm::Hold, until, .. }) => Some(until - self.now),
            Some(Obstacle { harm: Harm::Delay(delay), .. }) => Some(delay),
            Some(Obstacle { harm: Harm::Repeat, .. }) | None => Some(Duration::ZERO),
        };
        let Some(delay) = delay else { return self.counts.note(Count::LostMessage) };

        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        let packet = Packet { from, to, run, bytes: bytes.into() };
        if self.rng.chance(conditions.repeat) {
            self.counts.note(Count::RepeatedMessage);
            let most = timeout * self.rng.pick(&[1, 8, 64]) / 8;
            let later = self.rng.up_to(most);
            self.schedule(delay + later, Event::Arrival(packet.clone()));
        }
        if let Some(Obstacle { harm: Harm::Repeat, until, .. }) = obstacle {
            let later = until - self.now + self.travel_time();
            self.schedule(later, Event::Arrival(packet.clone()));
        }
        let travel = self.travel_time();
        self.schedule(delay + travel, Event::Arrival(packet));
    }

    /// How long a message takes when nothing is in its way.
    pub(super) fn travel_time(&mut self) -> Duration {
        let late = self.plan.timeout * self.rng.pick(&[1, 4, 16]) / 2;
        let is_late = self.rng.chance(self.conditions.late);
        self.rng.up_to(if is_late { late } else { self.conditions.latency })
    }

    pub(super) fn on_arrival(&mut self, Packet { from, to, run, bytes }: Packet) {
        if self.members[to].process.is_none() {
            return;
        }
        let message = Message::decode(&bytes).expect("a member encoded it");
        let sender = self.members[from].process.as_ref();
        self.counts.note(Count::Message);
        self.counts.note_times(Count::MessageFromTheDead, sender.is_some_and(|it| it.run != run));
        if !matches!(message, Message::Ping(_) | Message::Pong(_)) {
            trace!(self, "m{} <- m{}: {}", to + 1, from + 1, describe(&message));
        }
        self.tell(to, Input::Message(MemberId(from as u64 + 1), message));
    }
}

fn describe(message: &Message) -> String {
    let Message::Raft(it) = message else { return format!("{message:?}") };
    let refusal = if it.reject { " refused" } else { "" };
    format!(
        "{:?}{refusal} in term {}, at {}@{}, {} entries, commit {}",
        it.msg_type,
        it.term,
        it.index,
        it.log_term,
        it.entries.len(),
        it.commit
    )
}
