//! Serves one HTTP/1.1 connection, and decides when it ends.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::TryFutureExt;
use http::header::{CONNECTION, CONTENT_LENGTH};
use http::{HeaderMap, HeaderValue, Method, Request};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use keelhaul_env::net::TcpStream;
use keelhaul_mux::{Gate, Incoming, date_first_bytes, tls};
use prometheus_client::metrics::gauge::Gauge;
use rustls::ServerConfig;
use tokio::io::{self, AsyncRead, AsyncWrite};
use tokio::time::{Instant, sleep, timeout};

use crate::drain::Drain;
use crate::ffmpeg::{self, Mute};
use crate::handler::Handler;
use crate::headers::MAX_HEADERS;
use crate::interim::Interim;
use crate::layer::Layer;
use crate::lull::{Activity, Lull};
use crate::overwrites::Arrival;
use crate::places::Place;
use crate::prefix_url;

// A stalled client costs what these two allow, and some 20 KiB of tasks. Smaller ones would cost
// more system calls for each byte. journal/stalled-http-clients.md has the measurements.

/// hyper reads this much at a time, and asks for more of a download while it has less.
const BUFFER_BYTES: usize = 64 << 10;
/// What the kernel may hold that it cannot send yet. Bytes in flight are not limited.
const MAX_UNSENT_BYTES: usize = 16 << 10;

/// How long a connection may go without a request, or be silent before the kernel probes it. It
/// trades a new handshake for a client that comes back, against the place of one that never will.
pub(crate) const IDLE_TIME: Duration = Duration::from_secs(60);

/// How long a refused body is read, so that its client can learn why.
const CLOSING_TIME: Duration = Duration::from_secs(10);

/// How often a connection that has ended is looked at, until its last byte has left.
const UNSENT_POLL: Duration = Duration::from_secs(1);

/// How long a viewer that has closed its side is kept while there is nothing to send it. Only
/// sending would show whether it has gone, or still reads.
const PARTING_TIME: Duration = Duration::from_secs(1);

/// Until it has sent a signed request, a connection may have to make room for a newer one.
pub(crate) async fn serve_connection(
    Incoming { mut socket, permit, accepted, address }: Incoming,
    spoke_by: Instant,
    tls: Option<Arc<ServerConfig>>,
    handler: Arc<Handler>,
    (drain, gate): (Drain, Gate),
    open: Gauge,
) {
    // Counted only while it has its place, so that its successor is never counted beside it.
    open.inc();
    // A stalled client may stay for as long as it likes, but a dead one must be found.
    _ = socket.keep_alive(IDLE_TIME);
    _ = socket.set_nodelay(true);
    _ = socket.limit_unsent(MAX_UNSENT_BYTES);
    // ffmpeg takes a plain close for the end of a chunked answer, so one that is cut must end in a reset.
    // Asking for that now covers the death of this process too.
    _ = socket.reset_on_close(true);
    let place = handler.places.enter(permit);
    let activity = Arc::new(Activity::default());
    let talk = async |socket: &mut TcpStream| {
        let (mut socket, context) = (gate.over(socket), (&drain, &gate));
        let Some(tls) = tls else {
            let origin = (address, accepted, Some(spoke_by));
            return serve_http(socket, origin, (&place, &activity), handler, context).await;
        };
        let begin = async {
            let agreed = Box::pin(tls::accept(&mut socket, tls)).await?;
            let mut socket = tls::Stream::new(socket, agreed.records);
            let (read, accepted) = date_first_bytes(accepted, socket.readable()).await;
            read?;
            io::Result::Ok((socket, accepted))
        };
        let (socket, accepted) = tokio::select! {
            biased;
            begun = begin => match begun { Ok(begun) => begun, Err(_) => return false },
            _ = timeout(IDLE_TIME, drain.last_call()) => return false,
        };
        serve_http(socket, (address, accepted, None), (&place, &activity), handler, context).await
    };
    let serve = async {
        let is_cut = talk(&mut socket).await;
        // Once the socket is closed, the kernel gives a reader that has paused only some minutes for the rest.
        while !is_cut && socket.has_unsent() {
            sleep(UNSENT_POLL).await;
        }
        is_cut
    };
    let is_cut = tokio::select! {
        biased;
        () = place.lost() => false,
        is_cut = serve => is_cut,
        never = gate.keep_time() => match never {},
        () = drain.overdue(|| activity.is_download()) => true,
    };
    _ = socket.reset_on_close(is_cut);
    open.dec();
}

/// Says whether it must end in a reset, as it must if it has cut a chunked answer short.
/// `first_sent_by` is known if the connection's first bytes were those of a request.
async fn serve_http<S>(
    mut socket: S,
    (address, accepted, first_sent_by): (SocketAddr, Instant, Option<Instant>),
    (place, activity): (&Arc<Place>, &Arc<Activity>),
    handler: Arc<Handler>,
    (drain, gate): (&Drain, &Gate),
) -> bool
where
    S: AsyncRead + AsyncWrite + Unpin,
{
    let mut http = http1::Builder::new();
    http.header_read_timeout(None).max_buf_size(BUFFER_BYTES).max_headers(MAX_HEADERS);
    // ffmpeg closes as soon as it has sent its last chunk. Its upload must go on to its commit.
    http.half_close(true);
    let (is_first, is_muted) = (AtomicBool::new(true), &AtomicBool::new(false));
    let (interim, is_chunked) = (Interim::default(), &AtomicBool::new(false));
    let is_cut = |error: hyper::Error| error.is_user() && is_chunked.load(Ordering::Relaxed);
    let is_unheeded = &AtomicBool::new(false);
    let service = service_fn(|mut request: Request<_>| {
        // Only these can wait for a writer.
        let is_get = request.method() == Method::GET;
        let is_viewer = is_get && request.uri().path().starts_with(prefix_url::START);
        let under_way = activity.begin_request(is_viewer);
        gate.expect_in(length_in(request.headers()));
        let now = Instant::now();
        let is_first = is_first.swap(false, Ordering::Relaxed);
        request.extensions_mut().insert(match is_first {
            true => Arrival { order: accepted, sent_by: first_sent_by.unwrap_or(now) },
            false => Arrival { order: now, sent_by: now },
        });
        request.extensions_mut().insert(place.clone());
        request.extensions_mut().insert(address);
        request.extensions_mut().insert(activity.clone());
        if Interim::suits(&request) {
            request.extensions_mut().insert(interim.clone());
        }
        let is_ignored = ffmpeg::ignores_answer(&request);
        let reads_no_refusal = ffmpeg::reads_no_answer(&request);
        handler.clone().answer(request).map_ok(move |mut answer| {
            gate.expect_in(None);
            gate.expect_out(length_in(answer.headers()).filter(|_| is_get));
            is_unheeded
                .store(reads_no_refusal && !ffmpeg::is_no_news(answer.status()), Ordering::Relaxed);
            is_muted.store(is_ignored && ffmpeg::is_no_news(answer.status()), Ordering::Relaxed);
            is_chunked.store(!answer.headers().contains_key(CONTENT_LENGTH), Ordering::Relaxed);
            if is_get && !is_chunked.load(Ordering::Relaxed) {
                activity.note_download();
            }
            if !is_ignored && drain.announced.is_cancelled() {
                answer.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            answer.map(|body| under_way.until_end_of(body))
        })
    });
    let patience = |lull| async move {
        match lull {
            Lull::Abandoned => {}
            Lull::Parted => place.vacate_in(PARTING_TIME).await,
            // ffmpeg would write its next put into the closed connection, and never know.
            Lull::Idle if is_muted.load(Ordering::Relaxed) => drain.last_call().await,
            Lull::Idle => _ = timeout(IDLE_TIME, drain.last_call()).await,
        }
    };
    let watched = interim.sender().over(Mute(is_muted).over(activity.watch().over(&mut socket)));
    match activity.run(http.serve_connection(TokioIo::new(watched), service), patience).await {
        // Nothing more would be saved, and ffmpeg notices only a write that fails.
        Ok(Ok(())) if is_unheeded.load(Ordering::Relaxed) => return true,
        Ok(Ok(())) => {}
        Ok(Err(error)) => {
            // A download that was cut short ends here. Its client must see the connection close.
            tracing::debug!(%error, "a connection failed");
            return is_cut(error);
        }
        Err(lull) => return lull == Lull::Parted,
    }
    // Closing on a client that is still sending a refused body would reset the connection, and
    // the client would never read why.
    _ = timeout(CLOSING_TIME, io::copy(&mut socket, &mut io::sink())).await;
    false
}

fn length_in(headers: &HeaderMap) -> Option<u64> {
    headers.get(CONTENT_LENGTH)?.to_str().ok()?.parse().ok()
}
