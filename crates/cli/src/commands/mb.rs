//! `keelhaul mb`: makes a bucket.

use anyhow::Context;
use keelhaul_client::{BucketOptions, ErrorKind};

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
    match args.cluster.connect()?.create_bucket_with(&args.url.bucket, options).await {
        Err(error) if args.ignore_existing && error.kind() == ErrorKind::BucketExists => Ok(()),
        made => made.map(drop).context(args.url),
    }
}
