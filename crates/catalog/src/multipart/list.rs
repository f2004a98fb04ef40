//! Reading an upload's parts, and a bucket's uploads.

use bytes::Bytes;
use futures::future::try_join_all;
use keelhaul_model::chunk::{Layout, UploadId};
use keelhaul_model::limits::MAX_LIST_PARTS;
use keelhaul_model::object::{
    ListMultiparts, Metadata, MultipartInfo, MultipartPage, PartInfo, PartPage,
};

use super::{MultipartName, open, parse_id};
use crate::keys::{self, Position, Space};
use crate::records::{self, Multipart, StoredPart};
use crate::transact::{Bounds, Scan};
use crate::{BucketName, Catalog, Result};

/// How many uploads each stripe offers for a page.
const UPLOADS_PER_STRIPE: usize = 16;

/// One part of a multipart upload.
#[derive(Clone, Debug)]
pub struct Part {
    /// What a client is told about it.
    pub info: PartInfo,
    /// Where its bytes are.
    pub layout: Layout,
}

impl Part {
    pub(super) fn decode(record: &[u8]) -> Result<Self> {
        let StoredPart { info, layout, .. } = records::decode(record)?;
        Ok(Self { info, layout })
    }
}

/// An upload's parts, read in order so that [`Write::complete`](crate::Write::complete) can join
/// them. That fails if any was replaced after this was made.
#[derive(Debug)]
pub struct Assembly {
    catalog: Catalog,
    position: Position,
    pub(super) upload: Multipart,
    after: u32,
}

impl Assembly {
    /// The next few parts; none after the last.
    pub async fn next(&mut self) -> Result<Vec<Part>> {
        let (id, limit) = (self.upload.id, MAX_LIST_PARTS);
        let parts = self.catalog.parts_after(&self.position, id, self.after, limit).await?;
        self.after = parts.last().map_or(self.after, |part| part.info.number);
        Ok(parts.into_iter().map(|part| Part { info: part.info, layout: part.layout }).collect())
    }

    /// Gives the object this metadata in place of the upload's.
    pub fn replace_metadata(&mut self, metadata: Metadata) {
        self.upload.metadata = Some(metadata);
    }
}

impl Catalog {
    /// Starts to read the parts of an upload that has not ended.
    pub async fn assemble(&self, upload: MultipartName<'_>) -> Result<Assembly> {
        let (position, upload) = self.open_multipart(upload).await?;
        Ok(Assembly { catalog: self.clone(), position, upload, after: 0 })
    }

    /// Up to `limit` of an upload's parts, from after number `after`.
    pub async fn list_parts(
        &self,
        upload: MultipartName<'_>,
        after: u32,
        limit: u32,
    ) -> Result<PartPage> {
        let (position, record) = self.open_multipart(upload).await?;
        let limit = limit.min(MAX_LIST_PARTS);
        let mut parts = Vec::new();
        if limit > 0 {
            parts = self.parts_after(&position, record.id, after, limit + 1).await?;
            // Parts are cleared only after their upload has ended, so none was missed.
            self.open_multipart(upload).await?;
        }
        Ok(PartPage {
            upload: Some(describe(upload.name.to_owned(), record)),
            more: parts.len() > limit as usize,
            parts: parts.into_iter().take(limit as usize).map(|part| part.info).collect(),
        })
    }

    /// One page of a bucket's uploads that have not ended.
    pub async fn list_multiparts(
        &self,
        tenant: &str,
        request: &ListMultiparts,
    ) -> Result<MultipartPage> {
        let patience = &mut self.patience();
        let bucket = BucketName { tenant, name: &request.bucket };
        let known = self.resolve(bucket, patience).await?;
        let stripes = 0..self.routes(patience).await?.stripes;
        let scans = stripes.map(|stripe| self.stripe_uploads(stripe as u8, known.id, request));
        let scans = try_join_all(scans).await?;
        merge(scans, self.current_record(&known, patience).await?.generation)
    }

    /// A stripe's next uploads. There are some, unless that is the end.
    async fn stripe_uploads(
        &self,
        stripe: u8,
        bucket_id: u64,
        request: &ListMultiparts,
    ) -> Result<Scan> {
        let start = keys::name_prefix(stripe, bucket_id, request.prefix.as_bytes());
        let until = keys::successor(&start);
        let mut after = keys::name_prefix(stripe, bucket_id, request.after_name.as_bytes());
        match &request.after_id[..] {
            [] => after.push(1),
            id => after.extend([&[0], id, &[0]].concat()),
        }
        let mut from = if request.after_name.is_empty() { start } else { after.max(start) };
        loop {
            if until.as_ref().is_some_and(|until| from >= *until) {
                return Ok(Scan::default());
            }
            let (until, limit) = (until.as_deref(), UPLOADS_PER_STRIPE);
            let bounds = Bounds { space: Space::Multipart, from: &from, until, limit };
            match self.scan(bounds, None, &mut self.patience()).await? {
                Scan { rows, next: Some(next), .. } if rows.is_empty() => from = next,
                scan => return Ok(scan),
            }
        }
    }

    async fn open_multipart(&self, upload: MultipartName<'_>) -> Result<(Position, Multipart)> {
        self.at_name(upload.bucket, upload.name, |view, at| open(view, at, parse_id(upload.id)?))
            .await
    }

    /// All of a name's records are in one range, so one scan is enough.
    pub(super) async fn parts_after(
        &self,
        position: &Position,
        id: UploadId,
        after: u32,
        limit: u32,
    ) -> Result<Vec<StoredPart>> {
        let from = position.part(id, after.saturating_add(1));
        let until = keys::just_after(&position.part(id, u32::MAX)[1..]);
        let limit = limit as usize;
        let bounds = Bounds { space: Space::Part, from: &from[1..], until: Some(&until), limit };
        let scan = self.scan(bounds, None, &mut self.patience()).await?;
        scan.rows.iter().map(|(_, value)| records::decode(value)).collect()
    }
}

/// The stripes' uploads in order, as far as every stripe has been read.
fn merge(scans: Vec<Scan>, generation: u64) -> Result<MultipartPage> {
    let order = |info: &MultipartInfo| (info.name.clone(), info.id.clone());
    let parse = |(position, value): &(Bytes, Bytes)| -> Result<_> {
        let record: Multipart = records::decode(value)?;
        Ok((record.is_open(generation), describe(keys::owner_at(position)?.name, record)))
    };
    let (mut uploads, mut frontiers) = (Vec::new(), Vec::new());
    for scan in scans {
        let rows = scan.rows.iter().map(parse).collect::<Result<Vec<_>>>()?;
        frontiers.extend(rows.last().filter(|_| scan.next.is_some()).map(|row| row.1.clone()));
        uploads.extend(rows.into_iter().filter_map(|(is_open, info)| is_open.then_some(info)));
    }
    let next = frontiers.into_iter().min_by_key(order);
    uploads.retain(|upload| next.as_ref().is_none_or(|next| order(upload) <= order(next)));
    uploads.sort_by_cached_key(order);
    Ok(MultipartPage { uploads, next })
}

fn describe(name: String, Multipart { id, tag, .. }: Multipart) -> MultipartInfo {
    MultipartInfo { name, id: keys::upload_bytes(id).into(), created_ms: id.started_ms, tag }
}
