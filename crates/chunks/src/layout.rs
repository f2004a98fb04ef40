//! Layouts: growing them, folding long ones into manifest chunks, and finding an offset in them.
//!
//! No list of extents is ever longer than [`MAX_EXTENTS`], whether it is in a catalog record, a
//! checkpoint or a manifest. So an object of 1 TiB costs a stream no more memory than one of 4 GiB.

#[cfg(fuzzing)]
pub(crate) mod fuzzing;

use std::ops::Range;
use std::sync::Arc;

use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::{Chunk, Encoding, Extent, Layout, Scheme};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, Priority};
use keelhaul_mux::Account;
use prost::Message;

use crate::chunk::{Destination, OpenChunk};
use crate::client::{Shared, StorageClient};

/// An extent takes under 100 bytes, so a manifest always fits in one block.
pub const MAX_EXTENTS: usize = 64;

/// A layout can be kept to this many extents however long its object grows, by more and deeper
/// manifests: eleven levels for 8 GB.
pub const FEWEST_EXTENTS: usize = 3;

/// Adds a sealed chunk to the end of `layout`. It may then need to be [folded](fold).
pub(crate) fn push(layout: &mut Layout, chunk: Chunk) {
    layout.extents.push(Extent { chunk: Some(chunk), depth: 0, span: 0 });
}

/// Writes manifests until `layout` has at most so many extents.
pub(crate) async fn fold(
    layout: &mut Layout,
    most: usize,
    destination: &Arc<Destination>,
) -> Result<(), Error> {
    while let Some(run) = run_to_fold(&layout.extents, most) {
        let manifest = Box::pin(write_manifest(&layout.extents[run.clone()], destination)).await?;
        layout.extents.splice(run, [manifest]);
    }
    // It is kept while the upload waits for its client.
    layout.extents.shrink_to_fit();
    Ok(())
}

/// The longest run of equally deep extents, if there are too many; or else the last two, which are
/// the least deep. Folding those keeps the tree wide and shallow.
fn run_to_fold(extents: &[Extent], most: usize) -> Option<Range<usize>> {
    if extents.len() <= most.clamp(FEWEST_EXTENTS, MAX_EXTENTS) {
        return None;
    }
    let mut end = 0;
    let runs = extents.chunk_by(|a, b| a.depth == b.depth).map(|run| {
        end += run.len();
        end - run.len()..end
    });
    let last_two = extents.len() - 2..extents.len();
    let run = runs.max_by_key(Range::len).filter(|run| run.len() > 1).unwrap_or(last_two);
    Some(run.start..run.end.min(run.start + MAX_EXTENTS))
}

/// The extent that stands for `extents`, once they are in the manifest `chunk`.
fn folded(extents: &[Extent], chunk: Chunk) -> Extent {
    let depth = 1 + extents.iter().map(|extent| extent.depth).max().unwrap_or(0);
    Extent { chunk: Some(chunk), depth, span: extents.iter().map(span).sum() }
}

pub(crate) async fn write_manifest(
    extents: &[Extent],
    destination: &Arc<Destination>,
) -> Result<Extent, Error> {
    let bytes = Layout { extents: extents.to_vec(), ..Layout::default() }.encode_to_vec();
    // It is charged to no tenant: a stream's own pages may all be waiting on it.
    let Shared { config, linker, .. } = &*destination.storage.shared;
    let budget = config.manifest_memory.as_ref().unwrap_or(&linker.dialer.budget);
    let account = budget.account("").child();
    // It must survive whatever its chunks do.
    let scheme = if has_coded(extents) {
        destination.storage.topology().map.scheme()
    } else {
        Scheme::Copies
    };
    let mut lease = account.lease_units(1 + scheme.parity() as u32, 1).await;
    let mut page = lease.page().ok_or_else(|| malformed("no page to hold it"))?;
    page.extend(&bytes);
    let origin = BlockPosition { salt: rand::random(), offset: 0 };
    let block = page.into_block(origin.checksum(&bytes));
    if let Some(mut open) = OpenChunk::coded(destination.clone(), scheme, origin) {
        open.append_stripe(vec![block.clone()], lease, None, false);
        if let Ok(chunk) = open.seal().await {
            return Ok(folded(extents, chunk));
        }
    }
    // A whole stream waits for this one block, whatever its own priority.
    let (chunk, last) =
        destination.write_whole(origin, vec![block], Priority::Small, false).await?;
    last.wait().await;
    Ok(folded(extents, chunk))
}

pub(crate) fn has_coded(extents: &[Extent]) -> bool {
    extents.iter().filter_map(|extent| extent.chunk).any(|chunk| chunk.scheme().is_coded())
}

/// How many of the object's bytes `extent` stands for.
fn span(extent: &Extent) -> u64 {
    match extent.depth {
        0 => extent.chunk.map_or(0, |chunk| chunk.size.into()),
        _ => extent.span,
    }
}

/// Finds the chunk that holds an offset. It keeps the layout, and the last manifest that it read.
pub(crate) struct Seeker {
    root: Vec<Extent>,
    leaf: Vec<Extent>,
    leaf_start: u64,
}

impl Seeker {
    pub(crate) fn new(mut layout: Layout) -> Result<Self, Error> {
        if layout.encoding != Encoding::Plain as i32 {
            return Err(Error::new(ErrorKind::Unsupported, "the object's encoding is too new"));
        }
        layout.extents.shrink_to_fit();
        Ok(Self { root: layout.extents, leaf: Vec::new(), leaf_start: 0 })
    }

    /// The chunk that holds `offset`, and where it starts, if no manifest has to be read first.
    pub(crate) fn peek(&self, offset: u64) -> Option<(u64, Chunk)> {
        let (start, extent) = self.deepest_known(offset)?;
        chunk_of(&extent).ok().filter(|_| extent.depth == 0).map(|chunk| (start, chunk))
    }

    /// The chunk that holds `offset`, and where it starts.
    pub(crate) async fn seek(
        &mut self,
        offset: u64,
        storage: &StorageClient,
        account: &Account,
    ) -> Result<(u64, Chunk), Error> {
        loop {
            let (start, extent) =
                self.deepest_known(offset).ok_or_else(|| malformed("too short"))?;
            if extent.depth == 0 {
                return Ok((start, chunk_of(&extent)?));
            }
            self.leaf = Box::pin(storage.read_manifest(&extent, account)).await?;
            self.leaf_start = start;
        }
    }

    fn deepest_known(&self, offset: u64) -> Option<(u64, Extent)> {
        find(&self.leaf, self.leaf_start, offset).or_else(|| find(&self.root, 0, offset))
    }
}

/// The extent that covers `offset`, and where it starts, given that the first starts at `start`.
fn find(extents: &[Extent], mut start: u64, offset: u64) -> Option<(u64, Extent)> {
    for extent in extents {
        if offset.checked_sub(start)? < span(extent) {
            return Some((start, *extent));
        }
        start += span(extent);
    }
    None
}

impl StorageClient {
    /// Every chunk that `layout` names, manifests included. A manifest comes after all that it
    /// lists, so deleting in this order never strands a chunk.
    pub async fn chunks(&self, layout: &Layout, account: &Account) -> Result<Vec<Chunk>, Error> {
        let mut chunks = Vec::new();
        let mut unvisited = layout.extents.clone();
        while let Some(extent) = unvisited.pop() {
            chunks.push(chunk_of(&extent)?);
            if extent.depth > 0 {
                unvisited.extend(self.read_manifest(&extent, account).await?);
            }
        }
        chunks.reverse();
        Ok(chunks)
    }

    /// The extents that a manifest lists. They are less deep and cover the same span, so a
    /// descent always ends.
    pub async fn read_manifest(
        &self,
        of: &Extent,
        account: &Account,
    ) -> Result<Vec<Extent>, Error> {
        let chunk = chunk_of(of)?;
        let mut bytes = Vec::new();
        while bytes.len() < chunk.size as usize {
            let lease = account.child().lease(1).await;
            let next_block = (bytes.len() / BLOCK_SIZE) as u32;
            for block in self.read(&chunk, next_block, lease, account).await? {
                bytes.extend_from_slice(&block);
            }
        }
        parse_manifest(&bytes, of)
    }
}

fn parse_manifest(bytes: &[u8], of: &Extent) -> Result<Vec<Extent>, Error> {
    let extents = Layout::decode(bytes).map_err(|_| malformed("undecodable"))?.extents;
    let total = extents.iter().try_fold(0u64, |total, extent| total.checked_add(span(extent)));
    if total != Some(of.span) || extents.iter().any(|extent| extent.depth >= of.depth) {
        return Err(malformed("a manifest does not match its extent"));
    }
    Ok(extents)
}

fn chunk_of(extent: &Extent) -> Result<Chunk, Error> {
    let chunk = extent.chunk.ok_or_else(|| malformed("an extent names no chunk"))?;
    let too_new = || Error::new(ErrorKind::Unsupported, "a chunk's scheme is too new");
    Some(chunk).filter(Chunk::has_known_scheme).ok_or_else(too_new)
}

fn malformed(why: &str) -> Error {
    Error::new(ErrorKind::Internal, format!("bad layout: {why}"))
}

#[cfg(test)]
mod tests {
    use keelhaul_model::chunk::{ChunkId, UploadId};
    use keelhaul_model::limits::{MAX_CHUNK_BYTES, MAX_OBJECT_BYTES};

    use super::*;

    fn data(size: u32) -> Extent {
        Extent { chunk: Some(Chunk { size, ..Chunk::default() }), depth: 0, span: 0 }
    }

    #[test]
    fn p1_g_the_largest_object_folds_into_a_small_shallow_tree() {
        let mut extents = Vec::new();
        let mut manifests: Vec<Vec<Extent>> = Vec::new();
        for _ in 0..MAX_OBJECT_BYTES / u64::from(MAX_CHUNK_BYTES) {
            extents.push(data(MAX_CHUNK_BYTES));
            if let Some(run) = run_to_fold(&extents, MAX_EXTENTS) {
                let chunk = Chunk { origin: manifests.len() as u64, ..Chunk::default() };
                let manifest = folded(&extents[run.clone()], chunk);
                manifests.push(extents.splice(run, [manifest]).collect());
            }
            assert!(extents.len() <= MAX_EXTENTS);
        }
        assert!(extents.iter().all(|extent| extent.depth <= 3));

        for offset in [0, (4 << 30) + 1, 777 << 30, MAX_OBJECT_BYTES - 1] {
            let (mut start, mut extent) = find(&extents, 0, offset).unwrap();
            while extent.depth > 0 {
                let listed = &manifests[extent.chunk.unwrap().origin as usize];
                (start, extent) = find(listed, start, offset).unwrap();
            }
            assert_eq!(start, offset - offset % u64::from(MAX_CHUNK_BYTES));
        }
        assert_eq!(find(&extents, 0, MAX_OBJECT_BYTES), None);
    }

    #[test]
    fn p5_g_a_layout_that_is_kept_to_the_fewest_extents_stays_shallow() {
        for (bytes, deepest) in [(8 << 30, 11), (MAX_OBJECT_BYTES, 60)] {
            let mut extents = Vec::new();
            for _ in 0..bytes / u64::from(MAX_CHUNK_BYTES) {
                extents.push(data(MAX_CHUNK_BYTES));
                while let Some(run) = run_to_fold(&extents, FEWEST_EXTENTS) {
                    let manifest = folded(&extents[run.clone()], Chunk::default());
                    extents.splice(run, [manifest]);
                }
            }
            assert_eq!(extents.iter().map(span).sum::<u64>(), bytes);
            assert!(extents.iter().all(|extent| extent.depth <= deepest), "{extents:?}");
        }
    }

    #[test]
    fn the_largest_manifest_fits_in_a_block() {
        let (most, many) = (u64::MAX, u32::MAX);
        let upload = Some(UploadId { started_ms: most, random: most });
        let id = Some(ChunkId { upload, sequence: many });
        let chunk = Chunk {
            id,
            group: keelhaul_model::GroupId(many),
            size: many,
            checksum: most,
            salt: most,
            origin: most,
            scheme: i32::MAX,
        };
        let extents = vec![Extent { chunk: Some(chunk), depth: many, span: most }; MAX_EXTENTS];
        assert!(Layout { extents, encoding: i32::MAX }.encoded_len() <= BLOCK_SIZE);
    }
}
