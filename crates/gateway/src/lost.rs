//! No write is confirmed that builds on bytes which are known to be lost (P1).

use keelhaul_catalog::{MultipartName, Resume, Write};
use keelhaul_model::Error;
use keelhaul_model::chunk::Layout;
use keelhaul_model::object::PartPage;

use crate::call::Call;

/// Asks the storage nodes.
async fn has_holes(call: Call<'_>, layout: &Layout) -> bool {
    let (storage, account) = (call.storage(*call.context), call.stream.account());
    let ask = || Box::pin(storage.has_lost_any(&layout.extents, account));
    // The chunks may only have moved.
    ask().await && Box::pin(call.gateway.catalog.refresh_map()).await.is_ok() && ask().await
}

/// The same for what every write does. It asks only while the audit knows of some loss.
pub(crate) async fn has_known_holes(call: Call<'_>, layout: &Layout) -> bool {
    let is_any_lost = call.gateway.maps.borrow().keeper.lost_chunks > 0;
    is_any_lost && Box::pin(has_holes(call, layout)).await
}

/// `None` if the checkpoint, which `write` now holds, has lost bytes.
pub(crate) async fn resume_unless_lost(
    call: Call<'_>,
    write: &Write,
) -> Result<Option<Resume>, Error> {
    Ok(match write.resume().await? {
        Resume::From(checkpoint) if has_holes(call, &checkpoint.layout).await => None,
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
        if has_known_holes(call, &layout).await {
            part.checksum = 0;
        }
    }
    Ok(page)
}
