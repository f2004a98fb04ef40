//! What keeps programs of different levels from harming a cluster. A debug build plays the later ones.

use std::fs;
use std::process::Output;

use keelhaul_lab::harness::{REHEARSE, levels_of_nodes};
use keelhaul_lab::{Cluster, wait_until};
use keelhaul_model::level::{Formats, OWN};

const FINISH: [&str; 3] = ["admin", "upgrade", "finish"];

/// It has one object.
fn small_cluster() -> Cluster {
    let cluster = Cluster::builder().gateways(2).storage(3).catalog_shards(1).front().start();
    cluster.run(&["mb", "kh://media"]);
    put(&cluster, "before");
    cluster
}

fn put(cluster: &Cluster, name: &str) {
    let file = cluster.dir().join(name);
    fs::write(&file, name).unwrap();
    cluster.run(&["cp", file.to_str().unwrap(), &format!("kh://media/{name}")]);
}

fn check(cluster: &Cluster, names: &[&str]) {
    names.iter().for_each(|it| assert_eq!(cluster.run(&["cat", &format!("kh://media/{it}")]), *it));
}

fn all_nodes(cluster: &Cluster) -> Vec<String> {
    cluster.nodes().into_iter().map(|it| it.name).chain(["s3-0".into()]).collect()
}

/// Stops a node, and puts it on a program that is so many levels `ahead`.
fn install(cluster: &Cluster, name: &str, ahead: u32) {
    cluster.kill(name);
    cluster.set_env(name, REHEARSE, &ahead.to_string());
}

fn install_everywhere(cluster: &Cluster, ahead: u32) {
    all_nodes(cluster).iter().for_each(|name| install(cluster, name, ahead));
    cluster.start_all();
    cluster.start_node("s3-0");
    cluster.wait_healthy();
}

fn run_ahead(cluster: &Cluster, ahead: u32, arguments: &[&str]) -> Output {
    let mut command = cluster.command();
    cluster.allowing_kills(|| {
        command.env(REHEARSE, ahead.to_string()).args(arguments).output().unwrap()
    })
}

#[track_caller]
fn expect_refusal(output: Output, words: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains(words), "{said}");
}

/// Starts a node on a program that does not fit, and waits until it has said so. It is then stopped.
fn expect_complaint(cluster: &Cluster, name: &str, ahead: u32, words: &str) {
    let node = cluster.node(name);
    cluster.kill(name);
    let log = cluster.dir().join("misfit.log");
    let mut command = cluster.command();
    command.env(REHEARSE, ahead.to_string()).args([&node.role, "--config"]);
    command.arg(node.log.with_file_name("config.toml")).stderr(fs::File::create(&log).unwrap());
    let mut process = scopeguard::guard(command.spawn().unwrap(), |mut it| {
        it.kill().and_then(|()| it.wait()).unwrap();
    });
    wait_until(&format!("{name} says {words:?}"), || {
        let has_ended = process.try_wait().unwrap().is_some();
        let said = fs::read_to_string(&log).unwrap();
        assert!(said.contains(words) || !has_ended, "{name}: {said}");
        said.contains(words)
    });
    assert!(!node.is_ready(), "{name} serves");
}

pub(crate) fn wait_recorded(cluster: &Cluster, member: &str, level: u32) {
    let file = cluster.node(member).data_dir.join(format!("level-{level}"));
    wait_until("a member has recorded the level", || file.exists());
}

#[test]
fn the_version_and_the_status_give_the_release_the_commit_and_the_formats() {
    let cluster = small_cluster();
    let (version, status) = (cluster.run(&["--version"]), cluster.admin_status());
    let program = &status["upgrade"]["programs"][0];
    let [release, commit] = ["release", "commit"].map(|it| program[it].as_str().unwrap());
    let formats: Formats = serde_json::from_value(status["upgrade"]["formats"].clone()).unwrap();
    let levels = format!("level {OWN}, and serves at {}", OWN - 1);
    let expected = format!("keelhaul {release} (commit {commit})\n{levels}\nformats: {formats}\n");
    assert_eq!((version, release), (expected, env!("CARGO_PKG_VERSION")));
    assert_eq!(cluster.run(&FINISH), format!("the cluster is at level {OWN}\n"));
}

#[test]
fn p1_i_an_upgrade_is_not_finished_while_any_node_is_older_or_silent() {
    let cluster = small_cluster();
    install_everywhere(&cluster, 1);
    let member = cluster.node("catalog-0-1").address;
    for (name, shown) in [
        ("storage-1", "storage-1"),
        ("catalog-0-1", &member),
        ("gateway-1", "gateway-1"),
        ("keeper-1", "keeper-1"),
        ("s3-0", "s3-0"),
    ] {
        install(&cluster, name, 0);
        if name != "s3-0" {
            expect_refusal(
                run_ahead(&cluster, 1, &FINISH),
                &format!("{shown}: it does not answer"),
            );
        }
        cluster.start_node(name);
        cluster.wait_status("it is seen to be older", |it| levels_of_nodes(it) == [OWN, OWN + 1]);
        expect_refusal(run_ahead(&cluster, 1, &FINISH), &format!("{shown}: it "));
        assert_eq!(cluster.admin_status()["upgrade"].get("is_finishing"), None);
        install(&cluster, name, 1);
        cluster.start_node(name);
        cluster.wait_healthy();
    }
    assert_eq!(cluster.run(&FINISH), format!("the cluster is at level {}\n", OWN + 1));
}

#[test]
fn p1_i_a_program_that_is_too_old_says_so_and_harms_nothing() {
    let cluster = small_cluster();
    install_everywhere(&cluster, 1);
    cluster.run(&FINISH);
    put(&cluster, "after");
    for name in ["storage-0", "catalog-0-0", "gateway-0", "keeper-0"] {
        expect_complaint(&cluster, name, 0, "this program is too old");
        cluster.start_node(name);
        cluster.wait_healthy();
    }

    // An empty disk knows of no level, so only the others can keep such a node out.
    let member = cluster.node("catalog-0-0").address;
    for name in ["storage-0", "catalog-0-0"] {
        cluster.wipe(name);
        install(&cluster, name, 0);
        cluster.launch(&[name]);
    }
    cluster.wait_status("it names both as too old", |status| {
        let problems =
            || status["problems"].as_array().into_iter().flatten().map(|it| it.to_string());
        let named = |name| problems().any(|it| it.contains(name) && it.contains("too old"));
        named("storage-0") && named(&member)
    });
    put(&cluster, "beside");
    install_everywhere(&cluster, 1);
    check(&cluster, &["before", "after", "beside"]);
}

#[test]
fn p1_i_a_program_that_is_too_new_says_so_unless_it_may_skip_levels() {
    let cluster = small_cluster();
    install_everywhere(&cluster, 1);
    wait_recorded(&cluster, "catalog-0-0", OWN);
    // These share a level with the other nodes, but not the cluster's.
    for name in ["storage-0", "catalog-0-0", "gateway-0", "keeper-0"] {
        expect_complaint(&cluster, name, 2, "this program is too new");
        cluster.set_env(name, REHEARSE, "0");
        cluster.start_node(name);
        cluster.wait_healthy();
    }

    let dir = cluster.dir().to_str().unwrap();
    let settings = ["storage", "catalog", "gateway", "keeper"]
        .map(|it| format!("--set={it}.node.skip_levels=true"));
    let topology = format!("{dir}/topology.toml");
    cluster.run(
        &[&["generate", &topology, dir][..], &settings.each_ref().map(String::as_str)].concat(),
    );
    install_everywhere(&cluster, 2);
    assert_eq!(cluster.admin_status()["level"], OWN + 1);
    check(&cluster, &["before"]);
}

#[test]
fn p1_i_backups_and_the_archive_carry_over_to_the_next_level() {
    let cluster = small_cluster();
    let (dir, keeper) = (cluster.dir().to_str().unwrap(), cluster.node("keeper-0").log);
    let config = keeper.with_file_name("config.toml");
    let back_up = |ahead, name: &str| {
        let file = format!("{dir}/{name}.backup");
        (
            run_ahead(
                &cluster,
                ahead,
                &["catalog", "backup", "--keeper-config", config.to_str().unwrap(), &file],
            ),
            file,
        )
    };
    let recover = |ahead, options: &[&str]| {
        run_ahead(&cluster, ahead, &[&["recover", dir, "--yes"], options].concat())
    };
    install_everywhere(&cluster, 1);
    // Until the upgrade is finished, the older program reads the newer one's.
    let (made, early) = back_up(1, "early");
    assert!(made.status.success(), "{made:?}");
    assert_eq!(fs::read(&early).unwrap().len(), fs::read(back_up(0, "old").1).unwrap().len());
    cluster.run(&FINISH);
    put(&cluster, "after");
    let (made, late) = back_up(1, "late");
    assert!(made.status.success(), "{made:?}");
    expect_refusal(recover(0, &["--backup", &late]), "newer than this program");

    // The archive has notes of both levels.
    cluster.wait_healthy();
    cluster.names("catalog").iter().for_each(|member| cluster.wipe(member));
    let recovered = recover(1, &["--abandon", "shard-0"]);
    assert!(recovered.status.success(), "{recovered:?}");
    check(&cluster, &["before", "after"]);
    assert_eq!(cluster.admin_status()["level"], OWN + 1);

    // A backup from before brings its level back, but not the older program.
    let recovered = recover(1, &["--backup", &early]);
    assert!(recovered.status.success(), "{recovered:?}");
    check(&cluster, &["before"]);
    cluster.wait_status("it says to finish again", |it| {
        it["warnings"].to_string().contains("no going back")
    });
    cluster.wait_healthy();
    assert_eq!(cluster.run(&FINISH), format!("the cluster is at level {}\n", OWN + 1));
}
