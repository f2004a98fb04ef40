//! Keeps the version of a download that rests with no stream. Only an open one does that (P4.d).

use std::sync::Arc;

use keelhaul_model::object::{Get, request};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::reclaim::StandIn;
use crate::error::Fault;
use crate::operation::{Opening, Operation};
use crate::retry::at_least;
use crate::timing::ANSWER_TIME;
use crate::{Client, Range, Result};

#[derive(Clone)]
struct Version {
    client: Client,
    bucket: Arc<str>,
    name: Arc<str>,
    number: u64,
}

/// Starts a get of the same version that gives no credit, and so holds a slot but no page.
pub(super) fn stand_in(client: &Client, bucket: Arc<str>, name: Arc<str>, number: u64) -> StandIn {
    let client = Client { observer: None, read_ahead: Some(0), ..client.clone() };
    let version = Version { client, bucket, name, number };
    Box::new(move || AbortOnDropHandle::new(tokio::spawn(version.clone().keep())))
}

impl Version {
    async fn keep(self) {
        while !self.hold().await.is_err_and(|error| error.is_lasting()) {
            sleep(at_least(ANSWER_TIME)).await;
        }
    }

    /// It gives its slot to any that waits, but not before the gateway has renewed the version.
    async fn hold(&self) -> Result<()> {
        let request = |_| {
            request::Operation::Get(Get {
                bucket: self.bucket.to_string(),
                name: self.name.to_string(),
                range: Some(Range::Suffix(1).to_wire()),
                version: Some(self.number),
                ..Get::default()
            })
        };
        let open = async {
            Operation::read(&self.client).open(request, Opening::without_body(true, false)).await
        };
        // Boxed, since a front may have very many of these, and they spend their time below.
        let exchange = Box::pin(open).await?;
        loop {
            match timeout(at_least(2 * ANSWER_TIME), exchange.stream.closed()).await {
                Ok(ending) => return Err(Fault::from(ending).into_error()),
                Err(_) if self.client.pool().has_waiters() => return Ok(()),
                Err(_) => {}
            }
        }
    }
}
