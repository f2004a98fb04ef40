//! What the logs hold when they hold everything, and who may look at the cluster.

use std::collections::BTreeSet;
use std::fs;

use keelhaul_client::Config;
use keelhaul_testkit::{Cluster, wait_until};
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

fn ids(log: &str) -> BTreeSet<String> {
    let events = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    events.filter_map(|event| Some(event["request"].as_str()?.to_owned())).collect()
}
