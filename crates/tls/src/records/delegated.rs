//! rustls's own record layer, given one record at a time.

use std::mem;
use std::ops::DerefMut;

use rustls::unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus};
use rustls::{AlertDescription, Error, InvalidMessage};

use super::{HEADER_SIZE, Layer, MAX_OVERHEAD, MAX_PLAINTEXT, Opened};
use crate::handshake::{Process, encode, encode_alerts};

/// rustls refuses a record of this length by its header, so the rest is not waited for.
const REFUSED_LENGTH: usize = MAX_PLAINTEXT + 2048;

/// The most that is kept of a handshake message that has not ended. The only long one is a session
/// ticket, of a few hundred bytes. rustls would keep 64 KiB, which no budget has been charged for.
const MAX_UNFINISHED: usize = 4096;

pub(crate) struct Delegated<Connection, Data> {
    connection: Connection,
    process: Process<Data>,
    /// The records of an unfinished handshake message, which rustls expects to be shown again.
    incoming: Vec<u8>,
    /// Records that rustls has made unasked, which go before the next of ours.
    outgoing: Vec<u8>,
}

impl<Connection, Data> Delegated<Connection, Data>
where
    Connection: DerefMut<Target = UnbufferedConnectionCommon<Data>>,
{
    pub(crate) fn new(connection: Connection, process: Process<Data>) -> Self {
        Self { connection, process, incoming: Vec::new(), outgoing: Vec::new() }
    }

    /// Runs rustls over `incoming`, and copies the application data to `plaintext`. Returns how
    /// much there was.
    fn decrypt(&mut self, plaintext: &mut [u8]) -> Result<usize, Error> {
        let mut size = 0;
        loop {
            let UnbufferedStatus { discard, state } =
                (self.process)(&mut self.connection, &mut self.incoming);
            let mut outcome = None;
            match state? {
                ConnectionState::ReadTraffic(mut traffic) => {
                    while let Some(record) = traffic.next_record().transpose()? {
                        let end = size + record.payload.len();
                        let room = plaintext.get_mut(size..end).ok_or(Error::DecryptError)?;
                        room.copy_from_slice(record.payload);
                        size = end;
                    }
                }
                ConnectionState::EncodeTlsData(data) => encode(data, &mut self.outgoing)?,
                ConnectionState::TransmitTlsData(data) => data.done(),
                ConnectionState::WriteTraffic(_) => outcome = Some(Ok(size)),
                _ => outcome = Some(Err(Error::AlertReceived(AlertDescription::CloseNotify))),
            }
            self.incoming.drain(..discard);
            if let Some(outcome) = outcome {
                return outcome;
            }
        }
    }

    /// Writes what is in `outgoing` to `out`, and then a record of `plaintext`, or `close_notify`.
    fn encrypt(&mut self, plaintext: Option<&[u8]>, out: &mut [u8]) -> Result<usize, Error> {
        loop {
            match (self.process)(&mut self.connection, &mut self.incoming).state? {
                ConnectionState::EncodeTlsData(data) => encode(data, &mut self.outgoing)?,
                ConnectionState::TransmitTlsData(data) => data.done(),
                ConnectionState::WriteTraffic(mut traffic) => {
                    let waiting = mem::take(&mut self.outgoing);
                    let (front, rest) =
                        out.split_at_mut_checked(waiting.len()).ok_or(Error::EncryptError)?;
                    front.copy_from_slice(&waiting);
                    let written = match plaintext {
                        Some(plaintext) => traffic.encrypt(plaintext, rest),
                        None => traffic.queue_close_notify(rest),
                    };
                    return Ok(waiting.len() + written.map_err(|_| Error::EncryptError)?);
                }
                _ => return Err(Error::EncryptError),
            }
        }
    }
}

impl<Connection, Data> Layer for Delegated<Connection, Data>
where
    Connection: DerefMut<Target = UnbufferedConnectionCommon<Data>> + Send + Sync + 'static,
    Data: 'static,
{
    fn seal(&mut self, plaintext: &[u8], out: &mut [u8]) -> Result<usize, Error> {
        self.encrypt(Some(plaintext), out)
    }

    fn open(&mut self, bytes: &mut [u8]) -> Result<Option<Opened>, Error> {
        let Some(&[_, _, _, high, low]) = bytes.first_chunk() else { return Ok(None) };
        let length = usize::from(u16::from_be_bytes([high, low]));
        let size = HEADER_SIZE + if length < REFUSED_LENGTH { length } else { 0 };
        let Some(record) = bytes.get_mut(..size) else { return Ok(None) };
        self.incoming.extend_from_slice(record);
        let plaintext = 0..self.decrypt(record)?;
        if self.incoming.len() > MAX_UNFINISHED {
            return Err(InvalidMessage::HandshakePayloadTooLarge.into());
        }
        self.incoming.shrink_to_fit();
        Ok(Some(Opened { size, plaintext }))
    }

    /// rustls chooses the alert. It has none for a limit that is ours and not TLS's.
    fn alert(&mut self, cause: Option<&Error>) -> Result<Vec<u8>, Error> {
        if cause.is_some() {
            let Self { connection, process, incoming, outgoing } = self;
            encode_alerts(connection, *process, incoming, outgoing)?;
            return Ok(mem::take(outgoing));
        }
        let mut records = vec![0; MAX_OVERHEAD + 2];
        let size = self.encrypt(None, &mut records)?;
        records.truncate(size);
        Ok(records)
    }
}
