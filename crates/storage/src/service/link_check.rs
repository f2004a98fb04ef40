//! Whether this node could fetch from the others, if repair needed that (P1.h).

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_model::NodeId;
use keelhaul_model::chunk::BrokenLinks;
use tokio::time::{Instant, timeout};

use super::StorageService;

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
        let others = map.storage_nodes.iter().filter(|node| node.name != self.name);
        let mut due = Vec::from_iter(others.map(|node| node.id));
        due.retain(|id| reached.get(id).is_none_or(|at| at.elapsed() >= TRUSTED_FOR));
        // Or every node of a large cluster would dial the same few.
        due.sort_by_cached_key(|id| (reached.get(id), rand::random::<u32>()));
        let check = async |id: NodeId| {
            for _ in 0..TRIES {
                if let Ok(Ok(_)) = timeout(DIAL_WITHIN, self.dial(id)).await {
                    self.reached.lock().insert(id, Instant::now());
                    return None;
                }
            }
            Some(id.0)
        };
        let unreached = join_all(due.into_iter().take(MOST_TRIED).map(check)).await;
        BrokenLinks { unreached: unreached.into_iter().flatten().collect() }
    }
}
