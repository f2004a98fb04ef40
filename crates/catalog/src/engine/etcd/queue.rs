//! Gathers the operations of one kind that are waiting for a shard, and sends them together.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_turns::{Line, Turn};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::batch::Batch;
use super::malformed;
use super::members::Members;
use crate::engine::Fault;

/// Timers are no finer than this, so a shorter wait would overrun.
const SHORTEST_WAIT: Duration = Duration::from_millis(1);

struct Reply<B: Batch> {
    to: oneshot::Sender<Result<B::Output, Fault>>,
    /// Lasts until the shard has answered.
    _turn: Turn,
}

struct Operation<B: Batch> {
    input: B::Input,
    reply: Reply<B>,
    /// Until when it may wait for others.
    due: Option<Instant>,
}

pub(super) struct Queue<B: Batch> {
    line: Line,
    operations: mpsc::Sender<Operation<B>>,
}

impl<B: Batch> Queue<B> {
    /// No further request leaves while one of `crowd` operations or more is in flight.
    pub(super) fn start(
        members: &Arc<Members>,
        in_flight: usize,
        crowd: usize,
        turns: u32,
    ) -> Self {
        let (operations, queued) = mpsc::channel(turns as usize);
        let waiting = Arc::new(Mutex::new(Waiting { queued, next: None }));
        for _ in 0..in_flight {
            tokio::spawn(carry::<B>(members.clone(), waiting.clone(), crowd));
        }
        Self { line: Line::new(turns), operations }
    }

    pub(super) async fn call(&self, input: B::Input) -> Result<B::Output, Fault> {
        let (to, answer) = oneshot::channel();
        let reply = Reply { to, _turn: self.line.turn().await };
        let slack = B::slack(&input);
        let due = (slack >= SHORTEST_WAIT).then(|| Instant::now() + slack);
        let queued = self.operations.send(Operation { input, reply, due }).await;
        queued.map_err(|_| Fault::Unavailable("shutting down".into()))?;
        answer.await.map_err(|_| Fault::Unknown("shutting down".into()))?
    }
}

/// A batch is closed before it is sent, so no read shares a request that left before it began.
async fn carry<B: Batch>(members: Arc<Members>, waiting: Arc<Mutex<Waiting<B>>>, crowd: usize) {
    loop {
        let mut turn = waiting.lock().await;
        let Some((batch, replies)) = turn.gather().await else { return };
        let _turn = (replies.len() >= crowd).then_some(turn);
        if !replies.is_empty() {
            send(&members, batch, replies).await;
        }
    }
}

struct Waiting<B: Batch> {
    queued: mpsc::Receiver<Operation<B>>,
    /// Did not fit the last batch.
    next: Option<Operation<B>>,
}

impl<B: Batch> Waiting<B> {
    /// Takes all that is waiting, and waits for more only while every one of them has slack.
    async fn gather(&mut self) -> Option<(B, Vec<Reply<B>>)> {
        let (mut batch, mut replies) = (B::default(), Vec::new());
        let mut operation = match self.next.take() {
            Some(operation) => operation,
            None => self.queued.recv().await?,
        };
        let mut earliest = operation.due;
        loop {
            let Operation { input, reply, due } = operation;
            earliest = earliest.min(due); // None, which cannot wait, is the least.
            if !reply.to.is_closed() {
                if let Err(input) = batch.add(input) {
                    self.next = Some(Operation { input, reply, due });
                    break;
                }
                replies.push(reply);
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
        Ok(outputs) => {
            replies.into_iter().zip(outputs).for_each(|(reply, it)| drop(reply.to.send(Ok(it))))
        }
        Err(fault) => replies.into_iter().for_each(|reply| drop(reply.to.send(Err(fault.clone())))),
    }
}

#[cfg(test)]
mod tests {
    use super::super::batch::Commits;
    use super::*;
    use crate::engine::Transaction;

    #[tokio::test(start_paused = true)]
    async fn a_commit_with_slack_leaves_with_the_next_that_has_none_or_when_it_is_due() {
        let (operations, queued) = mpsc::channel(4);
        let (queue, mut waiting) =
            (Queue::<Commits> { line: Line::new(4), operations }, Waiting { queued, next: None });
        let start = Instant::now();
        let commit = async |at_ms, slack_ms| {
            tokio::time::sleep_until(start + Duration::from_millis(at_ms)).await;
            let slack = Duration::from_millis(slack_ms);
            queue.call(Transaction { slack, ..Transaction::default() }).await
        };
        let departures = async {
            let mut next = async || (waiting.gather().await.unwrap().1.len(), start.elapsed());
            [next().await, next().await]
        };
        let (departures, ..) =
            tokio::join!(departures, commit(0, 20), commit(5, 0), commit(30, 20), commit(35, 20));
        assert_eq!(departures.map(|(count, at)| (count, at.as_millis())), [(2, 5), (2, 50)]);
    }
}
