//! What must be true of every change that a keeper makes to the cluster map.
//!
//! Chunks name their groups for ever, and are looked for only on a group's members and leavers. So a
//! map that broke these rules would lose data, and the keeper stops before it can publish one.

use keelhaul_model::GroupId;
use keelhaul_model::cluster::ClusterMap;

/// Panics unless `next` may follow `current`.
pub(crate) fn assert_may_follow(current: &ClusterMap, next: &ClusterMap) {
    assert!(next.groups.len() >= current.groups.len(), "a group was removed");
    assert!(next.last_storage_id >= current.last_storage_id, "a node's id could be used again");
    for (index, old) in current.groups.changed(&next.groups) {
        let (id, new) = (GroupId(index as u32), &next.groups[index]);
        assert_eq!(old.scheme, new.scheme, "group {id} has changed its scheme");
        assert_eq!(old.for_small_chunks, new.for_small_chunks, "group {id} has changed its class");
        assert!(new.epoch >= old.epoch, "group {id} has gone back to an earlier epoch");
        if old.members != new.members {
            assert!(new.epoch > old.epoch, "group {id} has other members at the same epoch");
            let is_listed = |holder| new.holders_of(id).any(|listed| listed == holder);
            assert!(old.holders_of(id).all(is_listed), "group {id} has forgotten a holder");
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::NodeId;

    use super::*;
    use crate::placement::first_map;
    use crate::roster::tests::roster;

    #[test]
    #[should_panic(expected = "group 0 has forgotten a holder")]
    fn a_member_cannot_go_without_becoming_a_leaver() {
        let current = first_map("c", &roster(4, 4)).unwrap();
        let mut next = current.clone();
        next.groups[0].members[0] = NodeId(9);
        next.groups[0].epoch = next.groups[0].epoch.next();
        assert_may_follow(&current, &next);
    }
}
