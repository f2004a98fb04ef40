//! Decides a request's tenant, priority and deadline. Every later step is told them.

use keelhaul_model::limits::{SECOND_QUESTION, SMALL_BYTES};
use keelhaul_model::object::Get;
use keelhaul_model::object::range::Kind;
use keelhaul_model::object::request::Operation;
use keelhaul_model::{Priority, time_left};
use keelhaul_queue::{Client, RequestContext, Tenant};
use tokio::time::Instant;

/// The context of a request that has just arrived.
///
/// A download or a copy learns its size only from the catalog, and sets its priority then.
pub(crate) fn of(
    id: u64,
    (tenant, client): (Tenant, Client),
    time_left_ms: u32,
    operation: Option<&Operation>,
) -> RequestContext {
    let priority = match operation {
        Some(Operation::Put(put)) if put.live != 0 => Priority::Bulk,
        Some(Operation::Put(put)) => put.size.map_or(Priority::Bulk, Priority::of_size),
        Some(Operation::Copy(_) | Operation::CompleteMultipart(_)) => Priority::Bulk,
        _ => Priority::Small,
    };
    // Bulk work is never ended for being slow, and a request that waits has its own limit (O-75).
    let waits = match operation {
        Some(Operation::Get(get)) => get.wait_ms > 0,
        Some(Operation::Watch(watch)) => watch.wait_ms > 0,
        Some(Operation::Follow(_)) => true,
        _ => false,
    };
    // A put that only asks for its bucket's generation has no size, and no body either (O-72).
    let only_asks = matches!(operation, Some(Operation::Put(put))
        if put.key.as_ref().is_some_and(|key| key.generation >= Some(SECOND_QUESTION)));
    let is_brief = (priority.is_small() || only_asks) && !waits;
    let time_left = time_left::decode(time_left_ms).filter(|_| is_brief);
    let deadline = time_left.map(|left| Instant::now() + left);
    // A trial does not wait behind its own client's backlog, which would follow the client to any gateway.
    let is_trial = matches!(operation, Some(Operation::Trial(_)));
    RequestContext {
        id,
        tenant,
        client: if is_trial { Client(!client.0) } else { client },
        priority,
        deadline,
        patience_ms: if waits { 0 } else { time_left_ms },
    }
}

/// Whether it looks like a download that goes on after its connection was lost, and has far to go.
pub(crate) fn is_resumed_download(operation: &Operation) -> bool {
    let Operation::Get(get @ Get { version: Some(_), .. }) = operation else { return false };
    match get.range.and_then(|it| it.kind) {
        Some(Kind::From(_)) => true,
        Some(Kind::Bounded(it)) => it.end.saturating_sub(it.start) > SMALL_BYTES,
        Some(Kind::Suffix(_)) | None => false,
    }
}
