//! TLS 1.3 records (RFC 8446, section 5), once the handshake is over.
//!
//! rustls would copy every byte three more times on its way through a gateway. Here a block is
//! encrypted straight out of its page, and a record is decrypted where the kernel put it. The
//! ciphers are aws-lc's, and new keys still come from rustls: this is only the framing.

#[cfg(any(test, fuzzing))]
pub(crate) mod pair;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::Range;

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use keelhaul_wire::Side;
use rustls::kernel::KernelConnection;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets as Secrets, Error, ExtractedSecrets, InvalidMessage,
    PeerMisbehaved,
};

pub(crate) const HEADER_SIZE: usize = 5;
const TAG_SIZE: usize = 16;
pub(crate) const MOST_PLAINTEXT: usize = 1 << 14;
const MOST_CIPHERTEXT: usize = MOST_PLAINTEXT + 256;

/// What a record adds to its plaintext: a header, the content's type and a tag.
const OVERHEAD: usize = HEADER_SIZE + 1 + TAG_SIZE;

/// The same, if a key update must go before it.
pub(crate) const MOST_OVERHEAD: usize = 2 * OVERHEAD + 5;

/// AES-GCM is good for 2^24.5 full records under one key (section 5.5).
const RECORDS_A_KEY: u64 = 1 << 23;

/// How many records in a row may have no application data. The layers above never see them, so
/// their limits on floods do not apply, and a key update costs us far more than its 27 bytes.
const MOST_EMPTY_RECORDS: u8 = 32;

/// Types of content.
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

/// The handshake messages that may come late.
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;

/// Derives each direction's next key.
pub(crate) trait Schedule: Send + Sync {
    fn next_to_send(&mut self) -> Result<(u64, Secrets), Error>;
    fn next_to_receive(&mut self) -> Result<(u64, Secrets), Error>;
}

impl<Data: Send + Sync> Schedule for KernelConnection<Data> {
    fn next_to_send(&mut self) -> Result<(u64, Secrets), Error> {
        self.update_tx_secret()
    }

    fn next_to_receive(&mut self) -> Result<(u64, Secrets), Error> {
        self.update_rx_secret()
    }
}

/// Both directions of one connection. After an error it is of no further use.
pub(crate) struct Records {
    sending: Key,
    receiving: Key,
    schedule: Box<dyn Schedule>,
    /// The peer has asked for a new key. However often it asks, it gets one before the next record.
    owes_key: bool,
    late: LateMessage,
    /// Since the last that had application data.
    empty_records: u8,
}

/// A record that has been taken from the front of some bytes.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Opened {
    pub(crate) size: usize,
    /// Where its application data now is. Empty if it was TLS's own.
    pub(crate) plaintext: Range<usize>,
}

impl Records {
    pub(crate) fn new(
        side: Side,
        keys: ExtractedSecrets,
        schedule: Box<dyn Schedule>,
    ) -> Result<Self, Error> {
        let (sending, receiving) = (Key::new(keys.tx)?, Key::new(keys.rx)?);
        let late = LateMessage { side, start: Vec::new(), skipping: 0 };
        Ok(Self { sending, receiving, schedule, owes_key: false, late, empty_records: 0 })
    }

    /// Writes `plaintext` as one record at the front of `out`, and returns how much it wrote.
    /// `out` must be longer by [`MOST_OVERHEAD`].
    pub(crate) fn seal(&mut self, plaintext: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let mut size = 0;
        if self.owes_key || self.sending.sequence >= RECORDS_A_KEY {
            size = self.sending.seal(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0], out)?;
            (self.sending, self.owes_key) = (Key::new(self.schedule.next_to_send()?)?, false);
        }
        Ok(size + self.sending.seal(APPLICATION_DATA, plaintext, &mut out[size..])?)
    }

    /// The record that says that nothing will follow.
    pub(crate) fn close_notify(&mut self) -> Result<Vec<u8>, Error> {
        let mut record = vec![0; OVERHEAD + 2];
        self.sending.seal(ALERT, &[1, AlertDescription::CloseNotify.into()], &mut record)?;
        Ok(record)
    }

    /// Decrypts the first record of `bytes` in place, if all of it is there.
    pub(crate) fn open(&mut self, bytes: &mut [u8]) -> Result<Option<Opened>, Error> {
        let Some((header, rest)) = bytes.split_first_chunk_mut::<HEADER_SIZE>() else {
            return Ok(None);
        };
        let [outer_type, _, _, high, low] = *header;
        let length = usize::from(u16::from_be_bytes([high, low]));
        if outer_type != APPLICATION_DATA {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        if length > MOST_CIPHERTEXT {
            return Err(Error::PeerSentOversizedRecord);
        }
        let Some(ciphertext) = rest.get_mut(..length) else { return Ok(None) };

        let (kind, content) = self.receiving.open(*header, ciphertext)?;
        let mut plaintext = HEADER_SIZE..HEADER_SIZE;
        match (kind, content) {
            (HANDSHAKE, [_, ..]) => self.hear(content)?,
            // No other record may come in the middle of a handshake message (section 5.1).
            _ if self.late.is_unfinished() => {
                return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
            }
            (APPLICATION_DATA, _) => plaintext.end += content.len(),
            (ALERT, &[_, alert]) => return Err(Error::AlertReceived(alert.into())),
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        self.empty_records = match self.empty_records {
            _ if !plaintext.is_empty() => 0,
            MOST_EMPTY_RECORDS => return Err(PeerMisbehaved::TooManyEmptyFragments.into()),
            count => count + 1,
        };
        Ok(Some(Opened { size: HEADER_SIZE + length, plaintext }))
    }

    /// Acts on key updates, and passes over tickets, since connections are never resumed.
    fn hear(&mut self, mut content: &[u8]) -> Result<(), Error> {
        while !content.is_empty() {
            if let Some(asks_for_ours) = self.late.take(&mut content)? {
                if !content.is_empty() {
                    return Err(PeerMisbehaved::KeyEpochWithPendingFragment.into());
                }
                self.receiving = Key::new(self.schedule.next_to_receive()?)?;
                self.owes_key |= asks_for_ours;
            }
        }
        Ok(())
    }
}

/// A handshake message that is being read. It may be cut across records anywhere.
struct LateMessage {
    /// Ours. Only a client may be sent tickets.
    side: Side,
    start: Vec<u8>,
    /// What is left of a ticket.
    skipping: usize,
}

impl LateMessage {
    /// Takes some of `content`. At the end of a key update, says whether it asks for one back.
    fn take(&mut self, content: &mut &[u8]) -> Result<Option<bool>, Error> {
        let skipped = self.skipping.min(content.len());
        (self.skipping, *content) = (self.skipping - skipped, &content[skipped..]);
        self.start.extend(content.split_off_first());
        let update = match *self.start {
            [] | [NEW_SESSION_TICKET | KEY_UPDATE] | [_, _] | [_, _, _] | [KEY_UPDATE, 0, 0, 1] => {
                return Ok(None);
            }
            [NEW_SESSION_TICKET, a, b, c] if self.side == Side::Client => {
                self.skipping = u32::from_be_bytes([0, a, b, c]) as usize;
                None
            }
            [KEY_UPDATE, 0, 0, 1, request @ (0 | 1)] => Some(request == 1),
            _ => return Err(InvalidMessage::UnexpectedMessage("after the handshake").into()),
        };
        self.start.clear();
        Ok(update)
    }

    fn is_unfinished(&self) -> bool {
        !self.start.is_empty() || self.skipping > 0
    }
}

/// One direction's key, and how many records it has been used for.
struct Key {
    cipher: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): (u64, Secrets)) -> Result<Self, Error> {
        let unusable = || Error::General("a cipher that was never offered".into());
        let (algorithm, key, iv) = match &secrets {
            Secrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            Secrets::Aes256Gcm { key, iv } => (&aead::AES_256_GCM, key, iv),
            Secrets::Chacha20Poly1305 { key, iv } => (&aead::CHACHA20_POLY1305, key, iv),
            _ => return Err(unusable()),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).map_err(|_| unusable())?;
        let iv = iv.as_ref().try_into().map_err(|_| unusable())?;
        Ok(Self { cipher: LessSafeKey::new(key), iv, sequence })
    }

    /// The only source of nonces. Each call gives another, since the sequence never wraps.
    fn next_nonce(&mut self) -> Option<Nonce> {
        let mut nonce = self.iv;
        let sequence = self.sequence.to_be_bytes();
        nonce[NONCE_LEN - 8..].iter_mut().zip(sequence).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence = self.sequence.checked_add(1)?;
        Some(Nonce::assume_unique_for_key(nonce))
    }

    fn seal(&mut self, kind: u8, content: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        assert!(content.len() <= MOST_PLAINTEXT);
        let record = &mut out[..content.len() + OVERHEAD];
        let [high, low] = ((record.len() - HEADER_SIZE) as u16).to_be_bytes();
        let header = [APPLICATION_DATA, 3, 3, high, low];
        record[..HEADER_SIZE].copy_from_slice(&header);
        let (ciphertext, trailer) = record[HEADER_SIZE..].split_at_mut(content.len());
        let nonce = self.next_nonce().ok_or(Error::EncryptError)?;
        self.cipher
            .seal_out_of_place_scatter(
                nonce,
                Aad::from(header),
                content,
                ciphertext,
                &[kind],
                trailer,
            )
            .map_err(|_| Error::EncryptError)?;
        Ok(record.len())
    }

    /// Returns the content and its type, which is the last byte before any padding.
    fn open<'a>(
        &mut self,
        header: [u8; HEADER_SIZE],
        ciphertext: &'a mut [u8],
    ) -> Result<(u8, &'a [u8]), Error> {
        let nonce = self.next_nonce().ok_or(Error::DecryptError)?;
        let opened = self.cipher.open_in_place(nonce, Aad::from(header), ciphertext);
        let padded = opened.map_err(|_| Error::DecryptError)?;
        if padded.len() > MOST_PLAINTEXT + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let end = padded.iter().rposition(|&byte| byte != 0);
        let end = end.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[end], &padded[..end]))
    }
}

/// A TLS failure as an I/O error. A peer that says goodbye has hung up, like any other.
pub(crate) fn invalid(error: Error) -> io::Error {
    match error {
        Error::AlertReceived(AlertDescription::CloseNotify) => io::ErrorKind::UnexpectedEof.into(),
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}
