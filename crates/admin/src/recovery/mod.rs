//! `keelhaul recover`: ends a cluster's generation, and begins the next with what survives.
//!
//! [`Recovery`] has the steps that talk to the nodes. [`recover`] takes them in order for a cluster's
//! folder, and rewrites its configs in between. docs/design/rollback.md says why that is safe.

mod earlier;
mod folder;
mod homes;
mod load;
mod plan;
mod rebuild;
mod survey;
mod survivors;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_catalog::{Backup, Progress};
use keelhaul_model::now_ms;
use keelhaul_mux::tls::Dialect;
use keelhaul_mux::{Budget, Dialer};
use keelhaul_node::Pem;
use tokio::time::Instant;

pub use self::earlier::Earlier;
use self::earlier::Record;
pub use self::folder::{Wishes, recover};
pub use self::homes::Keeping;
pub use self::load::Restraints;
pub use self::plan::Plan;
pub use self::rebuild::Rebuilt;
use self::survey::{Errand, Survey};
use self::survivors::{Loss, Source, Survivors};
pub use crate::ledger::Ledger;
use crate::ledger::Post;
use crate::timers::{ANSWER_TIMEOUT, REFRESH};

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
    /// Those of them that are known to have no data.
    pub empty: BTreeSet<String>,
    /// What is to be loaded, if not the salvage.
    pub backup: Option<Backup<()>>,
    /// The generation whose copies are to be salvaged, if not the latest that has any.
    pub generation: Option<u64>,
    /// One more copy of the catalog.
    pub earlier: Option<Earlier>,
    /// Where the salvage's records are to wait.
    pub keeping: Keeping,
    /// The addresses of the members that the next generation is to have. Only those are left any.
    pub staying: BTreeSet<String>,
    /// Makes an empty store, in which a shard can be rebuilt.
    pub new_replica: Box<dyn Fn() -> anyhow::Result<keelhaul_shard::Replica> + Send + Sync>,
    /// It begins empty.
    pub rebuilt: Rebuilt,
    /// Is told of each step, in a line for people.
    pub report: fn(&str),
}

/// A generation that has been ended.
#[derive(Clone, Debug)]
pub struct Retired {
    /// The number of the next.
    pub next_generation: u64,
    /// Of the salvage. Without a backup, there always is one.
    record: Option<Record>,
    /// Whether that has been written just now, and is not an earlier one.
    is_written: bool,
    /// Whether some of its records have stayed in their stores.
    pub is_in_stores: bool,
    /// By when the nodes had been retired.
    pub at: Instant,
}

impl Recovery {
    /// Works out what would be lost, and changes nothing.
    pub async fn plan(&self) -> anyhow::Result<Plan> {
        let mut looks = 1;
        loop {
            let (plan, _) =
                Plan::make(self, &self.survey_and_rebuild(Errand::Look).await?.0).await?;
            // In a shard that runs, such a write is only on its way.
            if plan.losses.get(&0) != Some(&Loss::TailOfSettings) || looks == 3 {
                return Ok(plan);
            }
            looks += 1;
            tokio::time::sleep(REFRESH).await;
        }
    }

    /// Retires every node within reach, and then writes what they have to `salvage`. It fails if that
    /// is less than the `agreed` plan has said.
    pub async fn retire(&self, agreed: &Plan, salvage: impl Write) -> anyhow::Result<Retired> {
        (self.report)("retiring the members and the storage nodes");
        let (survey, at) = self.survey_and_rebuild(Errand::Retire).await?;
        let (plan, survivors) = Plan::make(self, &survey).await?;
        let further = plan.losses.iter().filter(|it| agreed.losses.get(it.0) < Some(it.1));
        let further = further.map(|it| *it.1).max().filter(|_| self.backup.is_none());
        // To retire a cluster that is busy cuts some writes short, and those look like a lost tail.
        let allowed = (!agreed.is_binding).then_some(Loss::TailOfSettings);
        let only_tail = plan.losses.get(&0) == Some(&Loss::TailOfSettings) && !agreed.is_binding;
        ensure!(
            (self.backup.is_some() || agreed.readable.is_subset(&plan.readable))
                && further <= allowed
                && (agreed.begins_closed >= plan.begins_closed || only_tail)
                && agreed.has_catalog >= plan.has_catalog
                && agreed.replaces_token_key >= plan.replaces_token_key
                && agreed.leaves_island >= plan.leaves_island,
            "more may be lost than was shown, so run this again:\n{plan}"
        );
        if further.is_some() {
            (self.report)("the last few writes, which were under way just now, are lost");
        }
        let begun = self.earlier.iter().flat_map(|it| &it.record.begun).copied();
        let known = self.files().map(|it| it.highest).chain(begun).fold(survey.highest(), u64::max);
        let next_generation =
            known.max(now_ms() * 1000) + GENERATION_GAP + u64::from(rand::random::<u32>());
        let mut retired =
            Retired { next_generation, record: None, is_written: false, is_in_stores: false, at };
        let Some(Survivors { source, mut record }) = survivors else { return Ok(retired) };
        match source {
            Source::Nodes(survivors) => {
                let (progress, advice) = (
                    Progress::default(),
                    "cannot salvage; if a member keeps failing, name it with --abandon",
                );
                let homes =
                    self.find_homes(&survey, &survivors, next_generation).await.context(advice)?;
                let written = survivors.write_beside(&homes, salvage, &progress);
                self.showing("salvaged", &progress, written).await.context(advice)?;
                (record.file, retired.is_written) = (next_generation, true);
                retired.is_in_stores = !homes.is_empty();
            }
            Source::Earlier { is_in_stores } => retired.is_in_stores = is_in_stores,
        }
        record.begun.push(next_generation);
        record.abandoned.clone_from(&self.abandon);
        record.replaces_token_key = plan.replaces_token_key;
        Ok(Retired { record: Some(record), ..retired })
    }

    /// The backup and the earlier salvage, as far as there are any.
    fn files(&self) -> impl Iterator<Item = &Backup<()>> {
        self.backup.iter().chain(self.earlier.iter().flat_map(|it| &it.file))
    }

    /// Also says by when the last node had been visited.
    async fn survey_and_rebuild(&self, errand: Errand) -> anyhow::Result<(Survey, Instant)> {
        let mut survey = self.survey(errand).await?;
        loop {
            let at = Instant::now();
            self.rebuild(&mut survey).await?;
            // A rebuilt map may name other nodes, which may have more of the archive.
            if !survey.go_on(&self.dialer()?, errand).await {
                return Ok((survey, at));
            }
            survey.rebuilt.clear();
        }
    }

    async fn survey(&self, errand: Errand) -> anyhow::Result<Survey> {
        let mut ledger = self.ledger.clone();
        ledger.generation = ledger.generation.max(self.keeper.generation);
        self.files().for_each(|file| survey::hear_of_map(&mut ledger, &file.map));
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

fn open(path: &Path) -> anyhow::Result<BufReader<File>> {
    Ok(BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?))
}
