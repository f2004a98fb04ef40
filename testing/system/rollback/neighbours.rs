//! The members of other shards notice a rollback that takes in every storage node.

use keelhaul_lab::harness::Harness;
use keelhaul_lab::wait_until;

use crate::scene::{
    OTHER, ROOT, copy_while_paused, dir, expect_all, expect_no_denial, expect_stop, save,
    with_shards,
};

/// Leaves every node down, with `struck` and the storage nodes on copies from before some writes.
fn lose_writes_with_their_notes(cluster: &Harness, struck: [&str; 3], spared: &str) -> Vec<String> {
    cluster.stop_repair();
    let old = [cluster.names("storage"), struck.map(String::from).into()].concat();
    copy_while_paused(cluster, &old);
    save(cluster, "lost");
    // The note of the first save may have been on its way before those writes.
    let saves = || cluster.metric(spared, "keelhaul_catalog_note_saves_total");
    let (before, mut round) = (saves(), 0);
    wait_until("the other shard has a note of them", || {
        round += 1;
        save(cluster, &format!("later-{round}"));
        saves() >= before + 2.0
    });
    exchange(cluster, &old);
    old
}

fn exchange(cluster: &Harness, nodes: &[String]) {
    cluster.kill_all();
    nodes.iter().for_each(|node| keelhaul_lab::folders::exchange(&cluster.node(node).data_dir));
}

#[test]
fn p1_h_a_shard_that_goes_back_with_every_storage_node_is_stopped_by_the_root() {
    let cluster = Harness::start(with_shards(2));
    let old = lose_writes_with_their_notes(&cluster, OTHER, ROOT[0]);
    cluster.launch(&[cluster.names("storage"), ROOT.map(String::from).into()].concat());
    wait_until("the root is up", || cluster.node(ROOT[0]).is_ready());
    cluster.start_down_nodes();
    expect_no_denial(&cluster, "lost");
    expect_stop(&cluster, 1);

    exchange(&cluster, &old);
    cluster.start_down_nodes();
    expect_all(&cluster, "lost");
}

#[test]
fn p1_h_a_root_that_goes_back_with_every_storage_node_is_stopped_by_one_member_of_another_shard() {
    let cluster = Harness::start(with_shards(2));
    let old = lose_writes_with_their_notes(&cluster, ROOT, OTHER[0]);
    cluster.launch(&OTHER[..1]);
    wait_until("it is up", || {
        cluster.node(OTHER[0]).metric("keelhaul_catalog_log_bytes") > Some(0.0)
    });
    cluster.launch(&old);
    cluster.launch(&["gateway-0", "keeper-0"]);
    expect_no_denial(&cluster, "lost");
    expect_stop(&cluster, 0);
}

#[test]
fn p1_h_a_recovery_names_a_loss_that_only_the_neighbours_know_of() {
    let cluster = Harness::start(with_shards(2));
    lose_writes_with_their_notes(&cluster, ROOT, OTHER[0]);
    let done = cluster.command().args(["recover", dir(&cluster), "--yes"]).output().unwrap();
    let said = String::from_utf8([done.stdout, done.stderr].concat()).unwrap();
    assert!(done.status.success() && said.contains("lacks confirmed writes"), "{said}");
    assert!(said.contains("The token key will be replaced"), "{said}");
}
