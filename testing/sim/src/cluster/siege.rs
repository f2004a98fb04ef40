//! A fault that lasts, and that the cluster must serve through. The faults of a storm pass before a
//! gateway's leases end, and nothing has to be answered among them.

use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use keelhaul_client::{Client, Config, ErrorKind};
use keelhaul_model::cluster::Revocation;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_node::Role;
use tokio::time::{Instant, sleep};

use super::faults::{self, Kind};
use super::load::{Mixed, TENANT};
use super::machine::Machine;
use super::network::network;
use super::operator::{Operator, PATIENCE, POLL};
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel;

/// On each name of the model.
const CALLS: u32 = 10;
/// A gateway that has missed a revocation stops serving within 15 s.
const NOTICE: Duration = Duration::from_secs(16);
/// Less than a wrong clock may be out by.
const TOKEN_LIFETIME: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
pub(super) enum Siege {
    /// As many members of each shard as it can spare.
    Members,
    /// The storage nodes of one failure domain.
    Domain,
    /// One gateway of several, which its clients still reach.
    Gateway,
}

/// What befalls one machine.
#[derive(Clone)]
enum Trouble {
    Fault(Kind),
    HungDisk,
    ClockAhead,
    CutOffFrom(Vec<Rc<Machine>>),
}

impl Siege {
    pub(super) const ALL: [Self; 3] = [Self::Members, Self::Domain, Self::Gateway];

    pub(super) fn counted_as(self) -> String {
        format!("siege: {self:?}")
    }

    /// Does nothing if the cluster could not bear it. The cluster must be settled.
    pub(super) async fn play(self, world: &World, operator: &Operator<'_>, mixed: &Mixed<'_>) {
        let troubles = self.draw(world);
        if troubles.is_empty() {
            return;
        }
        count(self.counted_as());
        let (end, has_ended) = tokio::sync::watch::channel(false);
        let endure = |(victim, trouble): &(Rc<Machine>, Trouble)| {
            let mut has_ended = has_ended.clone();
            trouble.clone().last(
                world,
                victim.clone(),
                async move { _ = has_ended.changed().await },
            )
        };
        let serve = async {
            sleep(kernel::pick(&[Duration::ZERO, POLL, NOTICE])).await;
            join(mixed.work_under_siege(CALLS), check_tokens(world, operator)).await;
            end.send_replace(true);
        };
        join(join_all(troubles.iter().map(endure)), serve).await;
        tracing::info!("RELIEVED");
        operator.await_settled().await;
    }

    fn draw(self, world: &World) -> Vec<(Rc<Machine>, Trouble)> {
        let [storage, gateways] =
            [Role::Storage, Role::Gateway].map(|it| world.with_role(Some(it)));
        let silence = || Trouble::Fault(kernel::pick(&[Kind::Kill, Kind::Pause, Kind::Isolation]));
        match self {
            Self::Members => {
                let spare = |mut members: Vec<Rc<Machine>>| {
                    members.sort_by_cached_key(|_| kernel::fraction().to_bits());
                    members.split_off(members.len() / 2 + 1)
                };
                let cut_off = Trouble::CutOffFrom(storage);
                let trouble =
                    |it| (it, kernel::pick(&[silence(), Trouble::HungDisk, cut_off.clone()]));
                world.shards().into_iter().flat_map(spare).map(trouble).collect()
            }
            Self::Domain if storage.len() >= 3 => {
                let roster = world.roster.borrow();
                let domain = |it: &Machine| &roster.storage[it.name].domain;
                let first: Rc<Machine> = kernel::pick(&storage);
                let chosen = domain(&first);
                let trouble = kernel::pick(&[silence(), Trouble::HungDisk, Trouble::ClockAhead]);
                let victims = storage.into_iter().filter(|it| domain(it) == chosen);
                victims.map(|it| (it, trouble.clone())).collect()
            }
            // Clients learn of a gateway that was added only in time.
            Self::Gateway if world.plan.size.gateways > 1 => {
                let (victim, shards) = (kernel::pick(&gateways), world.shards());
                let root_and_peers = [shards[0].clone(), gateways].concat();
                let others = kernel::pick(&[kernel::pick(&shards), storage, root_and_peers]);
                vec![(victim, Trouble::CutOffFrom(others))]
            }
            Self::Domain | Self::Gateway => Vec::new(),
        }
    }
}

impl Trouble {
    async fn last<U: Future<Output = ()>>(self, world: &World, victim: Rc<Machine>, until: U) {
        const TWO_DAYS_MS: i64 = 2 * 86_400_000;
        let (name, alone) = (victim.name, std::slice::from_ref(&victim));
        let cut_from = async |others: Vec<Rc<Machine>>, until: U| {
            let ips = others.iter().map(|it| it.ip).filter(|ip| *ip != victim.ip);
            let paths = Vec::<(IpAddr, _)>::from_iter(
                ips.flat_map(|it| [(it, victim.ip), (victim.ip, it)]),
            );
            tracing::info!(
                "SIEGE of {name}, cut off from {:?}",
                Vec::from_iter(others.iter().map(|it| it.name))
            );
            network().cut(&paths);
            until.await;
            network().mend(&paths);
        };
        match self {
            Self::CutOffFrom(others) => cut_from(others, until).await,
            Self::Fault(Kind::Isolation) => cut_from(world.machines(), until).await,
            Self::Fault(Kind::Pause) => {
                tracing::info!("SIEGE of {name}, paused");
                let process = victim.process().inspect(|process| process.pause());
                until.await;
                process.inspect(|process| process.resume());
            }
            Self::Fault(_) => {
                tracing::info!("SIEGE of {name}, dead");
                faults::hold_down_during(alone, Machine::kill, until).await;
            }
            Self::HungDisk => {
                tracing::info!("SIEGE of {name}, with a hung disk");
                victim.device().condition().is_slow_by = PATIENCE / 4;
                until.await;
                victim.device().condition().is_slow_by = Duration::ZERO;
            }
            Self::ClockAhead => {
                tracing::info!("SIEGE of {name}, with its clock ahead");
                victim.skew_clock(TWO_DAYS_MS);
                until.await;
                victim.skew_clock(-TWO_DAYS_MS);
            }
        }
    }
}

/// No gateway takes a good token for expired, and none goes on serving one that has been revoked, even if
/// it could not confirm that.
async fn check_tokens(world: &World, operator: &Operator<'_>) {
    let subject = format!("besieged-{}", kernel::now().as_millis());
    let token = world.credentials.token_of(TENANT, &subject, TOKEN_LIFETIME);
    let client_at = |gateway: &Rc<Machine>| {
        let (gateways, token) = (vec![gateway.address().to_string()], token.clone());
        let config = Config { gateways, token, ..world.client_config(TENANT, "besieged".into()) };
        let config = Config { discover: false, connections: 1, timeout: 2 * POLL, ..config };
        Client::new(config).expect("the config is valid")
    };
    let clients = Vec::from_iter(world.with_role(Some(Role::Gateway)).iter().map(client_at));
    let reads = async || join_all(clients.iter().map(Mixed::read_any_name)).await.concat();
    let refusal = reads().await.into_iter().find(|it| *it == Err(ErrorKind::Unauthenticated));
    require!(refusal.is_none(), Check::Model, "a good token is refused");

    let (client, deadline) = (operator.client(), Instant::now() + PATIENCE);
    let revocation = Revocation { tenant: TENANT.into(), subject, ..Revocation::default() };
    // The command fails if a gateway does not confirm it, and the revocation is recorded all the same.
    while !client.admin_policy(None).await.is_ok_and(|it| it.revocations.contains(&revocation)) {
        require!(Instant::now() < deadline, Check::Recovery, "no revocation is recorded");
        client.admin_policy(Some(Change::Revoke(revocation.clone()))).await.ok();
        sleep(POLL).await;
    }
    sleep(NOTICE).await;
    require!(reads().await.iter().all(Result::is_err), Check::Model, "a revoked token is served");
}
