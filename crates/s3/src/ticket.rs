//! Gives each call of AWS's SDK for C++ a key of its own, though forked processes send the same ids.
//!
//! A write with no *ticket* changes nothing, and is redirected to the same URL with a new one. libcurl
//! follows that, and keeps the ticket if it sends the request again. So one ticket is one call.
//!
//! The SDK's own retry begins with no ticket, and has only its id. So each ticket leaves a *mark*, which
//! is the receipt of a write whose condition is false. If the id has had no ticket, the retry is the
//! call's first attempt that can take effect. If it has had one, the retry shares that one's key. If it has
//! had more, nothing tells which is its own, and its outcome is unknown.
//!
//! A request that cannot be redirected is *direct*, and its ticket is the second in which it was signed. A proxy
//! that sends it again sends that too. So may a forked job, and so such a *twin* is as ambiguous as a retry.

use aws_lc_rs::hmac;
use base64_simd::URL_SAFE_NO_PAD as BASE64;
use bytes::Bytes;
use http::header::LOCATION;
use http::{HeaderMap, HeaderValue, Request, StatusCode, Uri};
use keelhaul_client::{Condition, ErrorKind, Key};
use keelhaul_model::limits::NO_VERSION;
use md5::{Digest, Md5};
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

use crate::agent::Agent;
use crate::error::{custom, in_doubt, to_s3};
use crate::headers;
use crate::keys::AccessKey;
use crate::receipts::Receipts;
use crate::signed::{self, MAX_SKEW};

/// It ends the query, and is taken off before the request's signature is checked.
const PARAMETER: &str = "x-keelhaul-ticket=";

/// Keeps these signatures apart from anything else that is signed with the same secret.
const PURPOSE: &[u8] = b"keelhaul ticket 1\0";

/// An id begins anew in each era of so many seconds, by its client's clock. So no key's result outlasts
/// the marks that speak of it, which the cluster keeps for a day by default.
const ERA: i64 = 6 * 3600;

/// By how many seconds a client's clock may step back between an attempt and its retry.
const CLOCK_STEP: i64 = 60;

/// A request whose invocation id other calls may have too.
#[derive(Clone)]
pub(crate) struct SharedId {
    /// Of the id, and of all that the request's head asks for.
    digest: [u8; 16],
    /// Its SDK does not call it a first attempt.
    is_retry: bool,
    /// As it was signed.
    query: String,
    ticket: Option<String>,
    /// It may be a retry, though it is called a first attempt.
    may_hide_retry: bool,
    /// It is given its ticket with no redirect.
    pub(crate) is_direct: bool,
    /// By its client's clock, in Unix seconds.
    signed_at: i64,
}

#[derive(Clone, Copy)]
struct Ticket {
    kind: Kind,
    number: u64,
    era: i64,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// The first of its id, which is its key.
    First,
    /// Its number is its key.
    Own,
    /// That of a retry, which shares the key of the first. That may have been another call's.
    Retry,
}

/// How a request with a ticket is to be made.
pub(crate) struct Call {
    pub(crate) id: Bytes,
    pub(crate) may_be_repeat: bool,
    /// Its key's result may be another call's, so it succeeds only if the object is then as it asks.
    pub(crate) is_ambiguous: bool,
}

impl SharedId {
    /// Takes its ticket, if it has one, out of `request`.
    pub(crate) fn of<B>(request: &mut Request<B>, call: &str, is_retry: bool) -> Self {
        let (query, ticket) = split(request.uri().query().unwrap_or_default());
        let (query, ticket) = (query.to_owned(), ticket.map(str::to_owned));
        if ticket.is_some()
            && let Ok(uri) = Uri::try_from(format!("{}?{query}", request.uri().path()))
        {
            *request.uri_mut() = uri;
        }
        let headers = request.headers();
        let asks = |name: &str| {
            ["content-md5", "content-type", "x-amz-"].iter().any(|it| name.starts_with(it))
                && !["x-amz-date", "x-amz-security-token"].contains(&name)
        };
        let asked = headers.iter().map(|(name, value)| (name.as_str(), value.as_bytes()));
        let asked = asked.filter(|it| asks(it.0));
        let mut lines = Vec::from_iter(asked.map(|it| [it.0.as_bytes(), it.1].join(&b':')));
        lines.sort();
        let digest = Md5::new_with_prefix(format!("{call} {} {query}\n", request.method()));
        // The SDK cannot rewind a body in chunks, and nothing shows that it has yet to send it.
        let is_streamed = headers::text(headers, "x-amz-content-sha256")
            .is_some_and(|it| it.starts_with("STREAMING-"));
        let agent = Agent::of(headers);
        Self {
            digest: digest.chain_update(lines.join(&b'\n')).finalize().into(),
            is_retry,
            query,
            ticket,
            may_hide_retry: agent.hides_retries(),
            is_direct: is_streamed || !agent.follows_redirects(),
            signed_at: signed::date(headers).map_or(0, |it| it.unix_timestamp()),
        }
    }

    /// Keeps it apart from requests with the same head, and a body with another ETag.
    pub(crate) fn note_body(&mut self, etag: &str) {
        self.digest = Md5::new_with_prefix(self.digest).chain_update(etag).finalize().into();
    }

    /// Fails with a redirect, unless the request has a ticket or is direct. A write that `needs_own_result`, such as one
    /// with a condition, shares no key: two calls that raced could both be told of success.
    pub(crate) async fn admit(
        &self,
        key: &AccessKey,
        receipts: Receipts<'_>,
        needs_own_result: bool,
    ) -> S3Result<Call> {
        let call = |ticket: Ticket, was_sent, is_twin| {
            let is_ambiguous = is_twin || ticket.kind == Kind::Retry;
            Call { id: self.id_of(ticket), may_be_repeat: was_sent || is_ambiguous, is_ambiguous }
        };
        if let Some(ticket) = self.given(key)? {
            let was_sent = receipts.differs(self.sent(ticket), unique(rand::random())).await;
            return Ok(call(ticket, was_sent.map_err(in_doubt)?, false));
        }
        let ticket = self.new_ticket();
        // A missing bucket must stop a twin that is still on its way, too.
        let is_twin = self.is_direct
            && !self.may_be_retry()
            && receipts
                .differs(self.sent(ticket).keeping_refusal(), unique(rand::random()))
                .await?;
        let issued = match self.may_be_retry() {
            true => self.issue_to_retry(receipts, ticket, needs_own_result).await,
            false => self.issue(receipts, (ticket, is_twin), needs_own_result).await,
        };
        let ticket =
            issued.map_err(|it| if self.is_retry || is_twin { in_doubt(it) } else { it })?;
        if self.is_direct {
            Ok(call(ticket, false, is_twin))
        } else {
            Err(self.redirect(key, ticket))
        }
    }

    async fn issue(
        &self,
        receipts: Receipts<'_>,
        (ticket, is_twin): (Ticket, bool),
        needs_own_result: bool,
    ) -> S3Result<Ticket> {
        let is_first = self.is_first(receipts, ticket).await?;
        if is_twin || !is_first {
            receipts.differs(self.several_in(ticket.era), unique(0)).await?;
        }
        if is_twin && needs_own_result || self.is_direct && self.is_overtaken(receipts).await? {
            return Err(ambiguous());
        }
        Ok(if is_first && !needs_own_result {
            Ticket { kind: Kind::First, ..ticket }
        } else {
            ticket
        })
    }

    async fn issue_to_retry(
        &self,
        receipts: Receipts<'_>,
        ticket: Ticket,
        needs_own_result: bool,
    ) -> S3Result<Ticket> {
        let to_share = async || {
            let mut eras = Vec::new();
            for era in ticket.era - 1..=ticket.era + 1 {
                eras.extend(receipts.has(self.first_of(era)).await?.then_some(era));
            }
            match eras[..] {
                [] => Ok(None),
                [era] if !needs_own_result && !receipts.has(self.several_in(era)).await? => {
                    Ok(Some(Ticket { kind: Kind::Retry, era, ..ticket }))
                }
                _ => Err(ambiguous()),
            }
        };
        if self.is_direct && self.is_retry {
            // One that is refused has no effect, and so need not stop any first attempt.
            to_share().await?;
            self.overtake(receipts).await?;
        }
        if let Some(shared) = to_share().await? {
            Ok(shared)
        } else if self.is_first(receipts, ticket).await? {
            Ok(if needs_own_result { ticket } else { Ticket { kind: Kind::First, ..ticket } })
        } else {
            // Its first attempt may have come at the same moment.
            to_share().await?.ok_or_else(ambiguous)
        }
    }

    /// A direct first attempt can come after its retry. Each leaves its mark before it looks for the other's. A
    /// retry marks its minute, and the periods near it, which spare most first attempts the search.
    async fn overtake(&self, receipts: Receipts<'_>) -> S3Result<()> {
        let period = self.signed_at / MAX_SKEW.whole_seconds();
        let periods = (period - 2..=period + 1).map(|it| self.retry_near(it));
        for mark in periods.chain([self.retry_in(self.signed_at / 60)]) {
            receipts.differs(mark, unique(0)).await?;
        }
        Ok(())
    }

    /// Whether a retry that may be this attempt's has come before it. Both are signed within the skew of now.
    async fn is_overtaken(&self, receipts: Receipts<'_>) -> S3Result<bool> {
        let (at, skew) = (self.signed_at, MAX_SKEW.whole_seconds());
        if receipts.has(self.retry_near(at / skew)).await? {
            for minute in (at - CLOCK_STEP) / 60..=(at + 2 * skew) / 60 {
                if receipts.has(self.retry_in(minute)).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn may_be_retry(&self) -> bool {
        self.is_retry || self.may_hide_retry
    }

    fn new_ticket(&self) -> Ticket {
        let is_dated = self.is_direct && !self.may_be_retry();
        let number = if is_dated { self.signed_at.cast_unsigned() } else { rand::random() };
        Ticket { kind: Kind::Own, number, era: self.signed_at / ERA }
    }

    fn sent(&self, ticket: Ticket) -> Key {
        self.mark(&format!("sent {}", ticket.number))
    }

    fn several_in(&self, era: i64) -> Key {
        self.mark(&format!("several {era}"))
    }

    fn retry_near(&self, period: i64) -> Key {
        self.mark(&format!("retry {period}"))
    }

    fn retry_in(&self, minute: i64) -> Key {
        self.mark(&format!("retry in {minute}"))
    }

    fn first_of(&self, era: i64) -> Key {
        self.mark(&format!("first {era}"))
    }

    /// Whether `ticket` is the first of its id, as it now is if there was none.
    async fn is_first(&self, receipts: Receipts<'_>, ticket: Ticket) -> S3Result<bool> {
        match receipts.refusal(self.first_of(ticket.era), unique(ticket.number)).await {
            Some(error) if error.cause_kind() == ErrorKind::KeyReused => Ok(false),
            Some(error) if error.cause_kind() != ErrorKind::ConditionFailed => Err(to_s3(error)),
            _ => Ok(true),
        }
    }

    /// Makes the bucket that holds `receipts`. No mark can be left until that exists, so every call tries the
    /// key of its id, and then finds out whether it was the first.
    pub(crate) async fn create<F: Future<Output = S3Result<()>>>(
        &self,
        key: &AccessKey,
        receipts: Receipts<'_>,
        create: impl Fn(Key) -> F,
    ) -> S3Result<()> {
        let ticket = match self.given(key)? {
            Some(ticket) => ticket,
            None if self.is_direct => self.new_ticket(),
            None => return Err(self.redirect(key, self.new_ticket())),
        };
        let key_of = |kind| Key::new(self.id_of(Ticket { kind, ..ticket })).passing().unused();
        let first = create(key_of(Kind::First)).await;
        if first.as_ref().is_err_and(|it| *it.code() != S3ErrorCode::BucketAlreadyOwnedByYou) {
            return first;
        }
        let is_another =
            !self.may_be_retry() && !self.is_first(receipts, ticket).await.map_err(in_doubt)?;
        let result = if is_another { create(key_of(Kind::Own)).await } else { first };
        // That may be the result of another call, whose bucket has been deleted since.
        let is_gone = (self.is_retry || self.is_direct)
            && receipts.client.bucket_settings(receipts.at.0).await.is_err();
        if is_gone { Err(ambiguous()) } else { result }
    }

    fn id_of(&self, ticket: Ticket) -> Bytes {
        match ticket.kind {
            Kind::First | Kind::Retry => self.derived(&format!("era {}", ticket.era)),
            Kind::Own => self.derived(&format!("call {}", ticket.number)),
        }
    }

    fn derived(&self, name: &str) -> Bytes {
        [&self.digest, &Md5::digest(name)[..]].concat().into()
    }

    fn mark(&self, name: &str) -> Key {
        Key::new(self.derived(name)).passing().unused()
    }

    fn given(&self, key: &AccessKey) -> S3Result<Option<Ticket>> {
        let read = |text: &String| {
            let bytes = BASE64.decode_to_vec(text).ok()?;
            let (number, rest) = bytes.split_first_chunk()?;
            let (era, signature) = rest.split_first_chunk()?;
            let (number, era) = (u64::from_be_bytes(*number), i64::from_be_bytes(*era));
            let kinds = [Kind::First, Kind::Own, Kind::Retry].into_iter();
            kinds.map(|kind| Ticket { kind, number, era }).find(|it| {
                hmac::verify(&key.signing_key(), &self.statement(*it), signature).is_ok()
            })
        };
        let forged = || s3_error!(AccessDenied, "The ticket was not given to this request.");
        self.ticket.as_ref().map(|text| read(text).ok_or_else(forged)).transpose()
    }

    fn statement(&self, Ticket { kind, number, era }: Ticket) -> Vec<u8> {
        [PURPOSE, &self.digest, &[kind as u8], &number.to_be_bytes(), &era.to_be_bytes()].concat()
    }

    /// A `Location` that is only a query keeps the scheme, the host and the path that the client used.
    fn redirect(&self, key: &AccessKey, ticket: Ticket) -> S3Error {
        let signature = hmac::sign(&key.signing_key(), &self.statement(ticket));
        let ticket =
            [&ticket.number.to_be_bytes(), &ticket.era.to_be_bytes(), signature.as_ref()].concat();
        let joint = if self.query.is_empty() { "" } else { "&" };
        let location =
            format!("?{}{joint}{PARAMETER}{}", self.query, BASE64.encode_to_string(ticket));
        let message = "Send the request again with its ticket, by following this redirect.".into();
        let mut redirect = custom(StatusCode::TEMPORARY_REDIRECT, "TemporaryRedirect", message);
        let location = HeaderValue::try_from(location).map(|it| (LOCATION, it));
        redirect.set_headers(HeaderMap::from_iter(location));
        redirect
    }
}

/// A query without its ticket, and that ticket.
fn split(query: &str) -> (&str, Option<&str>) {
    let (rest, last) = query.rsplit_once('&').unwrap_or(("", query));
    last.strip_prefix(PARAMETER).map_or((query, None), |ticket| (rest, Some(ticket)))
}

/// A condition that is false, and is no other number's.
fn unique(number: u64) -> Condition {
    Condition::Version(number | NO_VERSION)
}

pub(crate) fn ambiguous() -> S3Error {
    s3_error!(
        InternalError,
        "The outcome is unknown: an earlier write has had this invocation id. This one is not applied, \
         since it may be its retry, and could undo a newer write."
    )
}
