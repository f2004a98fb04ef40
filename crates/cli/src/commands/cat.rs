//! `keelhaul cat`: writes an object to standard output.

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use keelhaul_client::{GetOptions, Range};
use keelhaul_model::units::Time;

use super::cp::local;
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
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let Args { url, range, version, wait, cluster } = args;
    url.expect_object()?;
    let wait = wait.map(|time| time.0).unwrap_or_default();
    let options = GetOptions { range, version, wait, ..GetOptions::default() };
    let cat = async {
        let download = cluster.connect()?.get(&url.bucket, &url.name, options).await?;
        local::drain(download, &local::stdout()?, &ProgressBar::hidden()).await
    };
    cat.await.context(url)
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
