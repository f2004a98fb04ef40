//! Follows of live uploads.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::BytesMut;
use keelhaul_client::{self as client, FollowOptions};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::call::Call;
use crate::client::{At, Client, seconds};
use crate::convert::{self, Info};
use crate::process::Local;

#[pyfunction]
pub(crate) fn follow(
    py: Python,
    client: &Client,
    at: At,
    offset: u64,
    wait: f64,
) -> PyResult<Call> {
    let (client, options) = (client.pool(py)?, FollowOptions { offset, wait: seconds(wait)? });
    Call::new(py, at.url(), async move {
        Ok(Begun { follow: client.follow(&at.0, &at.1, options).await?, url: at.url() })
    })
}

/// A follow that is not a Python object yet.
struct Begun {
    follow: client::Follow,
    url: String,
}

impl<'py> IntoPyObject<'py> for Begun {
    type Target = Follow;
    type Output = Bound<'py, Follow>;
    type Error = PyErr;

    fn into_pyobject(self, py: Python<'py>) -> PyResult<Self::Output> {
        let Self { follow, url } = self;
        let stored = follow.metadata();
        let metadata = (stored.content_type.clone(), stored.attributes.to_map());
        let info = follow.info().cloned().map(convert::info);
        let body = Local::new(py, || Ok(Arc::new(Mutex::new((follow, BytesMut::new())))))?;
        Bound::new(py, Follow { body, url, metadata, info })
    }
}

#[pyclass(module = "keelhaul._native")]
pub(crate) struct Follow {
    /// With the bytes that have been taken from it, and not yet read.
    body: Local<Arc<Mutex<(client::Follow, BytesMut)>>>,
    url: String,
    /// The content type and attributes.
    #[pyo3(get)]
    metadata: (String, BTreeMap<String, String>),
    /// If the object was saved before the follow began.
    #[pyo3(get)]
    info: Option<Info>,
}

#[pymethods]
impl Follow {
    /// From 1 to `limit` bytes, as soon as there are any. After the commit: none, and the object.
    fn read(&mut self, py: Python, limit: usize) -> PyResult<Call> {
        let body = self.body.get()?.clone();
        Call::new(py, self.url.clone(), async move {
            let (follow, unread) = &mut *body.lock().await;
            while unread.is_empty() {
                match follow.next().await? {
                    Some(chunk) => unread.extend_from_slice(&chunk),
                    None => return Ok((Vec::new(), follow.info().cloned().map(convert::info))),
                }
            }
            while unread.len() < limit
                && let Some(chunk) = follow.try_next()
            {
                unread.extend_from_slice(&chunk);
            }
            Ok((unread.split_to(limit.min(unread.len())).to_vec(), None))
        })
    }

    fn close(&mut self) {
        self.body.close();
    }
}
