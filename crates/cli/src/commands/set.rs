//! `keelhaul set`: changes an object's metadata, and moves none of its bytes.

use anyhow::{Context, bail};
use clap::ArgGroup;
use keelhaul_client::{Condition, Key, SetOptions};

use super::cp::metadata::parse_attribute;
use crate::remote::{Cluster, Url, output};

#[derive(clap::Args)]
#[command(group(ArgGroup::new("change").required(true).multiple(true)))]
pub(crate) struct Args {
    /// kh://BUCKET/NAME
    url: Url,
    /// Its new content type
    #[arg(long, value_name = "TYPE", group = "change")]
    content_type: Option<String>,
    /// An attribute to add or to replace. It can be repeated
    #[arg(long = "attribute", value_name = "KEY=VALUE", value_parser = parse_attribute)]
    #[arg(group = "change")]
    attributes: Vec<(String, String)>,
    /// An attribute to remove. It can be repeated
    #[arg(long = "remove-attribute", value_name = "KEY", group = "change")]
    remove_attributes: Vec<String>,
    /// Keep none of its content type, attributes, tags and headers
    #[arg(long, group = "change")]
    replace_metadata: bool,
    /// Only if the object has this version
    #[arg(long, value_name = "V")]
    if_version: Option<u64>,
    /// Take effect at most once, however often the command is run with this key
    #[arg(long, value_name = "K")]
    idempotency_key: Option<String>,
    /// Print the new version as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let url = args.url;
    url.expect_object()?;
    let mut keys = args.attributes.iter().map(|(key, _)| key);
    if let Some(key) = keys.find(|key| args.remove_attributes.contains(key)) {
        bail!("the attribute {key:?} cannot be both set and removed");
    }
    let options = SetOptions {
        key: args.idempotency_key.map(Key::new),
        condition: args.if_version.map(Condition::Version),
        clear: args.replace_metadata,
        content_type: args.content_type,
        attributes: args.attributes.into_iter().collect(),
        remove_attributes: args.remove_attributes,
        ..SetOptions::default()
    };
    let object = args.cluster.connect()?.set(&url.bucket, &url.name, options).await;
    let object = object.with_context(|| url.clone())?;
    if args.json {
        output::line(output::json(&url.name, &object))?;
    }
    Ok(())
}
