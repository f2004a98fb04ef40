//! What the collector needs: candidates, and proof that a chunk will never be named again.
//!
//! A chunk comes to be named in one of two ways: its own upload names it, or an attempt inherits
//! it from a checkpoint or a part. A fence stops the first. After that a chunk can only move
//! forwards, from checkpoint to part to record to replaced version, or drop out. So reading those
//! four in that order misses nothing, and needs neither a snapshot nor a quiet moment.

use bytes::Bytes;
use keelhaul_model::chunk::{Layout, Owner, UploadId};

use crate::keys::{self, Position, Space};
use crate::records::{self, Discard, Progress, Record, StoredPart};
use crate::routes::Place;
use crate::transact::Bounds;
use crate::view::{Snapshot, View};
use crate::{Catalog, Object, Result, now_ms, rules};

pub(crate) const PAGE_ROWS: usize = 256;
const FIRST_ROWS: usize = 4;

/// A place in a scan of the whole catalog. The default is the beginning.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cursor(Vec<u8>);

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
    /// When the note was made.
    pub since_ms: u64,
    /// The candidates.
    pub layout: Layout,
    /// The replaced or deleted version that they belong to, which downloads may still be reading.
    pub version: Option<u64>,
    key: Bytes,
}

/// An upload that has a checkpoint.
#[derive(Clone, Debug)]
pub struct Unfinished {
    /// The name that it is for.
    pub owner: Owner,
    /// When it last made progress, or was resumed.
    pub updated_ms: u64,
    /// What it has saved.
    pub layout: Layout,
    key: Bytes,
    holder: UploadId,
}

impl Catalog {
    /// Scans the garbage notes.
    pub async fn garbage(&self, cursor: &Cursor) -> Result<Page<Garbage>> {
        let parse = |owner, key, value: &[u8]| {
            let Discard { since_ms, layout, info } = records::decode(value)?;
            Ok(Garbage { owner, since_ms, layout, version: info.map(|info| info.version), key })
        };
        self.page(Space::Garbage, cursor, parse).await
    }

    /// Scans the checkpoints.
    pub async fn checkpoints(&self, cursor: &Cursor) -> Result<Page<Unfinished>> {
        let parse = |owner, key, value: &[u8]| {
            let Progress { updated_ms, layout, holder, .. } = records::decode(value)?;
            Ok(Unfinished { owner, updated_ms, layout, key, holder })
        };
        self.page(Space::Checkpoint, cursor, parse).await
    }

    /// Scans the live objects of all buckets.
    pub async fn objects(&self, cursor: &Cursor) -> Result<Page<(Owner, Object)>> {
        self.page(Space::Object, cursor, |owner, _, value| Ok((owner, Object::decode(value)?)))
            .await
    }

    /// Turns a checkpoint into a garbage note, unless it has changed. Says whether it did.
    pub async fn expire_checkpoint(&self, seen: &Unfinished) -> Result<bool> {
        let position = self.position_of(&seen.owner).await?;
        let expire = |view: &mut View<'_>| match view.get::<Progress>(&seen.key)? {
            Some(now) if now.holder == seen.holder && now.updated_ms == seen.updated_ms => {
                view.remove(seen.key.clone());
                rules::evict(view, &position, now, now_ms());
                Ok(true)
            }
            _ => Ok(false),
        };
        self.transact(Place::At(position.as_bytes()), &mut self.patience(), expire).await
    }

    /// The layouts of a name's checkpoints, parts, record and replaced versions.
    ///
    /// It shows which chunks to leave alone. It does not show that the others may be deleted:
    /// an upload could be about to name them.
    pub async fn references(&self, owner: &Owner) -> Result<Vec<Layout>> {
        self.layouts(&self.position_of(owner).await?, true).await
    }

    /// Whether `upload` can no longer commit. Once true, it stays true.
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
        self.raise_fences(&position, uploads, None).await?;
        self.layouts(&position, true).await
    }

    /// Like [`Self::fence`], for the `uploads` that wrote a note's chunks, and removes the note.
    ///
    /// The note goes first, so that a reader is told that its version is gone instead of finding
    /// holes in it. If the caller crashes before it has deleted the chunks, they are orphans.
    pub async fn collect(&self, note: &Garbage, uploads: &[UploadId]) -> Result<Vec<Layout>> {
        let position = self.position_of(&note.owner).await?;
        self.raise_fences(&position, uploads, Some(&note.key)).await?;
        // A version shares no chunks with another, or with a part that can still be used. And a
        // hot name has thousands of versions waiting.
        self.layouts(&position, note.version.is_none()).await
    }

    async fn raise_fences(
        &self,
        position: &Position,
        uploads: &[UploadId],
        note: Option<&Bytes>,
    ) -> Result<()> {
        let mut groups = uploads.chunks(PAGE_ROWS).peekable();
        loop {
            let group = groups.next().unwrap_or_default();
            let last = groups.peek().is_none();
            let raise = |view: &mut View<'_>| {
                group.iter().for_each(|upload| rules::fence(view, position, *upload));
                if let Some(note) = note.filter(|_| last) {
                    view.remove(note.clone());
                }
                Ok(())
            };
            let (place, hope) = (Place::At(position.as_bytes()), Some(Snapshot::new()));
            self.transact_hoping(place, &mut self.patience(), hope, raise).await?;
            if last {
                return Ok(());
            }
        }
    }

    /// The order of these reads is what makes collection safe. See the module's comment.
    async fn layouts(&self, position: &Position, thorough: bool) -> Result<Vec<Layout>> {
        let mut layouts = Vec::new();
        for value in self.values_under(Space::Checkpoint, position.as_bytes()).await? {
            layouts.push(records::decode::<Progress>(&value)?.layout);
        }
        if thorough {
            for value in self.values_under(Space::Part, position.as_bytes()).await? {
                layouts.push(records::decode::<StoredPart>(&value)?.layout);
            }
        }
        let (place, key) = (Place::At(position.as_bytes()), position.object());
        let record = self.transact(place, &mut self.patience(), |view| view.get(&key)).await?;
        layouts.extend(record.map(|record: Record| record.layout));
        if thorough {
            for value in self.values_under(Space::Garbage, &position.versions()).await? {
                layouts.push(records::decode::<Discard>(&value)?.layout);
            }
        }
        Ok(layouts)
    }

    async fn values_under(&self, space: Space, prefix: &[u8]) -> Result<Vec<Bytes>> {
        let until = keys::successor(prefix);
        let (mut values, mut next) = (Vec::new(), Some(prefix.to_vec()));
        while let Some(from) = next {
            // There is nearly always nothing, and a scan takes room in a batch by its limit.
            let limit = if values.is_empty() { FIRST_ROWS } else { PAGE_ROWS };
            let bounds = Bounds { space, from: &from, until: until.as_deref(), limit };
            let scan = self.scan(bounds, None, &mut self.patience()).await?;
            values.extend(scan.rows.into_iter().map(|(_, value)| value));
            next = scan.next;
        }
        Ok(values)
    }

    pub(crate) async fn page<T>(
        &self,
        space: Space,
        cursor: &Cursor,
        parse: impl Fn(Owner, Bytes, &[u8]) -> Result<T>,
    ) -> Result<Page<T>> {
        let bounds = Bounds { space, from: &cursor.0, until: None, limit: PAGE_ROWS };
        let scan = self.scan(bounds, None, &mut self.patience()).await?;
        let item = |(at, value): &(Bytes, Bytes)| parse(keys::owner_at(at)?, space.key(at), value);
        let items = scan.rows.iter().map(item).collect::<Result<_>>()?;
        Ok(Page { items, next: scan.next.map(Cursor) })
    }

    pub(crate) async fn position_of(&self, owner: &Owner) -> Result<Position> {
        self.position(owner.bucket_id, &owner.name, &mut self.patience()).await
    }
}
