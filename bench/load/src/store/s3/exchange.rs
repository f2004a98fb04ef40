//! One HTTP request and its answer.

use std::io;
use std::time::{Instant, SystemTime};

use bytes::Bytes;
use http_body_util::channel::Sender;
use http_body_util::{BodyExt, Channel, Either, Empty, Limited};
use hyper::body::Incoming;
use hyper::{HeaderMap, Method, Response, StatusCode};

use super::sign::Call;
use super::sockets::Socket;
use super::{Connection, child_text};
use crate::body::Producer;
use crate::failure::Failure;
use crate::history::{Attempt, Outcome, Trace};

/// The longest answer that is not an object.
const MAX_ANSWER_BYTES: usize = 4 << 20;

/// Why an attempt failed.
pub(super) enum Fault {
    /// Another attempt may do better.
    Passing(String),
    Final(Failure),
}

/// Dropping it closes its socket, which is how HTTP/1.1 cancels.
pub(super) struct Exchange<'a> {
    connection: &'a Connection,
    trace: Option<&'a Trace>,
    socket: Option<Socket>,
    started: Instant,
    /// Counted among the open streams.
    open: bool,
    bytes_sent: u64,
    /// When the last of a write was handed to the socket.
    end_sent: Option<Instant>,
    /// Until it is known, the attempt counts as cancelled.
    ending: Option<(Outcome, Option<String>)>,
}

impl<'a> Exchange<'a> {
    pub(super) fn new(connection: &'a Connection, trace: Option<&'a Trace>) -> Self {
        Self {
            connection,
            trace,
            socket: None,
            started: Instant::now(),
            open: false,
            bytes_sent: 0,
            end_sent: None,
            ending: None,
        }
    }

    /// Sends a request, and reads the whole of its answer.
    pub(super) async fn call(
        &mut self,
        call: &Call,
        body: Option<&mut Producer<'_>>,
    ) -> Result<(HeaderMap, String), Fault> {
        let (head, body) = self.send(call, body).await?.into_parts();
        Ok((head.headers, self.read_text(body).await?))
    }

    /// Sends a request, and returns when a good answer has begun.
    pub(super) async fn send(
        &mut self,
        call: &Call,
        body: Option<&mut Producer<'_>>,
    ) -> Result<Response<Incoming>, Fault> {
        let Connection { service, sockets, .. } = self.connection;
        let mut socket = sockets.take().await?;
        let request = call.signed(&sockets.endpoint.host, &service.signer, SystemTime::now())?;
        let response = if let Some(body) = body {
            let (sender, channel) = Channel::new(1);
            let request = request.header("content-length", body.length());
            let request = request.body(Either::Left(channel)).map_err(Failure::error)?;
            self.count_open();
            // The body goes first, so that a small one leaves in the same write as its headers.
            tokio::select! {
                biased;
                Err(failure) = self.feed(body, sender) => return Err(failure.into()),
                response = socket.send(request) => response?,
            }
        } else {
            let request = match call.method {
                Method::PUT => request.header("content-length", 0),
                _ => request,
            };
            self.end_sent = (!call.method.is_safe()).then(Instant::now);
            socket.send(request.body(Either::Right(Empty::new())).map_err(Failure::error)?).await?
        };
        self.socket = Some(socket);
        self.count_open();
        if response.status().is_success() {
            Ok(response)
        } else {
            Err(self.refusal(response).await)
        }
    }

    async fn feed(
        &mut self,
        body: &mut Producer<'_>,
        mut sender: Sender<Bytes>,
    ) -> Result<(), Failure> {
        while let ready @ 1.. = body.ready(self.bytes_sent).await? {
            let mut bytes = vec![0; ready as usize];
            body.fill(self.bytes_sent, std::iter::once(&mut bytes[..]));
            if sender.send_data(bytes.into()).await.is_err() {
                // The socket is gone, and the response will say why.
                return Ok(());
            }
            self.bytes_sent += ready;
        }
        self.end_sent = Some(Instant::now());
        Ok(())
    }

    async fn refusal(&mut self, response: Response<Incoming>) -> Fault {
        let status = response.status();
        let xml = self.read_text(response.into_body()).await.unwrap_or_default();
        let document = roxmltree::Document::parse(&xml).ok();
        let code = document.as_ref().and_then(|xml| child_text(xml.root_element(), "Code"));
        let reason = format!("HTTP {} {}", status.as_u16(), code.unwrap_or_default());
        match status {
            StatusCode::NOT_FOUND if code != Some("NoSuchBucket") => Failure::NotFound.into(),
            StatusCode::TOO_MANY_REQUESTS | StatusCode::REQUEST_TIMEOUT => Fault::Passing(reason),
            _ if status.is_server_error() => Fault::Passing(reason),
            _ => Failure::error(reason).into(),
        }
    }

    async fn read_text(&mut self, body: Incoming) -> Result<String, Fault> {
        let bytes = Limited::new(body, MAX_ANSWER_BYTES).collect().await;
        let bytes = bytes.map_err(|error| Fault::Passing(error.to_string()))?.to_bytes();
        self.keep_socket();
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    /// The answer has been read to its end, so the socket can serve another request.
    pub(super) fn keep_socket(&mut self) {
        if let Some(socket) = self.socket.take() {
            self.connection.sockets.give_back(socket);
        }
    }

    /// HTTP has no word for "accepted". A download is counted from its headers, but an upload has
    /// to be counted from its start.
    fn count_open(&mut self) {
        if !std::mem::replace(&mut self.open, true) {
            self.connection.gauge.opened();
        }
    }

    /// Says whether the attempt failed, and may have taken effect all the same.
    pub(super) fn end(mut self, fault: Option<&Fault>) -> bool {
        let (outcome, error) = match fault {
            None => (Outcome::Success, None),
            Some(Fault::Passing(reason)) => (self.outcome_of_silence(), Some(reason.clone())),
            Some(Fault::Final(Failure::NotFound)) => (Outcome::Failure, Some("NotFound".into())),
            Some(Fault::Final(failure)) => (Outcome::Failure, Some(failure.to_string())),
        };
        self.ending = Some((outcome, error));
        outcome == Outcome::Unknown
    }

    fn outcome_of_silence(&self) -> Outcome {
        if self.end_sent.is_some() { Outcome::Unknown } else { Outcome::Failure }
    }
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        if self.open {
            self.connection.gauge.closed();
        }
        let Some(trace) = self.trace else { return };
        let cancelled = (self.outcome_of_silence(), Some("Cancelled".to_owned()));
        let (outcome, error) = self.ending.take().unwrap_or(cancelled);
        trace.add(Attempt {
            gateway: Some(self.connection.sockets.endpoint.host.clone()),
            last_byte_ns: self.end_sent.map(Into::into),
            end_mark_ns: self.end_sent.map(Into::into),
            bytes_sent: self.bytes_sent,
            outcome,
            error,
            ..Attempt::never_sent(self.connection.place, self.started)
        });
    }
}

impl From<Failure> for Fault {
    fn from(failure: Failure) -> Self {
        Self::Final(failure)
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Passing(error.to_string())
    }
}

impl From<hyper::Error> for Fault {
    fn from(error: hyper::Error) -> Self {
        Self::Passing(error.to_string())
    }
}
