//! A bucket's settings, as they have been over time.

use std::time::Duration;

use keelhaul_model::object::{LifecycleRule, Versioning};

use super::{Answer, Feature, Features};

/// From a call's start to its end, by the true time.
#[derive(Clone, Copy, Debug)]
pub struct During(pub Duration, pub Duration);

/// A change of a bucket.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum Setting {
    Versioning(Versioning),
    /// Its prefix is the driver's to choose.
    Lifecycle(Option<LifecycleRule>),
    Feed,
    Log(bool),
}

/// All the settings at one time.
#[derive(Clone, Debug, Default)]
#[allow(missing_docs)]
pub struct Terms {
    pub versioning: Option<Versioning>,
    pub rule: Option<LifecycleRule>,
    pub has_feed: bool,
    pub has_log: bool,
}

impl Terms {
    /// `None` if a lock forbids it (O-136).
    fn with(mut self, setting: &Setting) -> Option<Self> {
        match setting.clone() {
            Setting::Versioning(new) => {
                let old = self.versioning.replace(new).unwrap_or_default();
                let loosens = old.locked && (!new.locked || new.keep_ms < old.keep_ms);
                if loosens || (old.retention_ms.is_some() && new.retention_ms.is_none()) {
                    return None;
                }
            }
            Setting::Lifecycle(rule) => self.rule = rule,
            Setting::Feed => self.has_feed = true,
            Setting::Log(is_on) => self.has_log = is_on,
        }
        Some(self)
    }

    pub(super) fn keeps_versions(&self) -> bool {
        self.versioning.is_some_and(|it| !it.suspended)
    }

    /// What each new version gets, if versions can have a retention.
    pub(super) fn retention(&self) -> Option<Duration> {
        self.versioning?.retention_ms.map(Duration::from_millis)
    }

    pub(super) fn features(&self) -> impl Iterator<Item = Feature> + use<> {
        let is_locked = self.versioning.is_some_and(|it| it.locked || it.retention_ms.is_some());
        let all = [
            (Feature::Versions, self.versioning.is_some()),
            (Feature::Locks, is_locked),
            (Feature::Expiry, self.rule.is_some()),
            (Feature::Log, self.has_log),
        ];
        all.into_iter().filter_map(|(feature, is_on)| is_on.then_some(feature))
    }
}

/// What all the names of a bucket have in common.
pub struct Bucket {
    /// Those that its history uses.
    pub features: Features,
    /// How long a multipart upload lasts after its last part.
    pub(super) upload_time: Duration,
    /// Each may be in force from the start of the change that set it, until the next change has ended.
    terms: Vec<(During, Terms)>,
    /// A name's call is changing it. One does so at a time.
    pub(super) is_changing: bool,
    /// Whether names may still change it.
    pub is_open_to_change: bool,
    /// Some node is out of reach, so nothing is drawn that waits for them all.
    pub is_besieged: bool,
    /// Whether its driver has a client library, which can undo by itself.
    pub has_library: bool,
    pub(super) calls: u64,
    pub(super) rng: fastrand::Rng,
}

impl Bucket {
    /// A new one, with no settings.
    pub fn new(features: Features, upload_time: Duration, seed: u64) -> Self {
        Self {
            features,
            upload_time,
            terms: vec![(During(Duration::ZERO, Duration::MAX), Terms::default())],
            is_changing: false,
            is_open_to_change: true,
            has_library: false,
            is_besieged: false,
            calls: 0,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// The last that were asked for, and not forbidden.
    pub fn latest(&self) -> &Terms {
        &self.terms.last().expect("there are always some").1
    }

    /// All that may have been in force at some time of `during`, each with the last such time.
    pub fn in_force(&self, during: During) -> impl Iterator<Item = (&Terms, Duration)> {
        let overlaps = move |it: &&(During, Terms)| it.0.0 <= during.1 && during.0 <= it.0.1;
        self.terms.iter().filter(overlaps).map(move |(of, terms)| (terms, of.1.min(during.1)))
    }

    pub(super) fn begin_change(&mut self, setting: &Setting, now: Duration) {
        let next = self.latest().clone().with(setting);
        self.terms.extend(next.map(|terms| (During(now, Duration::MAX), terms)));
    }

    /// Gives the answer that the change must have.
    pub(super) fn end_change(&mut self, now: Duration) -> Answer {
        match &mut self.terms[..] {
            [.., (During(_, end @ Duration::MAX), _), _] => {
                *end = now;
                Answer::Done(None)
            }
            _ => Answer::Locked,
        }
    }
}
