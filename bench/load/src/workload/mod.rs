//! Workload files: what clients do, and nothing about how the cluster is built.

mod check;
mod fields;

use std::path::Path;
use std::time::Duration;

use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::units::{Length, Rate, Time};
use serde::Deserialize;

pub use self::check::WorkloadError;
pub use self::fields::Part;
pub(crate) use self::fields::{Chance, Live, Op, Popularity, Resend, Sizes, Stall, StallTime};

/// The most streams that a connection's classes may have between them.
pub(crate) const MAX_STREAMS: u32 = 128;

/// A workload that has been parsed and checked. `docs/guide/bench.md` describes the file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub(crate) name: String,
    #[serde(default)]
    pub(crate) seed: u64,
    #[serde(default = "no_time")]
    pub(crate) warmup: Time,
    pub(crate) duration: Time,
    #[serde(default = "one")]
    pub(crate) clients: u32,
    #[serde(default = "one")]
    pub(crate) connections_per_client: u32,
    #[serde(default, rename = "keys")]
    pub(crate) sets: Vec<KeySet>,
    #[serde(default, rename = "class")]
    pub(crate) classes: Vec<Class>,
    #[serde(default, rename = "event")]
    pub(crate) events: Vec<Event>,
    pub(crate) feed: Option<Feed>,
    /// The file as it was written, for the header of a history.
    #[serde(skip)]
    pub(crate) text: String,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct KeySet {
    pub name: String,
    /// 0: every write makes a new key.
    pub count: u32,
    #[serde(default)]
    pub prefill: bool,
    #[serde(default)]
    pub popularity: Popularity,
    pub size: Sizes,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Class {
    pub name: String,
    pub keys: String,
    pub op: Op,
    pub streams: u32,
    pub rate: Option<f64>,
    pub pace: Option<Rate>,
    pub range: Option<Length>,
    #[serde(default)]
    pub unknown_length: bool,
    pub stall: Option<Stall>,
    pub abort: Option<Chance>,
    pub resend: Option<Resend>,
    pub conditional: Option<Chance>,
    pub wait: Option<Time>,
    pub live: Option<Live>,
    #[serde(default = "all")]
    pub on_clients: f64,
    pub active: Option<[Time; 2]>,
    /// Where `keys` is among the workload's sets.
    #[serde(skip)]
    pub set: usize,
    /// A class that is left out keeps its place, so the others' random choices do not change.
    #[serde(skip)]
    pub left_out: bool,
}

/// The bucket has a feed.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Feed {
    /// In each process.
    pub readers: u32,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Event {
    pub at: Time,
    pub action: Action,
    #[serde(default = "all")]
    pub on_clients: f64,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Action {
    Reconnect,
}

/// Changes to a workload, as the command line asks for them.
#[derive(Clone, Debug, Default)]
pub struct Adjustments {
    /// Run only these classes. Empty means all.
    pub only: Vec<String>,
    /// Leave these classes out.
    pub without: Vec<String>,
    /// Leave the events out.
    pub no_events: bool,
    /// In place of the file's.
    pub clients: Option<u32>,
    /// In place of the file's.
    pub warmup: Option<Time>,
    /// In place of the file's.
    pub duration: Option<Time>,
    /// In place of the file's.
    pub seed: Option<u64>,
    /// Multiplies every pace, and the rate of bulk classes.
    pub scale: Option<f64>,
}

impl Workload {
    /// Reads a workload file.
    pub fn load(path: &Path) -> Result<Self, WorkloadError> {
        let read = || Self::parse(&std::fs::read_to_string(path)?);
        read().map_err(|source| WorkloadError::InFile {
            path: path.to_owned(),
            source: source.into(),
        })
    }

    /// Reads the text of a workload file.
    pub fn parse(text: &str) -> Result<Self, WorkloadError> {
        let mut workload: Self = toml::from_str(text).map_err(Box::new)?;
        text.clone_into(&mut workload.text);
        for class in &mut workload.classes {
            let set = workload.sets.iter().position(|set| set.name == class.keys);
            class.set = set.ok_or_else(|| WorkloadError::NoSuchSet(class.keys.clone()))?;
        }
        workload.check()?;
        Ok(workload)
    }

    /// This workload, with `changes` made.
    pub fn adjusted(mut self, changes: &Adjustments) -> Result<Self, WorkloadError> {
        let mut named = changes.only.iter().chain(&changes.without);
        if let Some(name) = named.find(|name| self.classes.iter().all(|c| c.name != **name)) {
            return Err(WorkloadError::NoSuchClass(name.clone()));
        }
        for class in &mut self.classes {
            let wanted = changes.only.is_empty() || changes.only.contains(&class.name);
            class.left_out |= !wanted || changes.without.contains(&class.name);
        }
        if changes.no_events {
            self.events.clear();
        }
        self.clients = changes.clients.unwrap_or(self.clients);
        self.warmup = changes.warmup.unwrap_or(self.warmup);
        self.duration = changes.duration.unwrap_or(self.duration);
        self.seed = changes.seed.unwrap_or(self.seed);
        if let Some(scale) = changes.scale {
            check::positive("--scale", scale)?;
            self.scale(scale);
        }
        self.check()?;
        Ok(self)
    }

    fn scale(&mut self, scale: f64) {
        for class in &mut self.classes {
            class.pace = class.pace.map(|pace| Rate((pace.0 as f64 * scale).round().max(1.0) as _));
            if class.is_bulk(&self.sets) {
                class.rate = class.rate.map(|rate| rate * scale);
            }
        }
    }

    /// Whether `client` is among the first `share` of all clients.
    pub(crate) fn picks(&self, share: f64, client: u32) -> bool {
        // 0.07 x 100 is a little over 7 in floating point, and must not round up to 8.
        f64::from(client) < (share * f64::from(self.clients) * (1.0 - 1e-12)).ceil()
    }

    /// How many streams the classes that are `wanted` have on each connection of `client`.
    pub(crate) fn streams_of(&self, client: u32, wanted: impl Fn(&Class) -> bool) -> u32 {
        let runs = |class: &&Class| !class.left_out && self.picks(class.on_clients, client);
        self.classes.iter().filter(runs).filter(|class| wanted(class)).map(|c| c.streams).sum()
    }
}

impl Class {
    /// Whether an average operation moves over 256 KiB.
    pub(crate) fn is_bulk(&self, sets: &[KeySet]) -> bool {
        let object = sets[self.set].size.mean();
        let moved = match (self.op, self.range) {
            (Op::Range, Some(range)) => object.min(range.0 as f64),
            (op, _) if op.has_body() => object,
            _ => 0.0,
        };
        moved > SMALL_BYTES as f64
    }

    /// Whether the application, and not the store, decides how long an operation takes.
    pub(crate) fn is_slow(&self) -> bool {
        self.op.has_body() && (self.pace.is_some() || self.stall.is_some() || self.op == Op::Follow)
    }
}

fn no_time() -> Time {
    Time(Duration::ZERO)
}

fn one() -> u32 {
    1
}

fn all() -> f64 {
    1.0
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const EXAMPLE: &str = r#"
        name = "example"
        duration = "60s"
        clients = 100

        [[keys]]
        name = "thumbs"
        count = 20000
        prefill = true
        popularity = { zipf = 1.1 }
        size = { lognormal = { median = "12KiB", sigma = 0.8, min = "2KiB", max = "256KiB" } }

        [[keys]]
        name = "output"
        count = 0
        popularity = { recent = 10 }
        size = { uniform = ["1MiB", "8MiB"] }

        [[class]]
        name = "small"
        keys = "thumbs"
        op = "get"
        streams = 16
        rate = 50
        stall = { chance = 0.05, after = "1KiB", for = "forever" }

        [[class]]
        name = "bulk"
        keys = "output"
        op = "put"
        streams = 100
        rate = 2.0
        pace = "200KB/s"

        [[class]]
        name = "peek"
        keys = "output"
        op = "range"
        range = "256KiB"
        streams = 12
        rate = 4.0
        active = ["20s", "40s"]

        [[event]]
        at = "30s"
        action = "reconnect"
    "#;

    #[test]
    fn every_workload_in_the_repository_loads() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../workloads");
        let files = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
        let workloads: Vec<_> = files.map(|path| Workload::load(&path).unwrap()).collect();
        assert!(workloads.len() > 10);
    }

    #[test]
    fn scale_changes_paces_and_bulk_rates_only() {
        let changes = Adjustments { scale: Some(0.5), ..Adjustments::default() };
        let classes = Workload::parse(EXAMPLE).unwrap().adjusted(&changes).unwrap().classes;
        let rates: Vec<_> = classes.iter().map(|class| class.rate.unwrap()).collect();
        assert_eq!(rates, [50.0, 1.0, 4.0]);
        assert_eq!(classes[1].pace, Some(Rate(100_000)));
    }

    #[test]
    fn a_share_of_the_clients_rounds_up_but_not_by_accident() {
        let workload = Workload::parse(EXAMPLE).unwrap();
        let picked = |share| (0..100).filter(|&client| workload.picks(share, client)).count();
        assert_eq!([0.0, 0.001, 0.07, 0.255, 1.0].map(picked), [0, 1, 7, 26, 100]);
    }

    #[test]
    fn mistakes_are_named() {
        for (good, bad, complaint) in [
            ("clients = 100", "client = 100", "unknown field `client`"),
            ("sigma = 0.8", "sigma = 0.8, mean = 1", "keys in table: mean"),
            ("streams = 12", "streams = 13", "129 streams"),
            ("keys = \"thumbs\"", "keys = \"thumb\"", "no set of keys is called `thumb`"),
            ("range = \"256KiB\"", "", "`range`"),
            ("chance = 0.05", "chance = 5", "from 0 to 1"),
            ("rate = 50", "rate = nan", "above 0"),
            ("name = \"peek\"", "name = \"bulk\"", "twice"),
            ("[\"1MiB\", \"8MiB\"]", "[\"9MiB\", \"8MiB\"]", "least"),
            ("\"forever\"", "\"a while\"", "a while"),
        ] {
            let error = Workload::parse(&EXAMPLE.replace(good, bad)).unwrap_err().to_string();
            assert!(error.contains(complaint), "{bad}: {error}");
        }
    }
}
