//! Credit and wake-ups where events cross.

use std::pin::pin;

use bytes::Bytes;
use futures::future::join_all;
use futures::poll;
use keelhaul_mux::{Block, Budget, Code, Config, Connection, Credit, Error, Open, ServerStream};
use keelhaul_wire::Content;

use crate::raw::{Raw, one_byte_block, open};
use crate::support::{MIB, PAGE, Peer, block, eventually, pair, used, within};
use crate::workload::{self, exercise};

/// Every request ends in a cancel, with blocks or grants on their way in both directions.
async fn cancel_one(connection: &Connection, block: &Block, number: u32) {
    let by_server = number.is_multiple_of(2);
    let open = Open {
        body: vec![block.clone(); 1 + number as usize % 5],
        end: number.is_multiple_of(3).then(Bytes::new),
        credit: if number.is_multiple_of(7) { Credit::None } else { Credit::Window },
        ..Open::new(if by_server { "cancel" } else { "hold" })
    };
    let stream = connection.open(open).await.unwrap();
    if by_server {
        assert!(matches!(stream.closed().await, Error::Closed { code: Code::CANCELLED, .. }));
    } else if !number.is_multiple_of(11) {
        stream.recv().await.unwrap().unwrap();
    }
}

async fn serve_until_cancelled(request: Bytes, stream: ServerStream) -> Result<(), Error> {
    if request != "cancel" && request != "hold" {
        return workload::serve(request, stream).await;
    }
    while let Some(block) = stream.recv().await? {
        (0..3).try_for_each(|_| stream.send(block.clone()))?;
        if request == "cancel" {
            tokio::task::yield_now().await;
            return Ok(());
        }
    }
    Err(stream.closed().await)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn p5_c_t_27_after_100_000_cancels_all_credit_is_back() {
    let (mut peer, connection, budget) = pair().await;
    peer.serve(serve_until_cancelled);
    let block = block(&budget, b"in flight").await;
    let workers = (0..100).map(|worker| {
        let (connection, block) = (connection.clone(), block.clone());
        tokio::spawn(async move {
            for number in 0..1000 {
                within(cancel_one(&connection, &block, worker * 1000 + number)).await;
            }
        })
    });
    join_all(workers).await.into_iter().for_each(Result::unwrap);
    drop(block);

    // All that the client may still send is the opening allowance, page for page.
    eventually(|| {
        let (balance, ours, theirs) = (connection.balance(), budget.usage(), peer.budget.usage());
        (connection.open_streams(), balance.unsettled, balance.unreported) == (0, 0, 0)
            && (balance.incoming.available(), ours.granted, ours.held, theirs.held) == (0, 0, 0, 0)
            && balance.outgoing.available() * PAGE == theirs.granted
            && theirs.granted <= u64::from(Config::default().opening_allowance) * PAGE
    })
    .await;
    let balance = connection.balance();
    assert!(balance.outgoing.spent > 50_000 && balance.incoming.forfeited > 50_000, "{balance:?}");

    exercise(&connection).await;
    let slots = (0..128).map(|_| connection.open(Open::new("hold")));
    drop(within(join_all(slots)).await);
    drop(connection);
    eventually(|| used(budget.usage()) + used(peer.budget.usage()) == 0).await;
}

#[tokio::test]
async fn p5_b_t_25_a_request_for_credit_outlives_a_take_back_that_came_too_late() {
    let peer = Peer::start(1024 * MIB, Config::default()).await;
    let mut raw = Raw::connect(&peer, 1).await;
    raw.send([(1, open("put"))]).await;
    let (_, server) = peer.accept().await;
    let granted = raw.ask(1, 16).await;
    raw.send([(1, Content::Want { granted, blocks: 1 })]).await;
    // The blocks were stuck behind others on a slow link. They are valid, and leave no forfeit.
    assert_eq!(raw.next_on(1).await, Content::Reclaim);
    raw.send(vec![(1, one_byte_block()); granted as usize]).await;
    raw.sync().await;

    // Like a gateway, the reader waits for more while its blocks are still being passed on.
    let mut blocks = Vec::new();
    assert_eq!(server.recv_many(&mut blocks, 100).await.unwrap() as u64, granted);
    let mut next = pin!(server.recv());
    assert!(poll!(&mut next).is_pending());
    let mut is_granted = false;
    while blocks.pop().is_some() {
        // The answer to a ping shows that the driver has run since this page was freed.
        raw.send([(0, Content::Ping(1))]).await;
        while let frame = raw.next().await
            && frame.content != Content::Pong(1)
        {
            is_granted |=
                frame.stream.0 == 1 && matches!(frame.content, Content::WindowUpdate { .. });
        }
    }
    assert!(is_granted || matches!(raw.next_on(1).await, Content::WindowUpdate { .. }));
}

#[tokio::test]
async fn t_23_a_sender_that_is_fetching_blocks_asks_for_more_credit_only_with_the_first() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    let mut raw = Raw::connect(&peer, 1).await;
    let request = Content::Open { drawn: 0, credit: 2, request: "get".into(), is_reserved: false };
    raw.send([(1, request)]).await;
    let (_, server) = peer.accept().await;
    assert!(poll!(pin!(server.room(2))).is_pending());
    raw.send([(0, Content::Ping(1))]).await;
    while let frame = raw.next().await
        && frame.content != Content::Pong(1)
    {
        assert_eq!(frame.stream.0, 0, "{frame:?}");
    }

    server.send(block(&peer.budget, b"the first").await).unwrap();
    assert!(poll!(pin!(server.room(1))).is_pending());
    assert_eq!(raw.next_on(1).await, Content::Want { granted: 2, blocks: 1 });
}

#[tokio::test]
async fn p5_g_t_24_waiting_for_a_head_is_enough_to_get_a_first_page() {
    let peer = Peer::start(64 * MIB, Config::default()).await;
    let connection = peer.connect(&Budget::new(240 * 1024)).await;
    let client =
        connection.open(Open { credit: Credit::Window, ..Open::new("get") }).await.unwrap();
    let (_, server) = peer.accept().await;
    server.send(block(&peer.budget, b"no head").await).unwrap();
    eventually(|| client.peer_wants() > 0).await;
    assert_eq!(within(client.head()).await.unwrap(), None);
}

#[tokio::test]
async fn p4_g_blocks_that_a_late_cancel_drops_are_not_an_end() {
    let (peer, connection, _budget) = pair().await;
    let client =
        connection.open(Open { credit: Credit::Window, ..Open::new("get") }).await.unwrap();
    let (_, server) = peer.accept().await;
    server.send(block(&peer.budget, b"unread").await).unwrap();
    server.finish(Code::OK, Bytes::new());
    client.answer().await.unwrap();
    client.cancel();
    assert!(client.recv().await.is_err());
}

#[tokio::test]
async fn retracting_the_last_block_ends_a_flush() {
    let (peer, connection, _budget) = pair().await;
    let credit = Credit::Exactly(connection.account().empty_lease());
    let _client = connection.open(Open { credit, ..Open::new("get") }).await.unwrap();
    let server = std::sync::Arc::new(peer.accept().await.1);
    server.send(block(&peer.budget, b"stuck").await).unwrap();
    let flusher = server.clone();
    let (waits, is_waiting) = tokio::sync::oneshot::channel();
    let flush = tokio::spawn(async move {
        let mut flushed = pin!(flusher.flushed());
        assert!(poll!(&mut flushed).is_pending());
        waits.send(()).unwrap();
        flushed.await
    });
    is_waiting.await.unwrap();
    assert_eq!(server.retract(), 5);
    within(flush).await.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_limited_window_keeps_to_its_limit_and_delivers_everything() {
    let (peer, connection, budget) = pair().await;
    for limit in [0, 1, 3] {
        let open = Open { end: Some(Bytes::new()), credit: Credit::Within(limit), ..Open::new("") };
        let download = connection.open(open).await.unwrap();
        let (_, served) = peer.accept().await;
        let block = block(&peer.budget, b"slowly").await;
        (0..50).for_each(|_| served.send(block.clone()).unwrap());
        served.finish(Code::OK, Bytes::new());

        for left in (0..50).rev() {
            drop(within(download.recv()).await.unwrap().unwrap());
            eventually(|| download.unread() >= limit.min(left)).await;
            let usage = budget.usage();
            assert!(usage.granted + usage.held <= u64::from(limit) * PAGE, "{limit}: {usage:?}");
        }
        assert!(within(download.recv()).await.unwrap().is_none());
    }
}

#[tokio::test]
async fn t_24_a_burst_gets_its_credit_at_once_only_while_memory_is_plentiful() {
    for (budget, expected) in [(256 * MIB, 64), (16 * MIB, 16)] {
        let mut peer = Peer::start(budget, Config::default()).await;
        peer.serve(workload::serve);
        let mut raw = Raw::connect(&peer, 1).await;
        raw.send([(1, open("work"))]).await;
        assert_eq!(raw.ask(1, 64).await, expected);
    }
}
