//! Which frames leave, and in what order.

use bytes::Bytes;
use keelhaul_wire::{Code, Content, StreamId};

use crate::harness::endpoint::ALLOWANCE;
use crate::pair::{Client, ONE, Server, Wire, drain, frame, name, pair, pass, queue};

const EMPTY: Bytes = Bytes::new();

fn names(wire: &mut Wire) -> Vec<&'static str> {
    drain(wire).iter().map(|frame| name(&frame.content)).collect()
}

/// The streams of the next `count` frames.
fn senders(wire: &mut Wire, count: usize) -> Vec<u32> {
    (0..count).map(|_| wire.poll_frame().unwrap().stream.0).collect()
}

/// A server with ample credit on `streams` streams, of which the first `bulk` are past their first
/// turn and have more to send.
fn busy_server(streams: u32, bulk: u32) -> Server {
    let (mut client, mut server) = pair(streams);
    (1..=streams).for_each(|id| client.grant(StreamId(id), 1000));
    pass(&mut client, &mut server);
    (1..=bulk).for_each(|id| queue(&mut server, StreamId(id), 16));
    drain(&mut server);
    (1..=bulk).for_each(|id| queue(&mut server, StreamId(id), 500));
    server
}

#[test]
fn p5_h_t_41_control_frames_overtake_blocks() {
    let mut server = busy_server(2, 1);
    server.poll_frame();
    server.grant(ONE, 1);
    server.close(StreamId(2), Code::OK, EMPTY);
    server.grant_slots(1);
    server.handle(frame(0, Content::Ping(1))).unwrap();
    assert_eq!(
        names(&mut server)[..6],
        ["WINDOW_UPDATE", "CLOSE", "SLOTS", "FORFEIT", "PONG", "DATA"]
    );
}

#[test]
fn t_41_a_new_stream_goes_ahead_of_bulk_for_sixteen_blocks() {
    let mut server = busy_server(3, 2);
    server.poll_frame();
    queue(&mut server, StreamId(3), 100);
    assert_eq!(senders(&mut server, 17), [[3; 16].as_slice(), &[1]].concat());
}

#[test]
fn t_41_a_small_body_has_every_other_turn_among_transfers_that_have_just_begun() {
    let mut server = busy_server(101, 0);
    for id in (1..=100).map(StreamId) {
        server.mark_bulk(id);
        queue(&mut server, id, 16);
    }
    queue(&mut server, StreamId(101), 3);
    assert_eq!(senders(&mut server, 8), [1, 101, 2, 101, 3, 101, 4, 5]);
}

#[test]
fn t_41_bulk_streams_take_equal_turns() {
    let mut server = busy_server(3, 3);
    assert_eq!(senders(&mut server, 48), [[1; 8], [2; 8], [3; 8]].concat().repeat(2));
}

#[test]
fn t_41_new_streams_cannot_starve_bulk() {
    let mut server = busy_server(20, 1);
    (2..=20).for_each(|id| queue(&mut server, StreamId(id), 16));
    assert_eq!(senders(&mut server, 99).iter().filter(|&&id| id == 1).count(), 3);
}

#[test]
fn t_41_no_stream_waits_longer_than_a_turn_however_many_are_bulk() {
    for bulk in [2, 20, 64] {
        let mut server = busy_server(128, bulk);
        (bulk + 1..=128).for_each(|id| queue(&mut server, StreamId(id), 16));
        let senders = senders(&mut server, 1000);
        for turn in senders.windows(3 * 64) {
            assert!((1..=128).all(|id| id > bulk || turn.contains(&id)), "{bulk} bulk streams");
        }
        assert!(senders.iter().filter(|&&id| id > bulk).count() >= 500);
    }
}

#[test]
fn t_17_t_41_success_follows_the_body_and_failure_replaces_it() {
    for (code, expected) in [
        (Code::OK, ["HEAD", "DATA", "DATA", "CLOSE", "FORFEIT"].as_slice()),
        (Code::BUSY, &["HEAD", "CLOSE", "FORFEIT"]),
    ] {
        let mut server = busy_server(1, 0);
        server.send_head(ONE, EMPTY);
        queue(&mut server, ONE, 2);
        server.close(ONE, code, EMPTY);
        assert_eq!(names(&mut server), expected);
    }
}

#[test]
fn p2_c_t_17_a_cancel_withdraws_an_end_mark_that_has_not_left() {
    let (mut client, _) = pair(1);
    client.end(ONE, EMPTY);
    client.close(ONE, Code::CANCELLED, EMPTY);
    assert_eq!(names(&mut client), ["CLOSE"]);
}

#[test]
fn p2_c_blocks_cannot_be_retracted_from_behind_an_end_mark() {
    let (mut client, _) = pair(1);
    queue(&mut client, ONE, 2);
    assert_eq!(client.clone().retract(ONE).count(), 2);
    client.end(ONE, EMPTY);
    assert_eq!(client.retract(ONE).count(), 0);
}

#[test]
fn t_11_a_client_asks_for_slots_once() {
    let (mut client, _) = pair(1);
    for (callers, asked) in [(1, None), (3, Some(4)), (3, None), (2, None), (4, Some(5))] {
        client.want_slots(callers);
        let expected = asked.map(|limit| frame(0, Content::WantSlots(StreamId(limit))));
        assert_eq!(client.poll_frame(), expected);
    }
}

#[test]
fn t_23_a_sender_asks_once_for_each_grant() {
    let (mut client, mut server) = pair(1);
    queue(&mut client, ONE, 3);
    assert_eq!(drain(&mut client), [frame(1, Content::Want { granted: 0, blocks: 3 })]);
    queue(&mut client, ONE, 1);
    assert_eq!(drain(&mut client), []);
    server.grant(ONE, 1);
    pass(&mut server, &mut client);
    assert_eq!(client.poll_frame(), Some(frame(1, Content::Want { granted: 1, blocks: 3 })));
    assert_eq!(names(&mut client), ["DATA"]);
}

#[test]
fn t_31_only_a_whole_body_that_fits_draws_on_the_allowance() {
    for (blocks, is_whole, expected) in [
        (2, true, ["OPEN", "DATA", "DATA", "END"].as_slice()),
        (2, false, &["OPEN", "WANT"]),
        (3, true, &["OPEN", "WANT", "WANT"]),
    ] {
        let (mut client, mut server) = pair(0);
        server.grant(ALLOWANCE, 2);
        pass(&mut server, &mut client);
        let id = client.open(EMPTY).unwrap();
        queue(&mut client, id, blocks);
        if is_whole {
            client.end(id, EMPTY);
        }
        assert_eq!(names(&mut client), expected);
    }
}

#[test]
fn t_18_t_40_only_the_latest_of_each_reply_waits_for_the_socket() {
    let (_, mut server) = pair(1);
    for number in 1..=1000 {
        let update = Content::WindowUpdate { granted: number, connection_granted: number };
        for frame in [frame(1, update), frame(1, Content::Reclaim), frame(0, Content::Ping(number))]
        {
            server.handle(frame).unwrap();
        }
        server.grant(ONE, 1);
        server.send_note(ONE, number.to_string().into());
    }
    let expected = [
        frame(1, Content::Note("1000".into())),
        frame(1, Content::WindowUpdate { granted: 1000, connection_granted: 1000 }),
        frame(1, Content::Forfeit { forfeited: 1000, connection_forfeited: 1000 }),
        frame(0, Content::Pong(1000)),
    ];
    assert_eq!(drain(&mut server), expected);
}

/// A server that paces, with so many streams that have ample credit for its blocks.
fn pacing_pair(streams: u32) -> (Client, Server) {
    let (mut client, mut server) = pair(0);
    server.hold_bulk();
    server.grant_slots(streams);
    pass(&mut server, &mut client);
    for _ in 0..streams {
        let id = client.open(EMPTY).unwrap();
        client.grant(id, 1000);
    }
    pass(&mut client, &mut server);
    (client, server)
}

#[test]
fn t_71_only_bulk_waits_for_the_network() {
    let (_, mut server) = pacing_pair(2);
    server.mark_bulk(ONE);
    server.limit_bulk(Some(0));
    (1..=2).for_each(|id| queue(&mut server, StreamId(id), 20));
    assert_eq!(Vec::from_iter(drain(&mut server).iter().map(|it| it.stream.0)), [2; 16]);
    server.limit_bulk(Some(3));
    assert_eq!(names(&mut server), ["DATA"; 3]);
    assert_eq!(server.limit_bulk(None), 3);
    assert_eq!(drain(&mut server).len(), 21);
}

#[test]
fn t_71_credit_for_bulk_is_released_as_it_is_asked_for_and_counts_until_it_is_spent() {
    let (mut client, mut server) = pacing_pair(2);
    (1..=2).for_each(|id| server.grant(StreamId(id), 8));
    assert!(server.expect_small(StreamId(2)));
    pass(&mut server, &mut client);
    assert_eq!([1, 2].map(|id| client.credit(StreamId(id))), [0, 8]);
    assert_eq!((server.promised(ONE), server.release_credit(8, (8, 0))), (8, None));

    queue(&mut client, ONE, 3);
    pass(&mut client, &mut server);
    assert_eq!(server.kept_waiting(ONE), 3);
    let (blocks, mark) = server.release_credit(8, (8, 0)).unwrap();
    pass(&mut server, &mut client);
    assert_eq!((blocks, server.missing(mark)), (3, 3));
    pass(&mut client, &mut server);
    assert_eq!((server.missing(mark), server.count_bulk_received()), (0, 3));

    server.release_all_credit();
    pass(&mut server, &mut client);
    assert_eq!(client.credit(ONE), 5);
}

#[test]
fn t_71_a_stream_that_waits_for_credit_gets_some_however_full_the_network_is() {
    let (mut client, mut server) = pacing_pair(1);
    server.grant(ONE, 8);
    queue(&mut client, ONE, 8);
    let mut blocks = 0;
    for _ in 0..56 {
        pass(&mut client, &mut server);
        server.tick();
        pass(&mut server, &mut client);
        blocks += server.count_bulk_received();
    }
    assert_eq!(blocks, 3);
}

#[test]
fn t_71_in_a_wide_window_credit_for_an_answer_leaves_with_its_request() {
    let (mut client, mut server) = pair(0);
    client.hold_bulk();
    server.grant_slots(1);
    pass(&mut server, &mut client);
    let id = client.open(EMPTY).unwrap();
    client.grant(id, 6);
    assert_eq!(client.release_credit(8, (8, 0)), None);
    assert_eq!(client.release_credit(16, (16, 16)).map(|it| it.0), Some(6));
    pass(&mut client, &mut server);
    assert_eq!(server.credit(id), 6);
}
