//! The one task that owns the member. It never waits for a sync or a socket.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use keelhaul_catalog::transport::Fault;
use keelhaul_model::{Term, now_ms};
use keelhaul_mux::task;
use keelhaul_node::Shutdown;
use tokio::sync::{mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;

use super::witnesses::Witnesses;
use super::{Event, INBOX_EVENTS, Member, Run};
use crate::engine::{Database, Engine, Log};
use crate::member::{Action, CallError, DiskError, Heard, LogWrite, Store};

/// Far more than Raft has in flight, unless the disk has hung through many elections.
const QUEUED_WRITES: usize = 4096;
/// An idle driver writes up to this many replies itself. More are worth waking another thread for.
const OWN_REPLIES: usize = 2;

pub(super) struct Driver<E: Engine> {
    run: Arc<Run<E>>,
    member: Member<E>,
    writer: std::sync::mpsc::SyncSender<LogWrite>,
    /// The task that is copying another member's store.
    copying: Option<AbortOnDropHandle<()>>,
    /// How many copies have failed. Each next one is asked of another member.
    failed_copies: u64,
    witnesses: Witnesses,
    /// When the last one began, and who waits for it.
    roll_call: Option<(Instant, oneshot::Sender<Instant>)>,
}

impl<E: Engine> Driver<E> {
    pub(super) fn new(run: Arc<Run<E>>, member: Member<E>) -> Result<Self, DiskError> {
        let (writer, writes) = std::sync::mpsc::sync_channel(QUEUED_WRITES);
        let (log, inbox) = (run.log.clone(), run.inbox.clone());
        let syncs = run.server.metrics.sync_duration.clone();
        let thread = std::thread::Builder::new().name("catalog-log".into());
        thread.spawn(move || write_log(&log, &writes, &inbox, |took| syncs.observe(took)))?;
        Ok(Self {
            run,
            member,
            writer,
            copying: None,
            failed_copies: 0,
            witnesses: Witnesses::default(),
            roll_call: None,
        })
    }

    /// Runs until `shutdown`, or until the disk fails.
    pub(super) async fn drive(
        mut self,
        mut inbox: mpsc::Receiver<Event<E>>,
        shutdown: Shutdown,
    ) -> Result<(), DiskError> {
        let (mut events, mut stop_by, mut due) = (Vec::new(), None, None);
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut stopping = std::pin::pin!(shutdown.cancelled());
        loop {
            let now = Instant::now();
            if let Some(late) = due.take().and_then(|due| now.checked_duration_since(due)) {
                self.member.woke(late, now);
            }
            for event in events.drain(..) {
                self.handle(event, now)?;
            }
            self.member.reading_for(self.run.reads.oldest_age(now));
            self.member.advance(now, now_ms())?;
            self.publish();
            let answered = self.roll_call.take_if(|(at, _)| self.member.has_majority_since(*at));
            answered.into_iter().for_each(|(at, caller)| _ = caller.send(at));
            self.run.subscribers.report(self.member.written_keys());
            self.act(inbox.is_empty())?;

            if stop_by.is_some_and(|at| now >= at || !self.member.status().is_serving) {
                // The vote that elects the successor may still be waiting for this member's disk,
                // but the other members are a majority.
                return Ok(());
            }
            let wake = self.member.next_wake(now);
            if wake <= now {
                // The links share this thread, and must get to send what has just been queued.
                tokio::task::yield_now().await;
                events.extend(std::iter::from_fn(|| inbox.try_recv().ok()).take(INBOX_EVENTS));
                continue;
            }
            if timer.deadline() != wake.into() {
                timer.as_mut().reset(wake.into());
            }
            // Its own work is no fault of the machine's.
            due = Some(wake.max(Instant::now()));
            tokio::select! {
                biased;
                _ = inbox.recv_many(&mut events, INBOX_EVENTS) => {}
                () = &mut timer => {}
                () = &mut stopping, if stop_by.is_none() => {}
            }
            if stop_by.is_none() && shutdown.is_cancelled() {
                // After this long the others would have elected a successor anyway.
                let limit = 2 * self.member.election_timeout();
                let is_growing = self.run.server.is_growing.load(Ordering::SeqCst);
                let wait =
                    if !is_growing && self.member.hand_over() { limit } else { Duration::ZERO };
                stop_by = Some(now + wait);
            }
        }
    }

    fn id(&self) -> crate::member::MemberId {
        self.run.server.settings.id
    }

    fn handle(&mut self, event: Event<E>, now: Instant) -> Result<(), DiskError> {
        match event {
            Event::Message(from, message) => self.member.receive(from, message, now),
            Event::Linked(from) => self.member.linked(from, now),
            Event::Refused(by) => self.member.refused_by(by, now),
            Event::Call(call) => self.member.submit(call),
            Event::Written(number) => self.member.written(number, now),
            Event::Measured(usage) => self.member.measured(usage),
            Event::Copied(copy) => {
                self.copying = None;
                self.failed_copies += u64::from(copy.is_none());
                copy.map_or(Ok(()), |copy| self.install(copy, now))?;
            }
            Event::Witnessed(link, heard) => {
                if matches!(heard, Heard::Lost) {
                    self.witnesses.forget(link);
                }
                self.member.witnessed(link, heard, now);
            }
            Event::Order(order, caller) => {
                self.member.order(order, now);
                let _ = caller.send(self.member.standing());
            }
            Event::RollCall(caller) => {
                self.member.ping_all(now);
                self.roll_call = Some((now, caller));
            }
            Event::Complaint(complaint) => self.member.hear_complaint(complaint, now),
            Event::ProceedWithoutProof => self.member.proceed_without_proof(),
            Event::Failed(error) => return Err(error),
        }
        Ok(())
    }

    fn install(&mut self, copy: E::Database, now: Instant) -> Result<(), DiskError> {
        let unwanted = if self.member.wants(copy.applied()) {
            // This waits for the disk, but a member that needs a copy has nothing else to do.
            self.run.folder.adopt(&copy)?;
            self.run.unconfirmed.start_at(copy.applied());
            self.run.unsecured.start_unsecured_at(copy.applied());
            *self.run.store.write() = copy.clone();
            self.run.subscribers.dismiss_all();
            self.run.server.metrics.refills.inc();
            self.member.install(copy, now)
        } else {
            copy
        };
        tokio::task::spawn_blocking(|| unwanted.delete());
        Ok(())
    }

    fn publish(&self) {
        let (status, server) = (self.member.status(), &self.run.server);
        let old = std::mem::replace(&mut *self.run.status.write(), status);
        server.metrics.applied_entries.set(status.applied.position.index as i64);
        server.metrics.applied_checksum.set(status.applied.checksum.into());
        if old.last_unawaited > old.secured && old != status {
            self.run.status_changed.notify_waiters();
        }
        // The shard could not count on it if another member stopped.
        server.node.set_catching_up(status.is_slow);
        if (old.term, old.leader, old.waiting) == (status.term, status.leader, status.waiting) {
            return;
        }
        self.run.subscribers.dismiss_all();
        self.run.status_changed.notify_waiters();
        if status.waiting.is_none() {
            self.run.creation.has_caught_up();
        }
        let name = |id: crate::member::MemberId| self.run.member(id).name;
        let (term, leader) = (status.term, status.leader.map(name));
        match status.waiting {
            Some(reason) if old.waiting != status.waiting => tracing::info!(%reason, "not ready"),
            Some(_) => {}
            None => tracing::info!(%term, leader, "the shard's leader"),
        }
        server.metrics.term.set(term.0 as i64);
        server.metrics.has_leader.set(status.leader.is_some().into());
        server.metrics.is_leader.set((status.leader == Some(self.id())).into());
        server.node.set_ready(status.waiting.is_none() && status.leader.is_some());
    }

    fn act(&mut self, mut is_idle: bool) -> Result<(), DiskError> {
        let mut answers = Vec::new();
        for action in self.member.take_actions() {
            is_idle &= matches!(action, Action::Answer(..));
            match action {
                Action::Send(to, message) => self.run.peers.send(to, message),
                // If the thread has ended, its error is in the inbox.
                Action::Write(write) => {
                    if let Err(std::sync::mpsc::TrySendError::Full(_)) = self.writer.try_send(write)
                    {
                        return Err(DiskError::Failed("writes to the log do not end".into()));
                    }
                }
                Action::Witness(link, step) => self.witnesses.take(&self.run, link, step),
                Action::Answer(caller, answer) => answers.push((caller, answer)),
                Action::FetchStore { .. } if self.copying.is_some() => {}
                Action::FetchStore { leader, at_least } => {
                    let sources: Vec<_> = self.run.server.settings.peers().collect();
                    let first = sources.iter().position(|id| *id == leader).unwrap_or(0);
                    let source = sources[(first + self.failed_copies as usize) % sources.len()];
                    let copy = self.run.clone().copy_store(source, at_least);
                    self.copying =
                        Some(AbortOnDropHandle::new(self.run.server.workers.spawn(copy)));
                }
            }
        }
        let writes_replies = is_idle && (1..=OWN_REPLIES).contains(&answers.len());
        let problem =
            std::cell::LazyCell::new(|| self.member.standing().unwrap_or_default().problem);
        let explain = |error| match error {
            CallError::Unproven if !problem.is_empty() => {
                Fault::Unavailable(format!("{}; see `keelhaul admin status`", *problem))
            }
            CallError::Overloaded => {
                self.run.server.metrics.dropped_requests.inc();
                error.into()
            }
            error => error.into(),
        };
        let answer = || {
            answers.into_iter().for_each(|(caller, it)| drop(caller.send(it.map_err(explain))));
        };
        if writes_replies {
            task::run_woken(answer)
        } else {
            task::wake_together(answer)
        }
        Ok(())
    }
}

impl<E: Engine> Drop for Driver<E> {
    /// A request that is still being served must not report the term of a member that is gone.
    fn drop(&mut self) {
        let mut status = self.run.status.write();
        (status.term, status.leader, status.is_serving) = (Term::NONE, None, false);
        (status.mark, status.secured_mark) = (None, None);
        self.run.subscribers.dismiss_all();
        self.run.server.metrics.has_leader.set(0);
        self.run.server.metrics.is_leader.set(0);
    }
}

/// Writes what has queued while the last sync was under way, until the driver ends.
fn write_log<E: Engine>(
    log: &E::Log,
    writes: &std::sync::mpsc::Receiver<LogWrite>,
    inbox: &mpsc::Sender<Event<E>>,
    observe: impl Fn(f64),
) {
    let mut next = None;
    while let Some(first) = next.take().or_else(|| writes.recv().ok()) {
        let batch = Vec::from_iter(std::iter::once(first).chain(writes.try_iter()));
        let (began, last) = (Instant::now(), batch.last().map_or(0, |write| write.number));
        if let Err(error) = log.write(&batch) {
            let _ = inbox.blocking_send(Event::Failed(error));
            return;
        }
        observe(began.elapsed().as_secs_f64());
        next = writes.try_recv().ok();
        let tell = || drop(inbox.blocking_send(Event::Written(last)));
        // With nothing more to sync, this thread runs the driver, and so sends Raft's reply itself.
        if next.is_none() { task::run_woken(tell) } else { tell() }
    }
}
