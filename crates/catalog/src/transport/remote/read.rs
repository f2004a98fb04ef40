//! Linearizable reads in one round trip, with no lease and no write.
//!
//! The leader of term T answers from its store, which holds every write that has been answered in
//! T or before. That is stale only if a later term had a leader when the read began. Such a leader
//! had the votes of a majority. So the reader asks other members, the *witnesses*, for their terms
//! at the same time, and the answer counts if they and the leader are a majority that is still in T.
//!
//! Only the order of events matters. The timers here choose whom to ask, and decide nothing.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use keelhaul_mux::SmallUnordered;
use tokio::time::{Instant, timeout};

use super::batcher::Kind;
use super::members::{Members, Route};
use super::protocol::{Found, Operation, Query, Read, Request, Status};
use crate::timers::{ROUND_TRIP, SUSPECT_AFTER};
use crate::transport::Fault;

pub(super) struct Reader {
    pub(super) members: Arc<Members>,
}

impl Kind for Reader {
    type Input = Query;
    /// A query whose answer is withheld comes back with it, to be asked again.
    type Output = (Found, Option<Box<Query>>);

    async fn send(
        &self,
        route: Route,
        queries: Vec<Query>,
        mut request: Request,
    ) -> Result<Vec<Self::Output>, Fault> {
        request.operation = Some(Operation::Read(Read { queries, through_log: false }));
        let found = self.find(route, &mut request).await?;
        let Some(Operation::Read(Read { queries, .. })) = request.operation else {
            unreachable!("it was made a read above");
        };
        let pair = |(found, query): (Found, Query)| {
            let again = found.is_withheld.then(|| Box::new(query));
            (found, again)
        };
        Ok(found.into_iter().zip(queries).map(pair).collect())
    }
}

impl Reader {
    async fn find(&self, route: Route, request: &mut Request) -> Result<Vec<Found>, Fault> {
        if !route.is_relay
            && let Some(found) = self.with_witnesses(route.member, request).await?
        {
            return Ok(found);
        }
        // This costs the shard a sync, but works when only one member can be reached.
        self.members.probe_all();
        if let Some(Operation::Read(read)) = &mut request.operation {
            read.through_log = true;
        }
        Ok(self.members.send(route.member, request).await?.found)
    }

    /// `None` if too few members vouch for the leader in time.
    async fn with_witnesses(
        &self,
        leader: usize,
        request: &Request,
    ) -> Result<Option<Vec<Found>>, Fault> {
        let (members, question) = (&*self.members, &Request::default());
        let mut candidates = Vec::from_iter(0..members.all.len());
        candidates.retain(|&index| index != leader && members.all[index].is_reachable());
        let now = Instant::now();
        candidates.sort_by_cached_key(|&index| members.all[index].health.is_ejected(now));
        let usual = members.size(leader) / 2;
        let Some((usual, others)) = candidates.split_at_checked(usual) else { return Ok(None) };

        let ask = |&index: &usize| async move {
            let (began, answer) = (Instant::now(), members.send(index, question).await);
            (index, answer.inspect(|_| members.round_trip.took(began.elapsed())))
        };
        let mut asked = SmallUnordered::default();
        asked.extend(usual.iter().map(ask));
        let (mut read, mut heard) = (std::pin::pin!(members.send(leader, request)), Vec::new());
        let response = loop {
            tokio::select! {
                biased;
                response = &mut read => break response?,
                Some((index, answer)) = asked.next() => heard.extend(answer.map(|it| (index, it.status))),
            }
        };

        // If the usual witnesses are later than the leader by this much, the others are asked too.
        for (more, limit) in [(&[][..], ROUND_TRIP), (others, SUSPECT_AFTER)] {
            asked.extend(more.iter().map(ask));
            let confirmed = async {
                while !is_confirmed(&response.status, &heard) {
                    let (index, answer) = asked.next().await?;
                    heard.extend(answer.map(|it| (index, it.status)));
                }
                Some(())
            };
            if let Ok(Some(())) = timeout(limit, confirmed).await {
                for index in usual {
                    let health = &members.all[*index].health;
                    match heard
                        .iter()
                        .any(|(it, said)| it == index && vouches(said, &response.status))
                    {
                        true => health.was_timely(),
                        false => health.was_late(Instant::now()),
                    }
                }
                return Ok(Some(response.found));
            }
        }
        Ok(None)
    }
}

/// The very same term is required. A machine that was replaced, and still runs, is no longer told of
/// new terms, so it cannot vouch for a leader that was elected after its replacement started.
fn vouches(witness: &Status, leader: &Status) -> bool {
    (witness.shard, witness.creation, witness.term) == (leader.shard, leader.creation, leader.term)
}

/// Whether the members that were `heard` after a read began show that the leader's answer is current.
///
/// Members are counted by their numbers, since two addresses may lead to one of them.
pub fn is_confirmed(leader: &Status, heard: &[(usize, Status)]) -> bool {
    let witnesses = heard.iter().map(|(_, status)| status).filter(|it| vouches(it, leader));
    let members: BTreeSet<_> = witnesses.chain([leader]).map(|status| status.member).collect();
    members.len() > leader.size as usize / 2
}
