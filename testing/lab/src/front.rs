//! A server that is not one of a cluster's nodes: an S3 front, or the status page.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use tempfile::NamedTempFile;

use crate::crashes::{first_panic, read_all};

/// It runs until it is dropped. That fails the test if it has panicked, or has ended already.
pub struct Front {
    /// The first line that it printed, which has its address.
    pub greeting: String,
    process: Child,
    log: NamedTempFile,
}

impl Front {
    /// Starts `command` on a free port, and waits for its first line.
    pub fn start(command: &mut Command) -> Self {
        let log = NamedTempFile::new().expect("a temporary file");
        command.arg("--listen=127.0.0.1:0").stdout(Stdio::piped());
        let process = command.stderr(log.reopen().expect("a log")).spawn().expect("keelhaul");
        let mut front = Self { greeting: String::new(), process, log };
        let mut output = BufReader::new(front.process.stdout.as_mut().expect("a pipe"));
        output.read_line(&mut front.greeting).expect("a line");
        front.greeting.truncate(front.greeting.trim_end().len());
        front
    }

    /// Its host and port.
    pub fn address(&self) -> &str {
        let (_, url) = self.greeting.split_once("://").expect("a URL");
        url.split(['/', '"']).next().unwrap_or(url)
    }

    /// Its process.
    pub fn pid(&self) -> i32 {
        self.process.id().cast_signed()
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        read_all(self.log.as_file())
    }
}

impl Drop for Front {
    fn drop(&mut self) {
        let ended = self.process.try_wait().ok().flatten();
        self.process.kill().and_then(|()| self.process.wait()).ok();
        let log = self.log();
        if std::thread::panicking() {
            return eprintln!("---- the front ----\n{log}");
        }
        assert_eq!(first_panic(&log), None, "the front has panicked");
        assert_eq!(ended, None, "the front has ended by itself:\n{log}");
    }
}
