//! Learns of gateways that have joined the cluster. Only a welcome tells of them, so this shakes hands
//! for that alone, and the pool's connections stay as they are unless one is assigned elsewhere.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::Pool;
use crate::retry::at_least;

/// Shorter gives a new gateway its share sooner, and costs each client a handshake that often.
const ASK_EVERY: Duration = Duration::from_secs(60);

pub(super) async fn run(pool: Arc<Pool>) {
    loop {
        sleep(at_least(ASK_EVERY)).await;
        let good = pool.links().find(|link| link.is_good());
        if let Some((subchannel, address)) = good.map(|it| (it.subchannel, it.address.clone())) {
            let _ = pool.directory.dial(subchannel, address).await;
        }
    }
}
