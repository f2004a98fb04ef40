//! Fills a member that the log no longer reaches back to, with the files of another member's store.
//!
//! The files travel on a connection of their own, so that Raft's messages never wait behind them.
//! Meanwhile the leader keeps its log, because the member that is being filled has acknowledged none
//! of it.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use keelhaul_catalog::transport::remote::protocol::{Operation, Request};
use keelhaul_mux::{Code, Credit, Open, ServerStream};
use prost::Message;
use tokio::task::spawn_blocking;

use super::peers::Purpose;
use super::{Event, Run};
use crate::engine::{Database, Engine};
use crate::member::{DiskError, MemberId, Store};
use crate::timers::{REST, RETRY_AFTER};

impl<E: Engine> Run<E> {
    /// Serves a member that has asked for a copy. Dropping `stream` tells it that this has failed.
    pub(super) async fn send_store(&self, at_least: u64, stream: &ServerStream) {
        let status = *self.status.read();
        if status.waiting.is_some() || status.applied.position.index < at_least {
            return;
        }
        match self.store().send_copy(stream, self.server.config.refill_rate.0).await {
            Ok(()) => stream.finish(Code::OK, Bytes::new()),
            Err(error) => tracing::warn!(%error, "could not send the store to a member"),
        }
    }

    /// Copies the store of `source`, and gives the driver the result.
    pub(super) async fn copy_store(self: Arc<Self>, source: MemberId, at_least: u64) {
        let (from, began) = (self.member(source).name, Instant::now());
        tracing::info!(from, "copying another member's store");
        let copy = self.download(source, at_least).await;
        match &copy {
            Ok(copy) => {
                let (entry, took) = (copy.applied().position.index, began.elapsed());
                tracing::info!(from, entry, ?took, "copied another member's store");
            }
            Err(error) => {
                tracing::warn!(from, %error, "could not copy another member's store");
                let is_full = error.kind() == io::ErrorKind::StorageFull;
                if is_full {
                    // The source has all that these files had, and they are what takes the room.
                    let folder = self.folder.clone();
                    let _ = spawn_blocking(move || folder.remove_damaged()).await;
                    let status = *self.status.read();
                    if status.is_dispensable && status.applied.position.index > 0 {
                        // The next copy that finds no room then removes them, as above.
                        let reason = "the store is out of date, and leaves no room for a copy";
                        return self.tell(Event::Failed(DiskError::Damaged(reason.into()))).await;
                    }
                }
                tokio::time::sleep(if is_full { REST } else { RETRY_AFTER }).await;
            }
        }
        self.tell(Event::Copied(copy.ok())).await;
    }

    async fn download(&self, source: MemberId, at_least: u64) -> io::Result<E::Database> {
        let request =
            Request { operation: Some(Operation::CopyStore(at_least)), ..Request::default() };
        let open = Open::new(request.encode_to_vec());
        let connection = self.dial(&self.member(source), Purpose::Errand).await?;
        let stream = connection
            .open(Open { credit: Credit::Window, end: Some(Bytes::new()), ..open })
            .await?;
        self.store().receive_copy(stream).await
    }
}
