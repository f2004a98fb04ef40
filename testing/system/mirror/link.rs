//! A link to a site's gateways that can be cut, or can hold bytes back and deliver them late.

use std::io;
use std::path::PathBuf;

use keelhaul_client::Config;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::sites::Site;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum State {
    Up,
    /// Every connection is closed.
    Cut,
    /// So many more bytes get to the gateways, and the rest wait.
    HeldAfter(usize),
}

pub(crate) struct Link {
    /// For a client that has no other way.
    pub(crate) config: PathBuf,
    state: watch::Sender<State>,
}

impl Link {
    pub(crate) async fn to(site: &Site) -> Self {
        let (state, mut ends) = (watch::Sender::new(State::Up), Vec::new());
        let Config { gateways, ca, token, .. } = Config::load(site.config()).unwrap();
        for gateway in gateways {
            let (listener, state) =
                (TcpListener::bind("127.0.0.1:0").await.unwrap(), state.clone());
            ends.push(listener.local_addr().unwrap().to_string());
            tokio::spawn(async move {
                while let Ok((near, _)) = listener.accept().await {
                    tokio::spawn(carry(near, gateway.clone(), state.clone()));
                }
            });
        }
        let config = site.cluster.dir().join(format!("through-{}.toml", ends[0]));
        let text = format!("gateways = {ends:?}\nca = {ca:?}\ntoken = {token:?}\ndiscover = false");
        std::fs::write(&config, text).unwrap();
        Self { config, state }
    }

    pub(crate) fn set(&self, state: State) {
        self.state.send_replace(state);
    }

    pub(crate) fn is_holding(&self) -> bool {
        *self.state.borrow() == State::HeldAfter(0)
    }
}

async fn carry(
    mut near: TcpStream,
    gateway: String,
    state: watch::Sender<State>,
) -> io::Result<()> {
    let mut far = TcpStream::connect(gateway).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((mut requests, mut to_client), (mut answers, mut to_gateway)) =
        (near.split(), far.split());
    let until = async |wanted: fn(&State) -> bool| drop(state.subscribe().wait_for(wanted).await);
    let up = async {
        let mut piece = vec![0; 16 << 10];
        while let size @ 1.. = requests.read(&mut piece).await? {
            state.send_if_modified(|state| {
                if let State::HeldAfter(left) = state {
                    *left = left.saturating_sub(size);
                }
                false
            });
            until(|it| *it != State::HeldAfter(0)).await;
            to_gateway.write_all(&piece[..size]).await?;
        }
        to_gateway.shutdown().await
    };
    // What is held still arrives when its sender has gone.
    let down = async {
        _ = tokio::io::copy(&mut answers, &mut to_client).await;
        to_client.shutdown().await
    };
    tokio::select! {
        biased;
        () = until(|it| *it == State::Cut) => Ok(()),
        (up, down) = futures::future::join(up, down) => up.and(down),
    }
}
