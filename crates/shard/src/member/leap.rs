//! How a bare majority goes on when too few members answer for one of them to [rejoin](super::rejoin).
//!
//! Its disk may be old, and what it has forgotten may be only on the members that are away. So the one
//! with the best log asks the witnesses, after each of the others has started:
//!
//! 1. **Writes.** If that log and the tails lack no mark, they have every confirmed write. The ask has
//!    voided all earlier tickets, so no forgotten acknowledgement can confirm another. An answered write
//!    that has no note is on more than a majority, and so on one of these that has forgotten nothing.
//!    A witness may have gone back together with that member, so the notes must be enough without any one
//!    domain. They are if every witness answers, or if all domains but one do and none of those nodes has
//!    started since an open leader wrote to it. Otherwise it takes an operator's *word* that no disk is old.
//! 2. **Votes.** Terms come in *eras* of a million. It reserves the era after the next in the notes, and
//!    they all *leap* to it, past any term in which one of them may have voted.
//!
//! They then vote only for a log as good as that one, and their leader is cold. It needs as much proof
//! again, since a write may be only in a tail. If one is lacking, nothing has been changed, and they wait for the others.

use std::time::Instant;

use keelhaul_model::Term;

use super::consensus::Consensus;
use super::health::Health;
use super::scout::Scout;
use super::types::{TERMS_IN_AN_ERA, era_of};
use super::{Action, Adrift, Clearance, DiskError, LogReader, MemberId, Message, Settings};

/// The members that would leap, each as it last said that it was.
#[derive(PartialEq)]
pub(super) struct Crew(Vec<(MemberId, Adrift)>);

impl Crew {
    /// There is one if a majority is adrift, some of it has yet to rejoin, and this member has the best log.
    /// Any other member counts as away, though it may answer: its disk may be empty, or may hang.
    pub(super) fn led_by(settings: &Settings, own: Adrift, health: &Health) -> Option<Self> {
        let others = health.pongs().filter_map(|(id, pong)| Some((id, pong.adrift?)));
        let all = Vec::from_iter(others.chain([(settings.id, own)]));
        let best = all.iter().max_by_key(|(id, it)| (it.log, *id))?.0;
        let is_stuck = all.len() >= settings.majority() && all.iter().any(|it| it.1.run.is_some());
        (is_stuck && best == settings.id).then_some(Self(all))
    }
}

pub(super) struct Leap {
    pub(super) crew: Crew,
    pub(super) scout: Scout,
}

impl Leap {
    /// Makes the leap once the notes allow it. This member is then no longer adrift.
    pub(super) fn advance<C>(
        &mut self,
        settings: &Settings,
        consensus: &mut Consensus<impl LogReader>,
        now: Instant,
        actions: &mut Vec<Action<C>>,
    ) -> Result<(), DiskError> {
        self.scout.advance(settings, consensus, now, actions)?;
        let (own, log) = (era_of(consensus.own_term()), consensus.raft.last());
        let prover = self.scout.prover.as_mut();
        let Some(era) = prover.and_then(|it| it.reserve_era(own, now, actions)) else {
            return Ok(());
        };
        let term = Term(era.saturating_mul(TERMS_IN_AN_ERA));
        tracing::warn!(%term, "no write is lacking; going on with a bare majority");
        for &(id, Adrift { run, .. }) in &self.crew.0 {
            let clearance = Clearance { run, term, log };
            if id == settings.id {
                consensus.leap(clearance);
            } else {
                actions.push(Action::Send(id, Message::Clearance(clearance)));
            }
        }
        Ok(())
    }
}
