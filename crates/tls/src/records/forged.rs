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
