//! `keelhaul gateway`, `keelhaul storage` and `keelhaul keeper`

use std::path::PathBuf;

use keelhaul_node::Shutdown;
use keelhaul_node::config::{self, Override};
use keelhaul_node::process::shutdown_on_signal;
use serde::de::DeserializeOwned;

use crate::runtime;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The node's config file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Override one of its fields, such as `node.memory=2GiB`; may be repeated
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<Override>,
    /// Check the config, and do not start
    #[arg(long)]
    check: bool,
}

pub(crate) fn gateway(args: &Args) -> anyhow::Result<()> {
    run(args, |config: &keelhaul_gateway::Config| &config.node, keelhaul_gateway::run)
}

pub(crate) fn storage(args: &Args) -> anyhow::Result<()> {
    run(args, |config: &keelhaul_storage::Config| &config.node, keelhaul_storage::run)
}

pub(crate) fn keeper(args: &Args) -> anyhow::Result<()> {
    run(args, |config: &keelhaul_keeper::Config| &config.node, keelhaul_keeper::run)
}

fn run<C: DeserializeOwned, E: Into<anyhow::Error>>(
    args: &Args,
    node: fn(&C) -> &keelhaul_node::Config,
    serve: impl AsyncFnOnce(C, Shutdown) -> Result<(), E>,
) -> anyhow::Result<()> {
    let config = config::load(&args.config, &args.set)?;
    if args.check {
        keelhaul_node::Pem::load(node(&config))?.holder()?;
        return Ok(());
    }
    runtime::block_on(node(&config).threads, async {
        serve(config, shutdown_on_signal()?).await.map_err(Into::into)
    })
}
