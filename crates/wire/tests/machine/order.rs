//! Which frames leave, and in what order.

use bytes::Bytes;
use keelhaul_wire::{Code, Content, StreamId};

use crate::harness::endpoint::ALLOWANCE;
use crate::pair::{ONE, Server, Wire, drain, frame, name, pair, pass, queue};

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
