//! What a server process does once, at its start: logs, limits and signals.

use std::io::{self, IsTerminal, Write};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Cancelled when it is time to drain and stop.
pub type Shutdown = tokio_util::sync::CancellationToken;

/// Sends logs to standard error.
///
/// `KEELHAUL_LOG` chooses what is logged (`debug`, or `info,keelhaul_keeper=debug`), and
/// `KEELHAUL_LOG_FORMAT=json` makes each line a JSON object.
pub fn init_logging(default: Level) {
    let chosen = std::env::var("KEELHAUL_LOG").ok().and_then(|text| text.parse().ok());
    // At each start raft-engine warns of "corruption" where the used part of its last file ends.
    // A catalog member has its own check for real damage there.
    let usual = || Targets::new().with_default(default).with_target("raft_engine", Level::ERROR);
    // fuser warns of each call that a file system leaves to the kernel.
    let filter = chosen.unwrap_or_else(|| usual().with_target("fuser", Level::ERROR));
    // The S3 library logs presigned URLs, and the signature that a forged request should have had.
    let filter = filter.with_target("s3s", LevelFilter::OFF);
    // A full disk under the log must not take the node down with it.
    let lines = tracing_subscriber::fmt::layer().with_writer(io::stderr).log_internal_errors(false);
    let lines = match std::env::var("KEELHAUL_LOG_FORMAT").as_deref() {
        Ok("json") => lines.json().flatten_event(true).boxed(),
        _ => lines.with_ansi(io::stderr().is_terminal()).boxed(),
    };
    // This fails only if logging is set up already.
    tracing_subscriber::registry().with(lines).with(filter).try_init().ok();
}

/// Raises the limit on open files as far as is allowed. The usual 1,024 is too few connections.
pub fn raise_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::debug!(%error, "the limit on open files stays as it is");
    }
}

/// Ends the process without running the C library's exit handlers. Those destroy RocksDB's global
/// objects while its threads may still use them, which aborts the process.
pub fn exit(code: u8) -> ! {
    io::stdout().flush().ok();
    signal_hook::low_level::exit(code.into())
}

/// A [`Shutdown`] that SIGTERM or SIGINT cancels. A second signal ends the process at once.
pub fn shutdown_on_signal() -> io::Result<Shutdown> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut next = async move || {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let shutdown = Shutdown::new();
    let trigger = shutdown.clone();
    tokio::spawn(async move {
        next().await;
        tracing::info!("shutting down");
        sd_notify::notify(&[sd_notify::NotifyState::Stopping]).ok();
        trigger.cancel();
        next().await;
        exit(130);
    });
    Ok(shutdown)
}

/// Waits until this process has learnt of a level at which it cannot serve. It has refused what told it so,
/// and can do nothing more.
pub async fn until_misfit() -> keelhaul_model::level::Misfit {
    loop {
        match keelhaul_model::level::misfit() {
            Some(misfit) => return misfit,
            None => tokio::time::sleep(std::time::Duration::from_millis(500)).await,
        }
    }
}
