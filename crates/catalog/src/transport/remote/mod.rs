//! Shards whose members are `keelhaul catalog` processes, reached over the network.

mod batcher;
mod members;
mod memory;
mod merge;
mod peak;
pub mod protocol;
mod read;
mod round_trip;
mod subscriptions;
mod timings;
mod trial;

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use keelhaul_model::note::{Order, Standing};
use keelhaul_model::{ShardId, cluster};
use keelhaul_mux::{Budget, Dialer};
use keelhaul_queue::RequestContext;
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep, timeout_at};

use self::batcher::{Batcher, Kind, Limits};
use self::members::{Members, Route};
use self::memory::Memory;
pub use self::peak::Peak;
use self::protocol::{Execute, Operation, Proof, Request, Status};
use self::read::Reader;
pub use self::read::is_confirmed;
pub use self::round_trip::RoundTrip;
pub use self::subscriptions::Subscription;
use self::subscriptions::Subscriptions;
use self::timings::Timings;
use super::{
    Answer, AttemptContext, Fault, MemberStatus, Query, Role, ShardClient, ShardSet, Work,
};
use crate::evaluate::Clock;
use crate::timers::{POLL, SILENT_AFTER};

/// The root shard's number.
const ROOT: ShardId = ShardId(0);

const READS: Limits = Limits { batches: 2, operations: 256, must_grow: false };
/// Spans are apart from single keys, which should not wait for a list.
const SCANS: Limits = Limits { batches: 8, operations: 8, must_grow: false };
/// A batch that finds the leader idle becomes a log entry, which costs every member a sync.
const COMMANDS: Limits = Limits { batches: 4, operations: 128, must_grow: true };

/// The most that a process's connections to [`SHARDS_PER_BUDGET`] shards may hold. It is apart from the budget
/// for streams, so that streams which have used up theirs can still commit, and so free it.
const BUDGET_BYTES: u64 = 64 << 20;

/// A budget has room for the idle links to about 360 members. With five in a shard, these take under half.
const SHARDS_PER_BUDGET: usize = 32;

/// The shards of one cluster.
pub struct Remote {
    /// The root's.
    dialer: Dialer,
    budgets: Mutex<Budgets>,
    timings: Timings,
    /// Where the root is by the config, and by the map.
    root_addresses: Mutex<[Vec<String>; 2]>,
    root: Arc<Root>,
    others: Mutex<HashMap<ShardId, Arc<Shard>>>,
}

/// Gives each shard a budget, which it shares with few enough others.
#[derive(Default)]
struct Budgets {
    latest: Option<Budget>,
    by_shard: HashMap<ShardId, Budget>,
}

impl Budgets {
    fn of(&mut self, shard: ShardId) -> Budget {
        let is_first_of_next = self.by_shard.len().is_multiple_of(SHARDS_PER_BUDGET);
        let budget = self.by_shard.entry(shard).or_insert_with(|| {
            self.latest.take_if(|_| is_first_of_next);
            self.latest.get_or_insert_with(|| Budget::new(BUDGET_BYTES)).clone()
        });
        budget.clone()
    }
}

impl Remote {
    /// Connects when first used.
    ///
    /// The root shard is sought at the `configured` addresses, and also wherever the map says. With the map
    /// alone, a mistake in it could never be put right.
    pub fn new(configured: Vec<String>, tls: &rustls::ClientConfig) -> Self {
        let mut budgets = Budgets::default();
        let (tls, budget) = (Arc::new(tls.clone()), budgets.of(ROOT));
        let dialer = Dialer { tls, budget, config: protocol::transport() };
        let timings = Timings::default();
        let members = Members::new(ROOT, &configured, dialer.clone(), Memory::default());
        let root = Arc::new(Root(Shard::new(members, &timings).into()));
        let root_addresses = Mutex::new([configured, Vec::new()]);
        Self {
            dialer,
            budgets: budgets.into(),
            timings,
            root_addresses,
            root,
            others: Mutex::default(),
        }
    }

    fn move_root(&self, change: impl FnOnce(&mut [Vec<String>; 2])) {
        let mut addresses = self.root_addresses.lock();
        change(&mut addresses);
        let [configured, mapped] = &*addresses;
        let mut endpoints = configured.clone();
        endpoints.extend(mapped.iter().filter(|it| !configured.contains(it)).cloned());
        let mut current = self.root.0.write();
        if current.endpoints != endpoints {
            let memory = current.members.memory.clone();
            let members = Members::new(ROOT, &endpoints, self.dialer.clone(), memory);
            *current = Shard::new(members, &self.timings);
        }
    }

    fn other(&self, shard: &cluster::Shard) -> Arc<Shard> {
        let mut others = self.others.lock();
        if let Some(known) = others.get(&shard.id).filter(|it| it.endpoints == shard.endpoints) {
            return known.clone();
        }
        let memory = others.get(&shard.id).map(|it| it.members.memory.clone()).unwrap_or_default();
        let dialer = Dialer { budget: self.budgets.lock().of(shard.id), ..self.dialer.clone() };
        let members = Members::new(shard.id, &shard.endpoints, dialer, memory);
        let client = Shard::new(members, &self.timings);
        others.insert(shard.id, client.clone());
        client
    }
}

impl ShardSet for Remote {
    fn root(&self) -> Arc<dyn ShardClient> {
        self.root.clone()
    }

    fn shard(&self, shard: &cluster::Shard) -> Arc<dyn ShardClient> {
        self.other(shard)
    }

    fn follow_root(&self, root: &cluster::Shard) {
        self.move_root(|[_, mapped]| mapped.clone_from(&root.endpoints));
    }

    fn configure_root(&self, endpoints: &[String]) {
        self.move_root(|[configured, _]| *configured = endpoints.to_vec());
    }

    fn register(&self, registry: &mut Registry) {
        self.timings.register(registry);
    }
}

/// The root shard, wherever its members are now.
struct Root(RwLock<Arc<Shard>>);

impl Root {
    fn current(&self) -> Arc<Shard> {
        self.0.read().clone()
    }
}

impl ShardClient for Root {
    fn read(&self, query: Query, attempt: AttemptContext) -> BoxFuture<'_, Result<Answer, Fault>> {
        Box::pin(async move { self.current().read(query, attempt).await })
    }

    fn execute(
        &self,
        command: Bytes,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Bytes, Fault>> {
        Box::pin(async move { self.current().execute(command, attempt).await })
    }

    fn order(
        &self,
        order: Order,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Standing, Fault>> {
        Box::pin(async move { self.current().order(order, attempt).await })
    }

    fn subscribe(&self, key: &[u8]) -> Subscription {
        self.0.read().subscribe(key)
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        Box::pin(async move { self.current().members().await })
    }

    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool {
        self.0.read().is_overloaded(work, request)
    }

    fn reaches_leader(&self) -> bool {
        self.0.read().reaches_leader()
    }

    fn is_down(&self) -> bool {
        self.0.read().is_down()
    }

    fn remind(&self) {
        self.0.read().remind();
    }
}

struct Shard {
    endpoints: Vec<String>,
    members: Arc<Members>,
    /// By their [`Proof`]. They are apart, so that nothing waits behind a note that it does not need.
    queues: [Queues; 3],
    subscriptions: Arc<Subscriptions>,
    timings: Timings,
}

struct Queues {
    reads: Arc<Batcher<Reader>>,
    scans: Arc<Batcher<Reader>>,
    commands: Arc<Batcher<Executor>>,
}

impl Shard {
    fn new(members: Arc<Members>, timings: &Timings) -> Arc<Self> {
        let endpoints = members.all.iter().map(|member| member.address.clone()).collect();
        let queues = [Proof::Usual, Proof::None, Proof::Confirmed].map(|proof| {
            let reader = |limits| {
                Batcher::new(Reader { members: members.clone() }, members.clone(), limits, proof)
            };
            let executor = Executor { members: members.clone() };
            let commands = Batcher::new(executor, members.clone(), COMMANDS, proof);
            Queues { reads: reader(READS), scans: reader(SCANS), commands }
        });
        let (subscriptions, timings) = (Subscriptions::new(members.clone()), timings.clone());
        Arc::new(Self { endpoints, members, queues, subscriptions, timings })
    }

    fn queues(&self, proof: Proof) -> &Queues {
        &self.queues[proof as usize]
    }

    /// A member's role, once it has applied the entry with this index.
    async fn role(&self, member: usize, applied: u64) -> Result<Role, String> {
        loop {
            let status = self.members.probe(member).await.map_err(|fault| fault.to_string())?;
            match status.waiting {
                Some(reason) => return Err(reason),
                None if status.leader == 0 => return Err("it knows no leader".into()),
                None if status.applied < applied => sleep(POLL).await,
                None => return Ok(if status.leads() { Role::Leader } else { Role::Follower }),
            }
        }
    }

    /// What would keep a member from doing its part in an election, if that lasts until `deadline`.
    /// `well` are the members that have caught up, since the others are reported themselves.
    async fn flaw(
        &self,
        member: usize,
        well: &[(usize, u64)],
        deadline: Instant,
    ) -> Option<String> {
        let find = |status: Status| {
            let is_unheard = |number: u64| number < 32 && status.unheard >> number & 1 == 1;
            match well.iter().find(|(_, number)| is_unheard(*number)) {
                Some((other, _)) => Some(format!("it cannot reach {}", self.endpoints[*other])),
                None => status
                    .is_slow
                    .then(|| "its disk is too slow for `election_timeout`".into())
                    .or(status.start_obstacle),
            }
        };
        loop {
            let flaw = find(self.members.probe(member).await.ok()?)?;
            if Instant::now() >= deadline {
                return Some(flaw);
            }
            sleep(POLL).await;
        }
    }
}

impl Drop for Shard {
    fn drop(&mut self) {
        self.subscriptions.close();
    }
}

impl ShardClient for Shard {
    fn read(&self, query: Query, attempt: AttemptContext) -> BoxFuture<'_, Result<Answer, Fault>> {
        let Queues { reads, scans, .. } = self.queues(attempt.proof);
        let (batcher, keys) = (if query.span.is_some() { scans } else { reads }, query.keys.len());
        Box::pin(async move {
            let call = batcher.call(query, attempt);
            let (found, withheld) = self.timings.time(&self.timings.reads, call).await?;
            if let Some(query) = withheld.filter(|_| attempt.proof == Proof::Usual) {
                return self
                    .read(*query, AttemptContext { proof: Proof::Confirmed, ..attempt })
                    .await;
            }
            if found.is_put_off {
                return Err(Fault::Unavailable(super::CROWDED.into()));
            } else if found.values.len() != keys {
                return Err(Fault::Unknown("a member's response is malformed".into()));
            }
            Ok(Answer {
                values: found.values.into_iter().map(|value| value.bytes).collect(),
                rows: found.rows.into_iter().map(|row| (row.key, row.value)).collect(),
                file: found.file,
                max_file_bytes: found.max_file_bytes,
                next: found.next,
                gauge: found.gauge,
                clock: Clock { now_ms: found.clock_ms, period_ms: found.period_ms },
                is_confirmed: found.is_confirmed,
            })
        })
    }

    fn execute(
        &self,
        command: Bytes,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Bytes, Fault>> {
        let commit = self.queues(attempt.proof).commands.call(command, attempt);
        Box::pin(self.timings.time(&self.timings.commits, commit))
    }

    fn order(
        &self,
        order: Order,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Standing, Fault>> {
        Box::pin(async move {
            let (members, deadline) = (&self.members, attempt.deadline);
            let route = members.route().await?;
            let operation = Some(Operation::Order(order));
            let request = Request { operation, ..members.request(route, deadline, Proof::None) };
            let response = members.supervise(route, deadline, members.send(route.member, &request));
            let malformed = || Fault::Unknown("a member's response is malformed".into());
            let standing = response.await?.standing.ok_or_else(malformed)?;
            // An idle shard has no request that could be late.
            if !standing.problem.is_empty() {
                *members.trials.intended.lock() = standing.needed.clone();
                members.doubt_leader(route);
            }
            Ok(standing)
        })
    }

    fn subscribe(&self, key: &[u8]) -> Subscription {
        self.subscriptions.subscribe(key)
    }

    fn members(&self) -> BoxFuture<'_, Vec<MemberStatus>> {
        Box::pin(async move {
            // A member that has not applied the others' entries by then counts as behind.
            let (all, deadline) = (0..self.endpoints.len(), Instant::now() + 2 * SILENT_AFTER);
            let first = all.clone().map(|it| timeout_at(deadline, self.members.probe(it)));
            let first = join_all(first).await;
            let latest = first.iter().flatten().flatten().map(|it| it.applied).max().unwrap_or(0);

            let deadline = Instant::now() + 2 * SILENT_AFTER;
            let states = all.zip(first).map(async |(member, first)| {
                let is_full = matches!(&first, Ok(Ok(status)) if status.is_full);
                let number = first.iter().flatten().map(|status| status.member).next();
                let wall_ms = first.iter().flatten().map(|status| status.wall_ms).sum();
                let boot_id = first.iter().flatten().map(|status| &*status.boot_id).collect();
                let program = first.iter().flatten().find_map(|it| it.program.as_deref().cloned());
                let state = match first {
                    Ok(Ok(_)) => timeout_at(deadline, self.role(member, latest)).await.ok(),
                    Ok(Err(fault)) => Some(Err(fault.to_string())),
                    Err(_) => Some(Err("it does not answer".into())),
                };
                let state = state.unwrap_or_else(|| Err("it is behind the others".into()));
                let (address, number) =
                    (self.endpoints[member].clone(), number.filter(|_| state.is_ok()));
                (
                    MemberStatus { address, state, is_full, flaw: None, wall_ms, boot_id, program },
                    number,
                )
            });
            let (mut states, numbers): (Vec<_>, Vec<_>) =
                join_all(states).await.into_iter().unzip();

            let well = Vec::from_iter((0..).zip(numbers).filter_map(|(at, it)| Some((at, it?))));
            let deadline = Instant::now() + 2 * SILENT_AFTER;
            let flaws = join_all(well.iter().map(|(it, _)| self.flaw(*it, &well, deadline))).await;
            well.iter().zip(flaws).for_each(|((member, _), flaw)| states[*member].flaw = flaw);
            states
        })
    }

    fn is_overloaded(&self, work: Work, request: &RequestContext) -> bool {
        match work {
            Work::Read => self.queues(Proof::Usual).reads.admission.is_overloaded(request),
            Work::Command => self.queues(Proof::Usual).commands.admission.is_overloaded(request),
        }
    }

    fn reaches_leader(&self) -> bool {
        self.members.reaches_leader()
    }

    fn is_down(&self) -> bool {
        self.members.is_down()
    }

    fn remind(&self) {
        if self.members.memory.is_unshown() {
            let (deadline, proof) = (Instant::now() + 2 * SILENT_AFTER, Proof::None);
            let attempt = AttemptContext::own(deadline, proof);
            let reads = self.queues(proof).reads.clone();
            tokio::spawn(async move { reads.call(Query::default(), attempt).await.ok() });
        }
    }
}

struct Executor {
    members: Arc<Members>,
}

impl Kind for Executor {
    type Input = Bytes;
    type Output = Bytes;

    async fn send(
        &self,
        route: Route,
        commands: Vec<Bytes>,
        request: Request,
    ) -> Result<Vec<Bytes>, Fault> {
        let operation = Some(Operation::Execute(Execute { commands }));
        Ok(self.members.send(route.member, &Request { operation, ..request }).await?.answers)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_for_links_grows_with_the_shards() {
        let mut budgets = Budgets::default();
        let links = (0..128).chain(0..128).map(|id| {
            budgets
                .of(ShardId(id))
                .try_charge(BUDGET_BYTES / 100)
                .expect("room for a shard's links")
        });
        assert_eq!(Vec::from_iter(links).len(), 256);
    }
}
