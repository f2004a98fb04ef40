//! A browser's upload: a put whose headers are the fields of a form.

use http::HeaderValue;
use s3s::dto::PutObjectInput;
use s3s::{S3Request, S3Result, s3_error};

use crate::intake::Intake;
use crate::unsupported::{is_binding, is_checksum, supported};

/// Makes `request` the put that its form stands for.
pub(super) fn admit(request: &mut S3Request<PutObjectInput>) -> S3Result<()> {
    let input = &mut request.input;
    let start = Intake::of(&request.extensions)?.form_start();
    for (name, value) in fields(&String::from_utf8_lossy(&start)) {
        check_field(&name, value)?;
        if name == "acl" {
            supported("x-amz-acl", value)?;
            input.acl.get_or_insert(value.to_owned().into());
        }
    }
    // `s3s` does not pass the file's name on, so every upload would replace the one before.
    if input.key.contains("${filename}") {
        return Err(s3_error!(NotImplemented, "${{filename}} is not supported."));
    }
    // `s3s` gives an empty file no length.
    input.content_length.get_or_insert(0);
    // The request's own headers are about the whole form.
    request.headers.clear();
    if let Some(md5) = &input.content_md5 {
        let md5 = HeaderValue::from_str(md5).map_err(|_| s3_error!(InvalidDigest))?;
        request.headers.insert("content-md5", md5);
    }
    Ok(())
}

/// The names and first lines of the fields before the file. `s3s` drops those that it does not know.
fn fields(form: &str) -> impl Iterator<Item = (String, &str)> {
    let field = form.split("form-data; name=\"").skip(1).filter_map(|text| {
        let (name, rest) = text.split_once('"')?;
        let value = rest.split_once("\r\n\r\n").and_then(|it| it.1.lines().next());
        Some((name.to_ascii_lowercase(), value.unwrap_or_default()))
    });
    field.take_while(|(name, _)| name != "file")
}

/// Fields are not headers, so they have not been checked yet.
fn check_field(name: &str, value: &str) -> S3Result<()> {
    let is_heeded = ["content-md5", "if-match", "if-none-match"].contains(&name)
        || is_checksum(name)
        // The checksum's own field says this too.
        || name == "x-amz-checksum-algorithm";
    if name == "tagging" || is_binding(name) && !is_heeded {
        return Err(s3_error!(NotImplemented, "A form does not take {name}."));
    }
    supported(name, value)
}
