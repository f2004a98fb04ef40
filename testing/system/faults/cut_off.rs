//! Gateways that clients can reach, but that cannot reach the rest of the cluster (O-79).

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{Attempt, Client, Config, CopyOptions, ErrorKind, Key, Observer, PutOptions};
use keelhaul_lab::faults::{Plan, Suite};
use keelhaul_lab::{Cluster, Lab, keelhaul, wait_until};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

/// Too large to be kept in the catalog, so each call needs the storage nodes as well.
const BODY_BYTES: usize = 60_000;

/// A gateway holds a request that it cannot serve for 8 s. A client that waits for that has not left.
const LONGEST_WAIT: Duration = Duration::from_secs(6);

/// The Go client, as a program that takes requests on its input. Go may need the network to build
/// it, so this must be used before a lab is entered.
static PUPPET: LazyLock<PathBuf> = LazyLock::new(|| {
    let puppet = keelhaul().with_file_name("keelhaul-puppet");
    // Tests in several processes may all build it at once.
    let mut go = Command::new("flock");
    go.arg(puppet.with_extension("lock"));
    go.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../sdk/go"));
    go.args(["go", "build", "-buildvcs=false", "-o"]).arg(&puppet).arg("./internal/puppet");
    assert!(go.status().expect("go").success(), "{go:?}");
    puppet
});

/// Puts an object and gets it back, and panics if either fails.
type Caller = Box<dyn FnMut() + Send>;

fn rust_caller(config: &Path) -> Caller {
    let (runtime, config) = (Runtime::new().expect("a runtime"), Config::load(config));
    let client = runtime.block_on(async { Client::new(config?) }).expect("a client");
    let body = Bytes::from(vec![7; BODY_BYTES]);
    Box::new(move || {
        let calls = async {
            client.put("calls", "rust", body.clone(), Default::default()).await?;
            client.get("calls", "rust", Default::default()).await?.bytes().await
        };
        assert!(runtime.block_on(calls).expect("a put and a get") == body);
    })
}

fn go_caller(config: &Path) -> Caller {
    let mut puppet = Command::new(&*PUPPET);
    puppet.env("KEELHAUL_CONFIG", config).stdin(Stdio::piped()).stdout(Stdio::piped());
    #[expect(clippy::zombie_processes, reason = "it ends when its input is closed")]
    let mut puppet = puppet.spawn().expect("the Go client");
    let mut requests = puppet.stdin.take().expect("a pipe");
    let mut replies = BufReader::new(puppet.stdout.take().expect("a pipe")).lines();
    let base64 = "AAAA".repeat(BODY_BYTES / 3);
    Box::new(move || {
        for op in ["put", "get"] {
            let request = json!({ "op": op, "bucket": "calls", "name": "go", "body": base64 });
            requests.write_all(format!("{request}\n").as_bytes()).expect("a request");
            let reply = replies.next().expect("a reply").expect("a reply");
            let reply: Value = serde_json::from_str(&reply).expect("JSON");
            assert_eq!(reply["status"], "ok", "{}", reply["reason"]);
        }
    })
}

/// Writes a client's config: the cluster's own, with `changes`.
fn config_with(lab: &Lab, changes: toml::Table) -> PathBuf {
    let usual = std::fs::read_to_string(lab.client_config()).expect("a config");
    let mut config: toml::Table = usual.parse().expect("a config");
    config.extend(changes);
    let path = lab.client_config().with_file_name("callers.toml");
    std::fs::write(&path, config.to_string()).expect("writing a config");
    path
}

/// Keeps `callers` busy during `fault`, and gives the longest that each waited.
fn longest_waits<const N: usize>(callers: &mut [Caller; N], fault: impl FnOnce()) -> [Duration; N] {
    let is_over = &AtomicBool::new(false);
    let keep_calling = |caller: &mut Caller| {
        let mut longest = Duration::ZERO;
        while !is_over.load(Relaxed) {
            let began = Instant::now();
            caller();
            longest = longest.max(began.elapsed());
            thread::sleep(Duration::from_millis(20));
        }
        longest
    };
    thread::scope(|scope| {
        let threads = callers.each_mut().map(|caller| scope.spawn(move || keep_calling(caller)));
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(fault));
        is_over.store(true, Relaxed);
        let waits = threads.map(|thread| thread.join().expect("every call succeeds"));
        outcome.map_or_else(|failure| std::panic::resume_unwind(failure), |()| waits)
    })
}

/// Each gateway is cut off in turn, so every connection meets the fault wherever it is.
fn clients_leave_a_gateway_that_is_cut_off_from(roles: &[&str]) {
    LazyLock::force(&PUPPET);
    let plan = Plan { min_success: 1.0, round: Duration::from_secs(16), ..Plan::default() };
    Suite::run(&plan, |suite| {
        let lab = suite.lab();
        lab.run(&["mb", "kh://calls"]);
        let config = config_with(lab, toml::toml! { connections = 1 });
        let mut callers = [rust_caller(&config), go_caller(&config)];
        callers.iter_mut().for_each(|caller| caller());
        suite.endure(&[]);
        let mut longest = Duration::ZERO;
        for gateway in lab.names("gateway") {
            let mut others = lab.network().others(&gateway);
            others.retain(|it| roles.iter().any(|role| it.starts_with(role)));
            lab.network().heal();
            // The partition lasts until the calls that it caught have ended.
            let [rust, go] = longest_waits(&mut callers, || {
                thread::sleep(Duration::from_secs(2));
                lab.network().partition(&[&gateway], &others);
                thread::sleep(Duration::from_secs(5));
            });
            println!("{gateway} cut off from {roles:?}: Rust waited {rust:.1?}, and Go {go:.1?}");
            longest = longest.max(rust).max(go);
        }
        assert!(longest < LONGEST_WAIT);
        lab.network().heal();
    });
}

#[test]
fn o_79_clients_leave_a_gateway_that_is_cut_off_from_every_server() {
    clients_leave_a_gateway_that_is_cut_off_from(&["catalog", "storage", "keeper", "gateway"]);
}

#[test]
fn o_79_clients_leave_a_gateway_that_is_cut_off_from_the_catalog() {
    clients_leave_a_gateway_that_is_cut_off_from(&["catalog"]);
}

#[test]
fn o_79_clients_leave_a_gateway_that_is_cut_off_from_the_storage_nodes() {
    clients_leave_a_gateway_that_is_cut_off_from(&["storage"]);
}

/// Stands in front of `gateway`, and counts the connections to it. Returns its own address.
async fn counting_proxy(gateway: String, dials: Arc<AtomicU32>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port");
    let address = listener.local_addr().expect("an address").to_string();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            dials.fetch_add(1, Relaxed);
            let mut server = TcpStream::connect(&gateway).await.expect("a gateway");
            tokio::spawn(
                async move { tokio::io::copy_bidirectional(&mut client, &mut server).await },
            );
        }
    });
    address
}

#[test]
fn o_79_p6_when_all_gateways_lose_the_catalog_clients_keep_their_transfers_and_dial_little() {
    const OUTAGE: Duration = Duration::from_secs(10);
    /// For each client: what doubling pauses allow, and a move of its four connections and back.
    const MOST_DIALS: u32 = 7 + 2 * 4 + 4;
    LazyLock::force(&PUPPET);
    Lab::run(Cluster::builder().gateways(4).storage(3), |lab| {
        lab.run(&["mb", "kh://calls"]);
        let (runtime, dials) = (Runtime::new().expect("a runtime"), Arc::<AtomicU32>::default());
        let gateways = lab.names("gateway");
        let proxy = |name| runtime.block_on(counting_proxy(lab.node(name).address, dials.clone()));
        let proxies = Vec::from_iter(gateways.iter().map(String::as_str).map(proxy));
        let config = config_with(lab, toml::toml! { gateways = proxies discover = false });
        let mut callers = [rust_caller(&config), go_caller(&config)];
        callers.iter_mut().for_each(|caller| caller());

        // One download on each gateway. They can end during the outage only if they have not moved.
        let config = Config::load(lab.client_config()).expect("a config");
        let client = runtime.block_on(async { Client::new(config) }).expect("a client");
        let film = Bytes::from(vec![9; 24 << 20]);
        let put = client.put("calls", "film", film.clone(), Default::default());
        runtime.block_on(put).expect("a put");
        let downloads = [0, 1, 2, 3].map(|place| {
            let client = client.on_connection(place).with_read_ahead(64 << 10);
            runtime.block_on(client.get("calls", "film", Default::default())).expect("a get")
        });

        let (before, members) = (dials.load(Relaxed), lab.names("catalog"));
        let members = Vec::from_iter(members.iter().map(String::as_str));
        let mut outage = Duration::ZERO;
        let waits = longest_waits(&mut callers, || {
            let began = Instant::now();
            // They lose it one by one, so that for a moment some seem better than others.
            for gateway in &gateways {
                lab.network().partition(&[gateway], &members);
                thread::sleep(Duration::from_millis(100));
            }
            thread::sleep(OUTAGE);
            let dialled = dials.load(Relaxed) - before;
            println!("two clients dialled {dialled} times");
            assert!(dialled <= 2 * MOST_DIALS);
            for download in downloads {
                assert!(runtime.block_on(download.bytes()).expect("a download") == film);
            }
            lab.network().heal();
            outage = began.elapsed();
        });
        println!("after an outage of {outage:.1?}, calls had waited {waits:.1?}");
        assert!(waits.iter().all(|wait| *wait < outage + Duration::from_secs(10)));
    });
}

/// The gateway of each attempt.
#[derive(Default)]
struct Gateways(Mutex<Vec<Arc<str>>>);

impl Observer for Gateways {
    fn attempt_ended(&self, attempt: &Attempt) {
        self.0.lock().push(attempt.gateway.clone());
    }
}

/// A gateway does not count as cut off for lack of one shard, so it is left to each call's retry.
#[test]
fn calls_for_a_shard_that_one_gateway_cannot_reach_are_retried_on_another() {
    Lab::run(Cluster::builder().gateways(2).storage(3).catalog_shards(2), |lab| {
        lab.run(&["mb", "kh://calls"]);
        let runtime = Runtime::new().expect("a runtime");
        let config =
            Config { connections: 2, ..Config::load(lab.client_config()).expect("a config") };
        let client = runtime.block_on(async { Client::new(config) }).expect("a client");
        runtime.block_on(client.ready()).expect("two connections");
        let gateways_tried = async |number: u32| {
            let tried = Arc::<Gateways>::default();
            let client = client.on_connection(0).with_observer(tried.clone());
            let head = client.head("calls", &number.to_string(), Default::default()).await;
            assert_eq!(head.expect_err("there is no object").kind(), ErrorKind::NotFound);
            tried.0.lock().clone()
        };

        let (first, mut members) = (runtime.block_on(gateways_tried(0)), lab.names("catalog"));
        members.retain(|name| name.starts_with("catalog-1-"));
        lab.network().partition(&[&first[0]], &Vec::from_iter(members.iter().map(String::as_str)));
        // A small call only prefers its own connection, so a whole round may miss that gateway.
        wait_until("a call has met the gateway that is cut off", || {
            let calls = runtime.block_on(join_all((0..120).map(gateways_tried)));
            let most_attempts = calls.iter().map(Vec::len).max();
            assert!(most_attempts <= Some(2), "{calls:?}");
            most_attempts == Some(2)
        });
    });
}

/// A client with one connection, the gateways that it tries, and a bucket that is in two shards.
fn client_with_one_connection(lab: &Lab, runtime: &Runtime) -> (Client, Arc<Gateways>) {
    lab.run(&["mb", "kh://calls"]);
    let tried = Arc::<Gateways>::default();
    let config = Config { connections: 1, ..Config::load(lab.client_config()).expect("a config") };
    let build = async { Client::builder(config).observer(tried.clone()).build() };
    (runtime.block_on(build).expect("a client"), tried)
}

/// Cuts a gateway off from the shard that is not the root.
fn cut_off_from_a_shard(lab: &Lab, gateway: &str) {
    let mut members = lab.names("catalog");
    members.retain(|name| name.starts_with("catalog-1-"));
    lab.network().partition(&[gateway], &Vec::from_iter(members.iter().map(String::as_str)));
}

/// Runs `calls` while the gateway that was tried last lacks a shard.
fn without_a_shard(lab: &Lab, tried: &Gateways, calls: impl FnOnce()) {
    let own = tried.0.lock().pop().expect("an attempt");
    cut_off_from_a_shard(lab, &own);
    calls();
    assert!(tried.0.lock().iter().any(|gateway| *gateway != own), "no name is in that shard");
}

#[test]
fn a_client_with_one_connection_retries_on_another_gateway_too() {
    Lab::run(Cluster::builder().gateways(2).storage(3).catalog_shards(2), |lab| {
        let runtime = Runtime::new().expect("a runtime");
        let (client, tried) = client_with_one_connection(lab, &runtime);
        let look_for = async |number: u32| {
            let head = client.head("calls", &number.to_string(), None).await;
            assert_eq!(head.expect_err("there is no object").kind(), ErrorKind::NotFound);
        };

        runtime.block_on(look_for(0));
        without_a_shard(lab, &tried, || _ = runtime.block_on(join_all((0..60).map(look_for))));
    });
}

#[test]
fn a_copy_waits_only_once_for_a_shard_that_its_gateway_has_lost() {
    Lab::run(Cluster::builder().gateways(2).storage(3).catalog_shards(2), |lab| {
        let runtime = Runtime::new().expect("a runtime");
        let (client, tried) = client_with_one_connection(lab, &runtime);
        // There is time for one wait of 8 s, but not for two.
        let hasty = client.with_timeout(Duration::from_secs(15));
        let copy = async |number: u32| {
            let (source, name) = (number.to_string(), format!("copy-{number}"));
            let options = CopyOptions { key: Some(Key::new("k")), ..CopyOptions::default() };
            hasty.copy("calls", &source, "calls", &name, options).await.expect("a copy");
        };

        for name in (0..16).map(|number| number.to_string()) {
            let put = client.put("calls", &name, Bytes::from("1"), Default::default());
            runtime.block_on(put).expect("a source");
        }
        without_a_shard(lab, &tried, || _ = runtime.block_on(join_all((0..16).map(copy))));
    });
}

/// Stands in front of `gateway`, and holds up all that it sends. Returns its own address.
async fn slow_proxy(gateway: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.expect("a port");
    let address = listener.local_addr().expect("an address").to_string();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let server = TcpStream::connect(&gateway).await.expect("a gateway");
            let [(mut from_client, mut to_client), (mut from_server, mut to_server)] =
                [client, server].map(TcpStream::into_split);
            tokio::spawn(async move { tokio::io::copy(&mut from_client, &mut to_server).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 20];
                while let Ok(size @ 1..) = from_server.read(&mut buffer).await {
                    // Long enough for it to be ejected, and too short for it to seem silent.
                    tokio::time::sleep(Duration::from_millis(150)).await;
                    to_client.write_all(&buffer[..size]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    address
}

/// Makes `count` calls at a steady rate, and fails if any does. Some must have been retried.
async fn expect_no_failure(
    clients: &[Client],
    (count, gap): (u32, Duration),
    call: impl AsyncFn(Client, u32) -> keelhaul_client::Result<()>,
) {
    let calls = (0..count).map(async |number| {
        tokio::time::sleep(number * gap).await;
        let tried = Arc::<Gateways>::default();
        let client = clients[number as usize % clients.len()].with_observer(tried.clone());
        (call(client, number).await, tried.0.lock().clone())
    });
    let calls = join_all(calls).await;
    let failed = Vec::from_iter(calls.iter().filter(|(result, _)| result.is_err()));
    assert!(failed.is_empty(), "{} of {count} calls failed: {:?}", failed.len(), failed[0]);
    let is_retried = |tried: &[Arc<str>]| tried.iter().rev().skip(1).any(|it| &**it == "gateway-0");
    assert!(calls.iter().any(|(_, tried)| is_retried(tried)), "no call met the gateway");
}

const SOURCES: u32 = 47;

async fn put_sources(client: &Client) {
    let put = async |number: u32| {
        let (source, body) = (number.to_string(), Bytes::from("1"));
        client.put("calls", &source, body, Default::default()).await.expect("a source");
    };
    join_all((0..SOURCES).map(put)).await;
}

async fn copy_a_source(client: Client, number: u32) -> keelhaul_client::Result<()> {
    let (source, name) = ((number % SOURCES).to_string(), format!("copy-{number}"));
    let options = CopyOptions { key: Some(Key::new("k")), ..CopyOptions::default() };
    client.copy("calls", &source, "calls", &name, options).await.map(drop)
}

async fn look_at_a_source(client: Client, number: u32) -> keelhaul_client::Result<()> {
    client.head("calls", &(number % SOURCES).to_string(), None).await.map(drop)
}

#[test]
fn a_retry_prefers_a_slow_gateway_to_one_that_lacks_a_shard() {
    Lab::run(Cluster::builder().gateways(3).storage(3).catalog_shards(2), |lab| {
        lab.run(&["mb", "kh://calls"]);
        let runtime = Runtime::new().expect("a runtime");
        let slow = |name| runtime.block_on(slow_proxy(lab.node(name).address));
        let gateways = vec![lab.node("gateway-0").address, slow("gateway-1"), slow("gateway-2")];
        let usual = Config::load(lab.client_config()).expect("a config");
        let config = Config { gateways, discover: false, connections: 3, ..usual };
        let clients = [(); 6].map(|()| {
            let client = runtime.block_on(async { Client::new(config.clone()) }).expect("a client");
            runtime.block_on(client.ready()).expect("three connections");
            client
        });
        runtime.block_on(put_sources(&clients[0]));
        let within =
            |seconds| clients.clone().map(|it| it.with_timeout(Duration::from_secs(seconds)));

        cut_off_from_a_shard(lab, "gateway-0");
        // There is time for one wait of 8 s, but not for two. A copy has only to begin again in time.
        let (for_copies, for_heads, gap) = (within(10), within(15), Duration::from_secs(1) / 15);
        runtime.block_on(futures::future::join(
            expect_no_failure(&for_copies, (300, gap), copy_a_source),
            expect_no_failure(&for_heads, (300, gap), look_at_a_source),
        ));
    });
}

#[test]
fn o_75_a_gateway_that_lacks_a_shard_leaves_a_hasty_call_time_for_another() {
    Lab::run(Cluster::builder().gateways(2).storage(3).catalog_shards(2), |lab| {
        let runtime = Runtime::new().expect("a runtime");
        let (client, tried) = client_with_one_connection(lab, &runtime);
        runtime.block_on(put_sources(&client));
        let hasty = client.with_timeout(Duration::from_secs(5));
        let call = async |number: u32| {
            let (name, body) = (format!("new-{number}"), Bytes::from("1"));
            let key = number.is_multiple_of(3).then(|| Key::new("k"));
            let options = PutOptions { key, ..PutOptions::default() };
            match number % 3 {
                0 | 1 => _ = hasty.put("calls", &name, body, options).await.expect("a put"),
                _ => look_at_a_source(hasty.clone(), number).await.expect("a head"),
            }
        };
        without_a_shard(lab, &tried, || _ = runtime.block_on(join_all((0..48).map(call))));
    });
}

#[test]
fn o_75_a_gateway_that_lacks_a_shard_leaves_a_hasty_copy_or_large_put_time_for_another() {
    Lab::run(Cluster::builder().gateways(2).storage(3).catalog_shards(2), |lab| {
        let runtime = Runtime::new().expect("a runtime");
        let (client, tried) = client_with_one_connection(lab, &runtime);
        runtime.block_on(put_sources(&client));
        let hasty = client.with_timeout(Duration::from_secs(5));
        let call = async |number: u32| {
            let (name, body) = (format!("new-{number}"), Bytes::from(vec![1; 300_000]));
            match number % 2 {
                0 => _ = hasty.put("calls", &name, body, Default::default()).await.expect("a put"),
                _ => copy_a_source(hasty.clone(), number).await.expect("a copy"),
            }
        };
        without_a_shard(lab, &tried, || _ = runtime.block_on(join_all((0..48).map(call))));
    });
}

/// On a busy machine the other gateways can all seem silent for a moment, as this one does for longer.
#[test]
fn a_retry_that_had_to_go_back_to_a_gateway_that_lacks_a_shard_leaves_it_when_it_can() {
    Lab::run(Cluster::builder().gateways(2).storage(3).catalog_shards(2), |lab| {
        lab.run(&["mb", "kh://calls"]);
        let runtime = Runtime::new().expect("a runtime");
        let gateways = Vec::from(["gateway-0", "gateway-1"].map(|name| lab.node(name).address));
        let usual = Config::load(lab.client_config()).expect("a config");
        let config = Config { gateways, discover: false, connections: 2, ..usual };
        let client = runtime.block_on(async { Client::new(config) }).expect("a client");
        runtime.block_on(put_sources(&client));
        // There is no time for the second wait of 8 s to end, a second after the first.
        let clients = [client.with_timeout(Duration::from_secs(16))];

        cut_off_from_a_shard(lab, "gateway-0");
        lab.pause("gateway-1");
        let wake = async {
            tokio::time::sleep(Duration::from_millis(9500)).await;
            lab.resume("gateway-1");
        };
        runtime.block_on(futures::future::join3(
            expect_no_failure(&clients, (16, Duration::ZERO), copy_a_source),
            expect_no_failure(&clients, (16, Duration::ZERO), look_at_a_source),
            wake,
        ));
    });
}

#[test]
fn p3_c_a_copy_gets_the_result_that_its_key_was_given_while_it_waited_for_its_source() {
    Lab::run(Cluster::builder().gateways(2).storage(3).catalog_shards(2), |lab| {
        lab.run(&["mb", "kh://calls"]);
        let runtime = Runtime::new().expect("a runtime");
        let [slow, quick] = ["gateway-0", "gateway-1"].map(|name| {
            let usual = Config::load(lab.client_config()).expect("a config");
            let gateways = vec![lab.node(name).address];
            let config = Config { gateways, discover: false, ..usual };
            runtime.block_on(async { Client::new(config) }).expect("a client")
        });
        let put = async |number: u32| {
            let (source, body) = (number.to_string(), Bytes::from("1"));
            quick.put("calls", &source, body, Default::default()).await.expect("a source");
        };
        let copy = async |client: &Client, number: u32| {
            let (source, name) = (number.to_string(), format!("copy-{number}"));
            let (key, based_on) = (Some(Key::new("k")), Some(1));
            let options = CopyOptions { key, based_on, ..CopyOptions::default() };
            let copied = client.copy("calls", &source, "calls", &name, options).await;
            copied.map_err(|error| error.cause_kind())
        };
        runtime.block_on(join_all((0..32).map(put)));

        cut_off_from_a_shard(lab, "gateway-0");
        let overtake = async {
            // By then, those whose source alone is in that shard have looked for their result.
            tokio::time::sleep(Duration::from_millis(500)).await;
            let results = join_all((0..32).map(|number| copy(&quick, number))).await;
            join_all((0..32).map(put)).await;
            lab.network().heal();
            results
        };
        let waiting = join_all((0..32).map(|number| copy(&slow, number)));
        let (late, first) = runtime.block_on(async { tokio::join!(waiting, overtake) });
        for (late, first) in late.into_iter().zip(first) {
            assert_eq!(late, Ok(first.expect("a copy")));
        }
    });
}
