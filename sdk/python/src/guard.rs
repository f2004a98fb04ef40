//! Aborts a transfer when a method of its file ends with an exception.
//!
//! A signal's handler can raise as a Python function is entered, before any `try`. If that is the
//! `write` of a wrapper's last flush, the wrapper sets the exception aside and closes the writer all
//! the same, which would save all but those bytes. Only code that is not Python sees every exception.
//! Likewise a reader's wrapper drops the bytes that it has gathered, and would read on past them.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyTuple, PyType};

/// A decorator for the methods of writers and readers.
#[pyclass(frozen, module = "keelhaul._native")]
pub(crate) struct AbortsOnError(Py<PyAny>);

#[pymethods]
impl AbortsOnError {
    #[new]
    fn new(method: Py<PyAny>) -> Self {
        Self(method)
    }

    /// Binds it to a writer, as a function would be.
    fn __get__<'py>(
        this: Bound<'py, Self>,
        writer: Option<Bound<'py, PyAny>>,
        _class: Option<Bound<'py, PyAny>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        static METHOD: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        match writer {
            Some(writer) => METHOD.import(this.py(), "types", "MethodType")?.call1((this, writer)),
            None => Ok(this.into_any()),
        }
    }

    #[pyo3(signature = (*arguments, **keywords))]
    fn __call__<'py>(
        &self,
        arguments: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = arguments.py();
        self.0.bind(py).call(arguments, keywords).or_else(|error| {
            let file = arguments.get_item(0)?;
            if file.getattr("_failure")?.is_none() {
                file.setattr("_failure", error.value(py))?;
            }
            // This runs no Python code, so a second signal cannot keep it from happening.
            if let Some(upload) = file.getattr_opt("_upload")? {
                upload.call_method0("close")?;
            }
            file.call_method0("abort")?;
            Err(error)
        })
    }
}
