//! A `bytes` object that is allocated once, and filled without the GIL.
//!
//! PyO3's safe constructors clear and fill one while they hold the GIL, which all downloads would
//! then take turns at. journal/filling-python-bytes-in-place.md has the measurements.

#![allow(unsafe_code, reason = "only the C interface can make a `bytes` object to fill later")]

use std::io;
use std::sync::Arc;

use keelhaul_client::{Chunk, Sink};
use pyo3::ffi;
use pyo3::prelude::*;

/// The object. Python must not be given it until all of its [`Blank`] has been written.
#[derive(Clone)]
pub(crate) struct Unseen(Arc<Py<PyAny>>);

impl<'py> IntoPyObject<'py> for Unseen {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        Ok(self.0.bind(py).clone())
    }
}

/// Some of the object's bytes, which have yet to be written, and which nothing else refers to.
pub(crate) struct Blank {
    /// Keeps them allocated, even for a task that outlives its cancelled call.
    owner: Unseen,
    next: *mut u8,
    len: usize,
}

// SAFETY: it is the only way to its bytes, like a `&mut [u8]`.
unsafe impl Send for Blank {}

impl Blank {
    pub(crate) fn new(py: Python, len: usize) -> PyResult<(Unseen, Self)> {
        let size = len.try_into()?;
        // SAFETY: we hold the GIL. Given no contents, CPython makes a new object for its caller to
        // fill, or raises. Only the empty one is shared, and that has no bytes to write.
        let (bytes, next) = unsafe {
            let made = ffi::PyBytes_FromStringAndSize(std::ptr::null(), size);
            (Bound::from_owned_ptr_or_err(py, made)?, ffi::PyBytes_AsString(made).cast())
        };
        let blank = Self { owner: Unseen(Arc::new(bytes.unbind())), next, len };
        #[cfg(target_os = "linux")]
        blank.ask_for_huge_pages();
        Ok((blank.owner.clone(), blank))
    }

    /// Takes its first `len` bytes away.
    pub(crate) fn split_to(&mut self, len: usize) -> Self {
        Self { next: self.advance(len), len, owner: self.owner.clone() }
    }

    pub(crate) fn put(&mut self, bytes: &[u8]) {
        let place = self.advance(bytes.len());
        // SAFETY: `advance` has checked that so many bytes there were ours alone.
        unsafe { place.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    fn advance(&mut self, len: usize) -> *mut u8 {
        self.len = self.len.checked_sub(len).expect("a download keeps to its range");
        let place = self.next;
        self.next = place.wrapping_add(len);
        place
    }

    /// A fault for each 4 KiB of new memory costs more than the download does.
    #[cfg(target_os = "linux")]
    fn ask_for_huge_pages(&self) {
        use rustix::mm::{Advice, madvise};
        const HUGE_PAGE: usize = 2 << 20;
        let skipped = self.next.align_offset(HUGE_PAGE);
        let len = self.len.saturating_sub(skipped) / HUGE_PAGE * HUGE_PAGE;
        if len > 0 {
            // SAFETY: the range is within the object, and this advice changes no contents.
            _ = unsafe { madvise(self.next.add(skipped).cast(), len, Advice::LinuxHugepage) };
        }
    }
}

impl Sink for Blank {
    async fn write(&mut self, chunks: Vec<Chunk>) -> io::Result<()> {
        chunks.iter().for_each(|chunk| self.put(chunk));
        Ok(())
    }
}
