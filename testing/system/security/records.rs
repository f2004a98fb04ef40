//! rustls's record layer in place of ours.

use std::fs;

use keelhaul_client::RecordLayer;
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::{Cluster, KIB, MIB, random_bytes};

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_on_rustls_records_serves_clients_with_either_layer() {
    let mut builder = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    for role in ["gateway", "storage", "catalog", "keeper"] {
        builder = builder.set(&format!("{role}.node.tls_records=rustls"));
    }
    let farm = Farm::on(builder.start(), |config| config.tls_records = RecordLayer::Rustls).await;
    for node in farm.cluster.nodes() {
        assert!(fs::read_to_string(&node.log).unwrap().contains("Rustls"), "{}", node.name);
    }

    let (other, _) = connect(&farm.cluster, |config| config.tls_records = RecordLayer::InPlace);
    for size in [0, 1, 100 * KIB, 24 * MIB] {
        let (name, body) = (size.to_string(), random_bytes(size as u64, size));
        farm.put(&name, &body).await;
        farm.assert_holds(&name, &body).await;
        let download = other.get(BUCKET, &name, Default::default()).await.unwrap();
        assert!(download.bytes().await.unwrap() == body);
    }
    farm.cluster.wait_healthy();
}
