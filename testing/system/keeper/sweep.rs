//! The sweep, with far more chunks than its memory can mark.

use keelhaul_lab::folders::{copy_disk, put_back};
use keelhaul_lab::harness::Harness;
use keelhaul_lab::{Cluster, wait_until};

/// `SWEEP_SCALE` multiplies the chunks and the memory alike. There is one bit for each chunk.
#[test]
fn p2_f_one_pass_finds_99_percent_of_the_orphans_with_a_bit_of_memory_for_each_chunk() {
    let scale = std::env::var("SWEEP_SCALE").map_or(1, |it| it.parse().unwrap());
    let (kept, orphans) = (5000 * scale, 3000 * scale);
    let cluster = Harness::start(Cluster::builder().storage(3).set("keeper.grace=1s"));
    let (nodes, keepers) = (cluster.names("storage"), cluster.names("keeper"));
    cluster.fill_with_bytes("kept", kept);
    cluster.fill_with_bytes("orphan", orphans);
    cluster.wait_exact();
    let disks = Vec::from_iter(nodes.iter().map(|node| copy_disk(&cluster, node)));
    cluster.delete("orphan");
    cluster.wait_exact();

    // With all three copies back, repair sees nothing wrong. No second pass begins for minutes.
    keepers.iter().for_each(|keeper| cluster.terminate(keeper));
    nodes.iter().zip(disks).for_each(|(node, disk)| put_back(&cluster, node, disk));
    nodes.iter().for_each(|node| cluster.start_node(node));
    let (dir, memory) = (cluster.dir().to_str().unwrap(), (kept + orphans) / 8);
    let memory = format!("--set=keeper.sweep_memory={memory}B");
    cluster.run(&["cluster", "up", dir, "--detach", &memory, "--set=keeper.abandon_after=1h"]);
    wait_until("a pass has ended", || cluster.keeper_metric("sweeps_total") > 0.0);

    let [sweeps, windows, suspects, deleted] = [
        "sweeps_total",
        r#"passes_total{task="sweep"}"#,
        "suspect_chunks_total",
        "orphan_chunks_total",
    ]
    .map(|name| cluster.keeper_metric(name) as usize);
    let found = suspects + deleted;
    println!("{found} of {orphans} orphans were found, in {windows} windows");
    assert!(sweeps == 1 && windows > 16, "{sweeps} passes, {windows} windows");
    assert!((orphans * 99 / 100..=orphans).contains(&found), "{found} of {orphans}");
    cluster.verify();
}
