//! A catalog member's log and store, in place of raft-engine and RocksDB.
//!
//! A write to the log is durable whole or not at all. The store loses whatever came after its last
//! flush each time that it is opened. Damage is always noticed, as checksums see to in the real ones.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::remote::protocol::{self, Found, Gauge, Query, Row, Span, Value};
use keelhaul_model::note::KeptNote;
use keelhaul_mux::{ClientStream, ServerStream};
use keelhaul_shard::engine::{
    Database, Engine, Figures, Files, Log, Marks, ReadError, Tenure, Tier,
};
use keelhaul_shard::member::{Applied, DiskError, LogReader, LogWrite, Store, StoredLog};
use keelhaul_shard::{Config, Error};
use keelhaul_sim::MemoryLog;
use prost::Message;
use raft::eraftpb::Entry;
use tokio::io::AsyncReadExt;

use super::{Device, lock};
use crate::kernel;

const CACHE_MISS_CHANCE: f64 = 0.05;
/// Each time that the member asks how far the store has been flushed.
const FLUSH_CHANCE: f64 = 0.2;
/// Few, so that a range moves in several steps however little it holds.
const ROWS_PER_FILE: usize = 16;

/// Clones share the disk.
#[derive(Clone)]
pub(crate) struct CatalogDisk {
    pub(super) device: Device,
    state: Arc<Mutex<State>>,
}

#[derive(Clone, Default)]
struct State {
    log: MemoryLog,
    count: u64,
    notes: Vec<KeptNote>,
    marks: Marks,
    tenure: Tenure,
    floor: u32,
    flushed: Contents,
    /// The store that is in use, of which `flushed` is an earlier state.
    current: Arc<Mutex<Contents>>,
    is_damaged: bool,
    has_override: bool,
    /// They outlast all the rest.
    salvages: BTreeMap<u64, Contents>,
}

/// A clone is cheap, and does not see later changes.
#[derive(Clone, Default)]
struct Contents {
    applied: Applied,
    keys: Arc<BTreeMap<Bytes, Bytes>>,
}

/// What stands for a table file, and for a copy of a store.
#[derive(Clone, PartialEq, prost::Message)]
struct Table {
    #[prost(message, repeated, tag = "1")]
    rows: Vec<Row>,
    #[prost(message, required, tag = "2")]
    applied: Applied,
}

/// How [`Marks`] are encoded.
#[derive(Clone, PartialEq, prost::Message)]
struct MarksByMember {
    #[prost(btree_map = "uint64, fixed64", tag = "1")]
    marks: BTreeMap<u64, u64>,
}

impl CatalogDisk {
    pub(super) fn empty(device: Device) -> Self {
        Self { device, state: Arc::default() }
    }

    /// The disk of a member of a shard that has never run. Once a shard has been removed, a new one
    /// may have its number, so each needs a mark that tells them apart, as `--create` gives it.
    pub(crate) fn created(device: Device, shards_removed: u64, generation: u64) -> Self {
        let disk = Self::empty(device);
        lock(&disk.state).tenure = Tenure::new(generation);
        let marks = [(1, shards_removed + 1)].into();
        let marks = Marks::decode(&*MarksByMember { marks }.encode_to_vec());
        lock(&disk.state).marks = marks.expect("both have one encoding");
        lock(&disk.state).log.state.is_intact = true;
        disk
    }

    /// As `--create` leaves the folder `kept` of the `earlier` disk.
    pub(crate) fn keep_salvages_of(&self, earlier: &Self) {
        lock(&self.state).salvages = lock(&earlier.state).salvages.clone();
    }

    pub(super) fn after_power_cut(&self) -> Self {
        let state = lock(&self.state).clone();
        Self { state: Arc::new(state.into()), ..self.clone() }
    }

    /// Stands for the file `proceed-without-proof`.
    pub(crate) fn leave_override(&self) {
        lock(&self.state).has_override = true;
    }

    pub(super) fn damage(&self) {
        lock(&self.state).is_damaged = true;
    }

    fn read_from_device(&self) -> Result<(), DiskError> {
        self.device.wait(0.1);
        let is_damaged = lock(&self.state).is_damaged;
        if is_damaged { Err(DiskError::Damaged("a checksum is wrong".into())) } else { Ok(()) }
    }
}

impl Engine for CatalogDisk {
    type Log = DiskLog;
    type Database = MemoryStore;

    fn open_files(self: &Arc<Self>, _: &Config) -> Result<(DiskLog, MemoryStore), Error> {
        self.read_from_device()?;
        let mut state = lock(&self.state);
        state.current = Arc::new(state.flushed.clone().into());
        let store = MemoryStore { disk: self.clone(), contents: state.current.clone() };
        Ok((DiskLog(self.clone()), store))
    }

    fn marks(&self) -> io::Result<Marks> {
        Ok(lock(&self.state).marks.clone())
    }

    fn keep_marks(&self, marks: &Marks) -> io::Result<()> {
        lock(&self.state).marks = marks.clone();
        Ok(())
    }

    fn tenure(&self) -> io::Result<Tenure> {
        Ok(lock(&self.state).tenure)
    }

    fn keep_tenure(&self, tenure: Tenure) -> io::Result<()> {
        lock(&self.state).tenure = tenure;
        Ok(())
    }

    fn floor(&self) -> io::Result<u32> {
        Ok(lock(&self.state).floor)
    }

    fn keep_floor(&self, floor: u32) -> io::Result<()> {
        lock(&self.state).floor = floor;
        Ok(())
    }

    fn adopt(&self, store: &MemoryStore) -> io::Result<()> {
        self.device.wait(1.0);
        let mut state = lock(&self.state);
        (state.flushed, state.current) = (lock(&store.contents).clone(), store.contents.clone());
        Ok(())
    }

    fn set_aside(&self) -> io::Result<()> {
        let mut state = lock(&self.state);
        *state =
            State { tenure: state.tenure, salvages: state.salvages.clone(), ..State::default() };
        Ok(())
    }

    fn set_aside_for_good(&self) -> io::Result<()> {
        self.set_aside()
    }

    fn keep_salvage(&self, store: &MemoryStore, number: u64) -> Result<(), DiskError> {
        self.device.wait(1.0);
        let contents = lock(&store.contents).clone();
        lock(&self.state).salvages.insert(number, contents);
        Ok(())
    }

    fn salvage(self: &Arc<Self>, number: u64) -> Result<Option<MemoryStore>, DiskError> {
        self.read_from_device()?;
        let contents = lock(&self.state).salvages.get(&number).cloned();
        Ok(contents.map(|it| MemoryStore { disk: self.clone(), contents: Arc::new(it.into()) }))
    }

    fn table(&self, rows: Vec<(Bytes, Bytes)>) -> Result<Bytes, DiskError> {
        let rows = rows.into_iter().map(|(key, value)| Row { key, value }).collect();
        Ok(Table { rows, ..Table::default() }.encode_to_vec().into())
    }

    fn renew_log(self: &Arc<Self>, _: &Config, _: &MemoryStore) -> Result<(), DiskError> {
        unreachable!("a simulated log has no files in which a scrub could find damage")
    }

    fn remove_damaged(&self) -> io::Result<()> {
        Ok(())
    }

    fn is_gone(&self) -> bool {
        false
    }

    fn take_override(&self) -> bool {
        std::mem::take(&mut lock(&self.state).has_override)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.device.free_bytes())
    }
}

/// The member counts the holders of its engine, to know when the last run's files are closed.
#[derive(Clone)]
pub(crate) struct DiskLog(Arc<CatalogDisk>);

impl Files for DiskLog {}

impl Log for DiskLog {
    fn stored(&self) -> Result<StoredLog, DiskError> {
        Ok(lock(&self.0.state).log.stored())
    }

    fn write(&self, writes: &[LogWrite]) -> Result<(), DiskError> {
        self.0.device.check_space()?;
        self.0.device.wait(0.5);
        let fails = self.0.device.condition().fails_syncs;
        if !fails || kernel::chance(0.5) {
            writes.iter().for_each(|write| lock(&self.0.state).log.write(write));
            lock(&self.0.state).count += u64::from(!fails);
        }
        self.0.device.wait(0.5);
        if fails { Err(DiskError::Failed("the log cannot be synced".into())) } else { Ok(()) }
    }

    fn count(&self) -> u64 {
        lock(&self.0.state).count
    }

    fn notes(&self) -> Vec<KeptNote> {
        lock(&self.0.state).notes.clone()
    }

    fn keep_notes(&self, notes: Vec<KeptNote>) -> Result<(), DiskError> {
        self.write(&[]).map(|()| lock(&self.0.state).notes = notes)
    }

    fn recycle(&self) -> Result<(), DiskError> {
        Ok(())
    }

    fn bytes(&self) -> u64 {
        0
    }
}

impl LogReader for DiskLog {
    fn read(&self, first: u64, end: u64, max_bytes: u64) -> Result<Vec<Entry>, DiskError> {
        lock(&self.0.state).log.read(first, end, max_bytes)
    }
}

/// Clones share the keys.
#[derive(Clone)]
pub(crate) struct MemoryStore {
    disk: Arc<CatalogDisk>,
    contents: Arc<Mutex<Contents>>,
}

/// Makes them for `recover`, on one disk that never fails.
pub(crate) fn replicas(node: keelhaul_node::Config) -> impl Fn() -> keelhaul_shard::Replica {
    let disk = Arc::new(CatalogDisk::empty(Device::default()));
    move || {
        let store = MemoryStore { disk: disk.clone(), contents: Arc::default() };
        keelhaul_shard::Replica::new(disk.clone(), store, node.clone())
    }
}

impl MemoryStore {
    fn reach(&self, tier: Tier) -> Result<(), ReadError> {
        match tier {
            Tier::Memory if kernel::chance(CACHE_MISS_CHANCE) => Err(ReadError::NotInMemory),
            Tier::Memory => Ok(()),
            Tier::Disk => self.disk.read_from_device().map_err(ReadError::Disk),
        }
    }
}

impl Contents {
    fn answer(&self, query: &Query) -> Found {
        let values = query.keys.iter().map(|key| Value { bytes: self.keys.get(key).cloned() });
        let Ok(found) = query.rows(|span| Ok::<_, Infallible>(self.scan(span)));
        Found { values: values.collect(), ..found }
    }

    fn scan(&self, Span { start, end, limit, .. }: &Span) -> Found {
        let mut rest = self.keys.range::<Bytes, _>(start..end).map(row);
        let rows =
            Vec::from_iter(rest.by_ref().take(limit.map_or(ROWS_PER_FILE, |it| it as usize)));
        let mut found = Found { next: rest.next().map(|row| row.key), ..Found::default() };
        if *limit == Some(0) {
            let sizes = self.keys.range::<Bytes, _>(start..end).map(|it| it.0.len() + it.1.len());
            found.gauge =
                Some(Gauge { bytes: sizes.sum::<usize>() as u64, ..Gauge::default() }.into());
        } else if limit.is_some() {
            found.rows = rows;
        } else if !rows.is_empty() {
            found.file = Table { rows, ..Table::default() }.encode_to_vec().into();
        }
        found
    }
}

fn row((key, value): (&Bytes, &Bytes)) -> Row {
    Row { key: key.clone(), value: value.clone() }
}

impl Store for MemoryStore {
    fn applied(&self) -> Applied {
        lock(&self.contents).applied
    }

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, DiskError> {
        Ok(lock(&self.contents).keys.get(key).cloned())
    }

    fn apply(&mut self, effects: Vec<Effect>, applied: Applied) -> Result<(), DiskError> {
        let contents = &mut *lock(&self.contents);
        for effect in effects {
            let keys = Arc::make_mut(&mut contents.keys);
            match effect {
                Effect::Put(key, value) => drop(keys.insert(key, value)),
                Effect::Delete(key) => drop(keys.remove(&key)),
                Effect::DeleteSpan(start, end) => {
                    keys.retain(|it, _| !(&start..&end).contains(&it))
                }
                Effect::Ingest(file) => {
                    let table = Table::decode(file).expect("it was checked before it was logged");
                    keys.extend(table.rows.into_iter().map(|row| (row.key, row.value)));
                }
            }
        }
        contents.applied = applied;
        Ok(())
    }
}

impl Files for MemoryStore {}

impl Database for MemoryStore {
    fn get_from(&self, tier: Tier, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.reach(tier)?;
        self.get(key).map_err(ReadError::Disk)
    }

    fn query(&self, tier: Tier, queries: &[Query]) -> Result<Vec<Found>, ReadError> {
        self.reach(tier)?;
        let contents = lock(&self.contents);
        Ok(queries.iter().map(|query| contents.answer(query)).collect())
    }

    fn can_ingest(&self, file: &[u8]) -> Result<bool, DiskError> {
        Ok(Table::decode(file).is_ok())
    }

    fn figures(&self) -> Result<Figures, DiskError> {
        let (mut state, contents) = (lock(&self.disk.state), lock(&self.contents));
        if Arc::ptr_eq(&state.current, &self.contents) && kernel::chance(FLUSH_CHANCE) {
            state.flushed = contents.clone();
        }
        let (flushed, keys) = (state.flushed.applied.position.index, contents.keys.len() as u64);
        Ok(Figures { flushed, keys, ..Figures::default() })
    }

    fn boundaries(&self) -> Result<Vec<Vec<u8>>, DiskError> {
        Ok(vec![Vec::new()])
    }

    fn verify(&self, _: &[u8], _: Option<&[u8]>) -> Result<(), DiskError> {
        self.disk.read_from_device()
    }

    fn fork(&self) -> Result<Self, DiskError> {
        self.disk.read_from_device()?;
        let contents = Arc::new(lock(&self.contents).clone().into());
        Ok(Self { disk: self.disk.clone(), contents })
    }

    fn delete(self) {}

    async fn send_copy(&self, stream: &ServerStream, _bytes_per_second: u64) -> io::Result<()> {
        let Contents { applied, keys } = lock(&self.contents).clone();
        let table = Table { rows: keys.iter().map(row).collect(), applied };
        Ok(protocol::send_body(stream, &table.encode_to_vec()).await?)
    }

    async fn receive_copy(&self, mut stream: ClientStream) -> io::Result<Self> {
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).await?;
        stream.answer().await?;
        self.disk.device.check_space()?;
        let Table { rows, applied } = Table::decode(&*bytes)?;
        let keys = Arc::new(rows.into_iter().map(|row| (row.key, row.value)).collect());
        Ok(Self { disk: self.disk.clone(), contents: Arc::new(Contents { applied, keys }.into()) })
    }
}
