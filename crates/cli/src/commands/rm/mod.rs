//! `keelhaul rm`: removes an object, or a folder of them.

mod versions;

use anyhow::Context;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use indicatif::{ProgressBar, ProgressStyle};
use keelhaul_client::{Client, Condition, DeleteOptions, ErrorKind, Key};

use crate::remote::{Cluster, Patterns, Url, batch, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET/NAME
    url: Url,
    /// Also remove everything under NAME/
    #[arg(short, long)]
    recursive: bool,
    /// Succeed if there is no such object
    #[arg(short, long)]
    force: bool,
    /// Take effect at most once, however often the command is run with this key
    // A key is for one name, and a repeat of -r would list names that the first run never saw.
    #[arg(long, value_name = "K", conflicts_with = "recursive")]
    idempotency_key: Option<String>,
    /// Only if the object has this version
    #[arg(long, value_name = "V", conflicts_with = "recursive")]
    if_version: Option<u64>,
    /// Remove this version for good. If it is the current one, the one before takes its place
    #[arg(long, value_name = "V", conflicts_with_all = ["recursive", "if_version"])]
    version: Option<u64>,
    /// Remove the kept versions too, so that it cannot be undone
    #[arg(long, conflicts_with_all = ["version", "if_version", "idempotency_key"])]
    all_versions: bool,
    /// With -r, print what would be removed, and remove nothing
    #[arg(short = 'n', long, requires = "recursive")]
    #[arg(conflicts_with_all = ["version", "if_version", "idempotency_key"])]
    dry_run: bool,
    #[command(flatten)]
    patterns: Patterns,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    args.patterns.expect_folder(args.recursive)?;
    let (client, url) = (args.cluster.connect()?, args.url.clone());
    if args.all_versions {
        return versions::remove_all(&client, &args).await;
    }
    if let Some(version) = args.version {
        return versions::remove_one(&client, args, version).await;
    }
    if args.recursive {
        return remove_folder(&client, &args).await;
    }
    let options = DeleteOptions {
        key: args.idempotency_key.map(Key::new),
        condition: args.if_version.map(Condition::Version),
        ..Default::default()
    };
    url.expect_object()?;
    match client.delete(&url.bucket, &url.name, options).await.with_context(|| url.clone())? {
        None if !args.force => Err(keelhaul_model::Error::from(ErrorKind::NotFound)).context(url),
        _ => Ok(()),
    }
}

async fn remove_folder(client: &Client, args: &Args) -> anyhow::Result<()> {
    let (url, folder, patterns) = (&args.url, args.url.folder(), &args.patterns);
    let inside = client.list(&url.bucket, folder.as_prefix()).try_filter(|entry| {
        future::ready(entry.name.strip_prefix(&folder.name).is_some_and(|it| patterns.admit(it)))
    });
    let inside = inside.map(|entry| Ok(entry.with_context(|| folder.clone())?.name));
    // The name may be an object's as well as a folder's.
    let is_object = patterns.admit(url.base_name()) && url.own_object(client).await?.is_some();
    let itself = stream::iter(is_object.then(|| Ok(url.name.clone())));
    let names = inside.chain(itself);
    if args.dry_run {
        let print = |name| future::ready(output::line(url.with_name(name)).map_err(Into::into));
        return names.try_for_each(print).await;
    }
    let jobs = names.map_ok(|name| {
        let (client, url, options) =
            (client.clone(), url.with_name(name), DeleteOptions::default());
        async move { client.delete(&url.bucket, &url.name, options).await.map(drop).context(url) }
    });
    run_jobs(jobs).await.map(drop)
}

async fn run_jobs<Job>(jobs: impl Stream<Item = anyhow::Result<Job>>) -> anyhow::Result<u64>
where
    Job: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let bar = ProgressBar::new_spinner().with_style(ProgressStyle::with_template("removed {msg}")?);
    let removed = batch::run(jobs, batch::DEFAULT_JOBS, &bar).await;
    bar.finish_and_clear();
    removed
}
