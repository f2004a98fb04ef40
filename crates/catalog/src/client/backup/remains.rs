//! Asks the storage nodes whether the bytes of a backup's objects are still there.
//!
//! It goes by no map, since chunks may have moved since the backup's.

use std::collections::HashSet;

use bytes::Bytes;
use keelhaul_coding::{CodedChunk, Decoder};
use keelhaul_model::chunk::{Chunk, Layout};
use keelhaul_model::column::Column;
use prost::Message;

use super::BackupError;
use crate::transport::recovery::{Request, Visit};

/// Whether `nodes` have too little of some chunk to read it, for each of `layouts`. It reads no manifest.
pub(super) async fn are_gone(
    layouts: &[&Layout],
    nodes: &[Visit],
) -> Result<Vec<bool>, BackupError> {
    let chunks_of = |(at, layout): (usize, &&Layout)| {
        Vec::from_iter(layout.extents.iter().filter_map(|it| Some((at, it.chunk?))))
    };
    let chunks = Vec::from_iter(layouts.iter().enumerate().flat_map(chunks_of));
    let mut pieces = vec![HashSet::new(); chunks.len()];
    for node in nodes {
        let (columns, mut asked) = (HashSet::<_>::from_iter(&node.account.columns), Vec::new());
        for (at, (_, chunk)) in chunks.iter().enumerate() {
            let held = held_as(chunk).filter(|it| columns.contains(&it.column_id().0));
            asked.extend(held.map(|it| (at, it)));
        }
        for asked in asked.chunks(Request::MAX_CHUNKS) {
            let request =
                Request { chunks: asked.iter().map(|it| it.1).collect(), ..Request::default() };
            let held = node.ask(&request).await.map_err(BackupError::Member)?.held;
            for ((at, chunk), _) in asked.iter().zip(held).filter(|it| it.1) {
                pieces[*at].insert(chunk.column_id());
            }
        }
    }
    let mut gone = vec![false; layouts.len()];
    for ((at, chunk), pieces) in chunks.iter().zip(pieces) {
        gone[*at] |= pieces.len() < chunk.scheme().data();
    }
    Ok(gone)
}

/// The same, for the chunks that the manifests of `layout` list. A node that missed an object's collection may
/// still have its manifests.
pub(super) async fn are_listed_gone(layout: &Layout, nodes: &[Visit]) -> Result<bool, BackupError> {
    let mut unread = layout.extents.clone();
    while let Some(extent) = unread.pop() {
        let Some(chunk) = extent.chunk.filter(|_| extent.depth > 0) else { continue };
        let listed = read_manifest(&chunk, nodes).await?.and_then(|it| Layout::decode(it).ok());
        let listed = listed.filter(|it| it.extents.iter().all(|it| it.depth < extent.depth));
        match listed {
            Some(listed) if !are_gone(&[&listed], nodes).await?[0] => unread.extend(listed.extents),
            _ => return Ok(true),
        }
    }
    Ok(false)
}

/// A manifest is one block. So if it is coded, its other data pieces are empty, and any one parity gives it back.
async fn read_manifest(chunk: &Chunk, nodes: &[Visit]) -> Result<Option<Bytes>, BackupError> {
    let (scheme, coded) = (chunk.scheme(), CodedChunk::new(*chunk));
    for held in held_as(chunk) {
        let position = held.column_id().column().position;
        let index = coded.zip(position).map_or(0, |(coded, position)| coded.index_at(position));
        if (1..scheme.data()).contains(&index) {
            continue;
        }
        for node in nodes.iter().filter(|it| it.account.columns.contains(&held.column_id().0)) {
            let answer = node.ask(&Request { first_block: Some(held), ..Request::default() }).await;
            let is_old =
                || BackupError::Member(format!("{} runs an earlier version", node.account.name));
            let block = answer.map_err(BackupError::Member)?.first_block.ok_or_else(is_old)?;
            if block.len() != chunk.size as usize {
                continue;
            } else if index == 0 {
                return Ok(Some(block));
            }
            let sources = Vec::from_iter((1..scheme.data()).chain([index]));
            let blocks = Vec::from_iter(
                sources.iter().map(|it| if *it == index { &block[..] } else { &[] }),
            );
            let mut first = vec![0; block.len()];
            Decoder::new(scheme, &sources).decode(&blocks, &mut [&mut first]);
            return Ok(Some(first.into()));
        }
    }
    Ok(None)
}

/// The chunk as each column of its group knows it.
fn held_as(chunk: &Chunk) -> impl Iterator<Item = Chunk> {
    let (scheme, group) = (chunk.scheme(), chunk.group);
    let columns = if scheme.is_coded() { scheme.pieces() } else { 1 };
    (0..columns).map(move |at| {
        let column = Column { group, position: scheme.is_coded().then_some(at as u8) };
        Chunk { id: chunk.id, ..Chunk::default() }.in_column(column.id())
    })
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use keelhaul_model::chunk::{ChunkId, Extent, Scheme};

    use super::*;
    use crate::transport::recovery::{Account, Host};

    /// It has these blocks, each under the name that it is asked for by.
    struct Node(Vec<(Chunk, Vec<u8>)>);

    impl Host for Node {
        fn answer(&self, request: Request) -> BoxFuture<'_, Result<Account, String>> {
            let find =
                |chunk: &Chunk| self.0.iter().find(|it| it.0 == *chunk).map(|it| it.1.clone());
            let held = request.chunks.iter().map(|it| find(it).is_some()).collect();
            let first_block = request.first_block.map(|it| find(&it).unwrap_or_default().into());
            Box::pin(async { Ok(Account { held, first_block, ..Account::default() }) })
        }
    }

    #[tokio::test]
    async fn a_coded_manifest_is_read_from_its_first_piece_or_from_any_parity() {
        let id = |sequence| Some(ChunkId { upload: Some(Default::default()), sequence });
        let extent = |chunk, depth| Extent { chunk: Some(chunk), depth, span: 1 };
        let layout = |extent| Layout { extents: vec![extent], ..Layout::default() };
        let part = Chunk { id: id(0), size: 1, ..Chunk::default() };
        let text = layout(extent(part, 0)).encode_to_vec();
        let scheme = Scheme::Rs4Plus2;
        let manifest = Chunk { id: id(1), size: text.len() as u32, scheme: scheme.into(), ..part };
        let (mut fourth, mut fifth) = (text.clone(), text.clone());
        keelhaul_coding::encode(scheme, &[&text, &[], &[], &[]], &mut [&mut fourth, &mut fifth]);

        for (index, block) in [(0, text), (4, fourth), (5, fifth)] {
            let column = CodedChunk::new(manifest).unwrap().column_of(index).id();
            let piece = held_as(&manifest).find(|it| it.column_id() == column).unwrap();
            for has_part in [true, false] {
                let mut blocks = vec![(piece, block.clone())];
                blocks.extend(held_as(&part).filter(|_| has_part).map(|it| (it, vec![0])));
                let columns = blocks.iter().map(|it| it.0.column_id().0).collect();
                let node = Visit::local(Node(blocks), Account { columns, ..Account::default() });
                let are_gone =
                    are_listed_gone(&layout(extent(manifest, 1)), &[node]).await.unwrap();
                assert_eq!(are_gone, !has_part, "piece {index}");
            }
        }
    }
}
