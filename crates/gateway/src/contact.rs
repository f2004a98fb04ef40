//! Stops a gateway that has lost touch with its cluster from serving.
//!
//! A recovery or a revocation cannot reach every gateway, and one that it misses could go on with a shard
//! that it has missed too. So a gateway holds three [leases](Lease), which a recovery waits out.
//!
//! A storage node whose map has a later revocation renews none, so a gateway that has missed one mostly
//! stops after the shortest. A gateway also stops, for good, once it meets storage nodes of a later
//! generation in two domains.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use keelhaul_catalog::Catalog;
use keelhaul_chunks::StorageClient;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{Error, ErrorKind, Priority, now_ms};
use keelhaul_queue::RequestContext;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

const PARALLEL_QUESTIONS: usize = 128;

/// Whom a gateway must have heard from lately.
#[derive(Clone, Copy)]
pub(crate) enum Lease {
    /// The root shard, or half of the storage nodes. A recovery retires both, unless it must abandon them.
    Either,
    /// The root shard, which knows of every revocation. Or else every storage node and every gateway.
    Root,
    /// Half of the storage nodes or of their domains, since the root may itself have been abandoned.
    Storage,
}

impl Lease {
    /// Longer gets through longer outages, and makes recoveries wait for longer.
    fn limit(self) -> Duration {
        Duration::from_secs(if matches!(self, Self::Either) { 10 } else { 90 })
    }

    /// The age at which it is renewed. That leaves time for three tries at least.
    fn due(self) -> Duration {
        Duration::from_secs(if matches!(self, Self::Storage) { 30 } else { 4 })
    }

    fn refusal(self) -> Error {
        let silence = match self {
            Self::Either => "heard from neither the root shard nor half of the storage nodes",
            Self::Root => "not heard from the root shard",
            Self::Storage => "not heard from half of the storage nodes",
        };
        let seconds = self.limit().as_secs();
        let reason = format!(
            "this gateway has {silence} for {seconds} s, so it may have missed a recovery or a revocation"
        );
        Error::new(ErrorKind::Unavailable, reason)
    }
}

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
        self.0.elapsed().max(Duration::from_millis(now_ms().abs_diff(self.1)))
    }
}

pub(crate) struct Contact(watch::Sender<State>);

struct State {
    /// One for each [`Lease`].
    terms: [Term; 3],
    is_replaced: bool,
    /// A storage node has told of a later revocation, and the root has not answered since.
    has_missed_a_revocation: bool,
    /// It has been uninformed, and [`Lease::Root`] has not been renewed since.
    was_uninformed: bool,
    /// The wall clocks of half of the storage domains had all reached this date by then.
    others_date: (u64, Instant),
}

#[derive(Clone, Copy)]
struct Term {
    /// When the last question was asked that has had its answer.
    heard: Moment,
    /// A question that was asked after the limit has had none.
    is_over: bool,
    /// No question has had an answer yet, and `heard` is when the gateway started.
    is_new: bool,
}

impl Contact {
    /// For a gateway that has just read the map.
    pub(crate) fn new() -> Self {
        let terms = [false, false, true].map(|is_new| Term {
            heard: Moment::now(),
            is_over: false,
            is_new,
        });
        Self(watch::Sender::new(State {
            terms,
            is_replaced: false,
            has_missed_a_revocation: false,
            was_uninformed: false,
            others_date: (0, Instant::now()),
        }))
    }

    /// Takes note of the answer to a question that was `asked` then.
    pub(crate) fn renew(&self, lease: Lease, asked: Moment) {
        self.0.send_modify(|state| {
            // Any other answer, even the root's, does not say what has been revoked.
            state.was_uninformed = state.is_uninformed() && !matches!(lease, Lease::Root);
            let term = &mut state.terms[lease as usize];
            if asked.0 >= term.heard.0 {
                *term = Term { heard: asked, is_over: false, is_new: false };
            }
            state.has_missed_a_revocation &= !matches!(lease, Lease::Root);
        });
    }

    /// A date that has surely come, unless half of the storage domains have fast clocks.
    pub(crate) fn others_date_ms(&self) -> u64 {
        let (date_ms, at) = self.0.borrow().others_date;
        date_ms.saturating_add(at.elapsed().as_millis() as u64)
    }

    /// Whether even the streams that are open must stand still, since their tokens may have been revoked.
    pub(crate) fn is_uninformed(&self) -> bool {
        self.0.borrow().is_uninformed()
    }

    /// Comes before each request of a client's, and again before the commit of an upload.
    pub(crate) async fn check(&self) -> Result<(), Error> {
        let verdict = self.0.borrow().verdict();
        match verdict {
            Some(verdict) => verdict.map_err(|error| *error),
            None => Box::pin(self.await_verdict()).await,
        }
    }

    /// The gateway may only have been paused, or its clock set, so the next question decides.
    async fn await_verdict(&self) -> Result<(), Error> {
        let mut states = self.0.subscribe();
        loop {
            if let Some(verdict) = states.borrow_and_update().verdict() {
                return verdict.map_err(|error| *error);
            }
            // `self` holds the sender, so the wait cannot fail.
            _ = states.changed().await;
        }
    }

    /// Asks the storage nodes for the time before the first client does, but waits only a moment.
    pub(crate) async fn greet(&self, map: &ClusterMap, storage: &StorageClient) {
        let (asked, storage) = (Moment::now(), for_questions(storage));
        if timeout(CHECK_EVERY, enough_serve(self, map, &storage, are_half)).await == Ok(true) {
            self.renew(Lease::Storage, asked);
        }
    }

    /// Never returns.
    pub(crate) async fn keep<F: Future<Output = bool>>(
        &self,
        catalog: &Catalog,
        maps: &watch::Receiver<Arc<ClusterMap>>,
        storage: &StorageClient,
        are_all_rootless: impl Fn() -> F,
    ) {
        let storage = &for_questions(storage);
        let ask_storage = |suffice: Quorum| {
            move || async move {
                let map = maps.borrow().clone();
                timeout(PEER_TIMEOUT, enough_serve(self, &map, storage, suffice)).await == Ok(true)
            }
        };
        let ask_root = || async {
            let is_long = || self.0.borrow().silence(Lease::Root) >= Lease::Root.limit() / 3;
            catalog.refresh_map().await.is_ok()
                || is_long()
                    && ask_storage(|heard, all| heard.len() == all.len())().await
                    && are_all_rootless().await
        };
        tokio::join!(
            self.keep_up(Lease::Either, ask_storage(are_enough)),
            self.keep_up(Lease::Root, ask_root),
            self.keep_up(Lease::Storage, ask_storage(are_half)),
            self.await_replacement(maps, storage)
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

    /// Has `ask` renew the lease whenever that is due.
    async fn keep_up<F: Future<Output = bool>>(&self, lease: Lease, ask: impl Fn() -> F) {
        loop {
            sleep(CHECK_EVERY).await;
            let (asked, silence) = (Moment::now(), self.0.borrow().silence(lease));
            let is_new = self.0.borrow().terms[lease as usize].is_new;
            // Requests wait for a first answer, since the other nodes may be starting too.
            let limit = if is_new { Lease::Either.limit() } else { lease.limit() };
            if silence < lease.due() && !is_new {
                continue;
            }
            if ask().await {
                self.renew(lease, asked);
            } else if silence >= limit {
                self.0.send_modify(|state| {
                    state.terms[lease as usize].is_over = !state.is_fresh(lease);
                });
            }
        }
    }
}

impl State {
    fn silence(&self, lease: Lease) -> Duration {
        self.terms[lease as usize].heard.age()
    }

    fn is_fresh(&self, lease: Lease) -> bool {
        self.silence(lease) < lease.limit() && !self.terms[lease as usize].is_new
    }

    fn is_over(&self, lease: Lease) -> bool {
        self.terms[lease as usize].is_over
    }

    fn is_uninformed(&self) -> bool {
        self.was_uninformed
            || self.is_over(Lease::Root)
            || self.is_over(Lease::Either) && self.has_missed_a_revocation
    }

    /// Whether a request may be served, if that is known. The error is boxed, since every parked
    /// stream has room for this.
    fn verdict(&self) -> Option<Result<(), Box<Error>>> {
        if self.is_replaced {
            return Some(Err(Error::new(ErrorKind::Unavailable, REPLACED).into()));
        }
        let needed = [Lease::Either, Lease::Root, Lease::Storage];
        match needed.iter().find(|lease| self.is_over(**lease)) {
            Some(lease) => Some(Err(lease.refusal().into())),
            None => needed.iter().all(|lease| self.is_fresh(*lease)).then_some(Ok(())),
        }
    }
}

fn for_questions(storage: &StorageClient) -> StorageClient {
    let context = RequestContext { priority: Priority::Small, ..RequestContext::default() };
    storage.for_request(context, Default::default())
}

async fn enough_serve(
    contact: &Contact,
    map: &ClusterMap,
    storage: &StorageClient,
    suffice: Quorum,
) -> bool {
    let mut all = serving_nodes(map);
    all.sort_by_key(|node| node.down);
    let ask = |at: usize| {
        let id = all[at].id;
        async move {
            let answer = storage.vouch(id, map.policy.revoked_in).await;
            if answer.as_ref().is_err_and(|error| error.kind == ErrorKind::StaleEpoch) {
                contact.0.send_modify(|state| state.has_missed_a_revocation = true);
            }
            answer.ok().map(|date_ms| (at, date_ms))
        }
    };
    let mut answers = stream::iter(0..all.len()).map(ask).buffer_unordered(PARALLEL_QUESTIONS);
    let (mut heard, mut dates) = (Vec::new(), Vec::new());
    while heard.is_empty() || !suffice(&heard, &all) {
        let Some(answer) = answers.next().await else { return all.is_empty() };
        heard.extend(answer.map(|(at, _)| all[at]));
        dates.extend(answer);
    }
    // The first to answer may share a wrong clock, with one another or with this gateway.
    let rest = async {
        while let Some(answer) = answers.next().await {
            dates.extend(answer);
        }
    };
    _ = timeout(CHECK_EVERY / 2, rest).await;
    let dates = dates.into_iter().map(|(at, date_ms)| (&*all[at].domain, date_ms));
    if let Some(date_ms) = agreed_date(dates, domains(&all)) {
        contact.0.send_modify(|state| state.others_date = (date_ms, Instant::now()));
    }
    true
}

/// The latest date that half of the `domains` have reached. One machine's clock does not decide it,
/// unless there is no other domain.
fn agreed_date<'a>(dates: impl Iterator<Item = (&'a str, u64)>, domains: usize) -> Option<u64> {
    let mut of_domains = BTreeMap::new();
    for (domain, date_ms) in dates {
        let earliest_ms = of_domains.entry(domain).or_insert(date_ms);
        *earliest_ms = date_ms.min(*earliest_ms);
    }
    let mut reached = Vec::from_iter(of_domains.into_values());
    reached.sort_unstable();
    reached.into_iter().nth_back(domains.div_ceil(2).max(domains.min(2)).checked_sub(1)?)
}

/// Those that have joined the cluster, and have not left it.
fn serving_nodes(map: &ClusterMap) -> Vec<&StorageNode> {
    let has_joined = |node: &StorageNode| {
        node.disk_id != 0 || map.groups.iter().any(|group| group.members.contains(&node.id))
    };
    map.storage_nodes.iter().filter(|it| !it.drained && !it.given_up && has_joined(it)).collect()
}

/// Whether the nodes that have been heard will do, of all that there are.
type Quorum = fn(&[&StorageNode], &[&StorageNode]) -> bool;

fn domains(nodes: &[&StorageNode]) -> usize {
    BTreeSet::from_iter(nodes.iter().map(|it| &it.domain)).len()
}

/// One machine may have most of the nodes, and its loss must stop no write.
fn are_half(heard: &[&StorageNode], all: &[&StorageNode]) -> bool {
    2 * heard.len() >= all.len() || 2 * domains(heard) >= domains(all)
}

fn are_enough(heard: &[&StorageNode], all: &[&StorageNode]) -> bool {
    2 * heard.len() >= all.len() && domains(heard) >= domains(all).min(2)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use keelhaul_model::NodeId;
    use keelhaul_model::cluster::Group;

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

    #[test]
    fn the_clock_of_one_domain_decides_no_date() {
        let agreed = |dates: &[(&str, u64)], domains| agreed_date(dates.iter().copied(), domains);
        assert_eq!(agreed(&[("a", 90), ("a", 90)], 3), None);
        assert_eq!(agreed(&[("a", 90), ("a", 90), ("b", 50)], 3), Some(50));
        for wrong in [10, 90] {
            assert_eq!(agreed(&[("a", wrong), ("a", wrong), ("b", 50), ("c", 50)], 3), Some(50));
        }
        assert_eq!(agreed(&[("a", 50), ("a", 90)], 1), Some(50));
    }

    #[test]
    fn nodes_that_have_never_answered_and_have_no_group_do_not_count() {
        let node = |(id, disk_id)| StorageNode { id: NodeId(id), disk_id, ..Default::default() };
        let mut map = ClusterMap::default();
        map.storage_nodes = [(1, 7), (2, 0), (3, 0)].map(node).into();
        map.groups = vec![Group { members: vec![NodeId(2)], ..Default::default() }];
        assert_eq!(Vec::from_iter(serving_nodes(&map).iter().map(|it| it.id.0)), [1, 2]);
    }

    #[test]
    fn the_loss_of_a_domain_that_has_most_of_the_nodes_stops_no_write() {
        let node = |domain: char| StorageNode { domain: domain.into(), ..Default::default() };
        let nodes = Vec::from_iter("aabcccc".chars().map(node));
        let all = Vec::from_iter(&nodes);
        assert!(are_half(&all[..3], &all) && !are_half(&all[..2], &all));
    }

    #[tokio::test]
    async fn p1_h_a_gateway_that_has_just_started_serves_nobody_until_storage_has_answered() {
        let contact = Contact::new();
        assert!(contact.check().now_or_never().is_none());
        contact.renew(Lease::Storage, Moment::now());
        assert!(contact.check().await.is_ok());
    }

    #[tokio::test]
    async fn p1_h_a_gateway_whose_monotonic_clock_stood_still_waits_for_a_new_answer() {
        let (contact, before) = (Contact::new(), Moment(Instant::now(), now_ms() - 60_000));
        contact.renew(Lease::Storage, Moment::now());
        assert!(contact.check().await.is_ok());
        contact.renew(Lease::Either, before);
        let mut check = Box::pin(contact.check());
        assert!((&mut check).now_or_never().is_none());
        contact.renew(Lease::Either, Moment::now());
        assert!(check.await.is_ok());
    }
}
