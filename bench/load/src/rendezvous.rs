//! How the parts of a run agree when to start, with no channel but the store.
//!
//! Each message is the attribute of an empty object. Earlier runs have left theirs behind, so a
//! message counts only if it quotes a random word that its reader has just made up:
//!
//! 1. The leader posts its word in `call`.
//! 2. Part I posts the leader's word and its own in `ready-I`, with its address.
//! 3. When all have, the leader posts each part's word and the start time in `go-I`, with its own
//!    address and that of the part after I.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use futures::future::try_join_all;

use crate::Error;
use crate::body::Producer;
use crate::content::{Content, OpId};
use crate::failure::Failure;
use crate::flow::Flow;
use crate::peers::Neighbours;
use crate::session::Session;
use crate::store::Request;
use crate::timeline::unix_time;
use crate::timers::{OPERATION_TIMEOUT, POLL};

/// What the name of every message begins with. No set's prefix has a full stop in it.
pub(crate) const PREFIX: &str = "bench.parts/";

/// Where the leader posts its word, which is also the name of the run.
pub(crate) const CALL: &str = "call";

/// Time for every part to hear of the start, and to set up its streams. With less, some would start
/// late.
const NOTICE: Duration = Duration::from_secs(3);

/// Waits until every part has called this, and says when they all start. `address` is where this
/// part hears from the others, if it does.
pub(crate) async fn meet(
    session: &Session,
    address: Option<SocketAddr>,
) -> Result<(Instant, Neighbours), Error> {
    let address = address.map_or("none".to_owned(), |address| address.to_string());
    let rendezvous = Rendezvous { session, word: format!("{:x}", rand::random::<u64>()), address };
    let agree = async {
        if session.part.index == 0 { rendezvous.lead().await } else { rendezvous.follow().await }
    };
    // The other parts may be far behind with their prefill.
    let agreed = tokio::time::timeout(8 * OPERATION_TIMEOUT, agree).await;
    let agreed = agreed.unwrap_or_else(|_| Err(Failure::error("they did not come in 16 minutes")));
    let (start, neighbours) = agreed.map_err(Error::store("meet the other parts"))?;
    // The machines' clocks decide, unless they are too far apart to be right.
    let now = Instant::now();
    Ok((now + start.saturating_sub(unix_time(now)).min(NOTICE), neighbours))
}

struct Rendezvous<'a> {
    session: &'a Session,
    word: String,
    address: String,
}

impl Rendezvous<'_> {
    async fn lead(&self) -> Result<(Duration, Neighbours), Failure> {
        self.post(CALL.to_owned(), self.word.clone()).await?;
        let (mut words, mut addresses) = (Vec::new(), Vec::new());
        for part in 1..self.session.part.count {
            let [word, address] = loop {
                if let Some(reply) = self.reply(&format!("ready-{part}")).await? {
                    break reply;
                }
                tokio::time::sleep(POLL).await;
            };
            words.push((part, word));
            addresses.push(address);
        }
        addresses.push(self.address.clone());
        let start = unix_time(Instant::now() + NOTICE);
        let go = |((part, word), next)| {
            let message = format!("{word},{},{},{next}", start.as_micros(), self.address);
            self.post(format!("go-{part}"), message)
        };
        try_join_all(words.into_iter().zip(&addresses[1..]).map(go)).await?;
        let next = addresses[0].parse().ok();
        Ok((start, Neighbours { run: self.word.clone(), first: None, next }))
    }

    async fn follow(&self) -> Result<(Duration, Neighbours), Failure> {
        let (part, mut run) = (self.session.part.index, String::new());
        loop {
            if let Some(call) = self.read(CALL).await?.filter(|call| *call != run) {
                let message = format!("{call},{},{}", self.word, self.address);
                self.post(format!("ready-{part}"), message).await?;
                run = call;
            }
            if let Some([start, first, next]) = self.reply(&format!("go-{part}")).await? {
                let start = start.parse().map(Duration::from_micros).map_err(Failure::error)?;
                let (first, next) = (first.parse().ok(), next.parse().ok());
                return Ok((start, Neighbours { run, first, next }));
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// The other fields of a message whose first is our word.
    async fn reply<const N: usize>(&self, place: &str) -> Result<Option<[String; N]>, Failure> {
        let message = self.read(place).await?.unwrap_or_default();
        let mut fields = message.split(',').map(str::to_owned);
        let is_ours = fields.next().as_ref() == Some(&self.word);
        Ok(Vec::from_iter(fields).try_into().ok().filter(|_| is_ours))
    }

    async fn read(&self, place: &str) -> Result<Option<String>, Failure> {
        let request = Request { name: &name(place), ..Request::default() };
        match self.session.connection(0).head(&request).await {
            Ok(object) => Ok(object.write),
            Err(Failure::NotFound) => Ok(None),
            Err(failure) => Err(failure),
        }
    }

    async fn post(&self, place: String, message: String) -> Result<(), Failure> {
        let request = Request { name: &name(&place), ..Request::default() };
        let mut empty = Producer::new(Content::new(0, "", OpId::new(0, 0, 0)), Flow::free(0), None);
        self.session.connection(0).put(&request, &message, &mut empty).await.map(drop)
    }
}

pub(crate) fn name(place: &str) -> String {
    format!("{PREFIX}{place}")
}
