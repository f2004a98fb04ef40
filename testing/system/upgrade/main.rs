//! Folders that earlier programs wrote open whole, after the upgrade step of the changelog.
//!
//! `make-folders` packed them. They are never made again: a new format adds its own beside them.

#![allow(clippy::unwrap_used)]

mod levels;
mod told;

use std::fs;
use std::path::Path;

use keelhaul_client::RevokedUrl;
use keelhaul_lab::farm::connect;
use keelhaul_lab::harness::has_problem;
use keelhaul_lab::{Cluster, isolated};
use tokio::runtime::Runtime;

use crate::told::Told;

/// Unpacks a cluster's folder, takes the upgrade step, and gives `test` the cluster, which is stopped.
fn upgrade(name: &str, test: impl FnOnce(&Cluster, &Told, &Runtime) + Send) {
    let folders =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/system/upgrade/folders");
    let told = fs::read(folders.join(format!("{name}.json"))).unwrap();
    isolated(|| {
        let cluster = Cluster::unpack(&folders.join(format!("{name}.tar.xz")));
        let dir = cluster.dir().to_str().unwrap();
        // The packed certificates and the operator's token expire one day. The other tokens do not.
        for step in ["begin", "switch", "finish"] {
            cluster.run(&["rotate", "authority", dir, step]);
        }
        fs::remove_file(cluster.client_config()).unwrap();

        cluster.run(&["generate", &format!("{dir}/topology.toml"), dir]);
        test(&cluster, &serde_json::from_slice(&told).unwrap(), &Runtime::new().unwrap());
    });
}

fn wait_settled(cluster: &Cluster) {
    cluster.wait_status("it is healthy, and no keys move", |status| {
        status["healthy"] == true && status["changes"].as_array().is_some_and(Vec::is_empty)
    });
}

/// All is there at the first start, and again after a crash. Then it is written to.
fn opens_whole(name: &str, then: impl FnOnce(&Cluster, &Told, &Runtime) + Send) {
    upgrade(name, |cluster, told, runtime| {
        cluster.start_all();
        runtime.block_on(told.check_reads(cluster));
        wait_settled(cluster);
        cluster.restart_all();
        runtime.block_on(told.check_reads(cluster));
        then(cluster, told, runtime);
        runtime.block_on(told.check_usage(cluster));
        runtime.block_on(told.check_writes(cluster));
        runtime.block_on(told.check_expiry(cluster));
        wait_settled(cluster);
    });
}

#[test]
fn a_healthy_cluster_with_coded_objects_opens_whole() {
    opens_whole("ef32bf44-healthy", |cluster, told, runtime| {
        cluster.wait_status("it counts coded bytes", |it| it["coded_bytes"].as_u64() > Some(0));
        // One after another, so that each piece is once computed from the others.
        cluster.stop_repair();
        for node in cluster.names("storage") {
            cluster.kill(&node);
            runtime.block_on(told.check_object(cluster, "coded"));
            cluster.start_node(&node);
        }
        cluster.start_all();
    });
}

#[test]
fn a_cluster_that_is_copying_a_key_range_opens_whole() {
    opens_whole("ef32bf44-copying", |_, _, _| {});
}

#[test]
fn a_cluster_with_a_key_range_between_two_owners_opens_whole() {
    opens_whole("ef32bf44-released", |_, _, _| {});
}

#[test]
fn a_restored_cluster_opens_whole_and_still_holds_collection() {
    opens_whole("ef32bf44-restored", |cluster, _, _| {
        cluster.wait_status("it is held", |status| status["collection_held"] == true);
        cluster.run(&["admin", "resume-collection"]);
        cluster.wait_status("it is not", |status| status["collection_held"] == false);
    });
}

#[test]
fn a_cluster_whose_losses_were_accepted_opens_whole() {
    opens_whole("ef32bf44-overridden", |_, _, _| {});
}

#[test]
fn p3_an_s3_write_that_is_repeated_after_the_upgrade_gets_its_first_answer() {
    opens_whole("ef32bf44-fronted", |cluster, told, _| told.check_s3_receipts(cluster));
}

#[test]
fn an_old_bucket_can_keep_versions_and_have_a_delete_undone() {
    upgrade("ef32bf44-healthy", |cluster, told, runtime| {
        cluster.start_all();
        cluster.run(&["bucket", "set", "kh://media", "--keep-old=forever"]);
        cluster.run(&["rm", "-r", "kh://media/"]);
        assert_eq!(cluster.run(&["ls", "-r", "kh://media/"]), "");
        runtime.block_on(told.undo_and_check(cluster));
    });
}

#[test]
fn the_folder_of_a_single_server_opens_whole() {
    for name in [
        "ef32bf44-single",
        "195dfb0a-single",
        "3cb3b402-single",
        "fff2ca70-single",
        "5bd4df9f-single",
        "acbad161-single",
    ] {
        upgrade(name, |cluster, told, runtime| {
            cluster.start_server(&[]);
            runtime.block_on(told.check_reads(cluster));
            runtime.block_on(told.check_usage(cluster));
            runtime.block_on(told.check_writes(cluster));
            runtime.block_on(told.check_expiry(cluster));
            cluster.wait_healthy();
        });
    }
}

#[test]
fn p1_h_an_upgrade_does_not_hide_that_a_shard_has_gone_back() {
    upgrade("ef32bf44-gone-back", |cluster, told, runtime| {
        cluster.start_down_nodes();
        cluster.wait_status("it is named", |status| has_problem(status, "shard 1 has gone back"));
        let list = cluster.command().args(["ls", "kh://media", "--timeout=2s"]).output().unwrap();
        assert!(!list.status.success(), "the old copy answers");

        cluster.recover(&[]);
        runtime.block_on(told.check_salvage(cluster));
        wait_settled(cluster);
    });
}

#[test]
fn a_cluster_of_the_second_format_opens_whole() {
    opens_whole("195dfb0a-healthy", |_, _, _| {});
}

/// Neither version that was written with a retention can be removed.
fn assert_retained(cluster: &Cluster) {
    for url in ["kh://videos/put", "kh://videos/copy"] {
        let versions = cluster.run(&["ls", url, "--versions", "--json"]);
        let oldest: serde_json::Value =
            serde_json::from_str(versions.lines().nth(1).unwrap()).unwrap();
        let version = format!("--version={}", oldest["version"]);
        let said = cluster.command().args(["rm", url, &version]).output().unwrap().stderr;
        assert!(String::from_utf8(said).unwrap().contains("is locked"), "{url}");
    }
}

#[test]
fn p3_retentions_of_the_second_format_hold_and_their_writes_are_replayed() {
    opens_whole("195dfb0a-configured", |cluster, told, _| {
        told.check_s3_receipts(cluster);
        assert_retained(cluster);
    });
}

#[test]
fn a_cluster_of_the_third_format_opens_whole() {
    opens_whole("3cb3b402-healthy", |_, _, _| {});
}

#[test]
fn p3_retentions_of_the_third_format_hold_and_their_writes_are_replayed() {
    opens_whole("3cb3b402-locked", |cluster, told, _| {
        told.check_s3_receipts(cluster);
        assert_retained(cluster);
    });
}

#[test]
fn a_cluster_of_the_fourth_format_opens_whole() {
    opens_whole("fff2ca70-healthy", |_, _, _| {});
}

#[test]
fn p3_retentions_of_the_fourth_format_hold_and_their_writes_are_replayed() {
    opens_whole("fff2ca70-locked", |cluster, told, _| {
        told.check_s3_receipts(cluster);
        assert_retained(cluster);
    });
}

#[test]
fn a_cluster_of_the_last_release_of_the_fourth_format_opens_whole() {
    opens_whole("5bd4df9f-healthy", |_, _, _| {});
}

/// It takes over from its place, or it would replace the name that someone else has written.
fn assert_mirror_goes_on(cluster: &Cluster) {
    let shown = cluster.run(&["bucket", "show", "kh://copies"]);
    assert!(shown.contains("kh://media/ to kh://copies/"), "{shown}");
    cluster.run(&["cp", "kh://media/early/1", "kh://copies/early/2"]);
    let mut mirror = cluster.command();
    mirror.args(["mirror", "kh://media", "kh://copies", "--once", "--dest-config"]);
    let said =
        String::from_utf8(mirror.arg(cluster.client_config()).output().unwrap().stderr).unwrap();
    assert!(said.contains("someone else has written"), "{said}");
}

#[test]
fn o_111_places_and_quotas_of_the_fourth_format_hold() {
    opens_whole("5bd4df9f-mirrored", |cluster, told, _| {
        told.check_s3_receipts(cluster);
        assert_retained(cluster);
        assert_mirror_goes_on(cluster);
        assert!(cluster.run(&["admin", "policy"]).contains("studio"));
    });
}

#[test]
fn o_126_a_url_that_the_fourth_format_kept_in_the_settings_stays_revoked() {
    upgrade("5bd4df9f-mirrored", |cluster, _, runtime| {
        let client = || runtime.block_on(async { connect(cluster, |_| {}).0 });
        let revoked = || {
            let settings = runtime.block_on(client().bucket_settings("copies")).unwrap();
            Vec::from_iter(settings.revoked_urls.iter().map(|url| url.id))
        };
        cluster.start_all();
        assert_eq!(revoked(), [7]);
        let later = RevokedUrl { id: 8, expires: u64::MAX };
        runtime.block_on(client().revoke_url("copies", later)).unwrap();
        assert_eq!(revoked(), [7, 8]);
        cluster.restart_all();
        assert_eq!(revoked(), [7, 8]);
    });
}

#[test]
fn a_backup_with_a_mirrors_place_among_its_settings_restores_whole() {
    restores_whole_and("5bd4df9f-mirrored", |cluster, runtime| {
        let read = async { connect(cluster, |_| {}).0.bucket_settings("copies").await };
        let revoked = runtime.block_on(read).unwrap().revoked_urls;
        assert_eq!(Vec::from_iter(revoked.iter().map(|url| url.id)), [7]);
    });
}

#[test]
fn a_backup_of_the_second_format_restores_whole() {
    restores_whole("195dfb0a-configured");
}

#[test]
fn a_backup_of_the_third_format_restores_whole() {
    restores_whole("3cb3b402-locked");
}

#[test]
fn a_backup_of_a_catalog_of_the_fourth_format_restores_whole() {
    restores_whole("fff2ca70-locked");
}

fn restores_whole(name: &str) {
    restores_whole_and(name, |_, _| {});
}

fn restores_whole_and(name: &str, then: impl FnOnce(&Cluster, &Runtime) + Send) {
    upgrade(name, |cluster, told, runtime| {
        cluster.start_all();
        cluster.recover(&[&format!("--backup={}", cluster.dir().join("backup").display())]);
        runtime.block_on(told.check_restored(cluster));
        assert_retained(cluster);
        then(cluster, runtime);
    });
}

#[test]
fn o_124_a_change_of_the_second_format_is_finished_and_a_cancelled_rule_stays_so() {
    opens_whole("195dfb0a-configured", |cluster, _, _| {
        let show = || cluster.run(&["bucket", "show", "kh://halved", "--json"]);
        cluster.wait_status("it is in force", |_| show().contains(r#""keep_old":"30d""#));
        cluster.run(&["bucket", "set", "kh://takes", "--keep-old=1h"]);
        assert!(!cluster.run(&["admin", "policy"]).contains("expires  kh://takes"));
        assert_eq!(cluster.run(&["cat", "kh://takes/kept"]), "frames");
    });
}

#[test]
fn a_tagging_and_a_copy_that_have_receipts_of_format_1_are_replayed() {
    upgrade("ef32bf44-tagged", |cluster, told, _| {
        cluster.start_all();
        let front = told.front(cluster);
        let tagging = |words: &str| {
            front("/videos/source?tagging=", &Vec::from_iter(words.split(' ').map(String::from)))
        };
        let put = "-XPUT --data <Tagging><TagSet><Tag><Key>later</Key><Value>1</Value></Tag></TagSet></Tagging>";
        tagging(put);
        let repeat = tagging("-XDELETE -Hidempotency-key:job-17");
        assert!(repeat.starts_with("HTTP/1.1 204"), "{repeat}");
        assert!(tagging("-XGET").contains("later"), "it was applied again");
        assert!(tagging(&format!("{put} -Hidempotency-key:job-17")).contains("Mismatch"));

        let copy = |content_type| {
            let words =
                ["cp", "kh://videos/source", "kh://videos/typed", "--idempotency-key=job-17"];
            cluster.command().args(words).arg(content_type).status().unwrap().code()
        };
        assert_eq!(
            ["--content-type=video/mp4", "--content-type=a/b"].map(copy),
            [Some(0), Some(4)]
        );
    });
}

#[test]
fn the_last_folders_without_a_level_open_whole_and_get_one() {
    opens_whole("6e69178b-healthy", |cluster, _, _| {
        for name in cluster.names("catalog") {
            levels::wait_recorded(cluster, &name, 7);
        }
    });
    opens_whole("6e69178b-mirrored", |cluster, _, _| assert_mirror_goes_on(cluster));
}

#[test]
fn p1_i_a_cluster_of_level_7_opens_whole_and_is_whole_after_the_upgrade() {
    opens_whole("acbad161-healthy", |cluster, told, runtime| {
        assert_eq!(cluster.admin_status()["level"], 7);
        wait_settled(cluster);
        assert_eq!(cluster.run(&["admin", "upgrade", "finish"]), "the cluster is at level 8\n");
        runtime.block_on(told.check_reads(cluster));
    });
}

#[test]
fn the_places_retentions_and_backup_of_level_7_hold() {
    opens_whole("acbad161-mirrored", |cluster, told, _| {
        told.check_s3_receipts(cluster);
        assert_retained(cluster);
        assert_mirror_goes_on(cluster);
    });
    restores_whole("acbad161-mirrored");
}
