//! Whether a gateway could serve just now.

use keelhaul_lab::one_minute::eventually;
use keelhaul_model::ErrorKind;
use keelhaul_model::object::Trial;
use keelhaul_model::object::request::Operation;
use keelhaul_node::token::Claims;

use crate::cluster::{Cluster, HOUR, Plan, TENANT};
use crate::peer::BUCKET;
use crate::relay::State;

fn trial(bucket: &str, name: &str) -> Operation {
    Operation::Trial(Trial { bucket: bucket.into(), name: name.into() })
}

#[tokio::test(flavor = "multi_thread")]
async fn o_81_a_gateway_passes_its_trial_only_while_a_quorum_of_storage_nodes_answers() {
    let (cluster, peer) = Cluster::start(Plan::default()).await;
    for (bucket, name) in [("", ""), (BUCKET, "absent")] {
        cluster.relays.iter().for_each(|relay| relay.set(State::Running));
        cluster.relays[0].set(State::Paused);
        eventually("it passes", async || peer.ask(trial(bucket, name)).await.is_ok()).await;
        cluster.relays.iter().skip(2).for_each(|relay| relay.set(State::Paused));
        assert_eq!(peer.ask(trial(bucket, name)).await, Err(ErrorKind::Unavailable));
    }
    assert_eq!(cluster.metric("request_failures_total").await, 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_81_a_trial_about_a_name_takes_the_right_to_write_it() {
    let (cluster, _) = Cluster::start(Plan::default()).await;
    let claims =
        Claims { grants: Vec::new(), admin: false, ..Claims::unrestricted(TENANT, "test", HOUR) };
    let peer = cluster.connect(&claims).await;
    eventually("one about no name passes", async || peer.ask(trial("", "")).await.is_ok()).await;
    let is_forbidden = async || peer.ask(trial(BUCKET, "a")).await == Err(ErrorKind::Forbidden);
    eventually("it is forbidden", is_forbidden).await;
}
