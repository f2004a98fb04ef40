//! A file that is being written. It is in a spool, and the cluster shows none of it until it is saved.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use keelhaul_client::{
    Client, CompleteOptions, Condition, ErrorKind, Metadata, PartInfo, PutOptions, Written,
};
use keelhaul_model::limits::{MAX_OBJECT_BYTES, SMALL_BYTES};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::parts::{Bucket, FIRST_PART_BYTES, Parts, count, index_at};
use crate::spool::Span;
use crate::{Error, Result, Spool};

const CLOSED: Error =
    Error::Damaged(Errno::BADF, "a file cannot be written once it is being saved");
const TOO_LARGE: Error = Error::Damaged(Errno::FBIG, "it would be larger than an object can be");

pub(crate) struct Draft {
    bucket: Arc<Bucket>,
    /// Held during each change of the spool, so that none is half made when the draft is sealed.
    changing: Mutex<()>,
    spool: Arc<dyn Spool>,
    state: Mutex<State>,
}

struct State {
    /// What it will be saved as. It has none once it is removed.
    name: Option<String>,
    size: u64,
    modified: SystemTime,
    is_sealed: bool,
    parts: Option<Arc<Parts>>,
}

impl Draft {
    pub(crate) fn new(bucket: Arc<Bucket>, spool: Arc<dyn Spool>, name: String) -> Self {
        let (name, modified) = (Some(name), SystemTime::now());
        let state = State { name, size: 0, modified, is_sealed: false, parts: None };
        Self { bucket, changing: Mutex::default(), spool, state: Mutex::new(state) }
    }

    pub(crate) fn name(&self) -> Option<String> {
        self.state.lock().name.clone()
    }

    pub(crate) fn size(&self) -> u64 {
        self.state.lock().size
    }

    pub(crate) fn modified(&self) -> SystemTime {
        self.state.lock().modified
    }

    pub(crate) fn read(&self, offset: u64, len: u32) -> Result<Bytes> {
        let _changing = self.changing.lock();
        let mut bytes = vec![0; self.size().saturating_sub(offset).min(len.into()) as usize];
        self.spool.read(&mut bytes, offset).map_err(Error::of_spool)?;
        Ok(bytes.into())
    }

    pub(crate) fn write(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let (_changing, end) = (self.changing.lock(), offset.saturating_add(bytes.len() as u64));
        self.change(end, || self.spool.write(bytes, offset))?;
        let mut state = self.state.lock();
        state.size = state.size.max(end);
        state.parts.iter().for_each(|parts| parts.touch(offset..end));
        // The first part waits for the end, since muxers go back to their headers.
        self.send_ahead(&mut state, index_at(offset).max(1)..index_at(end));
        Ok(())
    }

    pub(crate) fn resize(&self, size: u64) -> Result<()> {
        let _changing = self.changing.lock();
        self.change(size, || self.spool.resize(size))?;
        let mut state = self.state.lock();
        state.parts.iter().for_each(|parts| parts.touch(size.min(state.size)..MAX_OBJECT_BYTES));
        state.size = size;
        Ok(())
    }

    fn change(&self, end: u64, apply: impl FnOnce() -> std::io::Result<()>) -> Result<()> {
        if self.state.lock().is_sealed {
            return Err(CLOSED);
        }
        if end > MAX_OBJECT_BYTES {
            return Err(TOO_LARGE);
        }
        self.state.lock().modified = SystemTime::now();
        apply().map_err(Error::of_spool)
    }

    /// An upload is for one name, so what was sent must go again.
    pub(crate) fn rename(&self, name: Option<String>) {
        let mut state = self.state.lock();
        state.name = name;
        state.abandon();
        let full = index_at(state.size);
        self.send_ahead(&mut state, 1..full);
    }

    /// Starts to send all of it, unless it can go with its commit.
    pub(crate) fn send_rest(&self) {
        let mut state = self.state.lock();
        if state.size > SMALL_BYTES {
            let all = count(state.size);
            self.send_ahead(&mut state, 0..all);
        }
    }

    fn send_ahead(&self, state: &mut State, indices: Range<usize>) {
        if !indices.is_empty()
            && let Some(parts) = self.parts(state)
        {
            parts.send_ahead(indices, state.size);
        }
    }

    fn parts(&self, state: &mut State) -> Option<Arc<Parts>> {
        let name = state.name.as_ref()?;
        let begin = || Parts::new(self.bucket.clone(), name.clone(), self.spool.clone());
        Some(state.parts.get_or_insert_with(begin).clone())
    }

    /// Refuses all further changes.
    pub(crate) fn seal(&self) {
        let _changing = self.changing.lock();
        self.state.lock().is_sealed = true;
    }

    /// Sends what the cluster lacks of a sealed draft. Gives nothing if it is better saved by a put.
    pub(crate) async fn send(&self) -> Result<Option<(Arc<Parts>, Vec<PartInfo>)>> {
        self.again_if_lost(|| self.send_once()).await
    }

    async fn send_once(&self) -> Result<Option<(Arc<Parts>, Vec<PartInfo>)>> {
        let (parts, size) = {
            let mut state = self.state.lock();
            let most = if state.parts.is_some() { SMALL_BYTES } else { FIRST_PART_BYTES };
            ((state.size > most).then(|| self.parts(&mut state)).flatten(), state.size)
        };
        let Some(parts) = parts else { return Ok(None) };
        let sent = parts.send_all(size).await?;
        Ok(Some((parts, sent)))
    }

    /// Makes a sealed draft the object `name`, in one commit.
    pub(crate) async fn save(
        &self,
        client: &Client,
        name: &str,
        condition: Option<Condition>,
    ) -> Result<Written> {
        let saved = self.again_if_lost(|| self.save_once(client, name, condition)).await;
        self.state.lock().abandon();
        saved
    }

    async fn save_once(
        &self,
        client: &Client,
        name: &str,
        condition: Option<Condition>,
    ) -> Result<Written> {
        let Bucket { name: bucket, content_type, .. } = &*self.bucket;
        let content_type = content_type(name).unwrap_or_default().to_owned();
        let metadata = Metadata { content_type, ..Metadata::default() };
        if let Some((parts, sent)) = self.send_once().await? {
            let metadata = Some(metadata);
            let options = CompleteOptions { condition, metadata, ..CompleteOptions::default() };
            return parts.complete(client, &sent, options).await;
        }
        let body = Span { spool: self.spool.clone(), range: 0..self.size() };
        let options = PutOptions { condition, metadata, ..PutOptions::default() };
        Ok(client.put(bucket, name, body, options).await?)
    }

    /// An upload expires during an outage, and a part that was given up on may arrive after its
    /// successor. The spool still has every byte.
    async fn again_if_lost<T, F>(&self, attempt: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        match attempt().await {
            Err(Error::Cluster(error))
                if matches!(error.kind(), ErrorKind::UploadNotFound | ErrorKind::PartMismatch) =>
            {
                self.state.lock().abandon();
                attempt().await
            }
            outcome => outcome,
        }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.abandon();
    }
}

impl State {
    fn abandon(&mut self) {
        self.parts.take().inspect(|parts| parts.abandon());
    }
}
