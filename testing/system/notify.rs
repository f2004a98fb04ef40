//! `keelhaul notify`, with a real receiver.

#![allow(clippy::unwrap_used)]

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{Client, Config, ErrorKind, SetOptions, TAGS_ATTRIBUTE, WatchFrom};
use keelhaul_lab::{Builder, Cluster, Job, StartJob, eventually};
use keelhaul_model::mirror::Place;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

const BUCKET: &str = "masters";

/// Gives a record's status, or none if the receiver is to die without an answer.
type Rule = Box<dyn FnMut(&Value) -> Option<u16> + Send>;

struct Receiver {
    rule: Mutex<Rule>,
    taken: Mutex<Vec<Value>>,
    posts: AtomicUsize,
}

struct Scene {
    cluster: Cluster,
    client: Client,
    receiver: Arc<Receiver>,
    address: SocketAddr,
}

impl Receiver {
    async fn serve(self: Arc<Self>, socket: TcpStream) -> Option<()> {
        let mut socket = BufReader::new(socket);
        loop {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                socket.read_line(&mut head).await.ok().filter(|len| *len > 0)?;
            }
            let length = head.lines().find_map(|it| it.strip_prefix("content-length: "))?;
            let mut body = vec![0; length.parse().unwrap()];
            socket.read_exact(&mut body).await.ok()?;
            self.posts.fetch_add(1, Relaxed);
            let records = serde_json::from_slice::<Value>(&body).unwrap()["Records"].take();
            let records = records.as_array().unwrap();
            let mut status = if head.contains("x-secret: open\r\n") { 200 } else { 401 };
            for record in records {
                status = status.max(self.rule.lock()(record)?);
            }
            if status == 200 {
                self.taken.lock().extend_from_slice(records);
            }
            let answer = format!("HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n");
            socket.write_all(answer.as_bytes()).await.ok()?;
        }
    }
}

impl Scene {
    async fn new(builder: Builder) -> Self {
        let cluster = builder.serve();
        cluster.run(&["mb", "kh://masters", "--feed"]);
        let client = Client::new(Config::load(cluster.client_config()).unwrap()).unwrap();
        let (rule, (taken, posts)) = (Box::new(|_: &Value| Some(200)), Default::default());
        let receiver = Arc::new(Receiver { rule: Mutex::new(rule), taken, posts });
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, serving) = (listener.local_addr().unwrap(), receiver.clone());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(serving.clone().serve(socket));
            }
        });
        Self { cluster, client, receiver, address }
    }

    /// The name and the kind of each event that has been taken, in order of name.
    fn events(&self) -> Vec<String> {
        let show = |it: &Value| format!("{} {}", it["keelhaul"]["name"], it["eventName"]);
        let taken = self.receiver.taken.lock();
        Vec::from_iter(BTreeSet::from_iter(taken.iter().map(|it| show(it).replace('"', ""))))
    }

    fn command(&self, options: &[&str]) -> Command {
        let mut command = self.cluster.command();
        command.args([
            "notify",
            "kh://masters/in/",
            "--name",
            "ingest",
            "--header",
            "X-Secret: open",
        ]);
        command.args(["--to", &format!("http://{}/", self.address)]).args(options);
        command
    }

    async fn start(&self, options: &[&str]) -> Job {
        let notifier = self.command(options).job();
        eventually("it has a place", async || self.place().await.is_some()).await;
        notifier
    }

    async fn place(&self) -> Option<Place> {
        keelhaul_feed::decode(&self.client.mirror_places(BUCKET).await.unwrap().first()?.content)
    }

    /// Waits until the saved place is past every write so far.
    async fn await_place(&self) {
        let now = Some(keelhaul_model::now_ms());
        eventually("it has caught up", async || self.place().await.unwrap().complete_ms > now)
            .await;
    }

    async fn put(&self, name: &str) -> u64 {
        self.client.put(BUCKET, name, Bytes::from("abc"), Default::default()).await.unwrap().version
    }

    /// Each name's versions, as they were taken.
    fn taken(&self) -> BTreeMap<String, Vec<u64>> {
        let mut taken = BTreeMap::<_, Vec<_>>::new();
        for record in self.receiver.taken.lock().iter() {
            let (name, version) = (&record["keelhaul"]["name"], &record["keelhaul"]["version"]);
            taken.entry(name.as_str().unwrap().to_owned()).or_default().extend(version.as_u64());
        }
        taken
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_arrive_as_s3s_events_and_a_restart_goes_on_from_the_saved_place() {
    let scene = Scene::new(Cluster::builder()).await;
    scene.put("in/before.mov").await;
    let notifier = scene.start(&["--include", "*.mov"]).await;
    let version = scene.put("in/a b.mov").await;
    join_all(["in/a.txt", "out/a.mov"].map(|it| scene.put(it))).await;
    scene.await_place().await;
    drop(notifier);
    scene.client.delete(BUCKET, "in/a b.mov", Default::default()).await.unwrap();
    let notifier = scene.start(&["--include", "*.mov", "--existing"]).await;
    scene.await_place().await;

    let [put, delete] = <[Value; 2]>::try_from(scene.receiver.taken.lock().clone()).unwrap();
    let sequencer = format!("{version:016X}00");
    assert_eq!(
        put["s3"]["object"],
        json!({"key": "in/a+b.mov", "size": 3, "sequencer": sequencer})
    );
    assert_eq!([&put["eventName"], &put["s3"]["bucket"]["name"]], ["ObjectCreated:Put", BUCKET]);
    assert_eq!(delete["eventName"], "ObjectRemoved:Delete");
    assert!(scene.cluster.run(&["bucket", "show", "kh://masters"]).contains("notify ingest"));

    drop(notifier);
    let forget = || scene.command(&["--forget"]).output().unwrap().status.success();
    assert!(forget() && scene.place().await.is_none() && !forget());
}

#[tokio::test(flavor = "multi_thread")]
async fn none_is_missed_or_passed_while_the_notifier_and_its_receiver_keep_dying() {
    let scene = Scene::new(Cluster::builder()).await;
    let mut count = 0;
    *scene.receiver.rule.lock() = Box::new(move |_| {
        count += 1;
        (count % 23 != 0).then_some(if count % 17 == 0 { 503 } else { 200 })
    });
    let mut written = BTreeMap::<_, Vec<_>>::new();
    for round in 0..6 {
        let _notifier = scene.start(&["--batch", ["1", "4"][round % 2]]).await;
        let posts = scene.receiver.posts.load(Relaxed);
        let write =
            async |name: String| (name.clone(), [scene.put(&name).await, scene.put(&name).await]);
        for (name, versions) in join_all((0..60).map(|it| write(format!("in/{it}")))).await {
            written.entry(name).or_default().extend(versions);
        }
        eventually("some are posted", async || scene.receiver.posts.load(Relaxed) > posts + 20)
            .await;
    }
    let _notifier = scene.start(&[]).await;
    scene.await_place().await;
    let mut taken = scene.taken();
    for versions in taken.values_mut() {
        let mut seen = std::collections::BTreeSet::new();
        versions.retain(|it| seen.insert(*it));
    }
    assert_eq!(taken, written);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_event_that_is_refused_holds_back_only_its_name_and_outlasts_a_kill() {
    let scene = Scene::new(Cluster::builder()).await;
    let is_bad = |it: &Value| it["keelhaul"]["name"] == "in/bad";
    *scene.receiver.rule.lock() = Box::new(move |it| Some(if is_bad(it) { 400 } else { 200 }));
    let notifier = scene.start(&[]).await;
    let bad = vec![scene.put("in/bad").await, scene.put("in/bad").await];
    scene.put("in/good").await;
    eventually("the other is taken", async || scene.taken().contains_key("in/good")).await;
    for _ in 0..2 {
        let id = scene.place().await.unwrap().id;
        eventually("its place is saved", async || scene.place().await.unwrap().id != id).await;
    }
    drop(notifier);
    *scene.receiver.rule.lock() = Box::new(|_| Some(200));
    let _notifier = scene.start(&[]).await;
    scene.await_place().await;
    assert!(scene.taken()["in/bad"].ends_with(&bad));
}

#[tokio::test(flavor = "multi_thread")]
async fn it_catches_up_by_a_list_once_its_cursor_has_expired() {
    let scene = Scene::new(Cluster::builder().set("keeper.feed_retention=2s")).await;
    let first = scene.put("in/first").await;
    let notifier = scene.start(&["--existing"]).await;
    scene.await_place().await;
    assert_eq!(scene.taken()["in/first"][0], first);
    drop(notifier);
    let names = Vec::from_iter((0..1100).map(|it| format!("in/{it}")));
    let versions = join_all(names.iter().map(|it| scene.put(it))).await;
    let from = WatchFrom::Cursor(scene.place().await.unwrap().cursor);
    let has_expired = async || {
        let page = scene.client.changes(BUCKET, "in/", &from, Default::default()).await;
        page.is_err_and(|it| it.kind() == ErrorKind::CursorExpired)
    };
    eventually("the cursor has expired", has_expired).await;
    let _notifier = scene.start(&[]).await;
    scene.await_place().await;
    let taken = scene.taken();
    assert!(names.iter().zip(versions).all(|(name, version)| taken[name].contains(&version)));
    assert!(scene.events().contains(&" EventsLost".into()), "the receiver is not told");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_notifier_that_cannot_begin_says_why() {
    let scene = Scene::new(Cluster::builder()).await;
    scene.cluster.run(&["mb", "kh://plain"]);
    for (line, reason) in [
        ("kh://plain --name a --to http://127.0.0.1:1", "bucket set --feed"),
        ("kh://masters --name a --to 127.0.0.1:1", "expected http://"),
        ("kh://masters --name a --to http://127.0.0.1:1 --header x", "NAME: VALUE"),
        ("kh://masters --name A/ --to http://127.0.0.1:1", "--name"),
    ] {
        let output = scene.cluster.command().arg("notify").args(line.split(' ')).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(reason), "{line}: {said}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_tags_is_no_new_object_and_a_change_of_metadata_is() {
    let scene = Scene::new(Cluster::builder()).await;
    let _notifier = scene.start(&[]).await;
    let set = async |name: &str, in_place| {
        let attributes = [(name.into(), "done".into())].into_iter().collect();
        let options = SetOptions { attributes, in_place, ..SetOptions::default() };
        scene.client.set(BUCKET, "in/a", options).await.unwrap().version
    };
    let put = scene.put("in/a").await;
    set(TAGS_ATTRIBUTE, true).await;
    let copy = set("state", false).await;
    scene.await_place().await;
    assert_eq!(scene.taken()["in/a"], [put, copy]);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_106_a_removed_buckets_last_events_arrive_and_then_those_of_the_next() {
    let scene = Scene::new(Cluster::builder()).await;
    let notifier = scene.start(&[]).await;
    let signal = |it| kill_process(Pid::from_child(&notifier), it).unwrap();
    let has_come = async |event: &str| {
        eventually(event, async || scene.events().contains(&event.into())).await;
    };
    // More than one page, of which it has read none when the bucket goes.
    signal(Signal::STOP);
    join_all((0..600).map(async |it| scene.put(&format!("in/{it}")).await)).await;
    scene.cluster.run(&["rm", "-r", "kh://masters/"]);
    scene.cluster.run(&["rb", "kh://masters"]);
    signal(Signal::CONT);
    eventually("all have come", async || scene.events().len() == 1200).await;

    scene.cluster.run(&["mb", "kh://masters", "--feed"]);
    scene.put("in/new").await;
    has_come("in/new ObjectCreated:Put").await;
    eventually("it has a place again", async || scene.place().await.is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn notifiers_that_differ_share_no_place_but_one_may_follow_the_other() {
    let scene = Scene::new(Cluster::builder()).await;
    drop(scene.start(&["--include=*.mov"]).await);
    let mut second = scene.command(&["--include=*.srt"]).job();
    keelhaul_lab::wait_until("it is refused", || second.try_wait().unwrap().is_some());
    assert_eq!(second.wait().unwrap().code(), Some(1));

    scene.put("in/a.txt").await;
    let _third = scene.start(&["--take-over"]).await;
    scene.await_place().await;
    assert_eq!(scene.events(), ["in/a.txt ObjectCreated:Put"]);
}
