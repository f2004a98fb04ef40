//! How the application moves a body: at a pace, with a stall, or only part of the way.

use std::time::Duration;

use keelhaul_model::BLOCK_SIZE;
use rand::Rng;
use tokio::time::{Instant, sleep_until};

use crate::failure::Failure;
use crate::live::Flushes;
use crate::rng::SplitMix;
use crate::workload::{Class, StallTime};

/// The most that is handed over at once, so that no stream keeps a thread for long.
const MAX_BURST: u64 = 256 << 10;

/// Decides when each byte of one body may pass.
#[derive(Clone, Debug)]
pub(crate) struct Flow {
    length: u64,
    pace: Option<Pace>,
    stall: Option<(u64, Pause)>,
    abort_at: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
struct Pace {
    start: Instant,
    bytes_per_second: f64,
    piece: u64,
    /// How many bytes early each piece but the last passes, from 0 to one piece. Being random, it
    /// makes the bytes expected by any moment exactly the pace times the time, however large the
    /// pieces are.
    lead: f64,
}

#[derive(Clone, Copy, Debug)]
enum Pause {
    For(Duration),
    Since(Instant, Duration),
    UntilCancelled(Instant),
}

impl Flow {
    /// As fast as the store goes.
    pub(crate) fn free(length: u64) -> Self {
        Self { length, pace: None, stall: None, abort_at: None }
    }

    /// The flow of an operation that starts now. Its class has `streams` in all, and ends at `end`.
    pub(crate) fn draw(
        class: &Class,
        streams: u64,
        end: Instant,
        length: u64,
        rng: &mut SplitMix,
    ) -> Self {
        let pace = class.pace.map(|pace| {
            let (start, bytes_per_second) = (Instant::now(), pace.0 as f64);
            if let Some(live) = class.live {
                let piece = (bytes_per_second * live.flush.0.as_secs_f64()).round() as u64;
                return Pace {
                    start,
                    bytes_per_second,
                    piece: piece.min(length).max(1),
                    lead: 0.0,
                };
            }
            // Ten pieces a second, unless that would wake the class over 2,000 times a second.
            let piece = (pace.0 / 10).max(pace.0.saturating_mul(streams) / 2_000);
            let piece = piece.clamp(1, BLOCK_SIZE as u64);
            let lead = rng.random::<f64>() * piece as f64;
            Pace { start, bytes_per_second, piece, lead }
        });
        let stall = class.stall.filter(|stall| rng.random_bool(stall.chance));
        let stall = stall.filter(|stall| stall.after.0 < length).map(|stall| match stall.time {
            StallTime::For(time) => (stall.after.0, Pause::For(time)),
            StallTime::Forever => (stall.after.0, Pause::UntilCancelled(end)),
        });
        let abort = class.abort.filter(|abort| rng.random_bool(abort.chance));
        Self { length, pace, stall, abort_at: abort.map(|_| rng.random_range(0..length.max(1))) }
    }

    pub(crate) fn length(&self) -> u64 {
        self.length
    }

    /// When each piece of a live put is due, unless a stall is to shift them.
    pub(crate) fn flushes(&self) -> Option<Flushes> {
        let Pace { start, bytes_per_second, piece, .. } =
            self.pace.filter(|_| self.stall.is_none())?;
        Some(Flushes {
            start: start.into(),
            bytes_per_second,
            bytes_each: piece,
            length: self.length,
        })
    }

    /// Whether the operation is cancelled when the run ends, and not waited for.
    pub(crate) fn is_slow(&self) -> bool {
        self.pace.is_some() || self.stall.is_some()
    }

    /// The bytes that the application means to move.
    pub(crate) fn intended_bytes(&self) -> u64 {
        match self.stall {
            Some((at, Pause::UntilCancelled(_))) => self.abort_at.unwrap_or(at).min(at),
            _ => self.abort_at.unwrap_or(self.length),
        }
    }

    /// Waits until bytes may pass from `offset`, and says how many; 0 is the end. An offset may go
    /// back, and what has passed once passes again at once. Cancel-safe.
    pub(crate) async fn ready(&mut self, offset: u64) -> Result<u64, Failure> {
        tokio::task::coop::consume_budget().await;
        if self.abort_at.is_some_and(|at| offset >= at) {
            return Err(Failure::Aborted);
        }
        if offset >= self.length {
            return Ok(0);
        }
        self.sit_out_stall(offset).await?;
        let due = match self.pace {
            Some(pace) => pace.wait(offset, self.length).await,
            None => self.length,
        };
        let stops = [self.abort_at, self.stall.map(|(at, _)| at), Some(offset + MAX_BURST)];
        Ok(stops.into_iter().flatten().fold(due, u64::min) - offset)
    }

    async fn sit_out_stall(&mut self, offset: u64) -> Result<(), Failure> {
        while let Some((at, pause)) = self.stall.filter(|&(at, _)| offset >= at) {
            match pause {
                Pause::For(time) => self.stall = Some((at, Pause::Since(Instant::now(), time))),
                Pause::Since(since, time) => {
                    sleep_until(since + time).await;
                    self.stall = None;
                    self.pace = self.pace.map(|pace| Pace { start: pace.start + time, ..pace });
                }
                Pause::UntilCancelled(end) => {
                    sleep_until(end).await;
                    return Err(Failure::Cancelled);
                }
            }
        }
        Ok(())
    }
}

impl Pace {
    /// Waits for the piece that holds `offset`, and returns where the bytes that are due end.
    async fn wait(self, offset: u64, length: u64) -> u64 {
        let last_piece = (length - 1) / self.piece * self.piece;
        let end = length.min((offset / self.piece + 1) * self.piece);
        let position = if end == length { end as f64 } else { end as f64 - self.lead };
        let due = self.start + Duration::from_secs_f64(position / self.bytes_per_second);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let position = self.start.elapsed().as_secs_f64() * self.bytes_per_second;
        if position >= length as f64 {
            return length;
        }
        ((position + self.lead) as u64 / self.piece * self.piece).min(last_piece).max(end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn flow(fields: &str, length: u64, seed: u64) -> Flow {
        let class = format!("name = 'a'\nkeys = 'a'\nop = 'put'\nstreams = 1\n{fields}");
        let end = Instant::now() + Duration::from_secs(100);
        Flow::draw(&toml::from_str(&class).unwrap(), 100_000, end, length, &mut SplitMix::new(seed))
    }

    /// How far the body gets within `limit` seconds, how many whole seconds that takes, and why it
    /// stops.
    async fn run(mut flow: Flow, limit: u64) -> (u64, u64, Option<Result<(), Failure>>) {
        let (start, mut offset) = (Instant::now(), 0);
        let moving = async {
            while let bytes @ 1.. = flow.ready(offset).await? {
                offset += bytes;
            }
            Ok(())
        };
        let end = tokio::time::timeout(Duration::from_secs(limit), moving).await.ok();
        (offset, start.elapsed().as_secs(), end)
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_takes_its_length_over_its_pace_plus_its_stall() {
        let fields = "pace = '10KB/s'\nstall = { chance = 1, after = '1KB', for = '30s' }";
        assert_eq!(run(flow(fields, 200_000, 1), 99).await, (200_000, 50, Some(Ok(()))));
        assert_eq!(run(flow(fields, 1_000, 1), 99).await, (1_000, 0, Some(Ok(()))));
    }

    #[tokio::test(start_paused = true)]
    async fn whole_blocks_at_a_slow_pace_add_up_to_the_pace_at_any_moment() {
        let mut bytes = 0;
        for seed in 0..1_000 {
            bytes += run(flow("pace = '2KB/s'", 200_000, seed), 12).await.0;
        }
        assert!((bytes / 1_000).abs_diff(24_000) < 800, "{bytes}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_stall_for_ever_stops_at_its_byte_until_the_class_ends() {
        let flow = flow("stall = { chance = 1, after = '17KiB', for = 'forever' }", 1 << 20, 1);
        assert_eq!(run(flow, 999).await, (17 << 10, 100, Some(Err(Failure::Cancelled))));
    }

    #[tokio::test(start_paused = true)]
    async fn an_aborted_body_never_reaches_its_end() {
        for length in [0, 1, 1 << 20] {
            let (offset, _, end) = run(flow("abort = { chance = 1 }", length, 1), 9).await;
            assert!(offset < length.max(1));
            assert_eq!(end, Some(Err(Failure::Aborted)));
        }
    }
}
