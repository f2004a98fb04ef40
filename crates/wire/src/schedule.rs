//! Whose block leaves next.

use std::collections::VecDeque;

use crate::StreamId;

/// The most blocks in a small body: 256 KiB. Every layer takes its meaning of "small" from here.
pub const SMALL_BLOCKS: u32 = 16;

/// A stream goes ahead of bulk until it has sent this many blocks.
///
/// One block would serve a 2 KB request as well, but a 100 KB thumbnail would then wait
/// six times for every bulk stream on the connection.
const PRIORITY_BLOCKS: u64 = SMALL_BLOCKS as u64;

/// How many blocks a bulk stream sends before the next one does. More lets the receiver handle
/// blocks in larger batches, and makes other bulk wait longer. New streams may interrupt it.
const BULK_QUANTUM: u8 = 8;

/// New streams may send this many blocks in a row. While they have still more, each bulk stream gets
/// one block for so many of theirs, up to half of the link for all of bulk. Fewer would give bulk more
/// of a link that small work fills, and make each small body that much slower.
const MAX_AHEAD: u8 = 32;

/// The most blocks that leave before the next of a stream that is ready, among so many `streams`.
pub fn longest_turn(streams: usize) -> u32 {
    u32::from(BULK_QUANTUM).saturating_mul(streams as u32).saturating_add(2 * u32::from(MAX_AHEAD))
}

/// The streams that have both a block and the credit to send it (T-41).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Scheduler {
    /// Each with whether it is known to become bulk.
    new: VecDeque<(StreamId, bool)>,
    bulk: VecDeque<StreamId>,
    /// Blocks that the first bulk stream has sent of its quantum.
    run: u8,
    /// Blocks that new streams have sent while bulk waited, and that bulk's have not made up for.
    ahead: u8,
    /// The last new stream to send is to become bulk.
    was_long: bool,
}

impl Scheduler {
    pub(crate) fn len(&self) -> usize {
        self.new.len() + self.bulk.len()
    }

    /// Puts a stream, which has sent `sent` blocks so far, at the back of its queue.
    pub(crate) fn join(&mut self, id: StreamId, sent: u64, is_bulk: bool) {
        match sent < PRIORITY_BLOCKS {
            true => self.new.push_back((id, is_bulk)),
            false => self.bulk.push_back(id),
        }
    }

    pub(crate) fn has_bulk(&self) -> bool {
        !self.bulk.is_empty() || self.new.iter().any(|it| it.1)
    }

    /// Takes out the stream that sends next, and says whether that is bulk. It is not, unless bulk `may_go`.
    pub(crate) fn next(&mut self, may_go: bool) -> Option<(StreamId, bool)> {
        if !may_go {
            return self.new.remove(self.new.iter().position(|it| !it.1)?);
        }
        if self.bulk.is_empty() {
            return self.next_new();
        }
        if self.ahead < MAX_AHEAD
            && let Some(next) = self.next_new()
        {
            self.ahead += 1;
            return Some(next);
        }
        (self.ahead, self.run) = match self.new.is_empty() {
            true => (0, (self.run + 1) % BULK_QUANTUM),
            false => (self.ahead - (usize::from(MAX_AHEAD) / self.bulk.len()).max(1) as u8, 0),
        };
        self.bulk.pop_front().map(|id| (id, true))
    }

    /// A small body has every other turn, however many transfers have just begun.
    fn next_new(&mut self) -> Option<(StreamId, bool)> {
        let small = self.was_long.then(|| self.new.iter().position(|it| !it.1)).flatten();
        self.new.remove(small.unwrap_or(0)).inspect(|it| self.was_long = it.1)
    }

    /// Puts back the stream that `next` gave, which has sent a block and has more.
    pub(crate) fn rejoin(&mut self, id: StreamId, sent: u64, is_bulk: bool) {
        if sent > PRIORITY_BLOCKS && self.run != 0 {
            self.bulk.push_front(id);
        } else {
            self.join(id, sent, is_bulk);
        }
    }
}
