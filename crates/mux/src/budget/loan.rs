//! The part of a budget that nobody is using, lent to a cache.
//!
//! A loan is not counted as used, so no ceiling, share or window is any smaller for it. Instead,
//! whoever takes memory that was lent has the cache give it back, in the same call. Nobody waits for it.

use std::sync::Weak;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;

use super::{Budget, ceilings};

/// Whoever has a [`Loan`].
pub trait Borrower: Send + Sync {
    /// Frees memory until what is left [fits](Loan::fits).
    ///
    /// It may be called under any lock. So under its own, a borrower must neither take memory from
    /// the budget nor drop a block, a lease or a charge.
    fn give_back(&self);
}

#[derive(Default)]
pub(super) struct Lent {
    pub(super) bytes: AtomicU64,
    borrower: Mutex<Option<Weak<dyn Borrower>>>,
}

/// The right to fill a budget's surplus while nobody else wants it. A budget has at most one.
#[derive(Debug)]
pub struct Loan(Budget);

impl Loan {
    /// A loan of nothing so far.
    pub fn new(budget: &Budget, borrower: Weak<dyn Borrower>) -> Self {
        *budget.0.lent.borrower.lock() = Some(borrower);
        Self(budget.clone())
    }

    /// How many bytes the borrower may hold just now.
    pub fn limit(&self) -> u64 {
        self.0.surplus()
    }

    /// Records that the borrower holds so many bytes, and says whether it may. If not, it must
    /// free some and ask again.
    pub fn fits(&self, bytes: u64) -> bool {
        // A taker writes and reads in the other order, so one of the two sees the excess.
        self.0.0.lent.bytes.store(bytes, SeqCst);
        !self.0.has_lent_too_much()
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.0.lent.bytes.store(0, SeqCst);
    }
}

impl Budget {
    /// For each time that more has been taken.
    pub(super) fn recall_loan(&self) {
        if self.has_lent_too_much() {
            let borrower = self.0.lent.borrower.lock().as_ref().and_then(Weak::upgrade);
            borrower.inspect(|it| it.give_back());
        }
    }

    fn has_lent_too_much(&self) -> bool {
        let lent = self.0.lent.bytes.load(SeqCst);
        lent > 0 && lent + self.0.used.load(SeqCst) > self.percent(ceilings::SURPLUS)
    }
}
