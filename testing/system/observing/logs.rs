//! What the logs hold when they hold everything, and who may look at the cluster.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use keelhaul_client::Config;
use keelhaul_lab::{Cluster, Front, wait_until};
use serde_json::Value;

const BODY: &str = "the bytes of an object are a secret too";

#[test]
fn a_request_can_be_followed_to_storage_and_no_secret_can() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    let cluster = cluster.env("KEELHAUL_LOG", "trace").env("KEELHAUL_LOG_FORMAT", "json").start();
    let home = |node: &str| cluster.dir().join("nodes").join(node);
    let log = |node: &str| fs::read_to_string(home(node).join("log")).unwrap();
    let mut all = String::new();
    let mut run = |token: &str, arguments: &[&str]| {
        let config = fs::read_to_string(cluster.client_config()).unwrap();
        let mut config: toml::Table = config.parse().unwrap();
        config.insert("token".into(), token.into());
        let path = cluster.dir().join("other.toml");
        fs::write(&path, config.to_string()).unwrap();
        let output = cluster.command().env("KEELHAUL_CONFIG", path).args(arguments).output();
        let (status, log) = output.map(|it| (it.status, it.stderr)).unwrap();
        let log = String::from_utf8(log).unwrap();
        all += &log;
        (status.success(), log)
    };

    let owner = Config::load(cluster.client_config()).unwrap().token;
    let file = cluster.dir().join("file").display().to_string();
    fs::write(&file, BODY).unwrap();
    cluster.run(&["mb", "kh://media"]);
    for arguments in [&["cp", &file, "kh://media/a"][..], &["cat", "kh://media/a"]] {
        let (succeeded, client_log) = run(&owner, arguments);
        assert!(succeeded, "{client_log}");
        wait_until("one id is in the logs of the client, the gateway and a storage node", || {
            let storage = cluster.names("storage").iter().map(|it| log(it)).collect::<String>();
            let [client, gateway, storage] =
                [&client_log, &log("gateway-0"), &storage].map(|log| ids(log));
            client.iter().any(|id| gateway.contains(id) && storage.contains(id))
        });
    }

    let user = cluster.run(&["token", &cluster.dir().to_string_lossy(), "--grant", "all:*"]);
    let (user, forged) = (user.trim(), format!("{}AAAA", &owner[..owner.len() - 4]));
    assert!(!run(&forged, &["ls"]).0);
    for command in ["top", "status-page"] {
        let (succeeded, complaint) = run(user, &[command]);
        assert!(!succeeded && complaint.contains("needs an admin token"), "{complaint}");
    }

    let mut secrets = vec![BODY.to_owned()];
    for token in [&owner, user, &forged] {
        secrets.extend(token.split('.').skip(1).map(|part| part[..40].to_owned()));
    }
    for node in cluster.nodes() {
        let key = fs::read_to_string(home(&node.name).join("node.key")).unwrap();
        secrets.extend(key.lines().filter(|line| line.len() == 64).map(str::to_owned));
        all += &log(&node.name);
    }
    for secret in secrets {
        assert!(!all.contains(&secret), "the logs hold {secret}");
    }
}

/// Whoever read a signature in the log could use it, and would be told it for a request of their own.
#[test]
fn the_s3_front_logs_no_signature() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    let front = Front::start(cluster.command().env("KEELHAUL_LOG", "trace").args(["s3", "--json"]));
    let keys: Value = serde_json::from_str(&front.greeting).unwrap();
    let endpoint = keys["endpoint"].as_str().unwrap();

    let url = cluster.run(&["presign", "kh://media/a", "--endpoint", endpoint]);
    let (target, signature) = url.trim()[endpoint.len()..].rsplit_once('=').unwrap();
    let host = endpoint.trim_start_matches("http://");
    let statuses = [&"0".repeat(64), signature].map(|signature| {
        let (mut socket, mut status) = (TcpStream::connect(host).unwrap(), [0; 12]);
        write!(socket, "GET {target}={signature} HTTP/1.1\r\nhost: {host}\r\n\r\n").unwrap();
        socket.read_exact(&mut status).unwrap();
        status
    });
    let for_prefix = cluster.run(&["presign", "--prefix", "kh://media", "--endpoint", endpoint]);
    let capability = for_prefix.split('/').nth(4).unwrap();
    let mut socket = TcpStream::connect(host).unwrap();
    write!(socket, "GET /_/{capability}/media/b HTTP/1.1\r\n\r\n").unwrap();
    socket.read_exact(&mut [0; 12]).unwrap();
    assert_eq!(statuses, [*b"HTTP/1.1 403", *b"HTTP/1.1 404"]);
    let log = front.log();
    assert!(log.contains("/media/a") && !log.contains(signature), "{log}");
    assert!(log.contains("/media/b") && !log.contains(capability), "{log}");
}

#[test]
fn a_node_that_cannot_reach_the_catalog_says_so() {
    let cluster = Cluster::builder().gateways(1).storage(3).start();
    cluster.kill_all();
    cluster.start_node("gateway-0");
    let log = cluster.node("gateway-0").log;
    wait_until("it complains", || {
        let log = fs::read_to_string(&log).unwrap();
        log.lines().any(|it| it.contains("waiting for the cluster map") && it.contains("refused"))
    });
}

fn ids(log: &str) -> BTreeSet<String> {
    let events = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    // A server's lines have the id in their span, and a client's among their own fields.
    let id =
        |event: Value| Some(event.get("span").unwrap_or(&event)["request"].as_str()?.to_owned());
    events.filter_map(id).collect()
}
