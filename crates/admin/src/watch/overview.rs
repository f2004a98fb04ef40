//! The keeper's report and every gateway's view, as one overview of the cluster.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keelhaul_gateway::view::{
    Connection, Disk, HotName, Memory, Second, Stream, Tenant, Totals, View, Wait,
};
use keelhaul_keeper::status::Report;
use serde::Serialize;

use super::findings::{self, Finding};

/// The most tenants, connections or disks that are listed.
const LISTED: usize = 32;
/// The most streams that are listed for each thing that they can wait for.
const LISTED_STREAMS: usize = 16;
/// Rates and percentiles "now" are taken over this many seconds.
const NOW_SECONDS: usize = 5;
/// A name is hot if it takes this share of all requests, and this many a second. Below that rate
/// the gateways' samples say little.
const HOT_SHARE: f64 = 0.05;
const HOT_REQUESTS: f64 = 50.0;
const LISTED_NAMES: usize = 3;

/// What `keelhaul top --json` prints, and the page draws. Lists have the most telling first.
#[derive(Default, Serialize)]
pub struct Overview {
    pub(super) findings: Vec<Finding>,
    pub(super) cluster: LatestReport,
    pub(super) now: Rates,
    /// One for each second, oldest first.
    pub(super) history: Vec<Rates>,
    pub(super) hot_names: Vec<HotName>,
    pub(super) total: Totals,
    pub(super) gateways: Vec<Gateway>,
    pub(super) tenants: Vec<Tenant>,
    pub(super) connections: Vec<On<Connection>>,
    pub(super) streams: Vec<On<Stream>>,
    pub(super) disks: Vec<Disk>,
    pub(super) typical_disk_ms: f64,
}

/// The latest answer to `keelhaul admin status`.
#[derive(Clone, Default, Serialize)]
pub(super) struct LatestReport {
    /// No keeper has answered yet, so the report says nothing.
    pub(super) awaited: bool,
    #[serde(flatten)]
    pub(super) report: Report,
}

#[derive(Default, Serialize)]
pub(super) struct Gateway {
    pub(super) name: String,
    /// Why it gave no view.
    pub(super) problem: Option<String>,
    pub(super) memory: Memory,
    pub(super) now: Rates,
    #[serde(flatten)]
    pub(super) totals: Totals,
    /// Where its own memory has gone.
    pub(super) tenants: Vec<Tenant>,
}

/// Something on one gateway.
#[derive(Serialize)]
pub(super) struct On<T> {
    pub(super) gateway: String,
    #[serde(flatten)]
    pub(super) it: T,
}

/// Amounts are for one second. Latencies are of transfers of up to 256 KiB.
#[derive(Default, Serialize)]
pub(super) struct Rates {
    pub(super) uploaded_bytes: f64,
    pub(super) downloaded_bytes: f64,
    pub(super) requests: f64,
    pub(super) failures: f64,
    pub(super) refusals: f64,
    pub(super) get_p50_ms: Option<f64>,
    pub(super) get_p99_ms: Option<f64>,
    pub(super) put_p50_ms: Option<f64>,
    pub(super) put_p99_ms: Option<f64>,
}

impl LatestReport {
    pub(super) fn awaited() -> Self {
        Self { awaited: true, ..Self::default() }
    }

    pub(super) fn of(answer: anyhow::Result<Report>) -> Self {
        let missing = |error| Report {
            problems: vec![format!("there is no report: {error:#}")],
            ..Report::default()
        };
        Self { awaited: false, report: answer.unwrap_or_else(missing) }
    }
}

impl Rates {
    fn over(seconds: &[Second]) -> Self {
        let mut sum = Second::default();
        seconds.iter().for_each(|second| sum.add(second));
        let rate = |amount: u64| amount as f64 / seconds.len().max(1) as f64;
        Self {
            uploaded_bytes: rate(sum.uploaded_bytes),
            downloaded_bytes: rate(sum.downloaded_bytes),
            requests: rate(sum.requests),
            failures: rate(sum.failures),
            refusals: rate(sum.refusals),
            get_p50_ms: sum.small_gets.quantile_ms(0.5),
            get_p99_ms: sum.small_gets.quantile_ms(0.99),
            put_p50_ms: sum.small_puts.quantile_ms(0.5),
            put_p99_ms: sum.small_puts.quantile_ms(0.99),
        }
    }

    /// Whether every request that ended was served, or failed by its client's doing.
    pub(super) fn serves_all(&self) -> bool {
        self.failures + self.refusals == 0.0
    }

    fn lately(history: &[Second]) -> Self {
        Self::over(&history[history.len().saturating_sub(NOW_SECONDS)..])
    }
}

impl Overview {
    /// From the answers of the gateways at these addresses.
    pub(super) fn new(cluster: LatestReport, answers: Vec<(String, anyhow::Result<View>)>) -> Self {
        let (mut overview, mut views) = (Self { cluster, ..Self::default() }, Vec::new());
        for (address, answer) in answers {
            match answer {
                Ok(view) => views.push(view),
                Err(error) => {
                    let node =
                        overview.cluster.report.nodes.iter().find(|node| node.address == address);
                    let name = node.map_or(address, |node| node.name.clone());
                    let problem = Some(format!("{error:#}"));
                    overview.gateways.push(Gateway { name, problem, ..Gateway::default() });
                }
            }
        }
        overview.add_history(&views);
        overview.add_hot_names(&views);
        overview.add_disks(&views);
        overview.add_tenants(&views);
        views.into_iter().for_each(|view| overview.add_gateway(view));
        overview.sort();
        overview.findings = findings::draw(&overview);
        overview.connections.truncate(LISTED);
        overview.tenants.truncate(LISTED);
        overview.disks.truncate(LISTED);
        overview
    }

    /// Seconds are matched by their age, so no clocks need agree.
    fn add_history(&mut self, views: &[View]) {
        let longest = views.iter().map(|view| view.history.len()).max().unwrap_or(0);
        let mut history = vec![Second::default(); longest];
        for view in views {
            let pairs = history.iter_mut().rev().zip(view.history.iter().rev());
            pairs.for_each(|(sum, second)| sum.add(second));
        }
        self.now = Rates::lately(&history);
        self.history = history.chunks(1).map(Rates::over).collect();
    }

    fn add_hot_names(&mut self, views: &[View]) {
        let mut names = BTreeMap::new();
        for name in views.iter().flat_map(|view| &view.hot_names) {
            let none = || HotName { requests: 0.0, ..name.clone() };
            names.entry((&name.tenant, &name.object)).or_insert_with(none).requests +=
                name.requests;
        }
        let least = HOT_REQUESTS.max(HOT_SHARE * self.now.requests);
        self.hot_names.extend(names.into_values().filter(|name| name.requests >= least));
        self.hot_names.sort_by(|a, b| b.requests.total_cmp(&a.requests));
        self.hot_names.truncate(LISTED_NAMES);
    }

    /// The median over gateways, so that one gateway's bad link does not accuse a disk.
    fn add_disks(&mut self, views: &[View]) {
        let mut opinions = BTreeMap::<_, Vec<_>>::new();
        for disk in views.iter().flat_map(|view| &view.disks) {
            opinions.entry(&disk.name).or_default().push(disk);
        }
        self.disks.extend(opinions.into_iter().map(|(name, disks)| Disk {
            name: name.clone(),
            read_ms: median(disks.iter().filter_map(|disk| disk.read_ms)),
            write_ms: median(disks.iter().filter_map(|disk| disk.write_ms)),
            waiting: disks.iter().map(|disk| disk.waiting).sum(),
        }));
        let typical = views.iter().map(|view| view.typical_disk_ms).filter(|ms| *ms > 0.0);
        self.typical_disk_ms = median(typical).unwrap_or(0.0);
    }

    fn add_tenants(&mut self, views: &[View]) {
        let mut tenants = BTreeMap::<_, Totals>::new();
        for tenant in views.iter().flat_map(|view| &view.tenants) {
            tenants.entry(tenant.name.clone()).or_default().add(&tenant.totals);
        }
        self.tenants.extend(tenants.into_iter().map(|(name, totals)| Tenant { name, totals }));
    }

    fn add_gateway(&mut self, view: View) {
        let View { gateway: name, memory, total, mut tenants, connections, streams, .. } = view;
        let gateway = || name.clone();
        self.connections.extend(connections.into_iter().map(|it| On { gateway: gateway(), it }));
        self.streams.extend(streams.into_iter().map(|it| On { gateway: gateway(), it }));
        self.total.add(&total);
        tenants.sort_by_key(|tenant| Reverse(tenant.totals.memory_bytes));
        tenants.truncate(4);
        let now = Rates::lately(&view.history);
        self.gateways.push(Gateway { name, problem: None, memory, now, totals: total, tenants });
    }

    fn sort(&mut self) {
        let by_name = |name: &String| (name.len(), name.clone());
        // When they are too many to look through, the fullest disks come first.
        let are_many = self.cluster.report.nodes.len() > 2 * LISTED;
        self.cluster.report.nodes.sort_by_cached_key(|node| {
            let disk = node.disk.as_ref().filter(|_| are_many);
            let percent = disk.map(|it| it.used_bytes / (it.capacity_bytes / 100).max(1));
            (node.problem.is_none(), Reverse(percent), node.role.to_string(), by_name(&node.name))
        });
        self.gateways.sort_by_cached_key(|it| (it.problem.is_none(), by_name(&it.name)));
        self.tenants.sort_by_key(|tenant| Reverse(tenant.totals.memory_bytes));
        self.disks.sort_by(|a, b| b.latency_ms().total_cmp(&a.latency_ms()));
        // A stalled connection holds little, so the worst are put ahead of those that hold the most.
        self.connections.sort_by_key(|on| Reverse(on.it.totals.stalled));
        let worst = self.connections.iter().take(4).filter(|on| on.it.totals.stalled > 0).count();
        self.connections[worst..].sort_by_key(|on| Reverse(on.it.totals.memory_bytes));

        // The largest holders of memory are one kind, and each kind of wait is another.
        self.streams.sort_by_key(|on| Reverse(on.it.memory_bytes));
        let largest = self.streams.get(LISTED_STREAMS).map_or(0, |on| on.it.memory_bytes);
        interleave(&mut self.streams, |On { it, .. }| match it.memory_bytes {
            bytes if bytes > largest && it.waiting_for == Wait::Client => (None, Reverse(bytes)),
            _ => (Some(it.waiting_for), Reverse(it.waited_ms)),
        });
        self.streams.truncate(LISTED_STREAMS * Wait::ALL.len());
    }
}

/// Orders items by turns, the first of each kind and then the second, so that however few lines a
/// screen has, every kind gets some. `key` gives an item's kind, and its rank within that.
fn interleave<T, Kind: Ord, Rank: Ord>(items: &mut Vec<T>, key: impl Fn(&T) -> (Kind, Rank)) {
    items.sort_by_key(&key);
    let mut next_gateway = BTreeMap::<Kind, usize>::new();
    let mut turn = |item: &T| *next_gateway.entry(key(item).0).and_modify(|n| *n += 1).or_default();
    let mut turns: Vec<_> = items.drain(..).map(|item| (turn(&item), item)).collect();
    turns.sort_by_key(|(turn, _)| *turn);
    items.extend(turns.into_iter().map(|(_, item)| item));
}

fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
