//! Has a revocation take effect at every gateway before it is reported as done (O-55).
//!
//! The cluster map does not reach a gateway that is cut off from the root shard. So the gateway that
//! has committed a revocation also tells it to each of the others. It does so with its hello, as a
//! keeper [asks](keelhaul_node::reach), and the refusal confirms it. A gateway that starts later
//! reads the map before it serves.
//!
//! Nothing else counts as confirmation. A gateway whose address refuses connections has probably
//! stopped, but a firewall can do the same for one that still serves its clients.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use keelhaul_model::cluster::{self, Revocation};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::Dialer;
use keelhaul_node::Role;
use keelhaul_node::document::stream_error;
use prost::Message;
use tokio::time::{Instant, sleep, timeout_at};

use crate::call::Call;
use crate::state::Gateway;
use crate::timers::CHECK_EVERY;
use crate::validate;

/// How the hello begins, which no client's does. The revocation follows.
const NEWS: &[u8] = b"\0revoked";

/// The reason of the refusal that confirms it.
const CONFIRMED: &str = "the revocation is in force here";

/// How long each gateway has to confirm. Longer outlasts slower restarts, and tells the operator
/// later of a gateway that may still be taking the token.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);

/// Whether the other gateways would tell this one of a revocation.
pub(crate) fn is_told(gateway: &Gateway) -> bool {
    gateway.maps.borrow().gateways.iter().any(|it| it.name == gateway.node.name())
}

/// Acts on another gateway's `hello`, if it tells of a revocation, and gives the refusal for it.
pub(crate) fn answer(gateway: &Gateway, hello: &[u8]) -> Option<Error> {
    let entry = Revocation::decode(hello.strip_prefix(NEWS)?).map_err(validate::undecodable);
    let revoked = entry.and_then(|entry| gateway.access.revoke(&entry, None));
    Some(revoked.err().unwrap_or_else(|| Error::new(ErrorKind::Unauthenticated, CONFIRMED)))
}

/// Succeeds once no gateway of the map takes the tokens of `entry`, which has been committed.
pub(crate) async fn tell_every_gateway(call: Call<'_>, entry: &Revocation) -> Result<(), Error> {
    let Gateway { access, maps, memory, node, .. } = &**call.gateway;
    access.revoke(entry, Some(&call.session.pass))?;

    let (budget, at_once) = memory.for_gateways();
    let dialer = &Dialer { budget: budget.clone(), ..node.dialer(Default::default()) };
    let hello = &Bytes::from([NEWS, &entry.encode_to_vec()].concat());
    // The client must still be there to learn which gateways are missing.
    let last_moment = call.context.deadline.map(|it| it - (it - Instant::now()) / 4);
    let mut others = maps.borrow().gateways.clone();
    others.retain(|other| other.name != node.name());
    let calls = stream::iter(others).map(|other| async move {
        let limit = Instant::now() + PATIENCE;
        let told = tell(dialer, &other, hello, last_moment.map_or(limit, |it| it.min(limit))).await;
        told.err().map(|why| format!("{} ({why})", other.name))
    });
    let results: Vec<_> = calls.buffer_unordered(at_once).collect().await;
    let mut missing = Vec::from_iter(results.into_iter().flatten());
    missing.sort();
    if missing.is_empty() { Ok(()) } else { Err(unconfirmed(&missing)) }
}

/// Tries until `limit`, and then says what went wrong last.
async fn tell(
    dialer: &Dialer,
    cluster::Gateway { name, address }: &cluster::Gateway,
    hello: &Bytes,
    limit: Instant,
) -> Result<(), String> {
    let (server_name, mut why) = (Role::Gateway.node_dns_name(name), "no answer".to_owned());
    let attempts = async {
        loop {
            match dialer.dial(address, &server_name, hello.clone()).await.map_err(stream_error) {
                Err(refusal) if refusal.reason == CONFIRMED => return,
                Err(error) => why = error.reason,
                Ok(_) => {}
            }
            sleep(CHECK_EVERY).await;
        }
    };
    timeout_at(limit, attempts).await.map_err(|_| why)
}

fn unconfirmed(gateways: &[String]) -> Error {
    // The names come last, since a long reason is cut short.
    let reason = format!(
        "the revocation is recorded, but a gateway that has not confirmed it may take the token until \
         it reaches the root shard or is stopped, even if it is taken out of the topology. Revoke again \
         to check. Not confirmed by: {}",
        gateways.join(", ")
    );
    // A client that tried again by itself would only keep this from the operator.
    Error::new(ErrorKind::OutcomeUnknown, reason).retry_after(Duration::MAX)
}
