//! Which tokens are good now, and the ending of connections whose tokens no longer are (O-3).
//!
//! Revocations and tenants' limits arrive with the cluster map, and keys in files. Neither is
//! looked at for a request: one task goes through the connections once a second.

use std::collections::HashSet;
use std::sync::Arc;

use keelhaul_model::cluster::ClusterMap;
use keelhaul_mux::{Budget, Code, Probe, Quota};
use keelhaul_node::token::{Claims, Rejected, Verifier};
use keelhaul_node::{ConfigPath, reload};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::timers::CHECK_EVERY;

/// A token that was good when it was shown.
pub(crate) struct VerifiedToken {
    pub(crate) claims: Claims,
    key_id: String,
}

pub(crate) struct Access {
    verifier: RwLock<Verifier>,
    revoked: RwLock<Revoked>,
    connections: Mutex<Vec<(Arc<VerifiedToken>, Probe)>>,
}

#[derive(Default)]
struct Revoked {
    tokens: HashSet<String>,
    subjects: HashSet<(String, String)>,
}

impl Access {
    pub(crate) fn new(verifier: Verifier, map: &ClusterMap, budget: &Budget) -> Self {
        let (revoked, connections) = Default::default();
        let access = Self { verifier: RwLock::new(verifier), revoked, connections };
        access.adopt(map, budget);
        access
    }

    pub(crate) fn check(&self, token: &str) -> Result<Arc<VerifiedToken>, Rejected> {
        let (claims, key_id) = self.verifier.read().verify(token)?;
        let pass = VerifiedToken { claims, key_id };
        self.recheck(&pass).map(|()| Arc::new(pass))
    }

    /// Ends `connection` when `pass` stops being good.
    pub(crate) fn watch(&self, pass: Arc<VerifiedToken>, connection: Probe) {
        self.connections.lock().push((pass, connection));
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
                tokio::time::sleep(2 * CHECK_EVERY).await;
            }
        };
        tokio::join!(keys, patrol);
    }

    fn adopt(&self, map: &ClusterMap, budget: &Budget) {
        let mut revoked = Revoked::default();
        for entry in map.revocations.iter().cloned() {
            match entry.token_id.is_empty() {
                true => revoked.subjects.insert((entry.tenant, entry.subject)),
                false => revoked.tokens.insert(entry.token_id),
            };
        }
        *self.revoked.write() = revoked;
        let quotas = map.tenant_limits.iter().map(|it| {
            let (connections, streams, memory) = (it.connections, it.streams, it.memory_bytes);
            (it.tenant.clone(), Quota { connections, streams, memory })
        });
        budget.set_quotas(quotas.collect());
    }

    fn patrol(&self) {
        self.connections.lock().retain(|(pass, connection)| {
            let Err(why) = self.recheck(pass) else { return !connection.is_dead() };
            let Claims { tenant, subject, id, .. } = &pass.claims;
            tracing::info!(tenant, subject, token_id = id, %why, "ending a connection");
            connection.dismiss(Code::UNAUTHENTICATED);
            false
        });
    }

    fn recheck(&self, VerifiedToken { claims, key_id }: &VerifiedToken) -> Result<(), Rejected> {
        if claims.is_expired() {
            Err(Rejected::Expired)
        } else if !self.verifier.read().trusts(key_id) {
            Err(Rejected::UnknownKey)
        } else if self.revoked.read().covers(claims) {
            Err(Rejected::Revoked)
        } else {
            Ok(())
        }
    }
}

impl Revoked {
    fn covers(&self, Claims { id, tenant, subject, .. }: &Claims) -> bool {
        self.tokens.contains(id)
            || !self.subjects.is_empty()
                && self.subjects.contains(&(tenant.clone(), subject.clone()))
    }
}
