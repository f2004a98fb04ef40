//! The operations that carry no object body: one request, one answer.

use bytes::Bytes;
use futures::{FutureExt, Stream, TryStreamExt, stream};
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::cluster::{Policy, PolicyChange};
use keelhaul_model::object::request::Operation as Request;
use keelhaul_model::object::{self, BucketPage, Deleted, IdempotencyKey, Progress};
use prost::Message;
use tokio::time::{Instant, timeout};

use crate::error::{Fault, Result};
use crate::exchange::Exchange;
use crate::hedge::Goal;
use crate::operation::{Opening, Operation};
use crate::timing::ANSWER_TIME;
use crate::{
    BucketInfo, BucketOptions, Client, Condition, CopyOptions, DeleteOptions, Entry, ErrorKind,
    Key, ListOptions, ListPage, ObjectInfo, Written,
};

/// Several times the largest page of a list.
const MAX_DOCUMENT_BYTES: usize = 16 << 20;

impl Client {
    /// Describes an object.
    pub async fn head(
        &self,
        bucket: &str,
        name: &str,
        condition: Option<Condition>,
    ) -> Result<ObjectInfo> {
        let request = |_| {
            Request::Head(object::Head {
                bucket: bucket.to_owned(),
                name: name.to_owned(),
                condition: condition.map(Condition::to_wire),
                version_id: None,
            })
        };
        Operation::read(self)
            .call(request, Reply::Answer, |info: &ObjectInfo| Some(info.version))
            .await
    }

    /// Removes an object, and returns the version that it had. It is no error if there was none.
    pub async fn delete(
        &self,
        bucket: &str,
        name: &str,
        options: DeleteOptions,
    ) -> Result<Option<u64>> {
        Ok(self.delete_and_describe(bucket, name, options).await?.version)
    }

    /// The same as [`delete`](Self::delete), with the delete marker that it left, if it left one.
    pub async fn delete_and_describe(
        &self,
        bucket: &str,
        name: &str,
        options: DeleteOptions,
    ) -> Result<Deleted> {
        let request = |key| {
            Request::Delete(object::Delete {
                bucket: bucket.to_owned(),
                name: name.to_owned(),
                key,
                condition: options.condition.map(Condition::to_wire),
                always_mark: options.always_mark,
            })
        };
        let mut operation = Operation::write(self, options.key);
        operation.call(request, Reply::Answer, |gone: &Deleted| gone.version).await
    }

    /// Writes a new object with another's bytes, which do not pass through this client.
    pub async fn copy(
        &self,
        source_bucket: &str,
        source_name: &str,
        bucket: &str,
        name: &str,
        options: CopyOptions,
    ) -> Result<Written> {
        self.copy_and_describe((source_bucket, source_name), (bucket, name), options)
            .await
            .map(written)
    }

    /// The same as [`copy`](Self::copy), with the copy's tag in the result, but not its metadata.
    pub async fn copy_and_describe(
        &self,
        (source_bucket, source_name): (&str, &str),
        (bucket, name): (&str, &str),
        options: CopyOptions,
    ) -> Result<ObjectInfo> {
        let request = |key| {
            Request::Copy(object::Copy {
                bucket: bucket.to_owned(),
                name: name.to_owned(),
                key,
                condition: options.condition.map(Condition::to_wire),
                metadata: options.metadata.clone(),
                source_bucket: source_bucket.to_owned(),
                source_name: source_name.to_owned(),
                alias: options.alias.unwrap_or(0),
                source_condition: options.source_condition.map(Condition::to_wire),
                based_on: options.based_on,
                tag: options.tag.clone(),
                purpose: options.purpose,
                source_version_id: options.source_version_id,
                retention: options.retention.map(Box::new),
            })
        };
        let mut operation = Operation::write(self, options.key);
        operation.call(request, Reply::SlowAnswer, |new: &ObjectInfo| Some(new.version)).await
    }

    /// Reads one page of names, in byte order. A page may be short, or even empty, without being
    /// the last: only an empty `next` says so.
    pub async fn list_page(&self, bucket: &str, options: &ListOptions) -> Result<ListPage> {
        let request = |_| {
            Request::List(object::List {
                bucket: bucket.to_owned(),
                prefix: options.prefix.clone(),
                delimiter: options.delimiter.clone(),
                start_after: options.start_after.clone(),
                limit: options.limit,
                cursor: options.cursor.to_vec(),
            })
        };
        Operation::read(self).call(request, Reply::Body, |_| None).await
    }

    /// Lists names in byte order, fetching pages as they are needed.
    ///
    /// It shows every write that succeeded before it began, but it is no snapshot.
    pub fn list(
        &self,
        bucket: &str,
        options: ListOptions,
    ) -> impl Stream<Item = Result<Entry>> + Send + use<> {
        let first = Some((self.clone(), bucket.to_owned(), options));
        let pages = stream::try_unfold(first, |next| async {
            let Some((client, bucket, options)) = next else { return Result::<_>::Ok(None) };
            let ListPage { entries, next } = client.list_page(&bucket, &options).await?;
            let next = (!next.is_empty())
                .then(|| (client, bucket, ListOptions { cursor: next.into(), ..options }));
            Ok(Some((stream::iter(entries.into_iter().map(Ok)), next)))
        });
        pages.try_flatten()
    }

    /// Makes a bucket.
    pub async fn create_bucket(&self, bucket: &str) -> Result<BucketInfo> {
        self.create_bucket_with(bucket, BucketOptions::default()).await
    }

    /// Makes a bucket, with options.
    pub async fn create_bucket_with(
        &self,
        bucket: &str,
        options: BucketOptions,
    ) -> Result<BucketInfo> {
        self.create_configured_bucket(bucket, options, false, []).await
    }

    /// The same, and in one commit gives the bucket these [documents](Self::set_document). With
    /// `object_lock`, it keeps its versions for ever, and they may have a retention.
    pub async fn create_configured_bucket(
        &self,
        bucket: &str,
        BucketOptions { key, feed, together }: BucketOptions,
        object_lock: bool,
        documents: impl IntoIterator<Item = (String, Vec<u8>)>,
    ) -> Result<BucketInfo> {
        let (bucket, documents) = (bucket.to_owned(), documents.into_iter().collect());
        let create =
            object::CreateBucket { bucket, key: None, feed, object_lock, documents, together };
        let request = |key| Request::CreateBucket(object::CreateBucket { key, ..create.clone() });
        Operation::write(self, key).call(request, Reply::Answer, |_| None).await
    }

    /// Removes a bucket, if it is empty.
    pub async fn delete_bucket(&self, bucket: &str) -> Result<()> {
        self.delete_bucket_with(bucket, None).await
    }

    /// Removes a bucket, with `key` in place of the one that the library would make.
    pub async fn delete_bucket_with(&self, bucket: &str, key: Option<Key>) -> Result<()> {
        let request =
            |key| Request::DeleteBucket(object::DeleteBucket { bucket: bucket.to_owned(), key });
        Operation::write(self, key).call(request, Reply::Answer, |_| None).await
    }

    /// Lists the buckets that the token can see, in order of name.
    pub async fn list_buckets(&self) -> Result<Vec<BucketInfo>> {
        let mut buckets: Vec<BucketInfo> = Vec::new();
        loop {
            let last = buckets.last().map_or("", |bucket| &bucket.name);
            let request =
                |_| Request::ListBuckets(object::ListBuckets { start_after: last.to_owned() });
            let page: BucketPage =
                Operation::read(self).call(request, Reply::Body, |_| None).await?;
            let more = page.more && !page.buckets.is_empty();
            buckets.extend(page.buckets);
            if !more {
                return Ok(buckets);
            }
        }
    }

    /// The cluster's health, as a JSON object. It takes an admin token.
    pub async fn admin_status(&self) -> Result<String> {
        let request = |_| Request::AdminStatus(object::AdminStatus {});
        let parse = |json: Bytes, _: &mut Exchange| {
            String::from_utf8(json.into()).map_err(|_| Fault::Garbled("the status is not text"))
        };
        Operation::read(self).call_with(request, Reply::Body, parse).await
    }

    /// What the streams of one gateway hold and wait for, as a JSON object that lists those in
    /// which `text` occurs. It takes an admin token. To choose the gateway, name only that one in
    /// the config, and turn `discover` off.
    pub async fn admin_view(&self, text: &str) -> Result<Bytes> {
        let request = |_| Request::AdminView(object::AdminView { text: text.into() });
        let keep = |json: Bytes, _: &mut Exchange| Ok(json);
        Operation::read(self).call_with(request, Reply::Body, keep).await
    }

    /// Makes a change to the revocations, the tenants' limits or the expiry rules, if one is given,
    /// and gives them all. It takes an admin token, and may safely be repeated.
    pub async fn admin_policy(&self, change: Option<Change>) -> Result<Policy> {
        let round = || async {
            let policy = self.send_policy(None, None).await?;
            match &change {
                None => Ok(policy),
                change => self.send_policy(change.clone(), Some(policy.revision)).await,
            }
        };
        match change {
            // It names the restore that it is for.
            Some(Change::ResumeCollection(_)) => self.send_policy(change, None).await,
            _ => self.until_unopposed(round).await,
        }
    }

    async fn send_policy(&self, change: Option<Change>, revision: Option<u64>) -> Result<Policy> {
        let begin = if change.is_some() { Operation::change } else { Operation::read };
        let change = PolicyChange { change }.encode_to_vec();
        let request =
            |_| Request::AdminPolicy(object::AdminPolicy { change: change.clone(), revision });
        begin(self).call(request, Reply::Body, |_| None).await
    }

    /// Tells the cluster which nodes it is to have. `roster` is the JSON that `keelhaul generate`
    /// writes. It takes an admin token, and may safely be repeated.
    pub async fn admin_apply(&self, cluster_id: &str, roster: &[u8]) -> Result<()> {
        let roster_bytes = roster.len().try_into().unwrap_or(u32::MAX);
        let request = |_| {
            Request::AdminApply(object::AdminApply { cluster_id: cluster_id.into(), roster_bytes })
        };
        let mut operation = Operation::change(self);
        loop {
            let exchange = operation.open(&request, Opening::default()).await?;
            match operation.wait("an answer", send_document(&exchange, roster)).await {
                Ok(()) => {
                    operation.succeed(exchange);
                    return Ok(());
                }
                Err(fault) => operation.recover(exchange, fault).await?,
            }
        }
    }
}

/// Where a request's result comes.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reply {
    Answer,
    /// In the answer, after work that grows with the object's size.
    SlowAnswer,
    Body,
}

impl Operation {
    /// Sends a request until there is a result. `version` picks out what an observer is told.
    pub(crate) async fn call<T: Message + Default>(
        &mut self,
        request: impl Fn(Option<IdempotencyKey>) -> Request,
        reply: Reply,
        version: impl Fn(&T) -> Option<u64>,
    ) -> Result<T> {
        let parse = |bytes, exchange: &mut Exchange| {
            let result = T::decode(bytes)?;
            exchange.set_version(version(&result));
            Ok(result)
        };
        self.call_with(request, reply, parse).await
    }

    async fn call_with<T>(
        &mut self,
        request: impl Fn(Option<IdempotencyKey>) -> Request,
        reply: Reply,
        parse: impl Fn(Bytes, &mut Exchange) -> Result<T, Fault>,
    ) -> Result<T> {
        let mut furthest = 0;
        loop {
            let is_page = reply == Reply::Body;
            let opening =
                Opening { is_page, ..Opening::without_body(is_page, reply != Reply::SlowAnswer) };
            let mut exchange = self.open(&request, opening).await?;
            let bytes = match reply {
                Reply::Answer => self
                    .race("an answer", &mut exchange, Goal::Answer)
                    .await
                    .map(Option::unwrap_or_default),
                Reply::SlowAnswer => self.slow_answer(&exchange, &mut furthest).await,
                Reply::Body => match self.race("an answer", &mut exchange, Goal::Head).await {
                    Ok(_) => self.wait("an answer", read_document(&exchange)).await,
                    Err(fault) => Err(fault),
                },
            };
            match bytes.and_then(|bytes| parse(bytes, &mut exchange)) {
                Ok(result) => {
                    self.succeed(exchange);
                    return Ok(result);
                }
                Err(fault) => self.recover(exchange, fault).await?,
            }
        }
    }

    /// Waits for as long as the gateway tells of progress. Only work that has got beyond the `furthest`
    /// earns the time for another attempt.
    async fn slow_answer(
        &mut self,
        exchange: &Exchange,
        furthest: &mut u64,
    ) -> Result<Bytes, Fault> {
        let (stream, mut reached, mut moved_at) = (&exchange.stream, 0, None);
        loop {
            let note = stream.note().map(next_note);
            match self.wait_behind("an answer", note, || moved_at).await {
                Ok(Some(note)) => {
                    let size = Progress::decode(note)?.size;
                    if size > reached {
                        (reached, moved_at) = (size, Some(Instant::now()));
                    }
                    if size > *furthest {
                        *furthest = size;
                        self.retry.progress();
                    }
                }
                Ok(None) => return Ok(stream.answer().await?),
                // The gateway's refusal, which settles the outcome, may come at the last moment.
                Err(fault) if fault.kind() == ErrorKind::TimedOut => {
                    let answer = self.wait_without_timeout("an answer", stream.answer());
                    return timeout(ANSWER_TIME, answer).await.unwrap_or(Err(fault));
                }
                Err(fault) => return Err(fault),
            }
        }
    }
}

/// `None` once the stream has ended.
fn next_note(note: Result<Bytes, keelhaul_mux::Error>) -> Result<Option<Bytes>, Fault> {
    Ok(note.ok())
}

/// Sends a body that is not an object, and waits for the answer.
async fn send_document(exchange: &Exchange, document: &[u8]) -> Result<(), Fault> {
    let (stream, mut position) = (&exchange.stream, BlockPosition { salt: 0, offset: 0 });
    for piece in document.chunks(keelhaul_model::BLOCK_SIZE) {
        if let Some(mut page) = stream.account().lease(1).await.page() {
            page.extend(piece);
            stream.send(page.into_block(position.checksum(piece)))?;
        }
        stream.flushed().await?;
        position = position.advance(piece.len() as u64);
    }
    stream.end(Bytes::new());
    stream.answer().await?;
    Ok(())
}

/// Reads and verifies a body that is not an object.
async fn read_document(exchange: &Exchange) -> Result<Bytes, Fault> {
    let mut document = Vec::new();
    while let Some(block) = exchange.stream.recv().await? {
        let position = BlockPosition { salt: 0, offset: document.len() as u64 };
        if position.checksum(&block) != block.checksum() {
            return Err(Fault::Garbled("a block of the answer is damaged"));
        }
        if document.len() + block.len() > MAX_DOCUMENT_BYTES {
            return Err(Fault::Garbled("the answer is too long"));
        }
        document.extend_from_slice(&block);
    }
    exchange.stream.answer().await?;
    Ok(document.into())
}

pub(crate) fn written(
    ObjectInfo { version, size, checksum, modified_ms, versioned, .. }: ObjectInfo,
) -> Written {
    Written { version, size, checksum, modified_ms, versioned }
}
