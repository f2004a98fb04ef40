//! What one tenant may have in the root shard.

use keelhaul_catalog::{BucketName, Error, NewBucket};
use keelhaul_model::object::{BucketSettings, MirrorPlace, RevokedUrl};
use keelhaul_model::units::Size;

use crate::harness::{BUCKET, Gateway, Shards, World, new_key, take_newest_level};

const GUESTS: BucketName<'static> = BucketName { tenant: "guest", name: "first" };

/// A share is then 1 MiB.
async fn with_small_root() -> (World, Gateway) {
    take_newest_level();
    let world = World::on(Shards::start(1, 1)).await;
    world.shards.restart(0, |config| config.quota = Some(Size(16 << 20)));
    let gateway = world.gateway();
    gateway.buckets().create(GUESTS, new_key()).await.unwrap();
    (world, gateway)
}

fn place(number: usize) -> MirrorPlace {
    MirrorPlace { route: number.to_string(), content: vec![7; 8000] }
}

/// How many times `add` succeeds before the tenant is refused.
async fn fill(mut add: impl AsyncFnMut(usize) -> Result<(), Error>) -> usize {
    for number in 0..400 {
        match add(number).await {
            Err(Error::ShareUsedUp(_)) => return number,
            added => added.unwrap(),
        }
    }
    panic!("it is never refused");
}

async fn fill_with_places(gateway: &Gateway) -> usize {
    fill(async |it| gateway.buckets().save_place(GUESTS, place(it), &[]).await.map(drop)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s_7_a_tenant_that_has_its_share_of_the_root_adds_nothing_and_stops_no_other() {
    let (world, gateway) = with_small_root().await;
    assert!((120..140).contains(&fill_with_places(&gateway).await));

    let (buckets, before) = (gateway.buckets(), world.rows(0, b'A'..b'[').await);
    let absent = BucketName { name: "absent", ..GUESTS };
    let mut settings = buckets.settings(GUESTS).await.unwrap();
    settings.documents.insert("policy".into(), b"public".into());
    let mut keeping = new_key();
    keeping.keeps_refusal = true;
    for refused in [
        buckets.create(absent, new_key()).await.map(drop),
        buckets.create(GUESTS, new_key()).await.map(drop),
        buckets.delete(absent, new_key()).await,
        buckets.refuse_change(absent, keeping).await.map(drop),
        buckets.replace_settings(GUESTS, settings).await,
    ] {
        assert!(matches!(refused, Err(Error::ShareUsedUp(_))), "{refused:?}");
    }
    assert_eq!(world.rows(0, b'A'..b'[').await, before);

    buckets.revoke_url(GUESTS, RevokedUrl { id: 1, expires: u64::MAX }, 0).await.unwrap();
    buckets.save_place(BUCKET, place(0), &[]).await.unwrap();
    gateway.put("film", new_key(), "frames").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn s_7_what_a_tenant_removes_from_the_root_makes_room_again() {
    let (_world, gateway) = with_small_root().await;
    let (buckets, first) = (gateway.buckets(), fill_with_places(&gateway).await);
    buckets.delete(GUESTS, new_key()).await.unwrap();

    let documents = [("policy".into(), vec![7; 8000])].into();
    let settings = Some(Box::new(BucketSettings { documents, ..BucketSettings::default() }));
    let create = async |number: usize| {
        let new = NewBucket { settings: settings.clone(), ..NewBucket::default() };
        let bucket = BucketName { name: &number.to_string(), ..GUESTS };
        buckets.create_with(bucket, new_key(), new).await.map(drop)
    };
    let second = fill(create).await;
    assert!((first - 10..=first).contains(&second), "{first} places, and then {second} buckets");
    for name in ["0", "1"] {
        let bucket = BucketName { name, ..GUESTS };
        let revision = buckets.settings(bucket).await.unwrap().revision;
        let empty = BucketSettings { revision, ..BucketSettings::default() };
        buckets.replace_settings(bucket, empty).await.unwrap();
    }
    create(second).await.unwrap();
}
