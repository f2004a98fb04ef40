//! What belongs to one process, and must not be used by a child that `fork` made of it.
//!
//! A child has its parent's memory but none of its threads. An inherited runtime would never run,
//! its locks may be held for ever, and a byte written to an inherited socket would break the
//! parent's TLS session. So a child leaks all that it inherits, and starts again.

use std::cell::Cell;
use std::io;
use std::num::NonZero;
use std::sync::{Mutex, PoisonError};

use pyo3::exceptions::{PyRuntimeError, PyValueError};
use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle, Runtime};

/// One for each connection of a default pool.
const MAX_THREADS: usize = 4;

/// Locked only with the GIL, which `os.fork` holds too, so no child finds it locked.
static RUNTIME: Mutex<Option<(u32, &'static Runtime)>> = Mutex::new(None);

thread_local! {
    static SEEDED_IN: Cell<u32> = const { Cell::new(0) };
}

/// This process's runtime. Call it on a thread before that thread runs any of the client's code.
pub(crate) fn runtime(_: Python) -> io::Result<&'static Handle> {
    let pid = std::process::id();
    // Or else all the children of one parent would draw the same idempotency keys.
    if SEEDED_IN.replace(pid) != pid {
        rand::rng().reseed().map_err(io::Error::other)?;
    }
    let mut current = RUNTIME.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some((owner, runtime)) = *current
        && owner == pid
    {
        return Ok(runtime.handle());
    }
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(cores.min(MAX_THREADS)).thread_name("keelhaul").enable_all();
    let runtime: &Runtime = Box::leak(Box::new(builder.build()?));
    *current = Some((pid, runtime));
    Ok(runtime.handle())
}

/// A value that only the process that made it may use or drop.
pub(crate) struct Local<T> {
    value: Option<T>,
    pid: u32,
    runtime: &'static Handle,
}

impl<T> Local<T> {
    /// Calls `make` inside the runtime.
    pub(crate) fn new(py: Python, make: impl FnOnce() -> PyResult<T>) -> PyResult<Self> {
        let runtime = runtime(py)?;
        let _inside = runtime.enter();
        Ok(Self { value: Some(make()?), pid: std::process::id(), runtime })
    }

    pub(crate) fn is_inherited(&self) -> bool {
        self.pid != std::process::id()
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.value.is_none()
    }

    pub(crate) fn get(&mut self) -> PyResult<&mut T> {
        if self.is_inherited() {
            return Err(PyRuntimeError::new_err("a stream cannot be used after a fork"));
        }
        self.value.as_mut().ok_or_else(closed)
    }

    pub(crate) fn close(&mut self) {
        let Some(value) = self.value.take() else { return };
        if self.is_inherited() {
            std::mem::forget(value);
        } else {
            let _inside = self.runtime.enter();
            drop(value);
        }
    }
}

impl<T> Drop for Local<T> {
    fn drop(&mut self) {
        self.close();
    }
}

pub(crate) fn closed() -> PyErr {
    PyValueError::new_err("I/O operation on a closed client or stream")
}
