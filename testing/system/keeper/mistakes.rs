//! An operator's mistakes with data folders and settings. They lose nothing, and the report shows them.

use std::fs;
use std::path::Path;
use std::process::Command;

use keelhaul_lab::folders::{change_folders, exchange};
use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_lab::{Cluster, files_under, isolated, keelhaul};

fn run(command: &mut Command) {
    assert!(command.output().unwrap().status.success(), "{command:?}");
}

fn set_aside_and_create(folder: &Path) {
    fs::rename(folder, folder.with_extension("aside")).unwrap();
    let config = folder.with_file_name("config.toml");
    run(Command::new(keelhaul()).args(["catalog", "--create", "--config"]).arg(config));
}

fn remove_entries(folder: &Path, prefix: &str) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            fs::remove_dir_all(entry.path()).unwrap();
        }
    }
}

#[test]
fn p1_h_a_member_stops_when_its_files_are_taken_away_while_it_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    let mistakes: [fn(&Path); 3] = [
        |folder| fs::rename(folder, folder.with_extension("aside")).unwrap(),
        |folder| remove_entries(folder, "log-"),
        |folder| remove_entries(folder, "store-"),
    ];
    for (member, mistake) in cluster.names("catalog").iter().zip(mistakes) {
        cluster.fill(member, 20);
        cluster.wait_healthy();
        mistake(&cluster.node(member).data_dir);
        cluster.wait_stopped(member);
        assert!(fs::read_to_string(cluster.node(member).log).unwrap().contains("has gone"));
        assert_eq!(cluster.admin_status()["healthy"], false);
        cluster.start_node(member);
    }
    cluster.wait_healthy();
    cluster.restart_all();
    cluster.verify();
}

#[test]
fn p1_h_it_is_not_healthy_while_a_shard_that_was_created_again_lacks_its_keys() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    cluster.fill("kept", 40);
    change_folders(&cluster, 1, set_aside_and_create);
    let status = cluster.wait_status("its members are up", |it| it["shards"][1]["members_up"] == 3);
    assert!(has_problem(&status, "shard 1 does not serve its keys"), "{status:#}");
    assert_eq!(status["shards"][1]["serves"], false);

    change_folders(&cluster, 1, exchange);
    cluster.wait_healthy();
    cluster.verify();
}

#[test]
fn p1_h_a_storage_node_stops_when_a_data_file_is_removed_while_it_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.fill("kept", 40);
    for (node, kind) in cluster.names("storage").iter().zip(["heap", "large", "small"]) {
        cluster.wait_healthy();
        let mut files = files_under(&cluster.node(node).data_dir);
        files.retain(|file| file.extension().is_some_and(|it| it == kind));
        fs::remove_file(files.iter().min().unwrap()).unwrap();
        cluster.wait_stopped(node);
        cluster.start_node(node);
    }
    cluster.wait_healthy();
    cluster.restart_all();
    cluster.verify();
}

#[test]
fn p1_h_a_storage_node_stops_when_a_file_of_notes_is_removed_while_it_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    cluster.wait_healthy();
    fs::remove_file(cluster.node("storage-0").data_dir.join("notes-1")).unwrap();
    cluster.wait_stopped("storage-0");
    cluster.start_node("storage-0");
    cluster.wait_healthy();
}

#[test]
fn p1_h_a_storage_node_stops_when_another_disk_is_mounted_in_its_place() {
    isolated(|| {
        let cluster = Cluster::builder().storage(3).start();
        let folder = cluster.node("storage-0").data_dir;
        let shell = |script: &str| run(Command::new("sh").args(["-ec", script]).arg(&folder));
        cluster.terminate("storage-0");
        shell(r#"mount -t tmpfs disk "$0""#);
        cluster.start_node("storage-0");
        // The roots of the two have the same number.
        shell(
            r#"mkdir "$0.old"; mount -t tmpfs disk "$0.old"; cp "$0/superblock" "$0.old"
            mount --bind "$0.old" "$0"; umount "$0.old""#,
        );
        cluster.wait_stopped("storage-0");
        shell(r#"umount "$0"; umount "$0""#);
    });
}

#[test]
fn p3_g_a_retention_of_no_time_gets_a_warning() {
    let cluster = Cluster::builder().gateways(1).storage(3).set("keeper.retention=0s").start();
    cluster.wait_status("it warns", |status| status["warnings"][0]["kind"] == "zero_time");
}

#[test]
fn p1_h_a_storage_node_stops_when_its_files_are_replaced_while_it_runs() {
    let cluster = Harness::start(Cluster::builder().storage(3));
    // One file is renamed over its namesake, as rsync does. Or all are written over, as by `cp`.
    let mistakes = [
        r#"for f in *.small; do cp -p "$f" .part && mv .part "$f"; break; done"#,
        r#"cp superblock .old && cp .old superblock"#,
    ];
    for (node, mistake) in cluster.names("storage").iter().zip(mistakes) {
        cluster.fill(node, 40);
        cluster.wait_healthy();
        run(Command::new("sh").args(["-c", mistake]).current_dir(cluster.node(node).data_dir));
        cluster.wait_stopped(node);
        cluster.start_node(node);
    }
    cluster.wait_healthy();
    cluster.verify();
}
