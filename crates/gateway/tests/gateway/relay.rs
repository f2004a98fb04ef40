//! A TCP relay in front of a storage node, which makes it look paused or dead.

use std::net::SocketAddr;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum State {
    Running,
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
    let mut copy =
        Box::pin(tokio::io::copy_bidirectional_with_sizes(&mut near, &mut far, 1 << 18, 1 << 18));
    loop {
        let state = *states.borrow_and_update();
        if state == State::Dead {
            return;
        }
        tokio::select! {
            biased;
            Ok(()) = states.changed() => {}
            _ = &mut copy, if state == State::Running => return,
            else => return,
        }
    }
}
