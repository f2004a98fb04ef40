//! What tenants hold, beside their quotas.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keelhaul_model::cluster::ClusterMap;
use tokio::time::timeout;

use crate::Keeper;
use crate::status::{Holding, ShardReport, UsageReport, Warning, WarningKind};
use crate::timers::ROUND;

/// A report has a limited size.
const MAX_HOLDINGS: usize = 256;

/// None unless every shard answers at once.
pub(super) async fn read(
    keeper: &Keeper,
    map: &ClusterMap,
    shards: &[ShardReport],
) -> Option<UsageReport> {
    if !shards.iter().all(|shard| shard.serves) {
        return None;
    }
    let update = async {
        let mut totals = keeper.usage.lock().await;
        totals.update(&keeper.catalog).await.ok().map(|()| totals)
    };
    let totals = timeout(ROUND, update).await.ok()??;
    let unlimited = totals.tenants().map(|(tenant, _)| ((tenant, ""), None));
    let limited = map.policy.quotas.iter().map(|it| ((&*it.tenant, &*it.bucket), it.quota));
    let holdings = BTreeMap::from_iter(unlimited.chain(limited)).into_iter();
    let mut holdings = Vec::from_iter(holdings.map(|((tenant, bucket), quota)| {
        let (usage, quota) = (totals.of(tenant, bucket), quota.unwrap_or_default());
        Holding {
            tenant: tenant.into(),
            bucket: (!bucket.is_empty()).then(|| bucket.into()),
            bytes: usage.space_bytes(),
            objects: usage.count(),
            quota_bytes: quota.space_bytes,
            quota_objects: quota.objects,
        }
    }));
    holdings.sort_by_key(|it| Reverse(it.bytes));
    holdings.truncate(MAX_HOLDINGS);
    Some(UsageReport { counting: !totals.is_counted(), holdings })
}

pub(super) fn warnings(map: &ClusterMap) -> impl Iterator<Item = Warning> {
    let reached = map.keeper.reached_quotas.iter().take(MAX_HOLDINGS);
    reached.map(|it| Warning {
        kind: WarningKind::QuotaReached,
        node: None,
        message: it.as_reached(),
    })
}
