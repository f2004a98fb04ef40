//! What a tenant's buckets hold, and their quotas.

use keelhaul_model::object::request::Operation as Request;
use keelhaul_model::object::{ListUsage, UsagePage};
pub use keelhaul_model::object::{Quota, Usage};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{Client, Result};

/// What [`Client::usage`] gives.
#[derive(Clone, Debug, Default, PartialEq)]
#[non_exhaustive]
pub struct TenantUsage {
    /// The sum over `buckets`. The tenant's quota also counts those that the token cannot see.
    pub usage: Usage,
    /// For all the tenant's buckets together.
    pub quota: Quota,
    /// In order of name.
    pub buckets: Vec<BucketUsage>,
    /// The cluster has been upgraded, and is still counting what it held, so the figures are too low.
    pub counting: bool,
}

/// One bucket's part of a [`TenantUsage`].
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub struct BucketUsage {
    /// The bucket's.
    pub name: String,
    /// What it holds.
    pub usage: Usage,
    /// Its own, beside the tenant's.
    pub quota: Quota,
}

impl Client {
    /// What the buckets that the token can see hold, after every write that has succeeded so far.
    pub async fn usage(&self) -> Result<TenantUsage> {
        let mut all = TenantUsage::default();
        loop {
            let last = all.buckets.last().map_or("", |bucket| &bucket.name);
            let request = |_| Request::ListUsage(ListUsage { start_after: last.to_owned() });
            let page: UsagePage =
                Operation::read(self).call(request, Reply::Body, |_| None).await?;
            let more = page.more && !page.buckets.is_empty();
            for it in page.buckets {
                let (usage, quota) = (it.usage.unwrap_or_default(), it.quota.unwrap_or_default());
                all.usage += usage;
                all.buckets.push(BucketUsage { name: it.name, usage, quota });
            }
            all.counting |= page.counting;
            if !more {
                return Ok(TenantUsage { quota: page.quota.unwrap_or_default(), ..all });
            }
        }
    }
}
