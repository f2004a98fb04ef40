//! The keeper's requests to storage nodes.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use keelhaul_chunks::StorageClient;
use keelhaul_model::chunk::request::Operation;
use keelhaul_model::chunk::{
    BrokenLinks, Chunk, ChunkId, DropGroup, Extent, Fetch, Fetched, Find, Found, GroupDigest,
    GroupEpoch, Inventory, InventoryPage, Layout, NodeStatus, RaiseMinEpoch, ReadBack, ReadSoFar,
    Remove, Request, Status,
};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::column::{Column, Holder};
use keelhaul_model::note::{ArchiveRequest, Shelf, archive_request};
use keelhaul_model::{Epoch, Error, ErrorKind, GroupId, NodeId, digest_changes};
use keelhaul_mux::{Account, Credit, Open, await_peer};
use keelhaul_node::Node;
use keelhaul_node::document::{self, stream_error};

use parking_lot::Mutex;
use prost::Message;
use tokio::sync::watch;

use crate::timers::{REQUEST_TIMEOUT, STATUS_TIMEOUT};

/// A fetch queues behind others on a disk that clients are using too. Shorter would repeat fetches
/// that were about to end; longer lets a hung node hold up a group's repair.
const FETCH_TIMEOUT: Duration = Duration::from_secs(120);
/// It also shares the repair rate with other groups' fetches, and may be left a quarter of it.
const FETCH_SLOWDOWN: f64 = 64.0;

/// Well above a full page of an inventory, with the longest names.
const MAX_RESULT_BYTES: usize = 16 << 20;
/// So many ids fit in a request.
pub(crate) const IDS_PER_REMOVE: usize = 200;
/// So many chunks fit in a request.
pub(crate) const CHUNKS_PER_FIND: usize = 128;

/// The storage nodes, by id.
pub(crate) struct StorageAdmin {
    client: StorageClient,
    account: Account,
    kept_digests: Mutex<HashMap<NodeId, KeptDigests>>,
}

/// Those that the node keeps too, with their number.
type KeptDigests = (u64, Arc<[GroupDigest]>);

impl StorageAdmin {
    pub(crate) fn new(node: &Node, maps: watch::Receiver<Arc<ClusterMap>>) -> Self {
        let (tls, budget) = (node.client_tls(), node.budget());
        // Even a quiet link costs something. This keeps those that each pass of the collector uses.
        let config =
            keelhaul_chunks::Config { link_idle: 2 * REQUEST_TIMEOUT, ..Default::default() };
        let client = StorageClient::new(tls, budget.clone(), maps, config);
        Self { client, account: budget.account("keeper"), kept_digests: Mutex::default() }
    }

    pub(crate) async fn status(&self, node: NodeId, request: Status) -> Result<NodeStatus, Error> {
        let wants_all = request.digests && request.columns.is_empty();
        let kept = self.kept_digests.lock().get(&node).filter(|_| wants_all).cloned();
        let ((known_digests, known), number) = (kept.unwrap_or_default(), request.keep_digests);
        let request = Operation::Status(Status { known_digests, ..request });
        let mut status: NodeStatus = self.ask(node, request, STATUS_TIMEOUT).await?;
        if std::mem::take(&mut status.are_digests_changes) {
            status.digests = digest_changes::apply(&known, &status.digests);
        }
        if number != 0 {
            self.kept_digests.lock().insert(node, (number, status.digests[..].into()));
        }
        Ok(status)
    }

    pub(crate) async fn try_links(&self, node: NodeId) -> Result<BrokenLinks, Error> {
        self.ask(node, Operation::TryLinks(true), REQUEST_TIMEOUT / 2).await
    }

    /// Frees what is kept for the nodes that are not `listed` any more.
    pub(crate) fn retain_nodes(&self, listed: impl Fn(NodeId) -> bool) {
        self.kept_digests.lock().retain(|node, _| listed(*node));
    }

    pub(crate) async fn inventory(
        &self,
        node: NodeId,
        page: Inventory,
    ) -> Result<InventoryPage, Error> {
        self.ask(node, Operation::Inventory(page), REQUEST_TIMEOUT).await
    }

    /// Whether the node has, in the column given, an undamaged copy or piece of each of at most [`CHUNKS_PER_FIND`] chunks.
    pub(crate) async fn find(
        &self,
        node: NodeId,
        chunks: impl Iterator<Item = (Column, Chunk)>,
    ) -> Result<Vec<bool>, Error> {
        let brief = |(column, Chunk { id, size, checksum, .. }): (Column, _)| {
            Chunk { id, size, checksum, ..Chunk::default() }.in_column(column.id())
        };
        let chunks = chunks.map(brief).collect();
        Ok(self.ask::<Found>(node, Operation::Find(Find { chunks }), REQUEST_TIMEOUT).await?.held)
    }

    pub(crate) async fn raise_min_epoch(
        &self,
        node: NodeId,
        group: GroupId,
        epoch: Epoch,
        without_disk: bool,
    ) -> Result<(), Error> {
        let raise = RaiseMinEpoch { groups: vec![GroupEpoch { group, epoch }], without_disk };
        self.ask(node, Operation::RaiseMinEpoch(raise), REQUEST_TIMEOUT).await
    }

    /// Has it go on with a [`ReadBack`], and says whether that is done.
    pub(crate) async fn read_back(&self, holder: Holder, epoch: Epoch) -> Result<bool, Error> {
        let order = Operation::ReadBack(ReadBack { column: holder.column.id(), epoch });
        Ok(self.ask::<ReadSoFar>(holder.node, order, 2 * REQUEST_TIMEOUT).await?.is_done)
    }

    pub(crate) async fn fetch(&self, node: NodeId, fetch: Fetch) -> Result<Fetched, Error> {
        let sizes = fetch.holdings.iter().filter_map(|holding| holding.chunk).map(|it| it.size);
        let alone = sizes.map(f64::from).sum::<f64>() / fetch.bytes_a_second.max(1) as f64;
        let limit = FETCH_TIMEOUT + Duration::from_secs_f64(alone * FETCH_SLOWDOWN);
        self.ask(node, Operation::Fetch(fetch), limit).await
    }

    /// Deletes up to [`IDS_PER_REMOVE`] chunks.
    pub(crate) async fn remove(
        &self,
        Holder { node, column }: Holder,
        ids: Vec<ChunkId>,
    ) -> Result<(), Error> {
        let remove = Remove { column: column.id(), ids, only_damaged: false };
        self.ask(node, Operation::Remove(remove), REQUEST_TIMEOUT).await
    }

    /// The same for those of them that the node knows to be damaged.
    pub(crate) async fn remove_damaged(
        &self,
        holder: Holder,
        ids: Vec<ChunkId>,
    ) -> Result<(), Error> {
        let remove = Remove { column: holder.column.id(), ids, only_damaged: true };
        self.ask(holder.node, Operation::Remove(remove), REQUEST_TIMEOUT).await
    }

    pub(crate) async fn drop_group(&self, holder: Holder, epoch: Epoch) -> Result<(), Error> {
        let (node, column) = (holder.node, holder.column.id());
        self.ask(node, Operation::DropGroup(DropGroup { column, epoch }), FETCH_TIMEOUT).await
    }

    pub(crate) async fn tend_archive(
        &self,
        node: NodeId,
        step: archive_request::Step,
    ) -> Result<Shelf, Error> {
        let request = ArchiveRequest { step: Some(step) }.encode_to_vec();
        self.ask_with(node, Operation::Archive(true), &request, REQUEST_TIMEOUT).await
    }

    /// Every chunk that `layout` names. It reads the layout's manifests, if there are any.
    pub(crate) async fn chunks(&self, layout: &Layout) -> Result<Vec<Chunk>, Error> {
        self.client.chunks(layout, &self.account).await
    }

    /// The extents that a manifest lists.
    pub(crate) async fn manifest(&self, of: &Extent) -> Result<Vec<Extent>, Error> {
        self.client.read_manifest(of, &self.account).await
    }

    /// Like [`chunks`](Self::chunks), but if a manifest cannot be read, only the layout's own.
    pub(crate) async fn known_chunks(&self, layout: &Layout) -> Vec<Chunk> {
        let outermost = || layout.extents.iter().filter_map(|extent| extent.chunk).collect();
        self.chunks(layout).await.unwrap_or_else(|_| outermost())
    }

    async fn ask<T: Message + Default>(
        &self,
        node: NodeId,
        operation: Operation,
        limit: Duration,
    ) -> Result<T, Error> {
        self.ask_with(node, operation, &[], limit).await
    }

    async fn ask_with<T: Message + Default>(
        &self,
        node: NodeId,
        operation: Operation,
        sent: &[u8],
        limit: Duration,
    ) -> Result<T, Error> {
        let late = || Error::new(ErrorKind::TimedOut, format!("no answer in {limit:?}"));
        let body = await_peer(limit, pin!(self.exchange(node, operation, sent))).await;
        T::decode(&*body.map_err(|_| late())??)
            .map_err(|error| Error::new(ErrorKind::Internal, error.to_string()))
    }

    async fn exchange(
        &self,
        node: NodeId,
        operation: Operation,
        sent: &[u8],
    ) -> Result<Vec<u8>, Error> {
        // Whether a node is up is judged by its status, so nothing may delay that.
        if matches!(operation, Operation::Status(_) | Operation::TryLinks(_)) {
            return Ok(self.client.call(node, operation).await?.into());
        }
        let request = Request {
            id: rand::random(),
            tenant: 0,
            client: 0,
            time_left_ms: 0,
            operation: Some(operation),
        };
        let request = Bytes::from(request.encode_to_vec());
        let end = sent.is_empty().then(Bytes::new);
        let open = Open { end, credit: Credit::Window, ..Open::new(request) };
        let stream = self.client.open(node, open).await?;
        if !sent.is_empty() {
            document::send(&stream, sent).await.map_err(stream_error)?;
            stream.end(Bytes::new());
        }
        let body = document::receive(&stream, MAX_RESULT_BYTES).await?;
        stream.answer().await.map_err(stream_error)?;
        Ok(body)
    }
}
