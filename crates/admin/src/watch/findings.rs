//! Says in words what an operator would otherwise have to read out of the tables.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keelhaul_gateway::view::{Totals, Wait};
use serde::Serialize;

use super::overview::{On, Overview};
use super::words::{self, bytes, count, time};

/// The most findings of one kind. In an outage, the first few say it all.
const MOST: usize = 3;

/// A disk is slow if it takes this long, and this many times as long as the typical one.
const SLOW_MS: f64 = 100.0;
const SLOW_FACTOR: f64 = 5.0;

/// A wait for the cluster that is worth a mention.
const LONG_WAIT_MS: u64 = 1000;

#[derive(Serialize)]
pub(super) struct Finding {
    pub(super) kind: &'static str,
    /// A node's name or a client's, if it is down to one.
    pub(super) culprit: Option<String>,
    pub(super) text: String,
}

/// The cluster's own troubles come before its clients'.
pub(super) fn draw(overview: &Overview) -> Vec<Finding> {
    let kinds = [
        unhealthy,
        unserved_requests,
        silent_gateways,
        slow_disks,
        long_waits,
        short_memory,
        stalled_clients,
    ];
    kinds.into_iter().flat_map(|kind| kind(overview).into_iter().take(MOST)).collect()
}

fn finding(kind: &'static str, culprit: Option<&str>, text: String) -> Finding {
    Finding { kind, culprit: culprit.map(str::to_owned), text }
}

fn unhealthy(overview: &Overview) -> Vec<Finding> {
    let problems = overview.cluster.report.problems.iter();
    problems.map(|problem| finding("unhealthy", None, problem.clone())).collect()
}

fn unserved_requests(overview: &Overview) -> Vec<Finding> {
    let now = &overview.now;
    let kinds = [
        ("overloaded", now.refusals, "are refused as busy"),
        ("failing requests", now.failures, "fail or time out"),
    ];
    let tell = |(kind, rate, what): (_, f64, _)| {
        finding(kind, None, format!("{rate:.1} of {:.1} requests a second {what}", now.requests))
    };
    kinds.into_iter().filter(|(_, rate, _)| *rate > 0.0).map(tell).collect()
}

fn silent_gateways(overview: &Overview) -> Vec<Finding> {
    let silent = overview.gateways.iter().filter_map(|it| Some((&it.name, it.problem.as_ref()?)));
    let tell = |(name, problem): (&String, _)| {
        finding("silent gateway", Some(name), format!("is missing from these figures: {problem}"))
    };
    silent.map(tell).collect()
}

fn slow_disks(overview: &Overview) -> Vec<Finding> {
    let (typical, mut findings) = (overview.typical_disk_ms, Vec::new());
    for disk in &overview.disks {
        if disk.latency_ms() >= SLOW_MS.max(SLOW_FACTOR * typical) {
            let call = if disk.write_ms >= disk.read_ms { "write" } else { "read" };
            let (took, typical) = (time(disk.latency_ms()), time(typical));
            let mut text = format!("takes {took} over a {call}; the typical node takes {typical}");
            if disk.waiting > 0 {
                text += &format!(". It holds up {}", count(disk.waiting, "stream"));
            }
            findings.push(finding("slow disk", Some(&disk.name), text));
        }
    }
    if typical >= SLOW_FACTOR * SLOW_MS {
        let text = format!("even the typical storage node takes {} over a call", time(typical));
        findings.push(finding("slow storage", None, text));
    }
    findings
}

fn long_waits(overview: &Overview) -> Vec<Finding> {
    // A list, or the joining of many parts, may rightly take long.
    let lookups = overview.streams.iter().filter(|On { it, .. }| {
        it.waiting_for == Wait::Catalog && !it.object.is_empty() && it.waited_ms >= LONG_WAIT_MS
    });
    let tell = |longest: u64| {
        let streams = count(overview.total.waiting_for(Wait::Catalog), "stream");
        let text = format!("holds up {streams}, for up to {}", time(longest as f64));
        finding("slow catalog", None, text)
    };
    lookups.map(|on| on.it.waited_ms).max().map(tell).into_iter().collect()
}

fn short_memory(overview: &Overview) -> Vec<Finding> {
    let mut findings = Vec::new();
    for gateway in overview.gateways.iter().filter(|gateway| gateway.memory.waiters > 0) {
        let mut text = format!("has {} in line for memory", gateway.memory.waiters);
        if let Some(tenant) = gateway.tenants.first() {
            let held = bytes(tenant.totals.memory_bytes as f64);
            text += &format!("; tenant {} holds the most, {held}", tenant.name);
        }
        findings.push(finding("short of memory", Some(&gateway.name), text));
    }
    findings
}

/// A client has several connections, to several gateways, from one host.
fn stalled_clients(overview: &Overview) -> Vec<Finding> {
    let mut clients = BTreeMap::<_, Totals>::new();
    for On { it, .. } in overview.connections.iter().filter(|on| on.it.totals.stalled > 0) {
        let host = it.client.address.rsplit_once(':').map_or("", |(host, _)| host);
        clients.entry((words::client(&it.client), host)).or_default().add(&it.totals);
    }
    let mut clients: Vec<_> = clients.into_iter().collect();
    clients.sort_by_key(|(_, totals)| Reverse(totals.stalled));
    // Gateways list only so many connections.
    let is_all = clients.iter().map(|(_, it)| it.stalled).sum::<u64>() == overview.total.stalled;
    let some = if is_all { "" } else { "at least " };
    let tell = |((name, host), totals): ((String, _), Totals)| {
        let (streams, held) = (count(totals.stalled, "stream"), bytes(totals.memory_bytes as f64));
        let text = format!("at {host} has stopped moving {some}{streams}, and holds {some}{held}");
        finding("stalled client", Some(&name), text)
    };
    clients.into_iter().map(tell).collect()
}

#[cfg(test)]
mod tests {
    use keelhaul_gateway::view::{Disk, View};

    use super::super::overview::LatestReport;
    use super::*;

    /// The culprits when three gateways find that one disk takes so long, and the rest `typical`.
    fn culprits(latencies: [f64; 3], typical_disk_ms: f64) -> Vec<Option<String>> {
        let view = |ms| {
            let disks = vec![Disk { name: "one".into(), write_ms: Some(ms), ..Disk::default() }];
            (String::new(), Ok(View { disks, typical_disk_ms, ..View::default() }))
        };
        let overview = Overview::new(LatestReport::default(), latencies.map(view).into());
        overview.findings.into_iter().map(|finding| finding.culprit).collect()
    }

    #[test]
    fn a_disk_is_blamed_only_if_it_alone_is_slow_and_for_most_gateways() {
        assert_eq!(culprits([900.0, 800.0, 3.0], 4.0), [Some("one".to_owned())]);
        assert_eq!(culprits([900.0, 3.0, 3.0], 4.0), []);
        assert_eq!(culprits([30.0; 3], 1.0), []);
        assert_eq!(culprits([900.0; 3], 700.0), [None]);
    }
}
