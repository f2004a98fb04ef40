//! Limits how many clusters run at once, so that tests do not starve one another into timeouts.
//!
//! There is a *seat* for each core. A light cluster, which uses about a third of a core, takes one.
//! A busy cluster takes a whole *row* of them.

use std::fs::File;
use std::ops::Range;
use std::thread;
use std::time::Duration;

use crate::keelhaul;

const SEATS_IN_A_ROW: usize = 4;

/// The right to run a cluster. It is made of file locks, so it holds across test processes, and ends
/// with its holder.
pub(crate) struct Permit {
    _locks: Vec<File>,
}

impl Permit {
    pub(crate) fn take(is_busy: bool) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let rows = (cores / SEATS_IN_A_ROW).max(1);
        // The first row is never taken whole, so that a test can always come by a second cluster.
        let _locks = match (is_busy, rows) {
            (false, _) => vec![first_free("seat", 0..cores.max(SEATS_IN_A_ROW)).1],
            (true, 1) => vec![first_free("row", 0..1).1, first_free("seat", 0..SEATS_IN_A_ROW).1],
            (true, _) => {
                let (row, claim) = first_free("row", 1..rows);
                let seats = row * SEATS_IN_A_ROW..(row + 1) * SEATS_IN_A_ROW;
                seats.map(|seat| wait_for(&format!("seat-{seat}"))).chain([claim]).collect()
            }
        };
        Self { _locks }
    }
}

/// Only the head of the queue polls.
fn first_free(kind: &str, numbers: Range<usize>) -> (usize, File) {
    let _turn = wait_for(&format!("{kind}-queue"));
    loop {
        for number in numbers.clone() {
            let file = lock_file(&format!("{kind}-{number}"));
            if file.try_lock().is_ok() {
                return (number, file);
            }
        }
        thread::sleep(Duration::from_millis(20));
    }
}

fn wait_for(name: &str) -> File {
    let file = lock_file(name);
    file.lock().expect("a lock");
    file
}

fn lock_file(name: &str) -> File {
    let path = keelhaul().with_file_name(format!(".cluster-{name}"));
    File::create(path).expect("a lock file in the build folder")
}
