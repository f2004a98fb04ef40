//! `keelhaul cluster`, `serve` and `generate`, as scripts use them.

use std::fs;
use std::io::{Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use keelhaul_lab::harness::Harness;
use keelhaul_lab::{
    Builder, Cluster, StartJob, files_under, first_panic, isolated, keelhaul, wait_until,
};

fn is_running(pid: i32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

fn signal(pid: impl ToString, name: &str) {
    let kill =
        Command::new("sh").args(["-c", r#"kill -s "$0" "$1""#, name, &pid.to_string()]).status();
    assert!(kill.is_ok_and(|status| status.success()));
}

/// The standard error of a command that must fail.
fn refusal(command: &mut Command) -> String {
    let output = command.output().expect("keelhaul");
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8_lossy(&output.stderr).into_owned()
}

fn save(cluster: &Cluster, text: &str) {
    let file = cluster.dir().join("note.txt");
    fs::write(&file, text).expect("a file in the cluster's folder");
    cluster.run(&["mb", "kh://notes"]);
    cluster.run(&["cp", &file.to_string_lossy(), "kh://notes/note.txt"]);
}

#[test]
fn a_cluster_goes_down_and_comes_up_with_its_addresses_and_its_data() {
    let cluster = Cluster::builder().catalog_shards(2).gateway_memory("96MiB").start();
    let dir = cluster.dir().to_str().unwrap();
    let counts = ["gateway", "storage", "catalog", "keeper"].map(|role| cluster.names(role).len());
    assert_eq!(counts, [2, 4, 6, 2]);
    let before = cluster.nodes();
    for node in &before {
        assert!(node.data_dir.is_dir() && node.pid.is_some_and(is_running), "{node:?}");
        assert!(cluster.get(&node.name, "/servez").is_some(), "{node:?}");
        wait_until("it has caught up", || cluster.get(&node.name, "/readyz").is_some());
    }
    assert_eq!(cluster.metric("gateway-1", "keelhaul_memory_limit_bytes"), f64::from(96 << 20));
    assert!(cluster.metric("storage-0", "process_resident_memory_bytes") > 0.0);
    save(&cluster, "kept");

    // At once, while the old process may still be dying.
    cluster.allowing_kills(|| signal(cluster.node("storage-0").pid.unwrap(), "KILL"));
    cluster.start_node("storage-0");
    cluster.wait_healthy();

    let pids: Vec<_> = cluster.nodes().iter().map(|node| node.pid.unwrap()).collect();
    cluster.pause("gateway-0");
    cluster.pause("catalog-0-1");
    cluster.run(&["cluster", "down", dir]);
    assert!(!pids.into_iter().any(is_running));
    assert!(cluster.nodes().iter().all(|node| node.pid.is_none()));

    cluster.run(&["cluster", "up", dir, "--detach"]);
    assert!(cluster.nodes().iter().zip(&before).all(|(now, then)| now.address == then.address));
    assert_eq!(cluster.run(&["cat", "kh://notes/note.txt"]), "kept");
    assert!(!fs::read_to_string(cluster.node("catalog-0-0").log).unwrap().contains("Corruption"));
}

#[test]
fn p1_h_a_sound_cluster_is_healthy_as_soon_as_it_says_that_it_serves() {
    for start in [Builder::start, Builder::serve] {
        let cluster = start(Cluster::builder());
        let expect_healthy = |when| {
            let status = cluster.admin_status();
            assert!(status["healthy"] == true, "{when}: {}", status["problems"]);
        };
        expect_healthy("when it is new");

        let dir = cluster.dir().to_str().unwrap();
        cluster.run(&["cluster", "down", dir]);
        cluster.start_all();
        expect_healthy("when it has started again");
    }
}

#[test]
fn in_the_foreground_it_restarts_nodes_and_stops_them_on_ctrl_c() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let mut up = cluster.command();
    let mut up = up.args(["cluster", "up"]).arg(cluster.dir()).stdout(Stdio::null()).job();
    wait_until("it supervises", || cluster.dir().join("pid").exists());

    let first = cluster.node("gateway-0").pid;
    cluster.kill("gateway-0");
    wait_until("it is back", || {
        cluster.node("gateway-0").pid.is_some_and(|pid| Some(pid) != first)
    });
    cluster.wait_healthy();

    signal(up.id(), "INT");
    assert!(up.wait().unwrap().success());
    assert!(cluster.nodes().iter().all(|node| node.pid.is_none()));
}

#[test]
fn starting_a_node_that_refuses_its_folder_fails_though_it_could_not_have_served() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    cluster.kill_all();
    let [own, other] = ["catalog-0-0", "catalog-0-1"].map(|name| cluster.node(name).data_dir);
    fs::remove_dir_all(&own).unwrap();
    fs::rename(other, own).unwrap();
    let _squatter = std::net::TcpListener::bind(cluster.node("catalog-0-2").address).unwrap();
    for (name, reason) in [("catalog-0-0", "refused its folder"), ("catalog-0-2", "lost its port")]
    {
        // The command used to win a race with the node only now and then.
        for _ in 0..30 {
            let has_succeeded = cluster.try_start_node(name);
            cluster.wait_stopped(name);
            assert!(!has_succeeded, "it has {reason}, and `cluster start` succeeded");
        }
    }
}

#[test]
fn starting_a_node_fails_though_it_takes_long_to_refuse_its_folder() {
    start_on_a_slow_and_damaged_folder(|_| {});
}

#[test]
fn starting_a_node_fails_though_it_is_paused_before_it_refuses_its_folder() {
    start_on_a_slow_and_damaged_folder(|cluster| {
        wait_until("it has started", || cluster.node("storage-0").pid.is_some());
        cluster.pause("storage-0");
        std::thread::sleep(std::time::Duration::from_secs(15));
        cluster.resume("storage-0");
    });
}

fn start_on_a_slow_and_damaged_folder(meanwhile: impl FnOnce(&Cluster) + Send) {
    // Whoever opens a leased file waits, as on a slow disk.
    const EMPTY_AND_LEASE: &str = "
import fcntl, os, signal, sys, time
signal.signal(signal.SIGIO, signal.SIG_IGN)
os.remove(sys.argv[1])
with open(sys.argv[1], 'wb') as file:
    fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    print(flush=True)
    time.sleep(15)";
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    cluster.kill("storage-0");
    let superblock = cluster.node("storage-0").data_dir.join("superblock");
    let mut holder = Command::new("python3");
    holder.args(["-c", EMPTY_AND_LEASE]).arg(superblock).stdout(Stdio::piped());
    let mut holder = holder.spawn().expect("python3 does not start");
    holder
        .stdout
        .as_mut()
        .expect("it is piped")
        .read_exact(&mut [0])
        .expect("the file cannot be leased");
    let has_succeeded = std::thread::scope(|scope| {
        scope.spawn(|| meanwhile(&cluster));
        cluster.try_start_node("storage-0")
    });
    holder.wait().expect("the holder is gone");
    cluster.wait_stopped("storage-0");
    assert!(!has_succeeded, "it has refused its folder, and `cluster start` succeeded");
}

#[test]
fn a_node_waits_for_a_port_that_its_predecessor_has_yet_to_let_go() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    cluster.kill("catalog-0-0");
    let url = cluster.node("catalog-0-0").metrics;
    // A killed process keeps it for too short a time to be met on purpose.
    let predecessor = std::net::TcpListener::bind(url.split('/').nth(2).unwrap()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.start_node("catalog-0-0"));
        std::thread::sleep(std::time::Duration::from_millis(400));
        drop(predecessor);
    });
    cluster.wait_healthy();
}

#[test]
fn starting_a_node_fails_if_another_program_answers_for_it() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    cluster.kill("gateway-0");
    let url = cluster.node("gateway-0").metrics;
    let stranger = std::net::TcpListener::bind(url.split('/').nth(2).unwrap()).unwrap();
    std::thread::spawn(move || {
        for mut peer in stranger.incoming().flatten() {
            let _ = peer.read(&mut [0; 4096]);
            let _ = peer.write_all(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n");
        }
    });
    assert!(!cluster.try_start_node("gateway-0"), "the stranger was taken for the node");
}

#[test]
fn bad_wishes_get_a_reason_and_start_nothing() {
    for (wish, reason) in [
        ("--set=keeper.graze=5s", "unknown field `graze`"),
        ("--set=keeper.grace=5", "not a time"),
        ("--set=keepr.grace=5s", "\"keepr\" is not"),
        ("--storage=2", "3 failure domains"),
        ("--set=catalog.cash=1GiB", "unknown field `cash`"),
        ("--catalog-members=4", "3 or 5 members"),
        ("--catalog-members=1", "3 or 5 members"),
        ("--gateways=0", "needs a gateway"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let said = refusal(Command::new(keelhaul()).args(["cluster", "up", wish]).arg(dir.path()));
        assert!(said.contains(reason), "{wish}: {said}");
        assert!(!dir.path().join("nodes").exists());
    }
}

#[test]
fn the_single_process_server_keeps_its_data_and_its_folder_to_itself() {
    let server = Cluster::builder().serve();
    save(&server, "one copy");
    assert_eq!(server.admin_status()["copies"], 1);
    let second = ["serve", server.dir().to_str().unwrap(), "--set=keeper.grace=77s"];
    assert!(refusal(server.command().args(second)).contains("is in use"));
    assert!(!fs::read_to_string(server.dir().join("topology.toml")).unwrap().contains("77s"));
    let log = fs::read_to_string(server.node("serve").log).unwrap();
    assert!(log.contains("does not survive losing its disk"), "{log}");

    server.restart("serve");
    assert_eq!(server.run(&["cat", "kh://notes/note.txt"]), "one copy");
    server.wait_healthy();
}

#[test]
fn issued_tokens_have_the_rights_that_were_asked_for() {
    let server = Cluster::builder().serve();
    save(&server, "public");
    let token = server.run(&["token", server.dir().to_str().unwrap(), "--grant", "read:notes/no"]);
    let mut config: toml::Table =
        fs::read_to_string(server.client_config()).unwrap().parse().unwrap();
    config.insert("token".into(), token.trim().into());
    fs::write(server.client_config(), config.to_string()).unwrap();

    assert_eq!(server.run(&["cat", "kh://notes/note.txt"]), "public");
    for forbidden in
        [&["rm", "kh://notes/note.txt"][..], &["cat", "kh://notes/x"], &["admin", "status"]]
    {
        assert!(refusal(server.command().args(forbidden)).contains("not allowed"), "{forbidden:?}");
    }
}

#[test]
fn a_generated_nodes_folder_stands_alone_and_keeps_its_key() {
    let dir = tempfile::tempdir().unwrap();
    let topology = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../deploy/topology.toml");
    let generate = || {
        let output =
            Command::new(keelhaul()).arg("generate").arg(&topology).arg(dir.path()).output();
        let output = output.unwrap();
        assert!(output.status.success());
        let creations = String::from_utf8_lossy(&output.stdout).matches(".toml --create").count();
        (creations, fs::read(dir.path().join("nodes/gateway-1/node.key")).unwrap())
    };
    let (first, second) = (generate(), generate());
    assert_eq!((first.0, second.0, first.1), (5, 0, second.1));

    let elsewhere = tempfile::tempdir().unwrap();
    for (role, name) in [
        ("gateway", "gateway-1"),
        ("storage", "storage-2"),
        ("keeper", "keeper-0"),
        ("catalog", "catalog-0-4"),
    ] {
        let home = elsewhere.path().join(name);
        fs::rename(dir.path().join("nodes").join(name), &home).unwrap();
        let mut check = Command::new(keelhaul());
        check.args([role, "--check", "--config"]).arg(home.join("config.toml"));
        assert!(check.status().unwrap().success());
        assert!(refusal(check.arg("--set=node.lisen=x")).contains("unknown field `lisen`"));
        assert!(!home.join("ca.key").exists() && !home.join("token.key").exists());
    }
}

#[test]
fn an_operator_changes_a_cluster_with_its_topology_and_an_admin_token() {
    let cluster = Cluster::start();
    save(&cluster, "kept");
    let (dir, file) = (cluster.dir().to_str().unwrap(), cluster.dir().join("topology.toml"));
    let (topology, roster) = (file.to_str().unwrap(), cluster.dir().join("roster.json"));
    let first_roster = fs::read(&roster).unwrap();
    let name = "name = \"storage-3\"\n";
    let drained =
        fs::read_to_string(&file).unwrap().replace(name, &format!("{name}drain = true\n"));
    fs::write(&file, drained).unwrap();
    cluster.run(&["generate", topology, dir]);
    cluster.run(&["admin", "apply", dir]);
    cluster.wipe("storage-3");
    assert_eq!(cluster.admin_status()["under_replicated_chunks"], 0);
    cluster.start_node("storage-3");

    // Here nothing is really restarted.
    let log = cluster.dir().join("restarted");
    let with = format!("echo $ROLE $NAME $HOST >> {}", log.display());
    cluster.run(&["admin", "restart", topology, "--with", &with, "--from=gateway-1"]);
    let expected = ["gateway gateway-1", "keeper keeper-0", "keeper keeper-1"];
    assert_eq!(fs::read_to_string(log).unwrap(), expected.join(" 127.0.0.1\n") + " 127.0.0.1\n");

    let apply = || refusal(cluster.command().args(["admin", "apply", dir]));
    fs::write(&roster, first_roster).unwrap();
    assert!(apply().contains("revision 1, and 2 is in force"));
    fs::write(cluster.dir().join("cluster-id"), "another").unwrap();
    assert!(apply().contains("another cluster"));
    assert_eq!(cluster.run(&["cat", "kh://notes/note.txt"]), "kept");
}

#[test]
fn p1_b_generate_and_apply_both_refuse_to_give_a_shard_other_members() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let (dir, file) = (cluster.dir().to_str().unwrap(), cluster.dir().join("mistake.toml"));
    let topology = fs::read_to_string(cluster.dir().join("topology.toml")).unwrap();
    fs::write(&file, topology.replace("name = \"catalog-0-2\"", "name = \"other\"")).unwrap();
    let generate = ["generate", file.to_str().unwrap(), dir];
    let reason = "shard 0 consists of catalog-0-0, catalog-0-1, catalog-0-2";
    assert!(refusal(cluster.command().args(generate)).contains(reason));
    assert!(!cluster.dir().join("nodes/other").exists());

    cluster.run(&[&generate[..], &["--new-catalog"]].concat());
    assert!(refusal(cluster.command().args(["admin", "apply", dir])).contains(reason));
}

#[test]
fn p1_h_changes_that_are_made_at_once_take_turns_and_a_refused_one_leaves_no_trace() {
    let cluster = Cluster::builder().gateways(1).storage(7).start();
    let remove = |name| {
        let mut command = cluster.command();
        command.args(["cluster", "remove"]).arg(cluster.dir()).arg(name).job()
    };
    // The coded groups need six of the seven.
    let removals = ["storage-0", "storage-1", "storage-2"].map(remove);
    let successes = removals.map(|mut removal| removal.wait().unwrap().success());
    assert_eq!(successes.iter().filter(|it| **it).count(), 1);
    assert_eq!(cluster.names("storage").len(), 6);
    cluster.run(&["cluster", "apply", cluster.dir().to_str().unwrap()]);
    cluster.wait_healthy();
}

/// Three machines, which are addresses of the loopback network that no other test has.
const THREE_MACHINES: &str = r#"
    nodes = [
        { name = "gateway-{0..1}", role = "gateway", machine = "m{1..2}", port = 7400 },
        { name = "storage-{0..2}", role = "storage", machine = "m{1..3}", port = 7410 },
        { name = "catalog-0-{0..2}", role = "catalog", machine = "m{1..3}", port = 7420 },
        { name = "keeper-0", role = "keeper", machine = "m3", port = 7430 },
    ]
    machines."m{1..3}" = { host = "127.SUBNET.{1..3}", cores = 2, memory = "1GiB" }
"#;

/// A folder in which bundles run, until it is dropped.
struct Machines(tempfile::TempDir);

impl Machines {
    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(keelhaul());
        command
            .args(line.split(' '))
            .current_dir(&self.0)
            .env("KEELHAUL_CONFIG", "farm/client.toml");
        command
    }

    fn run(&self, line: &str) -> String {
        let output = self.command(line).output().expect("keelhaul");
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8_lossy(&output.stdout).into_owned()
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        for n in 1..=3 {
            self.command(&format!("machine down bundles/m{n} --force")).output().ok();
        }
        let logs = files_under(self.0.path()).into_iter().filter(|file| file.ends_with("log"));
        let panic = logs.filter_map(|log| first_panic(&fs::read_to_string(log).ok()?)).next();
        assert!(std::thread::panicking() || panic.is_none(), "{panic:?}");
    }
}

#[test]
fn each_machine_starts_its_nodes_from_its_bundle_alone() {
    let machines = Machines(tempfile::tempdir().unwrap());
    let path = |name: &str| machines.0.path().join(name);
    let subnet = format!("{}.{}", rand::random_range(1..255), rand::random::<u8>());
    fs::write(path("topology.toml"), THREE_MACHINES.replace("SUBNET", &subnet)).unwrap();
    machines.run("generate topology.toml farm --bundles bundles");
    fs::rename(path("farm/nodes"), path("elsewhere")).unwrap();
    let files = walkdir::WalkDir::new(path("bundles/m3")).into_iter().flatten();
    let keys = files.filter(|file| file.path().extension().is_some_and(|it| it == "key"));
    assert_eq!(keys.count(), 3, "it has its own nodes' keys, and no others");

    (1..=3).for_each(|n| drop(machines.run(&format!("machine up bundles/m{n} --create --detach"))));
    let is_healthy = || machines.command("admin status").output().unwrap().status.success();
    wait_until("the cluster is healthy", is_healthy);
    machines.run("mb kh://notes");
    machines.run("cp topology.toml kh://notes/");

    machines.run("machine down bundles/m1 --force");
    assert_eq!(machines.run("machine status bundles/m1").matches("down").count(), 3);
    let said = refusal(&mut machines.command("machine up bundles/m1 --create --detach"));
    assert!(said.contains("created only once") && !said.contains("starting"), "{said}");
    // Bundles that are written again keep their data.
    fs::rename(path("elsewhere"), path("farm/nodes")).unwrap();
    machines.run("generate topology.toml farm --bundles bundles");
    machines.run("machine up bundles/m1 --detach");
    wait_until("the cluster is healthy again", is_healthy);
    assert!(machines.run("cat kh://notes/topology.toml").contains(&subnet));

    let shard = r#"{ name = "new-{0..2}", role = "catalog", shard = 1, machine = "m{1..3}", port = 7422 },"#;
    let grown = THREE_MACHINES
        .replace("SUBNET", &subnet)
        .replace("nodes = [", &format!("nodes = [{shard}"));
    // Meanwhile gateway-1 is removed.
    let grown = grown.replace("gateway-{0..1}", "gateway-0").replace("m{1..2}", "m1");
    fs::write(path("topology.toml"), grown).unwrap();
    let advice = machines.run("generate topology.toml farm --bundles bundles");
    assert!(advice.contains("--create") && advice.contains("m1, m2, m3"), "{advice}");
    (1..=3).for_each(|n| drop(machines.run(&format!("machine up bundles/m{n} --create --detach"))));
    machines.run("admin apply farm");
    assert!(machines.run("machine status bundles/m2").contains("gateway-1 has been removed"));
    machines.run("machine down bundles/m2 --removed");
    let status = machines.run("machine status bundles/m2");
    assert!(!status.contains("gateway-1") && !status.contains("down"), "{status}");
    assert!(machines.run("cat kh://notes/topology.toml").contains(&subnet));
}

/// A text, and what is to take its place.
type Edit = (&'static str, &'static str);

/// Machines with no bundles yet, and what generates those from an edit of [`THREE_MACHINES`].
fn three_machines() -> (Machines, impl Fn(&Machines, &[Edit])) {
    let subnet = format!("{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let generate = move |machines: &Machines, edits: &[Edit]| {
        let text = THREE_MACHINES.replace("SUBNET", &subnet);
        let text = edits.iter().fold(text, |text, (old, new)| text.replace(old, new));
        fs::write(machines.0.path().join("topology.toml"), text).expect("a topology");
        machines.run("generate topology.toml farm --bundles bundles");
    };
    (Machines(tempfile::tempdir().expect("a folder")), generate)
}

#[test]
fn a_machine_that_restarts_its_nodes_follows_its_bundle() {
    let (machines, generate) = three_machines();
    generate(&machines, &[]);
    let mut supervisor = machines.command("machine up bundles/m2 --create").job();
    wait_until("it supervises", || machines.0.path().join("bundles/m2/pid").exists());
    generate(&machines, &[("gateway-{0..1}", "gateway-0"), ("m{1..2}", "m1")]);
    machines.run("machine down bundles/m2 --removed --force");
    std::thread::sleep(std::time::Duration::from_secs(2));
    let status = machines.run("machine status bundles/m2");
    machines.run("machine down bundles/m2 --force");
    supervisor.wait().unwrap();
    assert!(!status.contains("gateway-1"), "{status}");
}

#[test]
fn a_bundle_renews_the_files_of_a_node_that_may_still_drain() {
    let (machines, generate) = three_machines();
    generate(&machines, &[]);
    machines.run("rotate certificates farm");
    generate(&machines, &[("gateway-{0..1}", "gateway-0"), ("m{1..2}", "m1")]);
    let read =
        |home| fs::read(machines.0.path().join(home).join("nodes/gateway-1/node.pem")).unwrap();
    assert!(read("bundles/m2") == read("farm"));
}

#[test]
fn a_restart_stops_at_a_front_that_does_not_come_back() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    cluster.run(&["cluster", "add", cluster.dir().to_str().unwrap(), "s3"]);
    let status = cluster.run(&["cluster", "status", cluster.dir().to_str().unwrap(), "--json"]);
    let front = serde_json::from_str::<serde_json::Value>(&status).unwrap()["fronts"][0].take();
    let front: keelhaul_lab::NodeStatus = serde_json::from_value(front).unwrap();
    wait_until("the front is ready", || front.is_ready());
    // Its other threads run on until the one that got the signal has had a turn on a core.
    let with = format!(
        "--with=[ $ROLE != s3 ] || while grep -L stopped /proc/{0}/task/*/status | grep -q .; do kill -STOP {0}; done",
        front.pid.unwrap()
    );
    let mut restart = cluster.command();
    restart
        .args(["admin", "restart", "--from=s3-0", &with])
        .arg(cluster.dir().join("topology.toml"));
    assert!(refusal(&mut restart).contains("s3-0 has not come back"));
}

#[test]
fn a_restart_does_not_go_by_the_health_of_another_cluster() {
    let (cluster, (machines, generate)) = (Cluster::builder().serve(), three_machines());
    generate(&machines, &[("storage-", "disk-")]);
    let mut restart = cluster.command();
    restart.args(["admin", "restart", "--with=true"]).arg(machines.0.path().join("topology.toml"));
    assert!(refusal(&mut restart).contains("that of another"));
}

#[test]
fn one_entry_gives_each_machine_its_disks_and_none_is_used_before_it_is_mounted() {
    isolated(|| {
        let (disks, machines) =
            (tempfile::tempdir().unwrap(), Machines(tempfile::tempdir().unwrap()));
        let disk = |number: u8| disks.path().join(format!("d{number}"));
        let mount = |number| {
            let mount =
                Command::new("mount").args(["-t", "tmpfs", "disk"]).arg(disk(number)).status();
            assert!(mount.unwrap().success());
        };
        (0..3).for_each(|number| fs::create_dir(disk(number)).unwrap());
        (0..2).for_each(mount);
        let entry = format!(
            r#"nodes = [{{ name = "bulk", role = "storage", machine = "m3", port = 7500, class = "hdd", disks = "{}/d{{0..2}}" }},"#,
            disks.path().display()
        );
        let topology = THREE_MACHINES.replace("SUBNET", "0.0").replace("nodes = [", &entry);
        fs::write(machines.0.path().join("topology.toml"), topology).unwrap();
        machines.run("generate topology.toml farm --bundles bundles");
        (1..=2).for_each(|n| {
            drop(machines.run(&format!("machine up bundles/m{n} --create --detach")))
        });
        let said =
            refusal(&mut machines.command("storage --config farm/nodes/bulk-d2/config.toml"));
        assert!(said.contains("no disk is mounted on"), "{said}");
        assert_eq!(fs::read_dir(disk(2)).unwrap().count(), 0);

        mount(2);
        machines.run("machine up bundles/m3 --create --detach");
        let is_healthy = || machines.command("admin status").output().unwrap().status.success();
        wait_until("the cluster is healthy", is_healthy);
        assert!(machines.run("admin status --json").contains("bulk-d2"));
        assert!((0..3).all(|number| fs::read_dir(disk(number)).unwrap().count() > 0));
    });
}

#[test]
fn the_guides_topology_of_a_hundred_machines_is_valid() {
    let guide = include_str!("../../docs/operate/deployment.md");
    let topology = guide.split("```").find_map(|block| block.strip_prefix("toml\nnodes"));
    let machines = Machines(tempfile::tempdir().unwrap());
    fs::write(machines.0.path().join("t.toml"), format!("nodes{}", topology.unwrap())).unwrap();
    machines.run("generate t.toml farm --bundles bundles");
    assert!(machines.run("machine status bundles/disks-59").contains("store060.farm.example:7522"));
}

#[test]
fn the_planning_guides_topologies_are_valid() {
    let guide = include_str!("../../docs/operate/planning.md");
    let topologies = Vec::from_iter(guide.split("```").filter_map(|it| it.strip_prefix("toml\n")));
    assert_eq!(topologies.len(), 3);
    for topology in topologies {
        let machines = Machines(tempfile::tempdir().unwrap());
        fs::write(machines.0.path().join("t.toml"), topology).unwrap();
        machines.run("generate t.toml farm --bundles bundles");
    }
}

/// Says whether the harness failed a test that did only `story`.
fn harness_objects(builder: Builder, story: impl FnOnce(&Harness)) -> bool {
    let cluster = Harness::start(builder);
    story(&cluster);
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| drop(cluster))).is_err()
}

#[test]
fn the_harness_fails_a_test_in_which_a_node_has_panicked() {
    let objects = harness_objects(Cluster::builder().env("KEELHAUL_DEFECT", "panics"), |cluster| {
        cluster.fill("objects", 200);
        cluster.verify();
        cluster.wait_healthy();
        let log = fs::read_to_string(cluster.node("gateway-0").log).expect("a log");
        println!("gateway-0 has panicked {} times", log.matches("panicked at").count());
        assert!(log.contains("panicked at"), "the scene was not set");
    });
    assert!(objects, "a gateway panicked, and the test passed");
}

#[test]
fn the_harness_allows_only_the_panics_by_which_the_logs_engine_reports_errors() {
    let panic =
        |place, message| first_panic(&format!("thread 'a' panicked at {place}:\n{message}"));
    let (engine, failed_sync) = ("/raft-engine-0.4.2/src/a.rs", "an `Err` value: Os { code: 5 }");
    assert_eq!(panic(engine, failed_sync), None);
    assert!(panic(engine, "index out of bounds").is_some());
    assert!(panic("crates/shard/src/a.rs", failed_sync).is_some());
}

#[test]
fn the_harness_fails_a_test_in_which_a_node_has_aborted() {
    let objects = harness_objects(Cluster::builder(), |cluster| {
        signal(cluster.node("storage-0").pid.expect("a process"), "ABRT");
        // Even a node that may stop may not crash.
        cluster.wait_stopped("storage-0");
        cluster.fill("objects", 20);
        cluster.verify();
    });
    assert!(objects, "a storage node aborted, and the test passed");
}

/// As the kernel kills one when memory is short.
#[test]
fn the_harness_fails_a_test_in_which_another_has_killed_a_node() {
    let objects = harness_objects(Cluster::builder(), |cluster| {
        let pid = cluster.node("storage-0").pid.expect("a process");
        signal(pid, "KILL");
        cluster.start_node("storage-0");
        // A later kill of the test's own does not hide it.
        cluster.kill_all();
    });
    assert!(objects, "a storage node was killed, and the test passed");
}

#[test]
fn the_harness_fails_a_test_in_which_a_node_has_given_up_unless_that_was_expected() {
    for is_expected in [false, true] {
        let objects = harness_objects(Cluster::builder().storage(3), |cluster| {
            let folder = cluster.node("catalog-0-0").data_dir;
            fs::rename(&folder, folder.with_extension("aside")).expect("a data folder");
            wait_until("it has ended", || cluster.node("catalog-0-0").pid.is_none());
            if is_expected {
                cluster.excuse_exit("catalog-0-0");
            }
            // A later start does not hide it.
            cluster.start_node("catalog-0-0");
        });
        assert_eq!(objects, !is_expected);
    }
}

#[test]
fn the_harness_passes_a_test_in_which_all_is_well() {
    assert!(!harness_objects(Cluster::builder(), |cluster| cluster.fill("objects", 200)));
}

#[test]
fn an_output_that_cannot_be_written_fails_only_the_commands_whose_result_it_is() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    for (line, code) in [
        ("generate topology.toml .", 0),
        ("cluster add . gateway", 0),
        ("cluster up . --detach", 0),
        ("cluster status .", 1),
        ("token . --subject=job --grant=all:*", 1),
        ("recover . --yes", 1),
    ] {
        let (full, mut command) = (|| fs::File::create("/dev/full").unwrap(), cluster.command());
        command.current_dir(cluster.dir()).args(line.split(' ')).stdout(full()).stderr(full());
        assert_eq!(command.status().unwrap().code(), Some(code), "{line}");
    }
    cluster.wait_healthy();
}
