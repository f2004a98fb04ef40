//! Puts later versions in the place of those of a backup's objects whose bytes have been collected.

use std::collections::{BTreeMap, HashSet};
use std::io::{Read, Seek};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use keelhaul_model::chunk::Layout;
use prost::Message;

use super::file::{Reader, Row};
use super::remains::{are_gone, are_listed_gone};
use super::versions::VersionRows;
use super::{Backup, BackupError};
use crate::format::keys::{NamePosition, Space, owner_at};
use crate::format::records::{Kept, Receipt, Record};
use crate::format::{decode, encode};
use crate::transport::recovery::Visit;
use crate::{Error, Referrer};

/// The backup is read once for each so many fingerprints, which take about 300 MiB.
const FINGERPRINTS_AT_ONCE: usize = 25_000_000;

/// So many objects' chunks are looked for at once.
const OBJECTS_AT_ONCE: usize = 2048;

/// What the keeper of storage format 6 gave two nodes before it deleted chunks.
#[derive(Clone, PartialEq, Message)]
struct SuccessionPage {
    #[prost(message, repeated, tag = "1")]
    successions: Vec<Succession>,
}

/// A name's record, and chunks of that name that it does not have.
#[derive(Clone, PartialEq, Message)]
struct Succession {
    /// The object's row, as its shard had it.
    #[prost(bytes = "bytes", tag = "1")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
    /// The [`fingerprints`] of the chunks that were about to go. For a version, its first stands for all.
    #[prost(fixed64, repeated, tag = "3")]
    freed: Vec<u64>,
    /// The rows of the chosen keys that made the object what it is, unless its record holds its own.
    #[prost(message, repeated, tag = "4")]
    receipts: Vec<Row>,
}

fn fingerprints(layout: &Layout) -> impl Iterator<Item = u64> {
    let ids = layout.extents.iter().filter_map(|extent| extent.chunk?.id);
    ids.filter_map(|id| Some(id.upload?.random.wrapping_add(id.sequence.into())))
}

/// The names whose objects have lost their bytes.
#[derive(Default)]
pub(super) struct Successors(BTreeMap<Bytes, Replacement>);

/// A name of the backup whose object may have lost its bytes.
struct Suspect {
    /// As the backup has it.
    layout: Layout,
    /// If not, only its manifests can tell.
    is_gone: bool,
    later: Replacement,
}

struct Replacement {
    /// The latest that is known.
    record: Record,
    /// By key: that which the backup's record held, and those that have come with later ones.
    receipts: BTreeMap<Bytes, Row>,
    /// The name's older versions, newest first, each with its age.
    kept: Vec<(Kept, u64)>,
}

impl<R: Read + Seek> Backup<R> {
    /// Gives each object whose bytes the storage `nodes` no longer have the record that its name has in the
    /// latest of `salvages` that has one. Without any, it goes by the nodes' successions.
    ///
    /// Says how many objects that changes.
    pub async fn take_successors(
        &mut self,
        nodes: &[Visit],
        salvages: Vec<impl Read>,
    ) -> Result<usize, BackupError> {
        self.read_successions(|| stream::iter(nodes).flat_map(Visit::successions)).await?;
        if !salvages.is_empty() {
            let mut suspects = self.find_suspects(nodes).await?;
            for salvage in salvages {
                take_later(&mut suspects, salvage)?;
            }
            for (key, Suspect { layout, is_gone, later }) in suspects {
                if later.record.layout != layout
                    && (is_gone || are_listed_gone(&layout, nodes).await?)
                {
                    self.successors.0.insert(key, later);
                }
            }
        }
        for (key, Replacement { record, .. }) in &mut self.successors.0 {
            // A bucket that began to keep versions after the backup has no rule that would free this one.
            let state = self.buckets.states.get(&owner_at(&key[1..])?.bucket_id);
            record.info.versioned &= state.is_some_and(|it| it.versioning.is_some());
        }
        let extents = self.successors.0.values().flat_map(|it| &it.record.layout.extents);
        self.schemes.extend(extents.filter_map(|it| it.chunk).map(|it| (it.group, it.scheme())));
        Ok(self.successors.0.len())
    }

    async fn find_suspects(
        &mut self,
        nodes: &[Visit],
    ) -> Result<BTreeMap<Bytes, Suspect>, BackupError> {
        self.file.rewind()?;
        let (mut reader, mut suspects) = (Reader::start(&mut self.file)?, BTreeMap::new());
        let (mut objects, mut has_ended) = (Vec::new(), false);
        while !has_ended {
            match reader.next()? {
                Some(row) if row.key[0] == Space::Object as u8 => {
                    let record: Record = decode(&row.value)?;
                    objects.push((row, record));
                }
                other => has_ended = other.is_none(),
            }
            if has_ended || objects.len() == OBJECTS_AT_ONCE {
                let layouts = Vec::from_iter(objects.iter().map(|it| &it.1.layout));
                let verdicts = are_gone(&layouts, nodes).await?;
                for ((row, record), is_gone) in objects.drain(..).zip(verdicts) {
                    if is_gone || record.layout.extents.iter().any(|it| it.depth > 0) {
                        let (layout, later) =
                            (record.layout.clone(), Replacement::of(&row, record));
                        suspects.insert(row.key, Suspect { layout, is_gone, later });
                    }
                }
            }
        }
        Ok(suspects)
    }

    /// `pages` goes through all the successions that storage nodes keep.
    async fn read_successions<S>(&mut self, pages: impl Fn() -> S) -> Result<(), BackupError>
    where
        S: Stream<Item = Result<Bytes, String>>,
    {
        let successions = || {
            pages().map_err(BackupError::Member).and_then(async |page| {
                let page = SuccessionPage::decode(page);
                Ok(page.map_err(|why| Error::Corrupt(why.to_string()))?.successions)
            })
        };
        let (mut first_pass, mut freed) = (pin!(successions()), HashSet::new());
        while let Some(page) = first_pass.try_next().await? {
            freed.extend(page.into_iter().flat_map(|it| it.freed));
            if freed.len() >= FINGERPRINTS_AT_ONCE {
                self.find_freed(&std::mem::take(&mut freed))?;
            }
        }
        self.find_freed(&freed)?;

        let (mut second_pass, names) = (pin!(successions()), &mut self.successors.0);
        while !names.is_empty()
            && let Some(page) = second_pass.try_next().await?
        {
            for Succession { key, value, freed, receipts: later } in page {
                let Some(Replacement { record, receipts, .. }) = names.get_mut(&key) else {
                    continue;
                };
                receipts.extend(later.into_iter().map(|row| (row.key.clone(), row)));
                let other: Record = decode(&Bytes::copy_from_slice(&value))?;
                // Other folders of the shard may have given it any version.
                let is_retry = (other.info.size, other.info.checksum)
                    == (record.info.size, record.info.checksum)
                    && fingerprints(&record.layout).any(|it| freed.contains(&it));
                if other.info.version > record.info.version || is_retry {
                    *record = other;
                }
            }
        }
        Ok(())
    }

    fn find_freed(&mut self, freed: &HashSet<u64>) -> Result<(), BackupError> {
        self.file.rewind()?;
        let mut reader = Reader::start(&mut self.file)?;
        while !freed.is_empty()
            && let Some(row) = reader.next()?
        {
            if row.key[0] != Space::Object as u8 {
                continue;
            }
            let record: Record = decode(&row.value)?;
            if fingerprints(&record.layout).any(|it| freed.contains(&it)) {
                self.successors.0.insert(row.key.clone(), Replacement::of(&row, record));
            }
        }
        Ok(())
    }
}

/// Gives the `suspects` their records in `salvage`, and the receipts of their chosen keys.
fn take_later(
    suspects: &mut BTreeMap<Bytes, Suspect>,
    salvage: impl Read,
) -> Result<(), BackupError> {
    let mut reader = Reader::start(salvage)?;
    while !suspects.is_empty()
        && let Some(row) = reader.next()?
    {
        let is_object = row.key[0] == Space::Object as u8;
        if (is_object || row.key[0] == Space::Receipt as u8)
            && let Some(Suspect { later: name, .. }) =
                suspects.get_mut(&NamePosition::within(&row.key[1..]).object())
        {
            if is_object {
                name.record = decode(&row.value)?;
            } else if decode::<Receipt>(&row.value)?.key_date().is_none() {
                name.receipts.insert(row.key.clone(), row);
            }
        }
    }
    Ok(())
}

impl Successors {
    /// The rows of `file`, with those of the replaced names made anew at the end.
    pub(super) fn rows(
        mut self,
        mut file: Reader<impl Read>,
    ) -> impl Iterator<Item = Result<Row, BackupError>> {
        let (mut has_ended, mut made) = (false, Vec::new().into_iter());
        let mut next = move || loop {
            if let Some(row) = made.next() {
                return Ok(Some(row));
            } else if has_ended {
                let Some((key, name)) = self.0.pop_first() else { return Ok(None) };
                made = name.rows(&NamePosition::within(&key[1..])).into_iter();
            } else if let Some(row) = file.next()? {
                if !self.withholds(&row)? {
                    return Ok(Some(row));
                }
            } else {
                has_ended = true;
            }
        };
        std::iter::from_fn(move || next().transpose())
    }

    fn withholds(&mut self, Row { key, value, age_ms }: &Row) -> Result<bool, Error> {
        let Some(referrer) = Referrer::of_key(key).filter(|_| !self.0.is_empty()) else {
            return Ok(false);
        };
        let Some(name) = self.0.get_mut(&NamePosition::within(&key[1..]).object()) else {
            return Ok(false);
        };
        if referrer == Referrer::Kept {
            name.kept.push((decode(value)?, *age_ms));
        }
        Ok(true)
    }
}

impl Replacement {
    /// As yet the same as the backup's `row`, which has `record`.
    fn of(row: &Row, record: Record) -> Self {
        let receipt = (!record.key.is_empty()).then(|| Row {
            key: NamePosition::within(&row.key[1..]).receipt(&record.key),
            value: encode(&record.receipt()),
            age_ms: row.age_ms,
        });
        let receipts = receipt.into_iter().map(|row| (row.key.clone(), row)).collect();
        Self { record, receipts, kept: Vec::new() }
    }

    fn rows(self, at: &NamePosition) -> Vec<Row> {
        let Self { mut record, mut receipts, mut kept } = self;
        // A retry's record holds the receipt that its client was given.
        receipts.remove(&at.receipt(&record.key));
        // One of them is the latest again if all later ones have been removed.
        kept.retain(|(old, _)| old.record.info.id() < record.info.id());
        // An undo has the chunks of one of them, which may not have been shared yet.
        for (Kept { record: old, .. }, _) in &mut kept {
            if old.layout == record.layout && !old.layout.extents.is_empty() {
                old.shared = Some(*record.shared.get_or_insert(old.info.id()));
            }
        }
        // Its age is not known. As a new one, it is neither unlocked nor expired too soon.
        let latest = (Kept { record, is_marker: false, replaced: None }, 0);
        let (mut rows, mut versions) =
            (Vec::from_iter(receipts.into_values()), VersionRows::default());
        for (version, age_ms) in [latest].into_iter().chain(kept) {
            rows.extend(versions.of(at.clone(), version, Duration::from_millis(age_ms)));
        }
        rows
    }
}
