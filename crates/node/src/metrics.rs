//! The metrics that every node has: its process's, and its memory budget's. And the rules for
//! labels whose values come from outside.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::fs;
use std::path::Path;
use std::time::SystemTime;

use keelhaul_mux::{Budget, PaceReport};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Resource, getrlimit};

use crate::{Error, files, next_start};

/// The labels whose values only a scrape with the token is given.
const PRIVATE_LABELS: [&str; 2] = ["tenant", "bucket"];

/// A shorter one could be guessed.
const LEAST_TOKEN_BYTES: usize = 16;

/// How many buckets a node names in its metrics. Each name costs Prometheus a few series a node.
pub const NAMED_BUCKETS: usize = 256;

/// The same for tenants.
pub const NAMED_TENANTS: usize = 64;

/// Whether `value` can be a label's. The encoder does not escape them, and an empty one is kept
/// for whatever has no name.
pub fn is_plain_label(value: &str) -> bool {
    !value.is_empty() && !value.contains(['"', '\\', '\n'])
}

/// The token that `metrics_token_file` holds.
pub(crate) fn read_token(file: &Path) -> Result<String, Error> {
    let token = files::read(file)?.trim().to_owned();
    if token.len() < LEAST_TOKEN_BYTES || !token.bytes().all(|it| it.is_ascii_graphic()) {
        return Err(Error::Credentials(format!(
            "{} must hold one word of {LEAST_TOKEN_BYTES} characters or more",
            file.display()
        )));
    }
    Ok(token)
}

/// `page` with the private labels left empty, and the series that are then alike added up. It goes by
/// the finished text, so that no metric, of any role, can be forgotten.
pub(crate) fn without_names(page: &str) -> String {
    let (mut public, mut sums) = (String::with_capacity(page.len()), BTreeMap::<_, f64>::new());
    for line in page.lines() {
        if let Some((series, value)) = nameless(line) {
            *sums.entry(series).or_default() += value;
            continue;
        }
        for (series, sum) in std::mem::take(&mut sums) {
            _ = writeln!(public, "{series} {sum}");
        }
        _ = writeln!(public, "{line}");
    }
    public
}

/// The series and the value of a sample that has a private label.
fn nameless(line: &str) -> Option<(String, f64)> {
    let (series, value) = line.rsplit_once(' ').filter(|_| !line.starts_with('#'))?;
    // No value has a quote, so the pieces are by turns what leads up to a value, and that value.
    let (mut pieces, mut is_private) = (Vec::from_iter(series.split('"')), false);
    for [lead, value] in pieces.as_chunks_mut().0 {
        let label = lead.trim_end_matches('=').rsplit(['{', ',']).next()?;
        if PRIVATE_LABELS.contains(&label) {
            (*value, is_private) = ("", true);
        }
    }
    is_private.then(|| (pieces.join("\""), value.parse().unwrap_or_default()))
}

/// Read when scraped, so that they cost nothing in between.
pub(crate) struct Basics {
    budget: Budget,
    started: SystemTime,
}

impl Basics {
    pub(crate) fn new(budget: Budget) -> Self {
        Self { budget, started: SystemTime::now() }
    }

    fn encode_budget(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let usage = self.budget.usage();
        // As in the promise: held <= granted, and granted + overhead <= limit.
        let granted = usage.granted + usage.held;
        [
            ("limit_bytes", "The memory budget", usage.limit as f64),
            ("granted_bytes", "Credit granted and not yet released", granted as f64),
            ("held_bytes", "The part of that which holds data", usage.held as f64),
            ("overhead_bytes", "Charges for streams and connections", usage.overhead as f64),
            ("cached_bytes", "Kept while nobody else wants the memory", usage.cached as f64),
            ("waiters", "Streams that wait for memory", usage.waiting as f64),
        ]
        .into_iter()
        .try_for_each(|(name, help, value)| {
            encode(encoder, &format!("keelhaul_memory_{name}"), help, ConstGauge::new(value))
        })
    }

    fn encode_pacing(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        type Figure = fn(&PaceReport) -> f64;
        let gauges: [(_, _, Figure); _] = [
            ("window_blocks", "How many may be on their way", |it| it.window),
            ("delay_seconds", "How long they wait in the network", |it| it.delay),
            ("allowed_seconds", "How long they may wait there", |it| it.allowed),
            ("foreign_seconds", "The delay that remains when bulk pauses", |it| it.foreign),
            ("wait_seconds", "How long a connection waits for its turn", |it| it.wait),
        ];
        for (way, crowds) in ["sent", "received"].into_iter().zip(self.budget.pacing()) {
            let name = |name| format!("keelhaul_paced_{way}_{name}");
            let help = "Blocks of bulk that took turns, because the network had a queue";
            let blocks: u64 = crowds.iter().map(|it| it.blocks).sum();
            encode(encoder, &name("blocks"), help, ConstCounter::new(blocks))?;
            for (suffix, help, figure) in gauges {
                let name = name(suffix);
                let mut family = encoder.encode_descriptor(&name, help, None, MetricType::Gauge)?;
                for it in &crowds {
                    let labels = [("distance", it.distance)];
                    family.encode_family(&labels)?.encode_gauge(&figure(it))?;
                }
            }
        }
        Ok(())
    }

    fn encode_process(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
        // Numbered as in proc(5). The second field, the command, may itself hold anything.
        let Some((_, fields)) = stat.rsplit_once(") ") else { return Ok(()) };
        let field = |n: usize| fields.split(' ').nth(n - 3)?.parse::<f64>().ok();

        if let (Some(user), Some(system)) = (field(14), field(15)) {
            let seconds = ConstCounter::new((user + system) / clock_ticks_per_second() as f64);
            encode(encoder, "process_cpu_seconds", "User and system CPU time", seconds)?;
        }
        let started = self.started.duration_since(SystemTime::UNIX_EPOCH).ok();
        let open_files = fs::read_dir("/proc/self/fd").ok().map(|files| files.count() as f64);
        let file_limit = getrlimit(Resource::Nofile).current.map(|limit| limit as f64);
        [
            ("resident_memory_bytes", "Resident memory", field(24).map(|n| n * page_size() as f64)),
            ("virtual_memory_bytes", "Virtual memory", field(23)),
            ("threads", "Threads", field(20)),
            ("open_fds", "Open file descriptors", open_files),
            ("max_fds", "The limit on open file descriptors", file_limit),
            ("start_time_seconds", "When it started", started.map(|time| time.as_secs_f64())),
        ]
        .into_iter()
        .filter_map(|(name, help, value)| Some((format!("process_{name}"), help, value?)))
        .try_for_each(|(name, help, value)| encode(encoder, &name, help, ConstGauge::new(value)))
    }
}

impl Collector for Basics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_budget(&mut encoder)?;
        self.encode_pacing(&mut encoder)?;
        let could_start = ConstGauge::new(i64::from(next_start::obstacle().is_none()));
        let help = "0 if its config or keys are no longer good for a start";
        encode(&mut encoder, "keelhaul_could_start", help, could_start)?;
        self.encode_process(&mut encoder)
    }
}

impl fmt::Debug for Basics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Basics").finish_non_exhaustive()
    }
}

fn encode(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn s_5_names_are_left_out_and_the_sums_stay() {
        let page = r#"# HELP bytes Of a {tenant="x"} 1
bytes{tenant="a, bucket=} b",bucket="one"} 3
bytes{tenant="b",bucket="two"} 4
# TYPE calls counter
calls{kind="get",tenant="a"} 1
calls{kind="put",tenant="a"} 2
calls{kind="get",tenant="b"} 4
other{kind="tenant"} 5
# EOF
"#;
        let public = r#"# HELP bytes Of a {tenant="x"} 1
bytes{tenant="",bucket=""} 7
# TYPE calls counter
calls{kind="get",tenant=""} 5
calls{kind="put",tenant=""} 2
other{kind="tenant"} 5
# EOF
"#;
        assert_eq!(without_names(page), public);
    }
}
