//! One model of a bucket, and one set of operations, in which all features meet on the same names.
//!
//! - `op` lists the operations and their answers, and `draw` chooses the next.
//! - `terms` is what the bucket's settings have been, and when.
//! - `state` says what each operation does to a name, and what may expire.
//! - `name` keeps every state that a name may be in, and drops those that an answer rules out.
//! - `feature` counts which features have met.
//! - `wire` has what its drivers share.
//!
//! It does no I/O. A *driver* takes each [`Call`] to the product, and brings its [`Answer`] back. A name
//! has one call at a time, and the driver repeats that with its key until it is answered.

mod content;
mod draw;
mod feature;
mod name;
mod op;
mod state;
mod terms;
#[cfg(test)]
mod tests;
mod wire;

pub use self::content::{Content, MOST_BYTES, Sum, content};
pub use self::feature::{Feature, Features};
pub use self::name::Name;
pub use self::op::{Answer, Call, Listed, Op, Seen, Sending, Test, Via};
pub use self::terms::{Bucket, During, Setting, Terms};
