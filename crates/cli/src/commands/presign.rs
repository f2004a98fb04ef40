//! `keelhaul presign`

use std::time::SystemTime;

use anyhow::Context;
use keelhaul_model::units::Time;

use super::s3::Keys;
use crate::remote::{Cluster, Url, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET/NAME
    url: Url,
    /// The S3 front, as its clients reach it
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    #[arg(default_value = "http://127.0.0.1:9000")]
    endpoint: String,
    /// What the URL is good for
    #[arg(long, default_value = "GET", ignore_case = true)]
    #[arg(value_parser = ["GET", "HEAD", "PUT", "DELETE"])]
    method: String,
    /// How long it works; a week at the most
    #[arg(long, value_name = "TIME", default_value = "1h")]
    expires: Time,
    #[command(flatten)]
    keys: Keys,
    /// Which of the keys signs [default: the first]
    #[arg(long, value_name = "KEY")]
    access_key: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) fn run(args: &Args) -> anyhow::Result<()> {
    args.url.expect_object()?;
    let (keys, wanted) = (args.keys.load(&args.cluster)?, args.access_key.as_ref());
    let key = keys.iter().find(|key| wanted.is_none_or(|wanted| *wanted == key.access_key));
    let key = key.context("there is no such access key")?;
    let (method, path) =
        (args.method.to_uppercase(), format!("{}/{}", args.url.bucket, args.url.name));
    let validity = (SystemTime::now(), args.expires.0);
    Ok(output::line(keelhaul_s3::presign(&args.endpoint, key, (&method, &path), validity)?)?)
}
