//! Keeps what is known of damage through restarts, so that a loss never turns back into health (P1.h).

use std::io;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::chunk::Damage;

use super::chunk::{ChunkKey, block_count};
use super::index::Sealed;
use super::read::is_lost;
use super::{Core, Error, Store};
use crate::disk::Reach;

/// The superblock names at most this many damaged chunks, in about 300 KiB. While any of them is left,
/// the cluster is unhealthy, and the list is filled up again as they are dealt with.
const MAX_DAMAGE_SAVED: usize = 10_000;

const READ_BLOCKS: usize = 16;

impl Store {
    pub(crate) async fn until_damage_is_found(&self) {
        self.core.damage_found.notified().await;
    }

    pub(crate) async fn save_damage(&self) -> Result<(), Error> {
        self.blocking(|core| {
            core.edit_superblock(|next| next.damage = core.index.read().damage(MAX_DAMAGE_SAVED))
        })
        .await
    }
}

impl Core {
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
