//! The requests that only the keeper may make.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::checksum::{BlockPosition, BodySum};
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{
    Chunk, ChunkId, Find, Found, GroupEpoch, Inventory, InventoryPage, NodeStatus, RaiseMinEpoch,
    ReadBack, ReadSoFar, Remove, Status, UploadId,
};
use keelhaul_model::note::ArchiveRequest;
use keelhaul_model::note::archive::MAX_FRAME_BYTES;
use keelhaul_model::{BLOCK_SIZE, ColumnId, Error, ErrorKind, digest_changes};
use keelhaul_mux::ServerStream;
use keelhaul_node::document;
use prost::Message;
use tokio::time::Instant;

use super::exchange::pages_to_send;
use super::{Exchange, StorageService, cancelled};
use crate::store::ChunkKey;

const MAX_PAGE_HOLDINGS: u32 = 1000;
const MAX_SUMMED_PAGES: u32 = 64;

/// How long one request reads back. Longer ends a move sooner, and delays the repair of its group.
const READ_BACK_FOR: Duration = Duration::from_secs(4);

impl StorageService {
    /// Whether a node is up is judged by its status, so that comes as a call, which nothing delays.
    pub(super) async fn upkeep(
        &self,
        operation: Operation,
        exchange: &mut Exchange,
    ) -> Result<Bytes, Error> {
        match (operation, exchange) {
            (Operation::Status(status), Exchange::Call(_)) => {
                Ok(self.status(status).await?.encode_to_vec().into())
            }
            (Operation::TryLinks(_), Exchange::Call(_)) => {
                Ok(self.broken_links().await.encode_to_vec().into())
            }
            (operation, Exchange::Stream(stream)) => {
                self.obey(operation, stream).await.map(|()| Bytes::new())
            }
            _ => Err(ErrorKind::Unsupported.into()),
        }
    }

    async fn obey(&self, operation: Operation, stream: &ServerStream) -> Result<(), Error> {
        match operation {
            Operation::Inventory(Inventory { column, after, limit, brief, sum_pages }) => {
                let after = after.is_some().then(|| ChunkKey::try_from(after)).transpose()?;
                let limit =
                    if limit == 0 { MAX_PAGE_HOLDINGS } else { limit.min(MAX_PAGE_HOLDINGS) };
                let page = match brief {
                    _ if sum_pages > 0 => self.sum_inventory(column, after, sum_pages).await?,
                    true => self.store.upkeep().brief_inventory(column, after, limit as usize),
                    false => self.store.upkeep().inventory(column, after, limit as usize).await?,
                };
                send_result(stream, page).await
            }
            Operation::Find(Find { chunks }) => {
                send_result(stream, Found { held: self.store.upkeep().find(&chunks) }).await
            }
            Operation::ReadBack(order) => send_result(stream, self.read_back(order).await?).await,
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
            Operation::Archive(_) => {
                let request = document::receive(stream, MAX_FRAME_BYTES).await?;
                let step = ArchiveRequest::decode(&request[..]).ok().and_then(|it| it.step);
                send_result(stream, self.store.tend_archive(step.ok_or(ErrorKind::Invalid)?).await?)
                    .await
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
            | Operation::Preview(_)
            | Operation::AwaitGrowth(_)
            | Operation::ReadOpen(_)
            | Operation::Read(_)
            | Operation::ReadLatest(_)
            | Operation::Abandon(_)
            | Operation::Status(_)
            | Operation::TryLinks(_)
            | Operation::Vouch(_)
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
                .digests(request.columns.iter().copied().collect(), skipped_ms)
                .await?;
        }
        let (incarnation, load) = (self.incarnation, self.metrics.load());
        let boot_id = keelhaul_node::machine::boot_id().into();
        let mut status = NodeStatus {
            incarnation,
            load,
            boot_id,
            start_obstacle: keelhaul_node::next_start::obstacle(),
            ..self.store.upkeep().status()
        };
        self.readiness.lock().update(&request, &mut status);
        let (number, kept) = &mut *self.kept_digests.lock();
        let are_digests_changes = request.known_digests == *number && *number != 0;
        let sent = if are_digests_changes {
            digest_changes::between(kept, &digests)
        } else {
            digests.clone()
        };
        if request.keep_digests != 0 {
            (*number, *kept) = (request.keep_digests, digests);
        }
        Ok(NodeStatus { digests: sent, are_digests_changes, ..status })
    }

    async fn read_back(&self, ReadBack { column, epoch }: ReadBack) -> Result<ReadSoFar, Error> {
        self.store.begin_read_back(column, epoch);
        let (began, mut is_done) = (Instant::now(), self.store.read_back(column).await?);
        while !is_done && began.elapsed() < READ_BACK_FOR {
            let _turn = self.idle_turn(false).await;
            is_done = self.store.read_back(column).await?;
        }
        Ok(ReadSoFar { is_done })
    }

    async fn sum_inventory(
        &self,
        column: ColumnId,
        mut after: Option<ChunkKey>,
        pages: u32,
    ) -> Result<InventoryPage, Error> {
        let (mut result, mut sum, mut bytes) =
            (InventoryPage::default(), BodySum::default(), Vec::new());
        for _ in 0..pages.min(MAX_SUMMED_PAGES) {
            let mut page =
                self.store.upkeep().brief_inventory(column, after, MAX_PAGE_HOLDINGS as usize);
            if page.holdings.iter().any(|holding| holding.damaged) {
                return Ok(InventoryPage::default());
            }
            bytes.clear();
            for Chunk { id, size, checksum, .. } in page.holdings.iter().filter_map(|it| it.chunk) {
                let ChunkId { upload, sequence } = id.unwrap_or_default();
                let UploadId { started_ms, random } = upload.unwrap_or_default();
                let numbers = [started_ms, random, sequence.into(), size.into(), checksum];
                bytes.extend(numbers.map(u64::to_le_bytes).as_flattened());
            }
            sum.update(&bytes);
            result.more = page.more;
            let Some(last) = page.holdings.pop() else { break };
            after = Some(ChunkKey::try_from(last.chunk.and_then(|chunk| chunk.id))?);
            result.holdings = vec![last];
            tokio::task::yield_now().await;
        }
        Ok(InventoryPage { sum: Some(sum.checksum), ..result })
    }
}

/// Sends a message as the stream's body.
async fn send_result(stream: &ServerStream, result: impl Message) -> Result<(), Error> {
    let mut position = BlockPosition { salt: 0, offset: 0 };
    for bytes in result.encode_to_vec().chunks(BLOCK_SIZE) {
        for mut page in pages_to_send(stream, 1).await? {
            page.extend(bytes);
            stream.send(page.into_block(position.checksum(bytes))).map_err(cancelled)?;
        }
        position = position.advance(bytes.len() as u64);
    }
    Ok(())
}
