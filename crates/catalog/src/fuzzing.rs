//! Fuzz targets for what the catalog reads: records, keys, list cursors and members' responses.

use keelhaul_model::cluster::ClusterMap;
use keelhaul_model::object::List;
use prost::Message;

use crate::delta::Delta;
use crate::records::{self, *};
use crate::{backup, keys, list};

/// The first byte says what the rest is stored as.
pub fn record(input: &[u8]) {
    let Some((kind, bytes)) = input.split_first() else { return };
    match kind {
        0 => _ = reread::<Record>(bytes).map(|record| record.receipt().answer(0)),
        1 => _ = reread::<Receipt>(bytes).map(|receipt| receipt.answer(0)),
        2 => _ = reread::<Guard>(bytes),
        3 => _ = reread::<Changes>(bytes),
        4 => _ = reread::<Arrival>(bytes),
        5 => _ = reread::<Leftovers>(bytes),
        6 => _ = reread::<Tombstone>(bytes),
        7 => _ = reread::<Fence>(bytes),
        8 => _ = reread::<Progress>(bytes),
        9 => _ = reread::<Multipart>(bytes),
        10 => _ = reread::<StoredPart>(bytes),
        11 => _ = reread::<Discard>(bytes),
        12 => _ = reread::<Bucket>(bytes),
        13 => _ = reread::<Closure>(bytes),
        14 => _ = reread::<Counter>(bytes),
        15 => _ = reread::<Tenure>(bytes),
        16 => _ = reread::<ClusterMap>(bytes),
        17 => _ = reread::<Delta>(bytes).map(|delta| delta.apply(bytes)),
        18 => {
            let mut file = Vec::new();
            let mut writer = backup::file::Writer::start(&mut file).expect("a vector");
            let _ = writer.add("o".into(), bytes.to_vec().into());
            let _ = backup::inspect(&[&file, bytes].concat()[..]);
        }
        _ => _ = (keys::owner_at(bytes), keys::upload_from(bytes)),
    }
}

/// Whatever can be read is written again, and must then read the same.
fn reread<T: Message + Default + PartialEq + 'static>(bytes: &[u8]) -> Option<T> {
    let record = records::decode::<T>(bytes).ok()?;
    assert!(records::decode::<T>(&records::encode(&record)).is_ok_and(|again| again == record));
    Some(record)
}

/// No cursor may lead a list to a name before its prefix, or into another bucket.
pub fn cursor(input: &[u8]) {
    let Ok(request) = List::decode(input) else { return };
    let Ok(from) = list::first_name(&request) else { return };
    let start = keys::name_prefix(3, 7, &from);
    assert!(start >= keys::name_prefix(3, 7, request.prefix.as_bytes()));
    assert!(start < keys::name_prefix(3, 8, &[]));
}
