//! `keelhaul rm`: removes an object, or a folder of them.

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, future, stream};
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
    /// With -r, print what would be removed, and remove nothing
    #[arg(short = 'n', long, requires = "recursive")]
    dry_run: bool,
    #[command(flatten)]
    patterns: Patterns,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    args.patterns.expect_folder(args.recursive)?;
    let (client, url) = (args.cluster.connect()?, args.url.clone());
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

    let bar = ProgressBar::new_spinner().with_style(ProgressStyle::with_template("removed {msg}")?);
    let removed = batch::run(jobs, batch::DEFAULT_JOBS, &bar).await;
    bar.finish_and_clear();
    removed.map(drop)
}
