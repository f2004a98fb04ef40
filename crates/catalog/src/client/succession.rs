//! What takes the place of a version whose chunks are about to be deleted.
//!
//! An old copy of a shard, or a backup, may still have that version's record. So the keeper first leaves
//! the name's present record on storage nodes, where a recovery finds it. It does so for a dead attempt's
//! chunks too, since other folders of the shard may have that attempt's unconfirmed commit.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_model::chunk::{ChunkId, Layout, Owner};
use prost::Message;

use super::backup::file::Row;
use super::router::{Bounds, Destination};
use crate::format::decode;
use crate::format::keys::{self, NamePosition, Space};
use crate::format::records::{Receipt, Record};
use crate::transport::Query;
use crate::{Collector, Error, Garbage, Result};

/// So many of the largest records take about 1 MiB.
const NAMES_PER_READ: usize = 64;
/// A page ends once it has this much, which is half of what a storage node takes.
const PAGE_BYTES: usize = 1 << 20;
/// For each name: that of the put, and those of the latest sets.
const MAX_RECEIPTS: usize = 32;

/// What a storage node is given to keep. It does not look inside.
#[derive(Clone, PartialEq, Message)]
pub(super) struct SuccessionPage {
    #[prost(message, repeated, tag = "1")]
    pub(super) successions: Vec<Succession>,
}

/// A name's record, and chunks of that name that it does not have.
#[derive(Clone, PartialEq, Message)]
pub struct Succession {
    /// The object's row, as its shard had it.
    #[prost(bytes = "bytes", tag = "1")]
    pub(super) key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub(super) value: Bytes,
    /// The [`fingerprint`] of each chunk that was about to go. For a version, its first stands for all.
    #[prost(fixed64, repeated, tag = "3")]
    pub(super) freed: Vec<u64>,
    /// The rows of the chosen keys that made the object what it is, unless its record holds its own.
    #[prost(message, repeated, tag = "4")]
    pub(super) receipts: Vec<Row>,
}

impl Succession {
    /// What storage nodes are to be given.
    pub fn pages(all: &[Self]) -> Vec<Bytes> {
        let (mut pages, mut page) = (Vec::new(), Vec::new());
        for succession in all {
            // The encodings of two pages, joined, are one page.
            page.extend(SuccessionPage { successions: vec![succession.clone()] }.encode_to_vec());
            if page.len() >= PAGE_BYTES {
                pages.push(std::mem::take(&mut page).into());
            }
        }
        pages.extend((!page.is_empty()).then(|| page.into()));
        pages
    }
}

fn fingerprint(id: ChunkId) -> Option<u64> {
    Some(id.upload?.random.wrapping_add(id.sequence.into()))
}

pub(super) fn fingerprints(layout: &Layout) -> impl Iterator<Item = u64> {
    layout.extents.iter().filter_map(|extent| fingerprint(extent.chunk?.id?))
}

impl Collector<'_> {
    /// The pages that storage nodes must have before the chunks of these replaced versions are deleted.
    /// They hold only confirmed records. A name that has no object needs none.
    pub async fn successions(self, notes: &[Garbage]) -> Result<Vec<Bytes>> {
        let notes = Vec::from_iter(notes.iter().filter(|it| !it.layout.extents.is_empty()));
        let names = Vec::from_iter(notes.chunk_by(|a, b| a.owner == b.owner));
        let ranges = names.chunk_by(|a, b| std::sync::Arc::ptr_eq(&a[0].range, &b[0].range));
        let mut pages = Vec::new();
        for names in Vec::from_iter(ranges.flat_map(|it| it.chunks(NAMES_PER_READ))) {
            pages.extend(Succession::pages(&self.page_of(names).await?));
        }
        Ok(pages)
    }

    /// The same for `orphans` of one name.
    pub async fn succession(
        self,
        owner: &Owner,
        orphans: Vec<ChunkId>,
    ) -> Result<Option<Succession>> {
        if orphans.is_empty() {
            return Ok(None);
        }
        let (position, retry) = (self.position(owner).await?, &mut self.0.retry());
        let (place, key) = (Destination::At(position.as_bytes()), position.object());
        let (_, _, mut answer) = self.0.read(place, retry, |_| Query::keys([key.clone()])).await?;
        let Some(value) = answer.values.pop().flatten() else { return Ok(None) };
        let freed = orphans.into_iter().filter_map(fingerprint).collect();
        let succession = self.with_receipts(key, value, freed).await?;
        self.0.confirm(place).await.map(|()| Some(succession))
    }

    async fn with_receipts(self, key: Bytes, value: Bytes, freed: Vec<u64>) -> Result<Succession> {
        let (Record { info, shared, .. }, mut found) = (decode(&value)?, BTreeMap::new());
        // Only a record with a shared layout holds no receipt. That has the number of the put's version.
        let Some(first) = shared else {
            return Ok(Succession { key, value, freed, receipts: Vec::new() });
        };
        let until = keys::successor(&key[1..]);
        for space in [Space::Receipt, Space::OldReceipt] {
            let mut next = Some(key[1..].to_vec());
            while let Some(from) = next {
                let bounds = Bounds { space, from: &from, until: until.as_deref(), limit: 1024 };
                let scan = self.0.scan(bounds, None, &mut self.0.retry()).await?;
                for (position, value) in scan.rows {
                    let (receipt, key) =
                        (decode::<Receipt>(&value)?, Space::Receipt.key(&position));
                    if receipt.key_date().is_none()
                        && (first..=info.version).contains(&receipt.version.0)
                    {
                        found.insert((receipt.version, position), Row { key, value, age_ms: 0 });
                    }
                    if let Some(second) =
                        found.keys().nth(1).filter(|_| found.len() > MAX_RECEIPTS).cloned()
                    {
                        found.remove(&second);
                    }
                }
                next = scan.next;
            }
        }
        Ok(Succession { key, value, freed, receipts: found.into_values().collect() })
    }

    /// Each of `names` has the notes of one name, and all were found in one range.
    async fn page_of(self, names: &[&[&Garbage]]) -> Result<Vec<Succession>> {
        let key_of = |notes: &&[&Garbage]| NamePosition::within(&notes[0].key[1..]).object();
        let (keys, scanned) = (Vec::from_iter(names.iter().map(key_of)), &names[0][0].range);
        let (place, retry) = (Destination::At(&scanned.start), &mut self.0.retry());
        let (range, _, answer) = self.0.read(place, retry, |_| Query::keys(keys.clone())).await?;
        if range.epoch != scanned.epoch {
            return Err(Error::Conflict);
        }
        let mut successions = Vec::new();
        for ((key, value), notes) in keys.into_iter().zip(answer.values).zip(names) {
            let freed = notes.iter().filter_map(|it| fingerprints(&it.layout).next()).collect();
            successions.extend(value.map(|value| self.with_receipts(key, value, freed)));
        }
        let successions = try_join_all(successions).await?;
        self.0.confirm(place).await.map(|()| successions)
    }
}
