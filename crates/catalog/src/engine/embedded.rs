//! The engine of the single-process server: one redb file, and the rules run under its lock.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_model::cluster::Shard;
use keelhaul_model::now_ms;
use prost::Message;
use redb::{Database, ReadableDatabase, ReadableTable, Table, TableDefinition};
use tokio::time::Instant;

use super::{Answer, Cluster, Engine, Export, Fault, MemberStatus, Query, Span};
use crate::Error;
use crate::evaluate::{Clock, Context, Effect, Keys, evaluate};

const TABLE: TableDefinition<'_, &[u8], &[u8]> = TableDefinition::new("catalog");
const EXPORT_ROWS: usize = 512;

/// A catalog in one local file. Every shard of the map is that same file.
#[derive(Clone)]
pub struct Embedded(Arc<Database>);

#[derive(Clone, PartialEq, Message)]
struct File {
    #[prost(bytes = "bytes", repeated, tag = "1")]
    keys: Vec<Bytes>,
    #[prost(bytes = "bytes", repeated, tag = "2")]
    values: Vec<Bytes>,
}

fn clock() -> Clock {
    Clock { now_ms: now_ms(), period_ms: 1 }
}

impl Embedded {
    /// Opens `file`, or makes it. Only one process may have it open.
    pub fn open(file: &Path) -> Result<Self, Error> {
        let open = || -> Result<_, redb::Error> {
            let database = Database::create(file)?;
            let write = database.begin_write()?;
            write.open_table(TABLE)?;
            write.commit()?;
            Ok(Self(Arc::new(database)))
        };
        open().map_err(|e| Error::Unavailable(format!("{}: {e}", file.display())))
    }

    async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Database) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T, Fault> {
        let database = self.0.clone();
        let done = tokio::task::spawn_blocking(move || work(&database)).await;
        done.map_err(|e| Fault::Unknown(e.to_string()))?.map_err(|e| Fault::Unknown(e.to_string()))
    }
}

impl Cluster for Embedded {
    fn root(&self) -> Arc<dyn Engine> {
        Arc::new(self.clone())
    }

    fn shard(&self, _: &Shard) -> Arc<dyn Engine> {
        Arc::new(self.clone())
    }
}

impl Engine for Embedded {
    fn read(&self, query: Query, _: Instant) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(self.run(move |database| answer(database, &query)))
    }

    fn execute(&self, command: Bytes, _: Instant) -> BoxFuture<'_, Result<Bytes, Fault>> {
        Box::pin(self.run(move |database| execute(database, &command)))
    }

    fn export(&self, start: Bytes, end: Bytes, _: Instant) -> BoxFuture<'_, Result<Export, Fault>> {
        Box::pin(self.run(move |database| {
            let span = Some(Span { start, end, limit: EXPORT_ROWS });
            let Answer { rows, more, .. } = answer(database, &Query { keys: Vec::new(), span })?;
            let last = rows.last().filter(|_| more);
            let next = last.map(|(key, _)| [&key[..], &[0]].concat().into());
            let (keys, values) = rows.into_iter().unzip();
            Ok(Export { file: File { keys, values }.encode_to_vec().into(), next })
        }))
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        Box::pin(async { Vec::new() })
    }
}

fn answer(database: &Database, query: &Query) -> Result<Answer, redb::Error> {
    let mut answer = Answer { clock: clock(), ..Answer::default() };
    let table = database.begin_read()?.open_table(TABLE)?;
    for key in &query.keys {
        answer.values.push(table.get(&key[..])?.map(|value| Bytes::copy_from_slice(value.value())));
    }
    if let Some(span) = &query.span {
        for row in table.range(&span.start[..]..&span.end[..])?.take(span.limit) {
            let (key, value) = row?;
            let [key, value] = [key.value(), value.value()].map(Bytes::copy_from_slice);
            answer.rows.push((key, value));
        }
        answer.more = answer.rows.len() >= span.limit;
    }
    Ok(answer)
}

impl Keys for Table<'_, &[u8], &[u8]> {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        Some(Bytes::copy_from_slice(ReadableTable::get(self, key).ok()??.value()))
    }
}

fn execute(database: &Database, command: &Bytes) -> Result<Bytes, redb::Error> {
    let write = database.begin_write()?;
    let mut table = write.open_table(TABLE)?;
    let context = Context { clock: clock(), wall_ms: now_ms(), is_full: false };
    let evaluated = evaluate(command, &mut table, &context);
    for effect in evaluated.effects {
        match effect {
            Effect::Put(key, value) => drop(table.insert(&key[..], &value[..])?),
            Effect::Delete(key) => drop(table.remove(&key[..])?),
            Effect::DeleteSpan(start, end) => {
                table.retain_in(&start[..]..&end[..], |_, _| false)?
            }
            Effect::Ingest(file) => {
                let File { keys, values } = File::decode(file).unwrap_or_default();
                for (key, value) in keys.iter().zip(&values) {
                    table.insert(&key[..], &value[..])?;
                }
            }
        }
    }
    drop(table);
    write.commit()?;
    Ok(evaluated.answer)
}
