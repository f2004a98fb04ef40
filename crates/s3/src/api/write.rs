//! Putting objects.

use std::mem;

use http::Method;
use http::header::ETAG;
use keelhaul_client::{Client, Condition, ErrorKind, ObjectInfo, PutOptions};
use keelhaul_node::token::Verb;
use s3s::dto::{PutObjectInput, PutObjectOutput};
use s3s::{S3Request, S3Response, S3Result, s3_error};

use super::acl::check_acl_unless_replayed;
use super::caller::Caller;
use super::{form, retention, version_id};
use crate::access::ByPrefixUrl;
use crate::body::{Body, Claims, Order};
use crate::checksum::{Checksum, checksum_in, with_checksum};
use crate::content_type::content_type_of;
use crate::detail::checksum_of;
use crate::error::{cause_of, to_s3};
use crate::headers::{self, TAGGING};
use crate::metadata::metadata_in;
use crate::overwrites::Overwrite;
use crate::{conditions, etag};

/// The MD5 of no bytes.
const EMPTY_ETAG: &str = "d41d8cd98f00b204e9800998ecf8427e";

pub(super) async fn put_object(
    caller: &Caller,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let posted = (request.method == Method::POST).then(|| form::admit(&mut request)).transpose()?;
    let content = (request.input.body.take(), request.input.content_length);
    let input = &request.input;
    let mut metadata = metadata_in(&request, &input.metadata)?;
    let (at, condition) = ((&*input.bucket, &*input.key), conditions::for_write(&request.headers)?);
    let claims = Claims::new(&request, checksum_in!(input)?)?;
    let (mut body, mut caller) = (Body::received(&request, content, claims)?, caller.clone());
    if let Some(shared) = caller.attempt.shared.as_mut().filter(|it| it.is_direct)
        && Box::pin(body.read_if_short()).await?
    {
        shared.note_body(&body.etag());
    }
    let mut caller = caller.writing((Verb::Write, at), condition.is_some()).await?;
    let saved_etags = caller.attempt.pass_results(&caller.client, at).await;
    let caller = &caller;
    let key = check_acl_unless_replayed(caller, at, &request).await?;
    let retention = retention::asked(caller, at, &request).await?;
    let by_prefix_url = request.extensions.remove::<ByPrefixUrl>();
    if by_prefix_url.is_some() {
        apply_rules_of_prefix_urls(&request, &mut metadata.content_type)?;
    }
    let mut body = body.by_url(by_prefix_url, &request.input.key);
    let PutObjectInput { bucket, key: name, .. } = request.input;
    let turn = body.url.as_mut().and_then(|it| it.overwrite.take()).map(|mut overwrite| {
        overwrite.is_never_refused = condition.is_some() || caller.attempt.may_be_repeat;
        overwrite
    });
    // An empty body is saved by other puts than this one, whose followers would be told that it had failed.
    let live = body.url.as_ref().is_some_and(|url| url.delivery().is_live(&name))
        && (body.has_size() || body.has_bytes().await);
    let options = PutOptions {
        key,
        condition,
        metadata: metadata.clone(),
        live,
        retention,
        ..Default::default()
    };
    body.held_back.extend((!body.has_size()).then(|| EMPTY_ETAG.into()));
    body.held_back.extend(saved_etags.clone());
    let at = (&*bucket, &*name);
    let mut result = save(caller, at, (&mut body, turn.as_ref()), options.clone()).await;
    let etag = body.is_whole().then(|| body.etag());
    if body.is_held_back() && saved_etags.contains(&body.etag()) {
        // What is answered is what `find` shows.
        result = Ok(ObjectInfo::default());
    } else if body.is_held_back() {
        result = Box::pin(save_empty(caller, at, (&mut body, turn.as_ref()), options)).await;
    }
    let find = || async {
        let found = caller.client.head(&bucket, &name, None).await.ok()?;
        let has_metadata = found.metadata.clone().unwrap_or_default() == metadata;
        (has_metadata && etag.as_deref() == Some(&*found.etag())).then_some(found)
    };
    let written = caller.own_result(result, find).await?;

    // A repeat may have named another checksum than the one that the object was given.
    let (e_tag, checksum) = (etag::of(&written), Some(checksum_of(&written)));
    let output = PutObjectOutput {
        e_tag: Some(e_tag.clone()),
        checksum_type: checksum.as_ref().map(Checksum::kind),
        version_id: version_id::of(&written),
        ..PutObjectOutput::default()
    };
    let mut answer = S3Response::new(with_checksum!(output, checksum));
    if let Some(mut posted) = posted {
        answer.headers.extend(e_tag.to_http_header().map(|it| (ETAG, it)));
        answer.headers.extend(version_id::header(version_id::of(&written)));
        posted.etag = e_tag.into_value();
        answer.extensions.insert(posted);
    }
    Ok(answer)
}

/// One put of `body`, in its turn among those of its URL.
async fn save(
    caller: &Caller,
    (bucket, name): (&str, &str),
    (body, turn): (&mut Body, Option<&Overwrite>),
    mut options: PutOptions,
) -> S3Result<ObjectInfo> {
    body.order = turn.cloned().map_or(Order::Any, Order::Waiting);
    // Only such a key can be settled. A client's must stay free for its own retry (P3.d).
    let own_key = match (&options.key, &body.order) {
        (None, Order::Waiting(_)) => Some(caller.client.new_key().await.map_err(to_s3)?),
        _ => None,
    };
    options.key = options.key.or_else(|| own_key.clone());
    let result = caller.client.put_and_describe((bucket, name), &mut *body, options).await;
    if let Order::Next(permit) = mem::replace(&mut body.order, Order::Any) {
        match (&result, own_key) {
            (Ok(_), _) => permit.committed(),
            (Err(error), Some(key)) if error.is_outcome_unknown() => {
                let at = (bucket.to_owned(), name.to_owned());
                tokio::spawn(permit.settle(Client::clone(&caller.client), at, key));
            }
            _ => {}
        }
    }
    result.map_err(|error| body.blame(error))
}

/// Saves a body that has turned out to be empty, unless that would replace bytes. It is what an encoder
/// sends when it fails. Conditions decide this, so that it is atomic, and takes no right to read.
async fn save_empty(
    caller: &Caller,
    at: (&str, &str),
    (body, turn): (&mut Body, Option<&Overwrite>),
    options: PutOptions,
) -> S3Result<ObjectInfo> {
    body.held_back.clear();
    let (asked, native) = (options.condition, ObjectInfo::default());
    let harmless =
        [Condition::Absent, Condition::etag(EMPTY_ETAG), Condition::etag(&native.etag())];
    for (step, condition) in (0..).zip(harmless) {
        let is_allowed = match asked {
            Some(Condition::Present) => condition != Condition::Absent,
            _ => asked.is_none_or(|it| it == condition),
        };
        if !is_allowed {
            continue;
        }
        let key = if step == 0 { caller.attempt.key() } else { caller.attempt.key_for(step) };
        let options = PutOptions { key, condition: Some(condition), ..options.clone() };
        let has_failed =
            |error: &_| cause_of(error).is_some_and(|it| it.kind() == ErrorKind::ConditionFailed);
        match save(caller, at, (body, turn), options).await {
            Err(error) if has_failed(&error) && asked != Some(condition) => {}
            result => return result,
        }
    }
    Err(s3_error!(
        MissingContentLength,
        "The body is empty, as when an encoder fails, and the object is not. To empty it, send Content-Length: 0."
    ))
}

/// Refuses tags, and gives a put that has no type the one of its name.
fn apply_rules_of_prefix_urls(
    request: &S3Request<PutObjectInput>,
    content_type: &mut String,
) -> S3Result<()> {
    if headers::text(&request.headers, TAGGING).is_some() {
        return Err(s3_error!(AccessDenied, "The URL does not allow tags."));
    }
    // ffmpeg names no type, and curl and Shaka Packager name one of these whatever they send.
    let own = content_type_of(&request.input.key);
    match content_type.as_str() {
        "" | "application/x-www-form-urlencoded" => *content_type = own.unwrap_or_default().into(),
        label @ ("application/octet-stream" | "binary/octet-stream") => {
            *content_type = own.unwrap_or(label).into();
        }
        _ => {}
    }
    Ok(())
}
