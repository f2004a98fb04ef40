//! Operators' requests. A gateway answers those about itself, and relays the rest to a keeper.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use bytes::Bytes;
use keelhaul_catalog::{Author, BucketName, Catalog, trouble_of};
use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::cluster::{Keeper, PolicyChange};
use keelhaul_model::limits::MAX_ROSTER_BYTES;
use keelhaul_model::note::{Order, Phase, Standing};
use keelhaul_model::object::{AdminApply, AdminPolicy, AdminView};
use keelhaul_model::{Error, ErrorKind, ShardId};
use keelhaul_mux::{Credit, Dialer, Open};
use keelhaul_node::Role;
use keelhaul_node::document::{self, stream_error};
use keelhaul_node::gateway::FINISH_UPGRADE;
use prost::Message;
use tokio::time::timeout;

use crate::admission::Admission;
use crate::call::{Answer, Call, gone};
use crate::timers::PEER_TIMEOUT;
use crate::without_map::OwnReport;
use crate::{body, clock, observe, policy, revoking, validate};

/// How long a keeper may take over a report before the next is asked. Shorter would give up on
/// reports that count the chunks of a damaged cluster.
const KEEPER_TIMEOUT: Duration = Duration::from_secs(30);
/// As much as a client takes. That is the report of 20,000 storage nodes that are all down.
const MAX_REPORT_BYTES: usize = 16 << 20;
/// What is set aside for a report, and for each storage node in it.
const REPORT_BYTES: u64 = 2 << 20;
const REPORT_BYTES_PER_NODE: u64 = 512;
const VIEW_WORKING_BYTES: u64 = 512 << 10;
/// So much of a roster, or some 500 nodes, is paid for even if its request does not give its size.
const USUAL_ROSTER_BYTES: usize = 64 << 10;

/// The room that the roster of this request will be received in.
pub(crate) fn roster_price(request: &AdminApply) -> u64 {
    (request.roster_bytes as usize).clamp(USUAL_ROSTER_BYTES, MAX_ROSTER_BYTES).next_power_of_two()
        as u64
}

pub(crate) async fn status(call: Call<'_>) -> Answer {
    check_token(call)?;
    // First, so that a client which gives no credit does not keep a shared report in memory.
    call.stream.room(0).await.map_err(gone)?;
    let shared = call.gateway.next_report.join();
    let make = move || async move {
        call.gateway.next_report.begin();
        match best_report(call).await {
            Ok(report) => report,
            Err(_) => OwnReport::make(&call.gateway.catalog, "no keeper answers").await.to_json(),
        }
    };
    let nodes = call.gateway.maps.borrow().storage_nodes.len() as u64;
    let bytes = REPORT_BYTES + nodes * REPORT_BYTES_PER_NODE;
    body::send_report(call, (&call.gateway.memory.status, bytes), async move {
        // A keeper makes few reports at a time. If it made those that nobody waits for, callers
        // that time out and ask again would keep it from ever answering in time.
        tokio::select! {
            report = shared.get_or_init(make) => Ok(report.clone()),
            error = call.stream.closed() => Err(gone(error)),
        }
    })
    .await
}

pub(crate) async fn view(call: Call<'_>, request: AdminView) -> Answer {
    check_token(call)?;
    let gateway = call.gateway.clone();
    let look = move || serde_json::to_vec(&observe::view(&gateway, &request.text));
    body::send_report(call, (&call.gateway.memory.admin, VIEW_WORKING_BYTES), async {
        let json = tokio::task::spawn_blocking(look).await.ok().and_then(Result::ok);
        json.ok_or_else(|| Error::new(ErrorKind::Internal, "the view could not be made"))
    })
    .await
}

pub(crate) async fn apply(call: Call<'_>, admission: Admission, request: AdminApply) -> Answer {
    check_token(call)?;
    let node = &call.gateway.node;
    if request.cluster_id != node.cluster_id() {
        return Err(Error::new(ErrorKind::Invalid, "that roster is for another cluster"));
    }
    let prepaid = AtomicU64::new(roster_price(&request));
    let pay = move |bytes: u64| {
        let covered = bytes.min(prepaid.load(Relaxed));
        prepaid.fetch_sub(covered, Relaxed);
        admission.insist(call.try_hold(bytes - covered))
    };
    let roster = document::receive_charging(call.stream, MAX_ROSTER_BYTES, pay).await?;
    if roster.is_empty() {
        return Err(Error::new(ErrorKind::Invalid, "there is no roster"));
    }
    ask_any_keeper(call, (&roster, &keepers_in(&roster)), |_| true).await.map(|_| Bytes::new())
}

/// The roster may be what mends the addresses that the map has for them.
fn keepers_in(roster: &[u8]) -> Vec<Keeper> {
    #[derive(Default, serde::Deserialize)]
    struct Roster {
        keepers: std::collections::BTreeMap<String, String>,
    }
    let Roster { keepers } = serde_json::from_slice(roster).unwrap_or_default();
    keepers.into_iter().map(|(name, address)| Keeper { name, address }).collect()
}

pub(crate) async fn policy(call: Call<'_>, request: AdminPolicy) -> Answer {
    check_token(call)?;
    let mut change = PolicyChange::decode(&*request.change).map_err(validate::undecodable)?.change;
    if change.is_none() && !request.change.is_empty() {
        return Err(Error::new(ErrorKind::Unsupported, "this gateway does not know that change"));
    }
    if let Some(Change::Revoke(entry) | Change::Reinstate(entry)) = &mut change {
        *entry = call.gateway.access.verified(std::mem::take(entry))?;
    }
    if let Some(change) = &change {
        let by = &call.session.pass.claims;
        tracing::info!(by.tenant, by.subject, ?change, "asked to change the policy");
    }
    let mut is_committed = false;
    if let Some(Change::FinishUpgrade(level)) = change {
        let request = serde_json::json!({ FINISH_UPGRADE: level }).to_string();
        ask_any_keeper(call, (request.as_bytes(), &[]), |_| true).await?;
        is_committed = true;
    }
    // That one has been made, by a keeper.
    let change = change.filter(|_| !is_committed);
    let memory = (&call.gateway.memory.admin, policy::WORKING_BYTES);
    let answer = body::send_report(call, memory, async {
        let (catalog, author) = (&call.gateway.catalog, &call.session.pass);
        let revocation = if let Some(Change::Revoke(it)) = &change { Some(it) } else { None };
        if revocation.is_some_and(|entry| author.is_revoked_by(entry)) {
            author.spare_for(2 * revoking::PATIENCE);
        }
        let doubts = match change {
            Some(Change::PrepareResumption(_) | Change::ResumeCollection(_)) => {
                doubts(catalog).await?
            }
            _ => Vec::new(),
        };
        let past = clock::long_past(call.gateway);
        let policy =
            policy::change(catalog, (change.clone(), request.revision), author, past).await?;
        is_committed |= !matches!(change, None | Some(Change::PrepareResumption(_)));
        if let Some(entry) = revocation {
            revoking::tell_every_gateway(call, entry).await?;
        }
        // This comes last, so that a token is refused everywhere even if no storage node is up.
        if is_committed {
            for (shard, dismiss_doubts_ms) in doubts {
                let order = Order { dismiss_doubts_ms, ..Order::default() };
                catalog.order(shard, order, PEER_TIMEOUT).await?;
            }
            catalog.confirm_map().await?;
        }
        if let Some(Change::Expire(rule)) = &change {
            catalog
                .buckets()
                .fence_expiry(BucketName { tenant: &rule.tenant, name: &rule.bucket })
                .await?;
        }
        Ok(policy.encode_to_vec())
    })
    .await;
    answer.map_err(|error| if is_committed { policy::after_commit(error) } else { error })
}

/// The shards that may have lost writes, each with the time at which that was last found. It fails if
/// one surely has, since to resume collection would not make that serve.
async fn doubts(catalog: &Catalog) -> Result<Vec<(ShardId, u64)>, Error> {
    let standings = catalog.standings(PEER_TIMEOUT).await;
    let stopped = standings.iter().filter(|(_, it)| it.phase() == Phase::Stopped);
    if let Some(trouble) = stopped.filter_map(|(_, it)| trouble_of(it)).next() {
        return Err(Error::new(ErrorKind::Invalid, trouble));
    }
    let latest = |it: &Standing| it.doubts.iter().map(|doubt| doubt.found_ms).max();
    Ok(standings.iter().filter_map(|(shard, it)| Some((*shard, latest(it)?))).collect())
}

fn check_token(call: Call<'_>) -> Result<(), Error> {
    let forbidden = || Error::new(ErrorKind::Forbidden, "this needs an admin token");
    call.session.pass.claims.admin.then_some(()).ok_or_else(forbidden)
}

/// A keeper that cannot reach the root, while this gateway can, would blame a shard that is sound.
async fn best_report(call: Call<'_>) -> Result<Vec<u8>, Error> {
    #[derive(serde::Deserialize)]
    struct Report {
        shards: Vec<Shard>,
    }
    #[derive(serde::Deserialize)]
    struct Shard {
        serves: bool,
    }
    let has_read = AtomicBool::new(false);
    let read = async {
        has_read.store(call.gateway.catalog.refresh_map().await.is_ok(), Relaxed);
        std::future::pending().await
    };
    let is_credible = |report: &[u8]| {
        let blames = |it: Report| it.shards.first().is_some_and(|root| !root.serves);
        !(has_read.load(Relaxed) && serde_json::from_slice(report).is_ok_and(blames))
    };
    tokio::select! {
        biased;
        never = read => never,
        report = ask_any_keeper(call, (&[], &[]), is_credible) => report,
    }
}

/// Gives the first answer that `is_credible`, or else the first of all. The map's keepers are asked before `others`.
async fn ask_any_keeper(
    call: Call<'_>,
    (request, others): (&[u8], &[Keeper]),
    is_credible: impl Fn(&[u8]) -> bool,
) -> Result<Vec<u8>, Error> {
    let (budget, _turn) = call.gateway.memory.for_a_keeper().await;
    let dialer = call.gateway.node.dialer(keelhaul_mux::Config::default());
    let dialer = Dialer { budget: budget.clone(), ..dialer };
    let map = call.gateway.maps.borrow().clone();
    let (mut reason, mut first) = ("no keeper answers".to_owned(), None);
    for keeper in map.keepers.iter().chain(others.iter().filter(|it| !map.keepers.contains(it))) {
        let head = if request.is_empty() { Bytes::new() } else { vouch_for_token(call).await? };
        match timeout(KEEPER_TIMEOUT, ask(&dialer, keeper, head, request)).await {
            Ok(Ok(answer)) if is_credible(&answer) => return Ok(answer),
            Ok(Ok(answer)) => _ = first.get_or_insert(answer),
            Ok(Err(error)) if error.kind == ErrorKind::Invalid => return Err(error),
            Ok(Err(error)) => {
                tracing::debug!(keeper = keeper.name, %error, "no answer");
                reason = format!("no keeper confirms it ({}: {error})", keeper.name);
            }
            Err(_) => tracing::debug!(keeper = keeper.name, "no answer in time"),
        }
    }
    // It may have been done all the same, and doing it twice does no harm.
    first.ok_or_else(|| Error::new(ErrorKind::OutcomeUnknown, reason))
}

/// Names the latest revocation, if the caller's token has outlived it. A keeper makes no change after a
/// later one (O-55).
async fn vouch_for_token(call: Call<'_>) -> Result<Bytes, Error> {
    // An earlier keeper may have made the change.
    let unknown =
        |why: keelhaul_catalog::Error| Error::new(ErrorKind::OutcomeUnknown, why.to_string());
    let map = call.gateway.catalog.refresh_map().await.map_err(unknown)?;
    if call.session.pass.is_revoked_in(&map) {
        return Err(unknown(keelhaul_catalog::Error::Revoked));
    }
    Ok(Bytes::copy_from_slice(&map.policy.revoked_in.to_be_bytes()))
}

/// A keeper carries out the request that it is sent. If that is empty, it answers with its report.
async fn ask(
    dialer: &Dialer,
    keeper: &Keeper,
    head: Bytes,
    request: &[u8],
) -> Result<Vec<u8>, Error> {
    let server_name = Role::Keeper.node_dns_name(&keeper.name);
    let dial = timeout(PEER_TIMEOUT, dialer.dial(&keeper.address, &server_name, Bytes::new()));
    let (connection, _) = dial.await.map_err(|_| ErrorKind::TimedOut)?.map_err(stream_error)?;
    let open = Open { credit: Credit::Window, ..Open::new(head) };
    let stream = connection.open(open).await.map_err(stream_error)?;
    document::send(&stream, request).await.map_err(stream_error)?;
    stream.end(Bytes::new());
    let report = document::receive(&stream, MAX_REPORT_BYTES).await?;
    stream.answer().await.map_err(stream_error)?;
    Ok(report)
}
