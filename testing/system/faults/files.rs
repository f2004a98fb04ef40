//! The files that commands write for their user, through a power cut on the user's machine.

use std::fs;

use keelhaul_lab::{Cluster, Lab, Loss};

#[test]
fn p1_a_files_that_a_command_has_reported_survive_a_power_cut() {
    // The commands borrow the disk of a storage node, since only nodes have disks that can fail.
    const NODE: &str = "storage-0";
    Lab::run(Cluster::builder().gateways(1).storage(3).catalog_shards(1), |lab| {
        let config = lab.client_config().display().to_string();
        let bytes = fs::read(&config).expect("a config");
        lab.run(&["mb", "kh://media"]);
        lab.run(&["cp", &config, "kh://media/in/a"]);
        lab.kill(NODE);

        let disk = lab.node(NODE).data_dir;
        let path = |name: &str| disk.join(name).display().to_string();
        let keelhaul = |words: &[&str]| {
            let output = lab.command().args(words).env("XDG_CONFIG_HOME", &disk).output();
            assert!(output.as_ref().is_ok_and(|it| it.status.success()), "{words:?}: {output:?}");
        };
        let survives = |words: &[&str], file: &str| {
            keelhaul(words);
            lab.cut_power(&[NODE], Loss::All);
            fs::read(path(file)).ok()
        };
        let copied = survives(&["cp", "kh://media/in/a", &path("new/deep/a")], "new/deep/a");
        let synced = survives(&["sync", "kh://media", &path("mirror")], "mirror/in/a");
        let added = survives(&["profile", "add", "lab", &config], "keelhaul/lab.toml");
        let is_whole = |file: Option<Vec<u8>>| file.is_some_and(|file| file == bytes);
        assert_eq!((is_whole(copied), is_whole(synced), added.is_some()), (true, true, true));
        keelhaul(&["ls", "--profile", "lab", "kh://media"]);
    });
}
