//! Shards that are maps in memory, behind a network that does its worst with their commands.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use keelhaul_catalog::evaluate::{Clock, Context, Effect, Keys, evaluate};
use keelhaul_catalog::transport::remote::protocol::{Found, Row, Span};
use keelhaul_catalog::transport::{
    Answer, AttemptContext, Fault, MemberStatus, Query, ShardClient, ShardSet, Subscription, Work,
};
use keelhaul_model::note::{Mark, Order, Standing};
use keelhaul_model::{ShardId, cluster, now_ms};
use keelhaul_queue::RequestContext;
use keelhaul_rules::format::commands::{Changes, Command, Entry};
use keelhaul_rules::format::{decode, encode};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::cluster::verdict::count;
use crate::kernel;

pub(super) const SHARDS: u32 = 3;
const PERIOD_MS: u64 = 100;
/// So that scans have many pages.
const PAGE_ROWS: [usize; 3] = [2, 50, 1000];

#[derive(Default)]
pub(super) struct Shards(Mutex<State>);

#[derive(Default)]
struct State {
    rows: [Rows; SHARDS as usize],
    /// That a command is lost, repeated or held up, or its answer is lost.
    fault_chance: f64,
    is_full: bool,
    is_holding: bool,
    held: Vec<(usize, Bytes)>,
}

#[derive(Default)]
struct Rows(BTreeMap<Bytes, Bytes>);

struct Shard(Arc<Shards>, usize);

/// As the map has it.
pub(super) fn listed(id: u32) -> cluster::Shard {
    cluster::Shard { id: ShardId(id), endpoints: vec![format!("shard:{id}")], ..Default::default() }
}

impl Shards {
    pub(super) fn new() -> Arc<Self> {
        Arc::default()
    }

    pub(super) fn set_faults(&self, chance: f64) {
        self.0.lock().fault_chance = chance;
    }

    pub(super) fn is_full(&self) -> bool {
        self.0.lock().is_full
    }

    pub(super) async fn fill_for(&self, time: Duration) {
        self.0.lock().is_full = true;
        sleep(time).await;
        self.0.lock().is_full = false;
    }

    /// Gives up on `work` soon. No command arrives meanwhile.
    pub(super) async fn hold_during(&self, work: impl Future) {
        self.0.lock().is_holding = true;
        timeout(Duration::from_millis(50), work).await.ok();
        self.0.lock().is_holding = false;
    }

    pub(super) fn release_held(&self) {
        let held = std::mem::take(&mut self.0.lock().held);
        held.iter().for_each(|(shard, command)| drop(self.run(*shard, command)));
    }

    fn run(&self, shard: usize, command: &Bytes) -> Bytes {
        let State { rows, is_full, .. } = &mut *self.0.lock();
        let context = Context {
            clock: clock(shard),
            wall_ms: now_ms(),
            is_full: *is_full,
            quota_bytes: None,
        };
        let (evaluated, Rows(rows)) =
            (evaluate(command, &mut rows[shard], &context), &mut rows[shard]);
        for effect in evaluated.effects {
            match effect {
                Effect::Put(key, value) => drop(rows.insert(key, value)),
                Effect::Delete(key) => drop(rows.remove(&key)),
                Effect::DeleteSpan(start, end) => rows.retain(|key, _| *key < start || *key >= end),
                Effect::Ingest(file) => {
                    let Changes { writes } = decode(&file).expect("a shard made it");
                    rows.extend(writes.into_iter().filter_map(|it| Some((it.key, it.value?))));
                }
            }
        }
        evaluated.answer
    }
}

/// Each shard's began at another time.
fn clock(shard: usize) -> Clock {
    let now_ms = kernel::now().as_millis() as u64 / PERIOD_MS * PERIOD_MS;
    Clock { now_ms: now_ms + [1_000_000, 0, 3_000_000][shard], period_ms: PERIOD_MS }
}

async fn travel() {
    sleep(Duration::from_millis(kernel::pick(&[1, 1, 2, 10]))).await;
}

impl Keys for Rows {
    fn get(&mut self, key: &[u8]) -> Option<Bytes> {
        self.0.get(key).cloned()
    }
}

/// The catalog's way to them.
pub(super) struct Network(pub(super) Arc<Shards>);

impl ShardSet for Network {
    fn root(&self) -> Arc<dyn ShardClient> {
        self.shard(&listed(0))
    }

    fn shard(&self, shard: &cluster::Shard) -> Arc<dyn ShardClient> {
        Arc::new(Shard(self.0.clone(), shard.id.0 as usize))
    }

    fn follow_root(&self, _: &cluster::Shard) {}
}

impl Shard {
    fn answer(&self, query: Query) -> Answer {
        let Rows(rows) = &self.0.0.lock().rows[self.1];
        let values = query.keys.iter().map(|key| rows.get(key).cloned()).collect();
        let mut answer =
            Answer { values, clock: clock(self.1), is_confirmed: true, ..Answer::default() };
        let scan = |span: &Span| {
            let mut rest = rows.range::<Bytes, _>(&span.start..&span.end);
            // A real shard cuts a page short only after many bytes.
            let most = span.limit.map_or(kernel::pick(&PAGE_ROWS), |it| it as usize);
            let row =
                |(key, value): (&Bytes, &Bytes)| Row { key: key.clone(), value: value.clone() };
            let rows = rest.by_ref().take(most).map(row).collect();
            Ok::<_, Infallible>(Found {
                rows,
                next: rest.next().map(|it| it.0.clone()),
                ..Found::default()
            })
        };
        let Ok(Found { rows, next, .. }) = query.rows(scan);
        (answer.rows, answer.next) =
            (rows.into_iter().map(|it| (it.key, it.value)).collect(), next);
        if query.span.is_some_and(|it| it.limit.is_none()) && !answer.rows.is_empty() {
            let writes =
                answer.rows.drain(..).map(|(key, value)| Entry { key, value: Some(value) });
            answer.file = encode(&Changes { writes: writes.collect() });
        }
        answer
    }

    async fn deliver(&self, command: Bytes) -> Result<Bytes, Fault> {
        let (shards, shard, lost) = (self.0.clone(), self.1, Fault::Unknown("lost".into()));
        let action = decode::<Command>(&command).ok().and_then(|it| it.action);
        let kind = format!("{:?}", action.expect("a command"));
        count(format!("command: {}", kind.split('(').next().unwrap_or_default()));
        let chance = {
            let mut state = shards.0.lock();
            if state.is_holding {
                state.held.push((shard, command));
                return Err(lost);
            }
            state.fault_chance
        };
        travel().await;
        if kernel::chance(chance) {
            let (shards, command) = (shards.clone(), command.clone());
            tokio::spawn(async move {
                sleep(Duration::from_secs(60).mul_f64(kernel::fraction().powi(5))).await;
                shards.run(shard, &command);
            });
            if kernel::chance(0.5) {
                return Err(lost);
            }
        }
        let answer = shards.run(shard, &command);
        travel().await;
        if kernel::chance(chance / 2.0) { Err(lost) } else { Ok(answer) }
    }
}

impl ShardClient for Shard {
    fn read(&self, query: Query, _: AttemptContext) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(async {
            travel().await;
            Ok(self.answer(query))
        })
    }

    fn execute(&self, command: Bytes, _: AttemptContext) -> BoxFuture<'_, Result<Bytes, Fault>> {
        Box::pin(self.deliver(command))
    }

    /// No shard goes back in time here.
    fn order(&self, order: Order, _: AttemptContext) -> BoxFuture<'_, Result<Standing, Fault>> {
        let witnesses = Some(Default::default());
        let (confirmed, depends_on) = (Some(Mark::default()), order.depends_on);
        Box::pin(
            async move { Ok(Standing { confirmed, depends_on, witnesses, ..Standing::default() }) },
        )
    }

    fn subscribe(&self, _: &[u8]) -> Subscription {
        unreachable!("no call waits")
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        Box::pin(async { Vec::new() })
    }

    fn is_overloaded(&self, _: Work, _: &RequestContext) -> bool {
        false
    }

    fn is_down(&self) -> bool {
        false
    }

    fn reaches_leader(&self) -> bool {
        true
    }
}
