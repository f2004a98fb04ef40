//! A small gateway, and the ways in which clients can fill it.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use keelhaul_client::Config;
use keelhaul_lab::farm::Farm;
use keelhaul_lab::one_minute::{eventually, eventually_some};
use keelhaul_lab::{Builder, Cluster, MIB};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Get, Put};
use keelhaul_mux::{CONNECTION_BYTES, ClientStream, Connection, Credit, Error, Open};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::peer::{LARGE, Peer, SMALL, SMALL_BLOCKS, Upload, Valve, get, put, request};
use crate::rude::STREAMS_PER_CONNECTION;

pub(crate) const BUDGET: usize = 32 * MIB;

/// Many times as long as a gateway takes to grant a slot that it has room for. If it takes longer,
/// it is only filled less.
pub(crate) const SLOT_WAIT: Duration = Duration::from_millis(800);

/// Shorter than the minute after which idle links are closed, which would free memory by chance.
pub(crate) const ANSWER_WAIT: Duration = Duration::from_secs(45);

/// The ways in which a client can make a gateway hold memory for as long as it likes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Way {
    /// Blocks that come with requests which have no body.
    Bodies,
    /// Small downloads, on sockets that it does not read.
    Pages,
    /// Uploads that wait for a later attempt, which it keeps moving.
    Work,
    Slots,
    Connections,
}

/// Whatever must be kept for the gateway to stay full.
pub(crate) type Held = Box<dyn Any + Send>;

pub(crate) struct Scene {
    pub(crate) farm: Farm,
    /// It has the owner's token, and so the tenant of the operator's commands.
    pub(crate) owner: Arc<Peer>,
}

impl Scene {
    pub(crate) async fn new(storage_nodes: usize) -> Self {
        Self::with_gateways(1, storage_nodes).await
    }

    /// Only the first gateway is filled.
    pub(crate) async fn with_gateways(gateways: usize, storage_nodes: usize) -> Self {
        Self::of(Cluster::builder().caching().gateways(gateways).storage(storage_nodes)).await
    }

    pub(crate) async fn of(cluster: Builder) -> Self {
        let cluster = cluster.catalog_shards(1).set("gateway.node.threads=2");
        let cluster = cluster.gateway_memory(&format!("{BUDGET}B")).start();
        let farm = Farm::on(cluster, |config| config.connections = 1).await;
        let token = Config::load(farm.cluster.client_config()).unwrap().token;
        Self { owner: Arc::new(Peer::new(&farm, token).await), farm }
    }

    pub(crate) async fn other_tenant(&self) -> Peer {
        Peer::new(&self.farm, self.farm.token(&["--grant=all:*", "--tenant=studio"])).await
    }

    pub(crate) fn metric(&self, name: &str) -> usize {
        self.farm.cluster.metric("gateway-0", &format!("keelhaul_{name}")) as usize
    }

    /// Restarts the gateway, so that it has no link to any storage node.
    pub(crate) async fn restart(&self) -> Connection {
        self.farm.cluster.restart("gateway-0");
        eventually_some("the gateway is back", async || self.owner.dial().await).await
    }

    pub(crate) async fn fill(&self, way: Way) -> Held {
        let waiting = || Operation::Get(Get { wait_ms: u32::MAX, ..get("never") });
        match way {
            Way::Bodies => {
                let body = || Vec::from_iter((0..32).map(|_| self.owner.block(0)));
                let open = || Open { body: body(), ..request(waiting(), Credit::None) };
                Box::new(self.take_slots(8, async |on| on.open(open()).await.ok()).await)
            }
            Way::Pages => Box::new(join_all((0..8).map(|_| self.leave_unread(SMALL, false))).await),
            Way::Work => self.overtake_uploads().await,
            Way::Slots => {
                let open = || request(Operation::Get(get(LARGE)), Credit::None);
                Box::new(self.take_slots(64, async |on| on.open(open()).await.ok()).await)
            }
            Way::Connections => {
                let mut connections = Vec::new();
                // Credit that lies idle is taken back, which makes room for more.
                eventually("no connection fits", async || {
                    while let Some(connection) = self.owner.dial().await {
                        connections.push(connection);
                    }
                    let lasting = self.metric("memory_overhead_bytes") + CONNECTION_BYTES as usize;
                    let all = lasting + self.metric("memory_held_bytes");
                    lasting > BUDGET / 100 * 78 || all > BUDGET / 100 * 90
                })
                .await;
                Box::new(connections)
            }
        }
    }

    /// Opens streams on up to so many new connections, until the gateway gives no more slots.
    pub(crate) async fn take_slots<T>(
        &self,
        connections: usize,
        open: impl AsyncFn(&Connection) -> Option<T>,
    ) -> (Vec<T>, Vec<Connection>) {
        let (mut streams, mut dialled) = (Vec::new(), Vec::new());
        while dialled.len() < connections
            && streams.len() == dialled.len() * STREAMS_PER_CONNECTION
            && let Some(connection) = self.owner.dial().await
        {
            let opens = (0..STREAMS_PER_CONNECTION).map(|_| timeout(SLOT_WAIT, open(&connection)));
            streams.extend(join_all(opens).await.into_iter().flatten().flatten());
            dialled.push(connection);
        }
        (streams, dialled)
    }

    /// Asks for `name` on every slot of a connection whose socket is not read. The client's
    /// credit is then idle, and if it `takes_credit_back`, it soon does.
    pub(crate) async fn leave_unread(&self, name: &str, takes_credit_back: bool) -> Option<Unread> {
        self.open_unread(|connection| {
            let credit = match takes_credit_back {
                true => Credit::Window,
                false => Credit::Exactly(connection.account().try_lease(SMALL_BLOCKS as u32)?),
            };
            Some(request(Operation::Get(get(name)), credit))
        })
        .await
    }

    /// Fills every slot of a connection whose socket is not read.
    async fn open_unread(&self, open: impl Fn(&Connection) -> Option<Open>) -> Option<Unread> {
        let (connection, valve) = self.owner.dial_with_valve().await?;
        let waiting = || request(Operation::Get(get(LARGE)), Credit::None);
        let opens =
            (0..STREAMS_PER_CONNECTION).map(|_| timeout(SLOT_WAIT, connection.open(waiting())));
        // The slots of these streams stay granted after they have been cancelled.
        let mut first = Vec::from_iter(join_all(opens).await.into_iter().flatten().flatten());
        let (beating, slots) = (first.pop()?, first.len());
        drop(first);
        let _ = timeout(SLOT_WAIT, async {
            while connection.free_slots() < slots {
                sleep(Duration::from_millis(10)).await;
            }
        })
        .await;
        valve.set_open(false);
        let mut streams = Vec::new();
        while connection.free_slots() > 0 {
            streams.push(connection.open(open(&connection)?).await.ok()?);
        }
        let mut heartbeat = JoinSet::new();
        heartbeat.spawn(async move {
            loop {
                beating.send_note(Bytes::new());
                sleep(Duration::from_millis(500)).await;
            }
        });
        Some(Unread { streams, valve, _connection: connection, _heartbeat: heartbeat })
    }

    /// Begins uploads on sockets that are not read, until their credit has taken every page.
    pub(crate) async fn keep_every_page(&self) -> Vec<Option<Unread>> {
        let mut held = Vec::new();
        // Each is given credit that its client never sees, and so cannot give back.
        let upload = |_: &Connection| {
            let put = Operation::Put(Put { resume: false, ..put("unsent") });
            Some(Open { body: vec![self.owner.block(0)], ..request(put, Credit::None) })
        };
        eventually("no page is left", async || {
            held.extend(join_all((0..24).map(|_| self.open_unread(upload))).await);
            // Their lookups fill the budget too, but only for a moment.
            sleep(Duration::from_secs(2)).await;
            let used = self.metric("memory_granted_bytes") + self.metric("memory_overhead_bytes");
            used > BUDGET / 100 * 87
        })
        .await;
        held
    }

    /// Resumes one upload on every slot, and ends all those attempts but the last. That one goes
    /// through another gateway, if there is one.
    async fn overtake_uploads(&self) -> Held {
        let gateway = self.farm.cluster.node(&self.farm.cluster.names("gateway").pop().unwrap());
        let Some(connection) = self.owner.dial_at(&gateway.address).await else {
            return Box::new(());
        };
        let put = put("overtaken");
        let Ok(mut first) = Upload::begin(&connection, put.clone()).await else {
            return Box::new(());
        };
        // Without a page there is no checkpoint to take over, and the attempts simply commit.
        let _ = timeout(10 * SLOT_WAIT, first.save_chunks(&self.owner, 1)).await;
        let resume = async |on: &Connection| Upload::begin(on, put.clone()).await.ok();
        let overtaken = self.take_slots(64, resume).await;
        drop(first);
        let mut moving = JoinSet::new();
        if let Ok(Ok(mut last)) = timeout(10 * SLOT_WAIT, Upload::begin(&connection, put)).await {
            let owner = self.owner.clone();
            moving.spawn(async move {
                while last.save_chunks(&owner, 1).await.is_ok() {
                    sleep(Duration::from_millis(500)).await;
                }
            });
        }
        overtaken.0.iter().for_each(Upload::end);
        Box::new((overtaken, moving, connection))
    }
}

pub(crate) struct Unread {
    pub(crate) streams: Vec<ClientStream>,
    pub(crate) valve: Valve,
    _connection: Connection,
    /// A gateway closes a connection on which it hears nothing.
    _heartbeat: JoinSet<()>,
}

pub(crate) async fn in_time<T>(what: &str, work: impl Future<Output = Result<T, Error>>) -> T {
    match timeout(ANSWER_WAIT, work).await {
        Ok(result) => result.unwrap_or_else(|error| panic!("{what} failed: {error:?}")),
        Err(_) => panic!("{what} got no answer"),
    }
}

pub(crate) async fn begin_uploads(connection: &Connection, count: usize) -> Vec<Upload> {
    let begin = |number| Upload::begin(connection, put(&format!("upload-{number}")));
    try_join_all((0..count).map(begin)).await.unwrap()
}

pub(crate) async fn finish(peer: &Peer, mut upload: Upload, chunks: usize) -> Result<Bytes, Error> {
    upload.save_chunks(peer, chunks).await?;
    upload.end();
    upload.stream.answer().await
}

pub(crate) async fn read_all(
    connection: &Connection,
    operation: Operation,
) -> Result<usize, Error> {
    bytes_of(&connection.open(request(operation, Credit::Window)).await?).await
}

pub(crate) async fn bytes_of(stream: &ClientStream) -> Result<usize, Error> {
    let mut bytes = 0;
    while let Some(block) = stream.recv().await? {
        bytes += block.len();
    }
    Ok(bytes)
}
