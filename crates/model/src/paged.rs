//! A list whose copies share all that has not changed.

use std::fmt;
use std::iter::FlatMap;
use std::ops::{Index, IndexMut, Range};
use std::sync::Arc;

/// More make a copy of the list cheaper, and a change of one item dearer.
const PAGE_ITEMS: usize = 64;

type Page<T> = Arc<Vec<T>>;

/// The cluster map's long lists. To clone one, or to compare it with an edited clone, costs a step for each
/// page, and an edit copies only its own page.
#[derive(PartialEq)]
pub struct Paged<T> {
    /// All are full but the last, which is not empty.
    pages: Vec<Shared<T>>,
}

struct Shared<T>(Page<T>);

impl<T: PartialEq> PartialEq for Shared<T> {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.0 == other.0
    }
}

impl<T> Paged<T> {
    /// How many items it has.
    pub fn len(&self) -> usize {
        self.pages.last().map_or(0, |last| (self.pages.len() - 1) * PAGE_ITEMS + last.0.len())
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    /// The item with this index.
    pub fn get(&self, index: usize) -> Option<&T> {
        self.pages.get(index / PAGE_ITEMS)?.0.get(index % PAGE_ITEMS)
    }

    /// The first item.
    pub fn first(&self) -> Option<&T> {
        self.get(0)
    }

    /// The last item.
    pub fn last(&self) -> Option<&T> {
        self.pages.last()?.0.last()
    }

    /// The items in order.
    pub fn iter(&self) -> Iter<'_, T> {
        Iter { list: self, left: 0..self.len() }
    }

    /// The same, a page at a time.
    pub fn pages(&self) -> impl ExactSizeIterator<Item = &[T]> {
        self.pages.iter().map(|page| &page.0[..])
    }

    /// Removes every item.
    pub fn clear(&mut self) {
        self.pages.clear();
    }
}

impl<T: PartialEq> Paged<T> {
    /// Whether any item equals `item`.
    pub fn contains(&self, item: &T) -> bool {
        self.pages().any(|page| page.contains(item))
    }

    /// The numbers of its pages that are not as in `old`.
    pub fn changed_pages<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = usize> + 'a {
        (0..self.pages.len()).filter(|&at| old.pages.get(at) != Some(&self.pages[at]))
    }

    /// Its items that `old` does not have at the same index, each after that index.
    pub fn changed<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = (usize, &'a T)> {
        let items = |at: usize| (at * PAGE_ITEMS..).zip(self.pages[at].0.iter());
        self.changed_pages(old).flat_map(items).filter(|(at, item)| old.get(*at) != Some(item))
    }

    /// How many of its items from `start` on are those of `other` from `other_start` on.
    pub fn common_run(&self, start: usize, other: &Self, other_start: usize) -> usize {
        let mut length = 0;
        loop {
            let (own, others) = (start + length, other_start + length);
            length += match (self.page_from(own), other.page_from(others)) {
                (Some(page), Some(other)) if Arc::ptr_eq(page, other) => page.len(),
                _ if self.get(own).is_some_and(|it| other.get(others) == Some(it)) => 1,
                _ => return length,
            };
        }
    }
}

impl<T> Paged<T> {
    /// The page that begins with the item of this index.
    fn page_from(&self, index: usize) -> Option<&Page<T>> {
        let page = self.pages.get(index / PAGE_ITEMS).filter(|_| index.is_multiple_of(PAGE_ITEMS));
        page.map(|page| &page.0)
    }
}

impl<T: Clone> Paged<T> {
    /// The item with this index, whose page is then no longer shared.
    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        unshare(self.pages.get_mut(index / PAGE_ITEMS)?).get_mut(index % PAGE_ITEMS)
    }

    /// The items in order. Each page that it reaches is copied.
    pub fn iter_mut(&mut self) -> IterMut<'_, T> {
        IterMut(self.pages.iter_mut().flat_map(unshare))
    }

    /// Adds an item at the end.
    pub fn push(&mut self, item: T) {
        match self.pages.last_mut().filter(|last| last.0.len() < PAGE_ITEMS) {
            Some(last) => unshare(last).push(item),
            None => self.pages.push(Shared(Arc::new(vec![item]))),
        }
    }

    /// Removes the last item.
    pub fn pop(&mut self) -> Option<T> {
        let item = unshare(self.pages.last_mut()?).pop();
        self.pages.pop_if(|last| last.0.is_empty());
        item
    }

    /// Adds these items of `other` at the end, and shares what pages it can.
    pub fn extend_from(&mut self, other: &Self, Range { mut start, end }: Range<usize>) {
        while start < end {
            let is_at_edge = self.len().is_multiple_of(PAGE_ITEMS);
            match other.page_from(start).filter(|it| is_at_edge && start + it.len() <= end) {
                Some(page) => {
                    self.pages.push(Shared(page.clone()));
                    start += page.len();
                }
                None => {
                    self.push(other[start].clone());
                    start += 1;
                }
            }
        }
    }

    /// Removes the items for which `keep` is false.
    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> bool) {
        let (old, mut start) = (std::mem::take(self), 0);
        for end in (0..old.len()).filter(|&at| !keep(&old[at])).chain([old.len()]) {
            self.extend_from(&old, start..end);
            start = end + 1;
        }
    }

    /// A copy of every item.
    pub fn to_vec(&self) -> Vec<T> {
        self.iter().cloned().collect()
    }
}

fn unshare<T: Clone>(page: &mut Shared<T>) -> &mut Vec<T> {
    Arc::make_mut(&mut page.0)
}

/// See [`Paged::iter`].
pub struct Iter<'a, T> {
    list: &'a Paged<T>,
    left: Range<usize>,
}

impl<'a, T> Iterator for Iter<'a, T> {
    type Item = &'a T;

    fn next(&mut self) -> Option<&'a T> {
        self.list.get(self.left.next()?)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.left.size_hint()
    }
}

impl<T> DoubleEndedIterator for Iter<'_, T> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.list.get(self.left.next_back()?)
    }
}

impl<T> ExactSizeIterator for Iter<'_, T> {}

impl<T> Clone for Iter<'_, T> {
    fn clone(&self) -> Self {
        Self { list: self.list, left: self.left.clone() }
    }
}

type Unshare<'a, T> = fn(&'a mut Shared<T>) -> &'a mut Vec<T>;

/// See [`Paged::iter_mut`].
pub struct IterMut<'a, T>(
    FlatMap<std::slice::IterMut<'a, Shared<T>>, &'a mut Vec<T>, Unshare<'a, T>>,
);

impl<'a, T> Iterator for IterMut<'a, T> {
    type Item = &'a mut T;

    fn next(&mut self) -> Option<&'a mut T> {
        self.0.next()
    }
}

impl<'a, T> IntoIterator for &'a Paged<T> {
    type Item = &'a T;
    type IntoIter = Iter<'a, T>;

    fn into_iter(self) -> Iter<'a, T> {
        self.iter()
    }
}

impl<'a, T: Clone> IntoIterator for &'a mut Paged<T> {
    type Item = &'a mut T;
    type IntoIter = IterMut<'a, T>;

    fn into_iter(self) -> IterMut<'a, T> {
        self.iter_mut()
    }
}

impl<T> Index<usize> for Paged<T> {
    type Output = T;

    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_ITEMS].0[index % PAGE_ITEMS]
    }
}

impl<T: Clone> IndexMut<usize> for Paged<T> {
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut unshare(&mut self.pages[index / PAGE_ITEMS])[index % PAGE_ITEMS]
    }
}

impl<T: Clone> Extend<T> for Paged<T> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

impl<T: Clone> FromIterator<T> for Paged<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = Self::default();
        list.extend(items);
        list
    }
}

impl<T: Clone> From<Vec<T>> for Paged<T> {
    fn from(items: Vec<T>) -> Self {
        items.into_iter().collect()
    }
}

impl<T: Clone, const N: usize> From<[T; N]> for Paged<T> {
    fn from(items: [T; N]) -> Self {
        items.into_iter().collect()
    }
}

impl<T> Default for Paged<T> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<T> Clone for Paged<T> {
    fn clone(&self) -> Self {
        Self { pages: self.pages.iter().map(|page| Shared(page.0.clone())).collect() }
    }
}

impl<T: fmt::Debug> fmt::Debug for Paged<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self).finish()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_is_edited_as_a_vector_is_and_its_clones_stay_as_they_were(
            length in 0..300usize, edits in prop::collection::vec((0..4u8, 0..300usize), 0..6),
        ) {
            let first = Vec::from_iter(0..length);
            let (mut plain, old) = (first.clone(), Paged::from(first.clone()));
            let mut paged = old.clone();
            for (kind, at) in edits {
                match kind {
                    0 => {
                        plain.push(at);
                        paged.push(at);
                    }
                    1 => {
                        plain.retain(|it| *it != at);
                        paged.retain(|it| *it != at);
                    }
                    2 => prop_assert_eq!(plain.pop(), paged.pop()),
                    _ => plain.get_mut(at).into_iter().chain(paged.get_mut(at)).for_each(|it| *it += 1),
                }
            }
            prop_assert_eq!((paged.to_vec(), paged.len(), old.to_vec()), (plain.clone(), plain.len(), first.clone()));
            prop_assert_eq!(&paged, &Paged::from(plain.clone()));
            let changed = plain.iter().enumerate().filter(|(at, it)| first.get(*at) != Some(it));
            prop_assert!(paged.changed(&old).eq(changed));
        }
    }
}
