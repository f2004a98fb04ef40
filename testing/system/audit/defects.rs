//! Each scenario runs twice: the checker must pass a sound cluster, and name the broken case in
//! one that has the defect. `keelhaul_model::defect` says what the defects are.

use std::cell::Cell;
use std::fs;
use std::process::Command;

use keelhaul_lab::{Builder, Cluster, Lab, Loss, keelhaul, wait_until};
use serde_json::Value;

use crate::trial::{BUCKET, Trial, assert_passes, small};

/// Its prefill writes every key once, however slow the machine.
const WRITE_EACH: &str = r#"
    name = "write-each"
    duration = "100ms"
    keys = [{ name = "k", count = 4, prefill = true, size = { fixed = "200KB" } }]
    class = [{ name = "list", keys = "k", op = "list", streams = 1, rate = 1.0 }]
"#;

/// `scenario` gives `None` if it needs a lab, and there is none.
fn catches(defect: &str, broken: &str, scenario: impl Fn(Builder) -> Option<Value>) {
    let Some(sound) = scenario(small(1)) else { return };
    assert_passes(&sound);
    let report = scenario(small(1).env("KEELHAUL_DEFECT", defect)).unwrap();
    assert!(report["cases"][broken].as_u64() > Some(0), "{broken} is not named: {report:#}");
}

#[test]
fn p1_a_success_before_the_sync_is_caught() {
    catches("no-sync", "P1.f", |builder| {
        Lab::run(builder, |lab| {
            let mut trial = Trial::on(lab);
            trial.run(WRITE_EACH);
            lab.cut_all_power(Loss::All);
            lab.start_all();
            trial.judge()
        })
    });
}

#[test]
fn p4_h_a_stale_catalog_read_is_caught() {
    const READ_EACH: &str = r#"
        name = "read-each"
        duration = "1s"
        keys = [{ name = "k", count = 4, prefill = true, size = { fixed = "200KB" } }]
        class = [{ name = "get", keys = "k", op = "get", streams = 1 }]
    "#;
    catches("stale-read", "P4.h", |builder| {
        let cluster = builder.start();
        let mut trial = Trial::on(&cluster);
        trial.run(WRITE_EACH);
        trial.read_back();
        trial.run(READ_EACH);
        Some(trial.judge())
    });
}

#[test]
fn p3_a_a_commit_that_ignores_receipts_is_caught() {
    const RESEND: &str = r#"
        name = "resend"
        duration = "1s"
        keys = [{ name = "k", count = 2, size = { fixed = "1KB" } }]
        class = [{ name = "put", keys = "k", op = "put", streams = 2, resend = { chance = 1.0 } }]
    "#;
    catches("no-receipt", "P3.a", |builder| {
        let cluster = builder.start();
        let mut trial = Trial::on(&cluster);
        trial.run(RESEND);
        Some(trial.judge())
    });
}

#[test]
fn f_a_a_feed_that_leaves_out_deletes_is_caught() {
    let workload = include_str!("../../../bench/workloads/feed.toml").replace("\"10s\"", "\"3s\"");
    catches("no-delete-in-feed", "F.a", |builder| {
        let cluster = builder.start();
        let mut trial = Trial::on(&cluster);
        trial.run(&workload);
        Some(trial.judge())
    });
}

#[test]
fn p4_f_a_skipped_checksum_is_caught() {
    catches("no-checksum", "P4.f", |builder| {
        Lab::run(builder, |lab| {
            let mut trial = Trial::on(lab);
            trial.run(WRITE_EACH);
            let url = format!("kh://{BUCKET}/k/0000000000");
            let body = lab.command().args(["cat", &url]).output().unwrap().stdout;
            // Whichever copy is read, it is damaged; but each block has two good ones.
            for (node, block) in lab.names("storage").iter().zip(body.chunks(16 << 10)) {
                let flipped = || lab.disk(node).flip_where(&block[100..132]) > 0;
                wait_until("the node has its copy", flipped);
            }
            trial.judge()
        })
    });
}

#[test]
fn p1_d_collection_with_no_fence_is_caught() {
    catches("no-fence", "P1.f", |builder| {
        let cluster = builder.set("gateway.max_chunk_age=100ms");
        let cluster = cluster.set("keeper.abandon_after=500ms").set("keeper.grace=1s").start();
        cluster.set_env("gateway-0", "KEELHAUL_DEFECT", "rare-renewal");
        cluster.restart("gateway-0");
        let mut trial = Trial::on(&cluster);
        // A stall cannot be ended from outside, so a slow machine gets a longer one.
        let staged =
            [3, 9, 27].into_iter().any(|stall| outlast_keeper(&cluster, &mut trial, stall));
        assert!(staged, "no upload was collected while it stalled");
        Some(trial.judge())
    });
}

/// Stalls an upload for so many seconds. Says whether its first chunk was collected meanwhile, and
/// it then went on to succeed.
fn outlast_keeper(cluster: &Cluster, trial: &mut Trial<'_>, stall: u32) -> bool {
    let workload = format!(
        r#"
        name = "stall"
        duration = "{duration}s"
        keys = [{{ name = "k", count = 0, size = {{ fixed = "1MiB" }} }}]

        [[class]]
        name = "put"
        keys = "k"
        op = "put"
        streams = 1
        rate = 20.0
        stall = {{ chance = 1.0, after = "512KiB", for = "{stall}s" }}
        "#,
        duration = stall * 5 / 3,
    );
    let collected = || -> f64 {
        let metric = "keelhaul_keeper_collected_chunks_total";
        cluster.names("keeper").iter().map(|keeper| cluster.metric(keeper, metric)).sum()
    };
    let saved = || {
        let listing = cluster.command().args(["ls", &format!("kh://{BUCKET}/k/")]).output();
        String::from_utf8(listing.unwrap().stdout).unwrap().lines().count()
    };

    let (before, saved_before) = (collected(), saved());
    let mut bench = trial.start(&workload);
    wait_until("a chunk is collected", || {
        collected() > before || bench.try_wait().unwrap().is_some()
    });
    let in_time = collected() > before && saved() == saved_before;
    bench.wait().unwrap();
    in_time && saved() > saved_before
}

#[test]
fn p1_b_a_member_that_votes_with_an_old_disk_is_caught() {
    let [holder, lagging, forgetful] = ["catalog-0-0", "catalog-0-1", "catalog-0-2"];
    catches("old-disk-votes", "P1.a", |builder| {
        Lab::run(builder, |lab| {
            let mut trial = Trial::on(lab);
            trial.run(WRITE_EACH);
            let old_disk = lab.disk(forgetful).image();
            lab.kill(lagging);
            trial.run(WRITE_EACH);

            // The second writes are now on one disk, and the other two make a majority.
            lab.kill(holder);
            lab.swap_disk(forgetful, old_disk);
            let log = lab.node(forgetful).log;
            let refusal = format!("without hearing from {holder}");
            let refusals = || fs::read_to_string(&log).unwrap().matches(&refusal).count();
            let earlier = refusals();
            lab.start_node(lagging);
            lab.start_node(forgetful);
            let serves = || lab.get(forgetful, "/readyz").is_some();
            wait_until("the two serve, or say why not", || refusals() > earlier || serves());
            if refusals() > earlier {
                lab.start_all();
            }
            trial.judge()
        })
    });
}

/// Each object is one stripe of 4+2, and its prefill writes every key once.
const WRITE_STRIPES: &str = r#"
    name = "write-stripes"
    duration = "100ms"
    keys = [{ name = "k", count = 24, prefill = true, size = { fixed = "1MiB" } }]
    class = [{ name = "list", keys = "k", op = "list", streams = 1, rate = 1.0 }]
"#;

/// As [`catches`], on seven storage nodes.
fn catches_when_coded(defect: &str, broken: &str, scenario: impl Fn(&Cluster, &mut Trial)) {
    catches_when_staged(defect, broken, |cluster, trial, _| {
        scenario(cluster, trial);
        true
    });
}

/// The same for a scene that may not come about, and is then set again on a new cluster. `scenario` is told
/// whether the defect is planted, and says whether the scene has come about.
fn catches_when_staged(
    defect: &str,
    broken: &str,
    scenario: impl Fn(&Cluster, &mut Trial, bool) -> bool,
) {
    let builder = Cluster::builder().gateways(1).storage(7).set("keeper.dead_after=1s");
    let judge = |builder: Builder, has_defect: bool| {
        let stage = |_| {
            let cluster = builder.clone().start();
            let mut trial = Trial::on(&cluster);
            trial.run(WRITE_STRIPES);
            assert!(cluster.metric("gateway-0", "keelhaul_coded_bytes_total") > 0.0);
            let is_staged = scenario(&cluster, &mut trial, has_defect);
            let report = trial.judge();
            if !has_defect {
                assert_passes(&report);
            }
            is_staged.then_some(report)
        };
        (0..6).find_map(stage).expect("the scene has not come about")
    };
    judge(builder.clone(), false);
    let report = judge(builder.env("KEELHAUL_DEFECT", defect), true);
    assert!(report["cases"][broken].as_u64() > Some(0), "{broken} is not named: {report:#}");
}

#[test]
fn p4_g_a_piece_under_the_wrong_index_is_caught() {
    catches_when_coded("wrong-index", "P4.f", |_, _| {});
}

#[test]
fn p1_b_parity_that_was_not_zeroed_is_caught() {
    let has_defect = Cell::new(false);
    catches_when_coded("dirty-parity", "P1.f", |cluster, trial| {
        let coded = || cluster.metric("gateway-0", "keelhaul_coded_bytes_total");
        let before = coded();
        trial.run(WRITE_STRIPES);
        assert!(coded() > before, "the second writes were all copies");
        cluster.stop_repair();
        // A node that was slow just then may have been given no data, and its loss would need no parity.
        let decoded = || cluster.metric("gateway-0", "keelhaul_decoded_reads_total");
        let has_data = |node: &String| {
            let (before, mut read) = (decoded(), cluster.command());
            cluster.kill(node);
            read.args(["cp", "-r", &format!("kh://{BUCKET}/")]).arg(cluster.dir().join("read"));
            let has_failed = !read.output().unwrap().status.success();
            assert!(
                !has_failed || has_defect.get(),
                "a sound cluster cannot be read without {node}"
            );
            let is_missed = has_failed || decoded() > before;
            if !is_missed {
                cluster.start_node(node);
            }
            is_missed
        };
        cluster
            .wipe(&cluster.names("storage").into_iter().find(has_data).expect("a piece of data"));
        has_defect.set(true);
    });
}

#[test]
fn p1_c_success_with_no_piece_to_spare_is_caught() {
    catches_when_staged("no-spare-piece", "P1.f", |cluster, trial, has_defect| {
        cluster.stop_repair();
        let commits = || cluster.metric("gateway-0", "keelhaul_coded_bytes_total");
        let (nodes, before) = (cluster.names("storage"), commits());
        let (absent, present) = nodes.split_at(2);
        let sealed = |node: &String| cluster.metric(node, "keelhaul_storage_sealed_chunks_total");
        let sealed_before = Vec::from_iter(present.iter().map(sealed));
        // The gateway must not know in advance, or it would write copies.
        absent.iter().for_each(|node| cluster.pause(node));
        let mut bench = trial.start(WRITE_STRIPES);
        wait_until("stripes are on their way", || {
            commits() > before || bench.try_wait().unwrap().is_some()
        });
        // A node that has been slow may get none, so the end of the writes will do too.
        wait_until("the other nodes have sealed pieces", || {
            present.iter().zip(&sealed_before).all(|(node, before)| sealed(node) > *before)
                || bench.try_wait().unwrap().is_some()
        });
        absent.iter().for_each(|node| cluster.kill(node));
        bench.wait().unwrap();
        cluster.wipe("storage-2");
        // The defect acts only on a stripe that went to both absent nodes before the gateway noticed them.
        let is_lost = || {
            let mut read = cluster.command();
            read.args(["cp", "-r", &format!("kh://{BUCKET}/")]).arg(cluster.dir().join("read"));
            !read.output().unwrap().status.success()
        };
        commits() > before && (!has_defect || is_lost())
    });
}

#[test]
fn p4_g_a_node_that_passes_old_pieces_off_at_another_position_is_caught() {
    catches_when_coded("any-position", "P4.f", |cluster, _| {
        let down = |count: usize| {
            let keepers = cluster.names("keeper");
            let marked =
                keepers.iter().map(|it| cluster.metric(it, "keelhaul_keeper_storage_nodes_down"));
            marked.sum::<f64>() == count as f64
        };
        cluster.kill("storage-0");
        cluster.wait_status("its groups have moved", |status| {
            down(1) && status["under_replicated_chunks"] == 0 && status["moving_groups"] == 0
        });
        // No coded group has a node to spare now, until the first is back with its old pieces.
        cluster.kill("storage-1");
        wait_until("the second is given up", || down(2));
        cluster.start_node("storage-0");
        cluster.wait_status("its groups have moved too", |status| {
            down(1) && status["under_replicated_chunks"] == 0 && status["moving_groups"] == 0
        });
        cluster.stop_repair();
        cluster.wipe("storage-2");
    });
}

/// `make build` runs the same script on the release programs.
#[test]
fn the_check_for_defects_in_a_release_can_fail() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/check-no-defects");
    let accepts = |program| Command::new(script).arg(program).output().unwrap().status.success();
    assert!(accepts("/bin/sh".as_ref()) && !accepts(keelhaul()) && !accepts("/absent".as_ref()));
}
