//! `keelhaul recover`: ends a cluster's generation, and begins the next with what survives.
//!
//! [`Recovery`] has the steps that talk to the nodes. [`recover`] takes them in order for a cluster's
//! folder, and rewrites its configs in between. docs/design/rollback.md says why that is safe.

mod folder;
mod plan;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek, Write};
use std::sync::Arc;

use anyhow::{Context, ensure};
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_catalog::{Backup, BackupError, Catalog, Error, Options, Progress, transport};
use keelhaul_keeper::Roster;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::{ColumnId, GroupId, now_ms};
use keelhaul_mux::tls::Dialect;
use keelhaul_mux::{Budget, Dialer};
use keelhaul_node::{Pem, Role};
use tokio::time::{Instant, sleep, sleep_until};

pub use self::folder::{Wishes, recover};
pub use self::plan::Plan;
use self::survey::{Errand, Survey};
pub use crate::ledger::Ledger;
use crate::ledger::{Duty, Post};
use crate::timers::{ANSWER_TIMEOUT, PROCESS_TIMEOUT, REFRESH, RETIREMENT};

/// A generation numbers its versions, epochs and ids from its own number on. The next begins at least
/// this far beyond, which is more of any of them than one generation can issue.
const GENERATION_GAP: u64 = 1 << 42;

/// One recovery's view of a cluster.
pub struct Recovery {
    /// A keeper's, for its certificate.
    pub keeper: keelhaul_node::Config,
    /// Which nodes there are, and the last generation that was begun.
    pub ledger: Ledger,
    /// The names, addresses or shards (`shard-1`) that the operator has given up.
    pub abandon: Vec<String>,
    /// The addresses of nodes that are known not to run, and that will never start with an old config.
    pub stopped: BTreeSet<String>,
    /// What is to be loaded, if not the salvage.
    pub backup: Option<Source>,
    /// Is told of each step, in a line for people.
    pub report: fn(&str),
}

/// What matters of a backup before it is loaded.
pub struct Source {
    map: ClusterMap,
    objects: u64,
    highest: u64,
}

impl<R> From<Backup<R>> for Source {
    fn from(Backup { map, objects, highest, .. }: Backup<R>) -> Self {
        Self { map, objects, highest }
    }
}

/// A generation that has been ended.
#[derive(Clone, Copy, Debug)]
pub struct Retired {
    /// The number of the next.
    pub next_generation: u64,
    /// Whether a salvage has been written. Without a backup, it always has.
    pub is_salvaged: bool,
    /// By when the nodes had been retired.
    pub at: Instant,
}

impl Recovery {
    /// Works out what would be lost, and changes nothing.
    pub async fn plan(&self) -> anyhow::Result<Plan> {
        Ok(Plan::make(self, &self.survey(Errand::Look).await?).await?.0)
    }

    /// Retires every node within reach, and then writes what they have to `salvage`. It fails if that
    /// is less than the `agreed` plan has said.
    pub async fn retire(&self, agreed: &Plan, salvage: impl Write) -> anyhow::Result<Retired> {
        (self.report)("retiring the members and the storage nodes");
        let (survey, at) = (self.survey(Errand::Retire).await?, Instant::now());
        let (plan, survivors) = Plan::make(self, &survey).await?;
        let is_agreed =
            |(shard, loss)| agreed.losses.get(shard) >= Some(loss) || *loss == plan::Loss::Tail;
        ensure!(
            (self.backup.is_some()
                || agreed.readable.is_subset(&plan.readable) && plan.losses.iter().all(is_agreed))
                && agreed.replaces_token_key >= plan.replaces_token_key,
            "more may be lost than was shown, so run this again:\n{plan}"
        );
        let mut is_salvaged = false;
        if let Some(survivors) = survivors {
            let progress = Progress::default();
            match self.showing("salvaged", &progress, survivors.write(salvage, &progress)).await {
                Ok(()) => is_salvaged = true,
                Err(error) if self.backup.is_some() => {
                    (self.report)(&format!("the present catalog cannot be salvaged: {error}"))
                }
                Err(error) => {
                    return Err(error).context(
                        "cannot salvage; if a member keeps failing, name it with --abandon",
                    );
                }
            }
        }
        let known = survey.highest().max(self.backup.as_ref().map_or(0, |it| it.highest));
        let next_generation =
            known.max(now_ms() * 1000) + GENERATION_GAP + u64::from(rand::random::<u32>());
        Ok(Retired { next_generation, is_salvaged, at })
    }

    /// Waits until the nodes of `roster` run in `generation`, with new shards, and loads `file` there.
    /// If that has been done, it does nothing.
    ///
    /// A gateway that could not be reached stops by itself once it has missed the retired nodes for
    /// long enough. So nothing is loaded until 20 seconds after `retired`.
    pub async fn load(
        &self,
        generation: u64,
        roster: &Roster,
        mut file: impl Read + Seek,
        retired: Instant,
    ) -> anyhow::Result<()> {
        let tls = Pem::load(&self.keeper)?.client_tls(Dialect::Node(generation))?;
        let shards =
            transport::Remote::new(roster.shards.first().cloned().unwrap_or_default(), &tls);
        let catalog = Catalog::new(
            Arc::new(shards),
            Options { timeout: PROCESS_TIMEOUT / 2, ..Options::default() },
        );
        loop {
            let mut schemes = self.await_nodes(generation, roster).await?;
            file.rewind()?;
            let mut backup = Backup::inspect(&mut file)?;
            schemes.append(&mut backup.schemes);
            keelhaul_keeper::recovered_map(&mut backup.map, roster, &schemes)?;
            if Instant::now() < retired + RETIREMENT {
                (self.report)("waiting until a gateway that is cut off must have stopped");
                sleep_until(retired + RETIREMENT).await;
            }
            let progress = Progress::default();
            let restore = catalog.restore(backup, generation, &progress);
            match self.showing("loaded", &progress, restore).await {
                Err(BackupError::Catalog(why @ (Error::Unavailable(_) | Error::Unknown(_)))) => {
                    (self.report)(&format!("waiting for the new shards: {why}"));
                }
                result => return Ok(result?),
            }
        }
    }

    /// Gives the scheme of each group that the storage nodes have chunks of. The records do not name
    /// them all, since a large object's chunks are listed in other chunks.
    async fn await_nodes(
        &self,
        generation: u64,
        roster: &Roster,
    ) -> anyhow::Result<BTreeMap<GroupId, Scheme>> {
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
            let missing = Vec::from_iter(missing.map(|(_, post)| post));
            // A member that starts must hear from a majority that does not count itself.
            let can_start = |post: &&Post| match post.duty {
                Duty::Member { size, .. } => {
                    missing.iter().filter(|it| it.shard() == post.shard()).count() < size / 2
                }
                Duty::Storage { .. } => true,
            };
            let are_enough = missing.iter().all(can_start) && survey.island(is_missing).is_empty();
            let missing =
                Vec::from_iter(BTreeSet::from_iter(missing.iter().map(|it| &*it.name))).join(", ");
            if are_enough {
                let columns = survey.reached(Role::Storage).flat_map(|it| &it.1.account.columns);
                let scheme = |position: Option<u8>| match position.map(usize::from) {
                    None => Scheme::Copies,
                    Some(at) if at < Scheme::Rs4Plus2.pieces() => Scheme::Rs4Plus2,
                    Some(_) => Scheme::Rs6Plus3,
                };
                // In order, so that a group's highest position decides.
                let columns = BTreeSet::from_iter(columns.map(|id| ColumnId(*id).column()));
                return Ok(columns.iter().map(|it| (it.group, scheme(it.position))).collect());
            } else if missing != shown {
                (self.report)(&format!(
                    "waiting for these to run in the new generation: {missing}"
                ));
                shown = missing;
            }
            sleep(REFRESH / 2).await;
        }
    }

    async fn survey(&self, errand: Errand) -> anyhow::Result<Survey> {
        let mut ledger = self.ledger.clone();
        ledger.generation = ledger.generation.max(self.keeper.generation);
        self.backup.iter().for_each(|backup| survey::hear_of_map(&mut ledger, &backup.map));
        Ok(Survey::take(&self.dialer()?, ledger, errand).await)
    }

    fn dialer(&self) -> anyhow::Result<Dialer> {
        let tls = Pem::load(&self.keeper)?.client_tls(Dialect::Recovery)?;
        let config = keelhaul_mux::Config {
            dead_after: 4 * ANSWER_TIMEOUT,
            handshake_timeout: ANSWER_TIMEOUT,
            ..protocol::transport()
        };
        Ok(Dialer { tls, budget: Budget::new(4 << 30), config })
    }

    fn abandons(&self, address: &str, post: &Post) -> bool {
        self.abandon.iter().any(|name| Self::names(name, address, post))
    }

    fn names(name: &str, address: &str, post: &Post) -> bool {
        name == address
            || name == post.name
            || post.shard().is_some_and(|it| name == format!("shard-{it}"))
    }

    async fn showing<T, E>(
        &self,
        verb: &str,
        progress: &Progress,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut work = std::pin::pin!(work);
        loop {
            let result = tokio::time::timeout(2 * REFRESH, &mut work).await;
            if matches!(result, Ok(Ok(_))) || result.is_err() && progress.objects() > 0 {
                (self.report)(&format!("{verb} {} objects", progress.objects()));
            }
            if let Ok(result) = result {
                return result;
            }
        }
    }
}
