//! What the shards' leaders say of their proofs: who is stopped, who waits, and what may be lost.

use std::collections::HashSet;

use futures::future::join_all;
use keelhaul_catalog::trouble_of;
use keelhaul_model::ShardId;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::note::{Doubt, Order, Phase, Standing, Witness};

use crate::Keeper;
use crate::archive::Shelves;
use crate::status::{ArchiveReport, Warning, WarningKind};
use crate::survey::Survey;
use crate::timers::{REQUEST_TIMEOUT, ROUND};
use crate::witnesses::listed;

/// Those of the shards whose leaders have answered, and the other shards.
pub(super) struct Standings(Vec<(ShardId, Standing)>, Vec<ShardId>);

impl Standings {
    pub(super) async fn ask(keeper: &Keeper, map: &ClusterMap) -> Self {
        let known = keeper.catalog.standings(2 * ROUND).await;
        let mut silent = Vec::from_iter(map.shards.iter().map(|shard| shard.id));
        silent.retain(|id| known.iter().all(|(other, _)| other != id));
        Self(known, silent)
    }

    pub(super) fn problems(&self) -> impl Iterator<Item = String> {
        self.0.iter().filter_map(|(_, standing)| trouble_of(standing))
    }

    pub(super) fn archive(&self, survey: &Survey) -> ArchiveReport {
        let shelves = Shelves::of(survey);
        let awaited = self.0.iter().filter_map(|(shard, standing)| {
            let lack = shelves.snapshot_of(standing).err()?;
            Some(format!("shard {shard} awaits a snapshot in the archive, since {lack}"))
        });
        ArchiveReport { bytes: shelves.bytes(), awaited: awaited.collect() }
    }

    pub(super) fn silences(&self) -> impl Iterator<Item = String> {
        self.1
            .iter()
            .map(|shard| format!("shard {shard} has yet to say which storage nodes it relies on"))
    }

    /// Has every member dial its shard's witnesses. What the keeper cannot reach either is not their problem.
    pub(super) async fn broken_links(&self, keeper: &Keeper, survey: &Survey) -> Vec<String> {
        let up = survey.map.storage_nodes.iter().filter(|node| survey.status(node.id).is_some());
        let up = HashSet::<_>::from_iter(up.map(|node| &node.address));
        let mut checks = Vec::new();
        for (shard, standing) in &self.0 {
            let mut links_to_try = standing.witnesses.clone();
            links_to_try
                .iter_mut()
                .for_each(|list| list.nodes.retain(|it| up.contains(&it.address)));
            checks.push(async move {
                let order = Order { links_to_try, ..Order::default() };
                match keeper.catalog.order(*shard, order, REQUEST_TIMEOUT).await {
                    Ok(standing) => standing.broken_links,
                    Err(_) => vec![format!("shard {shard} did not try its links to storage nodes")],
                }
            });
        }
        join_all(checks).await.concat()
    }

    pub(super) fn may_rely_on(&self, node: &str) -> bool {
        let may_list = |it: &Standing| it.is_changing || listed(it).any(|it| it.name == node);
        !self.1.is_empty() || self.0.iter().any(|(_, standing)| may_list(standing))
    }

    pub(super) fn any_is_stopped(&self) -> bool {
        self.0.iter().any(|(_, standing)| standing.phase() == Phase::Stopped)
    }

    /// A power cut with one late node can leave a doubt too, so it does not make the cluster unhealthy.
    pub(super) fn warnings(&self) -> impl Iterator<Item = Warning> {
        let doubts = self.0.iter().flat_map(|(id, it)| it.doubts.iter().map(move |it| (id, it)));
        doubts.map(|(shard, Doubt { node, mark, .. })| Warning {
            kind: WarningKind::WritesInDoubt,
            node: Some(node.clone()),
            message: format!(
                "writes of shard {shard} may have been lost: it opened without this node, which has a \
                 note of its last writes before that, up to number {}. They were never confirmed to a \
                 client, unless the shard and another storage node were put on old disks. If they \
                 were not, clear this with `admin resume-collection`",
                mark.unwrap_or_default().write
            ),
        })
    }

    /// A storage node must not be switched off while a shard relies on it, or on its old address.
    pub(super) fn changes(&self, map: &ClusterMap) -> impl Iterator<Item = String> {
        let stays = |witness: &Witness| {
            let mut nodes = map.storage_nodes.iter().filter(|node| !node.draining);
            nodes.any(|it| {
                (&it.name, &it.address, &it.domain)
                    == (&witness.name, &witness.address, &witness.domain)
            })
        };
        let changing =
            self.0.iter().filter(move |(_, it)| it.is_changing || !listed(it).all(stays));
        changing
            .map(|(shard, _)| format!("shard {shard} is to get other witnesses"))
            .chain(self.silences())
    }

    /// Only an operator can have a shard do without telling its old witnesses. That word also gives up
    /// their chunks, so it is asked for only once those have been found elsewhere.
    pub(super) fn obstacles(&self, map: &ClusterMap) -> impl Iterator<Item = String> {
        let has_left = |name: &String| {
            let node = map.storage_nodes.iter().find(|node| node.name == *name);
            node.is_none_or(|it| it.given_up && it.down)
        };
        let is_stuck = move |it: &Standing| {
            let is_given_up = |name: &String| map.keeper.given_up_witnesses.contains(name);
            let gone = it.silent.iter().filter(|name| has_left(name)).count();
            !it.problem.is_empty() && gone >= 2 && !it.silent.iter().any(is_given_up)
        };
        self.0.iter().filter(move |(_, it)| is_stuck(it)).map(move |(shard, standing)| {
            let gone = Vec::from_iter(standing.silent.iter().filter(|it| has_left(it)).cloned());
            format!(
                "shard {shard} takes no write until it has told the storage nodes that kept its notes \
                 of their successors. They have no chunk that is needed. Bring them back, or do without \
                 them with --give-up {}",
                gone.join(",")
            )
        })
    }
}
