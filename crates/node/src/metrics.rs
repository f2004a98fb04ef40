//! The metrics that every node has: its process's, and its memory budget's. And the rules for
//! labels whose values come from outside.

use std::fmt;
use std::fs;
use std::time::SystemTime;

use keelhaul_mux::Budget;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use rustix::param::{clock_ticks_per_second, page_size};
use rustix::process::{Resource, getrlimit};

/// How many buckets a node names in its metrics. Each name costs Prometheus a few series a node.
pub const NAMED_BUCKETS: usize = 256;

/// The same for tenants.
pub const NAMED_TENANTS: usize = 64;

/// Whether `value` can be a label's. The encoder does not escape them, and an empty one is kept
/// for whatever has no name.
pub fn is_plain_label(value: &str) -> bool {
    !value.is_empty() && !value.contains(['"', '\\', '\n'])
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
