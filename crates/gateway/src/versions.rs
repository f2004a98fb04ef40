//! The operations on the versions that a name already has (O-133 to O-135).

use keelhaul_catalog::SetRequest;
use keelhaul_model::object::{ListVersions, RemoveVersion, Set};
use keelhaul_model::{Error, ErrorKind};
use keelhaul_node::token::Verb;
use prost::Message;

use crate::call::{Answer, Call, encode};
use crate::quotas::{self, Adding};
use crate::{names, validate};

pub(crate) async fn set(call: Call<'_>, set: Set) -> Answer {
    let Set { bucket, name, key, condition, edit, based_on, purpose, retention } = set;
    let edit = edit.map(|edit| *edit).unwrap_or_default();
    validate::metadata(edit.add.as_ref())?;
    validate::metadata(edit.remove.as_ref())?;
    validate::tag(edit.tag.as_ref())?;
    call.retention(&bucket, edit.retention_ms)?;
    let retention = call.retention(&bucket, retention)?;
    call.session.object(Verb::Read, &bucket, &name)?;
    let bucket = call.session.object(Verb::Write, &bucket, &name)?;
    let key = call.key(key.as_ref())?;
    let room = quotas::check(call, |name| name == bucket.name, Adding::Object);
    let request = SetRequest {
        key,
        condition,
        edit,
        based_on,
        purpose,
        retention,
        is_at_quota: room.is_err(),
    };
    match call.catalog().objects().set(bucket, &name, request).await {
        Err(keelhaul_catalog::Error::SourceChanged) => Err(ErrorKind::SourceChanged.into()),
        info => Ok(encode(&quotas::explain(info, room)?)),
    }
}

/// The right to delete is not enough, or a mistake that is made with it could not be undone.
pub(crate) async fn remove(call: Call<'_>, remove: RemoveVersion) -> Answer {
    let RemoveVersion { bucket, name, key, version_id } = &remove;
    call.session.bucket(Verb::Manage, bucket, "")?;
    let (bucket, key) = (call.session.object(Verb::Delete, bucket, name)?, call.key(key.as_ref())?);
    Ok(encode(&call.catalog().objects().remove_version(bucket, name, key, *version_id).await?))
}

pub(crate) async fn list(
    call: Call<'_>,
    ListVersions { list, exact, after_id, begins_undo }: ListVersions,
) -> Answer {
    let (claims, list) = (&call.session.pass.claims, list.unwrap_or_default());
    if begins_undo && !claims.changes_names_in(&list.bucket) {
        return Err(Error::new(
            ErrorKind::Forbidden,
            "an undo takes the right to write or to delete",
        ));
    }
    let tenant = &claims.tenant;
    names::send_page(call, list, |list| async move {
        let request = ListVersions { list: Some(list), exact, after_id, begins_undo };
        Ok(call.catalog().objects().list_versions(tenant, &request).await?.encode_to_vec())
    })
    .await
}
