//! The claims of SECURITY.md and the runbooks, on real clusters.

#![allow(clippy::unwrap_used)]

mod boundaries;
mod expiry;
mod guides;
mod records;
mod restore;
mod rotation;
#[path = "../client/support.rs"]
#[allow(dead_code, reason = "it is shared with the client's tests")]
mod support;
mod tokens;

use keelhaul_client::{Client, Config};

use support::Farm;

impl Farm {
    fn dir(&self) -> &str {
        self.cluster.dir().to_str().unwrap()
    }

    fn admin(&self, arguments: &[&str]) -> String {
        self.cluster.run(&[&["admin"], arguments].concat())
    }

    fn client_with(&self, token: &str) -> Client {
        support::connect(&self.cluster, |config: &mut Config| config.token = token.into()).0
    }
}

/// Asks again until the answer is yes.
async fn until(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !is_so().await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    let waited = tokio::time::timeout(keelhaul_lab::TIMEOUT, poll).await;
    assert!(waited.is_ok(), "gave up waiting until {what}");
}

/// How many passes the keepers have made of a job.
fn passes(cluster: &keelhaul_lab::Cluster, job: &str) -> f64 {
    let series = format!("keelhaul_keeper_passes_total{{task=\"{job}\"}}");
    cluster.names("keeper").iter().map(|name| cluster.metric(name, &series)).sum()
}
