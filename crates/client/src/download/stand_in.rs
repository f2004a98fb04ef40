//! Keeps the version of a download or a follow that rests with no stream. Only an open one does that (P4.d).

use std::sync::Arc;
use std::time::Duration;

use keelhaul_model::object::{Follow, Get, Probe, Probed, request};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::reclaim::{Need, StandIn};
use crate::error::Fault;
use crate::operation::{Opening, Operation};
use crate::requests::Reply;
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
    known_by: KnownBy,
}

#[derive(Clone)]
pub(super) enum KnownBy {
    Number(u64),
    /// What a follow's head has named, which may be committed later.
    Upload(Arc<[u8]>),
}

/// Starts a read of the same version that gives no credit, and so holds a slot but no page.
pub(super) fn stand_in(
    client: &Client,
    bucket: Arc<str>,
    name: Arc<str>,
    known_by: KnownBy,
) -> StandIn {
    let version = Version::new(client, bucket, name, known_by);
    Box::new(move |need| {
        AbortOnDropHandle::new(match need {
            Need::Possible => tokio::spawn(version.clone().keep_in_turn(Duration::ZERO)),
            Need::Sure => tokio::spawn(version.clone().keep()),
        })
    })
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
        let version = Version::new(self, bucket.into(), name.into(), KnownBy::Number(version));
        KeptVersion {
            _task: AbortOnDropHandle::new(tokio::spawn(version.keep_in_turn(KEEP_AFTER))),
        }
    }
}

impl Version {
    fn new(client: &Client, bucket: Arc<str>, name: Arc<str>, known_by: KnownBy) -> Self {
        let client = Client { observer: None, read_ahead: Some(0), ..client.clone() };
        Self { client, bucket, name, known_by }
    }

    /// A program may have far more files open than it has slots.
    async fn keep_in_turn(self, after: Duration) {
        sleep(after).await;
        loop {
            let turn = self.client.pool().keeping().turn().await;
            let pause = match self.take_turn().await {
                Err(error) if error.is_lasting() => return,
                pause => pause.ok().flatten(),
            };
            drop(turn);
            sleep(pause.unwrap_or_else(|| at_least(ANSWER_TIME))).await;
        }
    }

    /// One round trip renews a version, and gives the time until its next turn (O-112). An upload has no
    /// number to ask by, and a gateway of level 7 ignores the question, so those take a stream for a while.
    async fn take_turn(&self) -> Result<Option<Duration>> {
        if let KnownBy::Number(number) = self.known_by {
            let request = |_| {
                let (bucket, name) = (self.bucket.to_string(), self.name.to_string());
                request::Operation::Probe(Probe { bucket, name, key: None, keep: Some(number) })
            };
            let call = async {
                Operation::read(&self.client).call(request, Reply::Answer, |_| None).await
            };
            let Probed { keep_again_ms, .. } = Box::pin(call).await?;
            if keep_again_ms > 0 {
                return Ok(Some(Duration::from_millis(keep_again_ms.into())));
            }
        }
        self.hold(true).await.map(|()| None)
    }

    async fn keep(self) {
        while !self.hold(false).await.is_err_and(|error| error.is_lasting()) {
            sleep(at_least(ANSWER_TIME)).await;
        }
    }

    /// It gives its slot to any that waits, but not before the gateway has renewed the version.
    async fn hold(&self, is_one_turn: bool) -> Result<()> {
        let request = |_| {
            let (bucket, name) = (self.bucket.to_string(), self.name.to_string());
            match &self.known_by {
                KnownBy::Number(number) => {
                    let (range, version) = (Some(Range::Suffix(1).to_wire()), Some(*number));
                    request::Operation::Get(Get { bucket, name, range, version, ..Get::default() })
                }
                KnownBy::Upload(upload) => {
                    let upload = upload.to_vec();
                    request::Operation::Follow(Follow { bucket, name, upload, ..Follow::default() })
                }
            }
        };
        let open = async {
            Operation::read(&self.client).open(request, Opening::without_body(true, false)).await
        };
        // Boxed, since a front may have very many of these, and they spend their time below.
        let mut exchange = Box::pin(open).await?;
        exchange.begin_body(false);
        loop {
            match timeout(at_least(2 * ANSWER_TIME), exchange.stream.closed()).await {
                Ok(ending) => return Err(Fault::from(ending).into_error()),
                Err(_) if is_one_turn || self.client.pool().has_waiters() => return Ok(()),
                Err(_) => {}
            }
        }
    }
}
