//! Finds the chunks of a group that are short of copies, while clients go on writing to it.
//!
//! Two things make that cheap and truthful. Differences are nearly always recent, so digests are
//! used to find a time before which there are none, and of the later chunks only those are listed
//! that are near a difference. And a seal
//! that is on its way looks just like a missing copy, so a suspect gets a second look.

use std::time::Duration;

use futures::future::try_join_all;
use keelhaul_model::Error;
use keelhaul_model::chunk::{GroupDigest, Status};
use keelhaul_model::column::Holder;

use crate::storage_admin::StorageAdmin;
use crate::survey::digest_of;
use crate::walk::{Copies, Detail, Unheard, Walk};

/// How far back to look for agreement, before comparing everything.
const AGES_MS: [u64; 5] = [5_000, 30_000, 300_000, 3_600_000, 86_400_000];

/// More suspects than this in one stretch are not seals on their way.
const MAX_IN_FLIGHT: usize = 256;

pub(crate) struct Comparison<'a> {
    walk: Walk<'a>,
    /// The holders did not differ in the last stretch, so they may well not in the next.
    were_alike: bool,
}

/// The latest time, some way before `latest_ms`, at which the digests of the older chunks show that
/// those `are_whole`.
pub(crate) async fn whole_until(
    storage: &StorageAdmin,
    holders: &[Holder],
    latest_ms: u64,
    are_whole: impl Fn(&[(Holder, GroupDigest)]) -> bool,
) -> Option<u64> {
    for skip_from_ms in AGES_MS.map(|age| latest_ms.saturating_sub(age)) {
        let older = |holder: Holder| Status {
            digests: true,
            columns: vec![holder.column.id()],
            skip_from_ms,
            skip_to_ms: u64::MAX,
            ..Status::default()
        };
        let digest = async |&holder: &Holder| {
            let status = storage.status(holder.node, older(holder)).await?;
            Ok::<_, Error>((holder, digest_of(&status, holder.column)))
        };
        if are_whole(&try_join_all(holders.iter().map(digest)).await.ok()?) {
            return Some(skip_from_ms);
        }
    }
    None
}

impl<'a> Comparison<'a> {
    /// It begins where the older chunks are [whole](whole_until).
    pub(crate) async fn start(
        storage: &'a StorageAdmin,
        holders: &'a [Holder],
        latest_ms: u64,
        are_whole: impl Fn(&[(Holder, GroupDigest)]) -> bool,
    ) -> Self {
        Self::since(storage, holders, whole_until(storage, holders, latest_ms, are_whole).await)
    }

    pub(crate) fn since(
        storage: &'a StorageAdmin,
        holders: &'a [Holder],
        from_ms: Option<u64>,
    ) -> Self {
        Self { walk: Walk::new(storage, holders, from_ms.unwrap_or(0)), were_alike: false }
    }

    /// See [`Walk::sparing`].
    pub(crate) fn sparing(self, unheard: &'a Unheard) -> Self {
        Self { walk: self.walk.sparing(unheard), ..self }
    }

    /// The chunks of the next stretch that are `short`, and if they are few, still are after `pause`.
    /// One that every holder has, undamaged, must not be.
    pub(crate) async fn next(
        &mut self,
        short: impl Fn(&Copies) -> bool,
        pause: Duration,
    ) -> Result<Option<Vec<Copies>>, Error> {
        if self.were_alike {
            self.walk.skip_alike().await;
        }
        let Some(mut suspects) = self.walk.next().await? else { return Ok(None) };
        let holders = self.walk.heard().count();
        self.were_alike = suspects.iter().all(|copies| copies.held.len() == holders);
        suspects.retain(&short);
        if (1..=MAX_IN_FLIGHT).contains(&suspects.len()) {
            suspects = self.look_again(&suspects, short, pause).await?;
        }
        Ok(Some(suspects))
    }

    /// Those of `suspects` that are still `short` after `pause`.
    pub(crate) async fn look_again(
        &self,
        suspects: &[Copies],
        short: impl Fn(&Copies) -> bool,
        pause: Duration,
    ) -> Result<Vec<Copies>, Error> {
        tokio::time::sleep(pause).await;
        let mut suspects = self.walk.revisit(suspects, Detail::Brief).await?;
        suspects.retain(short);
        Ok(suspects)
    }

    /// All that the nodes know of these chunks, which is needed to copy them.
    pub(crate) async fn describe(&self, chunks: &[Copies]) -> Result<Vec<Copies>, Error> {
        self.walk.revisit(chunks, Detail::Full).await
    }
}
