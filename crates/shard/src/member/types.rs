//! The values that a member exchanges with its driver.

use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_catalog::evaluate::{Context, Effect, Evaluated, Keys};
use keelhaul_catalog::transport::Proof;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::note::{Keep, Mark, NoteReply, Witness};
use keelhaul_model::{ShardId, Term};
use raft::eraftpb::{Entry, Snapshot};

use super::{Message, Prefetched};

/// One member of a shard: its place among the members' sorted names, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub u64);

/// Who a member is, and how it behaves.
#[derive(Clone, Debug)]
pub struct Settings {
    /// This member.
    pub id: MemberId,
    /// How many members the shard has. The number is odd.
    pub size: usize,
    /// Those of a shard of five that share a failure domain, and so may both be on old disks.
    pub pairs: Vec<[MemberId; 2]>,
    /// Decides which member stands for election first, so that shards which share machines get
    /// different leaders.
    pub shard: ShardId,
    /// The longest that a follower goes on trusting a leader that it does not hear from.
    pub election_timeout: Duration,
    /// How often the shard's logical clock advances.
    pub clock_period: Duration,
    /// How much of the log's end is kept in memory. More lets a follower that paused for longer catch
    /// up without the leader reading its disk. A leader keeps as much again of those entries' effects.
    pub log_cache_bytes: u64,
    /// The same for members that share a machine's cores.
    pub machine: u64,
    /// Random. The ids of its reigns are drawn from it, and the key of a shard that it opens first.
    pub secret: [u8; 32],
    /// The catalog's rules.
    pub rules: fn(&Bytes, &mut dyn Keys, &Context) -> Evaluated,
}

impl Settings {
    /// How many members are a majority.
    pub fn majority(&self) -> usize {
        self.size / 2 + 1
    }

    /// How many members must have a write that has no note. Any majority then includes one of them
    /// that is outside any given failure domain.
    pub(super) fn securing(&self) -> usize {
        if self.pairs.is_empty() { self.size.min(self.majority() + 1) } else { self.size }
    }

    /// The other member in this one's failure domain.
    pub(super) fn twin(&self) -> Option<MemberId> {
        let own = self.pairs.iter().find(|pair| pair.contains(&self.id))?;
        own.iter().copied().find(|id| *id != self.id)
    }

    /// Of members with equal logs, the one with the lowest rank stands first.
    pub(super) fn rank(&self, id: MemberId) -> usize {
        (id.0 as usize + self.shard.0 as usize) % self.size
    }

    /// The other members.
    pub fn peers(&self) -> impl Iterator<Item = MemberId> + use<> {
        let own = self.id;
        (1..=self.size as u64).map(MemberId).filter(move |id| *id != own)
    }
}

/// Far more than the elections that a shard holds while no witness takes a note. See [`leap`](super::leap).
pub(super) const TERMS_IN_AN_ERA: u64 = 1_000_000;

pub(super) fn era_of(term: Term) -> u64 {
    term.0 / TERMS_IN_AN_ERA
}

/// A place in the Raft log. Of two logs, the one whose end is greater is the more up to date.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, prost::Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct LogPosition {
    /// The term of the entry there.
    #[prost(message, required, tag = "1")]
    pub term: Term,
    /// The entry's index.
    #[prost(uint64, tag = "2")]
    pub index: u64,
}

impl LogPosition {
    /// Where `entry` is.
    pub fn of(entry: &Entry) -> Self {
        Self { term: Term(entry.term), index: entry.index }
    }

    /// The last entry that `snapshot` stands for.
    pub(super) fn of_snapshot(snapshot: &Snapshot) -> Self {
        let metadata = snapshot.get_metadata();
        Self { term: Term(metadata.term), index: metadata.index }
    }
}

/// How far a store has got. It is written atomically with the keys.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Applied {
    /// The last entry whose effects the store holds.
    #[prost(message, required, tag = "1")]
    pub position: LogPosition,
    /// The shard's logical clock as of that entry.
    #[prost(uint64, tag = "2")]
    pub clock_ms: u64,
    /// Of the data of all entries so far, in order. Members at one position must have the same.
    #[prost(fixed32, tag = "3")]
    pub checksum: u32,
    /// The term of the member that applied the entry. The entry was committed in that term or before.
    #[prost(message, required, tag = "4")]
    pub member_term: Term,
    /// The index of the last of those entries that had any effects.
    #[prost(uint64, tag = "5")]
    pub last_write: u64,
    /// The writes up to this index are known to be confirmed, but for those that need no proof.
    #[prost(uint64, tag = "8")]
    pub settled: u64,
    /// The index of the last write that needs no proof, unless that is known to be
    /// [secured](Status::secured). Otherwise 0.
    #[prost(uint64, tag = "12")]
    pub unsecured: u64,
    /// How far the archive is known to have the shard's writes.
    #[prost(message, required, tag = "20")]
    pub archived: Archived,
}

/// A place in the log before which the archive needs no more writes.
#[derive(Clone, Copy, PartialEq, Eq, prost::Message)]
pub struct Archived {
    /// The last write that it has.
    #[prost(message, required, tag = "1")]
    pub(super) mark: keelhaul_model::note::Mark,
    /// No other write follows that, up to this index.
    #[prost(uint64, tag = "2")]
    pub(super) through: u64,
}

impl Applied {
    /// Adds the next entry's data to the checksum.
    pub(super) fn include(&mut self, data: &[u8]) {
        self.checksum = chain(self.checksum, data);
    }
}

pub(super) fn chain(checksum: u32, data: &[u8]) -> u32 {
    crc32c(&(u64::from(checksum) << 32 | u64::from(crc32c(data))).to_le_bytes())
}

/// The keys that committed entries have written. It need not sync: the log is what makes a write
/// durable, and after a crash the store may be as it was after any [flushed](DiskUsage::flushed) entry.
pub trait Store {
    /// How far it has got.
    fn applied(&self) -> Applied;

    /// The value of `key`.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError>;

    /// Applies the effects of the entries up to `applied`.
    fn apply(&mut self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError>;
}

/// Reads the entries that [`LogWrite`]s have made durable.
pub trait LogReader {
    /// The entries from `first` up to, but not including, `end`. It may stop after `max_bytes`,
    /// but returns at least one.
    fn read(&self, first: u64, end: u64, max_bytes: u64) -> Result<Vec<Entry>, DiskError>;
}

/// What a member keeps beside the entries of its log.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct LogState {
    /// Raft's current term.
    #[prost(message, required, tag = "1")]
    pub term: Term,
    /// The member that it voted for in that term, or 0.
    #[prost(uint64, tag = "2")]
    pub vote: u64,
    /// False from when its disk was found empty or damaged until it has caught up.
    #[prost(bool, tag = "3")]
    pub is_intact: bool,
    /// The last entry that has been removed from the front of the log.
    #[prost(message, required, tag = "4")]
    pub trimmed: LogPosition,
    /// The first entry of each later term in the log, so that a term can be found without a read.
    #[prost(message, repeated, tag = "5")]
    pub term_starts: Vec<LogPosition>,
}

/// A log as it was found at a start. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct StoredLog {
    /// As last written.
    pub state: LogState,
    /// The index of its last entry, or 0 if it has none.
    pub last_index: u64,
    /// Roughly how large its entries are together.
    pub bytes: u64,
}

/// One atomic change to the log. Writes must reach the disk in order, and each must be synced
/// before it is [reported](super::Member::written).
#[derive(Clone, Debug, Default)]
pub struct LogWrite {
    /// Rises with each write.
    pub number: u64,
    /// First, all entries are to be removed. Such a write always has a state.
    pub clear: bool,
    /// The new state, if it has changed. Entries up to its `trimmed` are no longer needed.
    pub state: Option<LogState>,
    /// These replace all entries from the index of the first one on.
    pub entries: Vec<Entry>,
}

/// What the driver measures from time to time.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUsage {
    /// The index of an entry whose effects the store would still hold after a crash.
    pub flushed: u64,
    /// How much log to keep for a member that is behind. Beyond that, it will copy a store.
    pub log_limit: u64,
    /// The same for a member that answers, and so is catching up. A copy is of no use to it without
    /// all that was logged meanwhile.
    pub log_ceiling: u64,
    /// How many entries to keep for one that is away, however small they are. Each takes memory.
    pub log_entries: Option<u64>,
    /// The disk or the quota is nearly used up.
    pub is_full: bool,
    /// That quota, if there is one.
    pub quota_bytes: Option<u64>,
}

/// A failure of a member's own disk. The member must be dropped, and started anew.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DiskError {
    /// What was read is not what was written, so the files are of no further use.
    #[error("the data is damaged: {0}")]
    Damaged(String),
    /// The disk refused a read, a write or a sync. The files may be usable later.
    #[error("the disk failed: {0}")]
    Failed(String),
    /// The files are sound, but the other members were created before or after them.
    #[error("the data is from another creation of this shard than most members' is")]
    OtherCreation,
}

/// Commands that are evaluated one after another, and answered together.
#[derive(Debug)]
pub struct Call<C> {
    /// With none, the answer only shows that this member led at some time after the call began.
    pub commands: Vec<Bytes>,
    /// If they have not been evaluated by then, they never are.
    pub deadline: Instant,
    /// The keys that they will probably read.
    pub prefetched: Prefetched,
    /// Whether the answer waits for notes. Any but [`Proof::None`] does, even with no commands.
    pub proof: Proof,
    /// The latest that the caller has been given. If the shard lacks it, it stops.
    pub shown: Option<Mark>,
    /// No call on the caller's connection has been answered yet.
    pub is_first: bool,
    /// Comes back with the answer.
    pub caller: C,
}

/// Why a [`Call`] has no answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// It had no effect.
    #[error("this member is not the leader")]
    NotLeader,
    /// It had no effect.
    #[error("the shard is too busy to answer in time")]
    Overloaded,
    /// It may have been committed, or may yet be.
    #[error("the leader changed while the commit was under way")]
    Unknown,
    /// It had no effect. The leader's [standing](super::Member::standing) says why.
    #[error("the shard cannot prove that it has every write")]
    Unproven,
    /// It has been committed, but could yet be lost unnoticed.
    #[error(
        "too few storage nodes have taken the note by which a loss of the write would be noticed"
    )]
    Unconfirmed,
}

/// What a leader does on its link to a storage node. Each but the last is answered with one [`Heard`].
#[derive(Clone, Debug)]
pub enum Step {
    /// Ask this node for its note, with the root's mark that the shard depends on. The first step of a
    /// link dials it.
    Ask(Witness, Option<Mark>),
    /// Have it sync a note.
    Keep(Keep),
    /// See whether the connection still works. The number is for the answer.
    Echo(u64),
    /// End the link.
    Close,
}

/// What comes of a [`Step`].
#[derive(Clone, Debug)]
pub enum Heard {
    /// The node's note, and a ticket.
    Asked(NoteReply),
    /// The note is durable.
    Kept,
    /// The connection works.
    Echoed(u64),
    /// An ask or a note has failed, and the connection still works.
    Refused,
    /// The link has ended, at any time. What was sent on it may yet reach the node.
    Lost,
}

/// Something that the driver must do.
#[derive(Debug)]
pub enum Action<C> {
    /// Send a message. It may be lost, delayed or repeated.
    Send(MemberId, Message),
    /// Write to the log.
    Write(LogWrite),
    /// Take a step on the link with this number, and [report](super::Member::witnessed) what comes of it.
    Witness(u64, Step),
    /// Answer a call.
    Answer(C, Result<Vec<Bytes>, CallError>),
    /// Copy another member's store and [install](super::Member::install) it, unless a copy is
    /// under way. It is asked for again for as long as it is needed.
    FetchStore {
        /// The member that asked for this. Any other will do too.
        leader: MemberId,
        /// The copy is of use only if it has applied the entry with this index.
        at_least: u64,
    },
}

/// What a member shows to readers. The driver must publish it before it takes the [`Action`]s
/// that came with it, so that no vote leaves while readers still see the earlier term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The latest term that it knows of. It is 0 until the member has learnt a term that is later
    /// than any in which it may have voted before it started.
    pub term: Term,
    /// The leader of that term, if it knows one.
    pub leader: Option<MemberId>,
    /// It leads, has opened the shard, and its store holds every write that has been answered in this
    /// term or before.
    pub is_serving: bool,
    /// How far the shard has come, if this member serves it and it has witnesses.
    pub mark: Option<Mark>,
    /// The same, but only as far as its writes are [secured](Self::secured). Callers are given this one.
    pub secured_mark: Option<Mark>,
    /// Enough witnesses have a note of every write that it has proposed.
    pub is_all_confirmed: bool,
    /// The same, leaving out the writes whose answers do not wait for that.
    pub is_confirmed: bool,
    /// The index of the last of the writes that are left out there, or 0.
    pub last_unawaited: u64,
    /// The writes up to this index are confirmed, or on more than a majority. So a bare majority with an
    /// old disk among it cannot go on without them.
    pub secured: u64,
    /// How far its store has got.
    pub applied: Applied,
    /// Why it has not yet caught up since it started, or that it needs an operator's word.
    pub waiting: Option<Waiting>,
    /// Its own disk or quota is nearly used up.
    pub is_full: bool,
    /// A bit for each member, by its id, that has not answered its latest pings.
    pub unheard: u8,
    /// Its syncs take so long that an election would not wait for its vote, or a read is stuck. A sync that is
    /// under way counts too.
    pub is_slow: bool,
    /// It has caught up, and its own disk would not hold up a call.
    pub is_fit: bool,
    /// The leader of this term is known to have opened the shard.
    pub is_opened: bool,
    /// All the other members have caught up, and have applied more than its store holds.
    pub is_dispensable: bool,
}

/// What a member that has started is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Waiting {
    /// Too few of the others have answered.
    #[error(
        "it cannot tell whether its disk is up to date until {0} more of the members answer, or the \
         storage nodes' notes show that a majority lacks no write"
    )]
    Members(usize),
    /// It has the best log of a bare majority. No note shows a lack, but one old disk could hide it.
    #[error(
        "it waits for the nodes that are away, since those that have restarted cannot show that their disks \
         are not old copies"
    )]
    Word,
    /// Only an operator can end this.
    #[error("most members have lost their disks, or the shard was never created")]
    Operator,
    /// It may vote only as far as the rules of rejoining allow.
    #[error("it is waiting for the election of a leader that has every committed write")]
    Election,
    /// It is being sent the log, or is copying a store.
    #[error("it is catching up with the leader")]
    Entries,
}
