//! Describes a name, even one that has no object (O-108).

use keelhaul_model::object::Probed;

use super::objects::Objects;
use super::router::Destination;
use crate::format::records::{BucketState, Record, Tombstone};
use crate::format::{self, keys};
use crate::map::routes::Range;
use crate::transport::{Query, Work};
use crate::{BucketName, Result};

impl Objects<'_> {
    /// The name's object or else its number, in one linearizable read.
    pub async fn probe(self, bucket: BucketName<'_>, name: &str) -> Result<Probed> {
        let buckets = self.0.buckets();
        let retry = &mut buckets.router.retry();
        let (bucket, at) = buckets.locate(bucket, name, retry).await?;
        buckets.router.admit(Work::Read, &at, retry).await?;
        let query = |range: &Range| {
            let state = keys::bucket_state(&range.start, bucket.id);
            Query::keys([state, at.object(), at.marker(), at.tombstone()]).with_incidental(0)
        };
        let (range, guard, answer) =
            buckets.router.read(Destination::At(at.as_bytes()), retry, query).await?;
        let values = &answer.values;
        if BucketState::shows_closed(&values[0])? {
            buckets.current_record(&bucket, retry).await?;
        }
        let probed = match &values[1] {
            Some(record) => {
                let Record { info, undo_number, .. } = format::decode(record)?;
                Probed { object: Some(info), undo_number, ..Probed::default() }
            }
            None => {
                let last = Tombstone::last_version(&values[2], &values[3], &guard)?;
                let state = BucketState::decode_or_new(&values[0], &guard, bucket.has_feed)?;
                let raised_by = state.expiry_fence;
                Probed {
                    object: None,
                    absent_since: last.wrapping_add(raised_by),
                    raised_by,
                    ..Probed::default()
                }
            }
        };
        let map = self.0.map().await;
        let owner = map.ranges.iter().rfind(|it| it.start <= range.start);
        Ok(Probed { shard: owner.map_or(0, |it| it.shard.0), ..probed })
    }
}
