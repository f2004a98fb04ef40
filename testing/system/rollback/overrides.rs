//! `proceed-without-proof` ends the wait for other members, and pardons nothing.

use keelhaul_lab::farm::{client_at, connect};
use keelhaul_lab::folders::{copy_aside, exchange};
use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{Cluster, wait_until};

use crate::scene::{
    OTHER, ROOT, dir, expect_stop, keeper_config, kill, override_shard, serves, stops, with_shards,
};

#[test]
fn p1_h_a_last_member_that_has_every_write_serves_once_it_has_heard_the_storage_nodes() {
    let cluster = Harness::start(with_shards(2));
    cluster.fill("kept", 40);
    cluster.stop_repair();
    // It has caught up once it is ready.
    cluster.restart(ROOT[0]);
    wait_until("it is ready", || cluster.node(ROOT[0]).is_ready());
    let absent = ["storage-1", "storage-2"];
    kill(&cluster, &[&OTHER[..], &absent].concat());
    override_shard(&cluster, ROOT);
    cluster.launch(&["keeper-0"]);
    cluster.wait_status("the wait is named", |it| has_problem(it, "catalog open"));

    cluster.launch(&absent);
    cluster.wait_status("the other shard is missed", |it| has_problem(it, "shard 1"));
    cluster.start_all();
    cluster.wait_healthy();
    cluster.verify();
    assert_eq!(keeper_config(&cluster).node.generation, 0);
}

#[test]
fn p1_h_a_last_member_that_lacks_writes_serves_nobody_until_it_is_recovered() {
    let cluster = Harness::start(with_shards(2));
    cluster.fill("kept", 40);
    cluster.wait_healthy();
    cluster.kill(ROOT[0]);
    cluster.fill("lost", 40);
    cluster.delete("lost");
    override_shard(&cluster, ROOT);
    expect_stop(&cluster, 0);
    cluster.recover(&[]);
    cluster.fill("later", 40);
    cluster.verify();
}

/// Both overrides start from one log, so they reach the same terms and the same count of reigns.
#[test]
fn p1_h_an_override_that_loses_an_earlier_one_stops_the_shard() {
    let cluster = Harness::start(with_shards(2));
    let survivor = cluster.node(ROOT[0]).data_dir;
    cluster.stop_repair();
    // It has caught up once it is ready.
    cluster.restart(ROOT[0]);
    wait_until("it is ready", || cluster.node(ROOT[0]).is_ready());
    kill(&cluster, &ROOT);
    copy_aside(&survivor);
    override_shard(&cluster, ROOT);
    wait_until("the first override serves", || serves(&cluster));
    cluster.run(&["mb", "kh://lost"]);

    kill(&cluster, &[&ROOT[..], &["gateway-0"]].concat());
    exchange(&survivor);
    override_shard(&cluster, ROOT);
    cluster.launch(&["gateway-0"]);
    expect_stop(&cluster, 0);
}

/// Otherwise two maps would have one epoch, and a gateway that has the lost one would keep it.
#[test]
fn p1_h_a_root_that_has_lost_a_change_of_the_map_does_not_fork_it() {
    let cluster = Harness::on(Cluster::builder().gateways(2).storage(3).start());
    let limit = |streams| drop(cluster.run(&["admin", "limit", "guests", streams]));
    cluster.stop_repair();
    cluster.pause("gateway-1");
    cluster.kill(ROOT[0]);
    limit("--streams=5");
    kill(&cluster, &ROOT);
    cluster.resume("gateway-1");
    override_shard(&cluster, ROOT);
    cluster.start_down_nodes();
    if stops(&cluster, 0) {
        cluster.recover(&[]);
    } else {
        let _inside = cluster.runtime.enter();
        let client = client_at(&cluster, "gateway-1");
        let policy = cluster.runtime.block_on(client.admin_policy(None)).unwrap();
        assert!(format!("{policy:?}").contains("guests"), "it serves without the change");
    }
    wait_until("it serves", || serves(&cluster));

    let token = cluster.run(&["token", dir(&cluster), "--subject=thief", "--grant=all:*"]);
    let takers = || {
        let takes = |gateway: &String| {
            let gateways = vec![cluster.node(gateway).address];
            let _inside = cluster.runtime.enter();
            let (thief, _) = connect(&cluster, |it| {
                (it.gateways, it.discover, it.token) = (gateways, false, token.trim().into());
            });
            cluster.runtime.block_on(thief.list_buckets()).is_ok()
        };
        cluster.names("gateway").into_iter().filter(takes).count()
    };
    assert_eq!(takers(), 2);
    cluster.run(&["admin", "revoke", token.trim()]);
    assert_eq!(takers(), 0);
    limit("--streams=6");
    cluster.wait_healthy();
    assert_eq!(takers(), 0);
}
