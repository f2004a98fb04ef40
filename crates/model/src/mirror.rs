//! How far a mirror has got, as it tells the bucket that it writes to.

use std::fmt;

use prost::Message;
use serde::{Deserialize, Serialize};

use crate::now_ms;
use crate::object::{BucketSettings, MirrorPlace};

/// A place remembers so many recoveries of its destination.
const MAX_ORIGINS: usize = 17;

/// Before catalog format 5, a place was a document of its bucket's, named by this and its route.
pub const DOCUMENT_PREFIX: &str = "mirror-1:";

/// Takes the places out of settings that were stored before catalog format 5.
pub fn take_places(settings: &mut BucketSettings) -> Vec<MirrorPlace> {
    let places = settings.documents.extract_if(.., |name, _| name.starts_with(DOCUMENT_PREFIX));
    let place = |(name, content): (String, _)| MirrorPlace {
        route: name[DOCUMENT_PREFIX.len()..].into(),
        content,
    };
    places.map(place).collect()
}

/// The content of a [`MirrorPlace`].
#[derive(Clone, PartialEq, Message)]
pub struct Place {
    /// Every change before this has been dealt with.
    #[prost(string, tag = "1")]
    pub cursor: String,
    /// While all names are being compared: those up to this one have been.
    #[prost(string, optional, tag = "2")]
    pub compared_to: Option<String>,
    /// Every write that the source had confirmed by then has been dealt with. By the mirror's clock.
    #[prost(uint64, optional, tag = "3")]
    pub complete_ms: Option<u64>,
    /// When the first copy began.
    #[prost(uint64, tag = "4")]
    pub began_ms: u64,
    /// Whether deletes have been copied.
    #[prost(bool, tag = "5")]
    pub deletes: bool,
    /// It changes when the source is recovered (O-73).
    #[prost(uint64, tag = "6")]
    pub source_origin: u64,
    /// The same, of the destination.
    #[prost(uint64, tag = "7")]
    pub dest_origin: u64,
    /// Random. A mirror replaces only the place that it has gone on from, or a later form of that.
    #[prost(fixed64, tag = "8")]
    pub id: u64,
    /// How often it has been saved, which falls if the destination is put back from a copy.
    #[prost(uint64, tag = "9")]
    pub saves: u64,
    /// What the destination had by then, by its own clock, is the mirror's to replace.
    #[prost(uint64, optional, tag = "10")]
    pub adopted_ms: Option<u64>,
    /// The `dest_origin` under which a comparison has read every copy that a recovery had brought back.
    #[prost(uint64, tag = "11")]
    pub read_origin: u64,
    /// Like `cursor`, in the destination's own feed. If it is empty, anything may have changed there.
    #[prost(string, tag = "12")]
    pub dest_cursor: String,
    /// The source's, which shows that it has been put back even once its feed cannot (O-110).
    #[prost(bytes = "vec", tag = "13")]
    pub lineage: Vec<u8>,
    /// The source's feed has shown that it went back.
    #[prost(bool, tag = "14")]
    pub is_refused: bool,
    /// So many objects were known to be lost at the destination. While any is, a comparison reads each copy.
    #[prost(uint64, tag = "15")]
    pub dest_losses: u64,
    /// The last few other origins that the destination has had, latest first.
    #[prost(uint64, repeated, tag = "16")]
    pub former_origins: Vec<u64>,
    /// A digest of which objects those `dest_losses` were.
    #[prost(uint64, tag = "17")]
    pub lost_names: u64,
    /// An object is adopted only if its `undo_number` is below this too, whatever its date.
    #[prost(uint64, optional, tag = "18")]
    pub adopted_below: Option<u64>,
    /// A notifier's digest of whom it tells, and of which names. Older places have 0.
    #[prost(fixed64, tag = "19")]
    pub audience: u64,
}

impl Place {
    /// The present one, and then the former ones.
    pub fn dest_origins(&self) -> Vec<u64> {
        let former = self.former_origins.iter().copied().filter(|it| *it != self.dest_origin);
        [self.dest_origin].into_iter().chain(former).take(MAX_ORIGINS).collect()
    }

    /// How long ago the destination was complete, or else how long the first copy has taken.
    pub fn lag_seconds(&self) -> f64 {
        now_ms().saturating_sub(self.complete_ms.unwrap_or(self.began_ms)) as f64 / 1e3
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
    /// There is none if the place cannot be read.
    pub fn of(MirrorPlace { route, content }: &MirrorPlace) -> Option<Self> {
        let (route, place) =
            (route.replace(char::is_control, "?"), Place::decode(&content[..]).ok()?);
        let (lag_seconds, comparing) = (place.lag_seconds(), place.compared_to.is_some());
        Some(Self { route, complete_ms: place.complete_ms, lag_seconds, comparing })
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

/// For a bucket that may have lost objects: its place vouches for nothing until the mirror has compared again.
///
/// Its copies may keep the `origin` that has ended as their id, though no mirror has seen that.
pub fn withdraw_claim(MirrorPlace { content, .. }: &mut MirrorPlace, origin: u64) {
    if let Ok(mut place) = Place::decode(&content[..]) {
        if !place.dest_origins().contains(&origin) {
            place.former_origins.insert(0, origin);
            place.former_origins.truncate(MAX_ORIGINS);
        }
        let began_ms = place.complete_ms.unwrap_or(place.began_ms);
        *content = Place { complete_ms: None, began_ms, id: place.id.wrapping_add(1), ..place }
            .encode_to_vec();
    }
}
