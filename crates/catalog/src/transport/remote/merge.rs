//! A shard's part in a list: it merges a bucket's [runs](crate::format::placement) by their names.
//!
//! A key here is a space's letter, a run's head and a *tail*, which is a name and perhaps a suffix.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use bytes::Bytes;

use super::protocol::{Found, Merge, Query, Row, Span};
use crate::format::placement::{Head, MAX_LANES, head};

const TAIL_OFFSET: usize = 1 + size_of::<Head>();

/// Each folder costs a seek in every run that it has names in. After this many, an answer ends early.
const MAX_SEEKS: usize = 4096;

/// How many rows are read after a folder, which the next may well follow.
const ROWS_AFTER_FOLDER: u32 = 2;

/// What is left of one run.
struct Run {
    /// Its `start` is the first key after `rows`, if it has a `limit`.
    rest: Span,
    rows: VecDeque<Row>,
}

impl Run {
    fn first_tail(&self) -> Option<Bytes> {
        let key =
            self.rows.front().map(|row| &row.key).or(self.rest.limit.and(Some(&self.rest.start)));
        key.map(|key| key.slice(TAIL_OFFSET..))
    }

    /// A run that is read again has more of the answer than was guessed, so each read is twice as long.
    fn read<E>(&mut self, scan: &mut impl FnMut(&Span) -> Result<Found, E>) -> Result<(), E> {
        let rest = &mut self.rest;
        let Found { rows, next, .. } =
            if rest.start < rest.end { scan(rest)? } else { Found::default() };
        rest.limit = rest.limit.filter(|_| next.is_some()).map(|it| it.saturating_mul(2));
        rest.max_bytes = rest.max_bytes.map(|it| it.saturating_mul(2));
        (self.rows, rest.start) = (rows.into(), next.unwrap_or_default());
        Ok(())
    }
}

impl Query {
    /// The rows of its span, and the next key. `scan` gives those of any span that is not empty.
    pub fn rows<E>(&self, mut scan: impl FnMut(&Span) -> Result<Found, E>) -> Result<Found, E> {
        match (self.span.as_ref().filter(|span| span.start < span.end), &self.merge) {
            (Some(span), Some(merge)) => merge.rows(span, scan),
            (Some(span), None) => scan(span),
            (None, _) => Ok(Found::default()),
        }
    }
}

impl Merge {
    /// Whether a write of `key`, which is in the span, could have changed an answer that ended at `next`.
    pub fn covers(&self, key: &[u8], next: Option<&[u8]>) -> bool {
        let Some(([_, _, middle @ ..], tail)) = key.split_first_chunk::<TAIL_OFFSET>() else {
            return false;
        };
        self.middles.contains(&u64::from_be_bytes(*middle))
            && (&*self.from..&*self.until).contains(&tail)
            && next.and_then(|it| it.get(TAIL_OFFSET..)).is_none_or(|next| tail <= next)
    }

    fn rows<E>(
        &self,
        span: &Span,
        mut scan: impl FnMut(&Span) -> Result<Found, E>,
    ) -> Result<Found, E> {
        let (limit, max_bytes) = (span.limit.unwrap_or(1), span.max_bytes.unwrap_or(u32::MAX));
        let mut runs = self.runs(span, limit, max_bytes);
        runs.iter_mut().try_for_each(|run| run.read(&mut scan))?;
        let firsts = runs.iter().enumerate();
        let mut order = BinaryHeap::from_iter(
            firsts.filter_map(|(at, it)| Some(Reverse((it.first_tail()?, at)))),
        );

        // No tail before the `floor` is wanted.
        let (mut found, mut floor, mut bytes, mut seeks) = (Found::default(), Bytes::new(), 0, 0);
        while let Some(Reverse((tail, at))) = order.pop() {
            let run = &mut runs[at];
            let key = |run: &Run, tail: &[u8]| [&run.rest.end[..TAIL_OFFSET], tail].concat().into();
            let is_full = found.rows.len() >= limit as usize || bytes >= max_bytes as usize;
            if is_full && tail >= floor || seeks >= MAX_SEEKS && !found.rows.is_empty() {
                found.next = Some(key(run, &tail.max(floor)));
                break;
            }
            match run.rows.pop_front() {
                Some(row) if tail >= floor => {
                    floor = self.past_folder(&tail).unwrap_or_default();
                    bytes += row.key.len() + row.value.len();
                    found.rows.push(row);
                }
                Some(_) => {}
                None => {
                    if tail < floor {
                        (run.rest.start, run.rest.limit) =
                            (key(run, &floor), Some(ROWS_AFTER_FOLDER));
                    }
                    let missing = limit.saturating_sub(found.rows.len() as u32).max(1);
                    run.rest.limit = run.rest.limit.min(Some(missing));
                    run.rest.max_bytes = run.rest.max_bytes.min(Some(max_bytes));
                    run.read(&mut scan)?;
                    seeks += 1;
                }
            }
            order.extend(run.first_tail().map(|tail| Reverse((tail, at))));
        }
        Ok(found)
    }

    /// The runs that have a part in `span`, each with a little more than its share of the answer to read.
    fn runs(&self, span: &Span, limit: u32, max_bytes: u32) -> Vec<Run> {
        let Some(&letter) = span.start.first() else { return Vec::new() };
        let partition =
            |key: &[u8]| key.strip_prefix(&[letter]).map(|it| *it.first().unwrap_or(&0));
        let partitions =
            partition(&span.start).unwrap_or(0)..=partition(&span.end).unwrap_or(u8::MAX);
        let middles = || self.middles.iter().take(MAX_LANES as usize);
        let heads = partitions.flat_map(|it| middles().map(move |&middle| head(it, middle)));
        let part = |head: Head| {
            let [start, end] = [&self.from, &self.until]
                .map(|it| Bytes::from([&[letter][..], &head, it].concat()));
            Some((start.max(span.start.clone()), end.min(span.end.clone())))
                .filter(|it| it.0 < it.1)
        };
        let parts = Vec::from_iter(heads.filter_map(part));
        let [share, max_bytes] =
            [limit, max_bytes].map(|it| it.div_ceil(parts.len().max(1) as u32));
        let limit = match self.delimiter.is_empty() {
            true => share.saturating_add(share.isqrt()).min(limit).max(1),
            false => ROWS_AFTER_FOLDER,
        };
        let run = |(start, end)| Run {
            rest: Span { start, end, limit: Some(limit), max_bytes: Some(max_bytes.max(1)) },
            rows: VecDeque::new(),
        };
        parts.into_iter().map(run).collect()
    }

    /// The least tail after the folder that `tail` is in, if it is in one.
    fn past_folder(&self, tail: &[u8]) -> Option<Bytes> {
        let (skipped, length) = (self.prefix_length as usize, self.delimiter.len());
        let name = tail.split(|byte| *byte == 0).next().filter(|_| length > 0)?;
        let at = name.get(skipped..)?.windows(length).position(|it| it == self.delimiter)?;
        // No byte of UTF-8 is this high.
        Some([&name[..skipped + at + length], &[u8::MAX]].concat().into())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::convert::Infallible;

    use proptest::prelude::*;

    use super::*;

    fn key(partition: u8, middle: u64, name: &str) -> Bytes {
        [&b"o"[..], &head(partition, middle), name.as_bytes(), &[0]].concat().into()
    }

    /// The tails of all the answers to `query`, each going on where the last ended.
    fn tails(keys: &BTreeSet<Bytes>, mut query: Query) -> Vec<Bytes> {
        let scan = |span: &Span| {
            let mut rest = keys.range::<Bytes, _>(&span.start..&span.end).cloned();
            let rows = rest.by_ref().take(span.limit.unwrap() as usize);
            let rows = rows.map(|key| Row { key, value: Bytes::new() }).collect();
            Ok::<_, Infallible>(Found { rows, next: rest.next(), ..Found::default() })
        };
        let mut tails = Vec::new();
        loop {
            let Found { rows, next, .. } = query.rows(scan).unwrap();
            let merge = query.merge.as_mut().unwrap();
            assert!(rows.iter().all(|row| merge.covers(&row.key, next.as_deref())));
            tails.extend(rows.iter().map(|row| row.key.slice(TAIL_OFFSET..)));
            let Some(next) = next else { return tails };
            merge.from = next.slice(TAIL_OFFSET..);
        }
    }

    fn query(start: Bytes, end: Bytes, limit: u32, delimiter: &'static str) -> Query {
        let (middles, until) = (vec![1, 3], vec![u8::MAX].into());
        let merge = Merge { middles, until, delimiter: delimiter.into(), ..Merge::default() };
        Query { merge: Some(merge.into()), ..Query::span(start, end, Some(limit)) }
    }

    proptest! {
        #[test]
        fn the_answers_have_the_first_name_of_each_folder_within_the_span(
            names in prop::collection::btree_map("[ab/]{1,4}", (0..4u8, 0..5u64), 0..80),
            cuts: [(u8, u8, usize); 2], limit in 1..20u32, has_folders: bool,
        ) {
            let keys = BTreeSet::from_iter(names.iter().map(|(name, at)| key(at.0, at.1, name)));
            let [start, end] = cuts.map(|it| key(it.0 % 5, u64::from(it.1 % 5), "a/b").slice(..=it.2 % 13));
            let is_listed = |(name, at): &(&String, &(u8, u64))| {
                at.1 % 2 == 1 && (&start..&end).contains(&&key(at.0, at.1, name))
            };
            let mut expected = Vec::from_iter(names.iter().filter(is_listed).map(|it| it.0));
            let folder = |name: &str| name.split_once('/').filter(|_| has_folders).map(|it| it.0.to_owned());
            expected.dedup_by(|a, b| folder(a).is_some() && folder(a) == folder(b));
            let expected = Vec::from_iter(expected.iter().map(|name| format!("{name}\0")));
            let delimiter = if has_folders { "/" } else { "" };
            prop_assert_eq!(tails(&keys, query(start.clone(), end.clone(), limit, delimiter)), expected);
        }
    }

    #[test]
    fn an_answer_that_ends_early_for_its_seeks_leaves_no_folder_out() {
        let name = |folder, partition, number| format!("{folder:02}/{partition}-{number}");
        let places = (0..50).flat_map(|folder| (0..=u8::MAX).map(move |it| (folder, it)));
        let keys =
            places.flat_map(|(folder, it)| (0..4).map(move |n| key(it, 1, &name(folder, it, n))));
        let expected = Vec::from_iter((0..50).map(|folder| format!("{}\0", name(folder, 0, 0))));
        assert_eq!(tails(&keys.collect(), query("o".into(), "p".into(), 1000, "/")), expected);
    }
}
