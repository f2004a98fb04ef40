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
}

/// Serves until it is dropped.
pub(crate) async fn serve(listener: TcpListener, endpoint_state: Arc<EndpointState>) {
    let answer = move |request: http::Request, permit: Arc<keelhaul_mux::Permit>| {
        let endpoint_state = endpoint_state.clone();
        async move {
            // Some metrics are worked out when they are asked for, which must not hold up any stream.
            let page = move || endpoint_state.page(request.uri().path());
            let page = permit.protect(tokio::task::spawn_blocking(page)).await;
            page.unwrap_or_else(|_| response(StatusCode::INTERNAL_SERVER_ERROR, TEXT, "failed\n"))
        }
    };
    http::serve(listener, CONNECTION_LIFETIME, answer).await;
}

impl EndpointState {
    fn page(&self, path: &str) -> Response {
        match path {
            "/metrics" => {
                let mut text = String::new();
                match prometheus_client::encoding::text::encode(&mut text, &self.registry.lock()) {
                    Ok(()) => response(StatusCode::OK, OPEN_METRICS, text),
                    Err(_) => response(StatusCode::INTERNAL_SERVER_ERROR, TEXT, "bad metric\n"),
                }
            }
            "/healthz" => response(StatusCode::OK, TEXT, "alive\n"),
            "/readyz" if self.ready.get() == 1 => response(StatusCode::OK, TEXT, "ready\n"),
            "/readyz" => response(StatusCode::SERVICE_UNAVAILABLE, TEXT, "not ready\n"),
            _ => response(StatusCode::NOT_FOUND, TEXT, "try /metrics, /healthz or /readyz\n"),
        }
    }
}
