//! What a mirror must know of a bucket, and cannot tell from its names (O-110).

use keelhaul_catalog::BucketName;
use keelhaul_model::note::Mark;
use keelhaul_model::object::BucketStanding;
use prost::Message;

use crate::call::{Answer, Call};
use crate::{body, validate};

pub(crate) async fn of(call: Call<'_>, bucket: BucketName<'_>, since: &[u8]) -> Answer {
    let since = (!since.is_empty())
        .then(|| Mark::decode(since))
        .transpose()
        .map_err(validate::undecodable)?;
    let catalog = call.catalog();
    let ((mark, went_back), map) = tokio::try_join!(catalog.lineage(since), catalog.refresh_map())?;
    let listed = &map.keeper.lost_objects;
    let own = listed
        .iter()
        .filter(|it| it.tenant == bucket.tenant && it.bucket == bucket.name && !it.spares_current);
    let lost_objects =
        if map.keeper.lists_every_loss { own.count() as u64 } else { map.keeper.lost_chunks };
    let standing = BucketStanding { lineage: mark.encode_to_vec(), went_back, lost_objects };
    let memory = (&call.gateway.memory.lists, standing.encoded_len() as u64);
    body::send_report(call, memory, async { Ok(standing.encode_to_vec()) }).await
}
