//! The little that a request records about itself, and what follows from it.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::time::{Duration, Instant};

use keelhaul_chunks::Waits;
use keelhaul_model::object::request::Operation;
use keelhaul_mux::{Account, StreamSnapshot};

use super::kind::Kind;
use super::usage::Meter;

use crate::view::Wait;

/// Names can be long, and this copy is not charged to the budget.
const MAX_SHOWN_NAME_BYTES: usize = 96;

/// Only the request's own task writes to it.
pub(crate) struct Activity {
    pub(crate) id: u64,
    pub(crate) kind: Kind,
    pub(crate) object: Box<str>,
    pub(crate) started: Instant,
    pub(crate) waits: Waits,
    pub(crate) meter: Meter,
    /// A download's, from when the catalog has said where its bytes are.
    account: OnceLock<Account>,
    moved_bytes: AtomicU64,
    version_read: AtomicU64,
    /// Both since `started`.
    first_moved_us: AtomicU32,
    last_moved_us: AtomicU64,
}

impl Activity {
    pub(crate) fn new(id: u64, operation: Option<&Operation>, meter: Meter) -> Self {
        let object = |bucket: &str, name: &str| [shorten(bucket), "/", shorten(name)].concat();
        Self {
            id,
            kind: operation.map_or(Kind::Rejected, Kind::of),
            object: match operation {
                Some(Operation::Put(put)) => object(&put.bucket, &put.name),
                Some(Operation::Get(get)) => object(&get.bucket, &get.name),
                Some(Operation::Follow(it)) => object(&it.bucket, &it.name),
                Some(Operation::Head(head)) => object(&head.bucket, &head.name),
                Some(Operation::Probe(probe)) => object(&probe.bucket, &probe.name),
                Some(Operation::Delete(delete)) => object(&delete.bucket, &delete.name),
                _ => String::new(),
            }
            .into(),
            started: Instant::now(),
            waits: Waits::default(),
            meter,
            account: OnceLock::new(),
            moved_bytes: AtomicU64::new(0),
            version_read: AtomicU64::new(0),
            first_moved_us: AtomicU32::new(0),
            last_moved_us: AtomicU64::new(0),
        }
    }

    /// `bucket/name`, or nothing if the request is not about one object.
    pub(crate) fn object(&self) -> &str {
        &self.object
    }

    pub(crate) fn kind(&self) -> Kind {
        self.kind
    }

    /// A download has found its object, and will read it into pages of `account`.
    pub(crate) fn located(&self, account: &Account) {
        self.account.get_or_init(|| account.clone());
    }

    /// This is the version that the request reads or describes.
    pub(crate) fn reads(&self, version: u64) {
        self.version_read.store(version, Relaxed);
    }

    pub(crate) fn version_read(&self) -> Option<u64> {
        Some(self.version_read.load(Relaxed)).filter(|version| *version > 0)
    }

    /// So many more bytes have come from the client, or been queued for it.
    pub(crate) fn moved(&self, bytes: u64) {
        let (before, now) = (self.moved_bytes(), self.started.elapsed().as_micros() as u64);
        if before == 0 {
            self.first_moved_us.store(now.try_into().unwrap_or(u32::MAX), Relaxed);
        }
        self.moved_bytes.store(before + bytes, Relaxed);
        self.last_moved_us.store(now, Relaxed);
        self.meter.count_bytes(self.kind, bytes);
    }

    /// Of the time that a transfer `took`, the part that its client's pace has no say in: a
    /// download's until its first bytes, and an upload's from its last.
    pub(crate) fn our_part(&self, took: Duration) -> Duration {
        match self.kind {
            Kind::Get if self.moved_bytes() > 0 => {
                Duration::from_micros(self.first_moved_us.load(Relaxed).into())
            }
            _ => took.saturating_sub(Duration::from_micros(self.last_moved_us.load(Relaxed))),
        }
    }

    pub(crate) fn moved_bytes(&self) -> u64 {
        self.moved_bytes.load(Relaxed)
    }

    pub(crate) fn moved_at(&self) -> Instant {
        self.started + Duration::from_micros(self.last_moved_us.load(Relaxed))
    }

    pub(crate) fn sending_pages(&self) -> u32 {
        self.account.get().map_or(0, Account::held)
    }

    /// What the stream is waiting for, given that it is not a storage node.
    pub(crate) fn wait(&self, stream: &StreamSnapshot, memory_is_short: bool) -> Wait {
        let is_download = self.account.get().is_some();
        let takes_blocks =
            matches!(self.kind, Kind::Put) && !stream.peer_has_ended && stream.unread == 0;
        if takes_blocks {
            if stream.peer_lacks_credit { Wait::Credit } else { Wait::Client }
        } else if stream.queued > 0 && stream.credit > 0 {
            Wait::Network
        } else if stream.queued > 0 || is_download && stream.credit == 0 {
            Wait::Client
        } else if is_download && (memory_is_short || !matches!(self.kind, Kind::Follow)) {
            if memory_is_short { Wait::Credit } else { Wait::Cpu }
        } else if matches!(self.kind, Kind::WaitingGet | Kind::Watch | Kind::Follow) {
            Wait::Write
        } else {
            // All that is left: a lookup, a commit, or an operation that moves no object.
            Wait::Catalog
        }
    }
}

pub(super) fn shorten(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_SHOWN_NAME_BYTES)]
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use keelhaul_mux::Budget;

    use super::*;

    fn activity(operation: &Operation) -> Activity {
        Activity::new(1, Some(operation), Meter::Deferred("".into()))
    }

    fn wait(activity: &Activity, change: fn(&mut StreamSnapshot)) -> Wait {
        let mut stream = StreamSnapshot {
            label: Arc::new(()),
            receiving_pages: 0,
            unread: 0,
            peer_lacks_credit: false,
            peer_has_ended: false,
            credit: 0,
            queued: 0,
        };
        change(&mut stream);
        activity.wait(&stream, true)
    }

    #[test]
    fn a_slow_client_adds_nothing_to_our_part() {
        let ms = Duration::from_millis;
        let transfer = |operation| {
            let mut activity = activity(&operation);
            for _ in 0..2 {
                activity.started -= ms(10_000);
                activity.moved(1);
            }
            activity.our_part(ms(25_000))
        };
        assert!((ms(10_000)..ms(20_000)).contains(&transfer(Operation::Get(Default::default()))));
        assert!(transfer(Operation::Put(Default::default())) <= ms(5000));
    }

    #[test]
    fn an_upload_blames_its_client_only_if_that_could_send() {
        let put = activity(&Operation::Put(Default::default()));
        assert_eq!(wait(&put, |_| {}), Wait::Client);
        assert_eq!(wait(&put, |stream| stream.peer_lacks_credit = true), Wait::Credit);
        assert_eq!(wait(&put, |stream| stream.peer_has_ended = true), Wait::Catalog);
    }

    #[test]
    fn a_download_blames_its_client_only_if_that_gives_no_credit() {
        let get = activity(&Operation::Get(Default::default()));
        assert_eq!(wait(&get, |_| {}), Wait::Catalog);
        get.located(&Budget::new(1 << 20).account("farm"));
        assert_eq!(wait(&get, |_| {}), Wait::Client);
        assert_eq!(wait(&get, |stream| stream.credit = 4), Wait::Credit);
        assert_eq!(wait(&get, |stream| (stream.credit, stream.queued) = (4, 2)), Wait::Network);
    }
}
