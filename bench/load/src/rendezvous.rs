//! How the parts of a run agree when to start, with no channel but the store.
//!
//! Each message is the attribute of an empty object. Earlier runs have left theirs behind, so a
//! message counts only if it quotes a random word that its reader has just made up:
//!
//! 1. The leader posts its word in `call`.
//! 2. Part I posts the leader's word and its own in `ready-I`.
//! 3. When all have, the leader posts each part's word and the start time in `go-I`.

use std::time::{Duration, Instant};

use futures::future::try_join_all;

use crate::Error;
use crate::body::Producer;
use crate::content::{Content, OpId};
use crate::flow::Flow;
use crate::session::Session;
use crate::store::{Failure, Request};
use crate::timeline::unix_time;

const POLL: Duration = Duration::from_millis(100);

/// Time for every part to hear of the start, and to set up its streams.
const NOTICE: Duration = Duration::from_secs(3);

/// The other parts may be far behind with their prefill.
const TIMEOUT: Duration = Duration::from_secs(15 * 60);

/// Waits until every part has called this, and says when they all start.
pub(crate) async fn agree_on_start(session: &Session) -> Result<Instant, Error> {
    let board = Board { session, word: format!("{:x}", rand::random::<u64>()) };
    let agree =
        async { if session.part.index == 0 { board.lead().await } else { board.follow().await } };
    let agreed = tokio::time::timeout(TIMEOUT, agree).await;
    let start = agreed.unwrap_or_else(|_| Err(Failure::error("they did not come in 15 minutes")));
    let start = start.map_err(Error::store("meet the other parts"))?;
    // The machines' clocks decide, unless they are too far apart to be right.
    let now = Instant::now();
    Ok(now + start.saturating_sub(unix_time(now)).min(NOTICE))
}

struct Board<'a> {
    session: &'a Session,
    word: String,
}

impl Board<'_> {
    async fn lead(&self) -> Result<Duration, Failure> {
        self.post("call".to_owned(), self.word.clone()).await?;
        let mut words = Vec::new();
        for part in 1..self.session.part.count {
            loop {
                if let Some(word) = self.reply(&format!("ready-{part}")).await? {
                    break words.push((part, word));
                }
                tokio::time::sleep(POLL).await;
            }
        }
        let start = unix_time(Instant::now() + NOTICE);
        let go =
            |(part, word)| self.post(format!("go-{part}"), format!("{word}:{}", start.as_micros()));
        try_join_all(words.into_iter().map(go)).await?;
        Ok(start)
    }

    async fn follow(&self) -> Result<Duration, Failure> {
        let (part, mut answered) = (self.session.part.index, None);
        loop {
            let call = self.read("call").await?;
            if let Some(call) = call.filter(|call| answered.as_ref() != Some(call)) {
                self.post(format!("ready-{part}"), format!("{call}:{}", self.word)).await?;
                answered = Some(call);
            }
            if let Some(micros) = self.reply(&format!("go-{part}")).await? {
                return micros.parse().map(Duration::from_micros).map_err(Failure::error);
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// The rest of a message that quotes our word.
    async fn reply(&self, place: &str) -> Result<Option<String>, Failure> {
        let message = self.read(place).await?.unwrap_or_default();
        let quoting = message.split_once(':').filter(|(word, _)| *word == self.word);
        Ok(quoting.map(|(_, rest)| rest.to_owned()))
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

/// No set's prefix has a full stop in it.
fn name(place: &str) -> String {
    format!("bench.parts/{place}")
}
