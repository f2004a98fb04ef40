//! The cluster's health. A gateway knows too little to judge it, so it relays a keeper's report.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::checksum::Position;
use keelhaul_model::cluster::Keeper;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Credit, Open};
use keelhaul_node::{Node, Role};
use tokio::time::timeout;

use crate::body;
use crate::service::{Answer, Call};

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_REPORT_BYTES: usize = 2 << 20;

const NO_KEEPER: &str =
    r#"{"healthy":false,"under_replicated_chunks":0,"problems":["no keeper answers"]}"#;

pub(crate) async fn status(call: Call<'_>) -> Answer {
    if !call.session.claims.admin {
        return Err(Error::new(ErrorKind::Forbidden, "this needs an admin token"));
    }
    let map = call.gateway.maps.borrow().clone();
    body::make_and_send(call, MAX_REPORT_BYTES as u64, async {
        for keeper in &map.keepers {
            match timeout(REPORT_TIMEOUT, report(&call.gateway.node, keeper)).await {
                Ok(Ok(report)) => return Ok(report),
                Ok(Err(error)) => tracing::debug!(keeper = keeper.name, error, "no report"),
                Err(_) => tracing::debug!(keeper = keeper.name, "no report in time"),
            }
        }
        Ok(NO_KEEPER.into())
    })
    .await
}

/// A keeper answers an empty request with its report.
async fn report(
    node: &Node,
    keeper: &Keeper,
) -> Result<Vec<u8>, Box<dyn std::error::Error + Send + Sync>> {
    let dialer = node.dialer(keelhaul_mux::Config::default());
    let server_name = Role::Keeper.node_dns_name(&keeper.name);
    let dial = dialer.dial(&keeper.address, &server_name, Bytes::new());
    let (connection, _welcome) = timeout(DIAL_TIMEOUT, dial).await??;
    let open = Open { end: Some(Bytes::new()), credit: Credit::Window, ..Open::new(Bytes::new()) };
    let stream = connection.open(open).await?;
    let mut report = Vec::new();
    while let Some(block) = stream.recv().await? {
        let position = Position { salt: 0, offset: report.len() as u64 };
        if position.checksum(&block) != block.checksum() {
            return Err("the report is damaged".into());
        }
        if report.len() + block.len() > MAX_REPORT_BYTES {
            return Err("the report is too long".into());
        }
        report.extend_from_slice(&block);
    }
    stream.answer().await?;
    Ok(report)
}
