//! The features that a history may use, and the pairs in which they meet.

use std::collections::BTreeSet;

/// Something that a history either uses or leaves out. Leaving some out lets the others meet more often.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Feature {
    /// Calls go through an S3 front too.
    S3,
    /// The bucket keeps versions, at least at times.
    Versions,
    /// It has a lock, or its versions a retention.
    Locks,
    /// Old versions are put back.
    Undo,
    /// Multipart uploads.
    Parts,
    /// Live uploads, with followers.
    Live,
    /// The bucket gets a feed.
    Feeds,
    /// Lifecycle rules come and go.
    Expiry,
    /// So do quotas.
    Quotas,
    /// A write's token is revoked while it is on its way.
    Revocations,
    /// The bucket is mirrored.
    Mirror,
    /// It has an access log.
    Log,
    /// Its names move between shards.
    Moves,
    /// The catalog goes back in time, and is recovered.
    Restores,
    /// Its names are placed by their first folder, where they have one.
    Stems,
}

/// Some of them.
pub type Features = BTreeSet<Feature>;

impl Feature {
    /// Every one.
    pub const ALL: [Self; 15] = [
        Self::S3,
        Self::Versions,
        Self::Locks,
        Self::Undo,
        Self::Parts,
        Self::Live,
        Self::Feeds,
        Self::Expiry,
        Self::Quotas,
        Self::Revocations,
        Self::Mirror,
        Self::Log,
        Self::Moves,
        Self::Restores,
        Self::Stems,
    ];

    /// Some of `offered`, with those that they depend on.
    pub fn draw(offered: &[Self], rng: &mut fastrand::Rng) -> Features {
        let share = [0.3, 0.6, 0.9][rng.usize(..3)];
        let mut drawn = Features::from_iter(offered.iter().copied().filter(|_| rng.f64() < share));
        let needs = [(Self::Locks, Self::Versions), (Self::Undo, Self::Versions)];
        for (feature, needed) in needs.into_iter().chain([(Self::Mirror, Self::Feeds)]) {
            drawn.extend(drawn.contains(&feature).then_some(needed));
        }
        drawn
    }

    /// How many folders a bucket with these `features` keeps together.
    pub fn together(features: &Features) -> u32 {
        features.contains(&Self::Stems).into()
    }

    /// How a run counts that two have met.
    pub fn pair(self, other: Self) -> String {
        format!("pair: {:?} + {:?}", self.min(other), self.max(other))
    }

    /// The same for each pair among `features`.
    pub fn pairs(features: &[Self]) -> Vec<String> {
        let later = |(at, one): (usize, &Self)| {
            Vec::from_iter(features[at + 1..].iter().map(|other| one.pair(*other)))
        };
        features.iter().enumerate().flat_map(later).collect()
    }

    /// A table of how often each pair has met.
    pub fn table(features: &[Self], count: impl Fn(&str) -> u64) -> String {
        let mut table = format!("{:12}", "");
        table.extend(features.iter().map(|it| format!("{:>7.6}", format!("{it:?}"))));
        for (at, one) in features.iter().enumerate().skip(1) {
            table += &format!("\n{:12}", format!("{one:?}"));
            table.extend(features[..at].iter().map(|it| format!("{:7}", count(&one.pair(*it)))));
        }
        table
    }
}
