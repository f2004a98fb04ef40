//! Peers with no credentials, which connect and then say little or nothing (P6.b).

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::{Cluster, Front, KIB, random_bytes};
use keelhaul_mux::tls::{self, ClientConfig, Trust};
use keelhaul_node::{Role, files};
use tokio::io::{self, AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Mutex, MutexGuard};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

const STRANGERS: usize = 4000;

/// How long a client gives a handshake. One that has to wait longer is locked out.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);

/// How far each stranger goes before it stops.
#[derive(Clone)]
enum Manner {
    Says(&'static [u8]),
    FinishesTls(Arc<ClientConfig>),
}

/// Keeps [`STRANGERS`] connections open to `address`, dialling again for each that is closed,
/// until the result is dropped.
async fn besiege(address: &str, manner: Manner) -> JoinSet<()> {
    keelhaul_node::process::raise_file_limit();
    let (connected, mut strangers) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
    for _ in 0..STRANGERS {
        let (address, manner, connected) = (address.to_owned(), manner.clone(), connected.clone());
        strangers.spawn(async move {
            while let Ok(tcp) = TcpStream::connect(&address).await {
                connected.fetch_add(1, Relaxed);
                _ = loiter(tcp, &manner).await;
                sleep(Duration::from_millis(10)).await;
            }
        });
    }
    eventually("the strangers have come", async || connected.load(Relaxed) >= STRANGERS).await;
    strangers
}

async fn loiter(mut tcp: TcpStream, manner: &Manner) -> io::Result<u64> {
    let mut socket: Box<dyn AsyncRead + Send + Unpin> = match manner {
        Manner::Says(bytes) => tcp.write_all(bytes).await.map(|()| Box::new(tcp))?,
        Manner::FinishesTls(config) => {
            let name = Role::Gateway.dns_name().try_into().unwrap();
            Box::new(TlsConnector::from(config.clone()).connect(name, tcp).await?)
        }
    };
    io::copy(&mut socket, &mut io::sink()).await
}

/// These tests run one at a time, because together they would use up the process's open files.
async fn farm() -> (MutexGuard<'static, ()>, Farm) {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());
    let cluster = Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    (ONE_AT_A_TIME.lock().await, Farm::on(cluster.start(), |_| {}).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_b_strangers_do_not_keep_new_clients_from_a_gateway() {
    let (_alone, farm) = farm().await;
    let authority = files::read(&farm.cluster.dir().join("ca.pem")).unwrap();
    let tls = tls::client_config(&Trust::from_pem(authority.as_bytes()).unwrap(), None).unwrap();
    for manner in [Manner::Says(b""), Manner::Says(b"\x16"), Manner::FinishesTls(tls)] {
        let _strangers = besiege(&farm.cluster.node("gateway-0").address, manner).await;
        for _ in 0..2 {
            let (newcomer, _) = connect(&farm.cluster, |config| config.timeout = DIAL_TIMEOUT);
            newcomer.list_buckets().await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_b_strangers_do_not_keep_a_gateway_from_a_storage_node() {
    let (_alone, farm) = farm().await;
    // With one node down, an upload needs both of the others.
    farm.cluster.kill("storage-2");
    for bytes in [&b""[..], b"\x16"] {
        let _strangers =
            besiege(&farm.cluster.node("storage-0").address, Manner::Says(bytes)).await;
        farm.cluster.restart("gateway-0");
        let body = random_bytes(1, KIB);
        farm.client.put(BUCKET, "clip", body, Default::default()).await.unwrap();
    }
}

/// Asks for a page at `address` while strangers in turn say nothing, one byte, and a whole request.
async fn assert_http_is_answered(address: &str, path: &str) {
    for bytes in [&b""[..], b"G", b"GET /x HTTP/1.1\r\nHost: x\r\n\r\n"] {
        let _strangers = besiege(address, Manner::Says(bytes)).await;
        let ask = async {
            let mut tcp = TcpStream::connect(address).await?;
            tcp.write_all(format!("GET {path} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).await?;
            let mut protocol = [0; 4];
            tcp.read_exact(&mut protocol).await.map(|_| protocol)
        };
        let answer = timeout(DIAL_TIMEOUT, ask).await;
        assert!(matches!(answer, Ok(Ok(ref it)) if it == b"HTTP"), "{bytes:?}: {answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_b_strangers_do_not_keep_monitoring_from_a_node() {
    let (_alone, farm) = farm().await;
    let url = farm.cluster.node("gateway-0").metrics;
    assert_http_is_answered(url.split('/').nth(2).unwrap(), "/readyz").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_b_silent_strangers_at_the_monitoring_port_take_few_file_descriptors() {
    let (_alone, farm) = farm().await;
    let node = farm.cluster.node("storage-0");
    let address = node.metrics.split('/').nth(2).unwrap();
    let open_files =
        || std::fs::read_dir(format!("/proc/{}/fd", node.pid.unwrap())).unwrap().count();
    let (before, mut strangers) = (open_files(), Vec::new());
    keelhaul_node::process::raise_file_limit();
    for _ in 0..1000 {
        strangers.push(TcpStream::connect(address).await.unwrap());
    }
    // Connections are accepted in order, so by now all the strangers have been.
    assert!(node.is_ready());
    assert!(open_files() < before + 300, "{before}, and then {}", open_files());
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_b_strangers_do_not_keep_an_operator_from_the_status_page() {
    let (_alone, farm) = farm().await;
    let page = Front::start(farm.cluster.command().arg("status-page"));
    assert_http_is_answered(page.address(), "/").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn p6_b_strangers_do_not_keep_new_clients_from_the_s3_front() {
    let (_alone, farm) = farm().await;
    let front = Front::start(farm.cluster.command().args(["s3", "--json", "--max-clients=1000"]));
    assert_http_is_answered(front.address(), "/").await;
}
