//! Keeps the puts of one name, through one URL for a prefix, in the order in which they arrived.
//!
//! ffmpeg puts its playlist after each segment, each time on a new connection, and never waits for
//! an answer. Left alone, those puts commit in any order, and an early playlist often stays.
//!
//! A put that stalls must not hold up a later one (P5.e), so none waits for another's body. Those
//! whose bodies have ended commit one at a time. One that a later put has overtaken is refused.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{Client, ErrorKind, Key, PutOptions};
use parking_lot::Mutex;
use s3s::{S3Result, s3_error};
use tokio::sync::OwnedMutexGuard;
use tokio::time::{Instant, sleep};

use crate::conditions;

/// The default retry window, after which the cluster itself refuses a put that is still on its way.
const SETTLING_TIME: Duration = Duration::from_mins(15);

/// When a request arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    /// What orders it among others. For the first on a connection, that is when the connection was
    /// accepted: one task accepts them all, in order, but many race to read them.
    pub(crate) order: Instant,
    /// A time by which its client had surely begun to send it.
    pub(crate) sent_by: Instant,
}

/// The last commit of a name, locked by the put that is making the next.
type LastCommit = tokio::sync::Mutex<Option<Commit>>;

struct Commit {
    order: Instant,
    /// Nobody can have read what it wrote before this.
    began: Instant,
}

/// The names that are being put, by the id of the URL and the path.
#[derive(Default)]
pub(crate) struct Overwrites(Mutex<HashMap<(u64, String), Weak<LastCommit>>>);

/// One put's place in the order of its name.
#[derive(Clone)]
pub(crate) struct Overwrite {
    last: Arc<LastCommit>,
    arrival: Arrival,
    /// A condition must be tested, and a key may have a result, so the cluster judges such a put.
    pub(crate) is_never_refused: bool,
}

/// The right to commit a name next.
pub(crate) struct CommitPermit(OwnedMutexGuard<Option<Commit>>, Commit);

impl Overwrites {
    pub(crate) fn begin(&self, url_id: u64, path: String, arrival: Arrival) -> Overwrite {
        let mut names = self.0.lock();
        if names.len() == names.capacity() {
            names.retain(|_, last| last.strong_count() > 0);
            // As much room again, so that this is rare.
            let live = names.len();
            names.reserve(live);
        }
        let entry = names.entry((url_id, path)).or_default();
        let last = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&last);
        Overwrite { last, arrival, is_never_refused: false }
    }
}

impl Overwrite {
    /// Waits for the commits that are under way. Fails if this put has been overtaken.
    pub(crate) async fn permit(&self) -> S3Result<CommitPermit> {
        let last = self.last.clone().lock_owned().await;
        let Arrival { order, sent_by } = self.arrival;
        // On an old connection, this put may have been sent after a reader saw the last commit, and
        // must then replace it (P4).
        let overtook = |it: &Commit| it.order > order && it.began > sent_by;
        let order = last.as_ref().map_or(order, |it| it.order.max(order));
        let commit = Commit { order, began: Instant::now() };
        if !self.is_never_refused && last.as_ref().is_some_and(overtook) {
            return Err(s3_error!(
                OperationAborted,
                "A later put of this name has been saved, so this one is not."
            ));
        }
        Ok(CommitPermit(last, commit))
    }
}

impl CommitPermit {
    pub(crate) fn committed(mut self) {
        *self.0 = Some(self.1);
    }

    /// Holds later puts back until one whose outcome is unknown can no longer commit after them.
    pub(crate) async fn settle(self, client: Client, (bucket, name): (String, String), key: Key) {
        use ErrorKind::{BucketNotFound, Forbidden, KeyExpired, StorageFull, Unauthenticated};
        let options = PutOptions {
            key: Some(key),
            condition: Some(conditions::NEVER),
            ..PutOptions::default()
        };
        let began = Instant::now();
        while let Err(error) = client.put(&bucket, &name, Bytes::new(), options.clone()).await {
            let is_refused = matches!(
                error.cause_kind(),
                BucketNotFound | Forbidden | KeyExpired | StorageFull | Unauthenticated
            );
            if error.kind() == ErrorKind::KeyReused {
                return self.committed();
            } else if !error.is_outcome_unknown() || is_refused || began.elapsed() > SETTLING_TIME {
                return;
            }
            sleep(Duration::from_secs(1)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn p4_a_put_is_overtaken_only_by_a_later_one_that_it_overlaps() {
        let (overwrites, start) = (Overwrites::default(), Instant::now());
        let begin = |arrived_s| {
            let order = start + Duration::from_secs(arrived_s);
            overwrites.begin(1, "/a/b".into(), Arrival { order, sent_by: Instant::now() })
        };
        let (stalled, second, third) = (begin(1), begin(2), begin(3));
        second.permit().await.unwrap().committed();
        assert!(stalled.permit().await.is_err());
        // What the third writes can be read before the front hears that it has committed.
        let committing = third.permit().await.unwrap();
        let on_an_old_connection = begin(0);
        committing.committed();
        assert!(on_an_old_connection.permit().await.is_ok());
    }
}
