//! A mirror as a node of a topology, and where its lag shows.

use std::fs;

use keelhaul_admin::deploy::{Node, Topology};
use keelhaul_lab::wait_until;
use keelhaul_node::Role;

use crate::sites::{BUCKET, Site, single, small};

#[tokio::test(flavor = "multi_thread")]
async fn a_mirror_in_a_topology_copies_and_its_lag_shows_even_when_it_is_dead() {
    let [east, west] = Site::several([single, small]);
    let (cluster, dir) = (&west.cluster, west.cluster.dir().display());
    east.put("in/master", 1000).await;
    east.put("inner", 1).await;

    // A front's entry has a free port, and becomes the mirror's.
    west.run(&format!("cluster add {dir} s3"));
    let path = cluster.dir().join("topology.toml");
    let mut topology: Topology = toml::from_str(&fs::read_to_string(&path).unwrap()).unwrap();
    west.run(&format!("cluster remove {dir} s3-0"));
    let settings = format!(
        "source = 'kh://masters/in'\ndest = 'kh://masters/east'\nsource_config = {:?}",
        east.config()
    );
    let (front, settings) = (topology.nodes.pop().unwrap(), Some(settings.parse().unwrap()));
    topology.nodes.push(Node { name: "mirror-0".into(), role: Role::Mirror, settings, ..front });
    fs::write(&path, toml::to_string(&topology).unwrap()).unwrap();
    west.run(&format!("generate {} {dir}", path.display()));
    cluster.start_node("mirror-0");

    let status = cluster
        .wait_status("the first copy has ended", |it| it["mirrors"][0]["comparing"] == false);
    assert_eq!(status["mirrors"][0]["route"], "kh://masters/in/ to kh://masters/east/");
    assert_eq!(Vec::from_iter(west.contents(BUCKET).await.keys()), ["east/master"]);
    assert_eq!(cluster.metric("mirror-0", "keelhaul_mirror_copied_bytes_total"), 1000.0);

    east.cluster.pause("serve");
    wait_until("the mirror says that it is behind", || {
        cluster.metric("mirror-0", "keelhaul_mirror_lag_seconds") > 2.0
    });
    cluster.kill("mirror-0");
    east.cluster.resume("serve");
    cluster.wait_status("the cluster says so", |it| {
        it["mirrors"][0]["lag_seconds"].as_f64() > Some(6.0)
    });
    let gauge = |keeper: &String| cluster.metric(keeper, "keelhaul_keeper_mirror_lag_seconds");
    wait_until("its metric does", || {
        let lag = cluster.admin_status()["mirrors"][0]["lag_seconds"].as_f64();
        let metric = cluster.names("keeper").iter().map(gauge).sum::<f64>();
        metric >= 6.0 && lag.is_some_and(|lag| metric > lag - 3.0)
    });
}
