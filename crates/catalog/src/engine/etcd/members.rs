//! Chooses which member of a shard to talk to, and notices when to choose again.
//!
//! Any member gives right answers, so this is only about speed. The leader is best: it saves a
//! hop, and then a sick follower costs nothing. Members are asked who leads only when a request
//! fails, is slow, or reveals a new term, so a healthy shard sees no extra traffic.
//!
//! A request is given up when the leader changes, and not merely because it is slow: sending it
//! again would only add to the load of a shard that is struggling.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsConnector;

use super::member::Member;
use super::wire::{Body, Kind, Role, Standing};
use super::witness::Witnesses;
use crate::engine::Fault;

/// How long a request may go unanswered before we ask who leads, and how often we ask again.
const SUSPECT_AFTER: Duration = Duration::from_millis(100);
/// How long a leader has to speak up before a follower will do.
const LEADER_WAIT: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two surveys.
const SURVEY_GAP: Duration = Duration::from_millis(25);
/// How often to look for the leader while making do with a follower.
const FOLLOWER_GAP: Duration = Duration::from_secs(1);
/// Raft may drop a proposal without a word, and then only this ends the wait.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(2500);

pub(super) struct Members {
    pub(super) all: Vec<Arc<Member>>,
    witnesses: Witnesses,
    choice: watch::Receiver<Result<Choice, Fault>>,
    doubts: mpsc::Sender<()>,
}

#[derive(Clone)]
struct Choice {
    member: Arc<Member>,
    term: u64,
    leads: bool,
    made: Instant,
}

impl Members {
    pub(super) fn start(endpoints: &[String], tls: &TlsConnector) -> Self {
        let member = |address: &String| Member::new(address.clone(), tls.clone());
        let (chosen, choice) = watch::channel(Err(Fault::Unavailable("no member answers".into())));
        let (doubts, doubted) = mpsc::channel(1);
        let members: Vec<_> = endpoints.iter().map(member).collect();
        tokio::spawn(keep_choosing(members.clone(), chosen, doubted));
        Self { all: members, witnesses: Witnesses::default(), choice, doubts }
    }

    /// One attempt, on one member. A read is linearizable whichever kind it is.
    pub(super) async fn request(&self, kind: Kind, body: &Body) -> Result<Bytes, Fault> {
        let mut choices = self.choice.clone();
        let choice = self.choose(&mut choices).await?;
        let sent = AtomicBool::new(false);
        let mut call = std::pin::pin!(async {
            match kind {
                Kind::Read if choice.leads => {
                    self.witnesses.read(&self.all, &choice.member, body).await
                }
                Kind::Read => choice.member.call(Kind::ConfirmedRead, body).await,
                _ => {
                    let call = choice.member.prepare().await?;
                    sent.store(true, Relaxed);
                    call.exchange(kind, body).await
                }
            }
        });
        let give_up = |why| {
            let fault = if sent.load(Relaxed) { Fault::Unknown } else { Fault::Unavailable };
            Err(fault(choice.member.describe(why)))
        };
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let result = loop {
            tokio::select! {
                biased;
                result = &mut call => break result,
                _ = choices.wait_for(|now| now.as_ref().is_ok_and(|now| now.term > choice.term)) => {
                    break give_up("the leader changed");
                }
                () = sleep(SUSPECT_AFTER) => {}
            }
            self.doubt();
            let replaced = |now: &Choice| !Arc::ptr_eq(&now.member, &choice.member);
            // In the same term, a leader that is slow to answer surveys may just be busy.
            let cut_off = Instant::now() + REQUEST_TIMEOUT / 2 >= deadline || !choice.leads;
            if Instant::now() >= deadline
                || cut_off && choices.borrow().as_ref().is_ok_and(replaced)
            {
                break give_up("no answer in time");
            }
        };
        let settled = choice.leads || choice.made.elapsed() < FOLLOWER_GAP;
        if !result.as_ref().is_ok_and(|response| settled && response.standing.term <= choice.term) {
            self.doubt();
        }
        result.map(|response| response.body)
    }

    async fn choose(
        &self,
        choices: &mut watch::Receiver<Result<Choice, Fault>>,
    ) -> Result<Choice, Fault> {
        if choices.borrow_and_update().is_err() {
            self.doubt();
            let _ = choices.changed().await;
        }
        choices.borrow().clone()
    }

    fn doubt(&self) {
        // If it is full, a survey is due anyway.
        let _ = self.doubts.try_send(());
    }
}

/// One linearizable read, on a member of the caller's choosing.
pub(super) async fn read_from(member: &Arc<Member>, body: &Body) -> Result<Bytes, Fault> {
    let Ok(response) = timeout(PROBE_TIMEOUT, member.call(Kind::ConfirmedRead, body)).await else {
        member.disconnect();
        return Err(Fault::Unknown("no answer in time".into()));
    };
    Ok(response?.body)
}

async fn keep_choosing(
    members: Vec<Arc<Member>>,
    chosen: watch::Sender<Result<Choice, Fault>>,
    mut doubted: mpsc::Receiver<()>,
) {
    // A question to a silent member outlives its survey, so that it can time out and drop the
    // connection, or a slow dial can finish. The lock keeps that to one for each member.
    let asking: Vec<_> = members.iter().map(|_| Arc::new(tokio::sync::Mutex::new(()))).collect();
    while doubted.recv().await.is_some() {
        let questions = members.iter().zip(&asking).filter_map(|(member, asking)| {
            let (member, turn) = (member.clone(), asking.clone().try_lock_owned().ok()?);
            Some(tokio::spawn(async move {
                let _turn = turn;
                ask(member).await
            }))
        });
        let choice = survey(questions.collect()).await;
        if let Err(fault) = &choice {
            tracing::debug!(%fault, "no catalog member can serve");
        }
        chosen.send_modify(|chosen| *chosen = choice);
        sleep(SURVEY_GAP).await;
    }
}

/// The member that leads the latest term heard of, or failing that, one that follows it.
async fn survey(
    mut answers: FuturesUnordered<tokio::task::JoinHandle<Result<Choice, Fault>>>,
) -> Result<Choice, Fault> {
    let mut best = Err(Fault::Unavailable("no member answers".into()));
    let deadline = Instant::now() + LEADER_WAIT;
    let mut heard = 0;
    loop {
        let answer = tokio::select! {
            answer = answers.next() => answer,
            () = sleep_until(deadline), if best.is_ok() || heard > 1 => None,
        };
        let Some(Ok(answer)) = answer else { return best };
        heard += 1;
        let rank = |it: &Result<Choice, Fault>| it.as_ref().ok().map(|it| (it.term, it.leads));
        if rank(&answer) >= rank(&best) {
            best = answer;
        }
        // A deposed leader may not know yet, so one answer alone is not enough.
        if heard > 1 && best.as_ref().is_ok_and(|best| best.leads) {
            return best;
        }
    }
}

async fn ask(member: Arc<Member>) -> Result<Choice, Fault> {
    let unavailable = |why| Fault::Unavailable(member.describe(why));
    let (call, nothing) = (member.prepare().await?, Body::default());
    let Ok(response) = timeout(STATUS_TIMEOUT, call.exchange(Kind::Standing, &nothing)).await
    else {
        member.disconnect();
        return Err(unavailable("no answer in time"));
    };
    let Standing { role, term, .. } =
        response.map_err(|fault| Fault::Unavailable(fault.to_string()))?.standing;
    if role == Role::Leaderless {
        return Err(unavailable("its shard has no leader"));
    }
    Ok(Choice { member, term, leads: role == Role::Leader, made: Instant::now() })
}
