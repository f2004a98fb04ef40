//! Deletes the objects that an expiry rule says are too old.
//!
//! An object must be too old both by the catalog's own clock and by its date, so neither wrong wall
//! clocks nor fast monotonic ones can make it go early.
//!
//! Each delete is conditional on the version that was seen to be old. So an object that is written
//! again meanwhile is spared, however long the keeper is paused.
//!
//! The rules take turns, a page each, so a rule that has many objects or that keeps failing does not
//! hold up the others. All the rules of one owner share one pace, so that more rules are each
//! followed less often, and cost the catalog no more.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::{self as catalog, AgedPage, BucketName, WriteKey};
use keelhaul_model::cluster::{ClusterMap, ExpiryRule};
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{Condition, IdempotencyKey, List};
use keelhaul_model::{Epoch, now_ms};
use tokio::time::Instant;

use super::{Job, pause_point, rest_after_scan, rest_for};
use crate::timers::{RETRY_AFTER, ROUND};
use crate::{Error, Keeper};

/// More expires objects sooner, and clients' commands wait behind more of them.
const PARALLEL_DELETES: usize = 64;

/// What a walk counts for in its owner's pace, apart from the objects that it spares.
const LEAST_COST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Expiry {
    walks: Vec<Walk>,
    /// Of the map whose rules those are.
    epoch: Epoch,
}

impl Expiry {
    /// Takes up the map's rules. A new one waits its turn behind its owner's others.
    fn follow(&mut self, map: &ClusterMap) {
        self.epoch = map.epoch;
        self.walks.retain(|walk| map.policy.expiry_rules.contains(&walk.rule));
        let mut counts = HashMap::<_, u32>::new();
        let rules = map.policy.expiry_rules.iter().filter(|rule| !rule.disabled);
        let (known, new): (Vec<_>, Vec<_>) =
            rules.partition(|rule| self.walks.iter().any(|walk| walk.rule == **rule));
        known.into_iter().for_each(|rule| *counts.entry(owner(rule)).or_default() += 1);
        for rule in new {
            let earlier = counts.entry(owner(rule)).or_default();
            self.walks.push(Walk::new(rule.clone(), Instant::now() + LEAST_COST * *earlier));
            *earlier += 1;
        }
    }

    /// How long a rule rests after its last page.
    fn rest(&self, rule: &ExpiryRule) -> Duration {
        let of_owner = self.walks.iter().filter(|walk| owner(&walk.rule) == owner(rule));
        rest_for(Duration::from_millis(rule.after_ms)).max(of_owner.map(|walk| walk.cost).sum())
    }
}

/// A tenant, or `None` for the operator, whose rules have no id.
fn owner(rule: &ExpiryRule) -> Option<&str> {
    (!rule.id.is_empty()).then_some(&rule.tenant)
}

/// How far one rule has got through its objects.
struct Walk {
    rule: ExpiryRule,
    /// When its next page may be read.
    due: Instant,
    /// Empty at the start.
    cursor: Vec<u8>,
    /// How many objects have been too young since the start.
    spared: u64,
    /// The rest that its last whole walk calls for.
    cost: Duration,
}

impl Job for Expiry {
    const NAME: &str = "expiry_rules";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let map = keeper.map();
        // A restored catalog has old rules too, and they wait for the operator's word.
        if map.keeper.restored.is_some() {
            return Ok(ROUND / 2);
        }
        if map.epoch != self.epoch {
            self.follow(&map);
        }
        let mut has_failed = false;
        for index in 0..self.walks.len() {
            let walk = &mut self.walks[index];
            if walk.due > Instant::now() {
                continue;
            }
            let rest = match walk.step(keeper).await {
                Ok(()) if !walk.cursor.is_empty() => Duration::ZERO,
                Ok(()) => self.rest(&self.walks[index].rule),
                Err(error) => {
                    let ExpiryRule { tenant, bucket, .. } = &walk.rule;
                    tracing::warn!(tenant, bucket, %error, "an expiry rule failed");
                    has_failed = true;
                    RETRY_AFTER
                }
            };
            self.walks[index].due = Instant::now() + rest;
        }
        // Returning the error would make every rule rest.
        keeper.metrics.failures.get_or_create(&[("task", Self::NAME)]).inc_by(has_failed.into());
        let is_busy = self.walks.iter().any(|walk| walk.due <= Instant::now());
        Ok(if is_busy { Duration::ZERO } else { ROUND / 2 })
    }
}

impl Walk {
    fn new(rule: ExpiryRule, due: Instant) -> Self {
        Self { rule, due, cursor: Vec::new(), spared: 0, cost: LEAST_COST }
    }

    /// Goes through one page. After the last, it is at the start again.
    async fn step(&mut self, keeper: &Keeper) -> Result<(), Error> {
        let (spared, next) = apply(keeper, &self.rule, self.cursor.clone()).await?;
        (self.spared, self.cursor) = (self.spared + spared, next);
        if self.cursor.is_empty() {
            self.cost = LEAST_COST + rest_after_scan(std::mem::take(&mut self.spared));
        }
        Ok(())
    }
}

/// Deletes the old objects in the page at `cursor`. It says how many were too young, and gives the
/// next cursor, which is empty if there is no more to do.
async fn apply(
    keeper: &Keeper,
    rule: &ExpiryRule,
    cursor: Vec<u8>,
) -> Result<(u64, Vec<u8>), Error> {
    let (bucket, prefix) = (rule.bucket.clone(), rule.prefix.clone());
    let list = List { bucket, prefix, cursor, ..List::default() };
    let objects = keeper.catalog.objects();
    let AgedPage { page, ages } = match objects.list_with_ages(&rule.tenant, &list).await {
        Err(catalog::Error::BucketNotFound) => return Ok((0, Vec::new())),
        page => page?,
    };
    // Asked afterwards, so that whatever is deleted was too old while the rule was in force.
    if !is_in_force(keeper, rule).await? {
        return Ok((0, Vec::new()));
    }
    pause_point("ExpiryListed").await;
    let entries = page.entries.into_iter().zip(ages);
    let objects = entries.filter_map(|(it, age)| Some((it.name, it.object?, age)));
    let (old, young): (Vec<_>, Vec<_>) =
        objects.partition(|(_, object, age)| is_due(rule, *age, object.modified_ms, now_ms()));
    // The rule is in the root shard, and the deletes may be in others.
    if !old.is_empty() {
        keeper.catalog.confirm_map().await?;
    }
    let deletes =
        futures::stream::iter(old).map(|(name, it, _)| delete(keeper, rule, name, it.version));
    deletes.buffer_unordered(PARALLEL_DELETES).try_collect::<()>().await?;
    Ok((young.len() as u64, page.next))
}

/// A date that is further ahead than the rule is long shows only that a wall clock is wrong. It is
/// passed over, or a gateway that was a year ahead would have its objects kept for a year.
fn is_due(rule: &ExpiryRule, age: Duration, modified_ms: u64, now_ms: u64) -> bool {
    age >= Duration::from_millis(rule.after_ms) && now_ms.abs_diff(modified_ms) >= rule.after_ms
}

/// An owner's rule, which has an id, may have stayed in the map after its bucket's settings lost it.
async fn is_in_force(keeper: &Keeper, rule: &ExpiryRule) -> Result<bool, Error> {
    let (catalog, bucket) =
        (&keeper.catalog, BucketName { tenant: &rule.tenant, name: &rule.bucket });
    Ok(catalog.refresh_map().await?.policy.expiry_rules.contains(rule)
        && (rule.id.is_empty() || catalog.buckets().expiry_rules(bucket).await?.contains(rule)))
}

async fn delete(
    keeper: &Keeper,
    rule: &ExpiryRule,
    name: String,
    version: u64,
) -> Result<(), Error> {
    let bucket = BucketName { tenant: &rule.tenant, name: &rule.bucket };
    let key =
        IdempotencyKey { id: version.to_be_bytes().into(), issued_ms: 0, ..Default::default() };
    let condition = Condition { test: Some(Test::Version(version)) };
    match keeper
        .catalog
        .objects()
        .delete(bucket, &name, WriteKey::new(&["expiry"], &key)?, Some(condition))
        .await
    {
        Ok(_) => _ = keeper.metrics.expired_objects.inc(),
        Err(
            catalog::Error::ConditionFailed
            | catalog::Error::NothingToTest
            | catalog::Error::BucketNotFound,
        ) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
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

    #[test]
    fn s_7_a_tenants_many_rules_share_one_pace_and_slow_nobody_elses() {
        let rule = |tenant: &str, id: String| ExpiryRule {
            tenant: tenant.into(),
            id,
            after_ms: 1,
            ..ExpiryRule::default()
        };
        let mut expiry_rules = Vec::from_iter((0..1600).map(|n| rule("rude", n.to_string())));
        expiry_rules.extend([rule("modest", "only".into()), rule("rude", String::new())]);
        let (mut expiry, mut map) = (Expiry::default(), ClusterMap::default());
        // They come a bucket at a time.
        for count in [200, expiry_rules.len()] {
            map.policy.expiry_rules = expiry_rules[..count].into();
            expiry.follow(&map);
        }

        let (rude, others) = expiry.walks.split_at(1600);
        assert!(rude.windows(2).all(|pair| pair[1].due >= pair[0].due + LEAST_COST));
        assert_eq!(expiry.rest(&rude[0].rule), 1600 * LEAST_COST);
        assert!(others.iter().all(|it| it.due <= Instant::now() && expiry.rest(&it.rule) < ROUND));
    }
}
