//! Follows what buckets hold, and tells the gateways which quotas have been reached.

mod series;

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::Totals;
use keelhaul_model::cluster::QuotaRule;
use keelhaul_model::level;

use super::Job;
use crate::timers::ROUND;
use crate::{Error, Keeper};

pub(super) struct Quotas;

impl Job for Quotas {
    const NAME: &str = "quotas";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let mut totals = keeper.usage.lock().await;
        totals.update(&keeper.catalog).await?;
        series::publish(&keeper.metrics, &totals);
        let edit = keeper.edit_map(|map| {
            map.keeper.reached_quotas =
                map.policy.quotas.iter().filter_map(|rule| reached(rule, &totals)).collect();
            if level::in_force() >= 8 {
                let reached = map.keeper.reached_quotas.iter();
                let is_overdrawn = |it: &&QuotaRule| {
                    it.quota.is_some_and(|quota| {
                        quota.is_overdrawn_by(totals.of(&it.tenant, &it.bucket))
                    })
                };
                map.keeper.overdrawn_quotas = reached.filter(is_overdrawn).cloned().collect();
            }
            Ok(())
        });
        edit.await.map(|()| ROUND)
    }
}

fn reached(rule: &QuotaRule, totals: &Totals) -> Option<QuotaRule> {
    let quota = rule.quota?.reached_by(totals.of(&rule.tenant, &rule.bucket))?;
    Some(QuotaRule { quota: Some(quota), ..rule.clone() })
}

/// Counts, once, what a catalog of format 1 held.
pub(super) struct Census;

impl Job for Census {
    const NAME: &str = "census";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        match keeper.catalog.count_usage().await {
            // A range has moved.
            Err(keelhaul_catalog::Error::Conflict) => Ok(ROUND),
            counted => Ok(counted.map(|()| 3600 * ROUND)?),
        }
    }
}
