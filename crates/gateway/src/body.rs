//! Bodies that are not objects: pages of lists, and reports. They are made whole in memory, so
//! that memory is charged to the budget.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::document;

use crate::service::{Answer, Call, gone};

/// How long a client has to read a body before it may be dropped for the sake of its memory.
const GRACE: Duration = Duration::from_secs(1);

/// Runs `make`, which may use up to `working_bytes`, and sends what it returns.
///
/// A client that stops reading must not pin that memory, and the body can be made again. So when
/// memory is short, the request ends as `Busy` (O-49).
pub(crate) async fn make_and_send(
    call: Call<'_>,
    working_bytes: u64,
    make: impl Future<Output = Result<Vec<u8>, Error>>,
) -> Answer {
    let budget = call.gateway.node.budget();
    call.stream.room(0).await.map_err(gone)?;
    let working = tokio::select! {
        charge = budget.charge(working_bytes) => charge,
        error = call.stream.closed() => return Err(gone(error)),
    };
    let body = make.await?;
    let _charge = budget.try_charge(body.len() as u64).unwrap_or(working);
    let overdue = async {
        tokio::time::sleep(GRACE).await;
        budget.pressure().await;
    };
    tokio::select! {
        biased;
        sent = document::send(call.stream, &body) => sent.map(|()| Bytes::new()).map_err(gone),
        () = overdue => Err(Error::new(ErrorKind::Busy, "the answer was not read in time")),
    }
}
