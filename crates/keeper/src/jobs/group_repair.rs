//! Makes one group whole. Repairs and moves are the same work:
//!
//! 1. If the group is moving, raise its nodes' minimum epoch, so that no older write can succeed.
//!    Have each newcomer read back what it holds already, so that its damage is known.
//! 2. Give each member every chunk that any node holds: a copy, or the piece for its position.
//!    Absence never deletes.
//! 3. If that left nothing out, take the leavers off the map, and free their disks.
//!
//! A holder that fails at any step is left out of the rest, as if it were silent, and keeps its chunks.
//! So is one with a chunk that nobody else has, that cannot be copied, and that no record names or
//! nothing can mend.
//!
//! No step records that it was done, and each can be done twice. After a crash, start again.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use keelhaul_model::chunk::{Fetch, FetchFailure, Fetched, Holding};
use keelhaul_model::cluster::{ClusterMap, Group};
use keelhaul_model::column::Holder;
use keelhaul_model::{Epoch, ErrorKind, NodeId, now_ms};
use keelhaul_mux::Code;
use prost::Message;
use tokio::time::timeout;

use super::{crash_point, describe, young_chunks};
use crate::compare::Comparison;
use crate::survey::{GroupSurvey, agree, ids};
use crate::timers::SETTLE;
use crate::walk::{ChunkKey, Copies, Unheard, distinct};
use crate::{Error, Keeper};

/// A fetch must fit in a request, and not keep other groups' fetches waiting for long.
const MAX_FETCH_ENCODED: usize = 7 << 10;
const MAX_FETCH_BYTES: u64 = 16 << 20;
/// For one member. The second keeps the sources busy while the first waits for its last sync.
const PARALLEL_FETCHES: usize = 2;

/// A move that has ended waits so long for others, since every node is told of each change of the map. Longer
/// makes fewer changes, and leaves more time in which a second dead node would hold the move up.
const GATHER_PER_NODE: Duration = Duration::from_millis(8);
const MAX_GATHER: Duration = Duration::from_secs(15);

pub(super) struct GroupRepair {
    pub(super) keeper: Arc<Keeper>,
    pub(super) group_survey: GroupSurvey,
    /// Nodes that were taken for dead, and may be about to get the group back. They keep their chunks.
    pub(super) returning: Arc<HashSet<NodeId>>,
}

impl GroupRepair {
    /// Says whether it left nothing to do.
    pub(super) async fn run(&self) -> Result<bool, Error> {
        tokio::select! {
            biased;
            whole = self.make_whole() => whole,
            never = young_chunks::tend(self) => match never {},
        }
    }

    async fn make_whole(&self) -> Result<bool, Error> {
        let storage = &self.keeper.storage;
        let (members, holders) =
            (ids(&self.group_survey.members), ids(self.group_survey.holders()));
        let raised =
            if self.group_survey.is_moving() { Some(self.raise_min_epoch().await) } else { None };
        let mut is_read = true;
        if let Some((raised, _)) = &raised {
            crash_point("GroupEpochRaised");
            is_read = self.read_back(raised).await;
        }

        let unheard = Unheard::default();
        let heard = || members.iter().copied().filter(|&member| !unheard.contains(member));
        let is_short = |copies: &Copies| {
            heard().any(|member| !copies.is_intact_on(member))
                && !self.keeper.deleting.contains(copies.key)
        };
        let mut comparison =
            Comparison::start(storage, &holders, now_ms(), agree).await.sparing(&unheard);
        let (mut whole, mut stalled, mut left_with) = (true, Vec::new(), BTreeSet::new());
        while let Some(short) = comparison.next(is_short, SETTLE).await? {
            let (described, rest) = describe::by_one_holder(storage, short).await;
            let mut short = comparison.describe(&rest).await?;
            short.extend(described);
            let able = Vec::from_iter(heard().filter(|member| !stalled.contains(member)));
            for (&member, filled) in able.iter().zip(self.copy(short, &able, &mut left_with).await)
            {
                whole &= filled == Filled::Whole;
                stalled.extend((filled == Filled::Stalled).then_some(member));
            }
        }

        let Some((mut raised, sick)) = raised else { return Ok(whole && unheard.is_empty()) };
        left_with.retain(|holder| !members.contains(holder));
        raised.retain(|holder| !unheard.contains(holder) && !left_with.contains(&holder));
        if !(whole && is_read && raised.can_finish_move()) {
            return Ok(false);
        }
        crash_point("GroupCopied");
        self.retire_leavers().await?;
        crash_point("GroupRetired");
        raised.retain(|it| !sick.contains(&it) && !self.returning.contains(&it.node));
        // If this is cut short, the rest are strays, and get the same treatment again.
        let outsiders = ids(raised.leavers.iter().chain(&raised.strays));
        assert!(!members.iter().any(|it| outsiders.contains(it)), "a member would lose its chunks");
        let outsiders = outsiders.into_iter();
        try_join_all(outsiders.map(|holder| storage.drop_group(holder, raised.group.epoch)))
            .await?;
        Ok(raised.holders().count() == holders.len())
    }

    /// Gives the survey of just the nodes that now refuse older epochs, and those of them that are too
    /// sick to record that. Such a node can still show that it holds nothing which the members lack. But
    /// as a member it is no place to leave chunks, so there it is only copied from.
    async fn raise_min_epoch(&self) -> (GroupSurvey, Vec<Holder>) {
        let GroupSurvey { number, group, members, .. } = &self.group_survey;
        let raise = async |holder: Holder, without_disk| {
            let storage = &self.keeper.storage;
            let raised = storage.raise_min_epoch(holder.node, *number, group.epoch, without_disk);
            let warn = |error: &_| tracing::warn!(group = %number, %error, "cannot raise an epoch");
            raised.await.inspect_err(warn).ok().map(|()| holder)
        };
        let holders = ids(self.group_survey.holders());
        let durable = join_all(holders.iter().map(|&holder| raise(holder, false))).await;
        let members = ids(members);
        let rest =
            holders.iter().filter(|&&it| !durable.contains(&Some(it)) && !members.contains(&it));
        let sick = join_all(Vec::from_iter(rest.map(|&holder| raise(holder, true)))).await;
        let sick = Vec::from_iter(sick.into_iter().flatten());
        let mut raised = self.group_survey.clone();
        raised.retain(|holder| durable.contains(&Some(holder)) || sick.contains(&holder));
        (raised, sick)
    }

    /// Says whether the newcomers have now read all that they held when they joined. A member may be the
    /// newcomer of a move that was overtaken, so the others are asked too.
    async fn read_back(&self, GroupSurvey { group, members, .. }: &GroupSurvey) -> bool {
        let places = group.leaver_positions.iter();
        let newcomers = Vec::from_iter(places.filter_map(|&it| group.members.get(it as usize)));
        let read = |member: Holder| {
            let epoch = if newcomers.contains(&&member.node) { group.epoch } else { Epoch(0) };
            self.keeper.storage.read_back(member, epoch)
        };
        join_all(ids(members).into_iter().map(read)).await.iter().all(|it| matches!(it, Ok(true)))
    }

    /// Gives each of `members` these chunks, garbage aside. If it does without a chunk that nothing
    /// names, it adds that chunk's holders to `left_with`.
    pub(super) async fn copy(
        &self,
        short: Vec<Copies>,
        members: &[Holder],
        left_with: &mut BTreeSet<Holder>,
    ) -> Vec<Filled> {
        // A lone copy may be one that the collector could not reach. To copy it would undo that
        // work, so ask. If it is not garbage, it is the most urgent.
        let (lone, mut rest): (_, Vec<_>) =
            short.into_iter().partition(|copies| !copies.has_spare());
        // A collected version leaves no fence, but its upload is older than the grace time.
        let old_ms = now_ms().saturating_sub(millis(self.keeper.config.grace.0));
        let is_old = |key: ChunkKey| key.started_ms <= old_ms;
        let mut short = self
            .keeper
            .reclaimer()
            .delete_orphans(self.group_survey.number, lone, is_old, true)
            .await;
        let lone = short.len();
        rest.sort_by_cached_key(|copies| distinct(copies.intact()));
        short.extend(rest);

        // One member's trouble must not cut short another's copying.
        let mut filled = join_all(members.iter().map(|&member| self.fill(member, &short))).await;
        if !(self.group_survey.is_moving() && filled.contains(&Filled::Partly)) {
            return filled;
        }
        // A failed write leaves such chunks, and one on a node that is cut off from its peers would hold
        // up the move until it is old enough to delete.
        let unnamed = self.unnamed_among(&short[..lone]).await;
        let is_left = |it: &mut Copies| unnamed.contains(&it.key) || self.is_hopeless(it);
        let left = Vec::from_iter(short.extract_if(.., is_left));
        for copies in &left {
            let is_handed_over = |holder: &Holder| {
                members.iter().any(|&it| it.column == holder.column && copies.is_intact_on(it))
            };
            left_with.extend(copies.held.iter().map(|it| it.0).filter(|it| !is_handed_over(it)));
        }
        for (&member, filled) in members.iter().zip(&mut filled) {
            if *filled == Filled::Partly && !left.is_empty() {
                *filled = self.fill(member, &short).await;
            }
        }
        filled
    }

    /// Whether a chunk that could not be copied would gain nothing by the move's waiting. Either it is only a
    /// sick outsider's scrap, which does not even say whose it is, or no leaver is left to wait for.
    fn is_hopeless(&self, copies: &Copies) -> bool {
        let GroupSurvey { group, leavers, given_up, .. } = &self.group_survey;
        let is_scrap = |(holder, it): &(Holder, Holding)| {
            it.damaged && it.owner.is_none() && !group.members.contains(&holder.node)
        };
        copies.held.iter().all(is_scrap)
            || copies.held.iter().any(|(_, it)| it.damaged)
                && distinct(copies.intact()) < copies.scheme().data()
                && leavers.len() + given_up == group.leavers.len()
    }

    /// None, if the catalog cannot say, or may have forgotten some.
    async fn unnamed_among(&self, chunks: &[Copies]) -> Vec<ChunkKey> {
        let reclaimer = self.keeper.reclaimer();
        if reclaimer.spares_orphans() {
            return Vec::new();
        }
        reclaimer.needless_among(chunks).await.unwrap_or_default()
    }

    async fn fill(&self, member: Holder, short: &[Copies]) -> Filled {
        let mut filled = Filled::Whole;
        let (mut batches, mut batch) = (Vec::new(), Batch::default());
        for copies in short.iter().filter(|copies| !copies.is_intact_on(member)) {
            let Some(model) = copies.model() else {
                tracing::error!(chunk = ?copies.key, "no copy of a chunk can be trusted");
                filled = Filled::Partly;
                continue;
            };
            if copies.scheme() != self.group_survey.group.scheme() {
                // The catalog was restored, and the group's number has since been given to another.
                filled = Filled::Partly;
                continue;
            }
            // A remnant's pieces move with their positions, in case the rest should turn up.
            if copies.is_remnant() && copies.held.iter().all(|(it, _)| it.column != member.column) {
                continue;
            }
            if !batch.has_room_for(model) {
                batches.push(std::mem::take(&mut batch));
            }
            batch.add(member, model, copies);
        }
        batches.push(batch);
        let fetches = Vec::from_iter(batches.into_iter().map(|batch| self.fetch(member, batch)));
        let mut fetches = futures::stream::iter(fetches).buffer_unordered(PARALLEL_FETCHES);
        while filled != Filled::Stalled
            && let Some(outcome) = fetches.next().await
        {
            filled = filled.max(outcome);
        }
        filled
    }

    async fn fetch(&self, member: Holder, batch: Batch) -> Filled {
        let Keeper { storage, metrics, config, stalls, .. } = &*self.keeper;
        let count = batch.holdings.len() as u64;
        if count == 0 {
            return Filled::Whole;
        }
        // Damaged copies are sources too: between them they may have every block.
        let mut sources = Vec::from_iter(batch.sources);
        // A different first source for each group spreads the reads.
        let first = self.group_survey.number.index() % sources.len().max(1);
        sources.rotate_left(first);
        let position = |holder: &Holder| holder.column.position.map(u32::from);
        let is_spinning =
            self.keeper.map().storage_nodes.iter().any(|it| it.id == member.node && it.spinning);
        let fetch = Fetch {
            holdings: batch.holdings,
            sources: sources.iter().map(|source| source.node).collect(),
            source_positions: sources.iter().filter_map(position).collect(),
            position: position(&member).unwrap_or(0),
            epoch: self.group_survey.group.epoch,
            bytes_a_second: config.repair_rate_for(is_spinning).0.max(1),
            urgent: batch.lacks_spare,
        };
        let group = self.group_survey.number;
        let Fetched { failures, needless } = match storage.fetch(member.node, fetch).await {
            Ok(fetched) => fetched,
            Err(error) => {
                tracing::warn!(%group, %member.node, %error, "chunks could not be copied");
                return Filled::Stalled;
            }
        };
        let copied = count.saturating_sub(failures.len() as u64);
        metrics.repaired_chunks.inc_by(copied.saturating_sub(needless.into()));
        if copied > 0 {
            stalls.note_progress(group, member.node);
        }
        let Some(first) = failures.first() else {
            let bytes = batch.bytes / self.group_survey.group.scheme().data() as u64;
            metrics.repaired_bytes.inc_by(bytes * count.saturating_sub(needless.into()) / count);
            return Filled::Whole;
        };
        let count = failures.len();
        tracing::warn!(%group, %member.node, count, first.reason, "chunks could not be copied");
        // If there is no source to spare, it may be the source that cannot be reached.
        let is_its_fault =
            |failure: &FetchFailure| match ErrorKind::from_code(Code(failure.code as u16)) {
                ErrorKind::StorageFull => true,
                ErrorKind::Unavailable => !batch.lacks_spare,
                _ => false,
            };
        if copied == 0 && failures.iter().any(is_its_fault) {
            stalls.note_failure(group, member.node);
            return Filled::Stalled;
        }
        Filled::Partly
    }

    /// Takes the leavers off the map, unless the group has moved again since it was surveyed.
    async fn retire_leavers(&self) -> Result<(), Error> {
        let GroupSurvey { number, group: surveyed, .. } = &self.group_survey;
        // The map is taken under the lock, so that no older one has a later move forgotten.
        let has_company = self.keeper.moved.lock().add(*number, surveyed.epoch, &self.keeper.map());
        if has_company {
            let nodes = self.keeper.map().storage_nodes.len() as u32;
            let time = (GATHER_PER_NODE * nodes).min(MAX_GATHER);
            let is_over = |map: &Arc<ClusterMap>| map.groups[number.index()] != *surveyed;
            let _ = timeout(time, self.keeper.maps.clone().wait_for(is_over)).await;
        }
        // The first whose time is up retires all that wait, and those then have nothing to change.
        let retire = self.keeper.edit_map(|map| {
            let now = map.groups.get(number.index()).filter(|group| group.epoch == surveyed.epoch);
            if !now.ok_or(Error::Moved)?.leavers.is_empty() {
                self.keeper.moved.lock().retire(map);
            }
            Ok(())
        });
        let is_retired = |it: &Group| it.epoch == surveyed.epoch && it.leavers.is_empty();
        if self.keeper.map().groups.get(number.index()).is_some_and(is_retired) {
            return Ok(());
        }
        retire.await
    }
}

/// How far a member has been filled. Later is worse.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Filled {
    Whole,
    Partly,
    /// It takes nothing, so it is asked no more this time.
    Stalled,
}

/// The chunks for one fetch.
#[derive(Default)]
struct Batch {
    holdings: Vec<Holding>,
    sources: BTreeSet<Holder>,
    encoded: usize,
    bytes: u64,
    lacks_spare: bool,
}

impl Batch {
    fn has_room_for(&self, model: &Holding) -> bool {
        let written = self.bytes / model.chunk.unwrap_or_default().scheme().data() as u64;
        self.encoded + model.encoded_len() <= MAX_FETCH_ENCODED && written < MAX_FETCH_BYTES
    }

    fn add(&mut self, member: Holder, model: &Holding, copies: &Copies) {
        // With its tag, its length and the mark of damage.
        self.encoded += model.encoded_len() + 5;
        self.bytes += model.chunk.map_or(0, |chunk| u64::from(chunk.size));
        self.lacks_spare |= !copies.has_spare();
        let damaged =
            copies.held.iter().any(|(it, held)| it.column == member.column && held.damaged);
        self.holdings.push(Holding { damaged, ..model.clone() });
        self.sources.extend(copies.held.iter().map(|(holder, _)| *holder));
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}
