//! Multipart uploads against replaced parts, paused gateways and the collector.

use std::time::{Duration, Instant};

use futures::future::join_all;
use keelhaul_catalog::{Body, Cursor, Error, MultipartName, MultipartState, WriteKey};
use keelhaul_model::PartSet;
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::limits::MAX_LIST_PARTS;
use keelhaul_model::object::{CreateMultipart, ListMultiparts, PartId, Written};

use crate::audits::Disks;
use crate::collection::A_WHILE;
use crate::harness::{BUCKET, Gateway, Upload, World, key, new_key, request};

type Id = [u8; 16];

pub(crate) async fn try_create(
    gateway: &Gateway,
    name: &str,
    key: WriteKey,
    for_put: bool,
) -> Result<Option<Id>, Error> {
    let (bucket, fresh) = (BUCKET.name.into(), request(name, key).upload);
    let create = CreateMultipart { bucket, name: name.into(), for_put, ..Default::default() };
    gateway.multiparts().create(BUCKET.tenant, &create, key, fresh).await
}

pub(crate) async fn create_as(
    gateway: &Gateway,
    name: &str,
    key: WriteKey,
    for_put: bool,
) -> Option<Id> {
    try_create(gateway, name, key, for_put).await.unwrap()
}

async fn create(gateway: &Gateway) -> Id {
    create_as(gateway, "a", new_key(), false).await.unwrap()
}

pub(crate) fn named(id: &Id) -> MultipartName<'_> {
    MultipartName { bucket: BUCKET, name: "a", id }
}

/// A part whose chunks are written, and that has only to commit.
pub(crate) async fn part(
    gateway: &Gateway,
    id: &Id,
    number: u32,
    key: WriteKey,
    bytes: &str,
) -> Upload {
    let (request, part) = (request("a", key), PartId { multipart: id.into(), number });
    let write = gateway.multiparts().begin_part(request, &part).await.unwrap();
    let (sum, layout) = Default::default();
    Upload { write, id: request.upload, sum, layout }.with(bytes)
}

async fn put_part(gateway: &Gateway, id: &Id, number: u32, bytes: &str) -> Layout {
    let part = part(gateway, id, number, new_key(), bytes).await;
    part.clone().finish().await.unwrap();
    part.layout
}

fn writer_of(layout: &Layout) -> UploadId {
    layout.extents[0].chunk.unwrap().id.unwrap().upload.unwrap()
}

/// Reads the parts now, and commits when it is awaited.
pub(crate) async fn completion(
    gateway: &Gateway,
    id: &Id,
    numbers: &[u32],
) -> impl Future<Output = Result<Written, Error>> + use<> {
    let write = gateway.objects().begin(request("a", new_key())).await.unwrap();
    let used: PartSet = numbers.iter().copied().collect();
    let mut assembly = gateway.multiparts().assemble(named(id)).await.unwrap();
    let (mut sum, mut layout) = (BodySum::default(), Layout::default());
    for part in assembly.next(MAX_LIST_PARTS).await.unwrap() {
        if used.contains(part.info.number) {
            sum = sum.then(BodySum { size: part.info.size, checksum: part.info.checksum });
            layout.extents.extend(part.layout.extents);
        }
    }
    let (body, parts) = (Body { sum, layout, ..Body::default() }, Box::new((assembly, used)));
    async move { write.commit_with(body, Some(parts), &Disks::default(), || true).await }
}

pub(crate) async fn standings(keeper: &Gateway) -> Vec<MultipartState> {
    let (mut all, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next {
        let page = keeper.scanner().multiparts(&cursor).await.unwrap();
        all.extend(page.items);
        next = page.next;
    }
    all
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_d_a_completion_never_names_a_part_that_was_replaced() {
    let world = World::start().await;
    let (gateway, other) = (world.gateway(), world.gateway());
    let id = create(&gateway).await;
    let old = put_part(&gateway, &id, 1, "old").await;
    let paused = completion(&gateway, &id, &[1]).await;
    let new = put_part(&other, &id, 1, "new").await;
    assert_eq!(paused.await, Err(Error::PartReplaced));
    assert_eq!(other.notes().await[0].layout, old);

    // A part that is merely added disturbs nothing.
    let paused = completion(&gateway, &id, &[1]).await;
    let rival = completion(&other, &id, &[1]).await;
    put_part(&other, &id, 2, "more").await;
    assert_eq!(paused.await.unwrap().version, 1);
    assert_eq!(rival.await, Err(Error::UploadNotFound));
    assert_eq!(other.objects().get(BUCKET, "a").await.unwrap().unwrap().layout, new);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_completion_that_loses_to_an_abort_is_not_told_that_parts_are_missing() {
    let world = World::start().await;
    let (gateway, keeper) = (world.gateway(), world.gateway());
    let id = create(&gateway).await;
    put_part(&gateway, &id, 1, "part").await;
    let mut whole = gateway.multiparts().assemble(named(&id)).await.unwrap();
    assert_eq!(whole.next(MAX_LIST_PARTS).await.map(|parts| parts.len()), Ok(1));
    assert_eq!(whole.next(MAX_LIST_PARTS).await.map(|parts| parts.len()), Ok(0));

    let mut overtaken = gateway.multiparts().assemble(named(&id)).await.unwrap();
    gateway.multiparts().abort(named(&id), new_key()).await.unwrap();
    let ended = standings(&keeper).await.remove(0);
    assert_eq!(keeper.collector().clear_multipart(&ended).await, Ok(true));
    assert_eq!(
        overtaken.next(MAX_LIST_PARTS).await.map(|parts| parts.len()),
        Err(Error::UploadNotFound)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_nothing_commits_into_an_upload_that_has_expired() {
    let world = World::start().await;
    let (gateway, keeper) = (world.gateway(), world.gateway());
    let id = create(&gateway).await;
    let outdated = standings(&keeper).await.remove(0);
    world.pass(Duration::ZERO).await;
    let saved = put_part(&gateway, &id, 1, "saved").await;
    let late_part = part(&gateway, &id, 2, new_key(), "late").await;
    let late_completion = completion(&gateway, &id, &[1]).await;

    let seen = standings(&keeper).await.remove(0);
    assert_eq!(keeper.collector().clear_multipart(&outdated).await, Ok(false));
    assert_eq!(keeper.collector().clear_multipart(&seen).await, Ok(true));

    assert_eq!(late_part.write.checkpoint(late_part.progress()).await, Err(Error::UploadNotFound));
    assert_eq!(late_part.finish().await, Err(Error::UploadNotFound));
    assert_eq!(late_completion.await, Err(Error::UploadNotFound));
    assert_eq!(keeper.version("a").await, None);
    assert_eq!(keeper.notes().await[0].layout, saved);
    assert_eq!(keeper.collector().references(&seen.owner, &[writer_of(&saved)]).await, Ok(vec![]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_d_a_fenced_part_cannot_commit_and_a_saved_one_is_a_reference() {
    let world = World::start().await;
    let (gateway, keeper) = (world.gateway(), world.gateway());
    let id = create(&gateway).await;
    let (saved, slow) =
        (part(&gateway, &id, 1, key("1"), "a").await, part(&gateway, &id, 2, key("2"), "b").await);
    saved.clone().finish().await.unwrap();
    let references =
        keeper.collector().fence(&saved.write.owner(), &[saved.id, slow.id]).await.unwrap();
    assert_eq!(references, [saved.layout]);
    assert_eq!(slow.finish().await, Err(Error::Superseded));
    assert_eq!(completion(&gateway, &id, &[1]).await.await.unwrap().size, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_a_a_late_copy_of_a_part_does_not_replace_its_successor() {
    let world = World::start().await;
    let gateway = world.gateway();
    let id = create(&gateway).await;
    let first = part(&gateway, &id, 1, key("k"), "A").await.finish().await;
    put_part(&gateway, &id, 1, "BB").await;
    assert_eq!(part(&gateway, &id, 1, key("k"), "A").await.finish().await, first);
    assert_eq!(part(&gateway, &id, 2, key("k"), "A").await.finish().await, Err(Error::KeyReused));
    let parts = gateway.multiparts().list_parts(named(&id), 0, 10).await.unwrap().parts;
    assert_eq!(parts.iter().map(|part| (part.number, part.size)).collect::<Vec<_>>(), [(1, 2)]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_clearing_an_upload_notes_only_the_parts_that_were_left_out() {
    let world = World::start().await;
    let gateway = world.gateway();
    let id = create(&gateway).await;
    put_part(&gateway, &id, 1, "in").await;
    let left_out = put_part(&gateway, &id, 2, "out").await;
    let writer = writer_of(&left_out);
    put_part(&gateway, &id, 10_000, "in").await;
    completion(&gateway, &id, &[1, 10_000]).await.await.unwrap();

    let ended = standings(&gateway).await.remove(0);
    assert!(ended.has_ended && gateway.collector().clear_multipart(&ended).await.unwrap());
    let notes = gateway.notes().await;
    assert_eq!(notes.into_iter().map(|note| note.layout).collect::<Vec<_>>(), [left_out]);
    assert_eq!(gateway.collector().references(&ended.owner, &[writer]).await.unwrap().len(), 1);
    assert!(standings(&gateway).await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_h_the_parts_of_a_collected_object_need_not_exist() {
    let world = World::start().await;
    let gateway = world.gateway();
    let id = create(&gateway).await;
    let part = put_part(&gateway, &id, 1, "old").await;
    let (owner, writers) = (standings(&gateway).await.remove(0).owner, [writer_of(&part)]);
    let is_live = async || {
        gateway.collector().live_references(&owner, &writers).await.unwrap().contains(&part)
    };
    assert!(is_live().await, "as a part");
    completion(&gateway, &id, &[1]).await.await.unwrap();
    gateway.put("a", new_key(), "new").await.unwrap();
    gateway.collector().remove_notes(&gateway.notes().await).await.unwrap();
    // Its chunk may now be deleted, though the part's record has not been cleared.
    assert!(gateway.collector().references(&owner, &writers).await.unwrap().contains(&part));
    assert!(!is_live().await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_an_upload_ages_from_its_last_part() {
    let world = World::start().await;
    let gateway = world.gateway();
    let ages = async || Vec::from_iter(standings(&gateway).await.iter().map(|it| it.age));
    let older = create(&gateway).await;
    world.pass(A_WHILE).await;
    create(&gateway).await;
    world.pass(A_WHILE).await;
    let before = ages().await;
    assert!(before[1] >= A_WHILE && before[0] >= before[1] + A_WHILE, "{before:?}");
    let since = Instant::now();
    put_part(&gateway, &older, 1, "alive").await;
    let after = ages().await;
    assert!(after[0] <= since.elapsed() && after[1] >= before[1], "{after:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_c_one_key_begins_one_upload() {
    let world = World::start().await;
    let (gateway, other) = (world.gateway(), world.gateway());
    for for_put in [false, true] {
        let begin = |on| create_as(on, "a", key("k"), for_put);
        let (first, second) = tokio::join!(begin(&gateway), begin(&other));
        assert_eq!(first, second);
        let id = first.unwrap();
        for _ in 0..2 {
            assert_eq!(gateway.multiparts().abort(named(&id), key("abort")).await, Ok(()));
        }
        let again = gateway.multiparts().abort(named(&id), new_key()).await;
        assert_eq!(again, Err(Error::UploadNotFound));
        assert_eq!(begin(&other).await == first, !for_put);
    }
    gateway.put("a", key("k"), "bytes").await.unwrap();
    assert_eq!(create_as(&other, "a", key("k"), true).await, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uploads_are_listed_in_order_over_several_pages() {
    let world = World::start().await;
    let gateway = world.gateway();
    let mut expected = Vec::new();
    for n in 0..60 {
        let name = if n % 3 == 0 { format!("in/{n}") } else { "in/hot".to_owned() };
        let id = create_as(&gateway, &name, new_key(), false).await.unwrap();
        expected.push((name, id.to_vec()));
    }
    create_as(&gateway, "out", new_key(), false).await;
    let (name, id) = expected.pop().unwrap();
    let aborted = MultipartName { bucket: BUCKET, name: &name, id: &id };
    gateway.multiparts().abort(aborted, new_key()).await.unwrap();
    expected.sort();

    let (bucket, prefix) = (BUCKET.name.into(), "in/".into());
    let (mut list, mut found) = (ListMultiparts { bucket, prefix, ..Default::default() }, vec![]);
    loop {
        let page = gateway.multiparts().list(BUCKET.tenant, &list).await.unwrap();
        found.extend(page.uploads.into_iter().map(|upload| (upload.name, upload.id)));
        let Some(next) = page.next else { break };
        (list.after_name, list.after_id) = (next.name, next.id);
    }
    assert_eq!(found, expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_an_upload_ends_with_its_bucket() {
    let world = World::start().await;
    // `gateway` does nothing while the bucket is away, so it has no reason to read it again.
    let (gateway, admin) = (world.gateway(), world.gateway());
    let list = ListMultiparts { bucket: BUCKET.name.into(), ..Default::default() };
    let listed = async || {
        let page = gateway.multiparts().list(BUCKET.tenant, &list).await.unwrap();
        Vec::from_iter(page.uploads.into_iter().map(|upload| upload.id))
    };
    let mut id = create(&gateway).await;
    for _ in 0..2 {
        put_part(&gateway, &id, 1, "of the old bucket").await;
        let late_part = part(&gateway, &id, 2, new_key(), "late").await;
        let late_completion = completion(&gateway, &id, &[1]).await;
        admin.buckets().delete(BUCKET, new_key()).await.unwrap();
        admin.buckets().create(BUCKET, new_key()).await.unwrap();

        assert_eq!(late_completion.await, Err(Error::UploadNotFound));
        assert_eq!(late_part.finish().await, Err(Error::UploadNotFound));
        assert_eq!(
            gateway.multiparts().list_parts(named(&id), 0, 10).await,
            Err(Error::UploadNotFound)
        );
        id = create(&gateway).await;
        assert_eq!(listed().await, [id]);
    }

    // A delete that closes the bucket, and then finds an object in it, ends no upload.
    let mut pause = admin.tap.pause_after(1);
    let delete = tokio::spawn(async move { admin.buckets().delete(BUCKET, new_key()).await });
    pause.reached().await;
    gateway.put("b", new_key(), "bytes").await.unwrap();
    pause.wake();
    assert_eq!(delete.await.unwrap(), Err(Error::BucketNotEmpty));
    assert_eq!(listed().await, [id]);
    put_part(&gateway, &id, 1, "new").await;
    assert_eq!(completion(&gateway, &id, &[1]).await.await.unwrap().size, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_the_notes_of_many_replaced_parts_share_one_reading_of_the_parts() {
    let world = World::start().await;
    let gateway = world.gateway();
    let id = create(&gateway).await;
    let send_all = || join_all((1..=300).map(|number| put_part(&gateway, &id, number, "part")));
    let (replaced, current) = (send_all().await, send_all().await);
    let uploads = Vec::from_iter(replaced.iter().chain(&current[..1]).map(writer_of));
    let notes = gateway.notes().await;
    gateway.tap.counts();
    assert_eq!(gateway.collector().collect(&notes, &uploads).await.unwrap(), current[..1]);
    let counts = gateway.tap.counts();
    assert_eq!((counts.rows, counts.commits), (300, 3));
    assert!(gateway.notes().await.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_138_an_upload_whose_retention_is_refused_is_told_so_at_its_first_attempt() {
    let world = World::start().await;
    let (gateway, key) = (world.gateway(), new_key());
    let retention =
        Some(keelhaul_model::object::Retention { until_ms: u64::MAX, left_ms: 1 }.into());
    let create = CreateMultipart {
        bucket: BUCKET.name.into(),
        name: "a".into(),
        retention,
        ..Default::default()
    };
    let refused =
        gateway.multiparts().create(BUCKET.tenant, &create, key, request("a", key).upload).await;
    assert!(matches!(refused, Err(Error::Invalid(_))), "{refused:?}");
}
