//! The `keelhaul admin` commands that change the cluster's policy.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use clap::builder::NonEmptyStringValueParser;
use keelhaul_admin::{change, note};
use keelhaul_client::{Client, ErrorKind, Quota};
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::cluster::{
    ExpiryRule, ExpiryTarget, Maintenance, Policy, PrepareResumption, QuotaRule, Revocation,
    TenantLimits,
};
use keelhaul_model::units::{Lifetime, Size, Time};
use keelhaul_node::token::Claims;

use super::token;
use crate::remote::{Url, output};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Show the revocations, the tenants' limits and quotas, the expiry rules and announced maintenance
    Policy,
    /// Refuse a token, or all of a subject's, and end the connections that use them
    Revoke {
        /// The token itself, its id, or - to read it from standard input
        #[arg(required_unless_present = "subject", conflicts_with = "subject")]
        token: Option<String>,
        /// Refuse every token of this subject, later ones too
        #[arg(long)]
        subject: Option<String>,
        /// The subject's tenant [default: that of the config's token]
        #[arg(long, conflicts_with = "token")]
        tenant: Option<String>,
        /// Accept them again
        #[arg(long)]
        undo: bool,
    },
    /// Say that a gateway which was removed or moved has stopped at its old address, so that
    /// revocations no longer wait for it
    ForgetGateway { name: String },
    /// Announce that storage nodes will be down, so that their data is not rebuilt elsewhere meanwhile.
    /// What has no copy or piece to spare is rebuilt all the same
    Maintenance {
        /// Storage nodes, or whole failure domains
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// From now, such as 30m. The most is 24h
        #[arg(long = "for", value_name = "TIME", required_unless_present = "end")]
        time: Option<Time>,
        /// End it now
        #[arg(long, conflicts_with = "time")]
        end: bool,
    },
    /// Set the most that a tenant may have of each gateway. A limit that is left out is lifted
    Limit {
        tenant: String,
        #[arg(long, value_name = "N")]
        connections: Option<u64>,
        /// Beyond the one that each connection can always have, and its four for small operations
        #[arg(long, value_name = "N")]
        streams: Option<u64>,
        #[arg(long, value_name = "SIZE")]
        memory: Option<Size>,
    },
    /// Set the most that a tenant, or one of its buckets, may store. A limit that is left out is lifted
    Quota {
        tenant: String,
        /// Set that of this bucket, which holds beside the tenant's
        #[arg(long, value_parser = NonEmptyStringValueParser::new())]
        bucket: Option<String>,
        /// Such as 50TB. It counts objects, kept versions and unfinished uploads, each once
        #[arg(long, value_name = "SIZE")]
        space: Option<Size>,
        /// It counts kept versions and open multipart uploads too
        #[arg(long, value_name = "N")]
        objects: Option<u64>,
    },
    /// Have objects whose names begin with a prefix deleted some time after they were written
    Expire {
        /// kh://BUCKET/PREFIX
        url: Url,
        /// Such as 12h or 7d
        #[arg(long, value_name = "TIME", required_unless_present = "never")]
        after: Option<Lifetime>,
        /// Remove the rule
        #[arg(long, conflicts_with = "after")]
        never: bool,
        /// Whose bucket it is [default: that of the config's token, as for `ls`]
        #[arg(long)]
        tenant: Option<String>,
    },
    /// Let several pieces of a chunk share a failure domain, as new clusters do, so that three to six domains
    /// can be erasure-coded. It first says the gain and the price, and cannot be undone
    ShareDomains {
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// After a restore or a recovery: let the keeper delete, for good, every chunk that the catalog does
    /// not know of
    ResumeCollection,
}

pub(crate) async fn run(client: &Client, own_token: &str, command: Command) -> anyhow::Result<()> {
    let own_tenant = || Claims::unverified(own_token).map(|it| it.tenant).unwrap_or_default();
    let change = match command {
        Command::Policy => return show(&client.admin_policy(None).await?),
        Command::Revoke { token, subject, tenant, undo } => {
            let (subject, tenant) =
                (subject.unwrap_or_default(), tenant.unwrap_or_else(own_tenant));
            let by_subject = Revocation { tenant, subject, ..Revocation::default() };
            let entry = token.map_or(Ok(by_subject), token::revocation_of)?;
            let entry = if undo { entry } else { token::checked(entry)? };
            let change = if undo { Change::Reinstate } else { Change::Revoke };
            if let Some(twin) = token::as_it_looks(&entry) {
                client.admin_policy(Some(change(twin))).await?;
            }
            change(entry)
        }
        Command::ShareDomains { yes } => return change::share_domains(client, yes).await,
        Command::ForgetGateway { name } => Change::ForgetGateway(name),
        Command::Maintenance { names, time, end } => {
            let for_ms = time.map_or(0, |time| time.0.as_millis().try_into().unwrap_or(u64::MAX));
            ensure!(end || for_ms > 0, "--for must be at least 1ms");
            Change::Maintain(Maintenance { nodes: names, for_ms, until_ms: 0 })
        }
        Command::Limit { tenant, connections, streams, memory } => {
            let memory_bytes = memory.map(|size| size.0);
            Change::Limit(TenantLimits { tenant, connections, streams, memory_bytes })
        }
        Command::Quota { tenant, bucket, space, objects } => {
            let quota = Some(Quota { space_bytes: space.map(|size| size.0), objects });
            Change::Quota(QuotaRule { tenant, bucket: bucket.unwrap_or_default(), quota })
        }
        Command::Expire { url: Url { bucket, name: prefix }, after, tenant, never } => {
            let after_ms =
                after.map_or(0, |time| time.0.as_millis().try_into().unwrap_or(u64::MAX));
            ensure!(never || after_ms > 0, "--after must be at least 1ms");
            let tenant = tenant.unwrap_or_else(own_tenant);
            let rule = ExpiryRule { tenant, bucket, prefix, after_ms, ..Default::default() };
            if never {
                check_removal(&rule, client.admin_policy(None).await?)?;
            }
            Change::Expire(rule)
        }
        Command::ResumeCollection => {
            let seen = prepare_resumption(client).await?.resumption;
            Change::ResumeCollection(
                seen.context("the gateway does not say which restore is held")?,
            )
        }
    };
    client.admin_policy(Some(change)).await?;
    Ok(())
}

/// Fails unless an operator has set a rule for exactly that prefix. It names the bucket's other rules,
/// since they go on deleting.
fn check_removal(
    rule: &ExpiryRule,
    Policy { expiry_rules: mut others, .. }: Policy,
) -> anyhow::Result<()> {
    others.retain(|it| {
        (&it.tenant, &it.bucket, it.target) == (&rule.tenant, &rule.bucket, rule.target)
            && !it.disabled
    });
    let removed = others.extract_if(.., |it| it.prefix == rule.prefix && it.id.is_empty()).count();
    let overlaps = |it: &&ExpiryRule| {
        it.prefix.starts_with(&rule.prefix) || rule.prefix.starts_with(&it.prefix)
    };
    for other in others.iter().filter(|it| removed == 0 || overlaps(it)) {
        let whose = if other.id.is_empty() { "" } else { ", by a lifecycle rule of its owner's" };
        note!("keelhaul: it still expires {}{whose}", describe(other));
    }
    ensure!(
        removed > 0,
        "`admin expire` has set no rule for exactly that prefix, so nothing has changed"
    );
    Ok(())
}

fn describe(rule: &ExpiryRule) -> String {
    let what = match rule.target() {
        ExpiryTarget::Objects => "",
        ExpiryTarget::OldVersions => "old versions in ",
        ExpiryTarget::Uploads => "unfinished uploads in ",
        ExpiryTarget::Markers => "lone delete markers in ",
    };
    let url = Url { bucket: rule.bucket.clone(), name: rule.prefix.clone() };
    let after = Lifetime(Duration::from_millis(rule.after_ms));
    format!("{what}{url} of {} after {after}", rule.tenant)
}

/// It is refused until the keeper has audited a restored catalog, which a small one has just after
/// `recover` returns. The wait is shorter than any recovery, so it cannot reach a later one.
async fn prepare_resumption(client: &Client) -> keelhaul_client::Result<Policy> {
    let deadline = Instant::now() + Duration::from_secs(10);
    loop {
        let answer =
            client.admin_policy(Some(Change::PrepareResumption(PrepareResumption {}))).await;
        if !answer.as_ref().is_err_and(|error| error.cause_kind() == ErrorKind::Invalid) {
            return answer;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
        if Instant::now() >= deadline {
            return answer;
        }
    }
}

fn show(policy: &Policy) -> anyhow::Result<()> {
    for Revocation { token_id, tenant, subject, expires, .. } in &policy.revocations {
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let left = expires.map(|at| Duration::from_secs(at.saturating_sub(now)));
        let left =
            left.map(|left| format!(", which expires in {}", humantime::format_duration(left)));
        output::line(match token_id.is_empty() {
            true => format!("revoked  every token of {tenant}/{subject}"),
            false => format!("revoked  token {token_id}{}", left.unwrap_or_default()),
        })?;
    }
    for TenantLimits { tenant, connections, streams, memory_bytes } in &policy.tenant_limits {
        let limits = [
            connections.map(|count| format!("{count} connections")),
            streams.map(|count| format!("{count} streams")),
            memory_bytes.map(|bytes| Size(bytes).to_string()),
        ];
        let limits: Vec<_> = limits.into_iter().flatten().collect();
        output::line(format!("limited  {tenant} to {}", limits.join(", ")))?;
    }
    for rule in &policy.quotas {
        output::line(format!(
            "quota    of {} for {}",
            rule.quota.unwrap_or_default(),
            rule.subject()
        ))?;
    }
    for rule in policy.expiry_rules.iter().filter(|rule| !rule.disabled) {
        output::line(format!("expires  {}", describe(rule)))?;
    }
    for Maintenance { nodes, until_ms, .. } in &policy.maintenance {
        let left = (until_ms / 1000).saturating_sub(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
        let left = humantime::format_duration(Duration::from_secs(left));
        output::line(format!("awaited  {}, in maintenance for {left} more", nodes.join(", ")))?;
    }
    let tenants = (policy.tenant_limits.iter().map(|it| &it.tenant))
        .chain(policy.quotas.iter().map(|it| &it.tenant))
        .chain(policy.expiry_rules.iter().map(|it| &it.tenant));
    for slip in tenants.filter_map(|it| keelhaul_node::spelling::check("the tenant", it).err()) {
        note!("keelhaul: {slip}");
    }
    Ok(())
}
