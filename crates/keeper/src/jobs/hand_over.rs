//! Gives the [successions] of the storage nodes that drain to those that stay.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::transport::recovery::{Place, Successions};

use super::Job;
use super::watch::Observations;
use crate::{Error, Keeper, successions};

pub(super) struct HandOver(pub(super) Observations);

impl Job for HandOver {
    const NAME: &str = "hand_over";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let seen = self.0.next().await;
        for node in seen.survey.owing_successions(&seen.survey.map) {
            // The survey may be from before the last pass ended.
            let status = keeper.storage.status(node.id, Default::default()).await?;
            let mut place = status.has_successions.then(Place::default);
            while let Some(from) = place {
                let Successions { pages, next } = keeper.storage.hand_over(node.id, from).await?;
                successions::record_on_stayers(&keeper.storage, &keeper.map(), &pages).await?;
                place = next;
            }
        }
        Ok(Duration::ZERO)
    }
}
