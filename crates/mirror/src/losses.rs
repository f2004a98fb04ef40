//! The objects that the destination knows to be lost.

use std::collections::BTreeSet;

use keelhaul_client::Client;
use keelhaul_model::mirror::Place;

use crate::error::{Error, Result};
use crate::route::Route;

pub(crate) struct Losses {
    count: u64,
    /// By their hashes. The status lists only so many.
    names: BTreeSet<u32>,
}

impl Losses {
    pub(crate) async fn at(dest: &Client, route: &Route) -> Result<Self> {
        let standing = dest.bucket_losses(&route.dest.bucket).await.map_err(Error::Dest)?;
        Ok(Self { count: standing.lost_objects, names: standing.lost_names.into_iter().collect() })
    }

    pub(crate) fn note_in(&self, place: &mut Place) {
        (place.dest_losses, place.lost_names) = (self.count, self.digest());
    }

    /// Whether `place` knows of them all. It has room only for a digest of the `noted` ones.
    pub(crate) fn are_known_to(&self, place: &Place, noted: Option<&Self>) -> bool {
        let are_fewer = noted.is_some_and(|it| self.names.is_subset(&it.names));
        self.count <= place.dest_losses
            && (self.count == 0 || are_fewer || self.digest() == place.lost_names)
    }

    fn digest(&self) -> u64 {
        self.names.iter().copied().map(u64::from).sum()
    }
}
