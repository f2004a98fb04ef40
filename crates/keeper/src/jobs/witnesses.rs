//! Keeps the shards' [witnesses](crate::witnesses) true to the map, and to what the watch has seen.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::note::Standing;

use super::Job;
use super::watch::Observations;
use crate::witnesses::{listed, tend_all};
use crate::{Error, Keeper};

pub(super) struct Witnesses(pub(super) Observations);

impl Job for Witnesses {
    const NAME: &str = "witnesses";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let seen = self.0.next().await;
        if let Some(standings) = tend_all(keeper, &seen.survey, &seen.silences).await {
            let mut unlisted = seen.survey.map.keeper.given_up_witnesses.clone();
            let may_list =
                |it: &Standing, name| it.is_changing || listed(it).any(|it| it.name == name);
            unlisted.retain(|name| !standings.iter().any(|it| may_list(it, name.clone())));
            if !unlisted.is_empty() {
                let forget = keeper.edit_map(|map| {
                    map.keeper.given_up_witnesses.retain(|name| !unlisted.contains(name));
                    Ok(())
                });
                forget.await?;
            }
        }
        Ok(Duration::ZERO)
    }
}
