//! Gathers the operations of one kind that are waiting for a shard, and sends them together.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::batch::Batch;
use super::malformed;
use super::members::Members;
use crate::engine::Fault;

/// How many operations may queue. Beyond that, callers wait to join.
const QUEUE: usize = 1024;
/// Timers are no finer than this, so a shorter wait would overrun.
const SHORTEST_WAIT: Duration = Duration::from_millis(1);

pub(super) fn knob(name: &str, otherwise: usize) -> usize {
    std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(otherwise)
}

type Reply<B> = oneshot::Sender<Result<<B as Batch>::Output, Fault>>;

struct Operation<B: Batch> {
    input: B::Input,
    reply: Reply<B>,
    /// Until when it may wait for others.
    due: Option<Instant>,
}

pub(super) struct Queue<B: Batch>(mpsc::Sender<Operation<B>>);

impl<B: Batch> Queue<B> {
    pub(super) fn start(members: &Arc<Members>, in_flight: usize) -> Self {
        let (sender, queued) = mpsc::channel(QUEUE);
        let pace = if B::KIND == super::wire::Kind::Commit { knob("CP_PACE", 0) } else { 0 };
        let waiting = Waiting {
            queued,
            next: None,
            most: knob("CP_MOST", usize::MAX),
            patient: knob("CP_SLACK", 1) > 0,
            pace: Duration::from_micros(pace as u64),
        };
        tokio::spawn(dispatch::<B>(members.clone(), waiting, in_flight));
        Self(sender)
    }

    pub(super) async fn call(&self, input: B::Input) -> Result<B::Output, Fault> {
        let (reply, answer) = oneshot::channel();
        let slack = B::slack(&input);
        let due = (slack >= SHORTEST_WAIT).then(|| Instant::now() + slack);
        let queued = self.0.send(Operation { input, reply, due }).await;
        queued.map_err(|_| Fault::Unavailable("shutting down".into()))?;
        answer.await.map_err(|_| Fault::Unknown("shutting down".into()))?
    }
}

/// A batch is closed before it is sent, so no read shares a request that left before it began.
async fn dispatch<B: Batch>(members: Arc<Members>, mut waiting: Waiting<B>, in_flight: usize) {
    let room = Arc::new(Semaphore::new(in_flight));
    while let Ok(permit) = room.clone().acquire_owned().await {
        let Some((batch, replies)) = waiting.gather().await else { return };
        let (members, crowded) = (members.clone(), replies.len() >= 4);
        if !replies.is_empty() {
            tokio::spawn(async move {
                send(&members, batch, replies).await;
                drop(permit);
            });
        }
        if crowded && !waiting.pace.is_zero() {
            tokio::time::sleep(waiting.pace).await;
        }
    }
}

struct Waiting<B: Batch> {
    queued: mpsc::Receiver<Operation<B>>,
    /// Did not fit the last batch.
    next: Option<Operation<B>>,
    most: usize,
    patient: bool,
    pace: Duration,
}

impl<B: Batch> Waiting<B> {
    /// Takes all that is waiting, and waits for more only while every one of them has slack.
    async fn gather(&mut self) -> Option<(B, Vec<Reply<B>>)> {
        let (mut batch, mut replies) = (B::default(), Vec::new());
        let mut operation = match self.next.take() {
            Some(operation) => operation,
            None => self.queued.recv().await?,
        };
        let mut earliest = operation.due.filter(|_| self.patient);
        loop {
            let Operation { input, reply, due } = operation;
            earliest = earliest.min(due);
            if !reply.is_closed() {
                if let Err(input) = batch.add(input) {
                    self.next = Some(Operation { input, reply, due });
                    break;
                }
                replies.push(reply);
                if replies.len() >= self.most {
                    break;
                }
            }
            let more = match earliest {
                Some(due) => timeout_at(due, self.queued.recv()).await.ok().flatten(),
                None => self.queued.try_recv().ok(),
            };
            let Some(more) = more else { break };
            operation = more;
        }
        Some((batch, replies))
    }
}

async fn send<B: Batch>(members: &Members, batch: B, replies: Vec<Reply<B>>) {
    let response = members.request(B::KIND, batch.request()).await;
    match response.and_then(|response| batch.outputs(response).ok_or_else(malformed)) {
        Ok(outputs) => replies.into_iter().zip(outputs).for_each(|(to, it)| drop(to.send(Ok(it)))),
        Err(fault) => replies.into_iter().for_each(|to| drop(to.send(Err(fault.clone())))),
    }
}
