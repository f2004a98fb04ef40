//! A disk in memory that does the worst that the [module](super)'s assumptions allow.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice, IoSliceMut};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::io::Errno;

use super::{Disk, File, Mode, Reach};

/// The grain of dirtiness, and of allocation.
const SECTOR: usize = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    /// Nothing more happens until a restart.
    Halt,
    /// One write or sync fails.
    Error,
}

#[derive(Clone)]
pub(crate) struct SimulatedDisk(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    resumed: Condvar,
}

struct State {
    random: StdRng,
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    durable_names: BTreeMap<String, usize>,
    /// A fault, and how many more changes come before it.
    planned: Option<(u32, Fault)>,
    halted: bool,
    capacity: u64,
    /// Syncs of files whose names end with this wait.
    stalled: Option<&'static str>,
    stalls_closes: bool,
    is_read_only: bool,
    copies_on_write: bool,
    waiting: usize,
    syncs: u64,
    bytes_read: u64,
}

#[derive(Default)]
struct Inode {
    cache: Vec<u8>,
    durable: Vec<u8>,
    dirty: BTreeSet<usize>,
    /// Sectors that the cache takes for clean, though a failed sync never wrote them.
    lying: BTreeSet<usize>,
    allocated: BTreeSet<usize>,
    /// Sectors that the medium cannot give back.
    unreadable: BTreeSet<usize>,
}

impl SimulatedDisk {
    pub(crate) fn new(seed: u64) -> Self {
        let state = State {
            random: StdRng::seed_from_u64(seed),
            inodes: Vec::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            planned: None,
            halted: false,
            capacity: 1 << 40,
            stalled: None,
            stalls_closes: false,
            is_read_only: false,
            copies_on_write: false,
            waiting: 0,
            syncs: 0,
            bytes_read: 0,
        };
        Self(Arc::new(Shared { state: Mutex::new(state), resumed: Condvar::new() }))
    }

    /// Makes `fault` strike after this many more changes.
    pub(crate) fn plan(&self, fault: Fault, after: u32) {
        self.state().planned = Some((after, fault));
    }

    /// Stops the disk now, as the death of the process would.
    pub(crate) fn halt(&self) {
        self.state().halted = true;
    }

    /// Lets a halted disk work again, with the cache as it was.
    pub(crate) fn resume(&self) {
        let mut state = self.state();
        (state.halted, state.planned) = (false, None);
    }

    /// Keeps a random part of all that was not synced, down to single bytes.
    pub(crate) fn lose_power(&self) {
        let State { random, inodes, names, durable_names, .. } = &mut *self.state();
        let mut survivors = BTreeMap::new();
        for name in BTreeSet::from_iter(names.keys().chain(durable_names.keys())) {
            let side = if random.random() { &*names } else { &*durable_names };
            survivors.extend(side.get(name).map(|&inode| (name.clone(), inode)));
        }
        // A rename is never seen half done.
        let mut seen = BTreeSet::new();
        survivors.retain(|_, inode| seen.insert(*inode));
        (*names, *durable_names) = (survivors.clone(), survivors);
        for inode in inodes {
            inode.write_back_some(random);
            inode.cache.clone_from(&inode.durable);
            inode.lying.clear();
            inode.allocated.retain(|&sector| sector * SECTOR < inode.durable.len());
        }
    }

    /// Inverts a bit on the medium and in the cache.
    pub(crate) fn flip(&self, name: &str, offset: usize) {
        let state = &mut *self.state();
        let inode = &mut state.inodes[state.names[name]];
        inode.cache[offset] ^= 4;
        inode.durable[offset] ^= 4;
    }

    /// Makes every read of the sector at `offset` fail, or succeed again.
    pub(crate) fn set_unreadable(&self, name: &str, offset: usize, is_unreadable: bool) {
        let state = &mut *self.state();
        let (sectors, sector) = (&mut state.inodes[state.names[name]].unreadable, offset / SECTOR);
        _ = if is_unreadable { sectors.insert(sector) } else { sectors.remove(&sector) };
    }

    /// The file and offset at which `bytes` are stored.
    pub(crate) fn find(&self, bytes: &[u8]) -> (String, usize) {
        let state = self.state();
        let found = state.names.iter().find_map(|(name, &inode)| {
            let mut windows = state.inodes[inode].cache.windows(bytes.len());
            Some((name.clone(), windows.position(|window| window == bytes)?))
        });
        found.expect("no file holds those bytes")
    }

    /// From now on no file can be opened for writing.
    pub(crate) fn turn_read_only(&self) {
        self.state().is_read_only = true;
    }

    /// From now on an overwrite needs free room too, as on btrfs.
    pub(crate) fn copy_on_write(&self) {
        self.state().copies_on_write = true;
    }

    pub(crate) fn set_capacity(&self, bytes: u64) {
        self.state().capacity = bytes;
    }

    pub(crate) fn stall_syncs(&self, suffix: Option<&'static str>) {
        self.state().stalled = suffix;
        self.0.resumed.notify_all();
    }

    /// Some filesystems flush a file as it closes. These count as stalled syncs.
    pub(crate) fn stall_closes(&self, stalls: bool) {
        self.state().stalls_closes = stalls;
        self.0.resumed.notify_all();
    }

    pub(crate) fn stalled_syncs(&self) -> usize {
        self.state().waiting
    }

    pub(crate) fn syncs(&self) -> u64 {
        self.state().syncs
    }

    pub(crate) fn bytes_read(&self) -> u64 {
        self.state().bytes_read
    }

    pub(crate) fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }
}

impl State {
    fn check_running(&self) -> io::Result<()> {
        if self.halted { Err(io::Error::other("halted")) } else { Ok(()) }
    }

    /// Counts a change, and says whether it is to fail.
    fn step(&mut self) -> io::Result<bool> {
        let strikes = match &mut self.planned {
            Some((0, _)) => self.planned.take().map(|(_, fault)| fault),
            Some((after, _)) => {
                *after -= 1;
                None
            }
            None => None,
        };
        self.halted |= strikes == Some(Fault::Halt);
        self.check_running().map(|()| strikes.is_some())
    }

    fn step_or_fail(&mut self) -> io::Result<()> {
        if self.step()? { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn used_bytes(&self) -> u64 {
        self.names.values().map(|&inode| (self.inodes[inode].allocated.len() * SECTOR) as u64).sum()
    }
}

impl Inode {
    fn write_back(&mut self, range: Range<usize>) {
        let range = range.start.min(self.cache.len())..range.end.min(self.cache.len());
        if self.durable.len() < range.end {
            self.durable.resize(range.end, 0);
        }
        self.durable[range.clone()].copy_from_slice(&self.cache[range]);
    }

    fn write_back_some(&mut self, random: &mut StdRng) {
        let chance = [0.0, 0.5, 0.98, 1.0][random.random_range(0..4)];
        for sector in std::mem::take(&mut self.dirty) {
            let start = sector * SECTOR;
            if random.random_bool(chance) {
                self.write_back(start..start + SECTOR);
            } else {
                let cut = start + random.random_range(0..SECTOR);
                if random.random_bool(0.2) {
                    self.write_back(start..cut);
                }
                self.lying.insert(sector);
            }
        }
    }

    fn evict(&mut self, sectors: Range<usize>) {
        for sector in self.lying.extract_if(sectors, |sector| !self.dirty.contains(sector)) {
            for at in sector * SECTOR..self.cache.len().min((sector + 1) * SECTOR) {
                self.cache[at] = self.durable.get(at).copied().unwrap_or(0);
            }
        }
    }
}

fn sectors(bytes: Range<usize>) -> Range<usize> {
    bytes.start / SECTOR..bytes.end.div_ceil(SECTOR)
}

impl Disk for SimulatedDisk {
    fn names(&self) -> io::Result<Vec<String>> {
        Ok(self.state().names.keys().cloned().collect())
    }

    fn open(&self, name: &str, mode: Mode) -> io::Result<Arc<dyn File>> {
        let state = &mut *self.state();
        if state.is_read_only && mode != Mode::ReadOnly {
            return Err(Errno::ROFS.into());
        }
        if matches!(mode, Mode::Create | Mode::CreateDirect) {
            state.step_or_fail()?;
            state.names.insert(name.to_owned(), state.inodes.len());
            state.inodes.push(Inode::default());
        }
        let inode = *state.names.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Arc::new(SimulatedFile { disk: self.clone(), name: name.to_owned(), inode }))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step_or_fail()?;
        let inode = state.names.remove(from).ok_or(io::ErrorKind::NotFound)?;
        state.names.insert(to.to_owned(), inode);
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.state();
        state.step_or_fail()?;
        state.names.remove(name).map(drop).ok_or(io::ErrorKind::NotFound.into())
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state();
        state.step_or_fail()?;
        state.durable_names = state.names.clone();
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        let state = self.state();
        Ok(state.capacity.saturating_sub(state.used_bytes()))
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    name: String,
    inode: usize,
}

impl Drop for SimulatedFile {
    fn drop(&mut self) {
        let mut state = self.disk.state();
        state.waiting += 1;
        self.disk.0.resumed.wait_while(&mut state, |state| state.stalls_closes);
        state.waiting -= 1;
    }
}

impl File for SimulatedFile {
    fn read(&self, buffers: &mut [IoSliceMut<'_>], offset: u64, reach: Reach) -> io::Result<()> {
        let state = &mut *self.disk.state();
        state.check_running()?;
        if reach == Reach::Cache && state.random.random_bool(0.3) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let inode = &mut state.inodes[self.inode];
        let mut start = offset as usize;
        for buffer in buffers {
            let range = start..start + buffer.len();
            if inode.unreadable.range(sectors(range.clone())).next().is_some() {
                return Err(Errno::IO.into());
            }
            if reach == Reach::PastCache {
                inode.evict(sectors(range.clone()));
            }
            start = range.end;
            buffer.copy_from_slice(inode.cache.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
            state.bytes_read += buffer.len() as u64;
        }
        Ok(())
    }

    fn write(&self, buffers: &mut [IoSlice<'_>], offset: u64) -> io::Result<()> {
        let state = &mut *self.disk.state();
        let fails = state.step()?;
        let mut bytes = Vec::new();
        buffers.iter().for_each(|buffer| bytes.extend_from_slice(buffer));
        if fails {
            bytes.truncate(state.random.random_range(0..=bytes.len()));
        }
        let range = offset as usize..offset as usize + bytes.len();
        let touched = sectors(range.clone());
        // The kernel has to read the rest of the sector first.
        if bytes.len() < SECTOR && state.inodes[self.inode].unreadable.contains(&touched.start) {
            return Err(Errno::IO.into());
        }
        let reused = state.inodes[self.inode].allocated.range(touched.clone()).count();
        let needed = touched.len() - if state.copies_on_write { 0 } else { reused };
        if needed > 0 && state.used_bytes() + (needed * SECTOR) as u64 > state.capacity {
            return Err(Errno::NOSPC.into());
        }
        let inode = &mut state.inodes[self.inode];
        if inode.cache.len() < range.end {
            inode.cache.resize(range.end, 0);
        }
        inode.cache[range].copy_from_slice(&bytes);
        inode.dirty.extend(touched.clone());
        inode.allocated.extend(touched);
        if fails { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.disk.state();
        // Like the real thing, it promises nothing about writes that come after it has begun.
        let covered = state.inodes[self.inode].dirty.clone();
        state.waiting += 1;
        let is_stalled =
            |state: &mut State| state.stalled.is_some_and(|end| self.name.ends_with(end));
        self.disk.0.resumed.wait_while(&mut state, is_stalled);
        state.waiting -= 1;
        state.syncs += 1;
        let fails = state.step()?;
        let State { inodes, random, .. } = &mut *state;
        let inode = &mut inodes[self.inode];
        if fails {
            inode.write_back_some(random);
            return Err(Errno::IO.into());
        }
        for sector in covered {
            inode.dirty.remove(&sector);
            inode.write_back(sector * SECTOR..(sector + 1) * SECTOR);
        }
        Ok(())
    }

    fn evict(&self) -> io::Result<()> {
        self.disk.state().inodes[self.inode].evict(0..usize::MAX);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.state().inodes[self.inode].cache.len() as u64)
    }

    fn footprint(&self) -> io::Result<u64> {
        Ok((self.disk.state().inodes[self.inode].allocated.len() * SECTOR) as u64)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<bool> {
        let state = &mut *self.disk.state();
        state.step_or_fail()?;
        let inode = &mut state.inodes[self.inode];
        let length = inode.cache.len();
        let range = length.min(range.start as usize)..length.min(range.end as usize);
        inode.cache[range.clone()].fill(0);
        inode.dirty.extend(sectors(range.clone()));
        for sector in range.start.div_ceil(SECTOR)..range.end / SECTOR {
            inode.allocated.remove(&sector);
        }
        Ok(false)
    }
}
