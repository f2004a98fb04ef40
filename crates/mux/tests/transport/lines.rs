//! Calls on lines.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use keelhaul_mux::tls::{self, Identity, Trust};
use keelhaul_mux::{
    Admitted, BLOCK_SIZE, Block, Budget, Call, Code, Config, Dialer, Error, Hello, Line, Loss,
    Server, ServerStream, Service,
};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use crate::support::{MIB, PAGE, block, eventually, pattern, used, within};

/// A line, and a server that hands its calls to the test.
struct Rig {
    line: Line,
    ours: Budget,
    theirs: Budget,
    calls: mpsc::UnboundedReceiver<(Bytes, Call)>,
    stop: Option<oneshot::Sender<()>>,
    /// The server's. A test can stop it by blocking its one thread.
    runtime: tokio::runtime::Handle,
    _end: oneshot::Sender<()>,
}

struct HandOver(mpsc::UnboundedSender<(Bytes, Call)>);

impl Service for HandOver {
    type Session = ();

    fn admit(&self, hello: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        assert!(hello.is_line && hello.payload == "hello");
        Ok(Admitted { tenant: "node".into(), session: (), welcome: Bytes::new() })
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, _: Bytes, _: ServerStream) {}

    async fn serve_call(self: Arc<Self>, _: Arc<()>, request: Bytes, call: Call) {
        _ = self.0.send((request, call));
    }
}

/// No test is so slow that it meets these.
fn patient() -> Config {
    let long = Duration::from_secs(600);
    Config { dead_after: long, drain_timeout: long, handshake_timeout: long, ..Config::default() }
}

impl Rig {
    async fn start(memory: u64, config: Config) -> Self {
        let own = rcgen::generate_simple_self_signed(["test".to_owned()]).unwrap();
        let (pem, key) = (own.cert.pem(), own.signing_key.serialize_pem());
        let identity = Identity::from_pem(pem.as_bytes(), key.as_bytes()).unwrap();
        let trust = Trust::from_pem(pem.as_bytes()).unwrap();
        let (ours, theirs) = (Budget::new(4096 * MIB), Budget::new(memory));
        let tls = tls::server_config(&identity, Some(&trust)).unwrap();
        let server = Server { tls, budget: theirs.clone(), config: patient() };
        let ((hand_over, calls), (stop, stopped)) = (mpsc::unbounded_channel(), oneshot::channel());
        let (_end, ended) = oneshot::channel();
        let runtime = keelhaul_env::runtime::start_thread("server", 8, ended).unwrap();
        let listener = runtime.spawn(TcpListener::bind("127.0.0.1:0")).await.unwrap().unwrap();
        let address = listener.local_addr().unwrap().to_string();
        runtime.spawn(async move {
            server.serve(listener, Arc::new(HandOver(hand_over)), stopped).await
        });
        let tls = tls::client_config(&trust, Some(&identity)).unwrap();
        let dialer = Dialer { tls, budget: ours.clone(), config };
        let line = dialer.dial_line(&address, "test", "hello".into()).await.unwrap();
        Self { line, ours, theirs, calls, stop: Some(stop), runtime, _end }
    }

    async fn next(&mut self) -> (Bytes, Call) {
        within(self.calls.recv()).await.unwrap()
    }

    async fn blocks(&self, size: usize) -> Vec<Block> {
        join_all(pattern(size).chunks(BLOCK_SIZE).map(|bytes| block(&self.ours, bytes))).await
    }

    /// The server does nothing until the result is dropped.
    async fn pause(&self) -> impl Sized + use<> {
        let ((resume, resumed), (tell, told)) =
            (std::sync::mpsc::channel::<()>(), oneshot::channel());
        self.runtime.spawn(async move { tell.send(()).map(|()| resumed.recv()) });
        told.await.unwrap();
        resume
    }
}

fn contents(blocks: &[Block]) -> Vec<(&[u8], u32)> {
    blocks.iter().map(|block| (&**block, block.checksum())).collect()
}

#[tokio::test]
async fn calls_of_every_size_are_answered_in_any_order_and_leave_no_memory_taken() {
    let mut rig = Rig::start(256 * MIB, patient()).await;
    let before = used(rig.ours.usage());
    let sizes = [0, 1, 11, BLOCK_SIZE - 1, BLOCK_SIZE, BLOCK_SIZE + 1, 100_000, 1 << 20];
    let (mut asked, mut calls) = (Vec::new(), Vec::new());
    for (bytes, body) in sizes.into_iter().flat_map(|bytes| sizes.map(|body| (bytes, body))) {
        let (blocks, pages) = (rig.blocks(body).await, rig.ours.account("").try_lease(64));
        asked.push((rig.line.call(pattern(bytes).into(), blocks.clone(), pages), bytes, blocks));
    }
    for _ in 0..asked.len() {
        calls.push(rig.next().await);
    }
    calls.into_iter().rev().for_each(|(request, call)| call.finish(Code::OK, request));
    for (answer, bytes, blocks) in asked {
        let answer = within(answer).await.unwrap();
        assert!(answer.bytes == pattern(bytes) && contents(&answer.blocks) == contents(&blocks));
    }
    assert_eq!(used(rig.ours.usage()), before);
    eventually(|| used(rig.theirs.usage()) == keelhaul_mux::CONNECTION_BYTES).await;
}

#[tokio::test]
async fn a_note_comes_before_the_answer_and_a_call_that_is_dropped_fails() {
    let mut rig = Rig::start(256 * MIB, patient()).await;
    let mut asked = rig.line.call("wait".into(), Vec::new(), None);
    let (_, call) = rig.next().await;
    call.send_note("soon".into());
    assert_eq!(within(asked.note()).await.unwrap(), "soon");
    drop(call);
    assert_eq!(within(asked.note()).await, None);
    assert!(matches!(asked.await, Err(Error::Closed { code: Code::CANCELLED, .. })));
}

#[tokio::test]
async fn p5_g_a_full_server_holds_calls_back_and_still_has_pages_for_answers() {
    let mut rig = Rig::start(8 * MIB, patient()).await;
    let (count, blocks) = (100, rig.blocks(256 << 10).await);
    let asked =
        Vec::from_iter((0..count).map(|_| rig.line.call(Bytes::new(), blocks.clone(), None)));
    // While no call is answered, no more fit than the budget has pages for.
    let mut held = vec![rig.next().await.1];
    eventually(|| rig.theirs.usage().held > 2 * MIB).await;
    within(held[0].pages(16)).await.page().unwrap();
    for _ in 1..count {
        if rig.calls.is_empty() {
            held.clear();
        }
        held.push(rig.next().await.1);
        assert!(held.len() as u64 * 16 * PAGE < 6 * MIB);
    }
    drop(held);
    let outcomes = within(join_all(asked)).await;
    assert!(
        outcomes.iter().all(|it| matches!(it, Err(Error::Closed { code: Code::CANCELLED, .. })))
    );
}

#[tokio::test]
async fn p5_f_calls_that_are_given_up_keep_no_page_for_a_server_that_has_stopped() {
    let mut rig = Rig::start(256 * MIB, patient()).await;
    let (before, paused) = (used(rig.ours.usage()), rig.pause().await);
    let (count, blocks) = (100, rig.blocks(1 << 20).await);
    let asked =
        Vec::from_iter((0..count).map(|_| rig.line.call("long".into(), blocks.clone(), None)));
    drop(blocks);
    // By the time of a ping, the socket has stopped in the middle of one.
    eventually(|| !rig.line.silence().is_zero()).await;
    drop(asked);
    assert_eq!(used(rig.ours.usage()), before);

    drop(paused);
    let last = rig.line.call("last".into(), Vec::new(), None);
    for served in 0.. {
        let (request, call) = rig.next().await;
        if request == "last" {
            call.finish(Code::OK, Bytes::new());
            break;
        }
        assert!(call.blocks.len() == 64 && served < count / 2, "a part, or one that was not sent");
    }
    within(last).await.unwrap();
}

#[tokio::test]
async fn a_short_call_passes_long_ones() {
    let mut rig = Rig::start(256 * MIB, patient()).await;
    let blocks = rig.blocks(256 << 10).await;
    let _long = [(); 8].map(|()| rig.line.call("long".into(), blocks.clone(), None));
    let _short = rig.line.call("short".into(), Vec::new(), None);
    assert_eq!(rig.next().await.0, "short");
}

#[tokio::test]
async fn a_silent_server_is_given_up_and_a_call_may_then_have_had_its_effect() {
    let config = Config {
        ping_after: Duration::from_millis(20),
        dead_after: Duration::from_millis(50),
        ..patient()
    };
    let rig = Rig::start(256 * MIB, config).await;
    let _paused = rig.pause().await;
    let lost = within(rig.line.call(Bytes::new(), Vec::new(), None)).await;
    assert!(matches!(lost, Err(Error::Lost(Loss::Silent))), "{lost:?}");
    let unsent = rig.line.call(Bytes::new(), Vec::new(), None).now_or_never();
    assert!(matches!(unsent, Some(Err(Error::Unsent(Loss::Silent)))), "{unsent:?}");
}

#[tokio::test]
async fn a_server_that_is_leaving_answers_what_it_has_begun_and_refuses_the_rest() {
    let mut rig = Rig::start(256 * MIB, patient()).await;
    let begun = rig.line.call(Bytes::new(), Vec::new(), None);
    let (_, call) = rig.next().await;
    rig.stop = None;
    eventually(|| !rig.line.is_usable()).await;
    assert!(matches!(rig.line.call(Bytes::new(), Vec::new(), None).await, Err(Error::Unsent(_))));
    call.finish(Code::OK, "done".into());
    assert_eq!(within(begun).await.unwrap().bytes, "done");
    assert!(matches!(within(rig.line.closed()).await, Error::Lost(Loss::WentAway { .. })));
}
