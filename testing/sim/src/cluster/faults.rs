//! Each kind of fault, and how it is done and undone. They are those of the fault suite.

use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use keelhaul_node::Role;
use tokio::time::{Instant, sleep};

use super::disk::{Condition, Disk};
use super::machine::Machine;
use super::network::{Link, network};
use super::verdict::{FAULT, count};
use super::world::World;
use crate::kernel;

const COUNTED_TIMES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
const SKEWS_MS: [i64; 4] = [2000, 40_000, 600_000, 2 * 86_400_000];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Kill,
    Terminate,
    Pause,
    PowerCut,
    /// A power cut of every server at once.
    Blackout,
    /// Nothing reaches it, or leaves it.
    Isolation,
    /// Nothing leaves it.
    Mute,
    /// Nothing reaches it.
    Deaf,
    /// It is cut off from about half of the others.
    Partition,
    SlowLink,
    LossyLink,
    /// A gateway is cut off from one shard, and from nothing else.
    LacksShard,
    /// A gateway is cut off from the storage nodes.
    LacksStorage,
    /// A gateway's link passes only small packets.
    NarrowLink,
    /// A gateway's link is down for half of each second.
    FlappingLink,
    /// Its wall clock is wrong.
    ClockSkew,
    SlowDisk,
    FullDisk,
    /// Its syncs fail, and drop their pages.
    FailedSync,
    /// Bits flip on its disk while it runs.
    Damage,
    /// Some of its disk cannot be read any more.
    BadSectors,
    /// It comes back with an empty disk.
    LostDisk,
    /// It comes back with its disk as it was in an earlier round.
    OldDisk,
}

impl Kind {
    /// Any number of these may come together, and nothing that was saved may be lost.
    pub(crate) const PASSING: [Self; 15] = [
        Self::Kill,
        Self::Terminate,
        Self::Pause,
        Self::PowerCut,
        Self::Blackout,
        Self::Isolation,
        Self::Mute,
        Self::Deaf,
        Self::Partition,
        Self::SlowLink,
        Self::LossyLink,
        Self::ClockSkew,
        Self::SlowDisk,
        Self::FullDisk,
        Self::FailedSync,
    ];
    /// These pass too. The gateway that has one still answers some of what it is sent.
    pub(crate) const GREY: [Self; 4] =
        [Self::LacksShard, Self::LacksStorage, Self::NarrowLink, Self::FlappingLink];
    /// These destroy what was synced. A healthy cluster bears one, in one failure domain.
    pub(crate) const DESTRUCTIVE: [Self; 4] =
        [Self::Damage, Self::BadSectors, Self::LostDisk, Self::OldDisk];

    pub(crate) fn counted_as(self) -> String {
        format!("{FAULT}{self:?}")
    }

    fn needs_disk(self) -> bool {
        matches!(self, Self::SlowDisk | Self::FullDisk | Self::FailedSync)
    }
}

/// Does passing faults for the plan's time, and returns when the last has been undone.
pub(super) async fn storm(world: &World) {
    let (plan, end) = (&world.plan.faults, Instant::now() + world.plan.faults.storm);
    let one_after_another = async |_| {
        while Instant::now() < end {
            // Most are short, so that the next often meets the recovery from the last.
            let time = || plan.longest.mul_f64(kernel::fraction().powi(4));
            let kind = kernel::pick(&plan.kinds);
            sleep(time() / 4).await;
            if kind == Kind::Blackout && !kernel::chance(0.1) {
                continue;
            }
            if let Some(victim) = choose_victim(world, kind) {
                victim.is_faulty.set(true);
                inflict(world, kind, &victim, time()).await;
                victim.is_faulty.set(false);
            }
        }
    };
    join_all((0..plan.together).map(one_after_another)).await;
}

/// Two storage nodes go silent for `time`, both at once or one shortly before the other returns.
/// That is long enough for writes to go on without them, and for their groups to move.
pub(super) async fn outage(world: &World, time: Duration) {
    let mut nodes = world.with_role(Some(Role::Storage));
    let first = kernel::pick(&nodes);
    nodes.retain(|node| !Rc::ptr_eq(node, &first));
    let (second, kind) = (kernel::pick(&nodes), kernel::pick(&[Kind::PowerCut, Kind::Isolation]));
    let later = async {
        sleep(time.mul_f64(kernel::pick(&[0.0, 0.7]))).await;
        inflict(world, kind, &second, time).await;
    };
    join(inflict(world, kind, &first, time), later).await;
}

/// About half of all wall clocks are wrong for `time`, whatever else befalls their machines.
pub(super) async fn wrong_clocks(world: &World, time: Duration) {
    let machines = world.machines().into_iter().filter(|_| kernel::chance(0.5));
    let skew = async |machine| inflict(world, Kind::ClockSkew, &machine, time).await;
    join_all(machines.map(skew)).await;
}

/// The role comes first, or storage nodes would get most of the faults by their number.
fn choose_victim(world: &World, kind: Kind) -> Option<Rc<Machine>> {
    use Role::{Catalog, Gateway, Keeper, Storage};
    let role = match kind.needs_disk() {
        true => Some(kernel::pick(&[Storage, Storage, Catalog])),
        false if Kind::GREY.contains(&kind) => Some(Gateway),
        false if kernel::chance(0.1) => None,
        false => {
            Some(kernel::pick(&[Storage, Storage, Storage, Catalog, Catalog, Gateway, Keeper]))
        }
    };
    Some(kernel::pick(&world.with_role(role))).filter(|victim| !victim.is_faulty.get())
}

pub(super) async fn inflict(world: &World, kind: Kind, victim: &Rc<Machine>, time: Duration) {
    tracing::info!("FAULT {kind:?} of {} for {time:.3?}", victim.name);
    count(kind.counted_as());
    for least in COUNTED_TIMES.into_iter().filter(|least| time >= *least) {
        count(format!("faults that lasted {least:?} or more"));
    }
    let others = || world.machines().into_iter().map(|it| it.ip).filter(|ip| *ip != victim.ip);
    let (outward, inward) = (|other| (victim.ip, other), |other| (other, victim.ip));
    let both_ways = |other| [outward(other), inward(other)];
    let alone = std::slice::from_ref(victim);
    let slowness = Duration::from_millis(kernel::pick(&[50, 300, 2000]));
    match kind {
        Kind::Kill => hold_down(alone, Machine::kill, time).await,
        Kind::Terminate => hold_down(alone, Machine::terminate, time).await,
        Kind::PowerCut => hold_down(alone, Machine::cut_power, time).await,
        Kind::Blackout => black_out(world, time).await,
        Kind::Pause => {
            let process = victim.process().inspect(|process| process.pause());
            sleep(time).await;
            process.inspect(|process| process.resume());
        }
        Kind::Isolation => cut(others().flat_map(both_ways).collect(), time).await,
        Kind::Mute => cut(others().map(outward).collect(), time).await,
        Kind::Deaf => cut(others().map(inward).collect(), time).await,
        Kind::Partition => {
            cut(others().filter(|_| kernel::chance(0.5)).flat_map(both_ways).collect(), time).await;
        }
        Kind::SlowLink => {
            let rate = kernel::pick(&[100_000, 1_000_000, 4_000_000]);
            on_link(victim, time, |link, is_on| link.bytes_per_second = is_on.then_some(rate))
                .await;
        }
        Kind::LossyLink => {
            let loss = kernel::pick(&[0.02, 0.1, 0.3]);
            on_link(victim, time, |link, is_on| link.loss = if is_on { loss } else { 0.0 }).await;
        }
        Kind::LacksShard => cut_from(victim, &kernel::pick(&world.shards()), time).await,
        Kind::LacksStorage => cut_from(victim, &world.with_role(Some(Role::Storage)), time).await,
        Kind::NarrowLink => on_link(victim, time, |it, is_on| it.drops_large_packets = is_on).await,
        Kind::FlappingLink => flap(others().flat_map(both_ways).collect(), time).await,
        Kind::ClockSkew => {
            let ms = kernel::pick(&SKEWS_MS) * if kernel::chance(0.5) { 1 } else { -1 };
            tracing::info!("the clock of {} moves by {ms} ms", victim.name);
            victim.skew_clock(ms);
            sleep(time).await;
            victim.skew_clock(-ms);
        }
        Kind::SlowDisk => {
            on_disk(victim, time, |disk, is_on| disk.is_slow_by = slowness * is_on.into()).await;
        }
        Kind::FullDisk => on_disk(victim, time, |disk, is_on| disk.is_full = is_on).await,
        Kind::FailedSync => {
            // Some begin in the middle of a start.
            if kernel::chance(0.3) {
                hold_down(alone, Machine::kill, Duration::ZERO).await;
                sleep(world.plan.disk_latency.mul_f64(3.0 * kernel::fraction())).await;
            }
            on_disk(victim, time, |disk, is_on| disk.fails_syncs = is_on).await;
        }
        Kind::Damage | Kind::BadSectors | Kind::LostDisk | Kind::OldDisk => {
            unreachable!("it does not pass")
        }
    }
    tracing::info!("UNDONE {kind:?} of {}", victim.name);
}

pub(super) async fn black_out(world: &World, time: Duration) {
    let servers = world.machines().into_iter().filter(|machine| machine.role.is_some());
    hold_down(&Vec::from_iter(servers), Machine::cut_power, time).await;
}

async fn hold_down(machines: &[Rc<Machine>], stop: fn(&Machine), time: Duration) {
    hold_down_during(machines, stop, sleep(time)).await;
}

pub(super) async fn hold_down_during<T>(
    machines: &[Rc<Machine>],
    stop: fn(&Machine),
    work: impl Future<Output = T>,
) -> T {
    for machine in machines {
        machine.held_down.update(|faults| faults + 1);
        stop(machine);
    }
    let result = work.await;
    for machine in machines {
        machine.held_down.update(|faults| faults - 1);
        machine.revive();
    }
    result
}

async fn cut(paths: Vec<(IpAddr, IpAddr)>, time: Duration) {
    network().cut(&paths);
    sleep(time).await;
    network().mend(&paths);
}

async fn cut_from(victim: &Machine, others: &[Rc<Machine>], time: Duration) {
    cut(others.iter().flat_map(|it| [(victim.ip, it.ip), (it.ip, victim.ip)]).collect(), time)
        .await;
}

async fn flap(paths: Vec<(IpAddr, IpAddr)>, time: Duration) {
    let half = time.min(Duration::from_secs(1)) / 2;
    for _ in 0..=time.as_secs() {
        cut(paths.clone(), half).await;
        sleep(half).await;
    }
}

async fn on_link(victim: &Machine, time: Duration, set: impl Fn(&mut Link, bool)) {
    set(network().link(victim.ip), true);
    sleep(time).await;
    set(network().link(victim.ip), false);
}

async fn on_disk(victim: &Machine, time: Duration, set: impl Fn(&mut Condition, bool)) {
    let device = victim.device();
    set(&mut device.condition(), true);
    victim.may_stop.update(|may_stop| may_stop || device.is_failing());
    sleep(time).await;
    set(&mut device.condition(), false);
}

/// Does a destructive fault to each of `victims`.
pub(super) fn destroy(kind: Kind, victims: &[Rc<Machine>]) {
    for victim in victims {
        tracing::info!("FAULT {kind:?} of {}", victim.name);
        count(kind.counted_as());
        let disk = victim.disk.borrow().clone().expect("it has a disk");
        let replacement = match (kind, victim.old_disk.take()) {
            (Kind::Damage | Kind::BadSectors, _) => {
                victim.has_bad_sectors.update(|has| has || kind == Kind::BadSectors);
                victim.was_damaged.set(true);
                disk.damage(kind == Kind::BadSectors);
                continue;
            }
            (Kind::OldDisk, Some(old)) => old,
            _ => {
                victim.was_emptied.set(true);
                disk.emptied()
            }
        };
        victim.kill();
        victim.disk.replace(Some(replacement));
    }
}

pub(super) fn replace_disk(machine: &Machine) {
    tracing::info!("REPLACING the disk of {}", machine.name);
    machine.kill();
    machine.disk.replace_with(|disk| disk.as_ref().map(Disk::emptied));
    machine.old_disk.take();
    machine.has_bad_sectors.set(false);
    machine.device().condition().losses = 0;
}

/// Takes a copy of some disks, for [`Kind::OldDisk`].
pub(super) fn remember_disks(world: &World) {
    for machine in world.machines() {
        if machine.old_disk.borrow().is_none() || kernel::chance(0.5) {
            machine.old_disk.replace(machine.disk.borrow().as_ref().map(Disk::after_power_cut));
        }
    }
}
