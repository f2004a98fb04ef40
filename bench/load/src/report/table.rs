//! A report as a table, for people.

use std::fmt;

use super::{ClassReport, Report};

const HEADINGS: [&str; 11] = [
    "class",
    "ops/s",
    "MB/s",
    "delivered",
    "p50 ms",
    "p99 ms",
    "p99.9 ms",
    "first byte p99",
    "commit p99",
    "errors",
    "wrong",
];

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {} s", self.workload, self.duration_s)?;
        if let Some(part) = self.parts.first().filter(|part| part.count > 1) {
            write!(f, ", {} of {} parts", self.parts.len(), part.count)?;
        }
        let (streams, late) = (self.peak_streams, number(self.late_start_p99_ms));
        writeln!(f, ", up to {streams} streams open, late start p99 {late} ms\n")?;

        let mut classes: Vec<_> = self.classes.iter().collect();
        classes.sort_by_key(|(_, class)| class.position);
        let rows = classes.iter().map(|(name, class)| class.row(name, self.duration_s));
        write_aligned(
            f,
            &[HEADINGS.map(String::from)].into_iter().chain(rows).collect::<Vec<_>>(),
        )?;

        let reconnects = self.reconnects.iter().map(|event| {
            let (p99, max) = (number(event.p99_s), number(event.max_s));
            let (count, at) = (event.connections, event.at_s);
            format!("{count} connections dropped at {at} s: 99% back in {p99} s, all in {max} s")
        });
        let notes = classes.iter().flat_map(|(name, class)| class.notes(name));
        for (index, note) in reconnects.chain(notes).enumerate() {
            writeln!(f, "{}{note}", if index == 0 { "\n" } else { "" })?;
        }
        Ok(())
    }
}

impl ClassReport {
    fn row(&self, name: &str, seconds: f64) -> [String; 11] {
        let optional = |value: Option<f64>| value.map_or("-".to_owned(), number);
        let offered = self.offered_bytes.filter(|&offered| offered > 0);
        [
            name.to_owned(),
            number(self.ops as f64 / seconds),
            number(self.bytes as f64 / seconds / 1e6),
            offered.map_or("-".to_owned(), |offered| {
                format!("{:.1}%", 100.0 * self.bytes as f64 / offered as f64)
            }),
            optional(self.p50_ms),
            optional(self.p99_ms),
            optional(self.p999_ms),
            optional(self.first_byte_p99_ms),
            optional(self.commit_p99_ms),
            (self.errors + self.counts.unfinished).to_string(),
            self.counts.wrong.to_string(),
        ]
    }

    /// What the table has no column for.
    fn notes(&self, name: &str) -> Vec<String> {
        let counts = [
            (self.counts.not_found, "found nothing"),
            (self.counts.conditions_failed, "failed their condition"),
            (self.counts.aborted, "aborted on purpose"),
            (self.counts.cancelled, "paced or stalled until the end"),
            (self.counts.skipped, "skipped, with nothing saved yet"),
            (self.counts.warmup_errors, "failed in the warm-up"),
        ];
        let counts = counts.iter().filter(|(count, _)| *count > 0);
        let counts: Vec<_> = counts.map(|(count, what)| format!("{count} {what}")).collect();
        let summary = (!counts.is_empty()).then(|| format!("{name}: {}", counts.join(", ")));
        let reasons = self.reasons.iter().map(|(why, count)| format!("{name}: {count} x {why}"));
        let delay = self.delay_p50_ms.zip(self.delay_p99_ms).map(|(p50, p99)| {
            format!(
                "{name}: from flush to follower, p50 {} ms, p99 {} ms",
                number(p50),
                number(p99)
            )
        });
        delay.into_iter().chain(summary).chain(reasons).collect()
    }
}

fn write_aligned(f: &mut fmt::Formatter<'_>, rows: &[[String; 11]]) -> fmt::Result {
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    for row in rows {
        write!(f, "{:<1$}", row[0], width(0))?;
        for (column, cell) in row.iter().enumerate().skip(1) {
            write!(f, "  {cell:>0$}", width(column))?;
        }
        writeln!(f)?;
    }
    Ok(())
}

/// About three significant digits.
fn number(value: f64) -> String {
    let decimals = match value {
        0.0 | 100.0.. => 0,
        10.0.. => 1,
        _ => 2,
    };
    format!("{value:.decimals$}")
}
