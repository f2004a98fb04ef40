//! What a token cannot reach, and what a certificate cannot pass for.

use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::{Catalog, Options, transport};
use keelhaul_client::{Config, CopyOptions, ErrorKind, ListOptions};
use keelhaul_lab::farm::{BUCKET, Farm, keyed};
use keelhaul_lab::{Cluster, eventually};
use keelhaul_model::chunk;
use keelhaul_model::cluster::node_request::Operation;
use keelhaul_model::cluster::{NodeRequest, Revocation};
use keelhaul_model::object::{Hello, Request, request};
use keelhaul_mux::tls::{self, ClientConfig, Identity, Trust};
use keelhaul_mux::{Budget, Dialer};
use keelhaul_node::gateway::HELLO;
use keelhaul_node::pki::Authority;
use keelhaul_node::{Role, files};
use prost::Message;

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_sees_nothing_of_anothers_and_makes_no_admin_call() {
    let farm = Farm::single().await;
    let written = farm.client.put(BUCKET, "clip", Bytes::from("ours"), keyed("k")).await.unwrap();
    let token = farm.token(&["--grant=all:*", "--tenant=guest", "--subject=owner"]);
    let guest = farm.client_with(&token);
    assert_eq!(guest.list_buckets().await.unwrap(), []);
    guest.create_bucket("mine").await.unwrap();
    let copy = guest.copy(BUCKET, "clip", "mine", "clip", CopyOptions::default()).await;
    assert_eq!(copy.unwrap_err().kind(), ErrorKind::BucketNotFound);

    // The same bucket, name, subject and idempotency key.
    guest.create_bucket(BUCKET).await.unwrap();
    assert_eq!(guest.list_page(BUCKET, &ListOptions::default()).await.unwrap().entries, []);
    assert_eq!(guest.head(BUCKET, "clip", None).await.unwrap_err().kind(), ErrorKind::NotFound);
    let theirs = guest.put(BUCKET, "clip", Bytes::from("theirs"), keyed("k")).await.unwrap();
    assert_ne!(theirs.checksum, written.checksum);
    farm.assert_holds("clip", b"ours").await;

    let refusals = [
        guest.admin_status().await.map(drop),
        guest.admin_view("").await.map(drop),
        guest.admin_policy(None).await.map(drop),
        guest.admin_apply("", b"{}").await,
    ];
    assert_eq!(refusals.map(|result| result.unwrap_err().kind()), [ErrorKind::Forbidden; 4]);
}

/// Whether a caller with these settings is let in by the node `name`, taken for one of `role`.
async fn is_admitted(
    cluster: &Cluster,
    tls: &Arc<ClientConfig>,
    name: &str,
    role: Role,
    hello: &[u8],
) -> bool {
    let address = cluster.node(name).address;
    if role == Role::Catalog {
        let members = cluster.nodes().into_iter().filter(|node| node.role == "catalog");
        let shard = transport::Remote::new(members.map(|node| node.address).collect(), tls);
        let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
        return Catalog::new(Arc::new(shard), options).refresh_map().await.is_ok();
    }
    let dialer =
        Dialer { tls: tls.clone(), budget: Budget::new(1 << 24), config: Default::default() };
    dialer.dial(&address, &role.dns_name(), hello.to_vec().into()).await.is_ok()
}

/// What the cluster trusts, its authority, and another of the same name.
fn authorities(cluster: &Cluster) -> (Trust, Authority, Authority) {
    let read = |name: &str| files::read(&cluster.dir().join(name)).unwrap();
    let (id, trust) = (read("cluster-id"), Trust::from_pem(read("ca.pem").as_bytes()).unwrap());
    let ours = Authority::load(id.trim(), cluster.dir()).unwrap();
    (trust, ours, Authority::generate(id.trim()).unwrap())
}

fn caller(trust: &Trust, authority: &Authority, role: Role) -> Arc<ClientConfig> {
    let pem = authority.issue(role, "caller", &[]).unwrap();
    let identity = Identity::from_pem(pem.certificate.as_bytes(), pem.key.as_bytes()).unwrap();
    tls::client_config(trust, Some(&identity)).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn s_2_only_a_keeper_can_question_a_gateway_and_only_a_gateway_can_tell_it_of_a_revocation() {
    let farm = Farm::single().await;
    let (trust, ours, namesake) = authorities(&farm.cluster);
    let address = &Config::load(farm.cluster.client_config()).unwrap().gateways[0];
    let ask = async |tls, operation: &Operation| {
        let dialer = Dialer { tls, budget: Budget::new(1 << 24), config: Default::default() };
        let (connection, _) = dialer.dial(address, &Role::Gateway.dns_name(), HELLO.into()).await?;
        let request = NodeRequest { operation: Some(operation.clone()) }.encode_to_vec();
        connection.open(keelhaul_mux::Open::new(request)).await?.answer().await
    };
    let entry = Revocation { token_id: "any".into(), ..Revocation::default() };
    for (role, other, operation) in [
        (Role::Keeper, Role::Gateway, Operation::Probe(Default::default())),
        (Role::Gateway, Role::Keeper, Operation::Revoke(entry)),
    ] {
        let stranger = tls::client_config(&trust, None).unwrap();
        let [storage, other] = [Role::Storage, other].map(|it| caller(&trust, &ours, it));
        for tls in [stranger, caller(&trust, &namesake, role), storage, other] {
            let said = ask(tls, &operation).await;
            assert!(said.is_err(), "one who is no {role} was told {said:?}");
        }
        ask(caller(&trust, &ours, role), &operation).await.unwrap();

        // A certificate is no token.
        let dialer = Dialer {
            tls: caller(&trust, &ours, role),
            budget: Budget::new(1 << 24),
            config: Default::default(),
        };
        let (connection, _) =
            dialer.dial(address, &Role::Gateway.dns_name(), HELLO.into()).await.unwrap();
        let list = Request {
            operation: Some(request::Operation::ListBuckets(Default::default())),
            ..Request::default()
        };
        let stream = connection.open(keelhaul_mux::Open::new(list.encode_to_vec())).await.unwrap();
        assert!(stream.answer().await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn inner_nodes_take_no_token_and_no_certificate_of_another_authority_or_role() {
    let cluster = Cluster::builder().caching().gateways(1).storage(3).start();
    let (trust, ours, namesake) = authorities(&cluster);
    let as_role = |authority, role| caller(&trust, authority, role);
    let (keeper, foreign) = (as_role(&ours, Role::Keeper), as_role(&namesake, Role::Keeper));
    let client = tls::client_config(&trust, None).unwrap();
    let token = Config::load(cluster.client_config()).unwrap().token;
    let hello = Hello { token, ..Hello::default() }.encode_to_vec();

    for (name, role) in
        [("storage-0", Role::Storage), ("keeper-0", Role::Keeper), ("catalog-0-0", Role::Catalog)]
    {
        eventually("a keeper is let in", async || {
            is_admitted(&cluster, &keeper, name, role, &[]).await
        })
        .await;
        assert!(!is_admitted(&cluster, &client, name, role, &hello).await, "{name}");
        assert!(!is_admitted(&cluster, &foreign, name, role, &[]).await, "{name}");
    }
    assert!(
        !is_admitted(&cluster, &as_role(&ours, Role::Storage), "keeper-0", Role::Keeper, &[]).await
    );
    // A member leaves its notes on storage nodes, and may ask nothing else of them.
    for (role, is_served) in [(Role::Keeper, true), (Role::Catalog, false)] {
        let (tls, address) = (as_role(&ours, role), cluster.node("storage-0").address);
        let dialer = Dialer { tls, budget: Budget::new(1 << 24), config: Default::default() };
        let (link, _) = dialer.dial(&address, &Role::Storage.dns_name(), "".into()).await.unwrap();
        let operation = Some(chunk::request::Operation::Echo(vec![1]));
        let echo = chunk::Request { id: 1, operation, ..Default::default() }.encode_to_vec();
        let stream = link.open(keelhaul_mux::Open::new(echo)).await.unwrap();
        assert_eq!(stream.answer().await.is_ok(), is_served, "{role}");
    }
    // A certificate is no token, and a storage node cannot pass for a gateway.
    assert!(is_admitted(&cluster, &client, "gateway-0", Role::Gateway, &hello).await);
    assert!(!is_admitted(&cluster, &keeper, "gateway-0", Role::Gateway, &[]).await);
    assert!(!is_admitted(&cluster, &keeper, "storage-0", Role::Gateway, &[]).await);
}

#[test]
fn every_file_that_holds_a_key_or_a_token_is_private() {
    let dir = tempfile::tempdir().unwrap();
    let run = |before: &[&str], after: &[&str]| {
        let mut command = std::process::Command::new(keelhaul_lab::keelhaul());
        assert!(
            command.args(before).arg(dir.path()).args(after).output().unwrap().status.success()
        );
    };
    run(&["generate", concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/topology.toml")], &[]);
    for root in ["authority", "token-key"] {
        for step in ["begin", "switch", "finish", "begin"] {
            run(&["rotate", root], &[step]);
        }
    }
    let mut secrets = 0;
    for entry in walkdir::WalkDir::new(dir.path()).into_iter().map(Result::unwrap) {
        let text = std::fs::read_to_string(entry.path()).unwrap_or_default();
        if text.contains("PRIVATE KEY") || text.contains("\"eyJ") {
            let mode = entry.metadata().unwrap().permissions().mode();
            assert_eq!(mode & 0o077, 0, "{}", entry.path().display());
            secrets += 1;
        }
    }
    assert!(secrets > 10);
}
