//! What a mirror must know of a bucket, and cannot tell from its names (O-110, O-111).

use keelhaul_catalog::{BucketName, Shards};
use keelhaul_model::checksum::crc32c;
use keelhaul_model::mirror::Place;
use keelhaul_model::object::configure_bucket::{Change, Document};
use keelhaul_model::object::{BucketStanding, MirrorPlaces, PlacePage};
use keelhaul_node::token::Verb;
use prost::Message;

use crate::call::{Answer, Call};
use crate::validate::invalid;
use crate::{body, settings};

pub(crate) async fn places(call: Call<'_>, request: MirrorPlaces) -> Answer {
    let MirrorPlaces { bucket, start_after, save, replaces } = request;
    // To save one takes the same rights as to store a document.
    let changes = save.as_ref().map(|_| Change::Document(Document::default()));
    let bucket = settings::authorize(call, &bucket, changes.as_slice())?;
    let catalog = call.catalog();
    if let Some(place) = save {
        if place.route.is_empty() {
            return Err(invalid("a place needs a route"));
        }
        let place = catalog.buckets().save_place(bucket, place, &replaces).await?;
        return send(call, PlacePage { places: vec![place], more: false }).await;
    }
    body::send_report(call, (&call.gateway.memory.settings, settings::WORKING_BYTES), async {
        let mut page = catalog.buckets().places(bucket, &start_after).await?;
        if call.session.bucket(Verb::List, bucket.name, "").is_err() {
            page.places.iter_mut().for_each(|it| it.content = without_names(&it.content));
        }
        Ok(page.encode_to_vec())
    })
    .await
}

/// A place has the name of the object that its comparison has reached.
fn without_names(content: &[u8]) -> Vec<u8> {
    let place = Place::decode(content).unwrap_or_default();
    Place { compared_to: place.compared_to.as_ref().map(|_| String::new()), ..place }
        .encode_to_vec()
}

pub(crate) async fn standing(
    call: Call<'_>,
    bucket: BucketName<'_>,
    since: &[u8],
    of: Shards,
) -> Answer {
    let catalog = call.catalog();
    let standing = catalog.lineage(since, of).await?;
    // That has refreshed it.
    let map = catalog.map().await;
    let listed = &map.keeper.lost_objects;
    let own = listed
        .iter()
        .filter(|it| it.tenant == bucket.tenant && it.bucket == bucket.name && !it.spares_current);
    let lost_names = own.clone().map(|it| crc32c(it.name.as_bytes())).collect();
    let lost_objects =
        if map.keeper.lists_every_loss { own.count() as u64 } else { map.keeper.lost_chunks };
    send(call, BucketStanding { lost_objects, lost_names, ..standing }).await
}

async fn send(call: Call<'_>, answer: impl Message) -> Answer {
    let memory = (&call.gateway.memory.lists, answer.encoded_len() as u64);
    body::send_report(call, memory, async { Ok(answer.encode_to_vec()) }).await
}
