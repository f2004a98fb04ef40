//! Stops nodes for a restart, without cutting the S3 downloads that they serve.
//!
//! A front frees its ports soon after it is told to stop, and lives on until its downloads have ended. So its
//! successor is started beside it. A gateway that serves S3 keeps its own port meanwhile, and is waited for.

use rustix::process::Signal;

use super::process::State;
use super::{Cluster, Role, Unit, lock, stop, version, wait};
use crate::note;
use crate::timers::DRAIN_TIMEOUT;

impl Cluster {
    /// Afterwards each of `units` is down, or has been started again.
    pub(super) fn hand_over(&self, units: &[&Unit]) -> anyhow::Result<()> {
        let hosts = |unit: &Unit| {
            self.topology.nodes.iter().any(|it| it.name == unit.name && it.s3_port.is_some())
        };
        let (serving, others): (Vec<&Unit>, Vec<_>) =
            units.iter().partition(|it| it.role == Role::S3 || hosts(it));
        let serving = Vec::from_iter(serving.into_iter().map(|it| (it, it.pid.pid())));
        {
            let _lock = lock(&self.dir)?;
            for (unit, _) in &serving {
                unit.pid.signal(Signal::TERM);
                unit.pid.signal(Signal::CONT);
            }
            stop(&Vec::from_iter(others.iter().map(|it| &it.pid)), Signal::TERM)?;
        }
        for (unit, old) in serving {
            // A supervisor may start its successor first.
            let is_old = || old.is_some() && unit.pid.pid() == old;
            let is_free = || unit.role == Role::S3 && unit.has_freed_ports();
            while !wait(DRAIN_TIMEOUT, || !is_old() || is_free()) && unit.is_alive() {
                note!("waiting for {}, which still serves S3 downloads", unit.name);
            }
            let _lock = lock(&self.dir)?;
            if is_old() && is_free() {
                version::note(&self.dir)?;
                unit.retire()?;
                unit.spawn()?;
            } else if is_old() || unit.pid.state() == State::Dying {
                stop(&[&unit.pid], Signal::TERM)?;
            }
        }
        Ok(())
    }
}
