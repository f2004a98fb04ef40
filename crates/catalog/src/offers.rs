//! Lets one process commit the writes of all those that are fighting over a name.
//!
//! A race for a record has one winner in each round trip, however many run. So a process that
//! keeps losing stops racing, and puts its writes beside the record as an *offer*, which cannot
//! conflict with anything. The maker of the oldest offer commits them all in one transaction, and
//! the others read their receipts.
//!
//! Nothing's safety rests on whose turn it is. An offer goes through the same rules as any write,
//! so one that is taken up late or twice is no different from a gateway that was paused.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_model::checksum::BodySum;
use prost::Message;
use tokio::time::{Instant, sleep};

use crate::intent::Intent;
use crate::keys::{self, Position, Space};
use crate::records::{self, Offer, OfferedBody, OfferedWrite};
use crate::routes::Place;
use crate::rules::{self, Applied, Change, Verdict};
use crate::transact::{Bounds, Patience};
use crate::view::{Snapshot, View};
use crate::{Body, Catalog, Error, Result, WriteKey, now_ms};

/// These keep a transaction, and the read for it, within what an engine takes.
const MAX_OFFER_BYTES: usize = 32 << 10;
const MAX_OFFERS: usize = 48;
const MAX_WRITES: usize = 512;
/// A write takes five operations, or at worst ten. This leaves room for two full offers of those.
const FULL_OPERATIONS: usize = 2_750;

/// How long each offer's maker has to act, before the next takes it to be slow or dead. That
/// takes it several round trips, and if turns were fixed a slow shard would have everyone step in.
const COMMITS_IN_A_TURN: u32 = 6;
const LEAST_TURN: Duration = Duration::from_millis(40);
const LONGEST_TURN: Duration = Duration::from_secs(1);
const POLLS_IN_A_TURN: u32 = 16;

/// An older offer was left by a process that died, and is left for the purge so as to surprise nobody.
const LIFETIME_MS: u64 = 10_000;

pub(crate) type Proposal = (Arc<Intent>, Arc<Change>);

/// What came of an offer.
pub(crate) struct Taken {
    /// One for each write.
    pub(crate) verdicts: Vec<Result<Verdict<Applied>>>,
    /// Other processes had offers too.
    pub(crate) had_company: bool,
}

/// The offers of one name, oldest first, by their keys.
type Queue = Vec<(Bytes, Offer)>;

/// What a process saw while it waited for its turn.
enum Seen {
    /// Its offer has gone.
    Taken,
    /// The one ahead of it has.
    MovedUp,
    Nothing,
}

impl Catalog {
    /// Gets `writes`, of which `offer` was made, committed by whichever process has the turn.
    pub(crate) async fn commit_jointly(
        &self,
        position: &Position,
        writes: &[Proposal],
        offer: &Offer,
        patience: &mut Patience,
    ) -> Result<Taken> {
        let (place, key) = (Place::At(position.as_bytes()), position.offer(offer.made_ms));
        let post = |view: &mut View<'_>| {
            view.put(key.clone(), offer);
            Ok(())
        };
        let began = Instant::now();
        self.transact_hoping(place, patience, Some(Snapshot::new()), post).await?;
        let turn = (COMMITS_IN_A_TURN * began.elapsed()).clamp(LEAST_TURN, LONGEST_TURN);
        // Anyone may now commit them, at any time.
        patience.in_doubt = true;

        let mut had_company = false;
        loop {
            let queue =
                self.wait_for_turn(position, &key, turn, &mut had_company, patience).await?;
            let offered = queue.iter().map(|(key, offer)| Ok((key, proposals(position, offer)?)));
            let offered: Vec<_> = offered.collect::<Result<_>>()?;
            let decide = |view: &mut View<'_>| {
                let now_ms = now_ms();
                for (other, writes) in &offered {
                    if view.operations() < FULL_OPERATIONS || **other == key {
                        view.remove(Bytes::clone(other));
                        // A write that is refused here is refused again when its own process asks.
                        writes.iter().for_each(|write| drop(settle(view, write, now_ms)));
                    }
                }
                Ok(writes.iter().map(|write| settle(view, write, now_ms)).collect())
            };
            if let Some(verdicts) = self.race(place, patience, None, 1, decide).await? {
                return Ok(Taken { verdicts, had_company });
            }
        }
    }

    /// Returns the offers that this process is to commit, which are none if `own` has been taken.
    async fn wait_for_turn(
        &self,
        position: &Position,
        own: &Bytes,
        turn: Duration,
        had_company: &mut bool,
        patience: &mut Patience,
    ) -> Result<Queue> {
        loop {
            let mut queue = self.offers(position, MAX_OFFERS, patience).await?;
            let rank = queue.iter().position(|(key, _)| key == own);
            *had_company |= rank.is_none() || queue.len() > 1;
            let rank = match rank {
                Some(rank) => rank,
                // A long queue need never get shorter, so do not wait for that to tell.
                None if queue.len() == MAX_OFFERS
                    && self.exists(position, own, patience).await? =>
                {
                    MAX_OFFERS
                }
                None => return Ok(Queue::new()),
            };
            // One steps in, then two, then four: a crowd would slow the shard, and so draw a greater
            // crowd. But with a turn for each offer, a long run of dead ones would outlast everyone's
            // patience, and each who gave up would leave another.
            let turns = rank.checked_ilog2().map_or(0, |log| log + 1);
            let (due, poll) = (Instant::now() + turn * turns, turn / POLLS_IN_A_TURN);
            let ahead = queue.get(rank.wrapping_sub(1)).map(|(key, _)| key);
            let seen = match ahead {
                Some(ahead) => self.watch(position, [own, ahead], due, poll, patience).await?,
                None => Seen::Nothing,
            };
            match seen {
                Seen::Taken => return Ok(Queue::new()),
                Seen::MovedUp => {}
                // Those ahead are not slow, but many.
                Seen::Nothing
                    if rank > 1 && !self.exists(position, &queue[0].0, patience).await? => {}
                Seen::Nothing => {
                    let mut writes = 0;
                    queue.retain(|(key, offer)| {
                        writes += offer.writes.len();
                        writes <= MAX_WRITES || key == own
                    });
                    return Ok(queue);
                }
            }
        }
    }

    /// Watches this process's offer and the one ahead of it. If every waiter read the whole queue
    /// whenever it moved, a long queue would take so long over that as never to get shorter.
    async fn watch(
        &self,
        position: &Position,
        keys @ [own, ahead]: [&Bytes; 2],
        until: Instant,
        poll: Duration,
        patience: &mut Patience,
    ) -> Result<Seen> {
        while Instant::now() < until {
            sleep(poll).await;
            let keys = keys.map(Bytes::clone).into();
            let (_, read) = self.snapshot(Place::At(position.as_bytes()), patience, keys).await?;
            match (&read[own], &read[ahead]) {
                (None, _) => return Ok(Seen::Taken),
                (_, None) => return Ok(Seen::MovedUp),
                _ => {}
            }
        }
        Ok(Seen::Nothing)
    }

    async fn exists(&self, at: &Position, key: &Bytes, patience: &mut Patience) -> Result<bool> {
        let (_, read) =
            self.snapshot(Place::At(at.as_bytes()), patience, vec![key.clone()]).await?;
        Ok(read[key].is_some())
    }

    pub(crate) async fn has_offers(&self, at: &Position, patience: &mut Patience) -> Result<bool> {
        Ok(!self.offers(at, 1, patience).await?.is_empty())
    }

    async fn offers(
        &self,
        position: &Position,
        limit: usize,
        patience: &mut Patience,
    ) -> Result<Queue> {
        // Until it compacts, etcd walks over every key that was ever in a span.
        let from = position.offers_since(now_ms().saturating_sub(LIFETIME_MS));
        let until = keys::successor(position.as_bytes());
        let bounds = Bounds { space: Space::Offer, from: &from, until: until.as_deref(), limit };
        let rows = self.scan(bounds, None, patience).await?.rows;
        rows.iter().map(|(at, value)| Ok((Space::Offer.key(at), records::decode(value)?))).collect()
    }
}

/// Commits a write unless its key has a result. That result is most likely the write's own, so
/// its chunks are not noted as garbage; if they are, the sweep for orphans finds them.
fn settle(
    view: &mut View<'_>,
    (intent, change): &Proposal,
    now_ms: u64,
) -> Result<Verdict<Applied>> {
    rules::admit(view, intent)?.and_then(|_| rules::commit(view, intent, change, now_ms))
}

/// `None` if a write is of a kind that is never offered, or they are too large.
pub(crate) fn offer(writes: &[Proposal]) -> Option<Offer> {
    let writes = writes.iter().map(|(intent, change)| pack(intent, change));
    let offer = Offer { made_ms: now_ms(), writes: writes.collect::<Option<_>>()? };
    Some(offer).filter(|offer| offer.encoded_len() <= MAX_OFFER_BYTES)
}

fn proposals(position: &Position, offer: &Offer) -> Result<Vec<Proposal>> {
    if offer.made_ms.abs_diff(now_ms()) >= LIFETIME_MS {
        return Ok(Vec::new());
    }
    offer.writes.iter().map(|write| unpack(position, write.clone())).collect()
}

fn pack(intent: &Intent, change: &Change) -> Option<OfferedWrite> {
    let &Intent {
        bucket_id,
        key,
        request,
        condition,
        upload,
        same_body,
        part: None,
        based_on: None,
        ..
    } = intent
    else {
        return None;
    };
    let body = match change {
        Change::Store(body) => {
            let Body { sum: BodySum { size, checksum }, layout, metadata, tag } = body.clone();
            Some(OfferedBody { size, checksum, layout, metadata, tag })
        }
        Change::Delete => None,
        Change::Complete(..) | Change::Refuse(_) => return None,
    };
    let (issued_ms, key) = (key.issued_ms, key.digest.to_vec());
    Some(OfferedWrite { bucket_id, key, issued_ms, request, condition, upload, same_body, body })
}

fn unpack(position: &Position, write: OfferedWrite) -> Result<Proposal> {
    let OfferedWrite { bucket_id, key, issued_ms, request, condition, upload, same_body, body } =
        write;
    let digest = key.try_into().map_err(|_| Error::Corrupt("an offer's key".into()))?;
    let (position, key) = (position.clone(), WriteKey { digest, issued_ms });
    let intent = Intent {
        position,
        bucket_id,
        key,
        request,
        condition,
        upload,
        same_body,
        part: None,
        based_on: None,
    };
    let change = body.map_or(Change::Delete, |body| {
        let OfferedBody { size, checksum, layout, metadata, tag } = body;
        Change::Store(Body { sum: BodySum { size, checksum }, layout, metadata, tag })
    });
    Ok((Arc::new(intent), Arc::new(change)))
}
