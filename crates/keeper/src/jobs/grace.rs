//! Tells the gateways how long a replaced version is kept, and a checkpoint that is not renewed.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::units::Time;

use super::Job;
use crate::timers::ROUND;
use crate::{Error, Keeper};

/// Puts `grace` and `abandon_after` in the cluster map, so that gateways renew in time what they use.
pub(super) struct AnnounceGrace;

impl Job for AnnounceGrace {
    const NAME: &str = "announce_grace";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let in_ms = |time: Time| u64::try_from(time.0.as_millis()).unwrap_or(u64::MAX);
        let edit = keeper.edit_map(|map| {
            map.keeper.grace_ms = in_ms(keeper.config.grace);
            map.keeper.abandon_after_ms = in_ms(keeper.config.abandon_after);
            Ok(())
        });
        edit.await?;
        Ok(10 * ROUND)
    }
}
