//! The access keys in force, and what the front holds for each.

use std::collections::HashMap;
use std::fs;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use keelhaul_client::{Budget, Client, ErrorKind, Proxied};
use keelhaul_model::limits::is_bucket_name;
use keelhaul_model::now_ms;
use keelhaul_node::token::{Claims, Verb};
use parking_lot::{Mutex, RwLock};
use s3s::{S3Error, S3Result, s3_error};
use tokio::sync::Semaphore;

use crate::clients::{ClientLease, Clients, Common};
use crate::error::to_s3;
use crate::gathering::Room;
use crate::hashing::Hashers;
use crate::keys::AccessKey;
use crate::receipts::Receipts;
use crate::retries::Attempt;
use crate::settings::{Settings, SettingsCache};
use crate::setup_error::Error;
use crate::{allowance, prefix_url};

/// A check takes connections, and so memory. With more tokens than this, they are checked in turn.
const CHECKED_AT_ONCE: usize = 16;

/// Whether a gateway has accepted a token.
type Acceptance = keelhaul_client::Result<()>;

/// The keys that a front accepts. They can be replaced while it serves.
pub(crate) struct Accounts {
    config: keelhaul_client::Config,
    common: Arc<Common>,
    by_key: RwLock<HashMap<String, Arc<Account>>>,
    /// Reads what is public, with the front's own token.
    anonymous: Arc<Account>,
}

/// One access key, with its own connections to the cluster.
pub(crate) struct Account {
    pub(crate) key: AccessKey,
    /// Bytes, for its share of the memory for bodies that are read whole.
    pub(crate) allowance: Arc<Semaphore>,
    pub(crate) lists: Room,
    /// That of its token, as a URL for a prefix names it.
    pub(crate) tenant: u64,
    /// All accounts have the same.
    pub(crate) hashers: Arc<Hashers>,
    /// Those of the token that it began with, which cost no read of a file.
    first_claims: Option<Claims>,
    clients: Clients,
    settings: SettingsCache,
    /// Of a derived pair: the same under the label of its own name, which its keys had up to `195dfb0a`.
    pub(crate) by_name: Option<Arc<Self>>,
    checked: Mutex<Option<(Instant, Acceptance)>>,
}

impl Accounts {
    pub(crate) fn new(config: keelhaul_client::Config) -> Result<Self, Error> {
        let budget = Budget::new(config.memory);
        // Clients are made when they are needed, but a config that they would refuse is refused now.
        drop(Client::builder(config.clone()).budget(budget.clone()).build()?);
        let nobody =
            AccessKey { access_key: String::new(), secret_key: String::new(), token: None };
        let common = Common::new(budget.clone());
        let anonymous = Account::new(nobody, &config, &common, Hashers::new(budget));
        Ok(Self { config, common, by_key: RwLock::default(), anonymous })
    }

    /// Accepts these keys from now on, and no others. Requests that are under way run to their end,
    /// and a key that has not changed keeps its connections.
    pub(crate) fn replace(&self, keys: &[AccessKey]) -> Result<(), Error> {
        let mut by_key = self.by_key.write();
        let mut next = HashMap::new();
        for key in keys {
            let name = &key.access_key;
            let kept = by_key.get(name).filter(|account| account.key == *key).cloned();
            let account = kept.unwrap_or_else(|| {
                Account::new(
                    key.clone(),
                    &self.config,
                    &self.common,
                    self.anonymous.hashers.clone(),
                )
            });
            let is_blank = name.is_empty() || key.secret_key.is_empty();
            if is_blank || next.insert(name.clone(), account).is_some() {
                return Err(Error::Config(format!("the key `{name}` is blank, or is given twice")));
            }
        }
        *by_key = next;
        Ok(())
    }

    /// Asks whether a gateway accepts, within `time`, the tokens whose turn it is, and closes the
    /// connections of the other keys that are idle. Gives each key its answer, or its last failure.
    pub(crate) async fn check(&self, time: Duration) -> Vec<(String, Option<Acceptance>)> {
        let accounts = Vec::from_iter(self.by_key.read().values().cloned());
        let mut by_token = HashMap::<_, Vec<&Account>>::new();
        for account in &accounts {
            by_token.entry(&account.key.token).or_default().push(account);
        }
        let mut groups = Vec::from_iter(by_token.into_values());
        groups.sort_by_cached_key(|group| group.iter().map(|it| it.last_checked()).min());
        let (due, others) = groups.split_at(groups.len().min(CHECKED_AT_ONCE));
        let unneeded = due.iter().flat_map(|group| &group[1..]).chain(others.iter().flatten());
        unneeded.for_each(|it| it.clients.close_if_idle());
        let began = Instant::now();
        join_all(due.iter().map(|group| Account::check_all(group, time))).await;
        let latest = |it: &Account| {
            let (time, answer) = it.checked.lock().clone()?;
            (time >= began || answer.is_err()).then_some(answer)
        };
        accounts.iter().map(|it| (it.key.access_key.clone(), latest(it))).collect()
    }

    /// Whether a gateway accepts the front's own token within `time`.
    pub(crate) async fn serves_public(&self, time: Duration) -> bool {
        self.anonymous.check(time).await.is_ok()
    }

    pub(crate) fn budget(&self) -> &Budget {
        &self.common.budget
    }

    pub(crate) fn get(&self, access_key: &str) -> S3Result<Arc<Account>> {
        let account = self.by_key.read().get(access_key).cloned();
        account.ok_or_else(|| s3_error!(InvalidAccessKeyId, "There is no such access key."))
    }

    pub(crate) fn count(&self) -> usize {
        self.by_key.read().len()
    }

    pub(crate) fn anonymous(&self) -> Arc<Account> {
        self.anonymous.clone()
    }
}

impl Account {
    fn new(
        key: AccessKey,
        config: &keelhaul_client::Config,
        common: &Arc<Common>,
        hashers: Arc<Hashers>,
    ) -> Arc<Self> {
        // Access keys that share a token must not see each other's idempotency keys (P3.f). The
        // config's own label is left out, because every front must know a key's earlier writes.
        let labelled = |name| {
            Self::labelled(format!("/s3/{name}"), key.clone(), config, common, hashers.clone())
        };
        let by_name = Arc::new(labelled(&*key.access_key));
        // A derived pair gets another name whenever its token is renewed.
        match key.is_derived() {
            true => Arc::new(Self { by_name: Some(by_name), ..labelled("") }),
            false => by_name,
        }
    }

    fn labelled(
        label: String,
        key: AccessKey,
        config: &keelhaul_client::Config,
        common: &Arc<Common>,
        hashers: Arc<Hashers>,
    ) -> Self {
        let mut config = keelhaul_client::Config { label, ..config.clone() };
        if let Some(token) = &key.token {
            (config.token, config.token_file) = (token.clone(), None);
        }
        let share =
            if key.access_key.is_empty() { allowance::of_strangers } else { allowance::of_a_key };
        let allowance = Arc::new(Semaphore::new(share(config.memory)));
        let tenant = prefix_url::tenant_of(&config.token);
        let first_claims = Claims::unverified(&config.token);
        let clients = Clients::new(config, common.clone());
        Self {
            key,
            allowance,
            lists: Room::within(common.room_for_lists.clone()),
            tenant,
            hashers,
            first_claims,
            clients,
            settings: SettingsCache::default(),
            by_name: None,
            checked: Mutex::default(),
        }
    }

    /// The account under whose label an earlier attempt has left its result, or else this one.
    pub(crate) async fn that_knows(
        self: Arc<Self>,
        attempt: &Attempt,
        at: (&str, &str),
    ) -> Arc<Self> {
        if let Some(by_name) = &self.by_name
            && let Ok(client) = by_name.clients.lease()
            && attempt.has_result(&client, at).await
        {
            return by_name.clone();
        }
        self
    }

    /// See [`Attempt::admit`], for a change of `bucket` itself.
    pub(crate) async fn admit_change(&self, attempt: &Attempt, bucket: &str) -> S3Result<Attempt> {
        if attempt.shared.is_none() || self.require(&[Verb::Manage], bucket, "").is_err() {
            return Ok(attempt.clone());
        }
        let client = &self.clients.lease().map_err(to_s3)?;
        attempt.admit(&self.key, Receipts::of_bucket(client, bucket), true).await
    }

    /// See [`Attempt::settle`].
    pub(crate) async fn settle(
        &self,
        attempt: &Attempt,
        (verb, at): (Verb, (&str, &str)),
        error: S3Error,
    ) -> S3Error {
        match self.clients.lease() {
            Ok(client) => attempt.settle(Receipts { client: &client, at, verb }, error).await,
            Err(error) => to_s3(error),
        }
    }

    /// Fails once `end` has come, in Unix seconds, by the front's clock or by a gateway's. A token does too.
    pub(crate) async fn check_unexpired(&self, end: u64) -> S3Result<()> {
        let by_gateway = async { self.clients.lease()?.wall_ms().await };
        if now_ms() / 1000 >= end || Box::pin(by_gateway).await.map_err(to_s3)? / 1000 >= end {
            return Err(s3_error!(AccessDenied, "Request has expired"));
        }
        Ok(())
    }

    /// Whether its token lacks `verb`, though a gateway accepts it.
    pub(crate) fn lacks(&self, verb: Verb, bucket: &str, name: &str) -> bool {
        let had_it = self.first_claims.as_ref().is_some_and(|it| it.allows(verb, bucket, name));
        !had_it && !self.is_refused() && self.require(&[verb], bucket, name).is_err()
    }

    pub(crate) fn is_anonymous(&self) -> bool {
        self.key.access_key.is_empty()
    }

    /// Whether its token had expired or been revoked when it was last checked.
    pub(crate) fn is_refused(&self) -> bool {
        let checked = self.checked.lock();
        matches!(&*checked, Some((_, Err(error))) if error.kind() == ErrorKind::Unauthenticated)
    }

    fn last_checked(&self) -> Option<Instant> {
        self.checked.lock().as_ref().map(|(time, _)| *time)
    }

    /// The first of the accounts that share a token asks for them all.
    async fn check_all(accounts: &[&Self], time: Duration) {
        let answer = accounts[0].check(time).await;
        for account in accounts {
            *account.checked.lock() = Some((Instant::now(), answer.clone()));
        }
    }

    /// This waits for one connection, so a gateway that is down delays nothing.
    async fn check(&self, time: Duration) -> keelhaul_client::Result<()> {
        let client = self.clients.lease_in_passing()?.with_timeout(time);
        client.new_key().await.map(|_| self.clients.common.learn_from(&client))
    }

    /// Fails unless the token grants all these `verbs` on `name`, which is empty for the bucket itself.
    ///
    /// It is for a request that takes several commits, and must not be refused after the first. A
    /// gateway still judges each of them.
    pub(crate) fn require(&self, verbs: &[Verb], bucket: &str, name: &str) -> S3Result<()> {
        let keelhaul_client::Config { token, token_file, .. } = &self.clients.config;
        let renewed = token_file.as_ref().and_then(|file| fs::read_to_string(file).ok());
        let claims = renewed.iter().chain([token]).find_map(|it| Claims::unverified(it.trim()));
        let lacks =
            |verb: &&Verb| !claims.as_ref().is_some_and(|it| it.allows(**verb, bucket, name));
        verbs.iter().find(lacks).map_or(Ok(()), |verb| {
            Err(s3_error!(AccessDenied, "The token does not grant {verb:?} on {bucket}/{name}"))
        })
    }

    /// A client that has a stream to spare for one request.
    pub(crate) fn lease(&self, request: Arc<Proxied>) -> S3Result<ClientLease> {
        Ok(self.clients.lease().map_err(to_s3)?.on_behalf_of(request))
    }

    pub(crate) async fn settings(&self, bucket: &str) -> S3Result<Arc<Settings>> {
        if !is_bucket_name(bucket) {
            return Err(s3_error!(InvalidBucketName));
        }
        let fetch =
            |urls| async move { self.clients.lease()?.bucket_settings_after(bucket, urls).await };
        self.settings.get(bucket, fetch).await.map_err(to_s3)
    }

    /// The same, for a request whose signature has not been checked. Its sender may be inventing
    /// names, each of which would cost the root shard a read.
    pub(crate) async fn settings_for_stranger(&self, bucket: &str) -> S3Result<Arc<Settings>> {
        let list = async || self.clients.lease()?.list_buckets().await;
        if is_bucket_name(bucket) && !self.settings.may_exist(bucket, list).await.map_err(to_s3)? {
            return Err(s3_error!(NoSuchBucket));
        }
        self.settings(bucket).await
    }
}
