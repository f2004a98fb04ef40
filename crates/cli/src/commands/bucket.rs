//! `keelhaul bucket`: shows and changes a bucket's settings.

use std::time::Duration;

use anyhow::Context;
use clap::ArgGroup;
use keelhaul_client::{BucketChange, BucketSettings, Client, KeepOld, LogTo};
use keelhaul_model::mirror::Report;
use keelhaul_model::units::Time;
use serde_json::json;

use crate::remote::{Cluster, Url, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Change a bucket's settings. It returns once they are in force everywhere
    #[command(group(ArgGroup::new("setting").required(true).multiple(true)))]
    Set {
        /// kh://BUCKET
        url: Url,
        /// Keep each version for so long after it is replaced or deleted, for `keelhaul undo`
        #[arg(long, value_name = "TIME|forever|off", group = "setting")]
        keep_old: Option<KeepOld>,
        /// Let nobody remove a version sooner, or shorten that time. This cannot be taken back
        #[arg(long, group = "setting")]
        lock: bool,
        /// Log every request to the bucket, under kh://OTHER[/PREFIX], for `keelhaul log`
        #[arg(long, value_name = "URL|off", group = "setting", value_parser = parse_log_to)]
        log_to: Option<LogTo>,
        /// Keep a feed of its changes from now on, for `watch` and `mirror`. It ends only with the bucket
        #[arg(long, group = "setting")]
        feed: bool,
    },
    /// Print a bucket's settings
    #[command(alias = "get")]
    Show {
        /// kh://BUCKET
        url: Url,
        /// Print one line of JSON
        #[arg(long)]
        json: bool,
    },
}

fn parse_log_to(text: &str) -> anyhow::Result<LogTo> {
    if text.trim().eq_ignore_ascii_case("off") {
        return Ok(LogTo::default());
    }
    let Url { bucket, name: prefix } = text.parse::<Url>()?.folder();
    Ok(LogTo { bucket, prefix, since_ms: 0 })
}

pub(crate) async fn run(Args { command, cluster }: Args) -> anyhow::Result<()> {
    let (Command::Set { url, .. } | Command::Show { url, .. }) = &command;
    url.expect_bucket()?;
    let client = cluster.connect()?;
    let done = match command {
        Command::Set { keep_old, lock, feed, ref log_to, .. } => {
            let log_to = log_to.clone();
            let change = BucketChange { keep_old, lock, feed, log_to };
            client.change_bucket(&url.bucket, change).await.map_err(Into::into)
        }
        Command::Show { json, .. } => show(&client, &url.bucket, json).await,
    };
    done.with_context(|| url.clone())
}

async fn show(client: &Client, bucket: &str, json: bool) -> anyhow::Result<()> {
    let settings = client.bucket_settings(bucket).await?;
    let versioning = settings.versioning.unwrap_or_default();
    let mirrors = Vec::from_iter(client.mirror_places(bucket).await?.iter().filter_map(Report::of));
    let (feed, log_to, pending) =
        (settings.feed, settings.log_to.as_ref().map(place), pending(&settings));
    let (keep_old, locked) = (KeepOld::from(&versioning).to_string(), versioning.locked);
    let retention = versioning.retention_ms.map(|ms| Time(Duration::from_millis(ms)).to_string());
    if json {
        return Ok(output::line(json!({
            "name": bucket,
            "feed": feed,
            "keep_old": keep_old,
            "locked": locked,
            "s3_retention": retention,
            "log_to": log_to,
            "mirrors": mirrors,
            "pending": pending,
        }))?);
    }
    let field = |name: &str, value: &str| output::line(format!("{name:<13} {value}"));
    let yes_or_no = |is_so| if is_so { "yes" } else { "no" };
    field("feed", yes_or_no(feed))?;
    field("keep old", &keep_old)?;
    field("locked", yes_or_no(locked))?;
    log_to.map_or(Ok(()), |url| field("log to", &url))?;
    pending.iter().try_for_each(|it| field("pending", it))?;
    mirrors.iter().try_for_each(|it| field("mirror", &it.to_string()))?;
    Ok(retention.map_or(Ok(()), |time| field("S3 retention", &time))?)
}

/// The options of `bucket set` whose changes are under way.
fn pending(settings: &BucketSettings) -> Vec<String> {
    let mut options = Vec::new();
    if let Some(next) = settings.pending_versioning {
        options.push(format!("--keep-old={}", KeepOld::from(&next)));
        options.extend(next.locked.then(|| "--lock".into()));
    }
    options.extend(settings.pending_feed.then(|| "--feed".into()));
    options.extend(settings.pending_log_to.iter().map(|to| format!("--log-to={}", place(to))));
    options
}

fn place(to: &LogTo) -> String {
    if to.bucket.is_empty() { "off".into() } else { format!("kh://{}/{}", to.bucket, to.prefix) }
}
