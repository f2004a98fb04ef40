//! A gateway's trial: whether it could serve just now (O-81).
//!
//! It makes the round trips of a write, and no sync. So a slow disk does not delay it, and a client that
//! sends it through two gateways learns whether another would do better.

use bytes::Bytes;
use keelhaul_model::object::Trial;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_mux::await_peer;
use keelhaul_node::token::Verb;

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
        let storage = call.storage(*call.context);
        let is_reached =
            await_peer(PEER_TIMEOUT, Box::pin(storage.reaches_a_quorum())).await.is_ok_and(|it| it);
        is_reached.then_some(()).ok_or_else(|| unreached("a quorum of storage nodes"))
    };
    tokio::select! {
        biased;
        both = async { tokio::try_join!(shard, storage) } => both.map(|_| Bytes::new()),
        error = call.stream.closed() => Err(gone(error)),
    }
}
