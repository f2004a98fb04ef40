//! An object as the body of an upload, which may go to another cluster.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::limits::{MAX_CHUNK_BYTES, SMALL_BYTES};

use crate::{Client, Download, GetOptions, ObjectInfo, Pages, Result, Source, Tag};

/// How much is taken from the download at a time, and held outside the budget.
const PIECE_BYTES: usize = 8 * BLOCK_SIZE;

/// One version of an object, with its tag. It is fetched only as fast as the upload takes it, and the
/// upload is saved only if it has the object's checksum.
pub struct ObjectSource {
    object: Arc<Object>,
    /// The bytes from `offset` on that have been fetched.
    piece: Bytes,
    offset: u64,
    /// Of what follows `piece`.
    download: Option<Box<Download>>,
}

#[derive(Clone)]
struct Object {
    client: Client,
    bucket: String,
    name: String,
    info: ObjectInfo,
}

impl ObjectSource {
    /// Begins to read the current object, or else `version`. A small one is read whole.
    pub async fn open(
        client: &Client,
        bucket: &str,
        name: &str,
        version: Option<u64>,
    ) -> Result<Self> {
        let download =
            client.get(bucket, name, GetOptions { version, ..GetOptions::default() }).await?;
        let info = download.info().clone();
        let (piece, download) = match info.size <= SMALL_BYTES {
            true => (download.bytes().await?, None),
            false => (Bytes::new(), Some(Box::new(download))),
        };
        let object =
            Object { client: client.clone(), bucket: bucket.into(), name: name.into(), info };
        Ok(Self { object: Arc::new(object), piece, offset: 0, download })
    }

    /// The version that it reads.
    pub fn info(&self) -> &ObjectInfo {
        &self.object.info
    }

    /// The same, for a copy that is to have another tag.
    #[must_use]
    pub fn with_tag(mut self, tag: Tag) -> Self {
        Arc::make_mut(&mut self.object).info.tag = Some(tag);
        self
    }

    fn piece_end(&self) -> u64 {
        self.offset + self.piece.len() as u64
    }

    async fn fetch(&mut self, offset: u64) -> Result<()> {
        let is_next = offset == self.piece_end();
        self.download.take_if(|it| !is_next || it.range().end == offset);
        (self.piece, self.offset) = (Bytes::new(), offset);
        let download = match &mut self.download {
            Some(download) => download,
            none => none.insert(Box::new(self.object.get_from(offset).await?)),
        };
        let mut next = download.next().await?;
        let mut piece = Vec::with_capacity(PIECE_BYTES);
        while let Some(chunk) = next.take() {
            piece.extend_from_slice(&chunk);
            if piece.len() + BLOCK_SIZE <= PIECE_BYTES {
                next = download.try_next();
            }
        }
        self.piece = piece.into();
        Ok(())
    }
}

impl Object {
    /// It stops where a part of a parallel upload may end, so that nothing is read ahead in vain.
    async fn get_from(&self, offset: u64) -> Result<Download> {
        let range = offset..(offset + 1).next_multiple_of(MAX_CHUNK_BYTES as u64);
        let (range, version) = (Some(range.into()), Some(self.info.version));
        let options = GetOptions { range, version, ..GetOptions::default() };
        self.client.get(&self.bucket, &self.name, options).await
    }
}

/// Each clone reads by itself, and may need the very slot that the original has.
impl Clone for ObjectSource {
    fn clone(&self) -> Self {
        let Self { object, piece, offset, download } = self;
        download.iter().for_each(|it| it.rest());
        Self { object: object.clone(), piece: piece.clone(), offset: *offset, download: None }
    }
}

impl Source for ObjectSource {
    fn size(&self) -> Option<u64> {
        Some(self.info().size)
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        if offset >= self.info().size {
            return Ok(0);
        } else if !(self.offset..self.piece_end()).contains(&offset) {
            self.fetch(offset).await?;
        }
        Ok(self.piece_end() - offset)
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        Ok(pages.copy_from(&self.piece[(offset - self.offset) as usize..]))
    }

    async fn confirm(&mut self, checksum: u64) -> io::Result<()> {
        match checksum == self.info().checksum {
            true => Ok(()),
            false => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "the copy's checksum is not the object's",
            )),
        }
    }

    fn tag(&self) -> Option<Tag> {
        self.info().tag.clone()
    }
}
