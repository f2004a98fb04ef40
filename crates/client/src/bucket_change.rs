//! Changes of a bucket's settings, as people ask for them.

use keelhaul_model::object::configure_bucket::Change;

use crate::{BucketSettings, Client, Error, ErrorKind, KeepOld, LogTo, Result, Versioning};

/// What [`Client::change_bucket`] does. Whatever it does not mention stays as it is.
#[derive(Clone, Debug, Default)]
pub struct BucketChange {
    /// How long to keep old versions.
    pub keep_old: Option<KeepOld>,
    /// For good: that time can then only rise, and nobody can remove a version sooner.
    pub lock: bool,
    /// As in [`Client::add_feed`].
    pub feed: bool,
    /// Where to save its access log. With no bucket, that is turned off.
    pub log_to: Option<LogTo>,
}

impl Client {
    /// Makes all of a change or none of it, and returns once it is in force everywhere.
    pub async fn change_bucket(&self, bucket: &str, change: BucketChange) -> Result<()> {
        self.change_all(bucket, |settings| change.to(&settings)).await
    }

    /// Sets how long a bucket keeps old versions, and returns once that is in force everywhere.
    ///
    /// A `lock` is for good: the time can then only rise, and nobody can remove a version sooner.
    pub async fn keep_old(&self, bucket: &str, time: KeepOld, lock: bool) -> Result<()> {
        let change = BucketChange { keep_old: Some(time), lock, ..BucketChange::default() };
        self.change_bucket(bucket, change).await
    }
}

impl BucketChange {
    /// What this comes to for a bucket with these settings. A change that is under way counts as made.
    fn to(&self, settings: &BucketSettings) -> Result<Vec<Change>> {
        let present = settings.pending_versioning.or(settings.versioning);
        let versioning = self.versioning(present)?.map(Change::Versioning);
        let (feed, log_to) = (self.feed.then_some(true), self.log_to.clone());
        let all = [versioning, feed.map(Change::Feed), log_to.map(Change::LogTo)];
        Ok(all.into_iter().flatten().collect())
    }

    fn versioning(&self, present: Option<Versioning>) -> Result<Option<Versioning>> {
        let refuse = |reason| Err(Error::new(ErrorKind::Invalid, reason));
        let old = present.unwrap_or_default();
        let keep_ms = match (self.keep_old, KeepOld::from(&old)) {
            (None, _) if !self.lock => return Ok(None),
            (Some(KeepOld::Off), _) if !self.lock => {
                return Ok(present.map(|it| Versioning { suspended: true, ..it }));
            }
            (Some(KeepOld::Off), _) => return refuse("a lock needs versions to be kept"),
            (None, KeepOld::Off) => {
                return refuse("it keeps no old versions, so --lock needs --keep-old");
            }
            (None, KeepOld::Forever) => {
                return refuse(
                    "nothing could ever be removed: if you mean that, add --keep-old forever",
                );
            }
            (Some(KeepOld::Forever), _) => Versioning::FOREVER,
            (Some(KeepOld::For(time)), _) | (None, KeepOld::For(time)) => {
                time.as_millis().try_into().unwrap_or(Versioning::FOREVER)
            }
        };
        Ok(Some(Versioning { keep_ms, suspended: false, locked: old.locked || self.lock, ..old }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn off_suspends_a_change_that_is_still_under_way() {
        let pending = Versioning { keep_ms: 5, ..Versioning::default() };
        let settings = BucketSettings { pending_versioning: Some(pending), ..Default::default() };
        let off = BucketChange { keep_old: Some(KeepOld::Off), ..BucketChange::default() };
        let suspended = Change::Versioning(Versioning { suspended: true, ..pending });
        assert_eq!(off.to(&settings).unwrap(), [suspended]);
    }
}
