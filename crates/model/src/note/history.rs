//! Whether a shard's history passes through a mark.
//!
//! A shard whose members are put on old copies goes on counting its terms and entries, so no number
//! shows the loss for long. But each reign has a random id, and the copy draws others.

use super::{History, Mark, Reign};

/// Where each shard keeps its [`History`], as plain protobuf.
pub const HISTORY_KEY: &[u8] = b"=history";

/// A mark from before the oldest shows nothing. Each opening writes them all.
const MAX_REIGNS: usize = 256;

impl History {
    /// How far a shard has come whose last write has this index.
    pub fn tip(&self, last_write: u64) -> Mark {
        let Reign { number, id, .. } = self.reigns.last().copied().unwrap_or_default();
        let reached = self.stop.as_ref().and_then(|stop| stop.reached);
        reached.unwrap_or(Mark { reign: number, write: last_write, reign_id: id })
    }

    /// The same, but leaving out the last reigns if they have written nothing. A copy of the shard that
    /// lacks only those has lost nothing.
    pub fn written_tip(&self, last_write: u64) -> Mark {
        self.written(self.tip(last_write))
    }

    /// The same for any of its marks.
    pub fn written(&self, mut tip: Mark) -> Mark {
        let last = tip.reign;
        for [before, reign] in
            self.reigns.array_windows().rev().skip_while(|it| it[1].number > last)
        {
            if (reign.number, reign.bare_opening) != (tip.reign, tip.write) {
                break;
            }
            tip = Mark { reign: before.number, write: reign.after, reign_id: before.id };
        }
        tip
    }

    /// Whether such a shard is without some write up to `mark`.
    pub fn lacks(&self, mark: &Mark, last_write: u64) -> bool {
        let is_forgotten = self.reigns.first().is_some_and(|oldest| mark.reign < oldest.number);
        let is_own = self.reigns.iter().any(|it| (it.number, it.id) == (mark.reign, mark.reign_id));
        let end = self.successor(mark).map_or(self.tip(last_write).write, |next| next.after);
        !is_forgotten && (!is_own || mark.write > end)
    }

    /// Whether such a shard has writes from a program that kept no notes, and no witnesses yet.
    pub fn is_inherited(&self, last_write: u64) -> bool {
        let inherited = if self.reigns.is_empty() { last_write } else { self.inherited_write };
        self.witnesses.is_none() && inherited > 0
    }

    /// The reign after that of `mark`.
    pub fn successor(&self, mark: &Mark) -> Option<&Reign> {
        self.reigns.iter().find(|it| it.number.checked_sub(1) == Some(mark.reign))
    }

    /// Ends the present reign with the write `after`, and begins the next.
    pub fn begin_reign(&mut self, id: u64, after: u64, is_cold: bool) {
        if self.reigns.is_empty() {
            self.inherited_write = after;
        }
        let number = self.tip(after).reign + 1;
        self.reigns.push(Reign { number, id, after, is_cold, bare_opening: 0 });
        self.reigns.drain(..self.reigns.len().saturating_sub(MAX_REIGNS));
    }

    /// The entry that begins the present reign has this index, and replays no write.
    pub fn open_bare(&mut self, index: u64) {
        self.reigns.last_mut().into_iter().for_each(|reign| reign.bare_opening = index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn next(history: &History, id: u64, after: u64) -> History {
        let mut next = history.clone();
        next.begin_reign(id, after, false);
        next
    }

    #[test]
    fn a_copy_lacks_a_later_mark_however_far_it_goes_on() {
        let copy = next(&History::default(), 1, 0);
        let (before, after, next_reign) = (copy.tip(10), copy.tip(11), next(&copy, 2, 11).tip(13));
        assert!(!copy.lacks(&before, 10) && copy.lacks(&after, 10) && copy.lacks(&next_reign, 99));
        assert!(History::default().lacks(&before, 99));

        let copy = next(&copy, 3, 10);
        assert!(!copy.lacks(&before, 1000));
        assert!(copy.lacks(&after, 1000) && copy.lacks(&next_reign, 1000));
    }

    #[test]
    fn a_mark_that_is_older_than_the_history_is_not_lacked() {
        let first = next(&History::default(), 1, 0);
        let mark = first.tip(20);
        (2..1000).fold(first, |history, id| {
            assert!(!history.lacks(&mark, 10 * id) && history.reigns.len() <= MAX_REIGNS);
            next(&history, id, 10 * id)
        });
    }
}
