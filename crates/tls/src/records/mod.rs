//! The record layer (RFC 8446, section 5): what encrypts and decrypts once the handshake is over.
//!
//! There are two, and [`RecordLayer`] chooses. They put the same bytes on the wire, so the two ends
//! of a connection need not agree.

mod delegated;
#[cfg(any(test, fuzzing))]
pub(crate) mod forged;
mod in_place;
#[cfg(test)]
mod stream_tests;
#[cfg(test)]
mod tests;

use std::any::Any;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rustls::{AlertDescription, ClientConfig, Error, PeerMisbehaved, ServerConfig};
use serde::{Deserialize, Serialize};

pub(crate) use self::delegated::Delegated;
pub(crate) use self::in_place::InPlace;
pub use self::in_place::RECORDS_A_KEY;

pub(crate) const HEADER_SIZE: usize = 5;
const TAG_SIZE: usize = 16;

/// The most plaintext in one record.
pub const MAX_PLAINTEXT: usize = 1 << 14;

/// What a record adds to its plaintext: a header, the content's type and a tag.
const OVERHEAD: usize = HEADER_SIZE + 1 + TAG_SIZE;

/// The most that [`Records::seal`] adds: a record's overhead, and before it two key updates of five
/// bytes, one that the peer asked for and one because the key is worn out.
pub const MAX_OVERHEAD: usize = OVERHEAD + 2 * (OVERHEAD + 5);

/// How many records in a row may have no application data. The layers above never see them, so
/// their limits on floods do not apply, and a key update costs us far more than its 27 bytes. An
/// honest peer sends a few tickets or one update.
///
/// Each record that we send meanwhile earns one more. Java answers every record with a request for a
/// new key until that comes, and nobody reads those during an HTTP download.
const MAX_EMPTY_RECORDS: u32 = 32;

/// Which code frames, encrypts and decrypts records. In a config file it is `tls_records`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
#[non_exhaustive]
pub enum RecordLayer {
    /// This crate's, which encrypts a block straight out of its page and decrypts a record where
    /// the kernel put it.
    #[default]
    InPlace,
    /// rustls's own. It costs more CPU for each byte, and the keys never leave rustls.
    Rustls,
}

/// The choice travels in rustls's config, as its permission to hand out the traffic keys.
impl RecordLayer {
    /// The same settings for dialling, with this record layer.
    pub fn for_client(self, mut config: Arc<ClientConfig>) -> Arc<ClientConfig> {
        Arc::make_mut(&mut config).enable_secret_extraction = self == Self::InPlace;
        config
    }

    /// The same settings for listening, with this record layer.
    pub fn for_server(self, mut config: Arc<ServerConfig>) -> Arc<ServerConfig> {
        Arc::make_mut(&mut config).enable_secret_extraction = self == Self::InPlace;
        config
    }
}

/// What each record layer does. [`Records`] has the contract of each method.
pub(crate) trait Layer: Any + Send + Sync {
    fn seal(&mut self, plaintext: &[u8], out: &mut [u8]) -> Result<usize, Error>;
    fn open(&mut self, bytes: &mut [u8]) -> Result<Option<Opened>, Error>;
    /// The fatal alert for `cause`, which `open` has returned, or else `close_notify`.
    fn alert(&mut self, cause: Option<&Error>) -> Result<Vec<u8>, Error>;
}

/// Both directions of one connection. After an error, only [`last_alert`](Self::last_alert) works.
pub struct Records {
    layer: Box<dyn Layer>,
    kind: RecordLayer,
    /// How many more may come before the next record that has application data.
    empty_records_left: u32,
    failure: Option<Box<Error>>,
}

/// A record that has been taken from the front of some bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct Opened {
    /// How many of the bytes it took.
    pub size: usize,
    /// Where among them its application data now is. Empty if the record was TLS's own.
    pub plaintext: Range<usize>,
}

impl Records {
    pub(crate) fn new(kind: RecordLayer, layer: impl Layer) -> Self {
        Self { layer: Box::new(layer), kind, empty_records_left: MAX_EMPTY_RECORDS, failure: None }
    }

    /// Which record layer this is.
    pub fn layer(&self) -> RecordLayer {
        self.kind
    }

    /// Writes `plaintext`, of at most [`MAX_PLAINTEXT`] bytes, as one record at the front of `out`,
    /// and returns how much it wrote. `out` must be longer by [`MAX_OVERHEAD`].
    pub fn seal(&mut self, plaintext: &[u8], out: &mut [u8]) -> io::Result<usize> {
        if !self.has_peer_closed() {
            self.check()?;
        }
        self.empty_records_left = self.empty_records_left.saturating_add(1);
        self.layer.seal(plaintext, out).map_err(invalid)
    }

    /// Decrypts the first record of `bytes`, if all of it is there. The plaintext takes its place.
    pub fn open(&mut self, bytes: &mut [u8]) -> io::Result<Option<Opened>> {
        self.check()?;
        let opened = self.layer.open(bytes).and_then(|opened| self.limit_empty_records(opened));
        opened.map_err(|error| {
            self.failure = Some(Box::new(error.clone()));
            invalid(error)
        })
    }

    /// Whether a record of the peer's has been refused.
    pub fn has_refused(&self) -> bool {
        self.failure.as_deref().is_some_and(|error| !matches!(error, Error::AlertReceived(_)))
    }

    /// Whether the peer has sent `close_notify`, which ends only its own direction (section 6.1).
    pub(crate) fn has_peer_closed(&self) -> bool {
        matches!(self.failure.as_deref(), Some(Error::AlertReceived(AlertDescription::CloseNotify)))
    }

    /// The last bytes to send: the alert that says why a record [was refused](Self::has_refused),
    /// or else `close_notify` (section 6).
    pub fn last_alert(&mut self) -> io::Result<Vec<u8>> {
        let cause = self.failure.as_deref().filter(|_| self.has_refused());
        self.layer.alert(cause).map_err(invalid)
    }

    fn check(&self) -> io::Result<()> {
        self.failure.as_deref().map_or(Ok(()), |error| Err(invalid(error.clone())))
    }

    fn limit_empty_records(&mut self, opened: Option<Opened>) -> Result<Option<Opened>, Error> {
        self.empty_records_left = match (&opened, self.empty_records_left) {
            (None, left) => left,
            (Some(record), _) if !record.plaintext.is_empty() => MAX_EMPTY_RECORDS,
            (Some(_), 0) => return Err(PeerMisbehaved::TooManyEmptyFragments.into()),
            (Some(_), left) => left - 1,
        };
        Ok(opened)
    }
}

/// A TLS failure as an I/O error. A peer that sends `close_notify` has hung up, like any other.
pub(crate) fn invalid(error: Error) -> io::Error {
    match error {
        Error::AlertReceived(AlertDescription::CloseNotify) => io::ErrorKind::UnexpectedEof.into(),
        error => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}
