//! Finds where to cut a range, with a number of reads that does not grow with the range.
//!
//! The positions form a tree that branches at each byte. The estimate follows only some branches,
//! and lets each stand for the neighbours that it passes over, as in Knuth's way of sizing a search
//! tree. A branch with few names is read whole, so the cut of a small range is exact.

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

/// A better seam is taken if it leaves so much more of the objects on one side than was wanted, or less.
const SLACK: f64 = 0.18;

/// A kind of place at which to cut. The better ones come first.
#[derive(Clone, Copy)]
pub(super) enum Seam {
    Partition,
    /// It leaves each stem in one range.
    Stems,
    /// New names go to both sides, in whatever order they come.
    Lane,
    Name,
}

impl Seam {
    const COARSE: [Self; 3] = [Self::Partition, Self::Stems, Self::Lane];

    /// The kind that `position` is.
    pub(super) fn at(position: &[u8]) -> Self {
        Self::COARSE.into_iter().find(|it| it.before(position) == position).unwrap_or(Self::Name)
    }

    /// The last seam of this kind at or before `position`.
    fn before(self, position: &[u8]) -> Vec<u8> {
        let mask = match self {
            Self::Partition => 0,
            Self::Stems => 0xc0,
            Self::Lane => 0xf0,
            Self::Name => return position.to_vec(),
        };
        let lane = position.get(1).map(|byte| byte & mask).filter(|byte| *byte != 0);
        position.first().copied().into_iter().chain(lane).collect()
    }
}

/// A position that has about this `share` of the range's objects before it, if the range has two.
pub(super) async fn cut(router: &Router, range: &Range, share: f64) -> Result<Option<Vec<u8>>> {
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
    Ok(best_cut(&samples, share))
}

/// `samples` are positions in order, each with how many names it stands for.
fn best_cut(samples: &[(Bytes, f64)], share: f64) -> Option<Vec<u8>> {
    let total: f64 = samples.iter().map(|(_, weight)| weight).sum();
    let nearest = |seam: Seam| {
        let mut before = 0.0;
        let cuts = samples.windows(2).filter_map(|pair| {
            before += pair[0].1;
            let cut = seam.before(&pair[1].0);
            (*cut > *pair[0].0).then_some(((before / total - share).abs(), cut))
        });
        cuts.min_by(|a, b| a.0.total_cmp(&b.0))
    };
    let coarse = Seam::COARSE.into_iter().filter_map(nearest).find(|(miss, _)| *miss <= SLACK);
    coarse.or_else(|| nearest(Seam::Name)).map(|(_, cut)| cut)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cut_keeps_stems_whole_if_it_can_and_lanes_if_it_cannot() {
        let cut = |lanes: &[u8]| {
            let samples =
                (0..).zip(lanes).map(|(name, lane)| (vec![3, lane << 4, name].into(), 1.0));
            best_cut(&Vec::from_iter(samples), 0.5)
        };
        assert_eq!(cut(&[0, 1, 2, 4, 5, 5, 6, 7]), Some(vec![3, 0x40]));
        assert_eq!(cut(&[0, 4, 5, 5, 6, 6, 7, 7]), Some(vec![3, 0x60]));
        assert_eq!(cut(&[0, 0, 0, 0, 0, 0, 0, 4]), Some(vec![3, 0, 4]));
        assert_eq!(cut(&[9]), None);
    }
}
