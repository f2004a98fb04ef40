//! `keelhaul undo`: puts objects back as they were.

use std::pin::pin;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, anyhow, bail, ensure};
use clap::ArgGroup;
use futures::StreamExt;
use indicatif::{ProgressBar, ProgressStyle};
use keelhaul_client::{
    Client, ErrorKind, KeepOld, UndoOptions, UndoOutcome, UndoTo, Undone, VersionOptions,
};
use keelhaul_model::units::Time;
use serde_json::json;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::remote::{Cluster, Url, output};

#[derive(clap::Args)]
#[command(group(ArgGroup::new("to").required(true)))]
pub(crate) struct Args {
    /// kh://BUCKET/NAME
    url: Url,
    /// Also put back everything under NAME/. No newer name is deleted
    #[arg(short, long)]
    recursive: bool,
    /// Put back this version, of those that `ls --versions` shows
    #[arg(long, value_name = "V", group = "to", conflicts_with = "recursive")]
    version: Option<u64>,
    /// Put back what was there so long ago (10m), or at a time (2030-01-31T09:00:00Z)
    #[arg(long, value_name = "TIME", group = "to", value_parser = parse_since)]
    since: Option<UndoTo>,
    /// Print what would be put back, and change nothing
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Print a line of JSON for each name
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Cluster,
}

/// How many names have had each outcome.
#[derive(Default, PartialEq)]
struct Tally {
    restored: u64,
    unchanged: u64,
    /// Written, or no longer kept, by the time of their turn.
    skipped: u64,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let began = Instant::now();
    let (url, client) = (&args.url, args.cluster.connect()?);
    ensure!(args.recursive || !url.name.is_empty(), "{url} is a bucket: use -r");
    let to = args.version.map(UndoTo::Version).or(args.since).context("--since is missing")?;
    let to = prepare(&client, url, to).await.with_context(|| url.clone())?;
    let moment = describe(to);
    if !args.json {
        // First, so that an undo that is interrupted can be repeated exactly.
        output::line(format!("going back to {moment}"))?;
    }
    let bar = ProgressBar::new_spinner().with_message("the list of versions");
    bar.enable_steady_tick(Duration::from_millis(100));
    bar.set_style(ProgressStyle::with_template("{spinner} {human_pos} names, at {msg}")?);
    let tally = undo(&client, &args, (to, began), &bar).await;
    bar.finish_and_clear();

    let tally = tally.with_context(|| url.clone())?;
    let failure = |kind, reason| Err(keelhaul_model::Error::new(kind, reason)).context(url.clone());
    if tally == Tally::default() {
        let hint = if args.recursive { "" } else { ", and -r takes a folder" };
        let reason =
            format!("nothing is kept from {moment}; `ls --versions` shows the times{hint}");
        return failure(ErrorKind::NotFound, reason);
    }
    let Tally { restored, unchanged, skipped } = tally;
    if skipped > 0 && !args.recursive {
        return failure(ErrorKind::ConditionFailed, "it has changed meanwhile".into());
    }
    if !args.json {
        let verb = if args.dry_run { "to restore" } else { "restored" };
        output::line(format!("{restored} {verb}, {unchanged} unchanged, {skipped} skipped"))?;
    }
    Ok(())
}

/// Checks that the bucket keeps versions, and fixes the moment by the cluster's clock.
async fn prepare(client: &Client, url: &Url, to: UndoTo) -> anyhow::Result<UndoTo> {
    let settings = client.bucket_settings(&url.bucket).await?;
    let Some(versioning) = settings.versioning.or(settings.pending_versioning) else {
        bail!("the bucket keeps no old versions: see `keelhaul bucket set --keep-old`");
    };
    let now_ms = async || {
        let any = VersionOptions { prefix: url.folder().name, limit: 1, ..Default::default() };
        client.list_versions_page(&url.bucket, &any).await.map(|page| page.time_ms)
    };
    let (then_ms, ago_ms) = match to {
        UndoTo::Version(_) => return Ok(to),
        UndoTo::Time(ms) => {
            (ms, now_ms().await?.checked_sub(ms).context("that time is in the future")?)
        }
        UndoTo::Ago(ago) => {
            let ago_ms = ago.as_millis() as u64;
            (now_ms().await?.saturating_sub(ago_ms), ago_ms)
        }
    };
    if ago_ms > versioning.keep_ms {
        let kept = KeepOld::For(Duration::from_millis(versioning.keep_ms));
        output::complain(format_args!(
            "versions are kept for {kept}, so some from that time may be gone"
        ));
    }
    Ok(UndoTo::Time(then_ms))
}

async fn undo(
    client: &Client,
    args: &Args,
    (to, began): (UndoTo, Instant),
    bar: &ProgressBar,
) -> anyhow::Result<Tally> {
    let (url, dry_run) = (&args.url, args.dry_run);
    let undo = |name, recursive| {
        client.undo_as_of(began, &url.bucket, UndoOptions { name, recursive, to, dry_run })
    };
    // Lines are printed together, since the bar is drawn again after each print.
    let mut batches = pin!(url.covered(client, args.recursive, undo).ready_chunks(1000));
    let (mut tally, mut spared) = (Tally::default(), Ok(()));
    while let Some(steps) = batches.next().await {
        let (steps, errors): (Vec<_>, Vec<_>) = steps.into_iter().partition(Result::is_ok);
        let steps: Vec<Undone> = steps.into_iter().flatten().collect();
        let lines: Vec<_> = steps.iter().filter_map(|step| tally.add(step, args)).collect();
        if !lines.is_empty() {
            tokio::task::block_in_place(|| bar.suspend(|| output::line(lines.join("\n"))))?;
        }
        bar.inc(steps.len() as u64);
        if let Some(last) = steps.last() {
            bar.set_message(output::printable(&last.name).to_string());
        }
        for error in errors.into_iter().filter_map(Result::err) {
            // That is the verdict on the name itself, or on its folder, and the other must still be done.
            if error.kind() != ErrorKind::ConditionFailed {
                return Err(error.into());
            }
            spared = spared.and(Err(error));
        }
    }
    Ok(spared.map(|()| tally)?)
}

impl Tally {
    /// Returns the line to print, if there is one.
    fn add(&mut self, step: &Undone, args: &Args) -> Option<String> {
        let Undone { name, version, size, outcome } = step;
        let (count, word, new) = match *outcome {
            UndoOutcome::Restored(new) => (&mut self.restored, "restored", Some(new)),
            UndoOutcome::WouldRestore => (&mut self.restored, "would-restore", None),
            UndoOutcome::Unchanged => (&mut self.unchanged, "unchanged", None),
            UndoOutcome::Changed => (&mut self.skipped, "written-meanwhile", None),
            UndoOutcome::Gone => (&mut self.skipped, "gone-meanwhile", None),
        };
        *count += 1;
        if args.json {
            let line = json!({
                "name": name, "outcome": word, "version": version, "size": size, "new_version": new,
            });
            return Some(line.to_string());
        }
        let is_news = !matches!(outcome, UndoOutcome::Unchanged);
        is_news.then(|| format!("{word} {} (version {version})", args.url.with_name(name.clone())))
    }
}

fn describe(to: UndoTo) -> String {
    match to {
        UndoTo::Version(version) => format!("version {version}"),
        UndoTo::Ago(ago) => format!("{} ago", Time(ago)),
        UndoTo::Time(ms) => {
            humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(ms)).to_string()
        }
    }
}

pub(super) fn parse_since(text: &str) -> anyhow::Result<UndoTo> {
    let text = text.trim();
    if !text.trim_start_matches('-').contains(['-', ':', '/']) {
        return Ok(UndoTo::Ago(text.trim_end_matches(" ago").parse::<Time>()?.0));
    }
    let time = OffsetDateTime::parse(text, &Rfc3339).map_err(|_| {
        anyhow!("a date needs its time and its zone: 2030-01-31T09:00:00Z, or with +01:00 for Z")
    })?;
    let ms = (time.unix_timestamp_nanos() / 1_000_000).try_into();
    Ok(UndoTo::Time(ms.ok().context("it is before 1970")?))
}
