//! Runs a gateway, and the S3 front that it may have in its process.

use anyhow::Context;
use keelhaul_catalog::Catalog;
use keelhaul_mux::LocalListener;
use keelhaul_node::{Node, Shutdown};
use keelhaul_s3::Server;
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::runtime;

/// A front that listens, and waits for its gateway.
pub(super) struct Front {
    pub(super) endpoint: String,
    local: LocalListener,
    thread: JoinHandle<anyhow::Result<()>>,
}

impl Front {
    /// It has a runtime of its own, so that no native request is ever queued behind HTTP clients' tasks.
    pub(super) async fn start(
        config: keelhaul_s3::Config,
        gateway: Node,
        threads: Option<usize>,
        shutdown: Shutdown,
    ) -> anyhow::Result<Self> {
        let ((local, address), (tell, told)) = (LocalListener::bind(), oneshot::channel());
        let serve = async move {
            let server = Server::bind_in(config, &gateway, address).await?;
            _ = tell.send(server.endpoint());
            server.serve(shutdown).await;
            Ok(())
        };
        let thread = spawn_blocking(move || runtime::block_on(threads, serve));
        match told.await {
            Ok(endpoint) => Ok(Self { endpoint, local, thread }),
            Err(_) => Err(thread.await?.err().context("the S3 front did not start")?),
        }
    }
}

/// The gateway serves on while its front drains, though it no longer says that it is ready.
pub(super) async fn run_gateway(
    config: keelhaul_gateway::Config,
    (node, catalog): (Node, Catalog),
    front: Option<Front>,
    shutdown: Shutdown,
) -> anyhow::Result<()> {
    let Some(Front { endpoint, local, thread }) = front else {
        return Ok(keelhaul_gateway::run(config, node, catalog, shutdown).await?);
    };
    tracing::info!(endpoint, "the gateway serves S3 too");
    let drained = Shutdown::new();
    let serving = keelhaul_gateway::run_with(config, node.clone(), catalog, local, drained.clone());
    let announcing = async {
        shutdown.cancelled().await;
        node.set_ready(false);
        anyhow::Ok(())
    };
    let fronting = async { thread.await?.map(|()| drained.cancel()) };
    tokio::try_join!(async { Ok(serving.await?) }, announcing, fronting).map(drop)
}
