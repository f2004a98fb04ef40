//! What the collector needs: to end abandoned uploads, and proof that a chunk will never be named.
//!
//! A chunk comes to be named in one of two ways: its own upload names it, or an attempt inherits
//! it from a checkpoint or a part. A fence stops the first. After that, reading each
//! [`Referrer`] in order misses nothing.
//!
//! A replaced version needs no fence. The attempts that it inherited from have theirs, and the one
//! that committed it is stopped by its own receipt, and then by the guard.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_model::Version;
use keelhaul_model::chunk::{Chunk, Extent, Layout, Owner, UploadId};

use super::multipart::parts_after;
use super::router::{Bounds, Destination, Router};
use crate::format::commands::{
    Action, ClearParts, Collect, ExpireCheckpoint, ExpireMultipart, Suspect,
};
use crate::format::keys::{self, NamePosition, Note, Space};
use crate::format::records::{Multipart, Progress};
use crate::transport::Query;
use crate::{Error, Garbage, MultipartState, Referrer, Result, Unfinished, format};

/// The most rows in one read, or keys in one command, that are all of one name.
const BATCH_ROWS: usize = 256;
/// How many parts one command clears. Their garbage shares a note, of 400 KB at the most.
const PARTS_PER_NOTE: u32 = 64;
const ALL_VERSIONS: RangeInclusive<Version> = Version::NONE..=Version(u64::MAX);

/// Whose parts count among a name's references.
#[derive(Clone, Copy)]
enum Parts {
    All,
    OfOpenUploads,
    /// The same, and nor does garbage count.
    Needed,
}

/// The keeper's means of freeing chunks. Get it from [`Catalog::collector`](crate::Catalog::collector).
#[derive(Clone, Copy)]
pub struct Collector<'a>(pub(super) &'a Router);

impl Collector<'_> {
    /// Gives a chunk that seems to be an orphan a note, whose age will show how long it has.
    pub async fn suspect(self, owner: &Owner, chunk: Chunk) -> Result<()> {
        let position = self.position(owner).await?;
        let suspect = Action::Suspect(Suspect { position: position.clone(), chunk });
        self.execute(&position, suspect).await.map(drop)
    }

    /// Removes notes, and fences nothing. That is all the proof that a replaced or deleted version
    /// needs: once this has succeeded, its chunks may be deleted.
    ///
    /// A version's note gives its chunks only if no other version has them, and only a recovery can
    /// bring them back. So each command names the epoch at which its notes were scanned, and fails
    /// with [`Error::Conflict`] if that has passed.
    ///
    /// A note goes before its chunks, so that a reader is told that its version is gone instead of
    /// finding holes in it. If the caller crashes before it has deleted them, they are orphans.
    pub async fn remove_notes(self, notes: &[Garbage]) -> Result<()> {
        for run in notes.chunk_by(|a, b| Arc::ptr_eq(&a.range, &b.range)) {
            let [notes, sharing_notes] = [false, true].map(|is_sharing| {
                run.iter()
                    .filter(|it| it.is_sharing == is_sharing)
                    .map(|it| it.key.clone())
                    .collect()
            });
            let remove = Action::Collect(Collect { notes, sharing_notes, ..Collect::default() });
            self.0.execute_in(&run[0].range, remove).await?.is_done()?;
        }
        Ok(())
    }

    /// Turns a checkpoint into a garbage note, unless it has changed. Says whether it did.
    pub async fn expire_checkpoint(self, seen: &Unfinished) -> Result<bool> {
        let position = self.position(&seen.owner).await?;
        let expire = ExpireCheckpoint {
            position: position.clone(),
            digest: seen.position.slice(position.as_bytes().len()..),
            holder: seen.holder,
            stamp_ms: seen.stamp_ms,
        };
        self.execute(&position, Action::ExpireCheckpoint(expire)).await
    }

    /// Aborts an upload, unless it has made progress since it was `seen`. Then, if it has ended,
    /// removes it and its parts, and notes as garbage those that are in no object.
    ///
    /// Says whether it had ended.
    pub async fn clear_multipart(self, seen: &MultipartState) -> Result<bool> {
        let (at, &MultipartState { id, stamp_ms, .. }) = (self.position(&seen.owner).await?, seen);
        let expire =
            Action::ExpireMultipart(ExpireMultipart { position: at.clone(), id, stamp_ms });
        if !seen.has_ended && !self.execute(&at, expire).await? {
            return Ok(false);
        }
        // From here on no part can be written, so what is read cannot go out of date.
        let mut after = 0;
        loop {
            let parts = parts_after(self.0, &at, id, after, PARTS_PER_NOTE).await?;
            let numbers = Vec::from_iter(parts.iter().map(|part| part.info.number));
            let is_last = numbers.len() < PARTS_PER_NOTE as usize;
            after = numbers.last().copied().unwrap_or(after);
            let clear = ClearParts { position: at.clone(), id, numbers, is_last };
            if !self.execute(&at, Action::ClearParts(clear)).await? || is_last {
                return Ok(true);
            }
        }
    }

    /// The layouts of those of a name's records that may have chunks of `uploads`. It reads every
    /// [`Referrer`] of the name, so ask once for many uploads.
    ///
    /// It shows which chunks to leave alone. It does not show that the others may be deleted:
    /// an upload could be about to name them.
    pub async fn references(self, owner: &Owner, uploads: &[UploadId]) -> Result<Vec<Layout>> {
        self.layouts(&self.position(owner).await?, uploads, Parts::All, ALL_VERSIONS).await
    }

    /// The [references](Self::references) whose chunks must still exist.
    ///
    /// It leaves out the parts of uploads that have ended. Their records stay until the keeper clears
    /// them, and by then the object that they became may have been replaced and collected.
    pub async fn live_references(self, owner: &Owner, uploads: &[UploadId]) -> Result<Vec<Layout>> {
        self.layouts(&self.position(owner).await?, uploads, Parts::OfOpenUploads, ALL_VERSIONS)
            .await
    }

    /// Those of the [live references](Self::live_references) that belong to a version or an upload.
    /// Nothing may be deleted on the word of these.
    pub async fn needed_references(
        self,
        owner: &Owner,
        uploads: &[UploadId],
    ) -> Result<Vec<Layout>> {
        self.layouts(&self.position(owner).await?, uploads, Parts::Needed, ALL_VERSIONS).await
    }

    /// The attempts that hold a checkpoint for this name, and so may well be alive.
    pub async fn checkpoint_holders(self, owner: &Owner) -> Result<Vec<UploadId>> {
        let position = self.position(owner).await?;
        let holder = |value: &Bytes| Ok(Some(format::decode::<Progress>(value)?.holder));
        self.pick(Space::Checkpoint, all_of(&position), holder).await
    }

    /// Whether `upload` is known to be unable to commit, now or later.
    ///
    /// It may have committed already: only [references](Self::references) read *after* a true
    /// answer show which of its chunks are garbage.
    pub async fn is_fenced(self, owner: &Owner, upload: &UploadId) -> Result<bool> {
        let (position, retry) = (self.position(owner).await?, &mut self.0.retry());
        let place = Destination::At(position.as_bytes());
        let (_, guard, answer) =
            self.0.read(place, retry, |_| Query::keys([position.fence(*upload)])).await?;
        Ok(guard.expired_uploads.contains(upload.started_ms) || answer.values[0].is_some())
    }

    /// Stops `uploads` from ever committing, and then returns the [references](Self::references).
    /// A chunk of theirs that these layouts do not name, manifests included, may be deleted.
    pub async fn fence(self, owner: &Owner, uploads: &[UploadId]) -> Result<Vec<Layout>> {
        let position = self.position(owner).await?;
        self.raise_fences(&position, uploads, &[]).await?;
        self.prove(&position, uploads, ALL_VERSIONS).await
    }

    /// Like [`Self::fence`], for the `uploads` that wrote the chunks of `notes`, and removes the
    /// notes. They must all be of one name, whose records are read once however many they are.
    pub async fn collect(self, notes: &[Garbage], uploads: &[UploadId]) -> Result<Vec<Layout>> {
        let first = notes.first().filter(|first| notes.iter().all(|it| it.owner == first.owner));
        let Some(first) = first else {
            return Err(Error::Invalid("only one name's notes can be collected together".into()));
        };
        let position = self.position(&first.owner).await?;
        self.raise_fences(&position, uploads, notes).await?;
        self.prove(&position, uploads, versions_to_read(notes)).await
    }

    /// Waits until all that has been read of any name is confirmed.
    pub async fn confirm_reads(self) -> Result<()> {
        let routes = self.0.maps.routes(&mut self.0.retry()).await?;
        let ranges = routes.ranges.iter().map(|it| self.0.confirm(Destination::At(&it.start)));
        try_join_all(Vec::from_iter(ranges)).await.map(drop)
    }

    /// A write that dropped a chunk may yet be lost, until it is confirmed.
    async fn prove(
        self,
        position: &NamePosition,
        uploads: &[UploadId],
        versions: RangeInclusive<Version>,
    ) -> Result<Vec<Layout>> {
        let layouts = self.layouts(position, uploads, Parts::All, versions).await?;
        self.0.confirm(Destination::At(position.as_bytes())).await.map(|()| layouts)
    }

    /// Fences `uploads`, and then removes `notes`, in as few commands as will hold them.
    async fn raise_fences(
        self,
        position: &NamePosition,
        mut uploads: &[UploadId],
        mut notes: &[Garbage],
    ) -> Result<()> {
        let brief = !notes.is_empty() && notes.iter().all(|note| note.brief);
        while !uploads.is_empty() || !notes.is_empty() {
            let fenced = uploads.split_off(..uploads.len().min(BATCH_ROWS)).unwrap_or_default();
            let room = notes.len().min(BATCH_ROWS - fenced.len());
            let removed = notes.split_off(..room).unwrap_or_default();
            let collect = Collect {
                position: position.clone(),
                uploads: fenced.to_vec(),
                brief,
                notes: removed.iter().map(|note| note.key.clone()).collect(),
                sharing_notes: Vec::new(),
            };
            self.execute(position, Action::Collect(collect)).await?;
        }
        Ok(())
    }

    /// The order of these reads is what makes collection safe. See [`Referrer`].
    async fn layouts(
        self,
        position: &NamePosition,
        uploads: &[UploadId],
        parts: Parts,
        versions: RangeInclusive<Version>,
    ) -> Result<Vec<Layout>> {
        let uploads: BTreeSet<_> = uploads.iter().copied().map(keys::upload_bytes).collect();
        let matters = |extent: &Extent| match extent.chunk.and_then(|chunk| chunk.id?.upload) {
            Some(upload) if extent.depth == 0 => uploads.contains(&keys::upload_bytes(upload)),
            _ => true,
        };
        let relevant = |layout: Layout| Some(layout).filter(|it| it.extents.iter().any(matters));

        let mut layouts = Vec::new();
        let referrers = match parts {
            // A shared layout outlasts its versions. Without it, an undo may come between two reads.
            Parts::Needed => {
                use Referrer::{Checkpoint, Kept, Object, Part};
                [Checkpoint, Part, Object, Kept, Object, Kept]
            }
            _ => Referrer::ALL,
        };
        for referrer in referrers {
            let runs = match (referrer, parts) {
                (Referrer::Part, Parts::OfOpenUploads | Parts::Needed) => {
                    let if_open = |value: &Bytes| {
                        let Multipart { id, used, .. } = format::decode(value)?;
                        Ok(used.is_none().then(|| parts_of(position, id)))
                    };
                    self.pick(Space::Multipart, all_of(position), if_open).await?
                }
                (Referrer::Object, _) => {
                    // A key costs the shard less than a scan does.
                    let (place, retry) =
                        (Destination::At(position.as_bytes()), &mut self.0.retry());
                    let (.., answer) =
                        self.0.read(place, retry, |_| Query::keys([position.object()])).await?;
                    layouts.extend(
                        answer.values[0].as_ref().map(|it| referrer.layout(it)).transpose()?,
                    );
                    continue;
                }
                (Referrer::Kept, _) => vec![kept_of(position, &versions)],
                (Referrer::Garbage, _) => vec![notes_of(position, &versions)],
                _ => vec![all_of(position)],
            };
            for run in runs {
                let choose = |value: &Bytes| referrer.layout(value).map(relevant);
                layouts.extend(self.pick(referrer.space(), run, choose).await?);
            }
        }
        Ok(layouts)
    }

    /// What `choose` makes of each record from one position up to another.
    async fn pick<T>(
        self,
        space: Space,
        (start, until): (Vec<u8>, Option<Vec<u8>>),
        choose: impl Fn(&Bytes) -> Result<Option<T>>,
    ) -> Result<Vec<T>> {
        let (mut chosen, mut next) = (Vec::new(), Some(start));
        while let Some(from) = next {
            let bounds = Bounds { space, from: &from, until: until.as_deref(), limit: BATCH_ROWS };
            let scan = self.0.scan(bounds, &mut self.0.retry()).await?;
            for (_, value) in scan.rows {
                chosen.extend(choose(&value)?);
            }
            next = scan.next;
        }
        Ok(chosen)
    }

    /// Says whether the command was done, or declined.
    async fn execute(self, at: &NamePosition, action: Action) -> Result<bool> {
        self.0.execute(Destination::At(at.as_bytes()), action, &mut self.0.retry()).await?.is_done()
    }

    pub(super) async fn position(self, owner: &Owner) -> Result<NamePosition> {
        self.0.position(owner.bucket_id, &owner.name, &mut self.0.retry()).await
    }
}

/// The run of positions that holds a name's records.
fn all_of(position: &NamePosition) -> (Vec<u8>, Option<Vec<u8>>) {
    (position.as_bytes().to_vec(), keys::successor(position.as_bytes()))
}

/// The run of positions that holds one upload's parts.
fn parts_of(position: &NamePosition, id: UploadId) -> (Vec<u8>, Option<Vec<u8>>) {
    (position.part(id, 0)[1..].to_vec(), Some(keys::just_after(&position.part(id, u32::MAX)[1..])))
}

/// The run of positions that holds the kept versions with these ids.
fn kept_of(position: &NamePosition, ids: &RangeInclusive<Version>) -> (Vec<u8>, Option<Vec<u8>>) {
    (
        position.kept(ids.end().0)[1..].to_vec(),
        Some(keys::just_after(&position.kept(ids.start().0)[1..])),
    )
}

/// The run of positions that holds the garbage notes of `versions`.
fn notes_of(
    position: &NamePosition,
    versions: &RangeInclusive<Version>,
) -> (Vec<u8>, Option<Vec<u8>>) {
    let note_of = |version: &Version| position.garbage(Note::Version(*version))[1..].to_vec();
    (note_of(versions.start()), Some(keys::just_after(&note_of(versions.end()))))
}

/// The replaced versions that may have chunks of `notes`. A hot name has a hundred thousand
/// waiting, but most notes know the only one, or by a result of 0, that there is none.
fn versions_to_read(notes: &[Garbage]) -> RangeInclusive<Version> {
    if notes.iter().any(|note| note.result.is_none()) {
        return ALL_VERSIONS;
    }
    let results =
        || notes.iter().filter_map(|note| note.result).filter(|version| *version != Version::NONE);
    results().min().unwrap_or_default()..=results().max().unwrap_or_default()
}
