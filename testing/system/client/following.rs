//! Live uploads and their followers, through the library.

use std::io;
use std::io::Write as _;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{
    BLOCK_SIZE, Client, Condition, Config, ErrorKind, Follow, FollowOptions, Pages, PutOptions,
    Source, Upload,
};
use keelhaul_lab::farm::{BUCKET, Farm, Gated, client_at, connect, keyed};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, MIB, random_bytes};
use tokio::time::{sleep, timeout};

/// Only a test that is failing waits for so long. It is less than the age at which a chunk is sealed.
const LONG: Duration = Duration::from_secs(50);

fn live() -> PutOptions {
    PutOptions { live: true, ..PutOptions::default() }
}

async fn follow(client: &Client, name: &str, offset: usize) -> Follow {
    client.follow(BUCKET, name, FollowOptions { offset: offset as u64, wait: LONG }).await.unwrap()
}

/// Reads until the follow has had `body[..end]`.
async fn read_to(follow: &mut Follow, body: &[u8], end: usize) {
    while (follow.offset() as usize) < end {
        let rest = &body[follow.offset() as usize..];
        let chunk = timeout(LONG, follow.next()).await.unwrap().unwrap().unwrap();
        assert!(rest.starts_with(&chunk), "wrong bytes before {}", follow.offset());
    }
}

/// Reads to the end, and gives the version. Whatever comes must be of `body`.
async fn read_rest(follow: &mut Follow, body: &[u8]) -> Result<u64, ErrorKind> {
    let mut rest = body.get(follow.offset() as usize..).unwrap_or_default();
    while let Some(chunk) = timeout(LONG, follow.next()).await.unwrap().map_err(|it| it.kind())? {
        rest = rest.strip_prefix(&chunk[..]).expect("the bytes are the upload's");
    }
    assert!(rest.is_empty());
    Ok(follow.info().unwrap().version)
}

/// Writes `body[start..end]`, and waits until `follow` has it.
async fn pass(upload: &mut Upload, follow: &mut Follow, body: &Bytes, start: usize, end: usize) {
    let (written, ()) =
        tokio::join!(upload.write(body.slice(start..end)), read_to(follow, body, end));
    written.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn l_a_followers_at_any_offset_get_each_flush_and_nothing_else_sees_it() {
    let farm = Farm::replicated(|_| {}).await;
    let [writer, reader] = ["gateway-0", "gateway-1"].map(|it| client_at(&farm.cluster, it));
    let body = random_bytes(1, 34 * MIB + 5);
    let mut options = live();
    options.metadata.content_type = "video/mp4".into();
    let offsets = [0, 3, BLOCK_SIZE, 33 * MIB + 1, body.len(), body.len() + 1];
    let begin = async {
        let waiting =
            || farm.cluster.metric("gateway-1", "keelhaul_open_requests{operation=\"follow\"}");
        eventually("all are waiting", async || waiting() == offsets.len() as f64).await;
        writer.upload(BUCKET, "a", None, options)
    };
    let (mut follows, mut upload) =
        tokio::join!(join_all(offsets.map(|it| follow(&reader, "a", it))), begin);
    assert_eq!((&*follows[0].metadata().content_type, follows[0].info()), ("video/mp4", None));

    let ends = [
        0,
        1,
        400,
        BLOCK_SIZE - 1,
        BLOCK_SIZE,
        40_000,
        40_001,
        32 * MIB + 7,
        32 * MIB + 9,
        34 * MIB,
    ];
    for pair in ends.windows(2) {
        pass(&mut upload, &mut follows[0], &body, pair[0], pair[1]).await;
        read_to(&mut follow(&writer, "a", pair[0]).await, &body, pair[1]).await;
        assert_eq!(farm.read("a").await, Err(ErrorKind::NotFound));
    }
    upload.write(body.slice(34 * MIB..)).await.unwrap();
    let version = upload.finish().await.unwrap().version;
    assert_eq!(read_rest(&mut follows.pop().unwrap(), &body).await, Err(ErrorKind::BadRange));
    let late = follow(&reader, "a", 7).await;
    assert_eq!(late.info().map(|it| it.size), Some(body.len() as u64));
    farm.put("a", &Bytes::from("newer")).await;
    for mut follow in follows.into_iter().chain([late]) {
        assert_eq!(read_rest(&mut follow, &body).await, Ok(version));
    }
    let none = reader.follow(BUCKET, "none", FollowOptions::default()).await;
    assert_eq!(none.unwrap_err().kind(), ErrorKind::NotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn l_b_a_follow_keeps_to_its_upload_and_fails_unless_that_is_committed() {
    let farm = Farm::single().await;
    let (body, other) = (random_bytes(1, 50_000), random_bytes(2, 90_000));
    let begin = async |name, options| {
        let mut upload = farm.client.upload(BUCKET, name, None, options);
        let mut follow = follow(&farm.client, name, 10).await;
        pass(&mut upload, &mut follow, &body, 0, body.len()).await;
        (upload, follow)
    };
    let (upload, mut dropped) = begin("dropped", live()).await;
    drop(upload);

    let (upload, mut loser) =
        begin("lost", PutOptions { condition: Some(Condition::Absent), ..live() }).await;
    farm.put("lost", &other).await;
    assert_eq!(upload.finish().await.unwrap_err().kind(), ErrorKind::ConditionFailed);
    assert_eq!(read_rest(&mut loser, &body).await, Err(ErrorKind::UploadAborted));

    for (name, live, resume) in
        [("a", false, false), ("b", false, true), ("c", true, false), ("d", true, true)]
    {
        let (_upload, mut follow) = begin(name, PutOptions { live: true, ..keyed("shared") }).await;
        let rival = PutOptions { live, resume, ..keyed("shared") };
        farm.client.put(BUCKET, name, other.clone(), rival).await.unwrap();
        assert_eq!(read_rest(&mut follow, &body).await, Err(ErrorKind::UploadAborted), "{name}");
    }

    let (older, mut first) = begin("twice", live()).await;
    farm.client.put(BUCKET, "twice", other.clone(), live()).await.unwrap();
    let version = older.finish().await.unwrap().version;
    assert_eq!(read_rest(&mut first, &body).await, Ok(version));

    assert_eq!(read_rest(&mut dropped, &body).await, Err(ErrorKind::UploadAborted));
    let again = farm.client.follow(BUCKET, "dropped", FollowOptions::default()).await;
    assert_eq!(again.unwrap_err().kind(), ErrorKind::NotFound);
}

/// Begins a live upload of "a", and returns when it can be followed.
async fn begin(client: &Client, body: &'static [u8]) -> Upload {
    let mut upload = client.upload(BUCKET, "a", None, live());
    upload.write(body).await.unwrap();
    follow(client, "a", 0).await;
    eventually("it has begun", async || first_followed(client).await == body).await;
    upload
}

async fn first_followed(client: &Client) -> Vec<u8> {
    first_of(client.follow(BUCKET, "a", FollowOptions::default()).await.unwrap()).await
}

async fn first_of(mut follow: Follow) -> Vec<u8> {
    timeout(LONG, follow.next()).await.unwrap().unwrap().unwrap().to_vec()
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_a_rival_that_has_ended_does_not_hide_a_live_upload() {
    let farm = Farm::single().await;
    let client = &farm.client;
    farm.put("a", &Bytes::from("old")).await;
    let mut first = begin(client, b"first").await;
    let second = begin(client, b"second").await;

    let if_absent = PutOptions { condition: Some(Condition::Absent), ..live() };
    client.put(BUCKET, "a", Bytes::from("refused"), if_absent).await.unwrap_err();
    assert_eq!(first_followed(client).await, b"second");
    second.finish().await.unwrap();
    assert_eq!(first_followed(client).await, b"second");
    write_until_followed(client, &mut first, b"first").await;

    // They are more than a roster holds.
    for _ in 0..20 {
        drop(begin(client, b"dropped").await);
        let is_back = async || {
            let first = timeout(Duration::from_millis(200), first_followed(client)).await;
            first.is_ok_and(|it| it.starts_with(b"first"))
        };
        timeout(LONG, eventually("the first is followed", is_back)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_the_latest_of_any_number_of_live_uploads_is_followed() {
    let farm = Farm::single().await;
    farm.put("a", &Bytes::from("old")).await;
    let (client, mut uploads) = (&farm.client, Vec::new());
    for number in 0..40 {
        let options = PutOptions { condition: Some(Condition::Absent), ..live() };
        let mut upload = client.upload(BUCKET, "a", None, options);
        upload.write(vec![number]).await.unwrap();
        eventually("it has begun", async || first_followed(client).await == [number]).await;
        uploads.push((number, upload));
    }
    for (number, upload) in uploads.into_iter().rev() {
        assert_eq!(first_followed(client).await, [number]);
        assert_eq!(upload.finish().await.unwrap_err().kind(), ErrorKind::ConditionFailed);
    }
    assert_eq!(first_followed(client).await, b"old");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_a_follow_that_asks_for_no_wait_does_not_wait_for_a_resting_writer() {
    let farm = Farm::single().await;
    let _resting = begin(&farm.client, b"live").await;
    farm.put("a", &Bytes::from("saved")).await;
    // At 2 s each, they would take four times as long as they are given.
    let follows = async {
        for _ in 0..100 {
            assert_eq!(first_followed(&farm.client).await, b"saved");
        }
    };
    timeout(LONG, follows).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_a_writer_that_died_with_its_gateway_does_not_hide_its_replacement() {
    let farm = Farm::replicated(|config| config.connections = 1).await;
    let dead = begin(&farm.client, b"dead").await;
    let gateway = farm.log.gateway_at(0);
    farm.cluster.pause(&gateway);
    drop(dead);
    farm.cluster.kill(&gateway);
    farm.client.put(BUCKET, "a", Bytes::from("again"), live()).await.unwrap();
    assert_eq!(first_followed(&farm.client).await, b"again");
}

#[tokio::test(flavor = "multi_thread")]
async fn l_a_flushed_bytes_can_be_followed_after_storage_restarts_beside_a_resting_writer() {
    let farm = Farm::replicated(|_| {}).await;
    // This one would not ask for a checkpoint by itself.
    let config = Config::load(farm.cluster.client_config()).unwrap();
    let writer = Client::builder(config).release_stalled_after(10 * LONG).build().unwrap();
    let (body, mut upload) = (random_bytes(1, 40_000), writer.upload(BUCKET, "a", None, live()));
    let mut early = follow(&farm.client, "a", 0).await;
    pass(&mut upload, &mut early, &body, 0, body.len()).await;
    let soon = tokio::time::Instant::now() + LONG;
    farm.cluster.names("storage").iter().for_each(|node| farm.cluster.restart(node));

    let mut late = follow(&farm.client, "a", 0).await;
    tokio::time::timeout_at(soon, read_to(&mut late, &body, body.len())).await.unwrap();
    let version = upload.finish().await.unwrap().version;
    for follow in [&mut early, &mut late] {
        assert_eq!(read_rest(follow, &body).await, Ok(version));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_a_dead_writer_does_not_hide_an_object_that_was_saved_after_it_began() {
    let farm = Farm::single().await;
    let mut writer = spawn_writer(&farm).await;
    farm.client.put(BUCKET, "a", Bytes::from("saved"), live()).await.unwrap();
    writer.kill().and_then(|()| writer.wait()).unwrap();
    // Its gateway records the interruption meanwhile.
    sleep(Duration::from_secs(2)).await;
    let is_followed = async || {
        let follow = farm.client.follow(BUCKET, "a", FollowOptions::default()).await;
        let first = timeout(Duration::from_secs(1), follow.unwrap().next()).await;
        matches!(first, Ok(Ok(Some(block))) if *block == *b"saved")
    };
    // Any upload is passed over 30 s after its writer was lost.
    timeout(Duration::from_secs(25), eventually("it is followed", is_followed)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_a_writer_that_rests_does_not_hide_what_was_saved_since_its_last_bytes() {
    let farm = Farm::single().await;
    let client = &farm.client;
    let mut upload = begin(client, b"live").await;
    farm.put("a", &Bytes::from("saved")).await;
    assert_eq!(first_followed(client).await, b"saved");
    client.delete(BUCKET, "a", Default::default()).await.unwrap();
    assert_eq!(first_followed(client).await, b"live");

    client.put(BUCKET, "a", Bytes::from("again"), live()).await.unwrap();
    assert_eq!(first_followed(client).await, b"again");
    write_until_followed(client, &mut upload, b"live").await;

    // Nor does it take a follower that waits.
    farm.put("a", &Bytes::from("once more")).await;
    assert_eq!(first_followed(client).await, b"once more");
    let is_followed = async || {
        upload.write(&b"!"[..]).await.unwrap();
        first_followed(client).await.starts_with(b"live")
    };
    eventually("it is followed", is_followed).await;
}

/// Only bytes that come after its gateway has heard of the name's last write count.
async fn write_until_followed(client: &Client, upload: &mut Upload, start: &[u8]) {
    for _ in 0..5 {
        upload.write(&b"!"[..]).await.unwrap();
        if first_of(follow(client, "a", 0).await).await.starts_with(start) {
            // From then on, a follow needs no wait.
            return assert!(first_followed(client).await.starts_with(start));
        }
    }
    panic!("an upload that grows is passed over");
}

#[tokio::test(flavor = "multi_thread")]
async fn l_a_a_resting_writer_outlasts_an_outage_of_storage_that_is_longer_than_its_timeout() {
    let farm = Farm::replicated(|_| {}).await;
    let config = Config::load(farm.cluster.client_config()).unwrap();
    let outage = config.timeout + Duration::from_secs(10);
    let writer = Client::builder(config).release_stalled_after(10 * LONG).build().unwrap();
    let (body, mut upload) = (random_bytes(1, 40_000), writer.upload(BUCKET, "a", None, live()));
    pass(&mut upload, &mut follow(&farm.client, "a", 0).await, &body, 0, body.len()).await;
    let nodes = farm.cluster.names("storage");
    nodes.iter().for_each(|node| farm.cluster.pause(node));
    nodes.iter().for_each(|node| farm.cluster.kill(node));
    // This one answers that it has lost the chunk, which nobody could yet take.
    farm.cluster.launch(&nodes[..1]);
    sleep(outage).await;
    farm.cluster.start_down_nodes();

    read_to(&mut follow(&farm.client, "a", 0).await, &body, body.len()).await;
    assert_eq!(upload.finish().await.unwrap().size, body.len() as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn l_d_a_gateway_reads_a_large_flush_once_for_all_its_followers() {
    let farm = Farm::replicated(|_| {}).await;
    let (client, body) = (client_at(&farm.cluster, "gateway-0"), random_bytes(1, 8 * MIB));
    let mut upload = client.upload(BUCKET, "a", None, live());
    let mut follows = join_all((0..20).map(|_| follow(&client, "a", 0))).await;
    for end in (MIB..=body.len()).step_by(MIB) {
        let read = join_all(follows.iter_mut().map(|it| read_to(it, &body, end)));
        tokio::join!(upload.write(body.slice(end - MIB..end)), read).0.unwrap();
    }
    let sent_by = |node: &String| farm.cluster.metric(node, "keelhaul_storage_sent_bytes_total");
    let times = farm.cluster.names("storage").iter().map(sent_by).sum::<f64>() / body.len() as f64;
    // A follower that is held up for some tenths of a second reads for itself.
    assert!(times < 8.0, "each byte was read {times} times");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_an_upload_hides_its_object_only_while_its_gateway_lives() {
    let farm = Farm::single().await;
    farm.put("a", &Bytes::from("saved")).await;
    let mut writer = spawn_writer(&farm).await;
    eventually("it has begun", async || first_followed(&farm.client).await == b"live").await;
    sleep(Duration::from_secs(36)).await;
    assert_eq!(first_followed(&farm.client).await, b"live");

    farm.cluster.pause("serve");
    writer.kill().and_then(|()| writer.wait()).unwrap();
    farm.cluster.restart("serve");
    let is_object = async || follow(&farm.client, "a", 0).await.info().is_some();
    eventually("the object is followed", is_object).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_163_a_resting_upload_is_not_taken_for_dead_beside_a_busy_rival() {
    let farm = Farm::single().await;
    farm.put("a", &Bytes::from("saved")).await;
    let mut earlier = begin(&farm.client, b"earlier").await;
    let _later = begin(&farm.client, b"later").await;
    for _ in 0..45 {
        earlier.write(vec![0; 8 * MIB]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    assert!(first_followed(&farm.client).await == b"later");
}

/// A process that has begun a live upload of "a", and waits for more.
async fn spawn_writer(farm: &Farm) -> Child {
    let mut command = farm.cluster.command();
    command.args(["cp", "--live", "-", &format!("kh://{BUCKET}/a")]).stdin(Stdio::piped());
    let writer = command.spawn().unwrap();
    writer.stdin.as_ref().unwrap().write_all(b"live").unwrap();
    follow(&farm.client, "a", 0).await.next().await.unwrap();
    writer
}

#[tokio::test(flavor = "multi_thread")]
async fn l_c_a_follow_waits_for_as_long_as_its_writer_can_resume() {
    let farm = Farm::single().await;
    let mut writer = spawn_writer(&farm).await;
    let mut follow = follow(&farm.client, "a", 0).await;
    let pid = writer.id().to_string();
    let signal = |name: &str| Command::new("kill").args([name, &pid]).status().unwrap();
    signal("-STOP");
    sleep(Duration::from_secs(48)).await;
    signal("-CONT");
    assert!(writer.wait().unwrap().success());
    read_rest(&mut follow, b"live").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn l_a_flushed_bytes_can_be_followed_after_all_their_nodes_have_been_drained() {
    let farm = Farm::replicated(|_| {}).await;
    let config = Config::load(farm.cluster.client_config()).unwrap();
    let writer = Client::builder(config).release_stalled_after(10 * LONG).build().unwrap();
    let (body, mut upload) = (random_bytes(1, 40_000), writer.upload(BUCKET, "a", None, live()));
    let mut early = follow(&farm.client, "a", 0).await;
    pass(&mut upload, &mut early, &body, 0, 20_000).await;
    let (dir, old) = (farm.cluster.dir().to_str().unwrap(), farm.cluster.names("storage"));
    for _ in 0..3 {
        farm.cluster.run(&["cluster", "add", dir, "storage", "--no-wait"]);
    }
    old.iter().for_each(|node| _ = farm.cluster.run(&["cluster", "drain", dir, node]));
    pass(&mut upload, &mut early, &body, 20_000, body.len()).await;
}

/// A file in which whatever has been read is then overwritten.
struct Changing(Gated, u64);

impl Source for Changing {
    fn size(&self) -> Option<u64> {
        self.0.size()
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.0.ready(offset).await
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        if offset < self.1 {
            let zeros = vec![0; pages.len()];
            return Ok(pages.copy_from(&zeros[..]));
        }
        self.1 = offset + pages.len() as u64;
        self.0.fill(offset, pages).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn l_b_a_resumed_upload_sends_the_bytes_that_were_followed_though_its_source_has_changed() {
    let farm = Farm::replicated(|config| config.connections = 1).await;
    let body = random_bytes(1, MIB);
    let (source, gate) = Gated::new(&body, true, 100_000);
    let put = farm.client.put(BUCKET, "a", Changing(source, 0), live());
    let follow = async {
        let mut follow = follow(&farm.client, "a", 1).await;
        read_to(&mut follow, &body, 100_000).await;
        farm.cluster.kill(&farm.log.gateway_at(0));
        gate.open();
        read_rest(&mut follow, &body).await
    };
    let (written, version) = tokio::join!(put, follow);
    assert_eq!(version, Ok(written.unwrap().version));
    farm.assert_holds("a", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn l_c_a_follow_goes_on_through_the_loss_of_either_gateway_and_of_each_storage_node() {
    let farm = Farm::replicated(|config| config.connections = 1).await;
    let (cluster, body) = (&farm.cluster, random_bytes(1, 2 * MIB));
    let (reader, reader_log) = connect(cluster, |config| config.connections = 1);
    let mut upload = farm.client.upload(BUCKET, "a", None, live());
    let (mut follower, mut stalled) =
        (follow(&reader, "a", 0).await, follow(&reader, "a", 5).await);
    let mut sent = 0;
    let mut go_on = async || {
        for bytes in [300, 50_000, 300] {
            pass(&mut upload, &mut follower, &body, sent, sent + bytes).await;
            sent += bytes;
        }
    };
    go_on().await;
    for log in [&farm.log, &reader_log] {
        let gateway = log.gateway_at(0);
        cluster.kill(&gateway);
        go_on().await;
        cluster.start_node(&gateway);
    }
    type Act = fn(&Cluster, &str);
    let (crash, pause): ((Act, Act), (Act, Act)) =
        ((Cluster::kill, Cluster::start_node), (Cluster::pause, Cluster::resume));
    for (node, (fail, mend)) in [("storage-0", crash), ("storage-1", pause), ("storage-2", crash)] {
        fail(cluster, node);
        go_on().await;
        mend(cluster, node);
        go_on().await;
    }
    upload.write(body.slice(sent..)).await.unwrap();
    let version = upload.finish().await.unwrap().version;
    assert_eq!(read_rest(&mut follower, &body).await, Ok(version));
    assert_eq!(read_rest(&mut stalled, &body).await, Ok(version));
}
