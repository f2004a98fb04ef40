//! Stops a gateway that has lost touch with its cluster from serving.
//!
//! A recovery cannot reach every gateway, and one that it misses could go on reading from a shard that
//! it has missed too. But it does retire the root shard, and the storage nodes of all failure domains
//! but one, and then waits for twice [`LIMIT`]. So a gateway serves only if it has lately heard from
//! the root, or from half of the storage nodes, in two domains.
//!
//! A storage node whose map has a later revocation does not count, so a gateway that has missed one stops too.
//!
//! The root may itself have been abandoned. So a gateway also stops, for good, once it meets storage nodes of
//! a later generation in two domains.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use keelhaul_chunks::StorageClient;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{Error, ErrorKind, Priority, now_ms};
use keelhaul_queue::RequestContext;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

/// Longer gets through longer outages of both, and makes every recovery take longer.
const LIMIT: Duration = Duration::from_secs(10);
/// The storage nodes are asked once nobody has been heard for this long. It leaves time for three tries.
const ASK_STORAGE_AFTER: Duration = Duration::from_secs(4);
const PARALLEL_QUESTIONS: usize = 128;

const ALONE: &str = "this gateway has heard from neither the root shard nor half of the storage \
                     nodes for 10 s, so it may have missed a recovery or a revocation";

const REPLACED: &str =
    "the cluster has been recovered without this gateway; give it its new config";

/// When something began, by both clocks. Either may stand still while the machine is suspended.
#[derive(Clone, Copy)]
pub(crate) struct Moment(Instant, u64);

impl Moment {
    pub(crate) fn now() -> Self {
        Self(Instant::now(), now_ms())
    }

    fn age(self) -> Duration {
        self.0.elapsed().max(Duration::from_millis(now_ms().saturating_sub(self.1)))
    }
}

pub(crate) struct Contact(watch::Sender<State>);

struct State {
    /// When the last question was asked that has had its answer.
    heard: Moment,
    /// A question that was asked after the limit has had none.
    is_alone: bool,
    is_replaced: bool,
}

impl Contact {
    /// For a gateway that has just read the map.
    pub(crate) fn new() -> Self {
        Self(watch::Sender::new(State {
            heard: Moment::now(),
            is_alone: false,
            is_replaced: false,
        }))
    }

    /// Takes note of the answer to a question that was `asked` then.
    pub(crate) fn renew(&self, asked: Moment) {
        self.0.send_modify(|state| {
            if asked.0 >= state.heard.0 {
                *state = State { heard: asked, is_alone: false, ..*state };
            }
        });
    }

    /// Comes before each request of a client's.
    pub(crate) async fn check(&self) -> Result<(), Error> {
        if self.0.borrow().is_replaced {
            return Err(Error::new(ErrorKind::Unavailable, REPLACED));
        }
        if self.0.borrow().is_fresh() { Ok(()) } else { Box::pin(self.await_verdict()).await }
    }

    /// The gateway may only have been paused, or its clock set, so the next question decides.
    async fn await_verdict(&self) -> Result<(), Error> {
        match self.0.subscribe().wait_for(|it| it.is_alone || it.is_fresh()).await {
            Ok(state) if !state.is_alone => Ok(()),
            _ => Err(Error::new(ErrorKind::Unavailable, ALONE)),
        }
    }

    /// Never returns.
    pub(crate) async fn keep(
        &self,
        maps: &watch::Receiver<Arc<ClusterMap>>,
        storage: &StorageClient,
    ) {
        let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
        let storage = storage.for_request(context, Default::default());
        tokio::join!(
            self.stand_in_for_the_root(maps, &storage),
            self.await_replacement(maps, &storage)
        );
    }

    /// Asks each storage node in turn. One alone may only have been given a wrong config.
    async fn await_replacement(
        &self,
        maps: &watch::Receiver<Arc<ClusterMap>>,
        storage: &StorageClient,
    ) {
        let (mut domains, mut turn) = (BTreeSet::new(), 0);
        while domains.len() < 2 {
            sleep(5 * CHECK_EVERY).await;
            let map = maps.borrow().clone();
            turn = (turn + 1) % map.storage_nodes.len().max(1);
            if let Some(node) = map.storage_nodes.get(turn)
                && timeout(PEER_TIMEOUT, storage.has_moved_on(node.id)).await == Ok(true)
            {
                domains.insert(node.domain.clone());
            }
        }
        tracing::error!("{REPLACED}");
        self.0.send_modify(|state| state.is_replaced = true);
    }

    /// Asks the storage nodes whenever the root has been silent.
    async fn stand_in_for_the_root(
        &self,
        maps: &watch::Receiver<Arc<ClusterMap>>,
        storage: &StorageClient,
    ) {
        loop {
            sleep(CHECK_EVERY).await;
            let (asked, silence) = (Moment::now(), self.0.borrow().heard.age());
            if silence < ASK_STORAGE_AFTER {
                continue;
            }
            let map = maps.borrow().clone();
            if timeout(PEER_TIMEOUT, enough_serve(&map, storage)).await == Ok(true) {
                self.renew(asked);
            } else if silence >= LIMIT {
                self.0.send_modify(|state| state.is_alone = !state.is_fresh());
            }
        }
    }
}

impl State {
    fn is_fresh(&self) -> bool {
        self.heard.age() < LIMIT
    }
}

async fn enough_serve(map: &ClusterMap, storage: &StorageClient) -> bool {
    let mut all = Vec::from_iter(map.storage_nodes.iter().filter(|it| !it.drained && !it.given_up));
    all.sort_by_key(|node| node.down);
    let ask = |at: usize| {
        let id = all[at].id;
        async move { storage.serves(id, map.policy.revoked_in).await.then_some(at) }
    };
    let mut answers = stream::iter(0..all.len()).map(ask).buffer_unordered(PARALLEL_QUESTIONS);
    let mut heard = Vec::new();
    while let Some(answer) = answers.next().await {
        heard.extend(answer.map(|at| all[at]));
        if are_enough(&heard, &all) {
            return true;
        }
    }
    false
}

fn are_enough(heard: &[&StorageNode], all: &[&StorageNode]) -> bool {
    let domains =
        |nodes: &[&StorageNode]| BTreeSet::from_iter(nodes.iter().map(|it| &it.domain)).len();
    2 * heard.len() >= all.len() && domains(heard) >= domains(all).min(2)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn p1_h_it_takes_half_of_the_nodes_and_more_than_one_domain() {
        let suffice = |heard: usize, domains: &str| {
            let node = |domain: char| StorageNode { domain: domain.into(), ..Default::default() };
            let nodes = Vec::from_iter(domains.chars().map(node));
            let all = Vec::from_iter(&nodes);
            are_enough(&all[..heard], &all)
        };
        assert!(suffice(2, "abc") && suffice(2, "abcd") && suffice(4, "aaabc") && suffice(1, "a"));
        assert!(!suffice(1, "abc") && !suffice(2, "abcde") && !suffice(3, "aaabc"));
    }

    #[tokio::test]
    async fn p1_h_a_gateway_whose_monotonic_clock_stood_still_waits_for_a_new_answer() {
        let (contact, before) = (Contact::new(), Moment(Instant::now(), now_ms() - 60_000));
        assert!(contact.check().await.is_ok());
        contact.renew(before);
        let mut check = Box::pin(contact.check());
        assert!((&mut check).now_or_never().is_none());
        contact.renew(Moment::now());
        assert!(check.await.is_ok());
    }
}
