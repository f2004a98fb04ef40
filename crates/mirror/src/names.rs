//! The two ways in which a mirror learns which names to look at: the feed, and lists.

use std::time::Duration;

use futures::stream::{self, BoxStream, Peekable};
use futures::{StreamExt, TryStreamExt, future};
use keelhaul_client::{ChangePage, Client, Entry, ListOptions, ObjectInfo};
use tokio::time::Instant;

use crate::error::{Error, Result};
use crate::route::{Folder, Route};

/// How long a request waits for a change. While nothing changes, the lag is up to twice this.
const FEED_WAIT: Duration = Duration::from_millis(250);

/// Names within a folder, in order, each with its object.
pub(crate) type Names = BoxStream<'static, Result<(String, Option<ObjectInfo>)>>;

/// The pages after `cursor`, each with the time at which it was asked for. It goes on after an error, and
/// without a shard that is down.
pub(crate) fn feed(
    client: Client,
    folder: Folder,
    cursor: String,
) -> BoxStream<'static, keelhaul_client::Result<(ChangePage, Instant)>> {
    let next = |(client, folder, cursor): (Client, Folder, String)| async move {
        let asked = Instant::now();
        let page =
            client.reachable_changes(&folder.bucket, &folder.prefix, &cursor, FEED_WAIT).await;
        let cursor = page.as_ref().map_or(cursor, |it| it.cursor.clone());
        Some((page.map(|it| (it, asked)), (client, folder, cursor)))
    };
    stream::unfold((client, folder, cursor), next).boxed()
}

/// The names after `after` that a full comparison looks at.
pub(crate) fn all(source: &Client, dest: &Client, route: &Route, after: &str) -> Names {
    let wanted = list(source, &route.source, after, Error::Source);
    match route.deletes {
        true => union(wanted, list(dest, &route.dest, after, Error::Dest)),
        false => wanted,
    }
}

pub(crate) fn list(
    client: &Client,
    folder: &Folder,
    after: &str,
    side: fn(keelhaul_client::Error) -> Error,
) -> Names {
    // An object may have the folder's own name, which within the folder is empty.
    let start_after = if after.is_empty() { String::new() } else { folder.full_name(after) };
    let prefix = folder.prefix.clone();
    let options = ListOptions { prefix: prefix.clone(), start_after, ..ListOptions::default() };
    let within = move |Entry { name, object }| {
        future::ok(name.strip_prefix(&prefix).map(str::to_owned).zip(object.map(Some)))
    };
    client.list(&folder.bucket, options).try_filter_map(within).map_err(side).boxed()
}

/// A name that is only `found` has no object to copy.
fn union(wanted: Names, found: Names) -> Names {
    let next = |(mut wanted, mut found): (Peekable<Names>, Peekable<Names>)| async move {
        let heads = tokio::join!(
            std::pin::Pin::new(&mut wanted).peek(),
            std::pin::Pin::new(&mut found).peek()
        );
        let (is_wanted, is_found) = match heads {
            (Some(Ok((a, _))), Some(Ok((b, _)))) => (a <= b, b <= a),
            (Some(Err(_)), _) | (_, None) => (true, false),
            _ => (false, true),
        };
        let extra =
            if is_found { found.try_next().await?.map(|(name, _)| (name, None)) } else { None };
        let item = if is_wanted { wanted.try_next().await? } else { extra };
        Ok(item.map(|item| (item, (wanted, found))))
    };
    stream::try_unfold((wanted.peekable(), found.peekable()), next).boxed()
}
