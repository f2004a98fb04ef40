//! Why a change of the cluster's nodes cannot end. `apply` fails with these, and does not wait.

use super::standing::Standings;
use crate::sites::{self, Arrival};
use crate::survey::Survey;
use crate::{Keeper, roster};

/// The report has the rest of them.
const OBJECTS_NAMED: usize = 5;

pub(super) async fn all(keeper: &Keeper, survey: &Survey, standings: &Standings) -> Vec<String> {
    let mut obstacles = Vec::from_iter(of_dead_nodes(survey));
    obstacles.extend(standings.obstacles(&survey.map));
    let arrivals = sites::arrivals(keeper, survey).await;
    for node in &survey.map.storage_nodes {
        let (name, old) = (&node.name, &node.address);
        obstacles.extend(arrivals.get(&node.id).and_then(|(site, arrival)| match arrival {
            Arrival::ItsDisk => None,
            Arrival::AnotherDisk => Some(format!(
                "{name} has another disk at {}, and its chunks are on the one at {old}; move that \
                 disk there, or give the new node a name of its own, or do without the old disk with \
                 --give-up {name}",
                site.address
            )),
            Arrival::ACopy => Some(format!(
                "{name} runs both at {old} and, on a copy of its disk, at {}; stop both, copy the \
                 disk again, and start only the new one",
                site.address
            )),
        }));
    }
    obstacles
}

fn of_dead_nodes(survey: &Survey) -> Option<String> {
    let map = &survey.map;
    // A node that has just started may have what the last audit missed.
    if map.keeper.unreachable_chunks == 0 || survey.started_since_audit(map).next().is_some() {
        return None;
    }
    let needed =
        &(&roster::presumed_dead(map) - &roster::given_up(map)) & &roster::still_needed(map);
    let needed = map.storage_nodes.iter().filter(|node| needed.contains(&node.id));
    let names = Vec::from_iter(needed.map(|node| &*node.name));
    let objects = map.keeper.unreachable_objects.iter().take(OBJECTS_NAMED);
    let objects = Vec::from_iter(objects.map(|it| format!("{}/{}", it.bucket, it.name)));
    (!names.is_empty()).then(|| {
        format!(
            "the leading keeper cannot reach {}, and finds {} chunks nowhere else, of {} and any \
             others in unreachable_objects; bring the nodes back, and their drain goes on, or lose \
             those objects with --give-up",
            names.join(", "),
            map.keeper.unreachable_chunks,
            objects.join(", "),
        )
    })
}
