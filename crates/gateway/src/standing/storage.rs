//! Asks the storage nodes what they know, and counts their answers.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, stream};
use keelhaul_catalog::Readings;
use keelhaul_chunks::StorageClient;
use keelhaul_model::ErrorKind;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::hearing::{Nodes, Share, serving_nodes, share};
use tokio::time::{Instant, timeout_at};

use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};

const PARALLEL_QUESTIONS: usize = 128;

pub(super) struct Tally {
    pub(super) share: Share,
    /// Some node knows of a later revocation than the map has.
    pub(super) is_map_stale: bool,
    /// What their clocks showed when they were `asked`. See [`agreed_dates`].
    pub(super) clocks: Readings,
    pub(super) asked: Instant,
}

/// It waits only a moment for more than the `wanted` share.
pub(super) async fn ask(storage: &StorageClient, map: &ClusterMap, wanted: Share) -> Tally {
    let (all, asked) = (in_turns(serving_nodes(map)), Instant::now());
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
                let took_ms = asked.elapsed().as_millis() as u64;
                dates.push((&*all[at].domain, date_ms.saturating_sub(took_ms)..=date_ms));
            }
            Err(error) => is_map_stale |= error.kind == ErrorKind::StaleEpoch,
        }
        if share(&heard, &whole) >= wanted && !suffices.swap(true, Relaxed) {
            // The first to answer may share a wrong clock, with one another or with this gateway.
            deadline = Instant::now() + CHECK_EVERY / 2;
        }
    }
    let clocks = agreed_dates(&dates, whole.domains());
    Tally { share: share(&heard, &whole), is_map_stale, clocks, asked }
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

/// What the latest date can be that half of the `domains` have reached, and the earliest that most have not
/// passed, whatever the silent ones would say. One machine's clock decides neither, unless there is no other domain.
fn agreed_dates(dates: &[(&str, RangeInclusive<u64>)], domains: usize) -> Readings {
    // The date of the domain that is so many places from the earliest. `pick` chooses among a domain's nodes.
    let of_rank = |rank: usize, pick: fn(u64, u64) -> u64| {
        let in_order = |end: fn(&RangeInclusive<u64>) -> &u64, of_silent: u64| {
            let mut of_domains = BTreeMap::new();
            for (domain, range) in dates {
                let date_ms = of_domains.entry(domain).or_insert(*end(range));
                *date_ms = pick(*date_ms, *end(range));
            }
            let mut all = Vec::from_iter(of_domains.into_values());
            all.resize(domains, of_silent);
            all.sort_unstable();
            all.get(rank).copied().unwrap_or(of_silent)
        };
        in_order(RangeInclusive::start, 0)..=in_order(RangeInclusive::end, u64::MAX)
    };
    let half = domains.div_ceil(2).max(domains.min(2));
    Readings {
        least_ms: of_rank(domains - half, u64::min),
        most_ms: of_rank(domains / 2, u64::max),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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

    fn exactly(dates: &[(&str, u64)], domains: usize) -> Readings {
        agreed_dates(&Vec::from_iter(dates.iter().map(|it| (it.0, it.1..=it.1))), domains)
    }

    #[test]
    fn the_clock_of_one_domain_holds_no_gateway_back() {
        let most = |dates: &[(&str, u64)], domains| exactly(dates, domains).most_ms;
        assert_eq!(most(&[("a", 10), ("a", 10)], 3), 0..=u64::MAX);
        assert_eq!(most(&[("a", 10), ("b", 50)], 3), 10..=50);
        assert_eq!(most(&[("a", 10), ("b", 50)], 2), 50..=50);
        assert_eq!(most(&[("a", 10), ("b", 10), ("c", 50), ("d", 50)], 4), 50..=50);
        for wrong in [10, 90] {
            assert_eq!(most(&[("a", wrong), ("a", wrong), ("b", 50), ("c", 50)], 3), 50..=50);
        }
        assert_eq!(most(&[("a", 50), ("a", 10)], 1), 50..=50);
    }

    #[test]
    fn the_clock_of_one_domain_decides_no_date() {
        let agreed = |dates: &[(&str, u64)], domains| exactly(dates, domains).least_ms;
        assert_eq!(agreed(&[("a", 90), ("a", 90)], 3), 0..=u64::MAX);
        assert_eq!(agreed(&[("a", 90), ("a", 90), ("b", 50)], 3), 50..=90);
        for wrong in [10, 90] {
            assert_eq!(agreed(&[("a", wrong), ("a", wrong), ("b", 50), ("c", 50)], 3), 50..=50);
        }
        assert_eq!(agreed(&[("a", 50), ("a", 90)], 1), 50..=50);
    }
}
