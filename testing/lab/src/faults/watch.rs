//! Records what the nodes use and how fast they answer, so that creep shows.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{SystemTime, UNIX_EPOCH};

use crate::{Lab, NodeStatus};
use serde_json::Value;

use crate::faults::creep::{Limit, Trends};

const MIB: u64 = 1 << 20;

pub(crate) struct Watch {
    resources: File,
    latency: File,
    began_s: u64,
    pub(crate) trends: Trends,
}

#[derive(Default)]
struct Usage {
    memory: u64,
    descriptors: u64,
    disk: u64,
}

impl Watch {
    pub(crate) fn new(out: &Path) -> Self {
        let table = |name, header| {
            let mut file = File::create(out.join(name)).expect("a table");
            writeln!(file, "{header}").expect("writing a table");
            file
        };
        Self {
            resources: table(
                "resources.csv",
                "unix_s,node,pid,memory_bytes,descriptors,disk_bytes",
            ),
            latency: table("latency.csv", "unix_s,workload,class,ops,errors,p99_ms"),
            began_s: unix_s(),
            trends: Trends::default(),
        }
    }

    /// Adds a row for each node that runs, and gives their sum in words.
    pub(crate) fn sample(&mut self, lab: &Lab) -> String {
        let now = unix_s();
        let mut sum = Usage::default();
        for node in lab.nodes() {
            let Some((pid, usage)) = node.pid.zip(usage(lab, &node)) else { continue };
            self.follow(&node, &usage, now.saturating_sub(self.began_s));
            let Usage { memory, descriptors, disk } = usage;
            let row = format!("{now},{},{pid},{memory},{descriptors},{disk}", node.name);
            writeln!(self.resources, "{row}").expect("writing a table");
            sum.memory += memory;
            sum.descriptors += descriptors;
            sum.disk += disk;
        }
        let (memory, disk) = (sum.memory / MIB, sum.disk / MIB);
        format!("{memory} MiB of memory, {} descriptors, {disk} MiB of disk", sum.descriptors)
    }

    fn follow(&mut self, node: &NodeStatus, usage: &Usage, second: u64) {
        let mib = |bytes: f64| bytes / MIB as f64;
        let mut add = |what: &str, limit, value| {
            self.trends.add(format!("{}: {what}", node.role), limit, second, value);
        };
        let of_use = |slack| match &*node.role {
            "catalog" => Limit::of_use(slack).in_catalog(),
            _ => Limit::of_use(slack),
        };
        add("memory, MiB", of_use(4.0), mib(usage.memory as f64));
        add("descriptors", of_use(4.0), usage.descriptors as f64);
        if usage.disk > 0 {
            add("disk, MiB", of_use(16.0), mib(usage.disk as f64));
        }
        // These show a leak long before it stands out from the rest of the memory, or of the disk.
        match &*node.role {
            "storage" if let Some(bytes) = node.metric("keelhaul_storage_live_bytes") => {
                add("chunks, MiB", of_use(16.0), mib(bytes));
            }
            "keeper" if node.metric("keelhaul_keeper_leading") == Some(1.0) => {
                let old = node.metric("keelhaul_keeper_old_records").unwrap_or_default();
                add("old records in the catalog", of_use(500.0).in_catalog(), old);
            }
            _ => {}
        }
    }

    /// Adds a row for each class and second of a load's report.
    pub(crate) fn record(&mut self, report: &Value) {
        let start = report["start_unix_s"].as_f64().unwrap_or_default() as u64;
        let workload = report["workload"].as_str().unwrap_or_default();
        for (name, class) in report["classes"].as_object().into_iter().flatten() {
            for (second, time) in class["seconds"].as_array().into_iter().flatten().zip(start..) {
                let (ops, errors) = (&second["ops"], &second["errors"]);
                let p99 = second["p99_ms"].as_f64();
                if let Some(ms) = p99 {
                    let name = format!("{workload}: p99 of {name}, ms");
                    self.trends.add(name, Limit::P99, time.saturating_sub(self.began_s), ms);
                }
                let p99 = p99.map(|ms| ms.to_string()).unwrap_or_default();
                writeln!(self.latency, "{time},{workload},{name},{ops},{errors},{p99}")
                    .expect("writing a table");
            }
        }
    }
}

fn unix_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

fn usage(lab: &Lab, node: &NodeStatus) -> Option<Usage> {
    let process = Path::new("/proc").join(node.pid?.to_string());
    let status = fs::read_to_string(process.join("status")).ok()?;
    // Not mapped files, which the kernel can take back.
    let memory = status.lines().find_map(|line| line.strip_prefix("RssAnon:"))?;
    Some(Usage {
        memory: memory.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10,
        descriptors: fs::read_dir(process.join("fd")).ok()?.count() as u64,
        disk: lab.disks().get(&node.name).map_or(0, |disk| disk.used()),
    })
}
