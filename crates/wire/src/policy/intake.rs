//! How much a server takes in, so that it can pass that on in a few seconds.
//!
//! Credit that follows memory alone lets a server with much memory hold minutes of a narrow link. So while more
//! blocks are in hand than it has lately passed on, every window gets a ceiling: an equal part of those.

/// For about so many ticks a block that has been passed on makes room for another. More keeps storage busier
/// through a hiccup, and has each upload wait longer for its answer.
const TICKS: u64 = 8;

/// So many blocks, 8 MiB, may be in hand however few have been passed on. A lone upload never has more.
const ALWAYS_ALLOWED: u64 = 512;

/// With fewer blocks at a time, passing them on would cost much more.
const LEAST_CEILING: u32 = 2;

/// No window is larger than this.
const MOST_CEILING: u32 = 1 << 10;

/// Blocks that have arrived and are still held, and how many streams have any.
#[derive(Clone, Copy, Debug, Default)]
pub struct InHand {
    /// The blocks.
    pub blocks: u32,
    /// The streams.
    pub streams: u32,
}

/// Decides the ceiling for the windows of several connections.
#[derive(Debug, Default)]
pub struct IntakeController {
    in_hand: InHand,
    /// With the older ones fading.
    passed: u64,
    ceiling: Option<u32>,
}

impl IntakeController {
    /// A connection has gone from `before` to `now`, while so many blocks have `arrived`.
    pub fn report(&mut self, before: InHand, now: InHand, arrived: u32) {
        self.passed += u64::from(before.blocks.saturating_add(arrived).saturating_sub(now.blocks));
        self.in_hand.blocks = self.in_hand.blocks - before.blocks + now.blocks;
        self.in_hand.streams = self.in_hand.streams - before.streams + now.streams;
    }

    /// The most that a stream may hold.
    pub fn ceiling(&self) -> Option<u32> {
        self.ceiling
    }

    /// It falls at once, and rises the faster the less is in hand.
    pub fn tick(&mut self) {
        let (allowed, held) = (ALWAYS_ALLOWED + self.passed, u64::from(self.in_hand.blocks));
        self.passed -= self.passed.div_ceil(TICKS);
        self.ceiling = if held > allowed {
            let part = (allowed / u64::from(self.in_hand.streams.max(1))) as u32;
            Some(part.min(self.ceiling.unwrap_or(u32::MAX)).max(LEAST_CEILING))
        } else {
            let rise = |it: u32| it + if 4 * held < allowed { it } else { it.div_ceil(8) };
            self.ceiling.map(rise).filter(|it| *it < MOST_CEILING)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of so many `streams` fills a window of 128 blocks, or its ceiling, and so many blocks a tick are passed
    /// on. Gives the most ticks' worth that were in hand, once the first windows have gone.
    fn backlog(intake: &mut IntakeController, streams: u32, rate: u32) -> u32 {
        let (mut held, mut most) = (InHand::default(), 0);
        for tick in 0..2000 {
            let left = held.blocks.saturating_sub(rate);
            let blocks = left.max(streams * intake.ceiling().unwrap_or(128).min(128));
            assert!(blocks >= rate.min(128 * streams), "the link has run dry");
            let now = InHand { blocks, streams };
            intake.report(std::mem::replace(&mut held, now), now, blocks - left);
            intake.tick();
            most = if tick < 1000 { 0 } else { most.max(blocks / rate) };
        }
        intake.report(held, InHand::default(), 0);
        most
    }

    #[test]
    fn a_few_seconds_are_in_hand_and_the_ceiling_goes_with_the_backlog() {
        let mut intake = IntakeController::default();
        for (streams, rate) in [(512, 250), (64, 100), (5000, 2500)] {
            assert!(backlog(&mut intake, streams, rate) <= 16, "{streams} at {rate}");
            (0..12).for_each(|_| intake.tick());
            assert_eq!(intake.ceiling(), None);
        }
    }
}
