//! Posts a bucket's changes to a receiver, as S3's events: each at least once, and in order for each name.
//! To the cluster it is only a client.

mod event;
mod metrics;
mod notifier;
mod outbox;
mod receiver;
mod source;

pub use metrics::Metrics;
pub use notifier::{Error, Notifier, Options, forget};
pub use receiver::{Endpoint, Receiver};
