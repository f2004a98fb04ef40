//! Asks the storage nodes what they know, and counts their answers.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, stream};
use keelhaul_chunks::StorageClient;
use keelhaul_model::ErrorKind;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use tokio::time::{Instant, timeout_at};

use super::state::Share;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

const PARALLEL_QUESTIONS: usize = 128;

pub(super) struct Tally {
    pub(super) share: Share,
    /// Some node knows of a later revocation than the map has.
    pub(super) is_map_stale: bool,
    /// See [`agreed_dates`].
    pub(super) dates_ms: RangeInclusive<u64>,
}

/// It waits only a moment for more than the `wanted` share.
pub(super) async fn ask(storage: &StorageClient, map: &ClusterMap, wanted: Share) -> Tally {
    let all = in_turns(serving_nodes(map));
    let vouch = |at: usize| {
        let id = all[at].id;
        async move { (at, storage.vouch(id, map.policy.revoked_in).await) }
    };
    let suffices = AtomicBool::new(false);
    let questions = stream::iter((0..all.len()).take_while(|_| !suffices.load(Relaxed)));
    let mut answers = pin!(questions.map(vouch).buffer_unordered(PARALLEL_QUESTIONS));
    let (whole, mut heard) = (Nodes::of(&all), Nodes::default());
    let (mut deadline, mut dates, mut is_map_stale) =
        (Instant::now() + PEER_TIMEOUT, Vec::new(), false);
    while let Ok(Some((at, answer))) = timeout_at(deadline, answers.next()).await {
        match answer {
            Ok(date_ms) => {
                heard.add(all[at]);
                dates.push((&*all[at].domain, date_ms));
            }
            Err(error) => is_map_stale |= error.kind == ErrorKind::StaleEpoch,
        }
        if share(&heard, &whole) >= wanted && !suffices.swap(true, Relaxed) {
            // The first to answer may share a wrong clock, with one another or with this gateway.
            deadline = Instant::now() + CHECK_EVERY / 2;
        }
    }
    let dates_ms = agreed_dates(dates.into_iter(), whole.domains.len());
    Tally { share: share(&heard, &whole), is_map_stale, dates_ms }
}

/// The order in which to ask: a node of each domain in turn, so that a large cluster's half is soon heard.
fn in_turns(nodes: Vec<&StorageNode>) -> Vec<&StorageNode> {
    let mut turns = BTreeMap::<_, u32>::new();
    let mut nodes = Vec::from_iter(nodes.into_iter().map(|node| {
        let turn = turns.entry((node.down, &node.domain)).and_modify(|it| *it += 1).or_default();
        ((node.down, *turn), node)
    }));
    nodes.sort_by_key(|it| it.0);
    nodes.into_iter().map(|it| it.1).collect()
}

#[derive(Default)]
struct Nodes<'a> {
    count: usize,
    domains: BTreeSet<&'a str>,
}

impl<'a> Nodes<'a> {
    fn of(nodes: &[&'a StorageNode]) -> Self {
        Self { count: nodes.len(), domains: nodes.iter().map(|it| &*it.domain).collect() }
    }

    fn add(&mut self, node: &'a StorageNode) {
        self.count += 1;
        self.domains.insert(&node.domain);
    }
}

/// One machine may have most of the nodes, and its loss must stop no write. So domains count too.
fn share(heard: &Nodes<'_>, all: &Nodes<'_>) -> Share {
    let are_half = 2 * heard.count >= all.count;
    if heard.count == all.count {
        Share::All
    } else if are_half && heard.domains.len() >= all.domains.len().min(2) {
        Share::HalfAndApart
    } else if are_half || 2 * heard.domains.len() >= all.domains.len() {
        Share::Half
    } else {
        Share::Few
    }
}

/// What the latest date can be that half of the `domains` have reached, whatever the silent ones would say.
/// One machine's clock does not decide it, unless there is no other domain.
fn agreed_dates<'a>(
    dates: impl Iterator<Item = (&'a str, u64)>,
    domains: usize,
) -> RangeInclusive<u64> {
    let mut of_domains = BTreeMap::new();
    for (domain, date_ms) in dates {
        let earliest_ms = of_domains.entry(domain).or_insert(date_ms);
        *earliest_ms = date_ms.min(*earliest_ms);
    }
    let mut reached = Vec::from_iter(of_domains.into_values());
    reached.sort_unstable();
    let (half, silent) =
        (domains.div_ceil(2).max(domains.min(2)), domains.saturating_sub(reached.len()));
    let reached_by = |count: usize| reached.iter().nth_back(count.checked_sub(1)?).copied();
    reached_by(half).unwrap_or(0)..=reached_by(half.saturating_sub(silent)).unwrap_or(u64::MAX)
}

/// Those that have joined the cluster, and have not left it.
fn serving_nodes(map: &ClusterMap) -> Vec<&StorageNode> {
    let has_joined = |node: &StorageNode| {
        node.disk_id != 0 || map.groups.iter().any(|group| group.members.contains(&node.id))
    };
    map.storage_nodes.iter().filter(|it| !it.drained && !it.given_up && has_joined(it)).collect()
}

#[cfg(test)]
mod tests {
    use keelhaul_model::NodeId;
    use keelhaul_model::cluster::Group;

    use super::*;

    /// Each letter of `domains` is a node's, and the first so many have been `heard`.
    fn share_of(heard: usize, domains: &str) -> Share {
        let node = |domain: char| StorageNode { domain: domain.into(), ..Default::default() };
        let nodes = Vec::from_iter(domains.chars().map(node));
        let all = Vec::from_iter(&nodes);
        share(&Nodes::of(&all[..heard]), &Nodes::of(&all))
    }

    #[test]
    fn p1_h_it_takes_half_of_the_nodes_and_more_than_one_domain() {
        let suffice = |heard, domains| share_of(heard, domains) >= Share::HalfAndApart;
        assert!(suffice(2, "abc") && suffice(2, "abcd") && suffice(4, "aaabc") && suffice(1, "a"));
        assert!(!suffice(1, "abc") && !suffice(2, "abcde") && !suffice(3, "aaabc"));
    }

    #[test]
    fn the_loss_of_a_domain_that_has_most_of_the_nodes_stops_no_write() {
        assert_eq!([3, 2].map(|heard| share_of(heard, "aabcccc")), [Share::Half, Share::Few]);
    }

    #[test]
    fn every_domain_is_asked_before_any_is_asked_twice_and_nodes_that_are_down_last() {
        let node = |it: char| StorageNode {
            domain: it.to_ascii_lowercase().into(),
            down: it.is_uppercase(),
            ..Default::default()
        };
        let nodes = Vec::from_iter("aaaBbcc".chars().map(node));
        let order = in_turns(Vec::from_iter(&nodes));
        assert_eq!(String::from_iter(order.iter().map(|it| &*it.domain)), "abcacab");
    }

    #[test]
    fn the_clock_of_one_domain_decides_no_date() {
        let agreed = |dates: &[(&str, u64)], domains| agreed_dates(dates.iter().copied(), domains);
        assert_eq!(agreed(&[("a", 90), ("a", 90)], 3), 0..=u64::MAX);
        assert_eq!(agreed(&[("a", 90), ("a", 90), ("b", 50)], 3), 50..=90);
        for wrong in [10, 90] {
            assert_eq!(agreed(&[("a", wrong), ("a", wrong), ("b", 50), ("c", 50)], 3), 50..=50);
        }
        assert_eq!(agreed(&[("a", 50), ("a", 90)], 1), 50..=50);
    }

    #[test]
    fn nodes_that_have_never_answered_and_have_no_group_do_not_count() {
        let node = |(id, disk_id)| StorageNode { id: NodeId(id), disk_id, ..Default::default() };
        let mut map = ClusterMap::default();
        map.storage_nodes = [(1, 7), (2, 0), (3, 0)].map(node).into();
        map.groups = [Group { members: vec![NodeId(2)], ..Default::default() }].into();
        assert_eq!(Vec::from_iter(serving_nodes(&map).iter().map(|it| it.id.0)), [1, 2]);
    }
}
