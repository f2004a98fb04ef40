//! Wall clocks that are wrong by hours, against the waits that must not be shortened.

use std::fs;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::TryStreamExt;
use keelhaul_client::{
    Client, Config, DeleteOptions, ErrorKind, Key, PutOptions, RevokedUrl, UndoOptions,
    UndoOutcome, UndoTo,
};
use keelhaul_lab::{Lab, TIMEOUT, wait_until};
use keelhaul_model::now_ms;
use serde_json::Value;

use crate::cases::User;
use crate::trial::{BUCKET, small};

const TWO_HOURS_MS: i64 = 2 * 3600 * 1000;

fn skew_all(lab: &Lab, roles: &[&str], milliseconds: i64) {
    for node in roles.iter().flat_map(|role| lab.names(role)) {
        lab.skew_clock(&node, milliseconds);
    }
}

/// Waits until a keeper has made a whole pass of `task`. A new leader begins with one.
fn run_pass(lab: &Lab, task: &str) {
    lab.names("keeper").iter().for_each(|keeper| lab.terminate(keeper));
    lab.start_node("keeper-0");
    let passes = format!(r#"keelhaul_keeper_passes_total{{task="{task}"}}"#);
    wait_until("it has made a pass", || lab.metric("keeper-0", &passes) > 0.0);
}

#[test]
fn p3_g_no_wall_clock_shortens_the_retention() {
    Lab::run(small(1).set("keeper.retention=1h"), |lab| {
        let (user, body) = (User::of(lab), Bytes::from("newer"));
        let delete = || {
            let options = DeleteOptions { key: Some(Key::new("job")), ..DeleteOptions::default() };
            user.runtime.block_on(user.client.delete(BUCKET, "name", options)).unwrap()
        };
        skew_all(lab, &["storage", "gateway", "catalog"], -TWO_HOURS_MS);
        wait_until("the gateway is behind", || key_lead_ms(&user) < -TWO_HOURS_MS / 2);
        let first = delete();
        skew_all(lab, &["storage", "gateway", "catalog", "keeper"], TWO_HOURS_MS);
        wait_until("the gateway is ahead", || key_lead_ms(&user) > TWO_HOURS_MS / 2);
        run_pass(lab, "purge");

        user.put("name", &body, TIMEOUT).unwrap();
        assert_eq!(delete(), first);
        assert!(user.holds("name", &body));
    });
}

#[test]
fn no_wall_clock_makes_an_expiry_rule_delete_early() {
    Lab::run(small(1), |lab| {
        let (user, body) = (User::of(lab), Bytes::from("young"));
        user.put("name", &body, TIMEOUT).unwrap();
        lab.run(&["admin", "expire", &format!("kh://{BUCKET}"), "--after=1h"]);
        skew_all(lab, &["gateway", "catalog", "keeper"], TWO_HOURS_MS);
        run_pass(lab, "expiry_rules");
        assert!(user.holds("name", &body));
    });
}

/// Puts every clock ahead, and writes until the catalog has come to refuse dates of that time.
fn write_with_clocks_ahead(lab: &Lab, lead_ms: i64, write: impl Fn(&User)) -> User {
    let purged = || -> f64 {
        let metric = "keelhaul_keeper_purged_records_total";
        lab.names("keeper").iter().map(|keeper| lab.metric(keeper, metric)).sum()
    };
    // The storage nodes first, since a gateway asks them for the time when its own jumps.
    let roles = ["storage", "gateway", "catalog", "keeper"];
    skew_all(lab, &roles, lead_ms);
    let user = User::of(lab);
    wait_until("its keys are from the future", || key_lead_ms(&user) > lead_ms / 2);
    wait_until("keys from the future have expired", || {
        write(&user);
        purged() > 10.0
    });
    skew_all(lab, &roles, 0);
    user
}

/// How far ahead of the true time a key that `user` makes now is dated.
fn key_lead_ms(user: &User) -> i64 {
    let key = user.runtime.block_on(user.client.new_key()).unwrap().to_string();
    key.rsplit('@').next().unwrap().parse::<i64>().unwrap() - now_ms().cast_signed()
}

fn has_logged(lab: &Lab, role: &str, text: &str) -> bool {
    lab.names(role)
        .iter()
        .any(|node| fs::read_to_string(lab.node(node).log).unwrap().contains(text))
}

fn wait_for_right_dates(lab: &Lab, user: &User) {
    wait_until("its keys are dated rightly", || key_lead_ms(user).abs() < 60_000);
    let has_told = || has_logged(lab, "gateway", "the clock has been set");
    wait_until("it is the gateway that had the client connect again", has_told);
}

#[test]
fn p3_g_clocks_that_were_all_ahead_block_no_write_once_they_are_put_right() {
    Lab::run(small(1).set("keeper.retry_window=1s"), |lab| {
        let put = |user: &User| user.put("name", &Bytes::from("body"), TIMEOUT).unwrap();
        let user = write_with_clocks_ahead(lab, TWO_HOURS_MS, put);
        wait_for_right_dates(lab, &user);
        put(&user);
    });
}

#[test]
fn p3_g_writes_go_on_when_the_dates_of_clocks_that_were_ahead_really_come() {
    // A purged date takes the two minutes before it along, so the true time is refused at once.
    const LEAD_MS: i64 = 100_000;
    Lab::run(small(1).set("keeper.retry_window=1s").set("keeper.retention=1s"), |lab| {
        // Purging the receipt of a library's key refuses keys, and that of a chosen key, uploads.
        let put_both = |user: &User| {
            [None, Some(Key::new(rand::random::<u64>().to_string()))].into_iter().all(|key| {
                let options = PutOptions { key, ..PutOptions::default() };
                let put = user.client.put(BUCKET, "name", Bytes::from("body"), options);
                user.runtime.block_on(put).is_ok()
            })
        };
        let refused_until_ms = now_ms().saturating_add_signed(LEAD_MS);
        let user = write_with_clocks_ahead(lab, LEAD_MS, |user| assert!(put_both(user)));

        wait_until("the keeper knows", || has_logged(lab, "keeper", "refuses dates yet to come"));
        wait_until("the client has left the wrong time", || {
            has_logged(lab, "gateway", "the clock has been set")
        });
        wait_until("writes go on", || (0..20).all(|_| put_both(&user)));
        assert!(now_ms() < refused_until_ms, "they waited for the refused dates to pass");
    });
}

#[test]
fn o_2_a_client_that_met_a_wrong_clock_can_write_once_it_is_put_right() {
    for error_ms in [TWO_HOURS_MS, -TWO_HOURS_MS] {
        Lab::run(small(1), |lab| {
            // A gateway that is wrong alone goes by the storage nodes.
            let roles = &["storage", "gateway"];
            lab.kill("gateway-0");
            skew_all(lab, roles, error_ms);
            lab.start_node("gateway-0");
            let (user, body) = (User::of(lab), Bytes::from("body"));
            user.put("name", &body, TIMEOUT).unwrap();
            assert!((key_lead_ms(&user) - error_ms).abs() < 60_000, "it met the right time");
            assert!(!has_logged(lab, "gateway", "the clock has been set"));

            skew_all(lab, roles, 0);
            wait_for_right_dates(lab, &user);
            user.put("name", &body, TIMEOUT).unwrap();
        });
    }
}

#[test]
fn o_137_an_undo_refuses_a_time_on_which_a_gateway_and_a_shard_disagree() {
    Lab::run(small(1), |lab| {
        let (user, url) = (User::of(lab), format!("kh://{BUCKET}"));
        lab.run(&["bucket", "set", &url, "--keep-old=30d"]);
        user.put("name", &"draft".into(), TIMEOUT).unwrap();
        skew_all(lab, &["storage", "gateway"], 600_000);
        wait_until("the gateway is ahead", || key_lead_ms(&user) > 300_000);
        user.put("name", &"good".into(), TIMEOUT).unwrap();
        skew_all(lab, &["storage", "gateway"], 0);
        wait_for_right_dates(lab, &user);
        let undo = lab.command().args(["undo", "-r", &url, "--since=1ms"]).output().unwrap();
        assert!(String::from_utf8(undo.stderr).unwrap().contains("clocks"));
        assert!(user.holds("name", &"good".into()));
        lab.run(&["undo", &format!("{url}/name"), "--version=1"]);
        assert!(user.holds("name", &"draft".into()));
    });
}

#[test]
fn o_137_an_undo_through_a_gateway_whose_clock_is_wrong_does_not_spare_the_mistake() {
    Lab::run(small(1), |lab| {
        let user = User::of(lab);
        lab.run(&["bucket", "set", &format!("kh://{BUCKET}"), "--keep-old=30d"]);
        user.put("name", &"good".into(), TIMEOUT).unwrap();
        for skew_ms in [3000, -3000] {
            skew_all(lab, &["gateway"], skew_ms);
            user.put("name", &"mistake".into(), TIMEOUT).unwrap();
            let (name, to) = ("name".into(), UndoTo::Version(1));
            let undo = user
                .client
                .undo(BUCKET, UndoOptions { name, to, recursive: false, dry_run: false });
            // The undo lasts for longer than the clock is wrong by.
            std::thread::sleep(Duration::from_secs(4));
            let steps: Vec<_> = user.runtime.block_on(undo.try_collect()).unwrap();
            assert!(matches!(steps[0].outcome, UndoOutcome::Restored(_)), "{skew_ms}: {steps:?}");
        }
    });
}

/// Whether the cluster serves `token`.
fn takes(lab: &Lab, user: &User, token: &str) -> bool {
    let config = Config {
        token: token.into(),
        token_file: None,
        ..Config::load(lab.client_config()).unwrap()
    };
    match user.runtime.block_on(async { Client::new(config)?.list_buckets().await }) {
        Err(error) if error.kind() == ErrorKind::Unauthenticated => false,
        listed => listed.map(|_| true).unwrap(),
    }
}

fn token(lab: &Lab, lifetime: &str) -> String {
    lab.run(&["token", lab.dir().to_str().unwrap(), "--grant=all:*", lifetime]).trim().into()
}

#[test]
fn s_6_a_gateway_whose_clock_is_days_ahead_forgets_no_revocation() {
    Lab::run(small(1), |lab| {
        let user = User::of(lab);
        let (stolen, other) = (token(lab, "--lifetime=1h"), token(lab, "--lifetime=1h"));
        let revoke_url = |id| {
            let url = RevokedUrl { id, expires: now_ms() / 1000 + 3600 };
            user.runtime.block_on(user.client.revoke_url(BUCKET, url)).unwrap();
            user.runtime.block_on(user.client.bucket_settings(BUCKET)).unwrap().revoked_urls.len()
        };
        lab.run(&["admin", "revoke", &stolen]);
        revoke_url(1);
        skew_all(lab, &["gateway"], 24 * TWO_HOURS_MS);
        lab.run(&["admin", "revoke", &other]);
        let revoked_urls = revoke_url(2);
        skew_all(lab, &["gateway"], 0);
        assert_eq!((takes(lab, &user, &stolen), revoked_urls), (false, 2));
    });
}

#[test]
fn s_6_a_gateway_whose_clock_is_behind_takes_no_expired_token() {
    Lab::run(small(1), |lab| {
        let user = User::of(lab);
        skew_all(lab, &["gateway"], -TWO_HOURS_MS);
        let (short, long) = (token(lab, "--lifetime=2s"), token(lab, "--lifetime=1h"));
        wait_until("it has expired", || !takes(lab, &user, &short));
        assert!(takes(lab, &user, &long));
    });
}

#[test]
fn o_2_a_gateway_whose_clock_is_behind_gives_no_old_dates() {
    Lab::run(small(1), |lab| {
        lab.kill("gateway-0");
        skew_all(lab, &["gateway"], -TWO_HOURS_MS);
        lab.skew_clock("storage-0", TWO_HOURS_MS);
        lab.start_node("gateway-0");
        let user = User::of(lab);
        wait_until("its dates are right", || key_lead_ms(&user).abs() < 60_000);
    });
}

#[test]
fn o_2_a_gateway_whose_clock_is_wrong_dates_everything_by_the_storage_nodes() {
    Lab::run(small(1), |lab| {
        let User { client, runtime, .. } = &User::of(lab);
        for skew_ms in [20_000, -20_000, TWO_HOURS_MS] {
            skew_all(lab, &["gateway"], skew_ms);
            client.drop_connections();
            let before_ms = now_ms();
            let dates = runtime.block_on(async {
                let put = client.put(BUCKET, "name", Bytes::new(), Default::default()).await;
                let page = client.list_versions_page(BUCKET, &Default::default()).await;
                // A front counts a retention and a URL's life by the last, and an undo its start by the page's.
                [put.unwrap().modified_ms, page.unwrap().time_ms, client.wall_ms().await.unwrap()]
            });
            let right = before_ms - 5000..now_ms() + 5000;
            assert!(dates.iter().all(|it| right.contains(it)), "{dates:?} are not in {right:?}");
        }
    });
}

/// To a gateway, that is just like a suspension, in which its monotonic clock stood still.
#[test]
fn o_2_no_write_is_dated_in_the_past_when_every_wall_clock_has_leapt() {
    Lab::run(small(1), |lab| {
        let User { client, runtime, .. } = &User::of(lab);
        for leap_ms in [3000, 6000, 20_000] {
            skew_all(lab, &["storage", "gateway"], leap_ms);
            let least_ms = now_ms().saturating_add_signed(leap_ms - 100);
            let put = client.put(BUCKET, "name", Bytes::new(), Default::default());
            let modified_ms = runtime.block_on(put).unwrap().modified_ms;
            assert!(modified_ms >= least_ms, "{} ms early", least_ms - modified_ms);
        }
    });
}

#[test]
fn o_184_a_gateway_that_returns_with_a_slow_clock_does_not_cut_a_gap_short() {
    Lab::run(small(1), |lab| {
        let bucket = format!("kh://{BUCKET}");
        lab.run(&["mb", &bucket]);
        lab.run(&["mb", "kh://audit"]);
        lab.run(&["bucket", "set", &bucket, "--log-to", "kh://audit/logs"]);
        wait_until("it has a batch", || !lab.run(&["ls", "-r", "kh://audit"]).is_empty());
        lab.kill("gateway-0");
        let crashed = SystemTime::now();
        // A gateway knows the storage nodes' time only to within a round trip.
        wait_until("the gap is longer", || crashed.elapsed().is_ok_and(|it| it.as_secs() >= 2));
        lab.skew_clock("gateway-0", -240_000);
        lab.start_node("gateway-0");

        let end_of_gap = || {
            let log = lab.run(&["log", &bucket, "--json"]);
            let mut lines = log.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
            let gap = lines.rfind(|it| it["result"] == "missing")?;
            humantime::parse_rfc3339(gap["until"].as_str()?).ok()
        };
        wait_until("the gap covers the outage", || end_of_gap() > Some(crashed));
    });
}
