//! An operation in progress.

use std::sync::{Mutex, PoisonError};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use tokio_util::task::AbortOnDropHandle;

use crate::bell::Bell;
use crate::convert::{Failure, Subject};
use crate::process::{self, Local};

/// How long Ctrl-C may go unnoticed.
const SIGNAL_CHECK: Duration = Duration::from_millis(50);

/// The last step of a call, which needs the GIL: making its result or its exception.
type Finish = Box<dyn FnOnce(Python) -> PyResult<Py<PyAny>> + Send>;

/// A future that a Python thread drives. Cancelling or dropping it cancels the operation.
#[pyclass(module = "keelhaul._native")]
pub(crate) struct Call {
    /// Never locked: a Python object must be `Sync`, and a future is not.
    future: Mutex<Local<BoxFuture<'static, Finish>>>,
}

impl Call {
    /// Runs `work` on the caller's thread, which saves two wake-ups. It is for work that is brief.
    pub(crate) fn new<T>(
        py: Python,
        subject: impl Into<Subject>,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> PyResult<Self>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let subject = subject.into();
        let future = work.map(|result| -> Finish {
            Box::new(move |py| match result {
                Ok(value) => value.into_py_any(py),
                Err(failure) => Err(failure.into_exception(py, subject)),
            })
        });
        Ok(Self { future: Mutex::new(Local::new(py, || Ok(future.boxed()))?) })
    }

    /// Runs `work` on the runtime's threads, so that it does not occupy an event loop, and goes on
    /// while one is busy.
    pub(crate) fn spawned<T>(
        py: Python,
        subject: impl Into<Subject>,
        work: impl Future<Output = Result<T, Failure>> + Send + 'static,
    ) -> PyResult<Self>
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        Self::new(py, subject, async { AbortOnDropHandle::new(tokio::spawn(work)).await? })
    }

    fn future(&mut self) -> &mut Local<BoxFuture<'static, Finish>> {
        self.future.get_mut().unwrap_or_else(PoisonError::into_inner)
    }
}

#[pymethods]
impl Call {
    /// Blocks, without the GIL, until there is a result or a signal handler raises.
    fn wait(&mut self, py: Python) -> PyResult<Py<PyAny>> {
        let finish = loop {
            if let Err(interrupt) = py.check_signals() {
                break Err(interrupt);
            }
            let (runtime, future) = (process::runtime(py)?, self.future().get()?);
            let a_while = async { tokio::time::timeout(SIGNAL_CHECK, future).await };
            if let Ok(finish) = py.detach(|| runtime.block_on(a_while)) {
                break Ok(finish);
            }
        };
        self.cancel();
        finish?(py)
    }

    /// The result, in a tuple of one. Or else `None`, and `bell` will ring with `token`.
    fn poll(&mut self, py: Python, bell: &Bell, token: u64) -> PyResult<Option<(Py<PyAny>,)>> {
        let (runtime, future) = (process::runtime(py)?, self.future().get()?);
        let polled = py.detach(|| {
            let _inside = runtime.enter();
            future.poll_unpin(&mut Context::from_waker(&bell.waker(token)))
        });
        let Poll::Ready(finish) = polled else { return Ok(None) };
        self.cancel();
        Ok(Some((finish(py)?,)))
    }

    fn cancel(&mut self) {
        self.future().close();
    }
}
