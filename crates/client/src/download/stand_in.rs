//! Keeps the version of a download that rests with no stream. Only an open one does that (P4.d).

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::object::{Get, request};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::reclaim::StandIn;
use crate::error::Fault;
use crate::operation::{Opening, Operation};
use crate::retry::at_least;
use crate::timing::ANSWER_TIME;
use crate::{Client, Range, Result};

/// A reader of ranges that is done sooner costs no stream. It must be well within any `grace`.
const KEEP_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone)]
struct Version {
    client: Client,
    bucket: Arc<str>,
    name: Arc<str>,
    number: u64,
}

/// Starts a get of the same version that gives no credit, and so holds a slot but no page.
pub(super) fn stand_in(client: &Client, bucket: Arc<str>, name: Arc<str>, number: u64) -> StandIn {
    let version = Version::new(client, bucket, name, number);
    Box::new(move || AbortOnDropHandle::new(tokio::spawn(version.clone().keep())))
}

/// Keeps a version readable until it is dropped. See [`Client::keep_version`].
#[derive(Debug)]
pub struct KeptVersion {
    _task: AbortOnDropHandle<()>,
}

impl Client {
    /// Keeps a version readable after it is replaced or deleted, as an open download does, for a reader
    /// that asks for it range by range. Call it inside the runtime.
    pub fn keep_version(&self, bucket: &str, name: &str, version: u64) -> KeptVersion {
        let version = Version::new(self, bucket.into(), name.into(), version);
        KeptVersion { _task: AbortOnDropHandle::new(tokio::spawn(version.keep_in_turn())) }
    }
}

impl Version {
    fn new(client: &Client, bucket: Arc<str>, name: Arc<str>, number: u64) -> Self {
        let client = Client { observer: None, read_ahead: Some(0), ..client.clone() };
        Self { client, bucket, name, number }
    }

    /// A program may have far more files open than it has slots.
    async fn keep_in_turn(self) {
        sleep(KEEP_AFTER).await;
        let turns = &self.client.pool().keeping;
        while let Ok(turn) = turns.acquire().await {
            if self.hold(true).await.is_err_and(|error| error.is_lasting()) {
                return;
            }
            drop(turn);
            sleep(at_least(ANSWER_TIME)).await;
        }
    }

    async fn keep(self) {
        while !self.hold(false).await.is_err_and(|error| error.is_lasting()) {
            sleep(at_least(ANSWER_TIME)).await;
        }
    }

    /// It gives its slot to any that waits, but not before the gateway has renewed the version.
    async fn hold(&self, is_one_turn: bool) -> Result<()> {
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
                Err(_) if is_one_turn || self.client.pool().has_waiters() => return Ok(()),
                Err(_) => {}
            }
        }
    }
}
