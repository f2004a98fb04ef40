//! `keelhaul profile`: gives clusters names.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use keelhaul_client::Config;
use keelhaul_node::files;

use crate::remote::output;

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Keep a copy of a client.toml and its CA under a name, for --profile
    Add {
        /// The profile called `default` is used when no cluster is named
        name: String,
        /// The cluster's client.toml
        file: PathBuf,
        /// Replace a profile of that name
        #[arg(short, long)]
        force: bool,
    },
    /// List the profiles, and their gateways
    Ls,
    /// Forget a profile
    Rm {
        /// As it was added
        name: String,
    },
}

pub(crate) fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Add { name, file, force } => add(&name, &file, force),
        Command::Ls => list(),
        Command::Rm { name } => {
            let path = Config::profile_path(&name)?;
            fs::remove_file(&path).with_context(|| path.display().to_string())?;
            // A profile that was written by hand may have none.
            _ = fs::remove_file(path.with_extension(CA_EXTENSION));
            Ok(())
        }
    }
}

const CA_EXTENSION: &str = "ca.pem";

fn add(name: &str, file: &Path, force: bool) -> anyhow::Result<()> {
    let path = Config::profile_path(name)?;
    ensure!(force || !path.exists(), "the profile {name} exists; --force replaces it");
    let Config { ca, token_file, .. } = Config::load(file)?;
    let ca = files::read(&ca)?;
    let mut settings: toml::Table = fs::read_to_string(file)?.parse()?;
    settings.insert("ca".to_owned(), format!("{name}.{CA_EXTENSION}").into());
    if let Some(token_file) = token_file {
        let token_file = std::path::absolute(token_file)?.display().to_string();
        settings.insert("token_file".to_owned(), token_file.into());
    }

    files::write(&path.with_extension(CA_EXTENSION), &ca)?;
    // It may hold a token.
    Ok(files::write_private(&path, &settings.to_string())?)
}

fn list() -> anyhow::Result<()> {
    let mut paths = match fs::read_dir(Config::profiles_dir()?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?,
    };
    paths.sort();
    for path in paths.iter().filter(|path| path.extension().is_some_and(|it| it == "toml")) {
        let about = Config::load(path).map_or_else(|e| e.to_string(), |it| it.gateways.join(" "));
        output::line(format!("{}\t{about}", path.file_stem().unwrap_or_default().display()))?;
    }
    Ok(())
}
