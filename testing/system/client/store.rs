//! The `object_store` adapter, held to that crate's own suite.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use futures::TryStreamExt;
use keelhaul_client::store::Store;
use keelhaul_client::{Attempt, Client, Observer};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::one_minute::eventually;
use keelhaul_lab::random_bytes;
use object_store::buffered::BufReader;
use object_store::list::PaginatedListStore;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutPayload, integration};
use tokio::io::AsyncReadExt;
use tokio::runtime::Handle;

/// Every function of the suite, with every option on. Each gets a bucket of its own.
#[tokio::test(flavor = "multi_thread")]
async fn the_integration_suite_passes() {
    let farm = Farm::replicated(|_| {}).await;
    let mut cases = tokio::task::JoinSet::new();
    macro_rules! run {
        ($($case:ident($store:ident $(, $more:expr)?);)*) => {$(
            let bucket = stringify!($case).replace('_', "-");
            farm.client.create_bucket(&bucket).await.unwrap();
            let $store = Store::new(farm.client.clone(), &bucket);
            cases.spawn_local(async move { integration::$case(&$store $(, $more)?).await });
        )*};
    }
    let all = async {
        run! {
            put_get_delete_list(store);
            put_get_attributes(store);
            get_opts(store);
            put_opts(store, true);
            stream_get(store);
            list_uses_directories_correctly(store);
            list_with_delimiter(store);
            list_with_offset_exclusivity(store);
            list_paginated(store, &store);
            rename_and_copy(store);
            copy_if_not_exists(store);
            copy_rename_nonexistent_object(store);
            multipart(store, &store);
            multipart_with_opts(store, &store);
            multipart_put_part_out_of_order(store, &store);
            multipart_race_condition(store, true);
            multipart_out_of_order(store);
        }
        cases.join_all().await;
    };
    tokio::task::LocalSet::new().run_until(all).await;
    let store = Store::new(farm.client.clone(), BUCKET);
    let missing = integration::get_nonexistent_object(&store, None).await;
    assert!(matches!(missing, Err(object_store::Error::NotFound { .. })));
}

#[tokio::test]
async fn what_the_suite_leaves_out() {
    let farm = Farm::single().await;
    let (store, path) = (Store::new(farm.client.clone(), BUCKET), Path::from("a"));

    // Pieces that straddle blocks, and empty ones.
    let body = random_bytes(1, 100_000);
    let cuts = [0, 0, 1, 16_383, 16_383, 50_000, 100_000, 100_000];
    let pieces: PutPayload = cuts.windows(2).map(|cut| body.slice(cut[0]..cut[1])).collect();
    store.put(&path, pieces).await.unwrap();
    store.rename(&path, &path).await.unwrap();
    farm.assert_holds("a", &body).await;

    // P2: an upload with a part missing saves nothing.
    let mut upload = store.put_multipart(&path).await.unwrap();
    drop(upload.put_part("lost".into()));
    upload.put_part("saved".into()).await.unwrap();
    assert!(upload.complete().await.is_err());
    farm.assert_holds("a", &body).await;

    // An empty marker of a folder is no object. Any other name that is no path fails the list.
    farm.put("marker/", &Bytes::new()).await;
    for name in ["/a", "a/", "b//c"] {
        farm.put(name, &body).await;
        let error = store.list(None).try_collect::<Vec<_>>().await.unwrap_err();
        assert!(error.to_string().contains(name), "{error}");
        farm.client.delete(BUCKET, name, Default::default()).await.unwrap();
    }
    let listed: Vec<_> = store.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
    assert_eq!(listed, [path]);
}

#[tokio::test]
async fn tags_are_stored_as_the_s3_front_stores_them() {
    let (farm, mut how) = (Farm::single().await, object_store::PutOptions::default());
    how.tags.push("keep", "yes");
    let store = Store::new(farm.client.clone(), BUCKET);
    store.put_opts(&"a".into(), "x".into(), how).await.unwrap();
    let stored = farm.client.head(BUCKET, "a", None).await.unwrap().metadata.unwrap_or_default();
    assert_eq!(stored.attributes.to_map::<Vec<_>>(), [("s3:tagging".into(), "keep=yes".into())]);
}

/// Replaces the object as soon as the first stream of a read has ended.
struct Overwriter(parking_lot::Mutex<Option<Box<dyn FnOnce() + Send>>>);

impl Observer for Overwriter {
    fn attempt_ended(&self, _: &Attempt) {
        self.0.lock().take().into_iter().for_each(tokio::task::block_in_place);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_e_all_the_ranges_of_one_call_are_of_one_version() {
    let (farm, size) = (Farm::single().await, 24 << 20);
    farm.put("table", &vec![1; size].into()).await;
    let (client, runtime) = (farm.client.clone(), tokio::runtime::Handle::current());
    let overwrite = move || {
        let put = client.put(BUCKET, "table", Bytes::from(vec![2; size]), Default::default());
        runtime.block_on(put).unwrap();
    };
    let observer = Arc::new(Overwriter(Some(Box::new(overwrite) as _).into()));
    let store = Store::new(farm.client.with_observer(observer), BUCKET);
    // They are too far apart to be joined, and too many to be asked for at once.
    let ranges: Vec<_> = (0..12).map(|n| n << 21..(n << 21) + 1).collect();
    let pieces = store.get_ranges(&Path::from("table"), &ranges).await.unwrap();
    assert_eq!(pieces.concat(), [1; 12]);
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_e_a_buffered_reader_gives_one_version_or_fails() {
    let (farm, path) = (Farm::single().await, Path::from("table"));
    let store = Store::new(farm.client.clone(), BUCKET);
    for (is_pinned, second) in [(false, None), (true, Some(b'o'))] {
        farm.put("table", &"oo".into()).await;
        let meta = store.head(&path).await.unwrap();
        let store = Arc::new(if is_pinned { store.pinned(&meta).unwrap() } else { store.clone() });
        let mut reader = BufReader::with_capacity(store.clone(), &meta, 1);
        assert_eq!(reader.read_u8().await.unwrap(), b'o');
        farm.put("table", &"nnn".into()).await;
        assert_eq!(store.head(&path).await.unwrap() == meta, is_pinned);
        let pieces = store.get_ranges(&path, &[0..1, 1..2]).await;
        assert_eq!(pieces.ok().map(|it| it.concat()), second.map(|it| vec![it; 2]));
        assert_eq!(reader.read_u8().await.ok(), second);
        farm.put("other", &"its own".into()).await;
        assert_eq!(store.head(&"other".into()).await.unwrap().size, 7);
    }

    // Each way that the refusal names reads the new version, and so does a whole get.
    let meta = store.head(&path).await.unwrap();
    let range = GetOptions::new().with_range(Some(0..3));
    for (store, how) in [
        (store.clone(), GetOptions::new()),
        (store.clone(), range.clone().with_if_match(meta.e_tag.clone())),
        (store.pinned(&meta).unwrap(), range.clone()),
        (Store::new(farm.client.clone(), BUCKET), range.clone()),
        (store.with_unrelated_ranges(), range),
    ] {
        assert_eq!(store.get_opts(&path, how).await.unwrap().bytes().await.unwrap(), "nnn");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_e_a_buffered_reader_never_ends_a_new_version_at_the_old_size() {
    let (farm, path) = (Farm::single().await, Path::from("table"));
    for way in ["head", "get", "list", "folder", "page"] {
        for (new, capacity) in [("newer", 1), ("newer", 9), ("n", 1), ("n", 9), ("new", 2)] {
            farm.put("table", &"old".into()).await;
            let store = Arc::new(Store::new(farm.client.clone(), BUCKET));
            let page = || store.list_paginated(None, Default::default());
            let meta = match way {
                "head" => store.head(&path).await.unwrap(),
                "get" => store.get(&path).await.unwrap().meta,
                "list" => store.list(None).try_next().await.unwrap().unwrap(),
                "folder" => store.list_with_delimiter(None).await.unwrap().objects.remove(0),
                _ => page().await.unwrap().result.objects.remove(0),
            };
            farm.put("table", &new.into()).await;
            let read = async |meta, capacity| {
                let mut text = String::new();
                let mut reader = BufReader::with_capacity(store.clone(), &meta, capacity);
                reader.read_to_string(&mut text).await.ok().map(|_| text)
            };
            let fresh = store.head(&path).await.unwrap();
            let whole = Some(new).filter(|_| fresh.size == meta.size);
            assert_eq!(read(meta, capacity).await.as_deref(), whole, "{way} {new} {capacity}");
            assert_eq!(read(fresh, 9).await.unwrap(), new);
        }
    }
}

/// testing/known-bugs/guarantees/buffered-reader-cuts-an-object-to-its-old-size.py runs this.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a known issue"]
async fn p4_e_a_buffered_reader_with_another_stores_metadata_gives_one_version_or_fails() {
    let (farm, path) = (Farm::single().await, Path::from("table"));
    let [first, second] = [(); 2].map(|()| Store::new(farm.client.clone(), BUCKET));
    farm.put("table", &"old".into()).await;
    let meta = first.head(&path).await.unwrap();
    farm.put("table", &"newer".into()).await;
    let mut text = String::new();
    let read = BufReader::new(Arc::new(second), &meta).read_to_string(&mut text).await;
    assert!(read.is_err() || text == "old", "it has ended cleanly after {text:?}");
}

/// Replaces the object `old` once so many requests have ended.
struct Overtaker(AtomicUsize, Client, Handle);

impl Observer for Overtaker {
    fn attempt_ended(&self, _: &Attempt) {
        if self.0.fetch_sub(1, Ordering::Relaxed) == 1 {
            let put = self.1.put(BUCKET, "old", Bytes::from("second"), Default::default());
            tokio::task::block_in_place(|| self.2.block_on(put)).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rename_fails_if_its_source_changes() {
    let farm = Farm::single().await;
    let rename_overtaken_after = async |requests: usize| {
        farm.put("old", &"first".into()).await;
        let overtaker = Overtaker(requests.into(), farm.client.clone(), Handle::current());
        let store = Store::new(farm.client.with_observer(Arc::new(overtaker)), BUCKET);
        let error = store.rename(&"old".into(), &"new".into()).await.unwrap_err();
        farm.assert_holds("old", b"second").await;
        error
    };
    let before_its_copy = rename_overtaken_after(1).await;
    assert!(
        matches!(before_its_copy, object_store::Error::Precondition { .. }),
        "{before_its_copy}"
    );
    assert!(farm.read("new").await.is_err());
    assert_is_unknown(&rename_overtaken_after(2).await);
    farm.assert_holds("new", b"first").await;
}

/// `WriteMultipart` aborts after a completion that has failed, and reports the abort's error.
#[tokio::test(flavor = "multi_thread")]
async fn o_14_an_abort_does_not_deny_a_completion_that_is_in_doubt() {
    let farm = Farm::single().await;
    let store = Store::new(farm.client.clone(), BUCKET);
    let mut upload = store.put_multipart(&Path::from("film")).await.unwrap();
    upload.put_part("frames".into()).await.unwrap();
    farm.cluster.pause("serve");
    let mut completion = upload.complete();
    assert!(futures::poll!(&mut completion).is_pending());
    farm.cluster.resume("serve");
    eventually("it is saved", async || farm.read("film").await.is_ok()).await;
    drop(completion);
    assert_is_unknown(&upload.abort().await.unwrap_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn o_14_a_rename_that_has_made_its_copy_is_not_said_to_have_had_no_effect() {
    let farm = Farm::single().await;
    farm.put("old", &"frames".into()).await;
    let may_not_delete = farm.client_with(&farm.token(&["--grant", "read,write:*"]));
    let store = Store::new(may_not_delete, BUCKET);
    assert_is_unknown(&store.rename(&"old".into(), &"new".into()).await.unwrap_err());
    farm.assert_holds("new", b"frames").await;
}

fn assert_is_unknown(error: &object_store::Error) {
    let ours = std::error::Error::source(error).unwrap().downcast_ref::<keelhaul_client::Error>();
    assert!(ours.unwrap().is_outcome_unknown(), "{error}");
}
