//! An operator's mistakes with the catalog's folders. They lose nothing, and the report shows them.

use std::fs;
use std::path::Path;

use keelhaul_lab::{Cluster, wait_until};

use crate::harness::Harness;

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
        wait_until("the member has stopped", || cluster.node(member).pid.is_none());
        assert!(fs::read_to_string(cluster.node(member).log).unwrap().contains("has gone"));
        assert_eq!(cluster.admin_status()["healthy"], false);
        cluster.start_node(member);
    }
    cluster.wait_healthy();
    cluster.restart_all();
    cluster.verify();
}
