//! A load for shards that go back in time. Each name is put once, and deleted once at most, so every
//! write that was confirmed or read is a *fact* that any later read can be held against.
//!
//! The checker cannot judge this. A recovery may give up such writes.
//! The operator [excuses](Facts::excuse) those that it does.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use keelhaul_client::{Client, Config, ErrorKind, Written};
use keelhaul_keeper::status::LostObject;
use keelhaul_node::Role;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::body::{Body, content};
use super::history::next_number;
use super::{PARALLEL_CALLS, TENANT};
use crate::cluster::machine::Machine;
use crate::cluster::verdict::{Check, count, require};
use crate::cluster::world::World;
use crate::kernel;

const BUCKET: &str = "facts";
const WORKERS: usize = 3;
/// The longest between two calls of a worker.
const REST: Duration = Duration::from_millis(400);
const TIMEOUT: Duration = Duration::from_secs(2);
/// Readers keep to so many of the latest facts, which are the ones at risk.
const LATEST: usize = 6;
/// So many puts at once leave no shard out.
const ROUND: usize = 24;

#[derive(Default)]
pub(crate) struct Facts {
    /// By their number, in the order in which they were confirmed.
    known: RefCell<BTreeMap<u64, Fact>>,
    excuses: RefCell<Vec<(Range<Duration>, Excuse)>>,
    /// The bucket and the name of each delete that was sent since every fact was last checked.
    deleted: RefCell<Vec<(String, String)>>,
    /// Those that were sent again after the last recovery.
    given_up: RefCell<Vec<(String, String)>>,
    /// When each put that failed, and could not be read, was under way, by its bucket and name.
    unconfirmed: RefCell<BTreeMap<(String, String), Range<Duration>>>,
    doors: RefCell<Vec<Door>>,
    confirmed: Notify,
    /// The highest version so far, and what that was when the last recovery ended.
    highest_version: Cell<u64>,
    earlier_versions: Cell<u64>,
    pub(crate) is_paused: Cell<bool>,
}

/// Why the facts of some time may no longer hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Excuse {
    /// No disk may know of them. The gateway that confirmed one must still not deny it.
    NoEvidence,
    /// A recovery has said that it loses some.
    GivenUp,
}

#[derive(Clone, Debug)]
struct Fact {
    bucket: String,
    name: String,
    exists: bool,
    /// Of the call that made it so, or that has since shown it to be on a shard that serves.
    time: Range<Duration>,
    /// The gateway's process that confirmed it.
    witness: (&'static str, u32),
}

/// A gateway, and a client that uses no other.
#[derive(Clone)]
struct Door {
    gateway: Rc<Machine>,
    client: Client,
}

impl Door {
    fn process(&self) -> (&'static str, u32) {
        (self.gateway.name, self.gateway.starts.get())
    }
}

/// A client of this gateway alone, with the token of this moment.
pub(crate) fn client_at(world: &World, gateway: &Machine) -> Client {
    let config = world.client_config(TENANT, "facts".into());
    let gateways = vec![gateway.address().to_string()];
    let config = Config { gateways, discover: false, connections: 1, timeout: TIMEOUT, ..config };
    Client::new(config).expect("the config is valid")
}

impl Facts {
    pub(crate) async fn begin(world: &World, operator: &Client) -> Self {
        let made = operator.create_bucket(BUCKET).await;
        require!(made.is_ok(), Check::Recovery, "a healthy cluster makes no bucket: {made:?}");
        let facts = Self::default();
        facts.connect(world);
        facts
    }

    /// Makes new clients.
    pub(crate) fn connect(&self, world: &World) {
        let door = |gateway: Rc<_>| Door { client: client_at(world, &gateway), gateway };
        self.doors.replace(world.with_role(Some(Role::Gateway)).into_iter().map(door).collect());
    }

    /// Every put from now on must get a higher version than any before.
    pub(crate) fn begin_generation(&self) {
        self.earlier_versions.set(self.highest_version.get());
    }

    /// Writes and reads for ever.
    pub(crate) async fn run(&self) {
        let work = async |_| {
            loop {
                sleep(REST.mul_f64(kernel::fraction())).await;
                let door = &kernel::pick(&self.doors.borrow());
                match kernel::pick(&[0, 0, 0, 0, 0, 1, 1, 2]) {
                    _ if self.is_paused.get() => {}
                    0 => self.put(door, BUCKET.to_owned()).await,
                    1 => self.delete(door).await,
                    _ => {
                        // The put may be confirmed though the bucket was not.
                        let bucket = format!("facts-{}", next_number());
                        let hasty = door.client.with_timeout(TIMEOUT / 4);
                        hasty.create_bucket(&bucket).await.ok();
                        self.put(door, bucket).await;
                    }
                }
            }
        };
        let read = async |_| {
            loop {
                sleep(REST.mul_f64(kernel::fraction())).await;
                let (door, number) = (kernel::pick(&self.doors.borrow()), self.one_of_the_latest());
                self.check(&door, number).await;
            }
        };
        join(join_all((0..WORKERS).map(work)), join_all((0..WORKERS).map(read))).await;
    }

    /// Returns at the instant at which the next write is confirmed.
    pub(crate) async fn next_confirmation(&self) {
        self.confirmed.notified().await;
    }

    /// Gives every shard more writes than a tail holds. Says whether all were confirmed.
    pub(crate) async fn write_everywhere(&self) -> bool {
        let (door, mut are_confirmed) = (&kernel::pick(&self.doors.borrow()), true);
        for _ in 0..4 {
            let puts = join_all((0..ROUND).map(|_| self.try_put(door, BUCKET.to_owned()))).await;
            are_confirmed &= !puts.contains(&false);
        }
        are_confirmed
    }

    /// Covers the writes that were under way at any time from `since` until now.
    pub(crate) fn excuse(&self, since: Duration, excuse: Excuse) {
        tracing::info!("EXCUSED {excuse:?} since {since:?}");
        self.excuses.borrow_mut().push((since..kernel::now(), excuse));
    }

    /// Reads the facts since that time. Those that a shard still serves are not for a recovery to lose.
    pub(crate) async fn renew(&self, since: Duration) -> Vec<u64> {
        let mut recent = self.known.borrow().clone();
        recent.retain(|_, fact| fact.time.end >= since && fact.bucket == BUCKET);
        let door = &kernel::pick(&self.doors.borrow());
        let served = async |number| self.check(door, number).await.then_some(number);
        join_all(recent.into_keys().map(served)).await.into_iter().flatten().collect()
    }

    /// No excuse so far covers these any longer.
    pub(crate) fn insist_on(&self, numbers: &[u64]) {
        let now = kernel::now();
        for number in numbers {
            self.known.borrow_mut().entry(*number).and_modify(|fact| fact.time = now..now);
            count("rollback: a recovery had to keep a write of a shard that still served");
        }
    }

    /// Every fact must be served. With `has_bytes`, so must the bytes of each object.
    pub(crate) async fn check_all(&self, client: &Client, has_bytes: bool) {
        let check = async |(number, fact): (u64, Fact)| {
            let Fact { bucket, name, .. } = &fact;
            let read = async {
                match has_bytes {
                    true => {
                        client.get(bucket, name, Default::default()).await?.bytes().await.map(drop)
                    }
                    false => client.head(bucket, name, None).await.map(drop),
                }
            };
            let read = read.await;
            let is_answered = self.judge(number, None, &read);
            let is_fine = is_answered || !self.is_in_force(number, None);
            require!(is_fine, Check::NoLoss, "{fact:?} cannot be read: {read:?}");
        };
        let facts = futures::stream::iter(self.known.borrow().clone());
        facts.for_each_concurrent(4 * PARALLEL_CALLS, check).await;
        self.deleted.take();
    }

    /// A lost delete brings back an object whose bytes may be gone. The runbook says to delete it.
    pub(crate) async fn delete_what_was_given_up(&self, client: &Client) {
        self.given_up.replace(self.deleted.borrow().clone());
        for (bucket, name) in self.deleted.take() {
            let deleted =
                client.delete(&bucket, &name, Default::default()).await.map_err(|it| it.kind());
            let is_gone = matches!(deleted, Ok(_) | Err(ErrorKind::BucketNotFound));
            require!(
                is_gone,
                Check::Recovery,
                "{name} cannot be deleted after a recovery: {deleted:?}"
            );
        }
    }

    /// Deletes an object that the status lists as lost. It must be of an attempt that was under way during
    /// `time`, and was never confirmed.
    pub(crate) async fn delete_lost(
        &self,
        client: &Client,
        lost: &LostObject,
        time: &Range<Duration>,
    ) {
        let key = (lost.bucket.clone(), lost.name.clone());
        // The status may not have seen yet that the operator has deleted these.
        if self.given_up.borrow().contains(&key) {
            return;
        }
        let put = self.unconfirmed.borrow().get(&key).cloned();
        let is_explained = put.is_some_and(|put| put.end >= time.start && put.start <= time.end);
        require!(is_explained, Check::NoLoss, "{lost:?} is no unconfirmed put of {time:?}");
        count("rollback: an unconfirmed put came back without its bytes");
        let deleted = client.delete(&lost.bucket, &lost.name, Default::default()).await;
        require!(deleted.is_ok(), Check::Recovery, "{lost:?} cannot be deleted: {deleted:?}");
    }

    /// Whether a client gets any answer about some names.
    pub(crate) async fn is_answered(&self, client: &Client) -> bool {
        let ask = async |number: usize| {
            let head = client.head(BUCKET, &number.to_string(), None).await;
            head.map_or_else(|error| error.kind() == ErrorKind::NotFound, |_| true)
        };
        join_all((0..ROUND).map(ask)).await.contains(&true)
    }

    async fn put(&self, door: &Door, bucket: String) {
        self.try_put(door, bucket).await;
    }

    async fn try_put(&self, door: &Door, bucket: String) -> bool {
        let (number, began, witness) = (next_number(), kernel::now(), door.process());
        // An empty object needs no storage node for its bytes.
        let (name, body) = (number.to_string(), content(number, kernel::pick(&[0, 0, 100])));
        let earlier = self.earlier_versions.get();
        let put = door.client.put(&bucket, &name, Body::plain(body), Default::default()).await;
        let version = match put {
            Ok(Written { version, .. }) => Ok(version),
            Err(_) => door.client.head(&bucket, &name, None).await.map(|it| it.version),
        };
        let Ok(version) = version else {
            self.unconfirmed.borrow_mut().insert((bucket, name), began..kernel::now());
            return false;
        };
        require!(version > earlier, Check::Rollback, "v{version} follows a recovery at v{earlier}");
        self.highest_version.update(|highest| highest.max(version));
        self.learn(Fact { bucket, name, exists: true, time: began..kernel::now(), witness });
        true
    }

    async fn delete(&self, door: &Door) {
        let (number, began, witness) = (self.one_of_the_latest(), kernel::now(), door.process());
        let Some(fact) = self.known.borrow_mut().remove(&number) else { return };
        self.deleted.borrow_mut().push((fact.bucket.clone(), fact.name.clone()));
        let deleted = door.client.delete(&fact.bucket, &fact.name, Default::default()).await;
        // If it found nothing, the put has been lost, and may yet come back with the latest folders.
        if let Ok(Some(_)) = deleted {
            self.learn(Fact { exists: false, time: began..kernel::now(), witness, ..fact });
        }
    }

    fn learn(&self, fact: Fact) {
        tracing::debug!("FACT {fact:?}");
        self.known.borrow_mut().insert(next_number(), fact);
        self.confirmed.notify_waiters();
    }

    fn one_of_the_latest(&self) -> u64 {
        let latest = Vec::from_iter(self.known.borrow().keys().rev().take(LATEST).copied());
        if latest.is_empty() { 0 } else { kernel::pick(&latest) }
    }

    /// Says whether the fact was borne out.
    async fn check(&self, door: &Door, number: u64) -> bool {
        let Some(fact) = self.known.borrow().get(&number).cloned() else { return false };
        let head = door.client.head(&fact.bucket, &fact.name, None).await.map(drop);
        self.judge(number, Some(door), &head) && head.is_ok() == fact.exists
    }

    /// Says whether `read` is an answer.
    fn judge(&self, number: u64, door: Option<&Door>, read: &keelhaul_client::Result<()>) -> bool {
        let exists = match read.as_ref().map_err(keelhaul_client::Error::kind) {
            Ok(()) => true,
            Err(ErrorKind::NotFound | ErrorKind::BucketNotFound) => false,
            Err(_) => return false,
        };
        if self.is_in_force(number, door) {
            let (fact, at) = (self.known.borrow()[&number].clone(), door.map(Door::process));
            require!(fact.exists == exists, Check::Rollback, "{fact:?}, and {at:?} says {read:?}");
        }
        true
    }

    fn is_in_force(&self, number: u64, door: Option<&Door>) -> bool {
        let Some(fact) = self.known.borrow().get(&number).cloned() else { return false };
        let is_witness = door.is_some_and(|door| door.process() == fact.witness);
        !self.excuses.borrow().iter().any(|(time, excuse)| {
            let is_covered = fact.time.end >= time.start && fact.time.start < time.end;
            is_covered && (*excuse == Excuse::GivenUp || !is_witness)
        })
    }
}
