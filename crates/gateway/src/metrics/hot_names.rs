//! Finds the few names that take the most requests.
//!
//! A random sample of the requests goes into a *Space-Saving* summary (Metwally, Agrawal and El
//! Abbadi, 2005). That is a fixed number of counters, in which a name that has none takes over the
//! lowest. Any name with more than one counter's share of the sample is sure to end up with one.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;

use crate::view::HotName;

/// One request in so many is counted. The others cost a random number, and take no lock.
const SAMPLE_ONE_IN: u32 = 16;
const COUNTERS: usize = 32;
/// Rates are taken over so many seconds, each of which has a summary of its own.
const SECONDS: usize = 5;
const LISTED: usize = 8;

#[derive(Default)]
pub(crate) struct HotNames {
    this_second: Mutex<Vec<Counter>>,
    earlier: Mutex<VecDeque<Vec<Counter>>>,
}

struct Counter {
    tenant: String,
    object: String,
    count: u32,
    /// How much of `count` belongs to the names that had this counter before.
    inherited: u32,
}

impl HotNames {
    /// Notes a request for `object`, unless that is empty.
    pub(crate) fn count(&self, tenant: &str, object: &str) {
        if object.is_empty() || !rand::random_ratio(1, SAMPLE_ONE_IN) {
            return;
        }
        let mut counters = self.this_second.lock();
        let new = |inherited| {
            let (tenant, object) = (tenant.to_owned(), object.to_owned());
            Counter { tenant, object, count: inherited + 1, inherited }
        };
        if let Some(own) = counters.iter_mut().find(|it| it.object == object && it.tenant == tenant)
        {
            own.count += 1;
        } else if counters.len() < COUNTERS {
            counters.push(new(0));
        } else if let Some(lowest) = counters.iter_mut().min_by_key(|it| it.count) {
            *lowest = new(lowest.count);
        }
    }

    pub(crate) fn close_second(&self) {
        let closed = std::mem::take(&mut *self.this_second.lock());
        let mut earlier = self.earlier.lock();
        earlier.push_front(closed);
        earlier.truncate(SECONDS);
    }

    /// The busiest first. Only what is certainly a name's own counts towards its rate.
    pub(crate) fn busiest(&self) -> Vec<HotName> {
        let (earlier, mut samples) = (self.earlier.lock(), BTreeMap::<_, u32>::new());
        for Counter { tenant, object, count, inherited } in earlier.iter().flatten() {
            *samples.entry((tenant, object)).or_default() += count - inherited;
        }
        let name = |((tenant, object), count): ((&String, &String), u32)| HotName {
            tenant: tenant.clone(),
            object: object.clone(),
            requests: f64::from(count * SAMPLE_ONE_IN) / earlier.len() as f64,
        };
        let mut names: Vec<_> = samples.into_iter().map(name).collect();
        names.sort_by(|a, b| b.requests.total_cmp(&a.requests));
        names.truncate(LISTED);
        names
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p6_d_a_hot_name_is_found_among_many_in_bounded_memory_and_then_forgotten() {
        let names = HotNames::default();
        for request in 0..400_000 {
            // It comes late, when every counter has been taken.
            let is_hot = request >= 200_000 && request % 4 == 0;
            names.count("farm", &if is_hot { "b/hot".into() } else { format!("b/{request}") });
        }
        assert_eq!(names.this_second.lock().len(), COUNTERS);
        names.close_second();
        let busiest = names.busiest();
        assert_eq!(busiest[0].object, "b/hot");
        assert!((40_000.0..60_000.0).contains(&busiest[0].requests), "{busiest:?}");
        assert!(busiest[1].requests < 100.0, "{busiest:?}");
        (0..SECONDS).for_each(|_| names.close_second());
        assert!(names.busiest().is_empty());
    }
}
