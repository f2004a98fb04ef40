//! All that one member knows of its shard, with no word from the others.

use super::message::Payload;
use super::{DiskError, LogPosition, LogReader, LogState, Store, StoredLog};

const BATCH_BYTES: u64 = 4 << 20;

/// Applies every entry that `store` lacks, committed or not. One that was not committed had no
/// answer, so its write may still take effect.
pub(crate) fn apply_whole_log(
    store: &mut impl Store,
    log: &impl LogReader,
    stored: &StoredLog,
) -> Result<(), DiskError> {
    let (LogState { trimmed, term_starts, .. }, mut applied) = (&stored.state, store.applied());
    let at = applied.position;
    if at.index < trimmed.index {
        return Err(DiskError::Failed("the log no longer reaches back to the store".into()));
    }
    // The store is a copy of another member's, and the log has yet to be cleared.
    if term_starts.iter().rfind(|it| it.index <= at.index).unwrap_or(trimmed).term != at.term {
        return Ok(());
    }
    while applied.position.index < stored.last_index {
        let mut effects = Vec::new();
        for entry in log.read(applied.position.index + 1, stored.last_index + 1, BATCH_BYTES)? {
            applied.position = LogPosition::of(&entry);
            let payload = Payload::parse(entry.data)?;
            applied.clock_ms = payload.clock_ms.unwrap_or(applied.clock_ms);
            for effect in payload.into_effects() {
                effects.push(effect?);
                applied.last_write = applied.position.index;
            }
        }
        store.apply(effects, applied)?;
    }
    Ok(())
}
