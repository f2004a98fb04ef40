//! The keeper: a cluster's background work, and the report on its health.
//!
//! One keeper leads and runs the jobs; the others stand by, and help with long passes. A keeper has no disk and remembers
//! nothing that matters: each job works out what to do from the cluster map, the catalog and what
//! the storage nodes hold, so a successor simply carries on.
//!
//! Leading only saves duplicate work. A keeper may be paused at any line and wake long after it was
//! replaced, so each thing that it does is safe on its own:
//!
//! | It does this | which is safe because |
//! |---|---|
//! | makes the first map | every storage node has said that it never served under another |
//! | changes the map | the change is a compare-and-swap |
//! | gives a shard its witnesses | the shard tells the old ones first, and takes no list of an earlier map |
//! | copies a chunk | chunks never change, and a surplus copy is swept up later |
//! | deletes a chunk | the catalog has proved that nothing can ever name it again |
//! | drops a group from a node | the node refuses if it has heard of a later epoch |
//! | moves a key range | each step compares what the last one left in the shards |

mod archive;
mod compare;
mod config;
mod domains;
mod ended_moves;
mod error;
mod founding;
mod gateways;
mod invariants;
mod jobs;
mod leading;
mod maintenance;
mod metrics;
mod mirrors;
mod own_status;
mod per_node;
mod placement;
mod quorums;
mod reclaim;
mod report;
mod rivals;
mod roster;
mod server;
mod sites;
mod stalls;
mod state;
pub mod status;
mod storage_admin;
mod survey;
mod timers;
mod upgrade;
mod usage_metrics;
mod walk;
mod witnesses;

use std::sync::Arc;

pub use config::Config;
pub use domains::check_shard_domains;
pub use error::Error;
use keelhaul_catalog::Catalog;
use keelhaul_node::{Node, Shutdown};
pub use placement::{first_map, recovered_map};
pub use roster::{Class, Roster, Storage};

use metrics::Metrics;
use state::Keeper;
use storage_admin::StorageAdmin;

/// Runs a keeper until `shutdown`.
pub async fn run(
    config: Config,
    node: Node,
    catalog: Catalog,
    shutdown: Shutdown,
) -> Result<(), Error> {
    let listener = node.listen()?;
    let establishing = founding::establish_map(&config, &node, &catalog);
    let Some(maps) = shutdown.run_until_cancelled(establishing).await else { return Ok(()) };
    let maps = maps?;
    let (storage, metrics) = (StorageAdmin::new(&node, maps.clone()), Metrics::new(&node));
    node.register(|registry| catalog.register(registry));
    let keeper = Arc::new(Keeper {
        config,
        node,
        catalog,
        maps,
        storage,
        metrics,
        usage: Default::default(),
        deleting: Default::default(),
        map_edits: Default::default(),
        moved: Default::default(),
        stalls: Default::default(),
        unreached_node: Default::default(),
        reaches: Default::default(),
        proof_failed_at: Default::default(),
        map_read_at: tokio::time::Instant::now().into(),
        audit_progress: Default::default(),
        pass_progress: Default::default(),
        work: Default::default(),
        audit_awaited_since: Default::default(),
    });
    keeper.node.set_ready(true);
    tokio::join!(server::serve(&keeper, listener, &shutdown), async {
        tokio::select! {
            () = leading::lead_when_elected(&keeper, &shutdown) => {}
            () = witnesses::enlist_root(&keeper) => {}
            () = own_status::keep_reading_map(&keeper) => {}
            () = rivals::count_reach(&keeper) => {}
            () = rivals::keep_trying_links(&keeper) => {}
        }
        keeper.node.set_ready(false);
    });
    Ok(())
}
