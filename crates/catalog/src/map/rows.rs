//! The rows in which the root shard keeps the cluster map: a head, each page of its [lists], and the rest.
//!
//! A change writes only the pages that differ, in one command. Before catalog format 5 there were no
//! pages, and the row of the rest had the lists too. The first change to such a map writes all its pages.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_model::Paged;
use keelhaul_model::cluster::ClusterMap;
use prost::Message;

use super::lists::{self, List, Visitor};
use crate::format::commands::Entry;
use crate::format::keys::{MAP, MAP_EPOCH, Space};
use crate::{Error, Result, format};

/// What says which map is in force.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Head {
    #[prost(uint64, tag = "1")]
    pub(super) epoch: u64,
    #[prost(fixed64, tag = "2")]
    pub(super) stamp: u64,
    /// How many each list has, by its number, unless that is none.
    #[prost(btree_map = "uint32, uint32", tag = "3")]
    pages: BTreeMap<u32, u32>,
}

#[derive(Clone, PartialEq, Message)]
struct Page {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    items: Vec<Bytes>,
}

impl Head {
    pub(super) fn is_of(&self, map: &ClusterMap) -> bool {
        (self.epoch, self.stamp) == (map.epoch.0, map.stamp)
    }

    /// The keys of the head, of the rest, and of every page.
    pub(crate) fn keys(&self) -> Vec<Bytes> {
        let pages = self.pages.iter().flat_map(|(&list, &count)| {
            (0..count as usize).map(move |page| page_key(list as u8, page))
        });
        [MAP_EPOCH, MAP].into_iter().chain(pages).collect()
    }

    /// The map in the `values` of those keys, which were read at one instant. `None` if it has other pages by now.
    pub(crate) fn map_in(&self, values: &[Option<Bytes>]) -> Result<Option<ClusterMap>> {
        let [Some(head), Some(rest), pages @ ..] = values else { return Ok(None) };
        if format::decode::<Self>(head)?.pages != self.pages {
            return Ok(None);
        }
        let mut map = format::decode(rest)?;
        let whole = lists::visit(&ClusterMap::default(), &mut map, &mut Reader(self, pages));
        whole.ok_or_else(|| Error::Corrupt("a page of the cluster map".into()))?;
        Ok(Some(map))
    }

    /// The writes that put `new` in the place of `old`, which has this head.
    pub(super) fn writes(&self, old: &ClusterMap, new: &ClusterMap) -> Vec<Entry> {
        let head = Self { epoch: new.epoch.0, stamp: new.stamp, pages: BTreeMap::new() };
        let (mut rest, mut writer) = (new.clone(), Writer { old: self, head, writes: Vec::new() });
        lists::visit(old, &mut rest, &mut writer);
        let Writer { head, mut writes, .. } = writer;
        writes.extend([Entry::new(MAP, Some(&rest)), Entry::new(MAP_EPOCH, Some(&head))]);
        writes
    }

    fn count(&self, list: u8) -> usize {
        self.pages.get(&list.into()).map_or(0, |count| *count as usize)
    }
}

/// The records that put a first `map` in force.
pub(crate) fn entries(map: &ClusterMap) -> Vec<Entry> {
    Head::default().writes(&ClusterMap::default(), map)
}

fn page_key(list: u8, page: usize) -> Bytes {
    Space::MapPage.suffixed(&[list], &(page as u32).to_be_bytes())
}

/// Fills each list that has pages. It has the values of those that are left.
struct Reader<'a>(&'a Head, &'a [Option<Bytes>]);

impl Visitor for Reader<'_> {
    fn visit<L: List>(&mut self, number: u8, _: &L, new: &mut L) -> Option<()> {
        let mut items = new.to_paged();
        for page in self.1.split_off(..self.0.count(number))? {
            for item in format::decode::<Page>(page.as_ref()?).ok()?.items {
                items.push(Message::decode(item).ok()?);
            }
        }
        *new = L::from_paged(items);
        Some(())
    }
}

/// Takes each list out of the new map, and writes its pages.
struct Writer<'a> {
    old: &'a Head,
    head: Head,
    writes: Vec<Entry>,
}

impl Visitor for Writer<'_> {
    fn visit<L: List>(&mut self, number: u8, old: &L, new: &mut L) -> Option<()> {
        let (stored, new) = (self.old.count(number), std::mem::take(new).to_paged());
        let old = if stored == 0 { Paged::default() } else { old.to_paged() };
        let pages = Vec::from_iter(new.pages());
        for at in new.changed_pages(&old) {
            let items = pages[at].iter().map(|item| item.encode_to_vec().into()).collect();
            self.writes.push(Entry::new(page_key(number, at), Some(&Page { items })));
        }
        self.writes.extend((pages.len()..stored).map(|at| Entry::absent(page_key(number, at))));
        self.head.pages.extend(new.first().map(|_| (number.into(), pages.len() as u32)));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_model::Epoch;
    use keelhaul_model::cluster::{Group, QuotaRule};
    use proptest::prelude::*;

    use super::*;

    #[derive(Default)]
    struct Root(BTreeMap<Bytes, Bytes>);

    impl Root {
        fn write(&mut self, writes: Vec<Entry>) {
            for Entry { key, value } in writes {
                self.0.remove(&key);
                self.0.extend(value.map(|value| (key, value)));
            }
        }

        fn head(&self) -> Head {
            format::decode(&self.0[&MAP_EPOCH]).unwrap()
        }

        fn read(&self, head: &Head) -> Option<ClusterMap> {
            head.map_in(&Vec::from_iter(head.keys().iter().map(|it| self.0.get(it).cloned())))
                .unwrap()
        }
    }

    fn map_with(groups: u64, quotas: u32) -> ClusterMap {
        let mut map = ClusterMap::default();
        map.groups = (0..groups).map(|it| Group { epoch: Epoch(it), ..Group::default() }).collect();
        let quota =
            |number| QuotaRule { tenant: format!("{number}/{quotas}"), ..QuotaRule::default() };
        map.policy.quotas = (0..quotas).map(quota).collect();
        map
    }

    proptest! {
        #[test]
        fn a_map_of_one_row_is_read_whole_before_and_after_each_change(
            sizes in prop::collection::vec((0..200u64, 0..3u32), 2..6),
        ) {
            let (mut root, mut old) = (Root::default(), map_with(sizes[0].0, sizes[0].1));
            root.write(vec![Entry::new(MAP, Some(&old)), Entry::new(MAP_EPOCH, Some(&Head::default()))]);
            for (groups, quotas) in sizes {
                let (head, new) = (root.head(), map_with(groups, quotas));
                prop_assert_eq!(root.read(&head), Some(old.clone()));
                root.write(head.writes(&old, &new));
                prop_assert!(root.read(&head).is_none_or(|it| it == new));
                prop_assert_eq!(root.0.len(), root.head().keys().len());
                old = new;
            }
        }
    }

    #[test]
    fn a_change_writes_only_its_own_page() {
        let (mut root, old) = (Root::default(), map_with(8000, 500));
        root.write(entries(&old));
        let mut new = old.clone();
        new.groups[700].epoch = Epoch(0);
        assert_eq!(root.head().writes(&old, &new).len(), 3);
    }
}
