//! `keelhaul cp`: copies files and objects, in any direction.
//!
//! A large file goes up over all the connections at once.

pub(super) mod local;
mod plan;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::TryStreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use keelhaul_client::{Condition, ErrorKind, Key, Metadata};
use keelhaul_model::units::Size;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::timeout;
use tokio_util::task::TaskTracker;

pub(super) use self::plan::Pair;
pub(super) use self::transfer::Copier;
use crate::exit::Interrupted;
use crate::remote::{Cluster, Location, Patterns, batch};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A path, kh://BUCKET/NAME, or - for standard input
    #[arg(value_parser = Location::parser())]
    source: Location,
    /// A path, kh://BUCKET/NAME, or - for standard output. In a folder, the copy keeps its name
    #[arg(value_parser = Location::parser())]
    dest: Location,
    /// Copy everything under SOURCE to the same place under DEST
    #[arg(short, long)]
    recursive: bool,
    /// How many to copy at a time
    #[arg(short, long, value_name = "N", default_value_t = batch::DEFAULT_JOBS)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Take effect at most once, however often the command is run with this key. An upload from
    /// a file that was interrupted goes on from where it had got to
    #[arg(long, value_name = "K")]
    idempotency_key: Option<String>,
    /// Only if DEST does not exist
    #[arg(long, conflicts_with = "if_version")]
    if_absent: bool,
    /// Only if DEST has this version; for a download, only if SOURCE has
    #[arg(long, value_name = "V", conflicts_with = "recursive")]
    if_version: Option<u64>,
    /// The content type to store with the object
    #[arg(long, value_name = "TYPE")]
    content_type: Option<String>,
    /// An attribute to store with the object. It can be repeated
    #[arg(long = "attribute", value_name = "KEY=VALUE", value_parser = parse_attribute)]
    attributes: Vec<(String, String)>,
    /// Save nothing unless SOURCE has exactly this size. A pipe cannot otherwise tell that its
    /// writer died early
    #[arg(long, conflicts_with = "recursive")]
    size: Option<Size>,
    /// Print a line of JSON for each object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    patterns: Patterns,
    #[command(flatten)]
    cluster: Cluster,
}

/// How long an interrupted download gets to remove its temporary files.
const CLEAN_UP_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    args.patterns.expect_folder(args.recursive)?;
    let has_metadata = args.content_type.is_some() || !args.attributes.is_empty();
    let is_download = !matches!(args.dest, Location::Remote(_));
    ensure!(!(is_download && has_metadata), "a download has no content type or attributes to set");
    let absent = args.if_absent.then_some(Condition::Absent);
    let copier = Arc::new(Copier {
        client: args.cluster.connect()?,
        key: args.idempotency_key.map(Key::new),
        condition: args.if_version.map(Condition::Version).or(absent),
        metadata: has_metadata.then(|| Metadata {
            content_type: args.content_type.unwrap_or_default(),
            attributes: args.attributes.into_iter().collect(),
        }),
        size: args.size.map(|size| size.0),
        json: args.json,
        bar: progress_bar(!args.recursive && args.source != Location::Standard)?,
        tasks: TaskTracker::new(),
    });

    // An upload leaves the signals alone. Dying at once is its cleanest abort, since Ctrl-C also
    // kills a pipe's writer, and the end of file that follows must never pass for the body's end.
    let makes_files = matches!(args.dest, Location::Local(_));
    let tree = args.recursive.then_some((args.jobs, args.patterns));
    let work = copy(copier.clone(), args.source, args.dest, tree);
    let result =
        if makes_files { until_interrupted(work, &copier.tasks).await } else { work.await };
    copier.bar.finish_and_clear();
    result
}

/// Copies one thing, or what the patterns admit under a folder, so many at a time.
async fn copy(
    copier: Arc<Copier>,
    source: Location,
    dest: Location,
    tree: Option<(u16, Patterns)>,
) -> anyhow::Result<()> {
    let Some((jobs, patterns)) = tree else { return copier.copy(plan::one(source, dest)?).await };
    let wants_all = patterns.is_empty();
    let pairs = plan::tree(&copier.client, &source, &dest, patterns).await?;
    let copies = pairs.map_ok(|pair| {
        let (tasks, copier) = (&copier.tasks, copier.clone());
        tasks.track_future(async move { copier.copy(pair?).await })
    });
    match (batch::run(copies, jobs, &copier.bar).await?, source) {
        (0, Location::Remote(url)) if wants_all && !url.name.is_empty() => {
            Err(keelhaul_model::Error::from(ErrorKind::NotFound)).context(url)
        }
        _ => Ok(()),
    }
}

/// Runs `work`, or on SIGINT or SIGTERM, drops it. Either way its `tasks` get to clean up.
pub(super) async fn until_interrupted(
    work: impl Future<Output = anyhow::Result<()>> + Send + 'static,
    tasks: &TaskTracker,
) -> anyhow::Result<()> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    let mut work = tasks.spawn(work);
    let result = tokio::select! {
        result = &mut work => result?,
        _ = interrupt.recv() => Err(Interrupted.into()),
        _ = terminate.recv() => Err(Interrupted.into()),
    };
    work.abort();
    tasks.close();
    // One that is stuck on a dead disk must not keep the command from ending.
    _ = timeout(CLEAN_UP_TIME, tasks.wait()).await;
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

fn parse_attribute(text: &str) -> anyhow::Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}
