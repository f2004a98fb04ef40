//! What makes a workload valid, beyond its syntax.

use std::collections::HashSet;
use std::time::Duration;

use keelhaul_model::limits::MAX_OBJECT_BYTES;

use super::{Class, KeySet, MAX_STREAMS, Op, Popularity, Sizes, Workload};

/// Every stream of a run has a 32-bit number, and the upper half is kept for the prefill.
const MAX_CONNECTIONS: u64 = (1 << 31) / MAX_STREAMS as u64;

/// A report has an entry for each second, so a longer run would need more memory.
const MAX_TIME: Duration = Duration::from_secs(7 * 24 * 3600);

/// What is wrong with a workload, or with a change to one.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// The trouble is with the workload in a file.
    #[error("{}", path.display())]
    InFile {
        /// The file.
        path: std::path::PathBuf,
        /// What is wrong with it.
        source: Box<Self>,
    },
    /// Its file cannot be read.
    #[error(transparent)]
    Unreadable(#[from] std::io::Error),
    /// Bad TOML, an unknown or missing field, or a value of the wrong type.
    #[error(transparent)]
    Syntax(#[from] Box<toml::de::Error>),
    /// A class names a set that is not there.
    #[error("no set of keys is called `{0}`")]
    NoSuchSet(String),
    /// The command line names a class that is not there.
    #[error("no class is called `{0}`")]
    NoSuchClass(String),
    /// Two sets, or two classes, have one name.
    #[error("the name `{0}` is used twice")]
    Duplicate(String),
    /// The classes need more streams than a connection has.
    #[error("the classes have {0} streams between them, and a connection has {MAX_STREAMS}")]
    TooManyStreams(u64),
    /// A value is out of range.
    #[error("{what} must be {expected}")]
    Value {
        /// The field.
        what: String,
        /// What it may be.
        expected: &'static str,
    },
}

impl WorkloadError {
    pub(super) fn value(what: &str, expected: &'static str) -> Self {
        Self::Value { what: what.to_owned(), expected }
    }
}

type Checked = Result<(), WorkloadError>;

impl Workload {
    pub(super) fn check(&self) -> Checked {
        let (warmup, duration) = (self.warmup.0, self.duration.0);
        require(!duration.is_zero(), "`duration`", "above 0")?;
        require(warmup.max(duration) <= MAX_TIME, "`warmup` and `duration`", "a week at most")?;
        let connections = u64::from(self.clients) * u64::from(self.connections_per_client);
        require(
            (1..=MAX_CONNECTIONS).contains(&connections),
            "`clients` x `connections_per_client`",
            "from 1 to 16 million",
        )?;
        let readers = self.feed.map_or(0, |feed| feed.readers);
        require(readers <= 10_000, "`feed.readers`", "10,000 at most")?;
        distinct(self.sets.iter().map(|set| &set.name))?;
        distinct(self.classes.iter().map(|class| &class.name))?;
        self.sets.iter().try_for_each(KeySet::check)?;
        self.classes.iter().try_for_each(Class::check)?;
        for class in self.classes.iter().filter(|class| class.op == Op::Follow) {
            let is_written = self.classes.iter().any(|it| it.set == class.set && it.live.is_some());
            let what = format!("`keys` of the class `{}`", class.name);
            require(is_written, &what, "those of a live class")?;
        }
        self.events.iter().try_for_each(|event| fraction("`on_clients`", event.on_clients))?;
        match self.classes.iter().map(|class| u64::from(class.streams)).sum() {
            streams if streams > MAX_STREAMS.into() => Err(WorkloadError::TooManyStreams(streams)),
            _ => Ok(()),
        }
    }
}

impl KeySet {
    fn check(&self) -> Checked {
        let field = |field| format!("`{field}` of the set `{}`", self.name);
        require((1..=200).contains(&self.name.len()), &field("name"), "1 to 200 bytes long")?;
        let (min, max) = self.size.bounds();
        require(min <= max, &field("size"), "given with the least size first")?;
        require(max <= MAX_OBJECT_BYTES, &field("size"), "1TiB at most")?;
        if let Sizes::Lognormal { sigma, .. } = self.size {
            not_negative(&field("sigma"), sigma)?;
        }
        match self.popularity {
            Popularity::Zipf(exponent) => not_negative(&field("zipf"), exponent),
            Popularity::Recent(count) => require(count > 0, &field("recent"), "above 0"),
            Popularity::Uniform | Popularity::Sequential => Ok(()),
        }
    }
}

impl Class {
    fn check(&self) -> Checked {
        let field = |field| format!("`{field}` of the class `{}`", self.name);
        require(self.streams > 0, &field("streams"), "above 0")?;
        self.rate.map_or(Ok(()), |rate| positive(&field("rate"), rate))?;
        require(self.rate.is_none_or(|rate| rate <= 1e6), &field("rate"), "a million at most")?;
        require(self.pace.is_none_or(|pace| pace.0 > 0), &field("pace"), "above 0")?;
        let has_range = self.range.is_some_and(|range| range.0 > 0);
        require(self.op != Op::Range || has_range, &field("range"), "given, and above 0")?;
        let can_wait = matches!(self.op, Op::Get | Op::Range | Op::Follow);
        require(
            can_wait || self.wait.is_none(),
            &field("wait"),
            "given only for a get, a range or a follow",
        )?;
        require(self.op != Op::Follow || self.wait.is_some(), &field("wait"), "given")?;
        if let Some(live) = self.live {
            let is_channel = self.op == Op::Put && self.pace.is_some() && self.rate.is_none();
            require(is_channel, &field("live"), "given only for a put with a pace and no rate")?;
            positive(&field("live.flush"), live.flush.0.as_secs_f64())?;
        }
        require(self.op != Op::Follow || self.rate.is_none(), &field("rate"), "left out")?;
        let in_order = self.active.is_none_or(|[from, to]| from <= to);
        require(in_order, &field("active"), "given with the earlier time first")?;
        let fractions = [
            ("on_clients", Some(self.on_clients)),
            ("stall.chance", self.stall.map(|stall| stall.chance)),
            ("abort.chance", self.abort.map(|abort| abort.chance)),
            ("resend.chance", self.resend.map(|resend| resend.chance)),
            ("conditional.chance", self.conditional.map(|conditional| conditional.chance)),
        ];
        fractions.iter().try_for_each(|(name, value)| fraction(&field(name), value.unwrap_or(0.0)))
    }
}

fn require(holds: bool, what: &str, expected: &'static str) -> Checked {
    if holds { Ok(()) } else { Err(WorkloadError::value(what, expected)) }
}

pub(super) fn positive(what: &str, value: f64) -> Checked {
    require(value > 0.0 && value.is_finite(), what, "above 0")
}

fn not_negative(what: &str, value: f64) -> Checked {
    require(value >= 0.0 && value.is_finite(), what, "0 or more")
}

fn fraction(what: &str, value: f64) -> Checked {
    require((0.0..=1.0).contains(&value), what, "from 0 to 1")
}

fn distinct<'a>(mut names: impl Iterator<Item = &'a String>) -> Checked {
    let mut seen = HashSet::new();
    let repeated = names.find(|name| !seen.insert(*name));
    repeated.map_or(Ok(()), |name| Err(WorkloadError::Duplicate(name.clone())))
}
