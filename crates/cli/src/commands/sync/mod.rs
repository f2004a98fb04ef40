//! `keelhaul sync`: makes one folder like another, and copies only what differs.

mod side;

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use futures::stream;
use keelhaul_client::ErrorKind;
use serde_json::json;
use tokio::task::block_in_place;

use self::side::{Inventory, Item, Side};
use super::cp::{self, Copier, Pair};
use crate::remote::{Cluster, DestCluster, Location, Patterns, batch, output};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// A folder, or kh://BUCKET/FOLDER
    #[arg(value_parser = Location::parser())]
    source: Location,
    /// A folder, or kh://BUCKET/FOLDER
    #[arg(value_parser = Location::parser())]
    dest: Location,
    /// Remove from DEST what SOURCE lacks, once every copy has succeeded. What the patterns leave
    /// out is never removed
    #[arg(long)]
    delete: bool,
    /// Say what would be done, and change nothing
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Take equal sizes to mean equal bytes, rather than read each file for its checksum
    #[arg(long)]
    size_only: bool,
    /// How many to compare and copy at a time
    #[arg(short, long, value_name = "N", default_value_t = batch::DEFAULT_JOBS)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Print each line as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    patterns: Patterns,
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    dest_cluster: DestCluster,
}

pub(crate) async fn run(args: Args) -> anyhow::Result<()> {
    let (source, dest) = (Side::new(&args.source)?, Side::new(&args.dest)?);
    let is_download = matches!(dest, Side::Disk(_));
    ensure!(!(is_download && args.dest_cluster.is_named()), "a download has no second cluster");
    let clients = args.dest_cluster.connect(&args.cluster, matches!(source, Side::Store(_)))?;
    match (&source, &dest) {
        (Side::Disk(_), Side::Disk(_)) => {
            bail!("one of SOURCE and DEST must be kh://BUCKET/FOLDER")
        }
        (Side::Store(a), Side::Store(b)) if a.bucket == b.bucket && !clients.are_apart => {
            let overlap = a.name.starts_with(&b.name) || b.name.starts_with(&a.name);
            ensure!(!overlap, "{a} and {b} overlap");
        }
        _ => {}
    }
    let mut copier = Copier::plain(clients, cp::progress_bar(false)?);
    if let Side::Disk(folder) = &dest {
        copier.typed_parts = folder.components().count();
    }
    let sync = Arc::new(Synchronizer { copier, source, dest, args });
    let (work, Copier { tasks, bar, .. }) = (sync.clone().run(), &sync.copier);
    let result = match sync.dest {
        Side::Disk(_) => cp::until_interrupted(work, tasks).await,
        Side::Store(_) => work.await,
    };
    bar.finish_and_clear();
    result
}

struct Synchronizer {
    copier: Copier,
    source: Side,
    dest: Side,
    args: Args,
}

/// What the two sides hold, of the names that the patterns choose.
struct Stock {
    wanted: Inventory,
    found: Inventory,
    /// What SOURCE has and could not look into, whatever the patterns say. A link that leads nowhere
    /// now may be to a folder on a disk that is not mounted.
    unseen: HashSet<String>,
}

impl Synchronizer {
    async fn run(self: Arc<Self>) -> anyhow::Result<()> {
        let Stock { wanted, found, unseen } = self.take_stock().await?;
        let (mut blockers, mut extras) = (Vec::new(), Vec::new());
        for (name, item) in found.iter().filter(|_| self.args.delete) {
            if matches!(self.dest, Side::Disk(_)) && is_in_the_way(name, item, &wanted) {
                blockers.push(name.clone());
            } else if !wanted.contains_key(name) {
                extras.push(name.clone());
            }
        }
        // On a drive that ignores case, a file still answers to the name that it had in another.
        let mut unlisted: HashSet<_> = extras.iter().map(|it| it.to_lowercase()).collect();
        wanted.keys().for_each(|name| _ = unlisted.remove(&name.to_lowercase()));
        let pairs = wanted.into_iter().map(move |(name, item)| {
            let old = found.get(&name).copied();
            (name, item, old)
        });
        self.each(blockers, Self::remove).await?;
        self.each(pairs, Self::update).await?;
        for name in &extras {
            let mut folders = name.match_indices('/').map(|(end, _)| &name[..end]);
            if let Some(folder) = folders.find(|folder| unseen.contains(*folder)) {
                let (folder, name) = (self.source.locate(folder)?, output::printable(name));
                bail!("nothing is deleted, since {folder} cannot be listed, and may hold {name}");
            }
        }
        let extras = extras.into_iter().map(|name| (unlisted.contains(&name.to_lowercase()), name));
        self.each(extras, Self::remove_extra).await
    }

    /// Lists both sides in full first, so that a list that fails cannot pass for a short one.
    async fn take_stock(&self) -> anyhow::Result<Stock> {
        let (client, patterns) = (&self.copier.client, &self.args.patterns);
        let (mut wanted, mut found) = tokio::try_join!(
            self.source.list_source(client, patterns),
            self.dest.list_dest(self.copier.dest_client(), patterns)
        )?;
        // A mistyped folder must not empty the other side.
        if let Side::Store(url) = &self.source
            && wanted.is_empty()
            && !url.name.is_empty()
        {
            return Err(keelhaul_model::Error::from(ErrorKind::NotFound)).context(url.clone());
        }
        let unseen = wanted.iter().filter(|(_, item)| item.size().is_none());
        let unseen = unseen.map(|(name, _)| name.clone()).collect();
        // Other tools mark a folder with an empty object. On a disk, files make their folders, and a
        // bucket needs none.
        let is_to_bucket = matches!(&self.dest, Side::Store(url) if url.name.is_empty());
        let has_disk = [&self.source, &self.dest].iter().any(|it| matches!(it, Side::Disk(_)));
        let needs_none = |name: &str| has_disk || is_to_bucket && name.is_empty();
        for inventory in [&mut wanted, &mut found] {
            inventory.retain(|name, item| {
                patterns.admit(name) && !(needs_none(name) && item.is_marker(name))
            });
        }
        if matches!(self.dest, Side::Disk(_)) {
            wanted.retain(|name, _| !cp::local::is_draft(name.as_ref()));
        }
        Ok(Stock { wanted, found, unseen })
    }

    async fn each<T, Job>(
        self: &Arc<Self>,
        items: impl IntoIterator<Item = T>,
        job: impl Fn(Arc<Self>, T) -> Job,
    ) -> anyhow::Result<()>
    where
        Job: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let tracked = |item| Ok(self.copier.tasks.track_future(job(self.clone(), item)));
        let jobs = stream::iter(items.into_iter().map(tracked));
        batch::run(jobs, self.args.jobs, &self.copier.bar).await.map(drop)
    }

    async fn update(
        self: Arc<Self>,
        (name, new, old): (String, Item, Option<Item>),
    ) -> anyhow::Result<()> {
        let source = self.source.locate(&name)?;
        let dest = self.dest.locate(&name).with_context(|| source.to_string())?;
        ensure!(new.size().is_some(), "{source} is not a regular file");
        if let Some(old) = old.filter(|old| old.size() == new.size())
            && (self.args.size_only || new.checksum(&source).await? == old.checksum(&dest).await?)
        {
            return Ok(());
        }
        if !self.args.dry_run {
            self.dest.expect_no_detour(&name).with_context(|| source.to_string())?;
            if let Location::Local(path) = &dest
                && self.args.delete
                && path.is_dir()
            {
                block_in_place(|| {
                    cp::local::remove_drafts(path);
                    cp::local::remove_empty_folders(path);
                });
            }
            self.copier.copy(Pair { source, dest }).await?;
        }
        self.report("copy", &name)
    }

    async fn remove_extra(
        self: Arc<Self>,
        (is_unlisted, name): (bool, String),
    ) -> anyhow::Result<()> {
        if is_unlisted && self.source.has_after_all(&name)? {
            return Ok(());
        }
        self.remove(name).await
    }

    async fn remove(self: Arc<Self>, name: String) -> anyhow::Result<()> {
        if !self.args.dry_run {
            let removed = self.dest.remove(self.copier.dest_client(), &name).await;
            removed.with_context(|| format!("removing {}", output::printable(&name)))?;
        }
        self.report("delete", &name)
    }

    fn report(&self, action: &str, name: &str) -> anyhow::Result<()> {
        let line = match self.args.json {
            true => json!({ "action": action, "name": name }).to_string(),
            false => format!("{action} {}", output::printable(name)),
        };
        Ok(self.copier.bar.suspend(|| output::line(line))?)
    }
}

/// Whether `name`, on a disk, has to go before the `wanted` files can be written: it is where a
/// folder must be, in a folder that is where a file must be, or a link in a file's place.
fn is_in_the_way(name: &str, item: &Item, wanted: &Inventory) -> bool {
    if wanted.contains_key(name) {
        return item.size().is_none();
    }
    let folder = format!("{name}/");
    let next = wanted.range(folder.clone()..).next();
    next.is_some_and(|(next, _)| next.starts_with(&folder))
        || name.match_indices('/').any(|(end, _)| wanted.contains_key(&name[..end]))
}
