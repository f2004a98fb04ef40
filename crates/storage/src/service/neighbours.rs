//! Asks other nodes for their status on the keeper's behalf, so that it need not ask them all.
//!
//! A node that is left out of the answer is asked by the keeper itself. So nothing here has to be
//! patient, or to say what went wrong.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared, join_all};
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{LinkHello, NodeStatus, Request, Status};
use keelhaul_mux::{Connection, Credit, Open};
use keelhaul_node::document;
use parking_lot::Mutex;
use prost::Message;
use tokio::time::timeout;

use super::StorageService;

const MAX_NEIGHBOURS: usize = 64;
const TIMEOUT: Duration = Duration::from_millis(300);
const MAX_STATUS_BYTES: usize = 128 << 10;

/// A link, or its dial. That is a task of its own, as it may take longer than a question waits.
type Link = Shared<BoxFuture<'static, Option<Connection>>>;

/// To the nodes that were last asked about.
#[derive(Default)]
pub(super) struct Links(Mutex<HashMap<u32, Link>>);

impl StorageService {
    pub(super) async fn ask_neighbours(&self, status: &Status) -> Vec<(u32, NodeStatus)> {
        let ids = &status.neighbours[..status.neighbours.len().min(MAX_NEIGHBOURS)];
        if ids.is_empty() {
            return Vec::new();
        }
        self.neighbours.0.lock().retain(|id, _| ids.contains(id));
        let operation = Operation::Status(Status { neighbours: Vec::new(), ..status.clone() });
        let request = Bytes::from(
            Request { id: 0, tenant: 0, time_left_ms: 0, operation: Some(operation) }
                .encode_to_vec(),
        );
        let ask = async |&id: &u32| {
            Some((id, timeout(TIMEOUT, self.ask_neighbour(id, request.clone())).await.ok()??))
        };
        join_all(ids.iter().map(ask)).await.into_iter().flatten().collect()
    }

    async fn ask_neighbour(&self, id: u32, request: Bytes) -> Option<NodeStatus> {
        let open = Open { end: Some(Bytes::new()), credit: Credit::Window, ..Open::new(request) };
        let stream = self.link_to(id).await?.open(open).await.ok()?;
        let body = document::receive(&stream, MAX_STATUS_BYTES).await.ok()?;
        stream.answer().await.ok()?;
        NodeStatus::decode(&*body).ok()
    }

    fn link_to(&self, id: u32) -> Link {
        let mut links = self.neighbours.0.lock();
        let is_alive = |link: &&Link| {
            link.peek().is_none_or(|dialled| dialled.as_ref().is_some_and(Connection::is_usable))
        };
        if let Some(link) = links.get(&id).filter(is_alive) {
            return link.clone();
        }
        let dial = tokio::spawn(self.dial(id, LinkHello { bulk: false }));
        let link = dial.map(|dialled| dialled.ok()?.ok()).boxed().shared();
        links.insert(id, link.clone());
        link
    }
}
