//! What a keeper says of itself, in its welcome to whoever dials it.
//!
//! That a keeper answers does not show that any keeper is at work. They may all be standing by,
//! because the root shard takes no writes, or the leader's audit may have stopped getting anywhere.
//! The health report dials every keeper anyway, and so learns this afresh each time (P1.h).

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::chunk::Program;
use keelhaul_model::{cluster, level};
use keelhaul_node::Role;
use keelhaul_node::document::stream_error;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::Keeper;
use crate::status::{ProgramReport, Work, WorkKind};
use crate::timers::{REQUEST_TIMEOUT, ROUND, SETTLE};

#[derive(Default, Deserialize, Serialize)]
pub(crate) struct OwnStatus {
    pub(crate) leads: bool,
    pub(crate) problem: Option<String>,
    /// How many storage nodes it reaches. It finds that out only while the map calls some down.
    pub(crate) reaches: Option<usize>,
    #[serde(default)]
    pub(crate) work: Vec<Work>,
    pub(crate) program: Option<ProgramReport>,
    /// The [floor](level::floor) that it has been told of.
    pub(crate) floor: u32,
}

impl OwnStatus {
    pub(crate) fn of(keeper: &Keeper) -> Self {
        let expected = *keeper.audit_progress.0.lock();
        let (roster, map) = (&keeper.config.roster, keeper.map());
        // This allows for a storage request that times out, and for another attempt.
        let problem = if expected.is_some_and(|expected| expected.elapsed() > 3 * REQUEST_TIMEOUT) {
            Some("its audit is stuck, so a loss would go unnoticed; its log says why".to_owned())
        } else if keeper.map_read_at.lock().elapsed() > REQUEST_TIMEOUT {
            Some("it cannot read the cluster map, and so cannot lead".to_owned())
        } else if let Some(name) = &*keeper.unreached_node.lock() {
            Some(format!("it cannot reach {name}"))
        } else if roster.revision >= map.roster_revision {
            roster.check(&map).err().map(|error| format!("its config has a {error}"))
        } else {
            None
        };
        let problem = problem.or_else(keelhaul_node::next_start::obstacle);
        let work = expected.map(|_| keeper.work.lock().clone()).unwrap_or_default();
        Self {
            leads: expected.is_some(),
            problem,
            reaches: *keeper.reaches.lock(),
            work,
            program: Some(Program::own().into()),
            floor: level::known().floor,
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        serde_json::to_vec(self).unwrap_or_default().into()
    }

    /// Dials `other`, and gives its status or why it is down. One that cannot be understood does not
    /// count as leading.
    pub(crate) async fn ask(keeper: &Keeper, other: &cluster::Keeper) -> Result<Self, String> {
        let (dialer, name) =
            (keeper.node.dialer(Default::default()), Role::Keeper.node_dns_name(&other.name));
        match timeout(2 * ROUND, dialer.dial(&other.address, &name, Bytes::new())).await {
            Ok(Ok((_, welcome))) => Ok(serde_json::from_slice(&welcome).unwrap_or_default()),
            Ok(Err(error)) => Err(stream_error(error).reason),
            Err(_) => Err("no answer in time".to_owned()),
        }
    }
}

/// Keeps showing that this keeper could take the lead. Never returns.
pub(crate) async fn keep_reading_map(keeper: &Keeper) {
    loop {
        if matches!(timeout(2 * ROUND, keeper.catalog.refresh_map()).await, Ok(Ok(_))) {
            *keeper.map_read_at.lock() = Instant::now();
            sleep(2 * ROUND).await;
        }
        sleep(SETTLE).await;
    }
}

/// How far a pass of the audit has got.
#[derive(Clone, Copy)]
pub(crate) struct PassProgress {
    pub(crate) kind: WorkKind,
    pub(crate) began: Instant,
    pub(crate) checked_chunks: u64,
    /// What the nodes held when it began.
    pub(crate) chunks: u64,
}

/// When the audit should next get something done. It has no value while this keeper stands by.
#[derive(Default)]
pub(crate) struct AuditProgress(Mutex<Option<Instant>>);

impl AuditProgress {
    /// The audit has got something done, and goes on after `rest`.
    pub(crate) fn expect_after(&self, rest: Duration) {
        *self.0.lock() = Some(Instant::now() + rest);
    }

    /// The audit has got something done, beside whatever it may be resting from.
    pub(crate) fn put_off(&self) {
        if let Some(expected) = &mut *self.0.lock() {
            *expected = Instant::now().max(*expected);
        }
    }

    pub(crate) fn expect_none(&self) {
        *self.0.lock() = None;
    }
}
