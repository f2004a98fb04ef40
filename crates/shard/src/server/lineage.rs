//! The leader's part in noticing that its shard has gone back in time: see [`Lineage`].
//!
//! Every change of the lineage is a compare-and-swap through the log. So a leader that has been
//! deposed, and only for that reason lacks a mark, cannot record that it does.

use std::time::Instant;

use keelhaul_catalog::transport::Fault;
use keelhaul_catalog::transport::remote::lineage::{Lineage, Mark, Tip, UNCHECKED};
use keelhaul_catalog::transport::remote::protocol::{Execute, Operation, Query, Read, Request};
use keelhaul_model::defect::Defect;
use keelhaul_model::{ShardId, Term};

use super::Run;
use crate::engine::{Database, Engine, Tier};
use crate::member::CallError;
use crate::timers::REST;

const GONE_BACK: &str = "the shard has gone back in time, and lacks writes that were saved; \
                         see `keelhaul admin status`";
const MISSED_A_LOSS: &str = "this gateway has yet to learn what the root shard has lost";
const UNANNOUNCED: &str = "the root shard may have lost writes, and waits until a gateway has told \
                           every other shard of that";

impl<E: Engine> Run<E> {
    /// Comes before each read or write. It checks the caller's marks, and begins a reign if one is due.
    pub(super) async fn vet(&self, request: &Request, deadline: Instant) -> Result<Lineage, Fault> {
        let is_write = matches!(request.operation, Some(Operation::Execute(_)));
        let shown = request.mark;
        // None of the caller's own commands has run.
        let definite = |fault: Fault| Fault::Unavailable(fault.to_string());
        loop {
            let status = self.serving(deadline).await.map_err(definite)?;
            let read = |store: &E::Database, tier| store.get_from(tier, &Lineage::KEY);
            let stored = self.look_up(Tier::Memory, deadline, read).await?;
            let lineage = Lineage::read(&stored).map_err(unusable)?;
            if lineage.term > status.term {
                return Err(CallError::NotLeader.into());
            } else if let Some(id) = self.unpardoned_override(&lineage) {
                let pardon = lineage.overridden(id).replacing(stored);
                self.execute(vec![pardon], deadline).await.map_err(definite)?;
                continue;
            } else if lineage.has_gone_back && shown.is_some() && !request.is_for_map {
                return Err(Fault::Unavailable(GONE_BACK.into()));
            }
            let told = request.era.unwrap_or(lineage.era);
            if told < lineage.era && !request.is_for_map && !asks_for_lineage(request) {
                return Err(Fault::Unavailable(MISSED_A_LOSS.into()));
            }
            let is_root = self.server.settings.shard == ShardId(0);
            if is_root && lineage.is_unannounced && request.era.is_some() && !request.is_for_map {
                return Err(Fault::Unavailable(UNANNOUNCED.into()));
            }
            let last_write = status.applied.last_write;
            let marks = shown.iter().flat_map(|own| request.recalled.iter().chain([own])).copied();
            let lacked =
                lineage.lacked(marks, Tip { creation: self.creation.digest(), last_write });
            let lacked = lacked.filter(|_| !Defect::OldDiskVotes.is_planted());
            // Until a gateway has written, there is no mark that another's write could hide.
            let is_marked = shown.is_some() || lineage.term > Term::NONE;
            let next = match lacked.filter(|_| !lineage.has_gone_back) {
                Some(mark) => lineage.behind(&mark),
                None if told > lineage.era && !request.is_for_map => lineage.in_era(told),
                None if is_write && is_marked && lineage.term < status.term => {
                    lineage.with_reign(status.term, last_write)
                }
                // This comes last, so that an unchecked shard still takes in marks and eras.
                None if lineage.is_unchecked && !is_root && is_for_keys(request) => {
                    return Err(Fault::Unavailable(UNCHECKED.into()));
                }
                None => return Ok(lineage),
            };
            self.execute(vec![next.replacing(stored)], deadline).await.map_err(definite)?;
        }
    }

    /// A leader that owes its place to an override has heard of it with the vote or the
    /// acknowledgement. So it can record the pardon before it answers anybody.
    fn unpardoned_override(&self, lineage: &Lineage) -> Option<u64> {
        self.overrides.unpardoned().into_iter().find(|id| !lineage.overrides.contains(id))
    }

    /// For writes that have been committed since `lineage` was read. Once its reign has ended there is
    /// no mark for them, so the gateway must not confirm them until it has asked the next leader.
    pub(super) fn mark(&self, lineage: &Lineage) -> Result<Option<Mark>, CallError> {
        let status = *self.status.read();
        let mark = lineage.mark(self.creation.digest(), status.applied.last_write);
        if status.term == lineage.term { Ok(mark) } else { Err(CallError::Unknown) }
    }

    /// For a member that knows that an operator has agreed to lose writes. It sees to the pardon even if no
    /// request comes, or the leader is an older program. Says whether it succeeded.
    pub(super) async fn pardon(&self, id: u64) -> bool {
        let ask = |operation| {
            let (time_left_ms, operation) = (REST.as_millis() as u32, Some(operation));
            self.carry_out(Request { time_left_ms, relay: true, operation, ..Request::default() })
        };
        let read = async || {
            let read = Read { queries: vec![Query::keys([Lineage::KEY])], through_log: true };
            let stored = ask(Operation::Read(read)).await.ok()?.found.pop()?.values.pop()?.bytes;
            Some((Lineage::read(&stored).ok()?, stored))
        };
        let attempt = async {
            let (lineage, stored) = read().await?;
            if lineage.overrides.contains(&id) {
                return Some(true);
            }
            let next = lineage.overridden(id);
            ask(Operation::Execute(Execute { commands: vec![next.replacing(stored)] }))
                .await
                .ok()?;
            let (now, _) = read().await?;
            Some(now.pardons >= next.pardons && !now.has_gone_back)
        };
        tokio::time::timeout(REST, attempt).await == Ok(Some(true))
    }
}

/// Whether it is a gateway's, and could be on behalf of a client.
fn is_for_keys(request: &Request) -> bool {
    request.mark.is_some() && !request.is_for_map && !asks_for_lineage(request)
}

/// A gateway must be able to learn that a shard is in an era which the root has lost.
fn asks_for_lineage(request: &Request) -> bool {
    let Some(Operation::Read(read)) = &request.operation else { return false };
    read.queries.iter().all(|query| query.span.is_none() && query.keys == [Lineage::KEY])
}

fn unusable(error: keelhaul_catalog::Error) -> Fault {
    Fault::Unavailable(format!("the shard's lineage cannot be used: {error}"))
}
