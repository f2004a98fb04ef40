//! What the mirror and the notifier share. Each follows a bucket's feed, does work that ends in any order,
//! and keeps in the cluster a place before which all has ended.

mod pages;
mod row;
mod trail;

pub use pages::{Page, Pages, cursor_from_now};
pub use row::{Row, decode, encode};
pub use trail::{Ticket, Trail};

/// The Unix time just before `time`.
pub fn ms_before(time: tokio::time::Instant) -> u64 {
    keelhaul_model::now_ms().saturating_sub(time.elapsed().as_millis() as u64 + 1)
}
