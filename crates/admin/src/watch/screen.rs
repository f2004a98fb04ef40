//! A [`Overview`] as lines of text.

use keelhaul_gateway::view::{HotName, Totals, Wait};
use keelhaul_keeper::status::{Capacity, Work, WorkKind};

use super::overview::{On, Overview, Rates};
use super::words::{self, bytes, time};
use crate::printable;

/// Clients choose their own names, and must not push the columns after them off the screen.
const MAX_CELL_CHARS: usize = 40;
const SPARK_SECONDS: usize = 60;

/// How a line is to be coloured.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tone {
    /// Ordinary text.
    Plain,
    /// The title of a table.
    Heading,
    /// All is well.
    Good,
    /// Something needs attention.
    Bad,
}

/// One line of the screen.
pub type Line = (Tone, String);

/// A table that the screen can show.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Section {
    /// Each gateway's traffic and memory.
    Gateways,
    /// The storage nodes, as the gateways find them.
    Disks,
    /// Each tenant's use.
    Tenants,
    /// Clients' connections.
    Connections,
    /// Open streams.
    Streams,
    /// The catalog's shards.
    Shards,
    /// The nodes, as the keeper finds them.
    Nodes,
    /// The repairs, moves and audit that are under way.
    Work,
    /// What tenants and buckets hold, and their quotas.
    Holdings,
}

impl Section {
    /// The shards and the nodes are too many, and too dull while they are up, to share a screen.
    pub const OVERVIEW: [Self; 5] =
        [Self::Gateways, Self::Disks, Self::Tenants, Self::Connections, Self::Streams];
}

/// The summary, and then `sections`, which share what is left of `height` lines.
pub fn draw(overview: &Overview, sections: &[Section], height: usize) -> Vec<Line> {
    let mut lines = summary(overview);
    let tables: Vec<_> = sections.iter().map(|section| table(overview, *section)).collect();
    let room = height.saturating_sub(lines.len());
    let gap = usize::from(room >= 4 * tables.len());
    let needs = |rows: usize| tables.iter().map(|it| gap + it.len().min(1 + rows)).sum::<usize>();
    let longest = tables.iter().map(Vec::len).max().unwrap_or(0);
    let rows = (1..longest).take_while(|rows| needs(*rows) <= room).last().unwrap_or(1);
    for table in &tables {
        lines.resize(lines.len() + gap, (Tone::Plain, String::new()));
        lines.extend(align(&table[..table.len().min(1 + rows)]));
    }
    lines.truncate(height);
    lines
}

fn summary(overview: &Overview) -> Vec<Line> {
    let Overview { cluster, total, now, .. } = overview;
    let up = cluster.report.nodes.iter().filter(|node| node.up).count();
    let disks = || cluster.report.nodes.iter().filter_map(|node| node.disk.as_ref());
    let used: u64 = disks().map(|disk| disk.used_bytes).sum();
    let capacity: u64 = disks().map(|disk| disk.capacity_bytes).sum();
    let (tone, verdict) = match (cluster.report.healthy, now.serves_all()) {
        (true, true) => (Tone::Good, "healthy"),
        (true, false) => (Tone::Bad, "NOT SERVING ALL REQUESTS"),
        (false, _) => (Tone::Bad, "NOT HEALTHY"),
    };
    let state = format!(
        "{verdict}   {up} of {} nodes up   {} of {} used ({}%)   {} chunks to repair   {} groups moving",
        cluster.report.nodes.len(),
        bytes(used as f64),
        bytes(capacity as f64),
        cluster.report.percent_full,
        cluster.report.under_replicated_chunks,
        cluster.report.moving_groups,
    );
    let trend = |name: &str, figure: String, value: fn(&Rates) -> f64| {
        (Tone::Plain, format!("{name:<14}{figure:>10}  {}", spark(&overview.history, value)))
    };
    let load = format!(
        "{:.0} requests/s, {:.0} failing, {:.0} refused   {} connections   {} streams, waiting for: {}",
        now.requests,
        now.failures,
        now.refusals,
        total.connections,
        total.streams,
        waits(total),
    );
    let mut lines = vec![
        if cluster.awaited { (Tone::Plain, "asking a keeper...".into()) } else { (tone, state) },
        (Tone::Plain, load),
        trend("downloads", rate(now.downloaded_bytes), |it| it.downloaded_bytes),
        trend("uploads", rate(now.uploaded_bytes), |it| it.uploaded_bytes),
        trend("small get p99", latency(now.get_p99_ms), |it| it.get_p99_ms.unwrap_or(0.0)),
        trend("small put p99", latency(now.put_p99_ms), |it| it.put_p99_ms.unwrap_or(0.0)),
    ];
    lines.extend(cluster.report.capacity.iter().map(|it| (Tone::Plain, fullness(it))));
    let sums = cluster
        .report
        .work
        .iter()
        .filter(|it| it.node.is_none() && it.kind != WorkKind::RoutineAudit);
    lines.extend(sums.map(|work| {
        let [kind, done, left, time] = progress(work);
        (Tone::Plain, format!("{kind:<14}{done:>10}  {left} to go, time left: {time}"))
    }));
    lines.extend(overview.hot_names.iter().map(|HotName { tenant, object, requests }| {
        let text =
            format!("{:<14}{:>10}  {object} of {tenant}", "hot name", format!("{requests:.0}/s"));
        (Tone::Plain, printable(&text).into_owned())
    }));
    if !overview.findings.is_empty() {
        lines.push((Tone::Plain, String::new()));
    }
    lines.extend(overview.findings.iter().map(|finding| {
        let culprit = finding.culprit.as_ref().map_or(String::new(), |name| format!("{name} "));
        let text = format!("! {}: {culprit}{}", finding.kind, finding.text);
        (Tone::Bad, printable(&text).into_owned())
    }));
    lines
}

fn fullness(it: &Capacity) -> String {
    let (name, level) = (format!("{} used", it.class), format!("{}%", it.percent_full));
    let (free, nodes) = (
        size(it.capacity_bytes.saturating_sub(it.used_bytes)),
        words::count(it.nodes as u64, "node"),
    );
    let (fullest, percent) = (printable(&it.fullest_node), it.fullest_percent);
    format!(
        "{name:<14}{level:>10}  {free} free on {nodes}; the fullest is {fullest}, at {percent}%"
    )
}

/// Its kind, how much is done, how much is left, and how long that will take.
fn progress(work: &Work) -> [String; 4] {
    let kind = match work.kind {
        WorkKind::Repair => "repair",
        WorkKind::Move => "move",
        WorkKind::Audit => "audit",
        WorkKind::RoutineAudit => "routine audit",
        WorkKind::Other => "other",
    };
    let left = work.bytes_left.map(size).or(work.chunks_left.map(|it| words::count(it, "chunk")));
    let time = work.seconds_left.map_or("unknown".to_owned(), |it| time(it.max(1) as f64 * 1e3));
    [kind.to_owned(), format!("{}%", work.percent_done), left.unwrap_or_default(), time]
}

type Row = (Tone, Vec<String>);

fn row(is_bad: bool, cells: &[&dyn ToString]) -> Row {
    (if is_bad { Tone::Bad } else { Tone::Plain }, cells.iter().map(|it| it.to_string()).collect())
}

/// A heading and its rows. A column whose title begins with `>` is set flush right.
fn table(overview: &Overview, section: Section) -> Vec<Row> {
    let (titles, rows) = match section {
        Section::Gateways => gateways(overview),
        Section::Disks => disks(overview),
        Section::Tenants => tenants(overview),
        Section::Connections => connections(overview),
        Section::Streams => streams(overview),
        Section::Shards => shards(overview),
        Section::Nodes => nodes(overview),
        Section::Work => work(overview),
        Section::Holdings => holdings(overview),
    };
    [vec![(Tone::Heading, titles.split('|').map(str::to_owned).collect())], rows].concat()
}

type Table = (&'static str, Vec<Row>);

fn gateways(overview: &Overview) -> Table {
    let rows = overview.gateways.iter().map(|gateway| {
        let (memory, now) = (gateway.memory, &gateway.now);
        let [data, credit, overhead, limit] =
            [memory.data_bytes, memory.credit_bytes, memory.overhead_bytes, memory.limit_bytes]
                .map(size);
        let (down, up) = (rate(now.downloaded_bytes), rate(now.uploaded_bytes));
        let state = gateway.problem.clone().unwrap_or_else(|| waits(&gateway.totals));
        let (name, streams) = (&gateway.name, gateway.totals.streams);
        let is_bad = gateway.problem.is_some() || memory.waiters > 0;
        row(is_bad, &[name, &data, &credit, &overhead, &limit, &down, &up, &streams, &state])
    });
    ("GATEWAY|>DATA|>CREDIT|>OVERHEAD|>BUDGET|>DOWN|>UP|>STREAMS|WAITING FOR", rows.collect())
}

fn disks(overview: &Overview) -> Table {
    let rows = overview.disks.iter().map(|disk| {
        let is_blamed = overview.findings.iter().any(|it| it.culprit.as_ref() == Some(&disk.name));
        row(
            is_blamed,
            &[&disk.name, &latency(disk.read_ms), &latency(disk.write_ms), &disk.waiting],
        )
    });
    ("DISK|>READ|>WRITE|>HOLDS UP", rows.collect())
}

fn tenants(overview: &Overview) -> Table {
    let rows = overview.tenants.iter().map(|tenant| {
        let Totals { connections, streams, stalled, memory_bytes, .. } = &tenant.totals;
        let (memory, waits) = (size(*memory_bytes), waits(&tenant.totals));
        row(false, &[&tenant.name, &memory, connections, streams, stalled, &waits])
    });
    ("TENANT|>MEMORY|>CONNECTIONS|>STREAMS|>STALLED|WAITING FOR", rows.collect())
}

fn connections(overview: &Overview) -> Table {
    let rows = overview.connections.iter().map(|On { gateway, it }| {
        let Totals { streams, stalled, memory_bytes, .. } = &it.totals;
        let (name, from) = (words::client(&it.client), &it.client.address);
        let (memory, waits) = (size(*memory_bytes), waits(&it.totals));
        row(*stalled > 0, &[&name, from, gateway, &memory, streams, stalled, &waits])
    });
    ("CONNECTION|FROM|TO|>MEMORY|>STREAMS|>STALLED|WAITING FOR", rows.collect())
}

fn streams(overview: &Overview) -> Table {
    let rows = overview.streams.iter().map(|On { it, .. }| {
        let what = format!("{} {}", it.operation, it.object);
        let wait = match &it.disk {
            Some(disk) => format!("disk {disk}"),
            None => it.waiting_for.name().to_owned(),
        };
        let (memory, moved) = (size(it.memory_bytes), size(it.moved_bytes));
        let (client, waited) = (words::client(&it.client), time(it.waited_ms as f64));
        row(it.stalled, &[&what, &client, &memory, &moved, &wait, &waited, &it.request])
    });
    ("STREAM|CLIENT|>MEMORY|>MOVED|WAITING FOR|>SINCE|REQUEST", rows.collect())
}

fn shards(overview: &Overview) -> Table {
    let rows = overview.cluster.report.shards.iter().map(|shard| {
        let up = format!("{} of {}", shard.members_up, shard.members);
        let leader = shard.leader.as_deref().unwrap_or("none");
        row(shard.members_up < shard.members, &[&shard.shard, &up, &leader])
    });
    (">SHARD|MEMBERS UP|LEADER", rows.collect())
}

fn nodes(overview: &Overview) -> Table {
    let rows = overview.cluster.report.nodes.iter().map(|node| {
        let [used, capacity] = node
            .disk
            .as_ref()
            .map(|disk| [disk.used_bytes, disk.capacity_bytes].map(size))
            .unwrap_or_default();
        let state = node.problem.as_deref().or(node.state.as_deref());
        let state = state.unwrap_or(if node.up { "up" } else { "no answer" });
        row(
            node.problem.is_some() || !node.up,
            &[&node.name, &node.role, &node.address, &used, &capacity, &state],
        )
    });
    ("NODE|ROLE|ADDRESS|>USED|>CAPACITY|STATE", rows.collect())
}

fn work(overview: &Overview) -> Table {
    let rows = overview.cluster.report.work.iter().map(|work| {
        let [kind, done, left, time] = progress(work);
        row(false, &[&kind, &work.node.as_deref().unwrap_or("all"), &done, &left, &time])
    });
    ("WORK|DATA OF|>DONE|>TO GO|>TIME LEFT", rows.collect())
}

fn holdings(overview: &Overview) -> Table {
    let rows = overview.cluster.report.usage.iter().flat_map(|it| &it.holdings).map(|it| {
        let (bucket, stored) = (it.bucket.as_deref().unwrap_or("all"), size(it.bytes));
        let [bytes, objects] =
            [it.quota_bytes.map(size), it.quota_objects.map(|it| it.to_string())]
                .map(|quota| quota.unwrap_or("-".into()));
        row(false, &[&it.tenant, &bucket, &stored, &bytes, &it.objects, &objects])
    });
    ("HELD BY|BUCKET|>STORED|>QUOTA|>OBJECTS|>QUOTA", rows.collect())
}

fn align(rows: &[Row]) -> Vec<Line> {
    let titles = &rows[0].1;
    let cell = |(tone, cells): &Row, column: usize| {
        let text = &cells[column];
        printable(if *tone == Tone::Heading { text.trim_start_matches('>') } else { text })
            .into_owned()
    };
    let mut lines: Vec<_> = rows.iter().map(|(tone, _)| (*tone, String::new())).collect();
    for (column, title) in titles.iter().enumerate() {
        let widest = rows.iter().map(|row| cell(row, column).chars().count()).max().unwrap_or(0);
        let width = if column + 1 < titles.len() { widest.min(MAX_CELL_CHARS) } else { widest };
        for (row, (_, line)) in rows.iter().zip(&mut lines) {
            let text = cell(row, column);
            *line += &match title.starts_with('>') {
                true => format!("{text:>width$}  "),
                false => format!("{:<width$}  ", words::shorten(&text, width)),
            };
        }
    }
    lines
}

fn waits(totals: &Totals) -> String {
    let wait = |(wait, count): (&Wait, &u64)| format!("{} {count}", wait.name());
    let waits: Vec<_> = totals.waiting.iter().map(wait).collect();
    if waits.is_empty() { "-".to_owned() } else { waits.join(", ") }
}

fn spark(history: &[Rates], value: fn(&Rates) -> f64) -> String {
    const BARS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
    let values = history[history.len().saturating_sub(SPARK_SECONDS)..].iter().map(value);
    let highest = values.clone().fold(f64::MIN_POSITIVE, f64::max);
    values.map(|value| BARS[((value / highest * 8.0).ceil() as usize).min(8)]).collect()
}

fn size(amount: u64) -> String {
    bytes(amount as f64)
}

fn rate(bytes_a_second: f64) -> String {
    format!("{}/s", bytes(bytes_a_second))
}

fn latency(milliseconds: Option<f64>) -> String {
    milliseconds.map_or_else(|| "-".to_owned(), time)
}

#[cfg(test)]
mod tests {
    use keelhaul_gateway::view::{Second, View};

    use super::super::overview::LatestReport;
    use super::*;

    /// The summary, when the keeper finds nothing wrong and two gateways each show `view`.
    fn screen(view: &View) -> Vec<Line> {
        let mut report = LatestReport::default();
        report.report.healthy = true;
        summary(&Overview::new(report, [(); 2].map(|()| (String::new(), Ok(view.clone()))).into()))
    }

    #[test]
    fn p6_d_top_is_not_content_while_requests_are_refused_or_time_out() {
        let tone = |refusals, failures| {
            let history = vec![Second { requests: 100, refusals, failures, ..Second::default() }];
            screen(&View { history, ..View::default() })[0].0
        };
        assert!([tone(0, 0), tone(9, 0), tone(0, 9)] == [Tone::Good, Tone::Bad, Tone::Bad]);
    }

    #[test]
    fn p6_d_top_names_a_hot_name_with_its_rate_over_all_gateways() {
        let name = |object: &str, requests| HotName {
            tenant: "farm".into(),
            object: object.into(),
            requests,
        };
        let history = vec![Second { requests: 5000, ..Second::default() }];
        let hot_names = vec![name("b/hot", 2000.0), name("b/mild", 100.0)];
        let lines = screen(&View { history, hot_names, ..View::default() });
        let hot: Vec<_> = lines.iter().filter(|(_, it)| it.starts_with("hot name")).collect();
        assert!(matches!(hot[..], [(_, line)] if line.ends_with("4000/s  b/hot of farm")));
    }
}
