//! Asks the gateways what they cannot reach. That the keeper reaches a node does not show that
//! clients can use it.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_model::cluster::node_request::{Operation, Probe};
use keelhaul_model::cluster::{ClusterMap, Gateway, Unreached};
use keelhaul_model::{ErrorKind, ShardId};
use prost::Message;
use tokio::time::{sleep, timeout};

use crate::Keeper;
use crate::timers::ROUND;

/// A gateway may first have to end a probe that has begun, and each can wait two seconds for a node.
const PATIENCE: Duration = Duration::from_secs(5);

/// One for each gateway of the map: its answer, or why it gave none.
pub(crate) type Answers = Vec<Result<Unreached, String>>;

pub(crate) async fn ask_all(keeper: &Keeper, map: &ClusterMap) -> Answers {
    join_all(map.gateways.iter().map(|gateway| ask(keeper, gateway))).await
}

/// Whether `holds` is true of most gateways that are in touch with the cluster. So one gateway's own
/// trouble holds nothing up.
pub(crate) fn most(answers: &Answers, holds: impl Fn(&Unreached) -> bool) -> bool {
    let in_touch = || answers.iter().flatten().filter(|it| !it.shards.contains(&ShardId(0).0));
    2 * in_touch().filter(|it| holds(it)).count() > in_touch().count()
}

async fn ask(keeper: &Keeper, gateway: &Gateway) -> Result<Unreached, String> {
    let config = keelhaul_mux::Config { handshake_timeout: 2 * ROUND, ..Default::default() };
    let dialer = keeper.node.dialer(config);
    let attempts = async {
        loop {
            match keelhaul_node::gateway::ask(&dialer, gateway, Operation::Probe(Probe {})).await {
                Ok(answer) => return Unreached::decode(answer).map_err(|it| it.to_string()),
                // Other nodes have the memory that it keeps for them, each for one probe.
                Err(error) if error.kind == ErrorKind::Busy => sleep(ROUND / 10).await,
                Err(error) => return Err(error.reason),
            }
        }
    };
    let late = |_| "it does not say in time what it can reach".to_owned();
    timeout(PATIENCE, attempts).await.map_err(late)?
}
