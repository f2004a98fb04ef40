//! The requests of the catalog's members, which are about their notes and nothing else.

use bytes::Bytes;
use keelhaul_catalog::transport::remote::protocol;
use keelhaul_model::note::note_request::Step;
use keelhaul_model::note::{NoteReply, NoteRequest};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::ServerStream;

use super::StorageService;

impl StorageService {
    /// It needs no cluster map, since the root shard gives none until it has heard its notes.
    pub(super) async fn serve_member(&self, opening: Bytes, stream: &ServerStream) {
        match self.take_step(opening, stream).await {
            Ok(reply) => protocol::respond(&reply, stream).await,
            Err(error) => {
                self.metrics.count_failure(error.kind);
                let (code, payload) = error.encode();
                stream.finish(code, payload);
            }
        }
    }

    async fn take_step(&self, opening: Bytes, stream: &ServerStream) -> Result<NoteReply, Error> {
        let request = protocol::receive::<NoteRequest>(opening, stream).await;
        match request.map_err(|error| Error::new(ErrorKind::Invalid, error.to_string()))?.step {
            Some(Step::Ask(author)) => return Ok(self.store.ask_for_note(author)),
            Some(Step::Keep(keep)) => self.store.unless_hung(self.store.keep_note(keep)).await??,
            Some(Step::Echo(_)) => {}
            None => return Err(ErrorKind::Unsupported.into()),
        }
        Ok(NoteReply::default())
    }
}
