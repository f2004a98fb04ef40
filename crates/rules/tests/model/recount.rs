//! Holds a range's tally and indexes against its records, without the rules' own arithmetic.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keelhaul_model::cluster::ExpiryTarget::{Markers, Objects, OldVersions};
use keelhaul_model::object::Usage;
use keelhaul_model::{BucketId, Epoch};
use keelhaul_rules::format::guard::Guard;
use keelhaul_rules::format::index::{Index, IndexKeys, IndexList, Indexed};
use keelhaul_rules::format::keys::{self, Space};
use keelhaul_rules::format::records::{Kept, Record};
use keelhaul_rules::format::usage::{Tally, TallyKeys};
use keelhaul_rules::format::{decode, decode_value, encode};

const BUCKET: BucketId = BucketId(1);

fn guard_key() -> Bytes {
    keys::guard(&[], Epoch(0))
}

/// Has an empty shard count and index all that it gets.
pub(crate) fn prepare(rows: &mut BTreeMap<Bytes, Bytes>) {
    if rows.is_empty() {
        let indexes = [Objects, OldVersions, Markers].map(|target| Index::new(target, "")).into();
        let list = IndexList { indexes, ..IndexList::default() };
        rows.insert(IndexKeys(&guard_key()[1..]).list(BUCKET), encode(&list));
        rows.insert(guard_key(), encode(&Guard { is_counted: true, ..Guard::default() }));
    }
}

pub(crate) fn check(rows: &BTreeMap<Bytes, Bytes>) {
    let (mut usage, mut entries) = (Usage::default(), BTreeSet::new());
    for (key, value) in rows {
        if key[0] == Space::Object as u8 {
            let Record { info, stamp_ms, .. } = decode(value).expect("an object");
            usage += Usage { objects: 1, object_bytes: info.size, ..Usage::default() };
            entries.insert((Objects, stamp_ms, &key[1..]));
        } else if key[0] == Space::Kept as u8 {
            let Kept { record, is_marker, replaced, .. } = decode(value).expect("a version");
            if let Some(replaced) = replaced {
                usage.old_versions += u64::from(!is_marker);
                usage.old_bytes += record.info.size;
                entries.insert((OldVersions, replaced.stamp_ms, &key[1..]));
            } else if is_marker {
                // One that is the latest again has two rows, and only one entry.
                let own = keys::NamePosition::within(&key.slice(1..)).marker();
                let (own, _) = rows.get_key_value(&own).expect("the marker's own row");
                entries.insert((Markers, record.stamp_ms, &own[1..]));
            }
        }
    }
    let tally = rows.get(&TallyKeys(&guard_key()[1..]).tally(BUCKET)).cloned();
    assert_eq!(decode_value::<Tally>(&tally).expect("a tally").unwrap_or_default().usage, usage);
    let indexed = rows.keys().filter_map(|key| Indexed::parse(key));
    assert_eq!(
        BTreeSet::from_iter(indexed.map(|it| (it.target, it.stamp_ms, it.position))),
        entries
    );
}
