//! Readers of the bucket's feed. They record every page, for the checker.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use keelhaul_client::{ChangeKind, WatchFrom};
use rand::Rng;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use crate::failure::Failure;
use crate::history::{Change, FeedPage, Line};
use crate::rng::SplitMix;
use crate::session::Session;
use crate::timers::{OPERATION_TIMEOUT, POLL};
use crate::{Error, rendezvous};

/// How long one request waits for a change.
const WAIT: Duration = Duration::from_secs(2);
/// The share of the pages of which only a part is kept, as by a reader that crashes on the way.
const CUT_SHORT: f64 = 0.2;

/// The readers of one section of a history. Each begins at the start of the feed.
pub(crate) struct Readers {
    tasks: Vec<JoinHandle<()>>,
    load_has_ended: CancellationToken,
}

impl Readers {
    pub(crate) fn start(session: &Arc<Session>) -> Self {
        let load_has_ended = CancellationToken::new();
        let count = session.workload.feed.map_or(0, |feed| feed.readers);
        let start = |number| tokio::spawn(read(session.clone(), number, load_has_ended.clone()));
        Self { tasks: (0..count).map(start).collect(), load_has_ended }
    }

    /// Returns once each has read to the end of the feed, or given up.
    pub(crate) async fn finish(self) -> Result<(), Error> {
        self.load_has_ended.cancel();
        try_join_all(self.tasks).await?;
        Ok(())
    }
}

/// The first reader follows the whole bucket, the next ones a set of keys each, and so on in turn.
async fn read(session: Arc<Session>, reader: u32, load_has_ended: CancellationToken) {
    let set = (reader as usize % (session.sets.len() + 1)).checked_sub(1);
    let prefix = set.map_or("", |set| &session.sets[set].prefix);
    let mut rng = SplitMix::new(session.workload.seed).named("feed").fork(reader.into());
    let (mut from, mut give_up_at, mut failures) = (WatchFrom::Start, None, 0);
    // Each request goes on another connection, and so often to another gateway.
    for turn in reader as usize.. {
        let (started, is_last) = (Instant::now(), load_has_ended.is_cancelled());
        if is_last && started >= *give_up_at.get_or_insert(started + OPERATION_TIMEOUT) {
            return;
        }
        let wait = if is_last { Duration::ZERO } else { WAIT };
        let answer = tokio::select! {
            answer = session.connection(turn).changes(prefix, &from, wait) => answer,
            () = load_has_ended.cancelled(), if !is_last => continue,
        };
        let record = |changes, more, error| {
            let (start_ns, end_ns) = (started.into(), Instant::now().into());
            let page =
                FeedPage { reader, prefix, start_ns, end_ns, changes, more, failures, error };
            session.history.iter().for_each(|history| history.write(reader, &Line::Feed(&page)));
        };
        let mut page = match answer {
            Ok(page) => page,
            Err(Failure::Wrong(why)) => {
                return record(Vec::new(), true, Some(why));
            }
            Err(_) => {
                failures += 1;
                tokio::time::sleep(POLL).await;
                continue;
            }
        };
        if page.changes.len() > 1 && rng.random_bool(CUT_SHORT) {
            let last = rng.random_range(0..page.changes.len() - 1);
            (page.cursor, page.more) = (page.changes[last].cursor.clone(), true);
            page.changes.truncate(last + 1);
        }
        // No history has the puts by which parts meet, so the checker would take them for invented.
        page.changes.retain(|change| !change.name.starts_with(rendezvous::PREFIX));
        record(page.changes.into_iter().map(Change::from).collect(), page.more, None);
        if is_last && !page.more {
            return;
        }
        (from, failures) = (WatchFrom::Cursor(page.cursor), 0);
    }
}

impl From<keelhaul_client::Change> for Change {
    fn from(change: keelhaul_client::Change) -> Self {
        let kind = match change.kind() {
            ChangeKind::Put => "put",
            ChangeKind::Delete => "delete",
        };
        Self { name: change.name, kind, version: change.version, size: change.size }
    }
}
