//! What rustls would never send. `tests/transport/tls.rs` has this code talk to rustls itself.

use super::pair::pair;
use super::*;

const UPDATE: [u8; 5] = [KEY_UPDATE, 0, 0, 1, 0];

fn seal(records: &mut Records, plaintext: &[u8]) -> Vec<u8> {
    let mut out = vec![0; plaintext.len() + MOST_OVERHEAD];
    let size = records.seal(plaintext, &mut out).unwrap();
    out[..size].to_vec()
}

/// All the application data in some whole records.
fn open(records: &mut Records, mut bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
    let mut plaintext = Vec::new();
    while !bytes.is_empty() {
        let opened = records.open(&mut bytes)?.ok_or(InvalidMessage::MessageTooShort)?;
        plaintext.extend(&bytes[opened.plaintext]);
        bytes.drain(..opened.size);
    }
    Ok(plaintext)
}

#[test]
fn no_bit_of_a_record_can_be_changed() {
    for bit in 0..8 * (OVERHEAD + 5) {
        let [mut peer, mut us] = pair();
        let mut record = seal(&mut peer, b"hello");
        record[bit / 8] ^= 1 << (bit % 8);
        assert!(open(&mut us, record).is_err(), "bit {bit}");
    }
}

#[test]
fn a_record_cannot_be_replayed_dropped_or_reflected() {
    let [mut peer, mut us] = pair();
    let [first, second] = [b"same"; 2].map(|plaintext| seal(&mut peer, plaintext));
    assert_ne!(first, second);
    assert_eq!(open(&mut us, first.clone()).unwrap(), b"same");
    assert_eq!(open(&mut us, first.clone()), Err(Error::DecryptError));
    assert_eq!(open(&mut pair()[1], second), Err(Error::DecryptError));
    assert_eq!(open(&mut peer, first), Err(Error::DecryptError));
}

#[test]
fn an_unfinished_record_is_left_as_it_is() {
    let [mut peer, mut us] = pair();
    let mut record = seal(&mut peer, b"hello");
    for length in 0..record.len() {
        assert_eq!(us.open(&mut record[..length]), Ok(None));
    }
    assert_eq!(open(&mut us, record).unwrap(), b"hello");
}

#[test]
fn a_key_is_replaced_before_it_wears_out() {
    let [mut us, mut peer] = pair();
    (us.sending.sequence, peer.receiving.sequence) = (RECORDS_A_KEY - 1, RECORDS_A_KEY - 1);
    let records = [b"a", b"b", b"c"].map(|plaintext| seal(&mut us, plaintext));
    assert_eq!(open(&mut peer, records.concat()).unwrap(), b"abc");
    assert_eq!((us.sending.sequence, peer.receiving.sequence), (2, 2));
}

#[test]
fn a_key_update_that_asks_gets_one_back() {
    let [mut peer, mut us] = pair();
    open(&mut us, peer.forge(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 1])).unwrap();
    let [first, second] = [b"a", b"b"].map(|plaintext| seal(&mut us, plaintext));
    assert_eq!((first.len(), second.len()), (1 + MOST_OVERHEAD, 1 + OVERHEAD));
    assert_eq!(open(&mut peer, [first, second].concat()).unwrap(), b"ab");
}

#[test]
fn tickets_and_updates_may_be_cut_anywhere() {
    let messages = [&[NEW_SESSION_TICKET, 0, 0, 3, KEY_UPDATE, 0, 0][..], &UPDATE].concat();
    for piece in 1..=messages.len() {
        let [mut peer, mut us] = pair();
        let mut bytes: Vec<_> =
            messages.chunks(piece).flat_map(|it| peer.forge(HANDSHAKE, it)).collect();
        peer.sending = Key::new(peer.schedule.next_to_send().unwrap()).unwrap();
        bytes.extend(seal(&mut peer, b"hello"));
        assert_eq!(open(&mut us, bytes).unwrap(), b"hello");
    }
}

#[test]
fn padding_is_not_data() {
    let [mut peer, mut us] = pair();
    let record = peer.forge(0, &[7, 0, APPLICATION_DATA, 0, 0]);
    assert_eq!(open(&mut us, record).unwrap(), [7, 0]);
}

#[test]
fn what_the_standard_forbids_is_refused() {
    let cases: [&[(u8, &[u8])]; 9] = [
        &[(0, &[0, 0])],
        &[(20, &[1])],
        &[(ALERT, &[1, 0, 0])],
        &[(HANDSHAKE, &[])],
        &[(HANDSHAKE, &[1, 0, 0, 0])],
        &[(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 2])],
        &[(HANDSHAKE, &[KEY_UPDATE, 0, 0, 2, 0, 0])],
        &[(HANDSHAKE, &[UPDATE, UPDATE].concat())],
        &[(HANDSHAKE, &UPDATE[..2]), (APPLICATION_DATA, b"hello")],
    ];
    for case in cases {
        let [mut peer, mut us] = pair();
        let bytes = case.iter().flat_map(|(kind, content)| peer.forge(*kind, content)).collect();
        assert!(open(&mut us, bytes).is_err(), "{case:?}");
    }
    let oversized = pair()[0].open(&mut [APPLICATION_DATA, 3, 3, 0x41, 1]);
    assert_eq!(oversized, Err(Error::PeerSentOversizedRecord));
}

#[test]
fn a_server_takes_no_ticket() {
    let [mut server, mut client] = pair();
    let ticket = [NEW_SESSION_TICKET, 0, 0, 1, 0];
    assert!(open(&mut client, server.forge(HANDSHAKE, &ticket)).is_ok());
    assert!(open(&mut server, client.forge(HANDSHAKE, &ticket)).is_err());
}

#[test]
fn p5_i_a_flood_of_records_with_no_data_is_refused() {
    let ticket = [NEW_SESSION_TICKET, 0, 0, 1, 0];
    for (kind, content) in [(APPLICATION_DATA, &[][..]), (HANDSHAKE, &UPDATE), (HANDSHAKE, &ticket)]
    {
        let [mut peer, mut us] = pair();
        let mut send = |kind, content: &[u8]| {
            let record = peer.forge(kind, content);
            if content == UPDATE {
                peer.sending = Key::new(peer.schedule.next_to_send()?)?;
            }
            open(&mut us, record).map(drop)
        };
        (0..MOST_EMPTY_RECORDS).try_for_each(|_| send(kind, content)).unwrap();
        send(APPLICATION_DATA, b"hello").unwrap();
        (0..MOST_EMPTY_RECORDS).try_for_each(|_| send(kind, content)).unwrap();
        assert_eq!(send(kind, content), Err(PeerMisbehaved::TooManyEmptyFragments.into()));
    }
}
