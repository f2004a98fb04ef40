//! A gateway, with a real catalog and storage node behind it, in the fuzzer's own process.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::Duration;

use keelhaul_catalog::Catalog;
use keelhaul_client::{Client, Config, PutOptions};
use keelhaul_model::cluster::{ClusterMap, Group, StorageNode, Topology};
use keelhaul_model::note::{Order, Witness, WitnessList};
use keelhaul_model::{Epoch, NodeId, ShardId};
use keelhaul_node::pki::Authority;
use keelhaul_node::token::{Claims, Signer};
use keelhaul_node::{Node, Role, Shutdown};

/// Short, so that a fuzzer soon finds it: the name of the bucket, and of its first object.
pub(crate) const NAME: &str = "a";

/// Gives an admin's settings for it. Fuzzers that run side by side each need their own `TMPDIR`.
pub(crate) async fn start() -> Config {
    let dir: PathBuf = std::env::temp_dir().join("keelhaul-fuzz");
    let _ = std::fs::remove_dir_all(&dir);
    let (authority, signer) = (Authority::generate("c").unwrap(), Signer::generate().unwrap());
    let [storage, gateway, member, keeper] =
        [Role::Storage, Role::Gateway, Role::Catalog, Role::Keeper]
            .map(|role| authority.provision(&dir, role, role.as_str(), free_address()).unwrap());
    let (name, address) = (storage.name.clone(), storage.listen.to_string());
    let map = ClusterMap::from(Topology {
        cluster_id: "c".into(),
        storage_nodes: [StorageNode { name, address, ..StorageNode::default() }].into(),
        groups: [Group { epoch: Epoch(1), members: vec![NodeId(0)], ..Group::default() }].into(),
        write_quorum: 1,
        ..Topology::default()
    });
    let endpoints = vec![member.listen.to_string()];
    let member = keelhaul_shard::Config::alone(member, dir.join("catalog"));
    keelhaul_shard::create(&member).unwrap();
    tokio::spawn(keelhaul_shard::run(member, None, Shutdown::new()));
    let keeper = Node::start(&keeper, Role::Keeper).await.unwrap();
    let mut storage = keelhaul_storage::Config::new(storage, dir.join("data"));
    storage.catalog.endpoints = endpoints.clone();
    tokio::spawn(keelhaul_storage::run(storage, Shutdown::new()));
    found(&Catalog::connect(endpoints.clone(), &keeper.client_tls()), map).await;
    std::fs::write(dir.join("token.pub"), signer.public_pem()).unwrap();

    let address = gateway.listen.to_string();
    let node = Node::start(&gateway, Role::Gateway).await.unwrap();
    let catalog = Catalog::connect(endpoints, &node.client_tls());
    let gateway = keelhaul_gateway::Config::new(gateway, vec![dir.join("token.pub").into()]);
    tokio::spawn(keelhaul_gateway::run(gateway, node, catalog, Shutdown::new()));

    // A tenant whose name cannot be guessed, or the fuzzer would revoke its own token.
    let mut claims = Claims::unrestricted("", "s", Duration::MAX);
    claims.tenant = claims.id.clone();
    let config = Config::new(vec![address], dir.join("ca.pem"), signer.sign(&claims).unwrap());
    let client = Client::new(config.clone()).unwrap();
    client.create_bucket(NAME).await.unwrap();
    client.put(NAME, NAME, bytes::Bytes::from("some bytes"), PutOptions::default()).await.unwrap();
    config
}

/// As a keeper does, it gives the shard its witness, and then its first map.
async fn found(catalog: &Catalog, map: ClusterMap) {
    let StorageNode { name, domain, address, .. } = map.storage_nodes[0].clone();
    let witnesses = Some(WitnessList {
        nodes: vec![Witness { name, domain, address, ..Witness::default() }],
        epoch: 1,
    });
    let order = Order { witnesses, ..Order::default() };
    let patience = Duration::from_secs(30);
    while catalog.order(ShardId(0), order.clone(), patience).await.unwrap().witnesses.is_none() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    catalog.create_map(map).await.unwrap();
}

fn free_address() -> SocketAddr {
    TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap().local_addr().unwrap()
}
