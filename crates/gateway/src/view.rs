//! What a gateway shows an operator: the JSON that answers `AdminView` (O-54).
//!
//! Totals cover everything. Lists keep only the entries that stand out, so a view is some tens of
//! kilobytes however many streams and nodes there are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A gateway at one moment, and its last minutes.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct View {
    /// The gateway's name.
    pub gateway: String,
    /// Its budget.
    pub memory: Memory,
    /// All its connections together.
    pub total: Totals,
    /// The tenants with the most memory, and with the most stalled streams.
    pub tenants: Vec<Tenant>,
    /// Likewise, the connections.
    pub connections: Vec<Connection>,
    /// The streams with the most memory, and those that have waited longest for each thing.
    pub streams: Vec<Stream>,
    /// The storage nodes that are slowest, and most waited for.
    pub disks: Vec<Disk>,
    /// The median of [`Disk::latency_ms`] over all storage nodes.
    pub typical_disk_ms: f64,
    /// One for each second, oldest first.
    pub history: Vec<Second>,
    /// The names with the most requests in the last seconds, the busiest first.
    pub hot_names: Vec<HotName>,
}

/// A name that takes many requests.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct HotName {
    /// Whose it is.
    pub tenant: String,
    /// `bucket/name`, cut short if it is long.
    pub object: String,
    /// Puts, gets, heads and deletes a second, as estimated from a sample.
    pub requests: f64,
}

/// Where a budget has gone. The parts add up to at most the limit.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Memory {
    /// The budget.
    pub limit_bytes: u64,
    /// Pages that hold bytes.
    pub data_bytes: u64,
    /// Pages set aside, as credit or for reads.
    pub credit_bytes: u64,
    /// Charges for connections and stream slots.
    pub overhead_bytes: u64,
    /// How many are in line for memory.
    pub waiters: u64,
}

/// What keeps a stream from moving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// Its client, to send more, or to read what it was sent.
    Client,
    /// Its connection's socket, to take what is queued.
    Network,
    /// Credit, or pages to read into, for which the gateway has no memory.
    Credit,
    /// A storage node.
    Disk,
    /// The catalog.
    Catalog,
    /// Only its turn on a core.
    Cpu,
    /// Some client, to write the name that it wants or watches.
    Write,
}

impl Wait {
    /// In order.
    pub const ALL: [Self; 7] = [
        Self::Client,
        Self::Network,
        Self::Credit,
        Self::Disk,
        Self::Catalog,
        Self::Cpu,
        Self::Write,
    ];

    /// As in JSON and in metrics.
    pub fn name(self) -> &'static str {
        ["client", "network", "credit", "disk", "catalog", "cpu", "write"][self as usize]
    }
}

/// Some connections and their streams, added up.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Totals {
    /// How many connections.
    pub connections: u64,
    /// How many streams.
    pub streams: u64,
    /// Their pages, filled or not.
    pub memory_bytes: u64,
    /// The streams that wait for their client, and have not moved for the gateway's `stall_after`.
    pub stalled: u64,
    /// How many streams wait for each thing.
    pub waiting: BTreeMap<Wait, u64>,
}

impl Totals {
    /// Counts `other` in.
    pub fn add(&mut self, other: &Self) {
        self.connections += other.connections;
        self.streams += other.streams;
        self.memory_bytes += other.memory_bytes;
        self.stalled += other.stalled;
        for (wait, count) in &other.waiting {
            *self.waiting.entry(*wait).or_default() += count;
        }
    }

    /// How many streams wait for this.
    pub fn waiting_for(&self, wait: Wait) -> u64 {
        self.waiting.get(&wait).copied().unwrap_or(0)
    }
}

/// One tenant.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Tenant {
    /// As in its tokens.
    pub name: String,
    /// Its connections.
    #[serde(flatten)]
    pub totals: Totals,
}

/// Who is at the other end of a connection.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Client {
    /// From its token.
    pub tenant: String,
    /// From its token.
    pub subject: String,
    /// What it calls itself.
    pub label: String,
    /// `ip:port`.
    pub address: String,
}

/// One connection.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Connection {
    /// Whose it is.
    pub client: Client,
    /// Its streams.
    #[serde(flatten)]
    pub totals: Totals,
}

/// One request that is being served.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Stream {
    /// Whose it is.
    pub client: Client,
    /// Its id, as in the logs.
    pub request: String,
    /// As in the metrics.
    pub operation: String,
    /// `bucket/name`, cut short if it is long. Empty unless it is about one object.
    pub object: String,
    /// How much of its body has moved.
    pub moved_bytes: u64,
    /// Its pages, filled or not.
    pub memory_bytes: u64,
    /// What keeps it from moving.
    pub waiting_for: Wait,
    /// Which storage node, if that is one.
    pub disk: Option<String>,
    /// Since that node was asked; or else since the stream last moved.
    pub waited_ms: u64,
    /// See [`Totals::stalled`].
    pub stalled: bool,
}

/// A storage node, as gateways feel it.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Disk {
    /// The node's name.
    pub name: String,
    /// A moving average, if there were reads lately.
    pub read_ms: Option<f64>,
    /// Likewise, of the writes that wait for a sync.
    pub write_ms: Option<f64>,
    /// The streams whose oldest call is to this node.
    pub waiting: u64,
}

impl Disk {
    /// The worse of its two latencies.
    pub fn latency_ms(&self) -> f64 {
        self.read_ms.unwrap_or(0.0).max(self.write_ms.unwrap_or(0.0))
    }
}

/// What happened in one second.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Second {
    /// From clients.
    pub uploaded_bytes: u64,
    /// To clients.
    pub downloaded_bytes: u64,
    /// That ended.
    pub requests: u64,
    /// Those of them that the cluster failed, or did not answer in time.
    pub failures: u64,
    /// Those of them that were refused because of overload.
    #[serde(default)]
    pub refusals: u64,
    /// Downloads of up to 256 KiB, until their first bytes.
    pub small_gets: Latencies,
    /// Uploads of up to 256 KiB, from their last bytes.
    pub small_puts: Latencies,
}

impl Second {
    /// Counts another gateway's second in.
    pub fn add(&mut self, other: &Self) {
        self.uploaded_bytes += other.uploaded_bytes;
        self.downloaded_bytes += other.downloaded_bytes;
        self.requests += other.requests;
        self.failures += other.failures;
        self.refusals += other.refusals;
        self.small_gets.add(&other.small_gets);
        self.small_puts.add(&other.small_puts);
    }
}

/// A histogram, because percentiles of gateways could not be combined: the count in each bucket
/// that has any.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Latencies(pub BTreeMap<u8, u64>);

impl Latencies {
    /// Two buckets to a doubling, from 250 microseconds to 11 seconds.
    pub(crate) const BUCKETS: usize = 32;
    const FIRST_MS: f64 = 0.25;

    pub(crate) fn bucket(milliseconds: f64) -> usize {
        ((2.0 * (milliseconds / Self::FIRST_MS).log2()).ceil() as usize).min(Self::BUCKETS - 1)
    }

    /// Counts `other` in.
    pub fn add(&mut self, other: &Self) {
        for (bucket, count) in &other.0 {
            *self.0.entry(*bucket).or_default() += count;
        }
    }

    /// The upper end of the bucket that holds this quantile. `None` if nothing was counted.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let (rank, mut seen) = (self.0.values().sum::<u64>() as f64 * quantile, 0);
        let (bucket, _) = self.0.iter().find(|(_, count)| {
            seen += **count;
            seen as f64 >= rank
        })?;
        Some(Self::FIRST_MS * (f64::from(*bucket) / 2.0).exp2())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_errs_upwards_and_by_less_than_half() {
        let of = |ms, count| Latencies([(Latencies::bucket(ms) as u8, count)].into());
        let mut latencies = of(3.0, 98);
        latencies.add(&of(700.0, 2));
        assert!((3.0..4.3).contains(&latencies.quantile_ms(0.5).unwrap()));
        assert!((700.0..1000.0).contains(&latencies.quantile_ms(0.99).unwrap()));
        assert_eq!(Latencies::default().quantile_ms(0.5), None);
        assert_eq!([0.0, 1e9].map(Latencies::bucket), [0, Latencies::BUCKETS - 1]);
    }
}
