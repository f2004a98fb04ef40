//! Fuzz targets for what the catalog reads: commands, replies, records, keys and list cursors.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::object::{List, ListVersions};
use prost::Message;

use crate::client::{backup, list, versions};
use crate::evaluate::{Clock, Context, Effect, Keys, evaluate};
use crate::format::commands::Changes;
use crate::format::guard::Guard;
use crate::format::index::{IndexList, Indexed};
use crate::format::records::*;
use crate::format::replies::Reply;
use crate::format::usage::Tally;
use crate::format::{self, keys};
use crate::map::delta::Delta;

#[derive(Default)]
struct Store(BTreeMap<Bytes, Bytes>);

impl Keys for Store {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key).cloned()
    }
}

/// Runs a series of commands, each after a byte that gives its length. An earlier one may store
/// anything at all for a later one to read.
pub fn command(mut input: &[u8]) {
    let (mut store, mut clock) = (Store::default(), Clock { now_ms: 0, period_ms: 100 });
    while let Some(&length) = input.split_off_first()
        && let Some(command) = input.split_off(..usize::from(length))
    {
        clock.now_ms += clock.period_ms;
        let context =
            Context { clock, wall_ms: 1 << 40, is_full: length % 16 == 0, quota_bytes: None };
        let evaluated = evaluate(&Bytes::copy_from_slice(command), &mut store, &context);
        let reply = Reply::from_bytes(&evaluated.answer).expect("an answer can be read");
        let is_refusal = matches!(reply, Reply::Failed(_) | Reply::NotHere(()) | Reply::Frozen(_));
        assert!(!is_refusal || evaluated.effects.is_empty());
        for effect in evaluated.effects {
            match effect {
                Effect::Put(key, value) => _ = store.0.insert(key, value),
                Effect::Delete(key) => _ = store.0.remove(&key),
                Effect::DeleteSpan(start, end) => assert!(start < end),
                Effect::Ingest(_) => {}
            }
        }
    }
}

/// The first byte says what the rest is stored as.
pub fn record(input: &[u8]) {
    let Some((kind, bytes)) = input.split_first() else { return };
    let bytes = &Bytes::copy_from_slice(bytes);
    match kind {
        0 => _ = reread::<Record>(bytes).map(|record| record.receipt().answer(0)),
        1 => _ = reread::<Receipt>(bytes).map(|receipt| receipt.answer(0)),
        2 => _ = reread::<Guard>(bytes),
        3 => _ = reread::<Changes>(bytes),
        4 => _ = reread::<Arrival>(bytes),
        5 => _ = Reply::from_bytes(bytes),
        6 => _ = reread::<Tombstone>(bytes),
        7 => _ = reread::<Fence>(bytes),
        8 => _ = reread::<Progress>(bytes),
        9 => _ = reread::<Multipart>(bytes),
        10 => _ = reread::<StoredPart>(bytes),
        11 => _ = reread::<GarbageRecord>(bytes),
        12 => _ = reread::<Bucket>(bytes),
        13 => _ = reread::<Counter>(bytes),
        14 => _ = reread::<LeaderRecord>(bytes),
        15 => _ = reread::<ClusterMap>(bytes),
        16 => _ = reread::<Delta>(bytes).map(|delta| delta.apply(&ClusterMap::default())),
        17 => {
            let mut file = Vec::new();
            let mut writer = backup::file::Writer::start(&mut file).expect("a vector");
            let _ =
                writer.add(backup::file::Row { key: "o".into(), value: bytes.clone(), age_ms: 0 });
            let _ = backup::Backup::inspect(&[&file, &bytes[..]].concat()[..]);
        }
        40 => _ = reread::<IndexList>(bytes),
        41 => _ = reread::<Tally>(bytes),
        42 => _ = Indexed::parse(bytes).map(|it| keys::NamePosition::within(it.position)),
        43 => _ = keys::bucket_in(bytes),
        30 => _ = reread::<Kept>(bytes),
        31 => _ = reread::<SharedLayout>(bytes),
        32 => _ = keys::NamePosition::within(bytes),
        _ => _ = (keys::owner_at(bytes), keys::upload_from(bytes)),
    }
}

/// Whatever can be read is written again, and must then read the same.
fn reread<T: Message + Default + PartialEq>(bytes: &Bytes) -> Option<T> {
    let record = format::decode::<T>(bytes).ok()?;
    assert!(format::decode::<T>(&format::encode(&record)).is_ok_and(|again| again == record));
    Some(record)
}

/// No cursor may lead a list to a name before its prefix.
pub fn cursor(input: &[u8]) {
    let Ok(request) = List::decode(input) else { return };
    let of_versions =
        ListVersions { list: Some(request.clone()), after_id: Some(1), ..ListVersions::default() };
    let starts = [list::first_name(&request), versions::start_of(&of_versions).map(|it| it.0)];
    for from in starts.into_iter().flatten() {
        assert!(keys::escaped(&from) >= keys::escaped(request.prefix.as_bytes()));
    }
}
