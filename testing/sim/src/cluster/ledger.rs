//! Expiry rules that are in force through all the faults, and the recount of usage and indexes afterwards.

use std::time::Duration;

use futures::TryStreamExt;
use keelhaul_catalog::Catalog;
use keelhaul_client::{Client, ErrorKind, ListOptions, PutOptions};
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::cluster::{ExpiryRule, ExpiryTarget};
use keelhaul_node::{Node, Role};
use tokio::time::{Instant, sleep};

use super::operator::{PATIENCE, POLL};
use super::verdict::{Check, count, require};
use super::world::World;
use crate::kernel;

pub(super) const BUCKET: &str = "expiring";
const SHORT: Duration = Duration::from_secs(6);
/// Longer than any history, so these rules only have indexes kept.
const LONG: Duration = Duration::from_secs(10_000 * 86_400);

pub(super) async fn set_rules(client: &Client, tenant: &str) {
    let set = async |bucket: &str, target: ExpiryTarget, after: Duration| {
        let (tenant, bucket, after_ms) = (tenant.into(), bucket.into(), after.as_millis() as u64);
        let rule =
            ExpiryRule { tenant, bucket, after_ms, target: target.into(), ..Default::default() };
        client.admin_policy(Some(Change::Expire(rule))).await.map(drop)
    };
    let set_all = async {
        for bucket in client.list_buckets().await? {
            set(&bucket.name, ExpiryTarget::Objects, LONG).await?;
            set(&bucket.name, ExpiryTarget::Uploads, LONG).await?;
        }
        client.create_bucket(BUCKET).await?;
        set(BUCKET, ExpiryTarget::Objects, SHORT).await
    };
    let result = set_all.await;
    require!(result.is_ok(), Check::Recovery, "a new cluster takes no rule: {result:?}");
}

/// Writes a name again just as it falls due, and sees that the new object has its whole time.
pub(super) async fn race_with_expiry(client: Client, name: String) -> ! {
    loop {
        let began = Instant::now();
        let body = bytes::Bytes::from_static(b"short-lived");
        let is_saved = client.put(BUCKET, &name, body, PutOptions::default()).await.is_ok();
        sleep(SHORT / 2).await;
        let head = client.head(BUCKET, &name, None).await;
        let is_gone = is_saved && head.is_err_and(|error| error.kind() == ErrorKind::NotFound);
        let age = began.elapsed();
        require!(!is_gone || age >= SHORT, Check::NoLoss, "{name} has expired after {age:?}");
        sleep(SHORT / 2 + Duration::from_millis(kernel::pick(&[0, 300, 700, 1200, 2000]))).await;
    }
}

pub(super) async fn await_expiry(client: &Client) {
    let deadline = Instant::now() + PATIENCE;
    let list = || client.list(BUCKET, ListOptions::default()).try_collect::<Vec<_>>();
    while let left = list().await
        && !left.as_ref().is_ok_and(Vec::is_empty)
    {
        require!(Instant::now() < deadline, Check::Garbage, "some never expire: {left:?}");
        sleep(POLL).await;
    }
}

/// As an operator's command does.
pub(super) async fn connect(world: &World) -> Catalog {
    let node = Node::start(&world.keeper_node(), Role::Keeper).await.expect("a keeper's files");
    let root = world.roster.borrow().shards[0].clone();
    Catalog::connect(root, &node.client_tls())
}

/// A recount that the keeper's work has disturbed is made again. A wrong tally would stay wrong.
pub(super) async fn recount(catalog: &Catalog) {
    let deadline = Instant::now() + PATIENCE;
    while let faults = catalog.recount().await
        && faults != Ok(Vec::new())
    {
        require!(Instant::now() < deadline, Check::Usage, "a recount finds {faults:?}");
        sleep(POLL).await;
    }
    count("ending: a recount agreed");
}
