//! The two ways in which a mirror learns which names to look at: the feed, and lists.

use futures::stream::{self, BoxStream, Peekable};
use futures::{StreamExt, TryStreamExt, future};
use keelhaul_client::{Client, Entry, ListOptions, ObjectInfo};
use keelhaul_feed::{Page, Pages};

use crate::error::{Error, Result};
use crate::route::{Folder, Route};

/// Names within a folder, in order, each with its object.
pub(crate) type Names = BoxStream<'static, Result<(String, Option<ObjectInfo>)>>;

/// The pages after `cursor`.
pub(crate) fn feed(
    client: Client,
    Folder { bucket, prefix }: Folder,
    cursor: String,
) -> BoxStream<'static, keelhaul_client::Result<Page>> {
    Pages { client, bucket, prefix, cursor }.into_stream()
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
