//! Deletes the objects that an expiry rule says are too old.
//!
//! An object's age is by the catalog's own clock, so no wall clock can make it go early.
//!
//! Each delete is conditional on the version that was seen to be old. So an object that is written
//! again meanwhile is spared, however long the keeper is paused.
//!
//! The rules take turns, a page each, so a rule that has many objects or that keeps failing does not
//! hold up the others.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::{self as catalog, AgedPage, BucketName, WriteKey};
use keelhaul_model::cluster::ExpiryRule;
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{Condition, IdempotencyKey, List};
use tokio::time::Instant;

use super::{Job, pause_point, rest_after_scan, rest_for};
use crate::timers::{RETRY_AFTER, ROUND};
use crate::{Error, Keeper};

/// More expires objects sooner, and clients' commands wait behind more of them.
const PARALLEL_DELETES: usize = 64;

#[derive(Default)]
pub(super) struct Expiry {
    walks: Vec<Walk>,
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
}

impl Job for Expiry {
    const NAME: &str = "expiry_rules";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let map = keeper.map();
        // A restored catalog has old rules too, and they wait for the operator's word.
        if map.restored.is_some() {
            return Ok(ROUND / 2);
        }
        self.walks.retain(|walk| map.expiry_rules.contains(&walk.rule));
        for rule in map.expiry_rules.iter().filter(|rule| !rule.disabled) {
            if self.walks.iter().all(|walk| walk.rule != *rule) {
                self.walks.push(Walk::new(rule.clone(), Duration::ZERO));
            }
        }
        let mut has_failed = false;
        for walk in self.walks.iter_mut().filter(|walk| walk.due <= Instant::now()) {
            if let Err(error) = walk.step(keeper).await {
                let ExpiryRule { tenant, bucket, .. } = &walk.rule;
                tracing::warn!(tenant, bucket, %error, "an expiry rule failed");
                (walk.due, has_failed) = (Instant::now() + RETRY_AFTER, true);
            }
        }
        // Returning the error would make every rule rest.
        keeper.metrics.failures.get_or_create(&[("task", Self::NAME)]).inc_by(has_failed.into());
        let is_busy = self.walks.iter().any(|walk| walk.due <= Instant::now());
        Ok(if is_busy { Duration::ZERO } else { ROUND / 2 })
    }
}

impl Walk {
    fn new(rule: ExpiryRule, rest: Duration) -> Self {
        Self { rule, due: Instant::now() + rest, cursor: Vec::new(), spared: 0 }
    }

    /// Goes through one page. After the last, it rests, and then starts again.
    async fn step(&mut self, keeper: &Keeper) -> Result<(), Error> {
        let (spared, next) = apply(keeper, &self.rule, self.cursor.clone()).await?;
        (self.spared, self.cursor) = (self.spared + spared, next);
        if self.cursor.is_empty() {
            let rest = rest_for(Duration::from_millis(self.rule.after_ms));
            *self = Self::new(self.rule.clone(), rest.max(rest_after_scan(self.spared)));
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
    let objects = entries.filter_map(|(it, age)| Some((it.name, it.object?.version, age)));
    let (old, young): (Vec<_>, Vec<_>) =
        objects.partition(|(.., age)| *age >= Duration::from_millis(rule.after_ms));
    let deletes =
        futures::stream::iter(old).map(|(name, version, _)| delete(keeper, rule, name, version));
    deletes.buffer_unordered(PARALLEL_DELETES).try_collect::<()>().await?;
    Ok((young.len() as u64, page.next))
}

/// An owner's rule, which has an id, may have stayed in the map after its bucket's settings lost it.
async fn is_in_force(keeper: &Keeper, rule: &ExpiryRule) -> Result<bool, Error> {
    let (catalog, bucket) =
        (&keeper.catalog, BucketName { tenant: &rule.tenant, name: &rule.bucket });
    Ok(catalog.refresh_map().await?.expiry_rules.contains(rule)
        && (rule.id.is_empty() || catalog.buckets().expiry_rules(bucket).await?.contains(rule)))
}

async fn delete(
    keeper: &Keeper,
    rule: &ExpiryRule,
    name: String,
    version: u64,
) -> Result<(), Error> {
    let bucket = BucketName { tenant: &rule.tenant, name: &rule.bucket };
    let key = IdempotencyKey { id: version.to_be_bytes().into(), issued_ms: 0 };
    let condition = Condition { test: Some(Test::Version(version)) };
    match keeper
        .catalog
        .objects()
        .delete(bucket, &name, WriteKey::new(&["expiry"], &key)?, Some(condition))
        .await
    {
        Ok(_) => _ = keeper.metrics.expired_objects.inc(),
        Err(catalog::Error::ConditionFailed | catalog::Error::BucketNotFound) => {}
        Err(error) => return Err(error.into()),
    }
    Ok(())
}
