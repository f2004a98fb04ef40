//! Tells other nodes from clients, and serves the nodes' requests (O-1).
//!
//! A node's connection is paid for with memory that was set aside, so clients cannot keep a keeper's
//! probe or a revocation out.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_model::cluster::NodeRequest;
use keelhaul_model::cluster::node_request::Operation;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Admitted, Budget, Code, Hello, Probe, ServerStream, Service};
use keelhaul_node::gateway::HELLO;
use keelhaul_node::{Peer, Role};
use prost::Message;

use crate::call::{Answer, encode, gone};
use crate::session::Session;
use crate::state::Gateway;
use crate::validate;

/// A gateway as everyone calls it. The gateway's own [`Service`] is for clients.
pub(crate) struct Callers(pub(crate) Arc<Gateway>);

pub(crate) enum Caller {
    Client(Arc<Session>),
    Node(Role),
}

impl Service for Callers {
    type Session = Caller;

    fn admit(&self, hello: &Hello) -> Result<Admitted<Caller>, (Code, Bytes)> {
        let certificate = hello.certificate.as_ref().filter(|_| hello.payload == HELLO);
        if let Some(Ok(Peer { role: role @ (Role::Keeper | Role::Gateway), name })) =
            certificate.map(Peer::from_certificate)
        {
            return Ok(Admitted {
                tenant: name,
                session: Caller::Node(role),
                welcome: Bytes::new(),
            });
        }
        let Admitted { tenant, session, welcome } = self.0.admit(hello)?;
        Ok(Admitted { tenant, session: Caller::Client(Arc::new(session)), welcome })
    }

    fn reserved_slots(caller: &Caller) -> u32 {
        match caller {
            Caller::Client(session) => Gateway::reserved_slots(session),
            Caller::Node(_) => 0,
        }
    }

    fn own_budget(&self, caller: &Caller) -> Option<&Budget> {
        match caller {
            Caller::Client(session) => self.0.own_budget(session),
            Caller::Node(_) => Some(&self.0.memory.nodes),
        }
    }

    fn connected(&self, caller: &Caller, probe: Probe) {
        if let Caller::Client(session) = caller {
            self.0.connected(session, probe);
        }
    }

    fn refused(self: &Arc<Self>, caller: &Arc<Caller>, request: Bytes) {
        if let Caller::Client(session) = &**caller {
            self.0.refused(session, request);
        }
    }

    fn serve(
        self: Arc<Self>,
        caller: Arc<Caller>,
        request: Bytes,
        stream: ServerStream,
    ) -> impl Future<Output = ()> + Send + 'static {
        let gateway = self.0.clone();
        match &*caller {
            Caller::Client(session) => {
                gateway.serve(session.clone(), request, stream).left_future()
            }
            Caller::Node(role) => {
                serve_node(gateway, *role, request, stream).boxed().right_future()
            }
        }
    }
}

async fn serve_node(gateway: Arc<Gateway>, role: Role, request: Bytes, stream: ServerStream) {
    let answer = tokio::select! {
        answer = answer_node(&gateway, role, request) => answer,
        error = stream.closed() => Err(gone(error)),
    };
    let (code, payload) = answer.map_or_else(|error| error.encode(), |answer| (Code::OK, answer));
    stream.finish(code, payload);
}

async fn answer_node(gateway: &Gateway, role: Role, request: Bytes) -> Answer {
    match (role, NodeRequest::decode(request).map_err(validate::undecodable)?.operation) {
        (Role::Gateway, Some(Operation::ProbeShards(_))) => {
            Ok(encode(&crate::left_out::probe_shards(&gateway.catalog).await))
        }
        (Role::Gateway, Some(Operation::Renew(renewals))) => {
            gateway.catalog.objects().renew_versions(renewals).await?;
            Ok(Bytes::new())
        }
        (Role::Keeper, Some(Operation::Probe(_))) => Ok(encode(&gateway.prober.next().await)),
        (Role::Gateway, Some(Operation::Revoke(entry))) => {
            gateway.access.revoke(&entry, None);
            Ok(Bytes::new())
        }
        (Role::Gateway, Some(Operation::FetchMap(_))) => {
            crate::access_log::catch_up(gateway).await.map(|()| Bytes::new())
        }
        _ => Err(Error::new(ErrorKind::Forbidden, format!("a {role} may not ask that"))),
    }
}
