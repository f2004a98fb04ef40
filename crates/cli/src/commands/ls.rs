//! `keelhaul ls`: lists objects, or buckets.

use std::io::{self, BufWriter, Write};

use anyhow::Context;
use keelhaul_client::{Client, Entry, ListOptions, VersionEntry, VersionOptions};
use serde_json::json;
use tokio::task::block_in_place;

use crate::remote::output::{self, printable};
use crate::remote::{Cluster, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET/PREFIX. With none, or just kh://, the buckets are listed
    url: Option<String>,
    /// List every name, rather than roll up those with a further slash
    #[arg(short, long)]
    recursive: bool,
    /// List the kept versions too, newest first
    #[arg(long, requires = "url")]
    versions: bool,
    /// With --versions, list the markers that deletes have left too
    #[arg(long, requires = "versions")]
    markers: bool,
    /// Print each line as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.cluster.connect()?;
    let Some(url) = args.url.as_ref().filter(|url| args.versions || *url != "kh://") else {
        return list_buckets(&client, args.json).await;
    };
    let url: Url = url.parse().with_context(|| url.clone())?;
    let mut options = url.as_prefix();
    if !args.recursive {
        options.delimiter = "/".to_owned();
    }
    if args.versions {
        return list_versions(&client, &url, options, &args).await;
    }
    loop {
        let page = client.list_page(&url.bucket, &options).await.with_context(|| url.clone())?;
        // A pager may not read for hours, and the connections must stay served meanwhile.
        block_in_place(|| print(&page.entries, args.json))?;
        if page.next.is_empty() {
            return Ok(());
        }
        options.cursor = page.next.into();
    }
}

fn print(entries: &[Entry], json: bool) -> io::Result<()> {
    let mut out = BufWriter::new(output::Blocking(io::stdout().lock()));
    for Entry { name, object } in entries {
        match (object, json) {
            (Some(object), true) => writeln!(out, "{}", output::json(name, object)),
            (None, true) => writeln!(out, "{}", json!({ "name": name, "prefix": true })),
            (Some(object), false) => {
                let modified = output::time(object.modified_ms);
                writeln!(out, "{modified} {:>13} {}", object.size, printable(name))
            }
            (None, false) => writeln!(out, "{:>34} {}", "PREFIX", printable(name)),
        }?;
    }
    out.flush()
}

async fn list_versions(
    client: &Client,
    url: &Url,
    names: ListOptions,
    args: &Args,
) -> anyhow::Result<()> {
    let ListOptions { prefix, delimiter, .. } = names;
    let mut options = VersionOptions { prefix, delimiter, ..VersionOptions::default() };
    loop {
        let page = client.list_versions_page(&url.bucket, &options).await;
        let mut page = page.with_context(|| url.clone())?;
        page.entries.retain(|entry| args.markers || !entry.marker);
        block_in_place(|| print_versions(&page.entries, args.json))?;
        if page.next.is_empty() {
            return Ok(());
        }
        options.cursor = page.next.into();
    }
}

fn print_versions(entries: &[VersionEntry], json: bool) -> io::Result<()> {
    let mut out = BufWriter::new(output::Blocking(io::stdout().lock()));
    for VersionEntry { name, object, marker, replaced_ms, .. } in entries {
        match (object, json) {
            (Some(object), true) => {
                let mut line = output::json(name, object);
                line["current"] = json!(replaced_ms.is_none());
                line["replaced"] = json!(replaced_ms.map(output::time));
                line["marker"] = json!(marker);
                writeln!(out, "{line}")
            }
            (None, true) => writeln!(out, "{}", json!({ "name": name, "prefix": true })),
            (Some(object), false) => {
                let (modified, version) = (output::time(object.modified_ms), object.version);
                let size = if *marker { "DELETED".into() } else { object.size.to_string() };
                let until = replaced_ms.map_or_else(|| "now".into(), output::time);
                writeln!(
                    out,
                    "{modified} to {until:<20} {version:>9} {size:>13} {}",
                    printable(name)
                )
            }
            (None, false) => writeln!(out, "{:>68} {}", "PREFIX", printable(name)),
        }?;
    }
    out.flush()
}

async fn list_buckets(client: &Client, json: bool) -> anyhow::Result<()> {
    for bucket in client.list_buckets().await? {
        let created = output::time(bucket.created_ms);
        if json {
            output::line(json!({ "name": bucket.name, "created": created }))?;
        } else {
            output::line(format!("{created} kh://{}", bucket.name))?;
        }
    }
    Ok(())
}
