//! Where a download is, and the checks that each byte passes before it is handed over. No I/O.

use std::ops;

use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::object::GetStart;

use crate::error::Fault;
use crate::{Error, ErrorKind, GetOptions, ObjectInfo};

pub(super) struct Cursor {
    pub(super) object: ObjectInfo,
    pub(super) range: ops::Range<u64>,
    /// Of the next byte to hand over.
    offset: u64,
    /// Of the next block to arrive, which may start before `offset`.
    block: BlockPosition,
    /// Of all that has been handed over, if the whole object is being read.
    sum: Option<BodySum>,
}

impl Cursor {
    /// Checks that `start` answers a get with these `options`.
    pub(super) fn new(mut start: GetStart, options: &GetOptions) -> Result<Self, Fault> {
        let object = start.object.take().ok_or(WRONG_HEAD)?;
        if options.version.or(options.version_id).is_some_and(|it| !object.answers_to(it)) {
            return Err(WRONG_HEAD);
        }
        let whole = 0..object.size;
        let range = options.range.as_ref().map_or(whole.clone(), |range| range.within(object.size));
        let block = first_block(&start, &range)?;
        let sum = (range == whole).then(BodySum::default);
        Ok(Self { object, offset: range.start, range, block, sum })
    }

    /// What is still to come.
    pub(super) fn rest(&self) -> ops::Range<u64> {
        self.offset..self.range.end
    }

    /// Checks that `start` goes on with the same object, from where the cursor is.
    pub(super) fn resume(&mut self, start: &GetStart) -> Result<(), Fault> {
        // The version's number shows nothing: it rises when the object is tagged or becomes current again,
        // and could come round again if the catalog was restored from a copy.
        let identity = |o: &ObjectInfo| (o.id(), o.size, o.checksum, o.modified_ms);
        if start.object.as_ref().map(identity) != Some(identity(&self.object)) {
            let reason = "another object has taken its place";
            return Err(Error::new(ErrorKind::VersionGone, reason).into());
        }
        self.block = first_block(start, &self.rest())?;
        Ok(())
    }

    /// Verifies the next block, and returns the part of it to hand over.
    pub(super) fn take(&mut self, block: &[u8], checksum: u32) -> Result<ops::Range<usize>, Fault> {
        if self.block.checksum(block) != checksum {
            return Err(Fault::Garbled("a block is damaged, or belongs elsewhere"));
        }
        let index = |offset: u64| (offset - self.block.offset).min(block.len() as u64) as usize;
        let wanted = index(self.offset)..index(self.range.end);
        if let Some(sum) = &mut self.sum {
            sum.update(&block[wanted.clone()]);
            // The last bytes are held back, so a reader that counts bytes still gets the error.
            check_if_whole(*sum, &self.object)?;
        }
        self.offset += wanted.len() as u64;
        self.block = self.block.advance(block.len() as u64);
        Ok(wanted)
    }

    /// A cursor for a `range` of what is still to come, counted from the next byte.
    pub(super) fn part(&self, range: ops::Range<u64>) -> Self {
        let range = self.offset + range.start..self.offset + range.end;
        let sum = self.sum.map(|_| BodySum::default());
        Self { object: self.object.clone(), offset: range.start, range, block: self.block, sum }
    }

    /// Whether it is at the start of a whole object, and so will be held to that object's checksum.
    pub(super) fn has_all_to_come(&self) -> bool {
        self.sum == Some(BodySum::default())
    }

    /// This part, at its end, for bytes that came by another way and have this `sum`.
    pub(super) fn having(self, sum: BodySum) -> Self {
        Self { offset: self.range.end, sum: Some(sum), ..self }
    }

    /// Moves to the end, past `parts` that have covered all the rest between them.
    pub(super) fn pass(&mut self, mut parts: Vec<Self>) -> Result<(), Error> {
        parts.sort_unstable_by_key(|part| part.range.start);
        if let Some(sum) = &mut self.sum {
            *sum = parts.iter().filter_map(|part| part.sum).fold(*sum, BodySum::then);
            check_if_whole(*sum, &self.object)?;
        }
        self.offset = self.range.end;
        Ok(())
    }
}

fn check_if_whole(sum: BodySum, object: &ObjectInfo) -> Result<(), Error> {
    if sum.size == object.size && sum.checksum != object.checksum {
        let reason = "the object's bytes do not match its checksum";
        return Err(Error::new(ErrorKind::ChecksumMismatch, reason));
    }
    Ok(())
}

const WRONG_HEAD: Fault = Fault::Garbled("the gateway offered other bytes than were asked for");

fn first_block(start: &GetStart, range: &ops::Range<u64>) -> Result<BlockPosition, Fault> {
    let fits = (start.start..start.end) == *range && start.first_block_offset <= range.start;
    if fits || range.is_empty() {
        Ok(BlockPosition { salt: start.salt, offset: start.first_block_offset })
    } else {
        Err(WRONG_HEAD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY: &[u8] = b"0123456789ab";

    /// The head for `range` of `BODY`, which has blocks of four bytes.
    fn head(range: ops::Range<u64>) -> GetStart {
        let mut sum = BodySum::default();
        sum.update(BODY);
        let object =
            ObjectInfo { version: 3, size: sum.size, checksum: sum.checksum, ..Default::default() };
        let first_block_offset = range.start / 4 * 4;
        GetStart {
            object: Some(object),
            start: range.start,
            end: range.end,
            first_block_offset,
            salt: 9,
        }
    }

    fn cursor(range: ops::Range<u64>) -> Cursor {
        let options = GetOptions { range: Some(range.clone().into()), ..Default::default() };
        Cursor::new(head(range), &options).unwrap()
    }

    fn feed(cursor: &mut Cursor, offset: usize) -> Result<&'static [u8], Fault> {
        let block = &BODY[offset..offset + 4];
        let checksum = BlockPosition { salt: 9, offset: offset as u64 }.checksum(block);
        Ok(&block[cursor.take(block, checksum)?])
    }

    #[test]
    fn a_range_is_cut_from_whole_blocks_and_resumes_inside_one() {
        let mut cursor = cursor(5..10);
        cursor.resume(&head(5..10)).unwrap();
        assert_eq!(feed(&mut cursor, 4).unwrap(), b"567");
        cursor.resume(&head(8..10)).unwrap();
        assert_eq!(feed(&mut cursor, 8).unwrap(), b"89");
        assert!(cursor.rest().is_empty());
    }

    #[test]
    fn p4_f_a_damaged_block_is_not_handed_over() {
        let checksum = BlockPosition { salt: 9, offset: 0 }.checksum(b"0123");
        assert!(cursor(1..3).take(b"0124", checksum).is_err());
    }

    #[test]
    fn p4_g_good_bytes_from_another_offset_are_corrupt() {
        assert!(feed(&mut cursor(0..12), 4).is_err());
        assert!(Cursor::new(head(0..8), &GetOptions::default()).is_err());
    }

    #[test]
    fn p4_f_the_last_block_waits_for_the_whole_objects_checksum() {
        let mut cursor = cursor(0..12);
        cursor.object.checksum ^= 1;
        assert!(feed(&mut cursor, 0).is_ok() && feed(&mut cursor, 4).is_ok());
        assert_eq!(feed(&mut cursor, 8).unwrap_err().kind(), ErrorKind::ChecksumMismatch);
    }

    #[test]
    fn p4_f_the_ranges_of_an_object_are_held_to_its_checksum_together() {
        for damage in [0, 1] {
            let mut whole = cursor(0..12);
            feed(&mut whole, 0).unwrap();
            let parts = [8, 4].map(|start| {
                let mut part = whole.part(start - 4..start);
                part.resume(&head(start..start + 4)).unwrap();
                feed(&mut part, start as usize).unwrap();
                part
            });
            whole.object.checksum ^= damage;
            assert_eq!(whole.pass(parts.into()).is_ok(), damage == 0);
            assert_eq!(whole.rest().is_empty(), damage == 0);
        }
    }

    #[test]
    fn p4_d_another_object_with_the_same_version_is_not_resumed() {
        let mut other = head(0..12);
        other.object.as_mut().unwrap().checksum ^= 1;
        assert_eq!(cursor(0..12).resume(&other).unwrap_err().kind(), ErrorKind::VersionGone);
    }
}
