//! Kept versions beside lists, moves, backups and the deletion of their bucket.

use std::time::Duration;

use keelhaul_catalog::{Error, SetRequest, Step};
use keelhaul_model::Version;
use keelhaul_model::chunk::Layout;
use keelhaul_model::object::{Edit, List, ListVersions, Versioning};

use crate::collection::A_WHILE;
use crate::harness::{BUCKET, Gateway, World, new_key};
use crate::moves::{advance_to, begin, finish, names};
use crate::salvage::{salvage, snapshot};

pub(crate) const FOREVER: Versioning = Versioning {
    keep_ms: Versioning::FOREVER,
    locked: false,
    suspended: false,
    retention_ms: None,
};

pub(crate) async fn configure(gateway: &Gateway, versioning: Versioning) {
    let mut settings = gateway.buckets().settings(BUCKET).await.unwrap();
    settings.pending_versioning = Some(versioning);
    gateway.buckets().replace_settings(BUCKET, settings).await.unwrap();
    gateway.buckets().finish_pending(BUCKET).await.unwrap();
}

/// Each entry's name and id, with `x` for a marker and `*` for the latest.
async fn listed(gateway: &Gateway, mut request: ListVersions) -> Vec<String> {
    let mut lines = Vec::new();
    request.list.get_or_insert_default().bucket = BUCKET.name.into();
    loop {
        let page = gateway.objects().list_versions(BUCKET.tenant, &request).await.unwrap();
        lines.extend(page.entries.into_iter().map(|it| {
            let id = it.object.map(|info| {
                format!(" {}{}", info.id(), if it.replaced_ms.is_none() { "*" } else { "" })
            });
            format!("{}{}{}", it.name, id.unwrap_or_default(), if it.marker { "x" } else { "" })
        }));
        if page.next.is_empty() {
            return lines;
        }
        request.list.get_or_insert_default().cursor = page.next;
    }
}

async fn all(gateway: &Gateway) -> Vec<String> {
    listed(gateway, ListVersions::default()).await
}

pub(crate) async fn restore(gateway: &Gateway, name: &str, id: u64) {
    let edit = Edit { version_id: Some(id), ..Edit::default() };
    gateway
        .objects()
        .set(BUCKET, name, SetRequest { key: new_key(), edit, ..SetRequest::default() })
        .await
        .unwrap();
}

pub(crate) async fn remove(gateway: &Gateway, name: &str, id: u64) -> Result<bool, Error> {
    Ok(gateway.objects().remove_version(BUCKET, name, new_key(), id).await?.found)
}

/// Removes all notes, as the keeper does, and gives the layouts that it may then delete.
async fn collect(gateway: &Gateway) -> Vec<Layout> {
    let mut freed = Vec::new();
    while let notes = gateway.notes().await
        && !notes.is_empty()
    {
        gateway.collector().remove_notes(&notes).await.unwrap();
        freed.extend(notes.into_iter().map(|it| it.layout).filter(|it| !it.extents.is_empty()));
    }
    freed
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_133_versions_are_listed_by_name_and_newest_first_in_pages_of_any_size() {
    let world = World::start().await;
    let gateway = world.gateway();
    configure(&gateway, FOREVER).await;
    for name in ["a", "a", "a", "a/1", "a/1", "a/2", "ab", "b"] {
        gateway.put(name, new_key(), "bytes").await.unwrap();
    }
    gateway.remove("ab", new_key()).await.unwrap();
    for limit in [1, 2, 3, 0] {
        let request = |prefix: &str, delimiter: &str, after: &str| {
            let (prefix, delimiter, start_after) = (prefix.into(), delimiter.into(), after.into());
            let list = Some(List { prefix, delimiter, start_after, limit, ..List::default() });
            ListVersions { list, ..ListVersions::default() }
        };
        let list = async |request| listed(&gateway, request).await.join(", ");
        assert_eq!(
            list(request("a", "", "")).await,
            "a 3*, a 2, a 1, a/1 2*, a/1 1, a/2 1*, ab 2*x, ab 1"
        );
        assert_eq!(list(request("", "/", "a")).await, "a/, ab 2*x, ab 1, b 1*");
        assert_eq!(
            list(ListVersions { exact: true, ..request("a", "", "") }).await,
            "a 3*, a 2, a 1"
        );
        assert_eq!(
            list(ListVersions { after_id: Some(2), ..request("", "", "ab") }).await,
            "ab 1, b 1*"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn ordinary_calls_read_and_commit_no_more_beside_deleted_names() {
    let world = World::start().await;
    let gateway = world.gateway_that_never_polls();
    let cost = async || {
        gateway.tap.counts();
        gateway.put("a", new_key(), "bytes").await.unwrap();
        gateway.version("a").await;
        gateway.version("deleted 0").await;
        let list = List { bucket: BUCKET.name.into(), ..List::default() };
        gateway.objects().list(BUCKET.tenant, &list).await.unwrap();
        gateway.tap.counts()
    };
    cost().await;
    let before = cost().await;
    configure(&gateway, FOREVER).await;
    for name in names("deleted") {
        gateway.put(&name, new_key(), "bytes").await.unwrap();
        gateway.remove(&name, new_key()).await.unwrap();
    }
    assert_eq!(cost().await, before);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_130_versioning_reaches_ranges_that_move_meanwhile_and_versions_move_with_them() {
    let world = World::start().await;
    let (keeper, stale) = (world.gateway(), world.gateway_that_never_polls());
    for name in names("n") {
        stale.put(&name, new_key(), "old").await.unwrap();
    }
    begin(&keeper, 2).await;
    finish(&keeper).await;
    begin(&keeper, 4).await;
    advance_to(&keeper, Step::Copied).await;
    configure(&stale, FOREVER).await;
    for name in names("n") {
        keeper.remove(&name, new_key()).await.unwrap();
        restore(&keeper, &name, 1).await;
    }
    finish(&keeper).await;
    begin(&keeper, 3).await;
    finish(&keeper).await;
    for name in names("n") {
        keeper.remove(&name, new_key()).await.unwrap();
        assert_eq!(remove(&keeper, &name, 1).await, Ok(true));
    }
    assert_eq!((all(&keeper).await.len(), collect(&keeper).await.len()), (3 * names("n").len(), 0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn v_c_a_bucket_goes_only_after_its_versions_and_the_next_of_its_name_has_no_lock() {
    let world = World::start().await;
    let gateway = world.gateway();
    configure(&gateway, Versioning { keep_ms: 200, locked: true, ..FOREVER }).await;
    gateway.put("a", new_key(), "bytes").await.unwrap();
    assert_eq!(remove(&gateway, "a", 1).await, Err(Error::Locked));
    gateway.remove("a", new_key()).await.unwrap();
    world.pass(Duration::from_millis(200)).await;
    for id in [1, 2] {
        gateway.purge_all().await;
        assert_eq!(gateway.buckets().delete(BUCKET, new_key()).await, Err(Error::BucketNotEmpty));
        assert_eq!(remove(&gateway, "a", id).await, Ok(true));
    }
    gateway.buckets().delete(BUCKET, new_key()).await.unwrap();
    gateway.buckets().create(BUCKET, new_key()).await.unwrap();
    for _ in 0..2 {
        gateway.put("a", new_key(), "bytes").await.unwrap();
    }
    assert_eq!(all(&gateway).await, ["a 4*"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn v_a_a_backup_and_a_salvage_keep_versions_their_ids_and_the_lock() {
    let (world, mut backup) = (World::start().await, Vec::new());
    let (gateway, locked) = (world.gateway(), Versioning { locked: true, ..FOREVER });
    configure(&gateway, locked).await;
    for (number, name) in names("n").iter().enumerate() {
        gateway.put(name, new_key(), "bytes").await.unwrap();
        gateway.remove(name, new_key()).await.unwrap();
        if number % 2 == 0 {
            restore(&gateway, name, 1).await;
        }
    }
    gateway.back_up(&mut backup).await.unwrap();
    let before = all(&gateway).await;
    for file in [salvage(&world).await, backup] {
        let (fresh, _) = world.restore(file).await;
        assert_eq!(all(&fresh).await, before);
        assert_eq!(fresh.buckets().settings(BUCKET).await.unwrap().versioning, Some(locked));
        for name in names("n") {
            assert!(
                fresh.put(&name, new_key(), "new").await.unwrap().version
                    > fresh.map().await.origin
            );
            assert_eq!(remove(&fresh, &name, 1).await, Err(Error::Locked));
        }
        assert_eq!(all(&fresh).await.len(), before.len() + names("n").len());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn v_c_a_salvage_keeps_a_lock_that_the_root_has_lost() {
    let world = World::start().await;
    let (put_back, locked) = (snapshot(&world, 0), Versioning { locked: true, ..FOREVER });
    configure(&world.gateway(), locked).await;
    put_back(&world);
    let (fresh, _) = world.restore(salvage(&world).await).await;
    assert_eq!(fresh.buckets().settings(BUCKET).await.unwrap().versioning, Some(locked));
}

/// "a" is in both scans, and would own its chunks twice. "b" changes sides the other way.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn v_a_a_backup_has_each_version_once_though_they_change_between_its_two_scans() {
    let world = World::on(crate::harness::Shards::start(1, 1)).await;
    let (gateway, copier) = (world.gateway(), world.gateway());
    configure(&gateway, FOREVER).await;
    for name in ["a", "b"] {
        gateway.put(name, new_key(), "bytes").await.unwrap();
    }
    gateway.remove("b", new_key()).await.unwrap();
    let mut before_kept = copier.tap.pause_at_scan_of(b'v');
    let backup = tokio::spawn(async move {
        let mut backup = Vec::new();
        copier.back_up(&mut backup).await.map(|_| backup).unwrap()
    });
    before_kept.reached().await;
    restore(&gateway, "a", 1).await;
    gateway.remove("a", new_key()).await.unwrap();
    remove(&gateway, "b", 2).await.unwrap();
    before_kept.wake();

    let (fresh, _) = world.restore(backup.await.unwrap()).await;
    assert_eq!(all(&fresh).await, ["a 1*", "b 1*"]);
    for name in ["a", "b"] {
        assert_eq!(remove(&fresh, name, 1).await, Ok(true));
        assert_eq!(collect(&fresh).await.len(), 1);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_d_a_replaced_version_is_read_and_renewed_by_each_number_that_it_has_had() {
    let world = World::start().await;
    let (gateway, edit) = (world.gateway(), Edit { in_place: true, ..Edit::default() });
    gateway.put("a", new_key(), "earlier").await.unwrap();
    gateway.put("a", new_key(), "tagged").await.unwrap();
    for _ in 0..2 {
        let request = SetRequest { key: new_key(), edit: edit.clone(), ..SetRequest::default() };
        gateway.objects().set(BUCKET, "a", request).await.unwrap();
    }
    collect(&gateway).await;
    gateway.put("a", new_key(), "later").await.unwrap();
    let id_of = async |number| {
        gateway.objects().get_version(BUCKET, "a", Version(number)).await.map(|it| it.info.id())
    };
    let notes = async || [world.rows(0, b'g'..b'h').await, world.rows(1, b'g'..b'h').await];
    assert_eq!(id_of(1).await, Err(Error::VersionGone));
    for number in 2..=4 {
        assert_eq!(id_of(number).await, Ok(2));
        let before = notes().await;
        world.pass(A_WHILE).await;
        gateway.objects().renew_version(BUCKET, "a", Version(number)).await.unwrap();
        assert_ne!(notes().await, before, "{number} renews no note");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p4_d_the_note_of_a_removed_version_hides_none_that_came_back() {
    let world = World::start().await;
    let gateway = world.gateway();
    configure(&gateway, FOREVER).await;
    gateway.put("a", new_key(), "first").await.unwrap();
    gateway.put("a", new_key(), "second").await.unwrap();
    remove(&gateway, "a", 2).await.unwrap();
    let mut under_its_id = gateway.notes().await;
    under_its_id.retain(|it| it.version == Some(Version(1)));
    assert_eq!(under_its_id.len(), 1);
    gateway.collector().remove_notes(&under_its_id).await.unwrap();
    remove(&gateway, "a", 1).await.unwrap();
    assert_eq!(
        gateway.objects().get_version(BUCKET, "a", Version(1)).await.unwrap().info.version,
        3
    );
}
