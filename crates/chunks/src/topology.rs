//! One cluster map, joined with what is known of each node: where to write, and whom to read from.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_model::Paged;
use keelhaul_model::chunk::{Chunk, Scheme};
use keelhaul_model::cluster::{ClusterMap, Group, StorageNode};
use keelhaul_model::column::Column;
use keelhaul_model::{Error, ErrorKind, GroupId, NameHash, NodeId};
use keelhaul_mux::Health;
use keelhaul_queue::RequestContext;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

use crate::link::Linker;
use crate::lottery::{Lottery, Scales};
use crate::node::{Node, Preference};

/// The most groups that are looked at for one chunk. With half of them unhealthy, all of these
/// are unhealthy once in four billion times.
const MAX_DRAWS: usize = 32;
/// One node in ten that is down leaves one coded group in ten healthy.
const MAX_CODED_DRAWS: usize = 128;

/// So many are compared for a write that is late. It looks again for as long as it waits.
const HEDGE_DRAWS: usize = 8;

/// A small object leaves its home if a member has twice the small writes under way of another group's, and so many
/// more. Fewer steers writes from a busy node sooner, and makes more guesses wrong.
const HOME_SLACK: u32 = 4;

pub(crate) struct Topology {
    pub(crate) map: Arc<ClusterMap>,
    nodes: Arc<FxHashMap<NodeId, Arc<Node>>>,
    domains: Arc<Domains>,
    /// The groups on solid-state disks, if the cluster keeps those for small objects.
    small: Lottery,
    /// The other groups of copies.
    copied: Lottery,
    /// The groups that have the map's scheme, and few enough members in each domain.
    coded: Lottery,
}

/// A number for each node's failure domain.
struct Domains(FxHashMap<NodeId, usize>);

impl Domains {
    fn of(map: &ClusterMap) -> Self {
        let mut numbers = FxHashMap::default();
        let nodes = map.storage_nodes.iter().enumerate();
        Self(nodes.map(|(at, it)| (it.id, *numbers.entry(&it.domain).or_insert(at))).collect())
    }

    /// Which of a topology's three lotteries `group` is in, if any.
    fn pool_of(&self, group: &Group, map: &ClusterMap) -> Option<usize> {
        if group.for_small_chunks {
            return Some(0);
        } else if group.scheme == Scheme::Copies as i32 {
            return Some(1);
        }
        let (scheme, may_share) = (group.scheme(), map.policy.pieces_share_domains);
        let mut domains = Vec::from_iter(group.members.iter().filter_map(|it| self.0.get(it)));
        domains.sort_unstable();
        let is_spread = domains.len() == scheme.pieces()
            && domains
                .chunk_by(|a, b| a == b)
                .all(|it| it.len() <= scheme.most_in_a_domain(may_share));
        (group.scheme == map.scheme && is_spread).then_some(2)
    }
}

impl Topology {
    /// Nodes that were in `former` keep their links and their records. Most changes of the map only move groups
    /// or mark nodes, and then only what has changed is looked at.
    pub(crate) fn new(map: Arc<ClusterMap>, former: Option<&Self>, linker: &Arc<Linker>) -> Self {
        let alike = former.filter(|it| it.has_the_nodes_of(&map));
        let (nodes, domains) = match alike {
            Some(it) => (it.nodes.clone(), it.domains.clone()),
            None => {
                let node = |entry: &StorageNode| {
                    let known = former.and_then(|former| former.nodes.get(&entry.id));
                    let known = known.filter(|node| node.address == entry.address).cloned();
                    (entry.id, known.unwrap_or_else(|| Arc::new(Node::new(entry, linker))))
                };
                (
                    Arc::new(map.storage_nodes.iter().map(node).collect()),
                    Arc::new(Domains::of(&map)),
                )
            }
        };
        let none = Paged::default();
        for (_, entry) in map.storage_nodes.changed(alike.map_or(&none, |it| &it.map.storage_nodes))
        {
            nodes[&entry.id].reported_down.store(entry.down, Relaxed);
            nodes[&entry.id].reported_stalled.store(entry.stalled, Relaxed);
        }
        let pools = match alike.filter(|it| it.has_the_pools_of(&map)) {
            Some(it) => [&it.small, &it.copied, &it.coded].map(|it| it.all().clone()),
            None => {
                let mut pools = [(); 3].map(|()| Vec::new());
                for (id, group) in map.groups_by_id() {
                    domains.pool_of(group, &map).into_iter().for_each(|at| pools[at].push(id));
                }
                pools.map(Arc::from)
            }
        };
        let scales = Scales::new(&map);
        let [small, copied, coded] = pools.map(|it| Lottery::on(scales.clone(), it));
        Self { map, nodes, domains, small, copied, coded }
    }

    fn has_the_nodes_of(&self, map: &ClusterMap) -> bool {
        let (old, new) = (&self.map.storage_nodes, &map.storage_nodes);
        let is_in_place = |(at, it): (usize, &StorageNode)| {
            (it.id, &it.address, &it.domain) == (old[at].id, &old[at].address, &old[at].domain)
        };
        old.len() == new.len() && new.changed(old).all(is_in_place)
    }

    /// It must have the nodes of `map`.
    fn has_the_pools_of(&self, map: &ClusterMap) -> bool {
        let (old, pool) = (&self.map.groups, |group| self.domains.pool_of(group, map));
        (old.len(), self.map.scheme) == (map.groups.len(), map.scheme)
            && self.map.policy.pieces_share_domains == map.policy.pieces_share_domains
            && map.groups.changed(old).all(|(at, group)| pool(group) == pool(&old[at]))
    }

    pub(crate) fn node(&self, id: NodeId) -> Result<Arc<Node>, Error> {
        self.nodes.get(&id).cloned().ok_or_else(|| not_in_map(format!("storage node {id}")))
    }

    pub(crate) fn group(&self, id: GroupId) -> Result<&Group, Error> {
        self.map.groups.get(id.index()).ok_or_else(|| not_in_map(format!("group {id}")))
    }

    /// See [`StorageClient::reaches_most_nodes`](crate::StorageClient::reaches_most_nodes).
    pub(crate) fn reaches_most_nodes(&self) -> bool {
        let nodes = self.nodes.values().filter(|node| !node.reported_down.load(Relaxed));
        let verdicts = Vec::from_iter(nodes.filter_map(|node| node.is_reachable()));
        let lost = verdicts.iter().filter(|is_reachable| !**is_reachable).count();
        lost < 2 || 2 * lost <= verdicts.len()
    }

    pub(crate) fn quorum(&self) -> usize {
        self.map.write_quorum.max(1) as usize
    }

    /// Picks the group for a new chunk of copies. A small one goes to spinning disks only if the
    /// solid-state ones are full or down. A large one never takes their room.
    pub(crate) fn choose_group(&self, is_small: bool) -> Result<GroupId, Error> {
        let lotteries = [&self.small, &self.copied];
        let best = self.choose_among(&lotteries[usize::from(!is_small)..], MAX_DRAWS);
        Ok(best.ok_or_else(|| not_in_map("a placement group".to_owned()))?.1)
    }

    /// Picks a group for a small chunk in which a quorum is neither `late` nor known to be unwell, unless the
    /// `first` is such a group itself.
    pub(crate) fn choose_group_instead(&self, first: GroupId, late: &[NodeId]) -> Option<GroupId> {
        let now = Instant::now();
        let is_well = |node: &&Arc<Node>| {
            !late.contains(&node.id) && node.write_preference(now) == Preference::Good
        };
        let well =
            |id: &GroupId| self.nodes(&self.map.groups[id.index()].members).filter(is_well).count();
        let draws = (0..HEDGE_DRAWS).filter_map(|_| self.choose_group(true).ok());
        draws
            .max_by_key(well)
            .filter(|id| well(id) >= self.quorum() && well(&first) < self.quorum())
    }

    /// The group that a name's small objects prefer, so that they can be [guessed](crate::guess).
    pub(crate) fn home(&self, name: NameHash) -> Option<GroupId> {
        if self.small.is_empty() { &self.copied } else { &self.small }.draw_for(name)
    }

    /// Picks the group for a small object: its home, unless that is unhealthy or busy.
    pub(crate) fn choose_group_for(&self, name: NameHash) -> Result<GroupId, Error> {
        let members = |id: GroupId| self.nodes(&self.map.groups[id.index()].members);
        let load = |id| members(id).map(|node| node.small_write_load()).max().unwrap_or(0);
        let is_healthy = |id: &GroupId| Cost::of(members(*id), Instant::now()).is_healthy();
        match self.home(name).filter(is_healthy).map(|home| (home, load(home))) {
            // No other group could be idle enough to matter.
            Some((home, own)) if own <= HOME_SLACK => Ok(home),
            Some((home, own)) => {
                let drawn = self.choose_group(true)?;
                Ok(if own <= 2 * load(drawn) + HOME_SLACK { home } else { drawn })
            }
            None => self.choose_group(true),
        }
    }

    /// Picks the group for a new coded chunk, if there is one with no member down. A chunk that
    /// began a piece short would fail with the next node, and copies can be written instead.
    pub(crate) fn choose_coded_group(&self, scheme: Scheme) -> Option<GroupId> {
        let (cost, id) = self.choose_among(&[&self.coded], MAX_CODED_DRAWS)?;
        (scheme == self.map.scheme() && cost.down == 0).then_some(id)
    }

    /// A group with no member down, from the first of `lotteries` that has an open one, or else a
    /// closed one, whose disks still have their reserve. Failing that, the best that was drawn.
    fn choose_among(&self, lotteries: &[&Lottery], max_draws: usize) -> Option<(Cost, GroupId)> {
        let (rng, mut best) = (&mut rand::rng(), None::<(Cost, _)>);
        for draw in [Lottery::draw_open, Lottery::draw_any] {
            for lottery in lotteries {
                let found =
                    self.better_of_two(std::iter::from_fn(|| draw(lottery, rng)).take(max_draws));
                best = best.into_iter().chain(found).min_by_key(|(cost, _)| cost.down);
                if best.is_some_and(|(cost, _)| cost.down == 0) {
                    return best;
                }
            }
        }
        best
    }

    /// The less loaded of two healthy groups, drawn at random.
    ///
    /// Chance keeps the spread even and keeps gateways from herding; the comparison steers writes
    /// away from a node as soon as they start to queue there.
    fn better_of_two(&self, draws: impl Iterator<Item = GroupId>) -> Option<(Cost, GroupId)> {
        let (mut now, mut best, mut healthy) = (None, None::<(Cost, _)>, 0);
        for id in draws {
            let members = self.nodes(&self.map.groups[id.index()].members);
            let cost = Cost::of(members, *now.get_or_insert_with(Instant::now));
            healthy += usize::from(cost.is_healthy());
            if best.is_none_or(|(least, _)| cost < least) {
                best = Some((cost, id));
            }
            if healthy == 2 {
                break;
            }
        }
        best
    }

    /// The members of `group` to write to. Those that are down are left to repair, unless the
    /// quorum needs them.
    pub(crate) fn writers(&self, group: &Group) -> Vec<Arc<Node>> {
        let (members, now) = (|| self.nodes(&group.members).cloned(), Instant::now());
        let up: Vec<_> =
            members().filter(|node| node.write_preference(now) < Preference::Down).collect();
        if up.len() >= self.quorum() { up } else { members().collect() }
    }

    /// Why a chunk of this group has failed, given the `error` of the copy that ended its hopes.
    ///
    /// `StorageFull` makes a client give up. That is right only if too few members have room, and
    /// not if one is full while another is away, or if another group could take the chunk.
    pub(crate) fn explain(&self, group: GroupId, error: Error) -> Error {
        let members = self.group(group).map_or(&[][..], |group| &group.members);
        let with_room = || self.nodes(members).filter(|node| !node.is_full()).count();
        let is_room_elsewhere = || {
            let mut open = self.copied.open().map(|id| &self.map.groups[id.index()]);
            open.any(|group| !self.nodes(&group.members).any(|node| node.is_full()))
        };
        if error.kind == ErrorKind::StorageFull
            && (with_room() >= self.quorum() || is_room_elsewhere())
        {
            return Error { kind: ErrorKind::Unavailable, ..error };
        }
        error
    }

    /// The nodes that may hold a copy or a piece, in the order in which to ask them.
    ///
    /// Every gateway prefers the same one, so that a chunk fills one page cache and not three. But
    /// a node passes on what is beyond its share of the load, whether it is popular or slow.
    pub(crate) fn readers(&self, chunk: &Chunk) -> Result<Vec<Arc<Node>>, Error> {
        let (column, now) = (chunk.column_id().column(), Instant::now());
        let group = self.group(column.group)?;
        if column.position.is_some() {
            let mut nodes: Vec<_> = self.holders(group, column).cloned().collect();
            nodes.sort_by_cached_key(|node| node.read_preference(now));
            return Ok(nodes);
        }
        let mut nodes: Vec<_> = self.nodes(&group.members).cloned().collect();
        let first = chunk.checksum.checked_rem(nodes.len() as u64).unwrap_or(0);
        nodes.rotate_left(first as usize);
        let is_good = |node: &Arc<Node>| node.read_preference(now) == Preference::Good;
        let good_members = nodes.iter().filter(|node| is_good(node)).count();
        nodes.extend(self.nodes(&group.leavers).cloned());
        if good_members < nodes.len() {
            nodes.sort_by_cached_key(|node| node.read_preference(now));
        }
        if good_members > 1 {
            let chosen = Health::choose(nodes[..good_members].iter().map(|node| &node.reads), now);
            nodes[..good_members].rotate_left(chosen);
        }
        Ok(nodes)
    }

    /// Whether `request` would meet a standing queue at every node that may hold `chunk`.
    pub(crate) fn is_overloaded(&self, chunk: &Chunk, request: &RequestContext) -> bool {
        let column = chunk.column_id().column();
        self.group(column.group).is_ok_and(|group| {
            self.holders(group, column).all(|node| node.read_queue.is_overloaded(request))
        })
    }

    fn holders(&self, group: &Group, column: Column) -> impl Iterator<Item = &Arc<Node>> {
        let holders = group.holders_of(column.group).filter(move |it| it.column == column);
        holders.filter_map(|holder| self.nodes.get(&holder.node))
    }

    fn nodes<'a>(&'a self, ids: &'a [NodeId]) -> impl Iterator<Item = &'a Arc<Node>> {
        ids.iter().filter_map(|id| self.nodes.get(id))
    }
}

/// What counts against writing to a group, weightiest first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    down: u32,
    ejected: u32,
    /// Of the busiest member, since a write waits for all of them.
    load: u32,
}

impl Cost {
    fn of<'a>(members: impl Iterator<Item = &'a Arc<Node>>, now: Instant) -> Self {
        members.fold(Self::default(), |cost, node| {
            let preference = node.write_preference(now);
            Self {
                down: cost.down + u32::from(preference == Preference::Down),
                ejected: cost.ejected + u32::from(preference == Preference::Ejected),
                load: cost.load.max(node.write_load()),
            }
        })
    }

    fn is_healthy(self) -> bool {
        self.down + self.ejected == 0
    }
}

fn not_in_map(what: String) -> Error {
    Error::new(ErrorKind::Unavailable, format!("the cluster map lacks {what}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each letter is the domain of a member.
    fn takes_chunks(scheme: Scheme, domains: &str, may_share: bool) -> bool {
        let node = |(domain, id): (char, u32)| StorageNode {
            id: NodeId(id),
            domain: domain.into(),
            ..StorageNode::default()
        };
        let mut map = ClusterMap::default();
        map.storage_nodes.extend(domains.chars().zip(1..).map(node));
        (map.scheme, map.policy.pieces_share_domains) = (scheme.into(), may_share);
        let members = map.storage_nodes.iter().map(|it| it.id).collect();
        let group = Group { scheme: scheme.into(), members, ..Group::default() };
        Domains::of(&map).pool_of(&group, &map).is_some()
    }

    #[test]
    fn p1_no_chunk_is_begun_where_one_domain_and_a_late_piece_could_lose_it() {
        for (scheme, enough, too_many) in [
            (Scheme::Rs5Plus4, "abcabcabc", "abcabcaba"),
            (Scheme::Rs6Plus3, "abcdeabcd", "abcdeabca"),
            (Scheme::Rs4Plus2, "abcdef", "abcdea"),
        ] {
            assert!(takes_chunks(scheme, enough, true) && !takes_chunks(scheme, too_many, true));
        }
        assert!(!takes_chunks(Scheme::Rs6Plus3, "abcdefgha", false));
    }
}
