//! What a shard's members are asked, and what they answer.
//!
//! A request is a call on a line, under mutual TLS, unless it has a span or no end. It is then one stream of
//! a connection. A request or a response that fits in the stream's opening or closing message travels there.
//! A longer one travels as the stream's body, and that message is then empty.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Levels, Program};
use keelhaul_model::note::{Mark, Order, Standing};
use keelhaul_model::{ShardId, Term};
use keelhaul_mux::{
    BLOCK_SIZE, Code, Connection, Credit, Line, MAX_MESSAGE, Open, Outcome as Fate, ServerStream,
    Stream,
};
use prost::Message;

use crate::format::keys::folders_of;
use crate::timers::{SILENT_AFTER, SUSPECT_AFTER};
use crate::transport::{Fault, Sieve};

/// Several times the largest file or batch that is ever sent.
const MAX_BODY_BYTES: usize = 64 << 20;

/// A storage node's read of more keys is one of a large cluster map. The leader serves only a few of those at once.
pub const MANY_KEYS: usize = 256;

/// The transport's settings at both ends.
pub fn transport() -> keelhaul_mux::Config {
    // Shorter would end connections that are only slow. Longer would keep a dead one in use, or
    // leave one to TCP's long pauses after a partition has healed.
    let timeout = Duration::from_millis(2500);
    keelhaul_mux::Config {
        // Shorter notices a silent member sooner, and pings more of the links that are merely idle.
        ping_after: SILENT_AFTER / 2,
        dead_after: timeout,
        handshake_timeout: timeout,
        // Longer would answer a few more calls, which their senders retry at another member anyway.
        drain_timeout: 2 * SUSPECT_AFTER,
        ..keelhaul_mux::Config::default()
    }
}

/// How any node but a member introduces itself.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Hello {
    /// The shard that it is looking for. An address may have passed to a member of another.
    #[prost(message, required, tag = "4")]
    pub shard: ShardId,
    /// It tells an operator who has a member's certificate from that member.
    #[prost(bool, tag = "15")]
    pub is_client: bool,
    /// The caller is a member of another shard, and sends only requests about its notes.
    #[prost(bool, tag = "14")]
    pub brings_notes: bool,
}

/// One request to a member.
#[derive(Clone, PartialEq, Message)]
pub struct Request {
    /// After this long nobody wants the answer, and work that has not begun is dropped.
    #[prost(uint32, required, tag = "1")]
    pub time_left_ms: u32,
    /// The caller cannot reach the leader, so a follower should pass the request on.
    #[prost(bool, tag = "2")]
    pub relay: bool,
    /// With none, the member only gives its status.
    #[prost(oneof = "Operation", tags = "3, 4, 5, 6, 7, 16, 17, 40")]
    pub operation: Option<Operation>,
    /// The latest that the caller has been given. A shard that lacks it stops.
    #[prost(message, optional, tag = "14")]
    pub shown: Option<Shown>,
    /// What the leader must have done before it answers.
    #[prost(enumeration = "Proof", tag = "15")]
    pub proof: i32,
    /// With no operation: the member answers when it knows a leader of this term or a later one, or
    /// else when the time is up.
    #[prost(uint64, optional, tag = "30")]
    pub until_led_in: Option<u64>,
    /// What the caller knows. A member reads no map, so this is how it learns.
    #[prost(message, optional, tag = "13")]
    pub levels: Option<Levels>,
}

/// A mark, as a caller remembers it.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Shown {
    /// As in the [`Status`] that came with it. The mark says nothing of any other creation.
    #[prost(fixed64, tag = "1")]
    pub creation: u64,
    /// How far the shard had come.
    #[prost(message, required, tag = "2")]
    pub mark: Mark,
}

/// Whether an answer waits until storage nodes have a note of the writes that it rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub enum Proof {
    /// A command's does. A read's does if it is a gateway's, and those writes are of what it asks for.
    Usual = 0,
    /// Neither does, and even a shard that has no witnesses yet answers. It is for the cluster map,
    /// which an operator must be able to change while the storage nodes are down.
    None = 1,
    /// Both do. It is for a read whose caller then acts outside the shard.
    Confirmed = 2,
}

/// What a request asks for.
#[derive(Clone, PartialEq, prost::Oneof)]
pub enum Operation {
    /// Read keys, on the leader.
    #[prost(message, tag = "3")]
    Read(Read),
    /// Run commands, on the leader.
    #[prost(message, tag = "4")]
    Execute(Execute),
    /// Among members only: the body is an endless series of messages from the caller.
    #[prost(message, tag = "5")]
    Link(()),
    /// Among members only: send the files of a store that has applied the entry with this index.
    #[prost(uint64, tag = "6")]
    CopyStore(u64),
    /// Report changes to keys. Each block of both bodies is a [`Notice`], and neither ends.
    #[prost(message, tag = "7")]
    Subscribe(()),
    /// Give the leader an order. The response has its [`Standing`].
    #[prost(message, tag = "16")]
    Order(Order),
    /// Among members only: the answers are the names of those of these storage nodes that
    /// the member can reach.
    #[prost(message, tag = "17")]
    Reach(keelhaul_model::note::WitnessList),
    /// Succeeds once the member has shown that it could serve the shard.
    #[prost(message, tag = "40")]
    Trial(Trial),
}

/// Asks a member for a round trip with a majority of the members, and with enough witnesses.
#[derive(Clone, PartialEq, Message)]
pub struct Trial {
    /// If this member has passed its last trial far sooner than the leader.
    #[prost(message, optional, tag = "1")]
    pub complaint: Option<Complaint>,
    /// The witnesses that the leader has been told to have. They count if the shard has none yet.
    #[prost(message, optional, tag = "3")]
    pub intended: Option<keelhaul_model::note::WitnessList>,
}

/// What a caller has against a leader.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Complaint {
    /// That leader's.
    #[prost(uint64, tag = "1")]
    pub term: u64,
    /// For how long it has been failing its trials.
    #[prost(uint32, tag = "2")]
    pub failing_ms: u32,
    /// So much could be explained by load, as far as this caller can see.
    #[prost(uint32, tag = "3")]
    pub patience_ms: u32,
}

/// The credit that each end of a [subscription's](Operation::Subscribe) stream keeps open.
pub const SUBSCRIPTION_WINDOW: u32 = 16;

/// Stands for a key in a subscription. Two keys that share one cost only a needless read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyHash(pub u64);

impl KeyHash {
    /// The key's CRC-64/NVME.
    pub fn of(key: &[u8]) -> Self {
        let mut sum = BodySum::default();
        sum.update(key);
        Self(sum.checksum)
    }

    /// What a write of `key` is reported as: itself, and the folders of an object.
    pub fn reported_at(key: &[u8]) -> impl Iterator<Item = Self> + use<> {
        std::iter::once(Self::of(key))
            .chain(folders_of(key).into_iter().map(|folder| Self::of(&folder)))
    }
}

/// One message on a [subscription's](Operation::Subscribe) stream. Its keys are [`KeyHash`]es.
#[derive(Clone, PartialEq, Message)]
pub struct Notice {
    /// To a member: subscribe to these. From it: these are subscribed to, and may have changed.
    #[prost(fixed64, repeated, tag = "1")]
    pub keys: Vec<u64>,
    /// To a member: these are no longer wanted. From it: there is no memory for these.
    #[prost(fixed64, repeated, tag = "2")]
    pub dropped: Vec<u64>,
}

impl Notice {
    /// So many keys, in both lists together, fit in a block.
    pub const MAX_KEYS: usize = BLOCK_SIZE / size_of::<u64>() - 1;

    /// Whether it says nothing.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.dropped.is_empty()
    }

    /// Queues it as one block.
    pub async fn send(&self, stream: &Stream) -> Result<(), keelhaul_mux::Error> {
        send_body(stream, &self.encode_to_vec()).await
    }

    /// The peer's next, or `None` if the stream is of no further use.
    pub async fn receive(stream: &Stream) -> Option<Self> {
        Self::decode(&*stream.recv().await.ok()??).ok()
    }
}

/// A batch of queries.
#[derive(Clone, PartialEq, Message)]
pub struct Read {
    /// Each is answered as of one instant.
    #[prost(message, repeated, tag = "1")]
    pub queries: Vec<Query>,
    /// The leader is to prove that it still leads by committing an entry. Otherwise the caller
    /// must prove it, by asking the other members.
    #[prost(bool, tag = "2")]
    pub through_log: bool,
}

/// A batch of commands.
#[derive(Clone, PartialEq, Message)]
pub struct Execute {
    /// They are evaluated in this order.
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub commands: Vec<Bytes>,
}

/// Some keys, and perhaps a span of them.
#[derive(Clone, PartialEq, Message)]
pub struct Query {
    /// Single keys.
    #[prost(bytes = "bytes", repeated, tag = "1")]
    pub keys: Vec<Bytes>,
    /// A run of keys.
    #[prost(message, optional, tag = "2")]
    pub span: Option<Span>,
    /// A bit for each of the `keys` that only show whether the rest may be used. Writes of other names
    /// change them, so the answer does not wait for [their notes](Proof::Usual).
    #[prost(uint64, tag = "3")]
    pub incidental: u64,
    /// The answer may be from before the writes that are not confirmed, and then need not wait for them. That does not
    /// suit a caller who has been told that a key has changed, and would not be told again.
    #[prost(bool, tag = "5")]
    pub may_precede: bool,
    /// The span's rows that do not pass it are left out, though they count towards its limit.
    #[prost(message, optional, boxed, tag = "20")]
    pub sieve: Option<Box<Sieve>>,
    /// Only these of the span's keys are wanted, and in this order.
    #[prost(message, optional, boxed, tag = "4")]
    pub merge: Option<Box<Merge>>,
}

/// Runs of keys, each of a letter, a partition, a middle and a tail, that are to be merged by their tails.
///
/// Of the next key that comes with the answer, only the tail means anything.
#[derive(Clone, PartialEq, Message)]
pub struct Merge {
    /// Each of the span's partitions has a run for each.
    #[prost(fixed64, repeated, tag = "1")]
    pub middles: Vec<u64>,
    /// The first tail.
    #[prost(bytes = "bytes", tag = "2")]
    pub from: Bytes,
    /// The first tail beyond them.
    #[prost(bytes = "bytes", tag = "3")]
    pub until: Bytes,
    /// If this is not empty, it ends a folder, of which only the first row is wanted.
    #[prost(bytes = "bytes", tag = "4")]
    pub delimiter: Bytes,
    /// The delimiter is looked for after so many bytes of a tail.
    #[prost(uint32, tag = "5")]
    pub prefix_length: u32,
}

impl Query {
    /// A query for single keys only.
    pub fn keys(keys: impl IntoIterator<Item = Bytes>) -> Self {
        Self { keys: keys.into_iter().collect(), ..Self::default() }
    }

    /// A query for a span only.
    pub fn span(start: Bytes, end: Bytes, limit: Option<u32>) -> Self {
        Self { span: Some(Span { start, end, limit, max_bytes: None }), ..Self::default() }
    }

    /// The same, with the key at this place [incidental](Self::incidental).
    pub(crate) fn with_incidental(mut self, place: usize) -> Self {
        self.incidental |= 1_u64.unbounded_shl(place as u32);
        self
    }

    /// Its single keys that are not incidental.
    pub fn essential_keys(&self) -> impl Iterator<Item = &Bytes> {
        self.keys.iter().enumerate().filter(|(place, _)| !self.is_incidental(*place)).map(|it| it.1)
    }

    /// Whether the key at this place is [incidental](Self::incidental).
    pub fn is_incidental(&self, place: usize) -> bool {
        self.incidental.unbounded_shr(place as u32) & 1 == 1
    }
}

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, PartialEq, Message)]
pub struct Span {
    /// The first key.
    #[prost(bytes = "bytes", tag = "1")]
    pub start: Bytes,
    /// The first key beyond it.
    #[prost(bytes = "bytes", tag = "2")]
    pub end: Bytes,
    /// The most rows to return. With none, they are returned as a file. With 0, the answer is a [`Gauge`].
    #[prost(uint32, optional, tag = "3")]
    pub limit: Option<u32>,
    /// The rows, or the file, end with the row that reaches this size, if the shard's own limit is not less.
    #[prost(uint32, optional, tag = "4")]
    pub max_bytes: Option<u32>,
}

/// A member's answer to a [`Request`].
#[derive(Clone, PartialEq, Message)]
pub struct Response {
    /// Of the member that was asked, at some time after the request reached it.
    #[prost(message, required, tag = "1")]
    pub status: Status,
    /// Why the request was not carried out.
    #[prost(message, optional, tag = "2")]
    pub failure: Option<Failure>,
    /// One for each query.
    #[prost(message, repeated, tag = "3")]
    pub found: Vec<Found>,
    /// One for each command.
    #[prost(bytes = "bytes", repeated, tag = "4")]
    pub answers: Vec<Bytes>,
    /// How far the shard has come, if it has witnesses. It comes only with the answers to a read or to
    /// commands, and so from a leader that does not lack the mark which it was shown.
    #[prost(message, optional, tag = "6")]
    pub mark: Option<Mark>,
    /// For an order.
    #[prost(message, optional, tag = "7")]
    pub standing: Option<Standing>,
    /// For a trial: how long it has waited for a thread, on its way through the member.
    #[prost(uint64, tag = "40")]
    pub lag_us: u64,
    /// The longest such wait of the last seconds, while the member was leading a busy shard.
    #[prost(uint64, tag = "41")]
    pub strain_us: u64,
}

/// Why a request was not carried out.
#[derive(Clone, PartialEq, Message)]
pub struct Failure {
    /// For people.
    #[prost(string, tag = "1")]
    pub reason: String,
    /// If so, its commands had no effect, and never will.
    #[prost(bool, tag = "2")]
    pub is_definite: bool,
}

/// Who a member is, and what it knows of its shard.
#[derive(Clone, PartialEq, Message)]
#[prost(prost_path = "keelhaul_model::proto")]
pub struct Status {
    /// The shard's number.
    #[prost(message, required, tag = "1")]
    pub shard: ShardId,
    /// The member's number within the shard, from 1.
    #[prost(uint64, tag = "2")]
    pub member: u64,
    /// How many members the shard has.
    #[prost(uint32, tag = "3")]
    pub size: u32,
    /// It has voted in no later term than this. 0 if it cannot yet be sure.
    #[prost(message, required, tag = "4")]
    pub term: Term,
    /// The number of that term's leader, or 0 if it knows none.
    #[prost(uint64, tag = "5")]
    pub leader: u64,
    /// The index of the last entry that it has applied.
    #[prost(uint64, tag = "6")]
    pub applied: u64,
    /// Why it has not caught up since it started.
    #[prost(string, optional, tag = "7")]
    pub waiting: Option<String>,
    /// Its disk or its quota is nearly used up.
    #[prost(bool, tag = "8")]
    pub is_full: bool,
    /// Stands for the creation of the shard that it belongs to. Each counts its terms from nothing.
    #[prost(fixed64, tag = "9")]
    pub creation: u64,
    /// A bit for each member, by its number, that has not answered this one lately.
    #[prost(uint32, tag = "10")]
    pub unheard: u32,
    /// Its syncs take so long that an election would not wait for its vote, or a read is stuck.
    #[prost(bool, tag = "11")]
    pub is_slow: bool,
    /// What its wall clock says.
    #[prost(uint64, tag = "12")]
    pub wall_ms: u64,
    /// Its config lists more members than the shard has yet.
    #[prost(bool, tag = "20")]
    pub may_grow: bool,
    /// It has entries, and has not lost its disk.
    #[prost(bool, tag = "21")]
    pub has_served: bool,
    /// Its kernel's.
    #[prost(string, tag = "30")]
    pub boot_id: String,
    /// For people: why its next start would fail.
    #[prost(string, optional, tag = "31")]
    pub start_obstacle: Option<String>,
    /// Only in the answer to a request that has levels and no operation.
    #[prost(message, optional, boxed, tag = "60")]
    pub program: Option<Box<Program>>,
}

impl Status {
    pub(super) fn leads(&self) -> bool {
        self.leader == self.member
    }
}

/// The answer to a [`Query`].
#[derive(Clone, PartialEq, Message)]
pub struct Found {
    /// One for each of its keys.
    #[prost(message, repeated, tag = "1")]
    pub values: Vec<Value>,
    /// The first rows of its span.
    #[prost(message, repeated, tag = "2")]
    pub rows: Vec<Row>,
    /// The same as a file, if the span had no limit and is not empty.
    #[prost(bytes = "bytes", tag = "3")]
    pub file: Bytes,
    /// The span's next key, if it has more.
    #[prost(bytes = "bytes", optional, tag = "4")]
    pub next: Option<Bytes>,
    /// The shard's logical clock, at the read or just before.
    #[prost(uint64, tag = "5")]
    pub clock_ms: u64,
    /// That clock's period.
    #[prost(uint64, tag = "6")]
    pub period_ms: u64,
    /// The size of file that this member's memory allows, if the span had no limit.
    #[prost(uint32, optional, tag = "7")]
    pub max_file_bytes: Option<u32>,
    /// See [`Answer::is_confirmed`](crate::transport::Answer::is_confirmed).
    #[prost(bool, tag = "9")]
    pub is_confirmed: bool,
    /// It is empty, since it would show an unconfirmed write. Ask again with [`Proof::Confirmed`].
    #[prost(bool, tag = "10")]
    pub is_withheld: bool,
    /// If the span's limit was 0.
    #[prost(message, optional, boxed, tag = "20")]
    pub gauge: Option<Box<Gauge>>,
    /// It is for [many keys](MANY_KEYS), and so are too many others just now. Nothing else is set.
    #[prost(bool, tag = "67")]
    pub is_put_off: bool,
}

/// How large a span is, and how busy the [cell](Self::cell) in which it starts has been.
#[derive(Clone, Copy, PartialEq, Message)]
pub struct Gauge {
    /// An estimate, which may leave out the latest writes.
    #[prost(uint64, tag = "1")]
    pub bytes: u64,
    /// Of objects' records. A write counts as [several](Self::READS_PER_WRITE).
    #[prost(uint64, tag = "2")]
    pub reads: u64,
    /// Random. Only counts that have the same can be compared.
    #[prost(fixed64, tag = "3")]
    pub counter: u64,
}

impl Gauge {
    /// About how much more of a leader's time a write takes.
    pub const READS_PER_WRITE: u64 = 4;
    /// The most that a partition can have.
    pub const LANES: usize = crate::format::placement::MAX_LANES as usize;

    /// The number of the *cell* that has this position. That is one lane of one partition.
    pub fn cell(position: &[u8]) -> usize {
        let byte = |at| position.get(at).copied().map_or(0, usize::from);
        byte(0) * Self::LANES + (byte(1) >> 4)
    }

    /// The first position of a cell.
    pub fn start_of_cell(cell: usize) -> Vec<u8> {
        match ((cell / Self::LANES) as u8, (cell % Self::LANES) as u8) {
            (partition, 0) => vec![partition],
            (partition, lane) => vec![partition, lane << 4],
        }
    }
}

/// A key's value, or its absence.
#[derive(Clone, PartialEq, Message)]
pub struct Value {
    /// `None` if the key is absent.
    #[prost(bytes = "bytes", optional, tag = "1")]
    pub bytes: Option<Bytes>,
}

/// One row of a span.
#[derive(Clone, PartialEq, Message)]
pub struct Row {
    /// Its key.
    #[prost(bytes = "bytes", tag = "1")]
    pub key: Bytes,
    /// Its value.
    #[prost(bytes = "bytes", tag = "2")]
    pub value: Bytes,
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        Self { is_definite: matches!(fault, Fault::Unavailable(_)), reason: fault.to_string() }
    }
}

impl From<Failure> for Fault {
    fn from(Failure { reason, is_definite }: Failure) -> Self {
        if is_definite { Self::Unavailable(reason) } else { Self::Unknown(reason) }
    }
}

impl Request {
    /// Whether its response may be so long that it would hold up a line's other calls.
    pub(super) fn has_span(&self) -> bool {
        matches!(&self.operation, Some(Operation::Read(read)) if read.queries.iter().any(|it| it.span.is_some()))
    }

    /// Sends this request as a call, and waits for its response.
    pub async fn call(&self, line: &Line) -> Result<Response, Fault> {
        let answer = line.call(self.encode_to_vec().into(), Vec::new(), None).await;
        response(answer.map(|it| it.bytes))
    }

    /// The same, as a stream.
    pub async fn send(&self, connection: &Connection) -> Result<Response, Fault> {
        // Credit is memory, so it is given beforehand only where a long response is usual.
        let credit = if self.has_span() { Credit::Window } else { Credit::None };
        response(exchange(self, credit, connection).await)
    }
}

fn response(answer: Result<Bytes, keelhaul_mux::Error>) -> Result<Response, Fault> {
    match answer {
        Ok(response) => Response::decode(response).map_err(|it| Fault::Unknown(it.to_string())),
        Err(error) if error.outcome() == Fate::Refused => {
            Err(Fault::Unavailable(error.to_string()))
        }
        Err(error) => Err(Fault::Unknown(error.to_string())),
    }
}

/// Sends a request that the other end will [`receive`].
pub(crate) async fn open(
    request: &impl Message,
    credit: Credit,
    connection: &Connection,
) -> Result<keelhaul_mux::ClientStream, keelhaul_mux::Error> {
    let request = Bytes::from(request.encode_to_vec());
    Ok(if request.len() <= MAX_MESSAGE {
        connection.open(Open { credit, end: Some(Bytes::new()), ..Open::new(request) }).await?
    } else {
        let stream = connection.open(Open { credit, ..Open::new(Bytes::new()) }).await?;
        send_body(&stream, &request).await?;
        stream.end(Bytes::new());
        stream
    })
}

async fn exchange(
    request: &Request,
    credit: Credit,
    connection: &Connection,
) -> Result<Bytes, keelhaul_mux::Error> {
    let stream = open(request, credit, connection).await?;
    let body = receive_body(&stream).await?;
    let answer = stream.answer().await?;
    Ok(if answer.is_empty() { body } else { answer })
}

/// Reads the request of a stream that was opened with `opening`.
pub async fn receive<T: Message + Default>(opening: Bytes, stream: &ServerStream) -> io::Result<T> {
    let bytes = if opening.is_empty() { receive_body(stream).await? } else { opening };
    Ok(T::decode(bytes)?)
}

/// Answers the request of `stream`.
pub async fn respond(response: &impl Message, stream: &ServerStream) {
    let response = Bytes::from(response.encode_to_vec());
    if response.len() <= MAX_MESSAGE {
        stream.finish(Code::OK, response);
    } else if send_body(stream, &response).await.is_ok() {
        stream.finish(Code::OK, Bytes::new());
    }
}

/// Why a connection failed, in the member's own words if it refused it.
pub fn explain(error: &keelhaul_mux::Error) -> String {
    match error {
        keelhaul_mux::Error::Closed { payload, .. } if !payload.is_empty() => {
            String::from_utf8_lossy(payload).into_owned()
        }
        error => error.to_string(),
    }
}

/// Queues `bytes` as blocks, no faster than the peer takes them.
pub async fn send_body(stream: &Stream, bytes: &[u8]) -> Result<(), keelhaul_mux::Error> {
    let mut pieces = bytes.chunks(BLOCK_SIZE);
    while pieces.len() > 0 {
        let room = stream.ready(2).await?;
        let mut lease = stream.account().lease(room.min(pieces.len() as u32)).await;
        let filled =
            std::iter::from_fn(|| lease.page()).zip(&mut pieces).map(|(mut page, piece)| {
                page.extend(piece);
                page.into_block(0)
            });
        stream.send_all(filled.collect())?;
    }
    Ok(())
}

pub(crate) async fn receive_body(stream: &Stream) -> Result<Bytes, keelhaul_mux::Error> {
    let mut body = Vec::new();
    while let Some(block) = stream.recv().await? {
        if body.len() > MAX_BODY_BYTES {
            stream.cancel();
            return Err(keelhaul_mux::Error::Finished);
        }
        body.extend_from_slice(&block);
    }
    Ok(body.into())
}
