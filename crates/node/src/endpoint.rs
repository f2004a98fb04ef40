//! The plain HTTP endpoint for monitoring: `/metrics`, `/healthz`, `/servez`, `/readyz`, `/startz` and `/version`.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use hyper::StatusCode;
use hyper::header::{AUTHORIZATION, HeaderValue};
use keelhaul_env::net::TcpListener;
use keelhaul_model::chunk::Program;
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::http::{self, Response, response};
use crate::metrics::{read_token, without_names};
use crate::next_start;

/// Shorter frees an idle socket's place sooner, and cuts off the scrapes of a busy node.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(5);

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const TEXT: &str = "text/plain; charset=utf-8";

const PATHS: &str = "try /metrics, /healthz, /servez, /readyz, /startz or /version\n";

type Refusal = (StatusCode, &'static str);
const BAD_METRIC: Refusal = (StatusCode::INTERNAL_SERVER_ERROR, "bad metric\n");
const NO_TOKEN: Refusal = (StatusCode::INTERNAL_SERVER_ERROR, "cannot read metrics_token_file\n");
const WRONG_TOKEN: Refusal = (StatusCode::UNAUTHORIZED, "that is not the token for metrics\n");

/// What the endpoint shows.
#[derive(Default)]
pub(crate) struct EndpointState {
    pub(crate) registry: Mutex<Registry>,
    /// 1 or 0.
    pub(crate) serving: Gauge,
    /// 1 while it may lack data that it should hold.
    pub(crate) catching_up: Gauge,
    /// Holds what a scrape must show to be given the names of tenants and buckets.
    pub(crate) token_file: Mutex<Option<PathBuf>>,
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
            let refusal = |why| response(StatusCode::SERVICE_UNAVAILABLE, TEXT, why);
            let shown = request.headers().get(AUTHORIZATION).cloned();
            match request.uri().path() {
                "/metrics" => permit.protect(endpoint_state.metrics(shown, turn)).await,
                "/healthz" => response(StatusCode::OK, TEXT, signed("alive")),
                "/servez" | "/readyz" if endpoint_state.serving.get() == 0 => {
                    refusal("not ready\n")
                }
                "/servez" => response(StatusCode::OK, TEXT, signed("serving")),
                "/readyz" if endpoint_state.catching_up.get() == 1 => refusal("catching up\n"),
                "/readyz" => response(StatusCode::OK, TEXT, signed("ready")),
                // The reason may quote a file of keys, so only the log has it.
                "/startz" if next_start::obstacle().is_some() => {
                    response(StatusCode::SERVICE_UNAVAILABLE, TEXT, signed("could not start"))
                }
                "/startz" => response(StatusCode::OK, TEXT, signed("could start")),
                "/version" => {
                    let Program { release, commit, level, .. } = Program::own();
                    let text =
                        serde_json::json!({ "release": release, "commit": commit, "level": level });
                    response(StatusCode::OK, "application/json", format!("{text}\n"))
                }
                _ => response(StatusCode::NOT_FOUND, TEXT, PATHS),
            }
        }
    };
    http::serve(listener, CONNECTION_LIFETIME, answer).await;
}

impl EndpointState {
    /// Some metrics are worked out when they are asked for, which must not hold up any stream. A
    /// blocking job cannot be cancelled, so it keeps the `turn` itself. Scrapes whose peers hang up
    /// then leave one job behind at most.
    async fn metrics(
        self: Arc<Self>,
        shown: Option<HeaderValue>,
        turn: Arc<tokio::sync::Mutex<()>>,
    ) -> Response {
        let turn = turn.lock_owned().await;
        let page = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            self.page(shown.as_ref())
        });
        match page.await.unwrap_or(Err(BAD_METRIC)) {
            Ok(text) => response(StatusCode::OK, OPEN_METRICS, text),
            Err((status, why)) => response(status, TEXT, why),
        }
    }

    /// One scrape config sends its token to every node, so one that has none ignores it (S-5).
    fn page(&self, shown: Option<&HeaderValue>) -> Result<String, Refusal> {
        let token_file = self.token_file.lock().clone();
        let may_see_names = match shown.zip(token_file) {
            Some((shown, file)) => {
                let wanted = format!("Bearer {}", read_token(&file).map_err(|_| NO_TOKEN)?);
                verify_slices_are_equal(shown.as_bytes(), wanted.as_bytes())
                    .map_err(|_| WRONG_TOKEN)?;
                true
            }
            None => false,
        };
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry.lock())
            .map_err(|_| BAD_METRIC)?;
        Ok(if may_see_names { text } else { without_names(&text) })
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
