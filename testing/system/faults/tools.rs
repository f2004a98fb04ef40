//! A fault that does nothing lets every test pass. So here each is seen to bite.

use std::fs;
use std::io::ErrorKind;
use std::net::TcpStream;
use std::process::Command;
use std::time::{Duration, Instant};

use keelhaul_lab::{CLIENTS, Cluster, Lab, Loss};

#[test]
fn every_kind_of_fault_is_felt() {
    Lab::run(Cluster::builder().gateways(1).storage(3), |lab| {
        lab.run(&["mb", "kh://media"]);
        links(lab);
        clocks(lab);
        disks(lab);
    });
}

fn links(lab: &Lab) {
    let (network, address) = (lab.network(), lab.node("gateway-0").address.parse());
    let dial = |ms| {
        TcpStream::connect_timeout(&address.clone().expect("an address"), Duration::from_millis(ms))
    };
    for (from, to) in [("gateway-0", CLIENTS), (CLIENTS, "gateway-0")] {
        network.cut(&[from], &[to]);
        assert_eq!(dial(200).expect_err("it is cut off").kind(), ErrorKind::TimedOut);
        network.heal();
    }

    network.partition(&["storage-0"], &["keeper-0", "keeper-1"]);
    assert_eq!(lab.admin_status()["healthy"], false);
    dial(60_000).expect("others are not affected");
    network.heal();
    lab.wait_healthy();

    let file = lab.dir().join("file").display().to_string();
    fs::write(&file, vec![1; 1 << 20]).expect("a file");
    network.throttle(CLIENTS, 1 << 20);
    let start = Instant::now();
    lab.run(&["cp", &file, "kh://media/file"]);
    assert!(start.elapsed() > Duration::from_millis(700));
    network.heal();
}

fn clocks(lab: &Lab) {
    let modified = || {
        lab.run(&["cp", &lab.client_config().to_string_lossy(), "kh://media/clock"]);
        let stat: serde_json::Value =
            serde_json::from_str(&lab.run(&["stat", "--json", "kh://media/clock"])).expect("JSON");
        humantime::parse_rfc3339(stat["modified"].as_str().expect("a field")).expect("a time")
    };
    let before = modified();
    // A gateway goes by the storage nodes' clocks.
    let nodes = [lab.names("storage"), lab.names("gateway")].concat();
    nodes.iter().for_each(|node| lab.skew_clock(node, 3_600_000));
    let is_ahead = || modified() >= before + Duration::from_secs(3600);
    keelhaul_lab::wait_until("dates are an hour ahead", is_ahead);
    nodes.iter().for_each(|node| lab.skew_clock(node, 0));
    keelhaul_lab::wait_until("they are right again", || !is_ahead());
}

fn disks(lab: &Lab) {
    lab.lose_disk("storage-0");
    let (disk, dir) = (lab.disk("storage-0"), lab.node("storage-0").data_dir);
    // In another process: one that waits on its own filesystem cannot always be killed.
    let succeeds = |script: &str| {
        let output = Command::new("sh").args(["-ec", script]).current_dir(&dir).output();
        output.expect("sh").status.success()
    };
    assert!(succeeds("echo saved >a; echo unsynced >b; sync a .; echo nameless >c; sync c"));
    lab.cut_power(&["storage-0"], Loss::All);
    assert!(succeeds("grep saved a; test -e b; test ! -s b; test ! -e c"));

    assert_eq!(disk.flip_where(b"saved"), 1);
    assert!(succeeds("grep savee a"));
    disk.set_full(true);
    assert!(!succeeds("echo more >b"));
    disk.set_full(false);
    disk.fail_syncs(true);
    assert!(!succeeds("echo more >b; sync b"));
    disk.fail_syncs(false);
    disk.set_delay(Duration::from_millis(200));
    let start = Instant::now();
    assert!(succeeds("sync b"));
    assert!(start.elapsed() >= Duration::from_millis(200));
}
