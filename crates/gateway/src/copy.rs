//! A copy: a download and an upload joined inside the gateway. The bytes are rewritten, so every
//! chunk keeps exactly one owner (O-44). A copy onto its own name therefore moves none.

use std::time::Duration;

use keelhaul_catalog::{Body, BucketName, Object, Refusal, Source, Write, WriteRequest, holds};
use keelhaul_chunks::{OwnSource, ReadAhead, Reader, Saved, Upload, Writer};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::limits::SMALL_BYTES;
use keelhaul_model::object::{Copy, Edit, Progress, Written};
use keelhaul_model::{BLOCK_SIZE, Error, ErrorKind, Priority};
use keelhaul_mux::Block;
use keelhaul_node::token::Verb;
use keelhaul_queue::RequestContext;
use tokio::time::Instant;

use crate::call::{Answer, Call, encode, gone};
use crate::checkpoints::Checkpoints;
use crate::commit::Saver;
use crate::quotas::{self, Adding};
use crate::renewal::Reading;
use crate::validate;

/// How often a copy that advances tells its client, whose timeout may be short (O-44).
const TELL_EVERY: Duration = Duration::from_millis(250);

pub(crate) async fn copy(call: Call<'_>, copy: Copy) -> Answer {
    let session = call.session;
    check(&copy)?;
    let source_bucket = session.object(Verb::Read, &copy.source_bucket, &copy.source_name)?;
    let (name, condition) = (copy.source_name.as_str(), copy.source_condition);
    let bucket = session.object(Verb::Write, &copy.bucket, &copy.name)?;
    let (key, id) = (call.key(copy.key.as_ref())?, call.new_upload_id());
    let request = WriteRequest {
        bucket,
        name: &copy.name,
        key,
        condition: copy.condition,
        metadata: copy.metadata.as_ref(),
        source: Some(Source {
            bucket: &copy.source_bucket,
            name,
            version_id: copy.source_version_id,
            condition,
            purpose: copy.purpose,
            alias: copy.alias,
        }),
        based_on: None,
        retention: call.retention(&copy.bucket, copy.retention.as_deref())?,
        upload: id,
    };
    let mut write = call.catalog().objects().begin(request).await?;
    // A replay gets the original result, whatever has become of the source since. This comes first,
    // so that a shard that is out of reach ends the attempt after one wait.
    if let Some(written) = write.lookup().await? {
        return Ok(encode(&write.describe(written)));
    }
    let source = find(call, source_bucket, name, copy.source_version_id).await;
    if source == Err(keelhaul_catalog::Error::BucketNotFound) {
        // Only a result stops an attempt that read the source before its bucket went.
        return Ok(encode(&write.describe(write.refuse(Refusal::BucketNotFound).await?)));
    }
    let source = source?.inspect(|source| call.activity.reads(source.info.version));
    let is_onto_itself = (&copy.source_bucket, &copy.source_name) == (&copy.bucket, &copy.name);
    if is_onto_itself && copy.source_version_id.is_none() {
        write = write.based_on(source.as_ref().map(|source| source.info.version));
    }
    // An earlier attempt may have committed since the lookup, and may even have replaced the source.
    // So each of these answers asks for the key's result again, as a refusal and a commit do anyway.
    let written = match source {
        None => write.refuse(Refusal::SourceNotFound).await?,
        Some(source) if !holds(condition.as_ref(), Some(&source.info)) => {
            write.refuse(Refusal::ConditionFailed).await?
        }
        Some(source) if copy.based_on.is_some_and(|it| it != source.info.version) => {
            write.lookup().await?.ok_or(ErrorKind::SourceChanged)?
        }
        Some(source) if is_onto_itself => set(call, &write, edit_of(copy, &source)).await?,
        Some(Object { info, layout }) => {
            quotas::check_write(call, &write, Adding::Object)?;
            let sum = BodySum { size: info.size, checksum: info.checksum };
            let reading = Reading::of(source_bucket, name, &info);
            let layout = tokio::select! {
                biased;
                rewritten = rewrite(call, &write, id, layout, sum) => rewritten?,
                error = reading.keep(call) => return Err(error),
            };
            let copied_from = if info.versioned { info.alias_or_id() } else { 0 };
            let (metadata, tag) = (copy.metadata.or(info.metadata), copy.tag.or(info.tag));
            let body = Body { sum, layout, metadata, tag, copied_from };
            Saver::of(call).check(body).await?.commit(&write, || true).await?
        }
    };
    Ok(encode(&write.describe(written)))
}

fn check(copy: &Copy) -> Result<(), Error> {
    validate::metadata(copy.metadata.as_ref())?;
    validate::tag(copy.tag.as_ref())?;
    validate::alias(copy.alias)
}

async fn find(
    call: Call<'_>,
    bucket: BucketName<'_>,
    name: &str,
    version_id: Option<u64>,
) -> Result<Option<Object>, keelhaul_catalog::Error> {
    use keelhaul_catalog::Error::{NotFound, VersionGone};
    let Some(id) = version_id else { return call.catalog().objects().get(bucket, name).await };
    match call.catalog().objects().get_listed(bucket, name, id).await {
        Err(VersionGone | NotFound) => Ok(None),
        source => source.map(Some),
    }
}

async fn set(call: Call<'_>, write: &Write, edit: Edit) -> Result<Written, Error> {
    let room = quotas::check_write(call, write, Adding::Object);
    quotas::explain(write.set(edit, room.is_ok()).await, room)
}

/// What a copy onto its own name does to its `source`.
fn edit_of(copy: Copy, source: &Object) -> Edit {
    Edit {
        version_id: copy.source_version_id.map(|_| source.info.id()),
        clear: copy.metadata.is_some(),
        content_type: copy.metadata.as_ref().map(|it| it.content_type.clone()),
        add: copy.metadata,
        tag: copy.tag,
        ..Edit::default()
    }
}

/// Writes the bytes of `source`, which must come to `sum`, into new chunks.
async fn rewrite(
    call: Call<'_>,
    write: &Write,
    id: UploadId,
    source: Layout,
    sum: BodySum,
) -> Result<Layout, Error> {
    let context = RequestContext { priority: Priority::of_size(sum.size), ..*call.context };
    let (storage, salt) = (&call.storage(context), rand::random());
    let mut reader = Reader::new(storage, source, 0..sum.size, call.stream.account()).await?;
    reader.set_salt(salt);
    let mut source = ReadAhead::new(reader);
    let upload = Upload { id, owner: write.owner(), salt };
    let mut writer = Writer::new(storage, upload, Saved::default())
        .coding_bursts(call.stream.account(), sum.size > SMALL_BYTES);
    let mut checkpoints = Checkpoints::for_copy(call, write);

    let (mut last, mut told_at) = (Vec::new(), Instant::now());
    while !source.is_done() {
        let blocks = read(call, &mut source, &mut writer, &mut checkpoints).await?;
        let size = writer.position().offset + blocks.iter().map(|it| it.len() as u64).sum::<u64>();
        if told_at.elapsed() >= TELL_EVERY {
            told_at = Instant::now();
            let progress = Progress { size, ..Progress::default() };
            call.stream.send_note(encode(&progress));
        }
        tokio::select! {
            biased;
            paid = crate::put::pay_for_blocks(call, blocks.len(), &mut writer) => paid?,
            error = source.keep_going() => return Err(error),
        }
        if source.is_done() {
            last = blocks;
        } else {
            writer.announce(|| (sum.size - size).div_ceil(BLOCK_SIZE as u64) as u32);
            writer.write(blocks)?;
        }
    }
    tokio::join!(writer.finish(last, sum), checkpoints.settle()).0
}

/// Takes as many blocks as `writer` has room for, and keeps it and `checkpoints` going meanwhile.
async fn read(
    call: Call<'_>,
    source: &mut ReadAhead,
    writer: &mut Writer,
    checkpoints: &mut Checkpoints<'_>,
) -> Result<Vec<Block>, Error> {
    loop {
        checkpoints.follow(writer);
        let (count, own) = (source.ready().min(writer.room()), OwnSource(source.is_idle()));
        tokio::select! {
            biased;
            result = writer.progress_for(&own) => result?,
            result = checkpoints.keep() => result?,
            error = call.stream.closed() => return Err(gone(error)),
            result = source.progress() => result?,
            () = async {}, if count > 0 => return Ok(source.take(count)),
        }
    }
}
