//! Takes the calls of [the model](keelhaul_sim::model) to the catalog's rules alone.
//!
//! The catalog's real client makes the commands, and its shards are maps in memory. With no sockets and no
//! Raft, a history has many more calls, and its commands arrive in far worse order.
//!
//! - `shards` evaluates commands, and loses, repeats and delays them.
//! - `calls` stands for a gateway, and `chores` for a keeper.

mod calls;
mod chores;
mod shards;

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{BucketName, Catalog, NewBucket, Options};
use keelhaul_model::cluster::{ClusterMap, Topology};
use keelhaul_model::object::Usage;
use keelhaul_sim::model::{Answer, Bucket, Call, During, Feature, Features, Name, Op};
use tokio::time::{Instant, sleep};

use self::calls::{Gateway, Storage, key};
use self::shards::{Network, Shards};
use super::ledger;
use super::load::{NAMES, TENANT};
use super::operator::{PATIENCE, POLL};
use super::verdict::{Check, count, counted, end, require};
use crate::kernel;

/// Those that the rules have a part in. A quota is a full shard here.
pub(crate) const FEATURES: [Feature; 10] = [
    Feature::Versions,
    Feature::Locks,
    Feature::Undo,
    Feature::Parts,
    Feature::Live,
    Feature::Feeds,
    Feature::Expiry,
    Feature::Quotas,
    Feature::Moves,
    Feature::Stems,
];

const BUCKET: BucketName<'static> = BucketName { tenant: TENANT, name: "mixed" };
/// The bucket is made so often, and each has new features. The commands of one may arrive in the next.
const LIVES: u64 = 3;
/// On each name, in each of those.
const CALLS: u32 = 80;
const UPLOAD_TIME: Duration = Duration::from_secs(5);

/// One life of the bucket.
struct Life<'a> {
    shards: &'a Arc<Shards>,
    gateway: Gateway,
    bucket: RefCell<Bucket>,
    together: u32,
}

pub(super) async fn play() {
    let (shards, storage) = (Shards::new(), Storage::default());
    let connect = || Catalog::new(Arc::new(Network(shards.clone())), Options::default());
    let (keeper, mut rng) = (connect(), fastrand::Rng::with_seed(kernel::fraction().to_bits()));
    let topology = Topology { shards: vec![shards::listed(0)], ..Topology::default() };
    let map = ClusterMap::from(Topology { cluster_id: "rules".into(), ..topology });
    keeper.create_map(map).await.expect("nothing has failed yet");
    let (features, catalog) = (RefCell::new(Features::new()), connect());
    // As a gateway does, or its claims would stay behind the audit's fence.
    let _maps = catalog.watch_map().await;
    let lives = async {
        // A bucket that is made again keeps the placement of the first.
        let mut first = None;
        for life in 0..LIVES {
            let drawn = Feature::draw(&FEATURES, &mut rng);
            let together = *first.get_or_insert(Feature::together(&drawn));
            tracing::info!("LIFE {life} with {drawn:?}, and {together} folders together");
            features.replace(drawn.clone());
            let bucket = Bucket::new(drawn, UPLOAD_TIME, rng.u64(..)).into();
            let gateway = Gateway::new(catalog.clone(), storage.clone(), life);
            Life { shards: &shards, gateway, bucket, together }.live(life).await;
        }
        let deadline = Instant::now() + PATIENCE;
        while let left @ 1.. = storage.count() {
            require!(Instant::now() < deadline, Check::Garbage, "{left} chunks are never freed");
            sleep(POLL).await;
        }
    };
    tokio::select! {
        () = lives => {}
        () = chores::run(&keeper, &storage, &features) => unreachable!("it never ends"),
    }
}

impl Life<'_> {
    async fn live(&self, life: u64) {
        let (catalog, names) = (&self.gateway.catalog, NAMES.map(|it| (it, RefCell::default())));
        let (create, delete) = (key(format!("create {life}")), key(format!("delete {life}")));
        let new = || NewBucket { together: Some(self.together), ..NewBucket::default() };
        persist("a creation", async || catalog.buckets().create_with(BUCKET, create, new()).await)
            .await;
        self.shards.release_held();
        self.shards.set_faults(kernel::pick(&[0.0, 0.02, 0.1, 0.2]));
        let settings = self.bucket.borrow_mut().first_settings();
        for setting in settings {
            let call = self.bucket.borrow_mut().call(Op::Configure(setting));
            self.play(&names[0], &call).await;
        }
        let work = async |name: &(_, RefCell<Name>)| {
            for _ in 0..CALLS {
                let call = name.1.borrow().draw(&mut self.bucket.borrow_mut());
                self.play(name, &call).await;
                sleep(Duration::from_millis(kernel::pick(&[0, 0, 0, 20, 100, 1000]))).await;
            }
        };
        join_all(names.iter().map(work)).await;
        self.shards.set_faults(0.0);
        ledger::recount(catalog).await;

        let empty = async |name: &(_, RefCell<Name>)| {
            let deadline = Instant::now() + PATIENCE;
            while let Some(op) = { name.1.borrow().next_to_empty() } {
                require!(Instant::now() < deadline, Check::Garbage, "{} cannot be emptied", name.0);
                let call = self.bucket.borrow_mut().call(op);
                if self.play(name, &call).await == Answer::Locked {
                    sleep(POLL).await;
                }
            }
        };
        join_all(names.iter().map(empty)).await;
        let page = persist("usage", async || catalog.usage(TENANT, "").await).await;
        let usage = page.buckets[0].usage.map(|it| Usage { upload_bytes: 0, ..it });
        require!(
            usage.unwrap_or_default() == Usage::default(),
            Check::Usage,
            "empty, yet {page:?}"
        );
        // A change that its caller gives up on must not reach the next bucket of this name.
        let setting = self.bucket.borrow_mut().any_setting();
        self.shards.hold_during(self.gateway.configure(setting)).await;
        persist("a delete", async || catalog.buckets().delete(BUCKET, delete).await).await;
    }

    async fn play(&self, (name, model): &(&'static str, RefCell<Name>), call: &Call) -> Answer {
        let (began, moves, was_full) =
            (kernel::now(), counted(chores::MOVED), self.shards.is_full());
        model.borrow().begin(&mut self.bucket.borrow_mut(), call, began);
        let answer = match call.op {
            Op::Squeeze { time, .. } => {
                self.shards.fill_for(time).await;
                Answer::Done(None)
            }
            _ => persist((name, call), async || self.gateway.send(name, call).await).await,
        };
        tracing::debug!("MODEL {name}: {call:?} gives {answer:?}, from {began:?}");
        let (mut model, during) = (model.borrow_mut(), During(began, kernel::now()));
        if let Err(wrong) = model.judge(&mut self.bucket.borrow_mut(), (call, &answer), during) {
            end(Some((Check::Model, format!("{name}: {wrong}"))));
        }
        let has_stem = self.together > 0 && name.contains('/');
        let met = [
            (Feature::Moves, counted(chores::MOVED) > moves),
            (Feature::Quotas, was_full),
            (Feature::Stems, has_stem),
        ];
        met.into_iter().filter(|it| it.1).for_each(|it| model.meet(it.0));
        model.take_events().into_iter().for_each(count);
        answer
    }
}

async fn persist<T>(
    what: impl std::fmt::Debug,
    attempt: impl AsyncFn() -> Result<T, keelhaul_catalog::Error>,
) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        match attempt().await {
            Ok(answer) => return answer,
            Err(error) => {
                tracing::debug!("RETRY {what:?} after {error}");
                require!(Instant::now() < deadline, Check::Recovery, "{what:?} fails: {error}");
            }
        }
        sleep(POLL / 10).await;
    }
}
