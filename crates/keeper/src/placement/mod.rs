//! Which nodes keep which groups. These are pure functions of the cluster map and a survey.
//!
//! What one member keeps of a group is a *column*. Groups of one kind make a *pool*, and each pool is
//! spread over its nodes by itself, in proportion to their capacities.

mod disks;
mod groups;
mod loads;
#[cfg(test)]
pub(crate) mod model;
mod moves;
mod node_state;
mod pools;
mod schemes;
mod spread;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod zone_tests;

pub(crate) use disks::Disks;
pub(crate) use groups::{choose_scheme, regroup};
pub use groups::{first_map, recovered_map};
pub(crate) use moves::{Stall, Stranded, begin_moves, stranded};
pub(crate) use node_state::NodeState;
pub(crate) use pools::bulk_census;
pub(crate) use schemes::{SCHEMES, narrowing, offer_to_share, scheme_for};
pub(crate) use spread::lopsided_domain;
