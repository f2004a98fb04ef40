//! How far a mirror has got. That is kept with the destination's bucket, so it outlasts the mirror's
//! machine and the source, and ends with the objects that it speaks of.

use keelhaul_client::Client;
use keelhaul_model::mirror::Place;
use keelhaul_model::object::MirrorPlace;
use prost::Message;

use crate::error::{Error, Result};
use crate::route::{Folder, Part, Route};

/// A save has room for two places of 7 KiB, and a cursor may take 6. To go on from the start of a name skips nothing.
const MAX_NAME_BYTES: usize = 512;

/// A place that would pass this does without the destination's cursor, so the next run compares.
const MAX_BYTES: usize = 6 << 10;

/// The places that a destination has.
pub(crate) struct Saved {
    pub(crate) own: Option<Place>,
    /// Those of the routes that have names in common with this one, each with its description.
    pub(crate) overlapping: Vec<(String, Place)>,
}

/// One mirror's row at the destination.
pub(crate) struct Row {
    dest: Client,
    route: Route,
    /// As it was last seen.
    content: Vec<u8>,
}

impl Row {
    pub(crate) fn new(dest: Client, route: Route) -> Self {
        Self { dest, route, content: Vec::new() }
    }

    /// A place that cannot be read is as good as none: everything is compared.
    pub(crate) async fn load(&mut self) -> Result<Saved> {
        let places = self.dest.mirror_places(&self.route.dest.bucket).await.map_err(Error::Dest)?;
        let (own, others): (Vec<_>, _) =
            places.into_iter().partition(|it| it.route == describe(&self.route));
        self.content = own.into_iter().next().unwrap_or_default().content;
        let overlapping = others.into_iter().filter_map(|MirrorPlace { route, content }| {
            overlaps(&self.route, &route)?.then_some((route, decode(&content)?))
        });
        Ok(Saved { own: decode(&self.content), overlapping: overlapping.collect() })
    }

    /// For a place that vouches for nothing, and so may replace any other.
    pub(crate) async fn begin(&mut self, place: Place) -> Result<()> {
        self.store(|_| (encode(place.clone()), ())).await
    }

    /// Saves it and gives it as saved, unless the place that it follows from has gone. So may the objects
    /// have, with their bucket or their disk.
    ///
    /// Another mirror may have saved a later lineage. So this one's is saved only in place of the `earlier`
    /// one that it was renewed from.
    pub(crate) async fn advance(&mut self, place: &Place, earlier: &[u8]) -> Result<Option<Place>> {
        self.store(|content| match decode(content).filter(|it| it.id == place.id) {
            Some(Place { saves, lineage, .. }) if saves >= place.saves => {
                let lineage = if earlier == lineage { place.lineage.clone() } else { lineage };
                let next = Place { saves: saves + 1, lineage, ..place.clone() };
                (encode(next.clone()), Some(next))
            }
            // Or its count would rise again, and another mirror would not notice.
            Some(older) => (encode(Place { id: rand::random(), ..older }), None),
            None => (content.to_vec(), None),
        })
        .await
    }

    pub(crate) async fn remove(&mut self) -> Result<()> {
        self.store(|_| (Vec::new(), ())).await
    }

    /// Each edit is safe to repeat, so it does not matter whether an attempt that lost a race had taken effect.
    async fn store<T>(&mut self, edit: impl Fn(&[u8]) -> (Vec<u8>, T)) -> Result<T> {
        loop {
            let (content, outcome) = edit(&self.content);
            let place = MirrorPlace { route: describe(&self.route), content: content.clone() };
            let saved =
                self.dest.save_mirror_place(&self.route.dest.bucket, place, self.content.clone());
            self.content = saved.await.map_err(Error::Dest)?;
            if self.content == content {
                return Ok(outcome);
            }
        }
    }
}

/// `other` is as [`describe`] gives it.
fn overlaps(route: &Route, other: &str) -> Option<bool> {
    let in_parts = other.rsplit_once(", part ").and_then(|it| Some((it.0, it.1.parse().ok()?)));
    let (folders, part) = in_parts.unwrap_or((other, Part::WHOLE));
    let (source, dest) = folders.split_at(folders.find(" to kh://")?);
    // Both as they are described, which is with escapes.
    let meets = |own: &Folder, other: &str| {
        Some(own.to_string().parse::<Folder>().ok()?.overlaps(&other.parse().ok()?))
    };
    let dest = dest.strip_prefix(" to ")?;
    Some(route.part.overlaps(part) && meets(&route.source, source)? && meets(&route.dest, dest)?)
}

fn decode(content: &[u8]) -> Option<Place> {
    Place::decode(content).ok().filter(|it| !it.cursor.is_empty())
}

fn encode(mut place: Place) -> Vec<u8> {
    if let Some(name) = &mut place.compared_to {
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    }
    if place.encoded_len() > MAX_BYTES {
        place.dest_cursor.clear();
    }
    place.encode_to_vec()
}

fn describe(Route { source, dest, part, .. }: &Route) -> String {
    match *part {
        Part::WHOLE => format!("{source} to {dest}"),
        part => format!("{source} to {dest}, part {part}"),
    }
}
