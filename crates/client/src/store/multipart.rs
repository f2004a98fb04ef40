//! Uploads in parts, behind both of `object_store`'s interfaces to them.

use std::sync::Arc;

use async_trait::async_trait;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{
    MultipartId, MultipartUpload, PutMultipartOptions, PutPayload, PutResult, Result, UploadPart,
};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::Store;
use super::convert::{self, Payload, error, invalid};
use crate::{CompleteOptions, Key, Multipart, MultipartOptions, PartInfo};

impl Store {
    pub(super) async fn begin(&self, path: &Path, how: &PutMultipartOptions) -> Result<Multipart> {
        let metadata = convert::metadata(&how.attributes, &how.tags)?;
        let options = MultipartOptions { metadata, ..MultipartOptions::default() };
        let upload = self.client.create_multipart(&self.bucket, path.as_ref(), options).await;
        upload.map_err(|e| error(e, path))
    }

    fn resume(&self, path: &Path, id: &MultipartId) -> Result<Multipart> {
        let id = id.parse().map_err(|e| error(e, path))?;
        Ok(self.client.multipart(&self.bucket, path.as_ref(), id))
    }
}

#[async_trait]
impl MultipartStore for Store {
    async fn create_multipart(&self, path: &Path) -> Result<MultipartId> {
        self.create_multipart_opts(path, PutMultipartOptions::default()).await
    }

    async fn create_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<MultipartId> {
        Ok(self.begin(path, &how).await?.id().to_string())
    }

    async fn put_part(
        &self,
        path: &Path,
        id: &MultipartId,
        index: usize,
        body: PutPayload,
    ) -> Result<PartId> {
        let PartInfo { number, size, checksum, .. } =
            put_part(&self.resume(path, id)?, path, index, body).await?;
        Ok(PartId { content_id: format!("{number}-{size}-{checksum}") })
    }

    async fn complete_multipart(
        &self,
        path: &Path,
        id: &MultipartId,
        parts: Vec<PartId>,
    ) -> Result<PutResult> {
        let parts: Option<Vec<_>> = parts.iter().map(parse_part).collect();
        let parts = parts.ok_or_else(|| invalid("that is not a part's id"))?;
        complete(&self.resume(path, id)?, &parts).await.map_err(|e| error(e, path))
    }

    async fn abort_multipart(&self, path: &Path, id: &MultipartId) -> Result<()> {
        self.resume(path, id)?.abort(None).await.map_err(|e| error(e, path))
    }
}

fn parse_part(part: &PartId) -> Option<PartInfo> {
    let (number, sum) = part.content_id.split_once('-')?;
    let (size, checksum) = sum.split_once('-')?;
    let (number, size, checksum) =
        (number.parse().ok()?, size.parse().ok()?, checksum.parse().ok()?);
    Some(PartInfo { number, size, checksum, ..PartInfo::default() })
}

async fn put_part(
    upload: &Multipart,
    path: &Path,
    index: usize,
    body: PutPayload,
) -> Result<PartInfo> {
    let number = u32::try_from(index).unwrap_or(u32::MAX).saturating_add(1);
    upload.put_part(number, Payload::new(body), None).await.map_err(|e| error(e, path))
}

/// The key comes from the upload's id, so a caller whose outcome was unknown can simply try again.
async fn complete(upload: &Multipart, parts: &[PartInfo]) -> crate::Result<PutResult> {
    let key = Some(Key::new(format!("complete-{}", upload.id())).passing());
    let written = upload.complete(parts, CompleteOptions { key, ..Default::default() }).await;
    written.map(convert::put_result)
}

/// An upload whose parts are numbered as they are handed in. Dropping it aborts it.
#[derive(Debug)]
pub(super) struct Upload {
    upload: Multipart,
    path: Path,
    /// `None` until that part is saved.
    parts: Arc<Mutex<Vec<Option<PartInfo>>>>,
    has_ended: bool,
    /// A completion has been begun, which is not known to have failed.
    may_be_complete: bool,
}

impl Upload {
    pub(super) fn new(upload: Multipart, path: Path) -> Self {
        Self { upload, path, parts: Arc::default(), has_ended: false, may_be_complete: false }
    }
}

#[async_trait]
impl MultipartUpload for Upload {
    fn put_part(&mut self, body: PutPayload) -> UploadPart {
        let (upload, path, parts) = (self.upload.clone(), self.path.clone(), self.parts.clone());
        let index = parts.lock().len();
        parts.lock().push(None);
        Box::pin(async move {
            let part = put_part(&upload, &path, index, body).await?;
            parts.lock()[index] = Some(part);
            Ok(())
        })
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let parts: Option<Vec<_>> = self.parts.lock().iter().cloned().collect();
        let parts = parts.ok_or_else(|| invalid("a part has failed, or is still on its way"))?;
        let was_in_doubt = std::mem::replace(&mut self.may_be_complete, true);
        let result = complete(&self.upload, &parts).await;
        self.has_ended |= result.is_ok();
        self.may_be_complete =
            was_in_doubt || result.as_ref().err().is_none_or(crate::Error::is_outcome_unknown);
        result.map_err(|e| error(e, &self.path))
    }

    /// `WriteMultipart` aborts after a completion that has failed, and reports this error instead.
    async fn abort(&mut self) -> Result<()> {
        self.has_ended = true;
        let aborted = self.upload.abort(None).await;
        aborted.map_err(|e| error(if self.may_be_complete { e.in_doubt() } else { e }, &self.path))
    }
}

impl Drop for Upload {
    /// This only frees the parts sooner. If it fails, they expire.
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (self.has_ended, Handle::try_current()) {
            let upload = self.upload.clone();
            runtime.spawn(async move { upload.abort(None).await });
        }
    }
}
