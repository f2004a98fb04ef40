//! The overrides for which the shard may still need a [pardon](super::lineage).
//!
//! Each has a random id. A member puts that on its disk before it acts on the override, or on any
//! message of a member that knows of it, and tells it ahead of its own messages. So no leader can owe
//! its place to an override without knowing of it, whoever has restarted since.

use parking_lot::Mutex;

use super::{Run, blocking};
use crate::engine::Engine;
use crate::member::DiskError;

/// So many all have room in the lineage. An operator who goes on overriding gets no more pardons.
const MAX_UNPARDONED: usize = 8;
const MAX_PARDONED: usize = 64;

pub(super) struct Overrides {
    /// They are on the disk.
    unpardoned: Mutex<Vec<u64>>,
    /// The others may go on telling of these for a while. It is held while the disk is written.
    pardoned: tokio::sync::Mutex<Vec<u64>>,
}

impl Overrides {
    pub(super) fn new(mut unpardoned: Vec<u64>) -> Self {
        unpardoned.truncate(MAX_UNPARDONED);
        Self { unpardoned: unpardoned.into(), pardoned: Default::default() }
    }

    pub(super) fn unpardoned(&self) -> Vec<u64> {
        self.unpardoned.lock().clone()
    }
}

impl<E: Engine> Run<E> {
    pub(super) async fn learn_override(&self, id: u64) -> Result<(), DiskError> {
        let pardoned = self.overrides.pardoned.lock().await;
        let known = self.overrides.unpardoned();
        if !pardoned.contains(&id) && !known.contains(&id) && known.len() < MAX_UNPARDONED {
            let folder = self.folder.clone();
            blocking(move || Ok(folder.keep_override(id)?)).await?;
            self.overrides.unpardoned.lock().push(id);
        }
        Ok(())
    }

    /// Asks for the pardon of each, and forgets those that have had it.
    pub(super) async fn settle_overrides(&self) -> Result<(), DiskError> {
        for id in self.overrides.unpardoned() {
            if !self.pardon(id).await {
                break;
            }
            let (mut pardoned, folder) =
                (self.overrides.pardoned.lock().await, self.folder.clone());
            blocking(move || Ok(folder.forget_override(id)?)).await?;
            self.overrides.unpardoned.lock().retain(|it| *it != id);
            pardoned.insert(0, id);
            pardoned.truncate(MAX_PARDONED);
        }
        Ok(())
    }
}
