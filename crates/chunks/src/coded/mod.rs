//! Chunks that are kept as pieces. `keelhaul-coding` has their format.

mod pool;
mod read;
mod rows;
mod stripe;
mod striper;

pub(crate) use pool::{Reservation, StripePool};
pub use read::DECODING_BYTES;
pub use rows::{Recovery, Rows};
pub(crate) use stripe::{Pieces, Stripe};
pub(crate) use striper::{Batch, Striper};
