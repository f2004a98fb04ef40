//! Wall clocks that are wrong by hours, against the waits that must not be shortened.

use bytes::Bytes;
use keelhaul_client::{DeleteOptions, Key};
use keelhaul_lab::{Lab, TIMEOUT, wait_until};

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
        skew_all(lab, &["gateway", "catalog"], -TWO_HOURS_MS);
        let first = delete();
        skew_all(lab, &["gateway", "catalog", "keeper"], TWO_HOURS_MS);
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

#[test]
fn p3_g_clocks_that_were_all_ahead_block_no_write_once_they_are_put_right() {
    Lab::run(small(1).set("keeper.retry_window=1s"), |lab| {
        // Each is a new client, since a client dates its keys by the clock that it met on connecting.
        let file = lab.client_config();
        let put = || lab.run(&["cp", &file.to_string_lossy(), &format!("kh://{BUCKET}/name")]);
        lab.run(&["mb", &format!("kh://{BUCKET}")]);
        let purged = || -> f64 {
            let metric = "keelhaul_keeper_purged_records_total";
            lab.names("keeper").iter().map(|keeper| lab.metric(keeper, metric)).sum()
        };
        skew_all(lab, &["gateway", "catalog", "keeper"], TWO_HOURS_MS);
        wait_until("keys from the future have expired", || {
            put();
            purged() > 10.0
        });
        skew_all(lab, &["gateway", "catalog", "keeper"], 0);
        put();
    });
}

#[test]
fn o_2_a_client_that_met_a_wrong_clock_can_write_once_it_is_put_right() {
    Lab::run(small(1), |lab| {
        skew_all(lab, &["gateway"], TWO_HOURS_MS);
        let (user, body) = (User::of(lab), Bytes::from("body"));
        user.put("name", &body, TIMEOUT).unwrap();
        skew_all(lab, &["gateway"], 0);
        wait_until("its keys are dated rightly", || user.put("name", &body, TIMEOUT).is_ok());
    });
}
