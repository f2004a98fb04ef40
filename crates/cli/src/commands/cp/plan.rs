//! Works out what goes where.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use futures::stream::{self, BoxStream, StreamExt};
use futures::{TryStreamExt, future};
use keelhaul_client::{Client, Entry, ErrorKind, ListOptions};
use tokio::sync::mpsc;

use crate::remote::Location::{self, Local, Remote, Standard};
use crate::remote::{Patterns, Url};

/// One source, and exactly where its copy goes.
pub(crate) struct Pair {
    pub(crate) source: Location,
    pub(crate) dest: Location,
}

/// The outer error ends the whole copy. The inner one is about a single file or object.
type Pairs = BoxStream<'static, anyhow::Result<anyhow::Result<Pair>>>;

/// How far the walk of a folder may get ahead of the uploads.
const WALK_AHEAD: usize = 1024;

/// What a recursive copy takes from under its folder.
#[derive(Clone)]
pub(super) struct Tree {
    pub(super) patterns: Patterns,
    pub(super) follows_links: bool,
    /// The copies go to another cluster, so none can replace a source.
    pub(super) are_apart: bool,
}

/// Where each source goes: a single one to `dest`, and several into it, under their own names.
pub(super) fn roots(mut sources: Vec<Location>, dest: Location) -> anyhow::Result<Vec<Pair>> {
    if sources.len() == 1 {
        return Ok(vec![Pair { source: sources.remove(0), dest }]);
    }
    let mut names = HashSet::new();
    let root = |source: Location| {
        let name = match &source {
            Remote(url) => url.name.trim_end_matches('/').rsplit('/').next(),
            Local(path) => path.file_name().and_then(|name| name.to_str()),
            Standard => None,
        };
        let name = name.filter(|name| !name.is_empty());
        let name = name.with_context(|| format!("the copy of {source} needs a name in {dest}"))?;
        ensure!(names.insert(name.to_owned()), "two sources have the name of {source}");
        let dest = match &dest {
            Remote(url) => Remote(url.folder().join(name)),
            Local(path) if path.is_dir() || !path.exists() => {
                let dest = Location::under(path, name).with_context(|| source.to_string())?;
                // It could lead to where another source goes, now or once that has been copied.
                ensure!(!path.join(name).is_symlink(), "cannot copy {source} to {dest}, a link");
                dest
            }
            _ => bail!("several sources need a folder to go into, and {dest} is not one"),
        };
        Ok(Pair { source, dest })
    };
    sources.into_iter().map(root).collect()
}

/// Fails if the tree that one of `roots` is copied to holds another's source, which could then be
/// replaced before it had been read.
pub(super) fn expect_apart(roots: &[Pair]) -> anyhow::Result<()> {
    let mut folders = HashMap::new();
    for Pair { source, dest } in roots {
        if let Remote(url) = dest {
            folders.insert((&*url.bucket, &*url.name), source);
        }
    }
    for Pair { source, .. } in roots {
        let Remote(url) = source else { continue };
        for (end, _) in url.name.match_indices('/') {
            if let Some(other) = folders.get(&(&url.bucket, &url.name[..end]))
                && *other != source
            {
                bail!("cannot copy {other} over {source}, which is also a source");
            }
        }
    }
    Ok(())
}

/// A copy of one file or object. If `dest` is a folder, the copy keeps the source's name.
pub(super) fn one(Pair { source, dest }: Pair) -> anyhow::Result<Pair> {
    let name = match &source {
        Remote(url) => {
            ensure!(!url.name.is_empty(), "{url} is a bucket: use -r");
            Some(url.base_name())
        }
        Local(path) => {
            ensure!(!path.is_dir(), "{source} is a folder: use -r");
            path.file_name().and_then(|name| name.to_str())
        }
        Standard => None,
    };
    let name = name.with_context(|| format!("the copy of {source} needs a name in {dest}"));
    let dest = match dest {
        Remote(url) if url.is_folder() => Remote(url.join(name?)),
        Local(path) if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") => {
            Location::under(&path, name?).with_context(|| source.to_string())?
        }
        // As `cp` does, write to the file that a link leads to, and leave the link.
        Local(path) if path.is_file() => Local(path.canonicalize().unwrap_or(path)),
        dest => dest,
    };
    Ok(Pair { source, dest })
}

/// The copies that `roots` stand for, found while the first are being made.
pub(super) fn all(client: Client, roots: Vec<Pair>, tree: Option<Tree>, has_key: bool) -> Pairs {
    let expand = move |root| expand(client.clone(), root, tree.clone(), has_key);
    let pairs = stream::iter(roots).then(expand).try_flatten();
    let in_doubt = move |error: anyhow::Error| {
        let is_of_a_list = error.is::<keelhaul_client::Error>();
        unless_resent(error, has_key && is_of_a_list)
    };
    pairs.map_err(in_doubt).boxed()
}

/// A key is scoped to one name (O-15), so without the names nothing tells what became of it.
pub(super) fn unless_resent(error: anyhow::Error, has_key: bool) -> anyhow::Error {
    let doubt = "an earlier run with this key may have found what this one could not";
    if has_key { anyhow!("{}: {doubt}: {error:#}", ErrorKind::OutcomeUnknown) } else { error }
}

async fn expand(
    client: Client,
    root: Pair,
    tree: Option<Tree>,
    has_key: bool,
) -> anyhow::Result<Pairs> {
    let alone = |root| Ok(stream::iter([Ok(one(root))]).boxed());
    let Some(Tree { patterns, follows_links, are_apart }) = tree else { return alone(root) };
    match (&root.source, &root.dest) {
        (Local(folder), Remote(url)) if folder.is_dir() => {
            // With a slash or a dot at its end, a link would pass for its folder.
            if !follows_links && folder.components().as_path().is_symlink() {
                let refusal = anyhow!("{} is a link, and is left where it is", root.source);
                return Ok(stream::iter([Ok(Err(refusal))]).boxed());
            }
            Ok(walk(folder.clone(), url.folder(), patterns, follows_links))
        }
        (Remote(url), dest @ (Local(_) | Remote(_))) => match look_at(&client, url).await? {
            Found::Nothing if patterns.is_empty() => {
                let missing = anyhow!(keelhaul_model::Error::from(ErrorKind::NotFound));
                let missing = unless_resent(missing.context(url.clone()), has_key);
                Ok(stream::iter([Ok(Err(missing))]).boxed())
            }
            Found::Nothing | Found::Folder => {
                list(&client, url.folder(), dest.clone(), patterns, are_apart)
            }
            Found::Object if patterns.is_empty() => alone(root),
            Found::Object => bail!("{url} is not a folder, so patterns do not apply"),
        },
        (Remote(_), Standard) => bail!("a folder cannot be copied to standard output"),
        (source, _) if !patterns.is_empty() => {
            bail!("{source} is not a folder, so patterns do not apply")
        }
        _ => alone(root),
    }
}

enum Found {
    /// A bucket, or a name that has objects under it.
    Folder,
    /// An object, with nothing under it.
    Object,
    Nothing,
}

async fn look_at(client: &Client, url: &Url) -> anyhow::Result<Found> {
    let object = url.own_object(client).await?;
    let first = ListOptions { limit: 1, ..url.folder().as_prefix() };
    let inside = client.list(&url.bucket, first).boxed().try_next().await;
    Ok(match (inside.with_context(|| url.clone())?, object) {
        (None, Some(_)) => Found::Object,
        (None, None) if !url.name.is_empty() => Found::Nothing,
        _ => Found::Folder,
    })
}

fn walk(folder: PathBuf, dest: Url, patterns: Patterns, follows_links: bool) -> Pairs {
    let (sender, mut pairs) = mpsc::channel(WALK_AHEAD);
    tokio::task::spawn_blocking(move || {
        let entries = patterns.walk(&folder, follows_links);
        let is_unwanted = |entry: &walkdir::DirEntry| {
            let name = entry.path().strip_prefix(&folder).unwrap_or(entry.path());
            !patterns.admit(&name.to_string_lossy())
        };
        let mut files = entries.filter(|entry| !entry.as_ref().is_ok_and(is_unwanted));
        // It ends early only if nobody wants the rest.
        _ = files.try_for_each(|entry| {
            let pair =
                entry.map_err(Into::into).and_then(|entry| upload_of(&entry, &folder, &dest));
            sender.blocking_send(pair).map_err(drop)
        });
    });
    stream::poll_fn(move |cx| pairs.poll_recv(cx)).map(Ok).boxed()
}

fn upload_of(entry: &walkdir::DirEntry, folder: &Path, dest: &Url) -> anyhow::Result<Pair> {
    let source = Local(entry.path().to_owned());
    ensure!(entry.file_type().is_file(), "{source} is not a regular file");
    let name = entry.path().strip_prefix(folder)?.to_str();
    let name = name.with_context(|| format!("the name of {source} is not UTF-8"))?;
    Ok(Pair { dest: Remote(dest.join(name)), source })
}

fn list(
    client: &Client,
    folder: Url,
    dest: Location,
    patterns: Patterns,
    are_apart: bool,
) -> anyhow::Result<Pairs> {
    if let Remote(dest) = &dest
        && !are_apart
    {
        // The list would meet the copies, and never end.
        let is_inside =
            dest.bucket == folder.bucket && dest.folder().name.starts_with(&folder.name);
        ensure!(!is_inside, "cannot copy {folder} into itself");
    }
    // Other tools mark a folder with an empty object. On a disk, its files will make it.
    let (is_download, prefix) = (matches!(dest, Local(_)), folder.name.clone());
    let is_wanted = move |Entry { name, object }: &Entry| {
        let is_marker = name.ends_with('/') && object.as_ref().is_some_and(|o| o.size == 0);
        let is_admitted = patterns.admit(name.strip_prefix(&prefix).unwrap_or(name));
        future::ready(is_admitted && !(is_download && is_marker))
    };
    let entries = client.list(&folder.bucket, folder.as_prefix()).try_filter(is_wanted);
    let pairs = entries.map(move |entry| {
        let source = folder.with_name(entry.with_context(|| folder.clone())?.name);
        Ok(copy_of(source, &folder, &dest, are_apart))
    });
    Ok(pairs.boxed())
}

fn copy_of(source: Url, folder: &Url, dest: &Location, are_apart: bool) -> anyhow::Result<Pair> {
    let name = source.name.strip_prefix(&folder.name);
    let name = name.with_context(|| format!("{source} is not in {folder}"))?;
    let dest = match dest {
        Local(path) => Location::under(path, name)
            .and_then(|dest| Location::expect_no_detour(path, name).map(|()| dest))
            .with_context(|| source.clone())?,
        Remote(url) => {
            // From `logs/` up to its bucket, `logs/logs/a` would replace `logs/a`, perhaps unread.
            let copy = url.folder().join(name);
            let is_inside = copy.bucket == folder.bucket && copy.name.starts_with(&folder.name);
            ensure!(are_apart || !is_inside, "cannot copy {source} into {folder} itself");
            Remote(copy)
        }
        Standard => Standard,
    };
    Ok(Pair { source: Remote(source), dest })
}
