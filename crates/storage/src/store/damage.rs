//! Keeps what is known of damage through restarts, so that a loss never turns back into health (P1.h).
//!
//! The superblock lists the damaged chunks. If it has no room for them all, it says so, and the next
//! process has *forgotten* damage until it has read every chunk again. The cluster is unhealthy meanwhile.
//! The same goes for a disk whose scrub is overdue, or that has been out of use.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use keelhaul_model::chunk::Damage;
use keelhaul_model::{BLOCK_SIZE, now_ms};

use super::chunk::{ChunkKey, block_count};
use super::read::is_lost;
use super::sealed::Sealed;
use super::{Core, Error, Store};
use crate::disk::Reach;

/// The superblock names at most this many damaged chunks, in about 300 KiB.
const MAX_DAMAGE_SAVED: usize = 10_000;

const READ_BLOCKS: usize = 16;

/// A folder that has been out of use for longer is an old copy, or has been on a shelf or under repair.
/// Shorter would have a rolling restart wait for a scrub of each machine that is slow to boot.
const LONGEST_RESTART: Duration = Duration::from_secs(3600);

impl Store {
    pub(crate) async fn until_damage_is_found(&self) {
        self.core.damage_found.notified().await;
    }

    /// Also saves how far the scrubber has looked for more.
    pub(crate) async fn save_damage(&self) -> Result<(), Error> {
        self.blocking(|core| {
            core.edit_superblock(|next| {
                let scrubbed_ms = *core.scrubbed_ms.lock();
                let has_forgotten = core.has_forgotten_damage.load(SeqCst);
                // First, so that all the damage that was found before that place is saved with it.
                next.scrub_place = *core.scrub_place.lock();
                next.scrubbed_ms = scrubbed_ms;
                next.damage = core.index.read().damage(MAX_DAMAGE_SAVED);
                next.has_unlisted_damage = has_forgotten || next.damage.len() == MAX_DAMAGE_SAVED;
            })
        })
        .await
    }

    /// For a start: how soon a pass must end, if one must in every `period`. It is zero if that is too late
    /// already, and the store then has forgotten damage.
    pub(crate) fn require_scrub_within(&self, period: Duration) -> Duration {
        let since = |then_ms: u64| Duration::from_millis(now_ms().saturating_sub(then_ms));
        let formatted_ms = self.core.superblock.lock().formatted_ms;
        let read_ms =
            Some(*self.core.scrubbed_ms.lock()).filter(|it| *it > 0).unwrap_or(formatted_ms);
        let used_ms = self.core.notes.last_used_ms;
        let has_returned = used_ms > 0 && since(used_ms) > LONGEST_RESTART;
        let left =
            if has_returned { Duration::ZERO } else { period.saturating_sub(since(read_ms)) };
        if left.is_zero() {
            self.require_scrub();
        }
        left
    }

    /// Makes the cluster unhealthy until a pass ends.
    pub(crate) fn require_scrub(&self) {
        self.core.has_forgotten_damage.store(true, SeqCst);
        self.core.damage_found.notify_one();
    }

    /// It must be asked before the index is, since a scrub marks chunks there and then ends this.
    pub(crate) fn has_forgotten_damage(&self) -> bool {
        self.core.has_forgotten_damage.load(SeqCst)
    }
}

impl Core {
    /// For the end of a whole pass of the scrubber.
    pub(super) fn note_all_checked(&self) {
        *self.scrubbed_ms.lock() = now_ms();
        if self.has_forgotten_damage.swap(false, SeqCst) {
            self.damage_found.notify_one();
        }
    }

    /// Reads again the chunks that an earlier process found damaged. The error may have passed, or
    /// the chunk have been mended since.
    pub(super) fn check_known_damage(&self) -> io::Result<()> {
        let known = self.superblock.lock().damage.clone();
        for Damage { column, id } in known {
            let sealed =
                ChunkKey::try_from(id).ok().and_then(|it| self.index.read().get(column, it));
            if let Some(sealed) = sealed
                && !self.reads_back(&sealed)?
            {
                self.index.write().mark_damaged(column, &sealed);
            }
        }
        Ok(())
    }

    /// Whether every block of a record can be read, and is right. One failed read is no proof.
    pub(super) fn reads_back(&self, sealed: &Sealed) -> io::Result<bool> {
        let mut buffers = vec![Box::new([0; BLOCK_SIZE]); READ_BLOCKS];
        for first in (0..block_count(sealed.stored_size()).max(1)).step_by(READ_BLOCKS) {
            let mut read = || self.read(sealed, first, &mut buffers, Reach::PastCache);
            match read().or_else(|_| read()) {
                Err(error) if is_lost(&error) => return Ok(false),
                read => drop(read?),
            }
        }
        Ok(true)
    }
}
