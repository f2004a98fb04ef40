//! A gateway's trial: whether it could serve just now (O-81).
//!
//! It makes the round trips of a write, and no sync. So a slow disk does not delay it, and a client that
//! sends it through two gateways learns whether another would do better.

use bytes::Bytes;
use keelhaul_model::object::Trial;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::token::Verb;
use tokio::time::timeout_at;

use crate::call::{Answer, Call, gone};
use crate::timers::PEER_TIMEOUT;

pub(crate) async fn stand(call: Call<'_>, trial: Trial) -> Answer {
    let catalog = call.catalog();
    let unreached = |whom| Error::new(ErrorKind::Unavailable, format!("{whom} did not answer"));
    let shard = async {
        if trial.bucket.is_empty() {
            let has_answered = Box::pin(catalog.root_answers(PEER_TIMEOUT)).await;
            return has_answered.then_some(()).ok_or_else(|| unreached("the root shard"));
        }
        let bucket = call.session.object(Verb::Write, &trial.bucket, &trial.name)?;
        Ok(Box::pin(catalog.objects().get(bucket, &trial.name)).await.map(drop)?)
    };
    let storage = async {
        let (storage, deadline) =
            (call.storage(*call.context), call.context.step_deadline(PEER_TIMEOUT));
        let is_reached =
            timeout_at(deadline, Box::pin(storage.reaches_a_quorum())).await == Ok(true);
        is_reached.then_some(()).ok_or_else(|| unreached("a quorum of storage nodes"))
    };
    tokio::select! {
        biased;
        both = async { tokio::try_join!(shard, storage) } => both.map(|_| Bytes::new()),
        error = call.stream.closed() => Err(gone(error)),
    }
}
