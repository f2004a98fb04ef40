//! Holds messages back until the log writes that came before them are on the disk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{LogWrite, MemberId, Message};

/// Messages are dropped beyond this, as a network might drop them. Only a disk that hangs gets here.
const MAX_HELD: usize = 4096;
/// A leader goes on without its own disk until so many writes, or bytes, wait for that. More rides out a
/// longer stall with no hand-over, and takes memory.
const MOST_UNDER_WAY: (usize, usize) = (1024, 4 << 20);

#[derive(Debug, Default)]
pub(super) struct Writes {
    /// The number of each write that is under way, when it was handed out, and its size.
    under_way: VecDeque<(u64, Instant, usize)>,
    bytes: usize,
    /// Each with the number of the write that it waits for.
    held: VecDeque<(u64, MemberId, Message)>,
}

impl Writes {
    pub(super) fn begin(&mut self, write: &LogWrite, now: Instant) {
        let bytes = write.entries.iter().map(|entry| entry.data.len()).sum();
        self.under_way.push_back((write.number, now, bytes));
        self.bytes += bytes;
    }

    pub(super) fn is_full(&self) -> bool {
        self.under_way.len() >= MOST_UNDER_WAY.0 || self.bytes >= MOST_UNDER_WAY.1
    }

    /// Keeps `message` until the writes that have begun have ended.
    pub(super) fn hold(&mut self, to: MemberId, message: Message) {
        let number = self.under_way.back().map_or(0, |(number, ..)| *number);
        if self.held.len() < MAX_HELD {
            self.held.push_back((number, to, message));
        }
    }

    /// Ends the writes up to `number`, and says how long the last of them took.
    pub(super) fn end(&mut self, number: u64, now: Instant) -> Option<Duration> {
        let ended = std::iter::from_fn(|| self.under_way.pop_front_if(|(it, ..)| *it <= number));
        ended.inspect(|(.., bytes)| self.bytes -= bytes).last().map(|(_, began, _)| now - began)
    }

    /// The number of the oldest write that is under way.
    pub(super) fn oldest(&self) -> Option<u64> {
        self.under_way.front().map(|(number, ..)| *number)
    }

    /// For how long that write has been under way.
    pub(super) fn age(&self, now: Instant) -> Duration {
        self.under_way.front().map_or(Duration::ZERO, |(_, began, _)| now - *began)
    }

    /// A message that waits for no write that is still under way.
    pub(super) fn release(&mut self) -> Option<(MemberId, Message)> {
        let oldest = self.oldest().unwrap_or(u64::MAX);
        let (_, to, message) = self.held.pop_front_if(|(number, ..)| *number < oldest)?;
        Some((to, message))
    }
}
