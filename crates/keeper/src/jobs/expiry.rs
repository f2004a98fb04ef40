//! Deletes the objects that an expiry rule says are too old.
//!
//! An object's age is by the catalog's own clock, so no wall clock can make it go early.
//!
//! Each delete is conditional on the version that was seen to be old. So an object that is written
//! again meanwhile is spared, however long the keeper is paused.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_catalog::{self as catalog, AgedPage, BucketName, WriteKey};
use keelhaul_model::cluster::ExpiryRule;
use keelhaul_model::object::condition::Test;
use keelhaul_model::object::{Condition, IdempotencyKey, List};
use tokio::time::Instant;

use super::{Job, pause_point, rest_after_scan, rest_for};
use crate::{Error, Keeper};

const PARALLEL_DELETES: usize = 64;

/// How soon a new rule is noticed.
const POLL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Expiry {
    /// The rules that have been applied lately, and when each is due again.
    resting: Vec<(ExpiryRule, Instant)>,
}

impl Job for Expiry {
    const NAME: &str = "expiry_rules";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let map = keeper.map();
        // A restored catalog has old rules too, and they wait for the operator's word.
        if map.restored.is_some() {
            return Ok(POLL);
        }
        self.resting.retain(|(rule, due)| *due > Instant::now() && map.expiry_rules.contains(rule));
        for rule in &map.expiry_rules {
            if self.resting.iter().all(|(resting, _)| resting != rule) {
                let spared = apply(keeper, rule).await?;
                let rest =
                    rest_for(Duration::from_millis(rule.after_ms)).max(rest_after_scan(spared));
                self.resting.push((rule.clone(), Instant::now() + rest));
            }
        }
        Ok(POLL)
    }
}

/// Goes through a rule's objects once, and says how many were too young.
async fn apply(keeper: &Keeper, rule: &ExpiryRule) -> Result<u64, Error> {
    let (bucket, prefix) = (rule.bucket.clone(), rule.prefix.clone());
    let (mut list, mut spared) = (List { bucket, prefix, ..List::default() }, 0);
    loop {
        let AgedPage { page, ages } =
            match keeper.catalog.objects().list_with_ages(&rule.tenant, &list).await {
                Err(catalog::Error::BucketNotFound) => return Ok(spared),
                page => page?,
            };
        // Asked afterwards, so that whatever is deleted was too old while the rule was in force.
        if !keeper.catalog.refresh_map().await?.expiry_rules.contains(rule) {
            return Ok(spared);
        }
        pause_point("ExpiryListed").await;
        let entries = page.entries.into_iter().zip(ages);
        let objects = entries.filter_map(|(it, age)| Some((it.name, it.object?.version, age)));
        let (old, young): (Vec<_>, Vec<_>) =
            objects.partition(|(.., age)| *age >= Duration::from_millis(rule.after_ms));
        spared += young.len() as u64;
        let deletes = futures::stream::iter(old)
            .map(|(name, version, _)| delete(keeper, rule, name, version));
        deletes.buffer_unordered(PARALLEL_DELETES).try_collect::<()>().await?;
        if page.next.is_empty() {
            return Ok(spared);
        }
        list.cursor = page.next;
    }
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
