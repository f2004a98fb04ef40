//! One call's deadline, its pauses between attempts, and whether its outcome is in doubt.

use std::sync::Arc;
use std::time::Duration;

use keelhaul_queue::{Client, Tenant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until};

use crate::timers::{ROUND_TRIP, SUSPECT_AFTER};
use crate::transport::AttemptContext;
use crate::{Error, Result};

pub(crate) struct Retry {
    pub(crate) deadline: Instant,
    /// How long an attempt may last whose shard's leader answers. None begins after the deadline.
    pub(crate) slow_deadline: Option<Instant>,
    /// When half of the time has gone for which the call's client would wait, if that is sooner.
    pub(crate) halfway: Option<Instant>,
    /// If the call is a client's: where it may wait for a shard that is down.
    pub(crate) waiting_room: Option<Arc<Semaphore>>,
    seat: Option<OwnedSemaphorePermit>,
    tenant: Tenant,
    client: Client,
    pause: Duration,
    /// Some command of this call may have been applied, or may yet be.
    pub(crate) in_doubt: bool,
}

impl Retry {
    pub(crate) fn until(deadline: Instant) -> Self {
        Self::new(AttemptContext::own(deadline, Default::default()))
    }

    /// For another call with the same tenant and deadline.
    pub(crate) fn new(AttemptContext { tenant, client, deadline, .. }: AttemptContext) -> Self {
        let pause = 2 * ROUND_TRIP;
        Self {
            deadline,
            slow_deadline: None,
            halfway: None,
            waiting_room: None,
            seat: None,
            tenant,
            client,
            pause,
            in_doubt: false,
        }
    }

    pub(crate) fn attempt(&self) -> AttemptContext {
        AttemptContext {
            tenant: self.tenant,
            client: self.client,
            deadline: self.deadline,
            proof: Default::default(),
        }
    }

    /// Whether the call has too little time left to be sure of another attempt.
    pub(crate) fn is_spent(&self) -> bool {
        Instant::now() + SUSPECT_AFTER >= self.deadline
    }

    /// Whether the call may go on waiting for a shard that is down.
    pub(crate) fn takes_a_seat(&mut self) -> bool {
        let Some(room) = self.waiting_room.as_ref().filter(|_| self.seat.is_none()) else {
            return true;
        };
        self.seat = room.clone().try_acquire_owned().ok();
        self.seat.is_some()
    }

    /// Pauses before another attempt, or gives up for `reason`.
    pub(crate) async fn pause(&mut self, reason: impl ToString) -> Result<()> {
        let wake = Instant::now() + self.pause.mul_f64(rand::random());
        self.pause = (self.pause * 2).min(SUSPECT_AFTER);
        if wake >= self.deadline {
            return Err(self.failure(Error::Unavailable(reason.to_string())));
        }
        sleep_until(wake).await;
        Ok(())
    }

    /// What to report for `error`. Only a receipt can settle a doubt, so once there is one, every
    /// failure leaves the outcome unknown (O-12).
    pub(crate) fn failure(&self, error: Error) -> Error {
        match error {
            Error::Unavailable(reason) if self.in_doubt => Error::Unknown(reason),
            error if self.in_doubt && !error.is_unknown() => Error::Unknown(error.to_string()),
            error => error,
        }
    }
}
