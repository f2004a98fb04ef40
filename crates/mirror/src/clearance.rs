//! Holds each write back until the saved place has a lineage that covers what was read for it.
//!
//! Otherwise a mirror that is killed would leave copies which its place knows nothing of, and its
//! successor would follow a source that has been put back to just before those.
//!
//! A version is covered from when a feed or a list first showed it. So the save overlaps the look, and a
//! name that has waited for its turn does not wait again.

use tokio::sync::{Notify, watch};
use tokio::time::Instant;

/// A version that the source was known to have had by some time. No version stands for an absent name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Sighting {
    pub(crate) version: Option<u64>,
    pub(crate) at: Instant,
}

#[derive(Default)]
pub(crate) struct Clearance {
    wanted: Notify,
    given: watch::Sender<Given>,
}

/// When the saved lineages were asked for.
#[derive(Default)]
struct Given {
    whole: Option<Instant>,
    latest: Option<Instant>,
    /// The shards of the latest, if it left any out.
    reached: Vec<u32>,
}

impl Clearance {
    /// Has a lineage be asked for after this call.
    pub(crate) fn ask(&self) {
        self.wanted.notify_one();
    }

    /// Waits for a lineage that was asked for after `known`. It says whether that covers `shard`, or with
    /// none, every shard.
    pub(crate) async fn covers(&self, known: Instant, shard: Option<u32>) -> bool {
        let (mut given, known) = (self.given.subscribe(), Some(known));
        if given.borrow().latest < known {
            self.ask();
        }
        let given = given.wait_for(|it| it.latest >= known).await;
        given.is_ok_and(|it| it.whole >= known || shard.is_some_and(|id| it.reached.contains(&id)))
    }

    /// Returns once someone has asked, since it last returned.
    pub(crate) async fn is_wanted(&self) {
        self.wanted.notified().await;
    }

    /// The saved lineage was asked for at that time, and is of all shards, or `only` of some.
    pub(crate) fn give(&self, asked: Instant, only: Option<Vec<u32>>) {
        self.given.send_modify(|given| {
            given.whole = if only.is_none() { Some(asked) } else { given.whole };
            (given.latest, given.reached) = (Some(asked), only.unwrap_or_default());
        });
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_write_is_cleared_only_by_a_later_lineage_that_has_its_shard() {
        let (clearance, start) = (Clearance::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let covers = |seconds, shard| clearance.covers(at(seconds), shard).now_or_never();
        clearance.give(at(2), None);
        assert_eq!(covers(1, None), Some(true));
        assert_eq!(clearance.is_wanted().now_or_never(), None);
        assert_eq!(covers(3, None), None);
        assert_eq!(clearance.is_wanted().now_or_never(), Some(()));

        clearance.give(at(4), Some(vec![7]));
        let outcomes = [covers(1, None), covers(3, None), covers(3, Some(7)), covers(3, Some(8))];
        assert_eq!(outcomes, [true, false, true, false].map(Some));
    }
}
