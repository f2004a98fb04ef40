//! Counts the chunks that are short of copies or pieces.
//!
//! The nodes of a busy group never quite agree: a new chunk reaches them one after another, and
//! garbage leaves them one after another, by the thousand. Neither is ill health. So before a
//! difference may decide the verdict, the catalog must name the chunk, and it must stay short for
//! some seconds. Once the verdict is known only a count is wanted, and an estimate will do.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use keelhaul_model::chunk::{GroupDigest, Health};
use keelhaul_model::column::Holder;
use keelhaul_model::now_ms;
use tokio::time::{Instant, timeout_at};

use crate::compare::{self, Comparison};
use crate::domains::Domains;
use crate::survey::{GroupSurvey, Survey, agree, ids};
use crate::timers::{REQUEST_TIMEOUT, ROUND};
use crate::walk::Copies;
use crate::{Error, Keeper};

/// More makes a report on a damaged cluster sooner, and asks more of its nodes at once.
const PARALLEL_GROUPS: usize = 64;

/// Under load some third copy is always on its way, from a gateway or from repair. A chunk that is
/// short gets these pauses to become whole, until the report has waited half of [`REQUEST_TIMEOUT`] in all.
const PAUSES: [Duration; 8] = {
    let ms = Duration::from_millis;
    [ms(50), ms(150), ms(300), ms(500), ms(1000), ms(1000), ms(1000), ms(1000)]
};

/// When nodes differ by more chunks than this, the difference is a good enough count.
const MAX_GAP_TO_LIST: u64 = 200;

/// How many suspects of a group the catalog is asked about at once. One that is really short
/// settles the verdict, so more would mostly be wasted, and fewer get through garbage more slowly.
const SUSPECTS_PER_STEP: usize = 32;

/// How many chunks are short, and in how many groups that is only a guess.
pub(super) async fn count(
    keeper: &Keeper,
    domains: &Domains,
    survey: &Survey,
    group_surveys: &[GroupSurvey],
    is_unhealthy: bool,
) -> (u64, usize) {
    let (started, is_unhealthy) = (Instant::now(), is_unhealthy.into());
    let counter = &Counter { keeper, domains, started, is_unhealthy };
    let count = async |group_survey| {
        let group_survey = &without_failing_strays(survey, group_survey);
        let estimate = estimate_short(domains, group_survey);
        let listing = counter.list_short(group_survey, estimate);
        match timeout_at(started + REQUEST_TIMEOUT + REQUEST_TIMEOUT / 2, listing).await {
            Ok(Ok(short)) => (short, 0),
            _ => (estimate, 1),
        }
    };
    let counts: Vec<_> = group_surveys.iter().map(count).collect();
    let counts = futures::stream::iter(counts).buffer_unordered(PARALLEL_GROUPS);
    counts.fold((0, 0), async |sum, count| (sum.0 + count.0, sum.1 + count.1)).await
}

/// Whether enough of a group's nodes have answered to show all its chunks, and none of those is short.
pub(super) async fn is_whole(
    keeper: &Keeper,
    domains: &Domains,
    survey: &Survey,
    group: &GroupSurvey,
) -> bool {
    // A node that is being refilled would otherwise be listed every second.
    let is_far_behind =
        || estimate_short(domains, &without_failing_strays(survey, group)) > MAX_GAP_TO_LIST;
    group.can_finish_move()
        && !is_far_behind()
        && count(keeper, domains, survey, std::slice::from_ref(group), false).await == (0, 0)
}

/// A failing disk can neither drop a group that has left it, nor delete its garbage, nor say what
/// its chunks are. So what it has beyond the group's own nodes shows nothing.
fn without_failing_strays(survey: &Survey, group: &GroupSurvey) -> GroupSurvey {
    let is_failing = |node| survey.status(node).is_some_and(|it| it.health() == Health::Failing);
    let mut group = group.clone();
    group.strays.retain(|(holder, _)| !is_failing(holder.node));
    group
}

/// What the groups of one report share.
struct Counter<'a> {
    keeper: &'a Keeper,
    domains: &'a Domains,
    started: Instant,
    is_unhealthy: AtomicBool,
}

impl Counter<'_> {
    /// Lists the group only where its digests leave a doubt. A leaver's copy counts, since readers use
    /// it and it stays until the members have theirs. So a move by itself is no ill health.
    async fn list_short(&self, group_survey: &GroupSurvey, estimate: u64) -> Result<u64, Error> {
        let (scheme, wanted) = (group_survey.group.scheme(), group_survey.group.members.len());
        let counted = ids(group_survey.members.iter().chain(&group_survey.leavers));
        let estimate_will_do = || estimate > MAX_GAP_TO_LIST && self.is_unhealthy.load(Relaxed);
        if self.domains.spread(scheme, counted.iter().copied()) < wanted || estimate_will_do() {
            return Ok(estimate);
        }
        let holders: Vec<_> = group_survey.holders().copied().collect();
        if agree(&holders) {
            return Ok(0);
        }
        let holders = ids(&holders);
        let is_short = |copies: &Copies| {
            self.domains.spread(scheme, copies.intact().filter(|it| counted.contains(it))) < wanted
                && !copies.is_remnant()
        };
        let from_ms = self.whole_until(group_survey, &holders).await;
        let mut comparison = Comparison::since(&self.keeper.storage, &holders, from_ms);
        // A sick node may be unable to delete garbage that the group's own nodes have long lost.
        let is_only_astray = |it: &Copies| it.held.iter().all(|(it, _)| !counted.contains(it));
        let mut short = 0;
        while let Some(suspects) = comparison.next(is_short, PAUSES[0]).await? {
            for suspects in suspects.chunks(SUSPECTS_PER_STEP) {
                let is_settled = self.is_unhealthy.load(Relaxed);
                short += match is_settled && !suspects.iter().any(is_only_astray) {
                    true => suspects.len() - self.leftovers_among(&comparison, suspects).await,
                    false => self.confirm(&comparison, suspects, is_short).await?,
                };
                self.is_unhealthy.fetch_or(short > 0, Relaxed);
            }
            if estimate_will_do() {
                return Ok(estimate);
            }
        }
        Ok(short as u64)
    }

    /// A time before which none of the group's chunks is short.
    async fn whole_until(&self, group: &GroupSurvey, holders: &[Holder]) -> Option<u64> {
        let until = async |latest_ms, counted: &[Holder]| {
            let are_whole = |it: &[_]| agree(it) || is_covered(self.domains, group, it, counted);
            compare::whole_until(&self.keeper.storage, holders, latest_ms, are_whole).await
        };
        // The members alone may have everything, also in a move that has been called off.
        let are_level =
            group.members.iter().all(|(_, it)| it.chunks + MAX_GAP_TO_LIST >= group.chunks());
        if (are_level || group.leavers.is_empty())
            && let Some(ms) = until(now_ms(), &ids(&group.members)).await
        {
            return Some(ms);
        }
        // A newcomer lacks old chunks until the move ends, and a leaver has had none since it began.
        // The later ones are all listed, since a newcomer may have the only copy of one.
        let begun_ms = group.leavers.iter().map(|(_, digest)| digest.newest_ms).min()?;
        until(begun_ms.min(now_ms()), holders).await
    }

    /// How many of `suspects` are lone copies that nothing names, as far as that can be told quickly. A failed
    /// write leaves such a copy, and on a node that is cut off from its peers it stays alone until it is old.
    async fn leftovers_among(&self, comparison: &Comparison<'_>, suspects: &[Copies]) -> usize {
        if suspects.iter().all(Copies::has_spare) {
            return 0;
        }
        let needless = timeout_at(self.started + 2 * ROUND, async {
            let mut lone = comparison.describe(suspects).await?;
            lone.retain(|it| !it.has_spare() && !it.is_remnant());
            self.keeper.reclaimer().needless_among(&lone).await
        });
        needless.await.ok().and_then(Result::ok).map_or(0, |it| it.len())
    }

    /// How many of `suspects` are named by the catalog, and stay short. A chunk that is still named
    /// was not being collected when it was listed.
    async fn confirm(
        &self,
        comparison: &Comparison<'_>,
        suspects: &[Copies],
        is_short: impl Fn(&Copies) -> bool,
    ) -> Result<usize, Error> {
        let mut suspects = comparison.describe(suspects).await?;
        suspects.retain(&is_short);
        let needless = self.keeper.reclaimer().needless_among(&suspects).await?;
        suspects.retain(|it| !needless.contains(&it.key));
        for &pause in &PAUSES[1..] {
            if suspects.is_empty() || self.started.elapsed() >= REQUEST_TIMEOUT / 2 {
                break;
            }
            suspects = comparison.look_again(&suspects, &is_short, pause).await?;
        }
        Ok(suspects.len())
    }
}

/// Whether the `digests` of a moving group show enough of the `counted` holders that agree, while
/// those that differ have fewer chunks.
fn is_covered(
    domains: &Domains,
    survey: &GroupSurvey,
    digests: &[(Holder, GroupDigest)],
    counted: &[Holder],
) -> bool {
    let Some(&model) = digests.iter().max_by_key(|(_, digest)| digest.chunks) else { return false };
    let (alike, others): (Vec<_>, Vec<_>) = digests.iter().partition(|&&it| agree(&[model, it]));
    survey.strays.is_empty()
        && others.iter().all(|(_, it)| it.chunks + it.damaged_chunks < model.1.chunks)
        && domains.spread(
            survey.group.scheme(),
            ids(&alike).into_iter().filter(|it| counted.contains(it)),
        ) >= survey.group.members.len()
}

/// From counts alone: how many more chunks the fullest node has than the fullest in the last of the
/// failure domains, or of the positions, that are needed.
fn estimate_short(domains: &Domains, group_survey: &GroupSurvey) -> u64 {
    let most =
        group_survey.holders().map(|(_, digest)| digest.chunks + digest.damaged_chunks).max();
    let counted = || group_survey.members.iter().chain(&group_survey.leavers);
    let is_spread = |chunks: &u64| {
        let holders = counted().filter(|(_, digest)| digest.chunks >= *chunks);
        let holders = holders.map(|(holder, _)| *holder);
        domains.spread(group_survey.group.scheme(), holders) >= group_survey.group.members.len()
    };
    let mut counts: Vec<_> = counted().map(|(_, digest)| digest.chunks).collect();
    counts.sort_unstable();
    most.unwrap_or(0) - counts.into_iter().rfind(is_spread).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use keelhaul_model::chunk::NodeStatus;
    use keelhaul_model::cluster::Group;
    use keelhaul_model::{Epoch, GroupId, NodeId};

    use super::*;
    use crate::placement;
    use crate::roster::tests::roster;
    use crate::walk::tests::copies_on;

    #[test]
    fn p1_h_a_leavers_copy_counts_only_in_a_domain_that_has_no_other() {
        // Nodes 1 and 4 share a domain, and so do 3 and 6. Member 3 is new, and has nothing yet.
        let domains = Domains::of(&placement::first_map("c", &roster(6, 3)).unwrap());
        let short_with = |leaver: NodeId| {
            let holds =
                |node, chunks| (copies_on(node), GroupDigest { chunks, ..GroupDigest::default() });
            let group = Group {
                epoch: Epoch(2),
                members: vec![NodeId(1), NodeId(2), NodeId(3)],
                leavers: vec![leaver],
                ..Group::default()
            };
            let (members, leavers) =
                (vec![holds(1, 9), holds(2, 9), holds(3, 0)], vec![holds(leaver.0, 9)]);
            estimate_short(
                &domains,
                &GroupSurvey {
                    number: GroupId(0),
                    group,
                    members,
                    leavers,
                    strays: vec![],
                    given_up: 0,
                },
            )
        };
        assert_eq!((short_with(NodeId(6)), short_with(NodeId(4))), (0, 9));
    }

    #[test]
    fn p1_h_garbage_on_a_failing_disk_that_has_left_a_group_is_not_short() {
        let mut map = placement::first_map("c", &roster(4, 4)).unwrap();
        map.groups = [Group { members: [1, 2, 3].map(NodeId).into(), ..Group::default() }].into();
        let short_beside = |health: Health| {
            let holds = |chunks, health: Health| {
                let digests = vec![GroupDigest { chunks, ..GroupDigest::default() }];
                Ok(NodeStatus { digests, health: health.into(), ..NodeStatus::default() })
            };
            let members = (1..=3).map(|node| (NodeId(node), holds(10, Health::Good)));
            let statuses = members.chain([(NodeId(4), holds(500, health))]).collect();
            let survey = Survey { map: map.clone().into(), statuses };
            let group = without_failing_strays(&survey, &survey.unsettled_groups()[0]);
            estimate_short(&Domains::of(&map), &group)
        };
        assert_eq!([Health::Failing, Health::Good].map(short_beside), [0, 490]);
    }

    #[test]
    fn p1_h_old_chunks_of_a_moving_group_need_no_listing_if_its_old_nodes_agree() {
        let map = placement::first_map("c", &roster(4, 4)).unwrap();
        // Member 3 is the newcomer, and node 4 the leaver.
        let is_covered = |counts: [u64; 4]| {
            let digest = |chunks| GroupDigest { chunks, ..GroupDigest::default() };
            let digests = Vec::from_iter((1..).map(copies_on).zip(counts.map(digest)));
            let (members, leavers) = (digests[..3].to_vec(), digests[3..].to_vec());
            let (number, group, strays) = (GroupId(0), map.groups[0].clone(), Vec::new());
            let survey = GroupSurvey { number, group, members, leavers, strays, given_up: 0 };
            is_covered(&Domains::of(&map), &survey, &digests, &ids(&digests))
        };
        assert!(is_covered([9, 9, 0, 9]) && is_covered([9, 9, 8, 9]));
        assert!(![[9, 8, 0, 9], [9, 9, 0, 8], [9, 9, 10, 9]].into_iter().any(is_covered));
    }
}
