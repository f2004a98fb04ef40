//! The one way to put a change in force: it is committed in the root shard, and then spread to every range.
//!
//! A range that moves takes its [`Terms`] along, and both halves of one that is split have them.

use std::collections::BTreeSet;

use futures::future::join_all;
use tokio::time::Instant;

use super::router::{Destination, Router};
use crate::format::commands::Action;
use crate::format::terms::Terms;
use crate::shard::retry::Retry;
use crate::transport::Proof;
use crate::{Error, Result};

/// Succeeds once every range has taken `terms`, and says whether they suited all. A shard that is down
/// fails it, by `deadline` or in a call's usual time, but keeps them from no other.
pub(super) async fn spread(
    router: &Router,
    terms: Terms,
    deadline: Option<Instant>,
) -> Result<bool> {
    // Tokens must be revoked, and audits begun, while the storage nodes are down.
    let proof = if terms.bucket.is_some() { Proof::Usual } else { Proof::None };
    let router = &Router { proof, ..router.clone() };
    let retry = || deadline.map_or_else(|| router.retry(), Retry::until);
    let give = async |place: Destination<'_>| {
        router.execute(place, Action::Adopt(terms.clone()), &mut retry()).await?.is_done()
    };
    let (mut reached, mut suits) = (Vec::new(), true);
    // A command may reveal a newer map, with other ranges.
    loop {
        let routes = router.maps.routes(&mut retry()).await?;
        let starts = Vec::from_iter(routes.ranges.iter().map(|range| range.start.clone()));
        if starts == reached {
            return Ok(suits);
        }
        // Clients also change the root's own records.
        let root = (terms.revoked_in > 0).then_some(Destination::Root);
        let places = Vec::from_iter(starts.iter().map(|it| Destination::At(it)).chain(root));
        let results = join_all(places.iter().map(|place| give(*place))).await;
        let failed = places.iter().zip(&results).filter(|(_, result)| result.is_err());
        let silent = shards_of(router, failed.map(|(place, _)| *place));
        let results: Result<Vec<_>> = results.into_iter().collect();
        suits = !results.map_err(|error| blame(&silent, error))?.contains(&false);
        reached = starts;
    }
}

/// The names of the shards that own `places`.
fn shards_of<'a>(router: &Router, places: impl Iterator<Item = Destination<'a>>) -> String {
    let map = router.maps.known();
    let owner = |place| match place {
        Destination::Root => Some(0),
        Destination::At(start) => Some(map.ranges.iter().rfind(|it| *it.start <= *start)?.shard.0),
    };
    let owners = BTreeSet::from_iter(places.filter_map(owner));
    Vec::from_iter(owners.iter().map(|id| format!("shard-{id}"))).join(", ")
}

fn blame(shards: &str, error: Error) -> Error {
    match error {
        Error::Unavailable(why) => Error::Unavailable(format!("no answer from {shards}: {why}")),
        Error::Unknown(why) => Error::Unknown(format!("no answer from {shards}: {why}")),
        error => error,
    }
}
