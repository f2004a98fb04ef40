//! How long something has kept turning up, by the keeper's own clock.
//!
//! The times in ids and records come from gateways' clocks, and say when an upload began, not when
//! it was last alive. Trusting them would end uploads that are merely slow, or whose gateway's clock
//! is. A new leader starts counting afresh, which only delays things.

use std::collections::HashMap;
use std::hash::Hash;
use std::time::Duration;

use tokio::time::Instant;

/// Beyond this, newcomers wait to be counted until others have gone.
const CAPACITY: usize = 500_000;

pub(super) struct Lingering<K> {
    /// When each was first seen, and whether this pass has seen it.
    seen: HashMap<K, (Instant, bool)>,
}

impl<K> Default for Lingering<K> {
    fn default() -> Self {
        Self { seen: HashMap::new() }
    }
}

impl<K: Eq + Hash> Lingering<K> {
    /// Notes that `key` is there, and says for how long every pass has found it.
    pub(super) fn see(&mut self, key: K) -> Duration {
        if self.seen.len() >= CAPACITY && !self.seen.contains_key(&key) {
            return Duration::ZERO;
        }
        let (since, in_this_pass) = self.seen.entry(key).or_insert((Instant::now(), true));
        *in_this_pass = true;
        since.elapsed()
    }

    /// Forgets whatever this pass has not seen.
    pub(super) fn end_pass(&mut self) {
        self.seen.retain(|_, (_, in_this_pass)| std::mem::take(in_this_pass));
        self.seen.shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn missing_one_pass_starts_the_count_again() {
        let mut lingering = Lingering::default();
        for pass in [&["steady", "fitful"][..], &["steady"]] {
            pass.iter().for_each(|key| _ = lingering.see(*key));
            lingering.end_pass();
            tokio::time::advance(Duration::from_secs(10)).await;
        }
        assert_eq!(lingering.see("steady"), Duration::from_secs(20));
        assert_eq!(lingering.see("fitful"), Duration::ZERO);
    }
}
