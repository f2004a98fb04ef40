//! Shares a long pass among all keepers, by key range.
//!
//! The leader keeps the list of what is left. It *leases* a few ranges at a time to each keeper, itself
//! included, for a *stint* of some seconds. That keeper says what it found, and where it stopped. If it says
//! nothing in time, the ranges are leased again from where they were.
//!
//! A lease is only an open request, so nothing is stored. Its holder may go on after it has ended, as a deposed
//! leader may: each step is safe by itself, and a late answer is not read.

mod helper;
mod messages;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_model::{Error, ErrorKind, cluster};
use keelhaul_mux::{Connection, Credit, Open};
use keelhaul_node::Role;
use keelhaul_node::document::{self, stream_error};
use prost::Message;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::helper::Helper;
pub(super) use self::messages::{AuditWork, CollectWork, Found, Outcome, Part, Work};
use self::messages::{Lease, receive};
use crate::Keeper;
use crate::timers::{REQUEST_TIMEOUT, ROUND};

/// How the leader greets a keeper that it has work for.
pub(crate) const HELLO: &[u8] = b"\0crew";

/// The most ranges that one keeper works on at once. Each has one read under way, so clients never wait
/// behind more than that.
pub(super) const PARALLEL_RANGES: usize = 16;

/// A pass that can be shared.
pub(super) trait Shared {
    /// Longer spends less on beginnings and ends, and loses more with a keeper that dies.
    const STINT: Duration;

    /// What another keeper must know to take part.
    fn work(&self) -> Work;

    /// Works on `parts` here, and gives what is left of them. It reads no further page after `until`.
    async fn work_on(&self, parts: Vec<Part>, until: Option<Instant>) -> Vec<Part>;

    /// Takes in what another keeper has made of the parts that were `leased` to it.
    fn take_in(&self, leased: &[Part], outcome: &Outcome);
}

/// Returns once all `parts` are done. A short pass is made here alone.
pub(super) async fn share<S: Shared>(keeper: &Keeper, pass: &S, parts: Vec<Part>) {
    let map = keeper.map();
    let others = Vec::from_iter(map.keepers.iter().filter(|it| it.name != keeper.node.name()));
    let may_share = !others.is_empty() && parts.len() > 1;
    let until = may_share.then(|| Instant::now() + keeper.config.share_after.0);
    let left = pass.work_on(parts, until).await;
    let (unfinished, hands) = (left.len(), others.len() + 1);
    let pool = Pool(watch::Sender::new(Left { free: left.into(), unfinished, hands }));
    let own = async {
        loop {
            let parts = pool.take().await;
            let count = parts.len();
            pool.put_back(count, pass.work_on(parts, Some(Instant::now() + S::STINT)).await);
        }
    };
    let helpers = Vec::from_iter(others.into_iter().map(|it| employ(keeper, it, pass, &pool)));
    tokio::select! {
        biased;
        () = pool.until_done() => {}
        () = own => {}
        _ = join_all(helpers), if may_share => {}
    }
}

struct Pool(watch::Sender<Left>);

struct Left {
    /// Those that no keeper has just now.
    free: VecDeque<Part>,
    unfinished: usize,
    /// How many keepers seem able to work.
    hands: usize,
}

impl Pool {
    /// Waits for a fair share, or as much of it as is free.
    async fn take(&self) -> Vec<Part> {
        let mut parts = Vec::new();
        while parts.is_empty() {
            self.until(|left| !left.free.is_empty()).await;
            self.0.send_modify(|left| {
                let share = left.unfinished.div_ceil(left.hands).min(PARALLEL_RANGES);
                parts.extend(left.free.drain(..share.min(left.free.len())));
            });
        }
        parts
    }

    /// So many were `taken`, and this is the `rest` of them.
    fn put_back(&self, taken: usize, rest: Vec<Part>) {
        self.0.send_modify(|left| {
            left.unfinished = left.unfinished - taken + rest.len();
            left.free.extend(rest);
        });
    }

    async fn until_done(&self) {
        self.until(|left| left.unfinished == 0).await;
    }

    async fn until(&self, holds: impl FnMut(&Left) -> bool) {
        // It has the sender, so the wait cannot fail.
        let _ = self.0.subscribe().wait_for(holds).await;
    }
}

/// Keeps `helper` at work, whenever it can be. Never returns.
async fn employ<S: Shared>(keeper: &Keeper, helper: &cluster::Keeper, pass: &S, pool: &Pool) {
    loop {
        let Err(error) = lease_until_it_fails(keeper, helper, pass, pool).await;
        tracing::info!(keeper = helper.name, %error, "a keeper takes no part for now");
        pool.0.send_modify(|left| left.hands -= 1);
        sleep(REQUEST_TIMEOUT).await;
        pool.0.send_modify(|left| left.hands += 1);
    }
}

async fn lease_until_it_fails<S: Shared>(
    keeper: &Keeper,
    helper: &cluster::Keeper,
    pass: &S,
    pool: &Pool,
) -> Result<Infallible, Error> {
    let (dialer, name) =
        (keeper.node.dialer(Default::default()), Role::Keeper.node_dns_name(&helper.name));
    let dial = timeout(2 * ROUND, dialer.dial(&helper.address, &name, HELLO.into()));
    let (connection, _) = dial.await.map_err(|_| ErrorKind::TimedOut)?.map_err(stream_error)?;
    let mut is_first = true;
    loop {
        let (parts, for_ms) = (pool.take().await, S::STINT.as_millis() as u64);
        let lease = Lease { parts, for_ms, work: Some(pass.work()) };
        let outcome = timeout(2 * S::STINT + REQUEST_TIMEOUT, ask(&connection, &lease)).await;
        match outcome.unwrap_or(Err(ErrorKind::TimedOut.into())) {
            Ok(outcome) => {
                if std::mem::take(&mut is_first) {
                    tracing::info!(keeper = helper.name, "another keeper has taken part");
                }
                pass.take_in(&lease.parts, &outcome);
                pool.put_back(lease.parts.len(), outcome.left);
            }
            Err(error) => {
                pool.put_back(lease.parts.len(), lease.parts);
                return Err(error);
            }
        }
    }
}

async fn ask(connection: &Connection, lease: &Lease) -> Result<Outcome, Error> {
    let open = Open { credit: Credit::Window, ..Open::new(Bytes::new()) };
    let stream = connection.open(open).await.map_err(stream_error)?;
    document::send(&stream, &lease.encode_to_vec()).await.map_err(stream_error)?;
    stream.end(Bytes::new());
    let outcome = receive(&stream).await?;
    // An empty outcome says that all is done, so it counts only if the stream has ended well.
    stream.answer().await.map_err(stream_error)?;
    Ok(outcome)
}
