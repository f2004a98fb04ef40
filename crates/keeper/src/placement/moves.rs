//! Choosing which groups to move, and where.
//!
//! To begin a move is to swap a member for a newcomer, list it as a leaver, and raise the epoch. The
//! repair job does the rest. To call one off is just another such swap, so it is as safe.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashSet};

use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_model::column::Holder;
use keelhaul_model::{GroupId, NodeId};

use super::disks::Disks;
use super::groups::add_groups;
use super::loads::{Level, Loads};
use super::node_state::NodeState;
use super::pools::{Pool, Tiers};
use super::spread::Spread;
use crate::domains::Domains;
use crate::per_node::PerNode;

/// Who may take a group that has to move, the best first.
const SUCCESSORS: &[NodeState] = &[NodeState::Fit, NodeState::Recovered, NodeState::Stalled];

/// How many columns of a pool one node is sent at once, if they can wait. More would only share its
/// disk, and keep the leavers' space taken for longer.
const MOST_INCOMING: usize = 8;

/// How many light nodes are tried for a heavy one's groups. It is more than a group can rule out.
const TARGETS_TRIED: usize = 12;

/// A member that repair cannot fill.
pub(crate) struct Stall {
    pub(crate) group: GroupId,
    pub(crate) member: NodeId,
}

/// Begins the moves that are due: all that restore redundancy or save copying, and then, if the cluster
/// is calm, a few that separate members which share a failure domain, drain nodes, or even them out.
///
/// Says whether it has put off the evening out, until some long repair has ended.
pub(crate) fn begin_moves(
    map: &mut ClusterMap,
    disks: Disks<'_>,
    stalls: &[Stall],
    state_of: impl Fn(NodeId) -> NodeState,
) -> bool {
    let mut planner = Planner::new(map, disks, &state_of);
    planner.take_back_returned();
    planner.relieve(stalls);
    let hears_most = planner.hears_most();
    if hears_most {
        planner.replace_useless();
        planner.share_out_refills();
    }
    let is_calm = hears_most && planner.ids.iter().all(|&it| state_of(it) != NodeState::Silent);
    let rebuilds = |&it: &NodeId| state_of(it) == NodeState::Fit && planner.disks.is_rebuilding(it);
    let is_rebuilding = planner.ids.iter().any(rebuilds);
    for pool in Vec::from_iter(planner.pools.keys().copied().filter(|_| is_calm)) {
        planner.separate(pool);
        planner.even_out(pool, is_rebuilding);
        planner.drain_as_last_resort(pool);
    }
    let Planner { map, disks, pools, .. } = planner;
    // A cluster that has grown needs more groups. They are made last, and empty, so that new nodes
    // first take their share of the old data.
    for pool in pools.into_keys().filter(|_| is_calm) {
        let mut groups = map.groups.iter().filter(|group| Pool::of(group) == pool).peekable();
        let width = groups.peek().map_or(1, |group| group.members.len());
        let is_written = !pool.scheme.is_coded() || pool.scheme == map.scheme();
        if is_written && groups.all(|group| group.leavers.is_empty()) {
            add_groups(map, pool, width, &disks, &state_of);
        }
    }
    disks.publish_fullness(map);
    is_rebuilding
}

/// The groups that are left on a node only because no other has room for them.
pub(crate) struct Stranded {
    pub(crate) node: NodeId,
    pub(crate) groups: usize,
    pub(crate) bytes: u64,
}

/// What cannot be moved off the nodes that are down, broken or draining.
pub(crate) fn stranded(
    map: &ClusterMap,
    disks: &Disks<'_>,
    state_of: impl Fn(NodeId) -> NodeState,
) -> Vec<Stranded> {
    let (going, mut staying): (Vec<_>, Vec<_>) =
        map.storage_nodes.iter().partition(|it| it.down || it.broken || it.draining);
    if going.is_empty() {
        return Vec::new();
    }
    let mut draft = map.clone();
    let planner = Planner::new(&mut draft, disks.clone(), state_of);
    staying.sort_by_key(|it| &it.domain);
    let by_domain = Vec::from_iter(staying.chunk_by(|a, b| a.domain == b.domain));
    let left_on = |node| {
        let lacks_room = |&number: &GroupId| {
            let group = planner.group(number);
            let open = by_domain.iter().filter(|it| planner.may_enter(group, node, it[0].id));
            open.copied().flatten().any(|it| planner.may_succeed(group, node, it.id))
                && planner.successor(number, node).is_none()
        };
        let groups = Vec::from_iter(planner.groups_of(node).filter(lacks_room));
        let bytes = groups.iter().map(|&number| disks.column_bytes(number)).sum();
        (bytes > 0).then_some(Stranded { node, groups: groups.len(), bytes })
    };
    going.iter().filter_map(|node| left_on(node.id)).collect()
}

struct Planner<'a, 'b> {
    map: &'a mut ClusterMap,
    disks: Disks<'b>,
    spread: Spread,
    tiers: Tiers,
    ids: Vec<NodeId>,
    states: PerNode<Option<NodeState>>,
    /// The nodes that may take groups, by domain. A zone that is dead has no successor in any other, and
    /// to learn that node by node would take seconds in each plan.
    successors: Vec<Vec<NodeId>>,
    spinning: PerNode<bool>,
    presumed_dead: HashSet<NodeId>,
    /// How many groups each node shares with those that are being replaced. It will be read for them.
    sources: PerNode<u32>,
    pools: BTreeMap<Pool, Plan>,
}

/// One pool's loads, and its moves.
struct Plan {
    loads: Loads,
    /// How many columns are on their way to each node, and to each failure domain.
    incoming: PerNode<usize>,
    incoming_by_domain: Vec<usize>,
    /// How many more moves that can wait may begin, so that about one is under way for each node.
    allowance: usize,
}

impl<'a, 'b> Planner<'a, 'b> {
    fn new(
        map: &'a mut ClusterMap,
        disks: Disks<'b>,
        state_of: impl Fn(NodeId) -> NodeState,
    ) -> Self {
        let (spread, tiers) = (Spread::of(map), Tiers::of(map));
        let ids = Vec::from_iter(map.storage_nodes.iter().map(|node| node.id));
        let states: PerNode<_> = ids.iter().map(|&id| (id, Some(state_of(id)))).collect();
        let mut pools = BTreeMap::new();
        for (number, group) in map.groups_by_id() {
            let plan = pools.entry(Pool::of(group)).or_insert_with_key(|&pool| {
                let mut takers = Vec::from_iter(tiers.nodes(map, pool).map(|node| node.id));
                takers.retain(|&node| states[node] == Some(NodeState::Fit));
                Plan {
                    loads: Loads::by_bytes(map, pool, &disks, &takers),
                    incoming: PerNode::default(),
                    incoming_by_domain: vec![0; ids.len()],
                    allowance: ids.len().max(8),
                }
            });
            // One that waits for dead leavers may do so until an operator comes.
            let is_unheard = |&&it: &&NodeId| !states[it].is_some_and(NodeState::answers);
            let awaits_leavers =
                group.leavers.iter().filter(is_unheard).count() > group.scheme().parity().max(1);
            let places = BTreeSet::from_iter(&group.leaver_positions);
            let newcomers =
                places.into_iter().filter_map(|&it| group.members_of(number).nth(it as usize));
            let newcomers =
                newcomers.filter(|&it| !(awaits_leavers && disks.holds_half(group, it)));
            newcomers.for_each(|it| plan.note_incoming(it.node, &spread.domains));
            // A move that waits for a sick member is not under way, and must hold up no other.
            let works = |&member: &NodeId| {
                use NodeState::{Draining, Fit, Recovered};
                matches!(states[member], Some(Fit | Draining | Recovered))
            };
            if !(group.leavers.is_empty() || awaits_leavers) && group.members.iter().all(works) {
                plan.allowance = plan.allowance.saturating_sub(1);
            }
        }
        let spinning = map.storage_nodes.iter().map(|node| (node.id, node.spinning)).collect();
        let presumed_dead = crate::roster::presumed_dead(map);
        let mut successors = BTreeMap::<_, Vec<_>>::new();
        for &node in
            ids.iter().filter(|&&it| SUCCESSORS.iter().any(|&state| states[it] == Some(state)))
        {
            successors.entry(spread.domains.get(node)).or_default().push(node);
        }
        let (successors, sources) = (successors.into_values().collect(), PerNode::default());
        Self {
            map,
            disks,
            spread,
            tiers,
            ids,
            states,
            successors,
            spinning,
            presumed_dead,
            sources,
            pools,
        }
    }

    fn state(&self, node: NodeId) -> NodeState {
        self.states[node].unwrap_or(NodeState::Silent)
    }

    fn group(&self, number: GroupId) -> &Group {
        &self.map.groups[number.index()]
    }

    fn groups_of(&self, node: NodeId) -> impl Iterator<Item = GroupId> {
        self.pools.values().flat_map(move |plan| plan.loads.groups_of(node)).copied()
    }

    /// When half the nodes seem gone, the trouble is more likely with the network or the keeper. That
    /// leaves out those whose silence is explained, or has been dealt with.
    fn hears_most(&self) -> bool {
        let heard = self.ids.iter().filter(|&&node| self.state(node).answers()).count();
        let is_missed = |&&node: &&NodeId| {
            matches!(self.state(node), NodeState::Silent | NodeState::Dead)
                && !self.presumed_dead.contains(&node)
                && self.groups_of(node).next().is_some()
        };
        heard > self.ids.iter().filter(is_missed).count()
    }

    /// Gives a node that was taken for dead its place back in each group of which it still has half,
    /// whether or not the move has ended. It then needs only what it missed.
    fn take_back_returned(&mut self) {
        let flagged = self.map.storage_nodes.iter().filter(|node| node.taken_for_dead);
        let mut returned = BTreeSet::from_iter(flagged.map(|node| node.id));
        returned.retain(|&node| self.state(node) == NodeState::Fit);
        if returned.is_empty() {
            return;
        }
        let leavers = self.map.groups_by_id().flat_map(|(number, it)| it.leavers_of(number));
        let mut holders = BTreeSet::from_iter(leavers.filter(|it| returned.contains(&it.node)));
        holders.extend(returned.iter().flat_map(|&node| self.disks.holdings(node)));
        for holder @ Holder { node, column } in holders {
            let Some(group) = self.map.groups.get(column.group.index()) else { continue };
            let (bytes, held) =
                (self.disks.column_bytes(column.group), self.disks.held(group, holder));
            if !self.disks.holds_half(group, holder)
                || !self.disks.has_room_for_repair(node, bytes.saturating_sub(held))
            {
                continue;
            }
            // Among copies it may stand in for any member. Its own successor is best, if that is known.
            let mut left = group.leavers.iter().zip(&group.leaver_positions);
            let place = left.find(|(leaver, _)| **leaver == node).map(|(_, place)| *place as usize);
            let successor = place.and_then(|place| group.members.get(place));
            let loads = &self.pools[&Pool::of(group)].loads;
            let displaced = group
                .members_of(column.group)
                .filter(|it| it.column == column && !returned.contains(&it.node))
                .filter(|it| self.may_succeed(group, it.node, node))
                .max_by_key(|it| (Some(&it.node) == successor, loads.as_giver(it.node)));
            if let Some(displaced) = displaced {
                self.replace(column.group, displaced.node, node);
            }
        }
        for pool in Vec::from_iter(self.pools.keys().copied()) {
            returned.iter().for_each(|&node| self.make_up_share(pool, node));
        }
    }

    /// Nothing shows which empty groups a returned node had. It gets the smallest in their place, or it would
    /// be evened out with full ones. What it lacks beyond half of its bytes can wait for that.
    fn make_up_share(&mut self, pool: Pool, node: NodeId) {
        if !self.tiers.suits(pool, self.spinning[node]) {
            return;
        }
        let own = self.pools[&pool].loads.groups_of(node).iter();
        let mut budget = own.map(|&it| self.disks.column_bytes(it)).sum::<u64>() / 2;
        let groups = self.map.groups_by_id().filter(|(_, group)| {
            Pool::of(group) == pool
                && group.leavers.iter().all(|&leaver| leaver == node)
                && group.members.iter().all(|&it| it != node && self.state(it).answers())
        });
        let by_size = BTreeSet::from_iter(groups.map(|(it, _)| (self.disks.column_bytes(it), it)));
        for (bytes, number) in by_size {
            if bytes > budget || !self.disks.has_room(node, bytes) {
                return;
            }
            let (group, loads) = (self.group(number), &self.pools[&pool].loads);
            let givers = group.members.iter().filter(|&&it| self.should_succeed(group, it, node));
            if let Some(&from) = givers.max_by_key(|&&it| loads.as_giver(it))
                && loads.evens_out(from, node, bytes)
            {
                self.replace(number, from, node);
                budget -= bytes;
            }
        }
    }

    /// Replaces these members, whether or not their groups are moving, where a fit node has the room.
    fn relieve(&mut self, stalls: &[Stall]) {
        for &Stall { group, member } in stalls {
            if self.map.groups.get(group.index()).is_some_and(|it| it.members.contains(&member))
                && let Some(newcomer) = self.successor(group, member)
                && self.state(newcomer) == NodeState::Fit
            {
                self.replace(group, member, newcomer);
            }
        }
    }

    /// Replaces the members that are dead or broken. The largest columns go first, while there is most
    /// choice of room.
    fn replace_useless(&mut self) {
        let mut places = Vec::new();
        for node in self.ids.clone() {
            let state = self.state(node);
            if matches!(state, NodeState::Dead | NodeState::Broken | NodeState::Away) {
                self.note_sources(node);
                let due =
                    self.groups_of(node).filter(|&it| self.must_replace(self.group(it), state));
                places.extend(due.map(|it| (Reverse(self.disks.column_bytes(it)), it, node)));
            }
        }
        places.sort_unstable();
        for (_, group, useless) in places {
            if let Some(newcomer) = self.successor(group, useless) {
                self.replace(group, useless, newcomer);
            }
        }
    }

    fn note_sources(&mut self, node: NodeId) {
        for plan in self.pools.values() {
            plan.loads.count_partners(&self.map.groups, node, &mut self.sources);
        }
    }

    fn must_replace(&self, group: &Group, useless: NodeState) -> bool {
        match group.members.iter().filter(|&&member| self.state(member).answers()).count() {
            // With nothing to copy from it waits for its members, unless they are all to go anyway.
            0 => group.members.iter().all(|member| self.presumed_dead.contains(member)),
            heard => useless != NodeState::Away || heard <= group.scheme().data(),
        }
    }

    /// Has many nodes rebuild what an emptied one would take long over alone.
    fn share_out_refills(&mut self) {
        for node in Vec::from_iter(self.ids.iter().copied().filter(|&it| self.disks.is_emptied(it)))
        {
            self.note_sources(node);
            for number in Vec::from_iter(self.groups_of(node)) {
                let (group, bytes) = (self.group(number), self.disks.column_bytes(number));
                let own = group.members_of(number).find(|member| member.node == node);
                let same = group.holders_of(number).filter(|it| {
                    Some(it.column) == own.map(|own| own.column)
                        && (it.node == node || group.leavers.contains(&it.node))
                });
                if 2 * same.map(|it| self.disks.held(group, it)).max().unwrap_or(0) < bytes
                    && let Some(helper) = self.successor(number, node)
                    && self.state(helper) == NodeState::Fit
                    && 2 * (self.disks.bare_bytes(helper) + bytes)
                        < self.disks.bare_bytes(node) + bytes
                {
                    self.replace(number, node, helper);
                }
            }
        }
    }

    /// Replaces members that are too close together, as they may be after a repair, or after the roster has
    /// changed a node's domain. A group that has all three in one domain takes two moves, one after the other.
    fn separate(&mut self, pool: Pool) {
        for number in (0..self.map.groups.len() as u32).map(GroupId) {
            let group = self.group(number);
            if Pool::of(group) != pool || !group.leavers.is_empty() {
                continue;
            } else if self.pools[&pool].allowance == 0 {
                return;
            }
            let rank = |&node: &NodeId| {
                let is_going = matches!(self.state(node), NodeState::Draining | NodeState::Dead);
                (is_going, self.pools[&pool].loads.as_giver(node))
            };
            let swap = match self.spread.domains.crowded(group).max_by_key(rank) {
                Some(from) => {
                    let to = self.lightest(number, from).or_else(|| self.successor(number, from));
                    to.map(|to| (from, to))
                }
                None => {
                    let mut bunched = self.spread.bunched(group).filter(|_| self.is_at_rest(group));
                    bunched.find_map(|from| Some((from, self.lightest(number, from)?)))
                }
            };
            if let Some((from, to)) = swap {
                self.replace(number, from, to);
            }
        }
    }

    /// Takes groups from the nodes that are to lose them, and then, unless repair has better uses for
    /// the disks, from the heaviest. A move costs a look at one node's groups, not at all of them.
    fn even_out(&mut self, pool: Pool, is_rebuilding: bool) {
        let level = |this: &Self, node| match this.state(node) {
            NodeState::Draining | NodeState::Recovered => Level::HIGHEST,
            _ if !this.tiers.suits(pool, this.spinning[node]) => Level::HIGHEST,
            _ => this.pools[&pool].loads.as_giver(node),
        };
        let mut heaviest = BinaryHeap::from_iter(self.ids.iter().map(|&it| (level(self, it), it)));
        while self.pools[&pool].allowance > 0
            && let Some((highest, from)) = heaviest.pop()
        {
            let (loads, must_go) = (&self.pools[&pool].loads, highest == Level::HIGHEST);
            let helps = |to, bytes| must_go || !is_rebuilding && loads.evens_out(from, to, bytes);
            if !loads.takers().next().is_some_and(|lightest| helps(lightest, 0)) {
                return;
            }
            if let Some((number, to)) = self.best_move(pool, from, helps) {
                self.replace(number, from, to);
                heaviest.push((level(self, from), from));
            }
        }
    }

    /// The lightest node that can take any group of `from`, and the group that suits it best. There is
    /// none for now if that node is busy: a heavier one would only have to pass the group on.
    fn best_move(
        &self,
        pool: Pool,
        from: NodeId,
        helps: impl Fn(NodeId, u64) -> bool,
    ) -> Option<(GroupId, NodeId)> {
        let Plan { loads, incoming, .. } = &self.pools[&pool];
        let mut movable = loads.groups_of(from).to_vec();
        movable.retain(|&number| self.is_at_rest(self.group(number)));
        let (mut ruled_out, mut busy_at) = (Vec::new(), None);
        for to in loads.takers().take_while(|&to| helps(to, 0) && !movable.is_empty()) {
            if ruled_out.len() == TARGETS_TRIED || busy_at.is_some_and(|it| loads.as_giver(to) > it)
            {
                break;
            } else if to == from || ruled_out.contains(&self.spread.domains.get(to)) {
                continue;
            }
            let mut fitting = movable.clone();
            fitting.retain(|&number| {
                self.spread.domain_has_room(pool.scheme, others(self.group(number), from), to)
            });
            if fitting.is_empty() {
                ruled_out.push(self.spread.domains.get(to));
            }
            fitting.retain(|&number| self.should_succeed(self.group(number), from, to));
            let bytes = |number| self.disks.column_bytes(number);
            fitting.retain(|&it| helps(to, bytes(it)) && self.disks.has_room(to, bytes(it)));
            if fitting.is_empty() {
                continue;
            } else if incoming[to] >= MOST_INCOMING {
                busy_at.get_or_insert(loads.as_taker(to));
                continue;
            }
            let mut partners = PerNode::default();
            loads.count_partners(&self.map.groups, to, &mut partners);
            let shared =
                |number| self.group(number).members.iter().map(|&it| partners[it]).sum::<u32>();
            return fitting.into_iter().min_by_key(|&number| shared(number)).map(|it| (it, to));
        }
        None
    }

    /// Takes groups from draining nodes where no fit node of their class has room to spare.
    fn drain_as_last_resort(&mut self, pool: Pool) {
        let mut draining = self.ids.clone();
        draining.retain(|&node| self.state(node) == NodeState::Draining);
        for from in draining {
            for number in self.pools[&pool].loads.groups_of(from).to_vec() {
                if self.pools[&pool].allowance > 0
                    && self.is_at_rest(self.group(number))
                    && self.lightest(number, from).is_none()
                    && let Some(to) = self.successor(number, from)
                {
                    self.replace(number, from, to);
                }
            }
        }
    }

    fn is_at_rest(&self, group: &Group) -> bool {
        group.leavers.is_empty() && group.members.iter().all(|&it| self.state(it).answers())
    }

    /// Whether the domain of `node` may have the successor of `member`.
    fn may_enter(&self, group: &Group, member: NodeId, node: NodeId) -> bool {
        let domains = &self.spread.domains;
        domains.count_beside(node, others(group, member)) < domains.limit(group.scheme())
    }

    fn may_succeed(&self, group: &Group, member: NodeId, node: NodeId) -> bool {
        node != member && self.spread.domains.has_room(group.scheme(), others(group, member), node)
    }

    /// Whether it would also be as far from the others as it should be.
    fn should_succeed(&self, group: &Group, member: NodeId, node: NodeId) -> bool {
        node != member && self.spread.has_room(group.scheme(), others(group, member), node)
    }

    /// The lightest fit node of the group's class that can take the place of `member`.
    fn lightest(&self, number: GroupId, member: NodeId) -> Option<NodeId> {
        let (group, bytes) = (self.group(number), self.disks.column_bytes(number));
        let mut domains = self.successors.iter();
        domains
            .find(|it| self.spread.domain_has_room(group.scheme(), others(group, member), it[0]))?;
        let mut takers = self.pools[&Pool::of(group)].loads.takers();
        takers.find(|&it| self.should_succeed(group, member, it) && self.disks.has_room(it, bytes))
    }

    /// The node that can soonest take the place of `member`: the one with the fewest columns on their
    /// way to it, for its size, then one that is no source, and then with the fewest on their way to its
    /// failure domain. If no fit node of the group's class, far enough from the other members, has room,
    /// another will do.
    fn successor(&self, number: GroupId, member: NodeId) -> Option<NodeId> {
        let (group, bytes) = (self.group(number), self.disks.column_bytes(number));
        let (pool, mut best) = (Pool::of(group), None);
        let Plan { loads, incoming, incoming_by_domain, .. } = &self.pools[&pool];
        let open = self.successors.iter().filter(|it| self.may_enter(group, member, it[0]));
        for &node in open.flatten() {
            let health = SUCCESSORS.iter().position(|&it| it == self.state(node));
            let suits = self.tiers.suits(pool, self.spinning[node]);
            let rank = |is_close: bool| {
                (
                    (health, !suits, is_close),
                    loads.count_level(node, incoming[node]),
                    self.sources[node] > 0,
                    self.spread.domains.get(node).map(|domain| incoming_by_domain[domain]),
                    loads.as_taker(node),
                    node,
                )
            };
            if best.is_none_or(|best| rank(false) < best)
                && self.may_succeed(group, member, node)
                && self.disks.has_room_for_repair(node, bytes)
                && (suits || pool.is_small || self.disks.has_room_for_stray_bulk(node, bytes))
            {
                let rank = rank(!self.should_succeed(group, member, node));
                best = best.into_iter().chain([rank]).min();
            }
        }
        best.map(|(.., node)| node)
    }

    fn replace(&mut self, number: GroupId, leaver: NodeId, newcomer: NodeId) {
        let group = &mut self.map.topology.groups[number.index()];
        let found = group.members_of(number).enumerate().find(|(_, it)| it.node == leaver);
        let (Some((place, holder)), Some(plan)) = (found, self.pools.get_mut(&Pool::of(group)))
        else {
            return;
        };
        assert!(
            !group.members.contains(&newcomer),
            "node {newcomer} would count twice in a quorum"
        );
        let bytes = self.disks.column_bytes(number);
        self.disks.hand_over(group, holder, newcomer);
        plan.loads.leave(leaver, number, bytes);
        plan.loads.join(newcomer, number, bytes);
        plan.note_incoming(newcomer, &self.spread.domains);
        plan.allowance = plan.allowance.saturating_sub(usize::from(group.leavers.is_empty()));

        // A newcomer that left another position of a coded group is still the leaver of that one.
        let is_same = |it: Holder| it == Holder { node: newcomer, ..holder };
        let places = group.leaver_positions.iter().copied().chain(std::iter::repeat(0));
        let earlier = group.leavers_of(number).zip(places).filter(|(it, _)| !is_same(*it));
        let earlier = earlier.map(|(it, place)| (it.node, place));
        (group.leavers, group.leaver_positions) = earlier.chain([(leaver, place as u32)]).unzip();
        group.members[place] = newcomer;
        group.epoch = group.epoch.next();
    }
}

fn others(group: &Group, member: NodeId) -> impl Iterator<Item = &NodeId> + Clone {
    group.members.iter().filter(move |&&other| other != member)
}

impl Plan {
    fn note_incoming(&mut self, node: NodeId, domains: &Domains) {
        self.incoming[node] += 1;
        domains.get(node).into_iter().for_each(|domain| self.incoming_by_domain[domain] += 1);
    }
}
