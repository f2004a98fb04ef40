//! A bucket's settings: one record in the root shard, which is replaced by compare-and-swap.

use bytes::Bytes;
use keelhaul_model::cluster::{ExpiryRule, ExpiryTarget};
use keelhaul_model::object::{BucketSettings, LifecycleRule, Versioning};
use prost::Message;

use super::buckets::{BucketName, Buckets};
use super::router::Bounds;
use crate::format::commands::{Action, Entry, SetVersioning, Swap};
use crate::format::keys::{self, Space};
use crate::format::records::Bucket;
use crate::format::replies::Reply;
use crate::shard::retry::Retry;
use crate::transport::Proof;
use crate::{Error, Result, format};

impl BucketName<'_> {
    /// The entries in the cluster map by which the keeper finds what the bucket's settings have it delete.
    pub fn expiry_rules(self, settings: &BucketSettings) -> Vec<ExpiryRule> {
        // While the time of keeping is being changed, the longer one holds.
        let times = settings.versioning.iter().chain(&settings.pending_versioning);
        let keep_ms = times.map(|it| it.keep_ms).max().filter(|time| *time != Versioning::FOREVER);
        let keeping = keep_ms.map(|old_after_ms| LifecycleRule {
            id: "keep-old".into(),
            old_after_ms,
            lone_markers: true,
            ..LifecycleRule::default()
        });
        settings.lifecycle.iter().chain(&keeping).flat_map(|it| self.entries_for(it)).collect()
    }

    /// Those of them that are for one lifecycle rule.
    pub fn entries_for(self, rule: &LifecycleRule) -> Vec<ExpiryRule> {
        const DAY_MS: u64 = 86_400_000;
        let markers_ms = if rule.old_after_ms > 0 { rule.old_after_ms } else { DAY_MS };
        let times = [
            (ExpiryTarget::Objects, rule.after_ms),
            (ExpiryTarget::OldVersions, rule.old_after_ms),
            (ExpiryTarget::Uploads, rule.uploads_after_ms),
            (ExpiryTarget::Markers, if rule.lone_markers { markers_ms } else { 0 }),
        ];
        let entry = |(target, after_ms): (ExpiryTarget, u64)| ExpiryRule {
            tenant: self.tenant.to_owned(),
            bucket: self.name.to_owned(),
            prefix: rule.prefix.clone(),
            after_ms,
            id: rule.id.clone(),
            disabled: rule.disabled,
            target: target.into(),
        };
        times.into_iter().filter(|(_, after_ms)| *after_ms > 0).map(entry).collect()
    }
}

impl Buckets<'_> {
    /// The entries that the cluster map should have for the bucket's lifecycle rules. A bucket that
    /// does not exist has none.
    pub async fn expiry_rules(self, bucket: BucketName<'_>) -> Result<Vec<ExpiryRule>> {
        let settings = match self.settings(bucket).await {
            Err(Error::BucketNotFound) => return Ok(Vec::new()),
            settings => settings?,
        };
        Ok(bucket.expiry_rules(&settings))
    }

    /// The bucket's documents, revoked URLs and lifecycle rules.
    pub async fn settings(self, bucket: BucketName<'_>) -> Result<BucketSettings> {
        Ok(self.read_settings(&bucket.tuple(), &mut self.router.retry()).await?.0)
    }

    /// Shows `visit` the tenant and the settings of each bucket that has ever had any.
    pub async fn each_settings(self, mut visit: impl FnMut(&str, BucketSettings)) -> Result<()> {
        let mut next = Some(Vec::new());
        while let Some(from) = next {
            let bounds = Bounds { space: Space::Settings, from: &from, until: None, limit: 64 };
            let scan = self.router.scan(bounds, None, &mut self.router.retry()).await?;
            for (position, record) in scan.rows {
                visit(&keys::unescape(&position).unwrap_or_default(), format::decode(&record)?);
            }
            next = scan.next;
        }
        Ok(())
    }

    /// Stores `settings` with the next revision, if theirs is still the current one.
    pub async fn replace_settings(
        self,
        bucket: BucketName<'_>,
        mut settings: BucketSettings,
    ) -> Result<()> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        let (current, checks) = self.read_settings(&name, retry).await?;
        if current.revision != settings.revision {
            return Err(Error::ConditionFailed);
        }
        settings.revision += 1;
        let writes = vec![Entry::new(Space::Settings.key(&name), Some(&settings))];
        let needs_room = settings.encoded_len()
            > BucketSettings { revision: settings.revision, ..current }.encoded_len();
        let swap = Swap { checks, writes, needs_room, ..Swap::default() };
        if self.router.maps.root.shard.swap(swap, retry).await? {
            return Ok(());
        }
        // An attempt whose answer was lost may be what made the checks fail.
        if retry.in_doubt && self.read_settings(&name, retry).await.is_ok_and(|it| it.0 == settings)
        {
            return Ok(());
        }
        Err(retry.failure(Error::ConditionFailed))
    }

    /// Copies the bucket's pending versioning, if it has one, to every range, and then records that it
    /// is in force. Any number of processes may do so at once.
    pub async fn spread_versioning(self, bucket: BucketName<'_>) -> Result<()> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        // Other shards are changed according to it.
        let root = self.router.maps.root.shard.with(Proof::Confirmed);
        loop {
            let keys = [Space::Bucket.key(&name), Space::Settings.key(&name)];
            let [record, settings] = root.values(keys, retry).await?;
            let record: Bucket = format::decode_value(&record)?.ok_or(Error::BucketNotFound)?;
            let mut settings: BucketSettings = format::decode_value(&settings)?.unwrap_or_default();
            let Some(versioning) = settings.pending_versioning.take() else { return Ok(()) };
            let set = SetVersioning { bucket: record, versioning, revision: settings.revision };
            let replies = self.everywhere(Action::SetVersioning(set)).await?;
            if replies.iter().all(|reply| *reply == Reply::DONE) {
                settings.versioning = Some(versioning);
                match self.replace_settings(bucket, settings).await {
                    Err(Error::ConditionFailed) => {}
                    result => return result,
                }
            } else if record.deleter.is_some() {
                self.finish_delete(&name, record).await?;
            } else {
                self.reopen_everywhere(record).await;
            }
            retry.pause("the bucket is being changed or deleted").await?;
        }
    }

    /// Gives a bucket a feed (O-107). Any number of processes may do so at once.
    ///
    /// The root's record changes last. A range with no state takes each caller's word for whether there
    /// is a feed, so a reader who had seen the record sooner would miss the writes of one who had not.
    pub async fn add_feed(self, bucket: BucketName<'_>) -> Result<()> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        let (root, key) = (&self.router.maps.root.shard, Space::Bucket.key(&name));
        loop {
            let [value] = root.with(Proof::Confirmed).values([key.clone()], retry).await?;
            let record: Bucket = format::decode_value(&value)?.ok_or(Error::BucketNotFound)?;
            if record.has_feed {
                return Ok(());
            } else if record.deleter.is_some() {
                self.finish_delete(&name, record).await?;
            } else if self
                .everywhere(Action::AddFeed(record))
                .await?
                .iter()
                .all(|it| *it == Reply::DONE)
            {
                let writes =
                    vec![Entry::new(key.clone(), Some(&Bucket { has_feed: true, ..record }))];
                let checks = vec![Entry { key: key.clone(), value }];
                if root.swap(Swap { checks, writes, ..Swap::default() }, retry).await? {
                    return Ok(());
                }
            } else {
                self.reopen_everywhere(record).await;
            }
            retry.pause("the bucket is being changed or deleted").await?;
        }
    }

    /// The settings, and the checks that hold while neither they nor their bucket change.
    async fn read_settings(
        self,
        name: &Bytes,
        retry: &mut Retry,
    ) -> Result<(BucketSettings, Vec<Entry>)> {
        let keys = [Space::Bucket.key(name), Space::Settings.key(name)];
        let values = self.router.maps.root.shard.values(keys.clone(), retry).await?;
        let [Some(_bucket), settings] = &values else { return Err(Error::BucketNotFound) };
        let settings = format::decode_value(settings)?.unwrap_or_default();
        let checks = keys.into_iter().zip(values).map(|(key, value)| Entry { key, value });
        Ok((settings, checks.collect()))
    }
}
