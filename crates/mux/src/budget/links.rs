//! The memory of the connections that a process dials.
//!
//! A link is dialled when a request needs it, which may be long after peers have filled the budget.
//! If it took its memory only then, it would take the pages that were meant to move over it. So a
//! server pays for its links first, and keeps that memory while they are closed.

use super::{Budget, Charge, Purpose};
use crate::socket::CONNECTION_BYTES;

/// So many links that rest take the memory of one that works. Each keeps its keys, its tables and an
/// empty socket, and has nothing on its way in or out.
pub const RESTING_PER_LINK: usize = 5;

#[derive(Debug, Default)]
pub(super) struct Links {
    working: usize,
    resting: usize,
    /// How many stay paid for while they are closed.
    kept: usize,
    /// As many as are used or kept, whichever is more.
    paid: Vec<Charge>,
}

impl Links {
    fn used(&self) -> usize {
        self.working + self.resting.div_ceil(RESTING_PER_LINK)
    }
}

/// Keeps the memory for a number of links, open or not, until it is dropped. A budget has at most one.
#[derive(Debug)]
pub struct LinkMemory(Budget);

/// Counts one link as open until it is dropped.
#[derive(Debug)]
pub(crate) struct OpenLink {
    budget: Budget,
    is_resting: bool,
}

impl LinkMemory {
    /// Keeps none so far.
    pub fn new(budget: &Budget) -> Self {
        Self(budget.clone())
    }

    /// Keeps the memory for up to `wanted` links, and returns for how many it has. It takes only what
    /// a client's connection could, so on a full server it must be asked again later.
    pub fn grow_to(&self, wanted: usize) -> usize {
        let mut links = self.0.0.links.lock();
        while links.paid.len() < wanted
            && let Some(charge) = self.0.take(Purpose::Connection, CONNECTION_BYTES)
        {
            links.paid.push(charge);
        }
        links.kept = links.kept.max(wanted.min(links.paid.len()));
        links.kept
    }
}

impl Drop for LinkMemory {
    fn drop(&mut self) {
        self.0.change_links(|links| links.kept = 0);
    }
}

impl OpenLink {
    pub(crate) fn rest(&mut self) {
        if !std::mem::replace(&mut self.is_resting, true) {
            self.budget
                .change_links(|it| (it.working, it.resting) = (it.working - 1, it.resting + 1));
        }
    }
}

impl Drop for OpenLink {
    fn drop(&mut self) {
        self.budget.change_links(|links| match self.is_resting {
            true => links.resting -= 1,
            false => links.working -= 1,
        });
    }
}

impl Budget {
    /// Waits for the memory for one more link, unless that is paid for already.
    pub(crate) async fn open_link(&self) -> OpenLink {
        let mut is_paid = false;
        self.change_links(|links| {
            is_paid = links.used() < links.paid.len();
            links.working += usize::from(is_paid);
        });
        if !is_paid {
            let charge = self.wait_for(Purpose::Essential, CONNECTION_BYTES).await;
            self.change_links(|links| {
                links.paid.push(charge);
                links.working += 1;
            });
        }
        OpenLink { budget: self.clone(), is_resting: false }
    }

    fn change_links(&self, change: impl FnOnce(&mut Links)) {
        let mut links = self.0.links.lock();
        change(&mut links);
        let needed = links.used().max(links.kept);
        let spare = links.paid.split_off(needed);
        // Giving memory back wakes those who wait for it, which is not done under a lock.
        drop(links);
        drop(spare);
    }
}
