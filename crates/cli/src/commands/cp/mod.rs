//! `keelhaul cp`: copies files and objects, in any direction.
//!
//! A large file goes over all the connections at once, and the same command resumes it.

mod folders;
pub(super) mod local;
pub(super) mod metadata;
mod original;
mod pipe;
mod plan;
mod program;
mod resume;
mod signals;
mod spelling;
mod transfer;
mod writers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use indicatif::{ProgressBar, ProgressStyle};
use keelhaul_client::{Condition, Key, Metadata, MultipartId};
use keelhaul_model::units::Length;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

use self::metadata::parse_attribute;
pub(super) use self::plan::Pair;
use self::plan::{Root, Tree};
pub(super) use self::transfer::Copier;
use crate::exit::Interrupted;
use crate::remote::batch::Batch;
use crate::remote::part::Part;
use crate::remote::{Clients, Cluster, DestCluster, Location, Patterns, batch};

#[derive(clap::Args)]
#[command(override_usage = "keelhaul cp [OPTIONS] <SOURCE>... <DEST>
       keelhaul cp [OPTIONS] --exec <COMMAND> <DEST>")]
pub(crate) struct Args {
    #[command(flatten)]
    job: Job,
    /// Write each object at most once, however often the command is run with this key
    #[arg(long, value_name = "K")]
    idempotency_key: Option<String>,
    /// Save nothing unless SOURCE has exactly this size. A pipe cannot otherwise tell that its
    /// writer died early
    #[arg(long, conflicts_with = "recursive")]
    size: Option<Length>,
    /// Copy this version of SOURCE, of those that `ls --versions` shows
    #[arg(long, value_name = "V", conflicts_with = "recursive")]
    version: Option<u64>,
    /// In place of SOURCE: run this with bash, and save its output only if it exits with 0. In a
    /// pipeline, every command must
    #[arg(long, value_name = "COMMAND", conflicts_with_all = ["recursive", "version"])]
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    exec: Option<String>,
    /// Let others read the upload while it is written, with `cat --follow`. From a pipe, bytes are
    /// flushed as they come
    #[arg(long, conflicts_with_all = ["upload", "part"])]
    live: bool,
    #[command(flatten)]
    part: Part,
}

/// What `cp` can be asked, and `mv` cannot.
#[derive(Default)]
pub(super) struct Extras {
    key: Option<Key>,
    size: Option<u64>,
    version: Option<u64>,
    part: Option<(MultipartId, u32)>,
    /// The command whose output stands in for standard input.
    exec: Option<String>,
    live: bool,
}

/// Whether a source stays once its copy is saved.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Mode {
    Copy,
    Move,
}

// The arguments that `cp` and `mv` share.
#[derive(clap::Args)]
pub(super) struct Job {
    /// SOURCE... and then DEST: paths, kh://BUCKET/NAME, or - for standard input and output. In a
    /// folder, a copy keeps its name, and several sources need a folder
    // One list, since clap would allow no option between two.
    #[arg(value_name = "PLACE", required = true, value_parser = Location::parser())]
    pub(super) places: Vec<Location>,
    /// Take everything under SOURCE to the same place under DEST
    #[arg(short, long)]
    recursive: bool,
    /// How many to copy at a time
    #[arg(short, long, value_name = "N", default_value_t = batch::DEFAULT_JOBS)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Only if DEST does not exist
    #[arg(long, conflicts_with = "if_version")]
    if_absent: bool,
    /// Only if DEST has this version; for a download, only if SOURCE has
    #[arg(long, value_name = "V", conflicts_with = "recursive")]
    if_version: Option<u64>,
    /// The content type to store with the object [default: the source object's, or else by the
    /// extension of its name]
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// An attribute to store with the object, beside those of a source object. It can be repeated
    #[arg(long = "attribute", value_name = "KEY=VALUE", value_parser = parse_attribute)]
    attributes: Vec<(String, String)>,
    /// Keep none of a source object's content type, attributes, tags and headers
    #[arg(long)]
    replace_metadata: bool,
    /// Print a line of JSON for each object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    pub(super) patterns: Patterns,
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    dest_cluster: DestCluster,
}

/// How long an interrupted command gets to remove its temporary files, or to cancel its uploads.
const CLEAN_UP_TIME: Duration = Duration::from_secs(2);

impl Args {
    /// Call it before the runtime is started.
    pub(crate) fn block_signals(&self) -> std::io::Result<()> {
        if self.live || self.exec.is_some() { signals::block() } else { Ok(()) }
    }
}

pub(crate) async fn run(
    Args { mut job, idempotency_key, size, version, exec, live, part }: Args,
) -> anyhow::Result<()> {
    let key = idempotency_key.map(|key| Key::new(key).begun_at(Instant::now()));
    if exec.is_some() {
        let is_one_object = matches!(&job.places[..], [Location::Remote(url)] if !url.is_folder());
        ensure!(is_one_object, "--exec takes no SOURCE, and a DEST like kh://BUCKET/NAME");
        job.places.insert(0, Location::Standard);
    }
    let (size, part) = (size.map(|size| size.0), part.get());
    job.run(Mode::Copy, Extras { key, size, version, part, exec, live }).await
}

impl Job {
    pub(super) async fn run(self, mode: Mode, extras: Extras) -> anyhow::Result<()> {
        self.patterns.expect_folder(self.recursive)?;
        let mut sources = self.places;
        let dest = sources.pop().filter(|_| !sources.is_empty()).context("DEST is missing")?;
        let has_metadata =
            self.content_type.is_some() || !self.attributes.is_empty() || self.replace_metadata;
        let is_download = !matches!(dest, Location::Remote(_));
        ensure!(
            !(is_download && has_metadata),
            "a download has no content type or attributes to set"
        );
        ensure!(!(is_download && extras.key.is_some()), "--idempotency-key is not for a download");
        let is_upload = !sources.iter().any(|it| matches!(it, Location::Remote(_)));
        ensure!(
            is_upload || !extras.live,
            "--live is for uploads: to read one, use `cat --follow`"
        );
        let is_single = sources.len() == 1;
        ensure!(is_single || self.if_version.is_none(), "--if-version is for one SOURCE");
        ensure!(is_single || extras.size.is_none(), "--size is for one SOURCE");
        let is_one_object = matches!(sources[..], [Location::Remote(_)]);
        ensure!(is_one_object || extras.version.is_none(), "--version is for one kh:// SOURCE");
        if extras.part.is_some() {
            let is_one_upload =
                is_single && !self.recursive && !matches!(sources[0], Location::Remote(_));
            ensure!(is_one_upload, "a part is written from one file, or from standard input");
            ensure!(!has_metadata, "a part has no metadata: give it to `upload begin`");
            let has_condition = self.if_absent || self.if_version.is_some();
            ensure!(!has_condition, "a part has no condition: give it to `upload finish`");
        }
        let absent = self.if_absent.then_some(Condition::Absent);
        ensure!(!(is_download && self.dest_cluster.is_named()), "a download has no second cluster");
        let Clients { source: client, other, are_apart } =
            self.dest_cluster.connect(&self.cluster, !is_upload)?;
        let copier = Arc::new(Copier {
            client,
            other,
            are_apart,
            typed_parts: dest.path_parts(),
            mode,
            extras,
            condition: self.if_version.map(Condition::Version).or(absent),
            metadata: has_metadata.then(|| Metadata {
                content_type: self.content_type.unwrap_or_default(),
                attributes: self.attributes.into_iter().collect(),
            }),
            replaces_metadata: self.replace_metadata,
            json: self.json,
            bar: progress_bar(is_single && !self.recursive && sources[0] != Location::Standard)?,
            tasks: TaskTracker::new(),
        });

        let makes_files = matches!(dest, Location::Local(_));
        // A move would otherwise remove files that are outside its folder.
        let follows_links = mode == Mode::Copy;
        let tree =
            self.recursive.then_some(Tree { patterns: self.patterns, follows_links, are_apart });
        let roots = plan::roots(sources, dest)?;
        if self.recursive && !are_apart {
            plan::expect_apart(&roots)?;
        }
        let work = copy(copier.clone(), roots, tree, self.jobs);
        let result = if makes_files {
            until_interrupted(work, &copier.tasks).await
        } else if copier.extras.live || copier.extras.exec.is_some() {
            upload_or_cancel(work, &copier).await
        } else {
            // Dying at once is the cleanest abort.
            work.await
        };
        copier.bar.finish_and_clear();
        result
    }
}

/// Copies each of `roots`, or the `tree` under each, `jobs` files or objects at a time.
async fn copy(
    copier: Arc<Copier>,
    mut roots: Vec<Root>,
    tree: Option<Tree>,
    jobs: u16,
) -> anyhow::Result<()> {
    if tree.is_none() && roots.len() == 1 {
        return copier.copy(plan::one(roots.remove(0))?).await;
    }
    // A missing bucket fails all its own sources, and no others.
    let mut by_bucket: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for root in roots {
        let bucket = if let Location::Remote(url) = &root.source { &url.bucket } else { "" };
        by_bucket.entry(bucket.to_owned()).or_default().push(root);
    }
    let mut batch = Batch::default();
    for roots in by_bucket.into_values() {
        let pairs =
            plan::all(copier.client.clone(), roots, tree.clone(), copier.extras.key.is_some());
        let copies = pairs.map_ok(|pair| {
            let (tasks, copier) = (&copier.tasks, copier.clone());
            tasks.track_future(async move { copier.copy(pair?).await })
        });
        batch.run(copies, jobs, &copier.bar).await;
    }
    batch.end().map(drop)
}

/// Runs `work`, or on SIGINT or SIGTERM, drops it. Either way its `tasks` get to clean up.
pub(super) async fn until_interrupted(
    work: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    tasks: &TaskTracker,
) -> anyhow::Result<()> {
    let listen = |it| signal(SignalKind::from_raw(it as i32));
    let mut listeners = signals::signals().iter().map(listen).collect::<Result<Vec<_>, _>>()?;
    let mut sent: FuturesUnordered<_> = listeners.iter_mut().map(|it| it.recv()).collect();
    let mut work = tasks.spawn(work);
    let result = tokio::select! {
        result = &mut work => result?,
        Some(_) = sent.next() => Err(Interrupted.into()),
    };
    work.abort();
    tasks.close();
    // One that is stuck on a dead disk must not keep the command from ending.
    _ = timeout(CLEAN_UP_TIME, tasks.wait()).await;
    result
}

/// Runs `work`, or drops it at a [blocked signal](signals). If it fails, its gateways are told so, since
/// followers would wait for a writer that had only lost its connection (O-167).
async fn upload_or_cancel(
    work: impl Future<Output = anyhow::Result<()>>,
    copier: &Copier,
) -> anyhow::Result<()> {
    let result = tokio::select! {
        biased;
        result = work => result,
        sent = signals::pending() => Err(sent.map_or_else(Into::into, |()| Interrupted.into())),
    };
    if result.is_err() {
        _ = timeout(CLEAN_UP_TIME, copier.other.as_ref().unwrap_or(&copier.client).idle()).await;
    }
    result
}

/// It shows only if standard error is a terminal.
pub(super) fn progress_bar(has_known_end: bool) -> anyhow::Result<ProgressBar> {
    let template = if has_known_end {
        "{wide_bar} {bytes} of {total_bytes} at {bytes_per_sec}, {eta} left"
    } else {
        "{spinner} {bytes} at {bytes_per_sec}  {msg}"
    };
    Ok(ProgressBar::new(0).with_style(ProgressStyle::with_template(template)?))
}
