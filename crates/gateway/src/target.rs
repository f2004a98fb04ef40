//! What a request is about.

use keelhaul_model::object::request::Operation;

pub(crate) struct Target<'a> {
    /// As an access log calls it.
    pub(crate) operation: &'static str,
    pub(crate) bucket: &'a str,
    /// An object's name, a list's prefix, or nothing.
    pub(crate) name: &'a str,
}

impl<'a> Target<'a> {
    /// There is none if the operation is about no one bucket.
    pub(crate) fn of(operation: &'a Operation) -> Option<Self> {
        let (operation, bucket, name): (_, &str, &str) = match operation {
            Operation::Put(it) if it.part.is_some() => ("put_part", &it.bucket, &it.name),
            Operation::Put(it) => ("put", &it.bucket, &it.name),
            Operation::Get(it) => ("get", &it.bucket, &it.name),
            Operation::Follow(it) => ("follow", &it.bucket, &it.name),
            Operation::Head(it) => ("head", &it.bucket, &it.name),
            Operation::Probe(it) => ("head", &it.bucket, &it.name),
            Operation::Delete(it) => ("delete", &it.bucket, &it.name),
            Operation::List(it) => ("list", &it.bucket, &it.prefix),
            Operation::Watch(it) => ("watch", &it.bucket, &it.prefix),
            Operation::Copy(it) => ("copy", &it.bucket, &it.name),
            Operation::Set(it) => ("set", &it.bucket, &it.name),
            Operation::RemoveVersion(it) => ("remove_version", &it.bucket, &it.name),
            Operation::ListVersions(it) => {
                let list = it.list.as_ref()?;
                ("list_versions", &list.bucket, &list.prefix)
            }
            Operation::CreateMultipart(it) => ("create_multipart", &it.bucket, &it.name),
            Operation::CompleteMultipart(it) => ("complete_multipart", &it.bucket, &it.name),
            Operation::AbortMultipart(it) => ("abort_multipart", &it.bucket, &it.name),
            Operation::ListParts(it) => ("list_parts", &it.bucket, &it.name),
            Operation::ListMultiparts(it) => ("list_multiparts", &it.bucket, &it.prefix),
            Operation::CreateBucket(it) => ("create_bucket", &it.bucket, ""),
            Operation::DeleteBucket(it) => ("delete_bucket", &it.bucket, ""),
            Operation::ConfigureBucket(it)
                if it.change.is_none() && it.together.is_empty() && !it.raise_absences =>
            {
                ("read_settings", &it.bucket, "")
            }
            Operation::ConfigureBucket(it) => ("change_settings", &it.bucket, ""),
            Operation::MirrorPlaces(it) => ("mirror_places", &it.bucket, ""),
            Operation::ReportRefusal(it) => ("s3_refusal", &it.bucket, &it.name),
            Operation::ListBuckets(_)
            | Operation::Trial(_)
            | Operation::ListUsage(_)
            | Operation::AdminStatus(_)
            | Operation::AdminApply(_)
            | Operation::AdminView(_)
            | Operation::AdminPolicy(_) => return None,
        };
        Some(Self { operation, bucket, name })
    }

    /// What a copy reads.
    pub(crate) fn source_of(operation: &'a Operation) -> Option<Self> {
        let Operation::Copy(copy) = operation else { return None };
        Some(Self { operation: "copy_from", bucket: &copy.source_bucket, name: &copy.source_name })
    }
}
