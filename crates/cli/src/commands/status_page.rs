//! `keelhaul status-page`

use std::net::SocketAddr;

use keelhaul_node::process::shutdown_on_signal;

use crate::remote::{Cluster, output};
use keelhaul_admin::watch::{Watcher, page};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Where to serve it, as plain HTTP
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7480")]
    listen: SocketAddr,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(Args { listen, cluster }: Args) -> anyhow::Result<()> {
    let watcher = Watcher::start(cluster.config()?).await?;
    let listener = keelhaul_node::listen(listen)?;
    let key = format!("{:032x}", rand::random::<u128>());
    output::line(format!("http://{}/#{key}", listener.local_addr()?))?;
    shutdown_on_signal()?.run_until_cancelled(page::serve(listener, watcher, &key)).await;
    Ok(())
}
