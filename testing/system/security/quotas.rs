//! Quotas of space and of objects.

use bytes::Bytes;
use keelhaul_client::{Client, DeleteOptions, Error, Key, MultipartOptions, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, Gated, keyed};
use keelhaul_lab::{MIB, eventually};
use serde_json::{Value, json};

/// A write that the condition would refuse anyway, so that asking adds nothing.
async fn refusal(client: &Client, bucket: &str) -> Option<Error> {
    let condition = Some(keelhaul_client::Condition::Version(u64::MAX));
    let put =
        client.put(bucket, "probe", Bytes::new(), PutOptions { condition, ..Default::default() });
    put.await.err().filter(Error::is_over_quota)
}

async fn until_refused(client: &Client, bucket: &str) -> String {
    eventually("uploads are refused", async || refusal(client, bucket).await.is_some()).await;
    refusal(client, bucket).await.unwrap().to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn o_141_a_tenant_at_its_quota_adds_nothing_and_does_all_else() {
    let (farm, body) = (Farm::single().await, Bytes::from(vec![7; MIB]));
    let (client, guest) =
        (&farm.client, farm.client_with(&farm.token(&["--grant=all:*", "--tenant=guest"])));
    guest.create_bucket(BUCKET).await.unwrap();
    let put = async || client.put(BUCKET, "a", body.clone(), keyed("put")).await;
    let copy = async |key: &'static str| {
        let options =
            keelhaul_client::CopyOptions { key: Some(Key::new(key)), ..Default::default() };
        client.copy(BUCKET, "a", BUCKET, "b", options).await
    };
    let begin = async |key: &'static str| {
        let options = MultipartOptions { key: Some(Key::new(key)), ..Default::default() };
        client.create_multipart(BUCKET, "c", options).await
    };
    let (saved, copied, upload) =
        (put().await.unwrap(), copy("copy").await.unwrap(), begin("begin").await.unwrap());
    let part = upload.put_part(1, body.clone(), None).await.unwrap();
    farm.admin(&["quota", "default", "--space=3MiB"]);
    assert!(farm.admin(&["policy"]).contains("quota    of 3MiB for tenant default"));
    let told = until_refused(client, BUCKET).await;
    assert_eq!(told, "storage is full: tenant default has reached its quota of 3MiB");

    assert!(copy("other").await.unwrap_err().is_over_quota());
    assert!(begin("other").await.unwrap_err().is_over_quota());
    assert!(upload.put_part(2, body.clone(), None).await.unwrap_err().is_over_quota());
    assert!(
        client.put(BUCKET, "d", body.clone(), keyed("later")).await.unwrap_err().is_over_quota()
    );
    guest.put(BUCKET, "a", body.clone(), PutOptions::default()).await.unwrap();
    assert_eq!((put().await.unwrap(), copy("copy").await.unwrap()), (saved, copied));
    assert_eq!(begin("begin").await.unwrap().id(), upload.id());
    upload.complete(&[part], Default::default()).await.unwrap();
    farm.assert_holds("c", &body).await;

    let status: Value = serde_json::from_str(&client.admin_status().await.unwrap()).unwrap();
    let held = json!({
        "tenant": "default", "bucket": null, "bytes": 3 * MIB, "objects": 3,
        "quota_bytes": 3 * MIB, "quota_objects": null,
    });
    assert_eq!(status["usage"]["holdings"][0], held);
    assert!(status["warnings"].to_string().contains("quota_reached"));
    let shown = farm.cluster.run(&["quota"]);
    let total = Vec::from_iter(shown.lines().last().unwrap().split_whitespace()).join(" ");
    assert_eq!(total, "3.00 MiB 3.00 MiB 3 - 0 B 0 B in all");

    let options = DeleteOptions { key: Some(Key::new("delete")), ..Default::default() };
    client.delete(BUCKET, "b", options).await.unwrap();
    eventually("uploads go on", async || refusal(client, BUCKET).await.is_none()).await;
    client.put(BUCKET, "d", body.clone(), keyed("later")).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_141_a_buckets_quota_of_objects_lets_begun_uploads_end_and_other_buckets_be() {
    let farm = Farm::on(keelhaul_lab::Cluster::builder().gateways(1).start(), |_| {}).await;
    let (client, body) = (&farm.client, Bytes::from("frames"));
    client.create_bucket("other").await.unwrap();
    farm.admin(&["quota", "default", "--bucket", BUCKET, "--objects=2"]);
    farm.put("a", &body).await;
    let upload = client.create_multipart(BUCKET, "b", Default::default()).await.unwrap();
    assert!(until_refused(client, BUCKET).await.contains("bucket farm of tenant default"));
    let part = upload.put_part(1, body.clone(), None).await.unwrap();
    upload.complete(&[part], Default::default()).await.unwrap();
    client.put("other", "a", body.clone(), PutOptions::default()).await.unwrap();

    let seen = farm.client_with(&farm.token(&["--grant=read:farm"])).usage().await.unwrap();
    assert_eq!((seen.buckets.len(), seen.usage.object_bytes), (1, 12));
    assert_eq!((seen.buckets[0].quota.objects, seen.quota.objects), (Some(2), None));
    let series = r#"keelhaul_bucket_stored_bytes{tenant="default",bucket="farm"}"#;
    let keepers = farm.cluster.names("keeper");
    let shown = || keepers.iter().map(|name| farm.cluster.metric(name, series)).sum::<f64>();
    eventually("the metrics have it", async || shown() == 12.0).await;

    // An operator can lift a quota while no keeper runs.
    farm.cluster.stop_repair();
    farm.admin(&["quota", "default", "--bucket", BUCKET]);
    farm.put("c", &body).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn o_141_a_long_upload_stops_at_a_checkpoint_and_can_be_resumed_from_it() {
    let (farm, body) = (Farm::single().await, Bytes::from(vec![7; 200 * MIB]));
    farm.admin(&["quota", "default", "--space=1MiB"]);
    let (source, mut gate) = Gated::new(&body, true, 40 * MIB);
    let (put, ()) = tokio::join!(farm.client.put(BUCKET, "long", source, keyed("long")), async {
        gate.reached().await;
        until_refused(&farm.client, BUCKET).await;
        gate.open();
    });
    assert!(put.unwrap_err().is_over_quota());
    let held = farm.client.usage().await.unwrap().usage;
    assert!(held.objects == 0 && held.upload_bytes <= 96 * MIB as u64, "{held:?}");

    farm.admin(&["quota", "default", "--space=1GiB"]);
    let options = PutOptions { resume: true, ..keyed("long") };
    farm.client.put(BUCKET, "long", body.clone(), options).await.unwrap();
    assert_eq!(farm.client.usage().await.unwrap().usage.space_bytes(), body.len() as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_140_the_uploads_of_a_deleted_bucket_soon_stop_counting() {
    let cluster = keelhaul_lab::Cluster::builder().gateways(1).set("keeper.abandon_after=2s");
    let Farm { client, cluster: _cluster, .. } = Farm::on(cluster.start(), |_| {}).await;
    let begin = async |bytes: &'static str| {
        let upload = client.create_multipart(BUCKET, "a", Default::default()).await.unwrap();
        (upload.put_part(1, Bytes::from(bytes), None).await.unwrap(), upload)
    };
    begin("left over").await;
    client.delete_bucket(BUCKET).await.unwrap();
    client.create_bucket(BUCKET).await.unwrap();
    let (part, upload) = begin("new").await;
    eventually("it is cleared", async || client.usage().await.unwrap().usage.space_bytes() == 3)
        .await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    upload.complete(&[part], Default::default()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_141_at_the_quota_a_set_adds_no_version_but_an_undo_and_a_repeat_go_on() {
    use keelhaul_client::{KeepOld, Key, SetOptions};
    let farm = Farm::single().await;
    farm.client.keep_old(BUCKET, KeepOld::Forever, false).await.unwrap();
    let version_id = Some(farm.put("a", &"frames".into()).await.version);
    let set = async |options| farm.client.set(BUCKET, "a", options).await;
    let keyed = SetOptions { key: Some(Key::new("once")), ..SetOptions::default() };
    let first = set(keyed.clone()).await.unwrap();
    farm.admin(&["quota", "default", "--objects=1"]);
    let is_refused = async || set(SetOptions::default()).await.is_err_and(|it| it.is_over_quota());
    eventually("a set is refused", is_refused).await;
    let copy = farm.client.copy(BUCKET, "a", BUCKET, "a", Default::default()).await;
    assert!(copy.unwrap_err().is_over_quota());

    assert_eq!(set(keyed).await.unwrap(), first);
    let tagged = set(SetOptions { in_place: true, ..SetOptions::default() }).await.unwrap();
    set(SetOptions { version_id, if_latest: Some(tagged.version), ..SetOptions::default() })
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn o_141_a_copy_that_is_repeated_counts_as_it_goes() {
    let cluster = keelhaul_lab::Cluster::builder().gateways(1).storage(3).catalog_shards(1);
    let slow = ["operations=100000", "rate=20MB/s", "cache=1MiB"];
    let cluster = slow.iter().fold(cluster, |all, it| all.set(&format!("storage.throttle.{it}")));
    let farm = Farm::on(cluster.start(), |_| {}).await;
    farm.put("a", &Bytes::from(vec![7; 256 * MIB])).await;
    let copy = || {
        let options =
            keelhaul_client::CopyOptions { key: Some(Key::new("k")), ..Default::default() };
        farm.client.copy(BUCKET, "a", BUCKET, "b", options)
    };
    let recorded = || farm.cluster.metric("gateway-0", "keelhaul_checkpoints_total");
    let before = recorded();
    tokio::select! {
        copied = copy() => panic!("it was not interrupted: {copied:?}"),
        () = eventually("it has a checkpoint", async || recorded() > before) => {}
    }
    farm.cluster.restart("gateway-0");
    copy().await.unwrap();
    assert!(recorded() > 0.0, "no checkpoint has counted its bytes");
}
