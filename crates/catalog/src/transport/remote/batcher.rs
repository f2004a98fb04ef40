//! Sends operations to a shard in batches. There is one rule: what has queued while the earlier
//! batches were under way goes together. With none under way, an operation leaves at once.

use std::collections::VecDeque;
use std::sync::Arc;

use keelhaul_mux::task;
use keelhaul_queue::{FairQueue, Permit, RequestContext};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::members::{Members, Route};
use super::protocol::{Proof, Request};
use crate::transport::{AttemptContext, Fault};

/// A batch is closed once it has this many bytes.
const BATCH_BYTES: usize = 256 << 10;

/// One kind of operation, and how a batch of them is sent.
pub(super) trait Kind: Send + Sync + 'static {
    type Input: prost::Message + 'static;
    type Output: Send + 'static;

    /// Gives an output for each input. `request` lacks only its operation.
    fn send(
        &self,
        route: Route,
        inputs: Vec<Self::Input>,
        request: Request,
    ) -> impl Future<Output = Result<Vec<Self::Output>, Fault>> + Send;
}

/// How much of one kind a process sends to one shard at a time.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// With more, an operation waits less. With fewer, batches are larger and cost less.
    pub(super) batches: usize,
    /// In one batch.
    pub(super) operations: usize,
    /// If so, a batch leaves only when it is full, or as large as all those in flight together. It
    /// is for operations whose batches cost the shard much and cannot overtake one another.
    pub(super) must_grow: bool,
}

pub(super) struct Batcher<K: Kind> {
    kind: K,
    members: Arc<Members>,
    limits: Limits,
    /// Of all its operations.
    proof: Proof,
    /// Admits what the batches in flight and the next one can hold. The rest wait there, where
    /// tenants get equal shares.
    pub(super) admission: FairQueue,
    state: Mutex<State<K>>,
}

struct State<K: Kind> {
    queue: VecDeque<Operation<K>>,
    /// How many tasks are sending batches.
    senders: usize,
    /// How many operations are in their batches.
    in_flight: usize,
    last_id: u64,
}

struct Operation<K: Kind> {
    id: u64,
    input: K::Input,
    deadline: Instant,
    reply: Reply<K::Output>,
    /// Lasts until the shard has answered, even if the caller has gone.
    permit: Permit,
}

type Reply<T> = oneshot::Sender<Result<T, Fault>>;

impl<K: Kind> Batcher<K> {
    pub(super) fn new(kind: K, members: Arc<Members>, limits: Limits, proof: Proof) -> Arc<Self> {
        let admission = FairQueue::new([((limits.batches + 1) * limits.operations) as u32]);
        let state =
            Mutex::new(State { queue: VecDeque::new(), senders: 0, in_flight: 0, last_id: 0 });
        Arc::new(Self { kind, members, limits, proof, admission, state })
    }

    pub(super) async fn call(
        self: &Arc<Self>,
        input: K::Input,
        AttemptContext { tenant, client, deadline, .. }: AttemptContext,
    ) -> Result<K::Output, Fault> {
        let unsent = || self.members.unavailable("a shard did not take the request in time");
        let request = RequestContext { tenant, client, ..RequestContext::default() };
        let permit = timeout_at(deadline, self.admission.acquire(&request, 1)).await;
        let permit = permit.map_err(|_| unsent())?;
        let (reply, answer) = oneshot::channel();
        let id = {
            let mut state = self.state.lock();
            state.last_id += 1;
            let id = state.last_id;
            state.queue.push_back(Operation { id, input, deadline, reply, permit });
            if state.senders < self.limits.batches && self.is_batch_due(&state) {
                state.senders += 1;
                task::spawn(self.clone().send_batches());
            }
            id
        };
        if let Ok(Ok(result)) = timeout_at(deadline, answer).await {
            return result;
        }
        let mut state = self.state.lock();
        let place = state.queue.iter().position(|operation| operation.id == id);
        match place.and_then(|place| state.queue.remove(place)) {
            Some(_) => Err(unsent()),
            None => Err(Fault::Unknown("a shard did not answer in time".into())),
        }
    }

    /// A batch is closed before it is sent, so no read shares a request that left before it began.
    async fn send_batches(self: Arc<Self>) {
        loop {
            let route = self.members.route().await;
            let batch = self.next_batch();
            let Some(deadline) = batch.iter().map(|operation| operation.deadline).max() else {
                return;
            };
            let split = |it: Operation<K>| (it.input, (it.reply, it.permit));
            let (inputs, replies): (Vec<_>, Vec<_>) = batch.into_iter().map(split).unzip();
            let outputs = match route {
                Ok(route) => {
                    let request = self.members.request(route, deadline, self.proof);
                    let work = self.kind.send(route, inputs, request);
                    self.members.supervise(route, deadline, work).await
                }
                Err(fault) => Err(fault),
            };
            self.state.lock().in_flight -= replies.len();
            // The callers go on only after the next batch has left. Otherwise the shard would be
            // idle for as long as they all take.
            task::spawn(async move { answer(replies, outputs) });
        }
    }

    /// If it is empty, the task that asked must end.
    fn next_batch(&self) -> Vec<Operation<K>> {
        let (mut state, mut batch, mut bytes) = (self.state.lock(), Vec::new(), 0);
        let is_due = self.is_batch_due(&state);
        while is_due && batch.len() < self.limits.operations && bytes < BATCH_BYTES {
            let Some(operation) = state.queue.pop_front() else { break };
            if !operation.reply.is_closed() {
                bytes += prost::Message::encoded_len(&operation.input);
                batch.push(operation);
            }
        }
        state.senders -= usize::from(batch.is_empty());
        state.in_flight += batch.len();
        batch
    }

    /// It is false only while a batch is in flight, whose task asks again when that has ended.
    fn is_batch_due(&self, state: &State<K>) -> bool {
        !self.limits.must_grow || state.queue.len() >= state.in_flight.min(self.limits.operations)
    }
}

/// Gives each operation of a batch its output, or else the fault of the whole batch.
fn answer<T>(replies: Vec<(Reply<T>, Permit)>, outputs: Result<Vec<T>, Fault>) {
    let mut outputs = outputs.map(Vec::into_iter);
    for (reply, _permit) in replies {
        let missing = || Fault::Unknown("a member's response is too short".into());
        let output = outputs.as_mut().map_err(|fault| fault.clone());
        let _ = reply.send(output.and_then(|outputs| outputs.next().ok_or_else(missing)));
    }
}
