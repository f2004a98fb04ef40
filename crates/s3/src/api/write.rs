//! Putting objects.

use std::mem;

use http::Method;
use http::header::ETAG;
use keelhaul_client::{Client, PutOptions};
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
use crate::error::to_s3;
use crate::headers::{self, TAGGING};
use crate::metadata::metadata_in;
use crate::retries::Attempt;
use crate::{conditions, etag};

pub(super) async fn put_object(
    caller: &Caller,
    mut request: S3Request<PutObjectInput>,
) -> S3Result<S3Response<PutObjectOutput>> {
    let posted = (request.method == Method::POST).then(|| form::admit(&mut request)).transpose()?;
    let input = &request.input;
    let mut metadata = metadata_in(&request, &input.metadata)?;
    let (at, condition) = ((&*input.bucket, &*input.key), conditions::for_write(&request.headers)?);
    let caller = &caller.writing((Verb::Write, at), condition.is_some(), Attempt::key).await?;
    let key = check_acl_unless_replayed(caller, at, &request).await?;
    let retention = retention::asked(caller, at, &request).await?;
    let by_prefix_url = request.extensions.remove::<ByPrefixUrl>();
    if by_prefix_url.is_some() {
        apply_rules_of_prefix_urls(&request, &mut metadata.content_type)?;
    }
    let claims = Claims::new(&request, checksum_in!(request.input)?)?;
    let content = (request.input.body.take(), request.input.content_length);
    let mut body =
        Body::received(&request, content, claims)?.by_url(by_prefix_url, &request.input.key);
    let PutObjectInput { bucket, key: name, .. } = request.input;
    if let Some(mut overwrite) = body.url.as_mut().and_then(|it| it.overwrite.take()) {
        overwrite.is_never_refused = condition.is_some() || caller.attempt.may_be_repeat;
        body.order = Order::Waiting(overwrite);
    }
    let live = body.url.as_ref().is_some_and(|url| url.delivery().is_live(&name));
    // Only such a key can be settled. A client's must stay free for its own retry (P3.d).
    let own_key = match (&key, &body.order) {
        (None, Order::Waiting(_)) => Some(caller.client.new_key().await.map_err(to_s3)?),
        _ => None,
    };
    let key = key.or_else(|| own_key.clone());
    let options = PutOptions {
        key,
        condition,
        metadata: metadata.clone(),
        live,
        retention,
        ..Default::default()
    };
    let result = caller.client.put_and_describe((&bucket, &name), &mut body, options).await;
    match (mem::replace(&mut body.order, Order::Any), &result, own_key) {
        (Order::Next(permit), Ok(_), _) => permit.committed(),
        (Order::Next(permit), Err(error), Some(key)) if error.is_outcome_unknown() => {
            tokio::spawn(permit.settle(
                Client::clone(&caller.client),
                (bucket.clone(), name.clone()),
                key,
            ));
        }
        _ => {}
    }
    let etag = body.is_whole().then(|| body.etag());
    let find = || async {
        let found = caller.client.head(&bucket, &name, None).await.ok()?;
        let has_metadata = found.metadata.clone().unwrap_or_default() == metadata;
        (has_metadata && etag.as_deref() == Some(&*found.etag())).then_some(found)
    };
    let written = caller.own_result(result.map_err(|error| body.blame(error)), find).await?;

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
        posted.etag = e_tag.into_value();
        answer.extensions.insert(posted);
    }
    Ok(answer)
}

/// Refuses tags, and gives a put that has no type the one of its name.
fn apply_rules_of_prefix_urls(
    request: &S3Request<PutObjectInput>,
    content_type: &mut String,
) -> S3Result<()> {
    if headers::text(&request.headers, TAGGING).is_some() {
        return Err(s3_error!(AccessDenied, "The URL does not allow tags."));
    }
    // ffmpeg names no type, and `curl --data-binary` names this one whatever it sends.
    if ["", "application/x-www-form-urlencoded"].contains(&content_type.as_str()) {
        *content_type = content_type_of(&request.input.key).unwrap_or_default().into();
    }
    Ok(())
}
