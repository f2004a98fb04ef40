//! `keelhaul notify`: posts a bucket's changes to an HTTP endpoint.

use std::net::SocketAddr;

use anyhow::{Context, ensure};
use keelhaul_model::limits::is_bucket_name;
use keelhaul_model::units::Time;
use keelhaul_node::Monitor;
use keelhaul_node::process::shutdown_on_signal;
use keelhaul_notify::{Endpoint, Metrics, Notifier, Options, forget};

use crate::remote::{Cluster, Patterns, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET, or kh://BUCKET/PREFIX for the names that start with PREFIX. It must keep a feed
    url: Url,
    /// Where to post. An answer of 2xx means that the events are taken care of
    #[arg(long, value_name = "HTTP-URL", required_unless_present = "forget")]
    to: Option<String>,
    /// What its place is kept under, in the cluster. With the same name and kh:// URL it goes on from there
    #[arg(long)]
    name: String,
    #[command(flatten)]
    patterns: Patterns,
    /// If it has no place yet, also announce the objects that are there already
    #[arg(long)]
    existing: bool,
    /// Go on from the place of a notifier with this name and another --to, or other patterns
    #[arg(long)]
    take_over: bool,
    /// A header for each post, such as 'Authorization: Bearer SECRET'. It can be repeated
    #[arg(
        long,
        value_name = "NAME: VALUE",
        env = "KEELHAUL_NOTIFY_HEADER",
        hide_env_values = true
    )]
    header: Vec<String>,
    /// How many posts at a time
    #[arg(short, long, value_name = "N", default_value_t = 32, value_parser = clap::value_parser!(u16).range(1..=4096))]
    jobs: u16,
    /// The most events in one post. S3 sends one, and some receivers read no more
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1000))]
    batch: u16,
    /// Post again if there is no answer for so long
    #[arg(long, value_name = "TIME", default_value = "30s")]
    answer_within: Time,
    /// Where to serve /metrics, /healthz and /readyz
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
    /// Post nothing, and remove this notifier's place
    #[arg(long)]
    pub(crate) forget: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let Args { url, name, patterns, .. } = args;
    ensure!(is_bucket_name(&name), "--name takes up to 63 of a-z, 0-9, '.', '_' and '-'");
    ensure!(!args.answer_within.0.is_zero(), "--answer-within must be more than 0");
    let client = args.cluster.connect()?;
    let Some(to) = args.to.filter(|_| !args.forget) else {
        let had_place = forget(&client, &url.bucket, &url.name, &name).await;
        ensure!(had_place.with_context(|| url.clone())?, "{url} has no notifier called {name}");
        return Ok(());
    };
    let receiver = Endpoint::new(&to, &args.header, args.answer_within.0).context("--to")?;
    let monitor = Monitor::start(("notify", &name), args.metrics, client.budget())?;
    let options = Options {
        bucket: url.bucket.clone(),
        prefix: url.name.clone(),
        audience: format!("{to} {}", patterns.describe()),
        admit: Box::new(move |name| patterns.admit(name)),
        name,
        takes_over: args.take_over,
        announces_existing: args.existing,
        posts: args.jobs.into(),
        batch: args.batch.into(),
    };
    let notifier = Notifier::new(client, receiver, options, monitor.register(Metrics::new));
    notifier.begin().await.with_context(|| url.clone())?;
    let shutdown = shutdown_on_signal()?;
    monitor.set_ready(true);
    tracing::info!(%url, "following the feed");
    notifier.run(shutdown.cancelled()).await.context(url)
}
