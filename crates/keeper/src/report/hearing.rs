//! Whether gateways would still hear enough storage nodes if one more failure domain were stopped.

use std::collections::BTreeSet;

use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::hearing::{Nodes, Share, serving_nodes, share};

/// No data needs the nodes that are `rebuilt`, but a gateway counts them until they are removed. Without those,
/// any of several domains may stop.
pub(super) fn problem(map: &ClusterMap, rebuilt: &[String]) -> Option<String> {
    let all = serving_nodes(map);
    let (dead, up): (Vec<&StorageNode>, Vec<_>) =
        all.iter().partition(|it| rebuilt.contains(&it.name));
    let is_needed = |domain: &&String| {
        let left = Vec::from_iter(up.iter().filter(|it| it.domain != **domain).copied());
        share(&Nodes::of(&left), &Nodes::of(&all)) < Share::Half
    };
    let domains = BTreeSet::from_iter(up.iter().map(|it| &it.domain));
    let domain = domains.into_iter().filter(|_| !dead.is_empty()).find(is_needed)?;
    let dead = Vec::from_iter(dead.iter().map(|it| &*it.name)).join(", ");
    Some(format!(
        "without the failure domain {domain}, gateways would hear fewer than half of the storage nodes, and \
         would stop serving; remove {dead}, or bring them back"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    #[test]
    fn p1_h_no_domain_may_stop_if_gateways_would_then_hear_too_few_nodes() {
        let may_stop = |(nodes, domains), dead| {
            let mut map = first_map("c", &roster(nodes, domains)).unwrap();
            map.storage_nodes.iter_mut().for_each(|node| node.disk_id = 1);
            let dead =
                Vec::from_iter(map.storage_nodes.iter().take(dead).map(|it| it.name.clone()));
            problem(&map, &dead).is_none()
        };
        assert!(may_stop((3, 3), 0) && may_stop((5, 5), 1) && may_stop((6, 6), 2));
        assert!(may_stop((9, 3), 4), "two domains of three are left");
        assert!(!may_stop((5, 5), 2) && !may_stop((6, 6), 3));
    }
}
