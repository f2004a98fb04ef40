//! Shards whose members are `keelhaul catalog` processes, reached over the network.

mod batcher;
mod deposits;
mod hearsay;
pub mod lineage;
mod members;
pub mod protocol;
mod read;
mod subscriptions;
mod timings;

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use keelhaul_model::{ShardId, cluster};
use keelhaul_mux::{Budget, Dialer};
use keelhaul_queue::{RequestContext, Tenant};
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use self::batcher::{Batcher, Kind, Limits};
pub use self::deposits::Deposits;
pub use self::hearsay::Inquiry;
use self::lineage::Testimony;
use self::members::{Members, Route};
use self::protocol::{Execute, Operation, Request, Status};
use self::read::Reader;
pub use self::read::is_confirmed;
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

/// The most that a process's connections to the catalog may hold. It is apart from the budget for
/// streams, so that streams which have used up theirs can still commit, and so free it.
const BUDGET_BYTES: u64 = 64 << 20;

/// The shards of one cluster.
pub struct Remote {
    dialer: Dialer,
    timings: Timings,
    configured: Vec<String>,
    root: Arc<Root>,
    /// The same members, for the requests that are only about the map.
    root_for_map: Arc<Root>,
    others: Mutex<HashMap<ShardId, Arc<Shard>>>,
    /// The root's, if this process keeps marks.
    testimony: Option<Testimony>,
}

impl Remote {
    /// Connects when first used.
    ///
    /// The root shard is sought at `root_endpoints`, and also wherever the map says. With the map
    /// alone, a mistake in it could never be put right.
    pub fn new(root_endpoints: Vec<String>, tls: &rustls::ClientConfig) -> Self {
        Self::with(root_endpoints, tls, false)
    }

    /// The same for a process that confirms writes to clients. It keeps each shard's latest
    /// [mark](lineage), and gets no answer from one that has gone back in time.
    pub fn for_gateway(root_endpoints: Vec<String>, tls: &rustls::ClientConfig) -> Self {
        Self::with(root_endpoints, tls, true)
    }

    fn with(configured: Vec<String>, tls: &rustls::ClientConfig, keeps_marks: bool) -> Self {
        let (tls, budget) = (Arc::new(tls.clone()), Budget::new(BUDGET_BYTES));
        let dialer = Dialer { tls, budget, config: protocol::transport() };
        let timings = Timings::default();
        let members = Members::new(ROOT, &configured, dialer.clone());
        let testimony = keeps_marks.then(Testimony::default);
        let [root_for_map, root] = [testimony.as_ref().map(Testimony::for_map), testimony.clone()]
            .map(|it| Arc::new(Root(Shard::new(members.clone(), it, &timings).into())));
        Self {
            dialer,
            timings,
            configured,
            root,
            root_for_map,
            others: Mutex::default(),
            testimony,
        }
    }

    fn other(&self, shard: &cluster::Shard) -> Arc<Shard> {
        let mut others = self.others.lock();
        if let Some(known) = others.get(&shard.id).filter(|it| it.endpoints == shard.endpoints) {
            return known.clone();
        }
        let members = Members::new(shard.id, &shard.endpoints, self.dialer.clone());
        let earlier = others.get(&shard.id).and_then(|it| it.testimony.clone());
        let testimony = earlier.or_else(|| self.testimony.as_ref().map(|it| it.sibling(shard.id)));
        let client = Shard::new(members, testimony, &self.timings);
        others.insert(shard.id, client.clone());
        client
    }
}

impl ShardSet for Remote {
    fn root(&self) -> Arc<dyn ShardClient> {
        self.root.clone()
    }

    fn root_for_map(&self) -> Arc<dyn ShardClient> {
        if self.testimony.is_some() { self.root_for_map.clone() } else { self.root() }
    }

    fn shard(&self, shard: &cluster::Shard) -> Arc<dyn ShardClient> {
        self.other(shard)
    }

    fn shard_for_map(&self, shard: &cluster::Shard) -> Arc<dyn ShardClient> {
        let usual = self.other(shard);
        let for_map = usual.testimony.as_ref().map(Testimony::for_map);
        Shard::new(usual.members.clone(), for_map, &self.timings)
    }

    fn refusals_as_unchecked(&self) -> Option<watch::Receiver<()>> {
        self.testimony.as_ref().map(|it| it.refusals.subscribe())
    }

    fn follow_root(&self, root: &cluster::Shard) {
        let mut endpoints = self.configured.clone();
        endpoints.extend(root.endpoints.iter().filter(|it| !self.configured.contains(it)).cloned());
        let mut current = self.root.0.write();
        if current.endpoints != endpoints {
            let members = Members::new(ROOT, &endpoints, self.dialer.clone());
            let for_map = current.testimony.as_ref().map(Testimony::for_map);
            *self.root_for_map.0.write() = Shard::new(members.clone(), for_map, &self.timings);
            *current = Shard::new(members, current.testimony.clone(), &self.timings);
        }
    }

    fn follow_era(&self, era: u64) {
        self.testimony.iter().for_each(|it| it.note_era(era));
    }

    fn deposits(&self) -> Option<Arc<Deposits>> {
        self.testimony.as_ref().map(|it| it.deposits.clone())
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

    fn remind(&self) {
        self.0.read().remind();
    }
}

struct Shard {
    endpoints: Vec<String>,
    members: Arc<Members>,
    testimony: Option<Testimony>,
    reads: Arc<Batcher<Reader>>,
    scans: Arc<Batcher<Reader>>,
    commands: Arc<Batcher<Executor>>,
    subscriptions: Arc<Subscriptions>,
    timings: Timings,
}

impl Shard {
    fn new(members: Arc<Members>, testimony: Option<Testimony>, timings: &Timings) -> Arc<Self> {
        let endpoints = members.all.iter().map(|member| member.address.clone()).collect();
        let reader = |limits| {
            let reader = Reader { members: members.clone(), testimony: testimony.clone() };
            Batcher::new(reader, members.clone(), limits)
        };
        let executor = Executor { members: members.clone(), testimony: testimony.clone() };
        let commands = Batcher::new(executor, members.clone(), COMMANDS);
        let (reads, scans) = (reader(READS), reader(SCANS));
        let (subscriptions, timings) = (Subscriptions::new(members.clone()), timings.clone());
        Arc::new(Self {
            endpoints,
            members,
            testimony,
            reads,
            scans,
            commands,
            subscriptions,
            timings,
        })
    }

    /// Settles the era before the attempt is queued. Only a process that keeps marks names one.
    fn dated(&self, attempt: AttemptContext) -> AttemptContext {
        let era = self.testimony.as_ref().and_then(|it| attempt.era.or_else(|| it.era()));
        AttemptContext { era, ..attempt }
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
                None => {
                    status.is_slow.then(|| "its disk is too slow for `election_timeout`".into())
                }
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
        let (batcher, keys) =
            (if query.span.is_some() { &self.scans } else { &self.reads }, query.keys.len());
        let attempt = self.dated(attempt);
        Box::pin(async move {
            let found =
                self.timings.time(&self.timings.reads, batcher.call(query, attempt)).await?;
            if found.values.len() != keys {
                return Err(Fault::Unknown("a member's response is malformed".into()));
            }
            Ok(Answer {
                values: found.values.into_iter().map(|value| value.bytes).collect(),
                rows: found.rows.into_iter().map(|row| (row.key, row.value)).collect(),
                file: found.file,
                max_file_bytes: found.max_file_bytes,
                next: found.next,
                clock: Clock { now_ms: found.clock_ms, period_ms: found.period_ms },
                tip: found.tip,
            })
        })
    }

    fn execute(
        &self,
        command: Bytes,
        attempt: AttemptContext,
    ) -> BoxFuture<'_, Result<Bytes, Fault>> {
        let attempt = self.dated(attempt);
        Box::pin(async move {
            let commit = self.commands.call(command, attempt);
            let answer = self.timings.time(&self.timings.commits, commit).await?;
            // An operator needs the map while no storage node is up, if only to replace them.
            if let Some(testimony) = self.testimony.as_ref().filter(|it| !it.is_for_map) {
                testimony.deposits.until_kept(attempt.deadline).await?;
                testimony.deposits.check_era(attempt.era)?;
            }
            Ok(answer)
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
                let state = match first {
                    Ok(Ok(_)) => timeout_at(deadline, self.role(member, latest)).await.ok(),
                    Ok(Err(fault)) => Some(Err(fault.to_string())),
                    Err(_) => Some(Err("it does not answer".into())),
                };
                let state = state.unwrap_or_else(|| Err("it is behind the others".into()));
                let (address, number) =
                    (self.endpoints[member].clone(), number.filter(|_| state.is_ok()));
                (MemberStatus { address, state, is_full, flaw: None, wall_ms }, number)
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
            Work::Read => self.reads.admission.is_overloaded(request),
            Work::Command => self.commands.admission.is_overloaded(request),
        }
    }

    fn reaches_leader(&self) -> bool {
        self.members.reaches_leader()
    }

    fn remind(&self) {
        if self.testimony.as_ref().is_some_and(Testimony::is_unshown) {
            let (reads, deadline) = (self.reads.clone(), Instant::now() + 2 * SILENT_AFTER);
            let attempt =
                self.dated(AttemptContext { tenant: Tenant::default(), deadline, era: None });
            tokio::spawn(async move { reads.call(Query::default(), attempt).await.ok() });
        }
    }
}

struct Executor {
    members: Arc<Members>,
    testimony: Option<Testimony>,
}

impl Kind for Executor {
    type Input = Bytes;
    type Output = Bytes;

    fn testimony(&self) -> Option<&Testimony> {
        self.testimony.as_ref()
    }

    async fn send(
        &self,
        route: Route,
        commands: Vec<Bytes>,
        request: Request,
    ) -> Result<Vec<Bytes>, Fault> {
        let operation = Some(Operation::Execute(Execute { commands }));
        let mut request = Request { operation, ..request };
        self.testimony.iter().for_each(|it| it.show(&mut request));
        let response = self.members.send(route.member, &request).await;
        let response = response.inspect_err(|it| Testimony::heed(&self.testimony, it))?;
        if let (Some(testimony), Some(mark)) = (&self.testimony, response.mark) {
            testimony.note(mark);
        }
        Ok(response.answers)
    }
}
