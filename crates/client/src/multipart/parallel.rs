//! One large body, spread over the pool's connections as the parts of a multipart upload.

use std::io;
use std::ops::Range;

use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::limits::{MAX_CHUNK_BYTES, MAX_OBJECT_BYTES, MAX_PARTS, MAX_TRANSFER_BLOCKS};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::upload::Cadence;
use crate::{
    Client, CompleteOptions, Error, ErrorKind, Key, Multipart, MultipartOptions, Pages, PartInfo,
    PutOptions, Result, Source, Written,
};

/// Parts are whole chunks, so the object is laid out just as a put's would be.
const PART_UNIT: u64 = MAX_CHUNK_BYTES as u64;

/// A smaller body does not keep enough connections busy to pay for two more commits.
const LEAST_BYTES: u64 = 4 * PART_UNIT;

/// One part flows while another waits for its syncs and its commit.
const PARTS_PER_CONNECTION: usize = 2;

impl Client {
    /// Like [`put`](Self::put), but a large source goes over all the pool's connections at once,
    /// unless the upload is [live](PutOptions::live).
    ///
    /// Nothing else differs. The object, the result and the meaning of the key are the same, so
    /// either call can replay the other; and with `resume`, only what is missing is sent.
    pub async fn put_parallel<S: Source + Clone + Sync>(
        &self,
        bucket: &str,
        name: &str,
        source: S,
        options: PutOptions,
    ) -> Result<Written> {
        self.put_spread((bucket, name), source, options, None).await
    }

    /// Like [`put_parallel`](Self::put_parallel), but it goes on from an interrupted call that had the
    /// same `origin`, such as a file's path, and needs no key for that.
    ///
    /// It compares what is saved with the source, and sends what differs or is missing. Unlike a call
    /// with a key, it writes the object again if the last call has finished. What is saved lasts as a
    /// checkpoint does, five minutes by default. A source under 32 MiB starts afresh.
    pub async fn put_resumable<S: Source + Clone + Sync>(
        &self,
        (bucket, name): (&str, &str),
        source: S,
        options: PutOptions,
        origin: &[u8],
    ) -> Result<Written> {
        let mut sum = BodySum::default();
        sum.update(origin);
        // No completion has this key, so it never has a result, and only finds the open upload (O-68).
        let finder = Key::new(format!("resumable {:016x}", sum.checksum)).passing();
        let finder = options.key.is_none().then_some(finder);
        self.put_spread((bucket, name), source, options, finder).await
    }

    async fn put_spread<S: Source + Clone + Sync>(
        &self,
        (bucket, name): (&str, &str),
        source: S,
        mut options: PutOptions,
        finder: Option<Key>,
    ) -> Result<Written> {
        let least = if finder.is_some() { PART_UNIT } else { LEAST_BYTES };
        if let Some(size) = source.size().filter(|size| (least..=MAX_OBJECT_BYTES).contains(size))
            && source.is_replayable()
            && !options.live
            && (self.connections() > 1 || finder.is_some())
        {
            // A plain put that takes over must not go on in a later bucket.
            self.bind_put(bucket, name, &mut options.key).await?;
            // Boxed, so that the many small puts do not carry room for it.
            match Box::pin(self.put_in_parts((bucket, name), &source, size, &options, finder)).await
            {
                Ok(Some(written)) => return Ok(written),
                Ok(None) => options.resume = true,
                Err(error) if is_settled_by_put(&error) => options.resume = options.key.is_some(),
                Err(error) => return Err(error),
            }
        }
        self.put(bucket, name, source, options).await
    }

    /// The first half of a [`put_parallel`](Self::put_parallel), for a caller that chooses its
    /// condition only afterwards. Unless the upload is completed with the parts that this gives, it
    /// expires in a few minutes.
    pub async fn stage<S: Source + Clone + Sync>(
        &self,
        bucket: &str,
        name: &str,
        source: &S,
    ) -> Result<(Multipart, Vec<PartInfo>)> {
        let size = source.size().filter(|size| *size > 0 && source.is_replayable());
        let unfit = || {
            Error::new(ErrorKind::Invalid, "the source must be replayable, and have a size above 0")
        };
        let size = size.ok_or_else(unfit)?;
        let upload = self.begin_staging(bucket, name).await?;
        let parts = upload.send_parts(source, size, false).await?;
        Ok((upload, parts))
    }

    /// Begins a multipart upload that expires a few minutes after its last part, so that a process which
    /// is killed leaves nothing for long. Give the object's metadata when completing it.
    pub async fn begin_staging(&self, bucket: &str, name: &str) -> Result<Multipart> {
        let upload = self.begin_multipart(bucket, name, MultipartOptions::default(), true).await?;
        upload.ok_or_else(|| Error::new(ErrorKind::KeyReused, "a new key has a result"))
    }

    /// Gives `None` if a put with the key has a result or a checkpoint already.
    async fn put_in_parts<S: Source + Clone + Sync>(
        &self,
        (bucket, name): (&str, &str),
        source: &S,
        size: u64,
        options: &PutOptions,
        finder: Option<Key>,
    ) -> Result<Option<Written>> {
        // Only the completion writes the object, but an earlier call may have got that far.
        let step_failed = |error: Error| {
            let (error, key) = (error.without_effect(), options.key.as_ref());
            let is_doubtful = key.is_some_and(|key| key.calls() > 0) && !is_settled_by_put(&error);
            if is_doubtful { error.in_doubt() } else { error }
        };
        let resume = options.resume || finder.is_some();
        let key = options.key.as_ref().map(Key::for_step).or(finder);
        let begin = MultipartOptions { key, ..MultipartOptions::default() };
        let upload = self.begin_multipart(bucket, name, begin, true).await;
        let Some(upload) = upload.map_err(step_failed)? else { return Ok(None) };
        let parts = upload.send_parts(source, size, resume).await;
        let complete = CompleteOptions {
            key: options.key.clone(),
            condition: options.condition,
            metadata: Some(options.metadata.clone()),
            tag: source.tag(),
            retention: options.retention,
            ..CompleteOptions::default()
        };
        let result = upload.complete(&parts.map_err(step_failed)?, complete).await;
        if result.as_ref().is_err_and(|error| error.kind() == ErrorKind::ConditionFailed) {
            // If this fails, the upload expires in a few minutes.
            _ = upload.abort(None).await;
        }
        result.map(Some)
    }
}

/// Whether a plain put would get the catalog's word on the key, or succeed: the upload may have
/// expired, or another process may have the same key.
fn is_settled_by_put(error: &Error) -> bool {
    use ErrorKind::{BucketNotFound, Invalid, KeyReused, PartMismatch, UploadNotFound};
    matches!(
        error.cause_kind(),
        UploadNotFound | PartMismatch | BucketNotFound | KeyReused | Invalid
    )
}

impl Multipart {
    /// Sends every part of `source`, or with `resume`, those that are not saved already.
    async fn send_parts<S: Source + Clone + Sync>(
        &self,
        source: &S,
        size: u64,
        resume: bool,
    ) -> Result<Vec<PartInfo>> {
        // A source that is longer than it says should fail now, and not after all its bytes.
        expect_end(source.clone(), size).await?;
        let saved = if resume { self.parts().await? } else { Vec::new() };
        let part_size = size.div_ceil(MAX_PARTS.into()).next_multiple_of(PART_UNIT);
        let (own_turn, extra_turns) = (&Semaphore::new(1), &self.client.shared.extra_parts);
        let resumable_since = resume.then(Instant::now);
        let sends = stream::iter(1..=size.div_ceil(part_size) as u32).map(|number| {
            let start = u64::from(number - 1) * part_size;
            let slice = Slice { source: source.clone(), range: start..size.min(start + part_size) };
            let earlier = saved.binary_search_by_key(&number, |part| part.number);
            let earlier = earlier.ok().map(|index| saved[index].clone());
            async move {
                let _turn = tokio::select! {
                    biased;
                    turn = own_turn.acquire() => turn,
                    turn = extra_turns.acquire() => turn,
                };
                self.send_part(number, slice, earlier, resumable_since).await
            }
        });
        let in_flight = PARTS_PER_CONNECTION * self.client.connections();
        let mut parts: Vec<_> = sends.buffer_unordered(in_flight).try_collect().await?;
        parts.sort_unstable_by_key(|part| part.number);
        // This is where a file says that it has changed.
        expect_end(source.clone(), size).await?;
        let whole = BodySum::of_parts(&parts);
        // A part that an earlier call has saved need only match what the source still has.
        if whole.size != size {
            let why = format!("it has {} bytes, and not {size}", whole.size);
            return Err(Error::new(ErrorKind::SizeMismatch, why));
        }
        source.clone().confirm(whole.checksum).await.map_err(Error::source_failed)?;
        Ok(parts)
    }

    async fn send_part<S: Source + Clone>(
        &self,
        number: u32,
        mut slice: Slice<S>,
        earlier: Option<PartInfo>,
        resumable_since: Option<Instant>,
    ) -> Result<PartInfo> {
        if let Some(part) = earlier {
            let sum = self.sum(&mut slice).await.map_err(Error::source_failed)?;
            if (part.size, part.checksum) == (sum.size, sum.checksum) {
                return Ok(part);
            }
        } else if let Some(began) = resumable_since {
            // On a slow link a part takes minutes, and its checkpoint is found only by its key.
            let key = Some(Key::new(format!("part {number} of {}", self.id)).passing());
            let options = PutOptions { key, resume: true, ..PutOptions::default() };
            let cadence = Some(Box::new(Cadence::new(began)));
            return self.put_part_with(number, slice, options, cadence).await;
        }
        self.put_part(number, slice, None).await
    }

    async fn sum(&self, source: &mut impl Source) -> io::Result<BodySum> {
        let (account, mut sum) = (self.client.shared.uploads.child(), BodySum::default());
        loop {
            let ready = source.ready(sum.size).await?;
            if ready == 0 {
                return Ok(sum);
            }
            let mut lease = account.lease(MAX_TRANSFER_BLOCKS).await;
            let pages = Pages::new(std::iter::from_fn(|| lease.page()).collect(), ready);
            source.fill(sum.size, pages).await?.slices().for_each(|bytes| sum.update(bytes));
        }
    }
}

async fn expect_end(mut source: impl Source, size: u64) -> Result<()> {
    match source.ready(size).await.map_err(Error::source_failed)? {
        0 => Ok(()),
        _ => Err(Error::new(ErrorKind::SizeMismatch, format!("it is longer than {size} bytes"))),
    }
}

/// A range of a replayable source.
struct Slice<S> {
    source: S,
    range: Range<u64>,
}

impl<S: Source> Source for Slice<S> {
    fn size(&self) -> Option<u64> {
        Some(self.range.end - self.range.start)
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        let offset = self.range.start + offset;
        match self.range.end.saturating_sub(offset) {
            0 => Ok(0),
            left => Ok(self.source.ready(offset).await?.min(left)),
        }
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.source.fill(self.range.start + offset, pages).await
    }
}
