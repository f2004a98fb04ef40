//! Requests that a gateway has begun when the root shard loses their bucket.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all, maybe_done};
use keelhaul_catalog::transport::Remote;
use keelhaul_catalog::{Body, BucketName, Catalog, Error, Options, WriteKey, WriteRequest};
use keelhaul_lab::Cluster;
use keelhaul_lab::harness::{Harness, has_problem};
use keelhaul_model::chunk::UploadId;
use keelhaul_model::now_ms;
use keelhaul_model::object::{CreateMultipart, IdempotencyKey};
use keelhaul_node::{Node, Role};

use crate::mistakes::{change_folders, exchange, set_a_copy_aside};

pub(crate) const BUCKET: BucketName<'static> = BucketName { tenant: "farm", name: "lost" };

pub(crate) fn new_key() -> WriteKey {
    let id = rand::random::<[u8; 16]>().into();
    WriteKey::new(&[], &IdempotencyKey { id, issued_ms: now_ms(), ..Default::default() }).unwrap()
}

fn new_upload() -> UploadId {
    UploadId { started_ms: now_ms(), random: rand::random() }
}

pub(crate) async fn put(catalog: &Catalog, name: &str) -> Result<(), Error> {
    let request = WriteRequest {
        bucket: BUCKET,
        name,
        key: new_key(),
        condition: None,
        metadata: None,
        source: None,
        based_on: None,
        upload: new_upload(),
    };
    catalog.objects().begin(request).await?.commit(Body::default()).await.map(drop)
}

/// A request of each kind. Each gives its kind if it succeeds.
fn requests<'a>(catalog: &'a Catalog, name: &'a str) -> [LocalBoxFuture<'a, Option<&'a str>>; 4] {
    let objects = catalog.objects();
    let create = async move {
        let request =
            CreateMultipart { bucket: BUCKET.name.into(), name: name.into(), ..Default::default() };
        catalog.multiparts().create(BUCKET.tenant, &request, new_key(), new_upload()).await
    };
    [
        put(catalog, name).map(|it| it.ok().map(|()| "put")).boxed_local(),
        objects.get(BUCKET, name).map(|it| it.ok().map(|_| "get")).boxed_local(),
        objects
            .delete(BUCKET, name, new_key(), None)
            .map(|it| it.ok().map(|_| "delete"))
            .boxed_local(),
        create.map(|it| it.ok().map(|_| "multipart")).boxed_local(),
    ]
}

#[test]
fn p1_h_a_request_that_waits_to_be_sent_while_its_bucket_is_lost_is_refused() {
    let cluster = Harness::start(Cluster::builder().storage(3).catalog_shards(2));
    let (runtime, config) = (&cluster.runtime, cluster.dir().join("nodes/keeper-0/config.toml"));
    let (_node, [gateway, other]) = runtime.block_on(async {
        let keeper: keelhaul_keeper::Config = keelhaul_node::config::load(&config, &[]).unwrap();
        let node = keelhaul_node::Config { metrics: None, ..keeper.node };
        let node = Node::start(&node, Role::Keeper).await.unwrap();
        let timeout = Duration::from_secs(300);
        let catalogs = [(); 2].map(|()| {
            let shards = Remote::for_gateway(keeper.catalog.endpoints.clone(), &node.client_tls());
            let options = Options { timeout, takes_older_maps: true, ..Options::default() };
            Catalog::new(Arc::new(shards), options)
        });
        (node, catalogs)
    });
    // Some of these are on the other shard, which loses nothing.
    let names = Vec::from_iter((0..20).map(|n| n.to_string()));
    set_a_copy_aside(&cluster, 0);
    runtime.block_on(async {
        other.map().await;
        other.buckets().create(BUCKET, new_key()).await.unwrap();
        join_all(names.iter().map(async |name| put(&gateway, name).await.unwrap())).await;
    });

    // The tasks that are to send these belong to a runtime that stands still for now. So the
    // requests wait in their queues, as they do while no member of their shard can be reached.
    let still = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let all = names.iter().flat_map(|name| requests(&gateway, name));
    let mut waiting = Vec::from_iter(all.map(maybe_done));
    for request in &mut waiting {
        let _inside = still.enter();
        assert!(request.now_or_never().is_none());
    }

    change_folders(&cluster, 0, exchange);
    // A keeper may have changed the map since the copy, and then accepts nothing until it restarts.
    cluster.names("keeper").iter().for_each(|keeper| cluster.restart(keeper));
    cluster.wait_status("it is noticed", |it| has_problem(it, "shard 0 has gone back"));
    cluster.run(&["admin", "resume-collection"]);
    runtime.block_on(async {
        other.buckets().create(BUCKET, new_key()).await.unwrap();
        gateway.refresh_map().await.unwrap();
    });

    still.block_on(join_all(&mut waiting));
    let served = waiting.iter_mut().filter_map(|it| std::pin::Pin::new(it).take_output()?);
    let served = std::collections::BTreeSet::from_iter(served);
    assert!(served.is_empty(), "these are served from the bucket that was lost: {served:?}");
    still.block_on(put(&gateway, "later")).unwrap();
    assert!(runtime.block_on(other.objects().get(BUCKET, "later")).unwrap().is_some());
}
