//! The events that have yet to be delivered, and the place that is safe to save meanwhile. No I/O.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use keelhaul_feed::{Ticket, Trail};
use tokio::time::Instant;

use crate::event::Event;

/// Beyond so many, the feed is not read.
const MOST_EVENTS: usize = 1 << 14;

const FIRST_PAUSE: Duration = Duration::from_millis(50);

/// For one event that is refused, and for all while none is taken.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const LONGEST_REST: Duration = Duration::from_secs(5);

/// How far the reading has got.
#[derive(Clone, Debug, Default)]
pub(crate) struct Mark {
    pub(crate) cursor: String,
    /// While every object is being announced: the name up to which that has been done.
    pub(crate) listed_to: Option<String>,
    /// It is after every write that had succeeded by then.
    pub(crate) passed: Option<Instant>,
}

/// An event on its way.
#[derive(Debug)]
pub(crate) struct Letter {
    pub(crate) event: Event,
    ticket: Ticket,
    failures: u32,
}

pub(crate) struct Outbox {
    trail: Trail<Arc<Mark>>,
    /// Each name's first letter is in one of these two, or is being posted.
    ready: VecDeque<Letter>,
    paused: BTreeMap<(Instant, Ticket), Letter>,
    /// Its others.
    behind: BTreeMap<String, VecDeque<Letter>>,
    /// How many posts have failed since one succeeded, and when the next may go.
    failures: u32,
    rests_until: Option<Instant>,
}

impl Outbox {
    pub(crate) fn new(mark: Mark) -> Self {
        let (ready, paused, behind) = Default::default();
        Self {
            trail: Trail::at(mark.into()),
            ready,
            paused,
            behind,
            failures: 0,
            rests_until: None,
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.trail.unended()
    }

    pub(crate) fn has_room(&self) -> bool {
        self.len() < MOST_EVENTS
    }

    /// Every event before this has been delivered.
    pub(crate) fn mark(&self) -> &Mark {
        self.trail.tail()
    }

    /// Takes the events that lead up to `mark`.
    pub(crate) fn add(&mut self, events: Vec<Event>, mark: Mark) {
        for event in events {
            let ticket = self.trail.begin(self.trail.head.clone());
            let letter = Letter { event, ticket, failures: 0 };
            match self.behind.entry(letter.event.name.clone()) {
                Entry::Occupied(behind) => behind.into_mut().push_back(letter),
                Entry::Vacant(behind) => {
                    behind.insert(VecDeque::new());
                    self.ready.push_back(letter);
                }
            }
        }
        self.trail.head = mark.into();
    }

    /// Up to `most` letters for one post, if one may go now.
    pub(crate) fn take(&mut self, most: usize, now: Instant) -> Option<Vec<Letter>> {
        if self.rests_until.is_some_and(|it| it > now) {
            return None;
        }
        // While the receiver fails, one that has not been tried is the likeliest to be taken.
        let prefers_new = self.failures > 0 && !self.ready.is_empty();
        let is_due = self.paused.first_key_value().is_some_and(|it| it.0.0 <= now);
        let letters = if is_due && !prefers_new {
            // Alone, so that one which is refused takes no other with it.
            Vec::from_iter(self.paused.pop_first().map(|it| it.1))
        } else {
            self.ready.drain(..most.min(self.ready.len())).collect()
        };
        if !letters.is_empty() && self.rests_until.is_some() {
            self.rests_until = Some(now + self.rest());
        }
        Some(letters).filter(|it| !it.is_empty())
    }

    /// When `take` may have more to give, if nothing else happens.
    pub(crate) fn next_due(&self) -> Option<Instant> {
        let paused = self.paused.first_key_value().map(|it| it.0.0);
        if self.ready.is_empty() {
            paused?.max(self.rests_until.or(paused)?).into()
        } else {
            self.rests_until
        }
    }

    pub(crate) fn delivered(&mut self, letters: Vec<Letter>) {
        (self.failures, self.rests_until) = (0, None);
        for Letter { event, ticket, .. } in letters {
            self.trail.end(Some(ticket));
            match self.behind.get_mut(&event.name).and_then(VecDeque::pop_front) {
                Some(next) => self.ready.push_back(next),
                None => _ = self.behind.remove(&event.name),
            }
        }
    }

    /// A letter that fails holds back the place and its own name, and no other. When new ones keep
    /// failing too, it is the receiver's fault, and all rest.
    pub(crate) fn failed(&mut self, letters: Vec<Letter>, now: Instant) {
        let is_new = letters.iter().any(|it| it.failures == 0);
        if is_new || self.rests_until.is_some() {
            self.failures = self.failures.saturating_add(1);
            self.rests_until = Some(now + self.rest());
        }
        for letter in letters {
            let due = now + pause(letter.failures).min(LONGEST_PAUSE);
            let failures = letter.failures.saturating_add(1);
            self.paused.insert((due, letter.ticket), Letter { failures, ..letter });
        }
    }

    /// It doubles for every eighth failure, since many posts fail together.
    fn rest(&self) -> Duration {
        pause(self.failures / 8).min(LONGEST_REST)
    }
}

fn pause(failures: u32) -> Duration {
    FIRST_PAUSE * (1 << failures.min(16))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(outbox: &mut Outbox, names: &str, cursor: &str) {
        let event = |name: &str| Event {
            name: name[..1].into(),
            version: name.len() as u64,
            ..Event::default()
        };
        outbox.add(
            names.split(' ').map(event).collect(),
            Mark { cursor: cursor.into(), ..Mark::default() },
        );
    }

    fn shown(letters: &[Letter]) -> String {
        Vec::from_iter(letters.iter().map(|it| it.event.name.repeat(it.event.version as usize)))
            .join(" ")
    }

    #[test]
    fn a_refused_event_holds_back_the_place_and_its_own_name_only() {
        let (mut outbox, mut now) = (Outbox::new(Mark::default()), Instant::now());
        add(&mut outbox, "a b aa", "1");
        add(&mut outbox, "bb", "2");
        let both = outbox.take(9, now).unwrap();
        assert!(shown(&both) == "a b" && outbox.take(9, now).is_none());
        outbox.failed(both, now);
        let mut delivered = Vec::new();
        for _ in 0..20 {
            now = outbox.next_due().unwrap_or(now).max(now);
            match outbox.take(9, now).unwrap() {
                refused if shown(&refused) == "a" => outbox.failed(refused, now),
                taken => (delivered.push(shown(&taken)), outbox.delivered(taken)).1,
            }
        }
        assert_eq!((delivered, &*outbox.mark().cursor), (vec!["b".into(), "bb".to_owned()], ""));
        add(&mut outbox, "c", "3");
        assert!(outbox.next_due().is_none(), "one refused event makes no other wait");

        for expected in ["a", "c", "aa"] {
            let letters = outbox.take(1, now + LONGEST_PAUSE).unwrap();
            assert_eq!((&*shown(&letters), &*outbox.mark().cursor), (expected, ""));
            outbox.delivered(letters);
        }
        assert_eq!((&*outbox.mark().cursor, outbox.len(), outbox.behind.len()), ("3", 0, 0));
    }

    #[test]
    fn a_dead_receiver_is_tried_ever_less_often_and_then_at_full_speed_again() {
        let (mut outbox, start) = (Outbox::new(Mark::default()), Instant::now());
        let events = (0..1000).map(|it| Event { name: it.to_string(), ..Event::default() });
        outbox.add(events.collect(), Mark::default());
        let (mut now, mut posts) = (start, 0);
        while now < start + Duration::from_secs(600) {
            let letters = outbox.take(1, now).unwrap();
            outbox.failed(letters, now);
            (posts, now) =
                (posts + 1, outbox.next_due().filter(|it| *it <= now + LONGEST_REST).unwrap());
        }
        assert!(posts < 200, "{posts}");
        let letters = outbox.take(1, now).unwrap();
        assert!(outbox.take(1, now).is_none());
        outbox.delivered(letters);
        assert_eq!(std::iter::from_fn(|| outbox.take(1, now)).count(), 999);
    }
}
