//! `keelhaul log`: searches a bucket's access log.

mod gaps;

use std::future::ready;
use std::pin::pin;

use anyhow::Context;
use futures::{Stream, TryStreamExt};
use keelhaul_client::{Client, GetOptions, LogTo, ObjectInfo, UndoTo, VersionOptions};
use keelhaul_model::log_batch::{LogBatch, timestamp};
use keelhaul_model::now_ms;
use serde::Deserialize;
use serde_json::Value;

use self::gaps::{Gaps, OVERDUE_MS};
use super::undo::parse_since;
use crate::remote::output::{self, printable};
use crate::remote::{Cluster, Url};

const BATCHES_AT_ONCE: usize = 32;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET, or kh://BUCKET/PREFIX for the requests to names that start with PREFIX
    url: Url,
    /// Only requests that ended within so long (10m), or since a time (2030-01-31T09:00:00Z)
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Only requests that began before that
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Only those of this token's subject, or of this S3 access key
    #[arg(long, value_name = "NAME")]
    subject: Option<String>,
    /// Where the log is, if the bucket no longer logs to there
    #[arg(long, value_name = "URL")]
    from: Option<Url>,
    /// Print one line of JSON for each request, and for each gap
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

/// The fields of a line that are searched or shown.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Record {
    time: String,
    subject: String,
    operation: String,
    name: String,
    result: String,
    address: String,
    gateway: String,
    bytes: u64,
    duration_ms: u64,
    via: Option<Via>,
    until: Option<String>,
    records: Option<u64>,
}

#[derive(Deserialize)]
struct Via {
    address: String,
    access_key: String,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let (url, client, began_ms) = (&args.url, args.cluster.connect()?, now_ms());
    let to = match &args.from {
        Some(from) => {
            LogTo { bucket: from.bucket.clone(), prefix: from.folder().name, since_ms: 0 }
        }
        None => {
            let settings =
                client.bucket_settings(&url.bucket).await.with_context(|| url.clone())?;
            settings.log_to.with_context(|| {
                let bucket = &url.bucket;
                format!("kh://{bucket} has no access log. Give it one with `bucket set --log-to`, or read a former one with --from")
            })?
        }
    };
    let (is_on, place) = (args.from.is_none(), format!("the log in kh://{}", to.bucket));
    let first = pin!(list(&client, &to, &url.bucket, None)).try_next().await;
    let first_ms = first.context(place.clone())?.map(|(_, batch, _)| batch.from_ms);
    if let Some(from) = &args.from {
        // A mistyped place must not pass for the log of a bucket that nobody has read.
        anyhow::ensure!(first_ms.is_some(), "{from} has no log of kh://{}", url.bucket);
    }
    let since_ms = args.since.unwrap_or(0);
    let log_began_ms = first_ms.into_iter().chain(is_on.then_some(to.since_ms)).min();
    let expected_from_ms = log_began_ms.map(|it| it.max(since_ms));
    let mut gaps = Gaps { since_ms, expected_from_ms, ..Gaps::default() };
    let (client, to, args) = (&client, &to, &args);
    let read = move |(name, batch, object): (String, LogBatch, ObjectInfo)| async move {
        if object.size == 0 || args.since.is_some_and(|since| batch.until_ms < since) {
            return Ok((name, batch, Default::default()));
        }
        let options = GetOptions { version_id: Some(object.id()), ..GetOptions::default() };
        let lines = client.get(&to.bucket, &name, options).await?.bytes().await?;
        Ok((name, batch, lines))
    };
    let batches = list(client, to, &url.bucket, args.since).map_ok(read);
    let mut batches = pin!(batches.try_buffered(BATCHES_AT_ONCE));
    let mut unreadable = None;
    while let Some((name, batch, lines)) = batches.try_next().await.context(place.clone())? {
        gaps.before(&batch).map_or(Ok(()), |gap| args.show_gap(&gap))?;
        for line in String::from_utf8_lossy(&lines).lines() {
            match serde_json::from_str(line) {
                Ok(record) => args.show(&record, line)?,
                Err(_) => unreadable = Some(name.clone()),
            }
        }
    }
    gaps.at_end(began_ms, is_on || args.since.is_some()).try_for_each(|gap| args.show_gap(&gap))?;
    unreadable
        .map_or(Ok(()), |name| anyhow::bail!("{place}: {name:?} has lines that are no records"))
}

/// Every distinct version of each batch, so that nobody can hide one by replacing or deleting it in a
/// bucket that keeps versions.
fn list(
    client: &Client,
    to: &LogTo,
    bucket: &str,
    since_ms: Option<u64>,
) -> impl Stream<Item = keelhaul_client::Result<(String, LogBatch, ObjectInfo)>> {
    let prefix = to.folder_of(bucket);
    let start_after =
        format!("{prefix}{}", timestamp(since_ms.unwrap_or(0).saturating_sub(OVERDUE_MS)));
    let options = VersionOptions { prefix: prefix.clone(), start_after, ..Default::default() };
    let (mut name, mut checksums) = (String::new(), Vec::new());
    client.list_versions(&to.bucket, options).try_filter_map(move |entry| {
        if name != entry.name {
            (name, checksums) = (entry.name, Vec::new());
        }
        let object = entry.object.filter(|it| !entry.marker && !checksums.contains(&it.checksum));
        checksums.extend(object.as_ref().map(|it| it.checksum));
        let batch = name.strip_prefix(&prefix).and_then(LogBatch::parse);
        ready(Ok(batch.zip(object).map(|(batch, object)| (name.clone(), batch, object))))
    })
}

impl Args {
    fn show_gap(&self, gap: &Value) -> anyhow::Result<()> {
        self.show(&Record::deserialize(gap)?, &gap.to_string())
    }

    fn show(&self, record: &Record, line: &str) -> anyhow::Result<()> {
        if !self.wants(record) {
            return Ok(());
        }
        Ok(if self.json { output::line(line) } else { output::line(printable(&describe(record))) }?)
    }

    /// A gap may hide any name and any subject, and the end of a request that began at any earlier time.
    fn wants(&self, record: &Record) -> bool {
        let began_before = |ms: u64| record.time < timestamp(ms).to_string();
        let is_by = |who: &String| {
            record.subject == *who || record.via.as_ref().is_some_and(|it| it.access_key == *who)
        };
        record.operation == "gap"
            || (self.until.is_none_or(began_before)
                && record.name.starts_with(&self.url.name)
                && self.subject.as_ref().is_none_or(is_by)
                && !self
                    .since
                    .is_some_and(|ms| began_before(ms.saturating_sub(record.duration_ms))))
    }
}

fn describe(record: &Record) -> String {
    let Record { time, subject, operation, name, result, address, gateway, bytes, .. } = record;
    if operation == "gap" {
        let until = record.until.as_deref().unwrap_or("now");
        let what = match record.records {
            Some(count) => format!("it had no room for {count} records"),
            None if result == "stopped" => "it had stopped, or the log was off".to_owned(),
            None => "its records are missing".to_owned(),
        };
        return format!("{time}  GAP until {until} at {gateway}: {what}");
    }
    let who = match &record.via {
        Some(Via { address, access_key }) if access_key.is_empty() => {
            format!("{subject} for a stranger at {address}")
        }
        Some(Via { address, access_key }) => format!("{subject} for {access_key} at {address}"),
        None => format!("{subject} at {address}"),
    };
    format!("{time}  {who}  {operation:<6}  {result}  {bytes:>10}  {name}")
}

fn parse_time(text: &str) -> anyhow::Result<u64> {
    Ok(match parse_since(text)? {
        UndoTo::Ago(time) => {
            now_ms().saturating_sub(time.as_millis().try_into().unwrap_or(u64::MAX))
        }
        UndoTo::Time(ms) | UndoTo::Version(ms) => ms,
    })
}
