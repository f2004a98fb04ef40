//! Mirrors between clusters that have lost storage nodes or objects.

use std::time::Duration;

use keelhaul_client::Client;
use keelhaul_lab::{Cluster, damage_every, eventually};

use crate::sites::{BUCKET, Running, Site, body, mirror, single, small};

async fn can_read(client: &Client, name: &str) -> bool {
    let read = async { client.get(BUCKET, name, Default::default()).await?.bytes().await };
    tokio::time::timeout(Duration::from_secs(20), read).await.is_ok_and(|it| it.is_ok())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_copy_is_sent_again_though_no_more_objects_are_lost_than_before() {
    let [east, west] = Site::pair();
    let lose = async |name, size| {
        damage_every(&west.cluster.node("serve").data_dir, &body(size)[1000..1032]);
        west.cluster.terminate("serve");
        west.cluster.start_server(&[]);
        assert!(!can_read(&west.client, name).await);
        west.cluster.wait_status("only it is lost", |it| {
            it["lost_objects"][0]["name"] == name && it["lost_objects"][1].is_null()
        });
    };
    west.put("notes", 2000).await;
    lose("notes", 2000).await;
    east.put("film", 3000).await;
    east.mirror_once(&west, "");
    west.delete("notes").await;
    lose("film", 3000).await;
    let _running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    eventually("it is mended", async || can_read(&west.client, "film").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_110_a_lost_copy_is_sent_again_though_a_gateway_has_it_in_its_cache() {
    let caching = || Cluster::builder().gateways(1).storage(3).caching().start();
    let [east, west] = Site::several([single, caching]);
    east.put("hit", 2000).await;
    east.mirror_once(&west, "");
    let version = async || west.client.head(BUCKET, "hit", None).await.unwrap().version;
    let lost = version().await;
    for _ in 0..300 {
        assert!(can_read(&west.client, "hit").await);
    }
    west.cluster.names("storage").iter().for_each(|it| west.cluster.wipe(it));
    west.cluster.start_all();
    west.cluster.wait_status("it is lost", |it| it["lost_objects"][0]["name"] == "hit");
    east.mirror_once(&west, "");
    assert!(version().await > lost && can_read(&west.client.uncached(), "hit").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_110_a_source_that_can_confirm_no_write_is_copied() {
    let [east, west] = Site::several([small, single]);
    east.put("film", 1).await;
    // A leader that is elected cold serves nothing, not even a list.
    loop {
        east.cluster.wait_healthy();
        let leader = east.cluster.admin_status()["shards"][0]["leader"].clone();
        let nodes = east.cluster.nodes();
        let leader = nodes.iter().filter(|it| leader == it.address);
        for name in ["storage-1", "storage-2"].into_iter().chain(leader.map(|it| &*it.name)) {
            east.cluster.kill(name);
        }
        if east.client.list_page(BUCKET, &Default::default()).await.is_ok() {
            break;
        }
        east.cluster.start_all();
    }
    let _running = Running::start(mirror(&east.config(), &west.config(), BUCKET, ""));
    eventually("it is copied", async || west.names().await == ["film"]).await;
}
