//! `keelhaul quota`: what the tenant's buckets hold, beside their quotas.

use indicatif::HumanBytes;
use keelhaul_client::{Quota, Usage};
use serde_json::json;

use crate::remote::{Cluster, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Print each line as JSON. The last, with no bucket, is the total
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let tenant = args.cluster.connect()?.usage().await?;
    if !args.json {
        row(
            ["SPACE", "QUOTA", "OBJECTS", "QUOTA", "OLD", "UNFINISHED", "BUCKET"].map(String::from)
        )?;
    }
    let buckets = tenant.buckets.iter().map(|it| (Some(&it.name), it.usage, it.quota));
    for (bucket, usage, quota) in buckets.chain([(None, tenant.usage, tenant.quota)]) {
        let Usage { old_versions, old_bytes, uploads, upload_bytes, .. } = usage;
        let (Quota { space_bytes, objects }, size) = (quota, |it| HumanBytes(it).to_string());
        if args.json {
            output::line(json!({
                "bucket": bucket, "bytes": usage.space_bytes(), "objects": usage.count(),
                "quota_bytes": space_bytes, "quota_objects": objects,
                "old_versions": old_versions, "old_bytes": old_bytes,
                "unfinished_uploads": uploads, "unfinished_bytes": upload_bytes,
                "counting": tenant.counting,
            }))?;
        } else {
            row([
                size(usage.space_bytes()),
                space_bytes.map_or("-".into(), size),
                usage.count().to_string(),
                objects.map_or("-".into(), |most| most.to_string()),
                size(old_bytes),
                size(upload_bytes),
                bucket.map_or("in all".into(), |name| format!("kh://{name}")),
            ])?;
        }
    }
    if tenant.counting && !args.json {
        output::line(
            "These are too low: the cluster is still counting what it held before its upgrade.",
        )?;
    }
    Ok(())
}

fn row([space, most, objects, limit, old, unfinished, name]: [String; 7]) -> anyhow::Result<()> {
    output::line(format!(
        "{space:>11} {most:>11} {objects:>11} {limit:>11} {old:>11} {unfinished:>11}  {name}"
    ))?;
    Ok(())
}
