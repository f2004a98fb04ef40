//! Makes up for the copies of [successions](crate::successions) that have been lost, or are on nodes that drain.
//!
//! Nothing says which pages a lost disk had. So the pages of all nodes are counted whenever one has
//! started, failed or died, or drains.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::transport::recovery::Place;
use keelhaul_model::NodeId;
use keelhaul_model::chunk::Health;

use super::Job;
use super::watch::Observations;
use crate::successions::count;
use crate::{Error, Keeper};

pub(super) struct Recount {
    observations: Observations,
    /// The incarnation of each node that the last count relied on.
    counted: BTreeMap<NodeId, u64>,
}

impl Recount {
    pub(super) fn new(keeper: &Keeper, observations: Observations) -> Self {
        let map = keeper.map();
        keeper.counted_disks.note(&map);
        // Any of these may have been lost together with the last leader.
        let relied_on = map.storage_nodes.iter().filter(|it| !it.drained);
        Self { observations, counted: relied_on.map(|it| (it.id, 0)).collect() }
    }
}

impl Job for Recount {
    const NAME: &str = "recount";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let seen = self.observations.next().await;
        let (map, mut nodes, mut incarnations) = (&seen.survey.map, Vec::new(), BTreeMap::new());
        for node in map.storage_nodes.iter().filter(|it| !it.draining) {
            match seen.survey.status(node.id) {
                Some(status) if status.health() == Health::Failing => {}
                Some(status) => {
                    nodes.push(node);
                    incarnations.insert(node.id, status.incarnation);
                }
                None if seen.silences.get(&node.id) >= Some(&keeper.config.dead_after.0) => {}
                None => return Ok(Duration::ZERO),
            }
        }
        let leavers = seen.survey.owing_successions(map);
        if incarnations != self.counted || !leavers.is_empty() {
            // One that has been drained offers its pages again at each start, however old they are by then.
            let has_shrunk = self.counted.keys().any(|node| !incarnations.contains_key(node))
                || leavers.iter().any(|it| !it.drained);
            count::make_up(keeper, &[&nodes[..], &leavers].concat(), has_shrunk).await?;
            for node in leavers {
                keeper.storage.hand_over(node.id, Place { file: u64::MAX, offset: 0 }).await?;
            }
            self.counted = incarnations;
        }
        keeper.counted_disks.note(map);
        Ok(Duration::ZERO)
    }
}
