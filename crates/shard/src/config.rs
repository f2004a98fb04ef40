//! A catalog member's config file.

use std::collections::BTreeSet;
use std::time::Duration;

use keelhaul_catalog::transport::remote::protocol::KeyHash;
use keelhaul_model::ShardId;
use keelhaul_model::level::{self, Formats};
use keelhaul_model::units::{Rate, Size, Time};
use keelhaul_node::{ConfigPath, machine};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::member::{MemberId, Settings};

/// Of the log's entries and state, and of what the store holds beside the catalog's records.
///
/// A folder of an earlier format gets the new number when it is opened. Format 1 has no history, the
/// programs of 2, 4 and 5 cannot read the catalog's newer records, and 3 has no neighbours.
const FORMAT: u32 = Formats::at(level::OWN).shard;

/// A shard of so many members can grow.
pub(crate) const FOUNDERS: usize = 3;

/// What raft-engine keeps for each entry of the log, in a list that may be half empty.
const LOG_INDEX_BYTES: u64 = 96;

/// A member has up to this many [buffers](Config::buffer_bytes) for its store's latest writes, one
/// more for the end of its log, and one for a leader's overlay.
pub(crate) const STORE_BUFFERS: u8 = 4;
const BUFFERS: u64 = STORE_BUFFERS as u64 + 2;

/// A catalog member's config file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// What every node has. Gateways and the other members all reach it at `node.listen`.
    pub node: keelhaul_node::Config,
    /// The number of its shard.
    pub shard: ShardId,
    /// Where it keeps its log and its store.
    pub data_dir: ConfigPath,
    /// The shard's members, this one included: one, three or five.
    pub members: Vec<MemberConfig>,
    /// The names of each two members of five that share a failure domain. Neither then takes the other's
    /// word that its disk is current.
    #[serde(default)]
    pub pairs: Vec<[String; 2]>,
    /// The longest that a leader may be silent before another is elected. Raise it if a sync can
    /// take that long. Default: 500 ms.
    #[serde(default = "millis::<500>")]
    pub election_timeout: Time,
    /// How often the shard's logical clock advances. Each step costs every member a sync, and every
    /// wait, such as `grace`, may last two steps longer than was asked for. Default: 1 second.
    #[serde(default = "millis::<1000>")]
    pub clock_period: Time,
    /// The part of `node.memory` that is for blocks of the store, its indexes and its filters that
    /// were read lately. Default: what the write buffers and the log's index leave of three eighths
    /// of the budget.
    pub cache: Option<Size>,
    /// Once the store is this large, or its disk is nearly full, the shard refuses new objects.
    /// Default: no limit but the disk.
    pub quota: Option<Size>,
    /// The most at which it sends its store to a member that has lost its own. Default: 1 GB/s.
    #[serde(default = "refill_rate")]
    pub refill_rate: Rate,
    /// It takes no part in its shard, and only shows its files to `keelhaul recover`. A leader that has
    /// gone back in time would otherwise overwrite them.
    #[serde(default)]
    pub only_recovery: bool,
    /// Its folder may be of the shard's `founders`, and is then to be of all its members.
    #[serde(skip)]
    #[doc(hidden)]
    pub may_grow: bool,
}

/// One member of a shard. Its name is for ever, and its address may change.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    /// As in its certificate.
    pub name: String,
    /// Its `host:port`.
    pub address: String,
}

fn millis<const COUNT: u64>() -> Time {
    Time::millis(COUNT)
}

fn refill_rate() -> Rate {
    Rate(1_000_000_000)
}

impl Config {
    /// A config with every default.
    pub fn new(
        node: keelhaul_node::Config,
        shard: ShardId,
        data_dir: impl Into<ConfigPath>,
        members: Vec<MemberConfig>,
    ) -> Self {
        Self {
            node,
            shard,
            data_dir: data_dir.into(),
            members,
            pairs: Vec::new(),
            election_timeout: millis::<500>(),
            clock_period: millis::<1000>(),
            cache: None,
            quota: None,
            refill_rate: refill_rate(),
            only_recovery: false,
            may_grow: false,
        }
    }

    /// The only member of a root shard, with every default. It does not survive losing its disk.
    #[doc(hidden)] // For tests.
    pub fn alone(node: keelhaul_node::Config, data_dir: impl Into<ConfigPath>) -> Self {
        let member = MemberConfig { name: node.name.clone(), address: node.listen.to_string() };
        Self::new(node, ShardId(0), data_dir, vec![member])
    }

    /// Checks what the types cannot.
    pub fn check(&self) -> Result<(), Error> {
        self.settings().map(drop)
    }

    pub(crate) fn settings(&self) -> Result<Settings, Error> {
        let invalid = |reason: String| Err(Error::Config(reason));
        let members = self.sorted_members();
        if ![1, 3, 5].contains(&members.len()) {
            return invalid(format!("a shard has 1, 3 or 5 `members`, not {}", members.len()));
        }
        for (index, MemberConfig { name, address }) in members.iter().enumerate() {
            if members[..index].iter().any(|it| it.name == *name || it.address == *address) {
                return invalid(format!("member {name} shares its name or address with another"));
            }
            if let Err(error) = keelhaul_model::address::check(address) {
                return invalid(format!("the address of member {name}: {error}"));
            }
        }
        let Some(own) = members.iter().position(|member| member.name == self.node.name) else {
            return invalid(format!("`node.name` {:?} is not among `members`", self.node.name));
        };
        let id_of = |name: &String| members.iter().position(|it| it.name == *name);
        let paired = BTreeSet::from_iter(self.pairs.iter().flatten().filter_map(id_of));
        if paired.len() != 2 * self.pairs.len() || !paired.is_empty() && members.len() != 5 {
            return invalid(
                "`pairs` must name members of a shard of five, each at most once".into(),
            );
        }
        let id_of = |name| MemberId(id_of(name).map_or(0, |at| at as u64 + 1));
        let pairs = self.pairs.iter().map(|pair| pair.each_ref().map(id_of)).collect();
        let (election_timeout, clock_period) = (self.election_timeout.0, self.clock_period.0);
        if election_timeout < Duration::from_millis(20) || clock_period.is_zero() {
            return invalid(
                "`election_timeout` must be 20 ms or more, and `clock_period` 1".into(),
            );
        }
        if self.refill_rate.0 == 0 {
            return invalid("`refill_rate` must not be zero".into());
        }
        // Stream slots may fill 72% of a budget, with all that is set aside.
        if self.set_aside_bytes() > self.budget_bytes() / 3 * 2 {
            return invalid("`node.memory` is too small for `cache`, which is a part of it".into());
        }
        let (id, rules) = (MemberId(own as u64 + 1), keelhaul_catalog::evaluate::evaluate);
        let (size, shard, log_cache_bytes) = (members.len(), self.shard, self.buffer_bytes());
        let secret = rand::random();
        Ok(Settings {
            id,
            size,
            pairs,
            shard,
            election_timeout,
            clock_period,
            log_cache_bytes,
            machine: KeyHash::of(machine::boot_id().as_bytes()).0,
            secret,
            rules,
        })
    }

    /// The size of each of a member's buffers, which are a part of its budget. A restart replays up
    /// to two from the log, so larger would be slower to start. Smaller make more files to compact.
    pub(crate) fn buffer_bytes(&self) -> u64 {
        (self.budget_bytes() / 24).clamp(64 << 10, 16 << 20)
    }

    /// How many entries of the log may be kept for a member that is away.
    pub(crate) fn log_entries(&self) -> u64 {
        self.budget_bytes() / 24 / LOG_INDEX_BYTES
    }

    /// A larger default would leave no slots to a member whose links take a quarter of its budget.
    pub(crate) fn cache_bytes(&self) -> u64 {
        let left = (self.budget_bytes() / 8 * 3).saturating_sub(self.writing_bytes());
        self.cache.map_or(left, |cache| cache.0)
    }

    /// What its buffers, its log's index and its cache take of its budget (P5.l).
    pub(crate) fn set_aside_bytes(&self) -> u64 {
        self.cache_bytes().saturating_add(self.writing_bytes())
    }

    fn writing_bytes(&self) -> u64 {
        BUFFERS * self.buffer_bytes() + self.log_entries() * LOG_INDEX_BYTES
    }

    fn budget_bytes(&self) -> u64 {
        self.node.memory.unwrap_or_else(machine::default_budget).0
    }

    /// In the order of their [ids](MemberId).
    pub(crate) fn sorted_members(&self) -> Vec<MemberConfig> {
        let mut members = self.members.clone();
        members.sort_by(|a, b| a.name.cmp(&b.name));
        members
    }

    /// The same config, with its members in that order.
    pub(crate) fn in_order(&self) -> Self {
        Self { members: self.sorted_members(), ..self.clone() }
    }

    /// For a member that is among the first three of five: its config before the shard grew, if it did.
    pub(crate) fn founders(&self) -> Option<Self> {
        let members = self.sorted_members().get(..FOUNDERS)?.to_vec();
        let is_founder = members.iter().any(|it| it.name == self.node.name);
        (is_founder && self.members.len() > FOUNDERS).then(|| Self {
            members,
            pairs: Vec::new(),
            ..self.clone()
        })
    }

    /// Whether a folder of this `owner` is this member's, in any format.
    pub(crate) fn owns(&self, owner: &str) -> bool {
        self.earlier_identities().chain([self.identity()]).any(|it| it == owner)
    }

    /// Names the shard, so that no member of another takes part in it.
    pub(crate) fn shard_identity(&self) -> String {
        let names: Vec<_> = self.sorted_members().into_iter().map(|member| member.name).collect();
        format!("shard {} ({}) of cluster {}", self.shard, names.join(", "), self.node.cluster_id)
    }

    /// Names this member and the format of its files, so that they are used by no other member, and
    /// by no program that would misread them.
    pub(crate) fn identity(&self) -> String {
        self.identity_in(FORMAT)
    }

    /// Whether `identity` is this member's, but for who else is in its shard.
    pub(crate) fn differs_only_in_members(&self, identity: &str) -> bool {
        let own = self.identity();
        own != identity
            && own.split(['(', ')']).step_by(2).eq(identity.split(['(', ')']).step_by(2))
    }

    /// What that was in each earlier format.
    pub(crate) fn earlier_identities(&self) -> impl Iterator<Item = String> {
        (1..FORMAT).map(|format| self.identity_in(format))
    }

    fn identity_in(&self, format: u32) -> String {
        format!("{} in {}, with format {format}", self.node.name, self.shard_identity())
    }
}
