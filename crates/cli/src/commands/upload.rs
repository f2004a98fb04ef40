//! `keelhaul upload`: one object whose parts are written separately, perhaps by many machines.

use anyhow::Context;
use keelhaul_client::{Condition, Metadata, Multipart, MultipartId, MultipartOptions};
use serde_json::json;

use super::cp::metadata::{merged, parse_attribute};
use crate::remote::output::{self, printable};
use crate::remote::{Cluster, Url, part};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Begin an upload, and print its id for `cp SOURCE URL --upload ID --part N`
    Begin {
        /// kh://BUCKET/NAME
        url: Url,
        /// The content type to store with the object [default: by the extension of its name]
        #[arg(long, value_name = "TYPE")]
        content_type: Option<String>,
        /// An attribute to store with the object. It can be repeated
        #[arg(long = "attribute", value_name = "KEY=VALUE", value_parser = parse_attribute)]
        attributes: Vec<(String, String)>,
    },
    /// Make the object of its parts, with no copy. It is safe to repeat
    Finish {
        #[command(flatten)]
        upload: Upload,
        /// How many parts there are. Unless exactly those from 1 to N are saved, nothing is done
        #[arg(long, value_name = "N", value_parser = part::number_parser())]
        parts: u32,
        /// Only if the object does not exist
        #[arg(long, conflicts_with = "if_version")]
        if_absent: bool,
        /// Only if the object has this version
        #[arg(long, value_name = "V")]
        if_version: Option<u64>,
        /// Print the object as JSON
        #[arg(long)]
        json: bool,
    },
    /// End an upload with no object, and free its parts
    Abort(Upload),
    /// List the uploads that have not ended, or the parts of one
    #[command(visible_alias = "list")]
    Ls {
        /// kh://BUCKET/PREFIX, or with --upload, kh://BUCKET/NAME
        url: Url,
        /// List the parts of this upload
        #[arg(long, value_name = "ID", value_parser = part::parse_id)]
        upload: Option<MultipartId>,
        /// Print each line as JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
struct Upload {
    /// kh://BUCKET/NAME
    url: Url,
    /// What `upload begin` printed
    #[arg(long = "upload", value_name = "ID", value_parser = part::parse_id)]
    id: MultipartId,
}

impl Upload {
    fn open(&self, cluster: &Cluster) -> anyhow::Result<Multipart> {
        self.url.expect_object()?;
        Ok(cluster.connect()?.multipart(&self.url.bucket, &self.url.name, self.id))
    }
}

pub(crate) async fn run(Args { command, cluster }: Args) -> anyhow::Result<()> {
    match command {
        Command::Begin { url, content_type, attributes } => {
            anyhow::ensure!(!url.is_folder(), "{url} names a folder, not an object");
            let given = Metadata {
                content_type: content_type.unwrap_or_default(),
                attributes: attributes.into_iter().collect(),
            };
            let metadata = merged(None, &given, &url);
            let options = MultipartOptions { metadata, ..MultipartOptions::default() };
            let begun = cluster.connect()?.create_multipart(&url.bucket, &url.name, options).await;
            Ok(output::line(begun.context(url)?.id())?)
        }
        Command::Finish { upload, parts, if_absent, if_version, json } => {
            let absent = if_absent.then_some(Condition::Absent);
            let condition = if_version.map(Condition::Version).or(absent);
            let written = upload.open(&cluster)?.finish(parts, condition).await;
            let object = output::written(written.with_context(|| upload.url.clone())?);
            if json {
                output::line(output::json(&upload.url.name, &object))?;
            }
            Ok(())
        }
        Command::Abort(upload) => upload.open(&cluster)?.abort(None).await.context(upload.url),
        Command::Ls { url, upload: None, json } => list_uploads(&cluster, &url, json).await,
        Command::Ls { url, upload: Some(id), json } => {
            list_parts(&cluster, Upload { url, id }, json).await
        }
    }
}

async fn list_uploads(cluster: &Cluster, url: &Url, json: bool) -> anyhow::Result<()> {
    let (client, mut after) = (cluster.connect()?, (String::new(), None));
    loop {
        let page = client.list_multiparts(&url.bucket, &url.name, (&after.0, after.1)).await;
        let page = page.with_context(|| url.clone())?;
        for upload in page.uploads {
            let id = MultipartId::from_bytes(&upload.id).context("an upload has no id")?;
            let (name, begun) = (upload.name, output::time(upload.created_ms));
            if json {
                output::line(json!({ "name": name, "upload": id.to_string(), "begun": begun }))?;
            } else {
                output::line(format!("{begun} {id} {}", printable(&name)))?;
            }
        }
        let Some(next) = page.next else { return Ok(()) };
        after = (next.name, MultipartId::from_bytes(&next.id));
    }
}

async fn list_parts(cluster: &Cluster, upload: Upload, json: bool) -> anyhow::Result<()> {
    for part in upload.open(cluster)?.parts().await.context(upload.url)? {
        let (number, size) = (part.number, part.size);
        let (checksum, modified) =
            (output::checksum(part.checksum), output::time(part.modified_ms));
        if json {
            output::line(
                json!({ "part": number, "size": size, "checksum": checksum, "modified": modified }),
            )?;
        } else {
            output::line(format!("{modified} {size:>13} {number}"))?;
        }
    }
    Ok(())
}
