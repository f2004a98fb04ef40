//! An upload in parts.

use std::path::PathBuf;

use bytes::Bytes;
use keelhaul_client::{self as client, FileSource, MultipartId, PartInfo, Written};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;

use crate::call::Call;
use crate::client::{At, Client};
use crate::convert::{self, Options};
use crate::streams::Upload;

/// It goes to its client for the pool each time, so that a forked child can use it.
#[pyclass(frozen, module = "keelhaul._native")]
pub(crate) struct Multipart {
    client: Py<Client>,
    at: At,
    id: MultipartId,
}

#[pymethods]
impl Multipart {
    #[new]
    fn new(py: Python, client: Py<Client>, at: At, id: &str) -> PyResult<Self> {
        let refusal = |error| convert::Failure::Store(error).into_exception(py, at.url().into());
        Ok(Self { id: id.parse().map_err(refusal)?, client, at })
    }

    fn put(&self, py: Python, number: u32, body: PyBackedBytes) -> PyResult<Call> {
        let (upload, body) = (self.open(py)?, Bytes::from_owner(body));
        Call::spawned(py, self.at.url(), async move {
            Ok(convert::written(upload.put_part(number, body, None).await?.into()))
        })
    }

    fn put_file(&self, py: Python, number: u32, path: PathBuf) -> PyResult<Call> {
        let upload = self.open(py)?;
        Call::spawned(py, self.at.url(), async move {
            let file = FileSource::open(path).await?;
            Ok(convert::written(upload.put_part(number, file, None).await?.into()))
        })
    }

    fn upload(&self, py: Python, number: u32, size: Option<u64>) -> PyResult<Upload> {
        let upload = self.open(py)?;
        Upload::new(py, self.at.url().into(), || upload.upload_part(number, size))
    }

    fn parts(&self, py: Python) -> PyResult<Call> {
        let upload = self.open(py)?;
        let numbered = |part: PartInfo| (part.number, convert::written(Written::from(part)));
        Call::new(py, self.at.url(), async move {
            Ok(upload.parts().await?.into_iter().map(numbered).collect::<Vec<_>>())
        })
    }

    fn finish(&self, py: Python, count: u32, how: Options) -> PyResult<Call> {
        let upload = self.open(py)?;
        Call::spawned(py, how.subject(self.at.url()), async move {
            Ok(convert::written(upload.finish(count, how.condition()).await?))
        })
    }

    fn abort(&self, py: Python) -> PyResult<Call> {
        let upload = self.open(py)?;
        Call::new(py, self.at.url(), async move { Ok(upload.abort(None).await?) })
    }
}

impl Multipart {
    fn open(&self, py: Python) -> PyResult<client::Multipart> {
        Ok(self.client.get().pool(py)?.multipart(&self.at.0, &self.at.1, self.id))
    }
}
