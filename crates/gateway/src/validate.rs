//! The limits on what a request may say (O-5 to O-8).

use keelhaul_model::cluster::policy_change::Change;
use keelhaul_model::limits::{
    MAX_MARK_BYTES, MAX_METADATA_BYTES, MAX_NAME_BYTES, MAX_OBJECT_BYTES, MAX_TAG_BYTES,
    is_bucket_name,
};
use keelhaul_model::object::Quota;
use keelhaul_model::object::{Metadata, Tag};
use keelhaul_model::{Error, ErrorKind};
use prost::Message;

/// A rule for a tenant that only looks like another would bind nobody. One that is there may be lifted.
pub(crate) fn tenant_of(change: &Change) -> Result<(), Error> {
    let tenant = match change {
        Change::Limit(it) if it.connections.or(it.streams).or(it.memory_bytes).is_some() => {
            &it.tenant
        }
        Change::Quota(it) if it.quota.unwrap_or_default() != Quota::default() => &it.tenant,
        Change::Expire(it) if it.after_ms > 0 => &it.tenant,
        _ => return Ok(()),
    };
    keelhaul_node::spelling::check("the tenant", tenant).map_err(invalid)
}

pub(crate) fn bucket_name(name: &str) -> Result<(), Error> {
    if is_bucket_name(name) {
        return Ok(());
    }
    Err(invalid("a bucket's name is 1 to 63 of a-z 0-9 . _ - and starts with a letter or digit"))
}

pub(crate) fn object_name(name: &str) -> Result<(), Error> {
    if name.is_empty() {
        return Err(invalid("the object's name is empty"));
    }
    at_most("the object's name", name.len(), MAX_NAME_BYTES)
}

pub(crate) fn alias(alias: u64) -> Result<(), Error> {
    let is_valid = alias == 0 || keelhaul_model::limits::ALIASES.contains(&alias);
    if is_valid { Ok(()) } else { Err(invalid("an alias is at least 2^62, and less than 2^63")) }
}

pub(crate) fn object_size(size: u64) -> Result<(), Error> {
    if size > MAX_OBJECT_BYTES { Err(invalid("an object may not exceed 1 TiB")) } else { Ok(()) }
}

pub(crate) fn metadata(metadata: Option<&Metadata>) -> Result<(), Error> {
    at_most("the metadata", metadata.map_or(0, Message::encoded_len), MAX_METADATA_BYTES)
}

pub(crate) fn tag(tag: Option<&Tag>) -> Result<(), Error> {
    let Some(tag) = tag else { return Ok(()) };
    at_most("the mirror's mark", tag.copy_of.len(), MAX_MARK_BYTES)?;
    let mark = Tag { copy_of: tag.copy_of.clone(), ..Tag::default() };
    at_most("the tag", tag.encoded_len() - mark.encoded_len(), MAX_TAG_BYTES)
}

pub(crate) fn at_most(what: &str, bytes: usize, limit: usize) -> Result<(), Error> {
    if bytes > limit {
        return Err(invalid(format!("{what} has {bytes} bytes, and the limit is {limit}")));
    }
    Ok(())
}

pub(crate) fn undecodable(error: prost::DecodeError) -> Error {
    invalid(error.to_string())
}

pub(crate) fn invalid(reason: impl Into<String>) -> Error {
    Error::new(ErrorKind::Invalid, reason)
}

/// It may be the longest name and a slash, as when a client looks whether that name is also a folder.
pub(crate) fn list_prefix(prefix: &str) -> Result<(), Error> {
    let name = prefix.strip_suffix('/').unwrap_or(prefix);
    at_most("the prefix", name.len(), keelhaul_model::limits::MAX_NAME_BYTES)
}
