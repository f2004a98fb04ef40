//! A node's disk: a FUSE filesystem in the test's memory.

mod file;
mod fuse;
mod image;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{BackgroundSession, Config, INodeNo, SessionACL};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use fuse::{Faults, Server, State};
pub use image::{Image, Loss};

/// A disk that knows what has been synced, and can be slow, full, failing or rotten. Its faults
/// last until they are set otherwise.
pub struct Disk {
    path: PathBuf,
    mount: Mutex<Mount>,
}

struct Mount {
    state: Arc<Mutex<State>>,
    session: Option<BackgroundSession>,
}

impl Mount {
    fn new(path: &Path, image: Image, faults: Faults) -> Self {
        let state = Arc::new(Mutex::new(State::new(image, faults)));
        let mut config = Config::default();
        config.acl = SessionACL::All;
        let session = fuser::spawn_mount(Server::new(state.clone()), path, &config);
        Self { state, session: Some(session.expect("a FUSE mount")) }
    }
}

impl Disk {
    /// Takes over a real folder and its contents.
    pub(super) fn in_place_of(path: &Path) -> Self {
        let mut image = Image::default();
        let moved = image.import(image::ROOT, path).and_then(|()| fs::remove_dir_all(path));
        moved.and_then(|()| fs::create_dir(path)).expect("moving a data folder");
        Self {
            path: path.to_owned(),
            mount: Mutex::new(Mount::new(path, image, Faults::default())),
        }
    }

    /// From now on, no sync finishes.
    pub(super) fn unplug(&self) {
        self.with(|state| state.is_unplugged = true);
    }

    /// Mounts `image` afresh, so that the kernel remembers nothing. The node must be down.
    pub(super) fn insert(&self, image: Image) {
        let faults = self.with(|state| state.faults);
        let mut mount = self.mount.lock();
        mount.session = None;
        *mount = Mount::new(&self.path, image, faults);
    }

    /// A copy of it at this moment.
    pub fn image(&self) -> Image {
        self.with(|state| state.image.clone())
    }

    /// The bytes that its files take up.
    pub fn used(&self) -> u64 {
        self.with(|state| state.image.used())
    }

    /// Adds this to each sync, and to each read that misses the cache.
    pub fn set_delay(&self, delay: Duration) {
        self.with(|state| state.faults.delay = delay);
    }

    /// A full disk refuses whatever needs more space.
    pub fn set_full(&self, is_full: bool) {
        self.with(|state| state.faults.is_full = is_full);
    }

    /// Refuses every change, as a file system does that has been remounted after an error.
    pub fn set_read_only(&self, is_read_only: bool) {
        self.with(|state| state.faults.is_read_only = is_read_only);
    }

    /// What a failed sync should have saved is lost, though the kernel's cache may still show it.
    pub fn fail_syncs(&self, fail: bool) {
        self.with(|state| state.faults.syncs_fail = fail);
    }

    /// Flips a bit in each of so many 4 KiB pages, or in every one if there are fewer.
    pub fn flip_bits(&self, seed: u64, count: usize) -> usize {
        let mut rng = StdRng::seed_from_u64(seed);
        self.flip(rng.random_range(0..8), |image| {
            let all = places(image, |file| file.targets(&mut rng));
            all.choose_multiple(&mut rng, count).copied().collect()
        })
    }

    /// Flips a bit in the last byte of `needle`, wherever it is found. Says how often that was.
    pub fn flip_where(&self, needle: &[u8]) -> usize {
        let last_byte = |start| start + needle.len() as u64 - 1;
        self.flip(0, |image| {
            places(image, |file| file.find(needle).into_iter().map(last_byte).collect())
        })
    }

    /// Makes every read of one byte of a file on this disk fail, as a bad sector does.
    pub fn make_unreadable(&self, file: &Path, offset: u64) {
        let place = (file.metadata().expect("a file on the disk").ino(), offset);
        self.with(|state| state.unreadable.push(place));
        self.forget_cached(&[place]);
    }

    fn flip(&self, bit: u8, choose: impl FnOnce(&Image) -> Vec<(u64, u64)>) -> usize {
        let places = self.with(|state| {
            let places = choose(&state.image);
            for &(inode, offset) in &places {
                state.image.file(inode).expect("a file").flip(offset, bit);
            }
            places
        });
        self.forget_cached(&places)
    }

    /// Or the kernel's cache would hide the damage. It refuses an inode that it does not know.
    fn forget_cached(&self, places: &[(u64, u64)]) -> usize {
        let kernel = self.mount.lock().session.as_ref().expect("a mount").notifier();
        for inode in places.iter().map(|&(inode, _)| inode).collect::<BTreeSet<_>>() {
            kernel.inval_inode(INodeNo(inode), 0, 0).ok();
        }
        places.len()
    }

    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        act(&mut self.mount.lock().state.lock())
    }
}

/// Pairs of an inode and an offset in it.
fn places(image: &Image, mut offsets: impl FnMut(&file::File) -> Vec<u64>) -> Vec<(u64, u64)> {
    let in_file = |(inode, file)| offsets(file).into_iter().map(move |offset| (inode, offset));
    image.files().flat_map(in_file).collect()
}
