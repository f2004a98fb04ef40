//! `keelhaul mb`: makes a bucket.

use anyhow::{Context, ensure};
use keelhaul_client::{BucketInfo, BucketOptions, ErrorKind};

use crate::remote::{Cluster, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET
    url: Url,
    /// Succeed if the bucket exists already
    #[arg(short = 'p', long)]
    ignore_existing: bool,
    /// Keep a feed of its changes, for `keelhaul watch`
    #[arg(long)]
    feed: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    args.url.expect_bucket()?;
    let options = BucketOptions { feed: args.feed, ..BucketOptions::default() };
    let (client, bucket) = (args.cluster.connect()?, &args.url.bucket);
    match client.create_bucket_with(bucket, options).await {
        Err(error) if args.ignore_existing && error.kind() == ErrorKind::BucketExists => {
            let has_feed = |it: &BucketInfo| it.name == *bucket && it.feed;
            let is_as_asked = !args.feed || client.list_buckets().await?.iter().any(has_feed);
            ensure!(is_as_asked, "{} exists, and keeps no feed", args.url);
            Ok(())
        }
        made => made.map(drop).context(args.url),
    }
}
