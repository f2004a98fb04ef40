//! Serves the health report to gateways. Every stream, whatever its request, asks for that.

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::checksum::Position;
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::{Admitted, Code, Hello, Server, Service, Stream};
use keelhaul_node::{Peer, Role, Shutdown};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::fleet::stream_error;
use crate::{Keeper, report};

/// A report asks something of every node. Requests cannot share one, since each is owed a view
/// that is no older than itself.
const PARALLEL_REPORTS: usize = 4;

pub(crate) async fn serve(keeper: &Arc<Keeper>, listener: TcpListener, shutdown: &Shutdown) {
    let Keeper { node, .. } = &**keeper;
    let (tls, budget) = (node.server_tls(), node.budget().clone());
    let reporter = Reporter { keeper: keeper.clone(), turns: Semaphore::new(PARALLEL_REPORTS) };
    let server = Server { tls, budget, config: Default::default() };
    server.serve(listener, Arc::new(reporter), shutdown.cancelled()).await;
}

struct Reporter {
    keeper: Arc<Keeper>,
    turns: Semaphore,
}

impl Service for Reporter {
    type Session = ();

    fn admit(&self, hello: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        match hello.certificate.as_ref().map(Peer::from_certificate) {
            Some(Ok(Peer { role: Role::Gateway | Role::Keeper, name })) => {
                Ok(Admitted { tenant: name, session: (), welcome: Bytes::new() })
            }
            _ => Err(Error::new(ErrorKind::Forbidden, "for gateways and keepers").encode()),
        }
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, _: Bytes, stream: Stream) {
        let sent = tokio::select! {
            sent = self.send_report(&stream) => sent,
            _ = stream.closed() => return,
        };
        let (code, answer) =
            sent.map_or_else(|error| error.encode(), |()| (Code::OK, Bytes::new()));
        stream.finish(code, answer);
    }
}

impl Reporter {
    async fn send_report(&self, stream: &Stream) -> Result<(), Error> {
        let internal = |reason: &str| Error::new(ErrorKind::Internal, reason);
        let turn = self.turns.acquire().await;
        let report = report::make(&self.keeper).await;
        drop(turn);
        let json = serde_json::to_vec(&report).map_err(|error| internal(&error.to_string()))?;
        let mut position = Position { salt: 0, offset: 0 };
        for bytes in json.chunks(BLOCK_SIZE) {
            let mut lease = stream.account().lease(1).await;
            let mut page = lease.page().ok_or_else(|| internal("an empty lease"))?;
            page.extend(bytes);
            stream.send(page.into_block(position.checksum(bytes))).map_err(stream_error)?;
            stream.flushed().await.map_err(stream_error)?;
            position = position.advance(bytes.len() as u64);
        }
        Ok(())
    }
}
