//! The buckets of a backup, and their settings.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use keelhaul_model::BucketId;
use keelhaul_model::mirror::{take_places, withdraw_claim};
use keelhaul_model::object::{BucketSettings, MirrorPlace, RevokedUrl, Versioning};

use super::file::Row;
use super::restrictions::{narrow, stricter};
use crate::Result;
use crate::format::keys::{self, Space};
use crate::format::records::{Bucket, BucketState, UrlLog};
use crate::format::{decode, encode};

/// What a restored catalog is to know of each bucket. A name here is its tuple.
#[derive(Clone, Default)]
pub(super) struct Buckets {
    pub(super) current: BTreeMap<Bytes, Bucket>,
    /// Those that have been deleted. Their receipts outlive them.
    former: BTreeMap<Bytes, Bucket>,
    settings: BTreeMap<Bytes, BucketSettings>,
    /// By name and route.
    places: BTreeMap<Bytes, MirrorPlace>,
    /// When each revoked URL expires, and its id.
    revoked_urls: BTreeMap<Bytes, BTreeSet<(u64, u64)>>,
    /// The names that stood for two buckets while the backup ran, so that it may have objects of both.
    remade: Vec<Bytes>,
    /// What every range is to know.
    pub(super) states: BTreeMap<BucketId, BucketState>,
}

impl Buckets {
    /// The spaces of the root that [`rows`](Self::rows) fills, in the order in which they must be observed.
    pub(super) const SPACES: [Space; 6] = [
        Space::Bucket,
        Space::FormerBucket,
        Space::Settings,
        Space::Place,
        Space::UrlLog,
        Space::RevokedUrl,
    ];

    /// Takes note of a backup's next row.
    pub(super) fn observe(&mut self, key: &Bytes, value: &Bytes) -> Result<()> {
        let name = key.slice(1..);
        if key[0] == Space::Bucket as u8 {
            // Of a bucket's two rows, the later one is restored.
            let bucket: Bucket = decode(value)?;
            let earlier = self.current.insert(name.clone(), bucket);
            self.remade
                .extend(earlier.filter(|it| it.generation != bucket.generation).map(|_| name));
            self.states.entry(bucket.id).or_default().has_feed = bucket.has_feed;
        } else if key[0] == Space::FormerBucket as u8 && !self.current.contains_key(&name) {
            let bucket @ Bucket { id, closings, has_feed, .. } = decode(value)?;
            self.former.insert(name, bucket);
            self.states.insert(id, BucketState { closings, has_feed, ..BucketState::default() });
        } else if key[0] == Space::Settings as u8 {
            let mut settings: BucketSettings = decode(value)?;
            take_places(&mut settings).into_iter().for_each(|it| self.add_place(&name, it));
            settings.revoked_urls.drain(..).for_each(|url| self.add_url(name.clone(), url));
            let id = self.current.get(&name).map(|it| it.id);
            self.offer(id, settings.revision, settings.pending_versioning.or(settings.versioning));
            self.settings.insert(name, settings);
        } else if key[0] == Space::Place as u8 {
            let place: MirrorPlace = decode(value)?;
            self.add_place(&name[..name.len().saturating_sub(place.route.len())], place);
        } else if key[0] == Space::RevokedUrl as u8 {
            self.add_url(name.slice(..name.len().saturating_sub(size_of::<u64>())), decode(value)?);
        } else if key[0] == Space::BucketState as u8 {
            // A salvage has these, since the root may have lost a lock that a range still has.
            let BucketState { revision, versioning, .. } = decode(value)?;
            let id = key.last_chunk().map(|id| BucketId(u64::from_be_bytes(*id)));
            self.offer(id, revision, versioning);
        }
        Ok(())
    }

    fn add_url(&mut self, name: Bytes, url: RevokedUrl) {
        self.revoked_urls.entry(name).or_default().insert((url.expires, url.id));
    }

    fn add_place(&mut self, name: &[u8], place: MirrorPlace) {
        if self.current.contains_key(name) {
            self.places.insert([name, place.route.as_bytes()].concat().into(), place);
        }
    }

    fn offer(&mut self, id: Option<BucketId>, revision: u64, versioning: Option<Versioning>) {
        if let Some(state) =
            id.and_then(|id| self.states.get_mut(&id)).filter(|it| it.revision < revision)
        {
            (state.revision, state.versioning) = (revision, versioning);
        }
    }

    /// Takes over what the `later` ones have withdrawn or locked.
    pub(super) fn heed(&mut self, later: &Self) {
        for (name, settings) in &mut self.settings {
            narrow(settings, later.settings.get(name));
        }
        for (name, urls) in &later.revoked_urls {
            self.revoked_urls.entry(name.clone()).or_default().extend(urls);
        }
        for (name, bucket) in &self.current {
            let same = later.current.get(name).filter(|it| it.created_ms == bucket.created_ms);
            let versioning = same.and_then(|it| later.states[&it.id].versioning);
            let state = self.states.entry(bucket.id).or_default();
            let versioning = stricter(state.versioning, versioning);
            state.revision += u64::from(versioning != state.versioning);
            state.versioning = versioning;
        }
    }

    /// Tells each mirror's place that the cluster's `origin` has ended.
    pub(super) fn withdraw_claims(&mut self, origin: u64) {
        self.places.values_mut().for_each(|it| withdraw_claim(it, origin));
    }

    pub(super) fn make_private(&mut self) {
        self.settings.values_mut().for_each(|settings| narrow(settings, None));
    }

    /// All that the root is to have in [`SPACES`](Self::SPACES).
    pub(super) fn rows(&self) -> Vec<Row> {
        let row =
            |space: Space, name: &Bytes, value| Row { key: space.key(name), value, age_ms: 0 };
        let current = self.current.iter().map(|it| row(Space::Bucket, it.0, encode(it.1)));
        let former = self.former.iter().map(|it| row(Space::FormerBucket, it.0, encode(it.1)));
        let mut settings = self.settings.clone();
        for (name, _) in self.current.iter().filter(|it| self.states[&it.1.id].versioning.is_some())
        {
            // Or the keeper would give the map no rule that frees its old versions.
            let new = || BucketSettings { leads_map: true, ..BucketSettings::default() };
            settings.entry(name.clone()).or_insert_with(new);
        }
        let settings = settings
            .into_iter()
            .map(|(name, it)| row(Space::Settings, &name, encode(&self.settle(&name, it))));
        let places = self.places.iter().map(|it| row(Space::Place, it.0, encode(it.1)));
        let log = |(name, urls): (_, &BTreeSet<_>)| {
            row(Space::UrlLog, name, encode(&UrlLog { last: urls.len() as u64, overdraft: 0 }))
        };
        let logs = self.revoked_urls.iter().map(log);
        let urls = self.revoked_urls.iter().flat_map(|(name, urls)| {
            (1..).zip(urls).map(|(number, &(expires, id))| {
                let value = encode(&RevokedUrl { id, expires });
                Row { key: keys::revoked_url(name, number), value, age_ms: 0 }
            })
        });
        current.chain(former).chain(settings).chain(places).chain(logs).chain(urls).collect()
    }

    fn settle(&self, name: &Bytes, mut settings: BucketSettings) -> BucketSettings {
        let Some(bucket) = self.current.get(name) else {
            // As when a bucket is deleted: a later one of this name is private and expires nothing.
            return BucketSettings { revision: settings.revision, ..BucketSettings::default() };
        };
        if self.remade.contains(name) {
            narrow(&mut settings, None);
        }
        let BucketState { revision, versioning, .. } = self.states[&bucket.id];
        BucketSettings { revision, versioning, pending_versioning: None, ..settings }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_is_taken_over_from_the_same_bucket_and_not_from_a_namesake() {
        let with = |created_ms, keep_ms, locked| {
            let versioning = Some(Versioning { keep_ms, locked, ..Versioning::default() });
            let settings = BucketSettings { revision: 1, versioning, ..BucketSettings::default() };
            let (mut all, bucket) =
                (Buckets::default(), Bucket { created_ms, ..Bucket::default() });
            all.observe(&Space::Bucket.key(b"a"), &encode(&bucket)).unwrap();
            all.observe(&Space::Settings.key(b"a"), &encode(&settings)).unwrap();
            all
        };
        for (created_ms, expected) in [(1, (5, true)), (2, (9, false))] {
            let mut restored = with(1, 9, false);
            restored.heed(&with(created_ms, 5, true));
            let versioning = restored.states[&BucketId(0)].versioning.unwrap();
            assert_eq!((versioning.keep_ms, versioning.locked), expected);
        }
    }
}
