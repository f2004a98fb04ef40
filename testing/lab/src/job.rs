//! A test's child processes.

use std::ops::{Deref, DerefMut};
use std::process::{Child, Command};

/// A child that is killed when this is dropped. One that outlived a failed test would keep its output
/// open, and whoever reads that would wait for ever.
pub struct Job(Child);

/// Starts a [`Job`].
pub trait StartJob {
    /// Like `spawn`, which must succeed.
    fn job(&mut self) -> Job;
}

impl StartJob for Command {
    #[track_caller]
    fn job(&mut self) -> Job {
        Job(self.spawn().unwrap_or_else(|error| panic!("{self:?}: {error}")))
    }
}

impl Deref for Job {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for Job {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}
