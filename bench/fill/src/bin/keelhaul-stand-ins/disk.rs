//! One stand-in: a list of chunks, which answers keepers and gateways as a storage node would.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{
    Chunk, ChunkId, Found, GroupDigest, Holding, Inventory, InventoryPage, NodeStatus, Owner,
    ReadSoFar, Request, Scheme, Status, UploadId,
};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::column::Column;
use keelhaul_model::{ColumnId, Epoch, Error, ErrorKind, GroupId, digest_changes, now_ms};
use keelhaul_mux::{Admitted, Call, Code, Hello, ServerStream, Service};
use keelhaul_node::document;
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::watch;

const CAPACITY_BYTES: u64 = 16 << 40;
const FILLED_CHUNK_BYTES: u32 = 1 << 20;
const PAGE_HOLDINGS: usize = 1000;

/// Chunks are listed in this order.
type Key = (u64, u64, u32);

fn key(id: Option<ChunkId>) -> Key {
    let ChunkId { upload, sequence } = id.unwrap_or_default();
    let UploadId { started_ms, random } = upload.unwrap_or_default();
    (started_ms, random, sequence)
}

/// What outlasts a power cut.
pub(crate) struct Disk {
    id: u64,
    maps: watch::Receiver<Arc<ClusterMap>>,
    held: Mutex<Held>,
}

#[derive(Default)]
struct Held {
    columns: BTreeMap<ColumnId, BTreeMap<Key, Chunk>>,
    min_epochs: BTreeMap<GroupId, Epoch>,
}

impl Held {
    fn add(&mut self, chunk: Chunk, position: u32) {
        let position = chunk.scheme().is_coded().then_some(position as u8);
        let column = Column { group: chunk.group, position }.id();
        self.columns.entry(column).or_default().insert(key(chunk.id), chunk);
    }

    fn raise(&mut self, group: GroupId, epoch: Epoch) {
        let earliest = self.min_epochs.entry(group).or_default();
        *earliest = epoch.max(*earliest);
    }

    fn digests(&self, request: &Status) -> Vec<GroupDigest> {
        let raised = self.min_epochs.keys().map(|&group| Column { group, position: None }.id());
        let mut columns = Vec::from_iter(self.columns.keys().copied().chain(raised));
        columns.retain(|it| request.columns.is_empty() || request.columns.contains(it));
        columns.sort_unstable();
        columns.dedup();
        let digest = |column: ColumnId| {
            let min_epoch = self.min_epochs.get(&column.group()).copied().unwrap_or_default();
            let mut digest = GroupDigest { column, min_epoch, ..GroupDigest::default() };
            for (&(date_ms, random, sequence), chunk) in
                self.columns.get(&column).into_iter().flatten()
            {
                digest.newest_ms = date_ms;
                if !(request.skip_from_ms..request.skip_to_ms).contains(&date_ms) {
                    digest.chunks += 1;
                    digest.bytes += u64::from(chunk.size);
                    digest.digest ^= random.wrapping_add(sequence.into()) ^ chunk.checksum;
                }
            }
            digest
        };
        columns.into_iter().map(digest).collect()
    }

    fn inventory(&self, Inventory { column, after, limit, brief, .. }: Inventory) -> InventoryPage {
        let limit =
            Some(limit as usize).filter(|it| *it > 0).unwrap_or(PAGE_HOLDINGS).min(PAGE_HOLDINGS);
        let all = self.columns.get(&column).into_iter().flatten();
        let mut rest = all.filter(|it| after.is_none() || *it.0 > key(after));
        let owner =
            (!brief).then(|| Owner { bucket_id: Default::default(), name: "stand-in".into() });
        let holding = |(_, chunk): (_, &Chunk)| Holding {
            chunk: Some(*chunk),
            owner: owner.clone(),
            damaged: false,
        };
        let holdings = rest.by_ref().take(limit).map(holding).collect();
        InventoryPage { holdings, more: rest.next().is_some(), sum: None }
    }
}

impl Disk {
    pub(crate) fn new(maps: watch::Receiver<Arc<ClusterMap>>) -> Arc<Self> {
        Arc::new(Self { id: rand::random(), maps, held: Mutex::default() })
    }

    pub(crate) fn fill(&self, column: Column, scheme: Scheme, count: u32, started_ms: u64) {
        let upload = Some(UploadId { started_ms, random: column.group.0.into() });
        for sequence in 0..count {
            let (id, group, scheme) =
                (Some(ChunkId { upload, sequence }), column.group, scheme.into());
            let chunk = Chunk { id, group, scheme, size: FILLED_CHUNK_BYTES, ..Chunk::default() };
            self.held.lock().add(chunk, column.position.unwrap_or(0).into());
        }
    }
}

/// What lasts from one start of a node to its end.
pub(crate) struct Run {
    disk: Arc<Disk>,
    incarnation: u64,
    /// The digests that the leading keeper has too, and their number.
    kept: Mutex<(u64, Vec<GroupDigest>)>,
}

impl Run {
    pub(crate) fn of(disk: Arc<Disk>) -> Arc<Self> {
        Arc::new(Self { disk, incarnation: rand::random(), kept: Mutex::default() })
    }

    fn status(&self, request: Status) -> NodeStatus {
        let held = self.disk.held.lock();
        let chunks = held.columns.values().flat_map(BTreeMap::values);
        let (chunks, bytes) =
            chunks.fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + u64::from(it.size)));
        let digests = if request.digests { held.digests(&request) } else { Vec::new() };
        let (number, kept) = &mut *self.kept.lock();
        let are_digests_changes = request.known_digests == *number && *number != 0;
        let sent = if are_digests_changes {
            digest_changes::between(kept, &digests)
        } else {
            digests.clone()
        };
        if request.keep_digests != 0 {
            (*number, *kept) = (request.keep_digests, digests);
        }
        NodeStatus {
            disk_id: self.disk.id,
            incarnation: self.incarnation,
            map_epoch: self.disk.maps.borrow().epoch,
            capacity_bytes: CAPACITY_BYTES,
            used_bytes: bytes,
            live_bytes: bytes,
            chunks,
            has_served: true,
            scrubbed_ms: now_ms(),
            digests: sent,
            are_digests_changes,
            ..NodeStatus::default()
        }
    }

    /// The encoded result.
    fn perform(&self, operation: Operation) -> Result<Vec<u8>, Error> {
        let held = || self.disk.held.lock();
        match operation {
            Operation::Status(status) => return Ok(self.status(status).encode_to_vec()),
            Operation::Echo(bytes) => return Ok(bytes),
            Operation::Vouch(_) => return Ok(now_ms().encode_to_vec()),
            Operation::Inventory(page) => return Ok(held().inventory(page).encode_to_vec()),
            Operation::ReadBack(_) => return Ok(ReadSoFar { is_done: true }.encode_to_vec()),
            Operation::Find(find) => {
                let held = held();
                let has = |chunk: &Chunk| {
                    held.columns
                        .get(&chunk.column_id())
                        .is_some_and(|it| it.contains_key(&key(chunk.id)))
                };
                return Ok(Found { held: find.chunks.iter().map(has).collect() }.encode_to_vec());
            }
            Operation::Append(append) => {
                if let Some(seal) = append.seal {
                    held().add(seal.chunk.unwrap_or_default(), seal.piece.map_or(0, |it| it.index));
                }
            }
            Operation::Fetch(fetch) => {
                let chunks = fetch.holdings.iter().filter_map(|it| it.chunk);
                chunks.for_each(|chunk| held().add(chunk, fetch.position));
            }
            Operation::RaiseMinEpoch(raise) => {
                raise.groups.iter().for_each(|it| held().raise(it.group, it.epoch));
            }
            Operation::Remove(remove) => {
                if let Some(column) =
                    held().columns.get_mut(&remove.column).filter(|_| !remove.only_damaged)
                {
                    remove.ids.iter().for_each(|id| _ = column.remove(&key(Some(*id))));
                }
            }
            Operation::DropGroup(order) => {
                held().raise(order.column.group(), order.epoch);
                held().columns.remove(&order.column);
            }
            Operation::Abandon(_) | Operation::TryLinks(_) | Operation::Archive(_) => {}
            _ => return Err(Error::new(ErrorKind::Unsupported, "a stand-in keeps no bytes")),
        }
        Ok(Vec::new())
    }
}

fn operation_in(request: Bytes) -> Result<Operation, Error> {
    Request::decode(request).ok().and_then(|it| it.operation).ok_or(ErrorKind::Invalid.into())
}

impl Service for Run {
    type Session = ();

    fn admit(&self, _: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        Ok(Admitted { tenant: "node".into(), session: (), welcome: Bytes::new() })
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, request: Bytes, stream: ServerStream) {
        let answer = async {
            while stream.recv().await.map_err(document::stream_error)?.is_some() {}
            match operation_in(request)? {
                Operation::Echo(bytes) => {
                    stream.send_head(bytes.clone().into());
                    Ok(bytes.into())
                }
                operation => {
                    let result = self.perform(operation)?;
                    document::send(&stream, &result).await.map_err(document::stream_error)?;
                    Ok::<_, Error>(Bytes::new())
                }
            }
        };
        let (code, answer) = answer.await.map_or_else(|error| error.encode(), |it| (Code::OK, it));
        stream.finish(code, answer);
    }

    async fn serve_call(self: Arc<Self>, _: Arc<()>, request: Bytes, call: Call) {
        let answer = operation_in(request).and_then(|operation| {
            if let Operation::Echo(bytes) = &operation {
                call.send_note(bytes.clone().into());
            }
            self.perform(operation)
        });
        let (code, answer) = answer.map_or_else(|error| error.encode(), |it| (Code::OK, it.into()));
        call.finish(code, answer);
    }
}
