//! Saves one bucket's records as a chain of objects (O-183).

use std::sync::Arc;
use std::time::Duration;

use keelhaul_catalog::{Body, BucketName, WriteKey, WriteRequest};
use keelhaul_chunks::{Saved, Upload, Writer};
use keelhaul_model::checksum::BodySum;
use keelhaul_model::chunk::UploadId;
use keelhaul_model::log_batch::{HEARTBEAT, LogBatch, timestamp};
use keelhaul_model::object::{IdempotencyKey, Metadata};
use keelhaul_model::{Error, ErrorKind, Priority};
use keelhaul_mux::{Account, Block};
use keelhaul_queue::{RequestContext, Tenant};
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use super::buffer::{Log, Records};
use super::record::json_line;
use crate::commit::Saver;
use crate::put::driving;
use crate::state::Gateway;
use crate::{clock, quotas};

/// Shorter loses fewer records in a crash, and makes more objects.
const INTERVAL: Duration = Duration::from_secs(1);

/// Saves the records of the time from `from_ms` on, until nothing else holds `log`.
///
/// The chain ends with the setting. Requests that outlast it are saved in batches that cover no time. Only
/// after them does the chain get its last batch, so that a crash meanwhile leaves it broken.
pub(super) async fn run(gateway: &Gateway, log: Arc<Log>, mut from_ms: u64) {
    let (mut saved_at, bucket) = (None::<Instant>, &log.rule.bucket);
    // Where the chain had got to when the setting ended.
    let mut chain_end_ms = None;
    loop {
        let (is_last, ended_ms) = (Arc::strong_count(&log) == 1, log.ended_ms.get().copied());
        let records = log.take();
        let is_due = ended_ms.is_some() || saved_at.is_none_or(|it| it.elapsed() >= HEARTBEAT);
        if !records.is_empty() || is_last || is_due && chain_end_ms.is_none() {
            // Names stay distinct, and in order, though the clock steps back.
            let mut until_ms = ended_ms
                .filter(|_| chain_end_ms.is_none())
                .unwrap_or_else(|| clock::wall_ms(gateway))
                .max(from_ms + 1);
            let is_last = is_last && (chain_end_ms.is_none() || records.is_empty());
            if let Some(end_ms) = chain_end_ms {
                (from_ms, until_ms) =
                    if is_last { (end_ms, end_ms + 1) } else { (until_ms, until_ms) };
            }
            let batch =
                LogBatch { gateway: gateway.node.name().into(), from_ms, until_ms, is_last };
            let mut failures = 0_u32;
            while let Err(error) = save(gateway, &log, &batch, &records).await {
                gateway.logs.failed_saves.inc();
                failures += 1;
                let gives_up = Arc::strong_count(&log) == 1 && INTERVAL * failures > HEARTBEAT;
                if gives_up || failures.is_power_of_two() {
                    let tenant = &log.rule.tenant;
                    tracing::warn!(tenant, bucket, %error, gives_up, "could not save an access log");
                }
                if gives_up {
                    return;
                }
                sleep(INTERVAL).await;
            }
            if is_last {
                return;
            }
            (from_ms, saved_at) = (until_ms, Some(Instant::now()));
            chain_end_ms = chain_end_ms.or(ended_ms.map(|_| until_ms));
        }
        _ = timeout(INTERVAL, log.due.notified()).await;
    }
}

/// A repeat writes the same bytes under the same name.
async fn save(
    gateway: &Gateway,
    log: &Log,
    batch: &LogBatch,
    records: &Records,
) -> Result<(), Error> {
    let memory = gateway.logs.memory(gateway.node.budget());
    log.give_memory(memory);
    let memory = memory.ok_or_else(|| Error::new(ErrorKind::Busy, "there is no memory for it"))?;
    let bucket = BucketName { tenant: &log.rule.tenant, name: &log.to.bucket };
    quotas::check_log(&gateway.maps.borrow(), bucket)?;

    let gap = (records.dropped > 0).then(|| {
        json_line(&json!({
            "time": timestamp(batch.from_ms).to_string(),
            "until": timestamp(batch.until_ms).to_string(),
            "subject": "",
            "operation": "gap",
            "name": "",
            "result": "dropped",
            "records": records.dropped,
            "gateway": batch.gateway,
        }))
    });
    let pieces = Vec::from_iter(records.pages.iter().map(|page| &**page).chain(gap.as_deref()));
    let mut sum = BodySum::default();
    pieces.iter().for_each(|piece| sum.update(piece));

    let context = RequestContext {
        id: rand::random(),
        tenant: Tenant::named(bucket.tenant),
        priority: Priority::of_size(sum.size),
        ..RequestContext::default()
    };
    let id = UploadId { started_ms: clock::date_ms(gateway), random: rand::random() };
    let key = IdempotencyKey {
        id: rand::random::<[u8; 16]>().into(),
        issued_ms: id.started_ms,
        generation: None,
        may_bind: false,
        passing: false,
        keeps_refusal: false,
        origin: Some(gateway.maps.borrow().origin),
    };
    let metadata =
        Some(Metadata { content_type: "application/x-ndjson".into(), ..Metadata::default() });
    let request = WriteRequest {
        bucket,
        name: &format!("{}{batch}", log.to.folder_of(&log.rule.bucket)),
        key: WriteKey::new(&[bucket.tenant, "", "access log"], &key)?,
        condition: None,
        metadata: metadata.as_ref(),
        source: None,
        based_on: None,
        retention: None,
        upload: id,
    };
    let write = gateway.catalog.for_request(context).objects().begin(request).await?;
    let storage = gateway.storage.for_request(context, Default::default());
    let upload = Upload { id, owner: write.owner(), salt: rand::random() };
    let mut writer = Writer::new(&storage, upload, Saved::default());
    let account = &memory.sending.account(bucket.tenant);
    let last = send(&mut writer, &pieces, account).await?;
    let body =
        Body { sum, layout: writer.finish(last, sum).await?, metadata, tag: None, copied_from: 0 };
    Saver { gateway, context: &context, account }
        .check(body)
        .await?
        .commit(&write, || false)
        .await?;
    Ok(())
}

/// Gives `writer` a copy of `pieces`, but for the last block, which is returned.
async fn send(
    writer: &mut Writer,
    pieces: &[&[u8]],
    account: &Account,
) -> Result<Vec<Block>, Error> {
    let mut pieces = pieces.iter().copied();
    let mut rest = pieces.next().unwrap_or_default();
    while !rest.is_empty() {
        while writer.room() == 0 {
            writer.progress().await?;
        }
        let (room, mut position) = (writer.room(), writer.position());
        let (mut lease, mut blocks) =
            (driving(writer, Box::pin(account.lease(room))).await?, Vec::new());
        while !rest.is_empty()
            && blocks.len() < writer.room() as usize
            && let Some(mut page) = lease.page()
        {
            while !page.is_full() && !rest.is_empty() {
                rest = &rest[page.extend(rest)..];
                if rest.is_empty() {
                    rest = pieces.next().unwrap_or_default();
                }
            }
            let checksum = position.checksum(&page);
            position = position.advance(page.len() as u64);
            blocks.push(page.into_block(checksum));
        }
        if rest.is_empty() {
            return Ok(blocks);
        }
        writer.write(blocks)?;
    }
    Ok(Vec::new())
}
