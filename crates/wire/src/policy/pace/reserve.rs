//! How many blocks a window must keep in a queue, for that seldom to run dry.
//!
//! On a steady link, less than one does. Where delay jitters, or a machine stalls, it takes more. A queue that is long
//! enough is always there, and noise is not. So the reserve grows while bulk waits here, and yet some of it finds
//! much less delay than usual. But long queues also swing by themselves, so it shrinks the faster, the longer the
//! queue is beside the noise that can be measured apart from it.

use super::lane::{Sample, is_tunnel, least_target, software_time};

/// How fast it grows while the queue is dry, in parts of itself a second. More keeps more of a noisy link, and
/// a longer queue.
const GROWTH: f64 = 100.0;

/// How fast it shrinks at least, while bulk waits and while none does.
const SHRINKING: [f64; 2] = [1.0, 0.1];

/// The reserve that shrinks twice as fast once the queue is as long as the noise calls for.
const USUAL_BLOCKS: f64 = 30.0;

/// The queue that is called for by each second of the hosts' own time, of the floor, and of software on the path.
const FOR_NOISE: [f64; 3] = [0.4, 2.0, 7.0];

/// The most seconds for which one sample stands, and the most of it that is put down to the hosts.
const LONGEST_GAP: f64 = 0.05;
const LONGEST_STALL: f64 = 0.02;

/// On a path longer than this it changes more slowly, since the window does.
const SHORT_PATH: f64 = 0.02;

/// After so long, a connection's earlier delays are of another queue. Among thousands, each has a turn that seldom.
const USUAL_FOR: f64 = 0.2;

/// The mean of one connection's recent delays: in its own direction, and in both together.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Usual(Option<[f64; 2]>);

impl Usual {
    /// Takes delays that stand for so many `seconds`. Gives the usual delay, and how far these fall short of it. When
    /// both directions are full, their queues swing against each other, which does not count.
    pub(super) fn compare(&mut self, new: [f64; 2], seconds: f64, round: f64) -> (f64, f64) {
        let (old, weight) = (self.0.unwrap_or(new), (seconds / (0.03 + 2.0 * round)).min(0.25));
        self.0 = Some([0, 1].map(|n| old[n] + (new[n] - old[n]) * weight));
        let is_fresh = seconds < USUAL_FOR + 2.0 * round;
        (old[0], if is_fresh { (old[0] - new[0]).min(old[1] - new[1]) } else { 0.0 })
    }
}

/// How a window stands when a sample comes.
pub(super) struct Standing {
    pub(super) window: f64,
    /// Its usual delay, and what it aims at.
    pub(super) level: f64,
    pub(super) allowed: f64,
    /// Whether bulk has been waiting for some time, and whether that is because of the delay.
    pub(super) is_backed_up: bool,
    pub(super) is_restrained: bool,
    /// The time since the last sample came, or else since its blocks left, if that is longer.
    pub(super) gap: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Reserve {
    pub(super) blocks: f64,
    least: f64,
    /// A delay that even a pause did not end, though it is too short to be somebody else's queue.
    pub(super) floor: f64,
    /// What a round usually takes beyond the path and its queues.
    hosts: f64,
}

impl Reserve {
    pub(super) const fn new(least: f64) -> Self {
        Self { blocks: least, least, floor: 0.0, hosts: 0.0 }
    }

    /// It shares the queue for which the `crowd` has that reserve, and so need not learn all of that by itself.
    pub(super) fn follow(&mut self, crowd: &Self) {
        self.floor = crowd.floor;
        self.blocks = self.blocks.max(self.least * crowd.blocks.powf(0.5));
    }

    pub(super) fn adjust(&mut self, sample: Sample, it: Standing) {
        let Sample { base, .. } = sample;
        self.hosts += (sample.hosts.clamp(0.0, LONGEST_STALL) - self.hosts) / 32.0;
        self.floor = self.floor.min(it.level);
        let noises = [self.hosts, self.floor, software_time(base)];
        let for_noise: f64 = noises.iter().zip(FOR_NOISE).map(|(noise, times)| noise * times).sum();
        let excess = it.level / (least_target(base) - 0.0001 + for_noise);
        // A large reserve grows more slowly and shrinks faster, so those that share a queue become alike.
        let growth = GROWTH * self.dryness(sample, &it) / self.blocks.powf(0.4);
        let shrinking = SHRINKING[usize::from(!it.is_backed_up)]
            + excess * excess * (self.blocks / USUAL_BLOCKS).cbrt();
        let seconds = it.gap.min(LONGEST_GAP) * (SHORT_PATH / base).min(1.0);
        let factor = ((growth - shrinking) * seconds).clamp(-0.5, 0.7).exp();
        self.blocks = (self.blocks * factor).min(it.window).max(self.least);
    }

    /// From 0 for a sample that met the usual queue, to 1 for one that met none. It has no threshold, since of
    /// several windows that with the lowest would take the whole link.
    fn dryness(&self, sample: Sample, it: &Standing) -> f64 {
        if !it.is_restrained || is_tunnel(sample.base) {
            return 0.0;
        }
        let (usual, least) =
            (sample.usual.min(2.0 * it.level + it.allowed), least_target(sample.base));
        let part = |delay: f64| (delay / usual.max(1e-6)).clamp(0.0, 1.0);
        let shortfall = part(sample.dip.min(usual - sample.delay) - least);
        shortfall.powi(2).max(part(self.floor - it.allowed / 2.0).powi(4))
    }
}
