//! Joins a scan of objects with one of kept versions, which is made after it.
//!
//! The two are no snapshot. A version that is replaced between them is in both, and may have newer
//! ones before it. Those are left out, so that each name is given as it was when its object was read.

use bytes::Bytes;

use super::names::Names;
use super::router::{Bounds, Router, Scan};
use crate::Result;
use crate::format::decode;
use crate::format::keys::{NAME_OFFSET, NamePosition, Space};
use crate::format::records::{Kept, Replaced};

/// Positions and values.
type Rows = Vec<(Bytes, Bytes)>;

/// Goes through objects, kept versions and delete markers: by name, and then newest first.
#[derive(Default)]
pub(super) struct History {
    /// The name and the id of the last version that was given, and when that was written.
    last: Option<(NamePosition, u64, Replaced)>,
}

impl History {
    /// The next versions within `bounds`, which are of objects. The scan says where to go on.
    pub(super) async fn read(
        &mut self,
        router: &Router,
        bounds: Bounds<'_>,
    ) -> Result<(Vec<(NamePosition, Kept)>, Scan)> {
        let objects = router.scan(bounds, &mut router.retry()).await?;
        let until = objects.next.as_deref().or(bounds.until);
        let bounds = Bounds { space: Space::Kept, until, ..bounds };
        let kept = router.scan(bounds, &mut router.retry()).await?;
        self.join_scans(objects, kept, 0)
    }

    /// The same in the order of names.
    pub(super) async fn read_by_name(
        &mut self,
        router: &Router,
        names: &Names,
        limit: usize,
    ) -> Result<(Vec<(NamePosition, Kept)>, Scan)> {
        let (objects, mut names) = (names.read(router, Space::Object, limit).await?, names.clone());
        names.merge.until = objects.next.clone().map_or(names.merge.until, Bytes::from);
        let kept = names.read(router, Space::Kept, limit).await?;
        self.join_scans(objects, kept, NAME_OFFSET)
    }

    fn join_scans(
        &mut self,
        objects: Scan,
        mut kept: Scan,
        offset: usize,
    ) -> Result<(Vec<(NamePosition, Kept)>, Scan)> {
        let (rows, cut) = (std::mem::take(&mut kept.rows), kept.next.as_deref());
        let versions = self.join(objects.rows, rows, cut, offset)?;
        kept.next = kept.next.or(objects.next);
        Ok((versions, kept))
    }

    /// `kept` are of the same positions as `objects`, unless they stop short at `cut`. Positions are
    /// compared from `offset` on.
    pub(super) fn join(
        &mut self,
        objects: Rows,
        kept: Rows,
        cut: Option<&[u8]>,
        offset: usize,
    ) -> Result<Vec<(NamePosition, Kept)>> {
        let mut rows = Vec::with_capacity(objects.len() + kept.len());
        for (at, value) in
            objects.into_iter().take_while(|(at, _)| cut.is_none_or(|cut| at[offset..] < *cut))
        {
            rows.push((at, Kept { record: decode(&value)?, is_marker: false, replaced: None }));
        }
        for (at, value) in kept {
            rows.push((at, decode(&value)?));
        }
        rows.sort_by(|a, b| a.0[offset..].cmp(&b.0[offset..]));
        Ok(rows
            .into_iter()
            .filter_map(|(at, it)| self.admit(NamePosition::within(&at), it))
            .collect())
    }

    fn admit(&mut self, at: NamePosition, mut version: Kept) -> Option<(NamePosition, Kept)> {
        let info = &version.record.info;
        if let Some((_, newer_id, written)) = self.last.as_ref().filter(|last| last.0 == at) {
            if info.id() >= *newer_id {
                return None;
            }
            // It has become the latest again since the newer one was read.
            version.replaced.get_or_insert(*written);
        }
        let written = Replaced { stamp_ms: version.record.stamp_ms, date_ms: info.modified_ms };
        self.last = Some((at.clone(), info.id(), written));
        Some((at, version))
    }
}
