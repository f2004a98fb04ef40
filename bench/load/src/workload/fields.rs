//! The values that a workload's fields can take.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use keelhaul_model::limits::MAX_OBJECT_BYTES;
use keelhaul_model::units::{Length, Time, UnitError};
use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use super::WorkloadError;
use crate::rng::SplitMix;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Op {
    Put,
    Get,
    Range,
    Follow,
    Head,
    List,
    Delete,
}

impl Op {
    pub(crate) fn has_body(self) -> bool {
        matches!(self, Self::Put | Self::Get | Self::Range | Self::Follow)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Popularity {
    #[default]
    Uniform,
    Sequential,
    Zipf(f64),
    Recent(u64),
}

/// How the sizes of a set's objects are spread.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub(crate) enum Sizes {
    Fixed(Length),
    Uniform([Length; 2]),
    Lognormal { median: Length, sigma: f64, min: Option<Length>, max: Option<Length> },
}

impl Sizes {
    /// The least and the greatest size.
    pub(crate) fn bounds(self) -> (u64, u64) {
        match self {
            Self::Fixed(size) => (size.0, size.0),
            Self::Uniform([min, max]) => (min.0, max.0),
            Self::Lognormal { min, max, .. } => {
                (min.map_or(0, |min| min.0), max.map_or(MAX_OBJECT_BYTES, |max| max.0))
            }
        }
    }

    pub(crate) fn draw(self, rng: &mut SplitMix) -> u64 {
        let (min, max) = self.bounds();
        let Self::Lognormal { median, sigma, .. } = self else {
            return rng.random_range(min..=max);
        };
        let spread = (sigma * rng.sample::<f64, _>(StandardNormal)).exp();
        ((median.0 as f64 * spread) as u64).clamp(min, max)
    }

    pub(crate) fn mean(self) -> f64 {
        // A lognormal that is clamped at both ends has no handy formula.
        const SAMPLES: u32 = 4096;
        let mut rng = SplitMix::new(0);
        (0..SAMPLES).map(|_| self.draw(&mut rng) as f64).sum::<f64>() / f64::from(SAMPLES)
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Live {
    /// The time between two flushes.
    pub flush: Time,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Stall {
    pub chance: f64,
    pub after: Length,
    #[serde(rename = "for")]
    pub time: StallTime,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) enum StallTime {
    For(Duration),
    Forever,
}

impl TryFrom<String> for StallTime {
    type Error = UnitError;

    fn try_from(text: String) -> Result<Self, UnitError> {
        Ok(if text == "forever" { Self::Forever } else { Self::For(text.parse::<Time>()?.0) })
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Chance {
    pub chance: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Resend {
    pub chance: f64,
    /// A pause in which other writes can reach the key.
    pub after: Option<Time>,
}

/// One of several processes that run a workload together: `I/N`.
///
/// Parts may be numbered from 0 or from 1, since `N/N` is the same share as `0/N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub(crate) index: u32,
    pub(crate) count: u32,
}

impl Part {
    /// The only part of a run that is not shared.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// This part's share of `0..total`. Shares interleave, so `on_clients` spreads over them.
    pub(crate) fn share(self, total: u32) -> impl Iterator<Item = u32> {
        (self.index..total).step_by(self.count as usize)
    }
}

impl FromStr for Part {
    type Err = WorkloadError;

    fn from_str(text: &str) -> Result<Self, WorkloadError> {
        match text.split_once('/').map(|(index, count)| (index.parse::<u32>(), count.parse())) {
            Some((Ok(index), Ok(count))) if count > 0 && index <= count => {
                Ok(Self { index: index % count, count })
            }
            _ => Err(WorkloadError::value("a part", "I/N, with I from 1 to N")),
        }
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", if self.index == 0 { self.count } else { self.index }, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_cover_every_client_once_whether_numbered_from_0_or_1() {
        for names in [["0/3", "1/3", "2/3"], ["1/3", "2/3", "3/3"]] {
            let parts = names.map(|name| name.parse::<Part>().unwrap());
            let mut clients: Vec<_> = parts.iter().flat_map(|part| part.share(8)).collect();
            clients.sort_unstable();
            assert_eq!(clients, [0, 1, 2, 3, 4, 5, 6, 7]);
        }
        assert!(["4/3", "0/0", "1", "a/b"].iter().all(|name| name.parse::<Part>().is_err()));
    }

    #[test]
    fn lognormal_sizes_have_their_median_and_keep_their_bounds() {
        let (min, max) = (Some(Length(5_000)), Some(Length(30_000)));
        let sizes = Sizes::Lognormal { median: Length(10_000), sigma: 0.9, min, max };
        let mut rng = SplitMix::new(1);
        let mut drawn: Vec<_> = (0..10_001).map(|_| sizes.draw(&mut rng)).collect();
        drawn.sort_unstable();
        assert_eq!((drawn[0], drawn[10_000]), (5_000, 30_000));
        assert!(drawn[5_000].abs_diff(10_000) < 400, "{}", drawn[5_000]);
    }
}
