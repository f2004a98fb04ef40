//! What a gateway does while the root shard gives out no map: it tells operators why.
//!
//! It cannot know which tokens are revoked. So it serves only the status, which then has nothing but
//! the root's own words.

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_catalog::{Catalog, trouble_of};
use keelhaul_model::note::Phase;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{self, Request, Welcome};
use keelhaul_model::{Error, ErrorKind, now_ms};
use keelhaul_mux::{Admitted, Code, Hello, Server, ServerStream, Service};
use keelhaul_node::token::Verifier;
use keelhaul_node::{Node, document};
use parking_lot::Mutex;
use prost::Message;
use tokio::time::sleep;

use crate::access::unauthenticated;
use crate::call::encode;
use crate::timers::{CHECK_EVERY, PEER_TIMEOUT};
use crate::validate;

/// The status that a gateway gives when no keeper can.
#[derive(Clone, Default, serde::Serialize)]
pub(crate) struct OwnReport {
    healthy: bool,
    under_replicated_chunks: u64,
    collection_held: bool,
    problems: Vec<String>,
}

impl OwnReport {
    /// It has a problem for each shard that is stopped, or waits for storage nodes or an operator, and then `last`.
    pub(crate) async fn make(catalog: &Catalog, last: &str) -> Self {
        let (mut standings, overrides) =
            tokio::join!(catalog.standings(PEER_TIMEOUT), catalog.awaited_overrides());
        let collection_held = standings.iter().any(|(_, it)| it.phase() == Phase::Stopped);
        standings.retain(|(_, it)| it.phase() == Phase::Stopped || !it.silent.is_empty());
        let troubles = standings.iter().filter_map(|(_, it)| trouble_of(it));
        Self {
            collection_held,
            problems: troubles.chain(overrides).chain([last.into()]).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn to_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).unwrap_or_default()
    }
}

struct Notice {
    gateway: String,
    verifier: Verifier,
    report: Mutex<OwnReport>,
}

/// It listens only once the root has said what is wrong. Returns only if it cannot.
pub(crate) async fn explain(
    node: &Node,
    verifier: Verifier,
    catalog: &Catalog,
) -> keelhaul_node::Error {
    let look = async || {
        sleep(CHECK_EVERY).await;
        OwnReport::make(catalog, "the cluster map cannot be read").await
    };
    let mut report = look().await;
    while report.problems.len() == 1 {
        report = look().await;
    }
    let listener = match node.listen() {
        Ok(listener) => listener,
        Err(error) => return error,
    };
    let notice = Arc::new(Notice { gateway: node.name().into(), verifier, report: report.into() });
    let server = Server {
        tls: node.server_tls(),
        budget: node.budget().clone(),
        config: Default::default(),
    };
    let follow = async {
        loop {
            let report = look().await;
            *notice.report.lock() = report;
        }
    };
    tokio::join!(server.serve(listener, notice.clone(), std::future::pending::<()>()), follow).1
}

impl Notice {
    fn refusal(&self) -> Error {
        Error::new(ErrorKind::Unavailable, self.report.lock().problems.join("; "))
    }
}

impl Service for Notice {
    type Session = ();

    fn admit(&self, hello: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        let hello = object::Hello::decode(&*hello.payload).map_err(validate::undecodable);
        let claims = hello.and_then(|it| self.verifier.verify(&it.token).map_err(unauthenticated));
        let (claims, _) = claims.map_err(|error| error.encode())?;
        if !claims.admin {
            return Err(self.refusal().encode());
        }
        let welcome = Welcome {
            gateway: self.gateway.clone(),
            time_ms: now_ms(),
            cut_off: true,
            ..Welcome::default()
        };
        Ok(Admitted { tenant: claims.tenant, session: (), welcome: encode(&welcome) })
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, request: Bytes, stream: ServerStream) {
        let (code, answer) = match Request::decode(request).ok().and_then(|it| it.operation) {
            Some(Operation::AdminStatus(_)) => {
                let report = self.report.lock().to_json();
                let Ok(()) = document::send(&stream, &report).await else { return };
                (Code::OK, Bytes::new())
            }
            _ => self.refusal().encode(),
        };
        stream.finish(code, answer);
    }
}
