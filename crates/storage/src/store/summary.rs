//! The format of a `.summary`: the [`Contents`] of one closed `.large` segment, in a tenth of its bytes.
//!
//! ```text
//! | head, padded | the chunks and their slots | a deletion | a deletion | ...
//!
//! each of those   length u32 | CRC u32 | protobuf
//! ```
//!
//! The head is overwritten in place, and says where the last deletion ends, so a file that is cut short
//! does not pass for an earlier state. Each CRC also covers the disk, the segment and the offset.
//! A summary says nothing that its segment does not. So if anything is wrong with it, it is not used.

use bytes::{Buf, BufMut};
use keelhaul_model::ColumnId;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::limits::MAX_CHUNK_BYTES;
use prost::Message;
use rustc_hash::FxHashSet;

use super::contents::Contents;
use super::packed::{Packed, StoredRun};
use super::sealed::Sealed;
use super::slot_set::{SlotSet, StoredSlots};
use super::sorted_index::MAX_RUN;

pub(super) const HEAD_BYTES: u64 = 128;

#[derive(Clone, PartialEq, Message)]
pub(super) struct Head {
    /// Whatever the file has beyond this is a torn write.
    #[prost(uint64, tag = "1")]
    pub(super) end: u64,
    #[prost(uint64, tag = "2")]
    pub(super) segment_size: u64,
    /// When the segment was last written, which shows whether another program has since. `None` while it
    /// may lack the last deletion.
    #[prost(uint64, optional, tag = "3")]
    pub(super) segment_modified_ns: Option<u64>,
}

#[derive(Clone, PartialEq, Message)]
struct Chunks {
    #[prost(message, repeated, tag = "1")]
    runs: Vec<ColumnRun>,
    #[prost(message, repeated, tag = "2")]
    slots: Vec<StoredSlots>,
}

#[derive(Clone, PartialEq, Message)]
struct ColumnRun {
    #[prost(uint32, tag = "1")]
    column: u32,
    #[prost(message, optional, tag = "2")]
    run: Option<StoredRun>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Deletion {
    #[prost(uint32, repeated, tag = "1")]
    pub(super) entries: Vec<u32>,
    #[prost(message, repeated, tag = "2")]
    pub(super) slots: Vec<StoredSlots>,
}

pub(super) struct Summary {
    pub(super) head: Head,
    /// Without what has been deleted.
    pub(super) contents: Contents,
    /// With its offset.
    pub(super) last_deletion: Option<(u64, Deletion)>,
}

/// Whose summary it is.
#[derive(Clone, Copy)]
pub(super) struct Subject {
    pub(super) disk_id: u64,
    pub(super) segment: u32,
}

impl Subject {
    /// What follows the head in a new summary.
    pub(super) fn encode(self, contents: &Contents) -> Vec<u8> {
        let parts = contents.chunks.chunk_by(|a, b| a.0 == b.0).flat_map(|it| it.chunks(MAX_RUN));
        let runs = parts.map(|part| {
            let run = Packed::new(&Vec::from_iter(part.iter().map(|(_, sealed)| *sealed)));
            ColumnRun { column: part[0].0.0, run: Some(run.into_stored()) }
        });
        self.frame(&Chunks { runs: runs.collect(), slots: contents.slots.to_stored() }, HEAD_BYTES)
    }

    pub(super) fn frame(self, message: &impl Message, offset: u64) -> Vec<u8> {
        self.wrap(&message.encode_to_vec(), offset)
    }

    pub(super) fn parse(self, file: &[u8]) -> Option<Summary> {
        let head: Head = self.unframe(file, &mut 0)?;
        let (file, mut offset) = (file.get(..head.end.try_into().ok()?)?, HEAD_BYTES);
        let stored: Chunks = self.unframe(file, &mut offset)?;
        let (mut slots, mut dead, mut last_deletion) =
            (SlotSet::default(), FxHashSet::default(), None);
        slots.apply(&stored.slots, true)?;
        while offset < head.end {
            let (start, deletion) = (offset, self.unframe::<Deletion>(file, &mut offset)?);
            slots.apply(&deletion.slots, false)?;
            dead.extend(deletion.entries.iter().copied());
            last_deletion = Some((start, deletion));
        }

        let mut chunks = Vec::new();
        for ColumnRun { column, run } in stored.runs {
            let run = Packed::load(run?)?;
            let live = run.from(0).filter(|sealed| !dead.contains(&sealed.entry));
            chunks.extend(live.map(|sealed| (ColumnId(column), sealed)));
        }
        let is_possible = |it: &Sealed| {
            it.segment == self.segment
                && it.entry < it.offset
                && it.size <= MAX_CHUNK_BYTES
                && !it.is_small()
        };
        let is_sound = chunks.iter().all(|(_, sealed)| is_possible(sealed))
            && chunks.is_sorted_by_key(|(column, sealed)| (*column, sealed.key));
        is_sound.then_some(Summary { head, contents: Contents { chunks, slots }, last_deletion })
    }

    fn wrap(self, payload: &[u8], offset: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(payload.len() + 8);
        bytes.put_u32(payload.len() as u32);
        bytes.put_u32(self.crc(payload, offset));
        bytes.put_slice(payload);
        bytes
    }

    /// Reads the frame at `offset`, and moves that to its end.
    fn unframe<M: Message + Default>(self, file: &[u8], offset: &mut u64) -> Option<M> {
        let mut rest = file.get(*offset as usize..)?;
        let (length, crc) = (rest.try_get_u32().ok()?, rest.try_get_u32().ok()?);
        let payload = rest.get(..length as usize).filter(|it| self.crc(it, *offset) == crc)?;
        *offset += 8 + u64::from(length);
        M::decode(payload).ok()
    }

    fn crc(self, payload: &[u8], offset: u64) -> u32 {
        let covered = [self.disk_id, self.segment.into(), offset, crc32c(payload).into()];
        crc32c(covered.map(u64::to_be_bytes).as_flattened())
    }
}

/// Reads `input` as a summary, and as the payloads of one, since a fuzzer cannot guess CRCs.
#[cfg(fuzzing)]
pub fn fuzz(input: &[u8]) {
    let subject = Subject { disk_id: 0, segment: 0 };
    subject.parse(input);
    let with_head = |body: Vec<u8>| {
        let mut file =
            subject.frame(&Head { end: HEAD_BYTES + body.len() as u64, ..Head::default() }, 0);
        file.resize(HEAD_BYTES as usize, 0);
        [file, body].concat()
    };
    let mut body = Vec::new();
    for payload in input.split(|&byte| byte == b'|') {
        body.extend(subject.wrap(payload, HEAD_BYTES + body.len() as u64));
    }
    let Some(Summary { contents, .. }) = subject.parse(&with_head(body)) else { return };
    for chunks in contents.chunks.chunk_by(|a, b| a.0 == b.0) {
        super::index::ColumnIndex::default().extend(&Vec::from_iter(chunks.iter().map(|it| it.1)));
    }
    let again = subject.parse(&with_head(subject.encode(&contents)));
    assert_eq!(again.map(|it| it.contents), Some(contents));
}
