//! Repairs the chunks that fall short while their group moves.
//!
//! A chunk that is open when a move begins is sealed on neither the leaver nor the newcomer, and any other
//! may miss a member that is late. The move goes from the oldest chunk on, and would come to these after hours.

use std::collections::BTreeSet;
use std::convert::Infallible;

use keelhaul_model::chunk::GroupDigest;
use keelhaul_model::column::Holder;
use keelhaul_model::now_ms;
use tokio::time::{Instant, sleep};

use super::group_repair::GroupRepair;
use crate::compare::{Comparison, whole_until};
use crate::survey::{agree, ids};
use crate::timers::{ROUND, SETTLE};
use crate::walk::{Copies, distinct};
use crate::{Error, Keeper};

/// Most such chunks come as the move begins, so the pauses grow to this part of its age. Shorter ones
/// would cost the keeper too much when thousands of groups move.
const PAUSES_IN_AGE: u32 = 30;

/// Runs beside the move.
pub(super) async fn tend(repair: &GroupRepair) -> Infallible {
    // A leaver has had no chunk since the move began. If none answers, the older chunks are as short.
    let leavers = repair.group_survey.leavers.iter();
    let Some(begun_ms) = leavers.map(|(_, digest)| digest.newest_ms).min() else {
        return std::future::pending().await;
    };
    let started = Instant::now();
    loop {
        sleep(ROUND.max(started.elapsed() / PAUSES_IN_AGE)).await;
        if let Err(error) = mend(repair, begun_ms.min(now_ms())).await {
            tracing::debug!(group = %repair.group_survey.number, %error, "cannot list young chunks");
        }
    }
}

async fn mend(repair: &GroupRepair, begun_ms: u64) -> Result<(), Error> {
    let (Keeper { storage, deleting, .. }, survey) = (&*repair.keeper, &repair.group_survey);
    let (members, holders) = (ids(&survey.members), ids(survey.holders()));
    let wanted = survey.group.members.len();
    let enough_agree = |digests: &[(Holder, GroupDigest)]| {
        let alike = |model| digests.iter().filter(move |&&it| agree(&[model, it])).map(|it| it.0);
        digests.iter().any(|&model| distinct(alike(model)) >= wanted)
    };
    let from_ms @ Some(_) = whole_until(storage, &holders, begun_ms, enough_agree).await else {
        return Ok(());
    };
    let is_short = |copies: &Copies| {
        distinct(copies.intact()) < wanted
            && members.iter().any(|&member| !copies.is_intact_on(member))
            && !(copies.is_remnant() || deleting.contains(copies.key))
    };
    let mut comparison = Comparison::since(storage, &holders, from_ms);
    while let Some(short) = comparison.next(is_short, SETTLE).await? {
        if !short.is_empty() {
            repair.copy(comparison.describe(&short).await?, &members, &mut BTreeSet::new()).await;
        }
    }
    Ok(())
}
