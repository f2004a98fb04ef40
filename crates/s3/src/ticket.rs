//! Gives each call of AWS's SDK for C++ a key of its own, though forked processes send the same ids.
//!
//! A write with no *ticket* changes nothing, and is redirected to the same URL with a new one. libcurl
//! follows that, and keeps the ticket if it sends the request again. So one ticket is one call.
//!
//! The SDK's own retry begins with no ticket, and has only its id. So each ticket leaves a *mark*, which
//! is the receipt of a write whose condition is false. If the id has had no ticket, the retry is the
//! call's first attempt that can take effect. If it has had one, the retry shares that one's key. If it has
//! had more, nothing tells which is its own, and its outcome is unknown.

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
    /// It cannot be sent twice, and so is given its ticket with no redirect.
    goes_once: bool,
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
        // The SDK cannot rewind a body in chunks, and a proxy that has taken `Expect` away has had it all.
        let is_streamed = headers::text(headers, "x-amz-content-sha256")
            .is_some_and(|it| it.starts_with("STREAMING-"));
        let is_sent = is_streamed && !headers.contains_key("expect");
        Self {
            digest: digest.chain_update(lines.join(&b'\n')).finalize().into(),
            is_retry,
            query,
            ticket,
            goes_once: is_sent || Agent::of(headers).hides_retries(),
            signed_at: signed::date(headers).map_or(0, |it| it.unix_timestamp()),
        }
    }

    /// Fails with a redirect, unless the request has a ticket. A write that `needs_own_result`, such as one
    /// with a condition, shares no key: two calls that raced could both be told of success.
    pub(crate) async fn admit(
        &self,
        key: &AccessKey,
        receipts: Receipts<'_>,
        needs_own_result: bool,
    ) -> S3Result<Call> {
        let (ticket, was_sent) = match self.given(key)? {
            Some(ticket) => {
                let seen = self.mark(&format!("sent {}", ticket.number));
                (ticket, receipts.differs(seen, unique(rand::random())).await.map_err(in_doubt)?)
            }
            None => {
                let issued = self.issue(receipts, needs_own_result).await;
                let ticket = issued.map_err(|it| if self.is_retry { in_doubt(it) } else { it })?;
                if !self.goes_once {
                    return Err(self.redirect(key, ticket));
                }
                (ticket, false)
            }
        };
        let is_ambiguous = ticket.kind == Kind::Retry;
        Ok(Call { id: self.id_of(ticket), may_be_repeat: was_sent || is_ambiguous, is_ambiguous })
    }

    async fn issue(&self, receipts: Receipts<'_>, needs_own_result: bool) -> S3Result<Ticket> {
        // With no redirect, a first attempt can take effect though it comes after its retry. Each leaves its
        // mark before it looks for the other's. They were signed within one period of each other.
        let period = self.signed_at / MAX_SKEW.whole_seconds();
        let retry_in = |period| self.mark(&format!("retry {period}"));
        if self.goes_once && self.is_retry {
            for near in period - 1..=period + 1 {
                receipts.differs(retry_in(near), unique(0)).await?;
            }
        }
        let ticket = self.new_ticket();
        let several = |era| self.mark(&format!("several {era}"));
        if !self.is_retry {
            if self.is_first(receipts, ticket).await? {
                return Ok(if needs_own_result {
                    ticket
                } else {
                    Ticket { kind: Kind::First, ..ticket }
                });
            }
            receipts.differs(several(ticket.era), unique(0)).await?;
            let is_late = self.goes_once && receipts.has(retry_in(period)).await?;
            return if is_late { Err(ambiguous()) } else { Ok(ticket) };
        }
        let mut eras = Vec::new();
        for era in ticket.era - 1..=ticket.era + 1 {
            eras.extend(receipts.has(self.first_of(era)).await?.then_some(era));
        }
        match eras[..] {
            [] if self.is_first(receipts, ticket).await? => {
                Ok(if needs_own_result { ticket } else { Ticket { kind: Kind::First, ..ticket } })
            }
            [era] if !needs_own_result && !receipts.has(several(era)).await? => {
                Ok(Ticket { kind: Kind::Retry, era, ..ticket })
            }
            _ => Err(ambiguous()),
        }
    }

    fn new_ticket(&self) -> Ticket {
        Ticket { kind: Kind::Own, number: rand::random(), era: self.signed_at / ERA }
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
            None if self.goes_once => self.new_ticket(),
            None => return Err(self.redirect(key, self.new_ticket())),
        };
        let key_of = |kind| Key::new(self.id_of(Ticket { kind, ..ticket })).passing().unused();
        let first = create(key_of(Kind::First)).await;
        if first.as_ref().is_err_and(|it| *it.code() != S3ErrorCode::BucketAlreadyOwnedByYou) {
            return first;
        } else if self.is_retry {
            let found = receipts.client.bucket_settings(receipts.at.0).await;
            return if found.is_ok() { first } else { Err(ambiguous()) };
        }
        match self.is_first(receipts, ticket).await.map_err(in_doubt)? {
            true => first,
            false => create(key_of(Kind::Own)).await,
        }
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
