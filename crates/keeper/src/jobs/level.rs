//! Carries an [upgrade](crate::upgrade) to its end, once an operator has asked for that.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::Job;
use crate::timers::ROUND;
use crate::{Error, Keeper, upgrade};

pub(super) struct RaiseLevel;

impl Job for RaiseLevel {
    const NAME: &str = "raise_level";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        // A look asks every node, so in a large cluster it is taken more seldom.
        let began = Instant::now();
        let has_ended = upgrade::advance(keeper).await?;
        Ok(if has_ended { ROUND } else { ROUND.max(2 * began.elapsed()) })
    }
}
