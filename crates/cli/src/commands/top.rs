//! `keelhaul top`

use std::io::{self, IsTerminal};
use std::time::Duration;

use keelhaul_model::units::Time;

use crate::remote::{Cluster, output};
use keelhaul_admin::watch::screen::{self, Section};
use keelhaul_admin::watch::{Watcher, terminal};

/// How many lines `--once` prints at most.
const ONCE_LINES: usize = 100;
const REPORT_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// Print one screen and exit, as when the output is no terminal
    #[arg(long)]
    once: bool,
    /// Print one line of JSON and exit
    #[arg(long)]
    json: bool,
    /// List only the connections and streams whose client, address, object or request id has this
    #[arg(long = "match", value_name = "TEXT")]
    text: Option<String>,
    /// The pause between two looks
    #[arg(long, value_name = "TIME", default_value = "2s")]
    interval: Time,
    #[command(flatten)]
    cluster: Cluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let mut watcher = Watcher::start(args.cluster.config()?).await?;
    let text = args.text.unwrap_or_default();
    if !args.once && !args.json && io::stdout().is_terminal() {
        return terminal::run(watcher, &text, args.interval.0).await;
    }
    watcher.await_report(REPORT_TIMEOUT).await;
    let overview = watcher.look(&text).await?;
    if args.json {
        return Ok(output::line(serde_json::to_string(&overview)?)?);
    }
    let sections = [
        &Section::OVERVIEW[..],
        &[Section::Holdings, Section::Work, Section::Shards, Section::Nodes],
    ]
    .concat();
    let lines = screen::draw(&overview, &sections, ONCE_LINES);
    Ok(lines.iter().try_for_each(|(_, line)| output::line(line.trim_end()))?)
}
