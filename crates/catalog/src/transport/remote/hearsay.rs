//! Shows a shard the [marks](super::lineage) that storage nodes have, before it is asked for any key.
//!
//! A gateway's own mark covers only what it has confirmed itself since it started. Members get onto old
//! folders only by restarting, so the gateway has its *doubts* whenever it connects to one, or finds
//! a new term. It then holds its requests back while it asks the storage nodes, and sends their marks along.

use futures::future::BoxFuture;
use keelhaul_model::chunk::ShardMark;
use keelhaul_model::{ShardId, Term};
use tokio::sync::watch;
use tokio::task::AbortHandle;

use super::lineage::Mark;
use super::protocol::Request;

/// A shard remembers no more reigns than this.
const MAX_MARKS: usize = 64;

/// Carries out an inquiry. It is dropped when a later one begins.
pub(super) type Inquire = Box<dyn Fn(Inquiry) -> BoxFuture<'static, ()> + Send + Sync>;

/// What storage nodes have told this process of one shard.
pub(super) struct Hearsay {
    shard: ShardId,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    /// Of the latest route.
    term: Term,
    /// How many there have been.
    doubts: u64,
    /// How many there had been when the latest inquiry began, and its task.
    asking: Option<(u64, AbortHandle)>,
    /// The same for the latest that has been concluded.
    settled: u64,
    /// The last of each reign.
    marks: Vec<Mark>,
    /// Rises whenever the shard must be shown them again.
    edition: u64,
    /// The latest edition that was in a request which succeeded.
    shown: u64,
}

/// One round of asking the storage nodes for a shard's marks.
pub struct Inquiry {
    /// Whose marks are wanted.
    pub shard: ShardId,
    doubts: u64,
    state: watch::Sender<State>,
}

impl Inquiry {
    /// Takes in a node's answer, which may come after [`Self::conclude`].
    pub fn hear(&self, marks: &[ShardMark]) {
        let own = marks.iter().filter(|mark| mark.shard == self.shard.0).map(Mark::from);
        self.state.send_modify(|state| {
            state.marks.extend(own);
            Mark::keep_latest(&mut state.marks, MAX_MARKS);
            state.edition += 1;
        });
    }

    /// Lets the requests go on.
    pub fn conclude(&self) {
        self.state.send_modify(|state| {
            (state.settled, state.edition) = (state.settled.max(self.doubts), state.edition + 1);
        });
    }
}

impl Hearsay {
    pub(super) fn new(shard: ShardId) -> Self {
        Self { shard, state: watch::Sender::default() }
    }

    /// Must come before a new connection is used.
    pub(super) fn doubt(&self) {
        self.state.send_modify(|state| state.doubts += 1);
    }

    /// Must come before a new route is used.
    pub(super) fn follow(&self, term: Term) {
        self.state.send_modify(|state| {
            state.doubts += u64::from(std::mem::replace(&mut state.term, term) != term);
        });
    }

    /// Whether no doubt is left. If one is, an inquiry into it has now begun.
    pub(super) fn settle(&self, inquire: &Inquire) -> bool {
        if self.state.borrow().is_settled() {
            return true;
        }
        self.state.send_if_modified(|state| {
            let (shard, doubts) = (self.shard, state.doubts);
            if state.asking.as_ref().is_none_or(|(asked, _)| *asked < doubts) {
                let inquiry = Inquiry { shard, doubts, state: self.state.clone() };
                let task = tokio::spawn(inquire(inquiry)).abort_handle();
                state.asking.replace((doubts, task)).inspect(|(_, earlier)| earlier.abort());
            }
            false
        });
        false
    }

    pub(super) fn is_asking(&self) -> bool {
        let state = self.state.borrow();
        state.asking.as_ref().is_some_and(|(asked, _)| *asked > state.settled)
    }

    /// Waits until the latest inquiry has been concluded, or there is a doubt that it does not cover.
    pub(super) async fn until_news(&self) {
        let is_uncovered = |it: &State| it.asking.as_ref().is_none_or(|(at, _)| *at < it.doubts);
        // `self` holds the sender, so the wait cannot fail.
        let _ = self.state.subscribe().wait_for(|it| it.is_settled() || is_uncovered(it)).await;
    }

    /// Adds the marks unless the shard has seen them. Gives what [`Self::was_shown`] takes.
    pub(super) fn show(&self, request: &mut Request) -> Option<u64> {
        let state = self.state.borrow();
        (state.shown < state.edition).then(|| {
            request.recalled.clone_from(&state.marks);
            state.edition
        })
    }

    pub(super) fn was_shown(&self, edition: u64) {
        self.state.send_modify(|state| state.shown = state.shown.max(edition));
    }
}

impl State {
    fn is_settled(&self) -> bool {
        self.settled == self.doubts
    }
}

impl Drop for Hearsay {
    fn drop(&mut self) {
        self.state.borrow().asking.iter().for_each(|(_, task)| task.abort());
    }
}
