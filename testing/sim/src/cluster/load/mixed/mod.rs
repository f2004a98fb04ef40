//! Takes the calls of [the model](keelhaul_sim::model) to a cluster.
//!
//! - `native` and `s3` send one attempt at a call.
//! - `helpers` are the S3 front and the mirror, each on a machine of its own.
//! - `audit` checks what can be checked only in a calm, and empties the bucket.

mod audit;
mod helpers;
mod native;
mod s3;

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::time::Duration;

use futures::future::{join, join_all};
use keelhaul_client::{BucketOptions, Client, Config, ErrorKind, Quota};
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::cluster::{QuotaRule, Revocation};
use keelhaul_node::Role;
use keelhaul_sim::model::{Answer, Bucket, Call, Content, During, Feature, Name, Op, Sending, Via};
use tokio::time::{Instant, sleep};

pub(crate) use self::helpers::Helper;
use self::native::Target;
use super::body::{Body, draw_stall};
use super::{Phase, TENANT, is_in, scripts};
use crate::cluster::credentials::TOKEN_LIFETIME;
use crate::cluster::machine::Program;
use crate::cluster::operator::{Operator, PATIENCE, POLL};
use crate::cluster::trace::MOVING;
use crate::cluster::verdict::{Check, count, counted, end, require};
use crate::cluster::world::World;
use crate::kernel;

/// The counts that any long run must have, beside every pair of features.
pub(crate) const EVENTS: [&str; 8] = [
    "model: Undo Done",
    "model: Undo ConditionFailed",
    "model: Remove Done",
    "model: Remove Locked",
    "model: a mirror caught up",
    "model: a put was in the log",
    "model: a quota held",
    "rollback: a backup was restored",
];

const BUCKET: &str = "mixed";
const MIRRORED: &str = "mirrored";
const LOGS: &str = "logs";
/// In the scripts' bucket.
const ORIGINAL: &str = "original";
/// None begins with another, so each has a feed of its own.
pub(crate) const NAMES: [&str; 6] = ["a", "b/1", "b/2", "c/d/e", "f.mov", "g"];

/// Why an attempt has no answer.
#[derive(Debug, Default)]
struct Failure {
    reason: String,
    is_over_quota: bool,
    /// It may happen in a healthy cluster.
    is_excused: bool,
}

/// A bucket in which the features of the plan meet.
pub(crate) struct Mixed<'a> {
    world: &'a World,
    operator: &'a Operator<'a>,
    front: SocketAddr,
    bucket: RefCell<Bucket>,
    actors: Vec<Actor>,
    /// The bucket, or with no name, its whole tenant.
    quota_of: &'static str,
    is_squeezed: Cell<bool>,
    /// The name and the version of each put that the log must show, unless the gateways have started
    /// more often than this by then.
    logged: RefCell<Vec<(&'static str, u64, u32)>>,
}

struct Actor {
    target: Target,
    model: RefCell<Name>,
}

impl<'a> Mixed<'a> {
    /// The cluster must be healthy, and have the scripts' bucket.
    pub(crate) async fn begin(world: &'a World, operator: &'a Operator<'a>) -> Self {
        let (plan, client) = (&world.plan, operator.client());
        let prepare = async {
            let own = Some(Feature::together(&plan.features));
            for (bucket, together) in [(BUCKET, own), (MIRRORED, None), (LOGS, None)] {
                let options = BucketOptions { together, ..BucketOptions::default() };
                client.create_bucket_with(bucket, options).await?;
            }
            let original = Body::plain(Content::original().piece());
            client.put(scripts::BUCKET, ORIGINAL, original, Default::default()).await
        };
        let prepared = prepare.await;
        require!(prepared.is_ok(), Check::Recovery, "a new cluster fails: {prepared:?}");
        let config = |label: &str| world.client_config(TENANT, label.into());
        let front = world.add_client(Program::Helper(Helper::Front(config("front")).into()));
        let upload_time = plan.settings.multipart_expiry();
        let mut bucket =
            Bucket::new(plan.features.clone(), upload_time, kernel::fraction().to_bits());
        bucket.has_library = true;
        let actor = |name| Actor { target: Target::new(name), model: RefCell::default() };
        let (is_squeezed, logged) = Default::default();
        let (bucket, actors) = (bucket.into(), NAMES.map(actor).into());
        let quota_of = kernel::pick(&[BUCKET, ""]);
        let mixed = Self { world, operator, front, bucket, actors, quota_of, is_squeezed, logged };
        let settings = mixed.bucket.borrow_mut().first_settings();
        for setting in settings {
            mixed.run(&mixed.actors[0], Op::Configure(setting)).await;
        }
        if mixed.has(Feature::Mirror) {
            world.add_client(Program::Helper(Helper::Mirror(config("mirror")).into()));
        }
        mixed
    }

    pub(crate) fn has(&self, feature: Feature) -> bool {
        self.world.plan.features.contains(&feature)
    }

    /// Keeps every name busy until the faults are over.
    pub(crate) async fn work(&self) {
        let work = async |actor| {
            while is_in(Phase::Faults) || is_in(Phase::Lull) {
                self.step(actor).await;
                let rest = Duration::from_millis(kernel::pick(&[0, 0, 50, 200, 500, 1500]));
                sleep(if is_in(Phase::Lull) { 6 * rest } else { rest }).await;
            }
        };
        join_all(self.actors.iter().map(work)).await;
    }

    /// Makes so many calls on every name.
    pub(crate) async fn work_for(&self, calls: u32) {
        let work = async |actor| {
            for _ in 0..calls {
                self.step(actor).await;
            }
        };
        join_all(self.actors.iter().map(work)).await;
    }

    /// The same, with only those that need no word from every gateway.
    pub(crate) async fn work_under_siege(&self, calls: u32) {
        self.bucket.borrow_mut().is_besieged = true;
        self.work_for(calls).await;
        self.bucket.borrow_mut().is_besieged = false;
    }

    /// Asks for each name, and so of every shard. That it has no object is an answer too.
    pub(crate) async fn read_any_name(client: &Client) -> Vec<Result<(), ErrorKind>> {
        let read = async |name| match client.head(BUCKET, name, None).await {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.kind()),
            _ => Ok(()),
        };
        join_all(NAMES.map(read)).await
    }

    /// The catalog has gone back in time, and has been put right.
    pub(crate) fn note_rollback(&self) {
        for Actor { model, .. } in &self.actors {
            model.borrow_mut().note_recovery(&self.bucket.borrow());
            model.borrow_mut().meet(Feature::Restores);
        }
    }

    async fn step(&self, actor: &Actor) {
        let call = actor.model.borrow().draw(&mut self.bucket.borrow_mut());
        self.play(actor, &call).await;
    }

    async fn run(&self, actor: &Actor, op: Op) -> Answer {
        let call = self.bucket.borrow_mut().call(op);
        self.play(actor, &call).await
    }

    /// Has a call answered, perhaps beside a reader of its name, and judges both.
    async fn play(&self, Actor { target, model }: &Actor, call: &Call) -> Answer {
        let (name, began, moves) = (target.name, kernel::now(), counted(MOVING));
        let (starts, was_squeezed) = (self.gateway_starts(), self.is_squeezed.get());
        model.borrow().begin(&mut self.bucket.borrow_mut(), call, began);
        let client = self.operator.client();
        let glimpse = async {
            let is_live = matches!(call.op, Op::Put { sending: Sending::Live, .. });
            let is_read = is_live || (call.op.is_write() && kernel::chance(0.2));
            if is_read { target.glimpse(&client, is_live).await } else { None }
        };
        let (answer, glimpse) = join(self.insist(target, call), glimpse).await;
        let during = During(began, kernel::now());
        tracing::debug!("MODEL {name}: {call:?} gives {answer:?}, from {began:?}");

        let (mut model, mut bucket) = (model.borrow_mut(), self.bucket.borrow_mut());
        let verdict = model.judge(&mut bucket, (call, &answer), during);
        if let Err(wrong) = verdict.and(glimpse.map_or(Ok(()), |it| model.judge_glimpse(&it))) {
            end(Some((Check::Model, format!("{name}: {wrong}"))));
        }
        if let (Op::Put { .. }, Answer::Done(Some(id)), None) = (&call.op, &answer, &call.first)
            && bucket.in_force(during).all(|(terms, _)| terms.has_log)
        {
            self.logged.borrow_mut().push((name, *id, starts));
        }
        let has_stem = self.has(Feature::Stems) && name.contains('/');
        let met = [
            (Feature::Moves, counted(MOVING) > moves),
            (Feature::Quotas, was_squeezed),
            (Feature::Stems, has_stem),
        ];
        met.into_iter().filter(|it| it.1).for_each(|it| model.meet(it.0));
        model.take_events().into_iter().for_each(count);
        answer
    }

    /// Sends a call until it is answered.
    async fn insist(&self, target: &Target, call: &Call) -> Answer {
        if let Op::Squeeze { by_count, time } = call.op {
            self.squeeze(Some(by_count)).await;
            sleep(time).await;
            self.squeeze(None).await;
            return Answer::Done(None);
        } else if call.via == Via::Guest {
            return self.send_as_guest(target, call).await;
        }
        let attempts = Cell::new(u32::from(call.first.is_some()));
        let attempt = async || {
            attempts.update(|count| count + 1);
            let result = match call.via {
                Via::S3 | Via::Sdk => s3::send(self.front, target, call, attempts.get()).await,
                _ => target.send(&self.operator.client(), call, attempts.get()).await,
            };
            let is_wrong = result.as_ref().is_err_and(|it| it.is_over_quota && !call.needs_room());
            require!(!is_wrong, Check::Model, "{}: a quota refuses {call:?}", target.name);
            result
        };
        persist((target.name, call), attempt).await
    }

    /// Sends it once, and revokes its token meanwhile. It may go on for as long as it likes after that.
    async fn send_as_guest(&self, target: &Target, call: &Call) -> Answer {
        let subject = format!("guest-{}", call.number);
        let config = self.world.client_config(TENANT, "guest".into());
        let token = self.world.credentials.token_of(TENANT, &subject, TOKEN_LIFETIME);
        let guest = Client::new(Config { token, connections: 1, ..config }).expect("it is valid");
        let write = tokio::spawn({
            let (guest, target, call) = (guest.clone(), target.clone(), call.clone());
            async move { target.send(&guest, &call, 1).await }
        });
        sleep(draw_stall() / kernel::pick(&[1, 100])).await;
        let revocation = Revocation { tenant: TENANT.into(), subject, ..Revocation::default() };
        self.change_policy(Change::Revoke(revocation)).await;
        let answer = if write.is_finished() { write.await.ok().and_then(Result::ok) } else { None };
        let read = guest.with_timeout(POLL).head(scripts::BUCKET, ORIGINAL, None).await;
        require!(read.is_err(), Check::Model, "a revoked token still reads, in {call:?}");
        // A refusal may be the revocation's.
        answer.filter(|it| matches!(it, Answer::Done(_))).unwrap_or(Answer::Settled)
    }

    /// Sets a quota of no objects or of no space, or with `None`, lifts it.
    async fn squeeze(&self, by_count: Option<bool>) {
        let none_if = |is_meant| by_count.filter(|it| *it == is_meant).map(|_| 0);
        let quota = Some(Quota { objects: none_if(true), space_bytes: none_if(false) });
        let rule = QuotaRule { tenant: TENANT.into(), bucket: self.quota_of.into(), quota };
        self.change_policy(Change::Quota(rule)).await;
        self.is_squeezed.set(by_count.is_some());
    }

    async fn change_policy(&self, change: Change) {
        let attempt =
            async || Ok(self.operator.client().admin_policy(Some(change.clone())).await?);
        persist(&change, attempt).await;
    }

    fn gateway_starts(&self) -> u32 {
        self.world.with_role(Some(Role::Gateway)).iter().map(|it| it.starts.get()).sum()
    }
}

/// Tries until there is an answer. One that begins in the calm may fail only with an excuse.
async fn persist<T>(
    what: impl std::fmt::Debug,
    attempt: impl AsyncFn() -> Result<T, Failure>,
) -> T {
    let mut deadline = Instant::now() + PATIENCE;
    loop {
        let is_calm = is_in(Phase::Calm);
        let failure = match attempt().await {
            Ok(answer) => return answer,
            Err(failure) => failure,
        };
        let Failure { reason, is_over_quota, is_excused } = &failure;
        tracing::debug!("RETRY {what:?} after {reason}");
        if is_in(Phase::Faults) || is_in(Phase::Lull) {
            deadline = Instant::now() + PATIENCE;
        }
        let may_fail = Instant::now() < deadline && (!is_calm || *is_over_quota || *is_excused);
        require!(may_fail, Check::Recovery, "in a healthy cluster, {what:?} fails: {reason}");
        sleep(POLL / 2).await;
    }
}

impl From<keelhaul_client::Error> for Failure {
    fn from(error: keelhaul_client::Error) -> Self {
        Self { reason: error.to_string(), is_over_quota: error.is_over_quota(), is_excused: false }
    }
}
