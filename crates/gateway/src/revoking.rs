//! Has a revocation take effect at every gateway before it is reported as done (O-55).
//!
//! The cluster map does not reach a gateway that is cut off from the root shard. So the gateway that
//! has committed a revocation also tells it to each of the others. A gateway that starts later
//! reads the map before it serves. One that the map does not list is told nothing, so it reads the map
//! before [each request](check).
//!
//! Nothing else counts as confirmation. A gateway whose address refuses connections has probably
//! stopped, but a firewall can do the same for one that still serves its clients.
//!
//! For the same reason, one that has been left out of the roster or moved is still told, at its old
//! address. That ends when it has [signed off](sign_off), or an operator says that it has stopped.

use std::future::ready;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use keelhaul_catalog::Author;
use keelhaul_model::cluster::node_request::Operation;
use keelhaul_model::cluster::{self, ClusterMap, Revocation};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Dialer;
use keelhaul_node::token::Rejected;
use tokio::time::{Instant, sleep, timeout_at};

use crate::access::unauthenticated;
use crate::call::Call;
use crate::policy;
use crate::state::Gateway;
use crate::timers::CHECK_EVERY;

/// How long each gateway has to confirm. Longer outlasts slower restarts, and tells the operator
/// later of a gateway that may still be taking the token.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);

/// Fails if the revocation of the request's token may have been confirmed.
///
/// A gateway that its own map lists has been told of every later revocation, and that map has the others.
pub(crate) async fn check(call: Call<'_>) -> Result<(), Error> {
    let (Gateway { access, maps, node, .. }, pass) = (&**call.gateway, &call.session.pass);
    access.check_informed(pass)?;
    if !access.is_listed(node.name(), &maps.borrow()) {
        Box::pin(read_map(call)).await?;
    }
    match pass.is_revoked_in(&maps.borrow()) {
        true => Err(unauthenticated(Rejected::Revoked)),
        false => Ok(()),
    }
}

async fn read_map(call: Call<'_>) -> Result<(), Error> {
    let (Gateway { access, catalog, .. }, pass) = (&**call.gateway, &call.session.pass);
    tokio::select! {
        biased;
        () = access.uninformed() => access.check_informed(pass),
        map = catalog.refresh_map() => match map {
            // An operator must be able to see what is wrong with the root.
            Err(error) if !pass.is_for_operator => Err(Error::new(ErrorKind::Unavailable, error.to_string())),
            _ => Ok(()),
        },
    }
}

/// Takes this gateway off the map's former ones, whenever it finds itself only there. It then
/// [serves only while it reaches the root shard](crate::standing), and need not be told. Never returns.
pub(crate) async fn sign_off(gateway: &Gateway) {
    let name = gateway.node.name();
    // Of several with its name, it cannot tell which is itself.
    let is_due = |map: &ClusterMap| {
        map.gateways.iter().all(|it| it.name != name)
            && map.former_gateways.iter().filter(|it| it.name == name).count() == 1
    };
    let signed_off = |mut map: ClusterMap| {
        if is_due(&map) {
            map.former_gateways.retain(|it| it.name != name);
        }
        ready(Ok(map))
    };
    let mut maps = gateway.maps.clone();
    loop {
        if maps.wait_for(|map| is_due(map)).await.is_ok()
            && let Err(error) = policy::edit(&gateway.catalog, signed_off).await
        {
            tracing::debug!(%error, "could not sign off");
        }
        sleep(CHECK_EVERY).await;
    }
}

/// Succeeds once no present or former gateway of the map takes the tokens of `entry`, which has been
/// committed, and no shard takes what they have sent.
pub(crate) async fn tell_every_gateway(call: Call<'_>, entry: &Revocation) -> Result<(), Error> {
    call.gateway.access.revoke(entry, Some(&call.session.pass));
    let advice = "the revocation is recorded, but a gateway that has not confirmed it may take the token \
                  until it reaches the root shard or is stopped. If a former one has stopped, say so with \
                  `admin forget-gateway NAME`. Revoke again to check";
    let (told, fenced) = tokio::join!(
        tell_others(call, Operation::Revoke(entry.clone()), advice),
        call.gateway.catalog.fence_revoked(limit(call)).boxed()
    );
    let advice = "the revocation is recorded, but a write that the token has sent may still commit on a \
                  shard that has not confirmed it. Revoke again to check";
    told.and(fenced.map_err(|error| unconfirmed(advice, &[error.to_string()])))
}

fn limit(call: Call<'_>) -> Instant {
    let usual = Instant::now() + PATIENCE;
    last_moment(call).map_or(usual, |it| it.min(usual))
}

/// The client must still be there to learn which gateways are missing.
fn last_moment(call: Call<'_>) -> Option<Instant> {
    call.context.deadline.map(|it| it - (it - Instant::now()) / 4)
}

/// Succeeds once every other gateway has done `request`. An error has the `advice`, and their names.
pub(crate) async fn tell_others(
    call: Call<'_>,
    request: Operation,
    advice: &str,
) -> Result<(), Error> {
    let (Gateway { maps, memory, node, .. }, request) = (&**call.gateway, &request);
    let (budget, at_once) = memory.for_gateways();
    let dialer = &Dialer { budget: budget.clone(), ..node.dialer(Default::default()) };
    let last_moment = last_moment(call);
    let others = to_tell(&maps.borrow(), node.name());
    let calls = stream::iter(others).map(|(label, other)| async move {
        let limit = Instant::now() + PATIENCE;
        let told =
            tell(dialer, &other, request, last_moment.map_or(limit, |it| it.min(limit))).await;
        told.err().map(|why| format!("{label} ({why})"))
    });
    let results: Vec<_> = calls.buffer_unordered(at_once).collect().await;
    let mut missing = Vec::from_iter(results.into_iter().flatten());
    missing.sort();
    if missing.is_empty() { Ok(()) } else { Err(unconfirmed(advice, &missing)) }
}

/// The gateways that the one called `own_name` must tell, each with what an operator knows it as.
pub(crate) fn to_tell(map: &ClusterMap, own_name: &str) -> Vec<(String, cluster::Gateway)> {
    let present = map.gateways.iter().map(|it| (it.name.clone(), it.clone()));
    let former = map.former_gateways.iter();
    let former = former.map(|it| (format!("the former {} at {}", it.name, it.address), it.clone()));
    let mut all = Vec::from_iter(present.chain(former));
    // Of several with its name, it cannot tell which is itself.
    if all.iter().filter(|(_, it)| it.name == own_name).count() == 1 {
        all.retain(|(_, it)| it.name != own_name);
    }
    all
}

/// Tries until `limit`, and then says what went wrong last.
async fn tell(
    dialer: &Dialer,
    other: &cluster::Gateway,
    request: &Operation,
    limit: Instant,
) -> Result<(), String> {
    let mut why = "no answer".to_owned();
    let attempts = async {
        let ask = || keelhaul_node::gateway::ask(dialer, other, request.clone());
        while let Err(error) = ask().await {
            why = error.reason;
            sleep(CHECK_EVERY).await;
        }
    };
    timeout_at(limit, attempts).await.map_err(|_| why)
}

fn unconfirmed(advice: &str, gateways: &[String]) -> Error {
    // The names come last, since a long reason is cut short.
    let reason = format!("{advice}. Not confirmed by: {}", gateways.join(", "));
    // A client that tried again by itself would only keep this from the operator.
    Error::new(ErrorKind::OutcomeUnknown, reason).retry_after(Duration::MAX)
}
