//! The applications, which use the client library as any other would.
//!
//! - `calls` makes random calls on a few shared names, and `history` records them for the checker.
//! - `scripts` are short sequences that check their own results.
//! - `crowd` reads one object many times at once.
//! - `feeds` follows the changes to its own names, and waits for them.
//! - `folders` has mounts, jobs and a notifier.
//! - `follows` has rivals for one live upload, and followers of it.
//! - `front` has scripts that go through an S3 front, by `http`.
//! - `facts` takes the place of all these while shards go back in time.
//! - `at_risk` does so in a history of restarts.
//! - `mixed` does so in a history of the model.
//! - `neighbours` are rude on purpose.
//! - `body` makes and checks the bytes.

mod at_risk;
mod body;
mod calls;
mod crowd;
mod facts;
mod feeds;
mod folders;
mod follows;
mod front;
mod history;
mod http;
mod mixed;
mod neighbours;
mod scripts;

use std::collections::BTreeSet;
use std::error::Error;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use keelhaul_client::{
    BucketOptions, Client, Config, DeleteOptions, ErrorKind, GetOptions, Key, ListOptions,
    PutOptions,
};
use keelhaul_node::Shutdown;
use tokio::task::JoinSet;

pub(super) use self::at_risk::{AtRisk, Upload};
use self::body::{Body, content};
use self::calls::Worker;
pub(super) use self::facts::{Excuse, Facts, client_at};
pub(super) use self::folders::EVENTS as FOLDER_EVENTS;
pub(super) use self::history::{RACES, end_calls_of, judge, unfinished_call};
pub(super) use self::mixed::{EVENTS as MODEL_EVENTS, Helper, Mixed, NAMES};
pub(super) use self::neighbours::Neighbour;
pub(super) use self::scripts::try_everything;
use super::ledger;
use super::machine::watch_budget;
use super::plan::{Load, Plan, SHORT_RETRY_WINDOW};
use super::verdict::{Check, count, require};
use crate::kernel;

pub(super) const TENANT: &str = "farm";
/// The one that the history is about.
const BUCKET: &str = "recorded";
/// Of the widest scheme.
const STRIPE_BYTES: usize = 3 << 19;
const PARALLEL_CALLS: usize = 8;
const FOLDER_FILES: usize = 48;

static PHASE: AtomicU8 = AtomicU8::new(Phase::Faults as u8);

#[derive(Clone, Copy)]
pub(super) enum Phase {
    Faults,
    /// The operator waits between two storms, and there is less to be learnt from a call.
    Lull,
    /// Every call must be answered.
    Calm,
    /// No call begins.
    Ending,
}

pub(super) fn enter(phase: Phase) {
    PHASE.store(phase as u8, Relaxed);
}

fn is_in(phase: Phase) -> bool {
    PHASE.load(Relaxed) == phase as u8
}

/// What a client's machine runs.
#[derive(Clone)]
pub(super) struct Application {
    number: usize,
    config: Config,
    load: Load,
    feed_retention: Duration,
    has_crowds: bool,
    has_folders: bool,
    only_calls: bool,
}

impl Application {
    pub(super) fn new(number: usize, config: Config, plan: &Plan) -> Self {
        let (load, feed_retention) = (plan.load, plan.settings.retry_window);
        let Load { connections, timeout, memory_mib, .. } = load;
        let config = Config { connections, timeout, memory: memory_mib << 20, ..config };
        let has_crowds = number == 0 && plan.settings.cache_mib != Some(0);
        Self {
            number,
            config,
            load,
            feed_retention,
            has_crowds,
            has_folders: plan.focus.with_folders,
            only_calls: plan.focus.only_grey,
        }
    }

    /// Runs until `stop`, which cancels its calls. Its S3 front listens at `address`.
    pub(super) async fn run(
        self,
        address: SocketAddr,
        stop: Shutdown,
    ) -> Result<(), Box<dyn Error>> {
        let (client, mut tasks) = (Client::new(self.config.clone())?, JoinSet::new());
        watch_budget(client.budget(), false);
        for _ in 0..self.load.workers {
            tasks.spawn(Worker::new(client.clone(), self.number).work(self.load));
        }
        if !self.only_calls {
            self.start_the_rest(client, address, &mut tasks);
        }
        stop.cancelled().await;
        tasks.shutdown().await;
        Ok(())
    }

    fn start_the_rest(self, client: Client, address: SocketAddr, tasks: &mut JoinSet<()>) {
        tasks.spawn(feeds::run(client.clone(), self.load.rest, self.feed_retention));
        if self.number == 0 {
            tasks.spawn(follows::run(client.clone(), self.load));
            tasks.spawn(front::run(client.clone(), self.config, address, self.load));
        }
        if self.has_folders {
            tasks.spawn(folders::run(client.clone(), self.load));
        }
        if self.has_crowds {
            tasks.spawn(run_crowds(client.clone()));
        }
        tasks.spawn(scripts::run(client, self.load));
    }
}

async fn run_crowds(client: Client) {
    while is_in(Phase::Faults) || is_in(Phase::Lull) {
        if is_in(Phase::Faults) {
            let _ = crowd::read_together(&client).await;
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

pub(super) async fn make_buckets(client: &Client) {
    for bucket in [BUCKET, scripts::BUCKET, feeds::BUCKET] {
        let together = crate::kernel::pick(&[Some(0), Some(1), None]);
        let options = BucketOptions { feed: bucket == feeds::BUCKET, together, key: None };
        let made = client.create_bucket_with(bucket, options).await;
        require!(made.is_ok(), Check::Recovery, "a new cluster makes no bucket: {made:?}");
    }
}

/// Writes a few objects that are large enough to be coded, and that stay until the end.
pub(super) async fn put_large_objects(client: &Client) {
    let put = async |write| {
        let (name, bytes) = (format!("large-{write}"), content(write, STRIPE_BYTES));
        let put = client.put(scripts::BUCKET, &name, Body::plain(bytes), PutOptions::default());
        if put.await.is_ok() {
            scripts::keep(scripts::BUCKET, &name, bytes);
        }
    };
    join_all([(); 3].map(|()| put(history::next_number()))).await;
}

/// Sends each of so many parts of one upload twice, which makes the first garbage.
pub(super) async fn send_parts_twice(client: &Client, parts: u32) {
    let send = async {
        let upload = &client.create_multipart(scripts::BUCKET, "twice", Default::default()).await?;
        let part = |number| upload.put_part(number, Body::plain(content(0, 1)), None);
        let numbers = futures::stream::iter((1..=parts).chain(1..=parts));
        numbers.map(part).buffered(4 * PARALLEL_CALLS).try_collect::<Vec<_>>().await
    };
    let sent = send.await.map(drop);
    require!(sent.is_ok(), Check::Recovery, "a healthy cluster takes no parts: {sent:?}");
}

/// Reads every name that the history has written.
pub(super) async fn read_back(client: &Client) {
    let reader = Worker::new(client.clone(), usize::from(u8::MAX));
    let names = futures::stream::iter(history::written_names());
    names.for_each_concurrent(PARALLEL_CALLS, |name| reader.read_back(name)).await;
}

pub(super) async fn delete_everything(client: &Client) {
    let delete = async |(bucket, name): (String, String)| {
        let (send, began) =
            (|| client.delete(&bucket, &name, DeleteOptions::default()), kernel::now());
        let mut deleted = send().await;
        // Beside a slow disk, a call may outlast a window that has been cut to seconds. Its receipt is then gone.
        let has_expired = |error: &keelhaul_client::Error| {
            error.is_outcome_unknown() && error.cause_kind() == ErrorKind::KeyExpired
        };
        if kernel::now() - began > SHORT_RETRY_WINDOW && deleted.as_ref().is_err_and(has_expired) {
            count("ending: a delete outlasted its key");
            deleted = send().await;
        }
        require!(deleted.is_ok(), Check::Recovery, "{name} cannot be deleted: {deleted:?}");
    };
    futures::stream::iter(objects(client).await).for_each_concurrent(PARALLEL_CALLS, delete).await;
}

/// Saves an object, and gives its version. The function sends one delete of it, again and again, with
/// a timeout.
pub(super) async fn prepare_delete(
    client: &Client,
) -> (impl AsyncFn(Duration) -> keelhaul_client::Result<Option<u64>>, u64) {
    let put = client.put(scripts::BUCKET, "doomed", Body::plain(&[]), PutOptions::default()).await;
    require!(put.is_ok(), Check::Recovery, "a healthy cluster takes no put: {put:?}");
    let delete = async |timeout| {
        let options = DeleteOptions { key: Some(Key::new("doomed")), ..Default::default() };
        client.with_timeout(timeout).delete(scripts::BUCKET, "doomed", options).await
    };
    (delete, put.map_or(0, |written| written.version))
}

/// Moves a folder of small and large files both ways, as `cp -r` does. No transfer may fail, however
/// bad the client's link is.
pub(super) async fn copy_folder(config: Config) {
    let client = &Client::new(config).expect("the config is valid");
    let size = |number: usize| if number.is_multiple_of(16) { 2 * STRIPE_BYTES } else { 200_000 };
    let files = (0..FOLDER_FILES).map(|n| (format!("folder/{n}"), content(n as u64, size(n))));
    let files = futures::stream::iter(files);
    let upload = async |(name, bytes): (String, _)| {
        let put =
            client.put(scripts::BUCKET, &name, Body::plain(bytes), PutOptions::default()).await;
        require!(put.is_ok(), Check::Transfers, "{name} cannot be sent: {put:?}");
    };
    files.clone().for_each_concurrent(None, upload).await;
    let download = async |(name, bytes): (String, _)| {
        let get = scripts::expect(client, scripts::BUCKET, &name, bytes).await;
        require!(get.is_ok(), Check::Transfers, "{name} cannot be fetched: {get:?}");
    };
    files.for_each_concurrent(None, download).await;
    count("a folder was copied over a bad link");
}

/// Writes, reads and deletes an object of `size`, and gives the time that each of the three took.
pub(super) async fn time_a_round(client: &Client, size: usize) -> [Duration; 3] {
    let number = history::next_number();
    let (name, bytes) = (format!("timed-{number}"), content(number, size));
    let mut times = vec![tokio::time::Instant::now()];
    let round = async {
        client.put(scripts::BUCKET, &name, Body::plain(bytes), PutOptions::default()).await?;
        times.push(tokio::time::Instant::now());
        scripts::expect(client, scripts::BUCKET, &name, bytes).await?;
        times.push(tokio::time::Instant::now());
        client.delete(scripts::BUCKET, &name, DeleteOptions::default()).await
    };
    let removed = round.await;
    times.push(tokio::time::Instant::now());
    require!(matches!(removed, Ok(Some(_))), Check::Promptness, "{name} ended with {removed:?}");
    std::array::from_fn(|step| times[step + 1] - times[step])
}

pub(super) const SCRIPTS_BUCKET: &str = scripts::BUCKET;

/// Puts a new object of `size` bytes into that bucket, and gives its name and its bytes.
pub(super) async fn save(
    client: &Client,
    size: usize,
) -> keelhaul_client::Result<(String, &'static [u8])> {
    let number = history::next_number();
    let (name, bytes) = (format!("saved-{number}"), content(number, size));
    client.put(scripts::BUCKET, &name, Body::plain(bytes), PutOptions::default()).await?;
    Ok((name, bytes))
}

/// Begins a large upload that sends one block, and then rests until the history has ended.
pub(super) async fn begin_and_rest(client: &Client) {
    let number = history::next_number();
    let (name, body) = (format!("resting-{number}"), Body::resting(content(number, STRIPE_BYTES)));
    _ = client.put(scripts::BUCKET, &name, body, PutOptions::default()).await;
}

/// Stands for a catalog that loses the record of every object that the scripts have saved.
pub(super) async fn lose_records(client: &Client) {
    for (bucket, name) in objects(client).await.iter().filter(|it| it.0 == scripts::BUCKET) {
        client.delete(bucket, name, DeleteOptions::default()).await.expect("a healthy cluster");
        count("a record was lost");
    }
}

/// An object that is listed or was to be kept, and that cannot be read, and why, if there is one.
/// One that is read must have its own bytes, whatever has happened to the cluster.
pub(super) async fn first_unreadable(client: &Client) -> Option<String> {
    let kept = scripts::kept().clone();
    let listed = objects(client).await;
    for object @ (bucket, name) in BTreeSet::from_iter(listed.iter().chain(kept.keys())) {
        let read = async { client.get(bucket, name, GetOptions::default()).await?.bytes().await };
        match (read.await, kept.get(object)) {
            // It has expired since it was listed.
            (Err(error), _) if bucket == ledger::BUCKET && error.kind() == ErrorKind::NotFound => {}
            (Err(error), _) => return Some(format!("{name} cannot be read: {error}")),
            (Ok(found), Some(bytes)) => {
                require!(found == *bytes, Check::NoLoss, "{name} has other bytes than were saved");
                count("a kept object was read back");
            }
            (Ok(_), None) => {}
        }
    }
    None
}

/// The bucket and the name of each.
async fn objects(client: &Client) -> Vec<(String, String)> {
    let list = async {
        let mut objects = Vec::new();
        for bucket in client.list_buckets().await? {
            let entries: Vec<_> =
                client.list(&bucket.name, ListOptions::default()).try_collect().await?;
            objects.extend(entries.into_iter().map(|entry| (bucket.name.clone(), entry.name)));
        }
        keelhaul_client::Result::<_>::Ok(objects)
    };
    let objects = list.await;
    require!(objects.is_ok(), Check::Recovery, "a healthy cluster cannot list: {objects:?}");
    objects.unwrap_or_default()
}
