//! The requests that only the keeper may make.

use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{
    Find, Found, GroupEpoch, Inventory, NodeStatus, RaiseMinEpoch, Remove, Status,
};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind};
use keelhaul_mux::ServerStream;
use prost::Message;

use super::transfer::pages_to_send;
use super::{StorageService, cancelled};
use crate::store::ChunkKey;

const MAX_PAGE_HOLDINGS: u32 = 1000;

impl StorageService {
    pub(super) async fn upkeep(
        &self,
        operation: Operation,
        stream: &ServerStream,
    ) -> Result<(), Error> {
        match operation {
            Operation::Status(status) => send_result(stream, self.status(status).await?).await,
            Operation::Inventory(Inventory { column, after, limit, brief }) => {
                let after = after.is_some().then(|| ChunkKey::try_from(after)).transpose()?;
                let limit =
                    if limit == 0 { MAX_PAGE_HOLDINGS } else { limit.min(MAX_PAGE_HOLDINGS) };
                let page = match brief {
                    true => self.store.upkeep().brief_inventory(column, after, limit as usize),
                    false => self.store.upkeep().inventory(column, after, limit as usize).await?,
                };
                send_result(stream, page).await
            }
            Operation::Find(Find { chunks }) => {
                send_result(stream, Found { held: self.store.upkeep().find(&chunks) }).await
            }
            Operation::RaiseMinEpoch(RaiseMinEpoch { groups, without_disk }) => {
                let epochs = groups.into_iter().map(|GroupEpoch { group, epoch }| (group, epoch));
                match without_disk {
                    true => self.store.upkeep().disown_seals(epochs),
                    false => self.store.upkeep().raise_min_epochs(epochs).await?,
                }
                Ok(())
            }
            Operation::Remove(Remove { column, ids, only_damaged }) => {
                let keys = ids.into_iter().map(|id| ChunkKey::try_from(Some(id)));
                let keys = keys.collect::<Result<_, _>>()?;
                match only_damaged {
                    true => Ok(self.store.upkeep().remove_damaged(column, keys).await?),
                    false => Ok(self.store.upkeep().remove(column, keys).await?),
                }
            }
            Operation::DropGroup(order) => {
                Ok(self.store.upkeep().drop_group(order.column, order.epoch).await?)
            }
            Operation::Fetch(fetch) => {
                let fetched = tokio::select! {
                    fetched = self.fetch(fetch) => fetched,
                    error = stream.closed() => return Err(cancelled(error)),
                };
                send_result(stream, fetched).await
            }
            Operation::Append(_)
            | Operation::Read(_)
            | Operation::Abandon(_)
            | Operation::Echo(_) => Err(ErrorKind::Unsupported.into()),
        }
    }

    async fn status(&self, request: Status) -> Result<NodeStatus, Error> {
        let mut digests = Vec::new();
        if request.digests {
            let skipped_ms = request.skip_from_ms..request.skip_to_ms;
            digests = self
                .store
                .upkeep()
                .digests(request.columns.into_iter().collect(), skipped_ms)
                .await?;
        }
        let (incarnation, load) = (self.incarnation, self.metrics.load());
        Ok(NodeStatus { incarnation, load, digests, ..self.store.upkeep().status() })
    }
}

/// Sends a message as the stream's body.
async fn send_result(stream: &ServerStream, result: impl Message) -> Result<(), Error> {
    let mut position = BlockPosition { salt: 0, offset: 0 };
    for bytes in result.encode_to_vec().chunks(BLOCK_SIZE) {
        for mut page in pages_to_send(stream, stream.account(), 1).await? {
            page.extend(bytes);
            stream.send(page.into_block(position.checksum(bytes))).map_err(cancelled)?;
        }
        position = position.advance(bytes.len() as u64);
    }
    Ok(())
}
