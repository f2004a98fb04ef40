//! `keelhaul mb`: makes a bucket.

use anyhow::Context;
use keelhaul_client::ErrorKind;

use crate::remote::{Cluster, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET
    url: Url,
    /// Succeed if the bucket exists already
    #[arg(short = 'p', long)]
    ignore_existing: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    args.url.expect_bucket()?;
    match args.cluster.connect()?.create_bucket(&args.url.bucket).await {
        Err(error) if args.ignore_existing && error.kind() == ErrorKind::BucketExists => Ok(()),
        made => made.map(drop).context(args.url),
    }
}
