//! A bucket's settings: one record in the root shard, which is replaced by compare-and-swap.

use bytes::Bytes;
use keelhaul_model::cluster::ExpiryRule;
use keelhaul_model::object::BucketSettings;
use prost::Message;

use super::buckets::{BucketName, Buckets};
use super::router::Destination;
use crate::format::commands::{Entry, Swap};
use crate::format::keys::{LAST_UNDO_NUMBER, Space};
use crate::format::records::{Bucket, Counter};
use crate::format::terms::BucketTerms;
use crate::shard::retry::Retry;
use crate::transport::{Proof, Query};
use crate::{Error, Result, format};

impl Buckets<'_> {
    /// The entries that the cluster map should have for the bucket's lifecycle rules. A bucket that
    /// does not exist has none.
    pub async fn expiry_rules(self, bucket: BucketName<'_>) -> Result<Vec<ExpiryRule>> {
        Ok(bucket.expiry_rules(&self.settings_if_any(bucket).await?))
    }

    /// Like [`Self::settings`], but those of a bucket that does not exist are empty.
    pub async fn settings_if_any(self, bucket: BucketName<'_>) -> Result<BucketSettings> {
        match self.settings(bucket).await {
            Err(Error::BucketNotFound) => Ok(BucketSettings::default()),
            settings => settings,
        }
    }

    /// The bucket's documents, versioning and lifecycle rules.
    pub async fn settings(self, bucket: BucketName<'_>) -> Result<BucketSettings> {
        Ok(self.read_settings(bucket, Proof::Usual, &mut self.router.retry()).await?.0)
    }

    /// Shows `visit` the name and the stored settings of each bucket that has ever had any.
    pub async fn each_settings(
        self,
        visit: impl FnMut(BucketName<'_>, BucketSettings),
    ) -> Result<()> {
        self.each_record(Space::Settings, 64, visit).await
    }

    /// Stores `settings` with the next revision, if theirs is still the current one.
    pub async fn replace_settings(
        self,
        bucket: BucketName<'_>,
        mut settings: BucketSettings,
    ) -> Result<()> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        let (current, checks) = self.read_settings(bucket, Proof::Usual, retry).await?;
        if current.revision != settings.revision {
            return Err(Error::ConditionFailed);
        }
        settings.revision += 1;
        let writes = vec![Entry::new(Space::Settings.key(&name), Some(&settings))];
        let needs_room = settings.encoded_len()
            > BucketSettings { revision: settings.revision, ..current }.encoded_len();
        let swap = Swap { checks, writes, needs_room, ..Swap::default() };
        if self.router.swap(swap, retry).await? {
            return Ok(());
        }
        // An attempt whose answer was lost may be what made the checks fail.
        if retry.in_doubt
            && self
                .read_settings(bucket, Proof::Usual, retry)
                .await
                .is_ok_and(|it| it.0 == settings)
        {
            return Ok(());
        }
        Err(retry.failure(Error::ConditionFailed))
    }

    /// Puts the bucket's pending versioning and feed in force in every range, and then records that they
    /// are. Any number of processes may do so at once.
    pub async fn finish_pending(self, bucket: BucketName<'_>) -> Result<()> {
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        loop {
            // Other shards are changed according to it.
            let (mut settings, rows) = self.read_settings(bucket, Proof::Confirmed, retry).await?;
            let record: Bucket = format::decode_value(&rows[0].value)?.unwrap_or_default();
            let (versioning, revision) = (settings.pending_versioning.take(), settings.revision);
            let wants_feed = std::mem::take(&mut settings.pending_feed);
            if !wants_feed && versioning.is_none() {
                return Ok(());
            }
            let adds_feed = wants_feed && !record.has_feed;
            let terms = BucketTerms { versioning, revision, adds_feed, ..record.into() };
            if record.deleter.is_some() {
                self.finish_delete(&name, record).await?;
            } else if self.spread(terms).await?
                && (!adds_feed || self.note_feed(&rows[0], record, retry).await?)
            {
                settings.versioning = versioning.or(settings.versioning);
                match self.replace_settings(bucket, settings).await {
                    Err(Error::ConditionFailed) => {}
                    result => return result,
                }
            }
            retry.pause("the bucket is being changed or deleted").await?;
        }
    }

    /// Sees that no keeper goes on to delete by a rule which the bucket has lost by now (O-123).
    pub async fn fence_expiry(self, bucket: BucketName<'_>) -> Result<()> {
        self.spread_if_any(bucket, BucketTerms { fences_expiry: true, ..BucketTerms::default() })
            .await
    }

    /// Draws a number for an undo. Every version that was written before this call has a lower
    /// [`undo_number`](keelhaul_model::object::VersionEntry::undo_number), and none that is written after it has.
    pub(super) async fn begin_undo(self, bucket: BucketName<'_>) -> Result<u64> {
        let retry = &mut self.router.retry();
        let keys = |_: &_| Query::keys([LAST_UNDO_NUMBER]);
        let (_, guard, mut answer) = self.router.read(Destination::Root, retry, keys).await?;
        let value = answer.values.pop().flatten();
        // A restore keeps the versions' numbers, and not the count.
        let last = format::decode_value::<Counter>(&value)?.unwrap_or_default().value;
        let undo_number = last.max(guard.restored.map_or(0, |it| it.origin)) + 1;
        let checks = vec![Entry { key: LAST_UNDO_NUMBER, value }];
        let writes = vec![Entry::new(LAST_UNDO_NUMBER, Some(&Counter { value: undo_number }))];
        // If this is declined, another has drawn that number since this call began, and they can share it.
        self.router.swap(Swap { checks, writes, ..Swap::default() }, retry).await?;
        self.spread_if_any(bucket, BucketTerms { undo_number, ..BucketTerms::default() }).await?;
        Ok(undo_number)
    }

    /// Spreads `terms` with the bucket's present record, if it has one.
    async fn spread_if_any(self, bucket: BucketName<'_>, terms: BucketTerms) -> Result<()> {
        let (root, retry) =
            (self.router.maps.root.shard.with(Proof::Confirmed), &mut self.router.retry());
        match root.get(Space::Bucket.key(&bucket.tuple()), retry).await? {
            Some(record) => self.spread(BucketTerms { record, ..terms }).await.map(drop),
            None => Ok(()),
        }
    }

    /// Has the root's `record` say that there is a feed (O-107), unless its `row` has changed.
    ///
    /// This comes last. A range with no state takes each caller's word for whether there is a feed, so a
    /// reader who had seen the record sooner would miss the writes of one who had not.
    async fn note_feed(self, row: &Entry, record: Bucket, retry: &mut Retry) -> Result<bool> {
        let writes = vec![Entry::new(row.key.clone(), Some(&Bucket { has_feed: true, ..record }))];
        let swap = Swap { checks: vec![row.clone()], writes, ..Swap::default() };
        self.router.swap(swap, retry).await
    }

    /// The settings, and the checks that hold while neither they nor their bucket change.
    async fn read_settings(
        self,
        bucket: BucketName<'_>,
        proof: Proof,
        retry: &mut Retry,
    ) -> Result<(BucketSettings, Vec<Entry>)> {
        let keys = keys_of(bucket);
        let values = self.router.maps.root.shard.with(proof).values(keys.clone(), retry).await?;
        let settings = self.decode_settings(bucket, &values).await?;
        let checks = keys.into_iter().zip(values).map(|(key, value)| Entry { key, value });
        Ok((settings, checks.collect()))
    }

    async fn decode_settings(
        self,
        bucket: BucketName<'_>,
        values: &[Option<Bytes>; 2],
    ) -> Result<BucketSettings> {
        let [Some(record), settings] = values else { return Err(Error::BucketNotFound) };
        let mut settings: BucketSettings = format::decode_value(settings)?.unwrap_or_default();
        if !settings.leads_map && (!settings.lifecycle.is_empty() || settings.log_to.is_some()) {
            bucket.upgrade(&mut settings, &*self.router.maps.refresh().await?);
        }
        (settings.feed, settings.leads_map) = (format::decode::<Bucket>(record)?.has_feed, true);
        Ok(settings)
    }
}

fn keys_of(bucket: BucketName<'_>) -> [Bytes; 2] {
    [Space::Bucket, Space::Settings].map(|space| space.key(&bucket.tuple()))
}
