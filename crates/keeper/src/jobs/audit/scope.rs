//! Which groups a pass that follows an event may leave out, because the event cannot have touched them.

use keelhaul_catalog::transport::Sieve;
use keelhaul_model::GroupId;
use keelhaul_model::cluster::{ClusterMap, Group};

use crate::quorums;
use crate::survey::Survey;

/// Holds back each group in which a pass would find every chunk, on the processes of `survey`.
///
/// Such a group is [intact](quorums), so the nodes that have not started show all its chunks. Only its members
/// have a part in it, and they agree, with no damage. And none of them drains, since a pass lets those go.
pub(super) fn untouched(survey: &Survey, map: &ClusterMap) -> Sieve {
    let (mut steady, settled) = (survey.steady(map), survey.settled());
    map.storage_nodes.iter().filter(|it| it.draining).for_each(|it| _ = steady.remove(&it.id));
    let is_untouched = |(id, group): (GroupId, &Group)| {
        survey.map.groups.get(id.index()) == Some(group)
            && settled[id.index()]
            && quorums::occupants(map, id).len() == group.members.len()
            && quorums::is_intact(map, id, &steady)
    };
    Sieve::new(&Vec::from_iter(map.groups_by_id().map(is_untouched)))
}

#[cfg(test)]
mod tests {
    use keelhaul_model::NodeId;
    use keelhaul_model::chunk::{GroupDigest, NodeStatus};
    use keelhaul_model::cluster::FormerMember;

    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    /// Nodes 1 and 2 have started. The first group has one of them, the second both, and the third neither.
    fn left_out(edit: impl Fn(&mut ClusterMap, &mut NodeStatus)) -> [bool; 3] {
        let mut map = first_map("c", &roster(5, 5)).unwrap();
        let group =
            |nodes: [u32; 3]| Group { members: nodes.map(NodeId).into(), ..Group::default() };
        map.groups = [[1, 3, 4], [1, 2, 3], [3, 4, 5]].map(group).into_iter().collect();
        (1..=5).for_each(|node| quorums::record(&mut map, NodeId(node), 7));
        let mut statuses =
            [8, 8, 7, 7, 7].map(|incarnation| NodeStatus { incarnation, ..NodeStatus::default() });
        edit(&mut map, &mut statuses[3]);
        let statuses = (1..).map(NodeId).zip(statuses.map(Ok)).collect();
        let sieve = untouched(&Survey { map: map.clone().into(), statuses }, &map);
        [0, 1, 2].map(|group| sieve.holds(GroupId(group)))
    }

    #[test]
    fn p1_h_a_group_is_left_out_only_if_nothing_about_it_is_in_doubt() {
        assert_eq!(left_out(|_, _| {}), [true, false, true]);
        assert_eq!(left_out(|map, _| quorums::forget(map)), [false; 3]);
        assert_eq!(left_out(|map, _| map.keeper.lost_chunks = 1), [false; 3]);
        assert_eq!(left_out(|map, _| map.storage_nodes[3].draining = true), [false, false, true]);
        let damage = GroupDigest { damaged_chunks: 1, ..GroupDigest::default() };
        assert_eq!(left_out(|_, fourth| fourth.digests = vec![damage]), [false, false, true]);
        let former = FormerMember { node: NodeId(5), ..FormerMember::default() };
        let has_moved = left_out(|map, _| map.keeper.former_members = vec![former]);
        assert_eq!(has_moved, [false, false, true]);
    }
}
