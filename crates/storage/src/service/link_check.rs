//! Whether this node could fetch from the others, if repair needed that (P1.h).

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{BrokenLinks, Request};
use keelhaul_model::limits::ECHO_BYTES;
use keelhaul_model::{Error, NodeId};
use keelhaul_mux::Open;
use prost::Message;
use tokio::time::{Instant, timeout};

use super::{StorageService, from_peer};

/// A link that has worked is not tried again for this long, however many reports are asked for.
const TRUSTED_FOR: Duration = Duration::from_secs(5);
/// One check tries so many links, those first that have gone longest without working.
const MOST_TRIED: usize = 16;
/// A busy machine may be late with one handshake.
const TRIES: usize = 2;
const DIAL_WITHIN: Duration = Duration::from_millis(1500);

/// When each other node was last dialled with success.
pub(super) type Reached = HashMap<NodeId, Instant>;

impl StorageService {
    pub(super) async fn broken_links(&self) -> BrokenLinks {
        let (map, reached) = (self.map.lock().clone(), self.reached.lock().clone());
        let others = map.storage_nodes.iter().filter(|node| node.name != self.name && !node.down);
        let mut due = Vec::from_iter(others.map(|node| node.id));
        due.retain(|id| reached.get(id).is_none_or(|at| at.elapsed() >= TRUSTED_FOR));
        // Or every node of a large cluster would dial the same few.
        due.sort_by_cached_key(|id| (reached.get(id), rand::random::<u32>()));
        let check = async |id: NodeId| {
            for _ in 0..TRIES {
                if let Ok(Ok(())) = timeout(DIAL_WITHIN, self.echo(id)).await {
                    self.reached.lock().insert(id, Instant::now());
                    return None;
                }
            }
            Some(id.0)
        };
        let unreached = join_all(due.into_iter().take(MOST_TRIED).map(check)).await;
        BrokenLinks { unreached: unreached.into_iter().flatten().collect() }
    }

    /// Fills the largest packets in both directions, since a path can lose those and still carry a handshake.
    async fn echo(&self, id: NodeId) -> Result<(), Error> {
        let (link, operation) = (self.dial(id).await?, Some(Operation::Echo(vec![0; ECHO_BYTES])));
        let request = Bytes::from(Request { operation, ..Request::default() }.encode_to_vec());
        let echo = async || {
            let open = Open { end: Some(Bytes::new()), ..Open::new(request.clone()) };
            link.open(open).await?.answer().await
        };
        futures::try_join!(echo(), echo(), echo()).map(drop).map_err(from_peer)
    }
}
