//! Keeps the cluster map true to the roster, and to what the watch has seen.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::chunk::{Health, NodeStatus};
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{Epoch, GroupId, NodeId};
use tokio::time::Instant;

use super::Job;
use super::plan_basis::{Basis, DOWN_AFTER};
use super::watch::{Observation, Observations};
use crate::maintenance::Announcements;
use crate::per_node::PerNode;
use crate::placement::{self, Disks, NodeState, Stall};
use crate::sites::{self, Arrival};
use crate::survey::{Survey, agree, holds_nothing};
use crate::{Config, Error, Keeper, gateways, roster};

/// A node that has stalled is tried again after this many times `dead_after`.
const STALLED_FOR: u32 = 10;
/// Or sooner, if the share of its disk that is used falls from the first of these to the second.
const NEARLY_FULL: f64 = 0.9;
const ROOMY: f64 = 0.8;

/// What a pass knows besides the survey.
#[derive(Default)]
struct Troubles {
    stalls: Vec<Stall>,
    /// New nodes whose chunks most gateways could not read.
    unreached: HashSet<NodeId>,
}

pub(super) struct Placement {
    observations: Observations,
    /// The nodes whose disks are failing: which run of the process, and since when.
    failing: HashMap<NodeId, (u64, Instant)>,
    /// When each node that the map calls stalled was last found to be, and whether it has been nearly full.
    stalled: HashMap<NodeId, (Instant, bool)>,
    announcements: Announcements,
    /// What the last plan was made from, if it left nothing to wait for.
    settled: Option<Basis>,
}

impl Placement {
    pub(super) fn new(observations: Observations) -> Self {
        let (failing, stalled, announcements) = Default::default();
        Self { observations, failing, stalled, announcements, settled: None }
    }

    /// Whether the mere passing of time calls for a change.
    fn is_due(&self, map: &ClusterMap, config: &Config) -> bool {
        let dead_after = config.dead_after.0;
        let breaks = |node: &StorageNode| {
            !node.broken
                && self.failing.get(&node.id).is_some_and(|it| it.1.elapsed() >= dead_after)
        };
        map.policy.maintenance.iter().any(|it| self.announcements.news(it).is_some())
            || self.stalled.values().any(|(last, _)| last.elapsed() > STALLED_FOR * dead_after)
            || !self.failing.is_empty()
                && map.storage_nodes.iter().filter(|it| !it.down).any(breaks)
    }

    fn update(
        &mut self,
        map: &mut ClusterMap,
        seen: &Observation,
        troubles: &Troubles,
        config: &Config,
    ) {
        // If it is not just older than the one in force, the health report says what is wrong.
        if config.roster.check(map).is_ok() {
            config.roster.enrol(map);
        }
        seen.survey.update_quorums(map);
        // The swap succeeds only on the latest map. So these epochs come from maps that the catalog
        // has gone back from, and no order that was given under one of those may count any more.
        for (number, epoch) in seen.survey.refused_epochs(map) {
            map.groups[number.index()].epoch = epoch.next();
        }
        let answered = |it: &&StorageNode| it.draining && seen.survey.status(it.id).is_some();
        let draining_alive: HashSet<_> =
            seen.survey.map.storage_nodes.iter().filter(answered).map(|it| it.id).collect();
        // `map` may have made a node fit since the survey, but the gateways were not asked about it.
        let (_, unasked) = nodes_with_no_group(&seen.survey);
        self.announcements.count_down(map);
        let announced: HashSet<_> =
            map.policy.maintenance.iter().flat_map(|it| it.nodes.clone()).collect();
        let (mut states, mut returned) = (PerNode::default(), HashSet::new());
        let (is_restored, left_out) = (map.keeper.restored.is_some(), &mut map.keeper.left_out);
        for node in &mut map.topology.storage_nodes {
            node.silent_since_drain &= !draining_alive.contains(&node.id);
            node.given_up &= node.silent_since_drain;
            // Once its disk is awaited elsewhere, what answers at the old address may be an empty one.
            if let Some(status) = seen.survey.status(node.id).filter(|_| node.next_site.is_none()) {
                if ![0, status.disk_id].contains(&node.disk_id) && !left_out.contains(&node.name) {
                    left_out.push(node.name.clone());
                }
                node.disk_id = status.disk_id;
            }
            // A new leader has heard little silence yet. That is no reason to say a node is up.
            let silence = seen.silences.get(&node.id);
            node.down = silence.is_some_and(|&silence| node.down || silence >= DOWN_AFTER);
            let has_stalled = troubles.stalls.iter().any(|stall| stall.member == node.id);
            self.judge_copying(node, seen.survey.status(node.id), has_stalled, config);
            let own_state = match self.state_of(node, seen, config) {
                // A backup may list nodes that were removed long ago, and reads would wait for them.
                NodeState::Silent if is_restored && node.leaving && node.down => NodeState::Dead,
                state => state,
            };
            let state = match own_state {
                NodeState::Fit if troubles.unreached.contains(&node.id) => NodeState::Unfit,
                NodeState::Fit if unasked.contains(&node.id) => NodeState::Unfit,
                NodeState::Dead if announced.contains(&node.name) && !node.draining => {
                    NodeState::Away
                }
                state => state,
            };
            states[node.id] = Some(state);
            node.taken_for_dead |= own_state == NodeState::Dead;
            let has_started = seen.survey.status(node.id).is_some_and(|it| it.map_epoch > Epoch(0));
            returned.extend(
                (node.taken_for_dead && has_started && state == own_state).then_some(node.id),
            );
        }
        self.stalled.retain(|&node, _| states[node].is_some());
        let mut empty = roster::retired(&seen.survey.map);
        empty.retain(|node| seen.survey.status(*node).is_some_and(holds_nothing));
        roster::mark_drained(map, &seen.survey.map, &empty);
        if seen.survey.leavers_with_archive(map).is_empty() {
            roster::remove_departed(map);
        }
        let state_of = |id| states[id].unwrap_or(NodeState::Silent);
        let disks = Disks::of(&seen.survey, map, config.dead_after.0);
        placement::choose_scheme(map, config.erasure_coding, &disks, state_of);
        placement::begin_moves(map, disks, &troubles.stalls, state_of);
        map.storage_nodes.iter_mut().for_each(|it| it.taken_for_dead &= !returned.contains(&it.id));
    }

    /// Gateways avoid a stalled node, so one that lacked room is cleared as soon as it has some.
    fn judge_copying(
        &mut self,
        node: &mut StorageNode,
        status: Option<&NodeStatus>,
        has_stalled: bool,
        config: &Config,
    ) {
        // A new leader knows only what the map says, and begins the time again.
        let known = self.stalled.remove(&node.id).or(node.stalled.then(|| (Instant::now(), false)));
        let share = status.map(|it| it.used_bytes as f64 / it.capacity_bytes as f64);
        let was_full = known.is_some_and(|it| it.1) || share.is_some_and(|it| it >= NEARLY_FULL);
        let has_got_room = was_full && share.is_some_and(|it| it <= ROOMY);
        let last =
            has_stalled.then(Instant::now).or(known.filter(|_| !has_got_room).map(|it| it.0));
        let last = last.filter(|last| last.elapsed() <= STALLED_FOR * config.dead_after.0);
        node.stalled = last.is_some();
        self.stalled.extend(last.map(|last| (node.id, (last, was_full))));
    }

    fn state_of(
        &mut self,
        node: &mut StorageNode,
        seen: &Observation,
        config: &Config,
    ) -> NodeState {
        let dead_after = config.dead_after.0;
        let Some(status) = seen.survey.status(node.id) else {
            let is_dead = node.down && seen.silences.get(&node.id) >= Some(&dead_after);
            return if is_dead { NodeState::Dead } else { NodeState::Silent };
        };
        let known = self.failing.remove(&node.id).filter(|(run, _)| *run == status.incarnation);
        let since = known.map_or_else(Instant::now, |(_, since)| since);
        // An idle disk has nothing to fail at, so only a restart clears a node's name.
        node.broken &= node.broken_incarnation == status.incarnation;
        if status.health() == Health::Failing {
            self.failing.insert(node.id, (status.incarnation, since));
            if known.is_some() && since.elapsed() >= dead_after {
                (node.broken, node.broken_incarnation) = (true, status.incarnation);
            }
        }
        NodeState::of(node, status)
    }
}

impl Troubles {
    async fn find(keeper: &Keeper, survey: &Survey) -> Self {
        let groups = if keeper.stalls.is_empty() { Vec::new() } else { survey.unsettled_groups() };
        let find = |id| groups.get(groups.binary_search_by_key(&id, |it| it.number).ok()?);
        let still_lacks = |group: GroupId, node| {
            find(group).is_some_and(|it| {
                let own = it.members.iter().find(|(member, _)| member.node == node);
                own.is_some_and(|own| it.holders().any(|other| !agree(&[*own, *other])))
            })
        };
        // Each failure keeps other repairs waiting, so a node need not prove itself anew in each group.
        let stalled = survey.map.storage_nodes.iter().filter(|node| node.stalled);
        let stalled: HashSet<_> = stalled.map(|node| node.id).collect();
        let time = |node| {
            if stalled.contains(&node) { Duration::ZERO } else { keeper.config.dead_after.0 }
        };
        let lasting = keeper.stalls.lasting(time, still_lacks);
        let stalls = lasting.into_iter().map(|(group, member)| Stall { group, member }).collect();

        let (mut unreached, _) = nodes_with_no_group(survey);
        if !unreached.is_empty() {
            let reaches = gateways::ask_all(keeper, &survey.map).await;
            unreached
                .retain(|node| gateways::most(&reaches, |it| it.storage_nodes.contains(&node.0)));
        }
        Self { stalls, unreached }
    }
}

/// Those that are fit by the survey and its map, and the others.
fn nodes_with_no_group(survey: &Survey) -> (HashSet<NodeId>, HashSet<NodeId>) {
    let members: HashSet<_> = survey.map.groups.iter().flat_map(|it| &it.members).collect();
    let (mut fit, mut others) = (HashSet::new(), HashSet::new());
    for node in survey.map.storage_nodes.iter().filter(|node| !members.contains(&node.id)) {
        match survey.status(node.id).map(|status| NodeState::of(node, status)) {
            Some(NodeState::Fit) => fit.insert(node.id),
            _ => others.insert(node.id),
        };
    }
    (fit, others)
}

impl Job for Placement {
    const NAME: &str = "place";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let seen = self.observations.next().await;
        let (map, basis) = (keeper.map(), Basis::of(&seen, keeper.config.dead_after.0));
        self.announcements.observe(&map.policy.maintenance);
        if self.settled.as_ref().is_some_and(|settled| settled.still_serves(&basis))
            && keeper.stalls.is_empty()
            && !self.is_due(&map, &keeper.config)
        {
            return Ok(Duration::ZERO);
        }
        let arrivals = sites::arrivals(keeper, &seen.survey).await;
        let troubles = Troubles::find(keeper, &seen.survey).await;
        // A shard that is off the map gets switched off, so the root must not lose the moves of its keys.
        let drained = Some(keeper.map()).filter(|map| roster::has_drained_shard(map));
        let is_kept = drained.is_some() && keeper.catalog.confirm_map().await.is_ok();
        let update = keeper.edit_map(|map| {
            self.update(map, &seen, &troubles, &keeper.config);
            let may_remove = is_kept && drained.as_ref().is_some_and(|it| it.ranges == map.ranges);
            while may_remove && roster::has_drained_shard(map) {
                map.shards.pop();
            }
            for node in &mut map.storage_nodes {
                if let Some((site, Arrival::ItsDisk)) = arrivals.get(&node.id)
                    && node.next_site.as_ref() == Some(site)
                {
                    roster::move_to_next_site(node);
                }
            }
            Ok(())
        });
        update.await?;
        let map = keeper.map();
        let is_waiting = map.storage_nodes.iter().any(|it| it.next_site.is_some())
            || roster::has_drained_shard(&map)
            || !troubles.unreached.is_empty();
        self.settled = (!is_waiting).then_some(basis);
        let down = map.storage_nodes.iter().filter(|node| node.down).count();
        let moving = map.groups.iter().filter(|group| !group.leavers.is_empty()).count();
        keeper.metrics.storage_nodes_down.set(down as i64);
        keeper.metrics.groups_moving.set(moving as i64);
        Ok(Duration::ZERO)
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::{Epoch, ErrorKind};

    use super::*;
    use crate::jobs::watch::Watch;
    use crate::placement::model::{Model, TB};
    use crate::roster::tests::roster;

    /// Makes a round in which only the nodes up to `last` answer.
    fn round(map: &mut ClusterMap, last: u32) {
        round_with(map, last, 0);
    }

    /// Each node that answers holds so many `chunks`.
    fn round_with(map: &mut ClusterMap, last: u32, chunks: u64) {
        let answers = |id: NodeId| id.0 <= last;
        let ids = || map.storage_nodes.iter().map(|node| node.id);
        let answer = || NodeStatus { chunks, ..NodeStatus::default() };
        let status = |id| answers(id).then(answer).ok_or(ErrorKind::Unavailable.into());
        let statuses = ids().map(|id| (id, status(id))).collect();
        let silences = ids().filter(|id| !answers(*id)).map(|id| (id, Duration::MAX)).collect();
        let seen = Observation::new(Survey { map: map.clone().into(), statuses }, silences, 0);
        update(map, &seen);
    }

    fn config(roster: crate::Roster) -> Config {
        let example = include_str!("../../../../deploy/config/keeper.toml");
        Config {
            roster,
            ..keelhaul_node::config::parse(example, "keeper.toml".as_ref(), &[]).unwrap()
        }
    }

    fn update(map: &mut ClusterMap, seen: &Observation) {
        let config = config(roster(4, 6));
        Placement::new(Watch::new().1).update(map, seen, &Troubles::default(), &config);
    }

    #[test]
    fn a_node_that_stalled_for_lack_of_room_is_cleared_once_it_has_some() {
        for (percents, stays) in [([99, 85, 40], false), ([99, 99, 85], true), ([60, 30, 0], true)]
        {
            let (mut job, mut node) = (Placement::new(Watch::new().1), StorageNode::default());
            for (round, used_bytes) in percents.into_iter().enumerate() {
                let status = NodeStatus { used_bytes, capacity_bytes: 100, ..Default::default() };
                job.judge_copying(&mut node, Some(&status), round == 0, &config(roster(4, 6)));
            }
            assert_eq!(node.stalled, stays, "{percents:?}");
        }
    }

    #[test]
    fn p1_h_a_node_that_is_taken_back_gets_no_group_on_the_word_of_an_earlier_survey() {
        let mut surveyed = placement::first_map("c", &roster(4, 6)).unwrap();
        for group in &mut surveyed.groups {
            group.members = [1, 2, 3].map(NodeId).into();
        }
        let mut map = surveyed.clone();
        surveyed.storage_nodes[3].draining = true;
        let status = || Ok(NodeStatus { map_epoch: Epoch(1), ..NodeStatus::default() });
        let statuses = (1..=4).map(|id| (NodeId(id), status())).collect();
        let survey = Survey { map: surveyed.into(), statuses };
        update(&mut map, &Observation::new(survey, HashMap::new(), 0));
        assert!(map.groups.iter().all(|it| !it.members.contains(&NodeId(4))), "it has a group");
    }

    #[test]
    fn p1_c_only_a_node_that_has_not_answered_since_its_removal_is_presumed_dead() {
        let mut map = placement::first_map("c", &roster(6, 6)).unwrap();
        // This survey is from before the removal, which the round then takes up.
        round(&mut map, 6);
        round(&mut map, 5);
        round(&mut map, 4);
        assert_eq!(crate::roster::presumed_dead(&map), [NodeId(6)].into());
        assert!(crate::roster::given_up(&map).is_empty(), "silence alone gives nothing up");
    }

    #[test]
    fn p1_c_a_node_whose_groups_moved_on_without_it_stays_until_it_is_heard_to_be_empty() {
        let mut map = placement::first_map("c", &roster(5, 6)).unwrap();
        round_with(&mut map, 5, 1);
        round_with(&mut map, 5, 1);
        for group in &mut map.groups {
            (group.members, group.leavers) = ([1, 2, 3].map(NodeId).into(), Vec::new());
        }
        round(&mut map, 4);
        assert_eq!(map.storage_nodes.len(), 5, "it is silent, and not given up");
        round_with(&mut map, 5, 1);
        assert_eq!(map.storage_nodes.len(), 5, "repair has yet to use its chunk");
        round(&mut map, 5);
        assert_eq!(map.storage_nodes.len(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn a_plan_stands_until_something_happens_and_for_a_while_under_writes() {
        let mut model = Model::new(25, &[(crate::Class::Hdd, TB); 20]);
        let basis = |model: &Model, silence: Option<u64>| {
            let mut survey = model.survey();
            let silences =
                HashMap::from_iter(silence.map(|it| (NodeId(1), Duration::from_secs(it))));
            survey
                .statuses
                .extend(silence.map(|_| (NodeId(1), Err(ErrorKind::Unavailable.into()))));
            Basis::of(&Observation::new(survey, silences, 0), Duration::from_secs(60))
        };
        let old = basis(&model, Some(10));
        tokio::time::sleep(Duration::from_secs(3600)).await;
        let serves = [None, Some(59), Some(60)].map(|it| old.still_serves(&basis(&model, it)));
        assert_eq!(serves, [false, true, false]);
        let recent = basis(&model, Some(10));
        model.write(0.01);
        assert_eq!(
            [old, recent].map(|it| it.still_serves(&basis(&model, Some(10)))),
            [false, true]
        );
    }

    /// Run it with `--release -- --ignored --nocapture`.
    #[test]
    #[ignore = "it only prints times"]
    fn times_of_planning() {
        use prost::Message;
        for machines in [84, 334] {
            let started = Instant::now();
            let mut model = Model::new(machines, &[(crate::Class::Hdd, 16 * TB); 12]);
            let (groups, bytes) = (model.map.groups.len(), model.map.encoded_len());
            println!(
                "{machines} machines: {groups} groups, {bytes} bytes, {:?}",
                started.elapsed()
            );
            (0..20).for_each(|_| model.write(0.04));
            let config = config(model.roster.clone());
            for dead in [0, 1, 12] {
                let (mut survey, nodes) = (model.survey(), || (1..=dead).map(NodeId));
                survey.statuses.extend(nodes().map(|it| (it, Err(ErrorKind::Unavailable.into()))));
                let silences = nodes().map(|node| (node, Duration::MAX)).collect();
                let (seen, started) = (Observation::new(survey, silences, 0), Instant::now());
                let basis = Basis::of(&seen, config.dead_after.0);
                assert!(basis.still_serves(&basis));
                let (looking, started) = (started.elapsed(), Instant::now());
                let mut map = model.map.clone();
                Placement::new(Watch::new().1).update(
                    &mut map,
                    &seen,
                    &Troubles::default(),
                    &config,
                );
                let planning = started.elapsed();
                let mut uses = HashMap::<_, u32>::new();
                let moving =
                    map.groups.iter().filter(|it| it.scheme().is_coded() && !it.leavers.is_empty());
                moving
                    .clone()
                    .flat_map(|it| &it.members)
                    .for_each(|it| *uses.entry(it).or_default() += 1);
                println!(
                    "  {dead} dead: {looking:?} to look, {planning:?} to plan; {} coded groups move, \
                     on {} disks, at most {:?} on one",
                    moving.count(),
                    uses.len(),
                    uses.values().max()
                );
            }
        }
    }
}
