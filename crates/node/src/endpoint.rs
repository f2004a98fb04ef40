//! The plain HTTP endpoint for monitoring: `/metrics`, `/healthz` and `/readyz`.

use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use keelhaul_env::net::TcpListener;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::http::{self, Response, response};

/// Shorter frees an idle socket's place sooner, and cuts off the scrapes of a busy node.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(5);

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const TEXT: &str = "text/plain; charset=utf-8";

/// What the endpoint shows.
#[derive(Default)]
pub(crate) struct EndpointState {
    pub(crate) registry: Mutex<Registry>,
    /// 1 or 0.
    pub(crate) ready: Gauge,
    /// Its [`signature`](crate::signature).
    pub(crate) signature: String,
}

/// Serves until it is dropped.
pub(crate) async fn serve(listener: TcpListener, endpoint_state: Arc<EndpointState>) {
    let turn = Arc::new(tokio::sync::Mutex::new(()));
    let answer = move |request: http::Request, permit: Arc<keelhaul_mux::Permit>| {
        let (endpoint_state, turn) = (endpoint_state.clone(), turn.clone());
        async move {
            let signed = |word| format!("{word}\n{}", endpoint_state.signature);
            match request.uri().path() {
                "/metrics" => permit.protect(endpoint_state.metrics(turn)).await,
                "/healthz" => response(StatusCode::OK, TEXT, signed("alive")),
                "/readyz" if endpoint_state.ready.get() == 1 => {
                    response(StatusCode::OK, TEXT, signed("ready"))
                }
                "/readyz" => response(StatusCode::SERVICE_UNAVAILABLE, TEXT, "not ready\n"),
                _ => response(StatusCode::NOT_FOUND, TEXT, "try /metrics, /healthz or /readyz\n"),
            }
        }
    };
    http::serve(listener, CONNECTION_LIFETIME, answer).await;
}

impl EndpointState {
    /// Some metrics are worked out when they are asked for, which must not hold up any stream. A
    /// blocking job cannot be cancelled, so it keeps the `turn` itself. Scrapes whose peers hang up
    /// then leave one job behind at most.
    async fn metrics(self: Arc<Self>, turn: Arc<tokio::sync::Mutex<()>>) -> Response {
        let turn = turn.lock_owned().await;
        let encode = move || {
            let (_turn, mut text) = (turn, String::new());
            prometheus_client::encoding::text::encode(&mut text, &self.registry.lock())
                .map(|()| text)
        };
        match tokio::task::spawn_blocking(encode).await {
            Ok(Ok(text)) => response(StatusCode::OK, OPEN_METRICS, text),
            _ => response(StatusCode::INTERNAL_SERVER_ERROR, TEXT, "bad metric\n"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::{Ipv4Addr, TcpStream};

    use tokio::time::timeout;

    use super::*;

    #[test]
    fn s_8_abandoned_scrapes_leave_no_work_behind() {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime =
            runtime.worker_threads(1).max_blocking_threads(2).enable_all().build().unwrap();
        let _context = runtime.enter();
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0).into(), 128).unwrap();
        let (address, state) = (listener.local_addr().unwrap(), Arc::<EndpointState>::default());
        runtime.spawn(serve(listener, state.clone()));
        let is_alive = || http::get(address, "/healthz", Duration::from_secs(60)).is_ok();

        // No scrape can end while this is held, so each job that is left behind keeps a thread.
        let _registry = state.registry.lock();
        for _ in 0..20 {
            let mut stranger = TcpStream::connect(address).unwrap();
            stranger.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
            assert!(is_alive(), "/healthz waits behind the scrapes");
        }
        let other_work = timeout(Duration::from_secs(60), tokio::task::spawn_blocking(|| ()));
        assert!(runtime.block_on(other_work).is_ok(), "the scrapes have taken every thread");
    }
}
