//! Simulated disks. An operation blocks its thread for simulated time, so a process can die in the
//! middle of one.

mod catalog;
mod storage;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

pub(super) use self::catalog::{CatalogDisk, replicas};
pub(super) use self::storage::StorageDisk;
use crate::kernel;

/// How a device behaves just now.
#[derive(Clone, Copy, Default)]
pub(super) struct Condition {
    /// The longest that a sync, or a read from the device, takes when it is well.
    pub(super) latency: Duration,
    pub(super) is_slow_by: Duration,
    /// How much larger it is than the smallest.
    pub(super) extra_tib: u64,
    pub(super) is_full: bool,
    /// It says that it has no room, and yet takes every write.
    pub(super) is_nearly_full: bool,
    pub(super) fails_syncs: bool,
    /// How often its storage disk was damaged, or took a write on a bad sector.
    pub(super) losses: u64,
}

/// Clones share the condition.
#[derive(Clone, Default)]
pub(super) struct Device(Arc<Mutex<Condition>>);

impl Device {
    pub(super) fn condition(&self) -> MutexGuard<'_, Condition> {
        lock(&self.0)
    }

    pub(super) fn is_failing(&self) -> bool {
        let Condition { is_full, fails_syncs, .. } = *self.condition();
        is_full || fails_syncs
    }

    /// Blocks for up to this share of the time that a sync takes.
    fn wait(&self, share: f64) {
        let Condition { latency, is_slow_by, .. } = *self.condition();
        std::thread::sleep((latency.mul_f64(kernel::fraction()) + is_slow_by).mul_f64(share));
    }

    fn check_space(&self) -> io::Result<()> {
        let is_full = self.condition().is_full;
        if is_full { Err(io::Error::from_raw_os_error(libc::ENOSPC)) } else { Ok(()) }
    }

    fn free_bytes(&self) -> u64 {
        let Condition { is_full, is_nearly_full, extra_tib, .. } = *self.condition();
        if is_full || is_nearly_full { 0 } else { (1 + extra_tib) << 40 }
    }
}

/// The disk of a storage node or of a catalog member.
#[derive(Clone)]
pub(super) enum Disk {
    Storage(StorageDisk),
    Catalog(CatalogDisk),
}

impl Disk {
    pub(super) fn device(&self) -> &Device {
        match self {
            Self::Storage(disk) => &disk.device,
            Self::Catalog(disk) => &disk.device,
        }
    }

    /// Another disk in the same device, which holds what a power cut now might leave of this one.
    pub(super) fn after_power_cut(&self) -> Self {
        match self {
            Self::Storage(disk) => Self::Storage(disk.after_power_cut()),
            Self::Catalog(disk) => Self::Catalog(disk.after_power_cut()),
        }
    }

    /// Another disk in the same device, which holds nothing.
    pub(super) fn emptied(&self) -> Self {
        let device = self.device().clone();
        match self {
            Self::Storage(_) => Self::Storage(StorageDisk::empty(device)),
            Self::Catalog(_) => Self::Catalog(CatalogDisk::empty(device)),
        }
    }

    /// Changes some of what has been synced, or makes it unreadable.
    pub(super) fn damage(&self, is_unreadable: bool) {
        match self {
            Self::Storage(disk) => disk.damage(is_unreadable),
            Self::Catalog(disk) => disk.damage(),
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.try_lock().expect("no thread blocks while it has a disk's state")
}
