//! What a keeper asks of the catalog, in any order, and as early as is allowed.

use std::cell::RefCell;
use std::time::Duration;

use futures::future::join_all;
use keelhaul_catalog::{Catalog, Cursor, Due, Error, Garbage, Indexes, Page, Retention};
use keelhaul_model::chunk::{Chunk, Layout};
use keelhaul_model::cluster::ClusterMap;
use keelhaul_sim::model::{Feature, Features};
use tokio::time::{Instant, sleep};

use super::calls::{Storage, key};
use super::shards::{SHARDS, listed};
use super::{BUCKET, UPLOAD_TIME};
use crate::cluster::operator::POLL;
use crate::cluster::verdict::count;
use crate::kernel;

pub(super) const MOVED: &str = "rules: a step of a move";

const GRACE: Duration = Duration::from_secs(1);
const RETENTION: Retention =
    Retention { brief: Duration::from_secs(3), lasting: Duration::from_secs(3600) };

type Result<T = ()> = std::result::Result<T, Error>;

/// Two keepers work at once, as they may when one has been paused.
pub(super) async fn run(catalog: &Catalog, storage: &Storage, features: &RefCell<Features>) {
    let keeper = async |()| {
        loop {
            let has_moves = features.borrow().contains(&Feature::Moves);
            let done = match kernel::pick(&[0, 0, 0, 1, 1, 2, 2, 3, 4, 5, 6, 7]) {
                0 => expire(catalog).await,
                1 => collect(catalog, storage).await,
                2 => reshard(catalog, has_moves).await,
                3 => end_uploads(catalog).await,
                4 => sweep(catalog, storage).await,
                5 => catalog
                    .purge(RETENTION)
                    .await
                    .and(catalog.feeds().trim(20 * POLL).await)
                    .map(drop),
                6 => catalog.count_usage().await,
                _ => raise_fences(catalog).await,
            };
            done.inspect_err(|error| tracing::debug!("a chore fails: {error}")).ok();
            sleep(POLL.mul_f64(kernel::fraction() / 2.0)).await;
        }
    };
    join_all([(); 2].map(keeper)).await;
}

async fn scan<T>(page: impl AsyncFn(Cursor) -> Result<Page<T>>) -> Result<Vec<T>> {
    let (mut all, mut next) = (Vec::new(), Some(Cursor::default()));
    while let Some(cursor) = next {
        let page = page(cursor).await?;
        all.extend(page.items);
        next = page.next;
    }
    Ok(all)
}

async fn expire(catalog: &Catalog) -> Result {
    for range in &catalog.refresh_map().await?.ranges {
        let mut indexes = Indexes::open(catalog, range, BUCKET).await?;
        let rules = catalog.buckets().expiry_rules(BUCKET).await?;
        if !indexes.suit(&rules) {
            indexes.follow(&rules).await?;
        }
        indexes.build(&rules).await?;
        for rule in &rules {
            if let Due::Now(entries, _) = indexes.due(rule, None).await? {
                indexes.expire(entries, RETENTION).await?;
            }
        }
    }
    Ok(())
}

async fn collect(catalog: &Catalog, storage: &Storage) -> Result {
    let chunks = |it: &Layout| Vec::from_iter(it.extents.iter().filter_map(|it| it.chunk));
    let notes: Vec<Garbage> = scan(async |at| catalog.scanner().garbage(&at).await).await?;
    let collect = async |note: &[Garbage]| {
        let doomed = chunks(&note[0].layout);
        let uploads = Vec::from_iter(doomed.iter().filter_map(|it| it.id?.upload));
        let needed = match note[0].version {
            Some(_) => catalog.collector().remove_notes(note).await.map(|()| Vec::new())?,
            None => catalog.collector().collect(note, &uploads).await?,
        };
        let needed: Vec<Chunk> = needed.iter().flat_map(chunks).collect();
        doomed.iter().filter(|it| !needed.contains(it)).for_each(|it| storage.delete(it));
        Ok(())
    };
    let due = notes.chunks(1).filter(|it| it[0].age >= GRACE);
    join_all(due.map(collect)).await.into_iter().collect()
}

/// Any chunk may be taken for an orphan, and must survive that if it is none.
async fn sweep(catalog: &Catalog, storage: &Storage) -> Result {
    let suspect = async |(owner, chunk, _)| catalog.collector().suspect(&owner, chunk).await;
    join_all(storage.some().into_iter().map(suspect)).await.into_iter().collect()
}

async fn end_uploads(catalog: &Catalog) -> Result {
    let checkpoints = scan(async |at| catalog.scanner().checkpoints(&at).await).await?;
    for seen in checkpoints.iter().filter(|it| it.age >= GRACE) {
        catalog.collector().expire_checkpoint(seen).await?;
    }
    let uploads = scan(async |at| catalog.scanner().multiparts(&at).await).await?;
    for seen in uploads.iter().filter(|it| it.has_ended || it.age >= UPLOAD_TIME) {
        catalog.collector().clear_multipart(seen).await?;
    }
    Ok(())
}

/// Takes some steps of a move. Once there is none to make, a shard joins or begins to leave.
async fn reshard(catalog: &Catalog, may_begin: bool) -> Result {
    let mut map = ClusterMap::clone(&*catalog.refresh_map().await?);
    if catalog.moves().plan().await? {
        while catalog.moves().advance().await?.is_some() && kernel::chance(0.9) {
            count(MOVED);
        }
    } else if may_begin {
        let id = kernel::pick(&Vec::from_iter(1..SHARDS));
        match map.shards.iter_mut().find(|it| it.id.0 == id) {
            Some(shard) => shard.leaving = !shard.leaving,
            None => map.shards.push(listed(id)),
        }
        catalog.update_map(map).await?;
    }
    Ok(())
}

/// None of these may disturb a call.
async fn raise_fences(catalog: &Catalog) -> Result {
    catalog.raise_audit_fence(&*catalog.refresh_map().await?).await?;
    catalog.fence_revoked(Instant::now() + POLL).await?;
    let other = keelhaul_catalog::BucketName { name: "other", ..BUCKET };
    catalog.buckets().refuse_change(other, key("refused".into())).await.map(drop)
}
