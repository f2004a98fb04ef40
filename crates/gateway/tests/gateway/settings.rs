//! Changes of a bucket's settings that come with an old revision.

use keelhaul_model::object::configure_bucket::{Change, Document};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{BucketSettings, ConfigureBucket, RevokedUrl};
use keelhaul_model::{ErrorKind, now_ms};
use prost::Message;

use crate::cluster::{Cluster, Plan};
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
