//! Takes the notes of the other shards whose *neighbour* this member is.
//!
//! They show a rollback of such a shard even if every storage node has gone back with it. No write
//! waits for one, so all that come within a rest share one sync of the log.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::note::note_request::Step;
use keelhaul_model::note::{Keep, NoteReply, NoteRequest};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::{Call, Code};
use prost::Message as _;
use tokio::time::{Instant, sleep_until};

use super::{Event, Run, blocking};
use crate::engine::{Engine, Log};

/// Between two saves. Notes trail their shards by this much, and each save can delay a commit here.
const SAVE_EVERY: Duration = Duration::from_millis(200);

impl<E: Engine> Run<E> {
    /// It needs no leader, so shards that are each other's neighbours can all start together.
    pub(super) async fn serve_neighbour(&self, request: Bytes, call: Call) {
        let Ok(request) = NoteRequest::decode(request) else { return };
        let reply = match request.step {
            Some(Step::Ask(author)) => Some(self.notes.ask(author)),
            Some(Step::Keep(keep)) => self.keep_note(keep).await.map(|()| NoteReply::default()),
            Some(Step::Echo(_)) | None => None,
        };
        match reply {
            Some(reply) => call.finish(Code::OK, reply.encode_to_vec().into()),
            None => {
                let (code, payload) = Error::from(ErrorKind::Unavailable).encode();
                call.finish(code, payload);
            }
        }
    }

    async fn keep_note(&self, keep: Keep) -> Option<()> {
        let needed = self.notes.add(keep)?;
        let mut saved = self.notes.saved.clone().lock_owned().await;
        if saved.0 < needed {
            sleep_until(saved.1).await;
            let ((notes, number), log) = (self.notes.edition(), self.log.clone());
            // The lock goes along, so that saves keep their order even if this request is cancelled.
            let save = move || {
                log.keep_notes(notes).map(|()| *saved = (number, Instant::now() + SAVE_EVERY))
            };
            if let Err(error) = blocking(save).await {
                self.tell(Event::Failed(error)).await;
                return None;
            }
            self.server.metrics.note_saves.inc();
        }
        Some(())
    }
}
