//! Each verb of the protocol, on a gateway that is full (P5.g, P5.i).

use std::fs;

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_client::{BucketOptions, Client};
use keelhaul_lab::farm::BUCKET;
use keelhaul_lab::one_minute::eventually;
use keelhaul_model::PartSet;
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{Edit, List, Progress, PutEnd, Request};
use keelhaul_mux::{ClientStream, Connection, Credit, Error};
use keelhaul_node::document;
use prost::Message;
use prost::encoding::bytes::encode;

use crate::filling::{Scene, Way, bytes_of, in_time};
use crate::peer::{LARGE, Peer, SMALL, new_key, request};

const WITH_FEED: &str = "with-feed";

/// An empty request of each kind that the protocol has.
fn verbs() -> Vec<Operation> {
    let with_field = |number| {
        let mut request = Vec::new();
        encode(number, &Vec::new(), &mut request);
        Request::decode(&request[..]).ok()?.operation
    };
    let verbs = Vec::from_iter((1..10_000).filter_map(with_field));
    assert!(verbs.len() >= 27);
    verbs
}

/// Fills in `verb`, and makes what it needs in order to succeed.
async fn prepare(client: &Client, verb: &mut Operation) {
    use Operation as Verb;
    let (bucket, large, key) = (BUCKET.to_owned(), LARGE.to_owned(), new_key());
    let own = format!("own-{}", rand::random::<u64>());
    let upload = async || {
        let upload = client.create_multipart(BUCKET, &own, Default::default()).await.unwrap();
        let part = upload.put_part(1, Bytes::from("part"), Default::default()).await.unwrap();
        let whole = Progress { size: part.size, checksum: part.checksum, stripe_bytes: 0 };
        (
            u128::from_str_radix(&upload.id().to_string(), 16).unwrap().to_be_bytes().to_vec(),
            Some(whole),
        )
    };
    let name = own.clone();
    match verb {
        Verb::Put(it) => (it.bucket, it.name, it.key) = (bucket, name, key),
        Verb::Get(it) => (it.bucket, it.name) = (bucket, large),
        Verb::Follow(it) => (it.bucket, it.name) = (bucket, large),
        Verb::Head(it) => (it.bucket, it.name) = (bucket, large),
        Verb::Probe(it) => (it.bucket, it.name) = (bucket, large),
        Verb::Trial(it) => (it.bucket, it.name) = (bucket, large),
        Verb::Delete(it) => (it.bucket, it.name, it.key) = (bucket, name, key),
        Verb::RemoveVersion(it) => (it.bucket, it.name, it.key) = (bucket, name, key),
        Verb::Copy(it) => {
            (it.source_bucket, it.source_name) = (bucket.clone(), large);
            (it.bucket, it.name, it.key) = (bucket, name, key);
        }
        Verb::Set(it) => {
            (it.bucket, it.name, it.key) = (bucket, SMALL.into(), key);
            it.edit = Some(Box::new(Edit { clear: true, ..Edit::default() }));
        }
        Verb::List(it) => it.bucket = bucket,
        Verb::ListVersions(it) => it.list = Some(List { bucket, ..List::default() }),
        Verb::Watch(it) => it.bucket = WITH_FEED.into(),
        Verb::CreateMultipart(it) => (it.bucket, it.name, it.key) = (bucket, name, key),
        Verb::CompleteMultipart(it) => {
            ((it.id, it.whole), it.parts) = (upload().await, PartSet::from_iter([1]).0);
            (it.bucket, it.name, it.key) = (bucket, name, key);
        }
        Verb::AbortMultipart(it) => {
            (it.bucket, it.name, it.key, it.id) = (bucket, name, key, upload().await.0);
        }
        Verb::ListParts(it) => {
            (it.bucket, it.name, it.limit, it.id) = (bucket, name, 1000, upload().await.0);
        }
        Verb::ListMultiparts(it) => it.bucket = bucket,
        Verb::CreateBucket(it) => (it.bucket, it.key) = (name, key),
        Verb::DeleteBucket(it) => {
            client.create_bucket(&name).await.unwrap();
            (it.bucket, it.key) = (name, key);
        }
        Verb::ConfigureBucket(it) => it.bucket = bucket,
        Verb::MirrorPlaces(it) => it.bucket = bucket,
        Verb::ReportRefusal(it) => it.bucket = bucket,
        Verb::ListBuckets(_) | Verb::ListUsage(_) => {}
        Verb::AdminStatus(_) | Verb::AdminView(_) | Verb::AdminPolicy(_) | Verb::AdminApply(_) => {}
    }
}

/// A request that has had neither its body nor credit.
struct Begun {
    verb: Operation,
    stream: ClientStream,
}

impl Begun {
    async fn on(
        connection: &Connection,
        scene: &Scene,
        mut verb: Operation,
    ) -> Result<Self, Error> {
        if let Operation::AdminApply(it) = &mut verb {
            let id = fs::read_to_string(scene.farm.cluster.dir().join("cluster-id")).unwrap();
            it.cluster_id = id.trim().into();
        }
        Ok(Self { stream: connection.open(request(verb.clone(), Credit::None)).await?, verb })
    }

    fn awaits_only_its_client(&self) -> bool {
        matches!(self.verb, Operation::Put(_) | Operation::AdminApply(_))
            || self.stream.peer_wants() + self.stream.unread() > 0
            || self.stream.closed().now_or_never().is_some()
    }

    async fn finish(self, scene: &Scene) {
        let rest = async {
            match &self.verb {
                Operation::Put(_) => self.stream.end(PutEnd::default().encode_to_vec().into()),
                Operation::AdminApply(it) => {
                    let mut roster =
                        fs::read(scene.farm.cluster.dir().join("roster.json")).unwrap();
                    roster.resize(roster.len().max(it.roster_bytes as usize), b' ');
                    document::send(&self.stream, &roster).await?;
                    self.stream.end(Bytes::new());
                }
                _ => self.stream.keep_credit(16),
            }
            bytes_of(&self.stream).await
        };
        in_time(&format!("{:?}", self.verb), rest).await;
    }
}

/// A connection of `tenant`'s, and a request of each kind for it.
async fn every_verb(scene: &Scene, tenant: &str) -> (Connection, Vec<Operation>) {
    let token = scene.farm.token(&["--grant=all:*", "--admin", "--tenant", tenant]);
    let (client, peer) = (scene.farm.client_with(&token), Peer::new(&scene.farm, token).await);
    client
        .create_bucket_with(WITH_FEED, BucketOptions { feed: true, ..Default::default() })
        .await
        .unwrap();
    let mut verbs = verbs();
    for verb in &mut verbs {
        prepare(&client, verb).await;
    }
    (peer.dial().await.unwrap(), verbs)
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_g_every_verb_that_was_admitted_ends_well_once_its_tenant_has_filled_the_gateway() {
    let scene = Scene::new(3).await;
    let ((connection, verbs), mut begun) = (every_verb(&scene, "default").await, Vec::new());
    for mut verb in verbs {
        if let Operation::AdminApply(it) = &mut verb {
            it.roster_bytes = 500 << 10;
        }
        begun.push(in_time("a slot", Begun::on(&connection, &scene, verb)).await);
    }
    eventually("all are admitted", async || begun.iter().all(Begun::awaits_only_its_client)).await;
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    for request in begun {
        request.finish(&scene).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p5_i_every_verb_is_served_by_a_gateway_that_another_tenant_has_filled() {
    let scene = Scene::new(3).await;
    let (connection, verbs) = every_verb(&scene, "studio").await;
    let _held = [scene.fill(Way::Slots).await, scene.fill(Way::Connections).await];
    for verb in verbs {
        in_time("a slot", Begun::on(&connection, &scene, verb)).await.finish(&scene).await;
    }
}
