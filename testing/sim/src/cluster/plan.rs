//! What a seed draws before its history begins: the cluster, its settings, its load and its faults.

use std::time::Duration;

use fastrand::Rng;
use keelhaul_mux::tls::RecordLayer;
use keelhaul_sim::model::{Feature, Features};
use keelhaul_storage::Tuning;

use super::Focus;
use super::ending::Hindrance;
use super::faults::Kind;
use super::load::Neighbour;
use super::{network, shares, zones};

pub(super) const SHORT_RETRY_WINDOW: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Plan {
    pub(super) size: Size,
    pub(super) settings: Settings,
    pub(super) load: Load,
    pub(super) faults: Faults,
    pub(super) network: network::Settings,
    pub(super) scheduling_delay: Duration,
    pub(super) disk_latency: Duration,
    /// The first client's, in every round. In the calm, a folder is copied over it.
    pub(super) bad_link: Option<network::Link>,
    /// How many disasters the catalog has before the ending.
    pub(super) rollbacks: u32,
    /// Which one a history of traps has.
    pub(super) trap: u64,
    /// Whether disks come in sizes of 1:2:3.
    pub(super) has_mixed_sizes: bool,
    /// Whether all storage nodes but the first three have spinning disks.
    pub(super) has_classes: bool,
    /// Whether it is upgraded to the next level among the faults.
    pub(super) upgrades: bool,
    /// So many failure domains have all the storage nodes. With none, each node is one.
    pub(super) zones: usize,
    /// Whether a cluster that begins without sharing its zones is later restored from a backup of that time.
    pub(super) restores_before_sharing: bool,
    /// Those that meet in a history of the model.
    pub(super) features: Features,
    pub(super) crowd: Option<Crowd>,
    pub(super) focus: Focus,
}

/// The transfers of a history that has only load, and what they meet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Crowd {
    pub(super) uploads: usize,
    pub(super) downloads: usize,
    pub(super) object_bytes: usize,
    /// Of each gateway's link, in both directions together.
    pub(super) bytes_per_second: u64,
    pub(super) long_pause: Duration,
    /// In place of all that, very many transfers begin at once.
    pub(super) is_storm: bool,
}

#[derive(Debug)]
pub(super) struct Size {
    /// One keeps single copies, as `keelhaul serve` does. Chunks are coded as 4+2 from seven, and
    /// as 6+3 from ten.
    pub(super) storage_nodes: usize,
    pub(super) gateways: usize,
    pub(super) keepers: usize,
    pub(super) shards: usize,
    pub(super) members: usize,
}

/// The nodes' configs. Most times are far shorter than the defaults, so that collection, expiry,
/// scrubbing and moves all happen among the faults.
#[derive(Debug)]
pub(super) struct Settings {
    pub(super) threads: usize,
    pub(super) tls_records: RecordLayer,
    pub(super) paces_bulk: bool,
    pub(super) share_domains: bool,
    pub(super) gateway_memory_mib: u64,
    /// Half of all histories have none, so that it hides no loss.
    pub(super) cache_mib: Option<u64>,
    pub(super) storage_memory_mib: u64,
    pub(super) max_streams: u32,
    pub(super) serves_metrics: bool,
    pub(super) max_chunk_age: Duration,
    pub(super) open_chunk_lifetime: Duration,
    pub(super) election_timeout: Duration,
    pub(super) clock_period: Duration,
    pub(super) grace: Duration,
    pub(super) dead_after: Duration,
    pub(super) abandon_after: Duration,
    pub(super) retry_window: Duration,
    pub(super) scrub_pause: Duration,
    /// A slow audit stands for that of a large cluster.
    pub(super) audit_rate: u32,
    /// With no time, every pass over several ranges is shared among the keepers.
    pub(super) share_after: Duration,
    pub(super) balance_every: Duration,
    pub(super) tuning: Tuning,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Load {
    pub(super) clients: usize,
    pub(super) connections: usize,
    pub(super) memory_mib: u64,
    pub(super) timeout: Duration,
    /// Of each client. One makes one call at a time.
    pub(super) workers: usize,
    /// The longest that a worker rests between two calls.
    pub(super) rest: Duration,
    pub(super) names: u32,
    /// The share of the objects that are large enough to be coded.
    pub(super) large_share: f64,
}

#[derive(Debug)]
pub(super) struct Faults {
    /// Leaving kinds out lets the others meet more often than they would in the whole mixture.
    pub(super) kinds: Vec<Kind>,
    /// A round may change the cluster's size or destroy a disk, and then has a storm of other faults.
    pub(super) rounds: u32,
    pub(super) storm: Duration,
    /// How many faults can be in force at once.
    pub(super) together: u32,
    pub(super) longest: Duration,
    pub(super) destroy_chance: f64,
    pub(super) change_chance: f64,
    /// That a round has a long outage of two storage nodes in place of its storm.
    pub(super) outage_chance: f64,
    /// Whether it ends by losing more than the cluster can bear, to see if the report says so.
    pub(super) ends_in_disaster: bool,
    /// What is wrong while everything is deleted, if there is no disaster.
    pub(super) hindrance: Hindrance,
    /// Whether an upload sends all its parts twice just before that.
    pub(super) repeats_parts: bool,
    /// Who comes once the faults have stopped.
    pub(super) neighbour: Option<Neighbour>,
}

impl Plan {
    pub(super) fn draw(seed: u64, focus: Focus) -> Self {
        let dice = &mut Dice(Rng::with_seed(seed));
        let storage_nodes = dice.pick(&[1, 3, 3, 3, 4, 4, 4, 5, 6, 7, 7, 7, 8, 10]);
        let mut plan = Self {
            size: Size {
                storage_nodes,
                gateways: dice.pick(&[1, 2, 2, 3]),
                keepers: dice.pick(&[1, 2]),
                shards: dice.pick(&[1, 1, 2]),
                members: dice.pick(&[1, 3, 3, 3, 3, 5]),
            },
            settings: Settings::draw(dice),
            load: Load {
                clients: dice.pick(&[1, 2, 3]),
                connections: dice.pick(&[1, 2]),
                memory_mib: dice.pick(&[4, 32]),
                timeout: dice.millis(&[1000, 5000, 30_000]),
                workers: dice.pick(&[2, 3, 6]),
                rest: dice.millis(&[200, 600, 1500]),
                names: dice.pick(&[2, 8, 64]),
                large_share: dice.pick(&[0.01, 0.03, 0.1]),
            },
            faults: match Faults::draw(dice) {
                faults if storage_nodes > 1 => faults,
                faults => Faults {
                    destroy_chance: 0.0,
                    outage_chance: 0.0,
                    ends_in_disaster: dice.0.bool(),
                    ..faults
                },
            },
            network: network::Settings {
                latency: Duration::from_micros(dice.pick(&[20, 200, 2000])),
                receive_buffer_bytes: dice.pick(&[16 << 10, 256 << 10, 4 << 20]),
                split_chance: dice.pick(&[0.0, 0.02, 0.3]),
            },
            scheduling_delay: Duration::from_micros(dice.pick(&[5, 50, 300])),
            disk_latency: Duration::from_micros(dice.pick(&[200, 3000, 20_000])),
            bad_link: (dice.0.f64() < 0.1).then(|| {
                // 5 and 50 Mbit/s. A segment stands for many packets, so more of them are lost.
                let (rate, delay) = (dice.pick(&[625_000, 6_250_000]), dice.millis(&[10, 40]));
                network::Link::new(rate, delay, dice.pick(&[0.0, 0.01, 0.1]))
            }),
            rollbacks: dice.pick(&[0, 1, 2, 3]),
            trap: seed % 5,
            has_mixed_sizes: dice.0.bool(),
            has_classes: dice.0.f64() < 0.2,
            upgrades: seed % 3 == 2,
            zones: 0,
            restores_before_sharing: false,
            features: Features::new(),
            crowd: None,
            focus: Focus::default(),
        };
        plan.settings.cache_mib = dice.pick(&[Some(0), Some(0), Some(1), None]);
        plan.features = Feature::draw(&Feature::ALL, &mut dice.0);
        plan.faults.kinds.extend(Kind::GREY.into_iter().filter(|_| dice.0.f64() < 0.3));
        plan.settings.share_after = dice.millis(&[0, 0, 1000]);
        plan.settings.balance_every = dice.millis(&[2000, 300_000]);
        plan.settings.paces_bulk = dice.0.bool();
        if focus.in_zones {
            plan.put_in_zones(dice);
        }
        if focus.only_load || focus.only_shares {
            plan.fill_links(dice);
        }
        if focus.only_shares {
            (plan.size.gateways, plan.size.storage_nodes) = (shares::GATEWAYS, 3);
            (plan.settings.cache_mib, plan.settings.max_streams) = (Some(16), shares::SLOTS);
            plan.crowd = None;
        }
        plan.with(focus)
    }

    /// The settings that make a history short would end slow uploads, so these are the defaults.
    fn fill_links(&mut self, dice: &mut Dice) {
        let (storage_nodes, gateways) = (dice.pick(&[3, 7]), dice.pick(&[1, 1, 2]));
        self.size = Size { storage_nodes, gateways, keepers: 1, shards: 1, members: 3 };
        (self.upgrades, self.has_classes, self.has_mixed_sizes) = (false, false, false);
        self.disk_latency = self.disk_latency.min(Duration::from_millis(3));
        self.network.latency = self.network.latency.min(Duration::from_micros(200));
        let minutes = |count: u64| Duration::from_secs(60 * count);
        let settings = &mut self.settings;
        (settings.gateway_memory_mib, settings.storage_memory_mib) = (1024, 256);
        (settings.cache_mib, settings.max_streams, settings.serves_metrics) = (Some(0), 128, true);
        settings.paces_bulk = true;
        (settings.max_chunk_age, settings.open_chunk_lifetime) = (minutes(1), minutes(5));
        (settings.grace, settings.dead_after) = (minutes(10), minutes(10));
        (settings.abandon_after, settings.retry_window) = (minutes(60), minutes(15));
        (settings.scrub_pause, settings.election_timeout) =
            (minutes(60), Duration::from_millis(500));
        // A gateway that stops for long is rightly left, if there is another.
        let long_pause = dice.millis(if gateways == 1 { &[700, 1500] } else { &[100] });
        self.crowd = Some(Crowd {
            uploads: dice.pick(&[16, 48, 96]),
            downloads: dice.pick(&[0, 0, 64]),
            object_bytes: dice.pick(&[1, 2]) << 20,
            bytes_per_second: dice.pick(&[6_250_000, 12_500_000]),
            long_pause,
            is_storm: gateways == 1 && dice.0.f64() < 0.2,
        });
    }

    fn put_in_zones(&mut self, dice: &mut Dice) {
        self.zones = dice.pick(&[3, 3, 3, 4, 6]);
        (self.size.storage_nodes, self.has_classes) = (zones::STORAGE_NODES, false);
        self.faults.outage_chance = self.faults.outage_chance.max(0.3);
        self.settings.share_domains = dice.0.f64() < 0.7;
        self.restores_before_sharing = !self.settings.share_domains && dice.0.bool();
        if self.restores_before_sharing {
            self.rollbacks = 0;
        }
    }

    fn with(mut self, focus: Focus) -> Self {
        self.focus = focus;
        if focus.only_restarts {
            // A gateway that has a choice avoids a node that lags, so only three nodes save chunks short.
            let nodes = self.size.storage_nodes;
            self.size.storage_nodes = if nodes < 7 { 3 } else { nodes };
            self.size.gateways = 2;
            self.settings.audit_rate = 1;
            self.settings.max_chunk_age = Duration::from_millis(50);
            self.settings.abandon_after = Duration::from_secs(20);
        }
        if focus.only_traps {
            self.size = Size { storage_nodes: 3, gateways: 2, keepers: 1, shards: 2, members: 3 };
            (self.load.clients, self.upgrades, self.zones) = (0, false, 0);
        }
        if focus.with_folders {
            (self.rollbacks, self.faults.neighbour) = (0, None);
        }
        if focus.only_grey {
            self.size = Size { storage_nodes: 3, gateways: 3, keepers: 1, shards: 2, members: 3 };
            self.load = Load { clients: 8, workers: 1, names: 4, large_share: 0.0, ..self.load };
            (self.load.connections, self.load.rest) = (2, Duration::from_millis(400));
            // Nothing else may delay a call.
            self.settings.max_streams = 128;
            self.disk_latency = self.disk_latency.min(Duration::from_millis(3));
            self.network.latency = self.network.latency.min(Duration::from_micros(200));
        }
        if focus.only_model {
            self.settings.cache_mib = self.settings.cache_mib.filter(|mib| *mib > 0);
            self.faults.repeats_parts = false;
            self.rollbacks = self.features.contains(&Feature::Restores).into();
        } else {
            self.features.clear();
        }
        if focus.only_rollbacks { self.only_rollbacks() } else { self }
    }

    /// Leaves out the rounds and all else that takes long, for more rollbacks in the same time.
    fn only_rollbacks(self) -> Self {
        let faults = Faults { rounds: 0, neighbour: None, repeats_parts: false, ..self.faults };
        Self { faults, bad_link: None, rollbacks: 6, ..self }
    }
}

impl Settings {
    pub(super) fn multipart_expiry(&self) -> Duration {
        2 * self.abandon_after
    }

    fn draw(dice: &mut Dice) -> Self {
        Self {
            threads: dice.pick(&[1, 1, 2]),
            tls_records: dice.pick(&[
                RecordLayer::InPlace,
                RecordLayer::InPlace,
                RecordLayer::Rustls,
            ]),
            paces_bulk: true,
            share_domains: true,
            gateway_memory_mib: dice.pick(&[32, 32, 256]),
            cache_mib: Some(0),
            storage_memory_mib: dice.pick(&[32, 256]),
            max_streams: dice.pick(&[4, 128]),
            max_chunk_age: dice.millis(&[50, 500, 30_000]),
            serves_metrics: false,
            open_chunk_lifetime: Duration::from_secs(8),
            election_timeout: dice.millis(&[150, 500, 500]),
            clock_period: dice.millis(&[250, 1000]),
            grace: dice.millis(&[500, 3000]),
            dead_after: dice.millis(&[1000, 3000, 60_000]),
            abandon_after: dice.millis(&[1000, 4000, 8000]),
            retry_window: dice.pick(&[SHORT_RETRY_WINDOW, Duration::from_secs(900)]),
            scrub_pause: dice.millis(&[3000, 6000]),
            audit_rate: dice.pick(&[1, 2000]),
            share_after: Duration::ZERO,
            balance_every: Duration::ZERO,
            tuning: Tuning {
                heap_file_slots: dice.pick(&[64, 1024]),
                first_segment_bytes: 64 << 10,
                max_segment_bytes: dice.pick(&[128 << 10, 1 << 20]),
                garbage_slack_bytes: dice.pick(&[0, 1 << 20]),
            },
        }
    }
}

impl Faults {
    fn draw(dice: &mut Dice) -> Self {
        let share = dice.pick(&[0.2, 0.5, 1.0]);
        let mut kinds = Vec::from_iter(Kind::PASSING.into_iter().filter(|_| dice.0.f64() < share));
        kinds.push(dice.pick(&Kind::PASSING));
        Self {
            kinds,
            rounds: dice.pick(&[2, 3, 4]),
            storm: dice.millis(&[4000, 10_000, 20_000]),
            together: dice.pick(&[1, 2, 3, 3, 5]),
            longest: dice.millis(&[200, 300, 1000, 1000, 4000, 15_000]),
            destroy_chance: dice.pick(&[0.0, 0.5, 1.0]),
            outage_chance: dice.pick(&[0.0, 0.1, 0.5]),
            change_chance: dice.pick(&[0.0, 0.3, 0.8]),
            ends_in_disaster: dice.0.f64() < 0.2,
            neighbour: (dice.0.f64() < 0.1).then(|| dice.pick(&Neighbour::ALL)),
            hindrance: dice.pick(&[
                Hindrance::SlowDisk,
                Hindrance::SlowDisk,
                Hindrance::FullRootShard,
                Hindrance::DamagedGarbage,
            ]),
            repeats_parts: dice.0.f64() < 0.1,
        }
    }
}

struct Dice(Rng);

impl Dice {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.0.usize(..choices.len())]
    }

    fn millis(&mut self, choices: &[u64]) -> Duration {
        Duration::from_millis(self.pick(choices))
    }
}
