//! Reads that mean something only for one range at one epoch, such as those of its tallies and indexes.
//!
//! Like [`Router::execute_in`], they fail with [`Error::Conflict`] once it has been split or moved.

use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::cluster::KeyRange;

use super::router::{Destination, Router};
use crate::format::guard::Guard;
use crate::format::keys::KeySpan;
use crate::map::routes::Range;
use crate::transport::{Answer, Query};
use crate::{Error, Result};

const PAGE_ROWS: u32 = 1024;

impl Router {
    pub(super) async fn pin(&self, range: &KeyRange) -> Result<Arc<Range>> {
        let found = self.maps.routes(&mut self.retry()).await?.range_at(&range.start).clone();
        Some(found).filter(|it| it.epoch == range.epoch).ok_or(Error::Conflict)
    }

    pub(super) async fn read_in(&self, range: &Range, query: Query) -> Result<(Guard, Answer)> {
        let is_root = range.epoch == self.maps.root.epoch;
        let place = if is_root { Destination::Root } else { Destination::At(&range.start) };
        let (found, guard, answer) = self.read(place, &mut self.retry(), |_| query.clone()).await?;
        (found.epoch == range.epoch).then_some((guard, answer)).ok_or(Error::Conflict)
    }

    /// The rows of a span that has few. It is no snapshot.
    pub(super) async fn all_in(&self, range: &Range, span: KeySpan) -> Result<Vec<(Bytes, Bytes)>> {
        let (mut rows, mut next) = (Vec::new(), Some(span.start));
        while let Some(start) = next {
            let query = Query::span(start, span.end.clone(), Some(PAGE_ROWS));
            let (_, answer) = self.read_in(range, query).await?;
            rows.extend(answer.rows);
            next = answer.next;
        }
        Ok(rows)
    }
}
