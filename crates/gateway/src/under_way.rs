//! How much of the work that a gateway has started is still under way. No I/O and no clock.
//!
//! A request counts only for a few times as long as small ones have lately taken. After that it is waiting
//! for something else than cores, such as its client or a dead disk, and must keep nobody out (P5.e).

use std::collections::VecDeque;
use std::mem;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};
use std::time::Duration;

/// For how many usual requests one counts. A put takes two or three times as long as a get.
const USUAL_REQUESTS: u32 = 4;
/// The bounds of that time.
const LEAST_MS: u32 = 50;
const MOST_MS: u32 = 2000;
/// The estimate of the usual time moves by one part in so many with each request.
const STEP_PARTS: u32 = 16;

/// The calm time rises to the usual one in about so long. An overload that builds up more slowly passes for calm.
const CALM_WITHIN_MS: f32 = 5000.0;
/// Twice this is less than the usual time can be, so even that overload is noticed in the end.
const MOST_CALM_MS: f32 = 200.0;

/// When a request began, in milliseconds that wrap round, and its permits.
#[derive(Clone, Copy)]
pub(crate) struct Ticket(u32, u32);

/// A request's ticket, if it has one, which any of its steps may take.
#[derive(Default)]
pub(crate) struct HeldTicket(AtomicU32, AtomicU8);

impl HeldTicket {
    pub(crate) fn set(&self, Ticket(began_ms, permits): Ticket) {
        self.0.store(began_ms, Relaxed);
        self.1.store(permits.try_into().expect("starting a request takes few permits"), Relaxed);
    }

    pub(crate) fn take(&self) -> Option<Ticket> {
        let permits = self.1.swap(0, Relaxed);
        (permits > 0).then(|| Ticket(self.0.load(Relaxed), permits.into()))
    }
}

pub(crate) struct Count {
    pub(crate) permits: u32,
    /// Of the requests that have ended since the last count.
    pub(crate) ended: u32,
    /// How long a small request takes once it has begun.
    pub(crate) usual: Duration,
    /// What that has been while none had to wait to begin. Holding them back would not shorten it.
    pub(crate) calm: Duration,
}

#[derive(Default)]
pub(crate) struct UnderWay {
    /// One for each millisecond in which any began, the oldest first.
    begun: VecDeque<Ticket>,
    permits: u32,
    ended: u32,
    /// An estimate of the median.
    usual_ms: u32,
    calm_ms: f32,
    /// When the last small request ended.
    ended_ms: u32,
    /// Some are waiting to begin.
    pub(crate) has_backlog: bool,
}

impl UnderWay {
    pub(crate) fn begin(&mut self, permits: u32, now_ms: u32) -> Ticket {
        self.permits = self.permits(now_ms) + permits;
        match self.begun.back_mut().filter(|last| last.0 == now_ms) {
            Some(last) => last.1 += permits,
            None => self.begun.push_back(Ticket(now_ms, permits)),
        }
        Ticket(now_ms, permits)
    }

    /// Only a request that `is_small` says how long they take.
    pub(crate) fn end(&mut self, Ticket(began_ms, permits): Ticket, is_small: bool, now_ms: u32) {
        let age = |began_ms: u32| now_ms.wrapping_sub(began_ms);
        if let Ok(at) = self.begun.binary_search_by(|it| age(began_ms).cmp(&age(it.0))) {
            let permits = permits.min(self.begun[at].1);
            self.begun[at].1 -= permits;
            (self.permits, self.ended) =
                (self.permits - permits, self.ended.saturating_add(permits));
        }
        if is_small {
            let step = self.usual_ms.div_ceil(STEP_PARTS);
            self.usual_ms = match age(began_ms) > self.usual_ms {
                true => (self.usual_ms + step.max(1)).min(MOST_MS / USUAL_REQUESTS),
                false => self.usual_ms - step,
            };
            let since_ms = age(mem::replace(&mut self.ended_ms, now_ms)).min(LEAST_MS) as f32;
            let (usual_ms, calm_ms) = (MOST_CALM_MS.min(self.usual_ms as f32), &mut self.calm_ms);
            if !self.has_backlog || usual_ms < *calm_ms {
                *calm_ms += (usual_ms - *calm_ms) * since_ms / CALM_WITHIN_MS;
            }
        }
    }

    pub(crate) fn count(&mut self, now_ms: u32) -> Count {
        let (ended, usual) =
            (mem::take(&mut self.ended), Duration::from_millis(self.usual_ms.into()));
        let calm = Duration::from_millis(self.calm_ms as u64);
        Count { permits: self.permits(now_ms), ended, usual, calm }
    }

    fn permits(&mut self, now_ms: u32) -> u32 {
        let longest_ms = (USUAL_REQUESTS * self.usual_ms).max(LEAST_MS);
        let is_over = |it: &mut Ticket| it.1 == 0 || now_ms.wrapping_sub(it.0) > longest_ms;
        while let Some(Ticket(_, permits)) = self.begun.pop_front_if(is_over) {
            self.permits -= permits;
        }
        self.permits
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p5_e_a_request_that_is_stuck_soon_stops_counting_unless_all_are_as_slow() {
        for (usual_ms, counts_for_ms) in [(2, LEAST_MS), (200, 700), (60_000, MOST_MS)] {
            // The clock wraps round meanwhile.
            let (mut all, mut now_ms) = (UnderWay::default(), u32::MAX - 300);
            for _ in 0..200 {
                let ticket = all.begin(4, now_ms);
                now_ms = now_ms.wrapping_add(usual_ms);
                all.end(ticket, true, now_ms);
            }
            let [stuck, quick] = [16, 4].map(|permits| all.begin(permits, now_ms));
            all.end(quick, false, now_ms.wrapping_add(1));
            assert_eq!(all.permits(now_ms.wrapping_add(counts_for_ms)), 16);
            now_ms = now_ms.wrapping_add(counts_for_ms * 3 / 2);
            all.begin(4, now_ms);
            all.end(stuck, false, now_ms);
            assert_eq!(all.permits(now_ms), 4);
        }
    }
}
