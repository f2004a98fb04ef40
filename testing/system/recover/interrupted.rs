//! A run that is killed, whatever the cluster does next, and then another command.

use std::fs;
use std::time::Duration;

use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::folders::lose_archive;
use keelhaul_lab::{Cluster, KIB, random_bytes};

use crate::machines::{install, owners_folder};
use crate::restores::{back_up, farm};
use crate::{count, members, recover, refusal, run_until, save};

const NO_LOSS: &str = "No confirmed write is known to be lost";

/// Kills a run when it has said `words`. The kill may land in the next step.
pub(crate) fn interrupt(cluster: &Cluster, options: &[&str], words: &str) {
    let mut command = recover(cluster, cluster.dir(), &[&["--yes"], options].concat());
    cluster.allowing_kills(|| {
        let mut child = run_until(&mut command, words);
        child.kill().unwrap();
        child.wait().unwrap();
    });
}

/// Restarts every node, and says whether the cluster then confirms a put of this object.
async fn restart_and_put(farm: &mut Farm, number: u64) -> bool {
    farm.cluster.kill_all();
    farm.cluster.start_down_nodes();
    farm.client = connect(&farm.cluster, |_| {}).0;
    let (client, name) = (farm.client.with_timeout(Duration::from_secs(15)), number.to_string());
    client.put(BUCKET, &name, random_bytes(number, KIB), Default::default()).await.is_ok()
}

/// A restore is killed, and a recovery follows. Then the same, the other way round.
async fn each_command_does_only_its_own_work_after_a_kill_at(step: &str) {
    let mut farm = farm(2).await;
    save(&farm, 0..20, KIB).await;
    let backup = back_up(&farm);
    save(&farm, 20..40, KIB).await;
    farm.cluster.wait_healthy();

    interrupt(&farm.cluster, &["--backup", &backup], step);
    let is_saved = restart_and_put(&mut farm, 100).await;
    let unasked = refusal(&mut recover(&farm.cluster, farm.cluster.dir(), &[]));
    assert!(unasked.contains("shard 1: ") && unasked.contains("add --yes"), "{unasked}");
    let said = farm.cluster.recover(&[]);
    assert!(!said.contains("backup, which") && !said.contains("lacks confirmed"), "{said}");
    assert_eq!(count(&mut farm, 0..20, KIB).await, 20);
    assert!(count(&mut farm, 100..101, KIB).await == 1 || !is_saved);
    // The salvage of a restore that has ended is its undo, and no copy of the catalog.
    let has_ended = step == "loaded" && (is_saved || !said.contains("was interrupted"));
    assert_eq!(count(&mut farm, 20..40, KIB).await, if has_ended { 0 } else { 20 });

    save(&farm, 40..60, KIB).await;
    farm.cluster.wait_healthy();
    interrupt(&farm.cluster, &[], step);
    let is_saved = restart_and_put(&mut farm, 101).await;
    let said = farm.cluster.recover(&["--backup", &backup]);
    assert_eq!(count(&mut farm, 0..102, KIB).await, 20);
    let undo = said.split_whitespace().rfind(|word| word.contains("salvage-")).unwrap();
    farm.cluster.recover(&["--backup", undo.trim_end_matches('.')]);
    assert_eq!(count(&mut farm, 40..60, KIB).await, 20);
    assert!(count(&mut farm, 101..102, KIB).await == 1 || !is_saved);
}

macro_rules! kill_at {
    ($($name:ident: $step:literal,)*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        async fn $name() {
            each_command_does_only_its_own_work_after_a_kill_at($step).await;
        }
    )*};
}

kill_at! {
    another_command_follows_a_kill_while_nodes_retire: "retiring",
    another_command_follows_a_kill_after_the_salvage: "salvaged",
    another_command_follows_a_kill_while_configs_are_written: "writing the configs",
    another_command_follows_a_kill_before_the_load: "waiting until",
    another_command_follows_a_kill_after_the_load: "loaded",
}

/// As after a kill just after the load, or in a copy of the folder that was taken while the command waited.
#[tokio::test(flavor = "multi_thread")]
async fn a_salvage_is_not_loaded_again_once_its_generation_has_served() {
    let mut farm = farm(1).await;
    save(&farm, 0..10, KIB).await;
    let (dir, record) = (farm.cluster.dir().to_owned(), farm.cluster.dir().join("recovery.json"));
    let stale = farm.cluster.allowing_kills(|| {
        let mut child = run_until(&mut recover(&farm.cluster, &dir, &["--yes"]), "waiting until");
        let stale = fs::read(&record).unwrap();
        assert!(child.wait().unwrap().success());
        stale
    });
    assert_eq!(count(&mut farm, 0..10, KIB).await, 10);
    save(&farm, 10..30, KIB).await;
    let destroy = |cluster: &Cluster| {
        cluster.wait_healthy();
        cluster.kill_all();
        members(cluster, 0).iter().for_each(|name| cluster.wipe(name));
        fs::write(&record, &stale).unwrap();
    };
    destroy(&farm.cluster);
    assert!(farm.cluster.recover(&[]).contains(NO_LOSS));
    assert_eq!(count(&mut farm, 0..30, KIB).await, 30);

    // Nor does it pass for the catalog when nothing else is left.
    destroy(&farm.cluster);
    lose_archive(&farm.cluster);
    let said = refusal(&mut recover(&farm.cluster, &dir, &["--yes"]));
    assert!(said.contains("give a backup with --backup"), "{said}");
}

/// The first run has done without a shard's members, which were the only ones that had it.
#[tokio::test(flavor = "multi_thread")]
async fn members_that_a_salvage_lacks_are_not_passed_over_unless_they_are_abandoned_again() {
    let farm = farm(2).await;
    save(&farm, 0..40, KIB).await;
    let (cluster, owners) = (&farm.cluster, owners_folder(&farm.cluster));
    cluster.wait_healthy();
    members(cluster, 1).iter().for_each(|name| cluster.kill(name));
    lose_archive(cluster);
    let mut first = recover(cluster, &owners, &["--yes", "--abandon=shard-1"]);
    let mut child = run_until(&mut first, "Install the new configs");
    child.kill().unwrap();
    child.wait().unwrap();
    let reached = [members(cluster, 0), cluster.names("storage")].concat();
    std::thread::scope(|scope| {
        reached.iter().for_each(|name| drop(scope.spawn(|| install(cluster, &owners, name))));
    });
    let all_three = "--abandon catalog-1-0,catalog-1-1,catalog-1-2\n";
    let said = refusal(&mut recover(cluster, &owners, &["--yes"]));
    assert!(said.contains("unheard") && said.contains(all_three), "{said}");

    cluster.launch(&members(cluster, 1));
    let said = refusal(&mut recover(cluster, &owners, &["--yes"]));
    assert!(
        said.contains("have writes that this file may lack") && said.contains(all_three),
        "{said}"
    );
    let plan = refusal(&mut recover(cluster, &owners, &["--abandon=shard-1"]));
    assert!(plan.contains("shard 1: no copy is left") && !plan.contains(NO_LOSS), "{plan}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_salvage_of_a_run_of_the_last_release_is_found_too() {
    let mut farm = farm(1).await;
    save(&farm, 0..10, KIB).await;
    interrupt(&farm.cluster, &[], "waiting until");
    let record = farm.cluster.dir().join("recovery.json");
    let generation = serde_json::from_slice::<serde_json::Value>(&fs::read(&record).unwrap());
    let former = serde_json::json!({
        "generation": generation.unwrap()["file"], "backup": null, "checksum": null, "abandon": [],
        "replaces_token_key": false, "begins_closed": false, "leaves_island": false, "done": "installed",
    });
    fs::write(record, former.to_string()).unwrap();
    farm.cluster.recover(&[]);
    assert_eq!(count(&mut farm, 0..10, KIB).await, 10);
}
