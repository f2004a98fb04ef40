//! A gateway that is as full as clients can make it still finishes what it has admitted, and serves
//! other tenants and operators (P5.g, P5.i).

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use keelhaul_client::{Config, FollowOptions, GetOptions};
use keelhaul_lab::farm::{BUCKET, Farm, client_at};
use keelhaul_lab::one_minute::{eventually, eventually_some};
use keelhaul_lab::{Builder, Cluster, MIB};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Get, List, Put};
use keelhaul_mux::{CONNECTION_BYTES, ClientStream, Code, Connection, Credit, Error, Open};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::memory::resident;
use crate::peer::{
    LARGE, Peer, SMALL, SMALL_BLOCKS, Upload, Valve, body, get, put, request, stored,
};
use crate::rude::STREAMS_PER_CONNECTION;

const BUDGET: usize = 32 * MIB;

/// Many times as long as a gateway takes to grant a slot that it has room for. If it takes longer,
/// it is only filled less.
const SLOT_WAIT: Duration = Duration::from_millis(800);

/// Shorter than the minute after which idle links are closed, which would free memory by chance.
const ANSWER_WAIT: Duration = Duration::from_secs(45);

/// The ways in which a client can make a gateway hold memory for as long as it likes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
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
type Held = Box<dyn Any + Send>;

struct Scene {
    farm: Farm,
    /// It has the owner's token, and so the tenant of the operator's commands.
    owner: Arc<Peer>,
}

impl Scene {
    async fn new(storage_nodes: usize) -> Self {
        Self::with_gateways(1, storage_nodes).await
    }

    /// Only the first gateway is filled.
    async fn with_gateways(gateways: usize, storage_nodes: usize) -> Self {
        Self::of(Cluster::builder().caching().gateways(gateways).storage(storage_nodes)).await
    }

    async fn of(cluster: Builder) -> Self {
        let cluster = cluster.catalog_shards(1).set("gateway.node.threads=2").busy();
        let cluster = cluster.gateway_memory(&format!("{BUDGET}B")).start();
        let farm = Farm::on(cluster, |config| config.connections = 1).await;
        let token = Config::load(farm.cluster.client_config()).unwrap().token;
        Self { owner: Arc::new(Peer::new(&farm, token).await), farm }
    }

    async fn other_tenant(&self) -> Peer {
        Peer::new(&self.farm, self.farm.token(&["--grant=all:*", "--tenant=studio"])).await
    }

    fn metric(&self, name: &str) -> usize {
        self.farm.cluster.metric("gateway-0", &format!("keelhaul_{name}")) as usize
    }

    /// Restarts the gateway, so that it has no link to any storage node.
    async fn restart(&self) -> Connection {
        self.farm.cluster.restart("gateway-0");
        eventually_some("the gateway is back", async || self.owner.dial().await).await
    }

    async fn fill(&self, way: Way) -> Held {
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
    async fn take_slots<T>(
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
    async fn leave_unread(&self, name: &str, takes_credit_back: bool) -> Option<Unread> {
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
    async fn keep_every_page(&self) -> Vec<Option<Unread>> {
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

struct Unread {
    streams: Vec<ClientStream>,
    valve: Valve,
    _connection: Connection,
    /// A gateway closes a connection on which it hears nothing.
    _heartbeat: JoinSet<()>,
}

async fn in_time<T>(what: &str, work: impl Future<Output = Result<T, Error>>) -> T {
    match timeout(ANSWER_WAIT, work).await {
        Ok(result) => result.unwrap_or_else(|error| panic!("{what} failed: {error:?}")),
        Err(_) => panic!("{what} got no answer"),
    }
}

async fn begin_uploads(connection: &Connection, count: usize) -> Vec<Upload> {
    let begin = |number| Upload::begin(connection, put(&format!("upload-{number}")));
    try_join_all((0..count).map(begin)).await.unwrap()
}

async fn finish(peer: &Peer, mut upload: Upload, chunks: usize) -> Result<Bytes, Error> {
    upload.save_chunks(peer, chunks).await?;
    upload.end();
    upload.stream.answer().await
}

async fn read_all(connection: &Connection, operation: Operation) -> Result<usize, Error> {
    bytes_of(&connection.open(request(operation, Credit::Window)).await?).await
}

async fn bytes_of(stream: &ClientStream) -> Result<usize, Error> {
    let mut bytes = 0;
    while let Some(block) = stream.recv().await? {
        bytes += block.len();
    }
    Ok(bytes)
}

/// As many as a small object has.
async fn first_blocks(stream: &ClientStream) -> Result<Vec<u8>, Error> {
    let mut bytes = Vec::new();
    for _ in 0..SMALL_BLOCKS {
        bytes.extend_from_slice(&stream.recv().await?.expect("a block"));
    }
    Ok(bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_a_gateway_that_is_filled_in_any_two_ways_serves_the_others() {
    use Way::*;
    let scene = Scene::new(6).await;
    let (studio, ways) = (scene.other_tenant().await, [Bodies, Pages, Work, Slots, Connections]);
    for (first, second) in (0..ways.len()).flat_map(|it| (it..ways.len()).map(move |to| (it, to))) {
        let mut ways = vec![ways[first], ways[second]];
        ways.dedup();
        drop(scene.restart().await);
        let pid = scene.farm.cluster.node("gateway-0").pid.unwrap();
        let (idle, connection) = (resident(pid).unwrap(), studio.dial().await.unwrap());
        let uploads = begin_uploads(&connection, 8).await;
        let mut held = Vec::new();
        for way in &ways {
            held.push(scene.fill(*way).await);
        }

        let uploads = try_join_all(uploads.into_iter().map(|it| finish(&studio, it, 5)));
        in_time(&format!("beside {ways:?}, an upload"), uploads).await;
        let list = Operation::List(List { bucket: BUCKET.into(), ..List::default() });
        in_time(&format!("beside {ways:?}, a list"), read_all(&connection, list)).await;
        scene.farm.admin(&["revoke", "--tenant=rude", "--subject=someone"]);
        let grown = resident(pid).unwrap().saturating_sub(idle);
        println!(
            "{ways:?}: {} KiB of overhead, {} KiB resident",
            scene.metric("memory_overhead_bytes") >> 10,
            grown >> 10
        );
        assert!(grown <= BUDGET, "beside {ways:?}, the gateway grew by {grown} bytes");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn s_7_an_operator_is_served_though_their_own_tenant_has_filled_the_gateway() {
    let scene = Scene::new(3).await;
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    scene.farm.admin(&["revoke", "--tenant=rude", "--subject=someone"]);
    scene.farm.admin(&["limit", "rude", "--streams=5"]);
    scene.farm.cluster.wait_healthy();
    scene.farm.admin(&["apply", scene.farm.dir()]);
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_credit_that_is_never_given_back_stops_no_other_connection_of_its_tenant() {
    let scene = Scene::new(3).await;
    let connection = scene.owner.dial().await.unwrap();
    let _held = scene.keep_every_page().await;
    let unread = scene.metric("open_requests");
    for name in [LARGE, SMALL] {
        let download = read_all(&connection, Operation::Get(get(name)));
        assert_eq!(in_time("a download", download).await, stored(name).len());
    }
    let upload = Upload::begin(&connection, put("clip")).await.unwrap();
    in_time("an upload", finish(&scene.owner, upload, 5)).await;
    let left = scene.metric("open_requests");
    assert!(left >= unread, "pages came only after an unread connection was closed");
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_credit_that_is_never_given_back_stops_no_download_that_must_be_decoded() {
    let scene = Scene::new(7).await;
    let (cluster, connection) = (&scene.farm.cluster, scene.owner.dial().await.unwrap());
    eventually("the object is coded", async || {
        let coded = scene.metric("coded_bytes_total");
        scene.farm.put(LARGE, &stored(LARGE)).await;
        scene.metric("coded_bytes_total") == coded + MIB
    })
    .await;
    cluster.wait_healthy();
    cluster.stop_repair();
    let download = async || {
        let stream = connection.open(request(Operation::Get(get(LARGE)), Credit::Window)).await?;
        let mut bytes = Vec::new();
        while let Some(block) = stream.recv().await? {
            bytes.extend_from_slice(&block);
        }
        assert!(bytes == stored(LARGE), "it has other bytes");
        Ok(())
    };
    let first_byte = async || {
        let options = GetOptions { range: Some((0..1).into()), ..GetOptions::default() };
        scene.farm.client.get(BUCKET, LARGE, options).await.unwrap().bytes().await.unwrap();
    };
    cluster.kill(&cluster.holder_of(first_byte).await);
    download().await.unwrap();

    let _held = scene.keep_every_page().await;
    let (unread, decoded) = (scene.metric("open_requests"), scene.metric("decoded_reads_total"));
    in_time("a download that must be decoded", download()).await;
    assert!(scene.metric("decoded_reads_total") > decoded, "nothing was decoded");
    let left = scene.metric("open_requests");
    assert!(left >= unread, "pages came only after an unread connection was closed");
}

#[tokio::test(flavor = "multi_thread")]
async fn s_7_a_keeper_is_asked_though_unread_connections_hold_every_page() {
    let scene = Scene::new(3).await;
    let _held = scene.keep_every_page().await;
    let unread = scene.metric("open_requests");
    scene.farm.cluster.wait_healthy();
    scene.farm.admin(&["apply", scene.farm.dir()]);
    let left = scene.metric("open_requests");
    assert!(left >= unread, "the answers came only after an unread connection was closed");
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_sockets_that_are_not_read_leave_their_own_tenant_its_pages() {
    download_beside_unread_sockets(Scene::of(Cluster::builder().gateways(1).storage(3)).await)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_p5_i_sockets_that_are_not_read_hold_up_no_download_that_shares_their_reads() {
    download_beside_unread_sockets(Scene::new(3).await).await;
}

async fn download_beside_unread_sockets(scene: Scene) {
    for name in [LARGE, SMALL] {
        let connection = scene.restart().await;
        let unread = join_all((0..16).map(|_| scene.leave_unread(name, false))).await;
        let unread = Vec::from_iter(unread.into_iter().flatten());
        // By now they have all been looked up, and have asked for pages.
        sleep(Duration::from_secs(2)).await;
        let download = read_all(&connection, Operation::Get(get(LARGE)));
        assert_eq!(in_time("a download that is read", download).await, MIB);

        unread.iter().for_each(|it| it.valve.set_open(true));
        let right = stored(name);
        let streams = unread.iter().flat_map(|it| &it.streams);
        let outcomes = async { Ok(join_all(streams.map(first_blocks)).await) };
        for outcome in in_time("a download that is read late", outcomes).await {
            match outcome {
                Ok(bytes) => assert!(bytes == right[..bytes.len()], "{name} has other bytes"),
                Err(Error::Closed { code: Code::BUSY, .. }) if name == SMALL => {}
                Err(error) => panic!("pages came only when a connection was closed: {error}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_downloads_on_a_slow_link_all_end_while_others_wait_for_memory() {
    let scene = Scene::new(3).await;
    let (connection, valve) = scene.owner.dial_with_valve().await.unwrap();
    let open = || {
        let credit = Credit::Exactly(connection.account().try_lease(SMALL_BLOCKS as u32).unwrap());
        connection.open(request(Operation::Get(Get { wait_ms: u32::MAX, ..get("late") }), credit))
    };
    let streams = try_join_all((0..32).map(|_| open())).await.unwrap();
    let (rival, mut held) = (scene.owner.dial().await.unwrap(), Vec::new());
    eventually("the slots have nearly run out", async || {
        held.push(scene.fill(Way::Slots).await);
        scene.metric("memory_overhead_bytes") > BUDGET / 100 * 71
    })
    .await;
    let mut waiting = JoinSet::new();
    for rival in vec![rival; STREAMS_PER_CONNECTION] {
        let open = request(Operation::Get(get(LARGE)), Credit::None);
        waiting.spawn(async move { rival.open(open).await });
    }
    eventually("somebody waits for memory", async || scene.metric("memory_waiters") > 0).await;

    valve.set_open(false);
    scene.farm.put("late", &stored(SMALL)).await;
    eventually("blocks are dropped", async || scene.metric("dropped_read_ahead_bytes_total") > 0)
        .await;
    valve.pass_a_block_every(Duration::from_millis(100));
    for bytes in in_time("a download", try_join_all(streams.iter().map(first_blocks))).await {
        assert!(bytes == stored(SMALL));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_o_4_blocks_that_come_with_a_get_are_not_kept() {
    let scene = Scene::new(3).await;
    let connection = scene.owner.dial().await.unwrap();
    let open = || request(Operation::Get(Get { wait_ms: u32::MAX, ..get("never") }), Credit::None);
    let late = connection.open(open()).await.unwrap();
    eventually("the get waits", async || scene.metric("open_requests") == 1).await;
    late.send(scene.owner.block(0)).unwrap();
    assert!(timeout(SLOT_WAIT, late.flushed()).await.is_err(), "a get was given credit for a body");

    let early = connection.open(Open { body: vec![scene.owner.block(0)], ..open() }).await.unwrap();
    // It is refused if the block came in time to be seen, and otherwise gets no credit either.
    let _ = timeout(SLOT_WAIT, early.closed()).await;
    eventually("no page is held", async || scene.metric("memory_held_bytes") == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_small_downloads_whose_credit_is_taken_back_hold_no_pages() {
    let scene = Scene::new(3).await;
    let unread = scene.leave_unread(SMALL, true).await.unwrap();
    let held = || scene.metric("memory_held_bytes");
    // The last write to the socket is still under way.
    let is_free = async || scene.metric("open_requests") > 0 && held() <= MIB;
    sleep(Duration::from_secs(3)).await;
    eventually("the pages are free", is_free).await;

    unread.valve.set_open(true);
    let mut given_up = 0;
    for outcome in join_all(unread.streams.iter().map(bytes_of)).await {
        match outcome {
            Ok(bytes) => assert_eq!(bytes, SMALL_BLOCKS * BLOCK_SIZE),
            Err(Error::Closed { code: Code::BUSY, .. }) => given_up += 1,
            Err(error) => panic!("a download failed: {error}"),
        }
    }
    assert!(given_up > 0, "no download was queued whole, so none was tested");
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_links_that_are_dialled_late_leave_admitted_uploads_their_pages() {
    let scene = Scene::new(32).await;
    let connection = scene.restart().await;
    let uploads = begin_uploads(&connection, 96).await;
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    let finish = async |mut upload: Upload| {
        (0..32).for_each(|_| upload.send(&scene.owner));
        finish(&scene.owner, upload, 0).await
    };
    in_time("an upload", try_join_all(uploads.into_iter().map(finish))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_long_uploads_go_on_and_resume_on_a_full_gateway() {
    let scene = Scene::new(3).await;
    let (owner, again) = (&*scene.owner, put("resumed"));
    let connections = [owner.dial().await.unwrap(), owner.dial().await.unwrap()];
    let long = Upload::begin(&connections[0], put("long")).await.unwrap();
    let mut dropped = Upload::begin(&connections[1], again.clone()).await.unwrap();
    dropped.save_chunks(owner, 20).await.unwrap();
    drop(dropped);
    let held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];

    in_time("the upload", finish(owner, long, 70)).await;
    let resumed = in_time("the resume", Upload::begin(&connections[1], again)).await;
    in_time("the resumed upload", finish(owner, resumed, 10)).await;
    drop(held);
    scene.farm.assert_holds("long", &body(70)).await;
    scene.farm.assert_holds("resumed", &body(30)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_a_full_gateway_goes_on_with_follows_and_keeps_their_versions() {
    let cluster = Cluster::builder().caching().gateways(2).storage(3).set("keeper.grace=12s");
    let scene = Scene::of(cluster).await;
    let writer = client_at(&scene.farm.cluster, "gateway-1");
    let options = keelhaul_client::PutOptions { live: true, ..Default::default() };
    let mut upload = writer.upload(BUCKET, "live", None, options);
    let reader = client_at(&scene.farm.cluster, "gateway-0");
    let follow = |name| reader.follow(BUCKET, name, FollowOptions { offset: 0, wait: ANSWER_WAIT });
    let follows = try_join_all(["live", LARGE].map(follow)).await.unwrap();
    let connection = scene.owner.dial().await.unwrap();
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    // These take what is left for requests, until it is too little for one more.
    let waiting =
        || request(Operation::Get(Get { wait_ms: u32::MAX, ..get("never") }), Credit::None);
    let waits = (0..STREAMS_PER_CONNECTION).map(|_| timeout(SLOT_WAIT, connection.open(waiting())));
    let _waits = join_all(waits).await;

    writer.delete(BUCKET, LARGE, Default::default()).await.unwrap();
    upload.write(stored(LARGE)).await.unwrap();
    upload.finish().await.unwrap();
    sleep(Duration::from_secs(20)).await;
    for mut follow in follows {
        let mut read = Vec::new();
        while let Some(block) = follow.next().await.unwrap() {
            read.extend_from_slice(&block);
        }
        assert!(read == stored(LARGE));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_nodes_that_are_added_to_a_full_gateway_share_the_links_that_it_has_paid_for() {
    let scene = Scene::new(3).await;
    let connection = scene.restart().await;
    let uploads = begin_uploads(&connection, 64).await;
    let held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    scene.farm.cluster.run(&["cluster", "add", scene.farm.dir(), "storage", "--count=9"]);
    let uploads = uploads.into_iter().map(|upload| finish(&scene.owner, upload, 3));
    in_time("an upload", try_join_all(uploads)).await;
    let download = read_all(&connection, Operation::Get(get(LARGE)));
    assert_eq!(in_time("a download", download).await, MIB);
    drop(held);
    scene.farm.assert_holds("upload-0", &body(3)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_overtaken_uploads_hold_up_no_other_tenant() {
    let scene = Scene::with_gateways(2, 3).await;
    let connection = scene.other_tenant().await.dial().await.unwrap();
    let _held = scene.fill(Way::Work).await;
    // By now they have all asked for the memory for their commits.
    sleep(Duration::from_secs(2)).await;
    in_time("a get", read_all(&connection, Operation::Get(get(SMALL)))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_uploads_that_end_while_their_checkpoints_are_recorded_get_their_answers() {
    let scene = Scene::new(3).await;
    let begin = async |on: &Connection| {
        let mut upload = Upload::begin(on, put(&rand::random::<u64>().to_string())).await.ok()?;
        upload.send(&scene.owner);
        Some(upload)
    };
    let (uploads, _connections) = scene.take_slots(20, begin).await;
    in_time("a block", try_join_all(uploads.iter().map(|it| it.stream.flushed()))).await;

    let members = scene.farm.cluster.names("catalog");
    members.iter().for_each(|member| scene.farm.cluster.pause(member));
    uploads.iter().for_each(Upload::ask_for_checkpoint);
    sleep(Duration::from_secs(3)).await;
    uploads.iter().for_each(Upload::end);
    sleep(Duration::from_millis(500)).await;
    members.iter().for_each(|member| scene.farm.cluster.resume(member));
    // Any answer will do: a commit may have run out of time during the pause.
    let answers = async { Ok(join_all(uploads.iter().map(|it| it.stream.answer())).await) };
    in_time("an upload", answers).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_an_upload_in_parts_is_finished_by_a_full_gateway() {
    let scene = Scene::new(3).await;
    let upload =
        scene.farm.client.create_multipart(BUCKET, "parts", Default::default()).await.unwrap();
    for number in 1..=10 {
        upload.put_part(number, Bytes::from("part"), Default::default()).await.unwrap();
    }
    let held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    upload.finish(10, None).await.unwrap();
    drop(held);
    scene.farm.assert_holds("parts", "part".repeat(10).as_bytes()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_a_lists_that_wait_for_a_dead_shard_hold_up_no_read_of_settings() {
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(2);
    let farm = Farm::on(cluster.gateway_memory("64MiB").start(), |_| {}).await;
    (0..3).for_each(|member| farm.cluster.pause(&format!("catalog-1-{member}")));
    let (patient, options) = (farm.client.with_timeout(10 * ANSWER_WAIT), Default::default());
    let reads = async {
        for _ in 0..20 {
            farm.client.bucket_settings(BUCKET).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        _ = join_all((0..16).map(|_| patient.list_page(BUCKET, &options))) => panic!("the lists ended"),
        read = timeout(ANSWER_WAIT, reads) => read.expect("the settings wait for the lists"),
    }
}
