//! Makes [summaries](super::summary), and keeps each in step with its segment's table.
//!
//! A closed segment changes only by deletions, and each takes three steps:
//!
//! 1. It is added to the summary, whose head then says that the table may lack it. That is synced.
//! 2. The table's entries are marked as dead, and synced.
//! 3. The head says that the table has it. If that is lost, the next start only takes all three again.
//!
//! A summary that cannot take a deletion is durably removed first. So none ever lists a dead entry,
//! and deleting needs no free space.

use std::io;
use std::sync::Arc;

use super::contents::{Contents, Flaws};
use super::files::{FileId, Kind};
use super::index::{SegmentUse, SummaryUse};
use super::salvage::is_damage;
use super::sealed::Listed;
use super::slot_set::SlotSet;
use super::summary::{Deletion, HEAD_BYTES, Head, Subject, Summary};
use super::{Core, record, segment};
use crate::disk::{File, Mode, Reach};

impl Core {
    /// Summarises one segment, if any is due. The caller must be [alone](Self::alone).
    pub(super) fn summarise_one(&self) -> bool {
        let (least, room) = (self.tuning.first_segment_bytes / 16, self.space.room());
        let is_due = |id: &FileId, it: &SegmentUse| {
            (id.kind == Kind::Large && it.closed && !it.pinned && !it.is_unfit_for_summary)
                && (it.live >= least && it.live / 2 < room)
                && it.summary.is_none_or(|summary| !summary.is_current)
        };
        let due = self.index.read().segments.iter().find(|it| is_due(it.0, it.1)).map(|it| *it.0);
        let Some(id) = due.filter(|_| !self.is_read_only()) else { return false };
        if let Err(error) = self.summarise(id) {
            tracing::warn!(%error, segment = id.name(), "the next start must read all of a segment");
            self.edit_usage(id, |usage| usage.is_unfit_for_summary = true);
        }
        true
    }

    fn summarise(&self, id: FileId) -> io::Result<()> {
        self.discard_summary(id)?;
        let segment = self.files.writer(id)?;
        let (contents, flaws) = self.scan(id, &*segment)?;
        if flaws != Flaws::default() {
            return Err(io::Error::other("it is damaged"));
        }
        let body = self.subject(id).encode(&contents);
        let end = HEAD_BYTES + body.len() as u64;
        self.note_summary(id, Some(SummaryUse { bytes: end, is_current: false }));
        let file = self.files.disk.open(&id.summary().name(), Mode::Create)?;
        file.write_slice(&body, HEAD_BYTES)?;
        self.write_head(id, &*file, end, true)?;
        file.sync()?;
        self.note_summary(id, Some(SummaryUse { bytes: end, is_current: true }));
        Ok(())
    }

    /// What a segment holds, if its summary is whole and up to date.
    pub(super) fn recall(&self, id: FileId, segment_size: u64) -> io::Result<Option<Contents>> {
        let read = || {
            let file = self.files.disk.open(&id.summary().name(), Mode::ReadOnly)?;
            let bytes = file.size()?;
            self.note_summary(id, Some(SummaryUse { bytes, is_current: false }));
            // After a failed sync, the cache may have what the disk lacks.
            file.evict()?;
            file.read_vec(0, bytes.min(2 * segment_size) as usize, Reach::Once)
        };
        self.note_summary(id, Some(SummaryUse::default()));
        let modified_ns = self.files.disk.stamp(&id.name())?.modified_ns();
        let summary = read().ok().and_then(|bytes| self.subject(id).parse(&bytes)).filter(|it| {
            it.head.segment_size == segment_size
                && it.head.segment_modified_ns.is_none_or(|then| then == modified_ns)
                && self.heap.has(&it.contents.slots)
        });
        let Some(Summary { head, contents, last_deletion }) = summary else {
            tracing::info!(segment = id.name(), "a summary is of no use, so its segment is read");
            // If this fails, it is tried again before any deletion.
            let _ = self.discard_summary(id);
            return Ok(None);
        };
        self.note_summary(id, Some(SummaryUse { bytes: head.end, is_current: true }));
        if let Some((offset, deletion)) = last_deletion
            && head.segment_modified_ns.is_none()
            && !self.is_read_only()
        {
            self.note_summary(id, Some(SummaryUse { bytes: offset, is_current: true }));
            if self.carry_out(id, &deletion).is_err() {
                // A write that fails is no damage, and must hide no chunk.
                return self.discard_summary(id).map(|()| None).map_err(io::Error::other);
            }
        }
        Ok(Some(contents))
    }

    /// Durably marks records of one segment as dead, and returns their slots. A damaged record's are
    /// left out, for it might name another chunk's.
    ///
    /// An entry in a bad sector cannot be marked, but no start can read it either. It keeps its slots, in
    /// case the sector recovers.
    pub(super) fn kill(&self, id: FileId, chunks: &[Listed]) -> io::Result<SlotSet> {
        let error = match self.kill_all(id, chunks) {
            Err(error) if is_damage(&error) => error,
            outcome => return outcome,
        };
        let file = self.files.reader(id, Reach::Device)?;
        let mut readable = chunks.to_vec();
        readable.retain(|(_, it)| {
            !segment::is_listed(&*file, self.disk_id, it).is_err_and(|it| is_damage(&it))
        });
        if readable.len() == chunks.len() {
            return Err(error);
        }
        self.discard_summary(id)?;
        let slots = self.kill_all(id, &readable)?;
        let was_pinned = self.edit_usage(id, |usage| std::mem::replace(&mut usage.pinned, true));
        self.metrics.unreadable_files.inc_by((!was_pinned).into());
        Ok(slots)
    }

    fn kill_all(&self, id: FileId, chunks: &[Listed]) -> io::Result<SlotSet> {
        let mut slots = SlotSet::default();
        if id.kind == Kind::Large {
            for ((_, sealed), bytes) in chunks.iter().zip(self.read_records(chunks)) {
                if let Some(bytes) = bytes.ok().filter(|it| record::is_intact(sealed, it)) {
                    slots.insert(&record::slots(sealed, &bytes));
                } else {
                    // It would list this one's slots as live through every start.
                    self.discard_summary(id)?;
                }
            }
        }
        let entries = chunks.iter().map(|(_, sealed)| sealed.entry).collect();
        self.carry_out(id, &Deletion { entries, slots: slots.to_stored() })?;
        Ok(slots)
    }

    fn carry_out(&self, id: FileId, deletion: &Deletion) -> io::Result<()> {
        let summary = self.summary_of(id).filter(|summary| summary.is_current);
        let announced = summary.and_then(|it| self.announce(id, it.bytes, deletion).ok());
        if announced.is_none() {
            self.discard_summary(id)?;
        }
        match self.files.writer(id) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => segment::kill(&*opened?, deletion.entries.iter().copied())?,
        }
        if let Some((file, end)) = announced {
            let is_current = self.write_head(id, &*file, end, true).is_ok();
            self.note_summary(id, Some(SummaryUse { bytes: end, is_current }));
        }
        Ok(())
    }

    /// Returns the summary's file, and its new end.
    fn announce(
        &self,
        id: FileId,
        offset: u64,
        deletion: &Deletion,
    ) -> io::Result<(Arc<dyn File>, u64)> {
        let frame = self.subject(id).frame(deletion, offset);
        let end = offset + frame.len() as u64;
        self.note_summary(id, Some(SummaryUse { bytes: end, is_current: false }));
        let file = self.files.writer(id.summary())?;
        file.write_slice(&frame, offset)?;
        self.write_head(id, &*file, end, false)?;
        file.sync()?;
        Ok((file, end))
    }

    fn write_head(
        &self,
        id: FileId,
        file: &dyn File,
        end: u64,
        is_settled: bool,
    ) -> io::Result<()> {
        let segment_size = self.index.read().segments.get(&id).map_or(0, |usage| usage.size);
        let stamp = is_settled.then(|| self.files.disk.stamp(&id.name())).transpose()?;
        let head =
            Head { end, segment_size, segment_modified_ns: stamp.map(|it| it.modified_ns()) };
        file.write_slice(&self.subject(id).frame(&head, 0), 0)
    }

    /// Durably removes a segment's summary, if it may have one.
    pub(super) fn discard_summary(&self, id: FileId) -> io::Result<()> {
        if self.summary_of(id).is_some() {
            self.files.remove(id.summary())?;
            self.files.disk.sync()?;
            self.note_summary(id, None);
        }
        Ok(())
    }

    fn summary_of(&self, id: FileId) -> Option<SummaryUse> {
        self.index.read().segments.get(&id)?.summary
    }

    fn note_summary(&self, id: FileId, summary: Option<SummaryUse>) {
        let earlier = self.edit_usage(id, |usage| std::mem::replace(&mut usage.summary, summary));
        self.space.overdraw(summary.unwrap_or_default().bytes);
        self.space.release(earlier.unwrap_or_default().bytes);
    }

    fn subject(&self, id: FileId) -> Subject {
        Subject { disk_id: self.disk_id, segment: id.number }
    }
}
