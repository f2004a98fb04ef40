//! Access logs (O-180 to O-184): which buckets have one, and the task that saves them.
//!
//! A request leaves a [record] in its bucket's [buffer] as it ends, and waits for nothing. Each
//! buffer is [saved](saving) as a chain of objects, whose names say what time they cover.

mod buffer;
mod record;
mod saving;
pub(crate) mod setting;

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{Epoch, now_ms};
use keelhaul_mux::{Budget, Charge};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio::time::timeout;

use self::buffer::Log;
pub(crate) use self::record::Entry;
use crate::revoking::PATIENCE;
use crate::state::Gateway;

/// How long a gateway that is stopping tries to save its last records.
const LAST_SAVE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct AccessLogs {
    in_force: watch::Sender<InForce>,
    /// It is set aside when the first bucket gets a log.
    memory: OnceLock<Memory>,
    dropped: Counter,
    failed_saves: Counter,
}

#[derive(Default)]
struct InForce {
    epoch: Epoch,
    /// By tenant, and then by bucket.
    logs: BTreeMap<String, BTreeMap<String, Arc<Log>>>,
}

struct Memory {
    /// Tenants share it as they do the gateway's own budget.
    records: Budget,
    /// For the pages on their way to storage, so that full buffers can be saved.
    sending: Budget,
    _charge: Charge,
}

impl AccessLogs {
    pub(crate) fn register(&self, registry: &mut Registry) {
        let help = "Records that an access log had no room for";
        registry.register("access_log_dropped_records", help, self.dropped.clone());
        let help = "Attempts to save a batch of an access log that failed";
        registry.register("access_log_failed_saves", help, self.failed_saves.clone());
    }

    fn of(&self, tenant: &str, bucket: &str) -> Option<Arc<Log>> {
        self.in_force.borrow().logs.get(tenant)?.get(bucket).cloned()
    }

    /// It is `None` for as long as clients leave no room for it.
    fn memory(&self, budget: &Budget) -> Option<&Memory> {
        if self.memory.get().is_none() {
            let records = budget.usage().limit / 32;
            let sending = (records / 8).min(4 << 20);
            let _charge = budget.set_aside(records + sending)?;
            let (records, sending) = (Budget::new(records), Budget::new(sending));
            self.memory.get_or_init(|| Memory { records, sending, _charge });
        }
        self.memory.get()
    }

    /// Logs as `map` says from now on, and returns the logs that are new.
    fn adopt(&self, map: &ClusterMap, budget: &Budget) -> Vec<Arc<Log>> {
        let (mut next, mut new) = (InForce { epoch: map.epoch, ..InForce::default() }, Vec::new());
        for rule in &map.policy.access_logs {
            let kept = self.of(&rule.tenant, &rule.bucket).filter(|log| log.rule == *rule);
            let log = kept.unwrap_or_else(|| {
                let log = Arc::new(Log::new(rule.clone(), self.dropped.clone()));
                log.give_memory(self.memory(budget));
                new.push(log.clone());
                log
            });
            next.logs.entry(rule.tenant.clone()).or_default().insert(rule.bucket.clone(), log);
        }
        self.in_force.send_replace(next);
        new
    }
}

/// Returns once this gateway logs as the latest cluster map says.
pub(crate) async fn catch_up(gateway: &Gateway) -> Result<(), keelhaul_model::Error> {
    let epoch = gateway.catalog.refresh_map().await?.epoch;
    // The gateway holds the sender, so the wait cannot fail.
    _ = gateway.logs.in_force.subscribe().wait_for(|it| it.epoch >= epoch).await;
    Ok(())
}

/// Keeps the logs from before `serving` begins, and saves their last records when it has ended.
pub(crate) async fn keep_during(gateway: &Gateway, serving: impl Future) {
    let (mut maps, budget) = (gateway.maps.clone(), gateway.node.budget());
    let (mut savers, mut serving) = (FuturesUnordered::new(), pin!(serving));
    let first = maps.borrow_and_update().clone();
    for log in gateway.logs.adopt(&first, budget) {
        savers.push(saving::run(gateway, log, now_ms()));
    }
    loop {
        tokio::select! {
            _ = &mut serving => break,
            Some(()) = savers.next() => {}
            Ok(()) = maps.changed() => {
                let (map, now_ms) = (maps.borrow_and_update().clone(), now_ms());
                for log in gateway.logs.adopt(&map, budget) {
                    // Nothing is promised of the time in which the change is still being made.
                    let set_ms = log.to.since_ms;
                    let is_prompt = now_ms.abs_diff(set_ms) < PATIENCE.as_millis() as u64;
                    savers.push(saving::run(gateway, log, if is_prompt { set_ms } else { now_ms }));
                }
            }
        }
    }
    let ended = gateway.logs.in_force.send_replace(InForce::default());
    ended.logs.into_values().flat_map(BTreeMap::into_values).for_each(|log| log.due.notify_one());
    _ = timeout(LAST_SAVE, savers.count()).await;
}
