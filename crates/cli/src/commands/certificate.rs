//! `keelhaul certificate`

use std::path::PathBuf;

use keelhaul_admin::say;
use keelhaul_node::Role;

use keelhaul_admin::deploy;

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder, which holds ca.key
    dir: PathBuf,
    /// gateway, storage, catalog or keeper
    #[arg(long)]
    role: Role,
    /// The node's name
    #[arg(long)]
    name: String,
    /// An address or DNS name to add, for outside tools that verify one; may be repeated
    #[arg(long, value_parser = parse_host)]
    host: Vec<String>,
    /// Where to write node.pem, node.key and ca.pem [default: DIR/nodes/NAME]
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let pem = deploy::authority(&args.dir)?.issue(args.role, &args.name, &args.host)?;
    let out = args.out.unwrap_or_else(|| deploy::node_dir(&args.dir, &args.name));
    pem.save(&out, "node")?;
    say!("{}", out.join("node.pem").display());
    Ok(())
}

fn parse_host(text: &str) -> anyhow::Result<String> {
    keelhaul_model::address::host(text.strip_prefix("*.").unwrap_or(text))?;
    Ok(text.to_owned())
}
