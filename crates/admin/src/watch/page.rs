//! The status page's web server. It can only show: the admin token never leaves this process.

use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::Bytes;

use hyper::StatusCode;
use hyper::header::{self, HeaderValue};
use keelhaul_env::net::TcpListener;
use keelhaul_mux::Permit;
use keelhaul_node::http::{self, Request, Response};
use tokio::sync::Mutex;

use super::Watcher;
use crate::timers::REFRESH;

/// Enough for a report from a slow keeper. Longer lets idle sockets keep browsers out for longer.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(45);

/// The page shows names that clients chose. Even if one got through as markup, it could not run.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
                      frame-ancestors 'none'";

struct Site {
    authorization: String,
    latest: Mutex<Latest>,
}

struct Latest {
    watcher: Watcher,
    overview: Option<(Instant, Bytes)>,
}

/// Serves until it is dropped. Only requests that show `key` are told anything of the cluster.
pub async fn serve(listener: TcpListener, watcher: Watcher, key: &str) {
    let latest = Mutex::new(Latest { watcher, overview: None });
    let site = Arc::new(Site { authorization: format!("Bearer {key}"), latest });
    let answer = move |request, permit| site.clone().answer(request, permit);
    http::serve(listener, CONNECTION_LIFETIME, answer).await;
}

impl Site {
    async fn answer(self: Arc<Self>, request: Request, permit: Arc<Permit>) -> Response {
        let shown = request.headers().get(header::AUTHORIZATION).map_or(&[][..], |it| it.as_ref());
        let has_key = verify_slices_are_equal(shown, self.authorization.as_bytes()).is_ok();
        if has_key {
            permit.confirm();
        }
        let file = |kind, text: &'static str| (StatusCode::OK, kind, Bytes::from(text));
        let refusal = |status, why: String| (status, "text/plain; charset=utf-8", Bytes::from(why));
        let (status, kind, body) = match request.uri().path() {
            "/" => file("text/html; charset=utf-8", include_str!("page/index.html")),
            "/page.css" => file("text/css", include_str!("page/page.css")),
            "/page.js" => file("text/javascript; charset=utf-8", include_str!("page/page.js")),
            "/overview.json" if has_key => match self.overview().await {
                Ok(json) => (StatusCode::OK, "application/json", json),
                Err(error) => refusal(StatusCode::BAD_GATEWAY, format!("{error:#}")),
            },
            "/overview.json" => {
                let why = "open the whole link that `keelhaul status-page` printed";
                refusal(StatusCode::UNAUTHORIZED, why.into())
            }
            _ => refusal(StatusCode::NOT_FOUND, "there is no such page".into()),
        };
        let mut response = http::response(status, kind, body);
        let headers =
            [(header::CONTENT_SECURITY_POLICY, POLICY), (header::CACHE_CONTROL, "no-store")];
        let headers = headers.map(|(name, value)| (name, HeaderValue::from_static(value)));
        response.headers_mut().extend(headers);
        response
    }

    async fn overview(&self) -> anyhow::Result<Bytes> {
        let mut latest = self.latest.lock().await;
        if let Some((taken, json)) = &latest.overview
            // However many browsers there are, the cluster is asked no more often than this.
            && taken.elapsed() < REFRESH
        {
            return Ok(json.clone());
        }
        let json = Bytes::from(serde_json::to_vec(&latest.watcher.look("").await?)?);
        latest.overview = Some((Instant::now(), json.clone()));
        Ok(json)
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_thing_that_a_stream_can_wait_for_has_a_colour() {
        let (script, style) = (include_str!("page/page.js"), include_str!("page/page.css"));
        let list = script.lines().find(|line| line.starts_with("const WAITS")).unwrap();
        for wait in list.split('"').skip(1).step_by(2) {
            let mut rules = style.lines().filter_map(|line| line.split_once(" { --hue"));
            let class = format!(".{wait}");
            assert!(rules.any(|(them, _)| them.split(", ").any(|it| it == class)), "{wait}");
        }
    }
}
