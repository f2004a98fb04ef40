//! The trace: what every process logs, with the true time, and the simulator's own lines among it.

use std::fmt::{self, Write};

use tracing::field::Field;
use tracing::span::{Attributes, Id, Record};
use tracing::{Event, Level, Metadata, Subscriber};

use super::verdict::count;
use crate::kernel::{self, Pid};

/// What a keeper logs of each lost chunk.
pub(super) const LOSS: &str = "no copy is left of part of an object";

/// And of each pass over the catalog that an event has called for.
pub(super) const URGENT_PASS: &str = "auditing the disks at once";

pub(super) const MOVING: &str = "a key range is moving";

/// What a gateway or a keeper logs when it takes a storage node for down.
pub(super) const LINK_DOWN: &str = "storage link is down";

/// Counted when a member says that only an operator's word can end its wait.
pub(super) const AWAITS_WORD: &str = "a shard waited for an operator's word";

/// Log messages that show a history to have reached something rare, and so are counted.
pub(crate) const MILESTONES: [&str; 13] = [
    "another keeper has taken part",
    "leaving out the groups that cannot have been harmed",
    "evening out the shards",
    LOSS,
    URGENT_PASS,
    "a chunk is damaged",
    MOVING,
    LINK_DOWN,
    "a storage node is down",
    "copied another member's store",
    "dropping a seal whose write was torn",
    "no longer leading",
    "set the damaged files aside, to start with none",
];

/// Prints what is logged at this level or above. Printing changes nothing in the history.
pub(super) struct Trace(pub(super) Option<Level>);

impl Subscriber for Trace {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && *metadata.level() <= self.0.unwrap_or(Level::INFO).max(Level::INFO)
    }

    fn event(&self, event: &Event<'_>) {
        let (mut message, mut fields) = (String::new(), String::new());
        let level = *event.metadata().level();
        let is_printed = self.0.is_some_and(|least| level <= least);
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            if (&*message, field.name()) == ("not ready", "reason")
                && format!("{value:?}").contains("cannot show that their disks are not old copies")
            {
                count(AWAITS_WORD);
            }
            let _ = match field.name() {
                "message" => write!(message, "{value:?}"),
                name if is_printed => write!(fields, " {name}={value:?}"),
                _ => Ok(()),
            };
        });
        if is_printed {
            let (time, name) = (kernel::now().as_secs_f64(), Pid::current().name());
            println!("{time:11.6} {name:12} {level:5} {message}{fields}");
        }
        // Debug lines come here only when they are printed, so counting them would change the report.
        if level <= Level::INFO && MILESTONES.contains(&&*message) {
            count(message);
        }
    }

    fn new_span(&self, _: &Attributes<'_>) -> Id {
        Id::from_u64(1)
    }

    fn record(&self, _: &Id, _: &Record<'_>) {}

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, _: &Id) {}

    fn exit(&self, _: &Id) {}
}
