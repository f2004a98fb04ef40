//! Whose block leaves next.

use std::collections::VecDeque;

use crate::StreamId;

/// The most blocks in a small body: 256 KiB. Every layer takes its meaning of "small" from here.
pub const SMALL_BLOCKS: u32 = 16;

/// A stream goes ahead of bulk until it has sent this many blocks.
///
/// A turn of one block would serve a 2 KB request as well, but a 100 KB thumbnail would then wait
/// six times for every bulk stream on the connection.
const FIRST_TURN: u64 = SMALL_BLOCKS as u64;

/// How many blocks a bulk stream sends before the next one does. Runs let the receiver handle
/// blocks in batches, and cost new streams nothing, since those may interrupt a run.
const BULK_TURN: u8 = 8;

/// After this many blocks from new streams, bulk gets one, so that it cannot be starved.
const MOST_AHEAD: u8 = 32;

/// The streams that have both a block and the credit to send it (T-41).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Scheduler {
    new: VecDeque<StreamId>,
    bulk: VecDeque<StreamId>,
    /// Blocks that the first bulk stream has sent in this turn.
    run: u8,
    /// Blocks that new streams have sent while bulk waited.
    ahead: u8,
}

impl Scheduler {
    pub(crate) fn len(&self) -> usize {
        self.new.len() + self.bulk.len()
    }

    /// Puts a stream, which has sent `sent` blocks so far, at the back of its line.
    pub(crate) fn join(&mut self, id: StreamId, sent: u64) {
        if sent < FIRST_TURN { &mut self.new } else { &mut self.bulk }.push_back(id);
    }

    /// Takes out the stream whose turn it is.
    pub(crate) fn next(&mut self) -> Option<StreamId> {
        if self.bulk.is_empty() {
            return self.new.pop_front();
        }
        if self.ahead < MOST_AHEAD
            && let Some(id) = self.new.pop_front()
        {
            self.ahead += 1;
            return Some(id);
        }
        self.ahead = 0;
        self.run = (self.run + 1) % BULK_TURN;
        self.bulk.pop_front()
    }

    /// Puts back the stream that `next` gave, which has sent a block and has more.
    pub(crate) fn rejoin(&mut self, id: StreamId, sent: u64) {
        if sent > FIRST_TURN && self.run != 0 {
            self.bulk.push_front(id);
        } else {
            self.join(id, sent);
        }
    }
}
