//! How far each mirror into a bucket has got (O-111): one row in the root shard for each.
//!
//! A mirror saves its place many times a second. So places are no part of the bucket's settings, whose
//! readers and writers would have to wait for those saves.

use bytes::Bytes;
use keelhaul_model::mirror::take_places;
use keelhaul_model::object::{BucketSettings, MirrorPlace, PlacePage};

use super::buckets::{BucketName, Buckets};
use crate::format::commands::{Entry, Swap};
use crate::format::keys::{self, KeySpan, Space};
use crate::transport::{Query, Span};
use crate::{Error, Result, format};

/// For one bucket. It keeps a tenant from filling the root shard, and mirrors that begin at once may pass it.
const MAX_PLACES: usize = 512;
const PAGE_PLACES: u32 = 64;
const PAGE_BYTES: u32 = 32 << 10;

impl Buckets<'_> {
    /// A page of the bucket's places.
    pub async fn places(self, bucket: BucketName<'_>, start_after: &str) -> Result<PlacePage> {
        self.move_old_places(bucket).await?;
        let (name, retry) = (bucket.tuple(), &mut self.router.retry());
        let span = Span {
            start: keys::just_after(&key_of(bucket, start_after)).into(),
            end: KeySpan::of_prefix(Space::Place.key(&name)).end,
            limit: Some(PAGE_PLACES),
            max_bytes: Some(PAGE_BYTES),
        };
        let query = Query { span: Some(span), ..Query::keys([Space::Bucket.key(&name)]) };
        let answer = self.router.maps.root.shard.read(query, retry).await?;
        answer.values[0].as_ref().ok_or(Error::BucketNotFound)?;
        let places = answer.rows.iter().map(|(_, value)| format::decode(value));
        Ok(PlacePage { places: places.collect::<Result<_>>()?, more: answer.next.is_some() })
    }

    /// Stores `place`, or with no content removes it, if its route's content is `replaces`. It gives what
    /// the route has afterwards.
    pub async fn save_place(
        self,
        bucket: BucketName<'_>,
        place: MirrorPlace,
        replaces: &[u8],
    ) -> Result<MirrorPlace> {
        let keys = [Space::Bucket.key(&bucket.tuple()), key_of(bucket, &place.route)];
        let (root, retry) = (&self.router.maps.root.shard, &mut self.router.retry());
        loop {
            let values = root.values(keys.clone(), retry).await?;
            values[0].as_ref().ok_or(Error::BucketNotFound)?;
            let present: MirrorPlace = format::decode_value(&values[1])?.unwrap_or_default();
            if present.content != replaces || present.content == place.content {
                return Ok(MirrorPlace { route: place.route, ..present });
            } else if present.content.is_empty() {
                self.expect_room_for_place(bucket).await?;
            }
            let checks = keys.iter().cloned().zip(values).map(|(key, value)| Entry { key, value });
            let record = Some(&place).filter(|it| !it.content.is_empty());
            let swap = Swap {
                checks: checks.collect(),
                writes: vec![Entry::new(keys[1].clone(), record)],
                needs_room: place.content.len() > present.content.len(),
                ..Swap::default()
            };
            if self.router.swap(swap, retry).await? {
                return Ok(place);
            }
        }
    }

    async fn expect_room_for_place(self, bucket: BucketName<'_>) -> Result<()> {
        let (mut count, mut after) = (0, String::new());
        while count < MAX_PLACES {
            let PlacePage { mut places, more } = self.places(bucket, &after).await?;
            count += places.len();
            match places.pop() {
                Some(last) if more || count >= MAX_PLACES => after = last.route,
                _ => return Ok(()),
            }
        }
        let reason = format!("the bucket has {MAX_PLACES} mirrors: run one of them with --forget");
        Err(Error::Invalid(reason))
    }

    /// Shows `visit` every place of every bucket.
    pub async fn each_place(self, visit: impl FnMut(BucketName<'_>, MirrorPlace)) -> Result<()> {
        self.each_record(Space::Place, PAGE_PLACES as usize, visit).await
    }

    /// Gives rows to the places that every bucket's settings had before catalog format 5.
    pub async fn move_all_old_places(self) -> Result<()> {
        let mut old = Vec::new();
        self.each_settings(|BucketName { tenant, name }, mut settings| {
            if !take_places(&mut settings).is_empty() {
                old.push((tenant.to_owned(), name.to_owned()));
            }
        })
        .await?;
        for (tenant, name) in &old {
            self.move_old_places(BucketName { tenant, name }).await?;
        }
        Ok(())
    }

    async fn move_old_places(self, bucket: BucketName<'_>) -> Result<()> {
        let key = Space::Settings.key(&bucket.tuple());
        let (root, retry) = (&self.router.maps.root.shard, &mut self.router.retry());
        loop {
            let [value] = root.values([key.clone()], retry).await?;
            let mut settings: BucketSettings = format::decode_value(&value)?.unwrap_or_default();
            let row = |it: MirrorPlace| Entry::new(key_of(bucket, &it.route), Some(&it));
            let mut writes = Vec::from_iter(take_places(&mut settings).into_iter().map(row));
            if writes.is_empty() {
                return Ok(());
            }
            // Or a change that has read them would store them again.
            settings.revision += 1;
            writes.push(Entry::new(key.clone(), Some(&settings)));
            let checks = vec![Entry { key: key.clone(), value }];
            self.router.swap(Swap { checks, writes, ..Swap::default() }, retry).await?;
        }
    }
}

fn key_of(bucket: BucketName<'_>, route: &str) -> Bytes {
    Space::Place.suffixed(&bucket.tuple(), route.as_bytes())
}
