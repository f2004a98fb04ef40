//! The history: a JSON line for each attempt, for a checker to judge. `docs/guide/bench.md` has the
//! format.

mod lines;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread::JoinHandle;

use parking_lot::Mutex;
use serde::Deserialize;

pub(crate) use self::lines::{
    Answer, Attempt, Change, ClockBounds, FeedPage, Header, Line, Outcome, Subject, Verdict,
};
use crate::Error;

/// Lines gather in several buffers, so that clients do not wait for each other.
const BUFFERS: usize = 64;
const BUFFER_BYTES: usize = 64 << 10;

/// If the disk falls this many buffers behind, operations wait for it.
const MAX_QUEUED_BUFFERS: usize = 2048;

/// A history that is being written.
pub(crate) struct History {
    path: PathBuf,
    buffers: [Mutex<Vec<u8>>; BUFFERS],
    /// An empty buffer is the last.
    queue: mpsc::SyncSender<Vec<u8>>,
    writer: Mutex<Option<JoinHandle<io::Result<()>>>>,
}

impl History {
    /// Starts a section at the end of the file.
    pub(crate) fn append(path: &Path, header: &Header) -> Result<Self, Error> {
        let mut file = File::options().append(true).open(path).map_err(Error::file(path))?;
        let (queue, buffers) = mpsc::sync_channel::<Vec<u8>>(MAX_QUEUED_BUFFERS);
        let writer = std::thread::spawn(move || {
            let mut buffers = buffers.iter().take_while(|buffer| !buffer.is_empty());
            buffers.try_for_each(|buffer| file.write_all(&buffer))
        });
        let history = Self {
            path: path.to_owned(),
            buffers: std::array::from_fn(|_| Mutex::default()),
            queue,
            writer: Mutex::new(Some(writer)),
        };
        history.send(encode(&Line::Start(header)));
        Ok(history)
    }

    /// Lines that have the same `hint` keep their order.
    pub(crate) fn write(&self, hint: u32, line: &Line<'_>) {
        let line = encode(line);
        let mut buffer = self.buffers[hint as usize % BUFFERS].lock();
        buffer.extend(line);
        if buffer.len() >= BUFFER_BYTES {
            self.send(std::mem::take(&mut buffer));
        }
    }

    /// Marks the section as complete, and reports any write that failed.
    pub(crate) fn finish(&self) -> Result<(), Error> {
        let buffers = self.buffers.iter().map(|buffer| std::mem::take(&mut *buffer.lock()));
        buffers.filter(|buffer| !buffer.is_empty()).for_each(|buffer| self.send(buffer));
        self.send(encode(&Line::End));
        self.send(Vec::new());
        let Some(writer) = self.writer.lock().take() else { return Ok(()) };
        let written = writer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        written.map_err(Error::file(&self.path))
    }

    fn send(&self, buffer: Vec<u8>) {
        // The writer stops only at an error, which `finish` reports.
        let _ = self.queue.send(buffer);
    }
}

fn encode(line: &Line<'_>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(768);
    serde_json::to_writer(&mut bytes, line).expect("a line has no map, and a Vec cannot fail");
    bytes.push(b'\n');
    bytes
}

/// The attempts that one call of the store has made.
#[derive(Default)]
pub(crate) struct Trace(Mutex<Vec<Attempt>>);

impl Trace {
    pub(crate) fn add(&self, attempt: Attempt) {
        self.0.lock().push(attempt);
    }

    pub(crate) fn take(&self) -> Vec<Attempt> {
        std::mem::take(&mut self.0.lock())
    }
}

/// The header of the first section, and every key that the histories touch. The header is made to
/// follow all the sections.
pub(crate) fn touched_keys(paths: &[PathBuf]) -> Result<(Header, BTreeSet<String>), Error> {
    #[derive(Deserialize)]
    #[serde(tag = "type", rename_all = "lowercase")]
    enum Skimmed {
        Start(Header),
        Attempt {
            key: String,
        },
        #[serde(other)]
        Other,
    }

    let (mut first, mut keys) = (None::<Header>, BTreeSet::new());
    for path in paths {
        for line in BufReader::new(File::open(path).map_err(Error::file(path))?).lines() {
            let line = line.and_then(|line| Ok(serde_json::from_str(&line)?));
            match line.map_err(Error::file(path))? {
                Skimmed::Start(header) => {
                    let first = first.get_or_insert_with(|| header.clone());
                    if first.bucket != header.bucket {
                        return Err(Error::ReadBack("the histories are of different buckets"));
                    }
                    first.follows.insert(header.clock);
                }
                Skimmed::Attempt { key } => drop(keys.insert(key)),
                Skimmed::Other => {}
            }
        }
    }
    Ok((first.ok_or(Error::ReadBack("the history is empty"))?, keys))
}
