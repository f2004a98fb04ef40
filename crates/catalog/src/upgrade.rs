//! The one check of a shard whose folders were of format 1, before it gets its first witnesses.
//!
//! That format had no notes. Storage nodes kept *marks* from gateways, and *watermarks* and the epochs
//! of moves from keepers, and a loss could be *pardoned* in place. A shard passes only if the program
//! that wrote it would have served it, and had nothing left to mend.

use bytes::Bytes;
use keelhaul_model::ShardId;
use keelhaul_model::chunk::{NodeStatus, ShardMark};
use keelhaul_model::cluster::{KeyRange, RangeMove};
use keelhaul_model::note::{HISTORY_KEY, History, Order};
use prost::Message;

use crate::format::keys::{MAP, Space};
use crate::format::records::Counter;
use crate::transport::{AttemptContext, Proof, Query, ShardClient};
use crate::{Error, Result, format};

const LINEAGE: Bytes = Bytes::from_static(b"=lineage");
const WATERMARK: Bytes = Bytes::from_static(b"=watermark");
/// A lineage kept no more.
const MAX_REIGNS: usize = 64;

/// These five have the fields of format 1 that the check reads.
#[derive(Clone, PartialEq, Message)]
struct Lineage {
    #[prost(message, repeated, tag = "1")]
    reigns: Vec<Reign>,
    #[prost(uint64, tag = "3")]
    pardons: u64,
    #[prost(bool, tag = "4")]
    has_gone_back: bool,
    /// The root had yet to tell the other shards of its last pardon.
    #[prost(bool, tag = "6")]
    is_unannounced: bool,
    #[prost(fixed64, tag = "8")]
    last_pardon: u64,
    /// Any other shard had yet to be compared with the map since its own.
    #[prost(bool, tag = "12")]
    is_unchecked: bool,
    #[prost(uint64, tag = "15")]
    pardoned_ms: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
struct Reign {
    #[prost(fixed64, tag = "1")]
    id: u64,
    #[prost(uint64, tag = "2")]
    after: u64,
}

#[derive(Clone, PartialEq, Message)]
struct Map {
    #[prost(message, repeated, tag = "8")]
    ranges: Vec<KeyRange>,
    #[prost(message, optional, tag = "12")]
    range_move: Option<RangeMove>,
    #[prost(uint64, tag = "29")]
    called_off_move: u64,
    #[prost(uint64, tag = "30")]
    moves_given_up_us: u64,
    #[prost(uint64, tag = "40")]
    origin: u64,
}

#[derive(Clone, Copy, PartialEq, Message)]
struct Guard {
    #[prost(message, optional, tag = "4")]
    departure: Option<Departure>,
}

#[derive(Clone, Copy, PartialEq, Message)]
struct Departure {
    /// The last pardon at which the shard was known not to have given the range up.
    #[prost(fixed64, tag = "5")]
    pardon: u64,
}

/// Why the shard `id` must be stopped, if it must. It makes one attempt.
///
/// `nodes` are the statuses of the storage nodes of all failure domains but one.
pub async fn check_upgrade(
    shard: &dyn ShardClient,
    id: ShardId,
    nodes: &[&NodeStatus],
    attempt: AttemptContext,
) -> Result<Option<String>> {
    let attempt = AttemptContext { proof: Proof::None, ..attempt };
    let unavailable = |fault| Error::Unavailable(format!("{fault}"));
    let standing = shard.order(Order::default(), attempt).await.map_err(unavailable)?;
    if !standing.is_inherited {
        return Ok(None);
    }
    let keys = Query::keys([HISTORY_KEY.into(), LINEAGE, WATERMARK, MAP]);
    let values = shard.read(keys, attempt).await.map_err(unavailable)?.values;
    let history = History::decode(values[0].clone().unwrap_or_default());
    let last_write = history.map_err(|it| Error::Corrupt(it.to_string()))?.inherited_write;
    let lineage: Lineage = format::decode_value(&values[1])?.unwrap_or_default();
    let watermark = format::decode_value::<Counter>(&values[2])?.unwrap_or_default().value;
    let map = format::decode_value::<Map>(&values[3])?;

    let (mut is_in_doubt, mut next) = (false, Some(Space::Guard.key(&[])));
    while let Some(start) = next {
        let guards = Query::span(start, Space::Guard.end(), Some(1000));
        let answer = shard.read(guards, attempt).await.map_err(unavailable)?;
        for (_, guard) in &answer.rows {
            let departure = format::decode::<Guard>(guard)?.departure;
            is_in_doubt |= departure.is_some_and(|it| it.pardon != lineage.last_pardon);
        }
        next = answer.next;
    }

    let marks = nodes.iter().flat_map(|node| &node.marks);
    let mut marks = marks.filter(|it| (it.shard, it.creation) == (id.0, standing.creation));
    let reached = nodes.iter().filter_map(|node| node.watermarks.get(&id.0)).max();
    let is_held = if id == ShardId(0) { lineage.is_unannounced } else { lineage.is_unchecked };
    let findings = [
        (lineage.has_gone_back, "it was found to lack writes"),
        (
            marks.any(|mark| lineage.lacks(mark, last_write)),
            "it lacks a write that a gateway confirmed",
        ),
        // A new or restored shard has none, and what is remembered under its number is another's.
        (watermark > 0 && reached > Some(&watermark), "it lacks a write that a keeper made"),
        (
            map.is_some_and(|it| it.has_forgotten_a_move(nodes)),
            "it has forgotten the move of a key range",
        ),
        (is_held || is_in_doubt, "it had yet to recover from a loss that was accepted"),
    ];
    let finding = findings.into_iter().find(|(is_found, _)| *is_found);
    Ok(finding.map(|(_, what)| format!("{what} before the upgrade")))
}

impl Lineage {
    fn lacks(&self, mark: &ShardMark, last_write: u64) -> bool {
        if mark.pardons != self.pardons {
            return mark.pardons > self.pardons;
        } else if (1..self.pardoned_ms).contains(&mark.date_ms) {
            // It follows another pardon of the same number, which had been lost when this one was given.
            return false;
        }
        let end = match self.reigns.iter().position(|reign| reign.id == mark.reign) {
            Some(at) => self.reigns.get(at + 1).map_or(last_write, |next| next.after),
            None if self.reigns.len() == MAX_REIGNS => self.reigns[0].after,
            None => 0,
        };
        mark.last_write > end
    }
}

impl Map {
    fn has_forgotten_a_move(&self, nodes: &[&NodeStatus]) -> bool {
        let planned = self.range_move.iter().map(|plan| plan.epoch.0);
        let epochs = self.ranges.iter().map(|range| range.epoch.0).chain(planned);
        let latest = epochs.fold(self.called_off_move, u64::max);
        // Epochs compare only within one record of moves.
        let record = self.origin.max(self.moves_given_up_us);
        let moves = nodes.iter().filter_map(|node| node.last_moves.as_ref());
        moves.filter_map(|moves| moves.epochs.get(&record)).any(|epoch| *epoch > latest)
    }
}
