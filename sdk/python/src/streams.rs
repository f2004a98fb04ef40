//! Bodies that Python reads or writes piece by piece.

use std::io::Write;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use keelhaul_client::{self as client, Chunk};
use keelhaul_model::limits::SMALL_BYTES;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;
use tokio::sync::Mutex;

use crate::blank::Blank;
use crate::call::Call;
use crate::convert::{self, Failure, Info, Subject};
use crate::process::Local;

/// The most that one read gives. It is copied with the GIL held, in about 0.1 ms.
const MAX_PIECE_BYTES: usize = 1 << 20;

/// A download that is not a Python object yet.
pub(crate) struct Opened {
    pub(crate) download: client::Download,
    pub(crate) url: String,
}

/// What a get of a whole body gives first: all of a small one, so that it takes the GIL only once.
#[derive(IntoPyObject)]
#[allow(clippy::large_enum_variant, reason = "it is moved once")]
pub(crate) enum Fetched {
    Small(Vec<u8>),
    Large(Opened),
}

impl Opened {
    pub(crate) async fn fetch(self) -> client::Result<Fetched> {
        let Range { start, end } = self.download.range();
        if end - start > SMALL_BYTES {
            return Ok(Fetched::Large(self));
        }
        Ok(Fetched::Small(self.download.bytes().await?.into()))
    }
}

impl<'py> IntoPyObject<'py> for Opened {
    type Target = Download;
    type Output = Bound<'py, Download>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let Self { download, url } = self;
        let (info, Range { start, .. }) =
            (convert::info(download.info().clone()), download.range());
        let body =
            Local::new(py, || Ok(Arc::new(Mutex::new(Body { download, rest: Bytes::new() }))))?;
        Bound::new(py, Download { body, url, info, start })
    }
}

#[pyclass(module = "keelhaul._native")]
pub(crate) struct Download {
    body: Local<Arc<Mutex<Body>>>,
    url: String,
    #[pyo3(get)]
    info: Info,
    /// The offset of its first byte.
    #[pyo3(get)]
    start: u64,
}

#[pymethods]
impl Download {
    /// From 1 to `limit` bytes, as soon as there are any, or none at the end.
    fn read(&mut self, py: Python, limit: usize) -> PyResult<Call> {
        let body = self.body.get()?.clone();
        Call::new(py, self.url.clone(), async move { Ok(body.lock().await.read(limit).await?) })
    }

    /// `limit` bytes, or fewer only at the end. If the call is cancelled, bytes are lost.
    fn read_fully(&mut self, py: Python, limit: u64) -> PyResult<Call> {
        let busy = |_| PyRuntimeError::new_err("another read is under way");
        let mut body = self.body.get()?.clone().try_lock_owned().map_err(busy)?;
        let len = limit.min(body.remaining());
        let (bytes, blank) = Blank::new(py, len.try_into()?)?;
        let work = async move { body.fill(blank).await.map(|()| bytes) };
        if len > SMALL_BYTES {
            Call::spawned(py, self.url.clone(), work)
        } else {
            Call::new(py, self.url.clone(), work)
        }
    }

    /// Writes the rest to the file at `path`, which exists.
    fn save(&mut self, py: Python, path: PathBuf) -> PyResult<Call> {
        let body = self.body.get()?.clone();
        Call::spawned(py, self.url.clone(), async move {
            let file = tokio::fs::File::options().write(true).open(path).await?.into_std().await;
            Ok(body.lock().await.download.write_to_file(&file, drop).await??)
        })
    }

    fn close(&mut self) {
        self.body.close();
    }
}

struct Body {
    download: client::Download,
    /// What the last read left of a chunk. It is a copy, so that an idle reader holds no page.
    rest: Bytes,
}

impl Body {
    fn remaining(&self) -> u64 {
        self.rest.len() as u64 + self.download.remaining()
    }

    /// Writes all of `blank`, which is no longer than what remains, or fails.
    async fn fill(&mut self, mut blank: Blank) -> Result<(), Failure> {
        if blank.len() as u64 == self.remaining() {
            blank.put(&std::mem::take(&mut self.rest));
            let sink_for =
                move |range: Range<u64>| blank.split_to((range.end - range.start) as usize);
            return Ok(self.download.write_ranges(sink_for).await??);
        }
        while blank.len() > 0 {
            self.read(blank.len()).await?.slices().for_each(|slice| blank.put(slice));
        }
        Ok(())
    }

    /// Cancel-safe: it waits only before it has taken anything.
    async fn read(&mut self, limit: usize) -> client::Result<Piece> {
        let limit = limit.min(MAX_PIECE_BYTES);
        let head = self.rest.copy_to_bytes(limit.min(self.rest.len()));
        let mut piece = Piece { len: head.len(), head, chunks: Vec::new() };
        while piece.len < limit {
            let chunk = match piece.len {
                0 => self.download.next().await?,
                _ => self.download.try_next(),
            };
            let Some(chunk) = chunk else { break };
            let wanted = chunk.len().min(limit - piece.len);
            self.rest = Bytes::copy_from_slice(&chunk[wanted..]);
            piece.len += wanted;
            piece.chunks.push(chunk);
        }
        Ok(piece)
    }
}

/// The first `len` bytes of `head` and `chunks`, which go straight from their pages into `bytes`.
struct Piece {
    head: Bytes,
    chunks: Vec<Chunk>,
    len: usize,
}

impl Piece {
    fn slices(&self) -> impl Iterator<Item = &[u8]> {
        let mut left = self.len;
        std::iter::once(&*self.head).chain(self.chunks.iter().map(|it| &**it)).map(move |slice| {
            let slice = &slice[..left.min(slice.len())];
            left -= slice.len();
            slice
        })
    }
}

impl<'py> IntoPyObject<'py> for Piece {
    type Target = PyBytes;
    type Output = Bound<'py, PyBytes>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        PyBytes::new_with(py, self.len, |mut bytes| {
            Ok(self.slices().try_for_each(|slice| bytes.write_all(slice))?)
        })
    }
}

#[pyclass(module = "keelhaul._native")]
pub(crate) struct Upload {
    upload: Local<Arc<Mutex<Option<client::Upload>>>>,
    subject: Subject,
}

impl Upload {
    pub(crate) fn new(
        py: Python,
        subject: Subject,
        start: impl FnOnce() -> client::Upload,
    ) -> PyResult<Self> {
        Ok(Self { upload: Local::new(py, || Ok(Arc::new(Mutex::new(Some(start())))))?, subject })
    }
}

#[pymethods]
impl Upload {
    fn write(&mut self, py: Python, bytes: PyBackedBytes) -> PyResult<Call> {
        let (upload, bytes) = (self.upload.get()?.clone(), Bytes::from_owner(bytes));
        Call::new(py, self.subject.clone(), async move {
            Ok(upload.lock().await.as_mut().ok_or(Failure::Closed)?.write(bytes).await?)
        })
    }

    fn finish(&mut self, py: Python) -> PyResult<Call> {
        let upload = self.upload.get()?.clone();
        Call::new(py, self.subject.clone(), async move {
            let upload = upload.lock().await.take().ok_or(Failure::Closed)?;
            Ok(convert::written(upload.finish().await?))
        })
    }

    /// Aborts it, unless it has been finished.
    fn close(&mut self) {
        self.upload.close();
    }
}
