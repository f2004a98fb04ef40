//! A connection's [`Pacer`], and what it needs between two polls.

use keelhaul_env::net::Figures;
use keelhaul_wire::policy::Direction::{In, Out};
use keelhaul_wire::policy::Pacer;
use tokio::time::Instant;

use crate::pace_clock::PaceClock;

#[derive(Debug)]
pub(crate) struct Pace {
    pub(super) pacer: Pacer,
    pub(super) clock: PaceClock,
    /// The time of this poll.
    pub(super) now: f64,
    pub(super) pong: Option<u64>,
    /// The batch must not end without a ping.
    pub(super) owes_ping: bool,
    /// Whether each direction was paced, as last logged.
    pub(super) was_held: [bool; 2],
}

impl Pace {
    pub(super) fn on_ping(&mut self, number: u64) {
        self.pacer.on_ping(number, self.now);
        self.owes_ping = false;
    }

    pub(super) fn on_pong(&mut self, number: u64) {
        self.pong = Some(number);
    }

    /// When to poll again, though nothing has happened.
    pub(crate) fn due(&self) -> Option<Instant> {
        self.clock.instant(self.pacer.due()?)
    }

    /// Whether the next read should bring TCP's own round trips.
    pub(crate) fn wants_kernel(&self) -> bool {
        self.pacer.wants_kernel(self.now)
    }

    pub(crate) fn on_kernel(&mut self, figures: Option<Figures>) {
        self.pacer.on_kernel(figures.map(Figures::round_trips), self.now);
        figures.inspect(|it| self.pacer.on_packets(it.segment_bytes, it.losses, self.now));
    }

    pub(crate) fn is_delaying(&self) -> bool {
        let now = self.clock.now();
        self.pacer.is_delaying(Out, now) || self.pacer.is_delaying(In, now)
    }

    /// As TIMES has it.
    pub(super) fn turn_wait(&self) -> u32 {
        self.pacer.turn_wait(self.now).map_or(0, |it| ((it * 1e6) as u32).max(1))
    }

    pub(super) fn credit_bounds(&self) -> Option<(u32, u32)> {
        Some((self.pacer.window(In)?, self.pacer.credit_ahead()))
    }
}
