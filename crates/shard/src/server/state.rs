//! What the server's tasks share, and what they tell the driver.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicU32;

use bytes::Bytes;
use keelhaul_catalog::transport::Fault;
use keelhaul_catalog::transport::remote::protocol::Complaint;
use keelhaul_model::note::{Order, Standing};
use keelhaul_mux::Charge;
use keelhaul_node::{LinkThread, LinkThreads, Node};
use parking_lot::RwLock;
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot, watch};

use super::creation::Creation;
use super::docket::Docket;
use super::heat::Heat;
use super::metrics::Metrics;
use super::notes::Notes;
use super::peers::Peers;
use super::reads::Reads;
use super::subscribers::Subscribers;
use super::tally::Tallies;
use crate::engine::{Engine, Log};
use crate::member::{
    self, DiskError, DiskUsage, Heard, MemberId, Message, Settings, Status, Unconfirmed,
};
use crate::{Config, MemberConfig};

/// How many events may wait for the driver before those who bring more must wait too.
pub(super) const INBOX_EVENTS: usize = 1024;

/// How many storage nodes are sent a large cluster map at once. After a power cut they all ask, and each answer
/// has megabytes. Fewer would leave the network idle while some receivers are slow.
const MAP_TURNS: usize = 16;

type Reply = oneshot::Sender<Result<Vec<Bytes>, Fault>>;
pub(super) type Member<E> = member::Member<<E as Engine>::Database, <E as Engine>::Log, Reply>;

/// Something that the driver must pass on to its member.
pub(super) enum Event<E: Engine> {
    Message(MemberId, Message),
    /// This member has begun a new link.
    Linked(MemberId),
    /// This member's port has refused a connection.
    Refused(MemberId),
    Call(member::Call<Reply>),
    /// The log writes up to this number are on the disk.
    Written(u64),
    Measured(DiskUsage),
    /// The end of an attempt to copy another member's store.
    Copied(Option<E::Database>),
    /// What has come on the link to a storage node that has this number.
    Witnessed(u64, Heard),
    Order(Order, oneshot::Sender<Option<Standing>>),
    Complaint(Complaint),
    /// The caller is told when a majority has answered a ping, and when that was sent.
    RollCall(oneshot::Sender<std::time::Instant>),
    ProceedWithoutProof,
    Failed(DiskError),
}

/// What lasts for as long as the process.
pub(crate) struct Server {
    pub(super) config: Config,
    pub(super) settings: Settings,
    pub(super) node: Node,
    /// As its file is now, with the members in the order of their ids. It may list more than `config` does.
    pub(super) listed: watch::Receiver<Config>,
    pub(super) metrics: Metrics,
    pub(super) workers: Handle,
    pub(super) threads: Arc<Threads>,
    /// Its run is ending because the shard [grows](super::growth), as all the others' are.
    pub(super) is_growing: AtomicBool,
    /// For the buffers of its store and its log.
    pub(super) _buffers: Arc<Charge>,
}

/// The threads that have a runtime each, beside the caller's.
pub(crate) struct Threads {
    pub(crate) raft: Handle,
    /// With none, the caller's runtime serves gateways too.
    pub(crate) links: Option<LinkThreads>,
}

/// What lasts from one opening of the data folder until its disk fails or the member stops. Each
/// such *run* rejoins the shard as a new process would.
pub(super) struct Run<E: Engine> {
    pub(super) server: Arc<Server>,
    pub(super) folder: Arc<E>,
    pub(super) log: E::Log,
    /// Changes only when a copy is installed.
    pub(super) store: RwLock<E::Database>,
    /// The member's, as of the driver's last step.
    pub(super) status: RwLock<Status>,
    pub(super) unconfirmed: Unconfirmed,
    pub(super) unsecured: Unconfirmed,
    /// Wakes its waiters when the term or the leader in `status` has changed, or a write may have been secured.
    pub(super) status_changed: Notify,
    pub(super) inbox: mpsc::Sender<Event<E>>,
    pub(super) peers: Peers,
    pub(super) creation: Creation,
    pub(super) tallies: Tallies,
    pub(super) notes: Notes,
    pub(super) reads: Reads,
    pub(super) docket: Docket,
    pub(super) heat: Heat,
    pub(super) subscribers: Subscribers,
    pub(super) map_turns: Arc<Semaphore>,
    /// The run is ending because its log is damaged, and its store can stand in for that.
    pub(super) needs_new_log: AtomicBool,
    /// The floor of levels that this run has made durable in its folder.
    pub(super) kept_floor: AtomicU32,
}

/// Who is at the other end of a connection, by its certificate.
pub(super) enum Caller {
    /// A gateway, with the thread that is to serve it, or a keeper.
    Writer(Option<LinkThread>),
    /// A storage node, which only follows the cluster map.
    Reader,
    /// An operator, with a member's certificate.
    Operator,
    /// A member of another shard, which may load its salvage here while a recovery lasts.
    Courier,
    /// A member of another shard, which only leaves its notes here.
    Neighbour,
    /// Another member. If the connection is its link, this has the thread that is to serve it.
    Member(MemberId, MemberConfig, Option<Handle>),
}

impl<E: Engine> Run<E> {
    pub(super) fn new(
        server: Arc<Server>,
        folder: Arc<E>,
        log: E::Log,
        member: &Member<E>,
        inbox: mpsc::Sender<Event<E>>,
        peers: Peers,
    ) -> Result<Arc<Self>, DiskError> {
        let stored = log.stored()?;
        Ok(Arc::new(Self {
            creation: Creation::new(
                folder.marks()?,
                stored.state.is_intact && stored.last_index > 0,
            ),
            subscribers: Subscribers::new(server.metrics.subscriptions.clone()),
            tallies: Tallies::new(log.count()),
            notes: Notes::new(log.notes()),
            store: member.store().clone().into(),
            unconfirmed: member.unconfirmed().clone(),
            unsecured: member.unsecured().clone(),
            // The driver announces a leader when that changes, and a member that is alone starts as one.
            status: Status { leader: None, ..member.status() }.into(),
            server,
            folder,
            log,
            status_changed: Notify::new(),
            inbox,
            peers,
            reads: Reads::default(),
            docket: Docket::default(),
            heat: Heat::default(),
            kept_floor: 0.into(),
            map_turns: Arc::new(Semaphore::new(MAP_TURNS)),
            needs_new_log: AtomicBool::default(),
        }))
    }

    pub(super) fn store(&self) -> E::Database {
        self.store.read().clone()
    }

    /// If the driver has ended, so has this run, and the event is of no use.
    pub(super) async fn tell(&self, event: Event<E>) {
        let _ = self.inbox.send(event).await;
    }
}
