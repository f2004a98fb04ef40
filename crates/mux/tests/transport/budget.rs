//! How the budget is shared, and how its line behaves.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;

use futures::future::join_all;
use futures::{FutureExt, poll};
use keelhaul_mux::{Account, Budget, Charge, Lease};

use crate::support::{MIB, PAGE, used, within};

const LIMIT: u64 = 100 * MIB;

/// How full the budget may be before a charge has to wait.
const RESERVE_PERCENT: usize = 89;

/// Streams that take all that they can, and keep it.
fn hoard(connection: &Account, streams: usize) -> Vec<Lease> {
    (0..streams).filter_map(|_| connection.child().try_lease(u32::MAX)).collect()
}

/// What a new stream of `connection` could have.
fn offer(connection: &Account) -> u32 {
    connection.child().try_lease(u32::MAX).map_or(0, |lease| lease.pages())
}

/// Charges `percent` of the budget, a hundredth at a time.
async fn fill(budget: &Budget, percent: usize) -> Vec<Charge> {
    join_all((0..percent).map(|_| budget.charge(MIB))).await
}

#[test]
fn a_greedy_stream_leaves_most_of_a_share_for_the_next() {
    let connection = Budget::new(LIMIT).account("farm");
    let greedy = connection.child();
    let leases: Vec<_> = std::iter::from_fn(|| greedy.try_lease(7)).collect();
    assert!(!leases.is_empty() && offer(&connection) > greedy.held() * 3 / 4);
}

#[test]
fn a_greedy_connection_leaves_a_share_for_the_next() {
    let budget = Budget::new(LIMIT);
    let greedy = budget.account("farm");
    let alone = offer(&greedy);
    let _hoard = hoard(&greedy, 128);
    assert_eq!(offer(&greedy), 0);
    assert!(offer(&budget.account("farm")) > alone / 4);
}

#[test]
fn a_greedy_tenant_leaves_a_share_for_the_next_however_many_connections_it_has() {
    let budget = Budget::new(LIMIT);
    let alone = offer(&budget.account("farm"));
    let _hoards: Vec<_> = (0..100).map(|_| hoard(&budget.account("greedy"), 128)).collect();
    assert_eq!(offer(&budget.account("greedy")), 0);
    assert!(offer(&budget.account("farm")) > alone / 10);
}

#[test]
fn streams_that_compete_end_up_with_equal_shares() {
    let connection = Budget::new(LIMIT).account("farm");
    let streams: Vec<_> = (0..32).map(|_| connection.child()).collect();
    // The early ones start with more. Each round, every stream frees its pages and asks again.
    let mut leases: Vec<_> = streams.iter().map(|stream| stream.try_lease(u32::MAX)).collect();
    for _ in 0..20 {
        for (stream, lease) in streams.iter().zip(&mut leases) {
            *lease = None;
            *lease = stream.try_lease(u32::MAX);
        }
    }
    let shares = || streams.iter().map(Account::held);
    assert!(shares().min().unwrap() * 5 > shares().max().unwrap() * 4);
}

#[tokio::test]
async fn p5_g_with_no_surplus_an_account_gets_one_page_and_then_waits_for_its_own() {
    let budget = Budget::new(LIMIT);
    let _full = fill(&budget, RESERVE_PERCENT - 1).await;
    let stream = budget.account("farm").child();
    let first = stream.lease(16).await;
    assert_eq!(first.pages(), 1);
    let mut second = pin!(stream.lease(16));
    assert!(poll!(&mut second).is_pending());
    drop(first);
    assert_eq!(within(second).await.pages(), 1);
}

#[tokio::test]
async fn the_line_is_served_in_order_even_if_its_head_is_not_polled() {
    let budget = Budget::new(LIMIT);
    let mut full = fill(&budget, RESERVE_PERCENT).await;
    let (mut first, mut second) = (pin!(budget.charge(2 * MIB)), pin!(budget.charge(MIB)));
    assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
    full.pop();
    assert!(poll!(&mut second).is_pending(), "it would fit, but it came later");
    full.truncate(RESERVE_PERCENT - 3);
    assert!(matches!((poll!(second), poll!(first)), (Poll::Ready(_), Poll::Ready(_))));
}

#[tokio::test]
async fn a_cancelled_waiter_holds_nobody_up_and_is_no_pressure() {
    let budget = Budget::new(LIMIT);
    let _full = fill(&budget, RESERVE_PERCENT - 2).await;
    let (mut large, mut small) = (Box::pin(budget.charge(3 * MIB)), pin!(budget.charge(MIB)));
    assert!(poll!(&mut large).is_pending() && poll!(&mut small).is_pending());
    assert!(budget.pressure().now_or_never().is_some());
    drop(large);
    assert!(poll!(small).is_ready());
    assert!(budget.pressure().now_or_never().is_none());
}

#[tokio::test]
async fn a_waiter_that_is_cancelled_after_its_turn_gives_the_memory_back() {
    let budget = Budget::new(LIMIT);
    let full = fill(&budget, RESERVE_PERCENT).await;
    let mut waiter = Box::pin(budget.charge(MIB));
    assert!(poll!(&mut waiter).is_pending());
    drop(full);
    assert_eq!(used(budget.usage()), MIB);
    drop(waiter);
    assert_eq!(used(budget.usage()), 0);
}

/// Takes memory in every way, and keeps a count of its own of what is out.
async fn churn(account: Account, out: Arc<AtomicU64>, seed: u32) {
    let budget = account.budget().clone();
    for round in seed..seed + 3000 {
        let (bytes, holding): (_, Box<dyn Send>) = match round % 4 {
            0 => (PAGE, Box::new(budget.charge(PAGE).await)),
            1 => {
                drop((account.lease(3).now_or_never(), budget.charge(PAGE).now_or_never()));
                continue;
            }
            _ => {
                let mut lease = account.lease(1 + round % 5).await;
                (u64::from(lease.pages()) * PAGE, Box::new((lease.page(), lease)))
            }
        };
        assert!(out.fetch_add(bytes, SeqCst) + bytes <= budget.usage().limit);
        tokio::task::yield_now().await;
        out.fetch_sub(bytes, SeqCst);
        drop(holding);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
async fn many_threads_lose_no_wake_up_and_no_byte() {
    let budget = Budget::new(24 * PAGE);
    let out = Arc::new(AtomicU64::new(0));
    // Tasks share accounts, so they wait for each other's pages as well as in the line.
    let accounts: Vec<_> = (0..40).map(|n| budget.account(["a", "b"][n % 2]).child()).collect();
    let tasks = accounts.iter().cycle().zip(0..80);
    let tasks =
        tasks.map(|(account, seed)| tokio::spawn(churn(account.clone(), out.clone(), seed)));
    within(join_all(tasks)).await.into_iter().for_each(Result::unwrap);
    assert_eq!((used(budget.usage()), budget.usage().waiting), (0, 0));
    assert!(accounts.iter().all(|account| account.held() == 0));
}

#[tokio::test]
async fn p5_g_units_come_whole_or_not_at_all_and_one_comes_when_the_surplus_has_gone() {
    let budget = Budget::new(LIMIT);
    let stream = budget.account("farm").child();
    let lease = stream.try_lease_units(96, u32::MAX).unwrap();
    assert!(lease.pages().is_multiple_of(96) && lease.pages() > offer(&budget.account("farm")));
    assert!(stream.try_lease_units(96, 1).is_none());
    drop(lease);

    let mut charges = fill(&budget, RESERVE_PERCENT).await;
    let mut waiting = pin!(stream.lease_units(9, 16));
    assert!(poll!(&mut waiting).is_pending());
    charges.pop();
    assert_eq!(within(waiting).await.pages(), 9);
    drop(charges);
    assert_eq!(used(budget.usage()), 0);
}

#[test]
fn a_block_that_a_lease_takes_over_is_charged_once_and_no_longer_to_its_stream() {
    let budget = Budget::new(LIMIT);
    let [stream, stripe] = [(); 2].map(|()| budget.account("farm").child());
    let mut block = stream.try_lease(1).unwrap().page().unwrap().into_block(0);
    let mut lease = stripe.try_lease(2).unwrap();
    let clone = block.clone();
    lease.take_over(&mut block);
    assert_eq!((stream.held(), lease.pages()), (1, 2));
    drop(clone);
    lease.take_over(&mut block);
    assert_eq!(
        (stream.held(), stripe.held(), lease.pages(), used(budget.usage())),
        (0, 2, 1, 2 * PAGE)
    );
    drop((block, lease));
    assert_eq!((stripe.held(), used(budget.usage())), (0, 0));
}
