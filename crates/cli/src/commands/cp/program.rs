//! A program's output, as the source of an upload.

use std::process::Stdio;
use std::{fs, io};

use anyhow::Context;
use keelhaul_client::{Pages, ReaderSource, Source};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, ChildStdout, Command};

use super::signals;

/// Its body ends only when the program has exited with 0, so a failed one's is never saved (P2.c).
pub(super) struct Program {
    child: Child,
    output: ReaderSource<ChildStdout>,
}

impl Program {
    /// Has bash run `line`, with our standard input and standard error. Not every `/bin/sh` can report
    /// the failure of a pipeline's first commands.
    pub(super) fn start(line: &str) -> anyhow::Result<Self> {
        let mut shell = Command::new("bash");
        shell.args(["--posix", "-o", "pipefail", "-c", line]).stdout(Stdio::piped());
        let mut child = signals::unblocked(|| shell.spawn()).context("cannot run bash")?;
        let output = child.stdout.take().context("the command has no output")?;
        Ok(Self { child, output: ReaderSource::new(output, None) })
    }
}

impl Drop for Program {
    fn drop(&mut self) {
        self.child.id().and_then(|id| Pid::from_raw(id as i32)).into_iter().for_each(kill_tree);
    }
}

/// Kills a process and its descendants. In a process group of their own, they could not use the terminal.
fn kill_tree(pid: Pid) {
    // So that it starts no more.
    _ = kill_process(pid, Signal::STOP);
    for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        children.split(' ').filter_map(|id| Pid::from_raw(id.parse().ok()?)).for_each(kill_tree);
    }
    _ = kill_process(pid, Signal::KILL);
}

impl Source for Program {
    fn size(&self) -> Option<u64> {
        None
    }

    fn is_replayable(&self) -> bool {
        false
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        let ready = self.output.ready(offset).await?;
        if ready == 0 {
            let status = self.child.wait().await?;
            if !status.success() {
                let message = format!("the command ended with {status}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        Ok(ready)
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.output.fill(offset, pages).await
    }
}
