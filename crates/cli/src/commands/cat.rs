//! `keelhaul cat`: writes an object to standard output.

use std::io::Write;

use anyhow::{Context, bail, ensure};
use futures::TryStreamExt;
use indicatif::ProgressBar;
use keelhaul_client::{Follow, FollowOptions, GetOptions, Range};
use keelhaul_model::units::Time;
use tokio::task::block_in_place;

use super::cp::local;
use crate::remote::output::Blocking;
use crate::remote::{Cluster, Url};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// kh://BUCKET/NAME
    url: Url,
    /// Only these bytes: START-END (END is inclusive), START- (to the end) or -N (the last N)
    #[arg(long, value_parser = parse_range, allow_hyphen_values = true)]
    range: Option<Range>,
    /// Read this version: one that is kept, or that has only just been replaced or deleted
    #[arg(long, value_name = "V")]
    version: Option<u64>,
    /// If there is no such object yet, wait this long for it
    #[arg(long, value_name = "TIME", conflicts_with = "version")]
    wait: Option<Time>,
    /// If the name has a live upload, read that as it is written. It succeeds only once the upload is
    /// saved
    #[arg(short, long, conflicts_with = "version")]
    follow: bool,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let Args { url, range, version, wait, follow, cluster } = args;
    url.expect_object()?;
    let wait = wait.map(|time| time.0).unwrap_or_default();
    if follow {
        let offset = match range {
            None => 0,
            Some(Range::From(start)) => start,
            Some(_) => bail!("a follow goes on to the end, so its range must be like START-"),
        };
        let (client, options) = (cluster.connect()?, FollowOptions { offset, wait });
        let cat = async { pass_on(client.follow(&url.bucket, &url.name, options).await?).await };
        return cat.await.context(url);
    }
    let options = GetOptions { range, version, wait, ..GetOptions::default() };
    let cat = async {
        let download = cluster.connect()?.get(&url.bucket, &url.name, options).await?;
        local::drain(download, &local::stdout()?, &ProgressBar::hidden()).await
    };
    cat.await.context(url)
}

async fn pass_on(follow: Follow) -> anyhow::Result<()> {
    let (mut pieces, mut output) = (follow.into_stream(), Blocking(local::stdout()?));
    while let Some(piece) = pieces.try_next().await? {
        block_in_place(|| output.write_all(&piece))?;
    }
    Ok(())
}

fn parse_range(text: &str) -> anyhow::Result<Range> {
    let count =
        |it: &str| it.parse().with_context(|| format!("{it:?} is not a plain number of bytes"));
    Ok(match text.split_once('-') {
        None | Some(("", "")) => bail!("expected START-END, START- or -N"),
        Some(("", length)) => Range::Suffix(count(length)?),
        Some((start, "")) => Range::From(count(start)?),
        Some((start, last)) => {
            let (start, last): (u64, u64) = (count(start)?, count(last)?);
            ensure!(start <= last, "END is before START");
            Range::Bounded(start..last.saturating_add(1))
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_written_as_in_http() {
        assert_eq!(parse_range("5-5").unwrap(), Range::Bounded(5..6));
        assert_eq!(parse_range("5-").unwrap(), Range::From(5));
        assert_eq!(parse_range("-5").unwrap(), Range::Suffix(5));
        for bad in ["6-5", "5", "-", "a-b", "1-2-3"] {
            assert!(parse_range(bad).is_err(), "{bad}");
        }
    }
}
