//! Holds back the answer to a write until its [mark](super::lineage) is on a disk outside the shard.
//!
//! A gateway keeps no state, so a mark that only it had would end with it. This crate knows nothing
//! of storage nodes: the gateway [takes](Deposits::after) the marks there, and reports back.

use std::collections::BTreeMap;

use keelhaul_model::chunk::ShardMark;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::timers::SILENT_AFTER;

/// The marks that one process has been given, numbered from 1, and how many of them are safe.
#[derive(Default)]
pub struct Deposits {
    given: watch::Sender<Given>,
    kept: watch::Sender<Kept>,
}

#[derive(Default)]
struct Given {
    count: u64,
    /// By shard, each with its number.
    latest: BTreeMap<u32, (u64, ShardMark)>,
}

#[derive(Default)]
struct Kept {
    count: u64,
    /// False while nobody takes marks. The catalog must work with every storage node down, or an
    /// operator could not replace them.
    is_awaited: bool,
}

impl Deposits {
    /// From now on, writes wait for [`Self::confirm`].
    pub fn begin(&self) {
        self.confirm(0);
    }

    /// Waits until there is a mark with a number above `number`.
    pub async fn until_after(&self, number: u64) {
        // `self` holds the sender, so the wait cannot fail.
        let _ = self.given.subscribe().wait_for(|given| given.count > number).await;
    }

    /// Marks that cover all those with a number above `number`, and the highest number so far.
    pub fn after(&self, number: u64) -> (Vec<ShardMark>, u64) {
        let given = self.given.borrow();
        let later = given.latest.values().filter(|(it, _)| *it > number);
        (later.map(|(_, mark)| *mark).collect(), given.count)
    }

    /// Says that the marks up to `number` are durable.
    pub fn confirm(&self, number: u64) {
        self.kept.send_if_modified(|kept| {
            let is_news = number > kept.count;
            (kept.count, kept.is_awaited) = (kept.count.max(number), true);
            is_news
        });
    }

    /// The number up to which the marks are durable.
    pub fn confirmed(&self) -> u64 {
        self.kept.borrow().count
    }

    pub(super) fn add(&self, mark: ShardMark) {
        self.given.send_modify(|given| {
            given.count += 1;
            given.latest.insert(mark.shard, (given.count, mark));
        });
    }

    /// Waits until the marks so far are durable, but not for storage nodes that are all silent.
    pub(super) async fn until_kept(&self, deadline: Instant) {
        let (number, mut kept) = (self.given.borrow().count, self.kept.subscribe());
        let patience = Instant::now() + SILENT_AFTER;
        let is_over = kept.wait_for(|kept| kept.count >= number || !kept.is_awaited);
        // The client chose the deadline, and must not be able to end the others' waiting with it.
        if timeout_at(patience.min(deadline), is_over).await.is_err() && patience <= deadline {
            self.kept.send_if_modified(|kept| {
                kept.count < number && std::mem::replace(&mut kept.is_awaited, false)
            });
        }
    }
}
