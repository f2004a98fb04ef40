//! `keelhaul watch`: follows a bucket's feed of changes.

use std::convert::Infallible;

use anyhow::Context;
use keelhaul_client::{Change, ChangeKind, WatchFrom};
use serde_json::json;

use crate::remote::output::{self, printable};
use crate::remote::{Cluster, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET, or kh://BUCKET/PREFIX for the names that start with PREFIX
    url: Url,
    /// Go on after a change's cursor, or from the oldest change that is kept [default: now]
    #[arg(long, value_name = "CURSOR|start", value_parser = parse_from)]
    from: Option<WatchFrom>,
    /// Print one line of JSON for each change, with its cursor
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let Args { url, from, json, cluster } = args;
    let watch = cluster.connect()?.watch(&url.bucket, &url.name, from.unwrap_or_default()).await;
    let mut watch = watch.with_context(|| url.clone())?;
    loop {
        match watch.next().await {
            Ok(change) => output::line(show(&change, json))?,
            // The watch keeps its place, so it can outlast any outage.
            Err(error) if !error.is_lasting() => tracing::warn!(%error, "trying again"),
            Err(error) => return Err(error).context(url),
        }
    }
}

fn show(change: &Change, as_json: bool) -> String {
    let Change { name, version, size, cursor, .. } = change;
    let modified = output::time(change.modified_ms);
    let kind = match change.kind() {
        ChangeKind::Put => "put",
        ChangeKind::Delete => "delete",
    };
    if !as_json {
        return format!("{modified}  {kind:<6}  {version:>8}  {}", printable(name));
    }
    let value = json!({
        "name": name,
        "kind": kind,
        "version": version,
        "size": size,
        "modified": modified,
        "cursor": cursor,
    });
    value.to_string()
}

#[allow(clippy::unnecessary_wraps, reason = "clap asks for a result")]
fn parse_from(text: &str) -> Result<WatchFrom, Infallible> {
    Ok(match text {
        "now" => WatchFrom::Now,
        "start" => WatchFrom::Start,
        cursor => WatchFrom::Cursor(cursor.to_owned()),
    })
}
