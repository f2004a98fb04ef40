//! What the collector needs: candidates, and proof that a chunk will never be named again.
//!
//! A chunk comes to be named in one of two ways: its own upload names it, or an attempt inherits
//! it from a checkpoint or a part. A fence stops the first. After that a chunk can only move
//! forwards, from checkpoint to part to record to replaced version, or drop out. So reading those
//! four in that order misses nothing, and needs neither a snapshot nor a quiet moment.
//!
//! A replaced version needs no fence. The attempts that it inherited from have theirs, and the one
//! that committed it is stopped by its own receipt, and then by the horizon that passed that.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use bytes::Bytes;
use keelhaul_model::chunk::{Chunk, Extent, Layout, Owner, UploadId};
use prost::Message;

use crate::keys::{self, Note, Position, Space};
use crate::records::{self, Discard, Fence, Guard, Progress, Record, StoredPart};
use crate::routes::Place;
use crate::transact::Bounds;
use crate::view::{Snapshot, View};
use crate::{Catalog, Error, Object, Pace, Result, now_ms, rules};

pub(crate) const PAGE_ROWS: usize = 256;
const FIRST_ROWS: usize = 4;
const ALL_VERSIONS: RangeInclusive<u64> = 0..=u64::MAX;

/// What is left of a scan. The default is all of the catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor {
    from: Vec<u8>,
    until: Option<Vec<u8>>,
}

/// Part of a scan. It may be empty without being the last.
#[derive(Clone, Debug)]
pub struct Page<T> {
    /// What was found.
    pub items: Vec<T>,
    /// Where to go on, unless this was the end.
    pub next: Option<Cursor>,
}

/// Chunks that are probably no longer needed.
#[derive(Clone, Debug)]
pub struct Garbage {
    /// The name that they were written for.
    pub owner: Owner,
    /// How many [ticks](Catalog::tick) the note of a version or a suspect has seen.
    pub ticks: u64,
    /// The candidates.
    pub layout: Layout,
    /// The replaced or deleted version that they belong to, which downloads may still be reading.
    pub version: Option<u64>,
    /// It was made by [`Catalog::suspect`], so its upload may be alive.
    pub is_suspect: bool,
    result: Option<u64>,
    brief: bool,
    key: Bytes,
}

/// An upload that has a checkpoint.
#[derive(Clone, Debug)]
pub struct Unfinished {
    /// The name that it is for.
    pub owner: Owner,
    /// When it last made progress, or was resumed.
    pub updated_ms: u64,
    /// How many [ticks](Catalog::tick) it has seen since.
    pub ticks: u64,
    /// What it has saved.
    pub layout: Layout,
    key: Bytes,
    holder: UploadId,
}

impl Catalog {
    /// Divides a scan by key ranges, so that the shards can work on it side by side.
    pub async fn cursors(&self) -> Result<Vec<Cursor>> {
        let routes = self.routes(&mut self.patience()).await?;
        let ranges = routes.ranges.iter();
        Ok(ranges.map(|it| Cursor { from: it.start.clone(), until: it.end.clone() }).collect())
    }

    /// Scans the garbage notes.
    pub async fn garbage(&self, cursor: &Cursor) -> Result<Page<Garbage>> {
        let parse = |owner, key, value: &[u8], guard: &Guard| {
            let Discard { layout, info, tick, result, brief, suspect, .. } =
                records::decode(value)?;
            let (ticks, version) = (guard.ticks_since(tick), info.map(|it| it.version));
            Ok(Garbage { owner, ticks, layout, version, is_suspect: suspect, result, brief, key })
        };
        self.page(Space::Garbage, cursor, parse).await
    }

    /// Scans the checkpoints.
    pub async fn checkpoints(&self, cursor: &Cursor) -> Result<Page<Unfinished>> {
        let parse = |owner, key, value: &[u8], guard: &Guard| {
            let Progress { updated_ms, tick, layout, holder, .. } = records::decode(value)?;
            let ticks = guard.ticks_since(tick);
            Ok(Unfinished { owner, updated_ms, ticks, layout, key, holder })
        };
        self.page(Space::Checkpoint, cursor, parse).await
    }

    /// Scans the live objects of all buckets.
    pub async fn objects(&self, cursor: &Cursor) -> Result<Page<(Owner, Object)>> {
        let parse = |owner, _, value: &[u8], _: &Guard| Ok((owner, Object::decode(value)?));
        self.page(Space::Object, cursor, parse).await
    }

    /// Gives a chunk that seems to be an orphan a note, whose ticks will show how long it has.
    pub async fn suspect(&self, owner: &Owner, chunk: Chunk) -> Result<()> {
        let position = self.position_of(owner).await?;
        let key = position.garbage(Note::Suspect(chunk.id.unwrap_or_default()));
        let note = |view: &mut View<'_>| {
            if !view.has(&key) {
                let extents = vec![Extent { chunk: Some(chunk), ..Extent::default() }];
                let (layout, tick) = (Layout { extents, ..Layout::default() }, view.guard()?.tick);
                let note = Discard { since_ms: now_ms(), layout, tick, ..Discard::default() };
                view.put(key.clone(), &Discard { suspect: true, ..note });
            }
            Ok(())
        };
        let (place, hope) = (Place::At(position.as_bytes()), Some(Snapshot::new()));
        self.transact_hoping(place, &mut self.patience(), hope, note).await
    }

    /// Removes a suspect's note, and proves nothing.
    pub async fn dismiss(&self, note: &Garbage) -> Result<()> {
        let remove = |view: &mut View<'_>| {
            view.remove(note.key.clone());
            Ok(())
        };
        let (place, hope) = (Place::At(&note.key[1..]), Some(Snapshot::new()));
        self.transact_hoping(place, &mut self.patience(), hope, remove).await
    }

    /// Turns a checkpoint into a garbage note, unless it has changed. Says whether it did.
    pub async fn expire_checkpoint(&self, seen: &Unfinished) -> Result<bool> {
        let position = self.position_of(&seen.owner).await?;
        let expire = |view: &mut View<'_>| match view.get::<Progress>(&seen.key)? {
            Some(now) if now.holder == seen.holder && now.updated_ms == seen.updated_ms => {
                let digest = &seen.key[1 + position.as_bytes().len()..];
                rules::drop_checkpoint(view, &position, digest, now, now_ms());
                Ok(true)
            }
            _ => Ok(false),
        };
        self.transact(Place::At(position.as_bytes()), &mut self.patience(), expire).await
    }

    /// The layout of a name's record, and of those of its checkpoints, parts and replaced versions
    /// that may have chunks of `uploads`. It reads all of those, so ask once for many uploads.
    ///
    /// It shows which chunks to leave alone. It does not show that the others may be deleted:
    /// an upload could be about to name them.
    pub async fn references(&self, owner: &Owner, uploads: &[UploadId]) -> Result<Vec<Layout>> {
        self.layouts(&self.position_of(owner).await?, uploads, ALL_VERSIONS).await
    }

    /// The attempts that hold a checkpoint for this name, and so may well be alive.
    pub async fn checkpoint_holders(&self, owner: &Owner) -> Result<Vec<UploadId>> {
        let position = self.position_of(owner).await?;
        self.pick(Space::Checkpoint, all_of(&position), |it: Progress| Some(it.holder)).await
    }

    /// Whether `upload` is known to be unable to commit, now or later.
    ///
    /// It may have committed already: only [references](Self::references) read *after* a true
    /// answer show which of its chunks are garbage.
    pub async fn is_fenced(&self, owner: &Owner, upload: &UploadId) -> Result<bool> {
        let position = self.position_of(owner).await?;
        let check = |view: &mut View<'_>| rules::is_fenced(view, &position, *upload);
        self.transact(Place::At(position.as_bytes()), &mut self.patience(), check).await
    }

    /// Stops `uploads` from ever committing, and then returns the [references](Self::references).
    /// A chunk of theirs that these layouts do not name, manifests included, may be deleted.
    pub async fn fence(&self, owner: &Owner, uploads: &[UploadId]) -> Result<Vec<Layout>> {
        let position = self.position_of(owner).await?;
        self.raise_fences(&position, uploads, &[]).await?;
        self.layouts(&position, uploads, ALL_VERSIONS).await
    }

    /// Like [`Self::fence`], for the `uploads` that wrote the chunks of `notes`, and removes the
    /// notes. They must all be of one name, whose records are read once however many they are.
    pub async fn collect(&self, notes: &[Garbage], uploads: &[UploadId]) -> Result<Vec<Layout>> {
        let first = notes.first().filter(|first| notes.iter().all(|it| it.owner == first.owner));
        let Some(first) = first else {
            return Err(Error::Invalid("only one name's notes can be collected together".into()));
        };
        let position = self.position_of(&first.owner).await?;
        self.raise_fences(&position, uploads, notes).await?;
        self.layouts(&position, uploads, versions_to_read(notes)).await
    }

    /// Removes the notes of some versions, which must be in the order of their scan. It takes as
    /// many of the first as suit one transaction, and gives that number and their names' layouts.
    /// A chunk of those versions that the layouts do not name may be deleted.
    ///
    /// A note goes before its chunks, so that a reader is told that its version is gone instead of
    /// finding holes in it. If the caller crashes before it has deleted them, they are orphans.
    pub async fn collect_versions(
        &self,
        notes: &[Garbage],
        pace: &mut Pace,
    ) -> Result<(usize, Vec<Layout>)> {
        let notes = &notes[..notes.len().min(pace.rows())];
        let (Some(first), true) = (notes.first(), notes.iter().all(|it| it.version.is_some()))
        else {
            return Err(Error::Invalid("only versions can be collected together".into()));
        };
        let (place, patience) = (Place::At(&first.key[1..]), &mut self.patience());
        let remove = |view: &mut View<'_>| {
            let taken = view.range().share_of(notes, |note| &note.key);
            notes[..taken].iter().for_each(|note| view.remove(note.key.clone()));
            Ok(taken)
        };
        let removal = self.transact_hoping(place, patience, Some(Snapshot::new()), remove);
        let taken = pace.time(removal).await?;

        // No two versions share a chunk. But a restore may have brought one of these back.
        let record = |note: &Garbage| keys::object_of_version(&note.key);
        let records = Vec::from_iter(BTreeSet::from_iter(notes[..taken].iter().map(record)));
        let (mut layouts, mut unread) = (Vec::new(), &records[..]);
        while let Some(first) = unread.first() {
            let (range, read) =
                self.snapshot(Place::At(&first[1..]), patience, unread.to_vec()).await?;
            for key in unread.split_off(..range.share_of(unread, |key| key)).unwrap_or_default() {
                layouts.extend(read[key].as_deref().map(Object::decode).transpose()?);
            }
        }
        Ok((taken, layouts.into_iter().map(|object| object.layout).collect()))
    }

    /// Fences `uploads`, and then removes `notes`, in as few transactions as will hold them.
    async fn raise_fences(
        &self,
        position: &Position,
        mut uploads: &[UploadId],
        mut notes: &[Garbage],
    ) -> Result<()> {
        let brief = !notes.is_empty() && notes.iter().all(|note| note.brief);
        while !uploads.is_empty() || !notes.is_empty() {
            let fenced = uploads.split_off(..uploads.len().min(PAGE_ROWS)).unwrap_or_default();
            let room = notes.len().min(PAGE_ROWS - fenced.len());
            let removed = notes.split_off(..room).unwrap_or_default();
            let raise = |view: &mut View<'_>| {
                for &upload in fenced {
                    if brief {
                        let fence = Fence { stamp_ms: upload.started_ms, brief };
                        view.put(position.fence(upload), &fence);
                    } else {
                        rules::fence(view, position, upload);
                    }
                }
                removed.iter().for_each(|note| view.remove(note.key.clone()));
                Ok(())
            };
            let (place, hope) = (Place::At(position.as_bytes()), Some(Snapshot::new()));
            self.transact_hoping(place, &mut self.patience(), hope, raise).await?;
        }
        Ok(())
    }

    /// The order of these reads is what makes collection safe. See the module's comment.
    async fn layouts(
        &self,
        position: &Position,
        uploads: &[UploadId],
        versions: RangeInclusive<u64>,
    ) -> Result<Vec<Layout>> {
        let uploads: BTreeSet<_> = uploads.iter().copied().map(keys::upload_bytes).collect();
        let matters = |extent: &Extent| match extent.chunk.and_then(|chunk| chunk.id?.upload) {
            Some(upload) if extent.depth == 0 => uploads.contains(&keys::upload_bytes(upload)),
            _ => true,
        };
        let relevant = |layout: Layout| Some(layout).filter(|it| it.extents.iter().any(matters));

        let of_checkpoint = |it: Progress| relevant(it.layout);
        let mut layouts = self.pick(Space::Checkpoint, all_of(position), of_checkpoint).await?;
        let of_part = |it: StoredPart| relevant(it.layout);
        layouts.extend(self.pick(Space::Part, all_of(position), of_part).await?);
        let (place, key) = (Place::At(position.as_bytes()), position.object());
        let record = self.transact(place, &mut self.patience(), |view| view.get(&key)).await?;
        layouts.extend(record.map(|record: Record| record.layout));
        let note_of = |version: &u64| position.garbage(Note::Version(*version))[1..].to_vec();
        let notes = (note_of(versions.start()), Some(keys::just_after(&note_of(versions.end()))));
        layouts.extend(self.pick(Space::Garbage, notes, |it: Discard| relevant(it.layout)).await?);
        Ok(layouts)
    }

    /// What `choose` makes of each record from one position up to another.
    async fn pick<R: Message + Default, T>(
        &self,
        space: Space,
        (start, until): (Vec<u8>, Option<Vec<u8>>),
        choose: impl Fn(R) -> Option<T>,
    ) -> Result<Vec<T>> {
        // There is nearly always nothing, and a scan takes room in a batch by its limit.
        let (mut chosen, mut next, mut limit) = (Vec::new(), Some(start), FIRST_ROWS);
        while let Some(from) = next.filter(|from| until.as_ref().is_none_or(|end| from < end)) {
            let bounds = Bounds { space, from: &from, until: until.as_deref(), limit };
            let scan = self.scan(bounds, None, &mut self.patience()).await?;
            for (_, value) in scan.rows {
                chosen.extend(choose(records::decode(&value)?));
            }
            (next, limit) = (scan.next, PAGE_ROWS);
        }
        Ok(chosen)
    }

    pub(crate) async fn page<T>(
        &self,
        space: Space,
        cursor: &Cursor,
        parse: impl Fn(Owner, Bytes, &[u8], &Guard) -> Result<T>,
    ) -> Result<Page<T>> {
        let (Page { items, next }, guard) = self.rows(space, cursor, PAGE_ROWS).await?;
        let item =
            |(key, value): (Bytes, Bytes)| parse(keys::owner_at(&key[1..])?, key, &value, &guard);
        Ok(Page { items: items.into_iter().map(item).collect::<Result<_>>()?, next })
    }

    /// A page of keys and values, all of one range, and that range's guard.
    pub(crate) async fn rows(
        &self,
        space: Space,
        cursor: &Cursor,
        limit: usize,
    ) -> Result<(Page<(Bytes, Bytes)>, Guard)> {
        let Cursor { from, until } = cursor;
        let bounds = Bounds { space, from, until: until.as_deref(), limit };
        let scan = self.scan(bounds, None, &mut self.patience()).await?;
        let items = scan.rows.into_iter().map(|(at, value)| (space.key(&at), value)).collect();
        let next = scan.next.map(|from| Cursor { from, until: until.clone() });
        Ok((Page { items, next }, scan.guard))
    }

    pub(crate) async fn position_of(&self, owner: &Owner) -> Result<Position> {
        self.position(owner.bucket_id, &owner.name, &mut self.patience()).await
    }
}

/// The run of positions that holds a name's records.
fn all_of(position: &Position) -> (Vec<u8>, Option<Vec<u8>>) {
    (position.as_bytes().to_vec(), keys::successor(position.as_bytes()))
}

/// The replaced versions that may have chunks of `notes`. A hot name has a hundred thousand
/// waiting, but most notes know the only one, or by a result of 0, that there is none.
fn versions_to_read(notes: &[Garbage]) -> RangeInclusive<u64> {
    if notes.iter().any(|note| note.result.is_none()) {
        return ALL_VERSIONS;
    }
    let results = || notes.iter().filter_map(|note| note.result).filter(|version| *version != 0);
    results().min().unwrap_or(0)..=results().max().unwrap_or(0)
}
