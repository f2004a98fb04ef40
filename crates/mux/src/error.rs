//! How streams and connections end.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_wire::{Code, Outcome, Violation};

/// Why a stream is of no further use, or could not be had.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The peer ended the stream, or refused the connection.
    #[error("closed by the peer with code {code}")]
    Closed {
        /// Why. It is [`Code::OK`] when a call comes after a successful answer.
        code: Code,
        /// What the peer's application said with it.
        payload: Bytes,
    },
    /// The connection ended, or could not be made, and the request was certainly not processed.
    #[error("not sent: {0}")]
    Unsent(Loss),
    /// The connection ended while the request was under way.
    #[error("connection lost: {0}")]
    Lost(Loss),
    /// This side has ended the stream, or its body.
    #[error("the stream has already been ended")]
    Finished,
}

impl Error {
    /// What became of the request.
    pub fn outcome(&self) -> Outcome {
        match self {
            Self::Closed { code, .. } => code.outcome(),
            Self::Unsent(_) => Outcome::Refused,
            Self::Lost(_) | Self::Finished => Outcome::Unknown,
        }
    }
}

impl From<Error> for io::Error {
    fn from(error: Error) -> Self {
        Self::new(io::ErrorKind::ConnectionAborted, error)
    }
}

/// Why a connection ended.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Loss {
    /// TCP or TLS failed.
    #[error(transparent)]
    Io(Arc<io::Error>),
    /// The peer closed its socket.
    #[error("the peer hung up")]
    HungUp,
    /// The peer did not answer in time.
    #[error("the peer did not answer in time")]
    Silent,
    /// The peer does not speak this version of the protocol.
    #[error("the peer does not speak keelhaul/1")]
    WrongProtocol,
    /// The peer is a node of another version, or of another generation.
    #[error("{0}")]
    Foreign(Arc<str>),
    /// The peer broke the protocol.
    #[error("the peer broke the protocol: {0}")]
    Violation(#[from] Violation),
    /// The peer sent GOAWAY.
    #[error("the peer went away with code {code}")]
    WentAway {
        /// Why.
        code: Code,
        /// What the peer's application said with it.
        payload: Bytes,
    },
    /// This side ended it, and told the peer this code.
    #[error("the peer was dismissed with code {0}")]
    Dismissed(Code),
    /// This side closed it.
    #[error("closed on this side")]
    Closed,
}

impl From<io::Error> for Loss {
    fn from(error: io::Error) -> Self {
        // Streams have their own end marks, so a missing TLS close_notify hides nothing.
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::HungUp,
            _ => Self::Io(Arc::new(error)),
        }
    }
}
