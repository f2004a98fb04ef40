//! Joining layouts end to end, without touching the bytes that they name.

use std::mem;
use std::sync::Arc;

use keelhaul_model::Error;
use keelhaul_model::chunk::{Extent, Layout};

use crate::chunk::{Destination, Upload};
use crate::client::{StorageClient, for_client};
use crate::layout::{MAX_EXTENTS, write_manifest};

/// Makes one layout of many. Whatever their number, it holds a few hundred extents at a time.
///
/// It counts as a number is written: a level that fills is folded into a manifest, which is carried
/// to the next. So the tree stays shallow even if the layouts differ in depth.
pub struct Joiner {
    destination: Arc<Destination>,
    /// The latest extents are in the first.
    levels: Vec<Vec<Extent>>,
}

impl Joiner {
    /// A joiner whose manifests belong to `upload`.
    pub fn new(storage: &StorageClient, upload: Upload) -> Self {
        Self {
            destination: Arc::new(Destination::new(storage.clone(), upload)),
            levels: Vec::new(),
        }
    }

    /// Adds `layout` to the end.
    pub async fn push(&mut self, layout: Layout) -> Result<(), Error> {
        for mut extent in layout.extents {
            let mut level = 0;
            while self.levels.get(level).is_some_and(|extents| extents.len() == MAX_EXTENTS) {
                let full = mem::replace(&mut self.levels[level], vec![extent]);
                extent = self.fold(&full).await?;
                level += 1;
            }
            match self.levels.get_mut(level) {
                Some(extents) => extents.push(extent),
                None => self.levels.push(vec![extent]),
            }
        }
        Ok(())
    }

    /// The whole layout. Its manifests are durable.
    pub async fn finish(mut self) -> Result<Layout, Error> {
        let mut extents: Vec<_> = mem::take(&mut self.levels).into_iter().rev().flatten().collect();
        while extents.len() > MAX_EXTENTS {
            let tail = extents.split_off(extents.len() - MAX_EXTENTS);
            extents.push(self.fold(&tail).await?);
        }
        Ok(Layout { extents, ..Layout::default() })
    }

    async fn fold(&self, extents: &[Extent]) -> Result<Extent, Error> {
        Box::pin(write_manifest(extents, &self.destination)).await.map_err(for_client)
    }
}
