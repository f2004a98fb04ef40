//! The links between a shard's members.
//!
//! A member sends its messages on a stream that it opened itself, to the address in its own config,
//! and accepts a member only from the address in that config. So a machine that has been replaced,
//! and still runs, is neither told anything nor listened to.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use keelhaul_catalog::transport::remote::protocol::{self, Operation, Request};
use keelhaul_mux::{Connection, Credit, Loss, Open, ServerStream};
use keelhaul_node::Role;
use parking_lot::Mutex;
use prost::Message as _;
use tokio::io::AsyncReadExt;
use tokio::sync::{Notify, mpsc};

use super::creation::{Creation, Introduction};
use super::tally::{Tally, Verdict};
use super::{Caller, Event, Run};
use crate::MemberConfig;
use crate::engine::{Engine, Marks};
use crate::member::{DiskError, MemberId, Message, Settings};
use crate::timers::RETRY_AFTER;

/// A link that has ended is dialled again after this long, since a refusal then shows that its member
/// is dead. The pause doubles from there.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
/// Messages for a member beyond this many are dropped, as the network might drop them.
const OUTBOX_MESSAGES: usize = 256;
/// A write takes a block of credit however short it is, so this is renewed after every 16 writes.
const LINK_WINDOW: u32 = 32;
/// More than the largest entry.
const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// How a member introduces itself to another. Its name is in its certificate.
#[derive(Clone, PartialEq, prost::Message)]
pub(super) struct Hello {
    #[prost(string, tag = "1")]
    shard: String,
    /// Its own, as its config lists it.
    #[prost(string, tag = "2")]
    address: String,
    /// The connection is for an errand, and not for Raft's messages.
    #[prost(bool, tag = "3")]
    is_for_errand: bool,
    /// For an errand, since no [`Introduction`] comes before that.
    #[prost(message, required, tag = "5")]
    marks: Marks,
}

/// What a connection between members is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Link,
    /// A copy of a store.
    Errand,
}

/// The other members.
pub(super) struct Peers(Vec<(MemberId, Peer)>);

struct Peer {
    outbox: mpsc::Sender<Message>,
    /// The one that its link is on.
    connection: Mutex<Option<Connection>>,
    has_dialled_us: Notify,
}

impl Peers {
    /// Also gives the other end of each member's outbox, for [`Run::keep_link`].
    pub(super) fn new(settings: &Settings) -> (Self, Vec<(MemberId, mpsc::Receiver<Message>)>) {
        let peer = |id| {
            let (outbox, queued) = mpsc::channel(OUTBOX_MESSAGES);
            let peer = Peer { outbox, connection: Mutex::default(), has_dialled_us: Notify::new() };
            ((id, peer), (id, queued))
        };
        let (peers, outboxes) = settings.peers().map(peer).unzip();
        (Self(peers), outboxes)
    }

    pub(super) fn send(&self, to: MemberId, message: Message) {
        if let Some(peer) = self.get(to) {
            _ = peer.outbox.try_send(message);
        }
    }

    pub(super) fn connection(&self, to: MemberId) -> Option<Connection> {
        self.get(to)?.connection.lock().clone()
    }

    fn get(&self, id: MemberId) -> Option<&Peer> {
        self.0.iter().find(|(it, _)| *it == id).map(|(_, peer)| peer)
    }
}

impl<E: Engine> Run<E> {
    pub(super) fn member(&self, id: MemberId) -> MemberConfig {
        self.server.listed.borrow().members[id.0 as usize - 1].clone()
    }

    /// The names of the members to which this one has no connection.
    pub(super) fn unlinked_members(&self) -> Vec<String> {
        let is_linked = |id| self.peers.connection(id).is_some_and(|it| it.is_usable());
        let unlinked = self.server.settings.peers().filter(|id| !is_linked(*id));
        unlinked.map(|id| self.member(id).name).collect()
    }

    /// Resolves when the config no longer lists `member` as it is.
    async fn replaced(&self, member: &MemberConfig) {
        if self.server.listed.clone().wait_for(|it| !it.members.contains(member)).await.is_err() {
            std::future::pending().await
        }
    }

    /// Which member has said `hello` with a certificate for `name`, or why it is refused.
    pub(super) fn recognise(&self, name: &str, hello: Bytes) -> Result<Caller, String> {
        let Hello { shard, address, is_for_errand, marks } =
            Hello::decode(hello).map_err(|error| error.to_string())?;
        let own = self.server.config.shard_identity();
        if shard != own {
            return Err(format!("this is {own}, and not {shard}"));
        }
        if !marks.agree_with(&self.creation.introduction().marks) {
            return Err("this is a member of another creation of the shard".into());
        }
        let caller = MemberConfig { name: name.to_owned(), address };
        let id = self.server.settings.peers().find(|id| self.member(*id) == caller);
        let id = id.ok_or_else(|| format!("{name} at {} is not listed here", caller.address))?;
        Ok(Caller::Member(id, caller, (!is_for_errand).then(|| self.server.threads.raft.clone())))
    }

    pub(super) async fn dial(
        &self,
        member: &MemberConfig,
        purpose: Purpose,
    ) -> Result<Connection, keelhaul_mux::Error> {
        let server = &self.server;
        let (shard, address) =
            (server.config.shard_identity(), self.member(server.settings.id).address);
        let is_for_errand = purpose == Purpose::Errand;
        let marks =
            if is_for_errand { self.creation.introduction().marks } else { Marks::default() };
        let hello = Hello { shard, address, is_for_errand, marks }.encode_to_vec().into();
        let (dialer, name) =
            (server.node.dialer(protocol::transport()), Role::Catalog.node_dns_name(&member.name));
        Ok(dialer.dial(&member.address, &name, hello).await?.0)
    }

    /// Sends a member its messages, and dials it again whenever the link fails.
    pub(super) async fn keep_link(
        self: Arc<Self>,
        id: MemberId,
        mut outbox: mpsc::Receiver<Message>,
    ) {
        let Some(peer) = self.peers.get(id) else { return };
        let (mut complaint, mut pause) = (String::new(), RETRY_AFTER);
        loop {
            let (member, mut linked_at) = (self.member(id), None);
            let link = async {
                let connection = self.dial(&member, Purpose::Link).await?;
                *peer.connection.lock() = Some(connection.clone());
                linked_at = Some(Instant::now());
                let tally = || self.tallies.to_send(id);
                send_messages(&connection, &mut outbox, &self.creation, tally).await
            };
            let ended = tokio::select! {
                Err(error) = link => Some(error),
                () = self.replaced(&member) => None,
            };
            *peer.connection.lock() = None;
            let Some(error) = ended else { continue };
            if matches!(&error, keelhaul_mux::Error::Unsent(Loss::Io(it)) if it.kind() == io::ErrorKind::ConnectionRefused)
            {
                self.tell(Event::Refused(id)).await;
            }
            let has_lasted = linked_at.is_some_and(|at| at.elapsed() >= RETRY_AFTER);
            pause = if has_lasted { FIRST_PAUSE } else { RETRY_AFTER.min(2 * pause) };
            let why = protocol::explain(&error);
            if why != complaint {
                tracing::warn!(member = member.name, error = why, "no link to a member");
                complaint = why;
            }
            // A member that starts dials us, which ends the wait.
            let _ = tokio::time::timeout(pause, peer.has_dialled_us.notified()).await;
            // Raft sends again whatever still matters.
            while outbox.try_recv().is_ok() {}
        }
    }

    /// Gives the driver the messages that `member` sends on `stream`, for as long as it is listed.
    pub(super) async fn receive_messages(
        &self,
        id: MemberId,
        member: &MemberConfig,
        mut stream: ServerStream,
    ) {
        self.peers.get(id).inspect(|peer| peer.has_dialled_us.notify_one());
        stream.keep_credit(LINK_WINDOW);
        self.creation.forget(id);
        self.tell(Event::Linked(id)).await;
        let receive = async {
            // A member that has nothing to say in an introduction has an empty disk.
            let (mut is_kin, mut is_current) = (true, true);
            loop {
                let length = stream.read_u32().await? as usize;
                if length > MAX_MESSAGE_BYTES {
                    return Err::<(), _>(io::Error::other("a message is too long"));
                }
                let mut bytes = vec![0; length];
                stream.read_exact(&mut bytes).await?;
                if let Some(fields) = bytes.strip_prefix(&[Introduction::KIND]) {
                    is_kin = self.meet(id, Introduction::decode(fields)?).await;
                } else if !is_kin {
                    continue;
                } else if let Some(fields) = bytes.strip_prefix(&[Tally::KIND]) {
                    is_current = self.check_tally(id, Tally::decode(fields)?).await;
                } else if let Some(message) = Message::decode(&bytes.into()).filter(|_| is_current)
                {
                    self.tallies.count(id);
                    self.tell(Event::Message(id, message)).await;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.replaced(member) => {}
            _ = receive => {}
        }
    }

    /// Says whether the messages that follow `tally` may be acted on.
    async fn check_tally(&self, from: MemberId, tally: Tally) -> bool {
        let verdict = self.tallies.judge(from, tally);
        if verdict == Verdict::HasGoneBack {
            // Rejoining is not enough. If it led, it may have made new entries in the places, and in
            // the term, of those that it has forgotten, and Raft would take them for the same.
            let reason = format!(
                "{} has heard more from this member than it remembers, as after a snapshot",
                self.member(from).name
            );
            self.tell(Event::Failed(DiskError::Damaged(reason))).await;
        }
        verdict == Verdict::Current
    }
}

/// Each message is preceded by its length. All that are waiting share a write.
async fn send_messages(
    connection: &Connection,
    outbox: &mut mpsc::Receiver<Message>,
    creation: &Creation,
    tally: impl Fn() -> Tally,
) -> Result<std::convert::Infallible, keelhaul_mux::Error> {
    let request = Request { operation: Some(Operation::Link(())), ..Request::default() };
    let open = Open { credit: Credit::None, ..Open::new(request.encode_to_vec()) };
    let (stream, mut messages) = (connection.open(open).await?, Vec::new());
    let mut introduced = Introduction::default();
    loop {
        tokio::select! {
            biased;
            _ = outbox.recv_many(&mut messages, OUTBOX_MESSAGES) => {}
            error = stream.closed() => return Err(error),
        }
        let mut bytes = Vec::new();
        let latest = creation.introduction();
        if latest != introduced && latest.marks != Marks::default() {
            frame(&mut bytes, |out| {
                out.push(Introduction::KIND);
                out.extend(latest.encode_to_vec());
            });
            introduced = latest;
        }
        frame(&mut bytes, |out| {
            out.push(Tally::KIND);
            out.extend(tally().encode_to_vec());
        });
        messages.drain(..).for_each(|message| frame(&mut bytes, |out| message.encode(out)));
        protocol::send_body(&stream, &bytes).await?;
    }
}

fn frame(bytes: &mut Vec<u8>, encode: impl FnOnce(&mut Vec<u8>)) {
    let start = bytes.len() + size_of::<u32>();
    bytes.resize(start, 0);
    encode(bytes);
    let length = (bytes.len() - start) as u32;
    bytes[start - size_of::<u32>()..start].copy_from_slice(&length.to_be_bytes());
}
