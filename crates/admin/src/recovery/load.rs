//! Fills the shards of a new generation.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use keelhaul_catalog::transport::recovery::Account;
use keelhaul_catalog::{Backup, BackupError, Catalog, Error, Options, Progress, transport};
use keelhaul_keeper::Roster;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::{ClusterMap, StorageNode};
use keelhaul_model::{ColumnId, GroupId};
use keelhaul_mux::tls::Dialect;
use keelhaul_node::{Pem, Role};
use tokio::time::{Instant, sleep, sleep_until};

use super::survey::{Survey, hear_of_map};
use super::{Recovery, open};
use crate::ledger::{Duty, Ledger, Post};
use crate::timers::{ANSWER_TIMEOUT, ISLANDS_RETIREMENT, PROCESS_TIMEOUT, REFRESH, RETIREMENT};

/// A load is given up after so many attempts in a row that get no further than an earlier one.
const FRUITLESS_ATTEMPTS: u32 = 4;

/// What to do about a load that has been given up.
const ADVICE: &str = "Once every node can start, run this again";

/// What keeps a load from giving back access that has been withdrawn.
#[derive(Default)]
pub struct Restraints {
    /// Of each catalog that there has been since the backup, oldest first.
    pub(super) salvages: Vec<PathBuf>,
    /// No bucket is to be public.
    pub(super) begins_closed: bool,
    /// Abandoned members may still serve.
    pub leaves_island: bool,
    /// No operator is expected to start the nodes.
    pub(super) is_unattended: bool,
}

impl Recovery {
    /// Waits until the nodes of `roster` run in `generation`, with new shards, and loads `file` there.
    ///
    /// A gateway that could not be reached stops by itself once it has missed the retired nodes for
    /// long enough. So nothing is loaded until 20 seconds after `retired`, or beside an island, 100.
    pub async fn load(
        &self,
        generation: u64,
        roster: &Roster,
        mut file: impl Read + Seek,
        restraints: &Restraints,
        retired: Instant,
    ) -> anyhow::Result<()> {
        let tls = Pem::load(&self.keeper)?.client_tls(Dialect::Node(generation))?;
        let shards =
            transport::Remote::new(roster.shards.first().cloned().unwrap_or_default(), &tls);
        let catalog = Catalog::new(
            Arc::new(shards),
            Options { timeout: PROCESS_TIMEOUT / 2, ..Options::default() },
        );
        let wait = if restraints.leaves_island { ISLANDS_RETIREMENT } else { RETIREMENT };
        // An operator may take any time to start the nodes, but one that has run and is gone may never return.
        let mut patience = restraints.is_unattended.then_some(PROCESS_TIMEOUT);
        let (mut furthest, mut fruitless) = (0, 0);
        loop {
            file.rewind()?;
            let (mut backup, mut known) = (Backup::inspect(&mut file)?, self.ledger.clone());
            let mut later = Vec::new();
            for path in &restraints.salvages {
                let salvage =
                    backup.heed(open(path)?).with_context(|| path.display().to_string())?;
                hear_of_map(&mut known, &salvage.map);
                let groups = salvage.map.groups.iter().map(|it| it.scheme());
                later = groups.chain(later.into_iter().skip(salvage.map.groups.len())).collect();
            }
            if restraints.begins_closed {
                backup.make_private();
            }
            known.add(roster);
            let draining = self.draining(known.clone(), roster);
            let give_up = patience.replace(2 * PROCESS_TIMEOUT).map(|it| Instant::now() + it);
            let (mut schemes, absent) =
                self.await_nodes(generation, roster, &draining, give_up).await?;
            self.take_successors(&mut backup, known, &restraints.salvages).await?;
            schemes.append(&mut backup.schemes);
            enter(&mut backup.map, draining);
            keelhaul_keeper::recovered_map(&mut backup.map, roster, &schemes, &later)?;
            // Or a shard would take them as witnesses, and wait for them at its next start.
            backup
                .map
                .storage_nodes
                .iter_mut()
                .for_each(|it| it.down = absent.contains(&it.address));
            if Instant::now() < retired + wait {
                (self.report)("waiting until a gateway that is cut off must have stopped");
                sleep_until(retired + wait).await;
            }
            self.reach_homes(&mut backup).await?;
            let (progress, began) = (Progress::default(), Instant::now());
            let restore = catalog.restore(backup, generation, &progress);
            let why = match self.showing("loaded", &progress, restore).await {
                Err(BackupError::Catalog(why @ (Error::Unavailable(_) | Error::Unknown(_)))) => {
                    why.to_string()
                }
                Err(BackupError::Member(why)) => why,
                result => return Ok(result?),
            };
            fruitless = if progress.objects() > furthest { 0 } else { fruitless + 1 };
            furthest = progress.objects().max(furthest);
            ensure!(
                fruitless < FRUITLESS_ATTEMPTS,
                "the new shards cannot be loaded: {why}. {ADVICE}"
            );
            (self.report)(&format!("waiting for the new shards: {why}"));
            // A member that restarts gets time to do so.
            sleep_until(began + ANSWER_TIMEOUT).await;
        }
    }

    /// Each chunk is on several nodes, so it does without those that do not answer.
    async fn take_successors(
        &self,
        backup: &mut Backup<impl Read + Seek>,
        mut known: Ledger,
        salvages: &[PathBuf],
    ) -> anyhow::Result<()> {
        known.posts.retain(|at, post| post.role() == Role::Storage && !self.abandons(at, post));
        let survey = Survey::roll_call(&self.dialer()?, known).await;
        let nodes = Vec::from_iter(survey.answers.into_values().flatten());
        let salvages = salvages.iter().map(|path| open(path)).collect::<Result<_, _>>()?;
        let replaced = backup.take_successors(&nodes, salvages).await.context(
            "cannot look for later versions; if a storage node keeps failing, name it with --abandon",
        )?;
        if replaced > 0 {
            (self.report)(&format!(
                "{replaced} objects get a later version, since the bytes of theirs have been collected"
            ));
        }
        Ok(())
    }

    /// Gives the scheme of each group that the storage nodes have chunks of. The records do not name
    /// them all, since a large object's chunks are listed in other chunks.
    ///
    /// Also gives the addresses of the abandoned storage nodes that it has done without.
    async fn await_nodes(
        &self,
        generation: u64,
        roster: &Roster,
        draining: &BTreeMap<String, Post>,
        give_up: Option<Instant>,
    ) -> anyhow::Result<(BTreeMap<GroupId, Scheme>, BTreeSet<String>)> {
        let (dialer, mut ledger, mut shown) = (self.dialer()?, Ledger::default(), String::new());
        ledger.add(roster);
        loop {
            let survey = Survey::roll_call(&dialer, ledger.clone()).await;
            let is_missing = |address: &str, _: &Post| {
                !survey.answers[address]
                    .as_ref()
                    .is_ok_and(|it| it.account.tenure.generation == generation)
            };
            let missing = ledger.posts.iter().filter(|(address, post)| is_missing(address, post));
            let absent = missing.clone().filter(|it| it.1.role() == Role::Storage);
            let absent = absent.filter(|(address, post)| self.abandons(address, post));
            let absent = BTreeSet::from_iter(absent.map(|it| it.0.clone()));
            let missing = Vec::from_iter(missing.map(|(_, post)| post));
            // A member that starts must hear from a majority that does not count itself.
            let can_start = |post: &&Post| match post.duty {
                Duty::Member { size, .. } => {
                    missing.iter().filter(|it| it.shard() == post.shard()).count() < size / 2
                }
                Duty::Storage { .. } => true,
            };
            let is_awaited = |at: &str, post: &Post| is_missing(at, post) && !absent.contains(at);
            let present = survey.island(|address, post| !is_missing(address, post));
            let are_enough = missing.iter().all(can_start)
                && survey.island(is_awaited).is_empty()
                && present.iter().any(|it| it.1.role() == Role::Storage);
            let missing =
                Vec::from_iter(BTreeSet::from_iter(missing.iter().map(|it| &*it.name))).join(", ");
            if are_enough {
                let mut others = Ledger::default();
                others.posts.clone_from(draining);
                let others = Survey::roll_call(&dialer, others).await;
                let nodes = survey.reached(Role::Storage).chain(others.reached(Role::Storage));
                let mut schemes = BTreeMap::new();
                for Account { name, columns, schemes: named, .. } in nodes.map(|it| &it.1.account) {
                    for (column, scheme) in columns.iter().zip(named) {
                        let scheme = Scheme::try_from(*scheme).with_context(|| {
                            format!("{name} has chunks of a later version of Keelhaul")
                        })?;
                        schemes.insert(ColumnId(*column).group(), scheme);
                    }
                }
                return Ok((schemes, absent));
            } else if missing != shown {
                (self.report)(&format!(
                    "waiting for these to run in the new generation: {missing}"
                ));
                shown = missing;
            }
            ensure!(
                give_up.is_none_or(|it| Instant::now() < it),
                "these do not run in the new generation: {shown}. Their logs say why. {ADVICE}"
            );
            sleep(REFRESH / 2).await;
        }
    }

    /// The storage nodes that have left `roster`, and may still have chunks.
    fn draining(&self, known: Ledger, roster: &Roster) -> BTreeMap<String, Post> {
        let mut posts = known.posts;
        posts.retain(|address, post| {
            post.role() == Role::Storage
                && !roster.storage.contains_key(&post.name)
                && !self.abandons(address, post)
        });
        posts
    }
}

/// A map from before they were added lacks them. The roster then has them drained.
fn enter(map: &mut ClusterMap, draining: BTreeMap<String, Post>) {
    for (address, Post { name, duty, .. }) in draining {
        if let Duty::Storage { domain } = duty
            && map.storage_nodes.iter().all(|node| node.name != name)
        {
            let mut id =
                map.storage_nodes.iter().map(|it| it.id).fold(map.last_storage_id, Ord::max);
            id.0 += 1;
            map.storage_nodes.push(StorageNode {
                id,
                name,
                address,
                domain,
                ..StorageNode::default()
            });
        }
    }
}
