//! What a keeper shows an operator: the JSON that answers `AdminStatus`.

#![allow(missing_docs, reason = "fields whose names say it all have no comment")]

use keelhaul_model::chunk::Program;
use keelhaul_model::level::Formats;
use keelhaul_model::{Epoch, ShardId};
use keelhaul_node::Role;
use serde::{Deserialize, Serialize};

/// A keeper's verdict on the cluster, and what that rests on.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Report {
    /// Every node is up and caught up, and every chunk has all its copies or pieces, spread
    /// over the failure domains. A keeper leads, and has audited the storage nodes that run now.
    pub healthy: bool,
    /// It is healthy, or would be but for `rebuilt_nodes` and snapshots that are awaited. So any one failure domain may be stopped.
    pub may_stop_a_domain: bool,
    /// The storage nodes that are dead, and all of whose data and duties others have taken over.
    pub rebuilt_nodes: Vec<String>,
    /// Copies on nodes that are down do not count, and those in one failure domain count as one.
    /// When it is large, it is an estimate.
    pub under_replicated_chunks: u64,
    /// Those of them that are known to be gone: every storage node has answered, and they have no
    /// undamaged copy, or too few pieces to be read.
    pub lost_chunks: u64,
    /// The objects that those belong to, or the first of them if there are many.
    pub lost_objects: Vec<LostObject>,
    /// Those that the latest audit could not find either, while some storage node was down.
    pub unreachable_chunks: u64,
    pub unreachable_objects: Vec<LostObject>,
    /// The catalog was restored, or a shard has gone back in time, and what it does not know of is
    /// kept on the disks.
    pub collection_held: bool,
    /// Why it is not healthy, for people.
    pub problems: Vec<String>,
    /// What needs an operator, although it is no reason not to stop the next node.
    pub warnings: Vec<Warning>,
    /// What an operator might do better, or may not have thought of. Nothing is wrong.
    pub advice: Vec<Advice>,
    /// Each counted once, with those that await collection.
    pub chunks: u64,
    pub bytes: u64,
    /// What their copies and pieces take, on the storage nodes that are up.
    pub stored_bytes: u64,
    /// `stored_bytes` for each of `bytes`, to a hundredth. There is none while nothing is stored.
    pub overhead: Option<f64>,
    /// None unless every shard has answered.
    pub usage: Option<UsageReport>,
    /// The mirrors that write to this cluster, the furthest behind first. None unless the root shard has answered.
    pub mirrors: Option<Vec<MirrorReport>>,
    /// Of the storage nodes that are up, in all and for each class.
    pub percent_full: f64,
    pub capacity: Vec<Capacity>,
    /// The repairs, moves and audit that the leading keeper has under way.
    pub work: Vec<Work>,
    pub copies: usize,
    /// How large uploads are kept: `copies`, `5+4`, `4+2` or `6+3`.
    pub scheme: String,
    /// A failure domain may hold several pieces of a new chunk.
    pub pieces_share_domains: bool,
    /// Those of `bytes` that are erasure-coded.
    pub coded_bytes: u64,
    #[serde(default)]
    pub archive: ArchiveReport,
    pub groups: usize,
    pub moving_groups: usize,
    pub map_epoch: Epoch,
    pub roster_revision: u64,
    /// Says what its nodes send and store. A program serves at its own level and the one before.
    pub level: u32,
    pub upgrade: UpgradeReport,
    /// What remains to be done before the cluster is as that roster says, and evenly loaded.
    pub changes: Vec<String>,
    /// Why those changes cannot end without losing data, or without an operator.
    pub obstacles: Vec<String>,
    /// The storage nodes that were drained, removed or restarted, and whose disks may have what is missing. No
    /// operator has given them up, and no audit has found every chunk without them.
    pub left_out: Vec<String>,
    /// Something has happened that could have lost chunks, and `lost_chunks` does not yet cover it.
    pub audit_is_due: bool,
    pub reported_by: String,
    pub shards: Vec<ShardReport>,
    pub nodes: Vec<NodeReport>,
}

/// What the nodes run, and how far an upgrade has got.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct UpgradeReport {
    /// What is written at the cluster's level.
    pub formats: Formats,
    pub programs: Vec<ProgramCount>,
    /// The level after the cluster's, if some node serves at it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_level: Option<u32>,
    /// An operator has ordered that level, so there is no going back.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_finishing: bool,
    /// What keeps the cluster from it.
    pub obstacles: Vec<String>,
}

/// How many nodes run one program.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct ProgramCount {
    #[serde(flatten)]
    pub program: ProgramReport,
    pub nodes: usize,
}

/// What a node runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub struct ProgramReport {
    pub release: String,
    pub commit: String,
    /// The highest at which it serves.
    pub level: u32,
    #[serde(skip)]
    pub(crate) floor: u32,
}

impl ProgramReport {
    pub(crate) fn without_floor(&self) -> Self {
        Self { floor: 0, ..self.clone() }
    }
}

impl From<Program> for ProgramReport {
    fn from(Program { release, commit, level, floor }: Program) -> Self {
        Self { release, commit, level, floor }
    }
}

/// The storage nodes' archive of the catalog, from which a recovery rebuilds shards.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ArchiveReport {
    /// What it takes on the nodes that answer, with all its copies.
    pub bytes: u64,
    /// Each shard whose archive may not survive the loss of a failure domain, and why.
    pub awaited: Vec<String>,
}

/// What tenants hold.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct UsageReport {
    /// What the cluster held before an upgrade is still being counted, so the figures are too low.
    pub counting: bool,
    /// Each tenant, and each bucket that has a quota. The largest come first, and only 256 are listed.
    pub holdings: Vec<Holding>,
}

/// What a tenant or a bucket holds, as its quota counts it.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Holding {
    pub tenant: String,
    /// None for all the tenant's together.
    pub bucket: Option<String>,
    pub bytes: u64,
    pub objects: u64,
    pub quota_bytes: Option<u64>,
    pub quota_objects: Option<u64>,
}

/// How full the storage nodes of one class are. Those that are down are left out.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Capacity {
    /// `ssd` or `hdd`.
    pub class: String,
    pub nodes: usize,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub percent_full: f64,
    pub fullest_node: String,
    pub fullest_percent: f64,
}

/// Background work that is under way.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Work {
    pub kind: WorkKind,
    /// The storage node whose data is being rebuilt or moved away. Without one, this is all of its kind.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
    /// For a repair or a move, since this keeper took the lead.
    pub percent_done: f64,
    /// Of a repair or a move.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bytes_left: Option<u64>,
    /// Of an audit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chunks_left: Option<u64>,
    /// At its recent rate. There is none while it stands still.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seconds_left: Option<u64>,
}

/// What some [`Work`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WorkKind {
    /// It makes copies or pieces that are missing.
    Repair,
    /// It copies what a node that is up still has.
    Move,
    /// A fast pass over the catalog, because chunks are or may be lost.
    Audit,
    /// A pass at `audit_rate`, which health does not wait for.
    RoutineAudit,
    /// A kind that a later version has added.
    #[serde(other)]
    Other,
}

/// To a tenth, rounded down.
pub(crate) fn percent(part: u64, whole: u64) -> f64 {
    (1000.0 * part as f64 / whole.max(1) as f64).floor() / 10.0
}

/// Something that an operator should know of the cluster's shape.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Advice {
    pub kind: AdviceKind,
    /// For people.
    pub message: String,
}

/// What some [`Advice`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum AdviceKind {
    /// The gain and the price of `keelhaul admin share-domains`.
    ShareDomains,
    /// Each failure domain is one machine, so the loss of a rack would lose data.
    DomainsAreMachines,
    /// A kind that a later version has added.
    #[serde(other)]
    Other,
}

/// Something that needs an operator.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Warning {
    pub kind: WarningKind,
    /// Its name among the report's `nodes`, if it is about one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub node: Option<String>,
    /// For people.
    pub message: String,
}

/// What a [`Warning`] is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum WarningKind {
    /// A storage node's disk should be replaced.
    UnreadableFiles,
    /// A storage node has only the groups that no other can take, until it is restarted.
    DiskKeptFailing,
    /// A storage node has lately had no room for chunks, or could not reach the nodes that have them.
    CannotCopy,
    /// A storage node is down, broken or draining, and no other has room for some of its groups.
    NoRoomToMove,
    /// A catalog member's disk or quota is nearly used up.
    MemberFull,
    /// A tenant or a bucket has reached its quota, so its uploads are refused.
    QuotaReached,
    /// New uploads get a narrower code than the cluster once had, or none.
    NarrowerCoding,
    /// A domain's machines are too unequal for each to keep only one piece of a chunk.
    LopsidedDomain,
    /// The reporting keeper's config gives clients no time for something.
    ZeroTime,
    /// A shard lacks writes that a storage node has heard of, and which may have been confirmed.
    WritesInDoubt,
    /// A separate S3 front or a mirror is down, or the keeper cannot reach its port for metrics.
    NoAnswer,
    /// Some nodes run a program of a later level than the cluster's.
    UpgradeUnfinished,
    /// A kind that a later version has added.
    #[serde(other)]
    Other,
}

/// One shard of the catalog.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct ShardReport {
    pub shard: ShardId,
    /// The address of its leader, if one answers.
    pub leader: Option<String>,
    /// A read of each key range that the map gives it has just succeeded.
    pub serves: bool,
    pub members: usize,
    /// Those that answer, and have caught up.
    pub members_up: usize,
    /// Those whose disks or quotas are nearly used up.
    pub members_full: usize,
}

impl ShardReport {
    /// No majority has room, so it refuses new objects.
    pub fn is_full(&self) -> bool {
        2 * self.members_full >= self.members
    }
}

/// An object some of whose bytes cannot be read.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct LostObject {
    pub tenant: String,
    pub bucket: String,
    pub name: String,
    /// The loss was found only in kept versions or unfinished uploads of that name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub spares_current: bool,
}

/// One process of the cluster.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct NodeReport {
    pub name: String,
    pub role: Role,
    pub address: String,
    pub up: bool,
    /// Of a storage node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub domain: Option<String>,
    /// Of a catalog member that is up: `leader` or `follower`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<String>,
    /// This is the keeper that runs the jobs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub leads: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub problem: Option<String>,
    /// Of one that has answered.
    #[serde(flatten)]
    pub program: Option<ProgramReport>,
    #[serde(flatten)]
    pub disk: Option<Disk>,
}

/// What a storage node that is up holds.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Disk {
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    pub live_bytes: u64,
    pub chunks: u64,
    pub damaged_chunks: u64,
    /// When all its chunks had last been read, in Unix milliseconds by its own clock.
    pub scrubbed_ms: Option<u64>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct MirrorReport {
    pub tenant: String,
    #[serde(flatten)]
    pub mirror: keelhaul_model::mirror::Report,
}
