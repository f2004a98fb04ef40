//! `keelhaul catalog`: runs a member of a shard, or backs up the whole catalog. A backup reaches the
//! shards directly, as a keeper does.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use keelhaul_admin::recovery::{Plan, Wishes, recover};
use keelhaul_admin::say;
use keelhaul_catalog::{Catalog, Options, transport};
use keelhaul_keeper::Config;
use keelhaul_mux::tls;
use keelhaul_node::{Pem, config};

use super::rotate::replace_token_key;
use super::server;
use crate::remote::output;
use crate::runtime;

#[derive(clap::Args)]
#[group(skip)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    member: Option<server::Args>,
    /// Prepare the data folder of a member of a new shard, and do not start. Use it again only
    /// when `recover` says so
    #[arg(long, conflicts_with = "check")]
    create: bool,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write the catalog to a file, while the cluster serves. It holds no object's bytes
    Backup(BackupArgs),
    /// Fill new, empty shards from a backup, as `keelhaul recover DIR --backup FILE --yes` does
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
        Some(Command::Backup(BackupArgs { file, keeper_config })) => {
            runtime::block_on(Some(1), async {
                let catalog = connect(&config::load(&keeper_config, &[])?)?;
                say!("saved {} objects' records", back_up(&catalog, &file).await?);
                Ok(())
            })
        }
        Some(Command::Restore(args)) => runtime::block_on(Some(1), restore(args)),
        None => server::catalog(&args.member.context("--config is missing")?, args.create),
    }
}

async fn restore(BackupArgs { file, keeper_config }: BackupArgs) -> anyhow::Result<()> {
    let keeper_config =
        keeper_config.canonicalize().with_context(|| keeper_config.display().to_string())?;
    let dir = keeper_config.ancestors().nth(3).filter(|dir| dir.join("cluster-id").exists());
    let advice = "run `keelhaul recover DIR --backup FILE`";
    let dir = dir.with_context(|| {
        format!("a restore rewrites every config, so {advice} where the cluster's folder is")
    })?;
    let agree = &|plan: &Plan| {
        ensure!(!plan.has_catalog, "the shards are not empty; to replace what they have, {advice}");
        output::line(plan)?;
        Ok(())
    };
    recover(
        dir,
        Wishes {
            abandon: Vec::new(),
            backup: Some(file),
            generation: None,
            keeping: Default::default(),
            agree,
            is_asked: false,
            replace_token_key,
        },
    )
    .await
}

/// The file appears whole or not at all, and only its owner can read it.
async fn back_up(catalog: &Catalog, path: &Path) -> anyhow::Result<u64> {
    let is_other = path.symlink_metadata().is_ok_and(|it| !it.is_file());
    ensure!(!is_other, "{} is not a plain file, so a backup cannot take its place", path.display());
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
