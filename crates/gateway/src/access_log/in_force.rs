//! Which buckets have an access log.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use keelhaul_model::Epoch;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_mux::Budget;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

use super::buffer::{Log, Memory};

#[derive(Default)]
pub(crate) struct AccessLogs {
    in_force: watch::Sender<InForce>,
    /// It is set aside when the first bucket gets a log.
    memory: OnceLock<Memory>,
    dropped: Counter,
    pub(super) failed_saves: Counter,
}

#[derive(Default)]
struct InForce {
    epoch: Epoch,
    /// By tenant, and then by bucket.
    logs: BTreeMap<String, BTreeMap<String, Arc<Log>>>,
}

impl AccessLogs {
    pub(crate) fn register(&self, registry: &mut Registry) {
        let help = "Records that an access log had no room for";
        registry.register("access_log_dropped_records", help, self.dropped.clone());
        let help = "Attempts to save a batch of an access log that failed";
        registry.register("access_log_failed_saves", help, self.failed_saves.clone());
    }

    pub(super) fn of(&self, tenant: &str, bucket: &str) -> Option<Arc<Log>> {
        self.in_force.borrow().logs.get(tenant)?.get(bucket).cloned()
    }

    /// It is `None` for as long as clients leave no room for it.
    pub(super) fn memory(&self, budget: &Budget) -> Option<&Memory> {
        if self.memory.get().is_none() {
            let memory = Memory::set_aside(budget)?;
            self.memory.get_or_init(|| memory);
        }
        self.memory.get()
    }

    /// Logs as `map` says from now on, and returns the logs that are new.
    pub(super) fn adopt(&self, map: &ClusterMap, budget: &Budget, now_ms: u64) -> Vec<Arc<Log>> {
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
        for log in self.in_force.send_replace(next).logs.values().flat_map(BTreeMap::values) {
            if !map.policy.access_logs.contains(&log.rule) {
                log.ended_ms.get_or_init(|| now_ms);
            }
        }
        new
    }

    pub(super) async fn await_epoch(&self, epoch: Epoch) {
        // `self` holds the sender, so the wait cannot fail.
        _ = self.in_force.subscribe().wait_for(|it| it.epoch >= epoch).await;
    }

    /// Ends every log, and has its last records saved at once.
    pub(super) fn end_all(&self) {
        let ended = self.in_force.send_replace(InForce::default());
        ended
            .logs
            .into_values()
            .flat_map(BTreeMap::into_values)
            .for_each(|log| log.due.notify_one());
    }
}
