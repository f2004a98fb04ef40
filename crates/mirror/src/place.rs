//! How far a mirror has got. That is kept in a document of the destination's bucket, so it outlasts the
//! mirror's machine and the source, and ends with the objects that it speaks of.

use keelhaul_client::Client;
use keelhaul_model::mirror::Place;
use prost::Message;

use crate::error::{Error, Result};
use crate::route::{Part, Route};

/// A document has 7 KiB, and a cursor may take 6. To go on from the start of a name skips nothing.
const MAX_NAME_BYTES: usize = 512;

/// One that cannot be read is as good as none: everything is compared.
pub(crate) async fn load(dest: &Client, route: &Route) -> Result<Option<Place>> {
    let settings = dest.bucket_settings(&route.dest.bucket).await.map_err(Error::Dest)?;
    Ok(settings.documents.get(&document(route)).and_then(|it| Place::decode(&it[..]).ok()))
}

/// Each place is true by itself, so it does no harm to replace a later one of another mirror's.
pub(crate) async fn save(dest: &Client, route: &Route, place: Place) -> Result<()> {
    store(dest, route, encode(place)).await
}

/// Saves it, unless the last one has gone: so may the objects have, with their bucket. It says which.
pub(crate) async fn advance(dest: &Client, route: &Route, place: Place) -> Result<bool> {
    let (name, content) = (document(route), encode(place));
    dest.replace_document(&route.dest.bucket, &name, &content).await.map_err(Error::Dest)
}

fn encode(mut place: Place) -> Vec<u8> {
    if let Some(name) = &mut place.compared_to {
        name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
    }
    place.encode_to_vec()
}

pub(crate) async fn remove(dest: &Client, route: &Route) -> Result<()> {
    store(dest, route, Vec::new()).await
}

async fn store(dest: &Client, route: &Route, content: Vec<u8>) -> Result<()> {
    dest.set_document(&route.dest.bucket, &document(route), content).await.map_err(Error::Dest)
}

fn document(Route { source, dest, part, .. }: &Route) -> String {
    match *part {
        Part::WHOLE => format!("{}{source} to {dest}", Place::PREFIX),
        part => format!("{}{source} to {dest}, part {part}", Place::PREFIX),
    }
}
