//! What clients and operators see of a shard whose disks are sound.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::Error;
use keelhaul_catalog::transport::{AttemptContext, Fault, Query};
use keelhaul_lab::one_minute::{eventually, eventually_some};
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::calls::{Entry, Swap, get, noise, soon};
use crate::harness::{BUCKET, Member, Shard, TIMEOUT, free_address, new_key, put};
use crate::ledger::Ledger;

async fn p4_h_a_paused_member_gives_no_stale_answer(size: usize) {
    let shard = Shard::start(size, "").await;
    let ledger = Ledger::new(&shard);
    let load = ledger.load(&shard);
    for round in 0..4 {
        let sleeper = shard.leader_first().await[round % 2];
        let (key, value) = (format!("k-pause-{round}"), Some(noise(8)));
        // Each client has connections now, on which its requests can queue.
        let clients = [shard.through(sleeper), shard.client()];
        for client in &clients {
            eventually_some("it answers", async || get(client, "k").await.ok()).await;
        }
        shard.members[sleeper].signal(Signal::STOP);
        ledger.commit(Swap::set(key.clone(), value.clone())).await;

        // These are the first things that it sees on waking.
        let overwrite = Swap::set(key.clone(), Some(noise(8))).only_if(key.clone(), None);
        let wake = async {
            sleep(Duration::from_millis(50)).await;
            shard.members[sleeper].signal(Signal::CONT);
        };
        let reads = join_all(clients.iter().map(|client| get(client, key.clone())));
        let (reads, was_absent, ()) = tokio::join!(reads, overwrite.send(&clients[0]), wake);
        assert!(!matches!(was_absent, Ok(true)), "it compared with old state");
        assert!(reads.into_iter().flatten().all(|found| found == value));
    }
    load.stop().await;
    ledger.verify(&shard).await;
}
cases!(p4_h_a_paused_member_gives_no_stale_answer: three(3), five(5));

/// One client sends to the leader, and one through each follower, of which one will take over.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p6_a_a_write_that_is_caught_in_a_leaders_death_does_not_hang() {
    let shard = Shard::start(3, "").await;
    let (order, swap) = (shard.leader_first().await, Swap::set("x", None));
    let clients = [shard.client(), shard.through(order[1]), shard.through(order[2])];
    for client in &clients {
        eventually_some("it saves a write", async || swap.send(client).await.ok()).await;
    }
    shard.members[order[0]].signal(Signal::STOP);
    let terms = AttemptContext { deadline: Instant::now() + TIMEOUT, ..soon() };
    let results = join_all(clients.iter().map(|it| it.execute(swap.command(), terms))).await;
    for result in results {
        // Left to itself, the transport gives up later, and with another reason.
        let is_expected = |why: &str| why.ends_with("changed") || why.ends_with("does not answer");
        match result {
            Err(Fault::Unknown(why)) => assert!(is_expected(&why), "{why}"),
            result => assert!(result.is_ok(), "{result:?}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_asked_to_stop_hands_over() {
    let mut shard = Shard::start(3, "election_timeout = '2s'").await;
    // By then the members have measured each other, and the leader knows whom to choose.
    shard.wait_for_ticks(3).await;
    let order = shard.leader_first().await;
    let before = shard.status(order[0]).await.unwrap();
    shard.members[order[0]].stop(Signal::TERM);
    // Without a hand-over, it would not have lived to see the next term.
    let log = std::fs::read_to_string(&shard.members[order[0]].log).unwrap();
    assert!(log.contains(&format!("the shard's leader term={}", before.term.next())), "{log}");
    let others = join_all(order[1..].iter().map(|index| shard.status(*index))).await;
    assert!(others.iter().flatten().any(|status| status.term > before.term), "{others:?}");
    let leader = shard.wait_until_healthy().await;
    assert_eq!(shard.status(leader).await.unwrap().term, before.term.next());
}

/// Its silence alone would take the others over twenty minutes to notice.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_whose_port_refuses_is_replaced_with_no_timeout() {
    let mut shard = Shard::start(3, "").await;
    for index in [1, 2] {
        shard.kill(&[index]);
        let mut command = shard.members[index].command();
        command.arg("--set=election_timeout=1h");
        shard.members[index].start_as(command);
        shard.wait_until_healthy().await;
    }
    shard.kill(&[shard.wait_until_healthy().await]);
    let client = shard.client();
    eventually("the others serve", async || get(&client, "k").await.is_ok()).await;
}

/// Passes connections on to the last of `targets` that takes them. While `is_slow`, what is sent to
/// it is late.
pub(crate) fn start_relay(targets: Vec<SocketAddr>, is_slow: Arc<AtomicBool>) -> SocketAddr {
    let pump = |mut from: TcpStream, mut to: TcpStream, is_slow: Arc<AtomicBool>| {
        let (mut buffer, _) = ([0; 64 << 10], to.set_nodelay(true));
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            // Far too little for an election.
            thread::sleep(Duration::from_millis(if is_slow.load(Relaxed) { 80 } else { 0 }));
            let Ok(()) = to.write_all(&buffer[..count]) else { break };
        }
        let _ = to.shutdown(Shutdown::Both);
    };
    let listener = TcpListener::bind(free_address()).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let far = targets.iter().rev().find_map(|target| TcpStream::connect(target).ok());
            let Some(far) = far else { continue };
            let (from, to) = (near.try_clone().unwrap(), far.try_clone().unwrap());
            let is_slow = is_slow.clone();
            thread::spawn(move || pump(from, to, is_slow));
            thread::spawn(move || pump(far, near, Arc::default()));
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_on_a_slow_link_hands_over() {
    let (mut shard, switches) = (Shard::plan(3, ""), [(); 3].map(|()| Arc::default()));
    for (member, is_slow) in shard.members.iter_mut().zip(&switches) {
        member.listed = start_relay(vec![member.address], Arc::clone(is_slow));
    }
    shard.write_configs();
    shard.members.iter().for_each(Member::create);
    shard.launch(&[0, 1, 2]);
    let (ledger, slow) = (Ledger::new(&shard), shard.wait_until_healthy().await);
    switches[slow].store(true, Relaxed);
    let has_moved = async || {
        ledger.save(1).await;
        (shard.wait_until_healthy().await != slow).then_some(())
    };
    eventually_some("another member leads", has_moved).await;
    assert!(shard.members.iter().any(|member| member.has_said(&["claiming the lead"])));
    ledger.verify(&shard).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_whole_shard_stops_and_starts_at_new_addresses() {
    let mut shard = Shard::start(3, "").await;
    let ledger = Ledger::new(&shard);
    ledger.save(20).await;
    shard.members.iter().for_each(|member| member.signal(Signal::TERM));
    for member in &mut shard.members {
        assert!(member.wait().success());
        member.address = free_address();
        member.listed = member.address;
    }
    shard.write_configs();
    shard.bring_back(&[0, 1, 2]).await;
    ledger.reconnect(&shard).verify(&shard).await;
}

/// These are far too long for the message that opens or closes a stream.
async fn long_requests_and_responses_arrive_whole(is_relayed: bool) {
    let shard = Shard::start(3, "").await;
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    let client = if is_relayed { shard.through(order[1]) } else { shard.client() };
    let batch = |number| {
        let entry = |it| Entry { key: format!("k{number}/{it}").into(), value: Some(noise(4096)) };
        Swap { writes: (0..8).map(entry).collect(), ..Swap::default() }
    };
    let swaps = Vec::from_iter((0..128).map(batch));
    let send = async |swap: &Swap| {
        eventually_some("it commits", async || swap.send(&client).await.ok()).await;
    };
    join_all(swaps.iter().map(send)).await;

    let writes = Vec::from_iter(swaps.into_iter().flat_map(|swap| swap.writes));
    let query = Query::keys(writes.iter().map(|write| write.key.clone()));
    let read = async || client.read(query.clone(), soon()).await.ok();
    let values = eventually_some("the shard answers", read).await.values;
    assert!(values.iter().eq(writes.iter().map(|write| &write.value)));

    // The keys go out as a file, are removed, and come back from that file.
    let export =
        async || client.read(Query::span("k".into(), "k5".into(), None), soon()).await.ok();
    let files = vec![eventually_some("the keys are exported", export).await.file];
    ledger.commit(Swap { writes: writes.clone(), ..Swap::default() }).await;
    let removal = Swap::set(writes[0].key.clone(), None);
    for swap in [removal, Swap { files, ..Swap::default() }] {
        eventually_some("it commits", async || swap.send(&client).await.ok()).await;
    }
    ledger.verify(&shard).await;
}
cases!(long_requests_and_responses_arrive_whole: direct(false), relayed(true));

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_e_a_full_shard_takes_objects_again_once_its_keys_have_gone() {
    let shard = Shard::start(3, "quota = '4MB'").await;
    let (catalog, ledger) = (shard.catalog(), Ledger::new(&shard));
    for key in 0..20 {
        ledger.commit(Swap::set(format!("k{key}"), Some(noise(256 << 10)))).await;
    }
    let refusal = async || put(&catalog, "filler").await.err();
    assert_eq!(eventually_some("the quota is reached", refusal).await, Error::Full);
    for key in 0..20 {
        ledger.commit(Swap::set(format!("k{key}"), None)).await;
    }
    eventually_some("there is room", async || put(&catalog, "new").await.ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_e_a_full_shard_takes_deletes_and_takes_objects_again_with_a_larger_quota() {
    let mut shard = Shard::start(3, "quota = '4MB'").await;
    let catalog = shard.catalog();
    put(&catalog, "saved").await.unwrap();
    Ledger::new(&shard).fill(5).await;
    let refusal = async || put(&catalog, "filler").await.err();
    assert_eq!(eventually_some("the quota is reached", refusal).await, Error::Full);
    assert!(shard.members.iter().any(|member| member.metric("catalog_room_bytes") == Some(0.0)));

    catalog.objects().delete(BUCKET, "saved", new_key(), None).await.unwrap();
    assert!(catalog.objects().get(BUCKET, "saved").await.unwrap().is_none());
    catalog.update_map(catalog.map().await.as_ref().clone()).await.unwrap();

    shard.kill(&[0, 1, 2]);
    shard.settings.clear();
    shard.write_configs();
    shard.bring_back(&[0, 1, 2]).await;
    put(&catalog, "new").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it has ended")]
async fn the_harness_fails_a_test_in_which_a_member_has_aborted() {
    end_a_member_unseen(Signal::ABORT).await;
}

/// As the kernel kills one when memory is short.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "it has ended")]
async fn the_harness_fails_a_test_in_which_another_has_killed_a_member() {
    end_a_member_unseen(Signal::KILL).await;
}

async fn end_a_member_unseen(signal: Signal) {
    let mut shard = Shard::start(1, "").await;
    shard.members[0].signal(signal);
    while shard.members[0].is_alive() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn systemd_hears_of_readiness(size: usize) {
    let mut shard = Shard::plan(size, "");
    let path = shard.members[0].data_dir.with_extension("socket");
    let (socket, mut message) = (UnixDatagram::bind(&path).unwrap(), [0; 4096]);
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    shard.members.iter().for_each(Member::create);
    shard.members[0].environment.push(("NOTIFY_SOCKET", path.display().to_string()));
    shard.bring_back(&Vec::from_iter(0..size)).await;
    while !message.starts_with(b"READY=1") {
        socket.recv(&mut message).unwrap();
    }
}
cases!(systemd_hears_of_readiness: one(1), three(3));

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p5_l_a_member_stays_within_its_budget_and_its_cache() {
    /// Its budget, its cache, and what it holds when it is idle. Writes use a third of the budget.
    const WRITES_MIB: u64 = 32 + 8 + 8;
    /// Its budget, its cache, and 32 MiB for the program, whose allocator keeps what lists have
    /// freed for a second. Lists may use all of the budget.
    const LISTS_MIB: u64 = 32 + 8 + 32;
    let mut shard = Shard::plan(3, "cache = '8MiB'");
    for member in &mut shard.members {
        member.create();
        let mut command = member.command();
        command.args(["--set=node.memory=80MiB", "--set=node.threads=2"]);
        member.start_as(command);
    }
    // With a member away, the others keep the whole log.
    let (ledger, order) = (Ledger::new(&shard), shard.leader_first().await);
    shard.kill(&order[2..]);
    let check = |during: &str, allowed: u64| {
        for &index in &order[..2] {
            let mib = held_mib(&shard.members[index]);
            assert!(mib <= allowed, "a member holds {mib} MiB during {during}");
            let mib = shard.members[index].most_memory_kib() >> 10;
            assert!(mib <= 80, "with its program, a member has held {mib} MiB during {during}");
        }
    };
    for _ in 0..100 {
        ledger.fill(1).await;
        check("writes", WRITES_MIB);
    }
    let row = |n| Entry { key: format!("m{n:04}").into(), value: Some(noise(4096)) };
    ledger.commit(Swap { writes: (0..300).map(row).collect(), ..Swap::default() }).await;
    let client = shard.client();
    for _ in 0..10 {
        let list = |_| client.read(Query::span("m".into(), "n".into(), Some(1000)), soon());
        join_all((0..64).map(list)).await;
        check("lists", LISTS_MIB);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p5_l_a_members_cache_is_a_part_of_its_budget() {
    /// Its budget, and what it holds when it is idle.
    const ALLOWED_MIB: u64 = 32 + 8;
    let mut shard = Shard::plan(1, "");
    let member = &mut shard.members[0];
    member.create();
    // What has just been freed would count for a second, and more so on a faster machine.
    member.environment.push(("_RJEM_MALLOC_CONF", "dirty_decay_ms:0".into()));
    let mut command = member.command();
    command.args(["--set=node.memory=80MiB", "--set=node.threads=2"]);
    member.start_as(command);
    let (ledger, client) = (Ledger::new(&shard), shard.client());
    for page in 0..128 {
        let row = |n| Entry { key: format!("k{page}/{n}").into(), value: Some(noise(4096)) };
        ledger.commit(Swap { writes: (0..128).map(row).collect(), ..Swap::default() }).await;
    }
    for page in 0..128 {
        let rows =
            || Query::span(format!("k{page}/").into(), format!("k{page}0").into(), Some(128));
        eventually_some("a page is read", async || client.read(rows(), soon()).await.ok()).await;
    }
    let mib = held_mib(&shard.members[0]);
    println!("a member holds {mib} MiB");
    assert!(mib <= ALLOWED_MIB, "a member holds {mib} MiB");
}

/// A move delivers files of records, and then the changes that were made meanwhile, in pages of 1 MiB.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p5_l_a_member_stays_within_its_budget_during_the_deliveries_of_a_move() {
    /// Its budget, and what it holds when it is idle. Nothing is read, so its cache stays empty.
    const ALLOWED_MIB: u64 = 32 + 8;
    let mut shard = Shard::plan(3, "cache = '8MiB'");
    for member in &mut shard.members {
        member.create();
        // What has just been freed would count for a second, and more so on a faster machine.
        member.environment.push(("_RJEM_MALLOC_CONF", "dirty_decay_ms:0".into()));
        let mut command = member.command();
        command.args(["--set=node.memory=80MiB", "--set=node.threads=2"]);
        member.start_as(command);
    }
    let (ledger, client) = (Ledger::new(&shard), shard.client());
    for page in 0..40 {
        let row = |n| Entry { key: format!("k{page}/{n}").into(), value: Some(noise(4096)) };
        ledger.commit(Swap { writes: (0..256).map(row).collect(), ..Swap::default() }).await;
        let mib = shard.members.iter().map(held_mib).max().unwrap();
        assert!(mib <= ALLOWED_MIB, "a member holds {mib} MiB after {page} pages");
    }
    let export = async || client.read(Query::span("k".into(), "l".into(), None), soon()).await.ok();
    let kib = eventually_some("the keys are exported", export).await.file.len() >> 10;
    assert!(kib < 1024, "a file has {kib} KiB, and its receiver holds several copies");
    ledger.verify(&shard).await;
}

#[test]
fn p5_l_a_member_refuses_a_budget_that_its_program_would_exceed() {
    let shard = Shard::plan(1, "");
    let mut command = shard.members[0].command();
    command.args(["--check", "--set=node.memory=63MiB"]).stderr(std::process::Stdio::piped());
    let said = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(said.contains("a catalog member needs 64MiB"), "{said}");
}

fn held_mib(member: &Member) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", member.pid())).unwrap();
    let kib = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<u64>().unwrap() >> 10
}
