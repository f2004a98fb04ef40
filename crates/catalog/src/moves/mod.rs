//! Moves a range of positions to another shard while it is being written.
//!
//! `journal/moves-by-files.md` has the alternatives and the measurements.

mod balance;
mod copy;
pub(crate) mod gauge;
mod median;
pub(crate) mod mover;
mod plan;

use keelhaul_model::ShardId;

use self::gauge::{Load, Loads, Reading};
use self::mover::{Mover, Step};
use crate::client::router::Router;
use crate::{Error, Result};

/// Moves key ranges between shards. Get it from [`Catalog::moves`](crate::Catalog::moves).
///
/// The map says which move is under way. All else about it is in the two shards, so any process
/// can take the next [`Step`], several may try at once, and one may stop or be paused anywhere.
/// No step rests on a clock, or on being the only mover. Three rules make that so:
///
/// 1. Once the move has begun, the source logs every change to the range, in the command that
///    makes it. A copy that was made after that moment, and then the whole log, give the range.
/// 2. The destination has a record of how far the copy and the log have come. Every delivery is a
///    compare-and-swap on that record, so each is made once, and in order.
/// 3. The source gives the range up only if the whole log has been delivered, and the destination
///    takes it only after that. So there is never a second owner.
#[derive(Clone, Copy)]
pub struct Moves<'a>(pub(crate) &'a Router);

impl Moves<'_> {
    /// Puts the next move that the map's shards call for into the map. Says whether there is one.
    pub async fn plan(self) -> Result<bool> {
        plan::plan(self.0).await
    }

    /// Asks every shard how large and how busy its parts are.
    pub async fn gauge(self) -> Result<Reading> {
        let map = self.0.maps.latest().await;
        gauge::read(self.0, &map).await
    }

    /// Like [`Self::plan`], for a move that evens out `loads`, to one of the shards that are `able`. A shard that has no more than
    /// `least` counts as light, however little the others have.
    pub async fn plan_by(self, loads: &Loads, least: Load, able: &[ShardId]) -> Result<bool> {
        plan::even_out(self.0, loads, least, able).await
    }

    /// Fails with [`Error::Invalid`] if the destination of the move in this process's map is refused.
    pub async fn check_destination(self) -> Result<()> {
        let (maps, map) = (&self.0.maps, self.0.maps.latest().await);
        let Some(plan) = &map.range_move else { return Ok(()) };
        match Mover::new(maps, &map, plan)?.claim_destination().await {
            Ok(_) | Err(Error::Conflict) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Takes the next step of the move in this process's map, if there is one.
    pub async fn advance(self) -> Result<Option<Step>> {
        let (maps, map) = (&self.0.maps, self.0.maps.latest().await);
        let Some(plan) = &map.range_move else { return Ok(None) };
        match Mover::new(maps, &map, plan)?.advance().await {
            Err(Error::Conflict) => maps.refresh().await.map(|_| Some(Step::Overtaken)),
            step => step.map(Some),
        }
    }
}
