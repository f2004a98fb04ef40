//! Adds up the ranges' tallies of some buckets.

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::BucketId;
use keelhaul_model::object::Usage;

use crate::client::router::Router;
use crate::format::usage::{Tally, TallyKeys};
use crate::map::routes::Routes;
use crate::transport::Query;
use crate::{Result, format};

/// The most buckets in one call.
pub(super) const PAGE_BUCKETS: usize = 256;
pub(super) const PARALLEL_RANGES: usize = 16;

/// The usage of each of `buckets`, and whether every range has been counted.
pub(super) async fn sum(
    router: &Router,
    routes: &Routes,
    buckets: &[BucketId],
) -> Result<(Vec<Usage>, bool)> {
    let read = async |at: usize| {
        let range = &routes.ranges[at];
        let keys = buckets.iter().map(|id| TallyKeys(&range.start).tally(*id));
        router.read_in(range, Query::keys(keys)).await
    };
    let mut answers =
        stream::iter(0..routes.ranges.len()).map(read).buffer_unordered(PARALLEL_RANGES);
    let (mut sums, mut is_counted) = (vec![Usage::default(); buckets.len()], true);
    while let Some((guard, answer)) = answers.try_next().await? {
        is_counted &= guard.is_counted;
        for (sum, value) in sums.iter_mut().zip(&answer.values) {
            *sum += format::decode_value::<Tally>(value)?.unwrap_or_default().usage;
        }
    }
    Ok((sums.into_iter().map(Usage::at_least_zero).collect(), is_counted))
}
