//! What a mirror must know of a bucket, and cannot tell from its names (O-110).

use keelhaul_catalog::BucketName;
use keelhaul_model::checksum::crc32c;
use keelhaul_model::object::BucketStanding;
use prost::Message;

use crate::body;
use crate::call::{Answer, Call};

pub(crate) async fn of(
    call: Call<'_>,
    bucket: BucketName<'_>,
    since: &[u8],
    of_every_shard: bool,
) -> Answer {
    let catalog = call.catalog();
    let standing = catalog.lineage(since, of_every_shard).await?;
    // That has refreshed it.
    let map = catalog.map().await;
    let listed = &map.keeper.lost_objects;
    let own = listed
        .iter()
        .filter(|it| it.tenant == bucket.tenant && it.bucket == bucket.name && !it.spares_current);
    let lost_names = own.clone().map(|it| crc32c(it.name.as_bytes())).collect();
    let lost_objects =
        if map.keeper.lists_every_loss { own.count() as u64 } else { map.keeper.lost_chunks };
    let standing = BucketStanding { lost_objects, lost_names, ..standing };
    let memory = (&call.gateway.memory.lists, standing.encoded_len() as u64);
    body::send_report(call, memory, async { Ok(standing.encode_to_vec()) }).await
}
