//! What a link to a storage node keeps open: a connection for bulk, or a line for small requests.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_mux::{Connection, Dialer, Line};

/// The methods are those of a [`Connection`].
pub(crate) trait Channel: Clone + Send + Sync + 'static {
    fn dial(
        dialer: &Dialer,
        address: &str,
        name: &str,
    ) -> impl Future<Output = Result<Self, keelhaul_mux::Error>> + Send;
    fn wake(&self, dialer: &Dialer) -> impl Future<Output = ()> + Send;
    fn closed(&self) -> impl Future<Output = keelhaul_mux::Error> + Send;
    fn rest(&self);
    fn is_usable(&self) -> bool;
    fn silence(&self) -> Duration;
    fn open_requests(&self) -> usize;
}

impl Channel for Connection {
    async fn dial(dialer: &Dialer, address: &str, name: &str) -> Result<Self, keelhaul_mux::Error> {
        let (connection, _) = dialer.dial(address, name, Bytes::new()).await?;
        connection.pace();
        Ok(connection)
    }

    async fn wake(&self, dialer: &Dialer) {
        dialer.wake(self).await;
    }

    async fn closed(&self) -> keelhaul_mux::Error {
        self.closed().await
    }

    fn rest(&self) {
        self.rest();
    }

    fn is_usable(&self) -> bool {
        self.is_usable()
    }

    fn silence(&self) -> Duration {
        self.silence()
    }

    fn open_requests(&self) -> usize {
        self.open_streams()
    }
}

impl Channel for Line {
    async fn dial(dialer: &Dialer, address: &str, name: &str) -> Result<Self, keelhaul_mux::Error> {
        dialer.dial_line(address, name, Bytes::new()).await
    }

    async fn wake(&self, dialer: &Dialer) {
        dialer.wake_line(self).await;
    }

    async fn closed(&self) -> keelhaul_mux::Error {
        self.closed().await
    }

    fn rest(&self) {
        self.rest();
    }

    fn is_usable(&self) -> bool {
        self.is_usable()
    }

    fn silence(&self) -> Duration {
        self.silence()
    }

    fn open_requests(&self) -> usize {
        self.open_calls()
    }
}
