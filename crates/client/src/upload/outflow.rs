//! Counts the blocks that leave as an upload's progress.

use std::pin::pin;

use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_mux::Place;
use tokio::time::{Instant, timeout_at};

use crate::error::Fault;
use crate::operation::timed_out;
use crate::retry::Retry;
use crate::timing::ANSWER_TIME;

/// While the gateway's network is full, an upload's earlier blocks wait there, and it hears nothing of them. A wait
/// then gets its timeout so many times again. With no bound, a disk that has hung would never fail it.
const MOST_REPRIEVES: u8 = 5;

pub(super) struct Outflow<'a> {
    pub(super) retry: &'a mut Retry,
    pub(super) place: Place,
    /// The body has been handed to the stream up to here.
    pub(super) queued_to: u64,
    /// The furthest that it has left, in any attempt.
    pub(super) gone: &'a mut u64,
}

impl Outflow<'_> {
    /// Waits for something that the gateway owes us. On a slow link, the queue may take longer than
    /// the timeout to drain, so this looks at it now and then.
    pub(super) fn wait<T, E: Into<Fault>>(
        &mut self,
        what: &'static str,
        future: impl Future<Output = Result<T, E>>,
    ) -> impl Future<Output = Result<T, Fault>> {
        self.wait_on(what, future, Place::is_network_full)
    }

    async fn wait_on<T, E: Into<Fault>>(
        &mut self,
        what: &'static str,
        future: impl Future<Output = Result<T, E>>,
        is_network_full: impl Fn(&Place) -> bool,
    ) -> Result<T, Fault> {
        let (mut future, mut since) = (pin!(future), Instant::now());
        let mut queued = self.look(0, &mut since);
        // A small body is never held back.
        let mut reprieves = 0..if self.queued_to > SMALL_BYTES { MOST_REPRIEVES } else { 0 };
        loop {
            let limit = self.retry.limit();
            let until = if queued > 0 { limit.min(Instant::now() + ANSWER_TIME) } else { limit };
            let result =
                timeout_at(until, &mut future).await.ok().transpose().map_err(Into::into)?;
            if queued > 0 {
                queued = self.look(queued, &mut since);
            }
            match result {
                Some(value) => {
                    // Credit may come before the next block leaves, and shows as well that they move.
                    if queued > 0 {
                        self.retry.catch_up(since);
                    }
                    return Ok(value);
                }
                None if Instant::now() < self.retry.limit() => {}
                None if is_network_full(&self.place) && reprieves.next().is_some() => {
                    self.retry.allow(self.retry.timeout());
                }
                None => return Err(timed_out(what).into()),
            }
        }
    }

    /// Credits what has left `since` so many blocks were `queued`, of this stream's or of those that
    /// it waits behind. Says how many are queued now.
    fn look(&mut self, queued: u32, since: &mut Instant) -> u32 {
        let now_queued = self.place.queued();
        let gone = self.queued_to.saturating_sub(u64::from(now_queued) * BLOCK_SIZE as u64);
        if gone > *self.gone {
            *self.gone = gone;
            self.retry.progress();
        } else if now_queued < queued || self.place.moved_at() > Some(*since) {
            self.retry.catch_up(*since);
        } else {
            return now_queued;
        }
        *since = Instant::now();
        now_queued
    }
}

#[cfg(test)]
mod tests {
    use std::future::pending;
    use std::sync::Arc;
    use std::time::Duration;

    use bytes::Bytes;
    use keelhaul_mux::{
        Admitted, Budget, Code, Config, Dialer, Hello, LocalListener, Open, Server, ServerStream,
        Service,
    };
    use rustls::server::ResolvesServerCertUsingSni;
    use rustls::{ClientConfig, RootCertStore, ServerConfig};
    use tokio::time::sleep;

    use super::*;
    use crate::retry::Limits;

    const SECOND: Duration = Duration::from_secs(1);

    struct Deaf;

    impl Service for Deaf {
        type Session = ();

        fn admit(&self, _: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
            Ok(Admitted { tenant: String::new(), session: (), welcome: Bytes::new() })
        }

        async fn serve(self: Arc<Self>, _: Arc<()>, _: Bytes, stream: ServerStream) {
            stream.closed().await;
        }
    }

    async fn connect() -> (keelhaul_mux::Connection, Budget) {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let tls = ServerConfig::builder_with_provider(provider.clone());
        let tls = tls.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
        let tls = tls.with_cert_resolver(Arc::new(ResolvesServerCertUsingSni::new())).into();
        let server = Server { tls, budget: Budget::new(64 << 20), config: Config::default() };
        let (local, address) = LocalListener::bind();
        let listeners = (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), local);
        tokio::spawn(
            async move { server.serve_with(listeners, Deaf.into(), pending::<()>()).await },
        );
        let tls =
            ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let tls = tls.unwrap().with_root_certificates(RootCertStore::empty());
        let (tls, budget) = (tls.with_no_client_auth().into(), Budget::new(64 << 20));
        let dialer = Dialer { tls, budget, config: Config::default() };
        (dialer.dial_local(&address, Bytes::new()).await.unwrap().0, dialer.budget)
    }

    #[tokio::test(start_paused = true)]
    async fn p5_j_waits_that_are_answered_before_a_block_leaves_do_not_add_up() {
        let (connection, budget) = connect().await;
        let stream = connection.open(Open::new("put")).await.unwrap();
        let account = budget.account("").child();
        while stream.queued() == 0 {
            let mut page = account.lease(1).await.page().unwrap();
            page.extend(&[0; BLOCK_SIZE]);
            stream.send(page.into_block(0)).unwrap();
            sleep(SECOND).await;
        }
        let retry = &mut Retry::new(Limits { timeout: 3 * SECOND, deadline: None });
        let mut outflow = Outflow { retry, place: stream.place(), queued_to: 0, gone: &mut 0 };
        let answer_after = async |time| {
            sleep(time).await;
            Ok::<_, Fault>(())
        };
        for _ in 0..5 {
            assert!(outflow.wait("credit", answer_after(2 * SECOND)).await.is_ok());
        }
        assert!(outflow.wait("credit", answer_after(4 * SECOND)).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn t_72_a_wait_lasts_up_to_six_timeouts_while_the_gateways_network_is_full() {
        let large = SMALL_BYTES + 1;
        let cases = [(large, 0, 3), (large, 7, 9), (large, 100, 18), (SMALL_BYTES, 100, 3)];
        for (queued_to, full_for, lasts) in cases {
            let began = Instant::now();
            let retry = &mut Retry::new(Limits { timeout: 3 * SECOND, deadline: None });
            let mut outflow = Outflow { retry, place: Place::default(), queued_to, gone: &mut 0 };
            let is_full = |_: &Place| began.elapsed() < full_for * SECOND;
            assert!(
                outflow.wait_on("credit", pending::<Result<(), Fault>>(), is_full).await.is_err()
            );
            assert_eq!(began.elapsed(), lasts * SECOND);
        }
    }
}
