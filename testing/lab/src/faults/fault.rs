//! Each kind of fault, and how it is done and undone.

use std::fmt;
use std::time::Duration;

use crate::{CLIENTS, Image, Lab, Loss};
use clap::ValueEnum;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

const SKEWS_MS: [i64; 6] = [-600_000, -40_000, -2000, 2000, 40_000, 600_000];

/// What can go wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Kind {
    /// SIGKILL
    Kill,
    /// SIGTERM
    Terminate,
    /// SIGSTOP
    Pause,
    /// It goes silent, and its disk forgets some or all of what was not synced
    PowerCut,
    /// Nothing reaches it, or leaves it
    Isolation,
    /// Nothing leaves it
    Mute,
    /// Nothing reaches it
    Deaf,
    /// It is cut off from about half of the others
    Partition,
    /// 0.1 to 4 MB/s, for all its traffic
    SlowLink,
    /// 2% to 30% of its packets are lost
    LossyLink,
    /// Its wall clock is wrong, by up to ten minutes
    ClockSkew,
    /// Syncs and reads take 50 ms to 2 s
    SlowDisk,
    /// Its disk has no space
    FullDisk,
    /// Its syncs fail, and drop their pages
    FailedSync,
    /// Bits flip on its disk while it runs, and later it restarts
    FlippedBits,
    /// It comes back with an empty disk
    LostDisk,
    /// It comes back with its disk as it was earlier
    OldDisk,
    /// A power cut of every node at once
    Blackout,
    /// The clients' own link carries 5 to 50 Mbit/s, and loses 1% of its packets
    BadClientLink,
}

impl Kind {
    /// Every kind.
    pub fn all() -> &'static [Self] {
        Self::value_variants()
    }

    pub(crate) fn applies_to(self, role: &str) -> bool {
        match self {
            Self::SlowDisk | Self::FullDisk | Self::FailedSync => has_disk(role),
            Self::FlippedBits | Self::LostDisk | Self::OldDisk => has_disk(role),
            // Another choice would change what every seed draws. Catalog members have their own test.
            Self::ClockSkew => role != "catalog",
            Self::BadClientLink => role == "gateway",
            _ => true,
        }
    }

    /// Whether it destroys what was synced. Three copies promise to survive one of these at a time.
    pub(crate) fn destroys(self) -> bool {
        matches!(self, Self::FlippedBits | Self::LostDisk | Self::OldDisk)
    }
}

fn has_disk(role: &str) -> bool {
    matches!(role, "storage" | "catalog")
}

/// Something that happens to one node.
#[derive(Clone, Debug)]
pub struct Fault {
    /// What.
    pub kind: Kind,
    /// To whom.
    pub node: String,
    /// For how long.
    pub lasts: Duration,
    /// Decides the details: how slow, which bits, and so on.
    pub seed: u64,
}

impl Fault {
    /// `old_disk` is what the node's disk held some time ago, if it has one.
    pub(crate) fn begin(&self, lab: &Lab, old_disk: Option<&Image>) {
        let (node, network) = (self.node.as_str(), lab.network());
        let mut rng = StdRng::seed_from_u64(self.seed);
        let loss = if rng.random() { Loss::All } else { Loss::Torn(self.seed) };
        let others = network.others(node);
        match self.kind {
            Kind::Kill => lab.kill(node),
            Kind::Terminate => lab.terminate(node),
            Kind::Pause => lab.pause(node),
            Kind::PowerCut => {
                network.cut(&[node], &others);
                lab.cut_power(&[node], loss);
            }
            Kind::Isolation => network.isolate(node),
            Kind::Mute => network.cut(&[node], &others),
            Kind::Deaf => network.cut(&others, &[node]),
            Kind::Partition => {
                let half = others.choose_multiple(&mut rng, others.len() / 2);
                network.partition(&[node], &half.copied().collect::<Vec<_>>());
            }
            Kind::SlowLink => network.throttle(node, rng.random_range(100_000..4_000_000)),
            Kind::LossyLink => network.lose(node, rng.random_range(2..=30)),
            Kind::ClockSkew => lab.skew_clock(node, SKEWS_MS[rng.random_range(0..SKEWS_MS.len())]),
            Kind::SlowDisk => {
                lab.disk(node).set_delay(Duration::from_millis(rng.random_range(50..2000)));
            }
            Kind::FullDisk => lab.disk(node).set_full(true),
            Kind::FailedSync => lab.disk(node).fail_syncs(true),
            Kind::FlippedBits => {
                // From one page in a thousand to one in ten.
                let pages = lab.disk(node).used() / 4096 / 10u64.pow(rng.random_range(1..=3));
                lab.disk(node).flip_bits(self.seed, pages.clamp(1, 200) as usize);
            }
            Kind::LostDisk => lab.lose_disk(node),
            Kind::OldDisk => {
                let image = old_disk.expect("a node with a disk").clone();
                lab.swap_disk(node, image.after_power_cut(loss));
            }
            Kind::Blackout => lab.cut_all_power(loss),
            Kind::BadClientLink => {
                network.throttle(CLIENTS, rng.random_range(625_000..6_250_000));
                network.lose(CLIENTS, 1);
            }
        }
    }

    /// Takes away the cause. Healing the network and starting the dead are left to the caller.
    pub(crate) fn end(&self, lab: &Lab) {
        let node = self.node.as_str();
        match self.kind {
            Kind::Pause if lab.node(node).pid.is_some() => lab.resume(node),
            Kind::ClockSkew => lab.skew_clock(node, 0),
            Kind::SlowDisk => lab.disk(node).set_delay(Duration::ZERO),
            Kind::FullDisk => lab.disk(node).set_full(false),
            Kind::FailedSync => lab.disk(node).fail_syncs(false),
            // Some of a disk is read only at a start.
            Kind::FlippedBits => lab.kill(node),
            _ => {}
        }
    }

    /// Whether `node` has a reason to be down.
    pub(crate) fn may_stop(&self, node: &str) -> bool {
        use Kind::{Blackout, Kill, LostDisk, OldDisk, PowerCut, Terminate};
        let kills = matches!(self.kind, Kill | Terminate | PowerCut | LostDisk | OldDisk);
        self.kind == Blackout || node == self.node && kills || self.fails_disk_of(node)
    }

    /// Whether `node` may give up with an error. No fault lets it panic or crash.
    pub(crate) fn fails_disk_of(&self, node: &str) -> bool {
        use Kind::{FailedSync, FlippedBits, FullDisk};
        node == self.node && matches!(self.kind, FullDisk | FailedSync | FlippedBits)
    }

    /// Whether `node` may also die as it starts. Only a catalog member's database does that, when
    /// it is damaged. After any other fault it would be a bug in recovery.
    pub(crate) fn may_spoil_start(&self, node: &str) -> bool {
        self.kind == Kind::FlippedBits && node == self.node && node.starts_with("catalog")
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let node = match self.kind {
            Kind::Blackout => "every node",
            Kind::BadClientLink => CLIENTS,
            _ => &self.node,
        };
        write!(f, "{:?} of {node} for {:.1?} (seed {})", self.kind, self.lasts, self.seed)
    }
}
