//! Revocation, fresh tokens, and tenants' limits.

use std::time::Duration;

use keelhaul_client::{Client, Config, ErrorKind, GetOptions, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, Gated, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{KIB, MIB, eventually_within, random_bytes};
use keelhaul_model::cluster::Revocation;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::files;
use keelhaul_node::token::{Claims, Signer};

async fn is_refused(client: &Client) -> bool {
    let head = client.head(BUCKET, "clip", None).await;
    head.is_err_and(|error| error.kind() == ErrorKind::Unauthenticated)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_token_loses_its_open_streams_and_no_other_token_does() {
    let farm = Farm::single().await;
    let body = random_bytes(1, 32 * MIB);
    farm.put("clip", &body).await;
    let [stolen, spared] = [(); 2].map(|()| farm.token(&["--grant=all:*", "--subject=encoder"]));
    let (thief, encoder) = (farm.client_with(&stolen), farm.client_with(&spared));
    let download = thief.get(BUCKET, "clip", GetOptions::default()).await.unwrap();
    let (source, mut gate) = Gated::new(&random_bytes(2, MIB), true, 64 * KIB);
    let revoke = async {
        gate.reached().await;
        let open = || farm.cluster.metric("serve", "keelhaul_open_requests");
        let limit = Duration::from_secs(60);
        eventually_within(limit, "both streams are open", async || open() == 2.0).await;
        farm.admin(&["revoke", &stolen]);
        eventually("the thief is refused", async || is_refused(&thief).await).await;
        eventually_within(limit, "its streams end", async || open() == 0.0).await;
        gate.open();
    };
    let (upload, ()) =
        tokio::join!(thief.put(BUCKET, "clip", source, PutOptions::default()), revoke);
    assert_eq!(upload.unwrap_err().kind(), ErrorKind::Unauthenticated);
    assert_eq!(download.bytes().await.map(drop).unwrap_err().kind(), ErrorKind::Unauthenticated);
    assert!(is_refused(&farm.client_with(&stolen)).await);
    farm.assert_holds("clip", &body).await;
    encoder.head(BUCKET, "clip", None).await.unwrap();

    let cut_short = farm.cluster.command().args(["admin", "revoke", &spared[..30]]).output();
    assert!(!cut_short.unwrap().status.success());
    farm.admin(&["revoke", "--subject=encoder"]);
    eventually("the subject is refused", async || is_refused(&encoder).await).await;
    assert_eq!(farm.admin(&["policy"]).lines().count(), 2);
    farm.admin(&["revoke", "--subject=encoder", "--undo"]);
    eventually("it is back", async || encoder.head(BUCKET, "clip", None).await.is_ok()).await;
    assert!(is_refused(&thief).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_download_outlives_its_token_if_the_token_file_has_a_fresh_one() {
    let farm = Farm::single().await;
    let body = random_bytes(1, 32 * MIB);
    farm.put("clip", &body).await;
    let [old, fresh] = [(); 2].map(|()| farm.token(&["--grant=all:*"]));
    let (file, config) =
        (farm.cluster.dir().join("token"), farm.cluster.dir().join("encoder.toml"));
    let gateways = Config::load(farm.cluster.client_config()).unwrap().gateways;
    let text = format!("gateways = {gateways:?}\nca = 'ca.pem'\ntoken_file = 'token'\n");
    files::write(&config, &text).unwrap();
    files::write_private(&file, &old).unwrap();
    let encoder = Client::new(Config::load(config).unwrap()).unwrap();
    let download = encoder.get(BUCKET, "clip", GetOptions::default()).await.unwrap();

    files::write_private(&file, &format!("{fresh}\n")).unwrap();
    let witness = farm.client_with(&old);
    witness.ready().await.unwrap();
    farm.admin(&["revoke", &old]);
    eventually("the old token is refused", async || is_refused(&witness).await).await;
    assert!(download.bytes().await.unwrap() == body);
    encoder.head(BUCKET, "clip", None).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_is_held_to_its_limit_and_others_are_not() {
    let farm = Farm::single().await;
    let token = farm.token(&["--grant=all:*", "--tenant=guest"]);
    let guest = |timeout| {
        let tune =
            |it: &mut Config| (it.token, it.connections, it.timeout) = (token.clone(), 1, timeout);
        connect(&farm.cluster, tune).0
    };
    let first = guest(keelhaul_lab::TIMEOUT);
    first.create_bucket(BUCKET).await.unwrap();
    farm.admin(&["limit", "guest", "--connections=1", "--memory=8MiB"]);
    let is_busy = async || {
        guest(Duration::from_secs(1)).ready().await.is_err_and(|it| it.kind() == ErrorKind::Busy)
    };
    eventually("a second connection is refused", is_busy).await;
    first.put(BUCKET, "clip", random_bytes(1, 16 * MIB), PutOptions::default()).await.unwrap();
    connect(&farm.cluster, |_| {}).0.ready().await.unwrap();

    farm.admin(&["limit", "guest"]);
    guest(keelhaul_lab::TIMEOUT).ready().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_succeeds_could_match_a_token() {
    let farm = Farm::single().await;
    let token = farm.token(&["--grant=all:*", "--subject=encoder"]);
    let id = keelhaul_node::token::Claims::unverified(&token).unwrap().id;
    for word in ["encoder", "KHENCODER", &id[1..], &format!("--subject={token}")] {
        let output = farm.cluster.command().args(["admin", "revoke", word]).output().unwrap();
        assert!(!output.status.success(), "{word:?}");
    }
    assert_eq!(farm.admin(&["policy"]), "");
    farm.admin(&["revoke", &format!("\u{feff}{}\r", id.to_uppercase())]);
    assert!(is_refused(&farm.client_with(&token)).await);
    let token = farm.token(&["--grant=all:*", "--subject=alice"]);
    farm.admin(&["revoke", "--subject=alice\r"]);
    assert!(is_refused(&farm.client_with(&token)).await);
    assert_eq!(farm.admin(&["policy"]).matches("default/alice").count(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn s_6_nothing_that_is_unverified_shortens_a_revocation() {
    let farm = Farm::single().await;
    let [stolen, other, last] = [(); 3].map(|()| farm.token(&["--grant=all:*"]));
    let claims = Claims::unverified(&stolen).unwrap();
    let expiries = async || {
        let policy = farm.client.admin_policy(None).await.unwrap();
        assert!(policy.revocations.iter().all(|it| it.token.is_empty()));
        Vec::from_iter(policy.revocations.iter().map(|it| it.expires))
    };
    farm.admin(&["revoke", &claims.id]);

    let forged =
        Signer::generate().unwrap().sign(&Claims { expires: 1, ..claims.clone() }).unwrap();
    let parts = |token: &str| Vec::from_iter(token.split('.').map(str::to_owned));
    let altered = [&*parts(&stolen)[0], &parts(&forged)[1], &parts(&stolen)[2]].join(".");
    for words in [&[&*altered][..], &[&altered, "--undo"], &[&forged]] {
        let output = farm.cluster.command().args(["admin", "revoke"]).args(words).output().unwrap();
        assert!(
            String::from_utf8_lossy(&output.stderr).contains("cannot be believed"),
            "{output:?}"
        );
    }
    // The real token would expire sooner than its id does.
    farm.admin(&["revoke", &stolen]);
    let token_id = Claims::unverified(&other).unwrap().id;
    let unproved = Revocation { token_id, expires: Some(1), ..Revocation::default() };
    farm.client.admin_policy(Some(Change::Revoke(unproved))).await.unwrap();
    farm.admin(&["revoke", &last]);
    assert_eq!(expiries().await, [None, None, Some(Claims::unverified(&last).unwrap().expires)]);
    assert!(
        is_refused(&farm.client_with(&stolen)).await && is_refused(&farm.client_with(&other)).await
    );
}
