//! The published vectors, which were written by hand from the specification.

use bytes::Bytes;
use keelhaul_wire::{Code, Content, Side};
use serde_json::{Value, json};

use crate::harness::endpoint::End;
use crate::harness::endpoint::{ALLOWANCE, Frame};
use crate::harness::script::decode;
use crate::pair::{ONE, Wire, drain, name};

fn vectors(section: &str) -> Vec<Value> {
    let all: Value =
        serde_json::from_str(include_str!("../../../../docs/spec/vectors/frames.json")).unwrap();
    all[section].as_array().unwrap().clone()
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn bytes_of(vector: &Value) -> Vec<u8> {
    let digits = vector["hex"].as_str().unwrap().replace(' ', "");
    let pairs = (0..digits.len()).step_by(2);
    let mut bytes: Vec<_> =
        pairs.map(|at| u8::from_str_radix(&digits[at..at + 2], 16).unwrap()).collect();
    bytes.resize(bytes.len() + vector["zeros"].as_u64().unwrap_or(0) as usize, 0);
    bytes
}

fn describe(frame: &Frame) -> Value {
    let mut fields = match &frame.content {
        Content::Hello(bytes)
        | Content::Welcome(bytes)
        | Content::Head(bytes)
        | Content::End(bytes)
        | Content::Note(bytes) => json!({ "bytes": hex(bytes) }),
        Content::Open { drawn, credit, request, .. } => {
            json!({ "drawn": drawn, "credit": credit, "bytes": hex(request) })
        }
        Content::Data { checksum, block } => json!({ "checksum": checksum, "bytes": hex(block) }),
        Content::Close { code, payload } => json!({ "code": code.0, "bytes": hex(payload) }),
        Content::WindowUpdate { granted, connection_granted } => {
            json!({ "granted": granted, "connection_granted": connection_granted })
        }
        Content::Want { granted, blocks } => json!({ "granted": granted, "blocks": blocks }),
        Content::Forfeit { forfeited, connection_forfeited } => {
            json!({ "forfeited": forfeited, "connection_forfeited": connection_forfeited })
        }
        Content::Slots(limit) | Content::WantSlots(limit) => json!({ "limit": limit.0 }),
        Content::ReservedSlots(limit) => json!({ "limit": limit }),
        Content::Ping(number) | Content::Pong(number) => json!({ "number": number }),
        Content::GoAway { last, code, payload } => {
            json!({ "last": last.0, "code": code.0, "bytes": hex(payload) })
        }
        Content::Times { sent, transit, wait } => {
            json!({ "sent": sent, "transit": transit, "wait": wait })
        }
        Content::ReturnSlots(count) => json!({ "count": count }),
        Content::Reclaim | Content::ReclaimSlots | Content::CutOff(_) | Content::Ignored => {
            json!({})
        }
    };
    fields["type"] = name(&frame.content).into();
    fields["stream"] = frame.stream.0.into();
    fields
}

fn encode(frame: Frame) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame.encode_whole(&mut bytes);
    bytes
}

#[test]
fn t_5_t_7_t_8_valid_frames_mean_what_the_vectors_say() {
    for vector in vectors("valid") {
        let bytes = bytes_of(&vector);
        for piece in 1..=bytes.len() {
            let (frames, violation) = decode(&bytes, piece);
            assert_eq!((frames.len(), violation), (1, None), "{vector}");
            assert_eq!(describe(&frames[0]), vector["frame"]);
            assert_eq!(
                encode(frames[0].clone()) != bytes,
                vector["decode_only"] == true,
                "{vector}"
            );
        }
    }
}

#[test]
fn t_6_the_longest_frames_pass_and_one_byte_more_does_not() {
    for vector in vectors("longest") {
        let mut bytes = bytes_of(&vector);
        let (frames, violation) = decode(&bytes, 1000);
        assert_eq!((frames.len(), violation), (1, None), "{vector}");
        bytes[3] += 1;
        assert_eq!(decode(&bytes[..8], 8).1, Some(keelhaul_wire::Violation::BadLength), "{vector}");
    }
}

#[test]
fn t_6_t_7_t_20_t_61_invalid_frames_get_the_violation_that_the_vectors_say() {
    for vector in vectors("invalid") {
        let (frames, violation) = decode(&bytes_of(&vector), 3);
        let found =
            violation.map(|violation| json!([format!("{violation:?}"), violation.code().0]));
        assert_eq!(
            (frames, found),
            (vec![], Some(json!([vector["violation"], vector["code"]]))),
            "{vector}"
        );
    }
}

/// What each application does before each of its turns to write, by conversation.
fn cue(conversation: &str, end: &mut End, turn: usize) {
    let send =
        |wire: &mut Wire, checksum, block: &str| assert!(wire.send(ONE, checksum, block.into()));
    match (conversation, end, turn) {
        (_, End::Server(wire), 0) => {
            wire.grant(ALLOWANCE, if conversation == "a small upload" { 4 } else { 0 });
            wire.grant_slots(2);
        }
        ("a small upload", End::Client(wire), 0) => {
            wire.open("put".into());
            send(wire, 7, "hi");
            wire.end(ONE, Bytes::new());
        }
        ("a small upload", End::Server(wire), 1) => wire.close(ONE, Code::OK, "ok".into()),

        ("a download that needs more credit", End::Client(wire), 0) => {
            wire.open("get".into());
            wire.grant(ONE, 1);
        }
        ("a download that needs more credit", End::Server(wire), 1) => {
            wire.send_head(ONE, "h".into());
            send(wire, 1, "a");
            send(wire, 2, "b");
            wire.close(ONE, Code::OK, Bytes::new());
        }
        ("a download that needs more credit", End::Client(wire), 1) => wire.grant(ONE, 4),

        ("a take-back" | "a cancel", End::Client(wire), 0) => {
            wire.open("put".into());
            send(wire, 1, "a");
        }
        ("a take-back" | "a cancel", End::Server(wire), 1) => wire.grant(ONE, 4),
        ("a take-back", End::Server(wire), 2) => wire.reclaim(ONE),
        ("a cancel", End::Client(wire), 1) => wire.close(ONE, Code::CANCELLED, Bytes::new()),
        _ => {}
    }
}

#[test]
fn whole_conversations_are_byte_for_byte_as_the_vectors_say() {
    for vector in vectors("conversations") {
        let title = vector["name"].as_str().unwrap();
        let mut ends = [(Side::Server, "server"), (Side::Client, "client")]
            .map(|(side, name)| (name, End::new(side)));
        let mut said = Vec::new();
        for turn in 0..8 {
            let [(name, speaker), (_, listener)] = &mut ends;
            cue(title, speaker, turn / 2);
            for frame in drain(speaker) {
                said.push((name.to_string(), hex(&encode(frame.clone()))));
                listener.handle(frame).unwrap();
            }
            ends.reverse();
        }
        let expected = vector["frames"].as_array().unwrap().iter();
        let expected =
            expected.map(|line| (line["from"].as_str().unwrap().to_owned(), hex(&bytes_of(line))));
        assert_eq!(said, expected.collect::<Vec<_>>(), "{title}");
    }
}
