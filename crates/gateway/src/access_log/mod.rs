//! Access logs (O-180 to O-184), and the task that keeps them.
//!
//! A request leaves a [record] in its bucket's [buffer] as it ends, and waits for nothing. Each
//! buffer is [saved](saving) as a chain of objects, whose names say what time they cover.

mod buffer;
mod in_force;
mod record;
mod saving;
pub(crate) mod setting;

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::timeout;

pub(crate) use self::in_force::AccessLogs;
pub(crate) use self::record::Entry;
use crate::clock;
use crate::revoking::PATIENCE;
use crate::state::Gateway;

/// How long a gateway that is stopping tries to save its last records.
const LAST_SAVE: Duration = Duration::from_secs(5);

/// Returns once this gateway logs as the latest cluster map says.
pub(crate) async fn catch_up(gateway: &Gateway) -> Result<(), keelhaul_model::Error> {
    let epoch = gateway.catalog.refresh_map().await?.epoch;
    gateway.logs.await_epoch(epoch).await;
    Ok(())
}

/// Keeps the logs from before `serving` begins, and saves their last records when it has ended.
pub(crate) async fn keep_during(gateway: &Gateway, serving: impl Future) {
    let (mut maps, budget) = (gateway.maps.clone(), gateway.node.budget());
    let (mut savers, mut serving) = (FuturesUnordered::new(), pin!(serving));
    // Not by a clock that is slow, or this chain could seem to end the gap of an earlier crash.
    let (first, now_ms) = (maps.borrow_and_update().clone(), clock::wall_ms(gateway));
    for log in gateway.logs.adopt(&first, budget, now_ms) {
        savers.push(saving::run(gateway, log, now_ms));
    }
    loop {
        tokio::select! {
            _ = &mut serving => break,
            Some(()) = savers.next() => {}
            Ok(()) = maps.changed() => {
                let (map, now_ms) = (maps.borrow_and_update().clone(), clock::wall_ms(gateway));
                for log in gateway.logs.adopt(&map, budget, now_ms) {
                    // Nothing is promised of the time in which the change is still being made.
                    let set_ms = log.to.since_ms;
                    let is_prompt = now_ms.abs_diff(set_ms) < PATIENCE.as_millis() as u64;
                    savers.push(saving::run(gateway, log, if is_prompt { set_ms } else { now_ms }));
                }
            }
        }
    }
    gateway.logs.end_all();
    _ = timeout(LAST_SAVE, savers.count()).await;
}
