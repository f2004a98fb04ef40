//! One machine that a roster has under two names, and so counts as two failure domains.

use std::collections::BTreeMap;

use keelhaul_model::cluster::StorageNode;

use crate::survey::Survey;

/// An operator knows that nodes share a machine if they have the same host, or if there is no other machine.
pub(super) fn problems(survey: &Survey) -> Vec<String> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    for node in &survey.map.storage_nodes {
        if let Some(status) = survey.status(node.id).filter(|it| !it.boot_id.is_empty()) {
            machines.entry(&status.boot_id).or_default().extend((!node.drained).then_some(node));
        }
    }
    let problem = |nodes: &Vec<&StorageNode>| {
        let mut pairs = nodes.iter().flat_map(|a| nodes.iter().map(move |b| (a, b)));
        let (a, b) = pairs.find(|(a, b)| a.domain != b.domain && host(a) != host(b))?;
        Some(format!(
            "{} at {} and {} at {} are on one machine, but in two failure domains: give them one",
            a.name, a.address, b.name, b.address
        ))
    };
    machines.values().filter(|_| machines.len() > 1).filter_map(problem).collect()
}

fn host(node: &StorageNode) -> Option<&str> {
    Some(node.address.rsplit_once(':')?.0)
}

#[cfg(test)]
mod tests {
    use keelhaul_model::NodeId;
    use keelhaul_model::chunk::NodeStatus;
    use keelhaul_model::cluster::ClusterMap;

    use super::*;
    use crate::roster::tests::roster;

    #[test]
    fn p1_h_a_machine_with_two_names_is_a_problem_unless_it_is_the_only_one() {
        for (hosts, boots, domains, count) in [
            ("abcd", "1231", 4, 1),
            ("abcd", "1231", 3, 0),
            ("abca", "1231", 4, 0),
            ("abcd", "1111", 4, 0),
            ("abcd", "1234", 4, 0),
        ] {
            let mut map = ClusterMap::default();
            roster(4, domains).enrol(&mut map);
            for (node, host) in map.storage_nodes.iter_mut().zip(hosts.chars()) {
                node.address = format!("{host}:{}", node.id);
            }
            let status = |id: char| Ok(NodeStatus { boot_id: id.into(), ..NodeStatus::default() });
            let statuses = (1..).map(NodeId).zip(boots.chars().map(status)).collect();
            assert_eq!(
                problems(&Survey { map: map.into(), statuses }).len(),
                count,
                "{hosts} {boots}"
            );
        }
    }
}
