//! A file as its program sees it, and as it would be after a power cut.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;

pub(super) const PAGE: u64 = 4096;

/// Shared between both views of a file, and with images, until it is written. The bytes are apart
/// from the counts, or the allocator would round each page up by a quarter.
type Page = Arc<Vec<u8>>;

#[derive(Clone, Default)]
struct Content {
    /// By number. A missing one is zeros.
    pages: BTreeMap<u64, Page>,
    size: u64,
}

impl Content {
    fn set(&mut self, number: u64, page: Option<Page>) {
        match page {
            Some(page) => self.pages.insert(number, page),
            None => self.pages.remove(&number),
        };
    }
}

#[derive(Clone, Default)]
pub(super) struct File {
    visible: Content,
    durable: Content,
    dirty: BTreeSet<u64>,
}

/// What one sync has undertaken to save. It does not cover writes made while it is under way.
pub(super) struct Changes {
    pages: Vec<(u64, Option<Page>)>,
    size: u64,
}

impl File {
    pub(super) fn size(&self) -> u64 {
        self.visible.size
    }

    pub(super) fn footprint(&self) -> u64 {
        self.visible.pages.len() as u64 * PAGE
    }

    pub(super) fn read(&self, offset: u64, length: u64) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (number, part) in pieces(offset..self.size().min(offset + length)) {
            match self.visible.pages.get(&number) {
                Some(page) => bytes.extend_from_slice(&page[part]),
                None => bytes.resize(bytes.len() + part.len(), 0),
            }
        }
        bytes
    }

    pub(super) fn write(&mut self, offset: u64, mut bytes: &[u8]) {
        let end = offset + bytes.len() as u64;
        for (number, part) in pieces(offset..end) {
            let page =
                self.visible.pages.entry(number).or_insert_with(|| vec![0; PAGE as usize].into());
            let (piece, rest) = bytes.split_at(part.len());
            Arc::make_mut(page)[part].copy_from_slice(piece);
            self.dirty.insert(number);
            bytes = rest;
        }
        self.visible.size = self.size().max(end);
    }

    /// Whether a write here would take no new space.
    pub(super) fn is_allocated(&self, range: Range<u64>) -> bool {
        pieces(range).all(|(number, _)| self.visible.pages.contains_key(&number))
    }

    pub(super) fn punch(&mut self, range: Range<u64>) {
        for (number, part) in pieces(range.start..range.end.min(self.size())) {
            let Some(page) = self.visible.pages.get_mut(&number) else { continue };
            if part.len() == page.len() {
                self.visible.pages.remove(&number);
            } else {
                Arc::make_mut(page)[part].fill(0);
            }
            self.dirty.insert(number);
        }
    }

    pub(super) fn resize(&mut self, size: u64) {
        self.visible.size = self.size().next_multiple_of(PAGE);
        self.punch(size..u64::MAX);
        self.visible.size = size;
    }

    pub(super) fn begin_sync(&mut self) -> Changes {
        let numbers = std::mem::take(&mut self.dirty).into_iter();
        let pages = numbers.map(|number| (number, self.visible.pages.get(&number).cloned()));
        Changes { pages: pages.collect(), size: self.size() }
    }

    pub(super) fn finish_sync(&mut self, changes: Changes) {
        changes.pages.into_iter().for_each(|(number, page)| self.durable.set(number, page));
        self.durable.size = changes.size;
    }

    /// As in Linux, the pages count as clean all the same, so no later sync saves them. They can
    /// be read for as long as the kernel happens to cache them.
    pub(super) fn fail_sync(&mut self, changes: Changes) {
        for (number, _) in changes.pages {
            if !self.dirty.contains(&number) {
                self.visible.set(number, self.durable.pages.get(&number).cloned());
            }
        }
    }

    /// Goes back to what was synced, but for the pages and the size that `survives`.
    pub(super) fn lose_power(&mut self, survives: &mut impl FnMut() -> bool) {
        let numbers = self.visible.pages.keys().chain(self.durable.pages.keys());
        for number in numbers.copied().collect::<BTreeSet<_>>() {
            if survives() {
                self.durable.set(number, self.visible.pages.get(&number).cloned());
            }
        }
        let size = if survives() { self.size() } else { self.durable.size };
        self.visible = Content { size: self.size().max(self.durable.size), ..self.durable.clone() };
        self.resize(size);
        self.dirty.clear();
        self.durable = self.visible.clone();
    }

    /// The offset of a random byte in each page that holds anything. It avoids a page's trailing
    /// zeros, which are mostly padding.
    pub(super) fn targets(&self, rng: &mut impl Rng) -> Vec<u64> {
        let target = |(number, page): (&u64, &Page)| {
            let last = page.iter().rposition(|&byte| byte != 0)?;
            Some(number * PAGE + rng.random_range(0..=last as u64))
        };
        self.visible.pages.iter().filter_map(target).collect()
    }

    /// Where `needle` starts.
    pub(super) fn find(&self, needle: &[u8]) -> Vec<u64> {
        let mut found = Vec::new();
        for start in self.visible.pages.keys().map(|number| number * PAGE) {
            let bytes = self.read(start, PAGE + needle.len() as u64 - 1);
            let places = bytes.windows(needle.len()).zip(start..);
            found.extend(places.filter(|(window, _)| *window == needle).map(|(_, at)| at));
        }
        found
    }

    pub(super) fn flip(&mut self, offset: u64, bit: u8) {
        for content in [&mut self.visible, &mut self.durable] {
            if let Some(page) = content.pages.get_mut(&(offset / PAGE)) {
                Arc::make_mut(page)[(offset % PAGE) as usize] ^= 1 << bit;
            }
        }
    }
}

/// Each page that a range touches, and the part of it.
fn pieces(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let pages = if range.is_empty() { 0..0 } else { range.start / PAGE..range.end.div_ceil(PAGE) };
    pages.map(move |number| {
        let within = |offset: u64| offset.saturating_sub(number * PAGE).min(PAGE) as usize;
        (number, within(range.start)..within(range.end))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_cut(mut file: File) -> Vec<u8> {
        file.lose_power(&mut || false);
        file.read(0, 1 << 20)
    }

    #[test]
    fn a_sync_saves_only_what_was_written_before_it_began() {
        let mut file = File::default();
        file.write(0, b"one");
        let changes = file.begin_sync();
        file.write(0, b"second");
        assert_eq!(after_cut(file.clone()), b"");
        file.finish_sync(changes);
        assert_eq!(file.read(0, 100), b"second");
        assert_eq!(after_cut(file), b"one");
    }

    #[test]
    fn what_a_failed_sync_dropped_is_not_saved_by_the_next() {
        let mut file = File::default();
        file.write(0, b"lost");
        let changes = file.begin_sync();
        file.fail_sync(changes);
        file.write(PAGE, b"kept");
        let changes = file.begin_sync();
        file.finish_sync(changes);
        assert_eq!(after_cut(file), [&[0; PAGE as usize][..], b"kept"].concat());
    }

    #[test]
    fn a_file_that_shrinks_and_grows_has_zeros_in_between() {
        let mut file = File::default();
        file.write(0, &[7; 10_000]);
        file.resize(2);
        file.resize(5000);
        assert_eq!(file.read(0, 4), [7, 7, 0, 0]);
        assert_eq!(file.footprint(), PAGE);
    }
}
