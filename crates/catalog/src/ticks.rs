//! Measures how long things have waited, with no wall clock and nothing that a keeper must remember.
//!
//! Each range's guard has a count. A garbage note, a checkpoint and a multipart upload copy it, in
//! the commit that checks that guard. Anyone may add one to a count that it has seen unchanged for a
//! period, by its own monotonic clock. So a record that is n + 1 behind has waited for n whole
//! periods, however many keepers did the counting. A tick costs each gateway one rejected commit, so
//! periods are long, and a range in which nothing waits is left alone.

use std::collections::HashMap;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;

use crate::keys::Space;
use crate::records::Guard;
use crate::routes::{Place, Range};
use crate::transact::{Bounds, Scan};
use crate::view::View;
use crate::{Catalog, Result};

/// Where the records that wait are, the most usual first.
const WAITING: [Space; 3] = [Space::Garbage, Space::Checkpoint, Space::Multipart];

/// What one process has seen of each range's count, and since when. By the range's start.
#[derive(Debug, Default)]
pub struct Ticks(HashMap<Vec<u8>, Seen>);

#[derive(Clone, Copy, Debug)]
struct Seen {
    tick: u64,
    since: Instant,
}

impl Catalog {
    /// Advances each range in which something waits, if `ticks` shows that it has stood still for
    /// `period`. One that cannot be reached is left for the next call.
    pub async fn tick(&self, ticks: &mut Ticks, period: Duration) -> Result<()> {
        let (routes, before) = (self.routes(&mut self.patience()).await?, &ticks.0);
        let advance = async |range: &Range| {
            let seen = before.get(&range.start).copied();
            Some((range.start.clone(), self.advance(range, seen, period).await.ok().or(seen)?))
        };
        let after = join_all(routes.ranges.iter().map(|range| advance(range))).await;
        ticks.0 = after.into_iter().flatten().collect();
        Ok(())
    }

    async fn advance(&self, range: &Range, seen: Option<Seen>, period: Duration) -> Result<Seen> {
        let (from, until, patience) = (&range.start, range.end.as_deref(), &mut self.patience());
        let mut scan = Scan::default();
        for space in WAITING {
            if scan.rows.is_empty() {
                scan = self.scan(Bounds { space, from, until, limit: 1 }, None, patience).await?;
            }
        }
        let Some(seen) = seen.filter(|seen| seen.tick == scan.guard.tick) else {
            return Ok(Seen { tick: scan.guard.tick, since: Instant::now() });
        };
        if scan.rows.is_empty() || seen.since.elapsed() < period {
            return Ok(seen);
        }
        let advance = |view: &mut View<'_>| {
            let guard = view.guard()?;
            if guard.tick == seen.tick {
                view.put(view.range().guard_key.clone(), &Guard { tick: seen.tick + 1, ..guard });
            }
            Ok(view.guard()?.tick)
        };
        let tick = self.transact(Place::At(from), patience, advance).await?;
        Ok(Seen { tick, since: Instant::now() })
    }
}
