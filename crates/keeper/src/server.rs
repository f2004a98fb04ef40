//! Serves operators, through gateways. A stream with no body asks for the health report, and one
//! with a body brings a roster, or ends an upgrade. Its head is then the latest revocation that the operator's token has outlived.
//!
//! A gateway that greets it as it would another gateway asks for renewals instead (O-79). The leading keeper
//! may bring [work](crew).

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_env::net::TcpListener;
use keelhaul_model::cluster::node_request::Operation;
use keelhaul_model::cluster::{ClusterMap, NodeRequest};
use keelhaul_model::limits::MAX_ROSTER_BYTES;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Admitted, Code, Hello, Server, ServerStream, Service};
use keelhaul_node::document::{self, stream_error};
use keelhaul_node::gateway::{FINISH_UPGRADE, HELLO};
use keelhaul_node::{Peer, Role, Shutdown};
use prost::Message;
use tokio::sync::Semaphore;

use crate::jobs::crew;
use crate::own_status::OwnStatus;
use crate::{Keeper, Roster, report, roster, upgrade};

/// A report asks something of every node. Requests cannot share one, since each is owed a view
/// that is no older than itself.
const PARALLEL_REPORTS: usize = 4;

pub(crate) async fn serve(keeper: &Arc<Keeper>, listener: TcpListener, shutdown: &Shutdown) {
    let Keeper { node, .. } = &**keeper;
    let (tls, budget) = (node.server_tls(), node.budget().clone());
    let (turns, helper) = (Semaphore::new(PARALLEL_REPORTS), crew::Helper::default());
    let reporter = Reporter { keeper: keeper.clone(), turns, helper };
    let server = Server { tls, budget, config: Default::default() };
    server.serve(listener, Arc::new(reporter), shutdown.cancelled()).await;
}

struct Reporter {
    keeper: Arc<Keeper>,
    turns: Semaphore,
    helper: crew::Helper,
}

/// What a connection is for.
enum Errand {
    Operators,
    Renewals,
    Leases,
}

impl Service for Reporter {
    type Session = Errand;

    fn admit(&self, hello: &Hello) -> Result<Admitted<Errand>, (Code, Bytes)> {
        match hello.certificate.as_ref().map(Peer::from_certificate) {
            Some(Ok(Peer { role: role @ (Role::Gateway | Role::Keeper), name })) => Ok(Admitted {
                tenant: name,
                session: match &hello.payload[..] {
                    HELLO => Errand::Renewals,
                    crew::HELLO if role == Role::Keeper => Errand::Leases,
                    _ => Errand::Operators,
                },
                welcome: OwnStatus::of(&self.keeper).encode(),
            }),
            _ => Err(Error::new(ErrorKind::Forbidden, "for gateways and keepers").encode()),
        }
    }

    async fn serve(self: Arc<Self>, errand: Arc<Errand>, head: Bytes, stream: ServerStream) {
        let answer = async {
            match *errand {
                Errand::Operators => self.answer(&head, &stream).await,
                Errand::Renewals => self.renew(&head).await,
                Errand::Leases => self.helper.serve(&self.keeper, &stream).await,
            }
        };
        let sent = tokio::select! {
            sent = answer => sent,
            _ = stream.closed(), if !matches!(*errand, Errand::Leases) => return,
        };
        let (code, answer) =
            sent.map_or_else(|error| error.encode(), |()| (Code::OK, Bytes::new()));
        stream.finish(code, answer);
    }
}

impl Reporter {
    async fn answer(&self, head: &[u8], stream: &ServerStream) -> Result<(), Error> {
        match &document::receive(stream, MAX_ROSTER_BYTES).await?[..] {
            [] => self.send_report(stream).await,
            roster => self.apply(head, roster).await.map_err(|error| match error {
                crate::Error::Roster(_) | crate::Error::Upgrade(_) => {
                    Error::new(ErrorKind::Invalid, error.to_string())
                }
                _ => Error::new(ErrorKind::Unavailable, error.to_string()),
            }),
        }
    }

    async fn renew(&self, request: &[u8]) -> Result<(), Error> {
        let Ok(NodeRequest { operation: Some(Operation::Renew(renewals)) }) =
            NodeRequest::decode(request)
        else {
            return Err(Error::new(ErrorKind::Unsupported, "only a gateway can do that"));
        };
        Ok(self.keeper.catalog.objects().renew_versions(renewals).await?)
    }

    async fn apply(&self, revoked_in: &[u8], json: &[u8]) -> Result<(), crate::Error> {
        let bad = |error: serde_json::Error| crate::Error::Roster(error.to_string());
        let mut fields: serde_json::Map<_, _> = serde_json::from_slice(json).map_err(bad)?;
        if let Some(level) = fields.remove(FINISH_UPGRADE) {
            let level = serde_json::from_value(level).map_err(bad)?;
            upgrade::check_all_serve(&self.keeper, level).await?;
            let raise = |map: &mut _| {
                upgrade::raise_floor(map, level);
                Ok(())
            };
            return self.edit_unless_revoked(revoked_in, raise).await;
        }
        let give_up = fields.remove(Roster::GIVE_UP).map(serde_json::from_value).transpose();
        let give_up: Vec<String> = give_up.map_err(bad)?.unwrap_or_default();
        let roster: Roster = serde_json::from_value(fields.into()).map_err(bad)?;
        self.keeper.catalog.refresh_map().await?;
        let apply = |map: &mut _| roster.apply(map).map(|()| roster::give_up(map, &give_up));
        self.edit_unless_revoked(revoked_in, apply).await
    }

    async fn edit_unless_revoked(
        &self,
        revoked_in: &[u8],
        apply: impl Fn(&mut ClusterMap) -> Result<(), crate::Error>,
    ) -> Result<(), crate::Error> {
        let unless_revoked = |map: &mut ClusterMap| {
            if revoked_in != map.policy.revoked_in.to_be_bytes() {
                return Err(keelhaul_catalog::Error::Conflict.into());
            }
            apply(map)
        };
        self.keeper.edit_map(unless_revoked).await
    }

    async fn send_report(&self, stream: &ServerStream) -> Result<(), Error> {
        let internal = |reason: &str| Error::new(ErrorKind::Internal, reason);
        let turn = self.turns.acquire().await;
        let report = report::make(&self.keeper).await;
        drop(turn);
        let json = serde_json::to_vec(&report).map_err(|error| internal(&error.to_string()))?;
        document::send(stream, &json).await.map_err(stream_error)
    }
}
