//! With 127 of a connection's 128 streams stalled after running fast, the last is as well off as
//! if it were alone. What is checked is its window; its speed is the benchmarks' business.

use std::time::Duration;

use futures::future::join_all;
use keelhaul_mux::{Block, Budget, Config, Open, Stream};
use tokio::time::sleep;

use crate::support::{MIB, PAGE, Peer, block, eventually, within};

/// The largest window on a local network.
const WINDOW: u32 = 128;

/// Credit is renewed in steps, so a full window can be this far from its size.
const STEP: u32 = 32;

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Up,
    Down,
}

/// One body, seen from both ends. Credit counts blocks, so short ones test it as well as any.
struct Flow {
    sender: Stream,
    receiver: Stream,
    block: Block,
}

impl Flow {
    fn send(&self, blocks: u32) {
        (0..blocks).for_each(|_| self.sender.send(self.block.clone()).unwrap());
    }

    async fn receive(&self, blocks: u32) {
        for _ in 0..blocks {
            self.receiver.recv().await.unwrap().unwrap();
        }
    }

    async fn run_fast(&self) {
        self.send(4 * WINDOW);
        self.receive(4 * WINDOW).await;
    }

    /// Runs until a whole window arrives while the reader pauses.
    async fn reach_full_window(&self) {
        let mut arrived = 0;
        while arrived <= WINDOW - STEP {
            self.run_fast().await;
            self.send(2 * WINDOW);
            sleep(Duration::from_millis(20)).await;
            arrived = self.receiver.unread();
            self.receive(2 * WINDOW).await;
        }
        assert!(arrived <= WINDOW);
    }
}

/// 128 flows on one connection, and the budget of the side that receives them.
async fn flows(direction: Direction) -> (Vec<Flow>, Budget, Peer) {
    let config = Config { max_window: WINDOW, ..Config::default() };
    let peer = Peer::start(1024 * MIB, config.clone()).await;
    let dialer = peer.dialer(&Budget::new(1024 * MIB), config);
    let (connection, _) = dialer.dial(&peer.address, "test", "farm".into()).await.unwrap();
    let block = block(&Budget::new(MIB), b"short").await;
    let mut flows = Vec::new();
    for _ in 0..128 {
        let client = connection.open(Open::new("flow")).await.unwrap();
        let (_, server) = peer.accept().await;
        let (sender, receiver) = if direction == Direction::Up {
            (client.into(), server.into())
        } else {
            (server.into(), client.into())
        };
        flows.push(Flow { sender, receiver, block: block.clone() });
    }
    let budget = if direction == Direction::Up { peer.budget.clone() } else { dialer.budget };
    (flows, budget, peer)
}

async fn readers_stall(direction: Direction) {
    let (flows, budget, _peer) = flows(direction).await;
    let (last, stalled) = flows.split_last().unwrap();
    for flow in stalled {
        within(flow.run_fast()).await;
        flow.send(2 * WINDOW);
    }
    // They did run fast: on average each stopped with over half of a full window.
    eventually(|| budget.usage().held > 127 * u64::from(WINDOW / 2) * PAGE).await;
    within(last.reach_full_window()).await;
    assert!(stalled.iter().all(|flow| flow.receiver.unread() <= WINDOW));

    // None was killed for being slow (P5.j).
    within(join_all(stalled.iter().map(|flow| flow.receive(2 * WINDOW)))).await;
}

async fn writers_stall(direction: Direction) {
    let (flows, budget, _peer) = flows(direction).await;
    let (last, stalled) = flows.split_last().unwrap();
    within(join_all(stalled.iter().map(Flow::run_fast))).await;
    let allowance = 16 * PAGE;
    assert!(budget.usage().granted > allowance, "there is credit to take back");
    within(last.reach_full_window()).await;

    eventually(|| budget.usage().granted <= allowance).await;
    within(join_all(stalled.iter().map(Flow::run_fast))).await;
}

#[tokio::test]
async fn p5_d_p5_j_uploads_that_the_server_stops_reading() {
    readers_stall(Direction::Up).await;
}

#[tokio::test]
async fn p5_d_p5_j_downloads_that_the_client_stops_reading() {
    readers_stall(Direction::Down).await;
}

#[tokio::test]
async fn p5_b_t_25_uploads_that_the_client_stops_writing() {
    writers_stall(Direction::Up).await;
}

#[tokio::test]
async fn p5_b_t_25_downloads_that_the_server_stops_writing() {
    writers_stall(Direction::Down).await;
}
