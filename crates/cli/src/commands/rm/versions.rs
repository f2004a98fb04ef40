//! Removing versions for good.

use std::pin::{Pin, pin};

use anyhow::Context;
use futures::stream::{self, Peekable};
use futures::{Stream, StreamExt, TryStreamExt, future};
use keelhaul_client::{Client, ErrorKind, Key, Result, VersionEntry, VersionOptions};

use super::{Args, run_jobs};
use crate::remote::{Url, output};

/// How many of one name's old versions are removed at a time.
const AT_ONCE: usize = 16;

pub(super) async fn remove_one(client: &Client, args: Args, version: u64) -> anyhow::Result<()> {
    let (url, key) = (args.url, args.idempotency_key.map(Key::new));
    url.expect_object()?;
    let removed = client.remove_version(&url.bucket, &url.name, version, key).await;
    if removed.with_context(|| url.clone())?.found || args.force {
        return Ok(());
    }
    Err(keelhaul_model::Error::from(ErrorKind::VersionGone)).context(url)
}

pub(super) async fn remove_all(client: &Client, args: &Args) -> anyhow::Result<()> {
    let (url, folder, patterns) = (&args.url, args.url.folder(), &args.patterns);
    if !args.recursive {
        url.expect_object()?;
    }
    let list = |prefix, exact| {
        client.list_versions(&url.bucket, VersionOptions { prefix, exact, ..Default::default() })
    };
    let entries = url.covered(client, args.recursive, |name, is_folder| list(name, !is_folder));
    let entries = entries.try_filter(|entry| {
        future::ready(
            patterns.admit(entry.name.strip_prefix(&folder.name).unwrap_or(url.base_name())),
        )
    });
    let entries = pin!(entries.peekable());
    let names = stream::try_unfold(entries, |mut entries| async {
        let next = next_name(entries.as_mut()).await.with_context(|| url.clone())?;
        anyhow::Ok(next.map(|(name, ids)| ((url.with_name(name), ids), entries)))
    });
    if args.dry_run {
        let print = |(url, _)| future::ready(output::line(url).map_err(Into::into));
        return names.try_for_each(print).await;
    }
    let count = run_jobs(names.map_ok(|(url, ids)| remove_name(client.clone(), url, ids))).await?;
    if count > 0 || args.recursive || args.force {
        return Ok(());
    }
    Err(keelhaul_model::Error::from(ErrorKind::NotFound)).context(url.clone())
}

/// A name, and the ids of its versions and markers, newest first.
async fn next_name(
    mut entries: Pin<&mut Peekable<impl Stream<Item = Result<VersionEntry>>>>,
) -> Result<Option<(String, Vec<u64>)>> {
    let Some(VersionEntry { name, object, .. }) = entries.try_next().await? else {
        return Ok(None);
    };
    let mut ids = Vec::from_iter(object.map(|it| it.id()));
    let is_of_name = |next: &Result<VersionEntry>| next.as_ref().map_or(true, |it| it.name == name);
    while let Some(entry) = entries.as_mut().next_if(is_of_name).await {
        ids.extend(entry?.object.map(|it| it.id()));
    }
    Ok(Some((name, ids)))
}

/// The latest goes last, or an older one would become current in its place, and stay if it is locked.
async fn remove_name(client: Client, url: Url, ids: Vec<u64>) -> anyhow::Result<()> {
    let remove = |id| client.remove_version(&url.bucket, &url.name, id, None);
    let (latest, older) = ids.split_at(ids.len().min(1));
    for some in older.rchunks(AT_ONCE).chain([latest]) {
        let removals: Vec<_> = some.iter().copied().map(remove).collect();
        future::try_join_all(removals).await.with_context(|| url.clone())?;
    }
    Ok(())
}
