//! `keelhaul recover`

use std::path::PathBuf;

use anyhow::ensure;
use keelhaul_admin::recovery::{self, Keeping, Plan, Wishes};

use super::rotate::replace_token_key;
use crate::remote::output;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder, with its keys and its nodes' configs
    dir: PathBuf,
    /// Do not ask
    #[arg(long)]
    yes: bool,
    /// Do without these members, shards (`shard-1`) or storage nodes, and whatever only they have
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    abandon: Vec<String>,
    /// Take every shard back to this file of `catalog backup`, in place of what survives
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,
    /// Salvage the copies of this generation, though there are some of a later one
    #[arg(long, value_name = "N", conflicts_with = "backup")]
    generation: Option<u64>,
    /// Where the records wait to be loaded [default: `stores` if they take 1 GiB or more]
    #[arg(long, value_name = "WHERE", conflicts_with = "backup")]
    salvage: Option<Salvage>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Salvage {
    /// In one file, which is also a backup. Every record passes through this machine
    File,
    /// On the members that have them, which load their shards side by side
    Stores,
}

pub(crate) async fn run(
    Args { dir, yes, abandon, backup, generation, salvage }: Args,
) -> anyhow::Result<()> {
    let keeping = match salvage {
        None => Keeping::BySize,
        Some(Salvage::File) => Keeping::File,
        Some(Salvage::Stores) => Keeping::Stores,
    };
    let agree = &|plan: &Plan| {
        output::line(plan)?;
        let is_agreed = yes || keelhaul_admin::ask("Recover?")? == Some(true);
        ensure!(is_agreed, "nothing has been changed; to go ahead without being asked, add --yes");
        Ok(())
    };
    recovery::recover(
        &dir,
        Wishes { abandon, backup, generation, keeping, agree, is_asked: !yes, replace_token_key },
    )
    .await
}
