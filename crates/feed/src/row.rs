//! A place, as a bucket keeps it (O-111).

use keelhaul_client::{Client, Result};
use keelhaul_model::mirror::Place;
use keelhaul_model::object::MirrorPlace;
use prost::Message;

/// A save has room for two places of 7 KiB, and a cursor may take 6. To go on from the start of a name skips nothing.
const MAX_NAME_BYTES: usize = 512;

/// A place that would pass this does without the destination's cursor, so the next run compares.
const MAX_BYTES: usize = 6 << 10;

/// The row in which a bucket keeps one route's place.
pub struct Row {
    client: Client,
    bucket: String,
    route: String,
    /// As it was last seen.
    content: Vec<u8>,
}

impl Row {
    /// It takes no request.
    pub fn new(client: Client, bucket: String, route: String) -> Self {
        Self { client, bucket, route, content: Vec::new() }
    }

    /// Gives its place, if it has one that can be read, and the bucket's other rows.
    pub async fn load(&mut self) -> Result<(Option<Place>, Vec<MirrorPlace>)> {
        let places = self.client.mirror_places(&self.bucket).await?;
        let (own, others): (Vec<_>, _) = places.into_iter().partition(|it| it.route == self.route);
        self.content = own.into_iter().next().unwrap_or_default().content;
        Ok((decode(&self.content), others))
    }

    /// Stores what `edit` makes of its content. No content removes the row.
    ///
    /// Each edit must be safe to repeat, so that it does not matter whether an attempt that lost a race had
    /// taken effect.
    pub async fn store<T>(&mut self, edit: impl Fn(&[u8]) -> (Vec<u8>, T)) -> Result<T> {
        loop {
            let (content, outcome) = edit(&self.content);
            let place = MirrorPlace { route: self.route.clone(), content: content.clone() };
            let saved = self.client.save_mirror_place(&self.bucket, place, self.content.clone());
            self.content = saved.await?;
            if self.content == content {
                return Ok(outcome);
            }
        }
    }
}

/// The place in a row's content.
pub fn decode(content: &[u8]) -> Option<Place> {
    Place::decode(content).ok().filter(|it| !it.cursor.is_empty())
}

/// A row's content for `place`.
pub fn encode(mut place: Place) -> Vec<u8> {
    if let Some(name) = &mut place.compared_to {
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    }
    if place.encoded_len() > MAX_BYTES {
        place.dest_cursor.clear();
    }
    place.encode_to_vec()
}
