//! `keelhaul du`: adds up the objects under a folder.

use std::collections::BTreeMap;
use std::pin::pin;

use anyhow::Context;
use futures::TryStreamExt;
use indicatif::HumanBytes;
use keelhaul_client::Client;
use serde_json::json;

use crate::remote::{Cluster, Patterns, Url, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET/FOLDER. With none, each bucket is shown
    url: Option<Url>,
    /// Also show the folders inside it, to this depth
    #[arg(short, long, value_name = "N", default_value_t = 0)]
    depth: usize,
    /// Show sizes as KiB, MiB and so on
    #[arg(short = 'H', long, conflicts_with = "json")]
    human: bool,
    /// Print each line as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    patterns: Patterns,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Default)]
struct Usage {
    bytes: u64,
    objects: u64,
}

impl Usage {
    fn add(&mut self, size: u64) {
        self.bytes = self.bytes.saturating_add(size);
        self.objects += 1;
    }
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let client = args.cluster.connect()?;
    if let Some(url) = &args.url {
        return show(&client, url, &args).await;
    }
    for bucket in client.list_buckets().await? {
        show(&client, &Url { bucket: bucket.name, name: String::new() }, &args).await?;
    }
    Ok(())
}

async fn show(client: &Client, url: &Url, args: &Args) -> anyhow::Result<()> {
    let (folder, mut total, mut inside) = (url.folder(), Usage::default(), BTreeMap::new());
    let mut entries = pin!(client.list(&folder.bucket, folder.as_prefix()));
    while let Some(entry) = entries.try_next().await.with_context(|| url.clone())? {
        let name = entry.name.strip_prefix(&folder.name).filter(|name| args.patterns.admit(name));
        let (Some(name), Some(object)) = (name, entry.object) else { continue };
        total.add(object.size);
        for (end, _) in name.match_indices('/').take(args.depth) {
            inside.entry(name[..=end].to_owned()).or_insert_with(Usage::default).add(object.size);
        }
    }
    // The name may be an object's as well as a folder's.
    if args.patterns.admit(url.base_name())
        && let Some(object) = url.own_object(client).await?
    {
        total.add(object.size);
    }

    let inside = inside.into_iter().map(|(name, usage)| (folder.join(&name), usage));
    for (url, Usage { bytes, objects }) in inside.chain([(url.clone(), total)]) {
        if args.json {
            let Url { bucket, name } = url;
            output::line(
                json!({ "bucket": bucket, "name": name, "bytes": bytes, "objects": objects }),
            )?;
        } else {
            let size = if args.human { HumanBytes(bytes).to_string() } else { bytes.to_string() };
            output::line(format!("{size:>15} {objects:>9} {url}"))?;
        }
    }
    Ok(())
}
