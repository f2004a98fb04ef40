//! When the maintenance that an operator has announced is over.
//!
//! No wall clock decides that. The leader counts the time down in the map, so the next one goes on from there.

use std::collections::HashMap;
use std::time::Duration;

use keelhaul_model::cluster::{ClusterMap, Maintenance};
use keelhaul_model::now_ms;
use tokio::time::Instant;

/// The map changes when this part of what is left has passed. A change of leader adds up to as much.
const STEPS: u64 = 16;
const LEAST_STEP: Duration = Duration::from_secs(2);

/// When this keeper first saw each announcement as it is now.
#[derive(Default)]
pub(crate) struct Announcements(HashMap<(u64, u64), Instant>);

impl Announcements {
    pub(crate) fn observe(&mut self, announced: &[Maintenance]) {
        let since = |key| (key, self.0.get(&key).copied().unwrap_or_else(Instant::now));
        self.0 = announced.iter().map(|it| since((it.until_ms, it.for_ms))).collect();
    }

    /// The time that is left, if the map should be told: a step has passed, or its date misleads operators.
    pub(crate) fn news(&self, it: &Maintenance) -> Option<u64> {
        let seen_for = self.0.get(&(it.until_ms, it.for_ms))?.elapsed();
        let left_ms = it.for_ms.saturating_sub(seen_for.as_millis() as u64);
        let error_ms = it.until_ms.abs_diff(now_ms() + left_ms).max(it.for_ms - left_ms);
        (left_ms == 0 || seen_for >= LEAST_STEP && error_ms >= it.for_ms / STEPS).then_some(left_ms)
    }

    pub(crate) fn count_down(&self, map: &mut ClusterMap) {
        for mut it in std::mem::take(&mut map.policy.maintenance) {
            if let Some(left_ms) = self.news(&it) {
                (it.for_ms, it.until_ms) = (left_ms, now_ms() + left_ms);
            }
            map.policy.maintenance.extend(Some(it).filter(|it| it.for_ms > 0));
        }
    }
}

/// For every change of the map, since the very next may give a new node the same name.
pub(crate) fn forget_removed_nodes(map: &mut ClusterMap) {
    let nodes = &map.topology.storage_nodes;
    map.policy.maintenance.retain_mut(|it| {
        it.nodes.retain(|name| nodes.iter().any(|node| node.name == *name));
        !it.nodes.is_empty()
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    fn announced(until_ms: u64) -> ClusterMap {
        let mut map = first_map("c", &roster(4, 4)).unwrap();
        let nodes = vec![map.storage_nodes[3].name.clone()];
        map.policy.maintenance.push(Maintenance { nodes, for_ms: 60_000, until_ms });
        map
    }

    #[tokio::test(start_paused = true)]
    async fn maintenance_ends_on_time_though_a_wrong_clock_has_dated_it() {
        for until_ms in [1, u64::MAX] {
            let mut map = announced(until_ms);
            for is_over in [false, false, true] {
                let mut new_leader = Announcements::default();
                new_leader.observe(&map.policy.maintenance);
                tokio::time::sleep(Duration::from_secs(20)).await;
                new_leader.count_down(&mut map);
                assert_eq!(map.policy.maintenance.is_empty(), is_over);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_that_looks_again_keeps_its_count() {
        let (mut map, mut leader) = (announced(u64::MAX), Announcements::default());
        for _ in 0..3 {
            leader.observe(&map.policy.maintenance);
            assert_ne!(leader.news(&map.policy.maintenance[0]), Some(0));
            tokio::time::sleep(Duration::from_secs(20)).await;
        }
        leader.count_down(&mut map);
        assert_eq!(map.policy.maintenance, []);
    }

    #[test]
    fn a_node_s_maintenance_leaves_with_it() {
        let mut map = announced(u64::MAX);
        map.storage_nodes.pop();
        forget_removed_nodes(&mut map);
        assert_eq!(map.policy.maintenance, []);
    }
}
