//! Whether each chunk that a group's nodes hold is on a write quorum of them.

use std::collections::HashSet;

use keelhaul_model::chunk::GroupDigest;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::column::Holder;
use keelhaul_model::{NodeId, now_ms};

use crate::compare::Comparison;
use crate::quorums::{self, Occupant, occupants, seat_of};
use crate::survey::{GroupSurvey, agree, ids};
use crate::timers::SETTLE;
use crate::walk::{Copies, distinct};
use crate::{Error, Keeper};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Whole,
    /// Only chunks that no record names are short. A write that is under way may yet name them.
    NamedAreWhole,
    /// Repair has yet to give some chunk its quorum.
    Short,
    /// Damage has left too little of some chunk.
    Unreadable,
}

/// The nodes that answered `survey` must be known to have, between them, every chunk that was saved.
pub(super) async fn recount(
    keeper: &Keeper,
    map: &ClusterMap,
    survey: &GroupSurvey,
    steady: &HashSet<NodeId>,
) -> Result<Verdict, Error> {
    let (occupants, quorum) = (occupants(map, survey.number), quorums::quorum(map, &survey.group));
    // A stray may be told to drop the group at any time.
    let listed = ids(survey.members.iter().chain(&survey.leavers));
    let occupant = |holder: &Holder| {
        let seat = seat_of(&occupants, *holder).filter(|_| listed.contains(holder))?;
        Some(Occupant { node: holder.node, seat })
    };
    let is_quorum = |holders: &[Holder]| {
        let mut counted = Vec::<Occupant>::new();
        for next in holders.iter().filter_map(occupant) {
            if counted.iter().all(|it| it.node != next.node && it.seat != next.seat) {
                counted.push(next);
            }
        }
        counted.len() >= quorum
    };
    // Nodes that agree all have whatever one of them has. So a node that is far behind needs no listing.
    let are_whole = |digests: &[(Holder, GroupDigest)]| {
        digests.iter().any(|&model| {
            let alike = ids(digests.iter().filter(|&&other| agree(&[model, other])));
            let is_counted = |it: Occupant| {
                steady.contains(&it.node) && alike.iter().any(|alike| occupant(alike) == Some(it))
            };
            let show_all = alike.len() == digests.len()
                || quorums::assured(map, survey.number, is_counted) > 0;
            show_all && is_quorum(&alike)
        })
    };
    let digests = Vec::from_iter(survey.holders().copied());
    if !is_quorum(&listed) {
        return Ok(Verdict::Short);
    } else if are_whole(&digests) {
        return Ok(Verdict::Whole);
    }

    let holders = ids(&digests);
    // No chunk that is needed is a remnant. A deleted version may still name one, which nothing can mend.
    let is_short = |it: &Copies| !is_quorum(&Vec::from_iter(it.intact())) && !it.is_remnant();
    let mut comparison = Comparison::start(&keeper.storage, &holders, now_ms(), are_whole).await;
    let mut verdict = Verdict::Whole;
    while let Some(suspects) = comparison.next(is_short, SETTLE / 4).await? {
        if suspects.is_empty() {
            continue;
        }
        verdict = Verdict::NamedAreWhole;
        let mut suspects = comparison.describe(&suspects).await?;
        let needless = keeper.reclaimer().needless_among(&suspects).await?;
        let needless = HashSet::<_>::from_iter(needless);
        suspects.retain(|it| !needless.contains(&it.key));
        // These were named before this look, so none is still being sealed.
        let short = comparison.look_again(&suspects, is_short, Default::default()).await?;
        if short.iter().any(|it| distinct(it.intact()) < it.scheme().data()) {
            return Ok(Verdict::Unreadable);
        } else if !short.is_empty() {
            return Ok(Verdict::Short);
        }
    }
    Ok(verdict)
}
