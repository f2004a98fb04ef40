//! Histories from several processes, whose clocks disagree.

use std::fs;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use keelhaul_lab::{Cluster, checker, skew_program};
use serde_json::Value;

use crate::trial::{assert_passes, small};

const RACE: &str = r#"
    name = "race"
    duration = "3s"
    clients = 3
    keys = [{ name = "k", count = 4, prefill = true, size = { fixed = "1KB" } }]
    class = [
        { name = "put", keys = "k", op = "put", streams = 8, rate = 30.0 },
        { name = "get", keys = "k", op = "get", streams = 8, rate = 30.0 },
    ]
"#;

/// By how many milliseconds the clock of each part is wrong.
const SKEWS: [i64; 3] = [0, 700, -400];

/// Runs the parts, gathers them with a clock that is far behind, and gives the histories.
fn run_parts(cluster: &Cluster, workload: &str) -> Vec<PathBuf> {
    fs::write(cluster.dir().join("w.toml"), workload).unwrap();
    let start = |arguments: &str, skew: i64| {
        let mut bench = cluster.command();
        bench.current_dir(cluster.dir()).args(["bench", "--bucket", "race"]);
        skew_program(&mut bench, cluster.dir().join(format!("clock{skew}")), skew);
        bench.args(arguments.split(' ')).stdout(Stdio::null()).spawn().unwrap()
    };
    let part =
        |(n, skew)| start(&format!("w.toml --part {n}/3 --history {n}.jsonl --upload"), skew);
    let parts: Vec<_> = SKEWS.into_iter().enumerate().map(part).collect();
    parts.into_iter().for_each(|mut part| assert!(part.wait().unwrap().success()));
    assert!(start("--gather all --read-back", -60_000).wait().unwrap().success());

    let gathered = cluster.dir().join("all");
    let report: Value =
        serde_json::from_slice(&fs::read(gathered.join("report.json")).unwrap()).unwrap();
    assert_eq!(report["parts"].as_array().unwrap().len(), 3);
    ["part-0", "part-1", "part-2", "read-back"]
        .map(|it| gathered.join(format!("{it}.jsonl")))
        .into()
}

fn judge(histories: &[PathBuf], flags: &[&str]) -> Value {
    let output = Command::new(checker()).arg("--json").args(flags).args(histories).output();
    serde_json::from_slice(&output.unwrap().stdout).unwrap()
}

#[test]
fn p4_c_clocks_that_disagree_are_measured_and_cause_no_finding() {
    let cluster = small(2).start();
    let histories = run_parts(&cluster, RACE);
    let report = judge(&histories, &[]);
    assert_passes(&report);
    assert!(report["witnesses"].as_u64() > Some(0), "{report:#}");
    for (index, skew) in SKEWS[1..].iter().enumerate() {
        // Each process reads the wall clock once, and may be held up while it does.
        let bound = |end: &str| report["clocks"][index][end].as_f64().unwrap();
        assert!((bound("low_ms") - 100.0..bound("high_ms") + 100.0).contains(&(*skew as f64)));
    }

    // Without the measurements, the same histories do look wrong.
    for history in &histories {
        let text = fs::read_to_string(history).unwrap();
        let lines = text.split_inclusive('\n').filter(|line| !line.contains(r#""type":"clock""#));
        fs::write(history, lines.collect::<String>()).unwrap();
    }
    assert_eq!(judge(&histories, &[])["verdict"], "violation");
}

#[test]
fn the_objects_by_which_parts_meet_cause_no_finding_in_a_feed() {
    let cluster = small(1).start();
    let histories = run_parts(&cluster, &format!("{RACE}feed = {{ readers = 1 }}"));
    assert!(fs::read_to_string(&histories[0]).unwrap().contains(r#""kind":"put""#));
    assert_passes(&judge(&histories, &[]));
}

// A release build has no defects to plant.
#[cfg(debug_assertions)]
#[test]
fn p4_h_a_stale_read_is_caught_with_no_clock() {
    let cluster = small(1).env("KEELHAUL_DEFECT", "stale-read").start();
    // With this allowance, no call is known by its times to have followed any other.
    let report = judge(&run_parts(&cluster, RACE), &["--clock-error=1h"]);
    let findings = report["findings"].as_array().unwrap();
    assert!(!findings.is_empty(), "{report:#}");
    for finding in findings {
        assert_eq!(finding["case"], "P4.h");
        assert!(finding["message"].as_str().unwrap().contains("after word had come"), "{finding}");
    }
}
