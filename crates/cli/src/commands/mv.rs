//! `keelhaul mv`: copies files and objects, and removes each source once its copy is saved.

use std::path::PathBuf;

use anyhow::ensure;

use super::cp::{self, Mode};
use crate::remote::Location;

#[derive(clap::Args)]
#[command(override_usage = "keelhaul mv [OPTIONS] <SOURCE>... <DEST>")]
pub(crate) struct Args {
    #[command(flatten)]
    job: cp::Job,
}

pub(crate) async fn run(Args { job }: Args) -> anyhow::Result<()> {
    ensure!(!job.places.contains(&Location::Standard), "- cannot be moved, or moved to");
    let folder = |source: &Location| match source {
        Location::Local(path) if job.patterns.is_empty() && path.is_dir() => Some(path.clone()),
        _ => None,
    };
    let folders: Vec<PathBuf> = job.places.iter().rev().skip(1).filter_map(folder).collect();
    job.run(Mode::Move, cp::Extras::default()).await?;
    folders.iter().for_each(|folder| cp::local::remove_empty_folders(folder));
    Ok(())
}
