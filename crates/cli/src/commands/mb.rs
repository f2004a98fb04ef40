//! `keelhaul mb`: makes a bucket.

use anyhow::{Context, ensure};
use keelhaul_client::{BucketInfo, BucketOptions, ErrorKind};
use keelhaul_model::limits::MAX_TOGETHER;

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
    /// Keep names that share their first D folders in one shard, so that such a folder is quick to list.
    /// 0 spreads every name. It can never be changed [default: 2]
    #[arg(long, value_name = "D", value_parser = clap::value_parser!(u32).range(..=i64::from(MAX_TOGETHER)))]
    together: Option<u32>,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    args.url.expect_bucket()?;
    let options = BucketOptions { feed: args.feed, together: args.together, key: None };
    let (client, bucket) = (args.cluster.connect()?, &args.url.bucket);
    match client.create_bucket_with(bucket, options).await {
        Err(error) if args.ignore_existing && error.kind() == ErrorKind::BucketExists => {
            if args.feed || args.together.is_some() {
                let found = client.list_buckets().await?.into_iter().find(|it| it.name == *bucket);
                let BucketInfo { feed, together, .. } = found.unwrap_or_default();
                ensure!(feed || !args.feed, "{} exists, and keeps no feed", args.url);
                ensure!(
                    args.together.is_none_or(|it| it == together),
                    "{} exists, and keeps {together} folders together",
                    args.url
                );
            }
            Ok(())
        }
        made => made.map(drop).context(args.url),
    }
}
