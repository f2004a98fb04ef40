//! Every member of a shard, or most of them, start on old copies of their folders.

use std::time::Duration;

use keelhaul_lab::folders::{change_folders, exchange, lose_archive};
use keelhaul_lab::harness::Harness;
use keelhaul_lab::{Cluster, StartJob, random_bytes, wait_until};

use crate::scene::{
    OTHER, chunk_copies, copy_while_paused, dir, expect_no_denial, expect_stop, kill,
    restart_on_other_folders, save, set_a_copy_aside, stops, succeeds, with_shards,
};

const LIMIT: [&str; 4] = ["admin", "limit", "guests", "--streams=5"];

fn collecting_soon(shards: usize) -> Harness {
    Harness::start(with_shards(shards).set("keeper.abandon_after=2s"))
}

/// Sets a copy of a shard's folders aside, and then saves objects that the copy does not have.
fn outdate_a_copy(cluster: &Harness, shard: u32) {
    cluster.fill("older", 40);
    set_a_copy_aside(cluster, shard);
    cluster.fill("newer", 40);
    cluster.wait_healthy();
}

fn wait_rounds(cluster: &Harness, count: f64) {
    let rounds = || cluster.keeper_metric(r#"passes_total{task="watch"}"#);
    let first = rounds();
    wait_until("the keeper has gone round", || rounds() >= first + count);
}

fn has_limit(cluster: &Cluster) -> bool {
    cluster.run(&["admin", "policy"]).contains("guests")
}

#[test]
fn p1_h_an_old_copy_of_a_whole_shard_is_reported_and_costs_no_chunk() {
    let cluster = collecting_soon(2);
    outdate_a_copy(&cluster, 1);
    change_folders(&cluster, 1, exchange);
    expect_stop(&cluster, 1);
    // This is long enough for an orphan to be noted, to have its time, and to be deleted.
    wait_rounds(&cluster, 7.0);

    change_folders(&cluster, 1, exchange);
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_an_old_root_is_refused_after_every_node_has_stopped_and_is_used_only_once_it_is_recovered()
{
    let cluster = collecting_soon(1);
    cluster.fill("older", 40);
    set_a_copy_aside(&cluster, 0);
    cluster.fill("newer", 40);
    cluster.wait_exact();
    cluster.run(&["cluster", "down", dir(&cluster)]);
    restart_on_other_folders(&cluster, 0);
    expect_stop(&cluster, 0);
    // With no terminal, and without `--yes`, it only shows its plan.
    assert!(!succeeds(&cluster, &["recover", dir(&cluster)]));
    expect_stop(&cluster, 0);

    lose_archive(&cluster);
    let plan = cluster.recover(&[]);
    assert!(plan.contains("shard 0") && plan.contains("lacks"), "{plan}");
    cluster.wait_status("collection is held", |it| it["collection_held"] == true);
    assert_eq!(chunk_copies(&cluster), 3.0 * 80.0);
    cluster.run(&["admin", "resume-collection"]);
    cluster.wait_status("the newer chunks go", |it| it["chunks"] == 40 && it["healthy"] == true);
    cluster.expect_lost("newer");
    cluster.verify();
}

/// The gateway says nothing until the copy has been through an election.
fn go_back_while_no_keeper_runs(cluster: &Harness, shard: u32, write: impl Fn(&Harness)) {
    cluster.stop_repair();
    set_a_copy_aside(cluster, shard);
    write(cluster);
    cluster.pause("gateway-0");
    change_folders(cluster, shard, exchange);
    let mut members = cluster.nodes();
    members.retain(|node| node.name.starts_with("catalog"));
    wait_until("the copy has a leader", || members.iter().all(|member| member.is_ready()));
    cluster.resume("gateway-0");
    cluster.start_down_nodes();
}

/// The shard remembers, and refuses a gateway that has seen nothing too.
fn expect_lasting_stop(cluster: &Harness, shard: u32) {
    expect_stop(cluster, shard);
    cluster.kill("gateway-0");
    cluster.launch(&["gateway-0"]);
    expect_stop(cluster, shard);
}

#[test]
fn p1_h_a_copy_from_while_no_keeper_ran_is_refused_until_the_latest_folders_are_back() {
    let cluster = collecting_soon(2);
    go_back_while_no_keeper_runs(&cluster, 1, |it| it.fill("newer", 40));
    expect_lasting_stop(&cluster, 1);
    change_folders(&cluster, 1, exchange);
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_a_root_that_lacks_a_change_of_the_map_gets_it_back_or_is_refused_until_it_is_recovered() {
    let cluster = collecting_soon(2);
    go_back_while_no_keeper_runs(&cluster, 0, |it| drop(it.run(&LIMIT)));
    if stops(&cluster, 0) {
        expect_lasting_stop(&cluster, 0);
        cluster.recover(&[]);
    } else {
        assert!(has_limit(&cluster));
    }
    cluster.wait_healthy();
    cluster.fill("newer", 40);
    cluster.verify();
}

/// Every node is killed as soon as one write is confirmed, so only the disks can know of it. Says
/// whether the shard has stopped.
fn lose_one_write_and_every_process(cluster: &Harness, write: &[&str]) -> bool {
    cluster.stop_repair();
    set_a_copy_aside(cluster, 0);
    cluster.run(write);
    restart_on_other_folders(cluster, 0);
    stops(cluster, 0)
}

#[test]
fn p1_h_a_lost_write_is_back_or_noticed_after_every_node_has_been_killed() {
    let cluster = collecting_soon(1);
    cluster.fill("kept", 10);
    let file = cluster.dir().join("nodes/keeper-0/config.toml");
    let put = ["cp", file.to_str().unwrap(), "kh://media/last"];
    if lose_one_write_and_every_process(&cluster, &put) {
        restart_on_other_folders(&cluster, 0);
    }
    cluster.wait_healthy();
    assert_eq!(cluster.run(&["cat", put[2]]), std::fs::read_to_string(&file).unwrap());
}

#[test]
fn p1_h_a_lost_change_of_the_map_is_back_or_needs_one_recovery() {
    let cluster = collecting_soon(1);
    if lose_one_write_and_every_process(&cluster, &LIMIT) {
        cluster.recover(&[]);
    } else {
        assert!(has_limit(&cluster));
    }
    cluster.wait_healthy();
    cluster.fill("newer", 10);
    cluster.verify();
}

#[test]
fn p1_h_a_recovery_does_not_cover_a_later_loss() {
    let cluster = collecting_soon(2);
    let plan = cluster.recover(&[]);
    assert!(plan.contains("No confirmed write is known to be lost"), "{plan}");
    cluster.run(&["admin", "resume-collection"]);
    go_back_while_no_keeper_runs(&cluster, 1, |it| it.fill("newer", 40));
    expect_lasting_stop(&cluster, 1);
}

#[test]
fn p1_h_resuming_collection_covers_no_loss_whenever_it_is_heard() {
    let cluster = collecting_soon(2);
    let resume = ["admin", "resume-collection", "--timeout=2s"];
    // No keeper hears the first.
    go_back_while_no_keeper_runs(&cluster, 1, |cluster| {
        succeeds(cluster, &resume);
        cluster.fill("newer", 40);
    });
    expect_lasting_stop(&cluster, 1);
    change_folders(&cluster, 1, exchange);
    cluster.wait_healthy();

    // The second is under way when the shard returns on the copy, and its sender has given up.
    kill(&cluster, &OTHER);
    let mut command = cluster.command().args(resume).job();
    std::thread::sleep(Duration::from_secs(1));
    cluster.pause("gateway-0");
    command.wait().unwrap();
    change_folders(&cluster, 1, exchange);
    wait_rounds(&cluster, 4.0);
    cluster.resume("gateway-0");
    expect_stop(&cluster, 1);

    // The third comes after the loss.
    assert!(!succeeds(&cluster, &resume), "the loss is accepted");
    expect_stop(&cluster, 1);
}

#[test]
fn p1_h_a_bucket_that_the_root_has_lost_passes_to_no_other_and_takes_no_write() {
    let cluster = Harness::start(with_shards(2));
    let (client, runtime) = (&cluster.client, &cluster.runtime);
    // Some of these are on the other shard, which loses nothing.
    let put = |number: u32| {
        let (name, body) = (number.to_string(), random_bytes(1, 1));
        runtime.block_on(client.put("lost", &name, body, Default::default()))
    };
    set_a_copy_aside(&cluster, 0);
    runtime.block_on(client.create_bucket("lost")).unwrap();
    (0..20).for_each(|number| assert!(put(number).is_ok()));
    change_folders(&cluster, 0, exchange);
    expect_stop(&cluster, 0);
    lose_archive(&cluster);
    let plan = cluster.recover(&[]);
    assert!(plan.contains("lost with their buckets"), "{plan}");
    cluster.wait_healthy();

    runtime.block_on(client.create_bucket("later")).unwrap();
    assert_eq!(cluster.run(&["ls", "kh://later"]), "", "a new bucket has objects");
    assert!(put(20).is_err(), "a put is confirmed in a bucket that does not exist");
}

#[test]
fn p1_h_two_old_disks_of_five_do_not_vouch_for_each_other() {
    let cluster = Harness::start(with_shards(2).catalog_members(5));
    let members = Vec::from_iter((0..5).map(|number| format!("catalog-1-{number}")));
    let (old, dead, behind) = (&members[..2], &members[2], &members[3..]);
    let folders = || old.iter().map(|member| cluster.node(member).data_dir);
    cluster.stop_repair();
    kill(&cluster, behind);
    copy_while_paused(&cluster, old);
    // In turn, so that they are more writes than the storage nodes can give back.
    ["first", "second", "saved"].iter().for_each(|prefix| save(&cluster, prefix));

    kill(&cluster, &[&old[0], &old[1], dead, "gateway-0"]);
    folders().for_each(|folder| exchange(&folder));
    cluster.launch(&[old, behind, &["gateway-0".into(), "keeper-0".into()]].concat());
    expect_no_denial(&cluster, "saved");
    expect_stop(&cluster, 1);

    // Nor does the return of the member that had them make it serve without them.
    cluster.launch(&[dead]);
    expect_no_denial(&cluster, "saved");
}
