//! Wakes an event loop from the runtime's threads, without the GIL.

use std::collections::HashSet;
use std::io::{self, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Wake, Waker};

use pyo3::prelude::*;

/// A socket that becomes readable when any of one event loop's calls can go on.
#[pyclass(frozen, module = "keelhaul._native")]
pub(crate) struct Bell(Arc<Shared>);

struct Shared {
    reader: UnixStream,
    writer: UnixStream,
    /// The tokens of the calls to poll again. The socket holds one byte while there are any.
    rung: Mutex<HashSet<u64>>,
}

#[pymethods]
impl Bell {
    #[new]
    fn new() -> io::Result<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        Ok(Self(Arc::new(Shared { reader, writer, rung: Mutex::default() })))
    }

    fn fileno(&self) -> RawFd {
        self.0.reader.as_raw_fd()
    }

    /// The tokens that have rung since the last time.
    fn answer(&self) -> HashSet<u64> {
        let mut rung = self.0.rung();
        _ = (&self.0.reader).read(&mut [0]);
        std::mem::take(&mut rung)
    }
}

impl Bell {
    pub(crate) fn waker(&self, token: u64) -> Waker {
        Arc::new(Rope { bell: self.0.clone(), token }).into()
    }
}

impl Shared {
    fn rung(&self) -> MutexGuard<'_, HashSet<u64>> {
        self.rung.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Rope {
    bell: Arc<Shared>,
    token: u64,
}

impl Wake for Rope {
    fn wake(self: Arc<Self>) {
        let mut rung = self.bell.rung();
        if rung.is_empty() {
            // The socket is empty, and we hold its other end, so this neither waits nor fails.
            _ = (&self.bell.writer).write_all(&[0]);
        }
        rung.insert(self.token);
    }
}
