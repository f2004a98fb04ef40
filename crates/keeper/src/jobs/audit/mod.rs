//! The audit holds the catalog against the disks, to find chunks that cannot be read (P1.h).
//!
//! Comparing nodes with each other cannot find them: the nodes agree perfectly about a chunk that
//! none of them has. So the audit reads the whole catalog, and looks for each chunk that it names.
//!
//! One pass follows another, at `audit_rate`. A pass is *urgent*, and much faster, if something
//! [may have lost chunks](Survey::unaudited_events) or some are known to be lost or unreachable. A complete pass
//! records in the cluster map what it found, and after an event, which process each storage node was when it began.
//! The health report compares that record with the nodes as they are now. So no keeper has to
//! witness an event, and a record that a former leader writes late vouches for nothing newer.
//!
//! A chunk that was lost before any record named it would escape. So such a pass first
//! [fences](keelhaul_catalog::Catalog::raise_audit_fence) the writes that are under way.
//!
//! Most starts [cannot have lost anything](crate::quorums), and need only the [`GroupAudit`]. After the
//! others, a pass looks only for the chunks of [the groups concerned](scope).

mod findings;
mod groups;
mod pass;
mod recount;
mod scope;
mod search;
mod share;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::transport::Sieve;
use keelhaul_model::NodeId;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use prost::Message;
use tokio::time::{Instant, sleep};

pub(super) use self::groups::GroupAudit;
use self::pass::Pass;
pub(super) use self::share::help;
use super::watch::Observations;
use super::{Job, pause_point};
use crate::survey::Survey;
use crate::timers::{RETRY_AFTER, ROUND};
use crate::{Error, Keeper, quorums, roster};

/// The rest between passes, unless an event cuts it short. Longer finds a loss later. While chunks are
/// lost every pass is urgent, so the rest is also no shorter than the pass, which halves the load on
/// the catalog.
const REST_ROUNDS: u32 = 5;

/// Every node holds the cluster map, so the place in it is bounded. It has two keys for each range.
const MAX_PLACE_BYTES: usize = 64 << 10;

pub(super) struct Audit {
    observations: Observations,
    rest_until: Instant,
    /// This leader has begun no pass yet.
    is_new: bool,
}

impl Job for Audit {
    const NAME: &str = "audit";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let (seen, map) = (self.observations.next().await, keeper.map());
        keeper.audit_progress.expect_after(Duration::ZERO);
        keeper.metrics.show_findings(&map);
        let events = seen.survey.unaudited_events(&map);
        let follows_event = !events.is_empty();
        let fence = if follows_event { keeper.renew_map().await? } else { map.clone() };
        if !follows_event && Instant::now() < self.rest_until {
            return Ok(Duration::ZERO);
        }
        if let Some(first) = events.first() {
            tracing::info!(first, events = events.len(), "auditing the disks at once");
        }
        pause_point("AuditBegun").await;

        // Any other pass has not fenced the writes of earlier processes, so it vouches for none.
        let incarnations =
            if events.is_empty() { BTreeMap::new() } else { incarnations(&map, &seen.survey) };
        let (started, departed) = (Instant::now(), seen.survey.departed(&map));
        let sieve = follows_event.then(|| scope::untouched(&seen.survey, &map));
        let sieve = sieve.filter(Sieve::holds_any);
        let fullest = seen.survey.fullest().into_iter();
        let due = fullest.filter(|it| sieve.as_ref().is_none_or(|of| !of.holds(it.column.group())));
        let chunks = due.map(|it| it.chunks).sum();
        if sieve.is_some() {
            tracing::info!(chunks, "leaving out the groups that cannot have been harmed");
        }
        let pass = Pass::new(keeper, follows_event, incarnations.clone(), sieve);
        pass.show_progress(chunks);
        drop(seen);
        let is_first = std::mem::take(&mut self.is_new);
        if is_first {
            pass.hurry();
        }
        tokio::select! {
            () = pass.run(&fence) => {}
            () = self.supervise(keeper, &pass, is_first) => return Ok(Duration::ZERO),
        }
        let record = |next: &mut ClusterMap| {
            if pass.vouches() {
                let removed = Vec::from_iter(Survey::removed_since_audit(&map));
                removed
                    .iter()
                    .for_each(|node| _ = next.keeper.audited_incarnations.remove(&node.0));
                suspect_restarted_nodes(next, &incarnations);
                // The pass may have found chunks on one that has come back meanwhile.
                let back = &departed - &quorums::departed(next);
                let vouched = incarnations.iter().filter(|it| !back.contains(&NodeId(*it.0)));
                next.keeper.audited_incarnations.extend(vouched);
            }
            next.keeper.audit_place = None;
            // The rest takes a pass that began under `map`.
            if pass.is_resumed {
                return;
            }
            if next.keeper.unreachable_chunks == 0
                && (pass.follows_event || !roster::may_hide_a_chunk(&map))
            {
                roster::release_unneeded(next, &map);
            }
            if map.keeper.restored.is_some() {
                next.keeper.restored.iter_mut().for_each(|restored| restored.audited = true);
            }
        };
        persist(|| pass.findings.publish(keeper, record)).await;
        keeper.metrics.audits.inc();
        let rest = if pass.findings.is_empty() {
            REST_ROUNDS * ROUND
        } else {
            started.elapsed().max(REST_ROUNDS * ROUND)
        };
        self.rest_until = Instant::now() + rest;
        Ok(Duration::ZERO)
    }
}

impl Audit {
    pub(super) fn new(observations: Observations) -> Self {
        Self { observations, rest_until: Instant::now(), is_new: true }
    }

    /// Publishes losses while `pass` is still finding them, and its place, since it may take days.
    /// Returns when
    /// an event calls for a new pass, unless this one was begun for an event too: nodes that kept
    /// restarting would otherwise keep the end of the catalog from ever being audited.
    async fn supervise(&mut self, keeper: &Keeper, pass: &Pass<'_>, mut owes_save: bool) {
        let (started, mut saved) = (Instant::now(), Instant::now());
        loop {
            let (seen, map) = (self.observations.next().await, keeper.map());
            keeper.metrics.show_findings(&map);
            if let Err(error) = pass.findings.publish_so_far(keeper).await {
                tracing::warn!(%error, "cannot record lost chunks yet");
            }
            // Each save changes the map, so they get rarer as this keeper shows that it lasts.
            let is_due = saved.elapsed() >= (started.elapsed() / 8).max(REST_ROUNDS * ROUND);
            let has_moved_on = !pass.hurries();
            if (is_due || owes_save && has_moved_on)
                && let Some(place) = pass.place()
                && place.remaining.iter().map(Message::encoded_len).sum::<usize>()
                    <= MAX_PLACE_BYTES
            {
                let save = keeper.edit_map(|map| {
                    map.keeper.audit_place = Some(place.clone());
                    Ok(())
                });
                if let Err(error) = save.await {
                    tracing::warn!(%error, "cannot record how far the audit has got");
                }
                saved = Instant::now();
                owes_save &= !has_moved_on;
            }
            // A node was only silent, and the group audit has done the work since.
            if pass.vouches()
                && pass.findings.is_empty()
                && seen.survey.steady(&map).len() == map.storage_nodes.len()
                && seen.survey.unaudited_events(&map).is_empty()
            {
                return;
            }
            if !pass.follows_event && !seen.survey.unaudited_events(&map).is_empty() {
                return;
            }
        }
    }
}

/// Which process each storage node is. A silent one is taken to be the same as at the last audit,
/// and if it is not, that shows when it answers again. The pass does without one that has departed.
fn incarnations(map: &ClusterMap, survey: &Survey) -> BTreeMap<u32, u64> {
    let departed = survey.departed(map);
    let incarnation = |node: &StorageNode| {
        let now = survey.status(node.id).map(|status| status.incarnation);
        let now = now.or(departed.contains(&node.id).then_some(quorums::ABSENT));
        (node.id.0, now.or(map.keeper.audited_incarnations.get(&node.id.0).copied()).unwrap_or(0))
    };
    map.storage_nodes.iter().map(incarnation).collect()
}

/// A node that has restarted may run on an old copy of its disk, and the true one may have what is missing.
fn suspect_restarted_nodes(map: &mut ClusterMap, incarnations: &BTreeMap<u32, u64>) {
    let state = &mut map.keeper;
    for StorageNode { id, name, .. } in &map.topology.storage_nodes {
        let before = state.audited_incarnations.get(&id.0).filter(|it| **it != 0);
        if state.lost_chunks + state.unreachable_chunks > 0
            && before.zip(incarnations.get(&id.0)).is_some_and(|(before, now)| before != now)
            && !state.left_out.contains(name)
        {
            state.left_out.push(name.clone());
        }
    }
}

/// Tries until it succeeds. A pass is too long to begin again for one failure, and may not skip
/// anything. If the failure lasts, the health report says that the audit is stuck.
async fn persist<T, F: Future<Output = Result<T, impl Into<Error>>>>(attempt: impl Fn() -> F) -> T {
    let mut rest = RETRY_AFTER / 8;
    loop {
        match attempt().await.map_err(Into::into) {
            Ok(result) => return result,
            Err(error) => tracing::warn!(%error, "the audit cannot go on yet"),
        }
        sleep(rest).await;
        rest = (2 * rest).min(RETRY_AFTER);
    }
}
