//! Works out what goes where.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail, ensure};
use futures::stream::{self, BoxStream, StreamExt};
use futures::{TryStreamExt, future};
use keelhaul_client::{Client, Entry, ErrorKind, ListOptions};
use tokio::sync::mpsc;

use super::local;
use crate::remote::Location::{self, Local, Remote, Standard};
use crate::remote::walk::{Found, Walk};
use crate::remote::{Patterns, Url};

/// One source, and exactly where its copy goes.
pub(crate) struct Pair {
    pub(crate) source: Location,
    pub(crate) dest: Location,
}

/// A source that the command names, and where it goes.
pub(super) struct Root {
    pub(super) source: Location,
    dest: Location,
    /// `dest` has been given the source's name already.
    is_named: bool,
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
pub(super) fn roots(mut sources: Vec<Location>, dest: Location) -> anyhow::Result<Vec<Root>> {
    if sources.len() == 1 {
        return Ok(vec![Root { source: sources.remove(0), dest, is_named: false }]);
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
        Ok(Root { source, dest, is_named: true })
    };
    sources.into_iter().map(root).collect()
}

/// Fails if the tree that one of `roots` is copied to holds another's source, which could then be
/// replaced before it had been read.
pub(super) fn expect_apart(roots: &[Root]) -> anyhow::Result<()> {
    let mut folders = HashMap::new();
    for Root { source, dest, .. } in roots {
        if let Remote(url) = dest {
            folders.insert((&*url.bucket, &*url.name), source);
        }
    }
    for Root { source, .. } in roots {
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
pub(super) fn one(Root { source, dest, is_named }: Root) -> anyhow::Result<Pair> {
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
        Local(ref path) if path.is_dir() && is_named => {
            bail!("cannot copy {source} over {dest}, a folder")
        }
        Local(path) if path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/") => {
            Location::under(&path, name?).with_context(|| source.to_string())?
        }
        Local(ref path) if path.is_symlink() => local::behind(path).context(dest)?,
        dest => dest,
    };
    Ok(Pair { source, dest })
}

/// The copies that `roots` stand for, found while the first are being made.
pub(super) fn all(client: Client, roots: Vec<Root>, tree: Option<Tree>, has_key: bool) -> Pairs {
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
    root: Root,
    tree: Option<Tree>,
    has_key: bool,
) -> anyhow::Result<Pairs> {
    let only = |pair| stream::iter([Ok(pair)]).boxed();
    let Some(Tree { patterns, follows_links, are_apart }) = tree else {
        return Ok(only(one(root)));
    };
    match (&root.source, &root.dest) {
        // With a slash or a dot at its end, a link would pass for its folder.
        (source @ Local(path), _) if !follows_links && path.components().as_path().is_symlink() => {
            return Ok(only(Err(anyhow!("{source} is a link, and is left where it is"))));
        }
        (Local(folder), Remote(url)) if folder.is_dir() => {
            return Ok(walk(folder.clone(), url.folder(), patterns, follows_links));
        }
        (Remote(_), Standard) => bail!("a folder cannot be copied to standard output"),
        (Remote(url), dest) => {
            let is_object = url.own_object(&client).await?.is_some();
            if is_folder(&client, url).await? {
                let is_wanted = is_object && patterns.admit(url.base_name());
                let itself = is_wanted.then(|| Ok(beside_its_folder(url, dest)));
                let inside = list(&client, url.folder(), dest.clone(), patterns, are_apart)?;
                let object = is_wanted.then(|| root.source.clone());
                let inside = inside.map_ok(move |pair| match pair {
                    Ok(Pair { source, dest }) if object.as_ref() == Some(&dest) => {
                        bail!("cannot copy {source} over {dest}, which is also a source")
                    }
                    pair => pair,
                });
                return Ok(inside.chain(stream::iter(itself)).boxed());
            } else if !is_object {
                let missing = anyhow!(keelhaul_model::Error::from(ErrorKind::NotFound));
                return Ok(only(Err(unless_resent(missing.context(url.clone()), has_key))));
            }
        }
        _ => {}
    }
    ensure!(patterns.is_empty(), "{} is not a folder, so patterns do not apply", root.source);
    Ok(only(one(root)))
}

/// Whether `url` is a bucket, or a name that has objects under it.
async fn is_folder(client: &Client, url: &Url) -> anyhow::Result<bool> {
    let first = ListOptions { limit: 1, ..url.folder().as_prefix() };
    let first = client.list(&url.bucket, first).boxed().try_next().await;
    Ok(first.with_context(|| url.clone())?.is_some() || url.name.is_empty())
}

/// The copy of an object that has its folder's name. It needs the name of that folder's copy.
fn beside_its_folder(object: &Url, dest: &Location) -> anyhow::Result<Pair> {
    ensure!(
        matches!(dest, Remote(url) if !url.is_folder()),
        "{object} is an object as well as a folder, and {dest} cannot be both: \
         copy the object by itself, and the folder as {object}/"
    );
    Ok(Pair { source: Remote(object.clone()), dest: dest.clone() })
}

fn walk(folder: PathBuf, dest: Url, patterns: Patterns, follows_links: bool) -> Pairs {
    let (sender, mut pairs) = mpsc::channel(WALK_AHEAD);
    tokio::task::spawn_blocking(move || {
        let upload = |(path, found): (PathBuf, Found)| {
            let name = path.strip_prefix(&folder)?;
            let source = Local(path.clone());
            match found {
                Found::LinkToNowhere(error) => return Err(error).context(source),
                _ if !patterns.admit(&name.to_string_lossy()) || local::is_draft(&path) => {
                    return Ok(None);
                }
                Found::Special => bail!("{source} is not a regular file"),
                Found::File { .. } => {}
            }
            let name =
                name.to_str().with_context(|| format!("the name of {source} is not UTF-8"))?;
            Ok(Some(Pair { dest: Remote(dest.join(name)), source }))
        };
        let entries = Walk::new(&folder, &patterns, follows_links);
        let mut uploads = entries.filter_map(|entry| entry.and_then(upload).transpose());
        // It ends early only if nobody wants the rest.
        _ = uploads.try_for_each(|pair| sender.blocking_send(pair).map_err(drop));
    });
    stream::poll_fn(move |cx| pairs.poll_recv(cx)).map(Ok).boxed()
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
    // Other tools mark a folder with an empty object. On a disk, its files will make it, and a bucket
    // needs none.
    let is_to_bucket = matches!(&dest, Remote(url) if url.name.is_empty());
    let (is_download, prefix) = (matches!(dest, Local(_)), folder.name.clone());
    let is_wanted = move |Entry { name, object }: &Entry| {
        let is_marker = name.ends_with('/') && object.as_ref().is_some_and(|o| o.size == 0);
        let is_admitted = patterns.admit(name.strip_prefix(&prefix).unwrap_or(name));
        let is_needless = is_marker && (is_download || is_to_bucket && *name == prefix);
        // Another tool may have uploaded one, and it must not pass for a download's own.
        let is_draft = is_download && local::is_draft(name.as_ref());
        future::ready(is_admitted && !is_needless && !is_draft)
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
