//! What must not go wrong as a cluster gets large.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use keelhaul_catalog::Catalog;
use keelhaul_chunks::{StorageClient, links_to_pay_for};
use keelhaul_client::{Client, Config, Observer};
use keelhaul_lab::{Cluster, wait_until};
use keelhaul_model::cluster::StorageNode;
use keelhaul_model::units::Size;
use keelhaul_model::{NodeId, Priority};
use keelhaul_node::{Node, Role};
use keelhaul_queue::RequestContext;
use parking_lot::Mutex;
use tokio::sync::watch;

#[test]
fn a_gateway_serves_more_storage_nodes_than_its_memory_has_links_for() {
    let cluster = Cluster::builder().gateways(1).storage(128).gateway_memory("32MiB").start();
    let [sent, received] = ["sent", "received"].map(|name| cluster.dir().join(name));
    fs::create_dir(&sent).unwrap();
    (0..400).for_each(|n| fs::write(sent.join(n.to_string()), n.to_string()).unwrap());
    cluster.run(&["mb", "kh://wide"]);
    cluster.run(&["cp", "-r", sent.to_str().unwrap(), "kh://wide/"]);
    cluster.run(&["cp", "-r", "kh://wide/", received.to_str().unwrap()]);
    let names = cluster.run(&["ls", "-r", "kh://wide"]);
    assert_eq!(names.lines().count(), 400);
    let overhead = cluster.metric("gateway-0", "keelhaul_memory_overhead_bytes");
    // Half of the budget for links, and 2.4 MiB besides. One link to each node would take 20 MiB.
    assert!(overhead < f64::from(21 << 20), "{overhead}");
}

/// This process is the gateway's end, and three storage nodes answer for all the disks of its map.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_of_a_gibibyte_keeps_both_links_to_each_of_4000_disks_open() {
    const DISKS: u32 = 4000;
    keelhaul_node::process::raise_file_limit();
    let cluster = Cluster::builder().gateways(1).storage(3).set("storage.node.memory=2GiB").start();
    let file = cluster.dir().join("nodes/gateway-0/config.toml");
    let config: keelhaul_gateway::Config = keelhaul_node::config::load(&file, &[]).unwrap();
    let own = keelhaul_node::Config { metrics: None, memory: Some(Size::gib(1)), ..config.node };
    let node = Node::start(&own, Role::Gateway).await.unwrap();
    let catalog = Catalog::connect(config.catalog.endpoints, &node.client_tls());
    let mut map = Arc::unwrap_or_clone(catalog.refresh_map().await.unwrap());
    let disk = |id| StorageNode { id: NodeId(id), ..map.storage_nodes[id as usize % 3].clone() };
    map.storage_nodes = (0..DISKS).map(disk).collect();

    let links = Some(links_to_pay_for(2 * DISKS as usize));
    let config = keelhaul_chunks::Config {
        links,
        link_idle: Duration::from_secs(600),
        ..Default::default()
    };
    let maps = watch::Sender::new(Arc::new(map));
    let storage =
        StorageClient::new(node.client_tls(), node.budget().clone(), maps.subscribe(), config);
    let sockets = || {
        let files = fs::read_dir("/proc/self/fd").unwrap().flatten();
        BTreeSet::from_iter(files.filter_map(|it| fs::read_link(it.path()).ok()))
    };
    let resident = || {
        let pages = fs::read_to_string("/proc/self/statm").unwrap();
        4096 * pages.split(' ').nth(1).unwrap().parse::<u64>().unwrap()
    };
    let use_every_link = async || {
        let began = Instant::now();
        for priority in [Priority::Small, Priority::Bulk] {
            let context = RequestContext { priority, ..Default::default() };
            let storage = storage.for_request(context, Default::default());
            let answers = stream::iter(0..DISKS).map(|id| storage.vouch(NodeId(id), 0));
            assert!(answers.buffer_unordered(16).all(|it| ready(it.is_ok())).await);
        }
        println!("a request on each link took {:?} in all", began.elapsed());
        sockets()
    };
    let before = resident();
    let (first, second) = (use_every_link().await, use_every_link().await);
    assert!(first.intersection(&second).count() >= 2 * DISKS as usize, "links were dialled again");
    let (charged, used) = (node.budget().usage().overhead, resident() - before);
    println!("the links are charged {charged} bytes, and use {used}");
    assert!(charged < 400 << 20 && used < 2 * u64::from(DISKS) * (28 << 10));
}

/// Which gateway a client's only connection is to.
#[derive(Default)]
struct Whereabouts(Mutex<String>);

impl Observer for Whereabouts {
    fn connected(&self, _connection: usize, gateway: &str) {
        gateway.clone_into(&mut self.0.lock());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_that_know_one_gateway_and_nothing_of_each_other_spread_exactly() {
    let cluster = Cluster::builder().gateways(5).storage(3).start();
    let mut config = Config::load(cluster.client_config()).unwrap();
    config.gateways.truncate(1);
    config.connections = 1;
    let start = |_| {
        let at = Arc::new(Whereabouts::default());
        (Client::builder(config.clone()).observer(at.clone()).build().unwrap(), at)
    };
    let clients: Vec<_> = (0..40).map(start).collect();
    wait_until("each gateway has eight clients", || {
        let mut counts = BTreeMap::<_, usize>::new();
        for (_, at) in &clients {
            *counts.entry(at.0.lock().clone()).or_default() += 1;
        }
        counts.into_values().eq([8; 5])
    });
}
