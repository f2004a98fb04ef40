//! The requests that wait for a write: a get of a name that does not exist yet, and a watch.
//!
//! Both read, and if they find nothing, are parked until the name's shard says that it is worth
//! reading again. A parked request holds no page and no permit, and nothing runs for it.

use std::time::Duration;

use keelhaul_catalog::{FeedReader, Object, Waiter};
use keelhaul_model::limits::MAX_NAME_BYTES;
use keelhaul_model::object::watch::From;
use keelhaul_model::object::{Get, Watch};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::token::Verb;
use prost::Message;
use tokio::time::{Instant, sleep_until};

use crate::admission::Admission;
use crate::body::ListBody;
use crate::call::{Answer, Call, gone};
use crate::cpu_queue::Step;
use crate::{get, validate};

/// A get that waits for its name to exist (O-100).
pub(crate) async fn get(call: Call<'_>, admission: Admission, get: Get) -> Answer {
    let object = Box::pin(wait_for_object(call, &admission, &get)).await?;
    get::check(get.condition, &object)?;
    Box::pin(get::send(call, admission, object, &get)).await
}

async fn wait_for_object(
    call: Call<'_>,
    admission: &Admission,
    get: &Get,
) -> Result<Object, Error> {
    let bucket = call.session.object(Verb::Read, &get.bucket, &get.name)?;
    if get.version.or(get.version_id).is_some() {
        return Err(validate::invalid("a get cannot wait for a version"));
    }
    let until = end_of_wait(call, get.wait_ms)?;
    let (_charge, mut waiter) =
        (admission.require(call.try_charge(Waiter::BYTES))?, Waiter::default());
    loop {
        let (is_last, following) = (Instant::now() >= until, &mut waiter);
        let find = || async move {
            call.catalog().objects().get_or_follow(bucket, &get.name, following).await
        };
        match call.work(find).await? {
            Some(object) => return Ok(object),
            None if is_last => return Err(ErrorKind::NotFound.into()),
            None => park(call, until, waiter.changed()).await?,
        }
    }
}

/// Sends the next page of a feed, once it has a change or the wait is over (O-104).
pub(crate) async fn watch(call: Call<'_>, admission: Admission, watch: Watch) -> Answer {
    let Watch { bucket, prefix, from, wait_ms, allow_partial } = watch;
    validate::at_most("the prefix", prefix.len(), MAX_NAME_BYTES)?;
    let bucket = call.session.bucket(Verb::List, &bucket, &prefix)?;
    let until = end_of_wait(call, wait_ms)?;
    let memory = &call.gateway.memory.lists;
    // One that has come to wait can as well do so in this queue. Thousands come at once when a gateway is lost.
    if wait_ms == 0 {
        call.admit_to(memory)?;
    }
    let mut reader = {
        let _working_memory = call.take(memory, FeedReader::READ_BYTES).await?;
        Box::pin(call.catalog().feeds().open(bucket, prefix, from.as_ref())).await?
    };
    reader.may_leave_out = allow_partial && matches!(from, Some(From::Cursor(_)));
    let charge = admission.end_with(call.try_charge(reader.waiting_bytes()))?;
    loop {
        if let Some(sent) = Box::pin(send_changes(call, &mut reader, until)).await? {
            drop((reader, charge));
            return Box::pin(sent).await;
        }
        park(call, until, reader.changed()).await?;
    }
}

/// Begins to send the reader's next page, unless that is empty and there is still time to wait.
async fn send_changes<'a>(
    call: Call<'a>,
    reader: &mut FeedReader,
    until: Instant,
) -> Result<Option<impl Future<Output = Answer> + use<'a>>, Error> {
    let working_memory = || call.take(&call.gateway.memory.lists, FeedReader::READ_BYTES);
    let body = ListBody::reserve(call, working_memory, FeedReader::PAGE_BYTES).await?;
    let page = reader.read(body.entry_bytes()).await?;
    if page.changes.is_empty() && Instant::now() < until {
        return Ok(None);
    }
    body.send(page.encode_to_vec()).map(Some)
}

pub(crate) fn end_of_wait(call: Call<'_>, wait_ms: u32) -> Result<Instant, Error> {
    if wait_ms > 0 && call.stream.is_in_reserved_slot() {
        return Err(validate::invalid("a request that waits may not use a reserved slot"));
    }
    Ok(Instant::now() + Duration::from_millis(wait_ms.into()))
}

/// Returns when it is time to read again.
pub(crate) async fn park(
    call: Call<'_>,
    until: Instant,
    changed: impl Future<Output = Result<(), keelhaul_catalog::Error>>,
) -> Result<(), Error> {
    let woken = async {
        tokio::select! {
            biased;
            changed = changed => changed?,
            () = sleep_until(until) => {}
        }
        call.gateway.access.informed().await;
        call.gateway.standing.check().await?;
        // One write can wake many requests, and their tenant pays for each read that follows.
        call.gateway.cpu.spend(call.context, Step::Lookup).await;
        Ok(())
    };
    tokio::select! {
        biased;
        error = call.stream.closed() => Err(gone(error)),
        // It has done nothing yet, so it can as well wait on another gateway.
        () = call.gateway.shutdown.cancelled() => Err(ErrorKind::Draining.into()),
        woken = woken => woken,
    }
}
