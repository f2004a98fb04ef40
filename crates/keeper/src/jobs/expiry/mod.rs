//! Deletes what an expiry rule says is too old. It reads only that, from each range's indexes by time.
//!
//! A record must be too old both by the catalog's own clock and by its date, so neither wrong wall
//! clocks nor fast monotonic ones can make it go early.
//!
//! Each delete is conditional on the stamp that was seen to be old. So an object that is written
//! again meanwhile is spared, however long the keeper is paused.
//!
//! The ranges are worked on side by side. In each, the rules take turns, a page each, so a rule that
//! has many objects or that keeps failing does not hold up the others. All the rules of one owner share
//! one pace, so that more rules are each followed less often, and cost the catalog no more.

mod schedule;
mod walk;

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use keelhaul_model::Paged;
use keelhaul_model::cluster::{ExpiryRule, KeyRange};
use tokio::time::Instant;

use self::schedule::Schedule;
use super::Job;
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// Each holds a page of an index, of a megabyte at the most.
const PARALLEL_RANGES: usize = 32;

#[derive(Default)]
pub(super) struct Expiry {
    schedules: Vec<Schedule>,
    /// Those for which the schedules were made.
    ranges: Vec<KeyRange>,
    rules: Paged<ExpiryRule>,
}

impl Job for Expiry {
    const NAME: &str = "expiry_rules";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let map = keeper.map();
        if (&self.ranges, &self.rules) != (&map.ranges, &map.policy.expiry_rules) {
            let new = map.ranges.iter().filter(|range| !self.ranges.contains(range));
            self.schedules.retain(|it| map.ranges.contains(&it.range));
            self.schedules.extend(new.cloned().map(Schedule::new));
            (self.ranges, self.rules) = (map.ranges.clone(), map.policy.expiry_rules.clone());
            let plans = schedule::plans(&self.rules.to_vec());
            self.schedules.iter_mut().for_each(|it| it.follow(&plans));
        }
        let turns = stream::iter(&mut self.schedules).map(|it| it.take_turns(keeper));
        let failures: Vec<_> = turns.buffer_unordered(PARALLEL_RANGES).collect().await;
        // Returning an error would make every rule rest.
        keeper
            .metrics
            .failures
            .get_or_create(&[("task", Self::NAME)])
            .inc_by(failures.contains(&true).into());
        let next = self.schedules.iter().filter_map(Schedule::next_due).min();
        Ok(next.map_or(ROUND, |due| due - Instant::now()).min(ROUND / 2))
    }
}
