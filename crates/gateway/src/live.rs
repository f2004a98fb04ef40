//! What a live upload has that other uploads do not (O-160 to O-162).

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use keelhaul_catalog::{BucketName, Interruption, Live, Waiter};
use keelhaul_model::checksum::BlockPosition;
use keelhaul_model::object::Put;
use keelhaul_model::{BLOCK_SIZE, Error, Outcome};
use keelhaul_mux::task::{Task, spawn_on};
use keelhaul_mux::{Block, Code};
use keelhaul_node::token::Verb;
use prost::Message;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::call::Call;
use crate::timers::CHECK_EVERY;
use crate::{clock, validate};

/// The latest preview and the one that is being sent, the requests that carry it, and the watch for rivals.
const LIVE_BYTES: usize = 2 * BLOCK_SIZE + (16 << 10);

/// For so long, new followers are given an upload whose writer is expected to resume. It is a client's usual
/// timeout. Longer outlasts longer outages, and hides the old object for longer behind a writer that has died.
const RESUME_PATIENCE: Duration = Duration::from_secs(30);

/// How long followers wait for a writer that has cancelled. An older client does so to move to another gateway.
const CANCEL_PATIENCE: Duration = Duration::from_secs(2);

/// What a put holds for being live.
pub(crate) fn price(put: &Put) -> u64 {
    if put.live == 0 { 0 } else { (LIVE_BYTES + 2 * put.encoded_len()) as u64 }
}

/// What a live upload's checkpoints have besides.
pub(crate) struct Listing {
    /// What the next one tells followers.
    pub(crate) live: Live,
    /// Says that one is wanted at once, since the upload has been challenged (O-163).
    pub(crate) challenged: Arc<Notify>,
    /// One is wanted when the client next sends bytes.
    is_stale: Arc<AtomicBool>,
    _watching: Task<()>,
}

impl Listing {
    pub(crate) fn new(call: Call<'_>, put: &Put, live: Live) -> Result<Self, Error> {
        let bucket = call.session.object(Verb::Write, &put.bucket, &put.name)?;
        let [tenant, bucket, name] = [bucket.tenant, bucket.name, &put.name].map(String::from);
        let key = call.key(put.key.as_ref())?.digest();
        let (catalog, own) = (call.catalog(), (key, live.writer, live.attempt));
        let (challenged, is_stale) = <(Arc<Notify>, Arc<AtomicBool>)>::default();
        let (signal, staleness) = (challenged.clone(), is_stale.clone());
        let watch = async move {
            let object = (BucketName { tenant: &tenant, name: &bucket }, &name[..]);
            let mut waiter = Waiter::default();
            loop {
                let read = Box::pin(catalog.objects().challenge(object, own, &mut waiter)).await;
                let Ok(challenge) = read else {
                    sleep(CHECK_EVERY).await;
                    continue;
                };
                staleness.store(challenge.at_next_bytes, Relaxed);
                if challenge.at_once {
                    signal.notify_one();
                }
                match timeout(challenge.after.unwrap_or(Duration::MAX), waiter.changed()).await {
                    Ok(Ok(())) => {}
                    Ok(Err(_)) => sleep(CHECK_EVERY).await,
                    Err(_) => signal.notify_one(),
                }
            }
        };
        Ok(Self { live, challenged, is_stale, _watching: spawn_on(Handle::current(), watch) })
    }

    /// What the checkpoint that is now being recorded tells. Growth is told once.
    pub(crate) fn for_checkpoint(&mut self) -> Box<Live> {
        let has_grown = std::mem::take(&mut self.live.has_grown);
        Box::new(Live { has_grown, ..self.live.clone() })
    }

    /// The client has sent bytes.
    pub(crate) fn note_growth(&mut self) {
        if self.is_stale.load(Relaxed) {
            self.live.has_grown = true;
            self.challenged.notify_one();
        }
    }
}

/// What followers are told of an attempt that has ended with `error` (O-167).
pub(crate) fn interruption(call: Call<'_>, error: &Error) -> Interruption {
    let ending = call.stream.closed().now_or_never();
    let was_cancelled =
        matches!(ending, Some(keelhaul_mux::Error::Closed { code, .. }) if code != Code::MOVING);
    let may_resume = !was_cancelled && error.outcome() != Outcome::Failed;
    let patience = if may_resume { RESUME_PATIENCE } else { CANCEL_PATIENCE };
    let date_ms = clock::date_ms(call.gateway);
    Interruption { date_ms, patience_ms: patience.as_millis() as u32, may_resume }
}

/// The start of the body's next block, as far as the client has previewed it.
#[derive(Default)]
pub(crate) struct Previews(Bytes);

impl Previews {
    pub(crate) fn bytes(&self) -> Bytes {
        self.0.clone()
    }

    /// Takes the previews out of `blocks[from..]`, whose first block of the body belongs at `next`.
    /// A damaged preview is left there, and fails as a block of the body.
    pub(crate) fn take_from(
        &mut self,
        blocks: &mut Vec<Block>,
        from: usize,
        mut next: BlockPosition,
    ) -> Result<(), Error> {
        for block in blocks.split_off(from) {
            let fits = next.offset.is_multiple_of(BLOCK_SIZE as u64)
                && self.0.len() + block.len() < BLOCK_SIZE;
            let position = next.advance(self.0.len() as u64).for_preview();
            if fits && position.checksum(&block) == block.checksum() {
                self.0 = [&self.0[..], &block[..]].concat().into();
            } else if block.starts_with(&std::mem::take(&mut self.0))
                || next.checksum(&block) != block.checksum()
            {
                next = next.advance(block.len() as u64);
                blocks.push(block);
            } else {
                return Err(validate::invalid("a block differs from its previews"));
            }
        }
        Ok(())
    }
}
