//! Tells the gateways how long a replaced version is kept.

use std::sync::Arc;
use std::time::Duration;

use super::Job;
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// Puts `grace` in the cluster map, so that gateways renew in time the versions that they read.
pub(super) struct AnnounceGrace;

impl Job for AnnounceGrace {
    const NAME: &str = "announce_grace";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let edit = keeper.edit_map(|map| {
            map.keeper.grace_ms =
                u64::try_from(keeper.config.grace.0.as_millis()).unwrap_or(u64::MAX);
            Ok(())
        });
        edit.await?;
        Ok(10 * ROUND)
    }
}
