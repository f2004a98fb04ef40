//! What the front tells access logs: who sent each request, and which ones it refused by itself (O-182).

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use http::{Method, Request, StatusCode};
use keelhaul_client::{Proxied, ReportRefusal, Via};
use keelhaul_model::limits::MAX_NAME_BYTES;
use percent_encoding::percent_decode_str;
use s3s::HttpResponse;
use s3s::dto::CopySource;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::accounts::Account;
use crate::error::code_in;
use crate::headers;
use crate::prefix_url::PrefixUrl;

/// With more reports under way, refusals wait for their answers, so a flood loses none.
const MOST_REPORTS: usize = 256;
const REPORT_TIME: Duration = Duration::from_secs(10);

/// Who a request comes from, as far as that is known.
pub(crate) struct Sender {
    address: Option<SocketAddr>,
    url_id: Option<u64>,
    /// The account that the request names, which need not have signed it.
    claimed: Arc<Account>,
    /// Set once it has been let in.
    proxied: OnceLock<Arc<Proxied>>,
    copy_source: Option<CopySource>,
    /// A gateway has given it its error, and so has logged that.
    is_logged: AtomicBool,
}

impl Sender {
    pub(crate) fn of(
        request: &Request<()>,
        claimed: Arc<Account>,
        url: Option<&PrefixUrl>,
    ) -> Arc<Self> {
        let (address, url_id) = (request.extensions().get().copied(), url.map(PrefixUrl::id));
        Arc::new(Self {
            address,
            url_id,
            claimed,
            proxied: OnceLock::new(),
            copy_source: headers::copy_source(request.headers()),
            is_logged: AtomicBool::new(false),
        })
    }

    /// How the cluster is told of it, when it has the rights of `account`.
    pub(crate) fn proxied(&self, account: &Account, call: Option<u64>) -> Arc<Proxied> {
        let via = || Via {
            address: self.address.map(|it| it.to_string()).unwrap_or_default(),
            access_key: account.key.access_key.clone(),
            url_id: self.url_id,
        };
        self.proxied.get_or_init(|| Proxied::of_call(via(), call)).clone()
    }

    pub(crate) fn note_refusal_by_cluster(&self) {
        let was_forwarded = self.proxied.get().is_some_and(|it| it.was_forwarded());
        self.is_logged.store(was_forwarded, Ordering::Relaxed);
    }
}

pub(crate) struct Refusals(Arc<Semaphore>);

impl Refusals {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Semaphore::new(MOST_REPORTS)))
    }

    /// Describes `answer` to the log of each bucket that it concerns, if it is a refusal of which no
    /// gateway knows. `host_bucket` is the bucket that the request's host names, if it does.
    pub(crate) fn describe(
        sender: &Sender,
        (method, host_bucket, path): (&Method, Option<&str>, &str),
        answer: &HttpResponse,
    ) -> Vec<ReportRefusal> {
        let status = answer.status();
        // A 503 is no verdict on the request, and its report would only wait for the cluster too.
        let is_refusal =
            status >= StatusCode::BAD_REQUEST && status != StatusCode::SERVICE_UNAVAILABLE;
        if !is_refusal || sender.is_logged.load(Ordering::Relaxed) {
            return Vec::new();
        }
        let path = percent_decode_str(path.strip_prefix('/').unwrap_or(path)).decode_utf8_lossy();
        let in_path = || path.split_once('/').unwrap_or((&path, ""));
        let target = host_bucket.map_or_else(in_path, |bucket| (bucket, &path));
        let source = match &sender.copy_source {
            Some(CopySource::Bucket { bucket, key, .. }) => Some((&**bucket, &**key)),
            _ => None,
        };
        let code = code_in(answer).unwrap_or_else(|| status.as_str().to_owned());
        let report = |(bucket, name): (&str, &str)| ReportRefusal {
            bucket: bucket.to_owned(),
            name: name[..name.floor_char_boundary(MAX_NAME_BYTES)].to_owned(),
            method: method.as_str().chars().take(16).collect(),
            error: code.clone(),
        };
        [target].into_iter().chain(source.filter(|it| *it != target)).map(report).collect()
    }

    /// Sends `report` in the background, if its bucket has a log.
    pub(crate) async fn report(&self, sender: Arc<Sender>, report: ReportRefusal) {
        let permit = self.0.clone().acquire_owned().await;
        tokio::spawn(timeout(2 * REPORT_TIME, async move {
            let (account, _permit) = (&sender.claimed, permit);
            if account.settings_for_stranger(&report.bucket).await.is_ok_and(|it| it.has_log)
                && let Ok(client) = account.lease(sender.proxied(account, None))
                && let Err(error) = client.with_timeout(REPORT_TIME).report_refusal(report).await
            {
                tracing::warn!(%error, "a refusal is missing from an access log");
            }
        }));
    }
}
