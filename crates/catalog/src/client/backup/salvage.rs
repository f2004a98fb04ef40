//! Makes a backup of what the members of an ended generation still have.
//!
//! The root's map may be from any time, so it does not say who has a name. The guards do. Ranges are
//! only ever split, so a name belongs to the guard with the nearest start at or below it. Of several
//! with that start, the one with the highest epoch has it. A move gives both its ends one epoch, and
//! then the end that has not given the range up has it.

use std::collections::{BTreeMap, HashSet};
use std::io::Write;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::chunk::Owner;
use keelhaul_model::cluster::{ClusterMap, KeyRange, Restored};
use keelhaul_model::{Epoch, ShardId, now_ms};
use tokio::sync::mpsc;

use super::buckets::Buckets;
use super::file::{Row, Writer};
use super::loader::is_loading;
use super::parcel::{Home, PARCEL, Parcel};
use super::part::{Pages, Part, Standing};
use super::work::{Progress, on_any_thread};
use super::{Backup, BackupError};
use crate::evaluate::Effect;
use crate::format::guard::Guard;
use crate::format::keys::{MAP, MAP_EPOCH, MoveKeys, Space};
use crate::format::records::{Arrival, Bucket};
use crate::format::{self, decode};
use crate::map::rows::Head;
use crate::transport::Query;
use crate::transport::recovery::Visit;
use crate::transport::remote::protocol::{self, Found};

/// So many partitions are read at once, or one for each range if that is more.
const LEAST_PARALLEL: usize = 8;

/// What survives of a catalog.
pub struct Salvage {
    /// The latest that a member of the root has, or else the backup's.
    pub map: ClusterMap,
    root: Root,
    ranges: Vec<Part>,
}

/// How far a member's shard has been given keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Filling {
    /// It has no range.
    Empty,
    /// It has only part of a load.
    Loading,
    /// It has a range that may have served.
    Filled,
}

/// Where the buckets are known from.
enum Root {
    Member(Box<Part>),
    Backup(Buckets),
}

impl Salvage {
    /// `members` are the best of each shard, and of each creation of it, with the better ones later.
    /// There is nothing to salvage unless one of them has a cluster map.
    pub async fn of(members: &[Visit]) -> Result<Option<Self>, BackupError> {
        let maps = try_join_all(members.iter().map(Self::map_of)).await?;
        let roots = maps.into_iter().zip(members).filter_map(|(map, member)| Some((map?, member)));
        let Some((map, root)) = roots.max_by_key(|(map, _)| map.epoch) else { return Ok(None) };
        Self::with_root(map, Root::Member(Box::new(Part::whole(root))), members).await.map(Some)
    }

    /// For when the root is lost: what the other shards have, under the map and the buckets of `backup`.
    pub async fn beside(
        backup: &Backup<()>,
        members: &[Visit],
    ) -> Result<Option<Self>, BackupError> {
        let root = Root::Backup(backup.buckets.clone());
        let salvage = Self::with_root(backup.map.clone(), root, members).await?;
        Ok(Some(salvage).filter(|it| !it.ranges.is_empty()))
    }

    async fn with_root(
        map: ClusterMap,
        root: Root,
        members: &[Visit],
    ) -> Result<Self, BackupError> {
        let mut claims = try_join_all(members.iter().map(claims))
            .await?
            .into_iter()
            .flatten()
            .collect::<Vec<_>>();
        claims.extend(unguarded_arrivals(&map, members).await?);
        claims.sort_by_key(|it| (it.guard.epoch, it.standing));
        let winners = BTreeMap::from_iter(claims.into_iter().map(|it| (it.start.clone(), it)));
        let ends = Vec::from_iter(winners.keys().skip(1).cloned().map(Some).chain([None]));
        let ranges = winners.into_values().zip(ends).map(|(part, end)| Part { end, ..part });
        Ok(Self { map, root, ranges: ranges.collect() })
    }

    /// The cluster map that `member` has, if it is one of the root's.
    pub async fn map_of(member: &Visit) -> Result<Option<ClusterMap>, BackupError> {
        let Some(head) = format::decode_value::<Head>(&value(member, MAP_EPOCH).await?)? else {
            return Ok(None);
        };
        let found = member.read(Query::keys(head.keys())).await.map_err(BackupError::Member)?;
        Ok(head.map_in(&Vec::from_iter(found.values.into_iter().map(|it| it.bytes)))?)
    }

    /// How far `member` has been given keys.
    pub async fn filling_of(member: &Visit) -> Result<Filling, BackupError> {
        let guards = guards(member).await?;
        Ok(match guards.iter().any(|(_, guard)| may_have_served(member, guard)) {
            true => Filling::Filled,
            false if guards.is_empty() => Filling::Empty,
            false => Filling::Loading,
        })
    }

    /// Whether a salvage that lacks `effect` may lack a revocation, or a change of a bucket's settings.
    pub fn may_restrict(effect: &Effect) -> bool {
        matches!(effect, Effect::Put(key, _) if *key == MAP || key.first() == Some(&(Space::Settings as u8)))
    }

    /// Those to which the map gives a range that no guard has as of then.
    pub fn shards_that_lack_ranges(&self) -> impl Iterator<Item = ShardId> {
        let covers = |part: &Part, range: &KeyRange| {
            part.start == range.start && part.guard.epoch >= range.epoch
        };
        let ranges = self.map.ranges.iter();
        ranges
            .filter(move |range| !self.ranges.iter().any(|part| covers(part, range)))
            .map(|it| it.shard)
    }

    /// The members that have been given a range by a later move than any that the map knows of.
    pub fn ahead_of_the_map(&self) -> impl Iterator<Item = &Visit> {
        let is_later = |part: &&Part| self.map.ranges.iter().all(|it| it.epoch < part.guard.epoch);
        self.ranges.iter().filter(is_later).map(|part| &part.member)
    }

    /// How many objects are in buckets that the root has lost, and the first of them.
    pub async fn orphans(&self) -> Result<(u64, Option<Owner>), BackupError> {
        let buckets = HashSet::from_iter(self.buckets().await?.iter().map(|bucket| bucket.id));
        let counts = try_join_all(self.ranges.iter().map(|it| it.orphans(&buckets))).await?;
        Ok(counts.into_iter().fold((0, None), |sum, it| (sum.0 + it.0, sum.1.or(it.1))))
    }

    async fn buckets(&self) -> Result<Vec<Bucket>, BackupError> {
        let mut buckets = Vec::new();
        let add = |_: &Found, row: protocol::Row| {
            buckets.push(decode(&row.value)?);
            Ok(())
        };
        match &self.root {
            Root::Member(root) => root.each(Space::Bucket, add).await?,
            Root::Backup(known) => buckets.extend(known.current.values()),
        }
        Ok(buckets)
    }

    /// The members whose records it takes.
    pub fn members(&self) -> Vec<&Visit> {
        let mut members = Vec::<&Visit>::new();
        for Part { member, .. } in &self.ranges {
            if !members.iter().any(|it| it.is(member)) {
                members.push(member);
            }
        }
        members
    }

    /// About how much room the records of its objects take in their stores.
    pub async fn bytes(&self) -> Result<u64, BackupError> {
        let gauge = async |part: &Part, space: Space| {
            let found = part.page(space, space.key(&part.start), 0).await?;
            Ok::<_, BackupError>(found.gauge.map_or(0, |it| it.bytes))
        };
        let spaces = |part| [Space::Object, Space::Kept].map(|space| gauge(part, space));
        Ok(try_join_all(self.ranges.iter().flat_map(spaces)).await?.into_iter().sum())
    }

    /// Writes it all as a backup, which also has the receipts. The ranges are read and encoded side by side.
    pub async fn write(&self, out: impl Write, progress: &Progress) -> Result<(), BackupError> {
        self.write_beside(&[], out, progress).await
    }

    /// The same, but the records of the members that have `homes` stay there.
    pub async fn write_beside(
        &self,
        homes: &[Home],
        out: impl Write,
        progress: &Progress,
    ) -> Result<(), BackupError> {
        let start = if homes.is_empty() { Writer::start } else { Writer::start_for_parcels };
        let (mut writer, (pages, mut encoded)) = (start(out)?, mpsc::channel(1));
        if let Root::Backup(known) = &self.root {
            writer.add_all(known.rows())?;
        }
        let append = async {
            while let Some(page) = encoded.recv().await {
                writer.append(page)?;
            }
            Ok(())
        };
        futures::try_join!(self.copy(homes, Pages::Encoded(pages), progress), append)?;
        let restored = Some(Restored { backup_ms: now_ms(), audited: false });
        let mut map = self.map.clone();
        map.keeper.restored = restored;
        writer.add(Row { key: MAP, value: format::encode(&map), age_ms: 0 })?;
        Ok(writer.finish()?)
    }

    async fn copy(
        &self,
        homes: &[Home],
        pages: Pages,
        progress: &Progress,
    ) -> Result<(), BackupError> {
        if let Root::Member(root) = &self.root {
            for space in Buckets::SPACES.into_iter().chain([Space::BucketReceipt]) {
                root.copy(space, &pages).await?;
            }
        }
        let buckets = self.buckets().await?;
        try_join_all(self.ranges.iter().map(|it| it.copy_versioning(&buckets, &pages))).await?;
        let home_of = |part: &Part| homes.iter().find(|it| it.member.is(&part.member));
        let parcels = self.ranges.iter().filter_map(|part| {
            let (home, known_groups) = (home_of(part)?, self.map.groups.len() as u32);
            Some(Parcel::check(home, part.contents(home.store), known_groups, progress))
        });
        let row = |it: &Parcel| Row { key: PARCEL, value: format::encode(it), age_ms: 0 };
        pages.send(try_join_all(parcels).await?.iter().map(row).collect()).await?;

        let ranges = self.ranges.iter().filter(|it| home_of(it).is_none());
        let mut parts =
            Vec::from_iter(ranges.flat_map(|it| it.by_partition(self.map.partitions).enumerate()));
        // The ranges take turns, so that a load finds work for every shard in each stretch of the file.
        parts.sort_by_key(|(turn, _)| *turn);
        let copy = |(_, part): (usize, Part)| {
            let (pages, progress) = (pages.clone(), progress.clone());
            on_any_thread(async move { part.copy_all(&pages, &progress).await })
        };
        let parallel = self.ranges.len().max(LEAST_PARALLEL);
        stream::iter(parts).map(copy).buffer_unordered(parallel).try_collect().await
    }
}

async fn value(member: &Visit, key: Bytes) -> Result<Option<Bytes>, BackupError> {
    let mut found = member.read(Query::keys([key])).await.map_err(BackupError::Member)?;
    Ok(found.values.pop().and_then(|value| value.bytes))
}

/// Each with the start of its range.
async fn guards(member: &Visit) -> Result<Vec<(Bytes, Guard)>, BackupError> {
    let mut guards = Vec::new();
    let add = |_: &Found, row: protocol::Row| {
        guards.push((row.key.slice(1..), decode::<Guard>(&row.value)?));
        Ok(())
    };
    Part::whole(member).each(Space::Guard, add).await?;
    Ok(guards)
}

/// A load that was given up may have left guards, and rows, in a shard that has served since.
fn may_have_served(member: &Visit, guard: &Guard) -> bool {
    let generation = member.account.tenure.generation;
    guard.epoch != Guard::VACANT && !(generation > 0 && is_loading(guard, generation))
}

/// The ranges that `member` has guards for.
async fn claims(member: &Visit) -> Result<Vec<Part>, BackupError> {
    let (guards, mut claims) = (guards(member).await?, Vec::new());
    for (start, guard) in guards.into_iter().filter(|(_, guard)| may_have_served(member, guard)) {
        let standing = if has_leftovers(member, guard.epoch).await? {
            Standing::GivenUp
        } else {
            Standing::Kept
        };
        claims.push(Part { start, guard, standing, ..Part::whole(member) });
    }
    Ok(claims)
}

async fn has_leftovers(member: &Visit, epoch: Epoch) -> Result<bool, BackupError> {
    Ok(value(member, MoveKeys(epoch).leftovers()).await?.is_some())
}

/// A move's destination may survive only as it was before it got its guard. Once the source has removed
/// its own rows, those that had arrived are the best that is left.
async fn unguarded_arrivals(map: &ClusterMap, members: &[Visit]) -> Result<Vec<Part>, BackupError> {
    let mut claims = Vec::new();
    for KeyRange { start, shard, epoch, .. } in &map.ranges {
        for member in members.iter().filter(|it| it.account.author.shard == shard.0) {
            let arrival = value(member, MoveKeys(*epoch).arrival()).await?;
            if format::decode_value::<Arrival>(&arrival)?.is_some_and(|it| it.copied && !it.active)
                && !try_join_all(members.iter().map(|it| has_leftovers(it, *epoch)))
                    .await?
                    .contains(&true)
            {
                // The range's time is not known, so its rows count as new.
                let guard = Guard { epoch: *epoch, offset_ms: i64::MIN, ..Guard::default() };
                let (start, standing) = (start.clone().into(), Standing::Arriving);
                claims.push(Part { start, guard, standing, ..Part::whole(member) });
            }
        }
    }
    Ok(claims)
}
