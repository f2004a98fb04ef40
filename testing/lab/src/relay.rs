//! A slow link between clients and gateways, which needs no privilege.

#![allow(clippy::unwrap_used, reason = "a test fails by panicking")]

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpSocket;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::time::{Instant, sleep_until};

/// How much one connection sends in its turn.
const PIECE_BYTES: usize = 8 << 10;

/// What waits for the link on each connection, as it would in a router.
const QUEUE_BYTES: u32 = 128 << 10;

/// Carries so many bytes a second each way, which all of its connections share.
#[derive(Clone)]
pub struct SlowLink {
    rate: u32,
    /// When each direction will have carried all that it has been given.
    free_at: [Arc<Mutex<Instant>>; 2],
}

impl SlowLink {
    /// One of `rate` bytes a second.
    pub fn new(rate: u32) -> Self {
        Self { rate, free_at: [(); 2].map(|()| Arc::new(Mutex::new(Instant::now()))) }
    }

    /// An address that leads to `target` over this link, for as long as the runtime lasts.
    pub fn to(&self, target: &str) -> String {
        let (listener, link, target) = (socket(), self.clone(), target.parse().unwrap());
        listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let listener = listener.listen(16).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                let Ok(far) = socket().connect(target).await else { continue };
                let [near, far] = [near, far].map(|it| it.into_split());
                tokio::spawn(link.clone().carry(0, near.0, far.1));
                tokio::spawn(link.clone().carry(1, far.0, near.1));
            }
        });
        address
    }

    async fn carry(
        self,
        direction: usize,
        mut from: OwnedReadHalf,
        mut to: OwnedWriteHalf,
    ) -> io::Result<()> {
        to.as_ref().set_nodelay(true)?;
        let mut piece = vec![0; PIECE_BYTES];
        while let size @ 1.. = from.read(&mut piece).await? {
            let due = {
                let mut free_at = self.free_at[direction].lock();
                *free_at =
                    Instant::now().max(*free_at) + Duration::from_secs(size as u64) / self.rate;
                *free_at
            };
            sleep_until(due).await;
            to.write_all(&piece[..size]).await?;
        }
        Ok(())
    }
}

fn socket() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(QUEUE_BYTES).unwrap();
    socket
}
