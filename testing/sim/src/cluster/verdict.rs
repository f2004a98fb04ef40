//! What is checked, what is counted, and how a history tells its runner of both.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock};

use serde::{Deserialize, Serialize};

use crate::kernel;

/// Ends the history with a violation unless the condition holds.
macro_rules! require {
    ($condition:expr, $check:expr, $($what:tt)+) => {
        if !$condition {
            crate::cluster::verdict::end(Some(($check, format!($($what)+))));
        }
    };
}
pub(super) use require;

static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
/// To be removed at the end.
pub(super) static TEMPORARY_FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// What is checked in every history. The gravest come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Check {
    /// The checker finds no broken promise in what the clients saw.
    History,
    /// Every answer in the bucket where the features meet fits the model.
    Model,
    /// No read denies a confirmed write, whatever disks are put back, unless a recovery has given it up.
    Rollback,
    /// No report finds a lost chunk before a disaster, and at the end every object can be read.
    NoLoss,
    /// What the checker's histories cannot express holds too: see `load/scripts.rs`.
    Script,
    /// A feed has exactly the changes that were made, and a cursor lasts as long as it should.
    Feed,
    /// The catalog's counts of usage and its indexes agree with its records.
    Usage,
    /// The report does not say "healthy" while a node is down or an object is lost, nor call garbage short.
    Health,
    /// No older program is at work once anything is written at a new level.
    Level,
    /// Nothing panics, aborts or hangs.
    NoPanic,
    /// No server stops unless it was told to, or its disk has failed it.
    StaysUp,
    /// No process is over its budget after any step, and no page is held once the load has ended.
    Budget,
    /// Small operations are served beside a neighbour that takes all it can.
    Isolation,
    /// A gateway that half works delays no call for long, while others are well.
    Promptness,
    /// Full links and stalling gateways fail no call, move no upload, and cause no repair and no copies.
    Load,
    /// Over a slow and lossy link, every transfer to and from a healthy cluster succeeds.
    Transfers,
    /// Once the faults stop, the cluster becomes healthy, finishes its changes, and answers every call.
    Recovery,
    /// Once every object is deleted, every chunk goes, and the disks get their space back.
    Garbage,
    /// Machines that restart, join or leave in turn cost no pass over the catalog.
    Cost,
}

/// The last line that a history's process prints, as JSON.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) violation: Option<(Check, String)>,
    /// How often each kind of event happened. The names of faults begin with [`FAULT`].
    pub(crate) counts: BTreeMap<String, u64>,
    pub(crate) simulated_ms: u64,
    /// Of the time and the thread of every step, so two runs that differ at all differ here.
    pub(crate) digest: u64,
}

pub(crate) const FAULT: &str = "fault: ";

pub(super) fn count(what: impl Into<String>) {
    *COUNTS.lock().expect("counting cannot panic").entry(what.into()).or_default() += 1;
}

pub(super) fn has_counted(what: &str) -> bool {
    counted(what) > 0
}

pub(super) fn counted(what: &str) -> u64 {
    COUNTS.lock().expect("counting cannot panic").get(what).copied().unwrap_or(0)
}

/// Prints the report, and ends the real process.
pub(super) fn end(violation: Option<(Check, String)>) -> ! {
    let counts = COUNTS.lock().expect("counting cannot panic").clone();
    let (simulated_ms, digest) = (kernel::now().as_millis() as u64, kernel::digest());
    let report = Report { violation, counts, simulated_ms, digest };
    println!("{}", serde_json::to_string(&report).expect("a report is plain data"));
    TEMPORARY_FOLDER.get().map(std::fs::remove_dir_all);
    kernel::exit()
}
