//! Measuring processes from outside, and a shaped link between two of them.

use std::fs;
use std::process::{self, Command};

use anyhow::{Context, Result, ensure};

/// User and system time of a process that has one thread.
pub(crate) fn cpu_seconds(pid: &str) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/{pid}/schedstat"))?;
    Ok(text.split(' ').next().context("empty schedstat")?.parse::<f64>()? / 1e9)
}

pub(crate) fn peak_resident(pid: &str) -> Result<u64> {
    let text = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let line = text.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no VmHWM")?;
    Ok(line.trim_end_matches("kB").trim().parse::<u64>()? * 1024)
}

/// What the kernel holds for the sockets on a local port: both queues, and what it has set aside.
pub(crate) fn socket_bytes(port: &str) -> Result<u64> {
    let text = run(&format!("ss -tmnH sport = :{port}"))?;
    let fields = text.split(['(', ',']).filter_map(|field| field.strip_prefix(['r', 'w', 'f']));
    Ok(fields.filter_map(|number| number.parse::<u64>().ok()).sum())
}

fn run(line: &str) -> Result<String> {
    let mut words = line.split(' ');
    let output = Command::new(words.next().context("no command")?).args(words).output()?;
    ensure!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Two network namespaces, joined at 1 Gbit/s with 1 ms of queue each way.
pub(crate) struct Link {
    pub(crate) ends: [String; 2],
}

impl Link {
    pub(crate) const SERVER: &str = "192.0.2.1";

    pub(crate) fn new() -> Result<Self> {
        let link = Self { ends: ["a", "b"].map(|end| format!("keelhaul-{}{end}", process::id())) };
        let [a, b] = &link.ends;
        run(&format!("ip netns add {a}"))?;
        run(&format!("ip netns add {b}"))?;
        run(&format!("ip -n {a} link add wire type veth peer name wire netns {b}"))?;
        for (end, address) in [(a, Self::SERVER), (b, "192.0.2.2")] {
            run(&format!("ip -n {end} address add {address}/24 dev wire"))?;
            run(&format!("ip -n {end} link set wire up"))?;
            run(&format!(
                "tc -n {end} qdisc add dev wire root tbf rate 1gbit burst 70k limit 125000"
            ))?;
        }
        Ok(link)
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        for end in &self.ends {
            let _ = run(&format!("ip netns delete {end}"));
        }
    }
}
