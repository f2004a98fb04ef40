//! `keelhaul token`, and the words by which `admin revoke` names tokens.

use std::path::PathBuf;

use crate::remote::output;
use anyhow::{Context, ensure};
use keelhaul_model::cluster::Revocation;
use keelhaul_model::units::Time;
use keelhaul_node::spelling;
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
    spelling::check("the tenant", &args.tenant).map_err(anyhow::Error::msg)?;
    spelling::check("the subject", &args.subject).map_err(anyhow::Error::msg)?;
    let key = if args.dir.is_dir() { args.dir.join("token.key") } else { args.dir };
    let claims = Claims {
        grants: args.grant,
        admin: args.admin,
        ..Claims::new(&args.tenant, &args.subject, args.lifetime.0)
    };
    output::line(Signer::load(&key)?.sign(&claims)?)?;
    Ok(())
}

/// A bare id does not say when its token expires, so that revocation is kept for good.
pub(super) fn revocation_of(word: String) -> anyhow::Result<Revocation> {
    let word = if word == "-" { std::io::read_to_string(std::io::stdin())? } else { word };
    let word = &spelling::as_it_looks(&word);
    if !word.contains('.') {
        ensure!(!word.is_empty(), "there is no token");
        ensure!(!word.starts_with("eyJ"), "that is only a part of a token");
        let token_id = Claims::parse_id(word).unwrap_or(word.to_owned());
        return Ok(Revocation { token_id, ..Revocation::default() });
    }
    let Claims { id, tenant, .. } = Claims::unverified(word).context("that is not a token")?;
    Ok(Revocation { token_id: id, tenant, token: word.clone(), ..Revocation::default() })
}

/// The same for the subject as it looks, if it has a stray space or the like. A token may have either spelling.
pub(super) fn as_it_looks(entry: &Revocation) -> Option<Revocation> {
    let (tenant, subject) =
        (spelling::as_it_looks(&entry.tenant), spelling::as_it_looks(&entry.subject));
    Some(Revocation { tenant, subject, ..entry.clone() })
        .filter(|it| it.token_id.is_empty() && it != entry)
}

/// Refuses a revocation that no token could match. The cluster keeps no list of them, and would take it.
pub(super) fn checked(entry: Revocation) -> anyhow::Result<Revocation> {
    if entry.token_id.is_empty() {
        ensure!(Claims::unverified(&entry.subject).is_none(), "that is a token, and not a subject");
    } else if entry.token.is_empty() {
        ensure!(
            Claims::parse_id(&entry.token_id).is_some(),
            "that is neither a token nor a token's id, which is 32 hexadecimal digits. For a subject, \
             use --subject. For an S3 access key, give the token that it stands for"
        );
    }
    Ok(entry)
}
