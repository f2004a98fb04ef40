//! Chain replication: an append is stored here while it is passed on to the next node.

use bytes::Bytes;
use keelhaul_model::Error;
use keelhaul_model::checksum::Position;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{Append, Request};
use keelhaul_mux::{Block, Open, Stream};
use keelhaul_replicas::Lane;
use prost::Message;

use super::{StorageService, cancelled};
use crate::store::{Draft, Key, Label, SMALL_BYTES};

impl StorageService {
    pub(super) async fn append_and_pass_on(
        &self,
        mut append: Append,
        stream: &Stream,
    ) -> Result<(), Error> {
        let mut blocks = Vec::new();
        while let more = self.receive(stream).await?
            && !more.is_empty()
        {
            blocks.extend(more);
        }
        let next = append.chain.remove(0);
        let size = append.seal.as_ref().and_then(|seal| seal.chunk).map(|chunk| chunk.size);
        let is_small = size.is_some_and(|size| size <= SMALL_BYTES);
        let lane = if is_small { Lane::Small } else { Lane::Bulk };
        let request = Request { id: 0, operation: Some(Operation::Append(append.clone())) };
        let request = Open::new(request.encode_to_vec());
        let open = Open { body: blocks.clone(), end: Some(Bytes::new()), ..request };
        let passing = async {
            self.replicas.open(next, lane, open).await?.answer().await.map_err(cancelled)
        };
        tokio::try_join!(passing, self.store_whole(append, blocks)).map(drop)
    }

    async fn store_whole(&self, append: Append, blocks: Vec<Block>) -> Result<(), Error> {
        let draft = Draft::by_writer(Key::try_from(append.id)?);
        let position = Position { salt: append.salt, offset: append.origin };
        let Some(seal) = append.seal else {
            return Ok(self.store.append(draft, position, append.first_block, blocks).await?);
        };
        let label = Label::new(seal.chunk, seal.owner)?;
        if append.first_block == 0
            && let Some(mut staged) = self.store.stage(label.size)
        {
            blocks.into_iter().try_for_each(|block| staged.push(&block, block.checksum()))?;
            return Ok(self.store.seal_staged(draft, &label, seal.epoch, staged).await?);
        }
        self.store.append(draft, position, append.first_block, blocks).await?;
        Ok(self.store.seal(draft, &label, seal.epoch).await?)
    }
}
