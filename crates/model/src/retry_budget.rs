//! A limit on retries, as a share of the attempts that succeed.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// Keeps retries from multiplying the load on something that is overloaded already (P6.d).
///
/// Successes earn the right to retry. When nothing succeeds, only the savings can be spent.
#[derive(Debug)]
pub struct RetryBudget {
    /// All three are counted in successes.
    balance: AtomicU32,
    cost: u32,
    most: u32,
}

impl RetryBudget {
    /// Allows one retry for every `successes_per_retry`, and saves up to `burst`. It starts full.
    pub fn new(successes_per_retry: u32, burst: u32) -> Self {
        let most = successes_per_retry * burst;
        Self { balance: AtomicU32::new(most), cost: successes_per_retry, most }
    }

    /// Counts a success.
    pub fn earn(&self) {
        self.add(1);
    }

    /// Allows so many more retries.
    pub fn grant(&self, retries: u32) {
        self.add(retries * self.cost);
    }

    /// Pays for one retry, if there is enough.
    pub fn try_spend(&self) -> bool {
        self.balance.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(self.cost)).is_ok()
    }

    /// A full budget is only read, so threads do not contend for it while all is well.
    fn add(&self, amount: u32) {
        let add = |left| (left < self.most).then(|| self.most.min(left + amount));
        let _ = self.balance.fetch_update(Relaxed, Relaxed, add);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p6_d_retries_are_a_share_of_successes_and_savings_are_bounded() {
        let budget = RetryBudget::new(10, 5);
        let retries_after = |successes| {
            (0..successes).for_each(|_| budget.earn());
            (0..100).filter(|_| budget.try_spend()).count()
        };
        assert_eq!([0, 0, 39, 1, 1000].map(retries_after), [5, 0, 3, 1, 5]);
    }
}
