//! What takes the place of a version whose chunks are about to be deleted.
//!
//! An old copy of a shard, or a backup, may still have that version's record. So the keeper first leaves
//! the name's present record on storage nodes, where a recovery finds it.

use bytes::Bytes;
use keelhaul_model::chunk::Layout;
use prost::Message;

use super::router::Destination;
use crate::format::keys::NamePosition;
use crate::transport::Query;
use crate::{Collector, Error, Garbage, Result};

/// So many of the largest records take about 1 MiB.
const NAMES_PER_PAGE: usize = 128;

/// What a storage node is given to keep. It does not look inside.
#[derive(Clone, PartialEq, Message)]
pub(super) struct SuccessionPage {
    #[prost(message, repeated, tag = "1")]
    pub(super) successions: Vec<Succession>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Succession {
    /// The object's row, as its shard had it.
    #[prost(bytes = "bytes", tag = "1")]
    pub(super) key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    pub(super) value: Bytes,
    /// The [`fingerprint`] of each earlier layout of that name whose chunks were about to go.
    #[prost(fixed64, repeated, tag = "3")]
    pub(super) freed: Vec<u64>,
}

/// Stands for a layout, if that has any chunk. Versions have all their chunks in common, or none.
pub(super) fn fingerprint(layout: &Layout) -> Option<u64> {
    let id = layout.extents.first()?.chunk?.id?;
    Some(id.upload?.random.wrapping_add(id.sequence.into()))
}

impl Collector<'_> {
    /// The pages that storage nodes must have before the chunks of these replaced versions are deleted.
    /// They hold only confirmed records. A name that has no object needs none.
    pub async fn successions(self, notes: &[Garbage]) -> Result<Vec<Bytes>> {
        let notes = Vec::from_iter(notes.iter().filter(|it| !it.layout.extents.is_empty()));
        let names = Vec::from_iter(notes.chunk_by(|a, b| a.owner == b.owner));
        let ranges = names.chunk_by(|a, b| std::sync::Arc::ptr_eq(&a[0].range, &b[0].range));
        let mut pages = Vec::new();
        for names in Vec::from_iter(ranges.flat_map(|it| it.chunks(NAMES_PER_PAGE))) {
            let page = self.page_of(names).await?;
            if !page.successions.is_empty() {
                pages.push(page.encode_to_vec().into());
            }
        }
        Ok(pages)
    }

    /// Each of `names` has the notes of one name, and all were found in one range.
    async fn page_of(self, names: &[&[&Garbage]]) -> Result<SuccessionPage> {
        let key_of = |notes: &&[&Garbage]| NamePosition::within(&notes[0].key[1..]).object();
        let (keys, scanned) = (Vec::from_iter(names.iter().map(key_of)), &names[0][0].range);
        let (place, retry) = (Destination::At(&scanned.start), &mut self.0.retry());
        let (range, _, answer) = self.0.read(place, retry, |_| Query::keys(keys.clone())).await?;
        if range.epoch != scanned.epoch {
            return Err(Error::Conflict);
        }
        let mut successions = Vec::new();
        for ((key, value), notes) in keys.into_iter().zip(answer.values).zip(names) {
            let freed = notes.iter().filter_map(|it| fingerprint(&it.layout)).collect();
            successions.extend(value.map(|value| Succession { key, value, freed }));
        }
        self.0.confirm(place).await.map(|()| SuccessionPage { successions })
    }
}
