//! Keeps what is known of damage through restarts, so that a loss never turns back into health (P1.h).
//!
//! The superblock lists the damaged chunks. If it has no room for them all, it says so, and the next
//! process has *forgotten* damage until it has read every chunk again. The cluster is unhealthy meanwhile.
//! The same goes for a disk that has lain unread for longer than a running node would let it.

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

    /// For a start: has every chunk read again, if no pass has ended within `period`.
    pub(crate) fn require_scrub_within(&self, period: Duration) {
        let scrubbed_ms = *self.core.scrubbed_ms.lock();
        if scrubbed_ms > 0 && Duration::from_millis(now_ms().saturating_sub(scrubbed_ms)) > period {
            self.core.has_forgotten_damage.store(true, SeqCst);
        }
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
