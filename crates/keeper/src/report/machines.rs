//! One machine that a roster has under two names, and so counts as two failure domains.

use std::collections::BTreeMap;

use keelhaul_catalog::transport::MemberStatus;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::StorageNode;

use crate::survey::Survey;

/// The nodes that run under one kernel.
#[derive(Default)]
struct Machine<'a> {
    storage: Vec<&'a StorageNode>,
    /// With their addresses.
    members: Vec<(ShardId, &'a str)>,
}

/// An operator knows that nodes share a machine if they have the same host, or if there is no other machine.
pub(super) fn problems(survey: &Survey, members: &[(ShardId, MemberStatus)]) -> Vec<String> {
    let mut machines = BTreeMap::<&str, Machine<'_>>::new();
    for node in &survey.map.storage_nodes {
        if let Some(status) = survey.status(node.id) {
            machines
                .entry(&status.boot_id)
                .or_default()
                .storage
                .extend((!node.drained).then_some(node));
        }
    }
    for (shard, member) in members {
        machines.entry(&member.boot_id).or_default().members.push((*shard, &member.address));
    }
    machines.remove("");
    let several = machines.values().filter(|_| machines.len() > 1);
    several.flat_map(|it| [it.shared_by_domains(), it.shared_by_members()]).flatten().collect()
}

impl Machine<'_> {
    fn shared_by_domains(&self) -> Option<String> {
        let (a, b) = pairs(&self.storage)
            .find(|(a, b)| a.domain != b.domain && host(&a.address) != host(&b.address))?;
        Some(format!(
            "{} at {} and {} at {} are on one machine, but in two failure domains: give them one",
            a.name, a.address, b.name, b.address
        ))
    }

    fn shared_by_members(&self) -> Option<String> {
        let ((shard, a), (_, b)) =
            pairs(&self.members).find(|(a, b)| a.0 == b.0 && host(a.1) != host(b.1))?;
        Some(format!(
            "the members of shard {shard} at {a} and {b} are on one machine, under two names: move one"
        ))
    }
}

fn pairs<T>(all: &[T]) -> impl Iterator<Item = (&T, &T)> {
    all.iter().flat_map(|a| all.iter().map(move |b| (a, b)))
}

fn host(address: &str) -> Option<&str> {
    Some(address.rsplit_once(':')?.0)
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
                problems(&Survey { map: map.into(), statuses }, &[]).len(),
                count,
                "{hosts} {boots}"
            );
        }
    }

    #[test]
    fn p1_h_so_is_one_that_has_two_members_of_a_shard_under_two_names() {
        for (hosts, boots, shards, count) in [
            ("abc", "121", [0, 0, 0], 1),
            ("abc", "121", [0, 0, 1], 0),
            ("aba", "121", [0, 0, 0], 0),
            ("abc", "111", [0, 0, 0], 0),
            ("abc", "123", [0, 0, 0], 0),
        ] {
            let member = |(host, boot): (char, char)| MemberStatus {
                address: format!("{host}:1"),
                state: Ok(keelhaul_catalog::transport::Role::Follower),
                is_full: false,
                flaw: None,
                wall_ms: 0,
                boot_id: boot.into(),
                program: None,
            };
            let members = hosts.chars().zip(boots.chars()).map(member);
            let members = Vec::from_iter(shards.map(ShardId).into_iter().zip(members));
            let survey = Survey { map: Default::default(), statuses: Default::default() };
            assert_eq!(problems(&survey, &members).len(), count, "{hosts} {boots}");
        }
    }
}
