//! What a run's operations share: the clients, the keys and the history.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use rand::RngCore;

use crate::Error;
use crate::history::{Header, History};
use crate::keys::Keys;
use crate::live::Channels;
use crate::meter::StreamGauge;
use crate::peers::Peers;
use crate::rng::SplitMix;
use crate::store::{Client, Connection, Connector, Shape, Target};
use crate::timeline::{clock_name, unix_time};
use crate::workload::{Op, Part, Workload};

const HISTORY_FORMAT: u32 = 1;

/// How many connections are brought up at a time.
const CONCURRENT_DIALS: usize = 32;

pub(crate) struct Session {
    pub workload: Workload,
    pub part: Part,
    pub bucket: String,
    pub new_bucket: bool,
    /// 0 for the run that made the bucket, so that the seed alone fixes what it writes. A later
    /// run must not repeat those writes.
    pub run: u64,
    /// This part's. Never empty.
    pub clients: Vec<Client>,
    pub sets: Vec<Keys>,
    pub gauge: Arc<StreamGauge>,
    pub history: Option<History>,
    /// Set once the parts have met, if there are several and a history is kept.
    pub peers: OnceLock<Arc<Peers>>,
    /// Set when the load starts.
    pub channels: OnceLock<Channels>,
}

/// Whether a session may make its bucket.
pub(crate) enum Bucket {
    Make(String),
    /// `follows` names the clocks of the sessions that have ended in it.
    Existing {
        name: String,
        follows: BTreeSet<String>,
    },
}

impl Session {
    pub(crate) async fn open(
        workload: Workload,
        part: Part,
        target: &Target,
        bucket: Bucket,
        history: Option<&Path>,
    ) -> Result<Self, Error> {
        // Every part says so, or those that have clients would wait for one that has none.
        if part.count > workload.clients {
            return Err(Error::TooManyParts);
        }
        let (Bucket::Make(name) | Bucket::Existing { name, .. }) = &bucket;
        let gauge = Arc::<StreamGauge>::default();
        let connector = Connector::new(target, name, gauge.clone())?;
        let client = |number| {
            connector.client(&Shape {
                number,
                places: workload.connections_per_client,
                streams: workload.streams_of(number, |_| true),
                slow_downloads: workload.streams_of(number, |c| c.is_slow() && c.op != Op::Put),
                pipes: workload.streams_of(number, |class| class.unknown_length),
            })
        };
        let clients: Vec<_> = part.share(workload.clients).map(client).collect::<Result<_, _>>()?;
        let first = &clients[0].connections[0];
        let (new_bucket, follows) = match &bucket {
            Bucket::Make(_) => (
                first
                    .make_bucket(workload.feed.is_some())
                    .await
                    .map_err(Error::store("make the bucket"))?,
                BTreeSet::new(),
            ),
            Bucket::Existing { follows, .. } => (false, follows.clone()),
        };
        let header = Header {
            format: HISTORY_FORMAT,
            bucket: name.clone(),
            new_bucket,
            part,
            seed: workload.seed,
            workload: workload.text.clone(),
            clock: clock_name(),
            follows,
            feed_readers: workload.feed.map_or(0, |feed| feed.readers),
        };
        Ok(Self {
            part,
            bucket: name.clone(),
            new_bucket,
            run: if new_bucket { 0 } else { unix_time(Instant::now()).as_micros() as u64 },
            clients,
            sets: (0..workload.sets.len()).map(|set| Keys::new(&workload, set, part)).collect(),
            gauge,
            history: history.map(|path| History::append(path, &header)).transpose()?,
            peers: OnceLock::new(),
            channels: OnceLock::new(),
            workload,
        })
    }

    pub(crate) fn clients_picked(&self, share: f64) -> impl Iterator<Item = &Client> {
        self.clients.iter().filter(move |client| self.workload.picks(share, client.number))
    }

    /// The connections in turn, for work that belongs to none of them.
    pub(crate) fn connection(&self, turn: usize) -> &Connection {
        let connections = &self.clients[turn % self.clients.len()].connections;
        &connections[turn / self.clients.len() % connections.len()]
    }

    /// Waits until every connection is up.
    pub(crate) async fn ready(&self) -> Result<(), Error> {
        let connections = self.clients.iter().flat_map(|client| &client.connections);
        let dials = stream::iter(connections).map(Connection::ready);
        dials
            .buffer_unordered(CONCURRENT_DIALS)
            .try_collect()
            .await
            .map_err(Error::store("connect"))
    }

    pub(crate) fn close(&self) -> Result<(), Error> {
        self.history.as_ref().map_or(Ok(()), History::finish)
    }
}

/// The same for every run whose keys have the same names and sizes, and so can share objects.
pub(crate) fn bucket_name(workload: &Workload) -> String {
    let mut rng = SplitMix::new(workload.seed).named(&workload.name);
    for set in &workload.sets {
        rng = rng.named(&set.name).fork(set.count.into()).named(&format!("{:?}", set.size));
    }
    let plain = |c: char| if c.is_ascii_alphanumeric() { c.to_ascii_lowercase() } else { '-' };
    let name: String = workload.name.chars().take(40).map(plain).collect();
    format!("bench-{name}-{:08x}", rng.next_u32())
}
