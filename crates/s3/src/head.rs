//! A request's head, between the two passes that it makes through `s3s`.
//!
//! `s3s` verifies a signature and parses the request in one go, and it misreads or refuses many
//! headers that HTTP allows. They cannot be rewritten beforehand, as they are signed. So the first
//! pass ends when the signature has been verified. The second is given a request with no signature
//! and without those headers, and the operation is then given back what was sent.
//!
//! A form has its signature and its fields in its body, and so makes only one pass.

use std::mem;
use std::sync::Arc;

use http::header::{AUTHORIZATION, RANGE};
use http::{Extensions, HeaderMap, HeaderName, HeaderValue, Method, Request, Uri};
use s3s::access::S3AccessContext;
use s3s::route::S3Route;
use s3s::{Body, HttpResponse, S3Request, S3Response, S3Result, TrailingHeaders, s3_error};

use crate::headers::{CONTENT, COPY_SOURCE, TAGGING, USER_PREFIX};
use crate::intake::Intake;
use crate::query::pairs;
use crate::resign::Replaced;

/// What a client sent, and what `s3s` has found out about its signature.
#[derive(Clone)]
pub(crate) struct Head {
    pub(crate) headers: HeaderMap,
    pub(crate) uri: Uri,
    /// The access key whose signature has been verified.
    pub(crate) signer: Option<String>,
    /// Present if the body was signed as chunked.
    trailing_headers: Option<TrailingHeaders>,
}

impl Head {
    /// Takes it from a request in its second pass, or makes that of a form.
    pub(crate) fn take(request: &mut S3AccessContext<'_>) -> Self {
        request.extensions_mut().remove().unwrap_or_else(|| Self {
            headers: request.headers().clone(),
            uri: request.uri().clone(),
            signer: request.credentials().map(|it| it.access_key.clone()),
            trailing_headers: None,
        })
    }

    /// Gives a request that `s3s` has parsed all that its client sent.
    pub(crate) fn restore<T>(request: &mut S3Request<T>) -> S3Result<()> {
        let head: Self = request.extensions.remove().ok_or_else(|| s3_error!(InternalError))?;
        (request.headers, request.uri) = (head.headers, head.uri);
        request.trailing_headers = head.trailing_headers;
        Ok(())
    }

    fn headers_to_parse(&self) -> HeaderMap {
        let mut shown = HeaderMap::new();
        for (name, value) in self.headers.iter().filter(|(name, _)| !is_withheld(name)) {
            if name == COPY_SOURCE {
                // Its presence chooses the operation.
                shown.insert(name, HeaderValue::from_static("any/any"));
            } else {
                shown.append(name, value.clone());
            }
        }
        shown
    }

    fn uri_to_parse(&self) -> S3Result<Uri> {
        let Some(query) = self.uri.query() else { return Ok(self.uri.clone()) };
        let is_shown = |pair: &&str| {
            pairs(pair).all(|(name, _)| {
                !["Signature", "X-Amz-Signature"].contains(&&*name)
                    && !name.starts_with("response-")
            })
        };
        let query = query.split('&').filter(is_shown).collect::<Vec<_>>().join("&");
        Uri::try_from(format!("{}?{query}", self.uri.path())).map_err(|_| s3_error!(InvalidURI))
    }
}

/// The signature, and what the front reads for itself.
fn is_withheld(name: &HeaderName) -> bool {
    let beginnings =
        [USER_PREFIX, "if-", "x-amz-copy-source-if-", "x-amz-if-match-last-modified-time"];
    CONTENT.contains(name)
        || [AUTHORIZATION, RANGE, TAGGING].contains(name)
        || beginnings.iter().any(|it| name.as_str().starts_with(it))
}

/// The request for the second pass, if the first has not answered it.
pub(crate) fn second_pass(first: &mut HttpResponse) -> Option<Request<()>> {
    first.extensions_mut().remove()
}

/// Ends the first pass. A route is the only hook between a signature and the parsing.
pub(crate) struct FirstPass;

#[async_trait::async_trait]
impl S3Route for FirstPass {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, extensions: &mut Extensions) -> bool {
        let intake = extensions.get::<Arc<Intake>>();
        let is_signed_form = intake.is_some_and(|it| it.is_form() && it.has_signer());
        extensions.get::<Head>().is_none() && !is_signed_form
    }

    /// Rights depend on the operation, which only the second pass finds.
    async fn check_access(&self, _: &mut S3Request<Body>) -> S3Result<()> {
        Ok(())
    }

    async fn call(&self, mut first: S3Request<Body>) -> S3Result<S3Response<Body>> {
        // `s3s` would go on to parse its policy and read its file.
        if Intake::of(&first.extensions)?.is_form() {
            return Err(s3_error!(AccessDenied, "The form is not signed."));
        }
        let mut second = Request::new(());
        *second.extensions_mut() = mem::take(&mut first.extensions);
        if let Some(Replaced(given)) = second.extensions_mut().remove() {
            first.headers.insert(AUTHORIZATION, given);
        }
        let S3Request { method, headers, uri, credentials, trailing_headers, .. } = first;
        let signer = credentials.map(|it| it.access_key);
        let head = Head { headers, uri, signer, trailing_headers };
        *second.method_mut() = method;
        *second.uri_mut() = head.uri_to_parse()?;
        *second.headers_mut() = head.headers_to_parse();
        second.extensions_mut().insert(head);
        let mut answer = S3Response::new(Body::empty());
        answer.extensions.insert(second);
        Ok(answer)
    }
}
