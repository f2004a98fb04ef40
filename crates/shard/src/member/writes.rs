//! Holds messages back until the log writes that came before them are on the disk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{MemberId, Message};

/// Messages are dropped beyond this, as a network might drop them. Only a disk that hangs gets here.
const MAX_HELD: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Writes {
    /// The number of each write that is under way, and when it was handed out.
    under_way: VecDeque<(u64, Instant)>,
    /// Each with the number of the write that it waits for.
    held: VecDeque<(u64, MemberId, Message)>,
}

impl Writes {
    pub(super) fn begin(&mut self, number: u64, now: Instant) {
        self.under_way.push_back((number, now));
    }

    /// Keeps `message` until the writes that have begun have ended.
    pub(super) fn hold(&mut self, to: MemberId, message: Message) {
        let number = self.under_way.back().map_or(0, |(number, _)| *number);
        if self.held.len() < MAX_HELD {
            self.held.push_back((number, to, message));
        }
    }

    /// Ends the writes up to `number`, and says how long the last of them took.
    pub(super) fn end(&mut self, number: u64, now: Instant) -> Option<Duration> {
        let ended = std::iter::from_fn(|| self.under_way.pop_front_if(|(it, _)| *it <= number));
        ended.last().map(|(_, began)| now - began)
    }

    /// The number of the oldest write that is under way.
    pub(super) fn oldest(&self) -> Option<u64> {
        self.under_way.front().map(|(number, _)| *number)
    }

    /// For how long that write has been under way.
    pub(super) fn age(&self, now: Instant) -> Duration {
        self.under_way.front().map_or(Duration::ZERO, |(_, began)| now - *began)
    }

    /// A message that waits for no write that is still under way.
    pub(super) fn release(&mut self) -> Option<(MemberId, Message)> {
        let oldest = self.oldest().unwrap_or(u64::MAX);
        let (_, to, message) = self.held.pop_front_if(|(number, ..)| *number < oldest)?;
        Some((to, message))
    }
}
