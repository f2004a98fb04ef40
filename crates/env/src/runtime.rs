//! Tokio runtimes that can watch the sockets of [`net`](crate::net).

use std::io;
use std::sync::mpsc;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::simulated::network;

/// Builds a runtime with timers and sockets. A simulated one has no I/O driver, since that would
/// wait in the real kernel.
pub fn build(builder: &mut Builder) -> io::Result<Runtime> {
    if network().is_some() { builder.enable_time() } else { builder.enable_all() }.build()
}

/// Starts a thread with a runtime to itself, which looks at its sockets after every
/// `event_interval` tasks. Both end, with all their tasks, when `stop` resolves.
pub fn start_thread(
    name: &str,
    event_interval: u32,
    stop: impl Future + Send + 'static,
) -> io::Result<Handle> {
    let (sender, runtime) = mpsc::sync_channel::<Runtime>(1);
    // The thread comes first: if it failed second, a runtime would be dropped in async code.
    std::thread::Builder::new().name(name.into()).spawn(move || {
        if let Ok(runtime) = runtime.recv() {
            runtime.block_on(stop);
            runtime.shutdown_background();
        }
    })?;
    let runtime = build(Builder::new_current_thread().event_interval(event_interval))?;
    let handle = runtime.handle().clone();
    sender.send(runtime).map_err(|_| io::ErrorKind::BrokenPipe)?;
    Ok(handle)
}
