//! The requests of the catalog's members, which are about their notes and nothing else.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::note::note_request::Step;
use keelhaul_model::note::{Author, NoteReply, NoteRequest, Order, Phase};
use keelhaul_model::{Error, ErrorKind, ShardId};
use prost::Message;

use super::StorageService;

/// A leader that is refused after this long asks again.
const ROOT_TIMEOUT: Duration = Duration::from_secs(3);

impl StorageService {
    /// It needs no cluster map, since the root shard gives none until it has heard its notes.
    pub(super) async fn serve_member(&self, request: Bytes) -> Result<Bytes, Error> {
        let request = NoteRequest::decode(request);
        match request.map_err(|error| Error::new(ErrorKind::Invalid, error.to_string()))?.step {
            Some(Step::Ask(author)) => return Ok(self.ask(author).await?.encode_to_vec().into()),
            Some(Step::Keep(keep)) => self.store.unless_hung(self.store.keep_note(keep)).await??,
            Some(Step::Echo(_)) => {}
            None => return Err(ErrorKind::Unsupported.into()),
        }
        Ok(Bytes::new())
    }

    async fn ask(&self, author: Author) -> Result<NoteReply, Error> {
        if let must_have @ Some(_) = self.store.unproven(&author) {
            let refusal = || {
                Error::new(ErrorKind::Unavailable, "the root shard may not know of the last move")
            };
            let order = Order { must_have, ..Order::default() };
            let catalog = self.catalog.as_ref().ok_or_else(refusal)?;
            let root = catalog.order(ShardId(0), order, ROOT_TIMEOUT).await;
            root.ok().filter(|it| it.phase() == Phase::Open).ok_or_else(refusal)?;
        }
        Ok(self.store.ask_for_note(author))
    }
}
