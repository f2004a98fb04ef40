//! What must not go wrong as a cluster gets large.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use keelhaul_client::{Client, Config, Observer};
use keelhaul_lab::{Cluster, wait_until};
use parking_lot::Mutex;

#[test]
fn a_gateway_serves_more_storage_nodes_than_its_memory_has_links_for() {
    let cluster = Cluster::builder().gateways(1).storage(64).gateway_memory("8MiB").start();
    let [sent, received] = ["sent", "received"].map(|name| cluster.dir().join(name));
    fs::create_dir(&sent).unwrap();
    (0..400).for_each(|n| fs::write(sent.join(n.to_string()), n.to_string()).unwrap());
    cluster.run(&["mb", "kh://wide"]);
    cluster.run(&["cp", "-r", sent.to_str().unwrap(), "kh://wide/"]);
    cluster.run(&["cp", "-r", "kh://wide/", received.to_str().unwrap()]);
    let names = cluster.run(&["ls", "-r", "kh://wide"]);
    assert_eq!(names.lines().count(), 400);
    let overhead = cluster.metric("gateway-0", "keelhaul_memory_overhead_bytes");
    assert!(overhead < f64::from(6 << 20), "{overhead}");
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
