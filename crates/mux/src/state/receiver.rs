//! The pages of a stream's incoming body. Its [`WindowController`] decides how many to ask for.

use std::collections::VecDeque;

use keelhaul_wire::policy::{Bounds, Occupancy, Shortage, WindowController};

use crate::budget::{Account, Block, Buffer, Lease};

/// The receiving half of a stream.
#[derive(Debug)]
pub(super) struct Receiver {
    /// One page for each block that the peer may still send.
    credit: Lease,
    pub(super) unread: VecDeque<Block>,
    pub(super) window: WindowController,
}

impl Receiver {
    /// `credit` is what the peer has been granted so far, and its account pays for the rest.
    pub(super) fn new(credit: Lease, window: WindowController) -> Self {
        Self { credit, unread: VecDeque::new(), window }
    }

    /// One that grants nothing until the peer asks, and then takes pages from a child of `account`.
    pub(super) fn on_demand(account: &Account) -> Self {
        Self::new(account.child().empty_lease(), WindowController::following(0))
    }

    pub(super) fn account(&self) -> &Account {
        self.credit.account()
    }

    pub(super) fn occupancy(&self) -> Occupancy {
        let (credit, unread) = (self.credit.pages(), self.unread.len() as u32);
        Occupancy { credit, unread, held: self.account().held() }
    }

    /// Takes later credit from a child of `account`, unless its own account has given some.
    pub(super) fn move_under(&mut self, account: &Account) {
        if self.account().held() == 0 {
            self.credit = account.child().empty_lease();
        }
    }

    /// Gives a block that has arrived the page that was set aside for it.
    pub(super) fn receive(&mut self, buffer: Buffer, checksum: u32) {
        let page = self.credit.cover(buffer).expect("the ledger admits only blocks with credit");
        self.unread.push_back(page.into_block(checksum));
        self.window.on_block();
    }

    /// Takes what credit is due from the surplus, and returns how much that was.
    pub(super) fn renew(&mut self, bounds: Bounds) -> u32 {
        match self.window.due(self.occupancy(), bounds) {
            0 => 0,
            due => self.account().try_lease(due).map_or(0, |lease| self.add(lease)),
        }
    }

    /// Sets `lease` aside as credit, and returns how many blocks that is.
    pub(super) fn add(&mut self, lease: Lease) -> u32 {
        let pages = lease.pages();
        self.credit.merge(lease);
        self.window.on_grant();
        pages
    }

    pub(super) fn is_starving(&self) -> bool {
        self.window.is_starving(self.occupancy())
    }

    /// Returns whether to take the credit back.
    pub(super) fn tick(&mut self, shortage: Shortage) -> bool {
        if self.unread.is_empty() && !self.window.is_receiving() {
            // A stream that was fast once does not keep the room that it needed then.
            self.unread = VecDeque::new();
        }
        self.window.tick(self.occupancy(), shortage)
    }

    /// Frees the pages behind credit that the peer has given back.
    pub(super) fn forfeit(&mut self, blocks: u32) {
        drop(self.credit.split_exactly(blocks));
    }

    /// No more blocks will come.
    pub(super) fn close(&mut self) {
        self.window.close();
        self.forfeit(self.credit.pages());
    }
}
