//! A storage node's folder, behind a page cache. It does the worst that [`keelhaul_storage::disk`]
//! allows a disk to do.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex};

use keelhaul_model::note::archive;
use keelhaul_storage::disk::{Disk, File, Mode, Reach};

use super::{Device, lock};
use crate::kernel;

const PAGE_BYTES: usize = 4096;
const CACHE_MISS_CHANCE: f64 = 0.3;

/// Segments are filled with zeros before they are used, and those pages are all this one.
static ZEROS: LazyLock<Arc<Page>> = LazyLock::new(|| Arc::new([0; _]));

type Page = [u8; PAGE_BYTES];
type Names = BTreeMap<String, Arc<Mutex<Inode>>>;

/// Clones share the folder.
#[derive(Clone)]
pub(crate) struct StorageDisk {
    pub(super) device: Device,
    folder: Arc<Mutex<Folder>>,
}

#[derive(Default)]
struct Folder {
    names: Names,
    durable_names: Names,
}

#[derive(Clone, Default)]
struct Inode {
    cached: Contents,
    durable: Contents,
    /// The pages that a sync would write. After one has failed, others may differ too.
    dirty: BTreeSet<usize>,
    unreadable: BTreeSet<usize>,
}

#[derive(Clone, Default)]
struct Contents {
    size: usize,
    /// Holes are left out.
    pages: BTreeMap<usize, Arc<Page>>,
}

impl StorageDisk {
    pub(crate) fn empty(device: Device) -> Self {
        Self { device, folder: Arc::default() }
    }

    pub(super) fn after_power_cut(&self) -> Self {
        let Folder { names, durable_names } = &*lock(&self.folder);
        let (mut survivors, mut seen) = (Names::new(), Vec::new());
        for name in BTreeSet::from_iter(names.keys().chain(durable_names.keys())) {
            let side = if kernel::chance(0.5) { names } else { durable_names };
            // A rename is never seen half done.
            if let Some(inode) = side.get(name).filter(|it| !seen.contains(&Arc::as_ptr(it))) {
                seen.push(Arc::as_ptr(inode));
                let mut inode = lock(inode).clone();
                inode.write_back_some();
                inode.cached = inode.durable.clone();
                survivors.insert(name.clone(), Arc::new(inode.into()));
            }
        }
        let folder = Folder { names: survivors.clone(), durable_names: survivors };
        Self { device: self.device.clone(), folder: Arc::new(folder.into()) }
    }

    /// Flips a bit in some of the pages that hold anything, or makes them unreadable.
    pub(super) fn damage(&self, is_unreadable: bool) {
        self.device.condition().losses += 1;
        let (chance, folder) = (kernel::pick(&[0.01, 0.1, 0.5]), lock(&self.folder));
        for (name, inode) in &folder.names {
            let Inode { cached, durable, unreadable, .. } = &mut *lock(inode);
            // A node that has lost both copies of its superblock is right not to start.
            let most = if name == "superblock" { 1 } else { usize::MAX };
            for (number, page) in durable.pages.iter_mut().take(most) {
                if Arc::ptr_eq(page, &ZEROS) || !kernel::chance(chance) {
                } else if is_unreadable {
                    unreadable.insert(*number);
                } else {
                    let at = (kernel::fraction() * PAGE_BYTES as f64) as usize;
                    let pages = [page].into_iter().chain(cached.pages.get_mut(number));
                    pages.for_each(|page| Arc::make_mut(page)[at] ^= 4);
                }
            }
        }
    }

    /// The bytes that its files take, but for the catalog's archive, which holds no object's bytes.
    pub(crate) fn footprint(&self) -> u64 {
        let folder = lock(&self.folder);
        let files = folder.names.iter().filter(|it| !it.0.starts_with(archive::PREFIX));
        files.map(|(_, inode)| lock(inode).footprint()).sum()
    }
}

impl Inode {
    fn write_back(&mut self, number: usize) {
        self.durable.take_page(&self.cached, number);
        self.durable.size = self.durable.size.max(self.cached.size.min((number + 1) * PAGE_BYTES));
    }

    /// Each dirty page is written, or lost, or torn at any byte.
    fn write_back_some(&mut self) {
        let chance = kernel::pick(&[0.0, 0.5, 0.98, 1.0]);
        for number in std::mem::take(&mut self.dirty) {
            let old = self.durable.pages.get(&number).unwrap_or(&ZEROS).clone();
            if kernel::chance(chance) {
                self.write_back(number);
            } else if kernel::chance(0.2) {
                self.write_back(number);
                let tear = (kernel::fraction() * PAGE_BYTES as f64) as usize;
                self.durable.page_mut(number)[tear..].copy_from_slice(&old[tear..]);
            }
        }
    }

    fn evict(&mut self, pages: Range<usize>) {
        for number in pages.filter(|number| !self.dirty.contains(number)) {
            self.cached.take_page(&self.durable, number);
        }
    }

    fn footprint(&self) -> u64 {
        (self.cached.pages.len() * PAGE_BYTES) as u64
    }
}

impl Contents {
    fn page_mut(&mut self, number: usize) -> &mut Page {
        Arc::make_mut(self.pages.entry(number).or_insert_with(|| ZEROS.clone()))
    }

    fn take_page(&mut self, from: &Self, number: usize) {
        match from.pages.get(&number) {
            Some(page) => self.pages.insert(number, page.clone()),
            None => self.pages.remove(&number),
        };
    }
}

/// The pages that some bytes touch, and the part of each.
fn pages_of(bytes: Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    (bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)).map(move |number| {
        let start = number * PAGE_BYTES;
        (number, bytes.start.max(start) - start..(bytes.end - start).min(PAGE_BYTES))
    })
}

fn io_error() -> io::Error {
    io::Error::from_raw_os_error(libc::EIO)
}

impl Disk for StorageDisk {
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.folder).names.keys().cloned().collect())
    }

    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>> {
        let names = &mut lock(&self.folder).names;
        if matches!(mode, Mode::Create | Mode::CreateDirect) {
            self.device.check_space()?;
            names.insert(name.to_owned(), Arc::default());
        }
        let inode = names.get(name).ok_or(io::ErrorKind::NotFound)?.clone();
        Ok(Arc::new(OpenFile { device: self.device.clone(), inode }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let names = &mut lock(&self.folder).names;
        let inode = names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        names.insert(to.to_owned(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        lock(&self.folder).names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        self.device.wait(1.0);
        if self.device.condition().fails_syncs {
            return Err(io_error());
        }
        let folder = &mut *lock(&self.folder);
        folder.durable_names = folder.names.clone();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.device.free_bytes())
    }
}

struct OpenFile {
    device: Device,
    inode: Arc<Mutex<Inode>>,
}

impl File for OpenFile {
    fn read(&self, buffers: &mut [IoSliceMut<'_>], offset: u64, reach: Reach) -> io::Result<()> {
        match reach {
            Reach::Cache if kernel::chance(CACHE_MISS_CHANCE) => Err(io::ErrorKind::WouldBlock)?,
            Reach::Cache => {}
            _ => self.device.wait(0.1),
        }
        let (mut inode, mut start) = (lock(&self.inode), offset as usize);
        for buffer in buffers {
            let (end, mut rest) = (start + buffer.len(), &mut buffer[..]);
            if end > inode.cached.size {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            for (number, part) in pages_of(start..end) {
                if inode.unreadable.contains(&number) {
                    return Err(if reach == Reach::Cache {
                        io::ErrorKind::WouldBlock.into()
                    } else {
                        io_error()
                    });
                }
                if reach == Reach::PastCache {
                    inode.evict(number..number + 1);
                }
                let (page, into) =
                    (inode.cached.pages.get(&number), rest.split_off_mut(..part.len()));
                into.expect("the parts add up").copy_from_slice(&page.unwrap_or(&ZEROS)[part]);
            }
            start = end;
        }
        Ok(())
    }

    fn write(&self, buffers: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let (mut inode, mut start) = (lock(&self.inode), offset as usize);
        for mut rest in buffers.iter().map(|buffer| &**buffer).filter(|it| !it.is_empty()) {
            for (number, part) in pages_of(start..start + rest.len()) {
                if !inode.cached.pages.contains_key(&number) {
                    self.device.check_space()?;
                }
                let bytes = rest.split_off(..part.len()).expect("the parts add up");
                if bytes == &ZEROS[..] {
                    inode.cached.pages.insert(number, ZEROS.clone());
                } else {
                    inode.cached.page_mut(number)[part].copy_from_slice(bytes);
                }
                start += bytes.len();
                inode.cached.size = inode.cached.size.max(start);
                inode.dirty.insert(number);
                self.device.condition().losses += u64::from(inode.unreadable.contains(&number));
            }
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        // Like the real thing, it promises nothing about writes that come after it has begun.
        let covered = lock(&self.inode).dirty.clone();
        self.device.wait(1.0);
        let mut inode = lock(&self.inode);
        if self.device.condition().fails_syncs {
            inode.write_back_some();
            return Err(io_error());
        }
        for number in covered {
            inode.dirty.remove(&number);
            inode.write_back(number);
        }
        Ok(())
    }

    fn evict(&self) -> io::Result<()> {
        let mut inode = lock(&self.inode);
        let pages = inode.cached.size.div_ceil(PAGE_BYTES);
        inode.evict(0..pages);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).cached.size as u64)
    }

    fn footprint(&self) -> io::Result<u64> {
        Ok(lock(&self.inode).footprint())
    }

    fn punch(&self, range: Range<u64>) -> io::Result<bool> {
        let mut inode = lock(&self.inode);
        let end = inode.cached.size.min(range.end as usize);
        for (number, part) in pages_of(end.min(range.start as usize)..end) {
            if part.len() == PAGE_BYTES {
                inode.cached.pages.remove(&number);
            } else if inode.cached.pages.contains_key(&number) {
                inode.cached.page_mut(number)[part].fill(0);
            }
            inode.dirty.insert(number);
        }
        Ok(false)
    }
}
