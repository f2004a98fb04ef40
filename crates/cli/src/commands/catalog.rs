//! `keelhaul catalog`: runs a member of a shard, or backs up or restores the whole catalog. Backup
//! and restore reach the shards directly, as a keeper does.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use keelhaul_catalog::{Catalog, Options, transport};
use keelhaul_keeper::Config;
use keelhaul_mux::tls;
use keelhaul_node::{Pem, config};

use super::server;
use crate::runtime;

#[derive(clap::Args)]
#[group(skip)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    member: Option<server::Args>,
    /// Prepare the data folder of a member of a new shard, and do not start. Never use it again
    #[arg(long, conflicts_with = "check")]
    create: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the catalog to a file, while the cluster serves. It holds no object's bytes
    Backup(BackupArgs),
    /// Fill new, empty shards from a backup, while no other node runs. See docs/operate/runbooks.md first
    Restore(BackupArgs),
    /// Let a shard that waits for storage nodes' notes open without those whose disks are gone
    Open(super::catalog_open::Args),
}

#[derive(clap::Args)]
struct BackupArgs {
    file: PathBuf,
    /// A keeper's config, for its certificate and its list of shards
    #[arg(long, value_name = "FILE")]
    keeper_config: PathBuf,
}

impl Args {
    /// Whether this runs a member.
    pub(super) fn serves(&self) -> bool {
        !self.create && self.member.as_ref().is_some_and(|member| !member.check)
    }
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    match args.command {
        Some(Command::Open(args)) => runtime::block_on(Some(1), super::catalog_open::run(args)),
        Some(command) => runtime::block_on(Some(1), back_up_or_restore(command)),
        None => server::catalog(&args.member.context("--config is missing")?, args.create),
    }
}

async fn back_up_or_restore(command: Command) -> anyhow::Result<()> {
    let (Command::Backup(BackupArgs { file, keeper_config })
    | Command::Restore(BackupArgs { file, keeper_config })) = &command
    else {
        return Ok(());
    };
    let config: Config = config::load(keeper_config, &[])?;
    let catalog = connect(&config)?;
    if let Command::Backup(_) = command {
        println!("saved {} objects' records", back_up(&catalog, file).await?);
        return Ok(());
    }
    let file = File::open(file).with_context(|| format!("cannot read {}", file.display()))?;
    let (cluster_id, shards) = (&config.node.cluster_id, &config.roster.shards);
    let objects = catalog.restore(BufReader::new(file), cluster_id, shards).await?;
    println!("restored {objects} objects' records, each with a new version");
    println!("Later uploads stay on the disks, unnamed, until `keelhaul admin resume-collection`.");
    Ok(())
}

/// The file appears whole or not at all, and only its owner can read it.
async fn back_up(catalog: &Catalog, path: &Path) -> anyhow::Result<u64> {
    let folder = keelhaul_node::files::folder_of(path);
    let draft = tempfile::NamedTempFile::new_in(folder)?;
    let mut writer = BufWriter::new(draft.as_file());
    let objects = catalog.back_up(&mut writer).await?;
    writer.flush()?;
    drop(writer);
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    keelhaul_node::files::sync_folder(folder)?;
    Ok(objects)
}

fn connect(config: &Config) -> anyhow::Result<Catalog> {
    let endpoints = config.catalog.endpoints.clone();
    ensure!(!endpoints.is_empty(), "catalog.endpoints is empty");
    let tls = Pem::load(&config.node)?.client_tls(tls::Dialect::Node(config.node.generation))?;
    // Long enough for members that have only just been started.
    let options = Options { timeout: Duration::from_secs(60), ..Options::default() };
    Ok(Catalog::new(Arc::new(transport::Remote::new(endpoints, &tls)), options))
}
