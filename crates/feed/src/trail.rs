//! The place that is safe to save. No I/O.

use std::collections::BTreeMap;

/// Stands for one piece of work in a [`Trail`].
pub type Ticket = u64;

/// Work that begins in order and ends in any.
pub struct Trail<T> {
    /// Where the reading has got to.
    pub head: T,
    /// Where it was before each piece of work that has not ended.
    open: BTreeMap<Ticket, T>,
    issued: Ticket,
}

impl<T> Trail<T> {
    /// One with no work yet.
    pub fn at(head: T) -> Self {
        Self { head, open: BTreeMap::new(), issued: 0 }
    }

    /// Notes a piece of work, after which the reading is at `next`.
    pub fn begin(&mut self, next: T) -> Ticket {
        self.issued += 1;
        self.open.insert(self.issued, std::mem::replace(&mut self.head, next));
        self.issued
    }

    /// Notes that a piece has ended.
    pub fn end(&mut self, ticket: Option<Ticket>) {
        ticket.and_then(|ticket| self.open.remove(&ticket));
    }

    /// How many have not.
    pub fn unended(&self) -> usize {
        self.open.len()
    }

    /// All before this has ended.
    pub fn tail(&self) -> &T {
        self.open.values().next().unwrap_or(&self.head)
    }
}
