//! The source shard's part in moving a range. The client's `Moves` says how these steps fit together.

use super::view::View;
use crate::Result;
use crate::context::Effect;
use crate::format::commands::{Action, Changes, Entry, Release};
use crate::format::guard::Departure;
use crate::format::keys::{MoveKeys, Space};
use crate::format::records::Counter;
use crate::format::replies::Reply;
use keelhaul_model::Epoch;

/// Whether `action` is one of these steps, which a freeze does not stop.
pub(super) fn is_step(action: &Action) -> bool {
    use Action::{BeginMove, Freeze, Release, Thaw};
    matches!(action, BeginMove(_) | Freeze(_) | Thaw(_) | Release(_))
}

/// Appends to the move's log what the command has done to the keys that are departing.
pub(super) fn log(view: &mut View<'_>, departure: &Departure) -> Result<()> {
    let departs = |entry: &Entry| match entry.key.split_first() {
        Some((&letter, _)) if Space::BY_RANGE.iter().any(|&it| it as u8 == letter) => true,
        Some((&letter, position)) => {
            Space::BY_POSITION.iter().any(|&space| space as u8 == letter)
                && *position >= *departure.start
        }
        None => false,
    };
    let entry = |effect: &Effect| match effect {
        Effect::Put(key, value) => Some(Entry { key: key.clone(), value: Some(value.clone()) }),
        Effect::Delete(key) => Some(Entry::absent(key.clone())),
        // Only a swap has these, and no swap is addressed to a range.
        Effect::DeleteSpan(..) | Effect::Ingest(_) => None,
    };
    let writes: Vec<_> = view.effects.iter().filter_map(entry).filter(departs).collect();
    if !writes.is_empty() {
        let keys = MoveKeys(departure.epoch);
        let length = view.count(&keys.log_length())?;
        view.put(keys.log_entry(length), &Changes { writes });
        view.put(keys.log_length(), &Counter { value: length.saturating_add(1) });
    }
    Ok(())
}

pub(super) fn begin(view: &mut View<'_>, departure: Departure) -> Reply {
    if view.guard.departure.is_some() || view.has(&MoveKeys(departure.epoch).called_off()) {
        return Reply::DECLINED;
    }
    set_departure(view, Some(departure))
}

pub(super) fn freeze(view: &mut View<'_>, epoch: Epoch) -> Reply {
    match view.guard.departure.clone() {
        Some(old) if old.epoch == epoch && !old.frozen => {
            let freezes = old.freezes.saturating_add(1);
            set_departure(view, Some(Departure { frozen: true, freezes, ..old }))
        }
        _ => Reply::DECLINED,
    }
}

/// This is always safe, since the release checks the log and not the freeze.
pub(super) fn thaw(view: &mut View<'_>, frozen: &Departure) -> Reply {
    if view.guard.departure.as_ref() != Some(frozen) {
        return Reply::DECLINED;
    }
    set_departure(view, Some(Departure { frozen: false, ..frozen.clone() }))
}

/// What stays behind gets the move's epoch too, so every older map is refused.
pub(super) fn release(view: &mut View<'_>, release: Release) -> Result<Reply> {
    let Release { epoch, delivered } = release;
    let keys = MoveKeys(epoch);
    let is_departing = view.guard.departure.as_ref().is_some_and(|it| it.epoch == epoch);
    if !is_departing || view.count(&keys.log_length())? != delivered {
        return Ok(Reply::DECLINED);
    }
    view.guard.epoch = epoch;
    view.put(keys.leftovers(), &());
    view.put(MoveKeys::RELEASED, &Counter { value: epoch.0 });
    Ok(set_departure(view, None))
}

fn set_departure(view: &mut View<'_>, departure: Option<Departure>) -> Reply {
    view.guard.departure = departure;
    view.save_guard();
    Reply::DONE
}
