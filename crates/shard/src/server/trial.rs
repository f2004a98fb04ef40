//! A member's trial: whether it could serve the shard just now, if it led.
//!
//! It passes once it has had a round trip with a majority of the members, and with enough witnesses. A trial
//! waits in no queue of requests and for no sync, so load hardly slows it. Callers hold one when their
//! requests are late, and compare the leader's with the others'.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt, Shared};
use futures::stream::{FuturesUnordered, StreamExt};
use keelhaul_catalog::transport::Fault;
use keelhaul_catalog::transport::remote::protocol::Trial;
use keelhaul_model::note::{HISTORY_KEY, History, Witness, WitnessList};
use keelhaul_mux::Line;
use prost::Message as _;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::docket::Outcome;
use super::{Event, Run};
use crate::engine::{Database, Engine, Tier};
use crate::member::{Heard, Step};

/// However many callers ask, trials begin no more often than this.
const SPACING: Duration = Duration::from_millis(5);
/// A witness is dialled no more often than this. Longer could fail a leader after the witness has returned.
const REDIAL: Duration = Duration::from_millis(30);
/// A trial that takes longer has failed.
const LONGEST: Duration = Duration::from_secs(1);
/// Connections to the witnesses are kept for this long after a trial, for the next.
const LINGER: Duration = Duration::from_secs(10);
/// An open shard needs only a few of its witnesses. So a trial first asks those that passed the last one, and one more.
/// It asks the rest after this long. Longer would make a dead witness look like a slow leader, for one trial.
const ASK_ALL_AFTER: Duration = Duration::from_millis(40);

/// The dial of each witness, by its address, and when that began.
type Dials = HashMap<String, (Instant, Shared<BoxFuture<'static, Option<Line>>>)>;

impl<E: Engine> Run<E> {
    /// Says for how long the trial has waited for a thread.
    pub(super) async fn stand_trial(&self, trial: Trial) -> Result<Duration, Fault> {
        let (asked, mut last) = (Instant::now(), self.docket.last.subscribe());
        if let Some(complaint) = trial.complaint {
            self.tell(Event::Complaint(complaint)).await;
        }
        if trial.intended.is_some() {
            *self.docket.intended.lock() = trial.intended;
        }
        self.docket.wanted.notify_one();
        let next = last.wait_for(|it| it.is_some_and(|it| it.began >= asked));
        match timeout(2 * LONGEST, next).await.ok().and_then(|it| *it.ok()?) {
            Some(Outcome { due, began, ended, passed: Some(waited) }) => {
                Ok(began.saturating_duration_since(due.max(asked)) + waited + ended.elapsed())
            }
            _ => Err(Fault::Unavailable("this member could not serve the shard".into())),
        }
    }

    /// The member's [strain](super::docket::Strain), now that a trial has waited for a thread for `lag`.
    pub(super) fn strain_after(&self, lag: Duration) -> Duration {
        let served = self.server.metrics.commands.get() + self.server.metrics.queries.get();
        self.docket.strain.lock().after(lag, served, Instant::now())
    }

    pub(super) async fn hold_trials(self: Arc<Self>) {
        let (mut dials, mut reached, mut due) = (Dials::new(), Vec::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                () = self.docket.wanted.notified() => {}
                () = sleep(LINGER), if !dials.is_empty() => {
                    dials.clear();
                    continue;
                }
            }
            let began = Instant::now();
            let trial = async {
                let witnesses = self.reaches_witnesses(&mut dials, &mut reached);
                let (waited, has_witnesses) = tokio::join!(self.reaches_majority(), witnesses);
                waited.filter(|_| has_witnesses)
            };
            let is_fit = self.status.read().is_fit;
            let passed = if is_fit { timeout(LONGEST, trial).await.ok().flatten() } else { None };
            let ended = Instant::now();
            self.docket.last.send_replace(Some(Outcome { due, began, ended, passed }));
            due = ended.max(began + SPACING);
            sleep_until(due).await;
        }
    }

    /// If it does: for how long that has waited for Raft's thread.
    async fn reaches_majority(&self) -> Option<Duration> {
        let (asked, (caller, answered)) = (Instant::now(), oneshot::channel());
        self.tell(Event::RollCall(caller)).await;
        Some(answered.await.ok()?.saturating_duration_since(asked.into_std()))
    }

    /// A shard that is open needs enough of them to confirm a write. One that is not must hear nearly all.
    /// `reached` has the addresses of those that answered the last trial in time, and then of those that answer this one.
    async fn reaches_witnesses(
        self: &Arc<Self>,
        dials: &mut Dials,
        reached: &mut Vec<String>,
    ) -> bool {
        let (lists, is_open) = (self.witness_lists().await, self.status.read().is_opened);
        let nodes = HashMap::<_, _>::from_iter(
            lists.iter().flat_map(|list| &list.nodes).map(|node| (&node.address, node)),
        );
        dials.retain(|address, (began, dial)| {
            let is_broken = dial.peek().is_some_and(|it| !it.as_ref().is_some_and(Line::is_usable));
            nodes.contains_key(address) && !(is_broken && began.elapsed() >= REDIAL)
        });
        let (mut echoes, mut first) = (FuturesUnordered::new(), std::mem::take(reached));
        let has_few = is_open && !first.is_empty();
        let mut all = lists.iter().flat_map(|list| &list.nodes);
        first.extend(all.find(|it| !first.contains(&it.address)).map(|it| it.address.clone()));
        for node in lists.iter().flat_map(|list| &list.nodes) {
            let dial = || (Instant::now(), self.dial_for_trials(node.clone()));
            let connection = dials.entry(node.address.clone()).or_insert_with(dial).1.clone();
            let is_held_back = has_few && !first.contains(&node.address);
            echoes.push(async move {
                if is_held_back {
                    sleep(ASK_ALL_AFTER).await;
                }
                let echo = self.take_step(&connection.await?, Step::Echo(0)).await;
                matches!(echo, Ok(Heard::Echoed(_))).then_some(&node.address)
            });
        }
        loop {
            let is_reached = |node: &Witness| reached.contains(&node.address);
            if lists
                .iter()
                .all(|it| it.confirms(is_reached) && (is_open || it.is_enough(is_reached)))
            {
                return true;
            }
            let Some(echo) = echoes.next().await else { return false };
            reached.extend(echo.cloned());
        }
    }

    /// The dial goes on when the trial has ended.
    fn dial_for_trials(&self, node: Witness) -> Shared<BoxFuture<'static, Option<Line>>> {
        let server = self.server.clone();
        let dial = tokio::spawn(async move { server.dial_witness(&node).await.ok() });
        dial.map(|it| it.ok().flatten()).boxed().shared()
    }

    async fn witness_lists(&self) -> Vec<WitnessList> {
        let read = |store: &E::Database, tier| store.get_from(tier, HISTORY_KEY);
        let stored = self.look_up(Tier::Memory, (Instant::now() + LONGEST).into_std(), read).await;
        let history =
            History::decode(stored.ok().flatten().unwrap_or_default()).unwrap_or_default();
        let present = history.witnesses.or_else(|| self.docket.intended.lock().clone());
        let lists = history.former_witnesses.into_iter().chain(present);
        lists.filter(|_| history.stop.is_none()).collect()
    }
}
