//! `keelhaul catalog open`: ends a shard's wait for storage nodes whose disks are gone.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{bail, ensure};
use keelhaul_admin::say;
use keelhaul_catalog::transport::{AttemptContext, Proof, Remote, ShardSet};
use keelhaul_model::cluster::Shard;
use keelhaul_model::note::{Order, Phase};
use keelhaul_mux::tls;
use keelhaul_node::{Pem, config};
use tokio::time::{Instant, sleep};

/// Long enough for members that have only just been started.
const PATIENCE: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
#[group(skip)]
pub(super) struct Args {
    /// The config of any member of the shard
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The storage nodes whose disks are gone for good. A loss of writes that only they knew of will go unnoticed
    #[arg(long, value_name = "NODE,...", value_delimiter = ',', required = true)]
    without: Vec<String>,
}

pub(super) async fn run(Args { config, without }: Args) -> anyhow::Result<()> {
    let config: keelhaul_shard::Config = config::load(&config, &[])?;
    let tls = Pem::load(&config.node)?.client_tls(tls::Dialect::Node(config.node.generation))?;
    let (id, endpoints) = (config.shard, config.members.into_iter().map(|it| it.address).collect());
    let shard = Remote::new(Vec::new(), &tls).shard(&Shard { id, endpoints, ..Shard::default() });
    let deadline = Instant::now() + PATIENCE;
    let attempt = AttemptContext::own(deadline, Proof::None);
    // The first order only asks, so that a mistyped name changes nothing.
    let mut order = Order::default();
    loop {
        let problem = match shard.order(order.clone(), attempt).await {
            Ok(standing) => {
                let listed = standing.witnesses.iter().flat_map(|it| &it.nodes).map(|it| &it.name);
                let known = Vec::from_iter(listed.chain(&standing.silent));
                match standing.phase() {
                    Phase::Open => break,
                    Phase::Stopped => bail!("{}; see `keelhaul recover`", standing.problem),
                    Phase::Opening => {}
                }
                if let Some(name) = without.iter().find(|name| !known.contains(name)) {
                    bail!("{name} is no storage node that shard {id} knows of");
                }
                order.without.clone_from(&without);
                standing.problem
            }
            Err(fault) => fault.to_string(),
        };
        sleep(Duration::from_millis(100)).await;
        ensure!(Instant::now() < deadline, problem);
    }
    say!("shard {id} is open");
    Ok(())
}
