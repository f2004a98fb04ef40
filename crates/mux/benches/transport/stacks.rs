//! The same small service on each stack: send or swallow a number of bytes.

use std::ops::Deref;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs, future};

use anyhow::{Context, Result, bail};
use bytes::{Buf, BufMut, Bytes};
use keelhaul_mux::tls::{self, Identity, RecordLayer, Trust};
use keelhaul_mux::{
    Admitted, BLOCK_SIZE, Budget, Code, Config, Connection, Credit, Dialer, Hello, Open, Server,
    ServerStream, Service, Stream,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector, client};

static PAYLOAD: [u8; 256 * 1024] = [0x5a; 256 * 1024];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stack {
    Tls,
    /// Tuned for throughput: 256 KiB frames and 4 MiB windows.
    H2Fast,
    /// Tuned for latency: 16 KiB frames, and a short kernel queue.
    H2Prompt,
    /// Through its blocks, as the gateway uses it.
    Keelhaul,
    /// Through `AsyncRead` and `AsyncWrite`, which copy.
    KeelhaulIo,
    /// Through its blocks, with rustls's record layer.
    KeelhaulRustls,
}

impl Stack {
    fn is_keelhaul(self) -> bool {
        matches!(self, Self::Keelhaul | Self::KeelhaulIo | Self::KeelhaulRustls)
    }

    fn record_layer(self) -> RecordLayer {
        if self == Self::KeelhaulRustls { RecordLayer::Rustls } else { RecordLayer::InPlace }
    }
}

impl FromStr for Stack {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let all = [
            Self::Tls,
            Self::H2Fast,
            Self::H2Prompt,
            Self::Keelhaul,
            Self::KeelhaulIo,
            Self::KeelhaulRustls,
        ];
        all.into_iter().find(|stack| format!("{stack:?}") == name).context("unknown stack")
    }
}

/// One request. An end that has moved its limit stalls for ever, unless the body is whole.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Transfer {
    pub(crate) is_upload: bool,
    pub(crate) size: u64,
    pub(crate) send_limit: u64,
    pub(crate) read_limit: u64,
}

impl Transfer {
    pub(crate) fn download(size: u64) -> Self {
        Self { is_upload: false, size, send_limit: u64::MAX, read_limit: u64::MAX }
    }

    fn encode(self) -> Bytes {
        let mut bytes = vec![u8::from(self.is_upload)];
        [self.size, self.send_limit, self.read_limit].into_iter().for_each(|n| bytes.put_u64(n));
        bytes.into()
    }

    fn decode(mut bytes: Bytes) -> Self {
        let is_upload = bytes.get_u8() == 1;
        let [size, send_limit, read_limit] = std::array::from_fn(|_| bytes.get_u64());
        Self { is_upload, size, send_limit, read_limit }
    }
}

pub(crate) async fn serve(stack: Stack, address: &str, keys: &str, budget: u64) -> Result<()> {
    let identity =
        Identity::from_pem(&fs::read(format!("{keys}/cert"))?, &fs::read(format!("{keys}/key"))?)?;
    let tls = tls::server_config(&identity, None)?;
    let listener = TcpListener::bind(address).await?;
    println!("{}", listener.local_addr()?);
    if stack.is_keelhaul() {
        let tls = stack.record_layer().for_server(tls);
        let server = Server { tls, budget: Budget::new(budget), config: Config::default() };
        server.serve(listener, Arc::new(stack), future::pending::<()>()).await;
        return Ok(());
    }
    let tcp = tune(listener.accept().await?.0, stack)?;
    let mut socket = TlsAcceptor::from(tls).accept(tcp).await?;
    if stack == Stack::Tls {
        while socket.write_all(&PAYLOAD).await.is_ok() {}
    } else {
        let mut builder = h2::server::Builder::new();
        let mut connection = builder.max_send_buffer_size(1 << 20).handshake(socket).await?;
        while let Some(Ok((request, respond))) = connection.accept().await {
            tokio::spawn(serve_h2(stack, request.uri().path()[1..].parse()?, respond));
        }
    }
    future::pending().await
}

fn tune(tcp: TcpStream, stack: Stack) -> Result<TcpStream> {
    tcp.set_nodelay(true)?;
    let _ = socket2::SockRef::from(&tcp).set_tcp_congestion(b"cubic");
    if stack == Stack::H2Prompt {
        socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(16 * 1024)?;
    }
    Ok(tcp)
}

fn h2_frame_size(stack: Stack) -> usize {
    if stack == Stack::H2Fast { 256 * 1024 } else { 16 * 1024 }
}

async fn serve_h2(stack: Stack, size: u64, mut to: h2::server::SendResponse<Bytes>) -> Result<()> {
    let mut body = to.send_response(http::Response::new(()), false)?;
    let mut left = size as usize;
    while left > 0 {
        body.reserve_capacity(left.min(h2_frame_size(stack)));
        let room = future::poll_fn(|cx| body.poll_capacity(cx)).await.context("reset")??;
        let piece = room.min(left).min(PAYLOAD.len());
        left -= piece;
        body.send_data(Bytes::from_static(&PAYLOAD[..piece]), left == 0)?;
    }
    Ok(())
}

impl Service for Stack {
    type Session = ();

    fn admit(&self, _: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        Ok(Admitted { tenant: String::new(), session: (), welcome: Bytes::new() })
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, request: Bytes, mut stream: ServerStream) {
        let (transfer, moved) = (Transfer::decode(request), AtomicU64::new(0));
        let result = match transfer.is_upload {
            true => read(*self, &mut stream, transfer, &moved).await,
            false => send(*self, &mut stream, transfer, &moved).await,
        };
        if result.is_ok() {
            stream.finish(Code::OK, Bytes::new());
        }
    }
}

/// Either end of a stream.
trait End: Deref<Target = Stream> + AsyncRead + AsyncWrite + Unpin {}

impl<T: Deref<Target = Stream> + AsyncRead + AsyncWrite + Unpin> End for T {}

async fn send(stack: Stack, to: &mut impl End, what: Transfer, moved: &AtomicU64) -> Result<()> {
    let mut left = what.size.min(what.send_limit) as usize;
    if stack == Stack::KeelhaulIo {
        while left > 0 {
            let written = to.write(&PAYLOAD[..left.min(PAYLOAD.len())]).await?;
            moved.fetch_add(written as u64, Relaxed);
            left -= written;
        }
        to.flush().await?;
    } else {
        // One block again and again, as the other stacks send one buffer.
        let mut page = to.account().lease(1).await.page().context("an empty lease")?;
        let size = page.extend(&PAYLOAD[..left.min(BLOCK_SIZE)]);
        let block = page.into_block(0);
        while left > 0 {
            let blocks = (to.ready(2).await? as usize).min(left.div_ceil(size));
            (0..blocks).try_for_each(|_| to.send(block.clone()))?;
            moved.fetch_add((blocks * size) as u64, Relaxed);
            left = left.saturating_sub(blocks * size);
        }
    }
    if what.send_limit < what.size {
        bail!(to.closed().await);
    }
    Ok(())
}

async fn read(stack: Stack, from: &mut impl End, what: Transfer, moved: &AtomicU64) -> Result<()> {
    let (mut total, mut blocks) = (0, Vec::new());
    let mut buffer = vec![0; if stack == Stack::KeelhaulIo { 4096 } else { 0 }];
    while total < what.read_limit {
        let size = if stack == Stack::KeelhaulIo {
            from.read(&mut buffer).await?
        } else {
            from.recv_many(&mut blocks, 64).await?;
            blocks.drain(..).map(|block| block.len()).sum()
        };
        if size == 0 {
            return Ok(());
        }
        moved.fetch_add(size as u64, Relaxed);
        total += size as u64;
    }
    bail!(from.closed().await)
}

#[derive(Clone)]
pub(crate) enum Client {
    Tls(Arc<tokio::sync::Mutex<client::TlsStream<TcpStream>>>),
    H2(h2::client::SendRequest<Bytes>),
    Keelhaul(Stack, Connection),
}

impl Client {
    pub(crate) async fn connect(
        stack: Stack,
        to: &str,
        keys: &str,
        budget: &Budget,
    ) -> Result<Self> {
        let tls = tls::client_config(&Trust::from_pem(&fs::read(format!("{keys}/cert"))?)?, None)?;
        if stack.is_keelhaul() {
            let tls = stack.record_layer().for_client(tls);
            let dialer = Dialer { tls, budget: budget.clone(), config: Config::default() };
            return Ok(Self::Keelhaul(stack, dialer.dial(to, "bench", Bytes::new()).await?.0));
        }
        let tcp = tune(TcpStream::connect(to).await?, stack)?;
        let socket = TlsConnector::from(tls).connect("bench".try_into()?, tcp).await?;
        if stack == Stack::Tls {
            return Ok(Self::Tls(Arc::new(socket.into())));
        }
        // A connection window that never binds: the best for h2, though it bounds no memory.
        let (requests, connection) = h2::client::Builder::new()
            .initial_window_size(4 << 20)
            .initial_connection_window_size(1 << 30)
            .max_frame_size(h2_frame_size(stack) as u32)
            .handshake(socket)
            .await?;
        tokio::spawn(connection);
        Ok(Self::H2(requests))
    }

    /// Adds to `moved` as it goes. Only Keelhaul is asked to upload or to stall.
    pub(crate) async fn transfer(self, transfer: Transfer, moved: &AtomicU64) -> Result<()> {
        match self {
            Self::Tls(socket) => {
                let (mut socket, mut buffer) = (socket.lock().await, vec![0; PAYLOAD.len()]);
                while let size @ 1.. = socket.read(&mut buffer).await? {
                    moved.fetch_add(size as u64, Relaxed);
                }
            }
            Self::H2(requests) => {
                let request = http::Request::get(format!("https://bench/{}", transfer.size));
                let (response, _) =
                    requests.ready().await?.send_request(request.body(())?, true)?;
                let mut body = response.await?.into_body();
                while let Some(piece) = body.data().await.transpose()? {
                    moved.fetch_add(piece.len() as u64, Relaxed);
                    body.flow_control().release_capacity(piece.len())?;
                }
            }
            Self::Keelhaul(stack, connection) if transfer.is_upload => {
                let mut stream = connection.open(Open::new(transfer.encode())).await?;
                send(stack, &mut stream, transfer, moved).await?;
                stream.end(Bytes::new());
                stream.answer().await?;
            }
            Self::Keelhaul(stack, connection) => {
                let open = Open { credit: Credit::Window, ..Open::new(transfer.encode()) };
                read(stack, &mut connection.open(open).await?, transfer, moved).await?;
            }
        }
        Ok(())
    }
}
