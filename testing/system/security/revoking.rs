//! A revocation that succeeds has taken effect at every gateway, and one that may not have fails (O-55).

use std::process::Output;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, Lab, eventually_within};
use keelhaul_model::cluster::Revocation;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::token::Claims;
use tokio::runtime::Runtime;

pub(crate) fn mint(cluster: &Cluster, options: &[&str]) -> String {
    let command = [&["token", cluster.dir().to_str().unwrap(), "--grant=all:*"], options];
    cluster.run(&command.concat()).trim().to_owned()
}

pub(crate) fn client_at(cluster: &Cluster, gateway: &str, token: &str) -> Client {
    let address = cluster.node(gateway).address;
    let pin = |it: &mut Config| {
        (it.gateways, it.discover, it.token) = (vec![address], false, token.into());
    };
    connect(cluster, pin).0
}

async fn is_refused(client: Client) -> bool {
    client.ready().await.is_err_and(|error| error.kind() == ErrorKind::Unauthenticated)
}

pub(crate) fn revocation_of(token: &str) -> Revocation {
    Revocation { token_id: Claims::unverified(token).unwrap().id, ..Revocation::default() }
}

fn revoke(cluster: &Cluster, token: &str) -> Output {
    cluster.command().args(["admin", "revoke", token]).output().unwrap()
}

/// Gives the cluster its first roster without `gateway`, which is not stopped.
async fn leave_out(cluster: &Cluster, operator: &Client, gateway: &str) {
    try_leave_out(cluster, operator, gateway).await.unwrap();
}

async fn try_leave_out(
    cluster: &Cluster,
    operator: &Client,
    gateway: &str,
) -> keelhaul_client::Result<()> {
    let id = std::fs::read_to_string(cluster.dir().join("cluster-id")).unwrap();
    let roster = std::fs::read(cluster.dir().join("roster.json")).unwrap();
    let mut roster: serde_json::Value = serde_json::from_slice(&roster).unwrap();
    roster["gateways"].as_object_mut().unwrap().remove(gateway).unwrap();
    roster["revision"] = (roster["revision"].as_u64().unwrap() + 1).into();
    operator.admin_apply(id.trim(), roster.to_string().as_bytes()).await
}

fn cut_off_from_the_catalog(lab: &Lab, gateway: &str) {
    let members = lab.names("catalog");
    lab.network().partition(&[gateway], &Vec::from_iter(members.iter().map(|it| &**it)));
}

#[test]
fn s_6_a_revocation_reaches_a_gateway_that_is_cut_off_from_the_catalog() {
    Lab::run(Cluster::builder().caching().gateways(2).storage(3).catalog_shards(1), |lab| {
        Runtime::new().unwrap().block_on(async {
            let (stolen, admin) = (mint(lab, &[]), mint(lab, &["--admin"]));
            let thief = client_at(lab, "gateway-0", &stolen);
            thief.ready().await.unwrap();
            cut_off_from_the_catalog(lab, "gateway-0");

            let (operator, entry) = (client_at(lab, "gateway-1", &admin), revocation_of(&stolen));
            operator.admin_policy(Some(Change::Revoke(entry.clone()))).await.unwrap();
            let is_taken = !is_refused(client_at(lab, "gateway-0", &stolen)).await;
            assert!(!is_taken, "the revocation succeeded, and a gateway takes the token");
            let ended = thief.head(BUCKET, "clip", None).await.unwrap_err();
            assert_eq!(ended.kind(), ErrorKind::Unauthenticated);

            operator.admin_policy(Some(Change::Reinstate(entry))).await.unwrap();
            lab.network().heal();
            let is_back = async || client_at(lab, "gateway-0", &stolen).ready().await.is_ok();
            eventually("the token is taken again", is_back).await;
        });
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_a_revocation_fails_and_names_the_gateways_that_have_not_confirmed_it() {
    let cluster = Cluster::builder().caching().gateways(3).storage(3).catalog_shards(1).start();
    let stolen = mint(&cluster, &[]);
    cluster.pause("gateway-1");
    cluster.kill("gateway-2");
    let failed = revoke(&cluster, &stolen);
    assert!(!failed.status.success(), "the revocation succeeded without two gateways");
    let said = String::from_utf8(failed.stderr).unwrap();
    assert!(["is recorded", "gateway-1", "gateway-2"].iter().all(|it| said.contains(it)), "{said}");
    assert!(is_refused(client_at(&cluster, "gateway-0", &stolen)).await);

    cluster.resume("gateway-1");
    cluster.start_node("gateway-2");
    assert!(is_refused(client_at(&cluster, "gateway-2", &stolen)).await);
    eventually("all confirm it", async || revoke(&cluster, &stolen).status.success()).await;
    assert!(is_refused(client_at(&cluster, "gateway-1", &stolen)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_an_operator_who_revokes_their_own_token_is_answered_and_cannot_undo_it() {
    let farm = Farm::replicated(|_| {}).await;
    let own = mint(&farm.cluster, &["--admin"]);
    let (operator, entry) = (client_at(&farm.cluster, "gateway-0", &own), revocation_of(&own));
    farm.cluster.pause("gateway-1");
    let revoke = operator.admin_policy(Some(Change::Revoke(entry.clone())));
    let error = revoke.await.expect_err("a paused gateway has confirmed it");
    assert!(error.to_string().contains("gateway-1"), "{error}");
    farm.cluster.resume("gateway-1");
    assert!(operator.admin_policy(Some(Change::Reinstate(entry))).await.is_err());
    assert_eq!(farm.admin(&["policy"]).lines().count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_a_gateway_that_is_not_in_the_map_serves_only_while_it_reaches_the_root_shard() {
    let farm = Farm::replicated(|_| {}).await;
    let (cluster, token) = (&farm.cluster, mint(&farm.cluster, &[]));
    leave_out(cluster, &farm.client, "gateway-1").await;
    // It has seen that map once it has read the policy.
    let admin = mint(cluster, &["--admin"]);
    client_at(cluster, "gateway-1", &admin).admin_policy(None).await.unwrap();

    let serves = async |gateway| {
        let client = client_at(cluster, gateway, &token);
        let ready = tokio::time::timeout(Duration::from_secs(5), client.ready()).await;
        ready.is_ok_and(|it| it.is_ok())
    };
    cluster.names("catalog").iter().for_each(|member| cluster.pause(member));
    eventually("the unlisted gateway refuses", async || !serves("gateway-1").await).await;
    eventually("the listed one serves", async || serves("gateway-0").await).await;
    cluster.names("catalog").iter().for_each(|member| cluster.resume(member));
    eventually("the unlisted one serves again", async || serves("gateway-1").await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_a_gateway_that_is_not_in_the_map_takes_no_request_after_its_tokens_revocation() {
    let farm = Farm::replicated(|_| {}).await;
    let cluster = &farm.cluster;
    leave_out(cluster, &farm.client, "gateway-1").await;
    let operator = client_at(cluster, "gateway-0", &mint(cluster, &["--admin"]));
    for _ in 0..10 {
        let token = mint(cluster, &[]);
        let reader = client_at(cluster, "gateway-1", &token);
        let head = async || reader.head(BUCKET, "clip", None).await.unwrap_err().kind();
        eventually("it serves", async || head().await == ErrorKind::NotFound).await;
        operator.admin_policy(Some(Change::Revoke(revocation_of(&token)))).await.unwrap();
        assert_eq!(head().await, ErrorKind::Unauthenticated);
    }
}

#[test]
fn s_6_a_gateway_that_is_removed_while_it_is_cut_off_is_told_until_it_knows() {
    Lab::run(Cluster::builder().caching().gateways(2).storage(3).catalog_shards(1), |lab| {
        Runtime::new().unwrap().block_on(async {
            let (stolen, admin) = (mint(lab, &[]), mint(lab, &["--admin"]));
            let operator = client_at(lab, "gateway-1", &admin);
            let revoke = || operator.admin_policy(Some(Change::Revoke(revocation_of(&stolen))));
            cut_off_from_the_catalog(lab, "gateway-0");
            leave_out(lab, &operator, "gateway-0").await;
            eventually("the revocation succeeds", async || revoke().await.is_ok()).await;
            let is_taken = !is_refused(client_at(lab, "gateway-0", &stolen)).await;
            assert!(!is_taken, "the revocation succeeded, and the removed gateway takes the token");

            lab.network().partition(&["gateway-0"], &["gateway-1"]);
            let error = revoke().await.expect_err("it cannot have confirmed this");
            assert!(error.to_string().contains("the former gateway-0"), "{error}");

            // It now reaches the catalog, but still cannot be told.
            lab.network().heal();
            lab.network().partition(&["gateway-0"], &["gateway-1"]);
            eventually("it has signed off", async || revoke().await.is_ok()).await;
        });
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_a_dead_gateway_holds_up_no_revocation_once_it_is_known_to_have_stopped() {
    let cluster = Cluster::builder().caching().gateways(3).storage(3).catalog_shards(1).start();
    let (stolen, admin) = (mint(&cluster, &[]), mint(&cluster, &["--admin"]));
    cluster.kill("gateway-2");
    cluster.run(&["cluster", "remove", cluster.dir().to_str().unwrap(), "gateway-2"]);
    cluster.kill("gateway-1");
    leave_out(&cluster, &client_at(&cluster, "gateway-0", &admin), "gateway-1").await;
    let said = String::from_utf8(revoke(&cluster, &stolen).stderr).unwrap();
    assert!(said.contains("the former gateway-1") && !said.contains("gateway-2"), "{said}");
    cluster.run(&["admin", "forget-gateway", "gateway-1"]);
    assert!(revoke(&cluster, &stolen).status.success());
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_a_revocation_is_not_confirmed_while_a_write_of_the_token_may_commit() {
    let cluster = Cluster::builder().caching().gateways(2).storage(3).catalog_shards(2).start();
    let farm = Farm::on(cluster, |_| {}).await;
    let cluster = &farm.cluster;
    let (stolen, admin) = (mint(cluster, &[]), mint(cluster, &["--admin"]));
    let thief = &client_at(cluster, "gateway-0", &stolen);
    // Of so many names, each shard has some.
    let delete_all = || {
        let delete = async |n: u32| thief.delete(BUCKET, &n.to_string(), Default::default()).await;
        FuturesUnordered::from_iter((0..32).map(delete))
    };
    delete_all().for_each(async |deleted| assert!(deleted.is_ok())).await;
    (0..3).for_each(|member| cluster.pause(&format!("catalog-1-{member}")));
    let mut deletes = delete_all();
    deletes.next().await.unwrap().unwrap();

    for gateway in ["gateway-1", "gateway-0"] {
        let revoke = Some(Change::Revoke(revocation_of(&stolen)));
        let error = client_at(cluster, gateway, &admin).admin_policy(revoke).await.unwrap_err();
        assert!(error.to_string().contains("no answer from shard-1"), "{error}");
    }
    (0..3).for_each(|member| cluster.resume(&format!("catalog-1-{member}")));
    eventually("it is confirmed", async || revoke(cluster, &stolen).status.success()).await;
    assert!(revoke(cluster, &mint(cluster, &[])).status.success());
}

#[test]
fn s_6_a_gateway_that_has_missed_a_revocation_stops_serving() {
    Lab::run(Cluster::builder().caching().gateways(2).storage(3).catalog_shards(2), |lab| {
        Runtime::new().unwrap().block_on(async {
            let (stolen, admin) = (mint(lab, &[]), mint(lab, &["--admin"]));
            let thief = client_at(lab, "gateway-0", &stolen);
            thief.create_bucket(BUCKET).await.unwrap();
            let thief = &thief.with_timeout(Duration::from_secs(3));
            // Of so many names, each shard has some.
            let is_served = async || {
                let head = async |n: u32| thief.head(BUCKET, &n.to_string(), None).await;
                let heads = FuturesUnordered::from_iter((0..32).map(head));
                heads.any(async |it| it.is_err_and(|it| it.kind() == ErrorKind::NotFound)).await
            };
            eventually("it serves", is_served).await;
            let others = ["catalog-0-0", "catalog-0-1", "catalog-0-2", "gateway-1"];
            lab.network().partition(&["gateway-0"], &others);
            // So that it cannot be told.
            lab.pause("gateway-0");
            let revoke = Some(Change::Revoke(revocation_of(&stolen)));
            client_at(lab, "gateway-1", &admin).admin_policy(revoke).await.unwrap_err();
            lab.resume("gateway-0");
            let is_alone = async || {
                let error = thief.head(BUCKET, "a", None).await.unwrap_err();
                error.to_string().contains("may have missed")
            };
            eventually("it stops", is_alone).await;
            assert!(!is_served().await);
            let is_connected = async || {
                let client = client_at(lab, "gateway-0", &stolen);
                let ready = tokio::time::timeout(Duration::from_secs(5), client.ready()).await;
                ready.is_ok_and(|it| it.is_ok())
            };
            eventually("it keeps no connection", async || !is_connected().await).await;
        });
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_a_revocation_waits_for_a_shard_that_holds_the_writes_of_a_gateway_that_has_restarted()
{
    let cluster = Cluster::builder().caching().gateways(1).storage(3).catalog_shards(2).start();
    let farm = Farm::on(cluster, |_| {}).await;
    let (cluster, stolen) = (&farm.cluster, mint(&farm.cluster, &[]));
    let thief = client_at(cluster, "gateway-0", &stolen);
    (0..3).for_each(|member| cluster.pause(&format!("catalog-1-{member}")));
    let delete = async |n: u32| thief.delete(BUCKET, &n.to_string(), Default::default()).await;
    FuturesUnordered::from_iter((0..32).map(delete)).next().await.unwrap().unwrap();
    drop(thief);
    cluster.kill("gateway-0");
    cluster.start_node("gateway-0");
    assert!(!revoke(cluster, &stolen).status.success(), "the shard may yet apply its deletes");
    (0..3).for_each(|member| cluster.resume(&format!("catalog-1-{member}")));
    eventually("it is confirmed", async || revoke(cluster, &stolen).status.success()).await;
}

/// The first has no root to tell it which token another shard refuses. The second may be on an island.
#[test]
fn s_6_a_gateway_stops_serving_for_a_revocation_that_a_shard_has_or_without_half_of_the_storage() {
    Lab::run(Cluster::builder().caching().gateways(2).storage(5).catalog_shards(2), |lab| {
        Runtime::new().unwrap().block_on(async {
            let token = mint(lab, &[]);
            let client = |at| client_at(lab, at, &token).with_timeout(Duration::from_secs(5));
            let (rootless, rooted) = (client("gateway-0"), client("gateway-1"));
            client_at(lab, "gateway-0", &token).create_bucket(BUCKET).await.unwrap();
            // Of so many names, each shard has some.
            let is_served = async |client: &Client| {
                let head = async |n: u32| client.head(BUCKET, &n.to_string(), None).await;
                let heads = FuturesUnordered::from_iter((0..32).map(head));
                heads.any(async |it| it.is_err_and(|it| it.kind() == ErrorKind::NotFound)).await
            };
            eventually("it serves", async || is_served(&rootless).await).await;
            let one = "gateway-0 storage-0 storage-1 storage-2";
            let other = "gateway-1 catalog-0-0 catalog-0-1 catalog-0-2 storage-3 storage-4";
            let [one, other] = [one, other].map(|side| Vec::from_iter(side.split(' ')));
            lab.network().partition(&one, &other);
            // Of the nodes that the first gateway reaches, only the second shard hears of this.
            let operator = client_at(lab, "gateway-1", &mint(lab, &["--admin"]));
            let revoke = Some(Change::Revoke(revocation_of(&mint(lab, &[]))));
            operator.admin_policy(revoke).await.unwrap_err();

            let delete =
                async |client: &Client| client.delete(BUCKET, "a", Default::default()).await;
            let has_missed = async |client: &Client, whom| {
                delete(client).await.is_err_and(|error| error.to_string().contains(whom))
            };
            let have_stopped = async || {
                has_missed(&rootless, "may have missed").await
                    && has_missed(&rooted, "not heard from half of the storage nodes").await
            };
            eventually_within(Duration::from_secs(150), "both stop", have_stopped).await;
            assert!(!is_served(&rootless).await);
            assert!(!is_served(&rooted).await);
            rooted.create_bucket("unseen").await.unwrap_err();
            lab.network().heal();
            for client in [&rootless, &rooted] {
                eventually("it reads again", async || is_served(client).await).await;
                eventually("it writes again", async || delete(client).await.is_ok()).await;
            }
        });
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_a_roster_that_is_on_its_way_is_not_applied_after_its_authors_revocation() {
    let cluster = &Cluster::builder().gateways(2).storage(3).catalog_shards(1).start();
    let stolen = mint(cluster, &["--admin"]);
    let (thief, keepers) = (client_at(cluster, "gateway-0", &stolen), cluster.names("keeper"));
    let operator = client_at(cluster, "gateway-0", &mint(cluster, &["--admin"]));
    tokio::try_join!(thief.ready(), operator.ready()).unwrap();
    keepers.iter().for_each(|keeper| cluster.pause(keeper));
    let revocation = async {
        let revoke = || operator.admin_policy(Some(Change::Revoke(revocation_of(&stolen))));
        eventually("it is confirmed", async || revoke().await.is_ok()).await;
        keepers.iter().for_each(|keeper| cluster.resume(keeper));
    };
    tokio::join!(try_leave_out(cluster, &thief, "gateway-1"), revocation).0.unwrap_err();
    tokio::time::sleep(Duration::from_secs(3)).await;
    cluster.kill("gateway-1");
    let said = String::from_utf8(revoke(cluster, &stolen).stderr).unwrap();
    assert!(said.contains("by: gateway-1"), "the roster has been applied: {said}");
}

#[test]
fn s_6_a_slow_machine_refuses_an_expired_token_while_another_is_down() {
    Lab::run(Cluster::builder().gateways(1).storage(3).catalog_shards(1), |lab| {
        Runtime::new().unwrap().block_on(async {
            let token = mint(lab, &["--lifetime=1s"]);
            for node in ["storage-0", "gateway-0"] {
                lab.skew_clock(node, -3_600_000);
            }
            let is_expired = async || is_refused(client_at(lab, "gateway-0", &token)).await;
            eventually("it has expired by the other clocks", is_expired).await;
            ["storage-1", "catalog-0-1"].into_iter().for_each(|node| lab.kill(node));
            // The gateway asks the storage nodes several times meanwhile.
            for _ in 0..45 {
                tokio::time::sleep(Duration::from_secs(1)).await;
                assert!(is_expired().await);
            }
        });
    });
}
