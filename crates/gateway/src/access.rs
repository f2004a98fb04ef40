//! Which tokens are good now, and the ending of connections whose tokens no longer are (O-3).
//!
//! Revocations and tenants' limits arrive with the cluster map, and keys in files. One task goes
//! through the connections once a second. A revocation is
//! also [told](crate::revoking) by the gateway that made it, and is then acted on at once.
//!
//! A gateway that may have missed a revocation cannot tell which tokens are good. It takes nothing new,
//! and holds its open streams still until it can (O-79).

use std::collections::HashSet;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use keelhaul_catalog::{Author, Catalog};
use keelhaul_model::cluster::{ClusterMap, Revocation, StoredPolicy, TenantLimits};
use keelhaul_model::{Error, ErrorKind, Paged};
use keelhaul_mux::{Budget, Probe, Quota};
use keelhaul_node::token::{Claims, Rejected, Verifier};
use keelhaul_node::{ConfigPath, reload};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use crate::timers::CHECK_EVERY;
use crate::validate::invalid;

/// A token that was good when it was shown.
pub(crate) struct VerifiedToken {
    pub(crate) claims: Claims,
    key_id: String,
    /// Set if its connection has asked to revoke this very token, and is waiting for the answer.
    spared_until: OnceLock<Instant>,
    /// The `revoked_in` of the last map that was found not to revoke it.
    cleared_in: AtomicU64,
    /// It is an admin token, whose connection is only for an operator's requests (O-56).
    pub(crate) is_for_operator: bool,
}

impl Author for VerifiedToken {
    fn is_revoked_in(&self, ClusterMap { policy, .. }: &ClusterMap) -> bool {
        if self.cleared_in.load(Relaxed) != policy.revoked_in {
            if policy.revocations.iter().any(|entry| self.is_revoked_by(entry)) {
                return true;
            }
            self.cleared_in.store(policy.revoked_in, Relaxed);
        }
        false
    }
}

impl VerifiedToken {
    pub(crate) fn is_revoked_by(&self, entry: &Revocation) -> bool {
        let Claims { id, tenant, subject, .. } = &self.claims;
        match entry.token_id.is_empty() {
            true => (tenant, subject) == (&entry.tenant, &entry.subject),
            false => *id == entry.token_id,
        }
    }

    /// Lets its connection outlast its own revocation by `time`. Only the first call counts, and
    /// nothing is spared when another connection revokes the token.
    pub(crate) fn spare_for(&self, time: Duration) {
        self.spared_until.get_or_init(|| Instant::now() + time);
    }

    fn is_spared(&self) -> bool {
        self.spared_until.get().is_some_and(|until| Instant::now() < *until)
    }
}

pub(crate) struct Access {
    verifier: RwLock<Verifier>,
    revoked: RwLock<Revoked>,
    /// The lists that are in force. Most maps leave them as they were.
    adopted: Mutex<(Paged<Revocation>, Paged<TenantLimits>)>,
    connections: Mutex<Vec<(Arc<VerifiedToken>, Probe)>>,
    was_told: Notify,
    /// No revocation may reach this gateway, so it cannot tell which tokens are good.
    is_uninformed: watch::Sender<bool>,
    /// A date in Unix seconds that has come, even if this gateway's clock is slow.
    least_date: AtomicU64,
    /// The stamp of the last map that was found to list this gateway.
    listed_in: AtomicU64,
}

#[derive(Default)]
struct Revoked {
    of_map: Targets,
    /// What the map in hand may be too old to have, in the order in which it was told.
    told: Vec<Revocation>,
    of_told: Targets,
}

#[derive(Default)]
struct Targets {
    tokens: HashSet<String>,
    subjects: HashSet<(String, String)>,
}

impl Access {
    pub(crate) fn new(verifier: Verifier, map: &ClusterMap, budget: &Budget) -> Self {
        let (revoked, adopted, connections, was_told, is_uninformed, least_date) =
            Default::default();
        let (verifier, listed_in) = (RwLock::new(verifier), AtomicU64::new(!map.stamp));
        let access = Self {
            verifier,
            revoked,
            adopted,
            connections,
            was_told,
            is_uninformed,
            least_date,
            listed_in,
        };
        access.adopt(map, budget);
        access
    }

    pub(crate) fn check(
        &self,
        token: &str,
        for_operator: bool,
    ) -> Result<Arc<VerifiedToken>, Error> {
        let (claims, key_id) = self.verifier.read().verify(token).map_err(unauthenticated)?;
        let pass = VerifiedToken {
            is_for_operator: for_operator && claims.admin,
            claims,
            key_id,
            spared_until: OnceLock::new(),
            cleared_in: AtomicU64::new(0),
        };
        self.recheck(&pass).and_then(|()| self.check_informed(&pass)).map(|()| Arc::new(pass))
    }

    /// What may be believed of an operator's `entry`. Whoever let a token be found may have altered it.
    pub(crate) fn verified(&self, entry: Revocation) -> Result<Revocation, Error> {
        if entry.token.is_empty() {
            return Ok(Revocation { expires: None, ..entry });
        }
        let (claims, _) = self.verifier.read().verify_signature(&entry.token).map_err(|why| {
            invalid(format!(
                "{why}, so it opens nothing, and what it says cannot be believed. If it was made from a \
                 real one, name that by its id, or by its subject"
            ))
        })?;
        let Claims { id: token_id, tenant, expires, .. } = claims;
        Ok(Revocation { token_id, tenant, expires: Some(expires), ..Revocation::default() })
    }

    /// Ends `connection` when `pass` stops being good, which it may have during the handshake.
    pub(crate) fn watch(&self, pass: Arc<VerifiedToken>, connection: Probe) {
        let mut connections = self.connections.lock();
        if self.keeps(&pass, &connection) {
            connections.push((pass, connection));
        }
    }

    /// Fails if nothing new may be begun with `pass`, since it may have been revoked.
    pub(crate) fn check_informed(&self, pass: &VerifiedToken) -> Result<(), Error> {
        if self.is_in_doubt(pass) {
            let reason =
                "this gateway cannot reach the root shard, so it may have missed a revocation";
            return Err(Error::new(ErrorKind::Unavailable, reason));
        }
        Ok(())
    }

    /// Comes between a wait of any length and telling a client what has happened meanwhile. The transport
    /// holds back only blocks.
    pub(crate) async fn informed(&self) {
        // `self` holds the sender, so the wait cannot fail.
        _ = self.is_uninformed.subscribe().wait_for(|it| !it).await;
    }

    /// Returns when no revocation may reach this gateway.
    pub(crate) async fn uninformed(&self) {
        _ = self.is_uninformed.subscribe().wait_for(|it| *it).await;
    }

    /// Whether `map` lists this gateway, which is called `name`, so that it is told of later revocations.
    pub(crate) fn is_listed(&self, name: &str, map: &ClusterMap) -> bool {
        if self.listed_in.load(Relaxed) != map.stamp {
            if map.gateways.iter().all(|it| it.name != name) {
                return false;
            }
            self.listed_in.store(map.stamp, Relaxed);
        }
        true
    }

    /// What the latest `map` revokes is ended before any stream moves again.
    pub(crate) fn set_uninformed(&self, is_uninformed: bool, map: &ClusterMap, budget: &Budget) {
        if *self.is_uninformed.borrow() != is_uninformed {
            self.adopt(map, budget);
            self.patrol();
            self.is_uninformed.send_replace(is_uninformed);
            self.patrol();
        }
    }

    /// Has tokens count as expired if they are by `date`, whatever this gateway's clock says.
    pub(crate) fn expire_until(&self, date: u64) {
        self.least_date.store(date, Relaxed);
    }

    /// An operator can change nothing without the root, and must be able to see what is wrong.
    fn is_in_doubt(&self, pass: &VerifiedToken) -> bool {
        *self.is_uninformed.borrow() && !pass.is_for_operator
    }

    /// Acts on a revocation that has been committed, whatever map this gateway has. The connection of
    /// the `caller` who asked for it takes no new request, and is ended by a later patrol.
    pub(crate) fn revoke(&self, entry: &Revocation, caller: Option<&Arc<VerifiedToken>>) {
        {
            let mut revoked = self.revoked.write();
            revoked.told.push(entry.clone());
            revoked.of_told.add(entry);
        }
        self.was_told.notify_one();
        let connections = self.connections.lock();
        for (pass, connection) in connections.iter().filter(|it| it.0.is_revoked_by(entry)) {
            match caller.is_some_and(|caller| Arc::ptr_eq(caller, pass)) {
                true => connection.go_away(),
                false => _ = self.keeps(pass, connection),
            }
        }
    }

    /// Forgets what it was told once it has read the map since, for that may have undone it. Epochs
    /// could not show this: a root shard that has lost writes uses some again. Never returns.
    pub(crate) async fn forget_told(&self, catalog: &Catalog, budget: &Budget) {
        loop {
            self.was_told.notified().await;
            let earlier = self.revoked.read().told.len();
            while catalog.refresh_map().await.is_err() {
                sleep(CHECK_EVERY).await;
            }
            let map = catalog.map().await;
            self.adopt(&map, budget);
            let mut revoked = self.revoked.write();
            revoked.told.drain(..earlier);
            revoked.of_told = Targets::of(&revoked.told);
        }
    }

    /// Follows the map and the key files, and acts on them. Never returns.
    pub(crate) async fn enforce(
        &self,
        mut maps: watch::Receiver<Arc<ClusterMap>>,
        keys: Vec<ConfigPath>,
        budget: &Budget,
    ) {
        let in_force = self.verifier.read().clone();
        let apply = |verifier: &Verifier| {
            *self.verifier.write() = verifier.clone();
            Ok(())
        };
        let keys = reload::follow("token keys", in_force, move || Verifier::load(&keys), apply);
        let patrol = async {
            maps.mark_changed();
            loop {
                if maps.has_changed().unwrap_or(false) {
                    let map = maps.borrow_and_update().clone();
                    self.adopt(&map, budget);
                }
                self.patrol();
                sleep(2 * CHECK_EVERY).await;
            }
        };
        tokio::join!(keys, patrol);
    }

    fn adopt(&self, map: &ClusterMap, budget: &Budget) {
        let StoredPolicy { revocations, tenant_limits, .. } = &map.policy;
        let mut adopted = self.adopted.lock();
        if (revocations, tenant_limits) == (&adopted.0, &adopted.1) {
            return;
        }
        *adopted = (revocations.clone(), tenant_limits.clone());
        self.revoked.write().of_map = Targets::of(revocations);
        let quotas = tenant_limits.iter().map(|it| {
            let (connections, streams, memory) = (it.connections, it.streams, it.memory_bytes);
            (it.tenant.clone(), Quota { connections, streams, memory })
        });
        budget.set_quotas(quotas.collect());
    }

    fn patrol(&self) {
        let mut connections = self.connections.lock();
        connections.retain(|(pass, connection)| {
            pass.is_spared() || !connection.is_dead() && self.keeps(pass, connection)
        });
    }

    /// Ends `connection` if `pass` is bad, and holds it while that is in doubt. Returns whether it is still there.
    fn keeps(&self, pass: &VerifiedToken, connection: &Probe) -> bool {
        let Err(why) = self.recheck(pass) else {
            connection.set_held(self.is_in_doubt(pass));
            return !connection.is_dead();
        };
        let Claims { tenant, subject, id, .. } = &pass.claims;
        tracing::info!(tenant, subject, token_id = id, why = why.reason, "ending a connection");
        connection.dismiss(why.kind.code());
        false
    }

    fn recheck(&self, pass: &VerifiedToken) -> Result<(), Error> {
        let VerifiedToken { claims, key_id, .. } = pass;
        let revoked = self.revoked.read();
        if claims.is_expired() || claims.expires <= self.least_date.load(Relaxed) {
            Err(unauthenticated(Rejected::Expired))
        } else if !self.verifier.read().trusts(key_id) {
            Err(unauthenticated(Rejected::UnknownKey))
        } else if revoked.of_map.covers(claims) || revoked.of_told.covers(claims) {
            Err(unauthenticated(Rejected::Revoked))
        } else {
            Ok(())
        }
    }
}

pub(crate) fn unauthenticated(why: Rejected) -> Error {
    Error::new(ErrorKind::Unauthenticated, why.to_string())
}

impl Targets {
    fn of<'a>(entries: impl IntoIterator<Item = &'a Revocation>) -> Self {
        let mut targets = Self::default();
        entries.into_iter().for_each(|entry| targets.add(entry));
        targets
    }

    fn add(&mut self, entry: &Revocation) {
        match entry.token_id.is_empty() {
            true => self.subjects.insert((entry.tenant.clone(), entry.subject.clone())),
            false => self.tokens.insert(entry.token_id.clone()),
        };
    }

    fn covers(&self, Claims { id, tenant, subject, .. }: &Claims) -> bool {
        self.tokens.contains(id)
            || !self.subjects.is_empty()
                && self.subjects.contains(&(tenant.clone(), subject.clone()))
    }
}
