//! The file system's logic: what each call means, in terms of objects.

mod files;
mod inodes;
mod job;
mod listing;
mod names;
mod playlists;
mod state;
mod unsaved;
mod writers;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt};
use keelhaul_client::{Client, ErrorKind, ListOptions, ObjectInfo};
use keelhaul_model::limits::MAX_NAME_BYTES;
use parking_lot::Mutex;
use rustix::io::Errno;
use tokio::sync::watch;

pub use self::files::Access;
pub use self::inodes::Kind;
use self::inodes::Node;
pub use self::job::{Prepared, Unfinished, Unprepared};
use self::state::{Open, State};
pub use self::unsaved::Claim;
pub use self::writers::Flaw;
use crate::parts::Bucket;
use crate::read_ahead::{ReadAhead, Version};
use crate::{Inode, Processes, Result, Spools, Thread};

/// The only writer of a volume. Nothing changes in the cluster until [`Prepared::commit`].
pub struct Job {
    /// Tells of its processes.
    pub processes: Arc<dyn Processes>,
    /// Where its files wait until they are saved.
    pub spools: Box<dyn Spools>,
    /// How long to wait for the cluster, if giving up would leave only some of its changes made.
    pub patience: Duration,
}

/// What a [`Volume`] shows, and what it may use.
pub struct Options {
    /// The bucket's name.
    pub bucket: String,
    /// What all its names begin with: nothing, or something that ends in a slash.
    pub prefix: String,
    /// With none, the volume is read-only, and anyone may read it.
    pub job: Option<Job>,
    /// The most bytes to hold ahead of all readers together.
    pub read_ahead: u64,
    /// The most bytes to hold for names that are no longer used.
    pub names: u64,
    /// Gives an object's content type from its name.
    pub content_type: fn(&str) -> Option<&'static str>,
}

/// What `stat` shows.
#[derive(Clone, Copy, Debug)]
pub struct Attributes {
    /// Its number.
    pub inode: Inode,
    /// What it is.
    pub kind: Kind,
    /// In bytes.
    pub size: u64,
    /// When it was written.
    pub modified: SystemTime,
}

/// A folder of a bucket, as a file system. Call it inside a tokio runtime.
pub struct Volume {
    bucket: Arc<Bucket>,
    job: Option<Job>,
    names: u64,
    read_ahead: ReadAhead,
    state: Mutex<State>,
    /// How many handles can write.
    writing: watch::Sender<usize>,
    began: SystemTime,
}

impl Volume {
    /// Fails unless the folder can be listed.
    pub async fn new(client: Client, options: Options) -> Result<Self> {
        let Options { bucket, prefix, job, read_ahead, names, content_type } = options;
        let bucket = Arc::new(Bucket::new(client, bucket, content_type));
        let volume = Self {
            read_ahead: ReadAhead::new(bucket.clone(), read_ahead),
            bucket,
            job,
            names,
            state: Mutex::new(State::new(&prefix)),
            writing: watch::Sender::new(0),
            began: SystemTime::now(),
        };
        volume.has_objects_under(&prefix).await?;
        Ok(volume)
    }

    /// Finds what has this name now, and counts a reference to its inode.
    pub async fn look_up(&self, thread: Thread, folder: Inode, name: &str) -> Result<Attributes> {
        let name = self.path(folder, name)?;
        let prefix = format!("{name}/");
        let (may_be_object, may_be_folder, is_kept_folder, expects_no_object) = {
            let state = &mut *self.state.lock();
            let blank = state.inodes.blank_for(thread, &name);
            let blank = blank.filter(|(_, it)| state.unsaved.shows(&name, &it.version));
            let blank = blank.map(|(inode, it)| (inode, Node::Blank(it)));
            let (unsaved, change) = (&state.unsaved, state.unsaved.change(&name));
            if let Some((inode, node)) = blank.or_else(|| change?.node()) {
                state.inodes.refer(inode, &node);
                return Ok(self.describe(inode, &node));
            }
            if state.inodes.was_just_seen(&prefix) || unsaved.has_files_under(&prefix) {
                return Ok(self.publish(state, Node::Folder(prefix.into()), false));
            }
            let may_be_folder = unsaved.get(&prefix).is_none();
            (change.is_none(), may_be_folder, unsaved.has_folder(&prefix), state.expects_no_object)
        };
        let object = async { if may_be_object { self.head(&name).await } else { Ok(None) } };
        let is_folder =
            async { Ok(is_kept_folder || may_be_folder && self.has_objects_under(&prefix).await?) };
        // An object hides a folder of the same name.
        let (object, is_folder): (_, Result<bool>) = if expects_no_object {
            let (object, is_folder) = tokio::join!(object, is_folder);
            (object?, is_folder)
        } else {
            let object = object.await?;
            let is_folder = if object.is_none() { is_folder.await } else { Ok(false) };
            (object, is_folder)
        };
        let state = &mut *self.state.lock();
        state.expects_no_object = object.is_none();
        if object.is_none() {
            state.inodes.withdraw(&name);
        }
        let node = match object {
            Some(info) => Node::Saved(Arc::new(Version { name, info })),
            None if is_folder? => Node::Folder(prefix.as_str().into()),
            None => return Err(Errno::NOENT.into()),
        };
        Ok(self.publish(state, node, true))
    }

    /// Drops so many references to an inode.
    pub fn forget(&self, inode: Inode, count: u64) {
        self.state.lock().inodes.forget(inode, count);
    }

    /// Whether it is time to have the kernel forget the [idle inodes](Self::idle_inodes).
    pub(crate) fn is_crowded(&self) -> bool {
        // Those of two such periods are held at once, and more come while they are being forgotten.
        self.state.lock().inodes.growth as u64 > self.names / 3
    }

    /// The inodes that are not open, and have not been looked up since the last call.
    pub(crate) fn idle_inodes(&self) -> Vec<Inode> {
        let state = &mut *self.state.lock();
        let open = BTreeSet::from_iter(state.handles.values().filter_map(|it| match it {
            Open::Saved { inode, .. } => Some(*inode),
            _ => None,
        }));
        state.inodes.idle().into_iter().filter(|it| !open.contains(it)).collect()
    }

    pub(crate) fn place_of_file(&self, inode: Inode) -> Option<(Inode, String)> {
        self.state.lock().inodes.place_of_file(inode)
    }

    /// Describes an inode.
    pub fn attributes(&self, inode: Inode) -> Result<Attributes> {
        Ok(self.describe(inode, self.state.lock().inodes.get(inode)?))
    }

    /// How many bytes can be written.
    pub fn room(&self) -> u64 {
        self.job.as_ref().and_then(|it| it.spools.room().ok()).unwrap_or(0)
    }

    /// The URL of an inode, or of a name in it, for a message.
    pub fn url(&self, inode: Inode, name: &str) -> String {
        let path = self.state.lock().inodes.get(inode).ok().and_then(Node::name);
        format!("kh://{}/{}{name}", self.bucket.name, path.unwrap_or_default())
    }

    /// Gives up all that is unsaved, and frees what was sent of it.
    pub async fn close(&self) {
        let changes = self.state.lock().unsaved.take_all();
        changes.iter().for_each(|(_, pending)| pending.change.discard());
        self.bucket.errands.close();
        self.bucket.errands.wait().await;
    }

    /// The object's name that a name in a folder stands for.
    fn path(&self, folder: Inode, name: &str) -> Result<String> {
        let path = format!("{}{name}", self.state.lock().inodes.folder(folder)?);
        if path.len() > MAX_NAME_BYTES { Err(Errno::NAMETOOLONG.into()) } else { Ok(path) }
    }

    async fn head(&self, name: &str) -> Result<Option<ObjectInfo>> {
        match self.bucket.client.head(&self.bucket.name, name, None).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    async fn has_objects_under(&self, prefix: &str) -> Result<bool> {
        let first = ListOptions { prefix: prefix.to_owned(), limit: 1, ..ListOptions::default() };
        Ok(self.bucket.client.list(&self.bucket.name, first).boxed().try_next().await?.is_some())
    }

    fn publish(&self, state: &mut State, node: Node, is_fresh: bool) -> Attributes {
        self.describe(state.inodes.publish(&node, is_fresh), &node)
    }

    fn describe(&self, inode: Inode, node: &Node) -> Attributes {
        let date =
            |it: &Version| SystemTime::UNIX_EPOCH + Duration::from_millis(it.info.modified_ms);
        let (kind, size, modified) = match node {
            Node::Folder(_) => (Kind::Folder, 0, self.began),
            Node::Saved(it) => (Kind::Saved, it.info.size, date(it)),
            Node::Blank(it) => (Kind::Draft, it.version.info.size, date(&it.version)),
            Node::Draft(it) => (Kind::Draft, it.draft.size(), it.draft.modified()),
            Node::Closed(size, modified) => (Kind::Draft, *size, *modified),
        };
        Attributes { inode, kind, size, modified }
    }
}
