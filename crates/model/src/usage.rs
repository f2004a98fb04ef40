//! Adding up what buckets hold, and comparing it with quotas.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Sub};

use crate::cluster::QuotaRule;
use crate::object::{Quota, Usage};
use crate::units::Size;

impl Usage {
    /// What a quota of space counts.
    pub fn space_bytes(self) -> u64 {
        self.object_bytes.saturating_add(self.old_bytes).saturating_add(self.upload_bytes)
    }

    /// What a quota of objects counts.
    pub fn count(self) -> u64 {
        self.objects.saturating_add(self.old_versions).saturating_add(self.uploads)
    }

    /// Sums and differences wrap, so that a change can be negative. This makes such figures zero.
    #[must_use]
    pub fn at_least_zero(self) -> Self {
        self.combine(self, |figure, _| figure.cast_signed().max(0).cast_unsigned())
    }

    fn combine(self, other: Self, with: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            objects: with(self.objects, other.objects),
            object_bytes: with(self.object_bytes, other.object_bytes),
            old_versions: with(self.old_versions, other.old_versions),
            old_bytes: with(self.old_bytes, other.old_bytes),
            uploads: with(self.uploads, other.uploads),
            upload_bytes: with(self.upload_bytes, other.upload_bytes),
        }
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_add)
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.combine(other, u64::wrapping_sub)
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sum for Usage {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), Add::add)
    }
}

impl Quota {
    /// Those of its limits that `usage` has reached, if there are any.
    pub fn reached_by(self, usage: Usage) -> Option<Self> {
        let space_bytes = self.space_bytes.filter(|most| usage.space_bytes() >= *most);
        let objects = self.objects.filter(|most| usage.count() >= *most);
        space_bytes.or(objects).map(|_| Self { space_bytes, objects })
    }

    /// Whether `usage` has also used up the margin that is left for access logs. Without one, whoever could
    /// fill a quota could hide their requests.
    pub fn is_overdrawn_by(self, usage: Usage) -> bool {
        let with_margin = |least: u64| move |most: u64| most.saturating_add(least.max(most / 10));
        let space_bytes = self.space_bytes.map(with_margin(1 << 30));
        let objects = self.objects.map(with_margin(1_000_000));
        Self { space_bytes, objects }.reached_by(usage).is_some()
    }
}

impl fmt::Display for Quota {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.space_bytes.map(Size), self.objects) {
            (Some(space), Some(objects)) => write!(f, "{space} and {objects} objects"),
            (Some(space), None) => write!(f, "{space}"),
            (None, Some(objects)) => write!(f, "{objects} objects"),
            (None, None) => f.write_str("none"),
        }
    }
}

impl QuotaRule {
    /// Whose it is, for people.
    pub fn subject(&self) -> String {
        match &*self.bucket {
            "" => format!("tenant {}", self.tenant),
            bucket => format!("bucket {bucket} of tenant {}", self.tenant),
        }
    }

    /// What to tell people once it has been reached.
    pub fn as_reached(&self) -> String {
        format!("{} has reached its quota of {}", self.subject(), self.quota.unwrap_or_default())
    }
}
