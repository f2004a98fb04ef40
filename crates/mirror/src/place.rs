//! How far a mirror has got. That is kept with the destination's bucket, so it outlasts the mirror's
//! machine and the source, and ends with the objects that it speaks of.

use keelhaul_client::Client;
use keelhaul_feed::{decode, encode};
use keelhaul_model::mirror::Place;
use keelhaul_model::object::MirrorPlace;

use crate::error::{Error, Result};
use crate::route::{Folder, Part, Route};

/// The places that a destination has.
pub(crate) struct Saved {
    pub(crate) own: Option<Place>,
    /// Those of the routes that have names in common with this one, each with its description.
    pub(crate) overlapping: Vec<(String, Place)>,
}

/// One mirror's row at the destination.
pub(crate) struct Row {
    row: keelhaul_feed::Row,
    route: Route,
}

impl Row {
    pub(crate) fn new(dest: Client, route: Route) -> Self {
        Self {
            row: keelhaul_feed::Row::new(dest, route.dest.bucket.clone(), describe(&route)),
            route,
        }
    }

    /// A place that cannot be read is as good as none: everything is compared.
    pub(crate) async fn load(&mut self) -> Result<Saved> {
        let (own, others) = self.row.load().await.map_err(Error::Dest)?;
        let overlapping = others.into_iter().filter_map(|MirrorPlace { route, content }| {
            overlaps(&self.route, &route)?.then_some((route, decode(&content)?))
        });
        Ok(Saved { own, overlapping: overlapping.collect() })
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

    async fn store<T>(&mut self, edit: impl Fn(&[u8]) -> (Vec<u8>, T)) -> Result<T> {
        self.row.store(edit).await.map_err(Error::Dest)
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

fn describe(Route { source, dest, part, .. }: &Route) -> String {
    match *part {
        Part::WHOLE => format!("{source} to {dest}"),
        part => format!("{source} to {dest}, part {part}"),
    }
}
