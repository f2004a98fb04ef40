//! Which uploads are coded, and what those that stop can hold (O-90 to O-93, P5).

use std::fs;
use std::time::{Duration, Instant};

use futures::future::join_all;
use keelhaul_lab::harness::Harness;
use keelhaul_lab::{KIB, MIB, TIMEOUT, random_bytes, wait_until};
use keelhaul_mux::Block;
use tokio::time::{sleep, timeout};

use crate::raw::{Raw, Upload};
use crate::{BLOCK, CELL, nodes, save};

/// Longer than a stripe may take to fill.
const STALL: Duration = Duration::from_millis(2300);

const STRIPE_BLOCKS: usize = MIB / BLOCK;

/// Runs `script` on an upload of `size` bytes, ends that, and reads it back. Gives how much of it
/// was coded.
fn upload(cluster: &Harness, size: usize, script: impl AsyncFnOnce(&Upload, &[Block])) -> usize {
    let (before, body, name) =
        (cluster.coded_bytes(), random_bytes(1, size), format!("raw/{size}"));
    let upload = async {
        let raw = Raw::connect(cluster).await;
        assert_eq!(raw.welcome.stripe_bytes as usize, MIB);
        let upload = raw.put(&name).await;
        script(&upload, &raw.blocks(&body)).await;
        upload.end(&body).await;
    };
    cluster.runtime.block_on(async { timeout(TIMEOUT, upload).await }).unwrap();
    cluster.record(&name, 1, size);
    cluster.verify();
    cluster.coded_bytes() - before
}

#[test]
fn o_91_stripes_that_come_as_bursts_are_coded_however_far_apart_and_a_trickle_is_not() {
    let cluster = Harness::start_unhedged(nodes(7));
    let size = 2 * MIB + 5 * KIB;
    let coded = upload(&cluster, size, async |upload, blocks| {
        upload.send(&blocks[..STRIPE_BLOCKS]).await;
        sleep(STALL).await;
        assert_eq!(cluster.gateway_metric("memory_held_bytes"), 0);
        upload.send(&blocks[STRIPE_BLOCKS..]).await;
    });
    assert_eq!((coded, cluster.gateway_metric("stalled_stripes_total")), (size, 0));
    cluster.wait_status("it is one chunk", |status| status["chunks"] == 1);

    let coded = upload(&cluster, 3 * CELL / 2, async |upload, blocks| {
        for few in blocks.chunks(4) {
            upload.send(few).await;
            sleep(Duration::from_millis(300)).await;
        }
    });
    assert_eq!(coded, 0);

    let coded = upload(&cluster, CELL, async |upload, blocks| {
        upload.send(blocks).await;
        sleep(Duration::from_millis(200)).await;
    });
    assert_eq!(coded, 0, "a small object was coded");
}

#[test]
fn a_slow_uploads_seals_linger_and_a_short_stripe_travels_with_them_though_its_end_mark_is_late() {
    let cluster = Harness::start_unhedged(nodes(7));
    let total = |metric: &str| -> f64 {
        let metric = format!("keelhaul_storage_{metric}");
        (0..7).map(|it| cluster.metric(&format!("storage-{it}"), &metric)).sum()
    };
    let mut sizes = 2 * CELL + 1..;
    let mut upload_after = |pause| {
        upload(&cluster, sizes.next().unwrap(), async |upload, blocks| {
            upload.announce_stripe();
            sleep(pause).await;
            upload.send(blocks).await;
            sleep(Duration::from_millis(50)).await;
        })
    };
    upload_after(Duration::from_secs(4));
    // No other sync comes, so each of the five that must answer has waited all that it might.
    assert!(total("append_duration_seconds_sum") >= 0.5);

    // The gateway must have seen that seals are quick, and on a busy machine they may not be.
    wait_until("an upload takes six requests", || {
        let before = total("appends_total");
        upload_after(Duration::ZERO) > 0 && total("appends_total") == before + 6.0
    });
}

#[test]
fn o_92_an_upload_that_declares_a_large_size_is_coded_though_it_shows_no_burst() {
    let cluster = Harness::start(nodes(7));
    let size = CELL + 4 * BLOCK;
    let body = random_bytes(1, size);
    cluster.runtime.block_on(async {
        let raw = Raw::connect(&cluster).await;
        let upload = raw.put_of_size("declared", Some(size as u64)).await;
        for few in raw.blocks(&body).chunks(5) {
            upload.send(few).await;
            sleep(Duration::from_millis(200)).await;
        }
        upload.end(&body).await;
    });
    assert_eq!(cluster.coded_bytes(), size);
    cluster.record("declared", 1, size);
    cluster.verify();
}

#[test]
fn o_93_a_stalled_stripe_is_sealed_short_and_copies_follow_until_the_next_burst() {
    let cluster = Harness::start(nodes(7));
    let (stalled, trickled) = (STRIPE_BLOCKS + 41, 3);
    let coded = upload(&cluster, 5 * MIB, async |upload, blocks| {
        upload.send(&blocks[..stalled]).await;
        let checkpoint = upload.checkpoint().await;
        assert_eq!(
            (checkpoint.size as usize, checkpoint.stripe_bytes as usize),
            (stalled * BLOCK, MIB)
        );
        upload.send(&blocks[stalled..stalled + trickled]).await;
        sleep(Duration::from_millis(500)).await;
        upload.send(&blocks[stalled + trickled..]).await;
    });
    // The first few blocks of the last burst may come before it can be told from a trickle.
    assert!(
        (5 * MIB - trickled * BLOCK - CELL..=5 * MIB - trickled * BLOCK).contains(&coded),
        "{coded}"
    );
    assert_eq!(cluster.gateway_metric("stalled_stripes_total"), 1);
}

#[test]
fn o_27_a_checkpoint_that_is_wanted_within_a_stripe_does_not_wait_for_it() {
    let cluster = Harness::start(nodes(7));
    let coded = upload(&cluster, 3 * MIB, async |upload, blocks| {
        let mut sent = 0;
        for until in [STRIPE_BLOCKS + 1, STRIPE_BLOCKS + 3, 2 * STRIPE_BLOCKS] {
            upload.want_checkpoint(until * BLOCK);
            upload.send(&blocks[sent..until]).await;
            while upload.checkpoint().await.size < (until * BLOCK) as u64 {}
            sent = until;
        }
        upload.send(&blocks[sent..]).await;
    });
    assert_eq!((coded, cluster.gateway_metric("stalled_stripes_total")), (3 * MIB, 0));
}

#[test]
fn p1_b_the_tail_of_a_coded_upload_is_coded_though_another_attempt_sends_it() {
    let cluster = Harness::start(nodes(7));
    let body = random_bytes(4, MIB + KIB);
    cluster.runtime.block_on(async {
        let raw = Raw::connect(&cluster).await;
        let (blocks, first) = (raw.blocks(&body), raw.put("resumed").await);
        first.want_checkpoint(MIB);
        first.send(&blocks[..STRIPE_BLOCKS]).await;
        while first.checkpoint().await.size < MIB as u64 {}
        let second = raw.resume(first).await;
        second.send(&blocks[STRIPE_BLOCKS..]).await;
        second.end(&body).await;
    });
    cluster.record("resumed", 4, body.len());
    cluster.verify();
    assert_eq!(cluster.coded_bytes(), body.len());
}

/// The client here has no retries that could hide a failed attempt.
#[test]
fn p1_c_one_attempt_outlasts_a_node_that_is_killed_or_paused_between_its_stripes() {
    let cluster = Harness::start(nodes(7));
    cluster.wait_healthy();
    for (size, node, pauses) in [(9 * MIB, "storage-1", false), (9 * MIB + 1, "storage-2", true)] {
        let body = random_bytes(2, size);
        cluster.runtime.block_on(async {
            let raw = Raw::connect(&cluster).await;
            let blocks = raw.blocks(&body);
            let names: Vec<_> = (0..8).map(|n| format!("{node}/{n}")).collect();
            let uploads = join_all(names.iter().map(|name| raw.put(name))).await;
            join_all(uploads.iter().map(|it| it.send(&blocks[..2 * STRIPE_BLOCKS]))).await;
            if pauses {
                cluster.pause(node)
            } else {
                cluster.kill(node)
            }
            join_all(uploads.iter().map(|it| it.send(&blocks[2 * STRIPE_BLOCKS..]))).await;
            join_all(uploads.iter().map(|it| it.end(&body))).await;
            names.iter().for_each(|name| cluster.record(name, 2, size));
        });
        if pauses {
            cluster.resume(node)
        } else {
            cluster.start_node(node)
        }
        cluster.wait_healthy();
    }
    assert!(cluster.gateway_metric("short_chunks_total") > 0);
    cluster.stop_repair();
    ["storage-3", "storage-4"].iter().for_each(|node| cluster.wipe(node));
    cluster.verify();
}

fn resident_bytes(pid: i32) -> usize {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("RssAnon:")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() * KIB
}

const CONNECTIONS: usize = 56;
const UPLOADS_EACH: usize = 125;

/// How an upload stops.
#[derive(Clone, Copy, PartialEq)]
enum Stop {
    /// It announces a stripe, sends one block, and goes on asking for credit.
    Asking,
    /// It sends more than its first window, and asks for no more. Together they send seven times the budget.
    Silent,
}

/// One after another, so that there is a stripe's memory for the first and a queue for the rest.
async fn stall(raw: Raw, connection: usize, stop: Stop) -> Vec<Upload> {
    let (blocks, mut uploads) = (raw.blocks(&random_bytes(3, 40 * BLOCK)), Vec::new());
    for n in 0..UPLOADS_EACH {
        let upload = raw.put(&format!("stalled/{connection}/{n}")).await;
        let count = match stop {
            Stop::Asking => {
                upload.announce_stripe();
                1
            }
            Stop::Silent => 17,
        };
        upload.send(&blocks[..if n == 0 { blocks.len() } else { count }]).await;
        uploads.push(upload);
    }
    uploads
}

#[test]
fn p5_g_l_seven_thousand_uploads_that_stop_within_a_stripe_hold_nobody_up_and_keep_to_the_budget() {
    seven_thousand_uploads(Stop::Asking);
}

#[test]
fn p5_g_l_seven_thousand_silent_uploads_also_give_back_enough_for_others_to_be_coded() {
    seven_thousand_uploads(Stop::Silent);
}

fn seven_thousand_uploads(stop: Stop) {
    const BUDGET: usize = 256 * MIB;

    let cluster = Harness::start_unhedged(nodes(7).gateway_memory(&format!("{BUDGET}B")));
    save(&cluster, "before", [8 * MIB]);
    let pid = cluster.node("gateway-0").pid.unwrap();
    let idle = resident_bytes(pid);
    let raws = cluster.runtime.block_on(join_all((0..CONNECTIONS).map(|_| Raw::connect(&cluster))));
    let spawn = |(raw, n)| cluster.runtime.spawn(stall(raw, n, stop));
    let tasks: Vec<_> = raws.into_iter().zip(0..).map(spawn).collect();

    let (mut peak, mut times) = (0, Vec::new());
    std::thread::scope(|scope| {
        let neighbour = scope.spawn(|| {
            wait_until("they have all stopped, and hold no page", || {
                let started = Instant::now();
                save(&cluster, "meanwhile", [KIB, 2 * MIB]);
                times.push(started.elapsed());
                tasks.iter().all(|task| task.is_finished())
                    && cluster.gateway_metric("memory_held_bytes") == 0
            });
        });
        while !neighbour.is_finished() {
            peak = peak.max(resident_bytes(pid));
            std::thread::sleep(Duration::from_millis(5));
        }
    });
    let (grown, stalled) =
        (peak.saturating_sub(idle), cluster.gateway_metric("stalled_stripes_total"));
    println!(
        "grew by {} MiB; {stalled} stripes stalled; a neighbour took {times:.0?}",
        grown / MIB
    );
    assert!(grown <= BUDGET);
    // Had each to wait for a stripe's memory, the neighbour would have waited for minutes.
    assert!((1..CONNECTIONS * UPLOADS_EACH / 2).contains(&stalled));
    assert_eq!(cluster.gateway_metric("open_requests"), CONNECTIONS * UPLOADS_EACH);

    // Those that go on asking keep their credit, which leaves their tenant too little for a stripe.
    if stop == Stop::Asking {
        drop(tasks);
    }
    wait_until("uploads are coded again", || {
        let coded = cluster.coded_bytes();
        save(&cluster, "after", [8 * MIB]);
        cluster.coded_bytes() == coded + 8 * MIB
    });
    cluster.verify();
}
