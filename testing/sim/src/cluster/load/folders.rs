//! Two mounts and some jobs that share a few files, and a notifier that tells of them.
//!
//! It calls the volumes as the kernel would. An episode has a folder of its own, and ends at the first
//! call whose outcome is unknown. So until then it knows just what each name has.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use keelhaul_client::{Client, ListOptions, PutOptions};
use keelhaul_mount::{
    Access, Claim, Error, Fate, Handle, Inode, Job, Options, Processes, ROOT, Result, Spool,
    Spools, Thread, Volume,
};
use keelhaul_notify::{Notifier, Receiver};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::body::{content, draw_size, draw_stall};
use super::feeds::BUCKET;
use super::history::{Call, next_number};
use super::{Phase, is_in};
use crate::cluster::plan::Load;
use crate::cluster::verdict::{Check, count, require};
use crate::kernel;

/// The counts that any long run must have.
pub(crate) const EVENTS: [&str; 7] = [
    "folder: a file was saved",
    "folder: a file was saved in parts",
    "folder: a writer was killed",
    "folder: a replaced file was read",
    "folder: a job was saved",
    "folder: a notifier caught up",
    "folder: a removal spared a later upload",
];

const NAMES: [&str; 3] = ["a", "b", "c"];
const STEPS: usize = 16;
/// Past the end of a file's second part, which is the first to be sent ahead.
const FAR: usize = 16 << 20;

/// Each is a process of its own.
const WRITER: Thread = 1;
const KILLED: Thread = 2;
const READER: Thread = 3;

type Files = BTreeMap<&'static str, Bytes>;

struct Episode<'a> {
    client: &'a Client,
    prefix: String,
    load: Load,
    mounts: [Arc<Volume>; 2],
    files: Files,
    /// Each with the name and the bytes that it had then.
    open: Vec<(Arc<Volume>, Handle, &'static str, Bytes)>,
}

/// Runs one episode after another while there are faults.
pub(super) async fn run(client: Client, load: Load) {
    while is_busy() {
        let prefix = format!("folder-{}/", next_number());
        let call = Call::unrecorded(format!("the mounts and the notifier of {prefix}"));
        _ = play(&client, prefix, load).await;
        drop(call);
        sleep(load.rest).await;
    }
}

fn is_busy() -> bool {
    is_in(Phase::Faults) || is_in(Phase::Lull)
}

async fn play(client: &Client, prefix: String, load: Load) -> Option<()> {
    let mount = || volume(client, &prefix, None);
    let mounts = [mount().await.ok()?, mount().await.ok()?];
    let told = Told::default();
    told.notifier(client, &prefix).begin().await.ok()?;
    let (files, open) = Default::default();
    let mut episode = Episode { client, prefix: prefix.clone(), load, mounts, files, open };
    let work = async {
        for _ in (0..STEPS).take_while(|_| is_busy()) {
            episode.step().await.ok()?;
            sleep(load.rest.mul_f64(kernel::fraction())).await;
        }
        told.await_all(client, &prefix).await
    };
    let notify = async {
        loop {
            let notifier = told.notifier(client, &prefix);
            let work = async { notifier.run(std::future::pending()).await };
            // It is killed, unless it fails first.
            let life = sleep(Duration::from_secs(1) + draw_stall());
            tokio::select! {
                biased;
                Ok(()) = async { notifier.begin().await?; work.await } => {}
                () = life => {}
            }
        }
    };
    tokio::select! {
        biased;
        _ = work => {}
        () = notify => {}
    }
    for mount in &episode.mounts {
        mount.close().await;
    }
    keelhaul_notify::forget(client, BUCKET, &prefix, "sim").await.ok().map(drop)
}

impl Episode<'_> {
    /// Fails if the files are no longer known.
    async fn step(&mut self) -> Result<()> {
        let (mount, name) = (self.mounts[kernel::pick(&[0, 1])].clone(), kernel::pick(&NAMES));
        match kernel::pick(&[0, 0, 0, 1, 1, 2, 2, 3, 4, 4]) {
            0 => self.save(&mount, name).await?,
            1 => _ = self.open(&mount, name).await,
            2 => self.read().await,
            3 => self.remove_beside_upload(name).await?,
            _ => self.job().await?,
        }
        Ok(())
    }

    async fn save(&mut self, mount: &Arc<Volume>, name: &'static str) -> Result<()> {
        let Ok(job) = self.begin_job().await else { return Ok(()) };
        let mut files = self.files.clone();
        let last = kernel::pick(&[WRITER, WRITER, WRITER, KILLED]);
        let Ok((handle, bytes)) = write(&job, name, self.load).await else {
            job.close().await;
            return Ok(());
        };
        // Nobody else sees it yet.
        _ = self.open(mount, name).await;
        // The close of its parent may come before that of one that is killed.
        for thread in kernel::pick(&[[WRITER, last], [last, WRITER]]) {
            _ = job.flush(thread, handle).map_err(|error| job.report((ROOT, name), &error));
        }
        job.release(handle);
        let event = EVENTS[usize::from(bytes.len() >= FAR)];
        files.insert(name, bytes);
        let is_saved = self.commit(&job, files).await?;
        require!(last != KILLED || !is_saved, Check::Script, "a killed writer has saved");
        if is_saved || last == KILLED {
            count(if is_saved { event } else { EVENTS[2] });
        }
        Ok(())
    }

    /// A job removes a file, and another is uploaded in its place before that job is saved.
    async fn remove_beside_upload(&mut self, name: &'static str) -> Result<()> {
        let Ok(job) = self.begin_job().await else { return Ok(()) };
        let Ok(Some(_)) = look_up(&job, WRITER, name).await else { return Ok(()) };
        job.remove(WRITER, ROOT, name)?;
        let (path, bytes) = (format!("{}{name}", self.prefix), content(next_number(), 100));
        let bytes = Bytes::copy_from_slice(bytes);
        self.client.put(BUCKET, &path, bytes.clone(), PutOptions::default()).await?;
        self.files.insert(name, bytes);
        if self.commit(&job, self.files.clone()).await? {
            count(EVENTS[6]);
        }
        _ = self.open(&self.mounts[0].clone(), name).await;
        Ok(())
    }

    async fn open(&mut self, mount: &Arc<Volume>, name: &'static str) -> Result<()> {
        let (found, right) = (look_up(mount, READER, name).await?, self.files.get(name));
        let (size, right_size) = (found.map(|it| it.1), right.map(|it| it.len() as u64));
        let path = format!("{}{name}", self.prefix);
        require!(
            size == right_size,
            Check::Script,
            "{path} has {size:?} bytes, not {right_size:?}"
        );
        if let Some(((inode, _), bytes)) = found.zip(right) {
            let (handle, _) = mount.open(READER, inode, Access::Read)?;
            self.open.push((mount.clone(), handle, name, bytes.clone()));
        }
        Ok(())
    }

    async fn read(&mut self) {
        for (mount, handle, name, right) in std::mem::take(&mut self.open) {
            let step = kernel::pick(&[100_000, 128 << 10, 1 << 20]);
            let mut is_whole = true;
            for offset in (0..=right.len()).step_by(step) {
                let Ok(bytes) = mount.read(handle, offset as u64, step as u32).await else {
                    is_whole = false;
                    break;
                };
                let is_right = bytes.concat() == right[offset..right.len().min(offset + step)];
                require!(is_right, Check::Script, "{}{name} is wrong at {offset}", self.prefix);
            }
            if is_whole && self.files.get(name) != Some(&right) {
                count(EVENTS[3]);
            }
            mount.release(handle);
        }
    }

    async fn job(&mut self) -> Result<()> {
        let Ok(job) = self.begin_job().await else { return Ok(()) };
        let mut files = self.files.clone();
        let work = async {
            for name in [(); 4].map(|()| kernel::pick(&NAMES)) {
                if kernel::chance(0.5) {
                    rearrange(&job, name, &mut files).await?;
                } else {
                    let (handle, bytes) = write(&job, name, self.load).await?;
                    job.flush(WRITER, handle)?;
                    job.release(handle);
                    files.insert(name, bytes);
                }
            }
            Result::<_>::Ok(kernel::chance(0.7))
        };
        if !matches!(work.await, Ok(true)) {
            job.close().await;
        } else if self.commit(&job, files).await? {
            count(EVENTS[4]);
        }
        Ok(())
    }

    async fn begin_job(&self) -> Result<Arc<Volume>> {
        let (processes, spools) = (Arc::new(Machine), Box::new(Machine));
        let job = Job { processes, spools, patience: Duration::from_secs(60) };
        volume(self.client, &self.prefix, Some(job)).await
    }

    /// Ends a job that has succeeded, and would leave `files`. Says whether all of it was saved.
    async fn commit(&mut self, job: &Volume, mut files: Files) -> Result<bool> {
        let committed = match job.prepare().await {
            Ok(prepared) => Some(prepared.commit().await),
            Err(_) => None,
        };
        job.close().await;
        match &committed {
            Some(Ok(())) => self.files = files,
            Some(Err(it)) if it.error.is_outcome_unknown() => return Err(it.error.clone()),
            Some(Err(it)) => {
                for path in it.saved.iter().chain(&it.removed) {
                    let name = NAMES.into_iter().find(|it| path.ends_with(it)).expect("its own");
                    self.files.remove(name);
                    self.files.extend(files.remove_entry(name));
                }
            }
            None => {}
        }
        Ok(matches!(committed, Some(Ok(()))))
    }
}

async fn volume(client: &Client, prefix: &str, job: Option<Job>) -> Result<Arc<Volume>> {
    let (bucket, prefix) = (BUCKET.into(), prefix.into());
    let (read_ahead, names) = (kernel::pick(&[256 << 10, 8 << 20]), 1 << 20);
    let options = Options { bucket, prefix, job, read_ahead, names, content_type: |_| None };
    Volume::new(client.clone(), options).await.map(Arc::new)
}

/// A file's inode and size.
async fn look_up(volume: &Volume, thread: Thread, name: &str) -> Result<Option<(Inode, u64)>> {
    match volume.look_up(thread, ROOT, name).await {
        Err(Error::Plain(errno)) if errno.raw_os_error() == libc::ENOENT => Ok(None),
        found => found.map(|it| Some((it.inode, it.size))),
    }
}

/// Opens a file anew, and writes here and there in it.
async fn write(volume: &Volume, name: &str, load: Load) -> Result<(Handle, Bytes)> {
    let handle = loop {
        let Some((inode, _)) = look_up(volume, WRITER, name).await? else {
            break volume.create(WRITER, (ROOT, name), Claim::Replace)?.1;
        };
        match volume.open(WRITER, inode, Access::Replace) {
            Err(error) if error.errno().raw_os_error() == libc::ESTALE => {}
            opened => break opened?.0,
        }
    };
    let (is_large, model) = (kernel::chance(load.large_share), Memory::default());
    let places = if is_large { &[0, FAR - 5, FAR - 5, FAR / 2 + 5][..] } else { &[0, 100][..] };
    for &offset in places {
        let bytes = content(next_number(), 10 + draw_size(load.large_share));
        volume.write(WRITER, handle, offset as u64, bytes)?;
        model.write(bytes, offset as u64).expect("it is in memory");
        sleep(draw_stall() / if is_large { 1 } else { 50 }).await;
    }
    Ok((handle, model.0.into_inner().into()))
}

/// Removes a file or renames it, if it is there.
async fn rearrange(volume: &Volume, name: &'static str, files: &mut Files) -> Result<()> {
    let to = kernel::pick(&NAMES);
    if look_up(volume, WRITER, name).await?.is_none() {
        return Ok(());
    } else if to == name {
        volume.remove(WRITER, ROOT, name)?;
    } else {
        look_up(volume, WRITER, to).await?;
        volume.rename(WRITER, (ROOT, name), (ROOT, to), true)?;
        files.insert(to, files[name].clone());
    }
    files.remove(name);
    Ok(())
}

/// Has no forks, and its spools in memory.
struct Machine;

#[derive(Default)]
struct Memory(Mutex<Vec<u8>>);

impl Processes for Machine {
    fn lineage(&self, thread: Thread) -> io::Result<Vec<u32>> {
        Ok(vec![thread])
    }

    fn fate(&self, thread: Thread) -> io::Result<Fate> {
        Ok(if thread == KILLED { Fate::Killed(libc::SIGKILL) } else { Fate::Sound })
    }

    fn follow(&self, _: u32) -> io::Result<Option<keelhaul_mount::Followed>> {
        Ok(None)
    }
}

impl Spools for Machine {
    fn create(&self) -> io::Result<Arc<dyn Spool>> {
        Ok(Arc::new(Memory::default()))
    }

    fn room(&self) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

impl Spool for Memory {
    fn read(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let (all, range) = (self.0.lock(), offset as usize..offset as usize + bytes.len());
        bytes.copy_from_slice(all.get(range).ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (mut all, end) = (self.0.lock(), offset as usize + bytes.len());
        let len = all.len().max(end);
        all.resize(len, 0);
        all[offset as usize..end].copy_from_slice(bytes);
        Ok(())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.0.lock().resize(size as usize, 0);
        Ok(())
    }

    fn may_block(&self) -> bool {
        false
    }
}

/// The sequencers that a receiver has taken, by name.
#[derive(Clone, Default)]
struct Told(Arc<Mutex<BTreeMap<String, BTreeSet<String>>>>);

impl Told {
    fn notifier(&self, client: &Client, prefix: &str) -> Notifier<Self> {
        let options = keelhaul_notify::Options {
            bucket: BUCKET.into(),
            prefix: prefix.into(),
            admit: Box::new(|_| true),
            name: "sim".into(),
            audience: "sim".into(),
            takes_over: false,
            announces_existing: false,
            posts: 4,
            batch: kernel::pick(&[1, 3]),
        };
        Notifier::new(client.clone(), self.clone(), options, Default::default())
    }

    /// Waits until it has been told of every object.
    async fn await_all(&self, client: &Client, prefix: &str) -> Option<()> {
        let options = ListOptions { prefix: prefix.into(), ..ListOptions::default() };
        for entry in client.list(BUCKET, options).try_collect::<Vec<_>>().await.ok()? {
            let sequencer = format!("{:016X}00", entry.object?.version);
            while !self.0.lock().get(&entry.name).is_some_and(|it| it.contains(&sequencer)) {
                sleep(Duration::from_millis(200)).await;
            }
            count(EVENTS[5]);
        }
        Some(())
    }
}

impl Receiver for Told {
    async fn post(&self, json: Bytes) -> Result<(), String> {
        sleep(draw_stall() / 10).await;
        if kernel::chance(0.3) {
            return Err("the receiver is down".into());
        }
        let message: serde_json::Value = serde_json::from_slice(&json).expect("it is JSON");
        for record in message["Records"].as_array().expect("it has records") {
            let text = |it: &serde_json::Value| it.as_str().expect("it is text").to_owned();
            let (name, new) =
                (text(&record["keelhaul"]["name"]), text(&record["s3"]["object"]["sequencer"]));
            let mut all = self.0.lock();
            let told = all.entry(name.clone()).or_default();
            let is_in_order = told.contains(&new) || told.last() < Some(&new);
            require!(is_in_order, Check::Feed, "{name}: {new} is first told after {told:?}");
            told.insert(new);
        }
        Ok(())
    }
}
