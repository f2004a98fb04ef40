//! The generation that the folder belongs to, and what `keelhaul recover` is told of it.

use keelhaul_catalog::transport::recovery::{Account, Place, Successions, Tenure};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::chunk::Chunk;
use keelhaul_queue::RequestContext;

use super::{ChunkKey, Error, Store, Superblock, successions};
use crate::disk::Disk;

impl Superblock {
    /// Takes a folder of an earlier generation into this one, with its chunks. If its disk cannot be
    /// written, the next start does so again.
    pub(super) fn enter(&mut self, disk: &dyn Disk, generation: u64) {
        if self.tenure.unwrap_or_default().generation < generation {
            self.tenure = Some(Tenure::new(generation));
            if let Err(error) = self.save(disk) {
                tracing::warn!(%error, "cannot record this folder's new generation");
            }
        }
    }

    /// Notes that were saved under another are void: they are of another disk, or another generation.
    pub(super) fn seal_of_notes(&self) -> u64 {
        self.disk_id ^ self.tenure.unwrap_or_default().generation
    }
}

impl Store {
    pub(crate) fn tenure(&self) -> Tenure {
        self.core.superblock.lock().tenure.unwrap_or_default()
    }

    pub(crate) async fn retire(&self) -> Result<(), Error> {
        let end = |next: &mut Superblock| next.tenure.get_or_insert_default().has_ended = true;
        self.unless_hung(self.blocking(move |core| core.edit_superblock(end))).await?
    }

    pub(crate) async fn successions(&self, from: Place) -> Result<Successions, Error> {
        self.unless_hung(self.blocking(move |core| Ok(successions::read(&*core.files.disk, from)?)))
            .await?
    }

    /// Whether it has a copy or a piece of each, damaged or not.
    pub(crate) fn has_any_of(&self, chunks: &[Chunk]) -> Vec<bool> {
        let index = self.core.index.read();
        let has = |it: &Chunk| index.get(it.column_id(), ChunkKey::try_from(it.id).ok()?);
        chunks.iter().map(|chunk| has(chunk).is_some()).collect()
    }

    /// That of its copy or its piece. It is empty if that is missing or damaged.
    pub(crate) async fn first_block_of(&self, chunk: Chunk) -> Result<Vec<u8>, Error> {
        let (key, buffers) = (ChunkKey::try_from(chunk.id)?, vec![Box::new([0; BLOCK_SIZE])]);
        match self.read(chunk.column_id(), key, 0, buffers, &RequestContext::BACKGROUND).await {
            Ok(mut read) => {
                Ok(read.next().map_or(Vec::new(), |(block, it)| block[..it.length].into()))
            }
            Err(Error::Missing | Error::Damaged) => Ok(Vec::new()),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn account(&self) -> Account {
        let core = &self.core;
        let (columns, schemes) = {
            let index = core.index.read();
            let scheme = |column| Some(i32::from(index.page(column, None, 1).pop()?.role.scheme()));
            index.columns().into_iter().filter_map(|it| Some((it.0, scheme(it)?))).unzip()
        };
        let recorded = core.superblock.lock().min_epochs().into_values().max();
        let epoch = recorded.max(core.epochs.map_epoch()).unwrap_or_default().0;
        let name = core.superblock.lock().node_name.clone();
        Account {
            name,
            tenure: self.tenure(),
            notes: core.notes.without_entries(),
            columns,
            schemes,
            epoch,
            ..Account::default()
        }
    }
}
