//! A gateway's seal may find a node busy with repair's seal of the same chunk.

use std::time::Duration;

use keelhaul_catalog::Catalog;
use keelhaul_chunks::{Saved, StorageClient, Upload, Writer};
use keelhaul_lab::{Cluster, Lab, eventually};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Owner, UploadId};
use keelhaul_model::{BLOCK_SIZE, BucketId, now_ms};
use keelhaul_node::{Node, Role};

const SYNC: Duration = Duration::from_secs(1);

/// When repair comes is a race, so here a second writer of the chunk takes its part.
#[test]
fn a_seal_waits_for_another_of_the_same_chunk_on_a_slow_disk() {
    Lab::run(Cluster::builder().gateways(1).storage(3), |lab| {
        lab.kill("gateway-0");
        tokio::runtime::Runtime::new().expect("a runtime").block_on(async {
            let (node, replicas) = in_place_of_the_gateway(lab).await;
            let upload = || Upload {
                id: UploadId { started_ms: now_ms(), random: rand::random() },
                owner: Owner { bucket_id: BucketId(1), name: "a".into() },
                salt: 7,
            };
            let write = async |upload: Upload| {
                let mut writer = Writer::new(&replicas, upload, Saved::default());
                let (bytes, mut sum) = ([1; BLOCK_SIZE], BodySum::default());
                let account = node.budget().account("").child();
                let mut page = account.lease(1).await.page().expect("a page");
                page.extend(&bytes);
                sum.update(&bytes);
                writer.write(vec![page.into_block(writer.position().checksum(&bytes))])?;
                writer.finish(Vec::new(), sum).await
            };
            write(upload()).await.expect("a write that opens the links");
            lab.names("storage").iter().for_each(|name| lab.disk(name).set_delay(SYNC));
            let both = upload();
            let nodes = Vec::from_iter(lab.names("storage").iter().map(|name| lab.node(name)));
            let on_each = |metric| nodes.iter().all(|node| node.metric(metric) > Some(0.0));
            let later = async {
                eventually("the first seal has arrived", async || on_each("keelhaul_storage_load"))
                    .await;
                write(both.clone()).await
            };
            let (first, second) = tokio::join!(write(both.clone()), later);
            first.and(second).expect("each has sealed it");
            assert!(on_each(r#"keelhaul_storage_failures_total{kind="Busy"}"#), "they never met");
        });
    });
}

async fn in_place_of_the_gateway(lab: &Lab) -> (Node, StorageClient) {
    let path = lab.node("gateway-0").log.with_file_name("config.toml");
    let config: keelhaul_gateway::Config =
        keelhaul_node::config::load(&path, &[]).expect("a config");
    let node = Node::start(&config.node, Role::Gateway).await.expect("a node");
    let maps = Catalog::connect(config.catalog.endpoints, &node.client_tls()).watch_map().await;
    let replicas =
        StorageClient::new(node.client_tls(), node.budget().clone(), maps, Default::default());
    (node, replicas)
}
