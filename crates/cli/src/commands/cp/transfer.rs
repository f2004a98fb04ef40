//! Copies one file or object.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, FileTypeExt};

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use keelhaul_client::{
    Client, Condition, CopyOptions, ErrorKind, FileSource, GetOptions, Metadata, ObjectInfo,
    ObjectSource, Pages, PutOptions, ReaderSource, Source, Tag,
};
use keelhaul_model::checksum::BodySum;
use keelhaul_s3::content_type_of;
use serde_json::json;
use tokio::task::spawn_blocking;
use tokio_util::task::TaskTracker;

use super::local::{self, Staged};
use super::original::Original;
use super::pipe::{Pipe, Spared, emptiness};
use super::plan::{Pair, unless_resent};
use super::program::Program;
use super::signals::Interruptible;
use super::{Extras, Mode, metadata};
use crate::remote::Location::{self, Local, Remote, Standard};
use crate::remote::{Clients, Url, output};

/// A smaller file is sent again sooner than the gateway could say how much of it is saved.
const WORTH_RESUMING: u64 = 1 << 20;

/// What the copies of one command share.
pub(crate) struct Copier {
    pub(crate) client: Client,
    /// That of DEST, if it has one of its own.
    pub(super) other: Option<Client>,
    /// Whether one URL means different objects to the two.
    pub(super) are_apart: bool,
    /// How many parts DEST has, if it is a path. Their spelling is the user's choice.
    pub(crate) typed_parts: usize,
    pub(super) mode: Mode,
    pub(super) extras: Extras,
    pub(super) condition: Option<Condition>,
    pub(super) metadata: Option<Metadata>,
    /// Whether `metadata` stands in place of a source object's, and not over it.
    pub(super) replaces_metadata: bool,
    pub(super) json: bool,
    pub(crate) bar: ProgressBar,
    pub(crate) tasks: TaskTracker,
}

impl Copier {
    /// One that sets no key, condition or metadata, and prints nothing.
    pub(crate) fn plain(Clients { source, other, are_apart }: Clients, bar: ProgressBar) -> Self {
        Self {
            client: source,
            other,
            are_apart,
            typed_parts: 0,
            mode: Mode::Copy,
            extras: Extras::default(),
            condition: None,
            metadata: None,
            replaces_metadata: false,
            json: false,
            bar,
            tasks: TaskTracker::new(),
        }
    }

    pub(crate) fn dest_client(&self) -> &Client {
        self.other.as_ref().unwrap_or(&self.client)
    }

    pub(crate) async fn copy(&self, Pair { source, dest }: Pair) -> anyhow::Result<()> {
        let original = match self.mode {
            Mode::Copy => None,
            Mode::Move => {
                ensure!(self.are_apart || source != dest, "cannot move {source} to itself");
                let keeps_bytes = match &dest {
                    Remote(_) => true,
                    Local(path) => path.is_file() && !local::is_open_file(path) || !path.exists(),
                    Standard => false,
                };
                ensure!(keeps_bytes, "cannot move {source} to {dest}, which is not a regular file");
                Some(
                    Original::find(&self.client, &source)
                        .await
                        .with_context(|| source.to_string())?,
                )
            }
        };
        let (url, object) = match (&source, &dest) {
            (Remote(from), Remote(to)) => (to, self.copy_object(from, to).await),
            (Remote(url), _) => (url, self.download(url, &dest).await),
            (_, Remote(url)) => (url, self.upload(&source, url).await),
            _ => bail!("one of SOURCE and DEST must be kh://BUCKET/NAME"),
        };
        let object = object.map_err(|error| match &original {
            Some(_) => Original::explain(error),
            None => error,
        });
        let object = object.with_context(|| format!("copying {source} to {dest}"))?;
        if let Some(original) = original {
            let removed = original.remove(&self.client, &object).await;
            removed.with_context(|| format!("{dest} is saved, but {source} is not removed"))?;
        }
        if self.json {
            let line = output::json(&url.name, &object);
            match dest {
                Standard => writeln!(io::stderr(), "{line}")?,
                _ => self.bar.suspend(|| output::line(line))?,
            }
        }
        Ok(())
    }

    async fn copy_object(&self, from: &Url, to: &Url) -> anyhow::Result<ObjectInfo> {
        ensure!(self.extras.size.is_none(), "--size is for uploads");
        if let Some(other) = &self.other {
            let key = self.extras.key.as_ref().filter(|_| matches!(self.mode, Mode::Copy));
            let mark = self.mark_of(from);
            if let Some(key) = key
                && let Some(saved) =
                    other.recall(&to.bucket, &to.name, key).await.or_else(no_answer)?
                && saved.tag.as_ref().is_some_and(|tag| tag.copy_of == mark)
            {
                return Ok(saved);
            }
            let source =
                ObjectSource::open(&self.client, &from.bucket, &from.name, self.extras.version);
            let source = source.await.context("at the source");
            let mut source = source.map_err(|it| unless_resent(it, self.extras.key.is_some()))?;
            if key.is_some() {
                let tag = Tag { copy_of: mark, ..source.tag().unwrap_or_default() };
                source = source.with_tag(tag);
            }
            let kept = (!self.replaces_metadata)
                .then(|| source.info().metadata.clone().unwrap_or_default());
            let stored = match &self.metadata {
                Some(changes) => metadata::merged(kept, changes, to),
                None => kept.unwrap_or_default(),
            };
            let (source, options) = self.prepare(source, stored);
            let origin = from.to_string();
            let put = Box::pin(other.put_resumable(
                (&to.bucket, &to.name),
                source,
                options,
                origin.as_bytes(),
            ));
            return Ok(output::written(put.await.context("on the way to the destination")?));
        }
        let mut options = CopyOptions {
            key: self.extras.key.clone(),
            condition: self.condition,
            ..Default::default()
        };
        options.source_version_id = self.extras.version;
        let copied = match &self.metadata {
            Some(changes) if !self.replaces_metadata => {
                metadata::copy_with(&self.client, (from, to), changes, options).await?
            }
            whole => {
                options.metadata = whole.as_ref().map(|it| metadata::merged(None, it, to));
                self.client.copy(&from.bucket, &from.name, &to.bucket, &to.name, options).await?
            }
        };
        self.bar.inc_length(copied.size);
        self.bar.inc(copied.size);
        Ok(output::written(copied))
    }

    /// To another cluster a copy is a put, whose key goes by its bytes. This tells a repeat, whatever the
    /// source has by then.
    fn mark_of(&self, from: &Url) -> Vec<u8> {
        let metadata = self
            .metadata
            .as_ref()
            .map(|it| (&it.content_type, it.attributes.to_map::<BTreeMap<_, _>>()));
        let condition = self.condition.map(|it| format!("{it:?}"));
        let request = json!([
            from.bucket,
            from.name,
            self.extras.version,
            condition,
            metadata,
            self.replaces_metadata
        ]);
        let mut sum = BodySum::default();
        sum.update(request.to_string().as_bytes());
        sum.checksum.to_be_bytes().into()
    }

    async fn download(&self, url: &Url, dest: &Location) -> anyhow::Result<ObjectInfo> {
        match self.try_download(url, dest).await? {
            Some(object) => Ok(object),
            None => Box::pin(self.try_download(url, dest)).await?.context("its draft was changed"),
        }
    }

    /// Gives `None` if it has resumed from a draft that was damaged.
    async fn try_download(&self, url: &Url, dest: &Location) -> anyhow::Result<Option<ObjectInfo>> {
        ensure!(self.extras.size.is_none(), "--size is for uploads");
        let may_replace = self.condition != Some(Condition::Absent);
        let condition = self.condition.filter(|_| may_replace);
        let options =
            GetOptions { condition, version: self.extras.version, ..GetOptions::default() };
        let download = self.client.get(&url.bucket, &url.name, options).await?;
        let object = download.info().clone();
        self.bar.inc_length(object.size);
        if let Local(path) = dest {
            let parts = path.components().count().saturating_sub(self.typed_parts).max(1);
            let slash = url.name.rmatch_indices('/').nth(parts - 1);
            let untyped = &url.name[slash.map_or(0, |(at, _)| at + 1)..];
            let staged = Staged::create(path, (untyped, &object), may_replace).await?;
            if !staged.fill(download, &self.bar).await? {
                return Ok(None);
            }
            staged.commit(untyped).await?;
        } else {
            local::drain(download, &local::stdout()?, &self.bar).await?;
        }
        Ok(Some(object))
    }

    async fn upload(&self, source: &Location, url: &Url) -> anyhow::Result<ObjectInfo> {
        let stored = self.metadata_for(source, url);
        if let Some(line) = &self.extras.exec {
            return self.send(Interruptible(Program::start(line)?), url, stored).await;
        }
        let file = match source.clone() {
            Local(path) => spawn_blocking(move || local::open(&path)).await??,
            _ => local::stdin()?,
        };
        if is_stream(&file)? {
            return self.send_stream(file, url, stored).await;
        }
        let origin = match source {
            Local(path) => std::path::absolute(path)?.into_os_string().into_encoded_bytes(),
            _ => b"-".into(),
        };
        // Standard input may have been read from.
        let source = FileSource::rest_of(file)?;
        if self.extras.part.is_some() {
            return self.send(source, url, stored).await;
        }
        let (source, options) = self.prepare(source, stored);
        let put =
            self.dest_client().put_resumable((&url.bucket, &url.name), source, options, &origin);
        Ok(output::written(put.await?))
    }

    async fn send_stream(
        &self,
        file: File,
        url: &Url,
        stored: Metadata,
    ) -> anyhow::Result<ObjectInfo> {
        let (Extras { size, part, key, .. }, client) = (&self.extras, self.dest_client());
        let may_empty = size.is_some()
            || part.is_some()
            || self.condition == Some(Condition::Absent)
            || !file.metadata()?.file_type().is_fifo();
        let (key, has_condition) = (key.as_ref(), self.condition.is_some());
        let spared = Spared { client, url, key, has_condition, is_hidden: false.into() };
        let pipe = Pipe::new(file, (!may_empty).then_some(&spared))?;
        let sent = self.send(Interruptible(pipe), url, stored.clone()).await;
        if sent.is_ok() || !spared.is_hidden.into_inner() {
            return sent;
        }
        // Only a condition can tell this token that the name is new.
        let (source, options) =
            self.prepare(ReaderSource::new(tokio::io::empty(), Some(0)), stored);
        let options = PutOptions { condition: Some(Condition::Absent), ..options };
        match client.put(&url.bucket, &url.name, source, options).await {
            Err(error) if error.kind() == ErrorKind::ConditionFailed => {
                bail!(emptiness("the object exists"))
            }
            written => Ok(output::written(written?)),
        }
    }

    /// Uploads `source` in one stream, as the object or as a part of it.
    async fn send(
        &self,
        source: impl Source,
        Url { bucket, name }: &Url,
        stored: Metadata,
    ) -> anyhow::Result<ObjectInfo> {
        let (source, options) = self.prepare(source, stored);
        Ok(output::written(match self.extras.part {
            Some((id, number)) => {
                let upload = self.dest_client().multipart(bucket, name, id);
                upload.put_part(number, source, options.key).await?.into()
            }
            None => self.dest_client().put(bucket, name, source, options).await?,
        }))
    }

    /// The content type is that of the object's name, or else of the file's. But a repeat with the
    /// same idempotency key must be the same request, from whatever file it reads.
    fn metadata_for(&self, source: &Location, url: &Url) -> Metadata {
        let mut metadata = self.metadata.clone().unwrap_or_default();
        if metadata.content_type.is_empty() {
            let of_file =
                content_type_of(&source.to_string()).filter(|_| self.extras.key.is_none());
            metadata.content_type = content_type_of(&url.name).or(of_file).unwrap_or("").into();
        }
        metadata
    }

    fn prepare<S: Source>(&self, source: S, metadata: Metadata) -> (Metered<'_, S>, PutOptions) {
        let size = self.extras.size.or(source.size());
        self.bar.inc_length(size.unwrap_or(0));
        let options = PutOptions {
            retention: None,
            live: self.extras.live,
            key: self.extras.key.clone(),
            condition: self.condition,
            metadata,
            resume: self.extras.key.is_some()
                && source.is_replayable()
                && size >= Some(WORTH_RESUMING),
        };
        (Metered { source, size, bar: &self.bar, shown: 0 }, options)
    }
}

/// For a key whose result cannot be asked for. The put meets any lasting error too, and knows what it means.
fn no_answer(error: keelhaul_client::Error) -> anyhow::Result<Option<ObjectInfo>> {
    if error.is_lasting() { Ok(None) } else { Err(unless_resent(error.into(), true)) }
}

/// Whether `file` has no size to go by. What is in /proc says that it is empty even after it has given
/// a byte, unlike a file that has only just been made.
fn is_stream(file: &File) -> io::Result<bool> {
    let is_empty = || file.metadata().map(|it| it.len() == 0);
    Ok(!file.metadata()?.is_file()
        || is_empty()? && !matches!(file.read_at(&mut [0], 0), Ok(0)) && is_empty()?)
}

/// A source that moves a progress bar, and that may be told its size.
#[derive(Clone)]
struct Metered<'a, S> {
    source: S,
    size: Option<u64>,
    bar: &'a ProgressBar,
    /// How far this source has been read. Bytes that are sent again do not move the bar.
    shown: u64,
}

impl<S: Source> Source for Metered<'_, S> {
    fn size(&self) -> Option<u64> {
        self.size
    }

    fn is_replayable(&self) -> bool {
        self.source.is_replayable()
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.source.ready(offset).await
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        let end = offset + pages.len() as u64;
        self.bar.inc(end.saturating_sub(self.shown.max(offset)));
        self.shown = self.shown.max(end);
        self.source.fill(offset, pages).await
    }

    async fn confirm(&mut self, checksum: u64) -> io::Result<()> {
        self.source.confirm(checksum).await
    }

    fn tag(&self) -> Option<Tag> {
        self.source.tag()
    }
}
