//! Reaching the catalog with a keeper's credentials.

use keelhaul_catalog::Catalog;
use keelhaul_lab::Cluster;
use keelhaul_lab::harness::Harness;
use keelhaul_node::{Node, Role};

pub(crate) fn keeper_config(cluster: &Cluster) -> keelhaul_keeper::Config {
    keelhaul_node::config::load(&cluster.dir().join("nodes/keeper-0/config.toml"), &[]).unwrap()
}

/// The catalog, as a keeper with this config sees it.
pub(crate) fn connect(cluster: &Harness, keeper: keelhaul_keeper::Config) -> (Node, Catalog) {
    cluster.runtime.block_on(async {
        let node = keelhaul_node::Config { metrics: None, ..keeper.node };
        let node = Node::start(&node, Role::Keeper).await.unwrap();
        let catalog = Catalog::connect(keeper.catalog.endpoints, &node.client_tls());
        (node, catalog)
    })
}
