//! The size of the cluster's stripes, which connections learn and uploads use.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use keelhaul_model::BLOCK_SIZE;

/// The size of a burst for a cluster that codes nothing.
const DEFAULT_STRIPE_BYTES: u32 = 1 << 20;

/// A gateway that names a larger stripe is not believed.
const MAX_STRIPE_BYTES: u32 = 8 << 20;

/// The size of the cluster's stripes, as a gateway last gave it (O-90).
pub(crate) struct StripeSize(AtomicU32);

impl Default for StripeSize {
    fn default() -> Self {
        Self(DEFAULT_STRIPE_BYTES.into())
    }
}

impl StripeSize {
    pub(crate) fn update(&self, bytes: u32) {
        if (1..=MAX_STRIPE_BYTES).contains(&bytes) && bytes.is_multiple_of(BLOCK_SIZE as u32) {
            self.0.store(bytes, Relaxed);
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.0.load(Relaxed).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn o_90_only_a_sensible_stripe_size_is_believed() {
        let size = StripeSize::default();
        [3 << 19, 0, 1000, u32::MAX << 14].into_iter().for_each(|bytes| size.update(bytes));
        assert_eq!(size.bytes(), 3 << 19);
    }
}
