//! `keelhaul token`

use std::path::PathBuf;

use keelhaul_model::units::Time;
use keelhaul_node::token::{Claims, Grant, Signer};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder, or the signing key itself
    dir: PathBuf,
    /// Whose buckets the token reaches
    #[arg(long, default_value = "default")]
    tenant: String,
    /// Who it is for
    #[arg(long, default_value = "client")]
    subject: String,
    /// A right, such as `read,list:media/thumbs/` or `all:*`; may be repeated. The verbs are read,
    /// write, delete, list and manage (create and delete the bucket)
    #[arg(long, value_name = "VERB,...:BUCKET[/PREFIX]", required_unless_present = "admin")]
    grant: Vec<Grant>,
    /// Allow admin calls
    #[arg(long)]
    admin: bool,
    /// How long it works
    #[arg(long, value_name = "TIME", default_value = "30d")]
    lifetime: Time,
}

pub(crate) fn run(args: Args) -> anyhow::Result<()> {
    let key = if args.dir.is_dir() { args.dir.join("token.key") } else { args.dir };
    let claims = Claims {
        grants: args.grant,
        admin: args.admin,
        ..Claims::new(&args.tenant, &args.subject, args.lifetime.0)
    };
    println!("{}", Signer::load(&key)?.sign(&claims)?);
    Ok(())
}
