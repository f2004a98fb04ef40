//! Recovers the cluster whose keys and configs are in one folder.
//!
//! Until the salvage is in that folder, a recovery that is cut short is simply begun again: retired
//! nodes still show all that they have. From then on its [`Pending`] says how it is to go on.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use keelhaul_catalog::Backup;
use keelhaul_node::{Shutdown, config, files};
use keelhaul_shard::Replica;
use tokio::time::Instant;

use super::pending::{Pending, Stage, salvages_since};
use super::{Keeping, Ledger, Plan, Recovery, Restraints, open};
use crate::deploy;
use crate::local::{self, Cluster};
use crate::note;
use crate::timers::REFRESH;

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
    let mut recovery = Recovery {
        keeper: keeper.node,
        ledger,
        abandon: wishes.abandon.clone(),
        stopped: Default::default(),
        backup: None,
        keeping: wishes.keeping,
        staying: cluster.as_ref().map_or_else(listed, Cluster::staying_members),
        new_replica: Box::new(move || new_replica(&folder, &node)),
        rebuilt: Default::default(),
        report: |line| note!("{line}"),
    };

    let resumed = resume(dir, &mut recovery, cluster.as_ref(), &wishes).await;
    recovery.rebuilt = Default::default();
    let _ = fs::remove_dir_all(dir.join(REPLICAS));
    let (mut pending, retired) = resumed?;
    install(dir, &mut pending, cluster.as_ref(), &wishes)?;
    let (roster, salvage) = (deploy::roster(dir)?.unwrap_or(roster), pending.salvage(dir));
    let file = open(pending.backup.as_ref().unwrap_or(&salvage))?;
    let salvages = recovery.backup.as_ref().map(|it| salvages_since(dir, it.map.origin));
    let salvages = salvages.transpose()?.unwrap_or_default();
    let restraints = Restraints {
        salvages,
        begins_closed: pending.begins_closed,
        leaves_island: pending.leaves_island,
        is_unattended: cluster.is_some(),
    };
    let loaded = tokio::select! {
        loaded = recovery.load(pending.generation, &roster, file, &restraints, retired) => loaded,
        error = until_a_shard_stops(cluster.as_ref()) => Err(error),
    };
    let _ = fs::remove_dir_all(dir.join(REPLICAS));
    loaded?;
    Ledger::edit(dir, |ledger| ledger.confirm_members(&roster))?;
    cluster.iter().try_for_each(Cluster::release_members)?;
    // At once, or a later recovery could be taken for the rest of this one.
    pending.end(dir)?;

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
    pending: &mut Pending,
    cluster: Option<&Cluster>,
    wishes: &Wishes<'_>,
) -> anyhow::Result<()> {
    if pending.done == Stage::Salvaged {
        cluster.into_iter().try_for_each(|it| it.down(false))?;
        if pending.begins_closed {
            deploy::pin_keys_to_their_tokens(dir)?;
        }
        if pending.replaces_token_key {
            (wishes.replace_token_key)(dir)?;
        }
        deploy::set_generation(dir, pending.generation)?;
        cluster.into_iter().try_for_each(Cluster::renew_shards)?;
        pending.save(dir, Stage::Installed)?;
    }
    match cluster {
        Some(cluster) => cluster.start_for_load(),
        None => note!(
            "Install the new configs. On every machine, stop the nodes, copy their folders from {} again, \
             run each catalog member once with --create, and start the nodes.",
            dir.join("nodes").display()
        ),
    }
    if pending.is_in_stores && cluster.is_none() {
        note!(
            "The members have the salvage. Keep them running, with their data, until it is loaded."
        );
    }
    Ok(())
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

/// The recovery that was interrupted, if that is the one which is wished for, and otherwise a new one.
async fn resume(
    dir: &Path,
    recovery: &mut Recovery,
    cluster: Option<&Cluster>,
    wishes: &Wishes<'_>,
) -> anyhow::Result<(Pending, Instant)> {
    let mut earlier = Pending::load(dir)?;
    if let Some(pending) = earlier.take_if(|it| it.done == Stage::Installed) {
        cluster.into_iter().try_for_each(Cluster::create_vanished_shards)?;
        cluster.into_iter().for_each(Cluster::start_for_load);
        if recovery.is_loaded(pending.generation).await? {
            note!("the recovery that was interrupted had done its work, so this is another");
            pending.end(dir)?;
        } else {
            earlier = Some(pending);
        }
    }
    recovery.abandon.extend(earlier.iter().flat_map(|it| it.abandon.clone()));
    let backup = wishes.backup.as_deref().map(std::path::absolute).transpose()?;
    let backup = backup.or(earlier.as_ref().and_then(|it| it.backup.clone()));
    if let Some(path) = &backup {
        let is_stream = path.metadata().is_ok_and(|it| !it.is_file());
        ensure!(
            !is_stream,
            "{} must be a plain file, since it is read several times",
            path.display()
        );
        let backup = Backup::inspect(open(path)?).with_context(|| path.display().to_string())?;
        let of = &backup.map.cluster_id;
        ensure!(*of == recovery.keeper.cluster_id, "the backup is of cluster {of}");
        ensure!(
            backup.homes().is_empty(),
            "{} is no backup: that recovery left its records in the members' stores",
            path.display()
        );
        recovery.backup = Some(backup.closed());
    }
    match earlier {
        Some(pending) if pending.checksum == recovery.backup.as_ref().map(|it| it.checksum) => {
            note!("going on with the recovery that was interrupted");
            Ok((Pending { backup, ..pending }, Instant::now()))
        }
        earlier => {
            ensure!(
                backup.is_some() == wishes.backup.is_some(),
                "a restore was interrupted, and its file has changed since: name one with --backup"
            );
            begin(dir, recovery, cluster, (backup, earlier), wishes).await
        }
    }
}

/// Everything up to the salvage. Also says when the nodes had been retired. It takes the place of an
/// `earlier` recovery that has not loaded its catalog.
async fn begin(
    dir: &Path,
    recovery: &mut Recovery,
    cluster: Option<&Cluster>,
    (backup, earlier): (Option<PathBuf>, Option<Pending>),
    wishes: &Wishes<'_>,
) -> anyhow::Result<(Pending, Instant)> {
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
    let was = |test: fn(&Pending) -> bool| earlier.as_ref().is_some_and(test);
    let begins_closed = plan.begins_closed || was(|it| it.begins_closed);
    let mut pending = Pending {
        generation: retired.next_generation,
        backup,
        checksum: recovery.backup.as_ref().map(|it| it.checksum),
        abandon: recovery.abandon.clone(),
        replaces_token_key: plan.replaces_token_key
            || begins_closed
            || was(|it| it.replaces_token_key),
        begins_closed,
        leaves_island: plan.replaces_token_key || was(|it| it.leaves_island),
        is_in_stores: retired.is_in_stores || was(|it| it.is_in_stores),
        done: Stage::Salvaged,
    };
    if let Some(saved) = earlier.map(|it| it.salvage(dir)).filter(|it| it.exists()) {
        // Nothing has served since, and the members may have been created anew.
        fs::copy(saved, dir.join(DRAFT)).and_then(|_| draft.sync_all()).context(DRAFT)?;
        fs::rename(dir.join(DRAFT), pending.salvage(dir))?;
    } else if retired.is_salvaged {
        draft.sync_all().context(DRAFT)?;
        fs::rename(dir.join(DRAFT), pending.salvage(dir))?;
    } else {
        fs::remove_file(dir.join(DRAFT))?;
    }
    files::sync_folder(dir)?;
    pending.save(dir, Stage::Salvaged)?;
    Ok((pending, retired.at))
}
