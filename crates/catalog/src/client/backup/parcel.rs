//! The records that a large salvage leaves where they are.
//!
//! A *parcel* is one range's part of a store that a member has set aside. The salvage's file only says where each
//! is, and the members' [couriers](super::courier) check and load them. So no record passes through `recover`.

use std::collections::BTreeMap;

use bytes::Bytes;
use keelhaul_model::GroupId;
use keelhaul_model::chunk::Scheme;
use keelhaul_model::cluster::Shard;
use prost::Message;

use super::conversion::Conversion;
use super::error::BackupError;
use super::loader::Loader;
use super::work::Progress;
use crate::map::Maps;
use crate::map::routes::Range;
use crate::transport::Query;
use crate::transport::recovery::{Carried, Contents, Destination, Job, Request, Visit};

/// The key of each parcel's row in a salvage. No shard has it.
pub(super) const PARCEL: Bytes = Bytes::from_static(b"Mparcel");

/// Those that have been reached, by address.
pub(super) type Holders = BTreeMap<String, Visit>;

/// Where one copy of a shard is set aside.
pub struct Home {
    /// The member whose copy it is.
    pub member: Visit,
    /// The first of the holders.
    pub holder: Visit,
    /// The number that they keep it under.
    pub store: u64,
    /// The addresses of all that have the same keys.
    pub holders: Vec<String>,
}

#[derive(Clone, PartialEq, Message)]
pub(super) struct Parcel {
    #[prost(message, required, tag = "1")]
    contents: Contents,
    #[prost(string, repeated, tag = "2")]
    pub(super) holders: Vec<String>,
    #[prost(uint64, tag = "3")]
    pub(super) objects: u64,
    /// Of each group that a record names, and that the map lacks.
    #[prost(btree_map = "uint32, int32", tag = "4")]
    schemes: BTreeMap<u32, i32>,
}

impl Parcel {
    /// Has a holder read all of `contents`, so that damage is found while another copy can still be chosen.
    pub(super) async fn check(
        home: &Home,
        contents: Contents,
        known_groups: u32,
        progress: &Progress,
    ) -> Result<Self, BackupError> {
        let job = Job { contents: contents.clone(), known_groups, ..Job::default() };
        let (objects, Carried { schemes, .. }) = commission(&home.holder, job, progress).await?;
        Ok(Self { contents, holders: home.holders.clone(), objects, schemes })
    }

    pub(super) fn schemes(&self) -> impl Iterator<Item = (GroupId, Scheme)> {
        self.schemes
            .iter()
            .map(|(id, it)| (GroupId(*id), Scheme::try_from(*it).unwrap_or_default()))
    }

    /// Has a holder load what belongs to `range`, going on from `conversion`.
    ///
    /// If one fails, the next begins again. It has the same keys, so it overwrites all that the first had written.
    pub(super) async fn deliver(
        &self,
        maps: &Maps,
        holders: &Holders,
        (range, shard): (&Range, &Shard),
        Conversion { rules, carried, .. }: &Conversion,
        progress: &Progress,
    ) -> Result<Carried, BackupError> {
        let start = self.contents.start.clone().max(range.start.clone());
        let end = [self.contents.end.clone(), range.end.clone().map(Bytes::from)]
            .into_iter()
            .flatten()
            .min();
        if end.as_ref().is_some_and(|end| *end <= start) {
            return Ok(carried.clone());
        }
        // No key is in this span, but the shard has to look.
        let nothing = Query::span(Bytes::new(), Bytes::from_static(&[0]), None);
        let max_file_bytes = range.shard.read(nothing, &mut maps.retry()).await?.max_file_bytes;
        let mut failures = Vec::new();
        for address in &self.holders {
            let Some(holder) = holders.get(address) else {
                failures.push(format!("nothing answers at {address}"));
                continue;
            };
            let destination = Destination {
                generation: rules.leap,
                shard: shard.clone(),
                range_start: range.start.clone(),
                guard: Loader::take_over(maps, range, rules.leap).await?.guard,
                states: rules.states.iter().map(|(id, state)| (id.0, *state)).collect(),
                carried: carried.clone(),
                max_file_bytes: max_file_bytes.unwrap_or(0),
                timeout_ms: maps.options.timeout.as_millis() as u64,
            };
            let contents =
                Contents { start: start.clone(), end: end.clone(), ..self.contents.clone() };
            let job = Job { contents, destination: Some(destination), ..Job::default() };
            match commission(holder, job, progress).await {
                Ok((_, carried)) => return Ok(carried),
                Err(why) => failures.push(why.to_string()),
            }
        }
        let failures = failures.join("; ");
        Err(BackupError::Member(format!(
            "no member that has the salvage for shard {} loads it: {failures}",
            shard.id
        )))
    }
}

/// Has `holder` do `job`, and also says how many objects that was. One that fails takes its own out of `progress`.
async fn commission(
    holder: &Visit,
    job: Job,
    progress: &Progress,
) -> Result<(u64, Carried), BackupError> {
    let (id, mut job, mut counted) = (Some(rand::random()), Some(Box::new(job)), 0);
    loop {
        let request = Request { job: job.take(), job_id: id, ..Request::default() };
        let account = holder.ask(&request).await.map_err(|why| {
            progress.take_back(counted);
            BackupError::Member(format!("{}: {why}", holder.account.name))
        })?;
        let report = account.report.ok_or_else(|| {
            BackupError::Member(format!("{} runs an earlier version", holder.account.name))
        })?;
        progress.add(report.objects.saturating_sub(counted));
        counted = report.objects.max(counted);
        if let Some(carried) = report.outcome {
            return Ok((counted, carried));
        }
    }
}
