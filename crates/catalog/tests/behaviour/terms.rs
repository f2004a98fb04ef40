//! Terms reach every range, whatever a mover has left undone.

use keelhaul_catalog::Step;
use keelhaul_rules::format::decode;
use keelhaul_rules::format::guard::Guard;
use keelhaul_rules::format::keys;
use tokio::time::Instant;

use crate::harness::{TIMEOUT, World};
use crate::moves::{advance_to, begin, edit_map, finish};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s_6_a_revocation_and_an_audit_fence_reach_every_range_though_a_mover_has_stopped() {
    let world = World::start().await;
    let (keeper, operator) = (world.gateway(), world.gateway_that_never_polls());
    let steps = [Step::Marked, Step::Frozen, Step::Released, Step::Activated];
    for (revoked_in, step) in (1..).zip(steps) {
        begin(&keeper, 8 - revoked_in as u8).await;
        advance_to(&keeper, step).await;
        edit_map(&keeper, |map| map.policy.revoked_in = revoked_in).await;
        let audited = keeper.refresh_map().await.unwrap();
        operator.fence_revoked(Instant::now() + TIMEOUT).await.unwrap();
        operator.raise_audit_fence(&audited).await.unwrap();
        finish(&keeper).await;

        for range in &keeper.refresh_map().await.unwrap().ranges {
            let key = keys::guard(&range.start, range.epoch);
            let rows = world.rows(range.shard.0 as usize, key[0]..key[0] + 1).await;
            let guard: Guard = decode(&rows[&key]).unwrap();
            let terms = (guard.revoked_in, guard.audit_fence.map(|it| it.epoch));
            assert_eq!(terms, (revoked_in, Some(audited.epoch.0)), "{step:?}");
        }
    }
}
