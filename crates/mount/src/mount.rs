//! Attaches a volume to a folder.

use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, mpsc};
use std::{fs, io, thread};

use fuser::{Config, INodeNo, MountOption, Notifier, Session, SessionUnmounter};
use rustix::fs::{AtFlags, CWD, StatxFlags, makedev, statx};
use tokio_util::sync::CancellationToken;

use crate::fuse::Binding;
use crate::{Ending, ROOT, Volume, Warden};

/// They take the kernel's calls, and wait only for the spool.
const THREADS: usize = 4;

/// How many inodes the kernel is asked to forget at a time.
const PRUNED_AT_ONCE: usize = 512;

/// Dropping a name waits for the lookups in its folder, so one thread would fall behind several of those.
const NAME_DROPPERS: usize = 32;

/// A volume that the kernel shows in a folder. Dropping it unmounts it.
pub struct Mount {
    device: u64,
    unmounter: SessionUnmounter,
    ended: CancellationToken,
    may_have_job: bool,
    warden: Warden,
}

impl Mount {
    /// Mounts `volume` on the warden's folder. If it `is_read_only`, the kernel refuses changes itself.
    ///
    /// Call it inside a tokio runtime.
    pub fn new(volume: Arc<Volume>, warden: Warden, is_read_only: bool) -> io::Result<Self> {
        let mut config = Config::default();
        config.n_threads = Some(THREADS);
        config.mount_options = vec![
            MountOption::FSName(volume.url(ROOT, "")),
            MountOption::Subtype("keelhaul".to_owned()),
            MountOption::NoAtime,
            if is_read_only { MountOption::RO } else { MountOption::RW },
        ];
        let (folder, (crowded, crowdings)) = (&warden.folder.path, mpsc::sync_channel(1));
        let mut session = Session::new(Binding::new(volume.clone(), crowded), folder, &config)?;
        // Nothing answers the kernel yet, so it must not be asked.
        let root = statx(CWD, folder, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        let device = makedev(root.stx_dev_major, root.stx_dev_minor);
        let kernel = session.notifier();
        thread::Builder::new().name("prune".to_owned()).spawn(move || {
            crowdings.into_iter().for_each(|()| prune(&volume, &kernel));
        })?;
        let (unmounter, ended) = (session.unmount_callable(), CancellationToken::new());
        let ending = ended.clone().drop_guard();
        thread::Builder::new().name("fuse".to_owned()).spawn(move || {
            let _ending = ending;
            session.run().inspect_err(|error| tracing::error!("the mount has failed: {error}"))
        })?;
        Ok(Self { device, unmounter, ended, may_have_job: false, warden })
    }

    /// Runs the warden's job, until its last process has ended. Once `stop` resolves, they are all
    /// asked to.
    pub async fn run_job(&mut self, stop: impl Future<Output = ()>) -> io::Result<Ending> {
        self.may_have_job = true;
        self.warden.run(stop).await.inspect(|_| self.may_have_job = false)
    }

    /// Whether the folder still shows the volume.
    pub fn is_attached(&self) -> bool {
        fs::metadata(&self.warden.folder.path).is_ok_and(|it| it.dev() == self.device)
    }

    /// Resolves once someone else has unmounted it, and its last file is closed.
    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        // It would go on, and write into the bare folder.
        if self.may_have_job {
            self.warden.end_job();
        }
        if let Err(error) = self.unmounter.unmount() {
            tracing::warn!("cannot unmount: {error}");
        }
    }
}

/// The kernel forgets an inode by itself only when the machine is short of memory.
fn prune(volume: &Volume, kernel: &Notifier) {
    let idle = Vec::from_iter(volume.idle_inodes().into_iter().map(INodeNo));
    if idle.chunks(PRUNED_AT_ONCE).all(|it| kernel.prune(it).is_ok()) {
        return;
    }
    // Before Linux 6.18 only a name can be dropped. A folder's must stay, as a process may be in it.
    let drop_names = |inodes: &[INodeNo]| {
        for (folder, name) in inodes.iter().filter_map(|it| volume.place_of_file(it.0)) {
            _ = kernel.inval_entry(INodeNo(folder), name.as_ref());
        }
    };
    thread::scope(|scope| {
        for inodes in idle.chunks(idle.len() / NAME_DROPPERS + 1) {
            _ = thread::Builder::new().spawn_scoped(scope, move || drop_names(inodes));
        }
    });
}
