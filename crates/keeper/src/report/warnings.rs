//! What needs an operator, although it is no reason not to stop the next node.

use keelhaul_catalog::transport::MemberStatus;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::{ClusterMap, StorageNode};

use super::member_name;
use crate::status::{Warning, WarningKind};
use crate::survey::Survey;
use crate::{Config, placement};

pub(super) const STALLED: &str =
    "it has kept failing to copy chunks, for lack of room or of a link to other storage nodes";

pub(super) fn all(
    survey: &Survey,
    members: &[(ShardId, MemberStatus)],
    config: &Config,
) -> Vec<Warning> {
    let mut warnings = of_disks(survey);
    for (shard, member) in members.iter().filter(|(_, member)| member.is_full) {
        let name = member_name(*shard, &member.address);
        warnings.push(about(
            &name,
            WarningKind::MemberFull,
            "its disk or its quota is nearly used up",
        ));
    }
    warnings.extend(of_coding(&survey.map).filter(|_| config.erasure_coding));
    warnings.extend(of_machines(&survey.map));
    warnings.extend(of_times(config));
    warnings
}

/// The chunks in an unreadable file count as missing until repair has replaced them. After that the
/// disk is still bad, and an unhealthy cluster would only keep the operator from replacing it.
///
/// A broken node's disk has nothing left to fail at once its groups have gone, so it seems well.
fn of_disks(survey: &Survey) -> Vec<Warning> {
    let mut warnings = Vec::new();
    for StorageNode { id, name, broken, stalled, .. } in &survey.map.storage_nodes {
        if let Some(files @ 1..) = survey.status(*id).map(|status| status.unreadable_files) {
            let message = format!("{files} files have unreadable parts; replace its disk");
            warnings.push(about(name, WarningKind::UnreadableFiles, &message));
        }
        if *broken {
            let message = "its disk kept failing, so it is given only groups that no other node can \
                           take; see to the disk, and restart the node";
            warnings.push(about(name, WarningKind::DiskKeptFailing, message));
        }
        if *stalled {
            warnings.push(about(name, WarningKind::CannotCopy, STALLED));
        }
    }
    warnings
}

/// Groups are never removed, so the best of them shows what the cluster could once do.
fn of_coding(map: &ClusterMap) -> Option<Warning> {
    let has_groups = |it: &_| map.groups.iter().any(|group| group.scheme() == *it);
    let best = placement::SCHEMES.into_iter().find(has_groups)?;
    let message = placement::narrowing(best, map.scheme(), map.policy.pieces_share_domains)?;
    Some(Warning { kind: WarningKind::NarrowerCoding, node: None, message })
}

fn of_machines(map: &ClusterMap) -> Option<Warning> {
    let message = format!(
        "the machines of {} differ so much in their disks that one keeps several pieces of a chunk, \
         and its loss may not be survived beside that of another domain; give the small ones more disks",
        placement::lopsided_domain(map)?
    );
    Some(Warning { kind: WarningKind::LopsidedDomain, node: None, message })
}

/// No time makes the cluster unsafe, so none is refused. But these leave clients no time at all.
fn of_times(config: &Config) -> impl Iterator<Item = Warning> {
    let times = [
        ("abandon_after", config.abandon_after),
        ("multipart_expiry", config.multipart_expiry),
        ("retry_window", config.retry_window),
        ("retention", config.retention),
        ("feed_retention", config.feed_retention),
    ];
    times.into_iter().filter(|(_, time)| time.0.is_zero()).map(|(field, _)| {
        let message = format!("its `{field}` is 0, so some requests will fail for no other reason");
        about(&config.node.name, WarningKind::ZeroTime, &message)
    })
}

pub(super) fn about(node: &str, kind: WarningKind, message: &str) -> Warning {
    Warning { kind, node: Some(node.to_owned()), message: message.to_owned() }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::NodeId;
    use keelhaul_model::chunk::NodeStatus;

    use super::*;
    use crate::roster::tests::roster;

    #[test]
    fn a_disk_with_unreadable_files_is_named() {
        let status = |unreadable_files| Ok(NodeStatus { unreadable_files, ..Default::default() });
        let map = placement::first_map("c", &roster(3, 3)).unwrap().into();
        let survey =
            Survey { map, statuses: [(NodeId(1), status(0)), (NodeId(2), status(4))].into() };
        let expected = serde_json::json!([{
            "kind": "unreadable_files",
            "node": "s0001",
            "message": "4 files have unreadable parts; replace its disk",
        }]);
        assert_eq!(serde_json::to_value(of_disks(&survey)).unwrap(), expected);
    }
}
