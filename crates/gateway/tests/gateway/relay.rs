//! A TCP relay in front of a storage node, which makes it look slow, paused or dead.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum State {
    Running,
    /// Each connection carries at most so many MB a second in each direction.
    Slow(u64),
    /// Connections stay open, and nothing passes.
    Paused,
    /// Connections are closed.
    Dead,
}

pub(crate) struct Relay {
    pub(crate) address: SocketAddr,
    pub(crate) target: SocketAddr,
    state: watch::Sender<State>,
}

impl Relay {
    pub(crate) async fn to(target: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let (state, states) = watch::channel(State::Running);
        tokio::spawn(async move {
            while let Ok((near, _)) = listener.accept().await {
                tokio::spawn(carry(near, target, states.clone()));
            }
        });
        Self { address, target, state }
    }

    pub(crate) fn set(&self, state: State) {
        self.state.send_replace(state);
    }
}

async fn carry(mut near: TcpStream, target: SocketAddr, mut states: watch::Receiver<State>) {
    let Ok(mut far) = TcpStream::connect(target).await else { return };
    near.set_nodelay(true).and(far.set_nodelay(true)).unwrap();
    let ((from_near, to_near), (from_far, to_far)) = (near.split(), far.split());
    let mut copy = Box::pin(futures::future::try_join(
        pass(from_near, to_far, states.clone()),
        pass(from_far, to_near, states.clone()),
    ));
    loop {
        let state = *states.borrow_and_update();
        if state == State::Dead {
            return;
        }
        tokio::select! {
            biased;
            Ok(()) = states.changed() => {}
            _ = &mut copy, if state != State::Paused => return,
            else => return,
        }
    }
}

async fn pass(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    states: watch::Receiver<State>,
) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 18];
    while let count @ 1.. = from.read(&mut buffer).await? {
        let state = *states.borrow();
        if let State::Slow(rate) = state {
            tokio::time::sleep(Duration::from_micros(count as u64 / rate)).await;
        }
        to.write_all(&buffer[..count]).await?;
    }
    to.shutdown().await
}
