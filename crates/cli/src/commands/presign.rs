//! `keelhaul presign`

use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use clap::builder::ArgPredicate;
use keelhaul_admin::note;
use keelhaul_client::{Client, ErrorKind};
use keelhaul_model::units::Time;
use keelhaul_s3::{
    CacheRule, Delivery, presign, presign_part, presign_prefix, presign_version, revocation_of,
};

use super::s3::Keys;
use crate::remote::part::Part;
use crate::remote::{Cluster, Url, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET/NAME, or kh://BUCKET/PREFIX/
    #[arg(required_unless_present = "revoke")]
    url: Option<Url>,
    /// Make a URL that ends in /, to which any relative name may be added
    #[arg(long, conflicts_with_all = ["upload", "part"])]
    prefix: bool,
    /// Have every front refuse a URL that --prefix made with one of the keys
    #[arg(long, value_name = "URL", conflicts_with_all = ["url", "prefix", "upload", "part", "Stream"])]
    revoke: Option<String>,
    /// Make a URL that gives this version or an error, whatever is put meanwhile
    #[arg(long, conflicts_with_all = ["prefix", "revoke", "upload", "part"])]
    version: Option<u64>,
    /// The same for the current version. A URL for GET or HEAD is that unasked, if the object exists
    #[arg(long, conflicts_with_all = ["version", "prefix", "revoke", "upload", "part"])]
    pin: bool,
    /// Make a URL that gives whatever the name holds at each request. A program that seeks, as ffmpeg does, may mix two versions
    #[arg(long, conflicts_with_all = ["version", "pin", "revoke"])]
    latest: bool,
    /// The S3 front, as its clients reach it
    #[arg(long, env = "AWS_ENDPOINT_URL", value_name = "URL")]
    #[arg(default_value = "http://127.0.0.1:9000")]
    endpoint: String,
    /// What the URL is good for. With --prefix, there may be several: PUT,DELETE
    #[arg(default_value_if("upload", ArgPredicate::IsPresent, "PUT"))]
    #[arg(long, default_value = "GET", ignore_case = true, value_delimiter = ',')]
    #[arg(value_parser = ["GET", "HEAD", "PUT", "DELETE"])]
    method: Vec<String>,
    /// How long it works; a week at the most
    #[arg(long, value_name = "TIME", default_value = "1h")]
    expires: Time,
    #[command(flatten)]
    stream: Stream,
    #[command(flatten)]
    part: Part,
    #[command(flatten)]
    keys: Keys,
    /// Which of the keys signs [default: the first]
    #[arg(long, value_name = "KEY")]
    access_key: Option<String>,
    #[command(flatten)]
    cluster: Cluster,
}

// What a URL for a prefix can ask of the front.
#[derive(clap::Args)]
#[group(requires = "prefix", conflicts_with_all = ["upload", "part", "version", "pin"])]
struct Stream {
    /// Make each PUT a live upload, which can be followed. Playlists (.mpd, .m3u8) are put whole
    #[arg(long)]
    live: bool,
    /// Have a GET follow the name's live upload, if it has one
    #[arg(long)]
    follow: bool,
    /// Have a GET wait this long for a name that does not exist yet
    #[arg(long, value_name = "TIME")]
    wait: Option<Time>,
    /// The Cache-Control of the names after the prefix that match, as in '*.mpd=max-age=1'. It can
    /// be repeated, and the first match counts
    #[arg(long, value_name = "PATTERN=VALUE", value_parser = cache_rule)]
    cache_control: Vec<CacheRule>,
    /// The same for names that are not found [default: no-store]
    #[arg(long, value_name = "PATTERN=VALUE", value_parser = cache_rule)]
    cache_control_404: Vec<CacheRule>,
}

impl From<Stream> for Delivery {
    fn from(stream: Stream) -> Self {
        Self {
            wait_ms: stream.wait.map_or(0, |it| it.0.as_millis().try_into().unwrap_or(u64::MAX)),
            cache_found: stream.cache_control,
            cache_missing: stream.cache_control_404,
            live: stream.live,
            follow: stream.follow,
        }
    }
}

fn cache_rule(text: &str) -> anyhow::Result<CacheRule> {
    let (pattern, value) = text.split_once('=').context("expected PATTERN=VALUE")?;
    Ok(CacheRule::new(pattern, value)?)
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    if let Some(url) = &args.revoke {
        return revoke(url, &args).await;
    }
    let url = args.url.context("there is no URL")?;
    let (keys, wanted) = (args.keys.load(&args.cluster)?, args.access_key.as_ref());
    let key = keys.iter().find(|key| wanted.is_none_or(|wanted| *wanted == key.access_key));
    let key = key.context("there is no such access key")?;
    let methods: Vec<_> = args.method.iter().map(|it| it.to_uppercase()).collect();
    let mut path = format!("{}/{}", url.bucket, url.name);
    let validity = (SystemTime::now(), args.expires.0);
    Ok(output::line(if args.prefix {
        path.extend((!path.ends_with('/')).then_some('/'));
        // The URL names its tenant, so that it works only where its revocation would be seen.
        let mut key = key.clone();
        if key.token.is_none() {
            key.token = Some(args.cluster.config()?.token);
        }
        presign_prefix(&args.endpoint, &key, (&methods, &path), validity, args.stream.into())?
    } else if let Some(part) = args.part.get() {
        url.expect_object()?;
        ensure!(methods == ["PUT"], "a URL for a part is only for PUT");
        presign_part(&args.endpoint, key, &path, part, validity)?
    } else {
        url.expect_object()?;
        let [method] = &methods[..] else { bail!("only a URL for a prefix has several methods") };
        let unpinned = presign(&args.endpoint, key, (method, &path), validity)?;
        let is_read = ["GET", "HEAD"].contains(&method.as_str());
        let version = match args.pin || is_read && !args.latest && args.version.is_none() {
            true => current_version(key.token.as_deref(), &args.cluster, &url, args.pin).await?,
            false => args.version,
        };
        match version {
            Some(it) => presign_version(&args.endpoint, key, (method, &path), it, validity)?,
            None => unpinned,
        }
    })?)
}

/// There is none if the object has yet to be put, or the token cannot read it yet, unless it `must_exist`.
async fn current_version(
    token: Option<&str>,
    cluster: &Cluster,
    url: &Url,
    must_exist: bool,
) -> anyhow::Result<Option<u64>> {
    use ErrorKind::{BucketNotFound, Forbidden, NotFound, Unauthenticated};
    let hint = "cannot find the version to pin; --latest makes a URL without asking the cluster";
    match client_with(token, cluster).context(hint)?.head(&url.bucket, &url.name, None).await {
        Ok(object) => Ok(Some(object.id())),
        Err(error) if must_exist => Err(error.into()),
        Err(error)
            if matches!(error.kind(), BucketNotFound | Forbidden | NotFound | Unauthenticated) =>
        {
            note!("keelhaul: the URL is not pinned to one version: {error}");
            Ok(None)
        }
        Err(error) => Err(error).context(hint),
    }
}

/// A front looks for a revocation in the bucket of the tenant whose token the URL's key has.
async fn revoke(url: &str, args: &Args) -> anyhow::Result<()> {
    let (keys, config) = (args.keys.load(&args.cluster)?, args.cluster.config()?);
    let (token, bucket, revoked) = revocation_of(url, &keys, &config.token)?;
    Ok(client_with(Some(token), &args.cluster)?.revoke_url(&bucket, revoked).await?)
}

/// A key's `token` may be another tenant's than the config's.
fn client_with(token: Option<&str>, cluster: &Cluster) -> anyhow::Result<Client> {
    let mut config = cluster.config()?;
    let Some(token) = token.filter(|it| *it != config.token) else { return cluster.connect() };
    (config.token, config.token_file) = (token.to_owned(), None);
    Ok(Client::new(config)?)
}
