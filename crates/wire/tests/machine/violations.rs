//! Each way to break the protocol gets its own name, and what only looks like one does not.
//! Those that the decoder finds are among the vectors.

use bytes::Bytes;
use keelhaul_wire::Content::{self, *};
use keelhaul_wire::Violation::{self, *};
use keelhaul_wire::{Code, Event, Outcome, StreamId};

use crate::harness::endpoint::ALLOWANCE;
use crate::pair::{Client, ONE, Server, Wire, drain, frame, pair, pass};

type Body = Content<Vec<u8>>;

const EMPTY: Bytes = Bytes::new();

fn data() -> Body {
    Data { checksum: 0, block: vec![0] }
}

fn open(drawn: u16) -> Body {
    Open { drawn, credit: 0, request: EMPTY, is_reserved: false }
}

/// What a copy of `wire` makes of these frames. All but the last must pass.
fn verdict(wire: &Wire, stream: u32, frames: &[Body]) -> Option<Violation> {
    let mut wire = wire.clone();
    let (last, before) = frames.split_last().unwrap();
    for content in before {
        wire.handle(frame(stream, content.clone())).unwrap();
    }
    wire.handle(frame(stream, last.clone())).err()
}

/// A server that has announced `blocks` of credit on `id`.
fn granting(id: StreamId, blocks: u32) -> Server {
    let (_, mut server) = pair(1);
    server.grant(id, blocks);
    drain(&mut server);
    server
}

#[test]
fn t_3_the_handshake_is_not_repeated() {
    let (client, server) = pair(0);
    assert_eq!(verdict(&server, 0, &[Hello(EMPTY)]), Some(UnexpectedFrame));
    assert_eq!(verdict(&client, 0, &[Welcome(EMPTY)]), Some(UnexpectedFrame));
}

#[test]
fn t_9_each_side_sends_only_its_own_frames() {
    let (client, server) = pair(1);
    let update = WindowUpdate { granted: 1, connection_granted: 1 };
    for (stream, content) in [(1, Head(EMPTY)), (0, Slots(StreamId(9))), (0, update), (0, Reclaim)]
    {
        assert_eq!(verdict(&server, stream, std::slice::from_ref(&content)), Some(UnexpectedFrame));
        assert_eq!(verdict(&client, stream, &[content]), None);
    }
    let want = Want { granted: 0, blocks: 1 };
    for (stream, content) in [(2, open(0)), (1, End(EMPTY)), (0, WantSlots(ONE)), (0, want)] {
        assert_eq!(verdict(&client, stream, std::slice::from_ref(&content)), Some(UnexpectedFrame));
        assert_eq!(verdict(&server, stream, &[content]), None);
    }
}

#[test]
fn t_11_the_limit_on_streams_never_falls() {
    let (client, _) = pair(1);
    assert_eq!(verdict(&client, 0, &[Slots(StreamId(2)), Slots(ONE)]), Some(BadCounter));
}

#[test]
fn t_19_reserved_slots_are_counted_apart_from_the_others() {
    let reserved = Open { drawn: 0, credit: 0, request: EMPTY, is_reserved: true };
    let (mut client, mut server) = pair(1);
    assert_eq!(verdict(&server, 2, std::slice::from_ref(&reserved)), Some(NoSlot));
    assert_eq!(verdict(&server, 0, &[ReservedSlots(1)]), Some(UnexpectedFrame));
    assert_eq!(verdict(&client, 0, &[ReservedSlots(2), ReservedSlots(1)]), Some(BadCounter));

    let spare = client.spare_slots();
    server.grant_reserved_slots(1);
    pass(&mut server, &mut client);
    assert!(client.open_reserved(EMPTY).is_some() && client.open_reserved(EMPTY).is_none());
    (0..spare).for_each(|_| assert!(client.open(EMPTY).is_some()));
    pass(&mut client, &mut server);
    let next = client.newest().0 + 1;
    assert_eq!(verdict(&server, next, &[reserved]), Some(NoSlot));
    assert_eq!(verdict(&server, next, &[open(0)]), Some(NoSlot));
}

#[test]
fn t_12_streams_open_in_order_and_within_the_limit() {
    let (_, mut server) = pair(1);
    assert_eq!(verdict(&server, 1, &[open(0)]), Some(NoSlot));
    server.handle(frame(2, open(0))).unwrap();
    server.grant_slots(2);
    assert_eq!(verdict(&server, 3, &[open(0)]), Some(NoSlot), "not announced yet");
    drain(&mut server);
    assert_eq!(verdict(&server, 4, &[open(0)]), Some(NoSlot));
    assert_eq!(verdict(&server, 3, &[open(0)]), None);
}

#[test]
fn t_12_a_server_goes_away_before_the_numbers_run_out() {
    let (_, mut server) = pair(1);
    server.grant_slots(u32::MAX);
    assert!(matches!(drain(&mut server)[0].content, GoAway { last: ONE, code: Code::OK, .. }));
}

#[test]
fn t_13_a_frame_may_be_late_for_its_stream_but_not_early() {
    let (mut client, mut server) = pair(1);
    let unwritten = client.open(EMPTY).unwrap();
    assert_eq!(verdict(&client, unwritten.0, &[Note(EMPTY)]), Some(BadStream));
    assert_eq!(verdict(&server, 2, &[Note(EMPTY)]), Some(BadStream));

    server.close(ONE, Code::OK, EMPTY);
    drain(&mut server);
    let close = Close { code: Code::CANCELLED, payload: EMPTY };
    for late in [Note(EMPTY), Want { granted: 0, blocks: 1 }, Reclaim, End(EMPTY), close] {
        assert_eq!(server.handle(frame(1, late)), Ok(None));
    }
    assert_eq!(drain(&mut server), []);
}

#[test]
fn t_15_there_is_one_head_and_it_comes_first() {
    let (mut client, _) = pair(1);
    client.grant(ONE, 1);
    drain(&mut client);
    assert_eq!(verdict(&client, 1, &[Head(EMPTY), data()]), None);
    assert_eq!(verdict(&client, 1, &[Head(EMPTY), Head(EMPTY)]), Some(UnexpectedFrame));
    assert_eq!(verdict(&client, 1, &[data(), Head(EMPTY)]), Some(UnexpectedFrame));
}

#[test]
fn t_16_no_body_follows_the_end_mark() {
    let server = granting(ONE, 1);
    assert_eq!(verdict(&server, 1, &[End(EMPTY), data()]), Some(UnexpectedFrame));
    assert_eq!(verdict(&server, 1, &[End(EMPTY), End(EMPTY)]), Some(UnexpectedFrame));
    assert_eq!(verdict(&server, 1, &[End(EMPTY), Note(EMPTY)]), None);
}

#[test]
fn t_21_a_block_needs_credit_that_has_been_announced() {
    let mut server = granting(ONE, 2);
    server.grant(ONE, 5);
    assert_eq!(verdict(&server, 1, &[data(), data(), data()]), Some(Overrun));
    assert_eq!(verdict(&granting(ALLOWANCE, 2), 1, &[data()]), Some(Overrun));
}

#[test]
fn t_20_t_22_a_grant_raises_both_windows_alike() {
    let (client, _) = pair(1);
    let update = |granted, connection_granted| WindowUpdate { granted, connection_granted };
    assert_eq!(verdict(&client, 1, &[update(2, 2), update(3, 4)]), Some(BadCounter));
    assert_eq!(verdict(&client, 1, &[update(2, 2), update(3, 2)]), Some(BadCounter));
    assert_eq!(verdict(&client, 1, &[update(2, 2), update(1, 1)]), Some(BadCounter));
}

#[test]
fn t_26_keeping_credit_costs_the_stream_and_spending_it_does_not() {
    let mut server = granting(ONE, 2);
    server.reclaim(ONE);
    drain(&mut server);
    server.handle(frame(1, data())).unwrap();

    let mut honest = server.clone();
    honest.handle(frame(1, data())).unwrap();
    assert_eq!(honest.handle(frame(0, Pong(1))), Ok(Some(Event::Pong { kept: vec![] })));

    assert_eq!(server.handle(frame(0, Pong(1))), Ok(Some(Event::Pong { kept: vec![ONE] })));
    assert_eq!(drain(&mut server), [frame(1, Close { code: Code::CREDIT_KEPT, payload: EMPTY })]);
    assert_eq!(server.handle(frame(1, data())), Ok(None), "the kept block is thrown away");
}

#[test]
fn t_27_no_more_is_forfeited_than_there_is() {
    let server = granting(ONE, 2);
    let forfeit = |forfeited, connection_forfeited| Forfeit { forfeited, connection_forfeited };
    assert_eq!(verdict(&server, 1, &[forfeit(3, 3)]), Some(BadCounter));
    assert_eq!(verdict(&server, 1, &[forfeit(1, 2)]), Some(BadCounter));
    assert_eq!(verdict(&server, 1, &[forfeit(2, 1)]), Some(BadCounter));
    assert_eq!(verdict(&server, 1, &[forfeit(2, 2), forfeit(1, 2)]), Some(BadCounter));
    assert_eq!(verdict(&server, 1, &[forfeit(2, 2), data()]), Some(Overrun));
}

#[test]
fn t_28_an_ended_stream_takes_only_the_blocks_that_it_had_credit_for() {
    let mut server = granting(ONE, 2);
    server.close(ONE, Code::CANCELLED, EMPTY);
    drain(&mut server);
    assert_eq!(verdict(&server, 1, &[data(), data(), data()]), Some(Overrun));
}

#[test]
fn t_30_no_more_is_drawn_than_the_allowance_holds() {
    let server = granting(ALLOWANCE, 2);
    assert_eq!(verdict(&server, 2, &[open(3)]), Some(Overrun));
    assert_eq!(verdict(&server, 2, &[open(2), data(), data(), data()]), Some(Overrun));
}

#[test]
fn t_32_keeping_the_allowance_costs_the_connection() {
    let mut server = granting(ALLOWANCE, 2);
    server.reclaim(ALLOWANCE);
    drain(&mut server);
    assert_eq!(verdict(&server, 0, &[Pong(1)]), Some(AllowanceKept));
}

#[test]
fn t_53_a_server_says_each_change_once_and_takes_no_advice_itself() {
    let (mut client, mut server) = (Client::default(), Server::default());
    for is_cut_off in [true, false] {
        server.set_cut_off(is_cut_off);
        assert_eq!(client.handle(server.poll_frame().unwrap()), Ok(None));
        server.set_cut_off(is_cut_off);
        assert_eq!((client.is_cut_off(), server.poll_frame()), (is_cut_off, None));
    }
    assert_eq!(server.handle(frame(0, CutOff(true))), Ok(None));
    assert!(!server.is_cut_off());
}

#[test]
fn t_51_a_pong_answers_a_ping_once() {
    let (mut client, _) = pair(0);
    client.ping();
    assert_eq!(verdict(&client, 0, &[Pong(1)]), Some(BadPong), "not written yet");
    drain(&mut client);
    assert_eq!(verdict(&client, 0, &[Pong(2)]), Some(BadPong));
    assert_eq!(verdict(&client, 0, &[Pong(1), Pong(1)]), Some(BadPong));
}

#[test]
fn t_56_streams_that_cross_a_goaway_are_refused_unprocessed() {
    let (mut client, mut server) = pair(1);
    server.go_away(Code::OK, EMPTY);
    let id = client.open(EMPTY).unwrap();
    assert!(client.is_unprocessed(id));
    assert_eq!(pass(&mut client, &mut server), [Event::Refused { id, request: EMPTY, drawn: 0 }]);
    assert!(!client.is_unprocessed(id), "for all that the client knows");

    let events = pass(&mut server, &mut client);
    assert_eq!(events[1], Event::Closed { id, code: Code::DRAINING, payload: EMPTY });
    assert!(client.is_unprocessed(id) && !client.is_unprocessed(ONE));
}

#[test]
fn t_60_an_unknown_code_still_has_an_outcome() {
    let outcomes =
        [0x0000, 0x0001, 0x01ee, 0x02ee, 0x03ee, 0xee00].map(|code| Code(code).outcome());
    let (done, unknown) = (Outcome::Done, Outcome::Unknown);
    assert_eq!(outcomes, [done, unknown, Outcome::Refused, Outcome::Failed, unknown, unknown]);
}

#[test]
fn t_62_idle_frames_are_rationed_and_earned_back() {
    let mut server = granting(ONE, 1);
    let tolerated = |server: &mut Wire| {
        (0..).take_while(|_| server.handle(frame(0, Ignored)) != Err(Flood)).take(20_000).count()
    };
    assert_eq!(tolerated(&mut server), 16_384);
    server.handle(frame(1, data())).unwrap();
    assert_eq!(tolerated(&mut server), 8);
    server.tick();
    assert_eq!(tolerated(&mut server), 16_384);
}
