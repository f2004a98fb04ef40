//! Counts the records that a range had before it kept tallies, while it goes on serving.
//!
//! [`Census`] says why no commit is missed, or counted twice.

use keelhaul_model::object::Usage;

use crate::client::router::Router;
use crate::format::commands::Action;
use crate::format::footprint::Footprint;
use crate::format::keys;
use crate::format::usage::{Census, Count, Sums};
use crate::map::routes::Range;
use crate::transport::{Answer, Query};
use crate::{Error, Result};

/// Half are the window's, and the rest show where the next is to end.
const PAGE_ROWS: u32 = 8192;

pub(super) async fn count(router: &Router, range: &Range) -> Result<()> {
    loop {
        let (guard, _) = router.read_in(range, Query::keys([])).await?;
        if guard.is_counted {
            return Ok(());
        }
        let step = read_window(router, range, &guard.census.unwrap_or_default()).await?;
        router.execute_in(range, Action::Count(step)).await?.is_done()?;
    }
}

/// If another keeper has ended the window meanwhile, the step is declined.
async fn read_window(router: &Router, range: &Range, census: &Census) -> Result<Count> {
    let space = census.space().ok_or_else(|| Error::Corrupt("a range's census".into()))?;
    let own = range.keys_in(space);
    let query = Query::span(own.start.max(census.from.clone().into()), own.end, Some(PAGE_ROWS));
    let (guard, Answer { rows, next, .. }) = router.read_in(range, query).await?;

    let is_whole = next.as_ref().is_none_or(|next| *next >= census.until);
    let (window, rest) = rows.split_at(rows.partition_point(|it| is_whole && it.0 < census.until));
    let mut found = Sums::default();
    for (key, value) in window {
        let bucket_id = keys::bucket_id_at(&key[1..]).unwrap_or_default();
        found.add(bucket_id, Footprint::of(key, Some(value))?.usage);
    }
    for (bucket_id, drift) in guard.census.unwrap_or_default().drift.iter() {
        found.add(bucket_id, Usage::default() - drift);
    }
    let until = match next {
        Some(next) => rest.get(rows.len().div_ceil(2)).map_or(next, |(key, _)| key.clone()),
        None => space.end(),
    };
    Ok(Count { window: census.window, found: is_whole.then_some(found), until: until.into() })
}
