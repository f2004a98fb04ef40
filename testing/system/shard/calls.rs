//! Requests that the catalog's client never makes, or not to one chosen member.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::transport::remote::protocol::{self, Operation, Request, Status};
use keelhaul_catalog::transport::{
    AttemptContext, Fault, Proof, Query, Remote, ShardClient, ShardSet,
};
use keelhaul_model::level::{self, Formats};
use keelhaul_mux::{Budget, Connection, Credit, Dialer, Open, tls};
use keelhaul_node::{Pem, Role};
use prost::Message;
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio::time::{Instant, timeout};

use crate::harness::{CLUSTER_ID, Shard};

pub(crate) type Rows = BTreeMap<Bytes, Bytes>;

/// How long one attempt may take.
const ATTEMPT: Duration = Duration::from_secs(2);

/// The first byte of a command, and what follows that of two answers, as the catalog encodes them.
const FORMAT: u8 = Formats::at(level::OWN).catalog;
const DONE: &[u8] = &[0x0a, 0];
const DECLINED: &[u8] = &[0x12, 0];

/// The catalog's compare-and-swap command, with which a test can write any key.
#[derive(Clone, PartialEq, Message)]
pub(crate) struct Swap {
    #[prost(message, repeated, tag = "1")]
    pub(crate) checks: Vec<Entry>,
    #[prost(message, repeated, tag = "2")]
    pub(crate) writes: Vec<Entry>,
    #[prost(bytes = "bytes", repeated, tag = "3")]
    pub(crate) files: Vec<Bytes>,
}

#[derive(Clone, PartialEq, Message)]
pub(crate) struct Entry {
    #[prost(bytes = "bytes", tag = "1")]
    pub(crate) key: Bytes,
    #[prost(bytes = "bytes", optional, tag = "2")]
    pub(crate) value: Option<Bytes>,
}

#[derive(Clone, PartialEq, Message)]
struct Command {
    #[prost(message, optional, tag = "5")]
    swap: Option<Swap>,
}

/// How one member introduces itself to another.
#[derive(Clone, PartialEq, Message)]
struct Hello {
    #[prost(string, tag = "1")]
    shard: String,
    #[prost(string, tag = "2")]
    address: String,
}

impl Swap {
    /// Sets `key`, or removes it.
    pub(crate) fn set(key: impl Into<Bytes>, value: Option<Bytes>) -> Self {
        Self { writes: vec![Entry { key: key.into(), value }], ..Self::default() }
    }

    /// The same, unless `key` has some other value.
    pub(crate) fn only_if(self, key: impl Into<Bytes>, value: Option<Bytes>) -> Self {
        Self { checks: vec![Entry { key: key.into(), value }], ..self }
    }

    pub(crate) fn command(&self) -> Bytes {
        [vec![FORMAT], Command { swap: Some(self.clone()) }.encode_to_vec()].concat().into()
    }

    /// One attempt. Says whether the checks held.
    pub(crate) async fn send(&self, client: &Arc<dyn ShardClient>) -> Result<bool, Fault> {
        let answer = client.execute(self.command(), soon()).await?;
        // A shard that has been told of no level answers at the one before its own.
        let (format, answer) = (answer[0], &answer[1..]);
        assert!([Formats::at(level::OWN - 1).catalog, FORMAT].contains(&format), "{format}");
        assert!(answer == DONE || !self.checks.is_empty() && answer == DECLINED, "{answer:?}");
        Ok(answer == DONE)
    }
}

/// It waits for no note, so that a shard needs no witnesses.
pub(crate) fn soon() -> AttemptContext {
    AttemptContext {
        client: Default::default(),
        tenant: Default::default(),
        deadline: Instant::now() + ATTEMPT,
        proof: Proof::None,
    }
}

/// One attempt to read `key`.
pub(crate) async fn get(
    client: &Arc<dyn ShardClient>,
    key: impl Into<Bytes>,
) -> Result<Option<Bytes>, Fault> {
    Ok(client.read(Query::keys([key.into()]), soon()).await?.values.remove(0))
}

/// Bytes that do not compress, and so can be found in a file.
pub(crate) fn noise(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes.into()
}

impl Shard {
    pub(crate) fn certificate(&self, role: Role, name: &str) -> Pem {
        self.authority.issue(role, name, &[]).unwrap()
    }

    fn dialer(&self, pem: Option<&Pem>) -> Dialer {
        let identity =
            |pem: &Pem| tls::Identity::from_pem(pem.certificate.as_bytes(), pem.key.as_bytes());
        let trust = tls::Trust::from_pem(self.certificate(Role::Keeper, "any").ca.as_bytes());
        let tls = tls::client_config(&trust.unwrap(), pem.map(|it| identity(it).unwrap()).as_ref());
        Dialer { tls: tls.unwrap(), budget: Budget::new(64 << 20), config: protocol::transport() }
    }

    /// A client that knows of this member only.
    pub(crate) fn through(&self, index: usize) -> Arc<dyn ShardClient> {
        let dialer = self.dialer(Some(&self.certificate(Role::Keeper, "caller")));
        Remote::new(vec![self.members[index].address.to_string()], &dialer.tls).root()
    }

    pub(crate) async fn dial(
        &self,
        index: usize,
        pem: Option<&Pem>,
        hello: Bytes,
    ) -> Option<Connection> {
        let (dialer, address) = (self.dialer(pem), self.members[index].address.to_string());
        Some(dialer.dial(&address, "catalog.keelhaul", hello).await.ok()?.0)
    }

    /// What the member at `index` would say to another, if its shard had this number.
    pub(crate) fn hello(&self, index: usize, number: u32) -> Bytes {
        let names = Vec::from_iter(self.members.iter().map(|it| &*it.name)).join(", ");
        let shard = format!("shard {number} ({names}) of cluster {CLUSTER_ID}");
        Hello { shard, address: self.members[index].listed.to_string() }.encode_to_vec().into()
    }

    pub(crate) async fn status(&self, index: usize) -> Option<Status> {
        let pem = self.certificate(Role::Keeper, "caller");
        let connection = self.dial(index, Some(&pem), Bytes::new()).await?;
        Some(timeout(ATTEMPT, Request::default().send(&connection)).await.ok()?.ok()?.status)
    }

    /// The keys in a member's own store, once it has applied the entry `at_least`, unless the store
    /// is damaged. Only a leader answers reads, so this asks for the files, as another member would.
    /// That also makes the member flush its store.
    pub(crate) async fn own_rows(&self, index: usize, at_least: u64) -> Option<Rows> {
        let other = (index + 1) % self.members.len();
        let pem = self.certificate(Role::Catalog, &self.members[other].name);
        let connection = self.dial(index, Some(&pem), self.hello(other, 0)).await?;
        let copy = copy_store(&connection, at_least).await?;
        let store = rocksdb::DB::open_for_read_only(&Default::default(), &copy, false).ok()?;
        let rows = store.iterator(rocksdb::IteratorMode::Start);
        rows.map(|row| row.ok().map(|(key, value)| (key.into(), value.into()))).collect()
    }
}

/// A folder with the files that the member sends, unless it refuses.
pub(crate) async fn copy_store(
    connection: &Connection,
    at_least: u64,
) -> Option<tempfile::TempDir> {
    let request = Request { operation: Some(Operation::CopyStore(at_least)), ..Request::default() };
    let open = Open::new(request.encode_to_vec());
    let open = Open { credit: Credit::Window, end: Some(Bytes::new()), ..open };
    let (mut stream, folder) = (connection.open(open).await.ok()?, tempfile::tempdir().unwrap());
    while !stream.fill_buf().await.ok()?.is_empty() {
        let mut name = vec![0; stream.read_u8().await.ok()?.into()];
        stream.read_exact(&mut name).await.ok()?;
        let mut file = vec![0; stream.read_u64().await.ok()? as usize];
        stream.read_exact(&mut file).await.ok()?;
        std::fs::write(folder.path().join(String::from_utf8(name).unwrap()), file).unwrap();
    }
    stream.answer().await.ok()?.is_empty().then_some(folder)
}
