//! A client that sends whatever frames it is told to, over real TLS.

use std::collections::VecDeque;

use bytes::Bytes;
use keelhaul_mux::{Code, tls};
use keelhaul_wire::{Content, Decoder, StreamId};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::support::{Peer, within};

pub(crate) type Body = Content<Vec<u8>>;
pub(crate) type Frame = keelhaul_wire::Frame<Vec<u8>>;
type Tls = TlsStream<TcpStream>;

pub(crate) fn encode(frames: impl IntoIterator<Item = (u32, Body)>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (stream, content) in frames {
        Frame { stream: StreamId(stream), content }.encode_whole(&mut bytes);
    }
    bytes
}

pub(crate) fn open(request: &'static str) -> Body {
    Content::Open { drawn: 0, credit: 0, request: request.into(), is_reserved: false }
}

pub(crate) fn close(code: Code) -> Body {
    Content::Close { code, payload: Bytes::new() }
}

pub(crate) fn one_byte_block() -> Body {
    Content::Data { checksum: 0, block: vec![0] }
}

pub(crate) async fn connect_tls(peer: &Peer) -> Tls {
    let connector = TlsConnector::from(tls::client_config(&peer.trust, None).unwrap());
    let tcp = TcpStream::connect(&peer.address).await.unwrap();
    tcp.set_nodelay(true).unwrap();
    connector.connect("test".try_into().unwrap(), tcp).await.unwrap()
}

pub(crate) struct Frames<R> {
    reader: R,
    decoder: Decoder<Vec<u8>>,
    decoded: VecDeque<Frame>,
}

impl<R: AsyncRead + Unpin> Frames<R> {
    pub(crate) fn new(reader: R) -> Self {
        Self { reader, decoder: Decoder::default(), decoded: VecDeque::new() }
    }

    pub(crate) fn reader(&mut self) -> &mut R {
        &mut self.reader
    }

    /// `None` once the socket has ended, in whatever way.
    pub(crate) async fn next(&mut self) -> Option<Frame> {
        while self.decoded.is_empty() {
            let mut bytes = Vec::with_capacity(32 * 1024);
            self.reader.read_buf(&mut bytes).await.ok().filter(|&length| length > 0)?;
            let mut rest = &bytes[..];
            while let Some(frame) = self.decoder.decode(&mut rest).unwrap() {
                self.decoded.push_back(frame);
            }
        }
        self.decoded.pop_front()
    }

    /// The code of the GOAWAY that ends the connection, whatever comes before it.
    async fn verdict(&mut self) -> Code {
        loop {
            if let Content::GoAway { code, .. } = self.next().await.expect("a GOAWAY").content {
                assert_eq!(self.next().await, None);
                return code;
            }
        }
    }
}

pub(crate) struct Raw {
    frames: Frames<ReadHalf<Tls>>,
    writer: WriteHalf<Tls>,
    /// The last stream that the server has said may be opened.
    pub(crate) limit: u32,
}

impl Raw {
    /// Has done the TLS handshake and no more.
    pub(crate) async fn anonymous(peer: &Peer) -> Self {
        let (reader, writer) = tokio::io::split(connect_tls(peer).await);
        Self { frames: Frames::new(reader), writer, limit: 0 }
    }

    /// Has been welcomed, and has `slots` slots.
    pub(crate) async fn connect(peer: &Peer, slots: u32) -> Self {
        let mut raw = Self::anonymous(peer).await;
        raw.send([(0, Content::Hello("raw".into()))]).await;
        assert!(matches!(raw.next().await.content, Content::Welcome(_)));
        raw.send([(0, Content::WantSlots(StreamId(slots)))]).await;
        while raw.limit < slots {
            raw.next().await;
        }
        raw
    }

    pub(crate) async fn send(&mut self, frames: impl IntoIterator<Item = (u32, Body)>) {
        assert!(self.write(&encode(frames)).await);
    }

    /// Returns whether the connection still took them.
    pub(crate) async fn write(&mut self, bytes: &[u8]) -> bool {
        self.writer.write_all(bytes).await.is_ok() && self.writer.flush().await.is_ok()
    }

    /// The next frame. A ping is answered, as if every take-back had been obeyed.
    pub(crate) async fn next(&mut self) -> Frame {
        let frame = within(self.frames.next()).await.expect("the connection is open");
        match frame.content {
            Content::Ping(number) => self.send([(0, Content::Pong(number))]).await,
            Content::Slots(limit) => self.limit = limit.0,
            _ => {}
        }
        frame
    }

    /// The next frame about `stream`.
    pub(crate) async fn next_on(&mut self, stream: u32) -> Body {
        within(async {
            loop {
                let frame = self.next().await;
                if frame.stream.0 == stream {
                    return frame.content;
                }
            }
        })
        .await
    }

    /// Asks for a stream's first credit, and says how much came.
    pub(crate) async fn ask(&mut self, stream: u32, blocks: u32) -> u64 {
        self.send([(stream, Content::Want { granted: 0, blocks })]).await;
        match self.next_on(stream).await {
            Content::WindowUpdate { granted, .. } => granted,
            other => panic!("{other:?} is no grant"),
        }
    }

    /// Waits until the server has read everything so far, and replied to it.
    pub(crate) async fn sync(&mut self) {
        self.send([(0, Content::Ping(1))]).await;
        while self.next().await.content != Content::Pong(1) {}
    }

    pub(crate) async fn verdict(mut self) -> Code {
        within(self.frames.verdict()).await
    }

    /// Sends `bytes` again and again, until the server gives its verdict.
    pub(crate) async fn flood(mut self, bytes: &[u8]) -> Code {
        let flood = async {
            while self.writer.write_all(bytes).await.is_ok() {
                tokio::task::yield_now().await;
            }
            std::future::pending().await
        };
        within(async {
            tokio::select! {
                code = self.frames.verdict() => code,
                never = flood => never,
            }
        })
        .await
    }
}
