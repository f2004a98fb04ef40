//! Puts later versions in the place of those of a backup's objects whose bytes have been collected.

use std::collections::{BTreeMap, HashSet};
use std::io::{Read, Seek};
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use prost::Message;

use super::file::{Reader, Row};
use super::versions::VersionRows;
use super::{Backup, BackupError};
use crate::client::succession::{Succession, SuccessionPage, fingerprints};
use crate::format::keys::{NamePosition, Space};
use crate::format::records::{Kept, Record};
use crate::format::{decode, encode};
use crate::{Error, Referrer};

/// The backup is read once for each so many fingerprints, which take about 300 MiB.
const FINGERPRINTS_AT_ONCE: usize = 25_000_000;

/// The names whose objects have lost their bytes.
#[derive(Default)]
pub(super) struct Successors(BTreeMap<Bytes, Replacement>);

struct Replacement {
    /// The latest that is known.
    record: Record,
    /// By key: that which the backup's record held, and those that have come with later ones.
    receipts: BTreeMap<Bytes, Row>,
    /// The name's older versions, newest first, each with its age.
    kept: Vec<(Kept, u64)>,
}

impl<R: Read + Seek> Backup<R> {
    /// Gives each object whose bytes were collected the latest record of its name that storage nodes have.
    /// `pages` goes through all that they keep. Says how many objects that changes.
    pub async fn take_successors<S>(&mut self, pages: impl Fn() -> S) -> Result<usize, BackupError>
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
        let extents = names.values().flat_map(|it| &it.record.layout.extents);
        self.schemes.extend(extents.filter_map(|it| it.chunk).map(|it| (it.group, it.scheme())));
        Ok(names.len())
    }

    fn find_freed(&mut self, freed: &HashSet<u64>) -> Result<(), BackupError> {
        self.file.rewind()?;
        let mut reader = Reader::start(&mut self.file)?;
        while !freed.is_empty()
            && let Some(Row { key, value, age_ms }) = reader.next()?
        {
            if key[0] != Space::Object as u8 {
                continue;
            }
            let record: Record = decode(&value)?;
            if fingerprints(&record.layout).any(|it| freed.contains(&it)) {
                let receipt = (!record.key.is_empty()).then(|| Row {
                    key: NamePosition::within(&key[1..]).receipt(&record.key),
                    value: encode(&record.receipt()),
                    age_ms,
                });
                let receipts = receipt.into_iter().map(|row| (row.key.clone(), row)).collect();
                self.successors.0.insert(key, Replacement { record, receipts, kept: Vec::new() });
            }
        }
        Ok(())
    }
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
