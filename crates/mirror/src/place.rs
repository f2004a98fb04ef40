//! How far a mirror has got. That is kept in a document of the destination's bucket, so it outlasts the
//! mirror's machine and the source, and ends with the objects that it speaks of.

use std::fmt;

use keelhaul_client::{BucketSettings, Client};
use keelhaul_model::now_ms;
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::route::{Part, Route};

/// What the names of these documents begin with. Another format would have another number.
const PREFIX: &str = "mirror-1:";

/// A document has 7 KiB, and a cursor may take 6. To go on from the start of a name skips nothing.
const MAX_NAME_BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Deserialize, Serialize)]
pub(crate) struct Place {
    /// Every change before this has been dealt with.
    pub(crate) cursor: String,
    /// While all names are being compared: those up to this one have been.
    pub(crate) compared_to: Option<String>,
    /// Every write that the source had confirmed by then has been dealt with. By the mirror's clock.
    pub(crate) complete_ms: Option<u64>,
    /// When the first copy began.
    pub(crate) began_ms: u64,
    pub(crate) deletes: bool,
    pub(crate) source_origin: u64,
    pub(crate) dest_origin: u64,
}

impl Place {
    /// One that cannot be read is as good as none: everything is compared.
    pub(crate) async fn load(dest: &Client, route: &Route) -> Result<Option<Self>> {
        let settings = dest.bucket_settings(&route.dest.bucket).await.map_err(Error::Dest)?;
        Ok(settings.documents.get(&document(route)).and_then(|it| serde_json::from_slice(it).ok()))
    }

    /// Each place is true by itself, so it does no harm to replace a later one of another mirror's.
    pub(crate) async fn save(&self, dest: &Client, route: &Route) -> Result<()> {
        let mut place = self.clone();
        if let Some(name) = &mut place.compared_to {
            name.truncate(name.floor_char_boundary(MAX_NAME_BYTES));
        }
        store(dest, route, serde_json::json!(place).to_string().into()).await
    }

    pub(crate) async fn remove(dest: &Client, route: &Route) -> Result<()> {
        store(dest, route, Vec::new()).await
    }

    pub(crate) fn lag_seconds(&self) -> f64 {
        now_ms().saturating_sub(self.complete_ms.unwrap_or(self.began_ms)) as f64 / 1e3
    }
}

async fn store(dest: &Client, route: &Route, content: Vec<u8>) -> Result<()> {
    dest.set_document(&route.dest.bucket, &document(route), content).await.map_err(Error::Dest)
}

fn document(Route { source, dest, part, .. }: &Route) -> String {
    match *part {
        Part::WHOLE => format!("{PREFIX}{source} to {dest}"),
        part => format!("{PREFIX}{source} to {dest}, part {part}"),
    }
}

/// What a bucket knows of one mirror that writes to it, whether or not that is running.
#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub struct Report {
    /// Its source, its destination and its part.
    pub route: String,
    /// Every write that the source had confirmed by this Unix time is here. None during the first copy.
    pub complete_ms: Option<u64>,
    /// How long ago that was, or else how long the first copy has taken.
    pub lag_seconds: f64,
    /// It is comparing every name.
    pub comparing: bool,
}

impl Report {
    /// Of each mirror that has a place in the bucket with these settings.
    pub fn all_in(settings: &BucketSettings) -> Vec<Self> {
        let report = |(name, content): (&String, &Vec<u8>)| {
            let route = name.strip_prefix(PREFIX)?.replace(char::is_control, "?");
            let place: Place = serde_json::from_slice(content).ok()?;
            let (lag_seconds, comparing) = (place.lag_seconds(), place.compared_to.is_some());
            Some(Self { route, complete_ms: place.complete_ms, lag_seconds, comparing })
        };
        let mut reports = Vec::from_iter(settings.documents.iter().filter_map(report));
        reports.sort_by(|a, b| a.route.cmp(&b.route));
        reports
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { route, lag_seconds, .. } = self;
        match (self.complete_ms, self.comparing) {
            (None, _) => write!(f, "{route}: its first copy began {lag_seconds:.0} s ago"),
            (_, true) => write!(f, "{route}: {lag_seconds:.0} s behind, and comparing every name"),
            (_, false) => write!(f, "{route}: {lag_seconds:.0} s behind"),
        }
    }
}
