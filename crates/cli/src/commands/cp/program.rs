//! A program's output, as the source of an upload.

use std::io;
use std::process::Stdio;

use anyhow::Context;
use keelhaul_client::{Pages, ReaderSource, Source};
use tokio::process::{Child, ChildStdout, Command};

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
        shell
            .args(["--posix", "-o", "pipefail", "-c", line])
            .stdout(Stdio::piped())
            .kill_on_drop(true);
        let mut child = shell.spawn().context("cannot run bash")?;
        let output = child.stdout.take().context("the command has no output")?;
        Ok(Self { child, output: ReaderSource::new(output, None) })
    }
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
