//! A keeper as the holder of leases.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_model::chunk::Status;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Stream;
use keelhaul_node::document::{self, stream_error};
use prost::Message;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::messages::{Lease, Work, receive};
use crate::Keeper;
use crate::jobs::{audit, collect};

/// It takes one lease of each kind at a time.
#[derive(Default)]
pub(crate) struct Helper {
    auditing: Mutex<()>,
    collecting: Mutex<()>,
}

impl Helper {
    pub(crate) async fn serve(&self, keeper: &Keeper, stream: &Stream) -> Result<(), Error> {
        let Lease { parts, for_ms, work } = receive(stream).await?;
        let work = work.ok_or(ErrorKind::Unsupported)?;
        let turn = if matches!(work, Work::Audit(_)) { &self.auditing } else { &self.collecting };
        let _turn = turn.try_lock().map_err(|_| ErrorKind::Busy)?;
        let failure = |it: crate::Error| Error::new(ErrorKind::Unavailable, it.to_string());
        get_ready(keeper).await.map_err(failure)?;
        let until = Instant::now() + Duration::from_millis(for_ms);
        let outcome = match work {
            Work::Audit(work) => tokio::select! {
                outcome = audit::help(keeper, work, parts, until) => outcome,
                error = stream.closed() => return Err(stream_error(error)),
            },
            // It is not cut short, since that would leave orphans.
            Work::Collect(work) => {
                collect::help(keeper, work, parts, until).await.map_err(failure)?
            }
        };
        keeper.metrics.stints.inc();
        document::send(stream, &outcome.encode_to_vec()).await.map_err(stream_error)
    }
}

/// Gets a map that is as new as the leader's. Fails unless this keeper reaches every storage node that is up,
/// since it would otherwise leave garbage on the others.
async fn get_ready(keeper: &Keeper) -> Result<(), crate::Error> {
    let map = keeper.catalog.refresh_map().await?;
    let up = map.storage_nodes.iter().filter(|node| !node.down);
    let probes = Vec::from_iter(up.map(|node| keeper.storage.status(node.id, Status::default())));
    Ok(join_all(probes).await.into_iter().try_for_each(|status| status.map(drop))?)
}
