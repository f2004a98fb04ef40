//! An upload's checksums: of each block, of the body, and of one attempt against another.

use keelhaul_model::checksum::{BlockPosition, BodySum};

/// The bytes now being sent are not those that were sent, or saved, before.
#[derive(Debug, PartialEq)]
pub(super) struct SourceChanged;

/// Sums a body over all of its attempts.
///
/// An attempt that resumes takes the gateway's word for the sum of what is saved, rather than
/// read gigabytes again to check it. The check comes free a little later: on passing the
/// furthest point of any earlier attempt, the sum must be what it was then. That fails if the
/// checkpoint is of other bytes, and also if the source has changed.
#[derive(Default)]
pub(super) struct RunningChecksum {
    salt: u64,
    /// Up to where this attempt is.
    pub(super) sent: BodySum,
    /// Up to the furthest point that the source has been read to.
    pub(super) furthest: BodySum,
}

impl RunningChecksum {
    /// Starts an attempt that goes on from `from`, which is no further than `furthest`.
    pub(super) fn restart(&mut self, salt: u64, from: BodySum) -> Result<(), SourceChanged> {
        self.salt = salt;
        self.sent = from;
        if from.size == self.furthest.size && from != self.furthest {
            Err(SourceChanged)
        } else {
            Ok(())
        }
    }

    /// Adds the next block, and returns its checksum.
    pub(super) fn add(&mut self, block: &[u8]) -> Result<u32, SourceChanged> {
        let position = self.position();
        self.sent.update(block);
        if position.offset == self.furthest.size {
            self.furthest = self.sent;
        } else if self.sent.size >= self.furthest.size && self.sent != self.furthest {
            return Err(SourceChanged);
        }
        Ok(position.checksum(block))
    }

    /// Where the next block belongs.
    pub(super) fn position(&self) -> BlockPosition {
        BlockPosition { salt: self.salt, offset: self.sent.size }
    }

    /// The sum of the whole body, which has ended.
    pub(super) fn finish(&self) -> Result<BodySum, SourceChanged> {
        if self.sent == self.furthest { Ok(self.sent) } else { Err(SourceChanged) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sums(blocks: &[&str]) -> RunningChecksum {
        let mut sums = RunningChecksum::default();
        blocks.iter().for_each(|block| _ = sums.add(block.as_bytes()).unwrap());
        sums
    }

    /// Resumes "aa bb cc" from a checkpoint of `saved`, with `rest` coming from the source.
    fn resume(saved: &[&str], rest: &[&str]) -> Result<BodySum, SourceChanged> {
        let mut resumed = sums(&["aa", "bb", "cc"]);
        resumed.restart(7, sums(saved).sent)?;
        rest.iter().try_for_each(|block| resumed.add(block.as_bytes()).map(drop))?;
        resumed.finish()
    }

    #[test]
    fn a_resumed_body_sums_as_a_whole_one_does() {
        let whole = Ok(sums(&["aa", "bb", "cc", "d"]).sent);
        assert_eq!(resume(&["aa"], &["bb", "cc", "d"]), whole);
        assert_eq!(resume(&["aa", "bb", "cc"], &["d"]), whole);
    }

    #[test]
    fn p2_d_a_checkpoint_of_other_bytes_is_never_built_on() {
        assert_eq!(resume(&["ax"], &["bb", "cc", "d"]), Err(SourceChanged));
        assert_eq!(resume(&["aa", "bb", "cx"], &["d"]), Err(SourceChanged));
    }

    #[test]
    fn p2_d_a_source_that_changes_between_attempts_is_caught() {
        assert_eq!(resume(&["aa"], &["bx", "cc", "d"]), Err(SourceChanged));
        assert_eq!(resume(&["aa"], &["bb"]), Err(SourceChanged));
        assert_eq!(resume(&["aa"], &["bb", "ccc"]), Err(SourceChanged));
    }
}
