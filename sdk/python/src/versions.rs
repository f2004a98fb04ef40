//! Kept versions, undo, and changes of metadata.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use keelhaul_client::{
    self as client, KeepOld, ObjectInfo, UndoOptions, UndoOutcome, UndoTo, Undone, VersionEntry,
    VersionOptions,
};
use keelhaul_model::units::Time;
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::call::Call;
use crate::client::{At, Client, bad_config};
use crate::convert::Options;
use crate::process::Local;

/// The most names that one call reports.
const MAX_STEPS: usize = 1000;

#[pyfunction]
pub(crate) fn keep_old(
    py: Python,
    client: &Client,
    bucket: String,
    time: &str,
    lock: bool,
) -> PyResult<Call> {
    let (client, time) = (client.pool(py)?, time.parse().map_err(bad_config)?);
    Call::new(py, format!("kh://{bucket}"), async move {
        Ok(client.keep_old(&bucket, time, lock).await?)
    })
}

/// The time to keep in milliseconds, with 0 for off and `None` for ever, and whether it is locked. Then
/// the same two of any pending change.
#[pyfunction]
pub(crate) fn bucket_settings(py: Python, client: &Client, bucket: String) -> PyResult<Call> {
    let client = client.pool(py)?;
    Call::new(py, format!("kh://{bucket}"), async move {
        let describe = |versioning: client::Versioning| match KeepOld::from(&versioning) {
            KeepOld::Off => (Some(0), versioning.locked),
            KeepOld::For(_) => (Some(versioning.keep_ms), versioning.locked),
            KeepOld::Forever => (None, versioning.locked),
        };
        let settings = client.bucket_settings(&bucket).await?;
        let (keep_ms, locked) = describe(settings.versioning.unwrap_or_default());
        Ok((keep_ms, locked, settings.pending_versioning.map(describe)))
    })
}

#[pyfunction]
pub(crate) fn versions_page(
    py: Python,
    client: &Client,
    at: At,
    exact: bool,
    cursor: &[u8],
) -> PyResult<Call> {
    let (client, url, cursor) = (client.pool(py)?, at.url(), Bytes::copy_from_slice(cursor));
    let options = VersionOptions { prefix: at.1, exact, cursor, ..VersionOptions::default() };
    let describe =
        |it: VersionEntry| Some((it.name, brief(&it.object?), it.replaced_ms, it.marker));
    Call::new(py, url, async move {
        let page = client.list_versions_page(&at.0, &options).await?;
        Ok((page.entries.into_iter().filter_map(describe).collect::<Vec<_>>(), page.next))
    })
}

#[pyfunction]
pub(crate) fn delete_version(py: Python, client: &Client, at: At, version: u64) -> PyResult<Call> {
    let client = client.pool(py)?;
    Call::new(py, at.url(), async move {
        Ok(client.remove_version(&at.0, &at.1, version, None).await?.found)
    })
}

#[pyfunction]
pub(crate) fn set_metadata(
    py: Python,
    client: &Client,
    at: At,
    remove_attributes: Vec<String>,
    clear: bool,
    how: Options,
) -> PyResult<Call> {
    let (client, subject) = (client.pool(py)?, how.subject(at.url()));
    let options = client::SetOptions { remove_attributes, clear, ..how.for_set() };
    Call::new(py, subject, async move { Ok(brief(&client.set(&at.0, &at.1, options).await?)) })
}

fn brief(object: &ObjectInfo) -> (u64, u64, u64, u64) {
    (object.version, object.size, object.checksum, object.modified_ms)
}

type Steps = BoxStream<'static, client::Result<Vec<Undone>>>;

/// An undo in progress.
#[pyclass(module = "keelhaul._native")]
pub(crate) struct Undo {
    steps: Local<Arc<Mutex<Steps>>>,
    url: String,
}

#[pymethods]
impl Undo {
    /// `to` is from `keelhaul._versions.moment`.
    #[new]
    fn new(
        py: Python,
        client: &Client,
        at: At,
        to: (String, String),
        prefix: bool,
        dry_run: bool,
    ) -> PyResult<Self> {
        let (kind, value) = to;
        let to = match &*kind {
            "version" => UndoTo::Version(value.parse().map_err(bad_config)?),
            "time" => UndoTo::Time(value.parse().map_err(bad_config)?),
            _ => UndoTo::Ago(value.parse::<Time>().map_err(bad_config)?.0),
        };
        let (client, url) = (client.pool(py)?, at.url());
        let options = UndoOptions { name: at.1, recursive: prefix, to, dry_run };
        let steps =
            || client.undo(&at.0, options).ready_chunks(MAX_STEPS).flat_map(before_errors).boxed();
        Ok(Self { steps: Local::new(py, || Ok(Arc::new(Mutex::new(steps()))))?, url })
    }

    /// What has been done to some more names, or none at the end.
    fn next(&mut self, py: Python) -> PyResult<Call> {
        let steps = self.steps.get()?.clone();
        Call::spawned(py, self.url.clone(), async move {
            let steps = steps.lock().await.next().await.transpose()?.unwrap_or_default();
            Ok(Vec::from_iter(steps.into_iter().map(describe)))
        })
    }

    fn close(&mut self) {
        self.steps.close();
    }
}

/// What has been done must be told, though an error has come with it.
fn before_errors(steps: Vec<client::Result<Undone>>) -> Steps {
    let (done, errors): (Vec<_>, Vec<_>) = steps.into_iter().partition(Result::is_ok);
    let done = (!done.is_empty()).then(|| done.into_iter().collect());
    stream::iter(done.into_iter().chain(errors.into_iter().filter_map(Result::err).map(Err)))
        .boxed()
}

fn describe(step: Undone) -> (String, u64, u64, &'static str) {
    let outcome = match step.outcome {
        UndoOutcome::Restored(_) | UndoOutcome::WouldRestore => "restored",
        UndoOutcome::Unchanged => "unchanged",
        UndoOutcome::Changed => "written_meanwhile",
        UndoOutcome::Gone => "gone_meanwhile",
    };
    (step.name, step.version, step.size, outcome)
}
