//! Uploads of which storage has lost a part before their commit.

use keelhaul_client::{ErrorKind, PutOptions};
use keelhaul_lab::farm::{Gated, keyed};
use keelhaul_lab::harness::{BUCKET, Harness};
use keelhaul_lab::{Cluster, MIB, damage_every, random_bytes, wait_until};

fn start() -> Harness {
    Harness::start(Cluster::builder().storage(3).set("storage.scrub_pause=1s"))
}

fn lose(cluster: &Harness, body: &[u8]) {
    let nodes = cluster.names("storage");
    nodes.iter().for_each(|node| cluster.terminate(node));
    for node in &nodes {
        damage_every(&cluster.node(node).data_dir, &body[1000..1032]);
        cluster.start_node(node);
    }
    cluster.wait_status("it is known", |status| status["lost_chunks"] == 1);
}

#[test]
fn p1_a_a_resumed_upload_sends_again_what_its_checkpoint_has_lost() {
    let (cluster, body) = (start(), random_bytes(1, MIB));
    let options = || PutOptions { resume: true, ..keyed("job") };
    let (client, (source, _gate)) = (cluster.client.clone(), Gated::new(&body, false, MIB / 2));
    let first =
        cluster.runtime.spawn(async move { client.put(BUCKET, "a", source, options()).await });
    wait_until("it has a checkpoint", || cluster.gateway_metric("checkpoints_total") > 0);
    first.abort();
    lose(&cluster, &body);
    cluster.runtime.block_on(cluster.client.put(BUCKET, "a", body, options())).unwrap();
    cluster.record("a", 1, MIB);
    cluster.verify();
}

#[test]
fn p1_a_a_part_that_is_lost_is_neither_joined_nor_left_out() {
    let (cluster, body) = (start(), random_bytes(1, MIB));
    let create = cluster.client.create_multipart(BUCKET, "a", Default::default());
    let upload = cluster.runtime.block_on(create).unwrap();
    let parts = [cluster.runtime.block_on(upload.put_part(1, body.clone(), None)).unwrap()];
    lose(&cluster, &body);
    wait_until("it is listed as lost", || {
        let listed = cluster.runtime.block_on(upload.parts()).unwrap();
        listed.first().expect("it is listed").checksum == 0
    });
    cluster.runtime.block_on(async {
        let refusal = upload.complete(&parts, Default::default()).await.unwrap_err();
        assert_eq!(refusal.kind(), ErrorKind::PartMismatch);
        let parts = [upload.put_part(1, body, None).await.unwrap()];
        upload.complete(&parts, Default::default()).await.unwrap();
    });
    cluster.record("a", 1, MIB);
    cluster.verify();
}
