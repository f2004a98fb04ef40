//! How far a mirror has got. That is kept in a document of the destination's bucket, so it outlasts the
//! mirror's machine and the source, and ends with the objects that it speaks of.

use keelhaul_client::{Client, ErrorKind};
use keelhaul_model::mirror::Place;
use parking_lot::Mutex;
use prost::Message;

use crate::error::{Error, Result};
use crate::route::{Folder, Part, Route};

/// A document has 7 KiB, and a cursor may take 6. To go on from the start of a name skips nothing.
const MAX_NAME_BYTES: usize = 512;

/// A place that would pass either does without the destination's cursor, so the next run compares.
const MAX_BYTES: usize = 6 << 10;
const MAX_BYTES_OF_ALL_PARTS: usize = 40 << 10;

/// The places that a destination has.
pub(crate) struct Saved {
    pub(crate) own: Option<Place>,
    /// Those of the routes that have names in common with this one, each with its description.
    pub(crate) overlapping: Vec<(String, Place)>,
}

/// One that cannot be read is as good as none: everything is compared.
pub(crate) async fn load(dest: &Client, route: &Route) -> Result<Saved> {
    let mut documents =
        dest.bucket_settings(&route.dest.bucket).await.map_err(Error::Dest)?.documents;
    let own = documents.remove(&document(route)).and_then(|it| decode(&it));
    let overlapping = documents.iter().filter_map(|(name, content)| {
        let other = name.strip_prefix(Place::PREFIX)?;
        overlaps(route, other)?.then_some((other.to_owned(), decode(content)?))
    });
    Ok(Saved { own, overlapping: overlapping.collect() })
}

/// `other` is as [`document`] describes a route.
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

/// For a place that vouches for nothing, and so may replace any other.
pub(crate) async fn begin(dest: &Client, route: &Route, place: Place) -> Result<()> {
    store(dest, route, |_| encode(route, place.clone())).await
}

/// Saves it and gives it as saved, unless the place that it follows from has gone. So may the objects have,
/// with their bucket or their disk.
///
/// Another mirror may have saved a later lineage. So this one's is saved only in place of an `earlier` one,
/// which was seen there before the source was asked for this.
pub(crate) async fn advance(
    dest: &Client,
    route: &Route,
    place: &Place,
    earlier: Option<&[u8]>,
) -> Result<Option<Place>> {
    let saved = Mutex::new(None);
    let edit = |content: Vec<u8>| {
        *saved.lock() = None;
        match decode(&content).filter(|it| it.id == place.id) {
            Some(Place { saves, lineage, .. }) if saves >= place.saves => {
                let lineage =
                    if earlier == Some(&lineage) { place.lineage.clone() } else { lineage };
                let next = Place { saves: saves + 1, lineage, ..place.clone() };
                encode(route, saved.lock().insert(next).clone())
            }
            // Or its count would rise again, and another mirror would not notice.
            Some(older) => encode(route, Place { id: rand::random(), ..older }),
            None => content,
        }
    };
    store(dest, route, edit).await?;
    Ok(saved.into_inner())
}

fn decode(content: &[u8]) -> Option<Place> {
    Place::decode(content).ok().filter(|it| !it.cursor.is_empty())
}

fn encode(route: &Route, mut place: Place) -> Vec<u8> {
    if let Some(name) = &mut place.compared_to {
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    }
    if place.encoded_len() > MAX_BYTES.min(route.part.share_of(MAX_BYTES_OF_ALL_PARTS)) {
        place.dest_cursor.clear();
    }
    place.encode_to_vec()
}

pub(crate) async fn remove(dest: &Client, route: &Route) -> Result<()> {
    store(dest, route, |_| Vec::new()).await
}

/// Each edit is safe to repeat, so it does not matter whether an attempt that lost a race had taken effect.
async fn store(dest: &Client, route: &Route, edit: impl Fn(Vec<u8>) -> Vec<u8>) -> Result<()> {
    loop {
        match dest.edit_document(&route.dest.bucket, &document(route), &edit).await {
            Err(error) if error.cause_kind() == ErrorKind::ConditionFailed => {}
            result => return result.map_err(Error::Dest),
        }
    }
}

fn document(Route { source, dest, part, .. }: &Route) -> String {
    match *part {
        Part::WHOLE => format!("{}{source} to {dest}", Place::PREFIX),
        part => format!("{}{source} to {dest}, part {part}", Place::PREFIX),
    }
}
