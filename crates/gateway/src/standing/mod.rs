//! May this gateway serve? (O-79)
//!
//! A recovery or a revocation cannot reach every gateway, and one that it misses could go on with a shard
//! that it has missed too. So a gateway holds three [leases](Lease), which a recovery waits out.
//! [`State`] makes every decision. This module asks the questions that it wants asked, and acts on it:
//!
//! - New requests and commits are served, wait or are refused.
//! - Open streams are held while their tokens may have been revoked.
//! - Clients are told that the gateway is cut off. That is only advice: a gateway cannot know whether the
//!   trouble is its own or everyone's, and a client can, by asking another.

mod state;
mod storage;
#[cfg(test)]
mod tests;

use std::pin::pin;

use keelhaul_chunks::StorageClient;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{Error, ErrorKind, Priority};
use keelhaul_mux::{Probe, await_peer};
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use self::state::{Answer, Lease, Moment, Peer, Share, State, Verdict, View};
use crate::state::Gateway;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

const REPLACED: &str =
    "the cluster has been recovered without this gateway; give it its new config";

pub(crate) struct Standing {
    state: watch::Sender<State>,
    /// Whether clients have been told that it is cut off, and their connections.
    audience: Mutex<(bool, Vec<Probe>)>,
}

impl Standing {
    /// For the gateway called `name`, which has just read `map`.
    pub(crate) fn new(name: &str, map: &ClusterMap) -> Self {
        Self {
            state: watch::Sender::new(State::new(Moment::now(), view_of(name, map))),
            audience: Mutex::default(),
        }
    }

    /// Comes before each request of a client's, and again before each commit of chunks.
    pub(crate) async fn check(&self) -> Result<(), Error> {
        let now = Moment::now();
        let mut verdict = match &*self.state.borrow() {
            state if now.has_leapt_since(state.timed) => Verdict::Wait,
            state => state.verdict(now),
        };
        if verdict == Verdict::Wait {
            verdict = Box::pin(self.await_verdict()).await;
        }
        let reason = match verdict {
            Verdict::Serve => return Ok(()),
            Verdict::Expired(lease) => explain(lease),
            Verdict::Replaced | Verdict::Wait => REPLACED.to_owned(),
        };
        Err(Error::new(ErrorKind::Unavailable, reason))
    }

    /// Never gives [`Verdict::Wait`].
    async fn await_verdict(&self) -> Verdict {
        let (mut states, began) = (self.state.subscribe(), Moment::now());
        // After a leap, only the storage nodes can say which of its two clocks is to date a write.
        let is_timed = |it: &State| {
            it.timed.steady >= began.steady || !Moment::now().has_leapt_since(it.timed)
        };
        _ = states.wait_for(is_timed).await;
        loop {
            let verdict = states.borrow_and_update().verdict(Moment::now());
            if verdict != Verdict::Wait {
                return verdict;
            }
            // `self` holds the sender, so the wait cannot fail.
            _ = states.changed().await;
        }
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        self.audience.lock().0
    }

    /// Keeps a new connection's client informed.
    pub(crate) fn add(&self, connection: Probe) {
        let (is_cut_off, connections) = &mut *self.audience.lock();
        connection.set_cut_off(*is_cut_off);
        connections.push(connection);
    }

    /// Asks the storage nodes for the time before the first client does, but waits only a moment.
    pub(crate) async fn greet(&self, gateway: &Gateway) {
        _ = timeout(CHECK_EVERY, self.ask_storage(gateway)).await;
    }

    /// Never returns.
    pub(crate) async fn keep(&self, gateway: &Gateway) {
        tokio::join!(
            self.follow_root(gateway),
            repeat(|| self.ask_root_without_map(gateway)),
            repeat(|| self.ask_other_shards(gateway)),
            repeat(|| self.ask_storage(gateway)),
            self.await_replacement(gateway)
        );
    }

    async fn follow_root(&self, gateway: &Gateway) {
        loop {
            let (asked, mut refresh) = (Moment::now(), pin!(gateway.catalog.refresh_map()));
            // A slow answer still counts when it comes, but each wait for it is a silence.
            let result = loop {
                let began = Moment::now();
                match await_peer(PEER_TIMEOUT, &mut refresh).await {
                    Ok(result) => break result,
                    Err(_) => self.hear_root(gateway, began, false),
                }
            };
            self.hear_root(gateway, asked, result.is_ok());
            sleep(CHECK_EVERY).await;
        }
    }

    fn hear_root(&self, gateway: &Gateway, asked: Moment, has_answered: bool) {
        let map = gateway.maps.borrow().clone();
        let view = View {
            reaches_root_leader: gateway.catalog.reaches_root_leader(),
            has_most_storage_links: gateway.storage.reaches_most_nodes(),
            ..view_of(gateway.node.name(), &map)
        };
        self.update(gateway, |state| {
            state.see(view);
            state.hear(asked, Answer::Root(has_answered));
        });
    }

    async fn ask_root_without_map(&self, gateway: &Gateway) {
        let (asked, lacks_map) = (Moment::now(), self.state.borrow().lacks_map());
        if lacks_map && gateway.catalog.root_answers(PEER_TIMEOUT).await {
            self.update(gateway, |state| state.hear(asked, Answer::RootWithoutMap));
        }
    }

    async fn ask_other_shards(&self, gateway: &Gateway) {
        let (asked, own) = (Moment::now(), gateway.maps.borrow().policy.revoked_in);
        if self.state.borrow().wanted(Peer::OtherShards, asked).next().is_none() {
            return;
        }
        let is_any_later = gateway.catalog.has_a_shard_revoked_after(own, 2 * PEER_TIMEOUT).await;
        self.update(gateway, |state| {
            if is_any_later == Some(true) {
                state.hear_of_revocation_after(own);
            }
            state.hear(asked, Answer::OtherShards(is_any_later == Some(false)));
        });
    }

    async fn ask_storage(&self, gateway: &Gateway) {
        let (asked, map) = (Moment::now(), gateway.maps.borrow().clone());
        let share = |answer| if let Answer::Storage(share) = answer { share } else { Share::Few };
        let wanted = self.state.borrow().wanted(Peer::Storage, asked).map(share).max();
        let has_leapt = asked.has_leapt_since(self.state.borrow().timed);
        let Some(wanted) = wanted.or(has_leapt.then_some(Share::Half)) else { return };
        let tally = storage::ask(&for_questions(gateway), &map, wanted).await;
        gateway.catalog.wall_clock().set(tally.asked, tally.clocks);
        self.update(gateway, |state| {
            if tally.is_map_stale {
                state.hear_of_revocation_after(map.policy.revoked_in);
            }
            state.hear(asked, Answer::Storage(tally.share));
            state.timed = asked;
        });
    }

    /// Asks each storage node in turn.
    async fn await_replacement(&self, gateway: &Gateway) {
        let (storage, mut turn) = (for_questions(gateway), 0);
        while !self.state.borrow().is_replaced() {
            sleep(5 * CHECK_EVERY).await;
            let map = gateway.maps.borrow().clone();
            turn = (turn + 1) % map.storage_nodes.len().max(1);
            if let Some(node) = map.storage_nodes.get(turn)
                && timeout(PEER_TIMEOUT, storage.has_moved_on(node.id)).await == Ok(true)
            {
                self.update(gateway, |state| state.hear_of_recovery(&node.domain));
            }
        }
        tracing::error!("{REPLACED}");
    }

    /// Gives the state its news, and acts on what follows.
    fn update(&self, gateway: &Gateway, news: impl FnOnce(&mut State)) {
        self.state.send_modify(news);
        let (state, map) = (self.state.borrow().clone(), gateway.maps.borrow().clone());
        gateway.access.set_uninformed(state.is_uninformed(), &map, gateway.node.budget());

        let (is_cut_off, connections) = &mut *self.audience.lock();
        connections.retain(|connection| !connection.is_dead());
        if std::mem::replace(is_cut_off, state.is_cut_off()) != *is_cut_off {
            connections.iter().for_each(|connection| connection.set_cut_off(*is_cut_off));
            if *is_cut_off {
                let View { reaches_root_leader, has_most_storage_links, .. } = state.view();
                tracing::warn!(reaches_root_leader, has_most_storage_links, "cut off");
            } else {
                tracing::info!("in touch with the cluster again");
            }
        }
    }
}

async fn repeat<F: Future>(step: impl Fn() -> F) {
    loop {
        sleep(CHECK_EVERY).await;
        step().await;
    }
}

/// The view of a gateway whose links all work.
fn view_of(name: &str, map: &ClusterMap) -> View {
    View {
        reaches_root_leader: true,
        has_most_storage_links: true,
        is_listed: map.gateways.iter().any(|it| it.name == name),
        revoked_in: map.policy.revoked_in,
    }
}

fn for_questions(gateway: &Gateway) -> StorageClient {
    let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
    gateway.storage.for_request(context, Default::default())
}

fn explain(lease: Lease) -> String {
    let silence = match lease {
        Lease::Recovery => "heard from neither the root shard nor half of the storage nodes",
        Lease::Revocation => "not heard from the root shard",
        Lease::Island => "not heard from half of the storage nodes",
    };
    let seconds = lease.limit().as_secs();
    format!(
        "this gateway has {silence} for {seconds} s, so it may have missed a recovery or a revocation"
    )
}
