//! Tells the keeper why a node is down while it reads its folder, so that the status can say so.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Admitted, Call, Code, Hello, Server, ServerStream, Service};
use keelhaul_node::{Node, Peer, Role};

use crate::disk::TimedDisk;
use crate::timers::HUNG_AFTER;

/// Most starts are over by then.
const UNANNOUNCED: Duration = Duration::from_millis(500);

/// Has the node's address until it is dropped.
pub(crate) async fn announce<T>(node: &Node, server: Server, disk: Arc<TimedDisk>) -> T {
    tokio::time::sleep(UNANNOUNCED).await;
    // If this fails, so will the start.
    if let Ok(listener) = node.listen() {
        server.serve(listener, Arc::new(Starting(disk)), pending::<()>()).await;
    }
    pending().await
}

struct Starting(Arc<TimedDisk>);

impl Starting {
    fn refusal(&self) -> (Code, Bytes) {
        let is_hung = self.0.longest_wait() >= HUNG_AFTER;
        let reason =
            if is_hung { "this node's disk does not answer" } else { "this node is starting" };
        Error::new(ErrorKind::Unavailable, reason).encode()
    }
}

impl Service for Starting {
    type Session = ();

    /// To all others the node is down, so that none of them waits for it.
    fn admit(&self, hello: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        match hello.certificate.as_ref().map(Peer::from_certificate) {
            Some(Ok(Peer { role: Role::Keeper, name })) => {
                Ok(Admitted { tenant: name.to_string(), session: (), welcome: Bytes::new() })
            }
            _ => Err(self.refusal()),
        }
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, _: Bytes, stream: ServerStream) {
        let (code, payload) = self.refusal();
        stream.finish(code, payload);
    }

    async fn serve_call(self: Arc<Self>, _: Arc<()>, _: Bytes, call: Call) {
        let (code, payload) = self.refusal();
        call.finish(code, payload);
    }
}
