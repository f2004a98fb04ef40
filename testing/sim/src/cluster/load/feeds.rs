//! A writer that changes a few names of its own, a reader of their feed, and gets that wait for them.
//!
//! Each write is sent until it is answered, so the feed must have exactly those changes. Nothing here
//! waits for less than an hour, so a waiter that is never woken shows as a call that does not end.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::{
    ChangeKind, Client, DeleteOptions, ErrorKind, GetOptions, Key, PutOptions, Result, WatchFrom,
};
use tokio::time::{Instant, sleep};

use super::history::{Call, next_number};
use super::{Phase, is_in};
use crate::cluster::verdict::{Check, count, end, require};
use crate::kernel;

/// It has a feed, which all clients share.
pub(super) const BUCKET: &str = "followed";
const WAIT: Duration = Duration::from_secs(3600);
/// A write follows its waiters within this time, so it often meets them as they subscribe.
const RACE: Duration = Duration::from_millis(10);

/// Runs until the load ends. `retention` is the keeper's `feed_retention`.
pub(super) async fn run(client: Client, rest: Duration, retention: Duration) {
    let prefix = format!("{}/", next_number());
    let mut reader = Reader::start(&client, prefix.clone(), retention).await;
    let mut exists = [false; 3];
    while !is_in(Phase::Ending) {
        let number = kernel::pick(&[0, 1, 2]);
        let name = &format!("{prefix}{number}");
        let step =
            Call::unrecorded(format!("a write of {BUCKET}/{name}, and those who wait for it"));
        let is_delete = exists[number] && kernel::chance(0.6);
        // A reader that lags has its cursor outlive moves, splits and trims.
        let (is_awaited, is_read) = (!exists[number], kernel::chance(0.5));
        let delay = kernel::pick(&[RACE, rest]).mul_f64(kernel::fraction());
        let ((kind, version), found, _) = tokio::join!(
            write(&client, name, is_delete, delay),
            async { if is_awaited { Some(wait_for(&client, name).await) } else { None } },
            async { is_read && reader.read(WAIT).await },
        );
        require!(
            found.is_none_or(|it| it == version),
            Check::Feed,
            "{name}: v{version}, {found:?}"
        );
        exists[number] = !is_delete;
        reader.owed.entry(name.clone()).or_default().push_back((kind, version));
        if is_read {
            reader.catch_up().await;
        }
        drop(step);
        sleep(2 * rest.mul_f64(kernel::fraction())).await;
    }
}

async fn write(client: &Client, name: &str, is_delete: bool, delay: Duration) -> (ChangeKind, u64) {
    sleep(delay).await;
    let key = Some(Key::new(next_number().to_string()));
    if is_delete {
        let options = DeleteOptions { key, ..Default::default() };
        let removed = answer(|| client.delete(BUCKET, name, options.clone())).await;
        return (ChangeKind::Delete, expect(removed).unwrap_or_default());
    }
    let options = PutOptions { key, ..PutOptions::default() };
    let written = answer(|| client.put(BUCKET, name, Bytes::new(), options.clone())).await;
    (ChangeKind::Put, expect(written).version)
}

async fn wait_for(client: &Client, name: &str) -> u64 {
    let get = || client.get(BUCKET, name, GetOptions { wait: WAIT, ..GetOptions::default() });
    let version = expect(answer(get).await).info().version;
    count("feed: a get has waited");
    version
}

/// Each name's changes, in order.
type Changes = BTreeMap<String, VecDeque<(ChangeKind, u64)>>;

struct Reader<'a> {
    client: &'a Client,
    prefix: String,
    retention: Duration,
    from: WatchFrom,
    /// Every change after the cursor was committed after this.
    caught_up_at: Instant,
    /// What has been written, and what has been read, since the two were last compared.
    owed: Changes,
    given: Changes,
    has_expired: bool,
}

impl<'a> Reader<'a> {
    async fn start(client: &'a Client, prefix: String, retention: Duration) -> Self {
        let caught_up_at = Instant::now();
        let now = || client.changes(BUCKET, &prefix, &WatchFrom::Now, Duration::ZERO);
        let from = WatchFrom::Cursor(expect(answer(now).await).cursor);
        let (owed, given, has_expired) = Default::default();
        Self { client, prefix, retention, from, caught_up_at, owed, given, has_expired }
    }

    /// Reads a page, and says whether there may be more.
    async fn read(&mut self, wait: Duration) -> bool {
        let began = Instant::now();
        let page = answer(|| self.client.changes(BUCKET, &self.prefix, &self.from, wait)).await;
        if page.as_ref().is_err_and(|error| error.kind() == ErrorKind::CursorExpired) {
            let age = self.caught_up_at.elapsed();
            require!(age >= self.retention, Check::Feed, "a cursor has expired in {age:?}");
            self.has_expired = true;
            return false;
        }
        let page = expect(page);
        for change in page.changes {
            let given = (change.kind(), change.version);
            self.given.entry(change.name).or_default().push_back(given);
        }
        self.from = WatchFrom::Cursor(page.cursor);
        if !page.more {
            self.caught_up_at = began;
        }
        page.more
    }

    /// No write may be under way.
    async fn catch_up(&mut self) {
        while self.read(Duration::ZERO).await {}
        if self.has_expired {
            count("feed: a cursor has expired");
            *self = Self::start(self.client, self.prefix.clone(), self.retention).await;
            return;
        }
        let (owed, given) = (std::mem::take(&mut self.owed), std::mem::take(&mut self.given));
        require!(given == owed, Check::Feed, "{owed:?} was written, and the feed has {given:?}");
        count("feed: a reader has caught up");
    }
}

/// Makes a call again until another would end the same way.
async fn answer<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    loop {
        match call().await {
            Err(error) if !error.is_lasting() || error.cause_kind() == ErrorKind::StorageFull => {
                sleep(RACE).await;
            }
            result => return result,
        }
    }
}

fn expect<T>(result: Result<T>) -> T {
    result.unwrap_or_else(|error| end(Some((Check::Feed, format!("a call has failed: {error}")))))
}
