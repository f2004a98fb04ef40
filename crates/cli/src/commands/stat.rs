//! `keelhaul stat`: describes an object.

use anyhow::Context;

use crate::remote::output::{self, printable};
use crate::remote::{Cluster, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET/NAME
    url: Url,
    /// Describe this version, of those that `ls --versions` shows
    #[arg(long, value_name = "V")]
    version: Option<u64>,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let Args { url, version, json, cluster } = args;
    url.expect_object()?;
    let object = match version {
        None => cluster.connect()?.head(&url.bucket, &url.name, None).await,
        Some(version) => {
            cluster.connect()?.head_version(&url.bucket, &url.name, version, None).await
        }
    };
    let object = object.with_context(|| url.clone())?;
    if json {
        return Ok(output::line(output::json(&url.name, &object))?);
    }

    let field = |name: &str, value: &str| output::line(format!("{name:<13} {}", printable(value)));
    field("name", &url.name)?;
    field("version", &object.version.to_string())?;
    field("size", &object.size.to_string())?;
    field("checksum", &format!("{} (CRC-64/NVME)", output::checksum(object.checksum)))?;
    field("modified", &output::time(object.modified_ms))?;
    let metadata = object.metadata.unwrap_or_default();
    if !metadata.content_type.is_empty() {
        field("content type", &metadata.content_type)?;
    }
    for (key, value) in metadata.attributes.iter() {
        field("attribute", &format!("{key}={value}"))?;
    }
    Ok(())
}
