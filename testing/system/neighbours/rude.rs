//! A tenant that sends the largest requests that are legal, and then leaves them unfinished.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use keelhaul_client::{BucketOptions, Client, Config, PutOptions};
use keelhaul_lab::farm::{BUCKET, Farm, connect};
use keelhaul_lab::{KIB, NodeStatus, eventually, random_bytes};
use keelhaul_model::BLOCK_SIZE;
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::limits::{MAX_KEY_BYTES, MAX_METADATA_BYTES, MAX_NAME_BYTES};
use keelhaul_model::object::request::Operation;
use keelhaul_model::object::{self, Hello, Metadata, Request};
use keelhaul_mux::tls::{self, Trust};
use keelhaul_mux::{Block, Budget, Connection, Credit, Dialer, Open};
use keelhaul_node::{Role, files};
use prost::Message;
use tokio::task::JoinSet;

pub(crate) const TENANT: &str = "rude";
pub(crate) const STREAMS_PER_CONNECTION: usize = 128;
pub(crate) const OBJECTS: usize = 1000;
pub(crate) const UPLOADS: usize = 256;

/// Many times as long as a gateway takes to grant a slot that it has room for.
const STILL_FOR: Duration = Duration::from_millis(800);

const START: object::watch::From = object::watch::From::Start(true);

pub(crate) struct Rude {
    /// The same tenant, when it behaves.
    pub(crate) client: Client,
    dialer: Dialer,
    gateway: NodeStatus,
    hello: Bytes,
    cluster_id: String,
    /// The id of a multipart upload for [`longest_name`] 0.
    upload: Vec<u8>,
    /// The first block of a body.
    pub(crate) block: Block,
}

/// Streams that stay open until this is dropped.
pub(crate) struct Stalled {
    pub(crate) opened: usize,
    /// How many have had their whole answer.
    pub(crate) answered: usize,
    /// The most by which they raised what the gateway is charged.
    pub(crate) charged_bytes: usize,
    _streams: JoinSet<()>,
}

/// What a gateway says of its requests.
#[derive(Clone, Copy, PartialEq)]
struct Load {
    /// Open or ended.
    taken: usize,
    ended: usize,
    done: usize,
    /// Those that ended with an error which another attempt would not mend.
    failed: usize,
    charged_bytes: usize,
}

impl Load {
    fn of(gateway: &NodeStatus) -> Self {
        let metric = |name| gateway.metric(&format!("keelhaul_{name}")).unwrap() as usize;
        Self {
            taken: metric("open_requests") + metric("requests_total"),
            ended: metric("requests_total"),
            done: metric(r#"requests_total{outcome="done"}"#),
            failed: metric(r#"requests_total{outcome="failed"}"#),
            charged_bytes: metric("memory_overhead_bytes") + metric("memory_held_bytes"),
        }
    }
}

impl Rude {
    /// Gives the tenant a bucket in which every page of every list is as large as it can be.
    pub(crate) async fn prepare(farm: &Farm) -> Self {
        let token = farm.token(&["--grant=all:*", "--admin", "--tenant", TENANT]);
        let (client, _) =
            connect(&farm.cluster, |config: &mut Config| config.token = token.clone());
        fill_bucket(&client).await;

        let authority = files::read(&farm.cluster.dir().join("ca.pem")).unwrap();
        let tls = tls::client_config(&Trust::from_pem(authority.as_bytes()).unwrap(), None);
        let budget = Budget::new(16 << 30);
        let mut page = budget.account("").lease(1).await.page().unwrap();
        page.extend(&[7; BLOCK_SIZE]);
        let checksum = BlockPosition { salt: 0, offset: 0 }.checksum(&page);
        let mut rude = Self {
            client,
            dialer: Dialer { tls: tls.unwrap(), budget, config: Default::default() },
            gateway: farm.cluster.node("gateway-0"),
            hello: Hello { token, ..Hello::default() }.encode_to_vec().into(),
            cluster_id: files::read(&farm.cluster.dir().join("cluster-id")).unwrap().trim().into(),
            upload: Vec::new(),
            block: page.into_block(checksum),
        };
        let connection = rude.dial().await.unwrap();
        for _ in 0..UPLOADS {
            let stream = connection.open(rude.request("create-multipart")).await.unwrap();
            let answer = stream.answer().await.unwrap();
            rude.upload = object::MultipartCreated::decode(answer).unwrap().id;
        }
        rude
    }

    pub(crate) async fn dial(&self) -> Option<Connection> {
        let name = Role::Gateway.dns_name();
        Some(self.dialer.dial(&self.gateway.address, &name, self.hello.clone()).await.ok()?.0)
    }

    /// Asks for `verb` on every stream of so many connections, and returns when the gateway has
    /// stopped taking more, and making answers. No upload is ended, and no answer's body is read past its first block.
    pub(crate) async fn stall(&self, verb: &str, connections: usize) -> Stalled {
        let (opened, mut streams) = (Arc::new(AtomicUsize::new(0)), JoinSet::new());
        let dials = futures::future::join_all((0..connections).map(|_| self.dial())).await;
        let before = Load::of(&self.gateway);
        for connection in dials.into_iter().flatten() {
            for _ in 0..STREAMS_PER_CONNECTION {
                let (connection, open) = (connection.clone(), self.request(verb));
                let opened = opened.clone();
                streams.spawn(async move {
                    let stream = connection.open(open).await;
                    opened.fetch_add(stream.is_ok().into(), Relaxed);
                    std::future::pending::<()>().await;
                });
            }
        }
        let load = self.wait_until_still(before, &opened).await;
        assert_eq!(load.failed, before.failed, "{verb} is not a legal request");
        let (answered, charged_bytes) =
            (load.done - before.done, load.charged_bytes - before.charged_bytes);
        Stalled { opened: opened.load(Relaxed), answered, charged_bytes, _streams: streams }
    }

    /// Waits until the gateway has taken every request that was opened, and has stopped working on
    /// them. Gives its load then, but with the most that was charged at any time.
    async fn wait_until_still(&self, before: Load, opened: &AtomicUsize) -> Load {
        let (mut last, mut since, mut charged_bytes) =
            (before, Instant::now(), before.charged_bytes);
        let mut is_still = false;
        // Making thousands of lists takes as long as the machine likes. So the limit is on the time in
        // which no request ends, and there are only so many requests.
        while !is_still {
            let ended = last.ended;
            let is_still_or_further = async || {
                let now = Load::of(&self.gateway);
                if now != last {
                    (last, since) = (now, Instant::now());
                    charged_bytes = charged_bytes.max(now.charged_bytes);
                }
                let has_taken_all = now.taken >= before.taken + opened.load(Relaxed).max(1);
                is_still = has_taken_all && since.elapsed() >= STILL_FOR;
                is_still || now.ended > ended
            };
            let what = "the gateway takes no more requests, and makes no more answers";
            eventually(what, is_still_or_further).await;
        }
        Load { charged_bytes, ..last }
    }

    fn request(&self, verb: &str) -> Open {
        let request =
            Request { id: 1, time_left_ms: 0, via: None, operation: Some(self.operation(verb)) };
        let one_block = self.dialer.budget.account("").try_lease(1).unwrap();
        let has_body = ["put", "put-part", "admin-apply"].contains(&verb);
        Open {
            body: Vec::from_iter(has_body.then(|| self.block.clone())),
            credit: Credit::Exactly(one_block),
            ..Open::new(request.encode_to_vec())
        }
    }

    fn operation(&self, verb: &str) -> Operation {
        use object::*;
        let (bucket, name, id) = (BUCKET.to_owned(), longest_name(0), self.upload.clone());
        let key_id = random_bytes(rand::random(), MAX_KEY_BYTES).into();
        let key = Some(IdempotencyKey { id: key_id, issued_ms: 0, ..Default::default() });
        let metadata = Some(largest_metadata());
        let prefix = name[..MAX_NAME_BYTES - 4].to_owned();
        match verb {
            "put" => Operation::Put(Put { bucket, name, key, metadata, ..Put::default() }),
            "put-part" => {
                let part = Some(PartId { multipart: id, number: 1 });
                Operation::Put(Put { bucket, name, key, part, ..Put::default() })
            }
            "get" => Operation::Get(Get { bucket, name, ..Get::default() }),
            "waiting-get" => Operation::Get(Get { bucket, ..waiting_get() }),
            "watch" => Operation::Watch(Watch { bucket, from: Some(START), ..Watch::default() }),
            "waiting-watch" => {
                let prefix = longest_name(2 * OBJECTS);
                Operation::Watch(Watch { bucket, prefix, wait_ms: u32::MAX, ..Watch::default() })
            }
            "head" => Operation::Head(Head { bucket, name, ..Head::default() }),
            "delete" => {
                let name = longest_name(OBJECTS);
                Operation::Delete(Delete { bucket, name, key, ..Delete::default() })
            }
            "copy" => Operation::Copy(Copy {
                source_bucket: bucket.clone(),
                source_name: name,
                name: longest_name(OBJECTS),
                bucket,
                key,
                metadata,
                ..Copy::default()
            }),
            "list" => {
                let (delimiter, start_after) = ("/".repeat(MAX_NAME_BYTES), prefix.clone());
                Operation::List(List { bucket, prefix, delimiter, start_after, ..List::default() })
            }
            "create-multipart" => Operation::CreateMultipart(CreateMultipart {
                bucket,
                name,
                key,
                metadata,
                ..CreateMultipart::default()
            }),
            "complete-multipart" => Operation::CompleteMultipart(CompleteMultipart {
                bucket,
                name,
                id,
                key,
                metadata,
                parts: vec![0xfe; 1250],
                whole: Some(Progress::default()),
                ..CompleteMultipart::default()
            }),
            "abort-multipart" => {
                Operation::AbortMultipart(AbortMultipart { bucket, name, id: vec![1; 16], key })
            }
            "list-parts" => {
                Operation::ListParts(ListParts { bucket, name, id, after: 0, limit: 128 })
            }
            "list-multiparts" => {
                Operation::ListMultiparts(ListMultiparts { bucket, prefix, ..Default::default() })
            }
            _ => self.bucket_operation(verb, key),
        }
    }

    fn bucket_operation(&self, verb: &str, key: Option<object::IdempotencyKey>) -> Operation {
        use object::*;
        let bucket = BUCKET.to_owned();
        match verb {
            "create-bucket" => {
                Operation::CreateBucket(CreateBucket { bucket, key, ..Default::default() })
            }
            "delete-bucket" => {
                Operation::DeleteBucket(DeleteBucket { bucket: "x".repeat(63), key })
            }
            "list-buckets" => Operation::ListBuckets(ListBuckets { start_after: "0".repeat(1024) }),
            _ => self.admin_operation(verb),
        }
    }

    fn admin_operation(&self, verb: &str) -> Operation {
        use object::*;
        match verb {
            "admin-status" => Operation::AdminStatus(AdminStatus {}),
            "admin-view" => Operation::AdminView(AdminView { text: String::new() }),
            "admin-policy" => Operation::AdminPolicy(AdminPolicy::default()),
            "admin-apply" => Operation::AdminApply(AdminApply {
                cluster_id: self.cluster_id.clone(),
                roster_bytes: 0,
            }),
            other => panic!("there is no verb {other}"),
        }
    }
}

async fn fill_bucket(client: &Client) {
    let options = BucketOptions { feed: true, ..BucketOptions::default() };
    client.create_bucket_with(BUCKET, options).await.unwrap();
    let put = async |number| {
        let body = random_bytes(1, if number == 0 { 300 * KIB } else { 1 });
        let options = PutOptions { metadata: largest_metadata(), ..PutOptions::default() };
        client.put(BUCKET, &longest_name(number), body, options).await.unwrap();
    };
    stream::iter(0..OBJECTS).for_each_concurrent(16, put).await;
}

fn waiting_get() -> object::Get {
    let name = longest_name(2 * OBJECTS + rand::random::<u32>() as usize);
    object::Get { name, wait_ms: u32::MAX, ..object::Get::default() }
}

fn longest_name(number: usize) -> String {
    format!("{number:0MAX_NAME_BYTES$}")
}

/// As many attributes as fit, which is what takes the most memory once it is decoded.
fn largest_metadata() -> Metadata {
    const ATTRIBUTE_BYTES: usize = 6;
    let letters = || 'A'..='z';
    let names = letters().flat_map(|first| letters().map(move |last| format!("{first}{last}")));
    let attributes = names.take(MAX_METADATA_BYTES / ATTRIBUTE_BYTES).map(|it| (it, String::new()));
    Metadata { content_type: String::new(), attributes: attributes.collect() }
}
