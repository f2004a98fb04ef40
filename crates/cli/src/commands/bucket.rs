//! `keelhaul bucket`: shows and changes a bucket's settings.

use std::time::Duration;

use anyhow::{Context, bail};
use clap::ArgGroup;
use keelhaul_client::{Client, KeepOld, Versioning};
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

/// A folder, or none for `off`.
#[derive(Clone)]
struct LogTo(Option<Url>);

fn parse_log_to(text: &str) -> anyhow::Result<LogTo> {
    let is_off = text.trim().eq_ignore_ascii_case("off");
    Ok(LogTo(if is_off { None } else { Some(text.parse::<Url>()?.folder()) }))
}

pub(crate) async fn run(Args { command, cluster }: Args) -> anyhow::Result<()> {
    let (Command::Set { url, .. } | Command::Show { url, .. }) = &command;
    url.expect_bucket()?;
    let client = cluster.connect()?;
    let done = match command {
        Command::Set { keep_old, lock, feed, ref log_to, .. } => {
            let all = async {
                if let Some(LogTo(to)) = log_to {
                    client
                        .log_to(&url.bucket, to.as_ref().map(|it| (&*it.bucket, &*it.name)))
                        .await?;
                }
                if feed {
                    client.add_feed(&url.bucket).await?;
                }
                if keep_old.is_some() || lock {
                    set(&client, &url.bucket, keep_old, lock).await?;
                }
                Ok(())
            };
            all.await
        }
        Command::Show { json, .. } => show(&client, &url.bucket, json).await,
    };
    done.with_context(|| url.clone())
}

async fn set(
    client: &Client,
    bucket: &str,
    time: Option<KeepOld>,
    lock: bool,
) -> anyhow::Result<()> {
    let time = match time {
        Some(time) => time,
        None => match KeepOld::from(&versioning(client, bucket).await?) {
            KeepOld::Off => bail!("it keeps no old versions, so --lock needs --keep-old"),
            KeepOld::Forever => {
                bail!("nothing could ever be removed: if you mean that, add --keep-old forever")
            }
            time => time,
        },
    };
    Ok(client.keep_old(bucket, time, lock).await?)
}

async fn show(client: &Client, bucket: &str, json: bool) -> anyhow::Result<()> {
    let settings = client.bucket_settings(bucket).await?;
    let versioning = settings.versioning.unwrap_or_default();
    let mirrors = Report::all_in(&settings);
    let log_to = settings.log_to.map(|to| format!("kh://{}/{}", to.bucket, to.prefix));
    let feed = client.list_buckets().await?.iter().any(|it| it.name == bucket && it.feed);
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
        }))?);
    }
    let field = |name: &str, value: &str| output::line(format!("{name:<13} {value}"));
    let yes_or_no = |is_so| if is_so { "yes" } else { "no" };
    field("feed", yes_or_no(feed))?;
    field("keep old", &keep_old)?;
    field("locked", yes_or_no(locked))?;
    log_to.map_or(Ok(()), |url| field("log to", &url))?;
    mirrors.iter().try_for_each(|it| field("mirror", &it.to_string()))?;
    Ok(retention.map_or(Ok(()), |time| field("S3 retention", &time))?)
}

async fn versioning(client: &Client, bucket: &str) -> keelhaul_client::Result<Versioning> {
    Ok(client.bucket_settings(bucket).await?.versioning.unwrap_or_default())
}
