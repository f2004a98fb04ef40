//! `keelhaul admin`: commands for operators. They take an admin token.

use anyhow::Context;
use serde_json::{Map, Value};

use crate::remote::{Cluster, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show whether every node is up and every chunk has all its copies
    Status {
        /// Print one line of JSON
        #[arg(long)]
        json: bool,
    },
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let Command::Status { json } = args.command;
    let status = args.cluster.connect()?.admin_status().await?;
    let status: Map<_, _> = serde_json::from_str(&status).context("the status is not JSON")?;
    if json {
        return Ok(output::line(Value::Object(status))?);
    }

    // The keeper decides what there is to tell, so this shows whatever it sends.
    let (lists, facts): (Vec<_>, Vec<_>) = status.iter().partition(|(_, value)| value.is_array());
    for (name, value) in facts {
        output::line(format!("{:<26} {}", name.replace('_', " "), plain(value)))?;
    }
    for (name, items) in lists {
        let items = items.as_array().map_or(&[][..], Vec::as_slice);
        if !items.is_empty() {
            output::line(format!("\n{}", name.replace('_', " ")))?;
        }
        items.iter().try_for_each(|item| output::line(format!("  {}", plain(item))))?;
    }
    Ok(())
}

/// A value on one line, without JSON's punctuation.
fn plain(value: &Value) -> String {
    match value {
        Value::String(text) => text.clone(),
        Value::Object(fields) => {
            let field = |(name, value)| format!("{name}={}", plain(value));
            fields.iter().map(field).collect::<Vec<_>>().join(" ")
        }
        other => other.to_string(),
    }
}
