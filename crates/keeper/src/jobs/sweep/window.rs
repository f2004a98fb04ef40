//! Divides a sweep into windows, each with no more chunks than its marks have room for.

use std::ops::Range;

use keelhaul_model::chunk::Status;
use keelhaul_model::now_ms;

use super::bloom_filter::BITS_PER_MEMBER;
use crate::Keeper;
use crate::survey::Survey;
use crate::walk::ChunkKey;

/// So many times as much memory marks chunks as marks the uploads that have checkpoints.
pub(super) const CHUNKS_PER_UPLOAD: u64 = 16;

#[derive(Clone, Debug)]
pub(super) struct Window {
    pub(super) groups: Range<u32>,
    /// A group that is too large is cut into `parts`, by a hash.
    part: u64,
    parts: u64,
    /// It leaves out the uploads that started earlier.
    pub(super) from_ms: u64,
    /// And those that started between this time and the present, for which it has no room. A busy cluster
    /// also has many chunks that are unmarked just because they are new. If a clock is wrong, that
    /// hides an orphan for a while or makes a needless suspect, and no more.
    new_from_ms: u64,
    pub(super) chunks: u64,
    /// The most that it could have.
    pub(super) room: u64,
}

impl Window {
    /// Whether it has this chunk of one of its groups.
    pub(super) fn has(&self, key: ChunkKey, now_ms: u64) -> bool {
        key.started_ms >= self.from_ms
            && !(self.new_from_ms..=now_ms).contains(&key.started_ms)
            && key.random.wrapping_add(key.sequence.into()) % self.parts == self.part
    }
}

/// The windows of the uploads that started at `from_ms` or later. There is at least one.
pub(super) async fn plan(keeper: &Keeper, from_ms: u64) -> Vec<Window> {
    let (map, new_from_ms) = (keeper.map(), now_ms().saturating_sub(1000));
    let chunks_before = async |skip_from_ms| {
        let digests =
            Status { digests: true, skip_from_ms, skip_to_ms: u64::MAX, ..Status::default() };
        Survey::take(&keeper.storage, map.clone(), &digests).await.fullest()
    };
    let mut counts = Vec::from_iter(chunks_before(u64::MAX).await.iter().map(|it| it.chunks));
    if from_ms > 0 {
        let pairs = counts.iter_mut().zip(chunks_before(from_ms).await);
        pairs.for_each(|(count, older)| *count = count.saturating_sub(older.chunks));
    }
    let memory = keeper.config.sweep_memory.map(|size| size.0);
    let memory = memory.unwrap_or(u64::MAX).min(keeper.node.budget().usage().limit / 2);
    let room = memory / (BITS_PER_MEMBER / 8) / (CHUNKS_PER_UPLOAD + 1) * CHUNKS_PER_UPLOAD;
    let room = room.max(CHUNKS_PER_UPLOAD);
    let empty = Window { groups: 0..0, part: 0, parts: 1, from_ms, new_from_ms, chunks: 0, room };
    let mut windows = divide(&counts, &empty);
    // So that keepers which do not last for a pass do not all sweep the same groups.
    let first = rand::random_range(0..windows.len());
    windows.rotate_left(first);
    windows
}

/// `counts` are the groups' numbers of chunks.
fn divide(counts: &[u64], empty: &Window) -> Vec<Window> {
    let (mut windows, room) = (Vec::<Window>::new(), empty.room);
    for (group, &count) in (0..).zip(counts) {
        if let Some(last) =
            windows.last_mut().filter(|it| it.parts == 1 && it.chunks + count <= room)
        {
            (last.groups.end, last.chunks) = (group + 1, last.chunks + count);
            continue;
        }
        let parts = count.div_ceil(room).max(1);
        let chunks = count.div_ceil(parts);
        let part = |part| Window { groups: group..group + 1, part, parts, chunks, ..*empty };
        windows.extend((0..parts).map(part));
    }
    if windows.is_empty() { vec![empty.clone()] } else { windows }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p2_f_each_chunk_is_in_one_window_and_no_window_has_more_than_its_room() {
        let counts = [0, 40, 60, 1, 1000, 0, 99, 100];
        let empty = Window {
            groups: 0..0,
            part: 0,
            parts: 1,
            from_ms: 0,
            new_from_ms: 9,
            chunks: 0,
            room: 100,
        };
        let windows = divide(&counts, &empty);
        let mut filled = vec![0; windows.len()];
        for (group, count) in (0..).zip(counts) {
            for key in (0..count).map(|random| ChunkKey { started_ms: 1, random, sequence: 0 }) {
                let has =
                    |at: &usize| windows[*at].groups.contains(&group) && windows[*at].has(key, 9);
                let places = Vec::from_iter((0..windows.len()).filter(has));
                assert_eq!(places.len(), 1);
                filled[places[0]] += 1;
            }
        }
        assert_eq!(filled, Vec::from_iter(windows.iter().map(|it| it.chunks)));
        assert!(filled.len() == 14 && filled.iter().all(|chunks| *chunks <= 100), "{filled:?}");
    }
}
