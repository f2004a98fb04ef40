//! A source that has lost one of its shards for a while.

use keelhaul_lab::{Cluster, eventually};
use keelhaul_model::now_ms;

use crate::sites::{BUCKET, Running, Site, mirror, single};

async fn copies_the_other_shards_names_without(shard: u32) {
    let two_shards = || Cluster::builder().gateways(1).storage(3).catalog_shards(2).start();
    let [east, west] = Site::several([two_shards, single]);
    east.cluster.wait_healthy();
    let mut names = [None, None];
    for name in (0..64).map(|it| it.to_string()) {
        let owner = east.client.shard_of(BUCKET, &name).await.unwrap();
        names[usize::from(owner == shard)] = Some(name);
    }
    let [sound, lost] = &names.map(Option::unwrap);
    let start = || Running::start(mirror(&east.config(), &west.config(), BUCKET, "--delete"));
    east.put(sound, 1).await;
    east.mirror_once(&west, "--delete");
    let running = start();
    east.put(sound, 2).await;
    west.await_equal(&east).await;
    let is_following = async || {
        let place = west.place().await.1;
        place.compared_to.is_none() && !place.dest_cursor.is_empty()
    };
    eventually("it has ended its comparison", is_following).await;

    // This change is behind the outage, and is owed to the destination afterwards.
    running.signal(rustix::process::Signal::STOP);
    east.put(lost, 9).await;
    let written_ms = now_ms();
    let members = east.cluster.names("catalog").into_iter();
    let members = Vec::from_iter(members.filter(|it| it.starts_with(&format!("catalog-{shard}-"))));
    members.iter().for_each(|it| east.cluster.kill(it));
    running.signal(rustix::process::Signal::CONT);
    let is_copied = async |size| {
        east.put(sound, size).await;
        let has = async || west.contents(BUCKET).await[sound].0 == size as u64;
        eventually("the other shard's name is copied", has).await;
    };
    is_copied(3).await;
    drop(running);
    let _running = start();
    is_copied(4).await;
    assert!(west.place().await.1.complete_ms() <= written_ms);

    east.cluster.launch(&members);
    east.cluster.wait_healthy();
    west.await_equal(&east).await;
    eventually("it vouches again", async || west.place().await.1.complete_ms() > written_ms).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_104_a_mirror_copies_the_other_names_while_a_shard_of_its_source_is_down() {
    copies_the_other_shards_names_without(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_104_a_mirror_copies_the_other_names_while_the_root_of_its_source_is_down() {
    copies_the_other_shards_names_without(0).await;
}
