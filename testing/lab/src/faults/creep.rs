//! Judges whether anything grows through a long run, by its last minutes against earlier ones.

use std::collections::BTreeMap;
use std::fmt;

/// How long each of the two stretches is: one cycle of growing and shrinking, and a little more.
const STRETCH_S: u64 = 6 * 60;
const SHORTEST_RUN_S: u64 = 30 * 60;

/// How much a figure may grow, and from when.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limit {
    /// By then, all that is kept for a set time has begun to go.
    from_s: u64,
    factor: f64,
    /// On top of that, so that a small figure may wobble.
    slack: f64,
}

impl Limit {
    /// Abandoned bytes are kept for five minutes.
    pub(crate) const fn of_use(slack: f64) -> Self {
        Self { from_s: 9 * 60, factor: 1.15, slack }
    }

    /// In milliseconds. It depends on the faults, and on what else the machine does.
    pub(crate) const P99: Self = Self { factor: 2.0, ..Self::of_use(25.0) };

    /// The catalog keeps receipts for fifteen minutes.
    pub(crate) const fn in_catalog(self) -> Self {
        Self { from_s: 18 * 60, ..self }
    }
}

/// Every sample of a run, by what was measured.
#[derive(Clone, Debug, Default)]
pub struct Trends(BTreeMap<String, Series>);

#[derive(Clone, Debug)]
struct Series {
    limit: Limit,
    /// Seconds into the run, and values.
    samples: Vec<(u64, f64)>,
}

/// One figure's medians.
#[derive(Clone, Debug)]
pub struct Trend {
    name: String,
    early: f64,
    late: f64,
    most: f64,
}

impl Trends {
    pub(crate) fn add(&mut self, name: String, limit: Limit, second: u64, value: f64) {
        let series = self.0.entry(name).or_insert(Series { limit, samples: Vec::new() });
        series.samples.push((second, value));
    }

    /// Gives nothing for a run that is too short to tell.
    pub fn judge(&self) -> Vec<Trend> {
        let seconds = self.0.values().flat_map(|series| &series.samples).map(|sample| sample.0);
        let Some(end_s) = seconds.max().filter(|&end_s| end_s >= SHORTEST_RUN_S) else {
            return Vec::new();
        };
        let trend = |(name, series): (&String, &Series)| {
            let Limit { from_s, factor, slack } = series.limit;
            let (early, late) =
                (series.median_from(from_s)?, series.median_from(end_s - STRETCH_S)?);
            Some(Trend { name: name.clone(), early, late, most: early * factor + slack })
        };
        self.0.iter().filter_map(trend).collect()
    }
}

impl Series {
    fn median_from(&self, from_s: u64) -> Option<f64> {
        let stretch = from_s..from_s + STRETCH_S;
        let within = self.samples.iter().filter(|(second, _)| stretch.contains(second));
        let mut values: Vec<_> = within.map(|(_, value)| *value).collect();
        values.sort_by(f64::total_cmp);
        values.get(values.len() / 2).copied()
    }
}

impl Trend {
    /// Whether it has grown by more than it may.
    pub fn creeps(&self) -> bool {
        self.late > self.most
    }
}

impl fmt::Display for Trend {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, early, late, most } = self;
        let verdict = if self.creeps() { "CREEPS" } else { "level" };
        write!(f, "{verdict:6} {name:40} {early:8.0} then {late:8.0}, of at most {most:8.0}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each value lasts for six minutes, from the sixth on.
    fn verdict(limit: Limit, values: &[f64]) -> Option<bool> {
        let mut trends = Trends::default();
        for second in (360..360 * (values.len() as u64 + 1)).step_by(5) {
            trends.add("figure".into(), limit, second, values[second as usize / 360 - 1]);
        }
        trends.judge().first().map(Trend::creeps)
    }

    /// The figures are those of the soaks in `journal/soak-fails-on-growth.md`.
    #[test]
    fn what_once_crept_is_caught_and_what_was_level_is_not() {
        let (memory, disk) = (Limit::of_use(4.0), Limit::of_use(16.0));
        assert_eq!(verdict(disk, &[779.0, 822.0, 958.0, 1002.0, 1092.0]), Some(true));
        assert_eq!(verdict(memory, &[45.0, 47.0, 51.0, 50.0, 50.0]), Some(false));
        assert_eq!(verdict(disk, &[779.0, 822.0, 958.0]), None);
    }

    #[test]
    fn the_catalog_may_grow_until_its_first_purge() {
        let limit = Limit::of_use(4.0).in_catalog();
        assert_eq!(verdict(limit, &[85.0, 104.0, 124.0, 126.0, 125.0]), Some(false));
        assert_eq!(verdict(limit, &[85.0, 104.0, 124.0, 144.0, 164.0]), Some(true));
    }
}
