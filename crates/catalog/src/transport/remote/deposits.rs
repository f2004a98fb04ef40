//! Holds back the answer to a write until its [mark](super::lineage) is on a disk outside the shard.
//!
//! A gateway keeps no state, so a mark that only it had would end with it. This crate knows nothing
//! of storage nodes: the gateway [takes](Deposits::after) the marks there, and reports back.
//!
//! The nodes answer with the root's [era](super::lineage::Lineage::era). That is how a gateway which is
//! cut off from the root learns of a loss there, if it writes to a shard that the root has forgotten.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use futures::future::BoxFuture;
use keelhaul_model::chunk::ShardMark;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::hearsay::{Inquire, Inquiry};
use crate::transport::Fault;

const OUTDATED: &str = "the root shard has lost writes since this gateway last read it";
const UNKEPT: &str =
    "no storage node has taken the mark by which a loss of the write would be noticed";

/// The marks that one process has been given, numbered from 1, and how many of them are safe.
#[derive(Default)]
pub struct Deposits {
    given: watch::Sender<Given>,
    kept: watch::Sender<Kept>,
    rumour: Mutex<Rumour>,
    pub(super) inquire: OnceLock<Inquire>,
}

/// What storage nodes have said of the root's era.
#[derive(Default)]
struct Rumour {
    highest: u64,
    /// The root has since shown an earlier era than this, as it does when it is put on other folders.
    /// A node that cannot read the root goes on naming it, and must not stop every write.
    refuted: u64,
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
    /// False in a process that has nobody to take its marks anywhere.
    is_awaited: bool,
}

impl Deposits {
    /// From now on, writes wait for [`Self::confirm`].
    pub fn begin(&self) {
        self.confirm(0);
    }

    /// From now on, a shard that may have restarted is asked for no key until `inquire` has
    /// [concluded](Inquiry::conclude).
    pub fn inquire_with(
        &self,
        inquire: impl Fn(Inquiry) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        self.inquire.get_or_init(|| Box::new(inquire));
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

    /// Takes in the era with which a storage node has answered. It comes before [`Self::confirm`].
    pub fn hear_of_era(&self, era: u64) {
        let mut rumour = self.rumour.lock();
        if era != rumour.refuted {
            rumour.highest = rumour.highest.max(era);
        }
    }

    pub(crate) fn rumoured_era(&self) -> u64 {
        self.rumour.lock().highest
    }

    /// For a process that has heard of `era`, and has afterwards read an earlier one from the root.
    pub(crate) fn refute_era(&self, era: u64) {
        let mut rumour = self.rumour.lock();
        if rumour.highest == era {
            *rumour = Rumour { highest: 0, refuted: era };
        }
    }

    /// Fails for a write of an `era` that has ended, since nothing may lead to its shard any more.
    pub(super) fn check_era(&self, era: Option<u64>) -> Result<(), Fault> {
        let has_ended = era.is_some_and(|era| era < self.rumoured_era());
        if has_ended { Err(Fault::Unknown(OUTDATED.into())) } else { Ok(()) }
    }

    pub(super) fn add(&self, mark: ShardMark) {
        self.given.send_modify(|given| {
            given.count += 1;
            given.latest.insert(mark.shard, (given.count, mark));
        });
    }

    /// Waits until the marks so far are durable. A write that is answered without that could be lost
    /// unnoticed, so its outcome is unknown until then.
    pub(crate) async fn until_kept(&self, deadline: Instant) -> Result<(), Fault> {
        let (number, mut kept) = (self.given.borrow().count, self.kept.subscribe());
        let is_over = kept.wait_for(|kept| kept.count >= number || !kept.is_awaited);
        timeout_at(deadline, is_over).await.map(drop).map_err(|_| Fault::Unknown(UNKEPT.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_era_stops_writes_until_the_root_has_refuted_it() {
        let deposits = Deposits::default();
        [9, 5].into_iter().for_each(|era| deposits.hear_of_era(era));
        assert!(deposits.check_era(Some(5)).is_err() && deposits.check_era(Some(9)).is_ok());
        deposits.refute_era(9);
        deposits.hear_of_era(9);
        assert!(deposits.check_era(Some(5)).is_ok());
        deposits.hear_of_era(7);
        deposits.refute_era(9);
        assert!(deposits.check_era(Some(5)).is_err());
    }
}
