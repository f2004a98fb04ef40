//! What rustls would never send, to each record layer. The transport's tests have both talk to an
//! ordinary rustls peer.

use futures::executor::block_on;
use keelhaul_wire::Side;
use rustls::AlertDescription::*;

use super::forged::pair;
use super::in_place::{
    ALERT, APPLICATION_DATA, HANDSHAKE, KEY_UPDATE, NEW_SESSION_TICKET, RECORDS_A_KEY,
};
use super::*;
use crate::{Identity, Trust};

pub(super) const LAYERS: [RecordLayer; 2] = [RecordLayer::InPlace, RecordLayer::Rustls];
pub(super) const UPDATE: [u8; 5] = [KEY_UPDATE, 0, 0, 1, 0];

/// A lifetime, a salt for the age, no nonce, one byte of ticket and no extensions.
const TICKET: [u8; 18] = [NEW_SESSION_TICKET, 0, 0, 14, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 1, 7, 0, 0];

/// Our end of a real session, on `side`, and a peer that can forge records.
pub(super) fn connected(layer: RecordLayer, side: Side) -> (Records, InPlace) {
    let own = rcgen::generate_simple_self_signed(["test".to_owned()]).unwrap();
    let (pem, key) = (own.cert.pem(), own.signing_key.serialize_pem());
    let identity = Identity::from_pem(pem.as_bytes(), key.as_bytes()).unwrap();
    let server = crate::server_config(&identity, None).unwrap();
    let client = crate::client_config(&Trust::from_pem(pem.as_bytes()).unwrap(), None).unwrap();
    let (server, client) = match side {
        Side::Server => (layer.for_server(server), client),
        Side::Client => (server, layer.for_client(client)),
    };
    let (mut near, mut far) = tokio::io::duplex(4096);
    let (server, client) = block_on(futures::future::join(
        crate::accept(&mut near, server),
        crate::connect(&mut far, client, "test".try_into().unwrap()),
    ));
    let (us, peer) = if side == Side::Server { (server, client) } else { (client, server) };
    let (us, peer) = (us.unwrap().records, peer.unwrap().records.layer as Box<dyn std::any::Any>);
    assert_eq!(us.layer(), layer);
    (us, *peer.downcast().unwrap())
}

fn seal(records: &mut dyn Layer, plaintext: &[u8]) -> Vec<u8> {
    let mut out = vec![0; plaintext.len() + MAX_OVERHEAD];
    let size = records.seal(plaintext, &mut out).unwrap();
    out[..size].to_vec()
}

/// All the application data in some whole records.
fn open_with<E: From<io::ErrorKind>>(
    mut open: impl FnMut(&mut [u8]) -> Result<Option<Opened>, E>,
    mut bytes: Vec<u8>,
) -> Result<Vec<u8>, E> {
    let mut plaintext = Vec::new();
    while !bytes.is_empty() {
        let opened = open(&mut bytes)?.ok_or(io::ErrorKind::WouldBlock)?;
        plaintext.extend(&bytes[opened.plaintext]);
        bytes.drain(..opened.size);
    }
    Ok(plaintext)
}

fn open(records: &mut Records, bytes: Vec<u8>) -> io::Result<Vec<u8>> {
    open_with(|bytes| records.open(bytes), bytes)
}

pub(super) fn peer_opens(peer: &mut InPlace, bytes: Vec<u8>) -> io::Result<Vec<u8>> {
    open_with(|bytes| peer.open(bytes).map_err(invalid), bytes)
}

/// The alert that `us` ends the connection with, as the peer reads it.
fn alert(us: &mut Records, peer: &mut InPlace) -> AlertDescription {
    match peer.open(&mut us.last_alert().unwrap()) {
        Err(Error::AlertReceived(description)) => description,
        other => panic!("no alert, but {other:?}"),
    }
}

#[test]
fn no_bit_of_a_record_can_be_changed() {
    for bit in 0..8 * (OVERHEAD + 5) {
        let [mut peer, mut us] = pair();
        let mut record = seal(&mut peer, b"hello");
        record[bit / 8] ^= 1 << (bit % 8);
        assert!(peer_opens(&mut us, record).is_err(), "bit {bit}");
    }
}

#[test]
fn a_record_cannot_be_replayed_dropped_or_reflected() {
    let [mut peer, mut us] = pair();
    let [mut first, mut second] = [b"same"; 2].map(|plaintext| seal(&mut peer, plaintext));
    assert_ne!(first, second);
    assert_eq!(peer_opens(&mut us, first.clone()).unwrap(), b"same");
    assert_eq!(us.open(&mut first.clone()), Err(Error::DecryptError));
    assert_eq!(pair()[1].open(&mut second), Err(Error::DecryptError));
    assert_eq!(peer.open(&mut first), Err(Error::DecryptError));
}

#[test]
fn a_key_is_replaced_before_it_wears_out() {
    let [mut us, mut peer] = pair();
    (us.sending.sequence, peer.receiving.sequence) = (RECORDS_A_KEY - 1, RECORDS_A_KEY - 1);
    let records = [b"a", b"b", b"c"].map(|plaintext| seal(&mut us, plaintext));
    assert_eq!(peer_opens(&mut peer, records.concat()).unwrap(), b"abc");
    assert_eq!((us.sending.sequence, peer.receiving.sequence), (2, 2));
}

#[test]
fn an_unfinished_record_is_left_as_it_is() {
    for layer in LAYERS {
        let (mut us, mut peer) = connected(layer, Side::Server);
        let mut record = seal(&mut peer, b"hello");
        for length in 0..record.len() {
            assert_eq!(us.open(&mut record[..length]).unwrap(), None);
        }
        assert_eq!(open(&mut us, record).unwrap(), b"hello");
    }
}

#[test]
fn a_key_update_that_asks_gets_one_back() {
    for layer in LAYERS {
        let (mut us, mut peer) = connected(layer, Side::Client);
        open(&mut us, peer.forge(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 1])).unwrap();
        let [first, second] = [b"a", b"b"].map(|plaintext| seal(&mut *us.layer, plaintext));
        assert_eq!((first.len(), second.len()), (1 + 2 * OVERHEAD + UPDATE.len(), 1 + OVERHEAD));
        assert_eq!(peer_opens(&mut peer, [first, second].concat()).unwrap(), b"ab");
    }
}

#[test]
fn tickets_and_updates_may_be_cut_anywhere_with_writes_between() {
    let messages = [&TICKET[..], &UPDATE].concat();
    for (layer, piece) in LAYERS.into_iter().flat_map(|it| (1..=23).map(move |n| (it, n))) {
        let (mut us, mut peer) = connected(layer, Side::Client);
        for piece in messages.chunks(piece) {
            open(&mut us, peer.forge(HANDSHAKE, piece)).unwrap();
            assert_eq!(peer_opens(&mut peer, seal(&mut *us.layer, b"hi")).unwrap(), b"hi");
        }
        peer.update_sending_key().unwrap();
        assert_eq!(open(&mut us, seal(&mut peer, b"hello")).unwrap(), b"hello");
    }
}

#[test]
fn padding_is_not_data() {
    for layer in LAYERS {
        let (mut us, mut peer) = connected(layer, Side::Client);
        let record = peer.forge(0, &[7, 0, APPLICATION_DATA, 0, 0]);
        assert_eq!(open(&mut us, record).unwrap(), [7, 0]);
    }
}

/// rustls refuses the same, except that it passes over an empty handshake record. It sends no alert
/// for some, so only ours are compared.
#[test]
fn what_the_standard_forbids_is_refused_with_its_alert() {
    type Record<'a> = (u8, &'a [u8]);
    let cases: [(&[Record], _); 9] = [
        (&[(0, &[0, 0])], UnexpectedMessage),
        (&[(20, &[1])], UnexpectedMessage),
        (&[(ALERT, &[1, 0, 0])], DecodeError),
        (&[(HANDSHAKE, &[])], UnexpectedMessage),
        (&[(HANDSHAKE, &[1, 0, 0, 0])], UnexpectedMessage),
        (&[(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 2])], IllegalParameter),
        (&[(HANDSHAKE, &[KEY_UPDATE, 0, 0, 2, 0, 0])], DecodeError),
        (&[(HANDSHAKE, &[UPDATE, UPDATE].concat())], UnexpectedMessage),
        (&[(HANDSHAKE, &UPDATE[..2]), (APPLICATION_DATA, b"hello")], UnexpectedMessage),
    ];
    for (layer, (case, expected)) in LAYERS.into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        if layer == RecordLayer::Rustls && case == [(HANDSHAKE, &[][..])] {
            continue;
        }
        let (mut us, mut peer) = connected(layer, Side::Client);
        let bytes = case.iter().flat_map(|(kind, content)| peer.forge(*kind, content)).collect();
        assert!(open(&mut us, bytes).is_err() && us.has_refused(), "{layer:?}, {case:?}");
        match layer {
            RecordLayer::InPlace => assert_eq!(alert(&mut us, &mut peer), expected, "{case:?}"),
            RecordLayer::Rustls => drop(us.last_alert().unwrap()),
        }
    }
}

#[test]
fn a_damaged_record_gets_bad_record_mac_and_nothing_is_opened_after_it() {
    for layer in LAYERS {
        let (mut us, mut peer) = connected(layer, Side::Server);
        let [mut damaged, next] = [b"a", b"b"].map(|plaintext| seal(&mut peer, plaintext));
        damaged[HEADER_SIZE] ^= 1;
        assert!(open(&mut us, damaged).is_err() && open(&mut us, next).is_err());
        assert_eq!(alert(&mut us, &mut peer), BadRecordMac);
    }
}

#[test]
fn an_oversized_record_is_refused_by_its_header() {
    for (layer, length) in LAYERS.into_iter().zip([[0x41, 1], [0x48, 0]]) {
        let (mut us, mut peer) = connected(layer, Side::Server);
        assert!(us.open(&mut [APPLICATION_DATA, 3, 3, length[0], length[1]]).is_err());
        let expected = if layer == RecordLayer::InPlace { RecordOverflow } else { DecodeError };
        assert_eq!(alert(&mut us, &mut peer), expected);
    }
}

#[test]
fn close_notify_is_sent_and_is_no_fault() {
    for layer in LAYERS {
        let (mut us, mut peer) = connected(layer, Side::Server);
        assert_eq!(alert(&mut us, &mut peer), CloseNotify);
        let ended = open(&mut us, peer.alert(None).unwrap()).unwrap_err();
        assert_eq!((ended.kind(), us.has_refused()), (io::ErrorKind::UnexpectedEof, false));
    }
}

#[test]
fn a_server_takes_no_ticket() {
    for layer in LAYERS {
        for side in [Side::Client, Side::Server] {
            let (mut us, mut peer) = connected(layer, side);
            let taken = open(&mut us, peer.forge(HANDSHAKE, &TICKET));
            assert_eq!(taken.is_ok(), side == Side::Client, "{layer:?}");
        }
    }
}

#[test]
fn p5_l_rustls_is_not_left_to_keep_a_long_unfinished_message() {
    let (mut us, mut peer) = connected(RecordLayer::Rustls, Side::Server);
    let start = [&[NEW_SESSION_TICKET, 0, 0xff, 0][..], &[0; 8000]].concat();
    assert!(open(&mut us, peer.forge(HANDSHAKE, &start)).is_err());
}

#[test]
fn p5_i_a_flood_of_records_with_no_data_is_refused() {
    let floods = [(APPLICATION_DATA, &[][..]), (HANDSHAKE, &UPDATE), (HANDSHAKE, &TICKET)];
    for (layer, (kind, content)) in LAYERS.into_iter().flat_map(|it| floods.map(|f| (it, f))) {
        let (mut us, mut peer) = connected(layer, Side::Client);
        let mut send = |kind, content: &[u8]| {
            let record = peer.forge(kind, content);
            if content == UPDATE {
                peer.update_sending_key().unwrap();
            }
            open(&mut us, record).map(drop)
        };
        (0..MAX_EMPTY_RECORDS).try_for_each(|_| send(kind, content)).unwrap();
        send(APPLICATION_DATA, b"hello").unwrap();
        (0..MAX_EMPTY_RECORDS).try_for_each(|_| send(kind, content)).unwrap();
        assert!(send(kind, content).is_err(), "{layer:?}, {kind}");
    }
}

#[test]
fn p5_i_each_record_of_a_download_may_be_answered_by_one_request_for_a_key() {
    for (too_many, is_served) in [(0, true), (1, false)] {
        let (mut us, mut peer) = connected(RecordLayer::InPlace, Side::Server);
        let mut out = [0; 1 + MAX_OVERHEAD];
        (0..1000).try_for_each(|_| us.seal(b"a", &mut out).map(drop)).unwrap();
        let mut pile = Vec::new();
        for _ in 0..1000 + MAX_EMPTY_RECORDS + too_many {
            pile.extend(peer.forge(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 1]));
            peer.update_sending_key().unwrap();
        }
        pile.extend(peer.forge(APPLICATION_DATA, b"GET"));
        assert_eq!(open(&mut us, pile).is_ok_and(|it| it == b"GET"), is_served);
    }
}

#[test]
fn user_canceled_is_passed_over() {
    for layer in LAYERS {
        let (mut us, mut peer) = connected(layer, Side::Server);
        let mut bytes = peer.forge(ALERT, &[1, UserCanceled.into()]);
        bytes.extend(peer.forge(APPLICATION_DATA, b"hello"));
        assert_eq!(open(&mut us, bytes).unwrap(), b"hello");
    }
}
