//! Judges whether a shard's archive is whole: a snapshot, and the log since, each in two failure domains.
//!
//! Nothing says which witness has which write. So whenever any may have lost one, a new snapshot takes
//! the place of all that came before.

use std::collections::BTreeMap;

use keelhaul_model::cluster::StorageNode;
use keelhaul_model::note::{Label, Shelf, Standing, Volume, Witness};

use crate::survey::Survey;

/// A snapshot is due once some node's log of the shard is so many times as large as the last one, and has
/// so many bytes. More would save work, and take more room and a longer replay.
const LOG_PER_SNAPSHOT: u64 = 2;
const LEAST_LOG_BYTES: u64 = 16 << 20;
/// Nothing notices a machine that is put back together with its memory, so a shard that is written gets a new snapshot this often.
const MAX_AGE_MS: u64 = 86_400_000;

/// Those of the storage nodes that have answered, by name.
pub(crate) struct Shelves<'a>(pub(crate) BTreeMap<&'a str, (&'a StorageNode, Shelf)>);

/// Why an archive may not be whole.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum Lack {
    #[error("it has none yet")]
    Snapshot,
    #[error("{0} has started, or has lost its part")]
    Emptied(String),
    #[error("its witnesses have changed")]
    Witnesses,
    #[error("too few nodes have the last")]
    Copies,
    #[error("the log lacks some writes")]
    Writes,
}

impl<'a> Shelves<'a> {
    pub(crate) fn of(survey: &'a Survey) -> Self {
        let shelf = |node: &'a StorageNode| {
            Some((&*node.name, (node, survey.status(node.id)?.shelf.clone()?)))
        };
        Self(survey.map.storage_nodes.iter().filter_map(shelf).collect())
    }

    pub(crate) fn get(&self, name: &str) -> Option<&Shelf> {
        self.0.get(name).map(|(_, shelf)| shelf)
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.0.values().flat_map(|(_, shelf)| &shelf.volumes).map(|volume| volume.bytes).sum()
    }

    /// The shard's latest snapshot, if its archive is whole. A silent witness is trusted until it is
    /// taken off the list.
    pub(crate) fn snapshot_of(&self, standing: &Standing) -> Result<(&Volume, &Label), Lack> {
        let volumes = self.0.values().flat_map(|(_, shelf)| shelf.of_book(standing.book));
        let snapshots = volumes.filter_map(|volume| Some((volume, volume.label.as_ref()?)));
        let latest = snapshots.max_by_key(|(_, label)| (label.from, label.taken_ms));
        let ((volume, label), list) =
            latest.zip(standing.witnesses.as_ref()).ok_or(Lack::Snapshot)?;
        let is_emptied =
            |(name, id): &(&String, &u64)| self.get(name).is_some_and(|shelf| shelf.id != **id);
        let is_new =
            |it: &Witness| self.get(&it.name).is_some() && !label.shelves.contains_key(&it.name);
        let may_hold =
            |it: &Witness| self.get(&it.name).is_none_or(|it| it.volumes.contains(volume));
        if let Some((name, _)) = label.shelves.iter().find(is_emptied) {
            Err(Lack::Emptied(name.clone()))
        } else if label.from.unwrap_or_default().write < standing.unarchived {
            Err(Lack::Writes)
        } else if label.witnesses != list.epoch || list.nodes.iter().any(is_new) {
            Err(Lack::Witnesses)
        } else if !list.confirms(may_hold) {
            Err(Lack::Copies)
        } else {
            Ok((volume, label))
        }
    }

    /// Whether the log since this snapshot has grown long or old enough for another.
    pub(crate) fn has_outgrown(&self, snapshot: &Volume, label: &Label, now_ms: u64) -> bool {
        self.0.values().any(|(_, shelf)| {
            let logs = shelf.of_book(snapshot.book).filter(|it| !it.is_snapshot);
            let bytes: u64 = logs.map(|it| it.bytes).sum();
            let is_crowded = shelf.log_bytes() > shelf.log_room / 2;
            bytes > LEAST_LOG_BYTES.max(LOG_PER_SNAPSHOT * snapshot.bytes)
                || is_crowded && bytes > shelf.log_room / 64
                || bytes > 0 && now_ms.abs_diff(label.taken_ms) > MAX_AGE_MS
        })
    }
}
