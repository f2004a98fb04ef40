//! The plain HTTP endpoint for monitoring: `/metrics`, `/healthz` and `/readyz`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use http_body_util::Full;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use keelhaul_env::net::TcpListener;
use keelhaul_mux::{Incoming, accept};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::task::JoinSet;
use tokio::time::timeout;

/// Anyone may connect, so connections are few, small and short.
const MAX_CONNECTIONS: u32 = 64;
const MAX_REQUEST_BYTES: usize = 16 << 10;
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
    let mut incoming = pin!(accept(listener, MAX_CONNECTIONS, CONNECTION_LIFETIME));
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            Some(incoming) = incoming.next() => drop(connections.spawn(answer(incoming, endpoint_state.clone()))),
        }
    }
}

async fn answer(Incoming { socket, permit, .. }: Incoming, endpoint_state: Arc<EndpointState>) {
    let service = service_fn(|request: Request<_>| {
        // Some metrics are worked out when they are asked for, which must not hold up any stream.
        let (endpoint_state, uri) = (endpoint_state.clone(), request.uri().clone());
        permit.protect(tokio::task::spawn_blocking(move || endpoint_state.page(uri.path())))
    });
    let connection = http1::Builder::new()
        .keep_alive(false)
        .max_buf_size(MAX_REQUEST_BYTES)
        .serve_connection(TokioIo::new(socket), service);
    tokio::select! {
        biased;
        served = timeout(CONNECTION_LIFETIME, connection) => if let Ok(Err(error)) = served {
            tracing::debug!(%error, "a monitoring request failed");
        },
        () = permit.evicted() => {}
    }
}

impl EndpointState {
    fn page(&self, path: &str) -> Response<Full<Bytes>> {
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

fn response(
    status: StatusCode,
    content_type: &'static str,
    body: impl Into<Bytes>,
) -> Response<Full<Bytes>> {
    let mut response = Response::new(Full::new(body.into()));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response
}
