//! What the keeper does with multipart uploads: it ends idle ones, and clears those that have ended.

use keelhaul_model::PartSet;
use keelhaul_model::chunk::{Layout, Owner, UploadId};

use super::{Part, end};
use crate::keys::{Note, Space};
use crate::records::{self, Guard, Multipart};
use crate::routes::Place;
use crate::view::View;
use crate::{Catalog, Cursor, Page, Result, now_ms, rules};

/// How many parts one transaction clears. Their garbage shares a note, of 400 KB at the most.
const PARTS_PER_NOTE: u32 = 64;

/// Where a multipart upload stands.
#[derive(Clone, Debug)]
pub struct Standing {
    /// The name that it is for.
    pub owner: Owner,
    /// Its id.
    pub id: UploadId,
    /// When a part last made progress.
    pub active_ms: u64,
    /// How many [ticks](Catalog::tick) it has seen since.
    pub ticks: u64,
    /// It stands in for a put, and so should last no longer than a checkpoint.
    pub for_put: bool,
    /// It has been completed or aborted, and has only to be cleared.
    pub has_ended: bool,
}

impl Catalog {
    /// Scans the multipart uploads.
    pub async fn multiparts(&self, cursor: &Cursor) -> Result<Page<Standing>> {
        let parse = |owner, _, value: &[u8], guard: &Guard| {
            let Multipart { id, active_ms, tick, for_put, used, .. } = records::decode(value)?;
            let ticks = guard.ticks_since(tick);
            Ok(Standing { owner, id, active_ms, ticks, for_put, has_ended: used.is_some() })
        };
        self.page(Space::Multipart, cursor, parse).await
    }

    /// Scans the parts of all multipart uploads.
    pub async fn parts(&self, cursor: &Cursor) -> Result<Page<(Owner, Part)>> {
        self.page(Space::Part, cursor, |owner, _, value, _| Ok((owner, Part::decode(value)?))).await
    }

    /// Aborts an upload, unless it has made progress since it was `seen`. Then, if it has ended,
    /// removes it and its parts, and notes as garbage those that are in no object.
    ///
    /// Says whether it is gone.
    pub async fn clear_multipart(&self, seen: &Standing) -> Result<bool> {
        let position = self.position_of(&seen.owner).await?;
        let (place, key) = (Place::At(position.as_bytes()), position.multipart(seen.id));
        let expire = |view: &mut View<'_>| match view.get::<Multipart>(&key)? {
            Some(now) if now.used.is_none() && now.active_ms == seen.active_ms => {
                end(view, &position, now, &PartSet::default());
                Ok(Some(PartSet::default()))
            }
            now => Ok(now.and_then(|now| now.used).map(PartSet)),
        };
        let Some(used) = self.transact(place, &mut self.patience(), expire).await? else {
            return Ok(false);
        };
        // From here on no part can be written, so what is read cannot go out of date.
        loop {
            let parts = self.parts_after(&position, seen.id, 0, PARTS_PER_NOTE).await?;
            let is_last = parts.len() < PARTS_PER_NOTE as usize;
            let unused = || parts.iter().filter(|part| !used.contains(part.info.number));
            let clear = |view: &mut View<'_>| {
                parts.iter().for_each(|part| view.remove(position.part(seen.id, part.info.number)));
                if let Some(first) = unused().next() {
                    let extents = unused().flat_map(|part| part.layout.extents.clone()).collect();
                    let layout = Layout { extents, ..Layout::default() };
                    rules::discard(view, &position, Note::Attempt(first.writer), layout, now_ms());
                }
                if is_last {
                    view.remove(key.clone());
                }
                Ok(())
            };
            self.transact(place, &mut self.patience(), clear).await?;
            if is_last {
                return Ok(true);
            }
        }
    }
}
