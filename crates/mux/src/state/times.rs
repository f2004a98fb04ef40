//! The times that the two ends put on their writes, by which one of them measures the network's queues (T-70).

use std::mem;
use std::time::SystemTime;

use keelhaul_wire::Content;

/// All are in microseconds.
#[derive(Debug, Default)]
pub(crate) struct Times {
    stage: Stage,
    /// When the latest write that this read has brought was sent, and the least transit that the peer reports.
    sent: Option<u64>,
    reported: Option<i64>,
    /// The least transit of the peer's writes since this end's last.
    to_report: Option<i64>,
}

#[derive(Debug, Default, PartialEq, Eq)]
enum Stage {
    /// A connection that carries no bulk pays nothing.
    #[default]
    Off,
    Wanted,
    On,
    /// The kernel gives no times of arrival.
    Impossible,
}

impl Times {
    pub(super) fn want(&mut self) {
        if self.stage == Stage::Off {
            self.stage = Stage::Wanted;
        }
    }

    /// Whether the kernel should now be asked for times of arrival.
    pub(crate) fn is_wanted(&self) -> bool {
        self.stage == Stage::Wanted
    }

    pub(crate) fn begin(&mut self, is_possible: bool) {
        self.stage = if is_possible { Stage::On } else { Stage::Impossible };
    }

    pub(super) fn on_frame(&mut self, sent: u64, transit: i64) {
        self.want();
        self.sent = Some(sent);
        self.reported = least(self.reported, Some(transit).filter(|it| *it != 0));
    }

    /// Ends a read whose last byte `arrived` then. Gives the transits that it has shown, outward and inward.
    pub(super) fn on_read(&mut self, arrived: Option<SystemTime>) -> [Option<i64>; 2] {
        let inward = self.sent.take().zip(arrived);
        let inward = inward.map(|(sent, arrived)| micros(arrived).wrapping_sub(sent).cast_signed());
        self.to_report = least(self.to_report, inward);
        [self.reported.take(), inward]
    }

    /// The frame with which a write begins.
    pub(super) fn frame<B>(&mut self, wait: u32) -> Option<Content<B>> {
        let transit = mem::take(&mut self.to_report).map_or(0, |it| if it == 0 { 1 } else { it });
        (self.stage == Stage::On).then(|| Content::Times {
            sent: micros(SystemTime::now()),
            transit,
            wait,
        })
    }
}

fn least(one: Option<i64>, other: Option<i64>) -> Option<i64> {
    one.into_iter().chain(other).min()
}

fn micros(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}
