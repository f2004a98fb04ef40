//! `keelhaul rb`: removes a bucket.

use anyhow::Context;

use crate::remote::{Cluster, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET, which must be empty (see `rm -r`, and its --all-versions)
    url: Url,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    args.url.expect_bucket()?;
    args.cluster.connect()?.delete_bucket(&args.url.bucket).await.context(args.url)
}
