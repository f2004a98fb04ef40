//! The names that have yet to be brought up to date, and the place that is safe to save meanwhile. No I/O.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use keelhaul_feed::{Ticket, Trail};
use tokio::time::Instant;

use crate::clearance::Sighting;
use crate::copier::Rivals;

/// How many names may wait, from the feed and from the lists. With more, small objects get further past
/// a run of large ones. Each takes about 1 KiB.
const MAX_CHANGED: usize = 1 << 16;
const MAX_LISTED: usize = 1 << 14;

/// One look at a name, which may stand for many of its changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Look {
    pub(crate) size: u64,
    pub(crate) rivals: Rivals,
    /// What the feed or the list last showed of the name.
    pub(crate) sighting: Option<Sighting>,
    in_feed: Option<Ticket>,
    in_list: Option<Ticket>,
    in_dest_feed: Option<Ticket>,
}

impl Look {
    /// Whether nothing calls for it but a change at the destination.
    pub(crate) fn is_only_for_dest(&self) -> bool {
        self.in_feed.or(self.in_list).is_none()
    }
}

/// A place in the feed.
pub(crate) struct Mark {
    pub(crate) cursor: String,
    /// It is after every write that had succeeded by then.
    pub(crate) passed: Option<Instant>,
}

#[derive(Clone, Copy, PartialEq)]
enum Comparison {
    Listing,
    /// Some of the listed names have yet to be looked at.
    Listed,
    /// The changes from before this time have yet to be.
    EndedAt(Instant),
    Over,
}

pub(crate) struct Backlog {
    feed: Trail<Mark>,
    dest_feed: Trail<Mark>,
    list: Trail<String>,
    comparison: Comparison,
    /// The names that are being looked at, each with the look that must follow.
    busy: HashMap<String, Option<Look>>,
}

impl Backlog {
    pub(crate) fn new(cursor: String, compared_to: Option<String>) -> Self {
        Self {
            feed: Trail::at(Mark { cursor, passed: None }),
            dest_feed: Trail::at(Mark { cursor: String::new(), passed: None }),
            comparison: if compared_to.is_some() { Comparison::Listing } else { Comparison::Over },
            list: Trail::at(compared_to.unwrap_or_default()),
            busy: HashMap::new(),
        }
    }

    pub(crate) fn wants_changes(&self) -> bool {
        self.feed.unended() < MAX_CHANGED
    }

    pub(crate) fn wants_dest_changes(&self) -> bool {
        self.dest_mark().is_some() && self.dest_feed.unended() < MAX_LISTED
    }

    pub(crate) fn wants_names(&self) -> bool {
        self.comparison == Comparison::Listing && self.list.unended() < MAX_LISTED
    }

    pub(crate) fn names(&self) -> usize {
        self.busy.len()
    }

    /// Notes a change, and gives the look to begin, unless one is under way.
    pub(crate) fn changed(
        &mut self,
        name: &str,
        sighting: Sighting,
        size: u64,
        cursor: String,
    ) -> Option<Look> {
        // A comparison copies versions of which the feed says nothing.
        let rivals =
            if self.compared_to().is_some() { Rivals::Any } else { Rivals::Only(sighting.version) };
        let in_feed = Some(self.feed.begin(Mark { cursor, passed: self.feed.head.passed }));
        self.add(
            name,
            Look {
                size,
                rivals,
                sighting: Some(sighting),
                in_feed,
                in_list: None,
                in_dest_feed: None,
            },
        )
    }

    /// Notes the end of a page of changes. If that was the feed's end, it has `passed` a time.
    pub(crate) fn reached(&mut self, cursor: String, passed: Option<Instant>) {
        self.feed.head = Mark { cursor, passed: passed.or(self.feed.head.passed) };
    }

    /// The same as [`Self::changed`], for a change at the destination.
    pub(crate) fn dest_changed(&mut self, name: &str, cursor: String) -> Option<Look> {
        let mark = Mark { cursor, passed: self.dest_feed.head.passed };
        let in_dest_feed = Some(self.dest_feed.begin(mark));
        self.add(
            name,
            Look {
                size: 0,
                rivals: Rivals::None,
                sighting: None,
                in_feed: None,
                in_list: None,
                in_dest_feed,
            },
        )
    }

    /// The same as [`Self::reached`], for the destination's feed.
    pub(crate) fn dest_reached(&mut self, cursor: String, passed: Option<Instant>) {
        self.dest_feed.head = Mark { cursor, passed: passed.or(self.dest_feed.head.passed) };
    }

    /// The same as [`Self::changed`], for the lists' next name.
    pub(crate) fn listed(&mut self, name: &str, sighting: Sighting, size: u64) -> Option<Look> {
        let in_list = Some(self.list.begin(name.into()));
        self.add(
            name,
            Look {
                size,
                rivals: Rivals::None,
                sighting: Some(sighting),
                in_feed: None,
                in_list,
                in_dest_feed: None,
            },
        )
    }

    pub(crate) fn listed_all(&mut self) {
        self.comparison = Comparison::Listed;
    }

    fn add(&mut self, name: &str, new: Look) -> Option<Look> {
        match self.busy.entry(name.into()) {
            Entry::Vacant(entry) => {
                entry.insert(None);
                return Some(new);
            }
            Entry::Occupied(entry) => match entry.into_mut() {
                Some(next) => {
                    (next.size, next.sighting) = (new.size, new.sighting.or(next.sighting));
                    next.rivals = match (next.rivals, new.rivals) {
                        (Rivals::None, only) | (only, Rivals::None) => only,
                        _ => Rivals::Any,
                    };
                    // The earlier ticket holds the place for both.
                    self.feed.end(next.in_feed.and(new.in_feed));
                    self.list.end(next.in_list.and(new.in_list));
                    self.dest_feed.end(next.in_dest_feed.and(new.in_dest_feed));
                    next.in_dest_feed = next.in_dest_feed.or(new.in_dest_feed);
                    next.in_feed = next.in_feed.or(new.in_feed);
                    next.in_list = next.in_list.or(new.in_list);
                }
                next => *next = Some(new),
            },
        }
        None
    }

    /// Notes that a look has succeeded, and gives the name's next.
    pub(crate) fn done(&mut self, name: &str, look: Look) -> Option<Look> {
        self.feed.end(look.in_feed);
        self.list.end(look.in_list);
        self.dest_feed.end(look.in_dest_feed);
        let next = self.busy.get_mut(name)?.take();
        if next.is_none() {
            self.busy.remove(name);
        }
        next
    }

    /// Every change before this has been dealt with.
    pub(crate) fn mark(&self) -> &Mark {
        self.feed.tail()
    }

    /// The same for the destination's feed, if that is followed.
    pub(crate) fn dest_mark(&self) -> Option<&Mark> {
        Some(self.dest_feed.tail()).filter(|it| !it.cursor.is_empty())
    }

    pub(crate) fn compared_to(&self) -> Option<&String> {
        (self.comparison != Comparison::Over).then(|| self.list.tail())
    }

    /// Ends a comparison, once the changes that were made during it have been dealt with too.
    pub(crate) fn review(&mut self, now: Instant) {
        self.comparison = match self.comparison {
            Comparison::Listed if self.list.unended() == 0 => Comparison::EndedAt(now),
            Comparison::EndedAt(time) if self.mark().passed > Some(time) => Comparison::Over,
            same => same,
        };
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn seen(version: Option<u64>) -> Sighting {
        Sighting { version, at: Instant::now() }
    }

    #[test]
    fn the_place_passes_no_change_whose_name_has_not_been_looked_at_since() {
        let mut backlog = Backlog::new("0".into(), None);
        let first = backlog.changed("a", seen(Some(1)), 1, "1".into()).unwrap();
        let other = backlog.changed("b", seen(Some(1)), 1, "2".into()).unwrap();
        assert_eq!(backlog.changed("a", seen(Some(2)), 2, "3".into()), None);
        assert_eq!(backlog.changed("a", seen(Some(3)), 3, "4".into()), None);
        backlog.reached("5".into(), Some(Instant::now()));

        assert_eq!(backlog.done("b", other), None);
        assert_eq!(backlog.mark().cursor, "0");
        let second = backlog.done("a", first).unwrap();
        assert_eq!((second.size, second.rivals), (3, Rivals::Any));
        assert_eq!((&*backlog.mark().cursor, backlog.mark().passed), ("2", None));
        assert_eq!(backlog.done("a", second), None);
        assert_eq!((&*backlog.mark().cursor, backlog.names()), ("5", 0));
    }

    #[test]
    fn a_comparison_ends_only_after_the_changes_that_were_made_during_it() {
        let (mut backlog, start) = (Backlog::new("0".into(), Some(String::new())), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let [a, b] = ["a", "b"].map(|name| backlog.listed(name, seen(Some(1)), 1).unwrap());
        backlog.listed_all();
        backlog.done("a", a);
        backlog.review(at(1));
        backlog.reached("0".into(), Some(at(2)));
        backlog.review(at(3));
        assert_eq!(backlog.compared_to().unwrap(), "a");

        backlog.done("b", b);
        backlog.review(at(4));
        let delete = backlog.changed("b", seen(None), 0, "1".into()).unwrap();
        backlog.reached("1".into(), Some(at(5)));
        backlog.review(at(6));
        assert_eq!((delete.rivals, &**backlog.compared_to().unwrap()), (Rivals::Any, "b"));
        backlog.done("b", delete);
        backlog.review(at(7));
        assert_eq!(backlog.compared_to(), None);
    }
}
