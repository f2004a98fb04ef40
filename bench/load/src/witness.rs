//! Puts what the other parts say into this part's history: its clock's bounds, and a read of each
//! key that it has word of.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Instant;

use tokio::task::{JoinHandle, spawn_blocking};
use tokio_util::task::TaskTracker;

use crate::Error;
use crate::content::OpId;
use crate::history::Line;
use crate::operation::Operation;
use crate::peers::{PeerMessage, Peers};
use crate::session::Session;
use crate::workload::Op;

/// Word that comes while this many reads are under way is ignored.
const MAX_READS: usize = 32;

/// Of a larger object, only the head is read.
const MAX_GET_BYTES: u64 = 256 << 10;

/// The origins of these reads count down from here, one for each part.
const LAST_ORIGIN: u32 = u32::MAX - 1;

pub(crate) struct Witness {
    reads: TaskTracker,
    thread: JoinHandle<()>,
}

impl Witness {
    /// It starts no read after `end`.
    pub(crate) fn start(session: Arc<Session>, peers: Arc<Peers>, end: Instant) -> Self {
        let (reads, turns) = (TaskTracker::new(), AtomicU32::new(0));
        let tracker = reads.clone();
        let thread = spawn_blocking(move || {
            let hear = |message| match message {
                PeerMessage::Clock(bounds) => {
                    session.history.iter().for_each(|it| it.write(0, &Line::Clock(bounds)));
                }
                PeerMessage::Word(put, key)
                    if tracker.len() < MAX_READS && Instant::now() < end =>
                {
                    tracker.spawn(read(
                        session.clone(),
                        turns.fetch_add(1, Relaxed),
                        put,
                        key,
                        end,
                    ));
                }
                PeerMessage::Word(..) => {}
            };
            peers.converse(|| tracker.is_closed(), hear);
        });
        Self { reads, thread }
    }

    pub(crate) async fn stop(mut self) -> Result<(), Error> {
        self.reads.close();
        (&mut self.thread).await?;
        self.reads.wait().await;
        Ok(())
    }
}

impl Drop for Witness {
    fn drop(&mut self) {
        self.reads.close();
    }
}

async fn read(session: Arc<Session>, turn: u32, put: OpId, name: String, end: Instant) {
    let Some(key) = session.sets.iter().find_map(|set| set.named(&name)) else { return };
    let id = OpId::new(session.run, LAST_ORIGIN - session.part.index, turn);
    let op = if key.size <= MAX_GET_BYTES { Op::Get } else { Op::Head };
    let plain =
        Operation::plain(&session, session.connection(turn as usize), "witness", id, op, key);
    // The history has the outcome.
    _ = Operation { after: Some(put), end, ..plain }.perform().await;
}
