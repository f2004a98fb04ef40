//! Compares the tallies and the indexes with the records, by reading them all.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_model::object::Usage;

use crate::client::handle::Catalog;
use crate::format::footprint::Footprint;
use crate::format::index::{IndexKeys, IndexList, Indexed};
use crate::format::keys::{self, KeySpan, Space};
use crate::format::usage::{Sums, Tally, TallyKeys};
use crate::{Result, format};

impl Catalog {
    /// Says what is wrong or unfinished in the tallies and the indexes. It is for tests: it holds a whole
    /// range in memory, and is right only if nothing is written meanwhile.
    pub async fn recount(&self) -> Result<Vec<String>> {
        let (router, mut errors, mut faults) = (&self.router, Sums::default(), Vec::new());
        for range in &router.maps.routes(&mut router.retry()).await?.ranges {
            let own = async |space: Space| {
                let rows =
                    router.all_in(range, KeySpan::of_prefix(space.in_range(&range.start, &[])));
                rows.await.map(BTreeMap::from_iter)
            };
            let (indexes, tallies) = (own(Space::Index).await?, own(Space::Tally).await?);
            let (index_keys, tally_keys) = (IndexKeys(&range.start), TallyKeys(&range.start));
            let buckets =
                BTreeSet::from_iter(tallies.keys().filter_map(|it| TallyKeys::bucket_of(it)));
            for &id in &buckets {
                let tally = format::decode_value(&tallies.get(&tally_keys.tally(id)).cloned())?;
                let Tally { usage, changed_ms } = tally.unwrap_or_default();
                errors.add(id, usage);
                if !tallies.contains_key(&tally_keys.change(changed_ms, id))
                    || tallies.len() != 2 * buckets.len()
                {
                    faults.push(format!("the tally of {id:?} is not listed once"));
                }
            }
            let list_for = |position: &[u8]| {
                let key = index_keys.list(keys::bucket_id_at(position).unwrap_or_default());
                format::decode_value::<IndexList>(&indexes.get(&key).cloned())
            };
            for entry in indexes.keys().filter_map(|key| Indexed::parse(key)) {
                faults.extend(
                    list_for(entry.position)?
                        .is_none()
                        .then(|| format!("{entry:?} is in no index")),
                );
            }
            for space in Space::COUNTED {
                for (key, value) in router.all_in(range, range.keys_in(space)).await? {
                    let Footprint { usage, birth } = Footprint::of(&key, Some(&value))?;
                    errors.add(keys::owner_at(&key[1..])?.bucket_id, Usage::default() - usage);
                    if let Some((list, birth)) = list_for(&key[1..])?.zip(birth)
                        && let Some(entry) = index_keys.entry(&list, &key, birth)
                        && !format::is_same(
                            indexes.get(&entry.key).map(|it| &**it),
                            entry.value.as_deref(),
                        )
                    {
                        faults.push(format!("{} is not indexed", key.escape_ascii()));
                    }
                }
            }
        }
        faults.extend(
            errors.iter().map(|(id, error)| format!("the usage of {id:?} is off by {error:?}")),
        );
        Ok(faults)
    }
}
