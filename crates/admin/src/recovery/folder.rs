//! Recovers the cluster whose keys and configs are in one folder.
//!
//! No run goes on with an earlier one. Each surveys the nodes, shows its plan, and begins a generation of its
//! own. What a run that was cut short had salvaged is [one more copy](super::earlier).

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use keelhaul_catalog::Backup;
use keelhaul_node::{Shutdown, config, files};
use keelhaul_shard::Replica;

use super::earlier::{Earlier, Record, salvage_path, salvages_since};
use super::{Keeping, Ledger, Plan, Recovery, Restraints, Retired, open};
use crate::deploy;
use crate::local::{self, Cluster};
use crate::timers::REFRESH;
use crate::{note, say};

const DRAFT: &str = "salvage.draft";
/// The folder in which shards are rebuilt.
const REPLICAS: &str = "replicas.draft";
/// The folder in which those are set aside, if their records do not go into the salvage's file.
const KEPT: &str = "kept";

/// What an operator has asked of [`recover`].
pub struct Wishes<'a> {
    /// See [`Recovery::abandon`].
    pub abandon: Vec<String>,
    /// To load in place of what survives.
    pub backup: Option<PathBuf>,
    /// See [`Recovery::generation`].
    pub generation: Option<u64>,
    /// See [`Recovery::keeping`].
    pub keeping: Keeping,
    /// Fails unless the plan is to be carried out.
    pub agree: &'a dyn Fn(&Plan) -> anyhow::Result<()>,
    /// Whether `agree` asks a person.
    pub is_asked: bool,
    /// Gives the folder a new token key, and trusts no other.
    pub replace_token_key: fn(&Path) -> anyhow::Result<()>,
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
    let _ = fs::remove_dir_all(dir.join(REPLICAS));
    let (folder, node) = (dir.to_owned(), keeper.node.clone());
    let listed = || roster.shards.iter().flatten().cloned().collect();
    let backup = wishes.backup.as_deref().map(|it| inspect(it, &keeper.node)).transpose()?;
    let mut recovery = Recovery {
        keeper: keeper.node,
        ledger,
        abandon: wishes.abandon.clone(),
        stopped: Default::default(),
        empty: Default::default(),
        backup,
        generation: wishes.generation,
        earlier: Earlier::find(dir)?,
        keeping: wishes.keeping,
        staying: cluster.as_ref().map_or_else(listed, Cluster::staying_members),
        new_replica: Box::new(move || new_replica(&folder, &node)),
        rebuilt: Default::default(),
        report: |line| note!("{line}"),
    };

    let salvaged = salvage(dir, &mut recovery, cluster.as_ref(), &wishes).await;
    recovery.rebuilt = Default::default();
    let _ = fs::remove_dir_all(dir.join(REPLICAS));
    let (plan, retired) = salvaged?;
    install(dir, &plan, &retired, cluster.as_ref(), &wishes)?;
    let (roster, generation) = (deploy::roster(dir)?.unwrap_or(roster), retired.next_generation);
    let salvage = retired.record.as_ref().map(|it| it.path(dir));
    let file =
        open(wishes.backup.as_ref().or(salvage.as_ref()).context("there is nothing to load")?)?;
    let salvages = recovery.backup.as_ref().map(|it| salvages_since(dir, it.map.origin));
    let salvages = salvages.transpose()?.unwrap_or_default();
    let restraints = Restraints {
        salvages,
        begins_closed: plan.begins_closed,
        leaves_island: plan.leaves_island,
        is_unattended: cluster.is_some(),
    };
    let holders = cluster.as_ref().filter(|_| retired.is_in_stores && !retired.is_written);
    let holders = holders.map(Cluster::start_former_members);
    let loaded = tokio::select! {
        loaded = recovery.load(generation, &roster, file, &restraints, retired.at) => loaded,
        error = until_a_shard_stops(cluster.as_ref()) => Err(error),
    };
    let _ = fs::remove_dir_all(dir.join(REPLICAS));
    drop(holders);
    loaded?;
    Ledger::edit(dir, |ledger| ledger.confirm_members(&roster))?;
    cluster.iter().try_for_each(Cluster::release_members)?;
    Record::store(dir, None)?;
    conclude(dir, &plan, &retired);

    let started = match &cluster {
        Some(cluster) if cluster.topology().single_process => cluster.down(false),
        Some(cluster) => cluster.up(&Shutdown::new()),
        None => Ok(()),
    };
    started.context("the catalog is loaded; run `keelhaul cluster up` once every node can start")
}

/// Writes the new generation's configs, and starts its nodes or tells the operator to.
fn install(
    dir: &Path,
    plan: &Plan,
    retired: &Retired,
    cluster: Option<&Cluster>,
    wishes: &Wishes<'_>,
) -> anyhow::Result<()> {
    cluster.into_iter().try_for_each(|it| it.down(false))?;
    if plan.begins_closed {
        deploy::pin_keys_to_their_tokens(dir)?;
    }
    if plan.replaces_token_key || plan.begins_closed {
        (wishes.replace_token_key)(dir)?;
    }
    note!("writing the configs of generation {}", retired.next_generation);
    deploy::set_generation(dir, retired.next_generation)?;
    cluster.into_iter().try_for_each(Cluster::renew_shards)?;
    match cluster {
        Some(cluster) => cluster.start_for_load(),
        None => note!(
            "Install the new configs. On every machine, stop the nodes, copy their folders from {} again, \
             run each catalog member once with --create, and start the nodes.",
            dir.join("nodes").display()
        ),
    }
    if retired.is_in_stores && cluster.is_none() {
        note!(
            "The members have the salvage. Keep them running, with their data, until it is loaded."
        );
    }
    Ok(())
}

/// Tells the operator what follows.
fn conclude(dir: &Path, plan: &Plan, retired: &Retired) {
    say!("The cluster is in generation {}.", retired.next_generation);
    if retired.is_in_stores {
        say!(
            "What survived of the one before is in the folders named `kept`, of the members and of {}.",
            dir.display()
        );
    } else if let Some(record) = &retired.record {
        say!("What survived of the one before is in {}.", record.path(dir).display());
    }
    if plan.begins_closed {
        say!(
            "Every bucket is private. Repeat the latest locks, and revocations of subjects and URLs."
        );
    }
    if plan.replaces_token_key || plan.begins_closed {
        say!("Give every client a new token. The one in client.toml is new already.");
    }
    say!("No space is freed until `keelhaul admin resume-collection`.");
}

/// Nobody else would start a local cluster's members again.
async fn until_a_shard_stops(cluster: Option<&Cluster>) -> anyhow::Error {
    loop {
        if let Some(names) = cluster.and_then(Cluster::stopped_majority) {
            return anyhow!(
                "the catalog cannot be loaded, since these have stopped: {names}. Their logs say why. \
                 Run this again when that is put right"
            );
        }
        tokio::time::sleep(REFRESH).await;
    }
}

fn new_replica(dir: &Path, node: &keelhaul_node::Config) -> anyhow::Result<Replica> {
    let path = dir.join(REPLICAS).join(format!("{:016x}", rand::random::<u64>()));
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&path);
    made.with_context(|| format!("cannot make {}", path.display()))?;
    Ok(Replica::at(&path, &dir.join(KEPT), node.clone())?)
}

fn inspect(path: &Path, keeper: &keelhaul_node::Config) -> anyhow::Result<Backup<()>> {
    let is_stream = path.metadata().is_ok_and(|it| !it.is_file());
    ensure!(!is_stream, "{} must be a plain file, since it is read several times", path.display());
    let backup = Backup::inspect(open(path)?).with_context(|| path.display().to_string())?;
    let of = &backup.map.cluster_id;
    ensure!(*of == keeper.cluster_id, "the backup is of cluster {of}");
    ensure!(
        backup.homes().is_empty(),
        "{} is no backup: that recovery left its records in the members' stores",
        path.display()
    );
    Ok(backup.closed())
}

/// Everything up to the salvage, and its record. Also gives the plan that has been agreed to.
async fn salvage(
    dir: &Path,
    recovery: &mut Recovery,
    cluster: Option<&Cluster>,
    wishes: &Wishes<'_>,
) -> anyhow::Result<(Plan, Retired)> {
    if wishes.is_asked && cluster.is_some_and(Cluster::may_be_upgraded_by_a_start) {
        let why = "an earlier version has last run this cluster. To show a plan, its nodes must be \
                   started, and that version may refuse their folders afterwards";
        let is_agreed = crate::ask(&format!("warning: {why}. Go on?"))? == Some(true);
        ensure!(
            is_agreed,
            "nothing has been changed: {why}. To go ahead without being asked, add --yes"
        );
    }
    let is_wanted = |name: &str| recovery.abandon.iter().all(|it| it != name);
    recovery.empty = cluster.map(Cluster::empty_member).unwrap_or_default();
    let _salvaging = cluster.map(|cluster| cluster.start_for_salvage(is_wanted));
    recovery.stopped = cluster.map(Cluster::stopped).unwrap_or_default();
    let mut plan = recovery.plan().await?;
    plan.is_binding = wishes.is_asked;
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
    writer.flush().context(DRAFT)?;
    if retired.is_written {
        draft.sync_all().context(DRAFT)?;
        fs::rename(dir.join(DRAFT), salvage_path(dir, retired.next_generation))?;
    } else {
        fs::remove_file(dir.join(DRAFT))?;
    }
    files::sync_folder(dir)?;
    Record::store(dir, retired.record.as_ref())?;
    Ok((plan, retired))
}
