//! The rules: what each command does to a shard's keys.
//!
//! They run on the shard's leader, one command after another, so no two ever race. Each is a pure
//! function of the command, the keys that it reads and the [`Context`]. A command may arrive twice,
//! or long after it was sent, so every rule must be safe whenever it runs.

mod absence;
mod alias;
mod buckets;
mod checkpoints;
mod collect;
mod expiry;
mod feed;
mod ledger;
mod live;
mod moves;
mod multipart;
mod purge;
mod retention;
mod revise;
mod revoked_urls;
mod shares;
mod swap;
mod terms;
mod versions;
mod view;
mod write;

use bytes::Bytes;
use keelhaul_model::Epoch;

pub use self::purge::Purgeable;
use self::shares::Share;
use self::view::View;
pub use self::write::holds;
use crate::context::{Context, Effect, Keys};
use crate::format::commands::{Action, Command};
use crate::format::replies::Reply;
use crate::format::{self, keys};
use crate::{Error, Result};

/// Runs a command. One that fails has no effects, whatever its rule had done by then.
pub(crate) fn run(
    command: &Bytes,
    keys: &mut dyn Keys,
    context: &Context,
) -> Result<(Reply, Vec<Effect>)> {
    let malformed = |error| Error::Invalid(format!("a malformed command: {error}"));
    let Command { range, epoch, sent_ms, revoked_in, action } =
        format::decode(command).map_err(malformed)?;
    let action = action.ok_or_else(|| Error::Invalid("a command of an unknown kind".into()))?;
    let mut view = View::open(keys, context, keys::guard(&range, epoch), sent_ms)?;
    if view.guard.epoch != epoch {
        return Ok((Reply::NotHere(()), Vec::new()));
    } else if revoked_in.is_some_and(|checked| checked < view.guard.revoked_in) {
        return Ok((Reply::BehindRevocation(view.guard.revoked_in), Vec::new()));
    }

    let is_of_move = moves::is_step(&action);
    let departure = view.guard.departure.clone();
    let is_tenants = is_tenants(&action);
    let is_swap = matches!(action, Action::Swap(_));
    let share = Share::of(&mut view, &action)?;
    if let Some(share) = share.as_ref().filter(|it| it.is_used_up()) {
        view.no_room.get_or_insert_with(|| share.refusal());
    }
    let reply = apply(&mut view, action)?;
    if is_tenants && view.no_room.is_some() && view.only_adds() {
        // An answer that leaves no receipt must not be given, since a repeat might get another.
        view.need_room()?;
    }
    shares::settle(&mut view, share.as_ref())?;
    // Whoever loads records by a swap loads their tallies and indexes too.
    if !is_swap {
        ledger::settle(&mut view)?;
    }
    if !is_of_move {
        // Otherwise a write could escape the move's log, or its freeze.
        assert!(
            view.guard.epoch == epoch && view.guard.departure == departure,
            "only a move's steps change who owns a range"
        );
    }
    if !is_of_move
        && !view.effects.is_empty()
        && let Some(departure) = departure
    {
        if departure.frozen {
            return Ok((Reply::Frozen(departure), Vec::new()));
        }
        moves::log(&mut view, &departure)?;
    }
    Ok((reply, view.effects))
}

/// Whether a tenant can send any number of such commands, each with a new key.
fn is_tenants(action: &Action) -> bool {
    matches!(action, Action::Write(_) | Action::CreateBucket(_) | Action::BeginBucketDelete(_))
}

fn apply(view: &mut View<'_>, action: Action) -> Result<Reply> {
    match action {
        Action::Write(write) => write::step(view, write),
        Action::Swap(swap) => swap::swap(view, swap),
        Action::CreateMultipart(create) => multipart::create(view, create),
        Action::AbortMultipart(abort) => multipart::abort(view, &abort),
        Action::CreateBucket(request) => buckets::create(view, &request),
        Action::BeginBucketDelete(begin) => buckets::begin_delete(view, &begin),
        Action::DecideBucketDelete(decide) => buckets::decide_delete(view, decide),
        Action::NoteRefusal(note) => buckets::note_refusal(view, &note),
        Action::Adopt(terms) => terms::adopt(view, terms),
        Action::RevokeUrl(revoke) => revoked_urls::revoke(view, revoke),
        Action::Suspect(suspect) => Ok(collect::suspect(view, &suspect)),
        Action::Collect(collect) => collect::collect(view, collect),
        Action::RenewVersion(renew) => collect::renew_version(view, &renew),
        Action::ExpireCheckpoint(expire) => checkpoints::expire(view, &expire),
        Action::ExpireMultipart(expire) => multipart::expire(view, &expire),
        Action::ClearParts(clear) => multipart::clear_parts(view, &clear),
        Action::Purge(purge) => purge::purge(view, purge),
        Action::TrimFeed(trim) => feed::trim(view, &trim),
        Action::Count(count) => ledger::count(view, count),
        Action::Reindex(reindex) => ledger::reindex(view, reindex),
        Action::Expire(expire) => expiry::expire(view, expire),
        Action::BeginMove(departure) => Ok(moves::begin(view, departure)),
        Action::Freeze(epoch) => Ok(moves::freeze(view, Epoch(epoch))),
        Action::Thaw(frozen) => Ok(moves::thaw(view, &frozen)),
        Action::Release(release) => moves::release(view, release),
    }
}
