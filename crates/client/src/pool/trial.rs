//! The one rule by which a gateway is judged: it has lost a race (O-80).
//!
//! A client that only has transfers has no calls to race, and nor has a connection that calls pass over. So
//! whatever casts doubt on a gateway starts a *trial*: a small call that is hedged like any other (O-81).
//! A late ping, an upload that stands still, a download that is overtaken and the gateway's own word are such
//! causes, and decide nothing.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::maybe_done;
use futures::stream::{FuturesUnordered, StreamExt};
use keelhaul_model::object::{Request, Trial, request};
use keelhaul_model::{ErrorKind, time_left};
use keelhaul_mux::{ClientStream, Credit, Open};
use prost::Message;
use tokio::time::{Instant, timeout_at};

use super::record::{Loss, Verdict};
use super::{Link, Pool};
use crate::error::Fault;
use crate::hedge::{Step, Waiter, has_outrun};
use crate::timing::ANSWER_TIME;

/// A trial is given this long, beyond its link's slack.
const LONGEST: Duration = ANSWER_TIME.saturating_mul(2);

/// One that has been outrun counts as unanswered after this long. Less moves uploads sooner, and also off a
/// gateway that has only waited for its cores.
const UNANSWERED_AFTER: Duration = Duration::from_millis(450);

pub(super) async fn run(pool: Arc<Pool>) {
    let mut trials = FuturesUnordered::new();
    loop {
        tokio::select! {
            () = pool.doubted.notified() => {}
            Some(()) = trials.next() => continue,
        }
        for link in pool.all_links() {
            let subject = link.record.lock().begin_trial();
            trials.extend(subject.map(|it| pool.hold_trial(link, it)));
        }
    }
}

impl Pool {
    /// Has `link`'s gateway tried, unless that has been done lately, or could show nothing.
    pub(crate) fn doubt(&self, link: &Link, subject: impl FnOnce() -> Trial) {
        let has_others = self.directory.gateways.lock().count() > 1;
        // A run of lost trials ends only with another.
        let is_excused =
            || link.is_good() && (self.has_own_queue(link) || self.is_as_busy_as_others(link));
        if has_others && !is_excused() && link.record.lock().doubt(subject, Instant::now()) {
            self.doubted.notify_one();
        }
    }

    async fn hold_trial(&self, link: Arc<Link>, subject: Trial) {
        let (began, verdict) = (Instant::now(), self.race(&link, &subject).await);
        tracing::debug!(gateway = %link.gateway, ?verdict, "a trial ended");
        // A gateway that lacks one name's shard may serve all the others, and so keeps its connections.
        link.record.lock().end_trial(verdict, subject.bucket.is_empty(), began..Instant::now());
        self.judge(&link);
    }

    async fn race(&self, link: &Link, subject: &Trial) -> Verdict {
        let (since, time) = (Instant::now(), LONGEST + link.connection.slack());
        let Some(own) = ask(link, subject, time) else { return Verdict::NotHeld };
        let (place, gateways) = (own.place(), std::slice::from_ref(&link.gateway));
        let mut own = pin!(maybe_done(passes(own)));
        let has_passed = async {
            own.as_mut().await;
            if own.as_mut().output_mut() == Some(&mut Some(false)) {
                std::future::pending::<()>().await;
            }
        };
        let is_outrun = async {
            let waiter = Waiter { pool: self, step: Step::Trial, since, gateways };
            let has_excuse = || self.is_queued(link, &place);
            let rival = waiter.until_late(has_excuse, |it| ask(it, subject, time)).await;
            let sent = Instant::now();
            passes(rival).await == Some(true) && has_outrun(sent.elapsed(), since.elapsed())
        };
        tokio::select! {
            biased;
            () = has_passed => return Verdict::Cleared,
            is_outrun = timeout_at(since + time, is_outrun) => if is_outrun != Ok(true) {
                return Verdict::Cleared;
            },
        }
        self.blame(&link.gateway, Loss::Late);
        self.hedges.refund();
        _ = timeout_at(since + UNANSWERED_AFTER, own.as_mut()).await;
        match own.as_mut().output_mut() {
            None if link.lags() => self.blame(&link.gateway, Loss::Unanswered),
            None | Some(Some(false)) => self.blame(&link.gateway, Loss::Failed),
            Some(_) => {}
        }
        _ = timeout_at(since + time, own.as_mut()).await;
        match own.take_output() {
            Some(Some(false)) => Verdict::Failed,
            None if !link.lags() => Verdict::Failed,
            _ => Verdict::Outrun,
        }
    }
}

/// Sends a trial, if there is a slot for it at once.
fn ask(link: &Link, subject: &Trial, time: Duration) -> Option<ClientStream> {
    let request = Request {
        id: rand::random(),
        time_left_ms: time_left::encode(time),
        via: None,
        operation: Some(request::Operation::Trial(subject.clone())),
    };
    let request = request.encode_to_vec().into();
    let open = || Open { request, body: Vec::new(), end: Some(Bytes::new()), credit: Credit::None };
    link.open(open, true).now_or_never()?.ok()
}

/// Any answer shows that the gateway can serve, even an older one's refusal, unless it says that it cannot.
/// `None` if it is busy, or going away.
async fn passes(stream: ClientStream) -> Option<bool> {
    match stream.answer().await.map_err(Fault::from) {
        Err(fault @ Fault::Answered(_)) if fault.kind() == ErrorKind::Unavailable => Some(false),
        Err(fault) => fault.is_final().then_some(true),
        Ok(_) => Some(true),
    }
}
