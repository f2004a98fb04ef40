//! The claims of SECURITY.md and the runbooks, on real clusters.

#![allow(clippy::unwrap_used)]

mod access_log;
mod boundaries;
mod expiry;
mod guides;
mod held;
mod quotas;
mod records;
mod restore;
mod revoking;
mod rotation;
mod settings;
mod spelling;
mod tokens;

/// How many passes the keepers have made of a job.
fn passes(cluster: &keelhaul_lab::Cluster, job: &str) -> f64 {
    let series = format!("keelhaul_keeper_passes_total{{task=\"{job}\"}}");
    cluster.names("keeper").iter().map(|name| cluster.metric(name, &series)).sum()
}
