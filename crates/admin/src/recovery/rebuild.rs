//! Builds a shard anew from the storage nodes' archive, where no member has all its confirmed writes.
//!
//! Each write names the one before it. So the logs of all nodes together form a tree, which branches
//! wherever a write never committed, or old folders went on by themselves. The notes say which branch
//! was last confirmed. That one is replayed on a snapshot, on a member's copy, or on an empty store.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_catalog::Tables;
use keelhaul_catalog::evaluate::Effect;
use keelhaul_catalog::transport::Query;
use keelhaul_catalog::transport::recovery::{Account, Request, Visit};
use keelhaul_model::note::{Author, HISTORY_KEY, History, Logged, Mark, Note, Volume};
use keelhaul_node::Role;
use keelhaul_shard::Replica;
use keelhaul_shard::member::effects_of;
use parking_lot::Mutex;
use prost::Message;

use super::Recovery;
use super::survey::{Copy, Survey};

/// Each takes two stores' memory.
const PARALLEL_SHARDS: usize = 16;

/// The shards that have been rebuilt whole, as for the plan. Each serves again while its book, the end of its notes,
/// and the nodes that answer are the same.
#[derive(Default)]
pub struct Rebuilt(Mutex<BTreeMap<Basis, Copy>>);

type Basis = (u64, Mark, Vec<String>);

/// What a replay begins with.
enum Base<'a> {
    Nothing,
    Snapshot(&'a Visit, Volume),
    Member(&'a Copy),
}

impl Base<'_> {
    /// The write after which its replay begins, and the one that it must reach.
    fn span(&self) -> (Mark, Mark) {
        match self {
            Self::Nothing => Default::default(),
            Self::Member(copy) => (copy.tip, copy.tip),
            Self::Snapshot(_, volume) => {
                let label = volume.label.clone().unwrap_or_default();
                (label.from.unwrap_or_default(), label.through.unwrap_or_default())
            }
        }
    }
}

/// The mark of each write that has been found, and of the write before it.
#[derive(Default)]
struct Tree(BTreeMap<Mark, Mark>);

impl Tree {
    /// The latest of the writes that follow from `start`, or that itself.
    fn last_after(&self, start: Mark) -> Mark {
        let mut reached = BTreeSet::from([start]);
        // A write's mark is greater than that of the one before it.
        for (mark, after) in self.0.range(start..) {
            if reached.contains(after) {
                reached.insert(*mark);
            }
        }
        reached.pop_last().unwrap_or(start)
    }

    /// The writes after `start` up to `end`, if that follows from it.
    fn path(&self, start: Mark, mut end: Mark) -> Option<Vec<Mark>> {
        let mut path = Vec::new();
        while end != start {
            path.push(end);
            end = *self.0.get(&end).filter(|after| (start..end).contains(after))?;
        }
        path.reverse();
        Some(path)
    }

    /// How far a base with this `span` can be taken, and whether that is by way of the mark `noted`.
    fn reach(&self, (from, through): (Mark, Mark), noted: Mark) -> Option<(bool, Mark)> {
        self.path(from, through)?;
        let by_way_of_it = self.path(through, noted).map(|_| self.last_after(noted));
        let is_within = self.path(noted, through).is_some();
        Some((
            by_way_of_it.is_some() || is_within,
            by_way_of_it.unwrap_or(self.last_after(through)),
        ))
    }
}

/// One creation of a shard, as the storage nodes' notes show it.
struct Noted<'a> {
    author: &'a Author,
    /// The latest.
    note: &'a Note,
}

impl Noted<'_> {
    fn mark(&self) -> Mark {
        self.note.mark.unwrap_or_default()
    }

    /// The last write that the note shows, which may never have been committed.
    fn end(&self) -> Mark {
        Mark {
            write: self.note.tail.last().map_or(self.mark().write, |it| it.index),
            ..self.mark()
        }
    }

    fn is_had_by(&self, copy: &Copy) -> bool {
        let lacks = |mark| copy.history.lacks(&mark, copy.tip.write);
        // A tail that a later reign has left out was never confirmed.
        let lacks_tail = copy.tip.reign_id == self.mark().reign_id && lacks(self.end());
        !(lacks(self.mark()) || lacks_tail)
    }
}

impl Recovery {
    /// Adds to `survey` a copy of each shard of which the archive has more than any member.
    pub(super) async fn rebuild(&self, survey: &mut Survey) -> anyhow::Result<()> {
        let is_used = |address: &String| !self.abandons(address, &survey.ledger.posts[address]);
        let nodes =
            Vec::from_iter(survey.reached(Role::Storage).filter(|it| is_used(it.0)).map(|it| it.1));
        let of = |it: &Visit| it.account.tenure.generation;
        let noting = nodes.iter().filter(|it| !it.account.notes.is_empty());
        let generation = noting.clone().map(|it| of(it)).max().unwrap_or(0);
        let mut books = BTreeMap::<u64, Noted>::new();
        for kept in noting.filter(|it| of(it) == generation).flat_map(|it| &it.account.notes) {
            if let (Some(author), Some(note)) = (&kept.author, &kept.note)
                && note.book != 0
                && survey.ledger.posts.values().any(|it| it.shard() == Some(author.shard))
                && let noted = (Noted { author, note })
                && books
                    .get(&note.book)
                    .is_none_or(|it| (it.mark(), it.end()) < (noted.mark(), noted.end()))
            {
                books.insert(note.book, noted);
            }
        }
        let names = Vec::from_iter(nodes.iter().map(|it| it.account.name.clone()));
        let rebuild = async |noted: Noted<'_>| {
            let copies = survey.copies.iter().filter(|it| is_used(it.0)).map(|it| it.1);
            let copies = Vec::from_iter(copies.filter(|it| {
                of(&it.member) == generation
                    && it.tip.write > 0
                    && it.author().is_same_creation(noted.author)
            }));
            let best = copies.iter().max_by_key(|it| it.tip);
            if best.is_some_and(|it| it.history.stop.is_none() && noted.is_had_by(it)) {
                return Ok(None);
            }
            let basis = (noted.note.book, noted.end(), names.clone());
            if let Some(copy) = self.rebuilt.0.lock().get(&basis) {
                return Ok(Some(copy.clone()));
            }
            let copy = self.rebuild_one(&noted, generation, &nodes, &copies).await;
            let copy = copy.with_context(|| {
                format!(
                    "cannot rebuild shard {} from the archive; if a storage node keeps failing, name it with --abandon",
                    noted.author.shard
                )
            })?;
            if let Some(whole) = copy.as_ref().filter(|it| noted.is_had_by(it)) {
                self.rebuilt.0.lock().insert(basis, whole.clone());
            }
            let is_better =
                |it: &Copy| noted.is_had_by(it) || best.is_none_or(|best| best.tip < it.tip);
            anyhow::Ok(copy.filter(is_better))
        };
        let rebuilds = stream::iter(Vec::from_iter(books.into_values().map(rebuild)));
        let rebuilt: Vec<_> = rebuilds.buffered(PARALLEL_SHARDS).try_collect().await?;
        survey.rebuilt = rebuilt.into_iter().flatten().collect();
        Ok(())
    }

    async fn rebuild_one(
        &self,
        noted: &Noted<'_>,
        generation: u64,
        nodes: &[&Visit],
        copies: &[&Copy],
    ) -> anyhow::Result<Option<Copy>> {
        let (shard, book) = (noted.author.shard, noted.note.book);
        (self.report)(&format!("reading the archive of shard {shard}"));
        let (mut log, mut bases) = (Log::new((self.new_replica)()?), vec![Base::Nothing]);
        bases.extend(copies.iter().map(|it| Base::Member(it)));
        for node in nodes {
            // First, since a node that runs may file those writes at any moment.
            log.read(node, &Volume { book, ..Volume::default() }).await?;
            let listed = node.ask(&Request { shelf: true, ..Request::default() }).await;
            for volume in
                listed.map_err(anyhow::Error::msg)?.shelf.unwrap_or_default().of_book(book)
            {
                if volume.label.is_some() {
                    bases.push(Base::Snapshot(node, volume.clone()));
                } else if !volume.is_snapshot {
                    log.read(node, volume).await?;
                }
            }
        }
        let reach = |base| Some((log.tree.reach(Base::span(&base), noted.mark())?, base));
        let mut bases = Vec::from_iter(bases.into_iter().filter_map(reach));
        bases.retain(|((_, end), _)| end.write > 0);
        bases.sort_by_key(|(reach, base)| Reverse((*reach, base.span())));
        for ((is_whole, end), base) in bases {
            if let Some((next, after)) =
                log.tree.0.range(end..).find(|it| *it.0 != end && !is_whole)
            {
                let [end, after, next] = [&end, after, next]
                    .map(|it| format!("write {} of reign {}", it.write, it.reign));
                (self.report)(&format!(
                    "the log of shard {shard} breaks at {end}; it goes on with {next}, which follows {after}"
                ));
            }
            let replica = (self.new_replica)()?;
            match load(&replica, &base).await {
                Ok(clock_ms) => log.replay(&replica, (base.span().0, end), clock_ms).await?,
                Err(why) => {
                    (self.report)(&format!("passing over a snapshot of shard {shard}: {why:#}"));
                    continue;
                }
            }
            let (name, author) = (format!("the archive of shard {shard}"), noted.author.clone());
            let mut account = Account { name, author, ..Account::default() };
            account.tenure.generation = generation;
            let mut copy = Copy::of(Visit::local(replica, account)).await?;
            (copy.history.stop, copy.tip) = (None, end);
            return Ok(Some(copy));
        }
        Ok(None)
    }
}

/// Fills an empty `replica`, and gives the shard's clock.
async fn load(replica: &Replica, base: &Base<'_>) -> anyhow::Result<u64> {
    let history = |value| Effect::Put(HISTORY_KEY.into(), value);
    match base {
        Base::Nothing => Ok(0),
        Base::Member(copy) => {
            replica.apply(vec![history(copy.history.encode_to_vec().into())], 0).await?;
            let (mut tables, mut clock_ms) = (Tables::default(), 0);
            while let Some(query) = tables.query() {
                let found = copy.member.read(query).await.map_err(anyhow::Error::msg)?;
                replica.apply(vec![Effect::Ingest(found.file)], 0).await?;
                tables.advance(found.next);
                clock_ms = found.clock_ms;
            }
            Ok(clock_ms)
        }
        Base::Snapshot(node, volume) => {
            let (label, mut count) = (volume.label.clone().unwrap_or_default(), 0);
            let mut frames = pin!(node.frames(volume));
            while let Some(frames) = frames.try_next().await.map_err(anyhow::Error::msg)? {
                for frame in frames {
                    let effect = match count {
                        0 => History::decode(&frame[..]).map(|_| history(frame))?,
                        _ => Effect::Ingest(frame),
                    };
                    replica.apply(vec![effect], 0).await?;
                    count += 1;
                }
            }
            ensure!(count == label.frames, "the copy on {} is damaged", node.account.name);
            Ok(label.clock_ms)
        }
    }
}

/// The writes that have been found. They may be more than fits in memory.
struct Log {
    tree: Tree,
    spool: Replica,
    reader: Visit,
}

impl Log {
    /// So many writes are replayed together.
    const BATCH: usize = 16;

    fn new(spool: Replica) -> Self {
        let reader = Visit::local(spool.clone(), Account::default());
        Self { tree: Tree::default(), spool, reader }
    }

    fn key(Mark { reign, write, reign_id }: &Mark) -> Bytes {
        [reign, write, reign_id].map(|it| it.to_be_bytes()).concat().into()
    }

    /// A volume that has gone since it was listed has been replaced by a snapshot, and one that cannot be
    /// read has a twin. If not, the plan shows the loss.
    async fn read(&mut self, node: &Visit, volume: &Volume) -> anyhow::Result<()> {
        let mut frames = pin!(node.frames(volume));
        while let Ok(Some(frames)) = frames.try_next().await {
            let mut new = Vec::new();
            for frame in frames {
                if let Ok(Logged { mark: Some(mark), after: Some(after), .. }) =
                    Logged::decode(&frame[..])
                    && self.tree.0.insert(mark, after).is_none()
                {
                    new.push(Effect::Put(Self::key(&mark), frame));
                }
            }
            self.spool.apply(new, 0).await?;
        }
        Ok(())
    }

    async fn replay(
        &self,
        replica: &Replica,
        (start, end): (Mark, Mark),
        mut clock_ms: u64,
    ) -> anyhow::Result<()> {
        for marks in self.tree.path(start, end).unwrap_or_default().chunks(Self::BATCH) {
            let found = self.reader.read(Query::keys(marks.iter().map(Self::key))).await;
            let mut effects = Vec::new();
            for value in found.map_err(anyhow::Error::msg)?.values {
                let write = Logged::decode(value.bytes.unwrap_or_default())?;
                let unreadable = || anyhow!("{:?} was written by a newer program", write.mark);
                effects.extend(effects_of(&write.entry).ok_or_else(unreadable)?);
                clock_ms = clock_ms.max(write.clock_ms);
            }
            replica.apply(effects, clock_ms).await?;
        }
        Ok(replica.apply(Vec::new(), clock_ms).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mark(reign: u64, write: u64, reign_id: u64) -> Mark {
        Mark { reign, write, reign_id }
    }

    /// Write 3 never committed, and two sets of folders have each begun a second reign.
    #[test]
    fn the_branch_that_the_notes_show_is_taken_though_another_is_longer() {
        let [start, one, two, three] =
            [Mark::default(), mark(1, 1, 7), mark(1, 2, 7), mark(1, 3, 7)];
        let (own, own_next, other) = (mark(2, 4, 8), mark(2, 5, 8), mark(2, 9, 9));
        let links =
            [(one, start), (two, one), (three, two), (own, two), (own_next, own), (other, two)];
        let mut tree = Tree(links.into());
        assert_eq!(tree.reach((start, start), own), Some((true, own_next)));
        assert_eq!(tree.path(one, own_next), Some(vec![two, own, own_next]));
        assert_eq!(tree.reach((two, other), own), Some((false, other)));

        tree.0.remove(&two);
        assert_eq!(tree.reach((start, start), own), Some((false, one)));
        assert_eq!(tree.reach((one, two), own), None, "a snapshot without its log is not exact");
    }
}
