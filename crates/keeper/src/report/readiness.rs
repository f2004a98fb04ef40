//! The report's verdict on the disks, for single storage nodes. A node's `/readyz` is leave to stop the next
//! failure domain, or to replace its disks, so it waits for whatever the report would about the data.

use std::collections::BTreeSet;

use keelhaul_model::NodeId;
use keelhaul_model::cluster::Group;

use super::standing::Standings;
use super::{awaited_audit, short};
use crate::Keeper;
use crate::domains::Domains;
use crate::survey::{GroupSurvey, Survey};

/// Takes out of `nodes` those that are not ready. `unsettled` are the survey's groups whose nodes differ.
pub(crate) async fn keep_ready(
    keeper: &Keeper,
    survey: &Survey,
    unsettled: &[GroupSurvey],
    nodes: &mut BTreeSet<NodeId>,
) {
    let (map, domains) = (&*survey.map, Domains::of(&survey.map));
    let distrusts = |node: &NodeId| survey.status(*node).is_some_and(|it| it.distrust().is_some());
    let distrusted = BTreeSet::from_iter(survey.statuses.keys().copied().filter(distrusts));
    nodes.retain(|node| !distrusted.contains(node));
    if nodes.is_empty() || awaited_audit(survey).is_some() {
        return nodes.clear();
    }
    // One that has no group yet may be about to take the place of any that is lacking.
    let mut spare = nodes.clone();
    map.groups.iter().flat_map(parts).for_each(|node| _ = spare.remove(node));
    let hold_back = |nodes: &mut BTreeSet<_>, group| {
        parts(group).chain(&spare).for_each(|node| _ = nodes.remove(node));
    };
    for group in &map.groups {
        if parts(group).any(|it| distrusted.contains(it)) || domains.crowded(group).next().is_some()
        {
            hold_back(nodes, group);
        }
    }
    for group in unsettled {
        let is_awaited = parts(&group.group).chain(&spare).any(|node| nodes.contains(node));
        if is_awaited && !short::is_whole(keeper, &domains, survey, group).await {
            hold_back(nodes, &group.group);
        }
    }
    if !nodes.is_empty() {
        let standings = Standings::ask(keeper, map).await;
        if standings.silences().chain(standings.archive(survey).awaited).next().is_some() {
            nodes.clear();
        }
    }
}

fn parts(group: &Group) -> impl Iterator<Item = &NodeId> {
    group.members.iter().chain(&group.leavers)
}
