//! Reads back what a node holds of a group that it has joined, before another node's copies are dropped.
//!
//! Those chunks may have lain on a disk that was away or failing, and the index cannot vouch for them.
//! What comes after the node has joined is verified as it is written.

use keelhaul_model::{ColumnId, Epoch};

use super::chunk::ChunkKey;
use super::shared::ReadBack;
use super::{Error, Store};

/// One step reads so many chunks, or about so many bytes.
const STEP_CHUNKS: usize = 32;
const STEP_BYTES: u32 = 1 << 20;

impl Store {
    /// Does nothing if it has begun at `epoch`, or later.
    pub(crate) fn begin_read_back(&self, column: ColumnId, epoch: Epoch) {
        let last = self.core.index.read().times(column).map(|(_, last)| ChunkKey::last_at(last));
        let mut read_backs = self.core.read_backs.lock();
        let read_back = read_backs.entry(column).or_default();
        if read_back.epoch < epoch {
            *read_back = ReadBack { epoch, read: None, last };
        }
    }

    /// Takes one step, and says whether that was the last.
    pub(crate) async fn read_back(&self, column: ColumnId) -> Result<bool, Error> {
        let from = self.core.read_backs.lock().get(&column).copied().unwrap_or_default();
        if from.read >= from.last {
            return Ok(true);
        }
        self.blocking(move |core| {
            let page = core.index.read().page(column, from.read, STEP_CHUNKS);
            let (mut read, mut bytes) = (from.last, 0);
            for sealed in page.iter().filter(|it| Some(it.key) <= from.last) {
                core.examine((column, sealed.key))?;
                (read, bytes) = (Some(sealed.key), bytes + sealed.stored_size());
                if bytes >= STEP_BYTES {
                    break;
                }
            }
            let mut read_backs = core.read_backs.lock();
            let Some(now) = read_backs.get_mut(&column).filter(|it| it.epoch == from.epoch) else {
                return Ok(false);
            };
            now.read = now.read.max(read);
            Ok(now.read >= now.last)
        })
        .await
    }
}
