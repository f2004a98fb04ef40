//! The attacks that have hurt HTTP/2 and QUIC servers, and those that our own frames invite.
//! Each harms only the attacker (P5.i), who is told why (T-61).

use std::time::Duration;

use bytes::Bytes;
use keelhaul_mux::{Budget, Code, Config, Connection, Violation};
use keelhaul_wire::{Content, StreamId};
use tokio::time::sleep;

use crate::raw::{Body, Raw, close, encode, one_byte_block, open};
use crate::support::{MIB, PAGE, Peak, Peer, eventually, used, within};
use crate::workload::{self, exercise};

/// A server with an honest client, which keeps working beside the attack.
struct Arena {
    peer: Peer,
    honest: Connection,
    peak: Peak,
}

impl Arena {
    async fn new() -> Self {
        Self::with(Config::default()).await
    }

    /// For attacks that end in a timeout.
    async fn impatient() -> Self {
        Self::with(Config { dead_after: Duration::from_secs(3), ..Config::default() }).await
    }

    async fn with(config: Config) -> Self {
        let mut peer = Peer::start(256 * MIB, config).await;
        peer.serve(workload::serve);
        let honest = peer.connect(&Budget::new(64 * MIB)).await;
        Self { peak: Peak::watch(&peer.budget, used), peer, honest }
    }

    async fn attacker(&self, slots: u32) -> Raw {
        Raw::connect(&self.peer, slots).await
    }

    /// Runs the attack, and checks that it took no more than `most` bytes, the honest client's
    /// included, and that the honest client was served during it and after it.
    async fn survive<T>(&self, most: u64, attack: impl Future<Output = T>) -> T {
        let (result, ()) = within(async { tokio::join!(attack, exercise(&self.honest)) }).await;
        exercise(&self.honest).await;
        assert!(self.peak.bytes() <= most, "{} bytes were used", self.peak.bytes());
        result
    }

    async fn check_nothing_is_left(self) {
        drop(self.honest);
        eventually(|| used(self.peer.budget.usage()) == 0).await;
    }
}

/// Two connections, the honest client's two bodies, and room for a few slots and windows.
const MODEST: u64 = 5 * MIB;

/// What an attacker with one open stream is told for sending `bytes` over and over.
async fn verdict_on(bytes: &[u8]) -> Code {
    let arena = Arena::new().await;
    let mut raw = arena.attacker(1).await;
    raw.send([(1, open("put"))]).await;
    let code = arena.survive(MODEST, raw.flood(bytes)).await;
    arena.check_nothing_is_left().await;
    code
}

async fn verdict_on_many(stream: u32, content: Body) -> Code {
    verdict_on(&encode(vec![(stream, content); 1000])).await
}

/// CVE-2019-9512. The frames that force a reply in CVE-2023-49295 have no other counterpart here.
#[tokio::test]
async fn p5_i_t_62_a_ping_flood() {
    assert_eq!(verdict_on_many(0, Content::Ping(1)).await, Violation::Flood.code());
}

/// CVE-2019-9515. What settings there are, are fixed by the handshake.
#[tokio::test]
async fn p5_i_t_3_a_settings_flood() {
    let code = verdict_on_many(0, Content::Hello(Bytes::new())).await;
    assert_eq!(code, Violation::UnexpectedFrame.code());
}

/// CVE-2019-9513. There is no priority tree; these are the frames that touch the send order.
#[tokio::test]
async fn p5_i_t_62_churning_the_scheduler() {
    let update = Content::WindowUpdate { granted: 0, connection_granted: 0 };
    let churn = [
        (1, update),
        (1, Content::Reclaim),
        (1, Content::Want { granted: 0, blocks: u32::MAX }),
        (0, Content::WantSlots(StreamId(u32::MAX))),
    ];
    let arena = Arena::new().await;
    let mut raw = arena.attacker(1).await;
    raw.send([(1, open("put"))]).await;
    let code = arena.survive(MODEST + 2 * MIB, raw.flood(&encode(churn).repeat(250))).await;
    assert_eq!(code, Violation::Flood.code());
    arena.check_nothing_is_left().await;
}

/// CVE-2019-9518, and the empty entries of CVE-2019-9516.
#[tokio::test]
async fn p5_i_t_62_empty_frames() {
    let empty_block = Content::Data { checksum: 0, block: Vec::new() };
    assert_eq!(verdict_on_many(1, empty_block).await, Violation::BadLength.code());
    assert_eq!(verdict_on_many(1, Content::Note(Bytes::new())).await, Violation::Flood.code());
    assert_eq!(verdict_on_many(0, Content::Ignored).await, Violation::Flood.code());
}

/// The CONTINUATION flood: a request is one frame, and its length is judged from the header.
#[tokio::test]
async fn p5_i_t_6_a_request_without_end() {
    assert_eq!(verdict_on(&[0x10, 0, 0xff, 0xff, 0, 0, 0, 2]).await, Violation::BadLength.code());
}

#[tokio::test]
async fn p6_a_t_52_a_frame_that_is_never_finished() {
    let arena = Arena::impatient().await;
    let mut raw = arena.attacker(1).await;
    raw.send([(1, open("put"))]).await;
    raw.ask(1, 16).await;
    raw.write(&[0x12, 0, 0x40, 0x04, 0, 0, 0, 1, 0, 0, 0, 0, 1]).await;
    assert_eq!(arena.survive(MODEST, raw.verdict()).await, Code::TIMED_OUT);
    arena.check_nothing_is_left().await;
}

/// One-byte frames cost h2 209 times their credit. Here each costs what a full block does.
#[tokio::test]
async fn p5_i_t_21_one_byte_blocks_beyond_the_credit() {
    let arena = Arena::new().await;
    let mut raw = arena.attacker(1).await;
    raw.send([(1, open("work"))]).await;
    let granted = raw.ask(1, u32::MAX).await;
    raw.send(vec![(1, one_byte_block()); granted as usize]).await;
    raw.sync().await;
    assert_eq!((granted, arena.peer.budget.usage().held), (16, 16 * PAGE));

    raw.send([(1, one_byte_block())]).await;
    assert_eq!(arena.survive(MODEST, raw.verdict()).await, Violation::Overrun.code());
    eventually(|| arena.peer.budget.usage().held == 0).await;
}

/// CVE-2019-9511. The least credit is a whole block, and nothing is made ahead of it.
#[tokio::test]
async fn p5_i_t_42_dribbled_credit() {
    let arena = Arena::new().await;
    let mut raw = arena.attacker(128).await;
    raw.send((1..=128).map(|id| (id, open("get 1000000")))).await;
    let dribble = async {
        for step in 0..512 {
            let (granted, connection_granted) = (step / 128 + 1, step + 1);
            let id = step as u32 % 128 + 1;
            raw.send([(id, Content::WindowUpdate { granted, connection_granted })]).await;
            while !matches!(raw.next_on(id).await, Content::Data { .. }) {}
        }
    };
    arena.survive(MODEST + 2 * MIB, dribble).await;
    assert_eq!(arena.peer.budget.usage().held, 0);
}

/// CVE-2019-9517.
#[tokio::test]
async fn p5_a_t_42_huge_credit_and_a_socket_that_is_never_read() {
    let arena = Arena::impatient().await;
    let mut raw = arena.attacker(16).await;
    for id in 1..=16 {
        let (granted, connection_granted) = (1 << 40, u64::from(id) << 40);
        let update = Content::WindowUpdate { granted, connection_granted };
        raw.send([(id, open("get 1000000")), (id, update)]).await;
    }
    // It goes on talking, so only its unanswered pings give it away.
    let chatter = async {
        while raw.write(&encode([(0, Content::Ping(1))])).await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    // The first streams are offered a larger part of the backlog, before the others have come.
    arena.survive(MODEST + 16 * MIB, chatter).await;
    arena.check_nothing_is_left().await;
}

/// CVE-2023-44487.
#[tokio::test]
async fn p5_i_t_14_rapid_reset_starts_no_more_work_than_there_are_slots() {
    let arena = Arena::new().await;
    let mut raw = arena.attacker(128).await;
    let attack = async {
        raw.send((1..=128).flat_map(|id| [(id, open("work")), (id, close(Code::CANCELLED))])).await;
        raw.send([(0, Content::WantSlots(StreamId(1000)))]).await;
        raw.sync().await;
        raw.send([(129, open("work"))]).await;
        raw.verdict().await
    };
    assert_eq!(arena.survive(MODEST + 2 * MIB, attack).await, Violation::NoSlot.code());
}

/// CVE-2025-8671: the same, but the server is made to do the closing.
#[tokio::test]
async fn p5_i_t_14_made_you_reset_frees_no_slot() {
    let arena = Arena::with(Config { max_streams: 4, ..Config::default() }).await;
    let mut raw = arena.attacker(4).await;
    let attack = async {
        for id in 1..=4 {
            raw.send([(id, open("work")), (id, Content::Want { granted: 0, blocks: 1 })]).await;
        }
        for _ in 0..4 {
            while raw.next().await.content != close(Code::CREDIT_KEPT) {}
        }
        raw.send([(0, Content::WantSlots(StreamId(1000)))]).await;
        raw.sync().await;
        raw.send([(5, open("work"))]).await;
        raw.verdict().await
    };
    assert_eq!(arena.survive(MODEST, attack).await, Violation::NoSlot.code());
}

/// CVE-2019-9514. Each refusal needs a slot, and slots come no faster than they can be written.
#[tokio::test]
async fn p5_i_t_12_a_flood_of_requests_to_be_refused() {
    let arena = Arena::new().await;
    let raw = arena.attacker(1).await;
    let flood = encode((1..100_000).map(|id| (id, open("refuse"))));
    assert_eq!(arena.survive(MODEST, raw.flood(&flood)).await, Violation::NoSlot.code());
    arena.check_nothing_is_left().await;
}

#[tokio::test]
async fn p5_b_t_26_ignoring_a_take_back_loses_that_stream_only() {
    let arena = Arena::new().await;
    let mut raw = arena.attacker(2).await;
    let attack = async {
        raw.send([(1, open("put")), (2, open("put"))]).await;
        let granted = raw.ask(1, 8).await;
        assert_eq!(raw.next_on(1).await, Content::Reclaim);
        assert_eq!(raw.next_on(1).await, close(Code::CREDIT_KEPT));

        raw.send(vec![(1, one_byte_block()); granted as usize]).await;
        raw.send([(2, Content::End(Bytes::new()))]).await;
        raw.next_on(2).await
    };
    let answer = arena.survive(MODEST, attack).await;
    assert_eq!(answer, Content::Close { code: Code::OK, payload: "0".into() });
    drop(raw);
    arena.check_nothing_is_left().await;
}

#[tokio::test]
async fn p5_i_t_32_hoarding_the_opening_allowance() {
    let arena = Arena::new().await;
    let mut raw = arena.attacker(1).await;
    let attack = async {
        raw.send([(1, open("put")), (0, Content::Want { granted: 0, blocks: 32 })]).await;
        while raw.next_on(0).await != Content::Reclaim {}
        while !matches!(raw.next().await.content, Content::Ping(_)) {}
        raw.verdict().await
    };
    assert_eq!(arena.survive(MODEST, attack).await, Violation::AllowanceKept.code());
    arena.check_nothing_is_left().await;
}
