//! What guards a write is checked by its shard, in its one commit.

use bytes::Bytes;
use futures::future::join_all;
use keelhaul_client::{
    CompleteOptions, Condition, CopyOptions, ErrorKind, Key, MultipartOptions, PutOptions,
    Retention, SetOptions, Versioning, Written,
};
use keelhaul_lab::eventually;
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_model::now_ms;

const DAY_MS: u64 = 86_400_000;

async fn vault(default_ms: u64) -> Farm {
    let farm = Farm::single().await;
    let lock = |it: &mut Versioning| {
        (it.keep_ms, it.retention_ms) = (Versioning::FOREVER, Some(default_ms));
    };
    farm.client.set_versioning(BUCKET, lock).await.unwrap();
    farm
}

fn lasting(left_ms: u64) -> Option<Retention> {
    Some(Retention { until_ms: now_ms() + left_ms, left_ms })
}

/// Its key is its name.
async fn put(farm: &Farm, name: &str, retention: Option<Retention>) -> Result<Written, ErrorKind> {
    let key = Some(Key::new(name.to_owned()));
    let options = PutOptions { key, retention, ..PutOptions::default() };
    let put = farm.client.put(BUCKET, name, Bytes::from("frames"), options).await;
    put.map_err(|error| error.cause_kind())
}

async fn assert_locked(farm: &Farm, name: &str, retention: Option<Retention>) {
    let info = farm.client.head(BUCKET, name, None).await.unwrap();
    assert_eq!(info.retained_until_ms(), retention.map(|it| it.until_ms), "{name}");
    let removal = farm.client.remove_version(BUCKET, name, info.id(), None).await;
    assert_eq!(removal.unwrap_err().kind(), ErrorKind::Forbidden, "{name}");
}

#[tokio::test(flavor = "multi_thread")]
async fn o_138_each_kind_of_write_gets_its_retention_with_its_version() {
    let (farm, retention) = (vault(0).await, lasting(DAY_MS));
    let written = put(&farm, "put", retention).await.unwrap();
    assert_eq!(farm.client.head(BUCKET, "put", None).await.unwrap().version, written.version);
    farm.put("source", &"frames".into()).await;
    for name in ["copy", "source"] {
        let options = CopyOptions { retention, ..CopyOptions::default() };
        farm.client.copy(BUCKET, "source", BUCKET, name, options).await.unwrap();
    }
    let options = MultipartOptions { retention, ..MultipartOptions::default() };
    let id = farm.client.create_multipart(BUCKET, "parts", options.clone()).await.unwrap().id();
    let writer = farm.client_with(&farm.token(&["--grant=write:farm"]));
    let upload = writer.multipart(BUCKET, "parts", id);
    upload.put_part(1, Bytes::from("frames"), None).await.unwrap();
    upload.finish(1, None).await.unwrap();
    for name in ["put", "copy", "source", "parts"] {
        assert_locked(&farm, name, retention).await;
    }

    let begun = writer.create_multipart(BUCKET, "rude", options).await;
    assert_eq!(begun.unwrap_err().kind(), ErrorKind::Forbidden);
    let options = PutOptions { retention, ..PutOptions::default() };
    let put = writer.put(BUCKET, "rude", Bytes::new(), options).await;
    assert_eq!(put.unwrap_err().kind(), ErrorKind::Forbidden);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_138_a_repeat_gets_the_first_answer_and_a_refused_retention_saves_nothing() {
    let (farm, retention) = (vault(30 * DAY_MS).await, lasting(DAY_MS));
    let first = put(&farm, "a", retention).await.unwrap();
    let passed = retention.map(|it| Retention { left_ms: 0, ..it });
    assert_eq!(put(&farm, "a", passed).await, Ok(first));
    assert_eq!(put(&farm, "a", lasting(90 * DAY_MS)).await, Err(ErrorKind::KeyReused));
    let default = Retention { until_ms: first.modified_ms + 30 * DAY_MS, left_ms: 0 };
    assert_locked(&farm, "a", Some(default)).await;

    for (farm, retention) in [(farm, passed), (Farm::single().await, retention)] {
        assert_eq!(put(&farm, "b", retention).await, Err(ErrorKind::Invalid));
        assert_eq!(farm.read("b").await, Err(ErrorKind::NotFound));
    }
}

/// To servers whose clocks are two days ahead, tomorrow is yesterday.
#[tokio::test(flavor = "multi_thread")]
async fn o_138_a_retention_lasts_for_the_time_that_is_left_whatever_the_servers_dates() {
    let farm = vault(0).await;
    let retention = Some(Retention { until_ms: now_ms() - DAY_MS, left_ms: DAY_MS });
    put(&farm, "at once", retention).await.unwrap();
    put(&farm, "later", None).await.unwrap();
    let raise = async |retention| {
        let options = SetOptions { in_place: true, retention, ..SetOptions::default() };
        farm.client.set(BUCKET, "later", options).await.map(drop).map_err(|it| it.kind())
    };
    assert_eq!(raise(retention).await, Ok(()));
    let earlier = retention.map(|it| Retention { until_ms: it.until_ms - 1, ..it });
    assert_eq!(raise(earlier).await, Err(ErrorKind::Forbidden));
    assert_eq!(raise(retention.map(|it| Retention { left_ms: 1, ..it })).await, Ok(()));

    let brief = put(&farm, "brief", lasting(1000)).await.unwrap().version;
    let goes = async || farm.client.remove_version(BUCKET, "brief", brief, None).await.is_ok();
    eventually("a short one ends", goes).await;
    assert_locked(&farm, "at once", retention).await;
    assert_locked(&farm, "later", retention).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_14_the_keyed_removal_of_a_locked_version_fails_for_certain() {
    let farm = vault(0).await;
    let version = put(&farm, "a", lasting(DAY_MS)).await.unwrap().version;
    for _ in 0..2 {
        let key = Some(keelhaul_client::Key::new("once"));
        let error = farm.client.remove_version(BUCKET, "a", version, key).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::Forbidden);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_64_an_uploads_condition_binds_whoever_finishes_it() {
    let farm = Farm::single().await;
    let options = MultipartOptions { condition: Some(Condition::Absent), ..Default::default() };
    let upload = farm.client.create_multipart(BUCKET, "a", options).await.unwrap();
    let part = upload.put_part(1, Bytes::from("parts"), None).await.unwrap();
    farm.put("a", &"rival".into()).await;
    assert_eq!(upload.parts_page(0, 0).await.unwrap().upload.unwrap().begun_on, Some(0));
    assert_eq!(upload.finish(1, None).await.unwrap_err().kind(), ErrorKind::ConditionFailed);
    farm.assert_holds("a", b"rival").await;

    farm.client.delete(BUCKET, "a", Default::default()).await.unwrap();
    upload.complete(&[part], CompleteOptions::default()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_65_of_a_finish_and_a_part_beyond_it_only_one_succeeds() {
    let farm = &Farm::single().await;
    let race = async |number: u64| {
        let (name, options) = (number.to_string(), MultipartOptions::default());
        let upload = farm.client.create_multipart(BUCKET, &name, options).await.unwrap();
        upload.put_part(1, Bytes::from("one"), None).await.unwrap();
        let late_part = async {
            tokio::time::sleep(std::time::Duration::from_millis(number % 4)).await;
            upload.put_part(2, Bytes::from("two"), None).await
        };
        match tokio::join!(upload.finish(1, None), late_part) {
            (Ok(_), Err(error)) => assert_eq!(error.kind(), ErrorKind::UploadNotFound),
            (Err(error), Ok(_)) => assert_eq!(error.cause_kind(), ErrorKind::PartMismatch),
            both => panic!("{both:?}"),
        }
    };
    for round in 0..25 {
        join_all((4 * round..4 * round + 4).map(race)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_137_an_undos_set_replaces_nothing_that_would_not_be_kept() {
    let farm = Farm::single().await;
    let keep = async |suspended| {
        let edit = |it: &mut Versioning| (it.keep_ms, it.suspended) = (DAY_MS, suspended);
        farm.client.set_versioning(BUCKET, edit).await.unwrap();
    };
    keep(false).await;
    let version_id = Some(farm.put("a", &"old".into()).await.version);
    keep(true).await;
    let if_latest = Some(farm.put("a", &"new".into()).await.version);
    let undo = SetOptions { version_id, if_latest, ..SetOptions::default() };
    let refusal = farm.client.set(BUCKET, "a", undo.clone()).await.unwrap_err();
    assert_eq!(refusal.kind(), ErrorKind::Invalid);
    farm.assert_holds("a", b"new").await;

    keep(false).await;
    farm.client.set(BUCKET, "a", undo).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_71_a_copy_and_its_repeat_name_the_version_that_was_copied() {
    let farm = vault(0).await;
    for name in ["copy", "source"] {
        let source = farm.put("source", &"first".into()).await.version;
        let options = CopyOptions { key: Some(Key::new("once")), ..CopyOptions::default() };
        for _ in 0..2 {
            let copy =
                farm.client.copy_and_describe((BUCKET, "source"), (BUCKET, name), options.clone());
            assert_eq!(copy.await.unwrap().copied_from, source, "{name}");
            farm.put("source", &"later".into()).await;
        }
    }
}
