//! The engine of the single-process server: one redb file.

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::cluster::Shard;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tokio::sync::{mpsc, oneshot};

use super::{Answer, Cluster, Engine, Fault, Query, Transaction};
use crate::Error;

const TABLE: TableDefinition<'_, &[u8], &[u8]> = TableDefinition::new("catalog");
const CACHE_BYTES: usize = 64 << 20;
/// The most transactions that share one sync, and the most that wait for the next.
const MAX_BATCH: usize = 1024;

type Pending = (Transaction, oneshot::Sender<Result<bool, Fault>>);

/// A catalog in one local file. Every shard of the map is that same file.
pub struct Embedded(Arc<Store>);

impl Embedded {
    /// Opens `file`, or makes it. Only one process may have it open.
    pub fn open(file: &Path) -> Result<Self, Error> {
        let open = || -> Result<_, redb::Error> {
            let database = Database::builder().set_cache_size(CACHE_BYTES).create(file)?;
            apply(&database, &[])?;
            // A new file is not durable until its directory entry is.
            if let Some(directory) = std::path::absolute(file)?.parent() {
                std::fs::File::open(directory)?.sync_all()?;
            }
            let database = Arc::new(database);
            let (queue, pending) = mpsc::channel(MAX_BATCH);
            let thread = std::thread::Builder::new().name("catalog".into()).spawn({
                let database = database.clone();
                move || write_batches(&database, pending)
            })?;
            Ok(Store { database, queue, _writer: Writer(Some(thread)) })
        };
        let store = open().map_err(|e| Error::Unavailable(format!("{}: {e}", file.display())))?;
        Ok(Self(Arc::new(store)))
    }
}

impl Cluster for Embedded {
    fn root(&self) -> Arc<dyn Engine> {
        self.0.clone()
    }

    fn shard(&self, _: &Shard) -> Arc<dyn Engine> {
        self.0.clone()
    }
}

struct Store {
    database: Arc<Database>,
    queue: mpsc::Sender<Pending>,
    /// After `queue`, whose drop is what ends the thread.
    _writer: Writer,
}

/// Waits for the writer, so that the file can be opened again as soon as the store is dropped.
struct Writer(Option<JoinHandle<()>>);

impl Drop for Writer {
    fn drop(&mut self) {
        let _ = self.0.take().map(JoinHandle::join);
    }
}

impl Engine for Store {
    fn read(&self, query: Query) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(async move {
            let unavailable = |error: &dyn std::error::Error| Fault::Unavailable(error.to_string());
            // A few keys come from memory, in less time than it takes to wake another thread.
            if query.span.is_none() {
                return answer(&self.database, &query).map_err(|error| unavailable(&error));
            }
            let database = self.database.clone();
            let answer = tokio::task::spawn_blocking(move || answer(&database, &query)).await;
            answer.map_err(|error| unavailable(&error))?.map_err(|error| unavailable(&error))
        })
    }

    fn commit(&self, transaction: Transaction) -> BoxFuture<'_, Result<bool, Fault>> {
        const STOPPED: &str = "the catalog's writer has stopped";
        Box::pin(async move {
            let (reply, verdict) = oneshot::channel();
            let queued = self.queue.send((transaction, reply)).await;
            queued.map_err(|_| Fault::Unavailable(STOPPED.into()))?;
            verdict.await.map_err(|_| Fault::Unknown(STOPPED.into()))?
        })
    }
}

fn answer(database: &Database, query: &Query) -> Result<Answer, redb::Error> {
    let table = database.begin_read()?.open_table(TABLE)?;
    let mut answer = Answer::default();
    for key in &query.keys {
        answer.values.push(table.get(&key[..])?.map(|value| Bytes::copy_from_slice(value.value())));
    }
    if let Some(span) = &query.span {
        for row in table.range(&span.start[..]..&span.end[..])?.take(span.limit) {
            let (key, value) = row?;
            let [key, value] = [key.value(), value.value()].map(Bytes::copy_from_slice);
            answer.rows.push((key, value));
        }
    }
    Ok(answer)
}

/// Whatever arrives during one sync shares the next.
fn write_batches(database: &Database, mut pending: mpsc::Receiver<Pending>) {
    let mut batch = Vec::new();
    while pending.blocking_recv_many(&mut batch, MAX_BATCH) > 0 {
        let verdicts = apply(database, &batch);
        if let Err(error) = &verdicts {
            tracing::error!(%error, "cannot write the catalog");
        }
        for (index, (_, reply)) in batch.drain(..).enumerate() {
            let _ = reply.send(match &verdicts {
                Ok(verdicts) => Ok(verdicts[index]),
                Err(error) => Err(Fault::Unknown(error.to_string())),
            });
        }
    }
}

fn apply(database: &Database, batch: &[Pending]) -> Result<Vec<bool>, redb::Error> {
    let write = database.begin_write()?;
    let mut table = write.open_table(TABLE)?;
    let mut verdicts = Vec::with_capacity(batch.len());
    for (transaction, _) in batch {
        let mut holds = true;
        for (key, expected) in &transaction.checks {
            let found = table.get(&key[..])?;
            holds &= found.as_ref().map(|value| value.value()) == expected.as_deref();
        }
        for (key, value) in transaction.writes.iter().filter(|_| holds) {
            match value {
                Some(value) => table.insert(&key[..], &value[..])?,
                None => table.remove(&key[..])?,
            };
        }
        verdicts.push(holds);
    }
    drop(table);
    write.commit()?;
    Ok(verdicts)
}
