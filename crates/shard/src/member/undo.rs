//! What a leader's unconfirmed entries have replaced, so that a read can be answered from before them.
//!
//! No client has seen such an entry, or heard that it succeeded. So for clients it has yet to happen, and the keys as
//! of the last settled entry are the present (P4.b). A name that is often overwritten then costs its readers no wait.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use keelhaul_catalog::transport::remote::protocol::{Found, Query};

/// Beyond this much memory, reads wait for notes.
const MAX_BYTES: usize = 4 << 20;
const BYTES_PER_KEY: usize = 96;

/// The values that one entry replaces.
#[derive(Default)]
pub(super) struct Replaced {
    /// The outer `None` is for a key that was written without being read.
    values: HashMap<Bytes, Option<Option<Bytes>>>,
    bytes: usize,
    /// It changes whole spans, or somebody hears of it before it is confirmed.
    pub(super) is_final: bool,
}

impl Replaced {
    /// The entry writes `key`, which has this value until then.
    pub(super) fn record(&mut self, key: &Bytes, value: impl FnOnce() -> Option<Option<Bytes>>) {
        self.values.entry(key.clone()).or_insert_with(|| {
            let value = value();
            let size = value.iter().flatten().map(Bytes::len).sum::<usize>();
            self.bytes += key.len() + size + BYTES_PER_KEY;
            value
        });
    }
}

struct Entry {
    index: u64,
    clock_ms: u64,
    replaced: Replaced,
}

#[derive(Default)]
pub(super) struct Undo {
    /// Those that write keys and are not settled, oldest first.
    entries: VecDeque<Entry>,
    bytes: usize,
    /// It knows all that the entries after the first of these have replaced, up to the second.
    known: (u64, u64),
}

impl Undo {
    /// This member has proposed an entry. An entry of another leader may have been answered, and leaves a gap.
    pub(super) fn push(&mut self, index: u64, clock_ms: u64, replaced: Replaced) {
        if replaced.is_final || self.bytes + replaced.bytes > MAX_BYTES {
            *self = Self { known: (index, index), ..Self::default() };
            return;
        } else if index != self.known.1 + 1 {
            *self = Self { known: (index - 1, index), ..Self::default() };
        }
        (self.known.1, self.bytes) = (index, self.bytes + replaced.bytes);
        if !replaced.values.is_empty() {
            self.entries.push_back(Entry { index, clock_ms, replaced });
        }
    }

    pub(super) fn settle(&mut self, index: u64) {
        while let Some(entry) = self.entries.pop_front_if(|it| it.index <= index) {
            self.bytes -= entry.replaced.bytes;
        }
    }

    /// Gives `found` the values that its keys had at the entry `settled`, if it can. They must come from a store
    /// that had `applied` so much, and had its clock at `clock_ms`, before they were read.
    pub(super) fn rewind(
        &self,
        settled: u64,
        (applied, clock_ms): (u64, u64),
        query: &Query,
        found: &mut Found,
    ) -> bool {
        // A replaced version's time of grace is counted on the shard's clock, and none of it may have passed.
        let is_recent = self.entries.front().is_some_and(|it| it.clock_ms >= clock_ms);
        if !(is_recent && (self.known.0..=applied).contains(&settled)) {
            return false;
        }
        let first = |key| self.entries.iter().find_map(|it| it.replaced.values.get(key));
        let earlier = Vec::from_iter(query.keys.iter().map(first));
        if query.span.is_some() || earlier.contains(&Some(&None)) {
            return false;
        }
        for (value, earlier) in found.values.iter_mut().zip(earlier) {
            if let Some(Some(bytes)) = earlier {
                value.bytes.clone_from(bytes);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_catalog::transport::remote::protocol::Value;

    use super::*;

    fn replacing(values: &[(&'static str, Option<&'static str>)]) -> Replaced {
        let mut replaced = Replaced::default();
        for (key, value) in values {
            replaced.record(&Bytes::from(*key), || Some(value.map(Bytes::from)));
        }
        replaced
    }

    /// What a read of `a` and `b` gives, when the store has `new` for both.
    fn read(undo: &Undo, settled: u64, applied: (u64, u64)) -> Option<String> {
        let values = vec![Value { bytes: Some("new".into()) }; 2];
        let mut found = Found { values, ..Found::default() };
        let show = |it: &Value| String::from_utf8_lossy(it.bytes.as_deref().unwrap_or(b"-")).into();
        undo.rewind(settled, applied, &Query::keys(["a".into(), "b".into()]), &mut found)
            .then(|| Vec::<String>::from_iter(found.values.iter().map(show)).join(" "))
    }

    #[test]
    fn p4_b_a_read_gets_every_key_as_of_the_last_settled_entry() {
        let mut undo = Undo::default();
        undo.push(5, 0, replacing(&[("a", None), ("a", Some("overwritten at once"))]));
        undo.push(6, 0, Replaced::default());
        undo.push(7, 0, replacing(&[("a", Some("five")), ("b", Some("old"))]));
        undo.push(8, 0, replacing(&[("b", Some("seven"))]));
        assert_eq!(read(&undo, 4, (8, 0)).as_deref(), Some("- old"));
        undo.settle(5);
        assert_eq!(read(&undo, 5, (8, 0)).as_deref(), Some("five old"));
        undo.settle(7);
        assert_eq!(read(&undo, 7, (8, 0)).as_deref(), Some("new seven"));
        assert_eq!(read(&undo, 7, (6, 0)), None, "`a` may have been read before its last write");
        assert_eq!(read(&undo, 7, (9, 1000)), None, "the clock has moved");
        undo.settle(8);
        assert_eq!((read(&undo, 8, (8, 0)), undo.bytes), (None, 0));
    }

    #[test]
    fn p4_b_no_read_goes_back_past_an_entry_that_may_have_been_answered() {
        for is_anothers in [false, true] {
            let mut undo = Undo::default();
            undo.push(5, 0, replacing(&[("a", Some("four"))]));
            if !is_anothers {
                undo.push(6, 0, Replaced { is_final: true, ..replacing(&[("a", Some("five"))]) });
            }
            undo.push(7, 0, replacing(&[("a", Some("six"))]));
            assert_eq!([4, 5].map(|settled| read(&undo, settled, (7, 0))), [None, None]);
            assert_eq!(read(&undo, 6, (7, 0)).as_deref(), Some("six new"));
        }
    }

    #[test]
    fn a_key_whose_value_was_not_read_is_not_rewound() {
        let (mut undo, mut replaced) = (Undo::default(), replacing(&[("a", Some("old"))]));
        replaced.record(&"b".into(), || None);
        undo.push(1, 0, replaced);
        assert_eq!(read(&undo, 0, (1, 0)), None);
    }
}
