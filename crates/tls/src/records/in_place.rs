//! Our own record layer.
//!
//! rustls would copy every byte three more times on its way through a gateway. Here a block is
//! encrypted straight out of its page, and a record is decrypted where the kernel put it. The
//! ciphers are aws-lc's, and new keys still come from rustls: this is only the framing.

use aws_lc_rs::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use keelhaul_wire::Side;
use rustls::kernel::KernelConnection;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets as Secrets, Error, ExtractedSecrets, InvalidMessage,
    PeerMisbehaved,
};

use super::{HEADER_SIZE, Layer, MAX_PLAINTEXT, OVERHEAD, Opened};

const MAX_CIPHERTEXT: usize = MAX_PLAINTEXT + 256;

/// 96 GiB at most. AES-GCM is good for 2^24.5 full records under one key (section 5.5), but from 128 GiB on,
/// Java asks for a new key with each record until it comes. In a long download those requests would fill the socket.
pub const RECORDS_A_KEY: u64 = 3 << 21;

/// Types of content.
pub(super) const ALERT: u8 = 21;
pub(super) const HANDSHAKE: u8 = 22;
pub(super) const APPLICATION_DATA: u8 = 23;

/// The handshake messages that may come late.
pub(super) const NEW_SESSION_TICKET: u8 = 4;
pub(super) const KEY_UPDATE: u8 = 24;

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

pub(crate) struct InPlace {
    pub(super) sending: Key,
    pub(super) receiving: Key,
    schedule: Box<dyn Schedule>,
    /// The peer has asked for a new key. However often it asks, it gets one before the next record.
    owes_key: bool,
    late: LateMessage,
}

impl InPlace {
    pub(crate) fn new(
        side: Side,
        keys: ExtractedSecrets,
        schedule: impl Schedule + 'static,
    ) -> Result<Self, Error> {
        let (sending, receiving) = (Key::new(keys.tx)?, Key::new(keys.rx)?);
        let late = LateMessage { side, start: Vec::new(), skipping: 0 };
        Ok(Self { sending, receiving, schedule: Box::new(schedule), owes_key: false, late })
    }

    /// Moves to the next key for sending. The peer must have been sent a key update.
    pub(super) fn update_sending_key(&mut self) -> Result<(), Error> {
        (self.sending, self.owes_key) = (Key::new(self.schedule.next_to_send()?)?, false);
        Ok(())
    }

    /// Acts on key updates, and passes over tickets, since connections are never resumed.
    fn on_handshake(&mut self, mut content: &[u8]) -> Result<(), Error> {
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

impl Layer for InPlace {
    fn seal(&mut self, plaintext: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        let mut size = 0;
        if self.owes_key || self.sending.sequence >= RECORDS_A_KEY {
            size = self.sending.seal(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0], out)?;
            self.update_sending_key()?;
        }
        Ok(size + self.sending.seal(APPLICATION_DATA, plaintext, &mut out[size..])?)
    }

    fn open(&mut self, bytes: &mut [u8]) -> Result<Option<Opened>, Error> {
        let Some((header, rest)) = bytes.split_first_chunk_mut::<HEADER_SIZE>() else {
            return Ok(None);
        };
        let [outer_type, _, _, high, low] = *header;
        let length = usize::from(u16::from_be_bytes([high, low]));
        if outer_type != APPLICATION_DATA {
            return Err(InvalidMessage::InvalidContentType.into());
        }
        if length > MAX_CIPHERTEXT {
            return Err(Error::PeerSentOversizedRecord);
        }
        let Some(ciphertext) = rest.get_mut(..length) else { return Ok(None) };

        let (kind, content) = self.receiving.open(*header, ciphertext)?;
        let mut plaintext = HEADER_SIZE..HEADER_SIZE;
        match (kind, content) {
            (HANDSHAKE, [_, ..]) => self.on_handshake(content)?,
            // No other record may come in the middle of a handshake message (section 5.1).
            _ if self.late.is_unfinished() => {
                return Err(PeerMisbehaved::MessageInterleavedWithHandshakeMessage.into());
            }
            (APPLICATION_DATA, _) => plaintext.end += content.len(),
            // Java sends this before `close_notify` (section 6.1).
            (ALERT, &[_, alert])
                if AlertDescription::from(alert) == AlertDescription::UserCanceled => {}
            (ALERT, &[_, alert]) => return Err(Error::AlertReceived(alert.into())),
            (ALERT, [_, ..]) => return Err(InvalidMessage::TrailingData("an alert").into()),
            _ => return Err(InvalidMessage::InvalidContentType.into()),
        }
        Ok(Some(Opened { size: HEADER_SIZE + length, plaintext }))
    }

    fn alert(&mut self, cause: Option<&Error>) -> Result<Vec<u8>, Error> {
        const WARNING: u8 = 1;
        const FATAL: u8 = 2;
        let alert = match cause {
            Some(cause) => [FATAL, description(cause).into()],
            None => [WARNING, AlertDescription::CloseNotify.into()],
        };
        let mut record = vec![0; OVERHEAD + alert.len()];
        self.sending.seal(ALERT, &alert, &mut record)?;
        Ok(record)
    }
}

/// The alert that the standard asks for (sections 4.6.3, 5, 5.2, 5.4 and 6.2).
fn description(cause: &Error) -> AlertDescription {
    match cause {
        Error::DecryptError => AlertDescription::BadRecordMac,
        Error::PeerSentOversizedRecord => AlertDescription::RecordOverflow,
        Error::InvalidMessage(InvalidMessage::InvalidKeyUpdate) => {
            AlertDescription::IllegalParameter
        }
        Error::InvalidMessage(InvalidMessage::TrailingData(_)) => AlertDescription::DecodeError,
        Error::InvalidMessage(_) | Error::PeerMisbehaved(_) => AlertDescription::UnexpectedMessage,
        _ => AlertDescription::InternalError,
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
        debug_assert!(self.start.len() <= 5, "every longer start has been taken or refused");
        let update = match *self.start {
            [] | [NEW_SESSION_TICKET | KEY_UPDATE] | [_, _] | [_, _, _] | [KEY_UPDATE, 0, 0, 1] => {
                return Ok(None);
            }
            [NEW_SESSION_TICKET, a, b, c] if self.side == Side::Client => {
                self.skipping = u32::from_be_bytes([0, a, b, c]) as usize;
                None
            }
            [KEY_UPDATE, 0, 0, 1, request @ (0 | 1)] => Some(request == 1),
            [KEY_UPDATE, 0, 0, 1, _] => return Err(InvalidMessage::InvalidKeyUpdate.into()),
            [KEY_UPDATE, ..] => return Err(InvalidMessage::TrailingData("a key update").into()),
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
pub(super) struct Key {
    cipher: LessSafeKey,
    iv: [u8; NONCE_LEN],
    pub(super) sequence: u64,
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

    pub(super) fn seal(
        &mut self,
        kind: u8,
        content: &[u8],
        out: &mut [u8],
    ) -> Result<usize, Error> {
        assert!(content.len() <= MAX_PLAINTEXT);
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
        if padded.len() > MAX_PLAINTEXT + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let end = padded.iter().rposition(|&byte| byte != 0);
        let end = end.ok_or(PeerMisbehaved::IllegalTlsInnerPlaintext)?;
        Ok((padded[end], &padded[..end]))
    }
}
