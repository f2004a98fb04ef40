//! A short run of the cluster simulator. `make sim` is the long one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Output};

use keelhaul_sim::{TUNABLES, for_each_seed};

const PROGRAM: &str = env!("CARGO_BIN_EXE_keelhaul-sim");
const FIXED: [u64; 6] = [0, 1, 2, 3, 4, 5];
/// Every seed that has found a bug. Any change to the source gives a seed another history, so each
/// of those bugs also has a mutant.
const ONCE_FAILED: &[u64] = &[19, 50, 88, 115, 1115, 1393, 31001936, 47001794];

fn build_checker() {
    let builder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-checker");
    assert!(
        Command::new(builder)
            .args(Path::new(PROGRAM).parent())
            .status()
            .expect("a shell")
            .success()
    );
}

fn simulate(seed: u64, level: &str, defect: &str) -> Output {
    build_checker();
    let mut command = Command::new(PROGRAM);
    command.envs([TUNABLES]).args(["history", &seed.to_string(), "--trace", level]);
    command.env("KEELHAUL_DEFECT", defect).output().expect("the simulator")
}

/// The last line.
fn report(output: &Output) -> serde_json::Value {
    let text = String::from_utf8_lossy(&output.stdout);
    serde_json::from_str(text.lines().last().unwrap_or_default()).expect("a report")
}

fn require_pass(seeds: &[u64]) {
    let run = |index| report(&simulate(seeds[index as usize], "error", ""));
    for_each_seed(0..seeds.len() as u64, 2, run, |index, report| {
        let (seed, violation) = (seeds[index as usize], &report["violation"]);
        assert!(violation.is_null(), "{violation}\nreplay it with: make sim SEEDS=1 SEED={seed}");
        assert!(report["counts"]["call: ok"].as_u64() > Some(0), "seed {seed} did nothing");
    });
}

#[test]
fn a_cluster_keeps_its_promises_under_faults_and_recovers_after_them() {
    require_pass(&FIXED);
}

#[test]
fn a_cluster_keeps_its_promises_in_more_histories() {
    require_pass(&[7, 8, 9, 10, 11, 12, 13, 14]);
}

#[test]
fn seeds_that_once_failed_pass() {
    require_pass(ONCE_FAILED);
}

#[test]
fn a_shard_that_is_added_again_is_not_taken_for_the_one_that_was_removed() {
    require_pass(&[79002364]);
}

#[test]
fn a_seed_always_gives_the_same_trace_and_tracing_changes_nothing() {
    let [first, second, quiet] = ["debug", "debug", "error"].map(|level| simulate(6, level, ""));
    assert!(first.stdout.len() > 100_000 && first.stdout == second.stdout);
    assert_eq!(report(&first), report(&quiet));
}

#[test]
fn a_success_before_the_sync_is_caught() {
    let is_caught = |seed| report(&simulate(seed, "error", "no-sync"))["violation"].is_array();
    // About half of all histories can notice. Over a sixth of the short run must.
    let catching = ONCE_FAILED.iter().copied().chain(FIXED).filter(|seed| is_caught(*seed));
    assert_eq!(catching.take(3).count(), 3);
}

#[test]
fn a_lost_record_is_caught() {
    let report = report(&simulate(0, "error", "lost-records"));
    let lost = report["counts"]["a record was lost"].as_u64().expect("some objects were saved");
    assert_eq!(report["violation"][0], "NoLoss", "{lost} saved objects are gone");
}

/// Each of `events` must happen in some history. They are drawn, and every change to the servers shifts the draws,
/// so as many further histories are run if one is missing.
fn require_focus(flag: &str, seeds: Range<u64>, events: &[&str]) {
    build_checker();
    let run = |seed: u64| {
        let mut command = Command::new(PROGRAM);
        command.envs([TUNABLES]).args(["history", &seed.to_string(), flag]);
        report(&command.output().expect("the simulator"))
    };
    let mut counts = BTreeMap::from_iter(events.iter().map(|it| (*it, 0)));
    for seeds in [seeds.clone(), seeds.end..2 * seeds.end - seeds.start] {
        for_each_seed(seeds, 2, run, |seed, report| {
            let (violation, replay) = (&report["violation"], format!("SEED={seed} SIM={flag}"));
            assert!(violation.is_null(), "{violation}\nreplay it with: make sim SEEDS=1 {replay}");
            for (event, count) in &mut counts {
                *count += report["counts"][event].as_u64().unwrap_or(0);
            }
        });
        if counts.values().all(|count| *count > 0) {
            return;
        }
    }
    panic!("{counts:?}");
}

#[test]
fn p1_h_restarts_in_turn_cost_no_pass_and_hasty_ones_hide_no_loss() {
    require_focus("--only-restarts", 0..8, &["restarts: every machine had its turn"]);
}

#[test]
fn o_80_a_gateway_that_half_works_delays_no_call_and_no_write_takes_effect_twice() {
    let races =
        ["race: put", "race: delete", "race: with a condition", "an upload has moved in time"];
    require_focus("--only-grey", 0..4, &races);
    require_focus("--only-grey", 4..12, &[]);
}

#[test]
fn p5_j_full_links_and_stalls_fail_no_call_move_no_upload_and_cause_no_repair() {
    let events = ["the uploads were coded", "a download was read", "a storm of transfers began"];
    let events = events.map(|it| format!("crowded: {it}"));
    require_focus("--only-load", 0..3, &events.each_ref().map(String::as_str));
    require_focus("--only-load", 8..11, &[]);
}

#[test]
fn p6_a_small_put_does_not_wait_for_a_storm_of_uploads_in_small_sockets() {
    for seed in [33, 42] {
        require_focus("--only-load", seed..seed + 1, &["crowded: a storm of transfers began"]);
    }
}

#[test]
fn o_80_enough_connections_leave_a_slow_gateway_and_none_flaps() {
    require_focus("--only-shares", 0..2, &["shares: a slow gateway was relieved"]);
}

#[test]
fn p1_pieces_that_share_zones_survive_the_loss_of_one() {
    require_focus("--in-zones", 0..4, &["zones: one was down under load"]);
}

#[test]
fn p1_pieces_that_share_zones_survive_the_loss_of_one_in_more_histories() {
    require_focus("--in-zones", 4..8, &[]);
}

#[test]
fn p1_no_rollback_of_the_catalog_denies_a_confirmed_write() {
    require_focus("--only-rollbacks", 0..4, &["rollback: every member lost its disk"]);
}

#[test]
fn p1_the_last_safeguard_of_a_rollback_holds_when_the_others_are_gone() {
    let traps = ["trap: every storage node went back in turn", "trap: two shards claimed a range"];
    require_focus("--only-traps", 0..10, &traps);
}

/// Runs the first `seeds` on every core, as `make sim` does.
fn require_run(flag: &str, seeds: u32) {
    let mut command = Command::new(PROGRAM);
    let output = command.args(["cluster", flag, &format!("--seeds={seeds}")]).output();
    let output = output.expect("the simulator");
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{text}");
    for event in ["Undo Done", "Undo ConditionFailed", "Remove Done", "Remove Locked"] {
        let count = |line: &str| line.strip_suffix(&format!("model: {event}"))?.trim().parse().ok();
        assert!(text.lines().find_map(count) >= Some(2_u64), "too few had {event}: {text}");
    }
}

#[test]
fn v_features_that_meet_on_one_name_keep_to_the_model() {
    require_run("--only-model", 8);
}

#[test]
fn v_the_rules_keep_to_the_model_however_their_commands_arrive() {
    require_run("--only-rules", 200);
}

#[test]
fn mounts_jobs_and_notifiers_keep_their_promises_under_faults() {
    build_checker();
    let mut command = Command::new(PROGRAM);
    let output =
        command.args(["cluster", "--with-folders", "--seeds=4"]).output().expect("the simulator");
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("folder: a file was saved"), "{text}");
}
