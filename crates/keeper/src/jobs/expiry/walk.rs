//! How far one bucket's rules have got in one range.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::{Aged, BucketName, Due, Error, Indexes, Retention};
use keelhaul_model::cluster::{ClusterMap, ExpiryRule, KeyRange};
use keelhaul_model::now_ms;
use tokio::time::Instant;

use crate::Keeper;
use crate::jobs::{pause_point, rest_for};
use crate::timers::ROUND;

/// Records that are due by the catalog's clock and yet are spared are read again, at this pace at most.
const SPARED_PER_SECOND: u32 = 2000;
/// Or after this, if they are few and their rule is long.
const SPARED_REST: Duration = Duration::from_secs(10);
/// In case a keeper that was paused has woken, and changed the indexes.
const LONGEST_REST: Duration = Duration::from_secs(600);

pub(super) struct Walk {
    pub(super) rules: Arc<Vec<ExpiryRule>>,
    /// One for each rule.
    places: Vec<Place>,
    /// The rules that were due at this time have their turns before the next rest.
    round: Option<Instant>,
}

#[derive(Clone)]
struct Place {
    /// When its next page may be read.
    due: Instant,
    /// None at the start.
    cursor: Option<Bytes>,
    /// Since the start.
    spared: u32,
}

impl Walk {
    pub(super) fn new(rules: Arc<Vec<ExpiryRule>>) -> Self {
        let places = vec![Place { due: Instant::now(), cursor: None, spared: 0 }; rules.len()];
        Self { rules, places, round: None }
    }

    /// The rule that has waited longest for its turn.
    fn next(&mut self) -> Option<usize> {
        let round = *self.round.get_or_insert_with(Instant::now);
        let waits = |at: &usize| self.places[*at].cursor.is_some() || self.places[*at].due <= round;
        (0..self.places.len()).filter(waits).min_by_key(|at| self.places[*at].due)
    }

    /// Goes through one page of one rule. Says how long to rest, unless there is more to do at once.
    pub(super) async fn step(
        &mut self,
        keeper: &Keeper,
        range: &KeyRange,
        bucket: BucketName<'_>,
    ) -> Result<Option<Duration>, Error> {
        let rules = &self.rules.clone();
        let shortest = rules.iter().map(|it| rest_for(time_of(it))).min().unwrap_or_default();
        let mut indexes = match Indexes::open(&keeper.catalog, range, bucket).await {
            Err(Error::BucketNotFound) => return Ok(Some(shortest)),
            indexes => indexes?,
        };
        if !indexes.suit(rules) {
            // Or an old keeper could throw away an index that has taken hours to fill.
            if rules_of(&*keeper.catalog.refresh_map().await?, bucket) != **rules {
                return Err(Error::Conflict);
            }
            indexes.follow(rules).await?;
        }
        let (have_grown, is_building) = (indexes.are_unfinished(), indexes.build(rules).await?);
        if have_grown {
            let now = *self.round.insert(Instant::now());
            let unhindered = self.places.iter_mut().filter(|place| place.spared == 0);
            unhindered.for_each(|place| place.due = place.due.min(now));
        }
        if let Some(at) = self.next() {
            // If it fails, the others go first.
            self.places[at].due = Instant::now();
            self.places[at].advance(keeper, &indexes, &rules[at]).await?;
        }
        if is_building || self.next().is_some() {
            return Ok(None);
        }
        self.round = None;
        let longest = if indexes.are_unfinished() { shortest } else { Duration::MAX };
        let rests = self.places.iter().map(|place| place.due - Instant::now());
        Ok(rests.chain([longest, LONGEST_REST]).min())
    }
}

impl Place {
    async fn advance(
        &mut self,
        keeper: &Keeper,
        indexes: &Indexes<'_>,
        rule: &ExpiryRule,
    ) -> Result<(), Error> {
        let bucket = BucketName { tenant: &rule.tenant, name: &rule.bucket };
        let rule =
            &strictest(&rules_of(&keeper.map(), bucket), rule).unwrap_or_else(|| rule.clone());
        let usual = rest_for(time_of(rule));
        self.spared *= u32::from(self.cursor.is_some());
        let rest = match indexes.due(rule, self.cursor.clone()).await? {
            Due::After(time) => time.min(LONGEST_REST),
            // Asked afterwards, so that whatever is deleted was too old while the rule was in force.
            Due::Now(entries, next) => match strictest(&in_force(keeper, bucket).await?, rule) {
                Some(rule) => {
                    self.spared += expire(keeper, indexes, &rule, entries).await?;
                    self.cursor = next;
                    let least =
                        if self.spared > 0 { usual.min(SPARED_REST) } else { Duration::ZERO };
                    least.max(ROUND * self.spared / SPARED_PER_SECOND)
                }
                None => {
                    self.cursor = None;
                    usual.min(SPARED_REST)
                }
            },
        };
        let rest = if self.cursor.is_some() { Duration::ZERO } else { rest.max(usual.min(ROUND)) };
        self.due = Instant::now() + rest;
        Ok(())
    }
}

/// Says how many were spared.
async fn expire(
    keeper: &Keeper,
    indexes: &Indexes<'_>,
    rule: &ExpiryRule,
    entries: Vec<Aged>,
) -> Result<u32, Error> {
    pause_point("ExpiryListed").await;
    let (old, young): (Vec<_>, Vec<_>) =
        entries.into_iter().partition(|it| is_due(rule, it.age, it.date_ms, now_ms()));
    // The rule is in the root shard, and the deletes may be in others.
    if !old.is_empty() {
        keeper.catalog.confirm_map().await?;
    }
    let retention =
        Retention { brief: keeper.config.retry_window.0, lasting: keeper.config.retention.0 };
    let expired = indexes.expire(old, retention).await?;
    keeper.metrics.expired(rule.target()).inc_by(expired.deleted.into());
    Ok(young.len() as u32 + expired.spared)
}

/// What has the prefix of `rule` is in the index for that alone. So that index is also subject to the
/// rules with shorter prefixes, and this gives `rule` the least of all their times.
fn strictest(rules: &[ExpiryRule], rule: &ExpiryRule) -> Option<ExpiryRule> {
    let applies =
        |it: &&ExpiryRule| it.target == rule.target && rule.prefix.starts_with(&it.prefix);
    let after_ms = rules.iter().filter(applies).map(|it| it.after_ms).min()?;
    Some(ExpiryRule { after_ms, ..rule.clone() })
}

fn rules_of(map: &ClusterMap, bucket: BucketName<'_>) -> Vec<ExpiryRule> {
    let is_its = |it: &&ExpiryRule| (&*it.tenant, &*it.bucket) == (bucket.tenant, bucket.name);
    map.policy.expiry_rules.iter().filter(is_its).filter(|it| !it.disabled).cloned().collect()
}

async fn in_force(keeper: &Keeper, bucket: BucketName<'_>) -> Result<Vec<ExpiryRule>, Error> {
    let map = keeper.catalog.refresh_map().await?;
    // A restored catalog has old rules too, and they wait for the operator's word.
    let mut rules = if map.keeper.restored.is_some() { Vec::new() } else { rules_of(&map, bucket) };
    // An owner's rule, which has an id, may have stayed in the map after its bucket's settings lost it.
    if rules.iter().any(|rule| !rule.id.is_empty()) {
        let settled = keeper.catalog.buckets().expiry_rules(bucket).await?;
        rules.retain(|rule| rule.id.is_empty() || settled.contains(rule));
    }
    Ok(rules)
}

fn time_of(rule: &ExpiryRule) -> Duration {
    Duration::from_millis(rule.after_ms)
}

/// A date that is further ahead than the rule is long shows only that a wall clock is wrong. It is
/// passed over, or a gateway that was a year ahead would have its objects kept for a year.
fn is_due(rule: &ExpiryRule, age: Duration, modified_ms: u64, now_ms: u64) -> bool {
    age >= time_of(rule) && now_ms.abs_diff(modified_ms) >= rule.after_ms
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_far_ahead_does_not_keep_an_object() {
        let rule = &ExpiryRule { after_ms: 1000, ..ExpiryRule::default() };
        let is_due = |modified_ms| is_due(rule, Duration::from_secs(1), modified_ms, 5000);
        assert_eq!([4000, 4001, 5001, 6000].map(is_due), [true, false, false, true]);
    }
}
