//! No write is confirmed that builds on bytes which are known to be lost (P1).

use keelhaul_catalog::{MultipartName, Resume, Write};
use keelhaul_model::Error;
use keelhaul_model::object::PartPage;

use crate::call::Call;
use crate::commit::Saver;

/// `None` if the checkpoint, which `write` now holds, has lost bytes.
pub(crate) async fn resume_unless_lost(
    call: Call<'_>,
    write: &Write,
) -> Result<Option<Resume>, Error> {
    Ok(match write.resume().await? {
        Resume::From(checkpoint) if Saver::of(call).has_holes(&checkpoint.layout).await => None,
        resume => Some(resume),
    })
}

/// A page of parts, in which one that is lost has no checksum, so that a client which resumes sends it again.
/// To leave it out would have those who join whatever is listed save an object without it.
pub(crate) async fn list_parts(
    call: Call<'_>,
    upload: MultipartName<'_>,
    after: u32,
    limit: u32,
) -> Result<PartPage, Error> {
    let (mut page, layouts) =
        call.catalog().multiparts().list_parts_and_layouts(upload, after, limit).await?;
    for (part, layout) in page.parts.iter_mut().zip(layouts) {
        if Saver::of(call).has_known_holes(&layout).await {
            part.checksum = 0;
        }
    }
    Ok(page)
}
