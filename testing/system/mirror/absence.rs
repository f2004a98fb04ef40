//! The condition that a name has stayed absent.

use keelhaul_client::{Condition, DeleteOptions, ErrorKind, PutOptions};
use keelhaul_lab::{Cluster, MIB, eventually};

use crate::link::{Link, State};
use crate::sites::{BUCKET, Running, Site, body, mirror};

async fn probe(site: &Site, name: &str) -> Condition {
    site.client.probe(BUCKET, name).await.unwrap().1
}

async fn put_if(site: &Site, name: &str, condition: Condition) -> Result<(), ErrorKind> {
    let options = PutOptions { condition: Some(condition), ..PutOptions::default() };
    site.client.put(BUCKET, name, body(1), options).await.map(drop).map_err(|it| it.kind())
}

#[tokio::test(flavor = "multi_thread")]
async fn o_108_a_put_and_a_delete_or_a_fence_make_the_condition_false() {
    let site = Site::of(Cluster::builder().serve());
    for name in ["leaves a tombstone", "leaves a marker"] {
        let before = probe(&site, name).await;
        site.put(name, 1).await;
        assert_eq!(put_if(&site, name, before).await, Err(ErrorKind::ConditionFailed));
        site.delete(name).await;
        assert_eq!(put_if(&site, name, before).await, Err(ErrorKind::ConditionFailed));

        let after = probe(&site, name).await;
        let fence = DeleteOptions { condition: Some(after), ..DeleteOptions::default() };
        assert_eq!(site.client.delete(BUCKET, name, fence).await.unwrap(), None);
        assert_eq!(put_if(&site, name, after).await, Err(ErrorKind::ConditionFailed));
        assert_eq!(put_if(&site, name, probe(&site, name).await).await, Ok(()));
        site.run("bucket set kh://masters --keep-old forever");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn o_108_the_condition_stays_false_once_the_delete_is_forgotten() {
    let site = Site::of(Cluster::builder().set("keeper.retry_window=2s").serve());
    let before = probe(&site, "a").await;
    site.put("a", 1).await;
    site.delete("a").await;
    eventually("the tombstone is purged", async || probe(&site, "never used").await != before)
        .await;
    assert_eq!(put_if(&site, "a", before).await, Err(ErrorKind::ConditionFailed));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_arrives_though_its_names_number_rises_whenever_its_bytes_are_on_their_way() {
    let [east, west] = Site::pair();
    let link = Link::to(&west).await;
    east.put("film", 3 * MIB).await;
    link.set(State::HeldAfter(MIB));
    let _running = Running::start(mirror(&east.config(), &link.config, BUCKET, ""));
    let has_arrived = async || {
        if link.is_holding() {
            west.client.raise_absences(BUCKET).await.unwrap();
            link.set(State::HeldAfter(MIB));
        }
        west.contents(BUCKET).await == east.contents(BUCKET).await
    };
    eventually("it has arrived", has_arrived).await;
}
