//! Changes of a bucket's settings that come with an old revision.

use std::collections::BTreeSet;

use futures::{StreamExt, stream};
use keelhaul_model::object::configure_bucket::{Change, Document};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{BucketSettings, ConfigureBucket, List, ListVersions, RevokedUrl};
use keelhaul_model::{ErrorKind, now_ms};
use keelhaul_node::token::Claims;
use prost::Message;

use crate::cluster::{Cluster, HOUR, Plan, TENANT};
use crate::peer::BUCKET;

#[tokio::test(flavor = "multi_thread")]
async fn o_120_a_url_is_revoked_whatever_has_changed_since_the_settings_were_read() {
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let configure = async |revision, change| {
        let request = ConfigureBucket { bucket: BUCKET.into(), revision, change, ..<_>::default() };
        let page = peer.page(Operation::ConfigureBucket(request)).await;
        page.map(|it| BucketSettings::decode(it).unwrap())
    };
    let document = |name: &str| {
        Some(Change::Document(Document { name: name.into(), content: b"x".into(), replaces: None }))
    };
    let old = Some(configure(None, None).await.unwrap().revision);
    configure(old, document("first")).await.unwrap();
    assert_eq!(configure(old, document("second")).await, Err(ErrorKind::ConditionFailed));

    let url = RevokedUrl { id: 1, expires: now_ms() / 1000 + 3600 };
    configure(old, Some(Change::RevokeUrl(url))).await.unwrap();
    let settings = configure(None, None).await.unwrap();
    assert_eq!(settings.revoked_urls, [url]);
    assert_eq!(Vec::from_iter(settings.documents.keys()), ["first"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn o_126_more_urls_can_be_revoked_than_fit_in_the_settings_and_a_read_with_no_cursor_has_all()
{
    const URLS: u64 = 4000;
    let (_cluster, peer) = Cluster::start(Plan::default()).await;
    let configure = async |request| {
        let request = ConfigureBucket { bucket: BUCKET.into(), ..request };
        BucketSettings::decode(peer.page(Operation::ConfigureBucket(request)).await.unwrap())
            .unwrap()
    };
    let revoke = |id| {
        let change = Some(Change::RevokeUrl(RevokedUrl { id, expires: u64::MAX }));
        configure(ConfigureBucket { revision: Some(0), change, ..<_>::default() })
    };
    stream::iter(1..=URLS).map(revoke).buffer_unordered(200).count().await;
    let all = configure(ConfigureBucket::default()).await;
    assert_eq!(BTreeSet::from_iter(all.revoked_urls.iter().map(|url| url.id)).len() as u64, URLS);
    let first =
        configure(ConfigureBucket { urls_after: Some(<_>::default()), ..<_>::default() }).await;
    let rest = configure(ConfigureBucket { urls_after: first.urls_next, ..<_>::default() }).await;
    assert_eq!((first.more_urls, rest.more_urls), (true, false));
    assert_eq!([first.revoked_urls, rest.revoked_urls].concat(), all.revoked_urls);
}

#[tokio::test(flavor = "multi_thread")]
async fn s_4_a_token_that_may_only_read_has_nothing_recorded() {
    let (cluster, owner) = Cluster::start(Plan::default()).await;
    let grants = vec!["read,list:*".parse().unwrap()];
    let reader = cluster.connect(&Claims { grants, ..Claims::new(TENANT, "reader", HOUR) }).await;
    let absent = ConfigureBucket { bucket: "absent".into(), call: Some(1), ..<_>::default() };
    let list = Some(List { bucket: BUCKET.into(), ..List::default() });
    let undo = ListVersions { list, begins_undo: true, ..<_>::default() };
    let (absent, undo) = (Operation::ConfigureBucket(absent), Operation::ListVersions(undo));
    assert_eq!(reader.page(absent.clone()).await, Err(ErrorKind::Forbidden));
    assert_eq!(reader.page(undo.clone()).await, Err(ErrorKind::Forbidden));
    assert_eq!(owner.page(absent).await, Err(ErrorKind::BucketNotFound));
    owner.page(undo).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn s_4_a_place_shows_no_name_to_a_token_that_may_not_list() {
    use keelhaul_model::mirror::Place;
    use keelhaul_model::object::{MirrorPlace, MirrorPlaces, PlacePage};

    let (cluster, owner) = Cluster::start(Plan::default()).await;
    let at = |name: &str| Place { compared_to: Some(name.into()), began_ms: 7, ..<_>::default() };
    let read = MirrorPlaces { bucket: BUCKET.into(), ..<_>::default() };
    let save = Some(MirrorPlace { route: "a".into(), content: at("private/a").encode_to_vec() });
    owner.page(Operation::MirrorPlaces(MirrorPlaces { save, ..read.clone() })).await.unwrap();
    let grants = vec!["all:media/inbox/".parse().unwrap()];
    let guest = cluster.connect(&Claims { grants, ..Claims::new(TENANT, "guest", HOUR) }).await;
    for (peer, name) in [(owner, "private/a"), (guest, "")] {
        let page = peer.page(Operation::MirrorPlaces(read.clone())).await.unwrap();
        assert_eq!(PlacePage::decode(page).unwrap().places[0].content, at(name).encode_to_vec());
    }
}
