//! Limits how many clusters run at once, so that tests do not starve one another into timeouts.

use std::fs::File;
use std::thread;
use std::time::Duration;

use crate::keelhaul;

const CORES_PER_CLUSTER: usize = 4;
/// A cluster that is not busy takes about a third of a core, so even two cores can run this many.
const LEAST_LIGHT_PERMITS: usize = 4;

/// The right to run a cluster. It is a file lock, so it holds across test processes, and ends
/// with its holder.
pub(crate) struct Permit {
    _lock: File,
}

impl Permit {
    pub(crate) fn take(is_busy: bool) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let permits =
            (cores / CORES_PER_CLUSTER).max(if is_busy { 1 } else { LEAST_LIGHT_PERMITS });
        loop {
            for permit in 0..permits {
                let path = keelhaul().with_file_name(format!(".cluster-permit-{permit}"));
                let file = File::create(path).expect("a lock file in the build folder");
                if file.try_lock().is_ok() {
                    return Self { _lock: file };
                }
            }
            thread::sleep(Duration::from_millis(100));
        }
    }
}
