//! Three machines each have a member and a storage node, and fail whole.

use std::process::Command;

use keelhaul_lab::folders::exchange;
use keelhaul_lab::harness::Harness;
use keelhaul_lab::wait_until;
use serde_json::Value;

use crate::scene::{
    copy_while_paused, expect_all, expect_no_denial, kill, save, serves, with_shards,
};

const MACHINES: [[&str; 2]; 3] =
    [["catalog-0-0", "storage-0"], ["catalog-0-1", "storage-1"], ["catalog-0-2", "storage-2"]];
/// A gateway or a keeper that ran on would remember the lost writes.
const STATELESS: [&str; 2] = ["gateway-0", "keeper-0"];

/// Waits until the status asks for an operator's word, and gives the command.
fn await_advice(cluster: &Harness) -> String {
    let command = |status: &Value| {
        let mut problems = status["problems"].as_array()?.iter().filter_map(Value::as_str);
        let advice = problems.find(|it| it.contains("lose confirmed writes"))?;
        Some(advice.split('`').nth(1)?.to_owned())
    };
    command(&cluster.wait_status("it asks for a word", |it| command(it).is_some())).unwrap()
}

#[test]
fn p1_b_a_machine_on_old_disks_beside_a_late_one_loses_no_write() {
    let cluster = Harness::start(with_shards(1));
    copy_while_paused(&cluster, &MACHINES[0]);
    kill(&cluster, &MACHINES[1]);
    save(&cluster, "later");

    kill(&cluster, &[MACHINES[0], MACHINES[2], STATELESS].concat());
    MACHINES[0].iter().for_each(|node| exchange(&cluster.node(node).data_dir));
    cluster.launch(&[MACHINES[0], MACHINES[1], STATELESS].concat());
    expect_no_denial(&cluster, "later");
    await_advice(&cluster);
    expect_no_denial(&cluster, "later");

    cluster.start_all();
    expect_all(&cluster, "later");
}

#[test]
fn p1_a_two_machines_of_three_serve_after_a_power_cut_once_an_operator_vouches() {
    let cluster = Harness::start(with_shards(1));
    save(&cluster, "before");
    cluster.kill_all();
    cluster.launch(&[MACHINES[0], MACHINES[1], STATELESS].concat());
    let command = await_advice(&cluster);
    assert!(Command::new("sh").args(["-c", &command]).status().unwrap().success());
    expect_all(&cluster, "before");
    save(&cluster, "after");

    cluster.start_all();
    cluster.wait_healthy();
    expect_all(&cluster, "after");
}

#[test]
fn p1_f_members_restart_beside_a_dead_machine_with_no_operator() {
    let cluster = Harness::start(with_shards(1));
    kill(&cluster, &MACHINES[2]);
    let [[first, _], [second, _], _] = MACHINES;
    for (round, members) in [&[first][..], &[second], &[first, second]].into_iter().enumerate() {
        save(&cluster, &round.to_string());
        kill(&cluster, members);
        cluster.launch(members);
        wait_until("it serves", || serves(&cluster));
        expect_all(&cluster, &round.to_string());
    }
}
