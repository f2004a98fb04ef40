//! The credit policy on a stepped clock: one body crosses a link between two real state machines.
//!
//! The receiver asks its controller what is due only when `mux` would: after a frame that asks for or
//! returns credit, when its reader waits, and when its pages fall below the controller's threshold.
//! So a renewal that the controller forgets to arrange shows here as a body that never arrives.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_wire::policy::{
    AllowanceController, Bounds, Occupancy, Shortage, SlotController, TICK, WindowController,
};
use keelhaul_wire::{Event, Side, StreamId};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::harness::endpoint::{End, Frame};
use crate::pair::{Client, ONE, Server, drain, pair, pass};

const TICK_MS: u32 = TICK.as_millis() as u32;
const FIRST: u32 = 16;
const BURST: u32 = 72;

/// What the two applications and the receiver's process do for a while.
#[derive(Clone, Copy, Debug)]
struct Phase {
    /// Blocks a second that the sender's source yields, and that the reader takes.
    send_rate: u32,
    read_rate: u32,
    /// The most pages that the stream may hold from the surplus.
    share: u32,
    shortage: Shortage,
    /// The reader does not drop the blocks that it takes.
    keeps: bool,
}

const FAST: Phase = Phase {
    send_rate: 100_000,
    read_rate: 100_000,
    share: u32::MAX,
    shortage: Shortage::None,
    keeps: false,
};

struct Transfer {
    now_ms: u32,
    delay_ms: u32,
    sender: End,
    receiver: End,
    /// Frames on their way, with when they arrive: to the receiver, and back.
    links: [VecDeque<(u32, Frame)>; 2],
    window: WindowController,
    bounds: Bounds,
    pages: Occupancy,
    renew_below: Option<u32>,
    is_reader_waiting: bool,
    sent: u32,
    read: u32,
    grants: u32,
    most_held: u32,
    /// When credit was taken back.
    take_backs_ms: Vec<u32>,
}

impl Transfer {
    fn to(side: Side, round_trip_ms: u32) -> Self {
        let (client, server) = pair(1);
        let (client, server) = (End::Client(client), End::Server(server));
        let (sender, receiver) =
            if side == Side::Server { (client, server) } else { (server, client) };
        let round_trip = Duration::from_millis(round_trip_ms.into());
        Self {
            now_ms: 0,
            delay_ms: round_trip_ms / 2,
            sender,
            receiver,
            links: Default::default(),
            window: WindowController::following(0),
            bounds: Bounds::new(side, FIRST, 1024, round_trip, u64::MAX),
            pages: Occupancy::default(),
            renew_below: None,
            is_reader_waiting: false,
            sent: 0,
            read: 0,
            grants: 0,
            most_held: 0,
            take_backs_ms: Vec::new(),
        }
    }

    /// Runs for so long, and returns how many blocks were read meanwhile.
    fn run(&mut self, millis: u32, phase: Phase) -> u32 {
        let before = self.read;
        (self.grants, self.most_held) = (0, 0);
        for _ in 0..millis {
            self.now_ms += 1;
            let now = u64::from(self.now_ms);
            let due = |rate: u32| {
                (now * u64::from(rate) / 1000 - (now - 1) * u64::from(rate) / 1000) as u32
            };
            let (sends, reads) = (due(phase.send_rate), due(phase.read_rate));
            self.send(sends);
            self.receive(phase);
            self.read(reads, phase);
            if self.now_ms.is_multiple_of(TICK_MS) {
                self.tick(phase);
            }
            for (end, link) in
                [&mut self.sender, &mut self.receiver].into_iter().zip(&mut self.links)
            {
                link.extend(drain(end).into_iter().map(|it| (self.now_ms + self.delay_ms, it)));
            }
            assert_eq!(self.receiver.promised(ONE), u64::from(self.pages.credit));
            self.most_held = self.most_held.max(self.pages.held);
        }
        self.read - before
    }

    fn send(&mut self, blocks: u32) {
        while let Some((_, frame)) = self.links[1].pop_front_if(|(at, _)| *at <= self.now_ms) {
            self.sender.handle(frame).unwrap();
        }
        // As a client library does, it holds a few blocks beyond its credit.
        let room = (self.sender.credit(ONE) as u32 + 2).saturating_sub(self.sender.queued(ONE));
        for _ in 0..blocks.min(room) {
            assert!(self.sender.send(ONE, 0, vec![0]));
            self.sent += 1;
        }
    }

    fn receive(&mut self, phase: Phase) {
        while let Some((_, frame)) = self.links[0].pop_front_if(|(at, _)| *at <= self.now_ms) {
            match self.receiver.handle(frame).unwrap() {
                Some(Event::Block { .. }) => {
                    self.pages.credit -= 1;
                    self.pages.unread += 1;
                    self.is_reader_waiting = false;
                    self.window.on_block();
                }
                Some(Event::Wanted { blocks, answered, .. }) => {
                    self.window.on_sender_waiting(blocks, answered, self.bounds);
                    self.renew(phase);
                }
                Some(Event::Forfeited { blocks, .. }) => {
                    self.pages.credit -= blocks;
                    self.pages.held -= blocks;
                    self.renew(phase);
                }
                Some(Event::Pong { kept }) => assert_eq!(kept, []),
                _ => {}
            }
        }
    }

    fn read(&mut self, blocks: u32, phase: Phase) {
        let taken = blocks.min(self.pages.unread);
        self.pages.unread -= taken;
        self.read += taken;
        if !phase.keeps {
            self.pages.held = self.pages.credit + self.pages.unread;
        }
        if taken < blocks && !std::mem::replace(&mut self.is_reader_waiting, true) {
            self.window.on_reader_waiting();
            if self.window.wanted() > 0 {
                self.renew(phase);
            }
        }
        if self.renew_below.is_some_and(|threshold| self.pages.held < threshold) {
            self.renew(phase);
        }
    }

    fn renew(&mut self, phase: Phase) {
        let surplus = phase.share.saturating_sub(self.pages.held);
        let mut pages = self.window.due(self.pages, self.bounds).min(surplus);
        if pages == 0 && self.is_reader_waiting && self.window.is_starving(self.pages) {
            pages = 1;
        }
        if pages > 0 {
            self.pages.credit += pages;
            self.pages.held += pages;
            self.grants += 1;
            self.window.on_grant();
            self.receiver.grant(ONE, pages);
        }
        self.renew_below = self.renew_below.filter(|it| self.pages.held >= *it);
        self.renew_below = self.renew_below.max(self.window.renew_below(self.pages));
    }

    fn tick(&mut self, phase: Phase) {
        self.sender.tick();
        self.receiver.tick();
        if self.window.tick(self.pages, phase.shortage) {
            self.receiver.reclaim(ONE);
            self.take_backs_ms.push(self.now_ms);
        }
    }
}

#[test]
fn a_window_grows_with_the_round_trip_until_it_reaches_its_bound() {
    for (side, round_trip_ms, largest) in [
        (Side::Server, 2, 176),
        (Side::Client, 2, 304),
        (Side::Server, 30, 848),
        (Side::Client, 80, 1024),
    ] {
        let mut transfer = Transfer::to(side, round_trip_ms);
        let fast = Phase { send_rate: 400_000, read_rate: 400_000, ..FAST };
        transfer.run(20 * round_trip_ms, fast);
        let read = transfer.run(20 * round_trip_ms, fast);
        assert_eq!(transfer.most_held, largest, "{side:?} at {round_trip_ms} ms");
        assert!(read >= 18 * largest, "{read} blocks in 20 round trips of {round_trip_ms} ms");
    }
}

#[test]
fn a_window_does_not_grow_for_a_sender_that_never_waits() {
    let mut transfer = Transfer::to(Side::Server, 2);
    assert!(transfer.run(5000, Phase { send_rate: 500, ..FAST }) >= 2490);
    assert!(transfer.most_held <= FIRST, "{}", transfer.most_held);
}

#[test]
fn p5_e_a_reader_that_keeps_its_blocks_stops_the_sender() {
    let mut transfer = Transfer::to(Side::Server, 2);
    assert!(transfer.run(1000, Phase { keeps: true, ..FAST }) <= FIRST);
    assert!(transfer.run(100, FAST) > 1000);
}

#[test]
fn an_uploads_window_shrinks_to_its_first_size_for_a_slow_reader() {
    let (mut transfer, slow) = (Transfer::to(Side::Server, 2), Phase { read_rate: 200, ..FAST });
    transfer.run(200, FAST);
    assert!(transfer.most_held > 128);
    transfer.run(10_000, slow);
    assert_eq!((transfer.run(1000, slow), transfer.most_held), (200, FIRST));
}

#[test]
fn a_slow_download_moves_in_bursts_and_its_reader_never_waits() {
    let (mut transfer, slow) = (Transfer::to(Side::Client, 2), Phase { read_rate: 8, ..FAST });
    transfer.run(20_000, slow);
    assert_eq!((transfer.run(80_000, slow), transfer.most_held), (640, BURST));
    assert!(transfer.grants <= 11, "{} grants", transfer.grants);
}

#[test]
fn a_very_slow_download_uses_nearly_all_of_a_narrow_window_in_each_step() {
    let (mut transfer, slow) = (Transfer::to(Side::Client, 100), Phase { read_rate: 2, ..FAST });
    transfer.window = WindowController::following(0).limited(13);
    transfer.run(20_000, slow);
    assert_eq!(transfer.run(240_000, slow), 480);
    assert!(transfer.grants <= 40, "{} grants", transfer.grants);
}

#[test]
fn p5_b_idle_credit_is_taken_back_and_sooner_when_memory_is_short() {
    for (shortage, ticks) in [(Shortage::None, 8), (Shortage::Surplus, 2), (Shortage::Reserve, 2)] {
        let mut transfer = Transfer::to(Side::Server, 2);
        transfer.run(TICK_MS - 20, FAST);
        transfer.run(20 + 20 * TICK_MS, Phase { send_rate: 0, shortage, ..FAST });
        assert_eq!(transfer.take_backs_ms, [(1 + ticks) * TICK_MS]);
        assert_eq!(transfer.pages.held, 0);
        assert!(transfer.run(100, FAST) > 1000);
    }
}

#[test]
fn p5_g_with_no_surplus_a_stream_moves_one_page_at_a_time() {
    let mut transfer = Transfer::to(Side::Server, 2);
    let read = transfer.run(1000, Phase { share: 0, shortage: Shortage::Reserve, ..FAST });
    assert!(read >= 200 && transfer.most_held == 1, "{read}, {}", transfer.most_held);
}

#[test]
fn p5_g_a_sender_that_has_asked_gets_the_first_page_that_comes_free() {
    let bounds = Bounds::new(Side::Server, FIRST, 1024, Duration::ZERO, 0);
    let kept = |held| Occupancy { credit: 0, unread: 0, held };
    let mut window = WindowController::following(FIRST);
    window.on_sender_waiting(2, false, bounds);
    assert_eq!((window.due(kept(16), bounds), window.renew_below(kept(16))), (0, Some(16)));
    assert_eq!(window.due(kept(15), bounds), 1);
}

#[test]
fn t_23_a_request_for_credit_outlasts_a_take_back() {
    let bounds = Bounds::new(Side::Server, FIRST, 1024, Duration::ZERO, 0);
    let mut window = WindowController::following(FIRST);
    window.on_sender_waiting(2, false, bounds);
    let idle = Occupancy { credit: 16, unread: 0, held: 16 };
    assert!((0..2).any(|_| window.tick(idle, Shortage::Surplus)));
    // The blocks were on their way after all, and the reader still holds them.
    let kept = Occupancy { credit: 0, ..idle };
    assert_eq!(window.due(kept, bounds), 0);
    assert!(window.renew_below(kept).is_some());
    assert_eq!(window.due(Occupancy::default(), bounds), 2);
}

#[test]
fn t_30_the_allowance_doubles_when_missed_and_shrinks_with_the_shortage() {
    let mut allowance = AllowanceController::new(48, 0);
    assert_eq!(
        [allowance.due(0, false), allowance.due(9, false), allowance.due(9, true)],
        [16, 0, 7]
    );
    for expected in [32, 48] {
        allowance.on_miss(1);
        assert_eq!(allowance.due(0, false), expected);
    }
    for (shortage, kept) in [(Shortage::None, 16), (Shortage::Surplus, 3), (Shortage::Reserve, 0)] {
        assert!((0..8).any(|_| allowance.tick(16, shortage)));
        assert_eq!(allowance.due(0, true), kept);
    }
}

#[test]
fn p5_m_reserved_slots_come_once_a_shortage_has_lasted_until_a_tick() {
    let (mut client, mut server) = (Client::default(), Server::default());
    let mut slots = SlotController::new(128, 2);
    let targets = [0, 30, 60, 80].map(|percent| slots.demand(&server, percent, false).target);
    assert_eq!(targets, [8, 4, 2, 1]);

    slots.grant(&mut server, 1, false);
    pass(&mut server, &mut client);
    client.open(Bytes::new()).unwrap();
    pass(&mut client, &mut server);
    slots.occupy(false);
    slots.on_wanted(StreamId(6));
    assert_eq!(slots.demand(&server, 80, false).needed, 6);
    for expected in [0, 2] {
        slots.grant(&mut server, 1, false);
        pass(&mut server, &mut client);
        assert_eq!((client.spare_slots(), client.spare_reserved_slots()), (0, expected));
        slots.tick();
    }
}

fn phase() -> impl Strategy<Value = (u32, Phase)> {
    let rate = || prop::sample::select(vec![0, 0, 3, 40, 700, 20_000]);
    let share = prop::sample::select(vec![0, 1, 5, 40, u32::MAX]);
    let shortage = prop::sample::select(vec![Shortage::None, Shortage::Surplus, Shortage::Reserve]);
    (1..3 * TICK_MS, rate(), rate(), share, shortage, prop::bool::weighted(0.2)).prop_map(
        |(millis, send_rate, read_rate, share, shortage, keeps)| {
            (millis, Phase { send_rate, read_rate, share, shortage, keeps })
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn p5_g_whatever_has_happened_the_window_is_bounded_and_the_body_arrives(
        side in prop::sample::select(vec![Side::Client, Side::Server]),
        round_trip_ms in prop::sample::select(vec![2, 10, 60]),
        phases in vec(phase(), 1..12),
        share in prop::sample::select(vec![0, u32::MAX]),
    ) {
        let mut transfer = Transfer::to(side, round_trip_ms);
        for (millis, phase) in phases {
            transfer.run(millis, phase);
            prop_assert!(transfer.most_held <= (256 + 24 * round_trip_ms).min(1024));
        }
        // Only what the sender holds beyond its credit is left, or what a take-back stranded.
        let (drain, left) = (Phase { send_rate: 0, share, ..FAST }, transfer.sent - transfer.read);
        transfer.run((4 + 2 * left.min(20)) * round_trip_ms, drain);
        prop_assert_eq!(transfer.read, transfer.sent);
    }
}

#[test]
fn p5_d_a_first_window_is_wide_only_among_few_streams_and_with_memory_to_spare() {
    let firsts = |spare_pages| {
        let bounds = Bounds::new(Side::Client, 16, 1024, Duration::ZERO, spare_pages);
        [0, 1, 3, 4, 127].map(|others| bounds.first_among(others, 256))
    };
    assert_eq!(firsts(10_000), [256, 128, 32, 16, 16]);
    assert_eq!(firsts(3000), [16; 5]);
}
