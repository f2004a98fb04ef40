//! A server on loopback, and connections to it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_mux::tls::{self, Identity, RecordLayer, Trust};
use keelhaul_mux::{
    Admitted, Block, Budget, Code, Config, Connection, Dialer, Hello, Server, ServerStream,
    Service, Usage,
};
use rustls::pki_types::CertificateDer;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::task::JoinHandle;

pub(crate) const MIB: u64 = 1 << 20;
pub(crate) const PAGE: u64 = keelhaul_mux::BLOCK_SIZE as u64;

/// Long enough for a loaded machine; only a test that has hung gets there.
const TIMEOUT: Duration = Duration::from_secs(120);

/// `make test` runs this suite once with each record layer.
fn record_layer() -> RecordLayer {
    match std::env::var_os("KEELHAUL_TEST_RUSTLS") {
        Some(_) => RecordLayer::Rustls,
        None => RecordLayer::InPlace,
    }
}

/// A server that hands its streams to the test.
pub(crate) struct Peer {
    pub(crate) address: String,
    pub(crate) budget: Budget,
    pub(crate) trust: Trust,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) tls: Arc<rustls::ServerConfig>,
    requests: Mutex<mpsc::Receiver<(Bytes, ServerStream)>>,
    stop: Option<oneshot::Sender<()>>,
    task: JoinHandle<()>,
}

struct HandOver(mpsc::Sender<(Bytes, ServerStream)>);

impl Service for HandOver {
    type Session = ();

    /// The hello is the tenant's name.
    fn admit(&self, hello: &Hello) -> Result<Admitted<()>, (Code, Bytes)> {
        match std::str::from_utf8(&hello.payload) {
            Ok("stranger") | Err(_) => Err((Code::UNAUTHENTICATED, "who?".into())),
            Ok(tenant) => Ok(Admitted { tenant: tenant.into(), session: (), welcome: "hi".into() }),
        }
    }

    async fn serve(self: Arc<Self>, _: Arc<()>, request: Bytes, stream: ServerStream) {
        let _ = self.0.send((request, stream)).await;
    }
}

impl Peer {
    pub(crate) async fn start(budget: u64, config: Config) -> Self {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let params = rcgen::CertificateParams::new(["test".to_owned()]).unwrap();
        let certificate = params.self_signed(&key).unwrap();
        let (pem, certificate) = (certificate.pem(), certificate.der().clone());
        let identity = Identity::from_pem(pem.as_bytes(), key.serialize_pem().as_bytes());
        let tls = record_layer().for_server(tls::server_config(&identity.unwrap(), None).unwrap());
        let trust = Trust::from_pem(pem.as_bytes()).unwrap();

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let budget = Budget::new(budget);
        let server = Server { tls: tls.clone(), budget: budget.clone(), config };
        let (hand_over, requests) = mpsc::channel(1);
        let (stop, stopped) = oneshot::channel();
        let task = tokio::spawn(async move {
            server.serve(listener, Arc::new(HandOver(hand_over)), stopped).await;
        });
        let (requests, stop) = (Mutex::new(requests), Some(stop));
        Self { address, budget, trust, certificate, tls, requests, stop, task }
    }

    pub(crate) fn dialer(&self, budget: &Budget, config: Config) -> Dialer {
        let tls = record_layer().for_client(tls::client_config(&self.trust, None).unwrap());
        Dialer { tls, budget: budget.clone(), config }
    }

    pub(crate) async fn connect(&self, budget: &Budget) -> Connection {
        let dialer = self.dialer(budget, Config::default());
        dialer.dial(&self.address, "test", "farm".into()).await.unwrap().0
    }

    pub(crate) async fn accept(&self) -> (Bytes, ServerStream) {
        within(self.requests.lock().await.recv()).await.unwrap()
    }

    /// Gives every request from now on to `handler`, each in a task of its own.
    pub(crate) fn serve<F>(&mut self, handler: impl Fn(Bytes, ServerStream) -> F + Send + 'static)
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let mut requests = std::mem::replace(self.requests.get_mut(), mpsc::channel(1).1);
        tokio::spawn(async move {
            while let Some((request, stream)) = requests.recv().await {
                tokio::spawn(handler(request, stream));
            }
        });
    }

    pub(crate) fn begin_shutdown(&mut self) {
        self.stop = None;
    }

    pub(crate) async fn stopped(&mut self) {
        within(&mut self.task).await.unwrap();
    }
}

/// A server with plenty of memory, a connection to it, and the client's budget.
pub(crate) async fn pair() -> (Peer, Connection, Budget) {
    let peer = Peer::start(1024 * MIB, Config::default()).await;
    let budget = Budget::new(1024 * MIB);
    let connection = peer.connect(&budget).await;
    (peer, connection, budget)
}

pub(crate) async fn block(budget: &Budget, bytes: &[u8]) -> Block {
    let mut page = budget.account("test").lease(1).await.page().unwrap();
    page.extend(bytes);
    page.into_block(bytes.len() as u32)
}

/// Bytes in which a block that is lost, repeated or misplaced shows.
pub(crate) fn pattern(len: usize) -> Vec<u8> {
    (0..len as u32).map(|n| (n.wrapping_mul(0x9e37_79b1) >> 24) as u8).collect()
}

pub(crate) async fn within<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, work).await.expect("the test has hung")
}

pub(crate) async fn eventually(mut condition: impl FnMut() -> bool) {
    keelhaul_lab::eventually("the condition holds", async || condition()).await;
}

/// All that has been taken from a budget.
pub(crate) fn used(usage: Usage) -> u64 {
    usage.overhead + usage.granted + usage.held
}

/// The highest that a figure of a budget has been seen at, looking every millisecond.
pub(crate) struct Peak(Arc<AtomicU64>);

impl Peak {
    pub(crate) fn watch(budget: &Budget, figure: fn(Usage) -> u64) -> Self {
        let peak = Arc::new(AtomicU64::new(0));
        let (budget, watched) = (budget.clone(), Arc::downgrade(&peak));
        std::thread::spawn(move || {
            while let Some(peak) = watched.upgrade() {
                peak.fetch_max(figure(budget.usage()), Relaxed);
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        Self(peak)
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
