//! Gets the keys ready before the warm-up.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::Error;
use crate::content::OpId;
use crate::failure::Failure;
use crate::keys::Keys;
use crate::operation::Operation;
use crate::session::Session;
use crate::store::Request;
use crate::workload::Op;

/// As many writers as keep about this much in flight, within [`WRITERS`].
const BYTES_IN_FLIGHT: f64 = 64e6;
const WRITERS: std::ops::RangeInclusive<f64> = 16.0..=128.0;

/// Each try is a new write, after the client library's own retries have failed.
const TRIES: u32 = 3;

/// The origins of writes that no stream makes start here.
const FIRST_ORIGIN: u32 = 1 << 31;

/// Writes this part's share of the keys of one set.
pub(crate) async fn fill(session: &Arc<Session>, set: usize, on: &Handle) -> Result<(), Error> {
    let mean_size = session.workload.sets[set].size.mean();
    let writers = (BYTES_IN_FLIGHT / mean_size).clamp(*WRITERS.start(), *WRITERS.end());
    let next = Arc::new(AtomicU64::new(session.part.index.into()));
    let mut tasks = JoinSet::new();
    for writer in 0..writers as usize {
        let (session, next) = (session.clone(), next.clone());
        let write_all = async move {
            loop {
                let number = next.fetch_add(session.part.count.into(), Relaxed);
                if number >= session.sets[set].count {
                    return Ok(());
                }
                write(&session, writer, set, number as u32).await?;
            }
        };
        tasks.spawn_on(write_all, on);
    }
    while let Some(result) = tasks.join_next().await {
        result?.map_err(Error::store("prefill"))?;
    }
    Ok(())
}

async fn write(session: &Session, writer: usize, set: usize, number: u32) -> Result<(), Failure> {
    let mut result = Ok(());
    for tried in 0..TRIES {
        let id = OpId::new(session.run, FIRST_ORIGIN + set as u32 * TRIES + tried, number);
        let (connection, key) =
            (session.connection(writer), session.sets[set].numbered(number.into()));
        result = Operation::plain(session, connection, "prefill", id, Op::Put, key).perform().await;
        if matches!(result, Ok(()) | Err(Failure::Wrong(_))) {
            break;
        }
    }
    result
}

/// Lets a set be read at once if an earlier run has left keys in it.
pub(crate) async fn look_for_leftovers(session: &Session, set: &Keys) {
    let page = session.connection(0).list(&Request::default(), &set.prefix, 1).await;
    // A store that cannot tell is better asked than skipped.
    if !page.is_ok_and(|page| page.entries.is_empty() && !page.more) {
        set.assume_saved();
    }
}
