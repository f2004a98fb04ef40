//! The numbers by which an undo tells what was written after it began.

use keelhaul_model::object::{List, ListVersions, VersionEntry, VersionPage};

use crate::harness::{BUCKET, Gateway, World, new_key};
use crate::moves::{begin, finish};
use crate::versions::{FOREVER, configure, remove, restore};

async fn page(gateway: &Gateway, begins_undo: bool) -> VersionPage {
    let list = Some(List { bucket: BUCKET.name.into(), ..List::default() });
    let request = ListVersions { list, begins_undo, ..ListVersions::default() };
    gateway.objects().list_versions(BUCKET.tenant, &request).await.unwrap()
}

/// The names whose latest the undo of this `number` would spare.
async fn later(gateway: &Gateway, number: u64) -> Vec<String> {
    let is_later = |it: &VersionEntry| it.replaced_ms.is_none() && it.undo_number >= number;
    page(gateway, false).await.entries.into_iter().filter(is_later).map(|it| it.name).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn o_137_an_undos_number_is_in_just_the_later_versions_through_a_split_and_a_restore() {
    let world = World::start().await;
    let (writer, undoer) = (world.gateway(), world.gateway());
    configure(&writer, FOREVER).await;
    let written = ["deleted", "promoted", "put", "set"];
    for name in [written, written].concat().into_iter().chain(["idle"]) {
        writer.put(name, new_key(), "before").await.unwrap();
    }
    let first = page(&undoer, true).await.undo_number;
    assert_eq!(later(&undoer, first).await, [""; 0]);
    for partition in [1, 9] {
        begin(&writer, partition).await;
        finish(&writer).await;
    }
    writer.remove("deleted", new_key()).await.unwrap();
    assert_eq!(remove(&writer, "promoted", 2).await, Ok(true));
    writer.put("put", new_key(), "meanwhile").await.unwrap();
    restore(&writer, "set", 1).await;
    let second = page(&undoer, true).await.undo_number;
    assert_eq!(later(&undoer, first).await, written);
    assert_eq!(later(&undoer, second).await, [""; 0]);

    let mut file = Vec::new();
    writer.back_up(&mut file).await.unwrap();
    let (restored, _) = world.restore(file).await;
    let third = page(&restored, true).await.undo_number;
    restored.put("idle", new_key(), "meanwhile").await.unwrap();
    assert_eq!(later(&restored, third).await, ["idle"]);
}
