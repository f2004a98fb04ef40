//! Separate S3 fronts, and mirrors. They have no certificate, so they are asked over plain HTTP.

use futures::future::join_all;
use keelhaul_model::cluster::{ClientNode, ClusterMap};
use keelhaul_node::{Role, http};
use tokio::time::timeout;

use super::warnings;
use crate::status::{NodeReport, Warning, WarningKind};
use crate::timers::ROUND;

const COULD_NOT_START: &str = "it could not start again; its log says why";

/// One that is silent has no problem, only a warning. It holds no data, and may be on a machine that is often
/// switched off, or that keepers may not dial.
pub(super) async fn ask_all(map: &ClusterMap) -> (Vec<NodeReport>, Vec<Warning>) {
    let reports = join_all(map.client_nodes.iter().map(ask)).await;
    let warn = |it: &NodeReport| {
        let message = format!("it does not answer at {}, so nothing is known of it", it.address);
        warnings::about(&it.name, WarningKind::NoAnswer, &message)
    };
    let warnings = reports.iter().filter(|it| !it.up).map(warn).collect();
    (reports, warnings)
}

async fn ask(ClientNode { name, address, is_mirror }: &ClientNode) -> NodeReport {
    let get = async |path| timeout(2 * ROUND, http::probe(address, path)).await.ok()?.ok();
    let (answer, version) = tokio::join!(get("/startz"), get("/version"));
    // Another program may have its port.
    let answer = answer.filter(|(_, body)| body.contains(&format!("\n{name}, ")));
    let role = if *is_mirror { Role::Mirror } else { Role::S3 };
    NodeReport {
        up: answer.is_some(),
        program: answer
            .as_ref()
            .and(version)
            .and_then(|(_, body)| serde_json::from_str(&body).ok()),
        problem: answer.filter(|(could_start, _)| !could_start).map(|_| COULD_NOT_START.to_owned()),
        ..NodeReport::new(name, role, address, None)
    }
}
