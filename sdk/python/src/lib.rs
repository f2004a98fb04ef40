//! `keelhaul._native`: the Rust client, as the Python package sees it.
//!
//! Every operation returns a [`Call`](call::Call), which the package either waits for or hands to
//! an event loop. So one binding serves both the blocking and the asyncio client.
//!
//! The runtime's threads never take the GIL. They cannot be held up by busy Python code, deadlock
//! with it, or meet an interpreter that is shutting down.

mod bell;
mod blank;
mod call;
mod client;
mod convert;
mod follow;
mod guard;
mod parts;
mod process;
mod streams;
mod versions;

#[pyo3::pymodule(name = "_native", gil_used = true)]
mod native {
    #[pymodule_export]
    use crate::bell::Bell;
    #[pymodule_export]
    use crate::call::Call;
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::follow::{Follow, follow};
    #[pymodule_export]
    use crate::guard::AbortsOnError;
    #[pymodule_export]
    use crate::parts::Multipart;
    #[pymodule_export]
    use crate::streams::{Download, Upload};
    #[pymodule_export]
    use crate::versions::{
        Undo, bucket_settings, delete_version, keep_old, set_metadata, versions_page,
    };
}
