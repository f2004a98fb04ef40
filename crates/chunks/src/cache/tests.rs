use std::future::{pending, ready};
use std::pin::pin;

use futures::FutureExt;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::chunk::Chunk;
use keelhaul_model::{BLOCK_SIZE, Priority};

use super::*;
use crate::scope::RequestScope;

const MIB: u64 = 1 << 20;

struct Rig {
    budget: Budget,
    cache: Arc<Cache>,
    scope: RequestScope,
}

fn chunk(number: u64) -> Chunk {
    Chunk { size: 32 << 20, salt: number, ..Chunk::default() }
}

fn stored(wanted: Wanted<'_>, mut lease: Lease) -> Vec<Block> {
    let numbers = wanted.blocks(lease.pages());
    let block = |number: u32| {
        let (mut page, bytes) = (lease.page().unwrap(), [number as u8; BLOCK_SIZE]);
        page.extend(&bytes);
        let offset = u64::from(number) * BLOCK_SIZE as u64;
        page.into_block(BlockPosition { salt: wanted.chunk.salt, offset }.checksum(&bytes))
    };
    numbers.map(block).collect()
}

impl Rig {
    fn new(cache_bytes: u64) -> Self {
        let budget = Budget::new(64 * MIB);
        let scope = RequestScope::default().with_priority(Priority::Bulk);
        Self { cache: Cache::new(&budget, cache_bytes), budget, scope }
    }

    fn lease(&self, pages: u32) -> Lease {
        self.budget.account("").lease_units(pages, 1).now_or_never().unwrap()
    }

    /// Reads the first of `blocks`, which storage sends after `delay`. Says how many it got, and
    /// whether storage was asked.
    async fn read_after(
        &self,
        number: u64,
        blocks: Range<u32>,
        delay: impl Future<Output = ()>,
    ) -> (usize, bool) {
        let wanted =
            Wanted { chunk: &chunk(number), first_block: blocks.start, scope: &self.scope };
        let (source, count) = self.cache.find(wanted, blocks.len() as u32, false);
        let mut has_asked = false;
        let from_storage = |lease| {
            has_asked = true;
            delay.map(move |()| Ok::<_, ()>(stored(wanted, lease)))
        };
        let got = self.cache.read(wanted, (source, self.lease(count)), from_storage).await.unwrap();
        assert!(wanted.matches(got.iter().map(|block| (&**block, block.checksum()))));
        (got.len(), has_asked)
    }

    fn misses(&self, number: u64, blocks: Range<u32>) -> bool {
        self.read_after(number, blocks, ready(())).now_or_never().unwrap().1
    }

    /// Reads one span of each chunk.
    fn count_misses(&self, chunks: Range<u64>) -> usize {
        chunks.filter(|number| self.misses(*number, 0..16)).count()
    }
}

#[test]
fn only_what_is_read_twice_is_kept() {
    let rig = Rig::new(8 * MIB);
    assert!((0..64).all(|block| rig.misses(0, block..block + 1)));
    assert_eq!(rig.budget.usage().cached, 0);
    assert_eq!(
        [3..40, 3..40, 20..30, 2..9].map(|it| rig.misses(0, it)),
        [true, false, false, true]
    );
    assert!(rig.misses(1, 3..40));
}

#[test]
fn a_scan_pushes_out_nothing_popular_even_if_it_reads_everything_twice() {
    let rig = Rig::new(8 * MIB);
    assert_eq!([(); 8].map(|()| rig.count_misses(0..31))[7], 0);
    for number in 100..250 {
        assert!(rig.misses(number, 0..16) && rig.misses(number, 0..16));
    }
    assert_eq!(rig.count_misses(1000..4000), 3000);
    assert_eq!(rig.count_misses(0..31), 0);
}

#[test]
fn a_loop_over_twice_what_fits_still_has_hits_and_a_new_favourite_gets_in() {
    let rig = Rig::new(8 * MIB);
    let misses = [(); 40].map(|()| rig.count_misses(0..62));
    assert!(misses[3..].iter().all(|it| (31..40).contains(it)), "{misses:?}");
    assert!(rig.budget.usage().cached <= 8 * MIB);
    assert!((0..20).any(|_| !rig.misses(99, 0..16)));
}

#[test]
fn p5_k_credit_is_as_large_beside_a_full_cache_which_gives_way_in_the_same_call() {
    let (rig, empty) = (Rig::new(32 * MIB), Budget::new(64 * MIB));
    (0..3).for_each(|_| _ = rig.count_misses(0..128));
    assert!(rig.budget.usage().cached > 28 * MIB);
    let mut leases = Vec::new();
    for tenant in ["a", "b", "c", "d", "e", "f"] {
        let pair = [&rig.budget, &empty].map(|it| it.account(tenant).try_lease(u32::MAX).unwrap());
        assert_eq!(pair[0].pages(), pair[1].pages());
        let usage = rig.budget.usage();
        assert!(usage.granted + usage.cached < usage.limit / 4 * 3, "{usage:?}");
        leases.push(pair);
    }
    let _charge = rig.budget.set_aside(MIB).unwrap();
    assert_eq!(rig.budget.usage().cached, 0);
}

#[tokio::test(start_paused = true)]
async fn readers_share_a_read_but_a_small_one_waits_for_no_bulk() {
    let rig = Rig::new(8 * MIB);
    let scope = rig.scope.clone().with_priority(Priority::Small);
    let small = Rig { budget: rig.budget.clone(), cache: rig.cache.clone(), scope };
    let read = async |rig: &Rig, blocks| rig.read_after(0, blocks, sleep(SUSPECT_AFTER / 2)).await;
    let reads = [(&rig, 8..24), (&rig, 8..12), (&rig, 20..40), (&rig, 0..16), (&small, 8..12)];
    let reads = futures::future::join_all(reads.map(|(rig, blocks)| read(rig, blocks))).await;
    assert_eq!(reads, [(16, true), (4, false), (4, false), (8, true), (4, true)]);
}

#[tokio::test(start_paused = true)]
async fn p5_e_a_read_that_is_stuck_or_given_up_is_made_again_by_one_of_its_waiters() {
    for lasts in [SUSPECT_AFTER / 10, 100 * SUSPECT_AFTER] {
        let (rig, started) = (Rig::new(8 * MIB), Instant::now());
        let first = tokio::time::timeout(lasts, rig.read_after(0, 0..16, pending()));
        let read = || rig.read_after(0, 0..16, ready(()));
        let waiters = async { (tokio::join!(biased; read(), read(), read()), started.elapsed()) };
        let (_, (reads, waited)) = tokio::join!(biased; first, waiters);
        assert_eq!(reads, ((16, true), (16, false), (16, false)));
        assert_eq!(waited, lasts.min(SUSPECT_AFTER));
    }
}

#[test]
fn p4_f_a_block_that_is_damaged_in_memory_is_read_again() {
    let rig = Rig::new(8 * MIB);
    assert_eq!([(); 3].map(|()| rig.misses(0, 0..16)), [true, true, false]);
    let mut page = rig.lease(1).page().unwrap();
    page.extend(&[0xff; BLOCK_SIZE]);
    rig.cache.state.lock().kept.offer(&chunk(0), 5, &[page.into_block(0)]);
    assert!(rig.misses(0, 0..16));
}

#[tokio::test(start_paused = true)]
async fn what_nobody_reads_is_freed_within_a_minute() {
    let rig = Rig::new(8 * MIB);
    (0..40).for_each(|_| _ = rig.count_misses(0..4));
    let mut expiry = pin!(rig.cache.expire());
    for (seconds, is_kept) in [(20, true), (41, false)] {
        let _ = tokio::time::timeout(Duration::from_secs(seconds), &mut expiry).await;
        assert_eq!(rig.budget.usage().cached > 0, is_kept);
    }
}
