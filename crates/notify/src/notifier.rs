//! Reads events, posts them, and saves its place.

use std::panic::resume_unwind;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use keelhaul_client::{Client, ErrorKind};
use keelhaul_feed::{Pages, Row, cursor_from_now, decode, encode, ms_before};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::mirror::Place;
use keelhaul_model::now_ms;
use serde_json::json;
use tokio::sync::{Mutex, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout};

use crate::outbox::{Letter, Mark, Outbox};
use crate::source::{Source, lacks_bucket};
use crate::{Metrics, Receiver};

/// How often the place is brought up to date, in memory and in the cluster.
const REVIEW_EVERY: Duration = Duration::from_millis(50);
const SAVE_EVERY: Duration = Duration::from_secs(1);

/// How long a notifier that is stopped waits for its posts, and then for its last save.
const LAST_TIME: Duration = Duration::from_secs(3);

/// An outage fails many posts at once, and one line says enough.
const WARN_EVERY: Duration = Duration::from_secs(5);

/// Why a notifier cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The bucket has no feed.
    #[error("the bucket keeps no feed: give it one with `keelhaul bucket set --feed`")]
    NoFeed,
    /// The feed or the list was refused.
    #[error("cannot read the bucket")]
    Reading(#[source] keelhaul_client::Error),
    /// Its place was.
    #[error(
        "cannot keep the notifier's place, which takes read, list and manage on the whole bucket"
    )]
    Place(#[source] keelhaul_client::Error),
    /// The two would skip each other's events.
    #[error(
        "a notifier with another receiver or other patterns has this name: give each its own, or replace that one with --take-over"
    )]
    NameIsTaken,
}

/// What a [`Notifier`] tells of, and how.
pub struct Options {
    /// The bucket's name.
    pub bucket: String,
    /// Only names that begin with this.
    pub prefix: String,
    /// Says whether to tell of a name, which is given without the prefix's folders.
    pub admit: Box<dyn Fn(&str) -> bool + Send + Sync>,
    /// Its place is kept under this, together with the prefix.
    pub name: String,
    /// Describes the receiver and `admit`. Only notifiers that agree in this may run under one name.
    pub audience: String,
    /// Whether to go on from the place of another audience, whose notifier then ends.
    pub takes_over: bool,
    /// If it has no place yet, whether to announce the objects that are there already.
    pub announces_existing: bool,
    /// The most posts at a time.
    pub posts: usize,
    /// The most events in one.
    pub batch: usize,
}

/// Tells a receiver of a bucket's changes.
pub struct Notifier<R> {
    client: Client,
    receiver: Arc<R>,
    options: Options,
    metrics: Metrics,
    row: Mutex<Row>,
    /// Every change before this has been delivered.
    place: watch::Sender<Place>,
}

type Posts = JoinSet<(Vec<Letter>, Result<(), String>)>;

impl<R: Receiver> Notifier<R> {
    /// It takes no request.
    pub fn new(client: Client, receiver: R, options: Options, metrics: Metrics) -> Self {
        let row = Mutex::new(row(&client, &options.bucket, &options.prefix, &options.name));
        Self { client, receiver: receiver.into(), options, metrics, row, place: Default::default() }
    }

    /// Finds its place, or saves its first. No change after that is missed.
    pub async fn begin(&self) -> Result<(), Error> {
        let Options { bucket, prefix, announces_existing, .. } = &self.options;
        let saved = self.row.lock().await.load().await.map_err(Error::of_reading)?.0;
        let mut sum = BodySum::default();
        sum.update(self.options.audience.as_bytes());
        let audience = sum.checksum;
        let place = match saved {
            Some(place) => place,
            None => Place {
                cursor: cursor_from_now(&self.client, bucket, prefix)
                    .await
                    .map_err(Error::of_reading)?,
                compared_to: announces_existing.then(String::new),
                began_ms: now_ms(),
                ..Place::default()
            },
        };
        self.place.send_replace(Place { audience, ..place });
        self.save(self.options.takes_over).await
    }

    /// After [`begin`](Self::begin), delivers events until `stop` resolves. It outlasts any outage.
    pub async fn run(&self, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let outcome = tokio::select! {
            outcome = self.deliver(stop) => outcome,
            error = self.keep_saving() => return Err(error),
        };
        _ = timeout(LAST_TIME, self.save(false)).await;
        outcome
    }

    async fn deliver(&self, stop: impl Future<Output = ()>) -> Result<(), Error> {
        let Options { bucket, prefix, admit, .. } = &self.options;
        let Place { cursor, compared_to: listed_to, .. } = self.place.borrow().clone();
        let mark = Mark { cursor: cursor.clone(), listed_to, passed: None };
        let pages = Pages {
            client: self.client.clone(),
            bucket: bucket.clone(),
            prefix: prefix.clone(),
            cursor,
        };
        let next = |mut source: Source| async { Some((source.next().await, source)) };
        let (mut source, mut stop) =
            (pin!(stream::unfold(Source::new(pages, mark.clone()), next)), pin!(stop));
        let (mut outbox, mut posts, mut warned) = (Outbox::new(mark), Posts::new(), None);
        let folders = prefix.rfind('/').map_or(0, |slash| slash + 1);
        let mut reviews = interval(REVIEW_EVERY);
        reviews.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            while posts.len() < self.options.posts
                && let Some(letters) = outbox.take(self.options.batch, Instant::now())
            {
                self.post(&mut posts, letters);
            }
            let due = outbox.next_due().filter(|_| posts.len() < self.options.posts);
            tokio::select! {
                Some(read) = source.next(), if outbox.has_room() => {
                    let (mut events, mark) = read.map_err(Error::of_reading)?;
                    events.retain(|it| it.is_gap || it.name.get(folders..).is_some_and(admit));
                    outbox.add(events, mark);
                }
                Some(ended) = posts.join_next() => self.end(&mut outbox, ended, &mut warned),
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {}
                _ = reviews.tick() => self.review(&outbox),
                () = &mut stop => break,
            }
        }
        let last = Instant::now() + LAST_TIME;
        while let Ok(Some(ended)) = tokio::time::timeout_at(last, posts.join_next()).await {
            self.end(&mut outbox, ended, &mut warned);
        }
        self.review(&outbox);
        Ok(())
    }

    fn post(&self, posts: &mut Posts, letters: Vec<Letter>) {
        let (receiver, bucket, name) =
            (self.receiver.clone(), self.options.bucket.clone(), self.options.name.clone());
        posts.spawn(async move {
            let records = Vec::from_iter(letters.iter().map(|it| it.event.record(&bucket, &name)));
            let outcome = receiver.post(json!({ "Records": records }).to_string().into()).await;
            (letters, outcome)
        });
    }

    fn end(
        &self,
        outbox: &mut Outbox,
        ended: Result<(Vec<Letter>, Result<(), String>), tokio::task::JoinError>,
        warned: &mut Option<Instant>,
    ) {
        let (letters, outcome) = ended.unwrap_or_else(|it| resume_unwind(it.into_panic()));
        let Err(error) = outcome else {
            self.metrics.delivered.inc_by(letters.len() as u64);
            return outbox.delivered(letters);
        };
        self.metrics.failures.inc();
        if warned.is_none_or(|it| it.elapsed() > WARN_EVERY) {
            let name = letters.first().map(|it| &it.event.name);
            tracing::warn!(
                name,
                error,
                "the receiver has not taken an event, which will be sent again"
            );
            *warned = Some(Instant::now());
        }
        outbox.failed(letters, Instant::now());
    }

    fn review(&self, outbox: &Outbox) {
        let Mark { cursor, listed_to, passed } = outbox.mark();
        self.place.send_modify(|place| {
            place.cursor.clone_from(cursor);
            place.compared_to.clone_from(listed_to);
            place.complete_ms = passed.map(ms_before).or(place.complete_ms);
            self.metrics.lag_seconds.set(place.lag_seconds());
        });
        self.metrics.listing.set(listed_to.is_some().into());
        self.metrics.pending.set(outbox.len() as i64);
    }

    async fn keep_saving(&self) -> Error {
        loop {
            sleep(SAVE_EVERY).await;
            match self.save(false).await {
                Ok(()) => {}
                Err(Error::Place(error)) if lacks_bucket(&error) => {}
                Err(Error::Place(error)) if !error.is_lasting() => {
                    tracing::warn!(%error, "cannot save the notifier's place yet");
                }
                Err(error) => return error,
            }
        }
    }

    /// A place is safe in place of any other with its audience: all that is before it has been delivered.
    /// Another audience's is replaced only on request, since no silence shows that its notifier has gone.
    async fn save(&self, takes_over: bool) -> Result<(), Error> {
        let mut row = self.row.lock().await;
        let place = Place { id: rand::random(), ..self.place.borrow().clone() };
        let edit = |found: &[u8]| match decode(found) {
            Some(it) if is_anothers(&it, place.audience) && !takes_over => {
                (found.to_vec(), Err(Error::NameIsTaken))
            }
            _ => (encode(place.clone()), Ok(())),
        };
        row.store(edit).await.map_err(Error::Place)?
    }
}

fn is_anothers(place: &Place, audience: u64) -> bool {
    ![0, audience].contains(&place.audience)
}

/// Removes a notifier's place, and says whether it had one.
pub async fn forget(
    client: &Client,
    bucket: &str,
    prefix: &str,
    name: &str,
) -> Result<bool, Error> {
    let mut row = row(client, bucket, prefix, name);
    let had_one = row.load().await.map_err(Error::of_reading)?.0.is_some();
    row.store(|_| (Vec::new(), had_one)).await.map_err(Error::Place)
}

fn row(client: &Client, bucket: &str, prefix: &str, name: &str) -> Row {
    let route = format!("notify {name} of kh://{bucket}/{}", prefix.escape_debug());
    Row::new(client.clone(), bucket.to_owned(), route)
}

impl Error {
    fn of_reading(error: keelhaul_client::Error) -> Self {
        if error.kind() == ErrorKind::NoFeed { Self::NoFeed } else { Self::Reading(error) }
    }
}
