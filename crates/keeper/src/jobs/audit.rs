//! Finds chunks of which no copy is left.
//!
//! Comparing nodes cannot: they agree perfectly about a chunk that none of them has. Only the
//! catalog knows that it should exist, and reading all of that is slow. But every saved chunk is on
//! two disks at least, so it is needed only when two have been replaced with no repair in between.
//! The map therefore records each node's disk as of the last time that nothing could be missing.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use keelhaul_model::chunk::{Chunk, Owner};
use keelhaul_model::cluster::StorageNode;

use super::marks::Marks;
use super::watch::Observations;
use super::{Job, Scan, rest_after_scan};
use crate::reclaim::PARALLEL_PROOFS;
use crate::survey::{Sighting, agree, ids};
use crate::walk::{Copies, Detail, Key, Walk};
use crate::{Error, Keeper, now_ms};

/// Objects that are dated this long after an audit began are taken to be newer than the loss.
const CLOCK_SLACK_MS: u64 = 60_000;

/// A filter's mistake would hide a loss, so it gets more room than the sweep's.
const ROOM_FACTOR: u64 = 8;

/// The least rest while chunks are known to be lost. Their objects may be deleted or written again.
const RECHECK: Duration = Duration::from_secs(5);

pub(super) struct Audit {
    pub(super) observations: Observations,
}

impl Job for Audit {
    const NAME: &str = "audit";

    async fn pass(&mut self, keeper: &Arc<Keeper>) -> Result<Duration, Error> {
        let survey = &self.observations.next().await.survey;
        let disk =
            |node: &StorageNode| survey.status(node.id).map_or(node.disk_id, |it| it.disk_id);
        keeper.metrics.lost_chunks.set(survey.map.lost_chunks as i64);
        let (nodes, mut lost) = (&survey.map.storage_nodes, survey.map.lost_chunks);
        // A restored catalog names chunks that have been collected since its backup.
        let is_restored = survey.map.restored.is_some_and(|restored| !restored.audited);
        if lost == 0 && !is_restored && nodes.iter().all(|node| disk(node) == node.disk_id) {
            return Ok(Duration::ZERO);
        }

        let sightings = survey.sightings();
        let chunks = sightings.iter().map(Sighting::chunks).sum();
        let audited = (lost > 0 || is_restored || survey.may_have_lost_chunks())
            && sightings.iter().all(Sighting::is_complete);
        if audited {
            lost = count_lost(keeper, &sightings, chunks).await?;
        }
        // A silent node may be the second to have lost its disk.
        let repaired = survey.statuses.values().all(Result::is_ok)
            && sightings.iter().all(|sighting| agree(&sighting.members));
        let record = keeper.edit_map(|map| {
            if audited {
                map.lost_chunks = lost;
                map.restored.iter_mut().for_each(|restored| restored.audited = true);
            }
            for node in
                map.storage_nodes.iter_mut().filter(|it| audited || repaired || it.disk_id == 0)
            {
                node.disk_id = disk(node);
            }
            Ok(())
        });
        record.await?;
        Ok(if audited && lost > 0 { rest_after_scan(chunks).max(RECHECK) } else { Duration::ZERO })
    }
}

async fn count_lost(keeper: &Keeper, sightings: &[Sighting], chunks: u64) -> Result<u64, Error> {
    let newer_from_ms = now_ms() + CLOCK_SLACK_MS;
    let mut held = Marks::new(chunks * ROOM_FACTOR, keeper.node.budget().usage().limit / 2);
    for sighting in sightings {
        let holders = ids(sighting.holders());
        let mut walk = Walk::new(&keeper.fleet, sighting.number, &holders, 0);
        while let Some(stretch) = walk.next().await? {
            stretch.iter().for_each(|copies| held.insert(copies.key));
        }
    }

    let (catalog, mut scan, mut lost) = (&keeper.catalog, Scan::start(), 0);
    while let Some(page) =
        scan.next(|at| async move { catalog.scanner().objects(&at).await }).await?
    {
        let mut checks = Vec::new();
        for (owner, object) in page.iter().filter(|(_, it)| it.info.modified_ms < newer_from_ms) {
            let chunks = keeper.fleet.known_chunks(&object.layout).await.into_iter();
            let unseen = chunks.filter(|chunk| !held.may_contain(Key::of(chunk)));
            checks.extend(unseen.map(|chunk| is_lost(keeper, owner, chunk)));
        }
        let verdicts = futures::stream::iter(checks).buffer_unordered(PARALLEL_PROOFS);
        lost = verdicts.try_fold(lost, async |sum, is_lost| Ok(sum + u64::from(is_lost))).await?;
    }
    Ok(lost)
}

/// Rules out a chunk that was written after the nodes were listed, and then one that was collected
/// after the catalog was.
async fn is_lost(keeper: &Keeper, owner: &Owner, chunk: Chunk) -> Result<bool, Error> {
    let (key, map) = (Key::of(&chunk), keeper.map());
    let group = map.groups.get(chunk.group as usize);
    let nodes = group.map_or_else(Vec::new, |group| [&group.members[..], &group.leavers].concat());
    let walk = Walk::new(&keeper.fleet, chunk.group, &nodes, 0);
    if !walk.revisit(&[Copies { key, held: Vec::new() }], Detail::Brief).await?.is_empty() {
        return Ok(false);
    }
    for layout in keeper.catalog.collector().references(owner, &[key.upload()]).await? {
        if keeper.fleet.known_chunks(&layout).await.contains(&chunk) {
            tracing::error!(owner.bucket_id, owner.name, "no copy is left of part of an object");
            return Ok(true);
        }
    }
    Ok(false)
}
