//! Frames in and out of a TLS socket.

mod inbox;
mod outbox;

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use keelhaul_env::net::{Figures, TcpStream};
use keelhaul_tls::{Negotiated, Records};
use keelhaul_wire::Frame;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use self::inbox::{Inbox, ReadQuota};
pub(crate) use self::outbox::Batch;
use self::outbox::Outbox;
use crate::Loss;
use crate::batch_size::SMALL_BATCH;
use crate::budget::{Block, Buffer};

/// What a connection is charged, whatever it is doing:
///
/// | KiB | |
/// |---|---|
/// | 24 | TLS keys and state, and this crate's, with its tables of streams |
/// | 42 | one incoming TLS record, and one unfinished block or message |
/// | 36 | a small batch, encrypted and waiting for the kernel |
/// | 54 | the kernel's socket, with one and a half such batches in it |
/// | 4 | one stream slot |
///
/// What waits in the kernel's receive queue was sent on credit, and is paid for by that.
pub const CONNECTION_BYTES: u64 = 160 * 1024;

pub(crate) struct Socket {
    tcp: TcpStream,
    records: Records,
    inbox: Inbox,
    outbox: Outbox,
    /// The kernel may be keeping the end of the last batch for the next.
    has_part: bool,
}

impl Socket {
    /// Also returns the protocol that was agreed on.
    pub(crate) async fn connect(
        address: &str,
        name: ServerName<'static>,
        tls: Arc<ClientConfig>,
    ) -> Result<(Self, Vec<u8>), Loss> {
        let mut tcp = TcpStream::connect(address).await?;
        tune(&tcp)?;
        let agreed = keelhaul_tls::connect(&mut tcp, tls, name).await?;
        Self::new(tcp, agreed)
    }

    /// Also returns that protocol, and the peer's certificate if it showed one.
    pub(crate) async fn accept(
        mut tcp: TcpStream,
        tls: Arc<ServerConfig>,
    ) -> Result<(Self, Vec<u8>, Option<CertificateDer<'static>>), Loss> {
        tune(&tcp)?;
        let mut agreed = keelhaul_tls::accept(&mut tcp, tls).await?;
        let certificate = agreed.certificate.take();
        Self::new(tcp, agreed).map(|(socket, protocol)| (socket, protocol, certificate))
    }

    fn new(tcp: TcpStream, agreed: Negotiated) -> Result<(Self, Vec<u8>), Loss> {
        let (records, protocol) = (agreed.records, agreed.protocol.ok_or(Loss::WrongProtocol)?);
        Ok((Self::of(tcp, records), protocol))
    }

    fn of(tcp: TcpStream, records: Records) -> Self {
        Self { tcp, records, inbox: Inbox::default(), outbox: Outbox::default(), has_part: false }
    }

    /// Adds whole frames to `frames`. It is ready when its quota is used up and more may be waiting.
    /// The peer has `credit` for so many blocks.
    pub(crate) fn poll_read(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame<Buffer>>,
        credit: u64,
    ) -> Poll<Result<(), Loss>> {
        self.poll_frames(cx, frames, ReadQuota::with_credit(credit))
    }

    /// Whether any byte has come since the last call.
    pub(crate) fn has_heard(&mut self) -> bool {
        std::mem::take(&mut self.inbox.has_heard)
    }

    /// Has the kernel note when bytes arrive, and says whether it will.
    pub(crate) fn note_arrivals(&mut self) -> bool {
        self.inbox.is_timed = self.tcp.note_arrivals();
        self.inbox.is_timed
    }

    /// When the last of the bytes that have just been read arrived, if that is known.
    pub(crate) fn take_arrival(&mut self) -> Option<SystemTime> {
        self.inbox.arrived.take()
    }

    pub(crate) fn figures(&self) -> Option<Figures> {
        self.tcp.figures()
    }

    fn poll_frames(
        &mut self,
        cx: &mut Context<'_>,
        frames: &mut Vec<Frame<Buffer>>,
        quota: ReadQuota,
    ) -> Poll<Result<(), Loss>> {
        let read = self.inbox.poll_read(cx, &mut self.tcp, &mut self.records, frames, quota);
        if self.records.has_refused()
            && let Ok(alert) = self.records.last_alert()
        {
            // It is tried once. A peer that sends bad records and does not read is not waited for.
            self.outbox.append(&alert);
            let _ = self.poll_flush(cx);
        }
        read
    }

    /// Reads exactly one frame, while no driver is running.
    pub(crate) async fn read_one(&mut self) -> Result<Frame<Buffer>, Loss> {
        let mut frames = Vec::new();
        poll_fn(|cx| {
            let read = self.poll_frames(cx, &mut frames, ReadQuota::ONE_FRAME)?;
            if read.is_ready() && frames.is_empty() {
                // All handshakes share one task, which one peer must not keep.
                cx.waker().wake_by_ref();
            }
            frames.pop().map_or(Poll::Pending, |frame| Poll::Ready(Ok(frame)))
        })
        .await
    }

    /// Encrypts a batch and empties it, which frees its pages. What the kernel does not take at
    /// once waits for [`poll_flush`](Self::poll_flush). A full batch must be followed at once by another, or by a
    /// [`push`](Self::push).
    pub(crate) fn write(&mut self, batch: &mut Batch) -> io::Result<()> {
        self.has_part = batch.is_part();
        self.outbox.write(&self.tcp, &mut self.records, batch, self.has_part)
    }

    /// No batch follows for now.
    pub(crate) fn push(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_part) { self.tcp.push() } else { Ok(()) }
    }

    /// Is ready when all that was written is with the kernel.
    pub(crate) fn poll_flush(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.outbox.poll_flush(cx, &mut self.tcp)
    }

    /// Writes one frame, while no driver is running.
    pub(crate) async fn write_one(&mut self, frame: Frame<Block>) -> io::Result<()> {
        let mut batch = Batch::default();
        batch.push(frame);
        self.outbox.write(&self.tcp, &mut self.records, &mut batch, false)?;
        poll_fn(|cx| self.poll_flush(cx)).await
    }

    /// For a line, once the hello has been answered.
    pub(crate) fn into_parts(self) -> (TcpStream, Records) {
        (self.tcp, self.records)
    }

    /// Has the current runtime watch the socket, in place of the one that did.
    pub(crate) fn move_here(&mut self) -> io::Result<()> {
        self.tcp.move_here()
    }

    /// Keeps the kernel's queue in proportion to the size of a batch.
    pub(crate) fn fit_batches(&mut self, size: usize) -> io::Result<()> {
        self.tcp.limit_unsent(size / 2)
    }

    /// Closes this direction, and reads on until the peer closes the other. Closing with unread
    /// data would reset the connection, and could lose what was written last.
    pub(crate) async fn close(&mut self) -> io::Result<()> {
        poll_fn(|cx| self.poll_flush(cx)).await?;
        self.tcp.write_all(&self.records.last_alert()?).await?;
        self.tcp.shutdown().await?;
        let mut unwanted = vec![0; 16 * 1024];
        while self.tcp.read(&mut unwanted).await? > 0 {}
        Ok(())
    }
}

const LOCAL_ROUND_TRIP: Duration = Duration::from_micros(500);

fn tune(tcp: &TcpStream) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    // On a local network BBR costs the sender more CPU, and fills the queue of a link that has just
    // become slow. Further away the host knows best. See journal/moving-transfers.md.
    tcp.prefer_congestion_control("cubic", LOCAL_ROUND_TRIP);
    tcp.limit_unsent(SMALL_BATCH / 2)
}

#[cfg(test)]
mod tests {
    use keelhaul_tls::{self as tls, MAX_OVERHEAD};
    use keelhaul_wire::Content;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// The two ends of a TLS session: a server's, and its client's.
    pub(super) async fn pair() -> [Records; 2] {
        let own = rcgen::generate_simple_self_signed(["test".to_owned()]).unwrap();
        let (pem, key) = (own.cert.pem(), own.signing_key.serialize_pem());
        let identity = tls::Identity::from_pem(pem.as_bytes(), key.as_bytes()).unwrap();
        let trust = tls::Trust::from_pem(pem.as_bytes()).unwrap();
        let (mut near, mut far) = tokio::io::duplex(4096);
        let (server, client) = tokio::join!(
            tls::accept(&mut near, tls::server_config(&identity, None).unwrap()),
            tls::connect(
                &mut far,
                tls::client_config(&trust, None).unwrap(),
                "test".try_into().unwrap()
            ),
        );
        [server, client].map(|end| end.unwrap().records)
    }

    #[tokio::test]
    async fn p5_l_a_flood_of_tiny_frames_is_not_read_ahead_beyond_the_connections_charge() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (tcp, [records, mut theirs]) = (listener.accept().await.unwrap().0, pair().await);
        let (mut ping, mut bytes) = (Vec::new(), Vec::new());
        let _ = Frame::<Block>::connection(Content::Ping(1)).encode(&mut ping);
        while bytes.len() < 48 * 1024 {
            let mut record = [0; 16 + MAX_OVERHEAD];
            let size = theirs.seal(&ping, &mut record).unwrap();
            bytes.extend(&record[..size]);
        }
        peer.write_all(&bytes).await.unwrap();
        while tcp.peek(&mut bytes).await.unwrap() < bytes.len() {}

        let mut socket = Socket::of(tcp.into(), records);
        poll_fn(|cx| socket.poll_read(cx, &mut Vec::new(), 0)).await.unwrap();
        assert!(socket.inbox.kept.len() < 17 * 1024, "{}", socket.inbox.kept.len());
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn only_a_full_batch_of_blocks_waits_to_fill_its_packet_and_only_until_it_is_pushed() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let page = crate::Budget::new(1 << 20).account("").child().lease(1).await.page();
        let mut page = page.unwrap();
        page.extend(b"a block");
        let block = page.into_block(0);
        let data = || Content::Data { checksum: 0, block: block.clone() };
        for (limit, last, waits) in [
            (1, data(), true),
            (SMALL_BATCH, data(), false),
            (1, Content::End([].as_ref().into()), false),
        ] {
            let _peer = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let (tcp, [records, _]) = (listener.accept().await.unwrap().0, pair().await);
            tcp.writable().await.unwrap();
            let (mut socket, mut batch) = (Socket::of(tcp.into(), records), Batch::default());
            tune(&socket.tcp).unwrap();
            batch.limit = limit;
            for content in [data(), last] {
                batch.push(Frame { stream: keelhaul_wire::StreamId(1), content });
            }
            socket.write(&mut batch).unwrap();
            assert_eq!(socket.has_part, waits);
            socket.push().unwrap();
            assert!(!socket.tcp.has_unsent());
        }
    }

    #[tokio::test]
    async fn p6_b_a_hello_in_tiny_records_lets_other_handshakes_run() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stranger = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (tcp, [records, mut theirs]) = (listener.accept().await.unwrap().0, pair().await);
        let (mut plaintext, mut bytes) = (Vec::new(), Vec::new());
        let hello = Content::Hello(vec![7; 160].into());
        let _ = Frame::<Block>::connection(hello).encode(&mut plaintext);
        for byte in plaintext {
            let mut record = [0; 1 + MAX_OVERHEAD];
            let size = theirs.seal(&[byte], &mut record).unwrap();
            bytes.extend(&record[..size]);
        }
        stranger.write_all(&bytes).await.unwrap();
        // With all of it here, the socket itself gives no cause to wait.
        while tcp.peek(&mut bytes).await.unwrap() < bytes.len() {}

        let mut socket = Socket::of(tcp.into(), records);
        let (mut read, mut polls) = (std::pin::pin!(socket.read_one()), 0);
        let counted = poll_fn(|cx| {
            polls += 1;
            read.as_mut().poll(cx)
        });
        assert!(matches!(counted.await.unwrap().content, Content::Hello(_)));
        assert!(polls >= 10, "{polls}");
    }
}
