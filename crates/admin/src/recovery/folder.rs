//! Recovers the cluster whose keys and configs are in one folder.
//!
//! Until the salvage is in that folder, a recovery that is cut short is simply begun again: retired
//! nodes still show all that they have. From then on [`PENDING`] says how it is to go on.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use keelhaul_catalog::Backup;
use keelhaul_node::{Shutdown, config, files};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::{Ledger, Plan, Recovery};
use crate::deploy;
use crate::local::{self, Cluster};

const PENDING: &str = "recovery.json";
const DRAFT: &str = "salvage.draft";

/// What an operator has asked of [`recover`].
pub struct Wishes<'a> {
    /// See [`Recovery::abandon`].
    pub abandon: Vec<String>,
    /// To load in place of what survives.
    pub backup: Option<PathBuf>,
    /// Fails unless the plan is to be carried out.
    pub agree: &'a dyn Fn(&Plan) -> anyhow::Result<()>,
    /// Gives the folder a new token key, and trusts no other.
    pub replace_token_key: fn(&Path) -> anyhow::Result<()>,
}

#[derive(Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
struct Pending {
    generation: u64,
    /// The backup that the operator has given. Without one, the salvage is loaded.
    backup: Option<PathBuf>,
    replaces_token_key: bool,
    done: Stage,
}

#[derive(Clone, Copy, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
enum Stage {
    Salvaged,
    /// The configs are written, and a local cluster's shards are created.
    Installed,
    Loaded,
}

impl Pending {
    fn salvage(&self, dir: &Path) -> PathBuf {
        dir.join(format!("salvage-{}.backup", self.generation))
    }

    fn tell_what_follows(&self, dir: &Path) {
        let salvage = self.salvage(dir);
        println!("The cluster is in generation {}.", self.generation);
        if salvage.exists() {
            println!("What survived of the one before is in {}.", salvage.display());
        }
        if self.replaces_token_key {
            println!("Give every client a new token. The one in client.toml is new already.");
        }
        println!(
            "Chunks that it does not name stay on the disks until `keelhaul admin resume-collection`."
        );
    }

    fn save(&mut self, dir: &Path, done: Stage) -> anyhow::Result<()> {
        self.done = done;
        Ok(files::write(&dir.join(PENDING), &serde_json::to_string_pretty(self)?)?)
    }
}

/// Takes every step. It restarts a local cluster itself, and waits while an operator restarts any other.
pub async fn recover(dir: &Path, wishes: Wishes<'_>) -> anyhow::Result<()> {
    let roster = deploy::roster(dir)?
        .with_context(|| format!("there is no cluster in {}", dir.display()))?;
    let _turn = local::take_turn(dir)?;
    let keeper = roster.keepers.keys().next().context("the cluster has no keeper")?;
    let keeper: keelhaul_keeper::Config = config::load(&deploy::config_path(dir, keeper), &[])?;
    let (mut ledger, cluster) = (Ledger::load(dir)?, Cluster::if_local(dir)?);
    ledger.add(&roster);
    let mut recovery = Recovery {
        keeper: keeper.node,
        ledger,
        abandon: wishes.abandon.clone(),
        stopped: Default::default(),
        backup: None,
        report: |line| eprintln!("{line}"),
    };

    let backup = wishes.backup.as_deref().map(std::path::absolute).transpose()?;
    let pending =
        dir.join(PENDING).exists().then(|| files::read(&dir.join(PENDING))).transpose()?;
    let pending =
        pending.map(|text| serde_json::from_str::<Pending>(&text)).transpose().context(PENDING)?;
    let (mut pending, retired) = match pending.filter(|it| backup.is_none() || it.backup == backup)
    {
        Some(pending) => {
            eprintln!("going on with the recovery that was interrupted");
            (pending, Instant::now())
        }
        None => begin(dir, &mut recovery, cluster.as_ref(), backup, &wishes).await?,
    };

    if pending.done == Stage::Salvaged {
        cluster.iter().try_for_each(|it| it.down(false))?;
        if pending.replaces_token_key {
            (wishes.replace_token_key)(dir)?;
        }
        deploy::set_generation(dir, pending.generation)?;
        cluster.iter().try_for_each(Cluster::renew_shards)?;
        pending.save(dir, Stage::Installed)?;
    }
    let salvage = pending.salvage(dir);
    if pending.done == Stage::Installed {
        match &cluster {
            Some(cluster) => cluster.start_for_load(),
            None => eprintln!(
                "Install the new configs. On every machine, stop the nodes, copy their folders from {} again, \
             run each catalog member once with --create, and start the nodes.",
                dir.join("nodes").display()
            ),
        }
        let roster = deploy::roster(dir)?.unwrap_or(roster);
        let file = open(pending.backup.as_ref().unwrap_or(&salvage))?;
        recovery.load(pending.generation, &roster, file, retired).await?;
        Ledger::edit(dir, |ledger| ledger.confirm_members(&roster))?;
        pending.save(dir, Stage::Loaded)?;
    }

    let started = match &cluster {
        Some(cluster) if cluster.topology().single_process => cluster.down(false),
        Some(cluster) => cluster.up(&Shutdown::new()),
        None => Ok(()),
    };
    // Also if that has failed, or the next recovery would be taken for the rest of this one.
    fs::remove_file(dir.join(PENDING))?;
    files::sync_folder(dir)?;
    pending.tell_what_follows(dir);
    started.context("the catalog is loaded; run `keelhaul cluster up` once every node can start")
}

/// Everything up to the salvage. Also says when the nodes had been retired.
async fn begin(
    dir: &Path,
    recovery: &mut Recovery,
    cluster: Option<&Cluster>,
    backup: Option<PathBuf>,
    wishes: &Wishes<'_>,
) -> anyhow::Result<(Pending, Instant)> {
    if let Some(path) = &backup {
        let backup = Backup::inspect(open(path)?).with_context(|| path.display().to_string())?;
        let of = &backup.map.cluster_id;
        ensure!(*of == recovery.keeper.cluster_id, "the backup is of cluster {of}");
        recovery.backup = Some(backup.into());
    }
    let is_wanted = |name: &str| recovery.abandon.iter().all(|it| it != name);
    let _salvaging = cluster.map(|cluster| cluster.start_for_salvage(is_wanted));
    recovery.stopped = cluster.map(Cluster::stopped).unwrap_or_default();
    let plan = recovery.plan().await?;
    // Before anything is retired, in case it cannot be made.
    let draft = File::options()
        .write(true)
        .create(true)
        .truncate(true)
        .mode(0o600)
        .open(dir.join(DRAFT))
        .context(DRAFT)?;
    (wishes.agree)(&plan).inspect_err(|_| drop(fs::remove_file(dir.join(DRAFT))))?;

    let mut writer = BufWriter::new(&draft);
    let retired = recovery.retire(&plan, &mut writer).await?;
    let (generation, replaces_token_key) = (retired.next_generation, plan.replaces_token_key);
    let mut pending = Pending { generation, backup, replaces_token_key, done: Stage::Salvaged };
    if retired.is_salvaged {
        writer.flush().and_then(|()| draft.sync_all()).context(DRAFT)?;
        fs::rename(dir.join(DRAFT), pending.salvage(dir))?;
    } else {
        fs::remove_file(dir.join(DRAFT))?;
    }
    files::sync_folder(dir)?;
    pending.save(dir, Stage::Salvaged)?;
    Ok((pending, retired.at))
}

fn open(path: &Path) -> anyhow::Result<BufReader<File>> {
    Ok(BufReader::new(File::open(path).with_context(|| format!("cannot read {}", path.display()))?))
}
