//! One pass over every connection and stream, in memory that does not grow with the streams.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use keelhaul_model::{BLOCK_SIZE, NodeId};
use keelhaul_mux::StreamSnapshot;

use crate::metrics::{Activity, Kind};
use crate::state::Gateway;
use crate::view::{Client, Connection, Disk, Memory, Stream, Tenant, Totals, View, Wait};

/// How many tenants, connections or disks are listed for each reason to list one.
const LISTED: usize = 16;
/// Likewise, streams.
const LISTED_STREAMS: usize = 8;

const PAGE_BYTES: u64 = BLOCK_SIZE as u64;

#[derive(Default)]
pub(super) struct Census {
    pub(super) total: Totals,
    pub(super) tenants: HashMap<String, Totals>,
    connections: Vec<(Arc<Client>, Totals)>,
    streams: Vec<StreamState>,
    /// Streams, by the id of the storage node that they wait for.
    disk_queues: HashMap<NodeId, u64>,
}

struct StreamState {
    client: Arc<Client>,
    activity: Arc<Activity>,
    memory_bytes: u64,
    wait: Wait,
    disk: Option<NodeId>,
    waited: Duration,
    is_stalled: bool,
}

impl Census {
    /// Counts everything, and lists what has `text` in it. Without one, it only counts.
    pub(super) fn take(gateway: &Gateway, text: Option<&str>) -> Self {
        let mut census = Self::default();
        let connections = gateway.observer.connections.lock().clone();
        let memory_is_short = gateway.node.budget().usage().waiting > 0;
        for (client, probe) in connections {
            let Some(snapshot) = probe.snapshot() else { continue };
            let memory_bytes = u64::from(snapshot.pages) * PAGE_BYTES;
            let mut totals = Totals { connections: 1, memory_bytes, ..Totals::default() };
            let names = [&client.tenant, &client.subject, &client.label, &client.address];
            let is_wanted = text.is_some_and(|text| names.iter().any(|name| name.contains(text)));
            let moment = (Instant::now(), gateway.observer.stall_after, memory_is_short);
            for stream in
                snapshot.streams.iter().filter_map(|it| StreamState::of(&client, it, moment))
            {
                totals.streams += 1;
                totals.stalled += u64::from(stream.is_stalled);
                *totals.waiting.entry(stream.wait).or_default() += 1;
                if let Some(node) = stream.disk {
                    *census.disk_queues.entry(node).or_default() += 1;
                }
                if is_wanted || text.is_some_and(|text| stream.mentions(text)) {
                    census.streams.push(stream);
                }
            }
            census.total.add(&totals);
            census.tenants.entry(client.tenant.clone()).or_default().add(&totals);
            if is_wanted {
                census.connections.push((client, totals));
            }
            if census.streams.len() > 1024 {
                census.thin_streams();
            }
        }
        census.thin_streams();
        census
    }

    /// Thousands of slow clients must not crowd out the three streams that wait for a disk.
    fn thin_streams(&mut self) {
        let mut kept = take_top(&mut self.streams, LISTED_STREAMS, |stream| stream.memory_bytes);
        for wait in Wait::ALL {
            let mut alike: Vec<_> = self.streams.extract_if(.., |it| it.wait == wait).collect();
            kept.extend(take_top(&mut alike, LISTED_STREAMS, |stream| stream.waited));
        }
        self.streams = kept;
    }

    pub(super) fn into_view(self, gateway: &Gateway) -> View {
        let map = gateway.maps.borrow().clone();
        let name_of = |id| map.storage_nodes.iter().find(|node| node.id == id).map(|it| &it.name);
        let disk = |node: &keelhaul_model::cluster::StorageNode| {
            let latencies = gateway.storage.latencies(node.id);
            let [read_ms, write_ms] = latencies.map(|it| it.map(|it| it.as_secs_f64() * 1e3));
            let waiting = self.disk_queues.get(&node.id).copied().unwrap_or(0);
            Disk { name: node.name.clone(), read_ms, write_ms, waiting }
        };
        let mut disks: Vec<_> = map.storage_nodes.iter().map(disk).collect();
        let mut used: Vec<_> = disks.iter().map(Disk::latency_ms).filter(|ms| *ms > 0.0).collect();
        used.sort_unstable_by(f64::total_cmp);
        let mut listed = take_top(&mut disks, LISTED, |disk| (disk.latency_ms() * 1e3) as u64);
        listed.extend(take_top(&mut disks, LISTED, |disk| disk.waiting));

        let usage = gateway.node.budget().usage();
        let stream = |stream: StreamState| {
            let disk = stream.disk.and_then(name_of).cloned();
            stream.show(disk)
        };
        View {
            gateway: gateway.node.name().to_owned(),
            memory: Memory {
                limit_bytes: usage.limit,
                data_bytes: usage.held,
                credit_bytes: usage.granted,
                overhead_bytes: usage.overhead,
                waiters: usage.waiting,
            },
            total: self.total,
            tenants: notable(self.tenants.into_iter().collect())
                .map(|(name, totals)| Tenant { name, totals })
                .collect(),
            connections: notable(self.connections)
                .map(|(client, totals)| Connection { client: Client::clone(&client), totals })
                .collect(),
            streams: self.streams.into_iter().map(stream).collect(),
            disks: listed,
            typical_disk_ms: used.get(used.len().saturating_sub(1) / 2).copied().unwrap_or(0.0),
            ..View::default()
        }
    }
}

impl StreamState {
    fn of(
        client: &Arc<Client>,
        stream: &StreamSnapshot,
        (now, stall_after, memory_is_short): (Instant, Duration, bool),
    ) -> Option<Self> {
        let activity = stream.label.clone().downcast::<Activity>().ok();
        // Operators' own requests are left out.
        let activity = activity.filter(|activity| !matches!(activity.kind, Kind::Admin))?;
        let (wait, since, disk) = match activity.waits.oldest() {
            Some((since, node)) => (Wait::Disk, since, Some(node)),
            None => (activity.wait(stream, memory_is_short), activity.moved_at(), None),
        };
        let waited = now.saturating_duration_since(since);
        Some(Self {
            client: client.clone(),
            memory_bytes: u64::from(stream.receiving_pages + activity.sending_pages()) * PAGE_BYTES,
            // A client that has stopped reading its socket is stalled as well.
            is_stalled: matches!(wait, Wait::Client | Wait::Network) && waited >= stall_after,
            activity,
            wait,
            disk,
            waited,
        })
    }

    fn mentions(&self, text: &str) -> bool {
        self.activity.object.contains(text) || u64::from_str_radix(text, 16) == Ok(self.activity.id)
    }

    fn show(self, disk: Option<String>) -> Stream {
        Stream {
            client: Client::clone(&self.client),
            request: format!("{:016x}", self.activity.id),
            operation: self.activity.kind.name().to_owned(),
            object: self.activity.object().to_owned(),
            moved_bytes: self.activity.moved_bytes(),
            memory_bytes: self.memory_bytes,
            waiting_for: self.wait,
            disk,
            waited_ms: self.waited.as_millis() as u64,
            stalled: self.is_stalled,
        }
    }
}

/// Those with the most memory, and of the rest, those with the most stalled streams.
fn notable<T>(mut all: Vec<(T, Totals)>) -> impl Iterator<Item = (T, Totals)> {
    let largest = take_top(&mut all, LISTED, |(_, totals)| totals.memory_bytes);
    largest.into_iter().chain(take_top(&mut all, LISTED, |(_, it)| (it.stalled, it.streams)))
}

/// Removes the `count` items that have the highest keys.
fn take_top<T, K: Ord>(items: &mut Vec<T>, count: usize, key: impl Fn(&T) -> K) -> Vec<T> {
    let rest = items.len().saturating_sub(count);
    if rest > 0 {
        items.select_nth_unstable_by_key(rest - 1, key);
    }
    items.split_off(rest)
}
