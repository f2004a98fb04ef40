//! One shard, read and written with no regard to who owns which range.

pub(crate) mod retry;

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_model::note::{Order, Standing};
use keelhaul_model::{Epoch, now_ms};
use prost::Message;
use tokio::time::{Instant, timeout, timeout_at};

use crate::format::commands::{Action, Command, Swap};
use crate::format::replies::Reply;
use crate::shard::retry::Retry;
use crate::timers::SUSPECT_AFTER;
use crate::transport::{Answer, AttemptContext, Fault, Proof, Query, ShardClient};
use crate::{Error, Result, format};

/// On whose behalf a command is sent. None can be sent without one.
///
/// Code that serves a client has only its `Router`, which checks the client's token (O-55). Each part that
/// works for the cluster itself has a sender that no other part can name.
pub(crate) trait Sender: Sync {
    /// The revocation that an attempt at `action` is to name. It fails if that may not be made.
    fn clear(&self, _action: &Action) -> Result<Option<u64>> {
        Ok(None)
    }
}

/// The methods whose names begin with `try` make one attempt. If that gets no answer they pause,
/// and give `None`, so that the caller can look at the map before the next.
#[derive(Clone)]
pub(crate) struct Shard(pub(crate) Arc<dyn ShardClient>, Proof);

impl Shard {
    pub(crate) fn new(client: Arc<dyn ShardClient>) -> Self {
        Self(client, Proof::Usual)
    }

    /// The same shard, for calls that need another proof.
    pub(crate) fn with(&self, proof: Proof) -> Self {
        Self(self.0.clone(), proof)
    }

    /// An attempt is not given up because its shard is slow. The next would only queue behind it, and
    /// might come when its receipt has been purged.
    pub(crate) fn attempt(&self, retry: &Retry) -> AttemptContext {
        let slow = retry.slow_deadline.filter(|_| self.0.reaches_leader());
        AttemptContext {
            proof: self.1,
            deadline: slow.unwrap_or(retry.deadline),
            ..retry.attempt()
        }
    }

    /// What `call` gives. If the shard `may_be_left_out`, that is nothing once this process has no way to
    /// its leader. The call always has a moment in which to find one.
    pub(crate) async fn unless_unreached<T>(
        &self,
        may_be_left_out: bool,
        call: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        let mut call = pin!(call);
        loop {
            match timeout(SUSPECT_AFTER, &mut call).await {
                Ok(Err(Error::Unavailable(_))) if may_be_left_out => return Ok(None),
                Ok(ended) => return ended.map(Some),
                Err(_) if may_be_left_out && !self.0.reaches_leader() => return Ok(None),
                Err(_) => {}
            }
        }
    }

    /// Gives its leader an order, and says how it stands.
    pub(crate) async fn order(&self, order: Order, retry: &mut Retry) -> Result<Standing> {
        loop {
            match timeout_at(retry.deadline, self.0.order(order.clone(), retry.attempt())).await {
                Ok(Ok(standing)) => return Ok(standing),
                Ok(Err(fault)) => retry.pause(fault).await?,
                Err(_) => retry.pause("the shard has no leader that answers").await?,
            }
        }
    }

    pub(crate) async fn try_read(&self, query: Query, retry: &mut Retry) -> Result<Option<Answer>> {
        match self.0.read(query, self.attempt(retry)).await {
            Ok(answer) => Ok(Some(answer)),
            Err(fault) => self.pause(fault, retry).await.map(|()| None),
        }
    }

    pub(crate) async fn read(&self, query: Query, retry: &mut Retry) -> Result<Answer> {
        loop {
            if let Some(answer) = self.try_read(query.clone(), retry).await? {
                return Ok(answer);
            }
        }
    }

    /// The values of `keys`, at one instant.
    pub(crate) async fn values<const N: usize>(
        &self,
        keys: [Bytes; N],
        retry: &mut Retry,
    ) -> Result<[Option<Bytes>; N]> {
        let mut values = self.read(Query::keys(keys), retry).await?.values.into_iter();
        Ok(std::array::from_fn(|_| values.next().flatten()))
    }

    pub(crate) async fn get<T: Message + Default>(
        &self,
        key: Bytes,
        retry: &mut Retry,
    ) -> Result<Option<T>> {
        let [value] = self.values([key], retry).await?;
        format::decode_value(&value)
    }

    /// A reply that says that the command failed comes as an error.
    pub(crate) async fn try_execute(
        &self,
        sender: &impl Sender,
        command: &mut Command,
        retry: &mut Retry,
    ) -> Result<Option<Reply>> {
        if let Some(action) = &command.action {
            command.revoked_in = sender.clear(action).map_err(|error| retry.failure(error))?;
        }
        if Instant::now() >= retry.deadline {
            return Err(retry.failure(Error::Unavailable("no time was left to commit".into())));
        }
        let answer = match self.0.execute(format::encode(command), self.attempt(retry)).await {
            Ok(answer) => answer,
            Err(fault) => {
                retry.in_doubt |= matches!(fault, Fault::Unknown(_));
                return self.pause(fault, retry).await.map(|()| None);
            }
        };
        match Reply::from_bytes(&answer) {
            Ok(Reply::Failed(failure)) => Err(retry.failure(failure.into())),
            Ok(reply) => Ok(Some(reply)),
            Err(error) => {
                retry.in_doubt = true;
                Err(retry.failure(error))
            }
        }
    }

    pub(crate) async fn execute(
        &self,
        sender: &impl Sender,
        mut command: Command,
        retry: &mut Retry,
    ) -> Result<Reply> {
        loop {
            if let Some(reply) = self.try_execute(sender, &mut command, retry).await? {
                return Ok(reply);
            }
        }
    }

    /// This process may be alone in having no way to the leader. It then leaves its client half of the
    /// time, in which to try another (O-75). And only a few calls wait here for a shard that is down, since each
    /// keeps a slot that its client needs for other shards' names.
    async fn pause(&self, fault: Fault, retry: &mut Retry) -> Result<()> {
        let is_late = retry.halfway.is_some_and(|it| Instant::now() >= it);
        if is_late && !self.0.reaches_leader() || self.0.is_down() && !retry.takes_a_seat() {
            return Err(retry.failure(Error::Unavailable(fault.to_string())));
        }
        retry.pause(fault).await
    }

    /// Says whether the checks held. They may have failed because an earlier attempt of this very
    /// call was applied, so a caller that reads again must be able to recognise its own work.
    pub(crate) async fn swap(
        &self,
        sender: &impl Sender,
        swap: Swap,
        retry: &mut Retry,
    ) -> Result<bool> {
        self.execute(sender, command(Bytes::new(), Epoch(0), Action::Swap(swap)), retry)
            .await?
            .is_done()
    }
}

impl std::fmt::Debug for Shard {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Shard")
    }
}

/// A command for the range that starts at `range`.
pub(crate) fn command(range: Bytes, epoch: Epoch, action: Action) -> Command {
    Command { range, epoch, sent_ms: now_ms(), revoked_in: None, action: Some(action) }
}
