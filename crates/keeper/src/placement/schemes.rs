//! Which scheme suits a set of failure domains, and what an operator is told when that changes.

use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::ClusterMap;

use super::pools::{Pool, Tiers};
use crate::domains::Census;

/// The best first: by the space that they take, and then by the disks that they can lose.
pub(crate) const SCHEMES: [Scheme; 4] =
    [Scheme::Rs6Plus3, Scheme::Rs4Plus2, Scheme::Rs5Plus4, Scheme::Copies];

/// Whether these nodes can keep new chunks in `scheme`, and still have somewhere to repair to.
///
/// That takes a whole domain to spare. 5+4 is for as few as three, where copies have none to spare
/// either, so it needs only a node.
pub(super) fn suits(scheme: Scheme, census: &Census, may_share: bool) -> bool {
    let most = scheme.most_in_a_domain(may_share);
    match scheme {
        Scheme::Copies => true,
        Scheme::Rs5Plus4 => may_share && census.places_without_a_node(most) >= scheme.pieces(),
        _ => census.places_without_a_domain(most) >= scheme.pieces(),
    }
}

/// The best scheme that [`suits`] these nodes.
pub(crate) fn scheme_for(census: &Census, may_share: bool) -> Scheme {
    SCHEMES.into_iter().find(|it| suits(*it, census, may_share)).unwrap_or_default()
}

/// The scheme that the new chunks of a cluster that codes should have.
pub(super) fn best_for(map: &ClusterMap) -> Scheme {
    let tiers = Tiers::of(map);
    // Groups of a new kind would keep classes that have been apart from ever parting again.
    let is_frozen = !tiers.are_apart()
        && map.groups.iter().any(|group| group.for_small_chunks)
        && map.storage_nodes.iter().any(|node| node.spinning);
    let is_allowed = |scheme: Scheme| {
        let mut existing = map.groups.iter().map(|group| group.scheme());
        !is_frozen || existing.any(|it| it == scheme || it.pieces() > scheme.pieces())
    };
    let census = Census::of(tiers.nodes(map, Pool::bulk(Scheme::Copies)).map(|it| &*it.domain));
    let fits = |it: &Scheme| suits(*it, &census, map.policy.pieces_share_domains);
    SCHEMES.into_iter().filter(fits).find(|it| is_allowed(*it)).unwrap_or_default()
}

/// What an operator should know, if new chunks are kept in a worse scheme than `before`.
pub(crate) fn narrowing(before: Scheme, now: Scheme, may_share: bool) -> Option<String> {
    let rank = |scheme| SCHEMES.iter().position(|it| *it == scheme);
    let needs = match before {
        _ if rank(now) <= rank(before) => return None,
        Scheme::Rs5Plus4 => "3 failure domains with 4 storage nodes each".to_owned(),
        Scheme::Rs6Plus3 if may_share => {
            "10 failure domains, or 6 with 2 storage nodes each,".to_owned()
        }
        _ => format!("{} failure domains", before.pieces() + 1),
    };
    Some(format!(
        "{before} needs {needs} that are not draining; with fewer, new large uploads are kept as \
         {now}, and {}",
        difference(before, now)
    ))
}

/// The gain and the price of letting pieces share domains, if the cluster does not and would gain.
pub(crate) fn offer_to_share(map: &ClusterMap) -> Option<String> {
    let mut shared = map.clone();
    shared.policy.pieces_share_domains = true;
    let (before, then) = (best_for(map), best_for(&shared));
    (then != before).then(|| {
        format!(
            "after `keelhaul admin share-domains`, new large uploads would be kept as {then} and not \
             as {before}, and {}. The price: they would survive one failure domain and then one disk, \
             where now they survive two whole domains; and while a domain is down, reading them takes \
             more of the other disks and of the gateways' cores. What is stored stays as it is",
            difference(before, then)
        )
    })
}

/// What chunks do in the scheme `now` that they did not `before`.
fn difference(before: Scheme, now: Scheme) -> String {
    let space =
        |it: Scheme| if it.is_coded() { it.pieces() as f64 / it.data() as f64 } else { 3.0 };
    match space(now) == space(before) {
        true => {
            format!("survive the loss of {} disks instead of {}", now.parity(), before.parity())
        }
        false => format!("take {} times their size instead of {}", space(now), space(before)),
    }
}
