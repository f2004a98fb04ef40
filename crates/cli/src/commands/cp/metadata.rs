//! A copy that changes some of its source's metadata, and keeps the rest.

use anyhow::Context;
use keelhaul_client::{
    Client, CopyOptions, Error, ErrorKind, Metadata, ObjectInfo, Result, Written,
};
use keelhaul_model::checksum::BodySum;
use keelhaul_s3::content_type_of;

use crate::remote::Url;

/// How often to try, if the source keeps being replaced between the look and the copy.
const ATTEMPTS: usize = 5;

/// The bytes and the metadata that is kept are of one version (O-70).
pub(super) async fn copy_with(
    client: &Client,
    (from, to): (&Url, &Url),
    changes: &Metadata,
    mut options: CopyOptions,
) -> Result<Written> {
    options.purpose = Some(digest(changes));
    // With no key of the caller's, each attempt is a write of its own, and none may be left in doubt.
    let kind = if options.key.is_some() { Error::cause_kind } else { Error::kind };
    let is_overtaken = |error: &Error| kind(error) == ErrorKind::SourceChanged;
    let mut attempts = 1..ATTEMPTS;
    loop {
        let source = match options.source_version_id {
            None => client.head(&from.bucket, &from.name, None).await,
            Some(id) => client.head_version(&from.bucket, &from.name, id, None).await,
        };
        let source = match source {
            // A copy that is based on version 0 only asks for its key's result.
            Err(_) if options.key.is_some() => ObjectInfo::default(),
            source => source?,
        };
        options.based_on = Some(source.version);
        options.metadata = Some(merged(Some(source.metadata.unwrap_or_default()), changes, to));
        match client.copy(&from.bucket, &from.name, &to.bucket, &to.name, options.clone()).await {
            Err(error) if is_overtaken(&error) && attempts.next().is_some() => {}
            Err(error) if error.cause_kind() == ErrorKind::KeyReused => {
                // A receipt of catalog format 1 knows this copy by its changes, and by no purpose.
                (options.based_on, options.purpose) = (Some(0), None);
                options.metadata = Some(changes.clone());
                return client.copy(&from.bucket, &from.name, &to.bucket, &to.name, options).await;
            }
            outcome => return outcome,
        }
    }
}

/// The metadata of a copy at `dest`. Its name gives it a content type only if nothing is kept.
pub(crate) fn merged(kept: Option<Metadata>, changes: &Metadata, dest: &Url) -> Metadata {
    let guess = content_type_of(&dest.name).filter(|_| kept.is_none());
    let Metadata { content_type, mut attributes } = kept.unwrap_or_default();
    changes.attributes.iter().for_each(|(name, value)| attributes.insert(name, value));
    let types = [&changes.content_type, &content_type, guess.unwrap_or("")];
    let content_type = types.into_iter().find(|it| !it.is_empty()).unwrap_or("").to_owned();
    Metadata { content_type, attributes }
}

/// What a repeat with the same key must ask for too, whatever its source has by then (O-71).
fn digest(changes: &Metadata) -> u64 {
    let mut sum = BodySum::default();
    let attributes = changes.attributes.iter().flat_map(<[&str; 2]>::from);
    for text in attributes.chain([&*changes.content_type]) {
        sum.update(&(text.len() as u64).to_be_bytes());
        sum.update(text.as_bytes());
    }
    sum.checksum
}

pub(crate) fn parse_attribute(text: &str) -> anyhow::Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}
