//! A peer that has the keys, and will say anything. For tests and fuzzing.

use aws_lc_rs::aead::NONCE_LEN;
use keelhaul_wire::Side;
use rustls::{ConnectionTrafficSecrets as Secrets, Error, ExtractedSecrets};

use super::OVERHEAD;
use super::in_place::{InPlace, Schedule};

/// Counts each direction's keys.
struct Counting([u8; 2]);

fn key(number: u8) -> (u64, Secrets) {
    (0, Secrets::Aes256Gcm { key: [number; 32].into(), iv: [number; NONCE_LEN].into() })
}

impl Schedule for Counting {
    fn next_to_send(&mut self) -> Result<(u64, Secrets), Error> {
        self.0[0] = self.0[0].wrapping_add(2);
        Ok(key(self.0[0]))
    }

    fn next_to_receive(&mut self) -> Result<(u64, Secrets), Error> {
        self.0[1] = self.0[1].wrapping_add(2);
        Ok(key(self.0[1]))
    }
}

/// A server and its client, with made-up keys.
pub(super) fn pair() -> [InPlace; 2] {
    [(Side::Server, 0, 1), (Side::Client, 1, 0)].map(|(side, tx, rx)| {
        let keys = ExtractedSecrets { tx: key(tx), rx: key(rx) };
        InPlace::new(side, keys, Counting([tx, rx])).expect("the keys are AES's")
    })
}

impl InPlace {
    /// A record that decrypts, whatever it holds.
    pub(super) fn forge(&mut self, kind: u8, content: &[u8]) -> Vec<u8> {
        let mut record = vec![0; content.len() + OVERHEAD];
        self.sending.seal(kind, content, &mut record).expect("there is room");
        record
    }
}

/// Takes `input` as a record, and then as the contents of many: a type, a length, and bytes.
#[cfg(fuzzing)]
pub fn fuzz(mut input: &[u8]) {
    use super::Layer;

    fuzz_stream(input);
    assert!(!matches!(pair()[0].open(&mut input.to_vec()), Ok(Some(_))));
    let [mut peer, mut us] = pair();
    while let [kind, length, rest @ ..] = input
        && let Some((content, rest)) = rest.split_at_checked(usize::from(*length))
    {
        let mut record = peer.forge(*kind, content);
        let opened = match us.open(&mut record) {
            Ok(opened) => opened,
            Err(cause) => return assert!(us.alert(Some(&cause)).is_ok()),
        };
        let plaintext = &record[opened.expect("it is whole").plaintext];
        assert!(content.starts_with(plaintext));
        if us.receiving.sequence == 0 {
            peer.update_sending_key().expect("a key");
        }
        input = rest;
    }
}

/// Echoes such records through a [`Stream`](crate::Stream), whose socket and reads have the sizes
/// that the first two bytes give. What comes back must be what the records hold, one by one.
#[cfg(fuzzing)]
fn fuzz_stream(input: &[u8]) {
    use std::task::{Context, Waker};

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::{Layer, RecordLayer, Records};

    let [pipe, piece, input @ ..] = input else { return };
    let ours = || pair().map(|it| Records::new(RecordLayer::InPlace, it));
    let ([us, _], [mut model, _], [_, mut peer]) = (ours(), ours(), pair());
    let (mut input, mut wire, mut expected) = (input, Vec::new(), Vec::new());
    while let [kind, length, rest @ ..] = input
        && let Some((content, rest)) = rest.split_at_checked(usize::from(*length))
    {
        // The type's highest bit asks for a long record.
        let mut record = peer.forge(kind & 127, &content.repeat(if *kind > 127 { 64 } else { 1 }));
        wire.extend_from_slice(&record);
        if let Ok(Some(opened)) = model.open(&mut record) {
            expected.extend_from_slice(&record[opened.plaintext]);
        }
        if let (super::in_place::HANDSHAKE, [super::in_place::KEY_UPDATE, ..]) = (*kind, content) {
            peer.update_sending_key().expect("a key");
        }
        input = rest;
    }
    wire.extend_from_slice(input);
    _ = model.open(&mut input.to_vec());
    if model.empty_records_left == 0 {
        // The echo earns more of those, and how many depends on how it is cut.
        return;
    }

    let (near, far) = tokio::io::duplex(1 + usize::from(*pipe).pow(2));
    let (mut stream, (mut from, mut to)) = (crate::Stream::new(near, us), tokio::io::split(far));
    let mut echoed = Vec::new();
    {
        let mut unread = &expected[..];
        let echo = async move {
            let mut buffer = vec![0; 1 + usize::from(*piece).pow(2)];
            while let Ok(size @ 1..) = stream.read(&mut buffer).await {
                assert_eq!(unread.split_off(..size), Some(&buffer[..size]));
                _ = stream.write_all(&buffer[..size]).await;
            }
            assert!(unread.is_empty());
            stream.shutdown().await.expect("the peer reads on");
        };
        let send = async { (to.write_all(&wire).await, to.shutdown().await) };
        let mut all =
            std::pin::pin!(async { tokio::join!(echo, send, from.read_to_end(&mut echoed)) });
        while all.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {}
    }
    let (mut rest, mut plaintext) = (&mut echoed[..], Vec::new());
    let end = loop {
        match peer.open(rest) {
            Ok(Some(opened)) => {
                plaintext.extend_from_slice(&rest[opened.plaintext]);
                rest = &mut rest[opened.size..];
            }
            end => break end,
        }
    };
    assert!(matches!(end, Err(Error::AlertReceived(_))));
    // Nothing is written once a record has been refused, not even the echo of those just before it.
    let is_cut = model.failure.is_some() && !model.has_peer_closed();
    assert!(plaintext == expected || is_cut && expected.starts_with(&plaintext));
}
