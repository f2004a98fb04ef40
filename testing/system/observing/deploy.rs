//! The reference configs and the systemd units are ones that work.

use std::fmt::Debug;
use std::fs;
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::Command;

use keelhaul_lab::{Cluster, TIMEOUT, keelhaul};
use keelhaul_node::config;
use keelhaul_node::pki::Authority;
use serde::de::DeserializeOwned;

use crate::{deployed, has};

const NODES: [(&str, &str); 4] = [
    ("gateway", "gateway-0"),
    ("storage", "storage-0"),
    ("keeper", "keeper-0"),
    ("catalog", "catalog-0-0"),
];

#[test]
fn the_reference_configs_name_every_field_and_its_true_default() {
    check_reference::<keelhaul_gateway::Config>("gateway");
    check_reference::<keelhaul_storage::Config>("storage");
    check_reference::<keelhaul_keeper::Config>("keeper");
    check_reference::<keelhaul_shard::Config>("catalog");
    check_reference::<keelhaul_s3::ConfigFile>("s3");
    let most = keelhaul_s3::Config::MAX_CLIENTS;
    assert!(reference("s3").contains(&format!("\n#max_clients = {most}\n")));
    check_reference::<keelhaul_mirror::ConfigFile>("mirror");
    check_reference::<keelhaul_client::Config>("client");
}

fn check_reference<C: DeserializeOwned + Debug>(role: &str) {
    let parse = |text: &str| config::parse::<C>(text, Path::new(role), &[]);
    let (plain, full) = (reference(role), uncomment(&reference(role), |_| true));
    parse(&full).expect("every field exists");

    // The machine decides these, or they have no default.
    let is_fixed = |line: &str| {
        ![
            "#memory",
            "#max_clients",
            "#sweep_memory",
            "#cache",
            "#threads",
            "#capacity",
            "#throttle",
            "#repair_rate",
            "#quota",
            "#forget_keys_after",
            "#token_file",
            "#metrics_token_file",
            "#tls_certificate",
            "#tls_key",
        ]
        .iter()
        .any(|it| line.starts_with(it))
    };
    let describe = |text: &str| format!("{:#?}", parse(text).expect("a valid config"));
    let (stated, default) = (describe(&uncomment(&plain, is_fixed)), describe(&plain));
    for (stated, default) in stated.lines().zip(default.lines()) {
        assert_eq!(stated, default, "{role}.toml misstates a default");
    }

    // The complaint about an unknown field lists the known ones.
    for table in ["", "node.", "catalog.", "roster."] {
        let unknown = format!("{table}no_such_field=1").parse().expect("an override");
        let complaint =
            config::parse::<C>(&full, Path::new(role), &[unknown]).expect_err("unknown");
        for field in complaint.to_string().split('`').skip(3).step_by(2) {
            let forms = [format!("\n{field} = "), format!("{field}]\n")];
            assert!(forms.iter().any(|form| full.contains(form)), "{role}.toml lacks {field}");
        }
    }
}

#[test]
fn a_config_can_be_checked_without_starting() {
    let dir = tempfile::tempdir().unwrap();
    let mut generate = Command::new(keelhaul());
    generate.arg("generate").arg(deployed("topology.toml")).arg(dir.path());
    assert!(generate.output().unwrap().status.success());
    let home = |name| dir.path().join("nodes").join(name);
    let stranger = Authority::generate("another").unwrap();
    fs::write(dir.path().join("foreign.pem"), stranger.certificate_pem()).unwrap();

    for (role, name) in NODES {
        let passes = |text: &str| {
            let mut command = Command::new(keelhaul());
            command.arg(role);
            let path = home(name).join("config.toml");
            fs::write(&path, text).unwrap();
            command.arg("--config").arg(path).arg("--check").output().unwrap().status.success()
        };
        let good = uncomment(&reference(role), |_| true);
        assert!(passes(&good), "{role}");
        assert!(!passes(&format!("typo = 1\n{good}")), "{role}");
        assert!(!passes(&good.replace("node.key", "../storage-1/node.key")), "{role}");
        assert!(!passes(&good.replace("\"node.", "\"../storage-1/node.")), "{role}");
        assert!(!passes(&good.replace("ca.pem", "../../foreign.pem")), "{role}");
        assert!(!passes(&good.replace(":7420", "")), "{role}");
        assert_eq!(passes(&good.replace("token.pub", "ca.pem")), role != "gateway");
        assert!(!home(name).join("data").exists());
    }
}

#[test]
fn systemd_finds_no_fault_with_the_units() {
    if !has("systemd-analyze") {
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let programs = keelhaul().parent().unwrap().to_string_lossy();
    let mut verify = Command::new("systemd-analyze");
    verify.arg("verify");
    for (role, name) in NODES.into_iter().chain([("s3", "s3-0")]) {
        let unit = fs::read_to_string(deployed(&format!("systemd/keelhaul-{role}@.service")));
        let path = dir.path().join(format!("keelhaul-{role}@{name}.service"));
        fs::write(&path, unit.unwrap().replace("/usr/local/bin", &programs)).unwrap();
        verify.arg(path);
    }
    // A misspelt directive is only a warning.
    let output = verify.output().unwrap();
    let complaints = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !complaints.contains("keelhaul"), "{complaints}");
}

#[test]
fn every_kind_of_node_tells_systemd_when_it_serves_and_when_it_drains() {
    let cluster = Cluster::builder().caching().gateways(1).storage(3).start();
    for (_, name) in NODES {
        let path = cluster.dir().join(format!("{name}.notify"));
        let systemd = UnixDatagram::bind(&path).unwrap();
        systemd.set_read_timeout(Some(TIMEOUT)).unwrap();
        let expect = |state: &str| {
            let mut message = [0; 64];
            let length = systemd.recv(&mut message).expect(state);
            assert_eq!(message[..length].trim_ascii(), state.as_bytes(), "{name}");
        };
        cluster.set_env(name, "NOTIFY_SOCKET", path.to_str().unwrap());
        cluster.restart(name);
        expect("READY=1");
        assert!(cluster.node(name).is_ready(), "{name}");
        cluster.terminate(name);
        expect("STOPPING=1");
    }
}

fn reference(role: &str) -> String {
    fs::read_to_string(deployed(&format!("config/{role}.toml"))).expect("a file of the repository")
}

/// A field that is commented out has no space after its `#`.
fn uncomment(text: &str, wanted: impl Fn(&str) -> bool) -> String {
    let is_field = |line: &str| !line.starts_with("# ") && wanted(line);
    let lines = text.lines().map(|it| if is_field(it) { it.trim_start_matches('#') } else { it });
    lines.collect::<Vec<_>>().join("\n")
}
