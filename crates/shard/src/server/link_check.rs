//! Whether every member could reach the witnesses, if it had to lead (P1.h).

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_catalog::transport::remote::protocol::{Operation, Request};
use keelhaul_model::note::WitnessList;
use tokio::time::timeout;

use super::Run;
use crate::engine::Engine;
use crate::member::MemberId;

/// A busy machine may be late with one handshake.
const TRIES: usize = 6;
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

impl<E: Engine> Run<E> {
    /// Says of each member which of these nodes it has not shown that it can dial.
    pub(super) async fn broken_links(&self, list: &WitnessList) -> Vec<String> {
        let members = self.server.settings.peers().chain([self.server.settings.id]);
        let checks = Vec::from_iter(members.map(|id| self.check_links(id, list.clone())));
        join_all(checks).await.into_iter().flatten().collect()
    }

    async fn check_links(&self, id: MemberId, mut list: WitnessList) -> Option<String> {
        for _ in 0..TRIES {
            let reached = self.reached_by(id, &list).await.unwrap_or_default();
            list.nodes.retain(|node| !reached.iter().any(|name| *name == node.name));
            if list.nodes.is_empty() {
                return None;
            }
        }
        let names = Vec::from_iter(list.nodes.into_iter().map(|node| node.name)).join(", ");
        Some(format!("{}: it cannot reach {names}", self.member(id).name))
    }

    async fn reached_by(&self, id: MemberId, list: &WitnessList) -> Option<Vec<Bytes>> {
        if id == self.server.settings.id {
            return Some(self.reach(list).await);
        }
        let request =
            Request { operation: Some(Operation::Reach(list.clone())), ..Request::default() };
        let response = timeout(ANSWER_WITHIN, request.send(&self.peers.connection(id)?)).await;
        Some(response.ok()?.ok()?.answers)
    }
}
