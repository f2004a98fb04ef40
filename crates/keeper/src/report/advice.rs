//! What an operator should know of the cluster's shape, although nothing is wrong.

use std::collections::{BTreeMap, HashMap, HashSet};

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::ClusterMap;

use crate::domains::Domains;
use crate::status::{Advice, AdviceKind};
use crate::{Config, placement};

/// No rack is known, so the example is one of a third of the machines, within these bounds.
const SMALLEST_RACK: usize = 3;
const LARGEST_RACK: usize = 16;

pub(super) fn all(map: &ClusterMap, config: &Config) -> Vec<Advice> {
    let offer = placement::offer_to_share(map).filter(|_| config.erasure_coding);
    let advice =
        [(AdviceKind::ShareDomains, offer), (AdviceKind::DomainsAreMachines, of_racks(map))];
    advice.into_iter().filter_map(|(kind, it)| Some(Advice { kind, message: it? })).collect()
}

/// By default each machine is a failure domain, and the cluster is then healthy whatever racks they are in.
fn of_racks(map: &ClusterMap) -> Option<String> {
    let staying = || map.storage_nodes.iter().filter(|node| !node.draining);
    let machines = HashSet::<_>::from_iter(staying().map(|it| (it.host(), &it.domain))).len();
    let hosts = HashSet::<_>::from_iter(staying().map(|it| it.host())).len();
    let domains = HashSet::<_>::from_iter(staying().map(|it| &it.domain)).len();
    if (hosts, domains) != (machines, machines) || machines <= SMALLEST_RACK {
        return None;
    }
    let rack = (machines / 3).clamp(SMALLEST_RACK, LARGEST_RACK);
    let lost = |scheme| percent(share_lost(map, scheme, rack, machines));
    let (large, small) = (lost(map.scheme()), lost(Scheme::Copies));
    Some(format!(
        "each failure domain is one machine. If {rack} of the {machines} share a rack or a power supply, \
         its loss would take about {large} of the large chunks and {small} of the small objects. If \
         machines can fail together, give them one `domain` in the topology"
    ))
}

/// Of the chunks that have `scheme`, on average, if any `lost` of so many `domains` go.
fn share_lost(map: &ClusterMap, scheme: Scheme, lost: usize, domains: usize) -> f64 {
    let (of_node, mut shapes) = (Domains::of(map), BTreeMap::<_, f64>::new());
    for group in map.groups.iter().filter(|it| it.scheme() == scheme) {
        let mut counts = HashMap::<_, usize>::new();
        group.members.iter().for_each(|it| *counts.entry(of_node.get(*it)).or_default() += 1);
        let mut shape = Vec::from_iter(counts.into_values());
        shape.sort_unstable();
        *shapes.entry(shape).or_default() += 1.0;
    }
    let hit = shapes.iter().map(|(it, groups)| groups * chance(it, scheme.data(), lost, domains));
    hit.sum::<f64>() / shapes.values().sum::<f64>().max(1.0)
}

/// That a group with so many members in each of its domains is left with fewer than `needed`.
fn chance(shape: &[usize], needed: usize, lost: usize, domains: usize) -> f64 {
    let Some((&first, rest)) = shape.split_first().filter(|_| needed > 0) else {
        return f64::from(needed > 0);
    };
    let (goes, others) = (lost as f64 / domains.max(1) as f64, domains.saturating_sub(1));
    goes * chance(rest, needed, lost.saturating_sub(1), others)
        + (1.0 - goes) * chance(rest, needed.saturating_sub(first), lost, others)
}

/// With two significant digits, since a small share of a large cluster is many terabytes.
fn percent(share: f64) -> String {
    let places = if share > 0.0 { (-1.0 - share.log10().floor()).max(0.0) } else { 0.0 };
    format!("{:.*}%", places as usize, 100.0 * share)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::{Disks, NodeState, choose_scheme, first_map};
    use crate::roster::tests::zones;

    fn advice(domains: usize, machines: usize) -> Option<String> {
        let mut map = first_map("c", &zones(domains, machines, 2)).unwrap();
        choose_scheme(&mut map, true, &Disks::default(), |_| NodeState::Fit);
        of_racks(&map)
    }

    #[test]
    fn the_cost_of_a_rack_is_given_only_where_domains_are_machines() {
        // 9/12 * 8/11 * 7/10 * 6/9, and 4/12 * 3/11 * 2/10.
        let said = advice(12, 1).unwrap();
        assert!(said.contains("4 of the 12") && said.contains("25% of the large"), "{said}");
        assert!(said.contains("1.8% of the small"), "{said}");
        assert_eq!((advice(3, 4), advice(12, 2)), (None, None));
    }

    #[test]
    fn pieces_that_share_a_domain_go_together() {
        assert_eq!([1, 2].map(|lost| chance(&[3, 3, 3], 5, lost, 3)), [0.0, 1.0]);
        assert!((chance(&[3, 2, 2, 2], 5, 2, 4) - 0.5).abs() < 1e-9);
    }
}
