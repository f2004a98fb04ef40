//! Estimates the middle object of a range, with a number of reads that does not grow with the range.
//!
//! The positions form a tree that branches at each byte. The estimate follows only some branches,
//! and lets each stand for the neighbours that it passes over, as in Knuth's way of sizing a search
//! tree. A branch with few names is read whole, so the median of a small range is exact.

use bytes::Bytes;

use crate::Result;
use crate::client::router::{Bounds, Router};
use crate::format::keys::{self, Space};
use crate::map::routes::Range;

/// The most branches that are followed at any depth.
const PROBES: usize = 64;
/// A branch with fewer names than this is read whole.
const FEW_NAMES: usize = 128;

/// The positions that begin with `prefix`.
struct Branch {
    prefix: Vec<u8>,
    /// How many of its own branches may be followed.
    probes: usize,
    /// How many of the range's names each of its names stands for.
    weight: f64,
}

/// A position that has about half of the range's objects before it, if the range has two.
pub(super) async fn median(router: &Router, range: &Range) -> Result<Option<Vec<u8>>> {
    let mut samples: Vec<(Bytes, f64)> = Vec::new();
    let mut branches = vec![Branch { prefix: Vec::new(), probes: PROBES, weight: 1.0 }];
    while let Some(Branch { prefix, probes, weight }) = branches.pop() {
        let names = positions(router, range, &prefix, &prefix, FEW_NAMES).await?;
        if names.len() < FEW_NAMES {
            samples.extend(names.into_iter().map(|name| (name, weight)));
            continue;
        }
        let children = children(router, range, &prefix).await?;
        let spacing = children.len().div_ceil(probes).max(1);
        let chosen = Vec::from_iter(children.iter().skip(spacing / 2).step_by(spacing).cloned());
        let count = chosen.len();
        branches.extend(chosen.into_iter().map(|prefix| Branch {
            prefix,
            probes: probes / count,
            weight: weight * children.len() as f64 / count as f64,
        }));
    }

    samples.sort_by(|a, b| a.0.cmp(&b.0));
    let mut rest = samples.iter().map(|(_, weight)| weight).sum::<f64>() / 2.0;
    let middle = samples.windows(2).find(|pair| {
        rest -= pair[0].1;
        rest <= 0.0
    });
    Ok(middle.map(|pair| pair[1].0.to_vec()))
}

/// The prefixes that are one byte longer than `prefix`, and that some name has.
async fn children(router: &Router, range: &Range, prefix: &[u8]) -> Result<Vec<Vec<u8>>> {
    let (mut children, mut next) = (Vec::new(), Some(prefix.to_vec()));
    while let Some(from) = next
        && let Some(name) = positions(router, range, prefix, &from, 1).await?.pop()
        && let Some(child) = name.get(..=prefix.len())
    {
        next = keys::successor(child);
        children.push(child.to_vec());
    }
    Ok(children)
}

/// The first of the range's objects that begin with `prefix`, from `from` on.
async fn positions(
    router: &Router,
    range: &Range,
    prefix: &[u8],
    from: &[u8],
    limit: usize,
) -> Result<Vec<Bytes>> {
    let from = from.max(&range.start);
    let until = keys::successor(prefix).into_iter().chain(range.end.clone()).min();
    if until.as_ref().is_some_and(|until| *from >= **until) {
        return Ok(Vec::new());
    }
    let bounds = Bounds { space: Space::Object, from, until: until.as_deref(), limit };
    // A copy does not keep the rest of the shard's answer in memory.
    let rows = router.first_rows(bounds).await?;
    Ok(rows.iter().map(|(position, _)| Bytes::copy_from_slice(position)).collect())
}
