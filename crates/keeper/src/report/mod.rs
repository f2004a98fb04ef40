//! The report behind `keelhaul admin status`.
//!
//! Operators take `healthy` as leave to stop the next node, so it must never be left over from
//! before the last one stopped. Nothing here is cached: every node, and the map, is read after
//! the request arrived. That also lets a standby answer as well as the leader. The audit's findings
//! are older, so they count only while the storage nodes are the processes that it audited.

mod advice;
mod agreement;
mod capacity;
mod client_nodes;
mod hearing;
mod machines;
mod moves;
mod obstacles;
pub(crate) mod readiness;
mod short;
mod standing;
mod storage_links;
mod upgrade;
mod usage;
mod warnings;

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::transport::{self, MemberStatus};
use keelhaul_model::chunk::{Health, Status};
use keelhaul_model::cluster::{self, ClusterMap, Gateway, StorageNode, Unreached, unreached};
use keelhaul_model::{Epoch, GroupId, ShardId};
use keelhaul_node::Role;
use tokio::time::{Instant, sleep, timeout};

use self::standing::Standings;
use crate::domains::Domains;
use crate::own_status::OwnStatus;
use crate::status::{
    Disk, LostObject, MirrorReport, NodeReport, ProgramReport, Report, ShardReport, Work,
};
use crate::survey::Survey;
use crate::timers::ROUND;
use crate::{Keeper, gateways, mirrors, quorums, roster};

/// How long reports wait for an audit. In a small cluster that is enough for a keeper to take the
/// lead, and for two passes. Longer only delays the news that a large cluster's audit is under way.
const AUDIT_PATIENCE: Duration = Duration::from_secs(8);

/// For each gateway. Hundreds of them may lack the same rack, and a report's size is limited.
const MAX_UNREACHED_NAMED: usize = 16;

const NO_LEADER: &str = "no keeper leads, so nothing is repaired or audited";

/// An audit and snapshots follow every start, so a sound cluster would be called unhealthy just after it had said
/// that it serves. So a report that lacks nothing but those waits a little for them.
pub(crate) async fn make(keeper: &Keeper) -> Report {
    loop {
        let (report, awaited) = make_now(keeper).await;
        if awaited.is_empty() {
            *keeper.audit_awaited_since.lock() = None;
            return report;
        }
        if report.problems.iter().any(|it| !awaited.contains(it) && it != NO_LEADER) {
            return report;
        }
        let since = *keeper.audit_awaited_since.lock().get_or_insert_with(Instant::now);
        if since.elapsed() >= AUDIT_PATIENCE {
            return report;
        }
        sleep(ROUND / 5).await;
    }
}

/// A report that waits for no audit.
pub(crate) async fn glance(keeper: &Keeper) -> Report {
    make_now(keeper).await.0
}

/// Gives the report, and those of its problems which say that an audit or a snapshot has yet to end.
async fn make_now(keeper: &Keeper) -> (Report, Vec<String>) {
    let mut problems = Vec::new();
    if !matches!(timeout(2 * ROUND, keeper.catalog.refresh_map()).await, Ok(Ok(_))) {
        problems.push("the cluster map cannot be read".to_owned());
    }
    let (map, digests) = (keeper.map(), Status { digests: true, ..Status::default() });
    let (survey, reaches, (keepers, work), catalog, standings, (clients, silences)) = tokio::join!(
        Survey::take(&keeper.storage, map.clone(), &digests),
        gateways::ask_all(keeper, &map),
        probe_keepers(keeper, &map),
        probe_shards(keeper),
        Standings::ask(keeper, &map),
        client_nodes::ask_all(&map),
    );
    let (members, shards, unserved) = catalog;
    problems.extend(standings.problems().chain(unserved));
    problems.extend(agreement::refused_epochs(keeper, &survey).await);
    problems.extend(shard_problems(&shards, &members).into_iter().chain(standings.silences()));
    let mut warnings = warnings::all(&survey, &members, &keeper.config);
    warnings.extend(standings.warnings().chain(usage::warnings(&map)).chain(silences));
    let gateways = map.gateways.iter().zip(reaches);
    let gateways =
        gateways.map(|(it, reach)| gateway_report(it, reach, &survey, &shards, &members));
    let rebuilt = rebuilt_nodes(&survey, &standings);
    let nodes = gateways.chain(clients).chain(keepers).collect();
    let nodes = check_nodes(nodes, members, &survey, &mut problems);
    // Until the end, the problems are only those that forbid a stop.
    let harmless = take_those_of(&rebuilt, &mut problems);
    problems.extend(broken_links(keeper, &survey, &standings, &shards, &rebuilt).await);
    problems.extend(hearing::problem(&map, &rebuilt));
    problems.extend(audit_problems(&survey));
    let short = check_chunks(keeper, &survey, &mut problems).await;
    let moves = moves::Outlook::of(&survey, &keeper.config);
    let mut changes = roster::changes_under_way(&map, moves.are_due);
    changes.extend(moves.drains_held_up.into_iter().chain(drains_that_await_snapshots(&survey)));
    warnings.extend(moves.warnings);
    changes.extend(agreement::refused_move(keeper, &shards).await);
    changes.extend(standings.changes(&map));
    let archive = standings.archive(&survey);
    let (percent_full, capacity) = capacity::of(&survey);
    let may_stop_a_domain = problems.is_empty();
    // A snapshot that is awaited forbids the replacement of a disk, though not a stop.
    problems.extend(harmless.into_iter().chain(archive.awaited.clone()));
    let awaited = archive.awaited.iter().cloned().chain(awaited_audit(&survey)).collect();
    let mut report = Report {
        healthy: problems.is_empty(),
        may_stop_a_domain,
        rebuilt_nodes: rebuilt,
        under_replicated_chunks: short + map.keeper.lost_chunks + map.keeper.unreachable_chunks,
        collection_held: map.keeper.restored.is_some() || standings.any_is_stopped(),
        problems,
        warnings,
        advice: advice::all(&map, &keeper.config),
        usage: usage::read(keeper, &map, &shards).await,
        mirrors: read_mirrors(keeper, &shards).await,
        archive,
        percent_full,
        capacity,
        work,
        changes,
        obstacles: obstacles::all(keeper, &survey, &standings).await,
        audit_is_due: !survey.unaudited_events(&map).is_empty(),
        reported_by: keeper.node.name().to_owned(),
        shards,
        nodes,
        ..of_disks(&survey)
    };
    upgrade::add_to(&mut report, &map);
    (report, awaited)
}

fn drains_that_await_snapshots(survey: &Survey) -> impl Iterator<Item = String> {
    let owing = survey.leavers_with_archive(&survey.map).into_iter();
    owing.map(|it| format!("{} waits for new snapshots of the catalog", it.name))
}

/// The part of a report that the map and the storage nodes' counts give.
fn of_disks(survey: &Survey) -> Report {
    let fullest = survey.fullest();
    let bytes = fullest.iter().map(|digest| digest.bytes).sum();
    let stored_bytes = survey.statuses.values().flatten().map(|it| it.live_bytes).sum();
    Report {
        chunks: fullest.iter().map(|digest| digest.chunks).sum(),
        bytes,
        coded_bytes: fullest.iter().filter(|it| it.column.is_coded()).map(|it| it.bytes).sum(),
        stored_bytes,
        overhead: (bytes > 0).then(|| (100.0 * stored_bytes as f64 / bytes as f64).round() / 100.0),
        ..of_map(&survey.map)
    }
}

/// The part of a report that the map alone gives.
fn of_map(map: &ClusterMap) -> Report {
    Report {
        lost_chunks: map.keeper.lost_chunks,
        lost_objects: listed(&map.keeper.lost_objects),
        unreachable_chunks: map.keeper.unreachable_chunks,
        unreachable_objects: listed(&map.keeper.unreachable_objects),
        copies: map.groups.first().map_or(0, |group| group.members.len()),
        scheme: map.scheme().to_string(),
        pieces_share_domains: map.policy.pieces_share_domains,
        groups: map.groups.len(),
        moving_groups: map.groups.iter().filter(|group| !group.leavers.is_empty()).count(),
        map_epoch: map.epoch,
        roster_revision: map.roster_revision,
        left_out: map.keeper.left_out.clone(),
        ..Report::default()
    }
}

/// The storage nodes that are dead, and on which no group and no shard relies any more.
fn rebuilt_nodes(survey: &Survey, standings: &Standings) -> Vec<String> {
    let parts = survey.map.groups.iter().flat_map(|it| it.members.iter().chain(&it.leavers));
    let has_part = std::cell::LazyCell::new(|| {
        crate::per_node::PerNode::from_iter(parts.map(|&it| (it, true)))
    });
    let dead =
        survey.map.storage_nodes.iter().filter(|it| it.down && survey.status(it.id).is_none());
    let rebuilt = dead.filter(|it| !has_part[it.id] && !standings.may_rely_on(&it.name));
    rebuilt.map(|it| it.name.clone()).collect()
}

fn take_those_of(nodes: &[String], problems: &mut Vec<String>) -> Vec<String> {
    let is_theirs = |it: &mut String| nodes.iter().any(|name| it.starts_with(&format!("{name}: ")));
    problems.extract_if(.., is_theirs).collect()
}

/// A node that is down or failing has been named, and would only be waited for.
async fn broken_links(
    keeper: &Keeper,
    survey: &Survey,
    standings: &Standings,
    shards: &[ShardReport],
    rebuilt: &[String],
) -> Vec<String> {
    let mut problems = Vec::new();
    if shards.iter().all(|it| it.members_up == it.members) {
        problems.extend(standings.broken_links(keeper, survey).await);
    }
    let is_well = |id| survey.status(id).is_some_and(|it| it.health() != Health::Failing);
    if survey.map.storage_nodes.iter().all(|node| is_well(node.id) || rebuilt.contains(&node.name))
    {
        problems.extend(storage_links::broken(keeper, &survey.map).await);
    }
    problems
}

/// Gives the members, the shards, and a problem for each key range that is not served.
async fn probe_shards(
    keeper: &Keeper,
) -> (Vec<(ShardId, MemberStatus)>, Vec<ShardReport>, Vec<String>) {
    let members = keeper.catalog.probe_members().await;
    let mut shards = shard_reports(&members);
    let unserved = agreement::probe_ranges(keeper, &mut shards).await;
    (members, shards, unserved)
}

/// Adds the members and the storage nodes to `nodes`, and to `problems` what is wrong with any node.
fn check_nodes(
    mut nodes: Vec<NodeReport>,
    members: Vec<(ShardId, MemberStatus)>,
    survey: &Survey,
    problems: &mut Vec<String>,
) -> Vec<NodeReport> {
    problems.extend(machines::problems(survey, &members));
    nodes.extend(members.into_iter().map(member_report));
    nodes.extend(survey.map.storage_nodes.iter().map(|node| storage_report(node, survey)));
    problems
        .extend(nodes.iter().filter_map(|n| Some(format!("{}: {}", n.name, n.problem.as_ref()?))));
    if !nodes.iter().any(|node| node.leads) {
        problems.push(NO_LEADER.to_owned());
    }
    nodes
}

/// Adds to `problems` what is wrong with the copies and pieces. Gives how many chunks are short of any.
async fn check_chunks(keeper: &Keeper, survey: &Survey, problems: &mut Vec<String>) -> u64 {
    let (map, domains) = (&*survey.map, Domains::of(&survey.map));
    let crowded = domains.crowded_groups(map);
    if crowded > 0 {
        problems.push(format!(
            "{crowded} groups have members that share a failure domain; they move apart while \
             every storage node answers, and other domains have room"
        ));
    }

    let settled = survey.settled();
    let is_crowded =
        |id: GroupId| crowded > 0 && domains.crowded(&map.groups[id.index()]).next().is_some();
    let doubtful = survey.groups_where(|id| !settled[id.index()] || is_crowded(id));
    let (short, unverified) =
        short::count(keeper, &domains, survey, &doubtful, !problems.is_empty()).await;
    if short > 0 {
        problems.push(format!("{short} chunks are short of copies or pieces"));
        let stalled = map.storage_nodes.iter().filter(|node| node.stalled);
        problems.extend(stalled.map(|node| format!("{}: {}", node.name, warnings::STALLED)));
    }
    if unverified > 0 {
        problems.push(format!("{unverified} groups could not be compared"));
    }
    short
}

fn listed(objects: &[cluster::LostObject]) -> Vec<LostObject> {
    let convert = |cluster::LostObject { tenant, bucket, name, spares_current }| LostObject {
        tenant,
        bucket,
        name,
        spares_current,
    };
    objects.iter().cloned().map(convert).collect()
}

fn shard_problems(shards: &[ShardReport], members: &[(ShardId, MemberStatus)]) -> Vec<String> {
    let mut problems = Vec::from_iter(members.iter().filter_map(|(shard, it)| {
        Some(format!("{}: {}", member_name(*shard, &it.address), it.flaw.as_ref()?))
    }));
    for report @ ShardReport { shard, leader, .. } in shards {
        if leader.is_none() {
            problems.push(format!("shard {shard} has no leader that answers"));
        }
        if report.is_full() {
            problems.push(format!(
                "shard {shard} is full, and takes no new objects; delete some, or give it more room"
            ));
        }
    }
    problems
}

/// What the audit has found, and what it has yet to look into.
fn audit_problems(survey: &Survey) -> Vec<String> {
    let mut problems = Vec::new();
    if let lost @ 1.. = survey.map.keeper.lost_chunks {
        problems.push(format!(
            "{lost} chunks have no undamaged copy left, or too few pieces; bring back their disks, or write again or \
             delete the objects in lost_objects; but where it says spares_current, leave the object, and \
             remove the old version or abort the upload that cannot be read"
        ));
    }
    if let unreachable @ 1.. = survey.map.keeper.unreachable_chunks {
        problems.push(format!(
            "{unreachable} chunks could not be found while storage nodes were down; bring those back, or \
             remove them with --give-up, which loses the objects in unreachable_objects"
        ));
    }
    problems.extend(awaited_audit(survey));
    problems
}

fn awaited_audit(survey: &Survey) -> Option<String> {
    let events = survey.unaudited_events(&survey.map);
    if let [first, others @ ..] = &events[..] {
        let others = if others.is_empty() { "" } else { ", among other changes" };
        return Some(format!("{first}{others}, and the audit of the disks has yet to end"));
    }
    // Nothing is lost, but the next start would cost a pass.
    let (first, _) =
        survey.unsteady(&survey.map).next().filter(|_| !quorums::are_broken(&survey.map))?;
    let StorageNode { name, .. } = survey.map.storage_nodes.iter().find(|node| node.id == first)?;
    Some(format!("{name} has started, and the audit of its groups has yet to end"))
}

impl NodeReport {
    fn new(name: &str, role: Role, address: &str, why_down: Option<String>) -> Self {
        let (name, address) = (name.to_owned(), address.to_owned());
        let (up, problem) = (why_down.is_none(), why_down);
        Self {
            name,
            role,
            address,
            up,
            domain: None,
            state: None,
            leads: false,
            problem,
            program: None,
            disk: None,
        }
    }
}

/// What the keeper cannot reach either is not the gateway's problem.
fn gateway_report(
    Gateway { name, address }: &Gateway,
    reach: Result<Unreached, String>,
    survey: &Survey,
    shards: &[ShardReport],
    members: &[(ShardId, MemberStatus)],
) -> NodeReport {
    let report = NodeReport::new(name, Role::Gateway, address, reach.as_ref().err().cloned());
    let Ok(unreached) = reach else { return report };
    let shards = shards.iter().filter(|it| it.serves && unreached.shards.contains(&it.shard.0));
    let nodes = survey.map.storage_nodes.iter().filter(|node| {
        unreached.storage_nodes.contains(&node.id.0) && survey.status(node.id).is_some()
    });
    let members = unreached.members.iter().filter_map(|&unreached::Member { shard, place }| {
        let address = survey.map.shards.get(shard as usize)?.endpoints.get(place as usize)?;
        let (shard, _) =
            members.iter().find(|(_, it)| it.address == *address && it.state.is_ok())?;
        Some(member_name(*shard, address))
    });
    let names = shards.map(|it| format!("shard {}", it.shard)).chain(members);
    let mut others = names.chain(nodes.map(|it| it.name.clone()));
    let mut names = Vec::from_iter(others.by_ref().take(MAX_UNREACHED_NAMED)).join(", ");
    if let more @ 1.. = others.count() {
        names += &format!(" and {more} more");
    }
    NodeReport {
        problem: (!names.is_empty())
            .then(|| format!("it cannot reach {names}"))
            .or(unreached.start_obstacle),
        program: unreached.program.map(Into::into),
        ..report
    }
}

/// Gives their reports, and the leader's work.
async fn probe_keepers(keeper: &Keeper, map: &ClusterMap) -> (Vec<NodeReport>, Vec<Work>) {
    let probe = async |other: &cluster::Keeper| {
        let report =
            |why_down| NodeReport::new(&other.name, Role::Keeper, &other.address, why_down);
        match OwnStatus::ask(keeper, other).await {
            Ok(OwnStatus { leads, problem, work, program, floor, .. }) => {
                let program = program.map(|it| ProgramReport { floor, ..it });
                (NodeReport { leads, problem, program, ..report(None) }, work)
            }
            Err(why_down) => (report(Some(why_down)), Vec::new()),
        }
    };
    let (reports, work): (_, Vec<_>) =
        join_all(map.keepers.iter().map(probe)).await.into_iter().unzip();
    (reports, work.into_iter().max_by_key(Vec::len).unwrap_or_default())
}

async fn read_mirrors(keeper: &Keeper, shards: &[ShardReport]) -> Option<Vec<MirrorReport>> {
    shards.first().filter(|root| root.serves)?;
    Some(timeout(ROUND, mirrors::find(&keeper.catalog)).await.ok()?.ok()?.0)
}

fn shard_reports(members: &[(ShardId, MemberStatus)]) -> Vec<ShardReport> {
    let mut reports = BTreeMap::new();
    for (shard, MemberStatus { address, state, is_full, .. }) in members {
        let report =
            reports.entry(shard).or_insert(ShardReport { shard: *shard, ..Default::default() });
        report.members += 1;
        report.members_full += usize::from(*is_full);
        report.members_up += usize::from(state.is_ok());
        if *state == Ok(transport::Role::Leader) {
            report.leader = Some(address.clone());
        }
    }
    reports.into_values().collect()
}

fn member_report(
    (shard, MemberStatus { address, state, program, .. }): (ShardId, MemberStatus),
) -> NodeReport {
    let role = state.as_ref().ok().map(|role| match role {
        transport::Role::Leader => "leader",
        transport::Role::Follower => "follower",
    });
    let name = member_name(shard, &address);
    NodeReport {
        state: role.map(str::to_owned),
        program: program.map(Into::into),
        ..NodeReport::new(&name, Role::Catalog, &address, state.err())
    }
}

fn member_name(shard: ShardId, address: &str) -> String {
    format!("shard {shard} at {address}")
}

fn storage_report(node: &StorageNode, survey: &Survey) -> NodeReport {
    let answer = survey.statuses.get(&node.id).and_then(|answer| answer.as_ref().err());
    let why_down = answer.map(|error| error.reason.clone());
    let report = NodeReport::new(&node.name, Role::Storage, &node.address, why_down);
    let report = NodeReport { domain: Some(node.domain.clone()), ..report };
    let Some(status) = survey.status(node.id) else { return report };
    let problem = match status.health() {
        _ if status.map_epoch == Epoch(0) => Some("it has not read the cluster map"),
        _ if node.down => Some("the cluster map still says that it is down"),
        Health::Full if status.index_is_full => {
            Some("it is full, since its index has taken its share of `node.memory`; give it more")
        }
        Health::Full => Some("its disk is full"),
        Health::Failing | Health::Good => status.distrust(),
    };
    let disk = Disk {
        capacity_bytes: status.capacity_bytes,
        used_bytes: status.used_bytes,
        live_bytes: status.live_bytes,
        chunks: status.chunks,
        damaged_chunks: status.damaged_chunks,
        scrubbed_ms: Some(status.scrubbed_ms).filter(|it| *it > 0),
    };
    let problem = problem.map(str::to_owned).or_else(|| status.start_obstacle.clone());
    NodeReport {
        problem,
        program: status.program.clone().map(Into::into),
        disk: Some(disk),
        ..report
    }
}
