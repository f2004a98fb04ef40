//! Reading one object.

use std::collections::BTreeMap;

use keelhaul_model::chunk::Layout;
use keelhaul_model::defect::Defect;
use keelhaul_model::object::ObjectInfo;
use parking_lot::Mutex;

use crate::engine::Query;
use crate::keys::Note;
use crate::records::{self, Discard, Record};
use crate::routes::{Place, Range};
use crate::{BucketName, Catalog, Error, Result};

/// One version of an object.
#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    /// What a client is told about it.
    pub info: ObjectInfo,
    /// Where its bytes are.
    pub layout: Layout,
}

impl Object {
    pub(crate) fn decode(record: &[u8]) -> Result<Self> {
        let Record { info, layout, .. } = records::decode(record)?;
        Ok(Self { info, layout })
    }
}

impl Catalog {
    /// The object's current version, in one linearizable read.
    pub async fn get(&self, bucket: BucketName<'_>, name: &str) -> Result<Option<Object>> {
        let found = self.find(bucket, name, None).await?;
        if Defect::StaleRead.is_planted() {
            static CACHE: Mutex<BTreeMap<String, Option<Object>>> = Mutex::new(BTreeMap::new());
            return Ok(CACHE.lock().entry(name.to_owned()).or_insert(found).clone());
        }
        Ok(found)
    }

    /// A version that is current, or that was replaced or deleted and has not been collected.
    pub async fn get_version(
        &self,
        bucket: BucketName<'_>,
        name: &str,
        version: u64,
    ) -> Result<Object> {
        self.find(bucket, name, Some(version)).await?.ok_or(Error::VersionGone)
    }

    async fn find(
        &self,
        bucket: BucketName<'_>,
        name: &str,
        version: Option<u64>,
    ) -> Result<Option<Object>> {
        let patience = &mut self.patience();
        let known = self.resolve(bucket, patience).await?;
        let position = self.position(known.id, name, patience).await?;
        let query = |range: &Range| {
            let mut keys = Vec::with_capacity(4);
            keys.extend([range.closure_key(known.id), position.object()]);
            keys.extend(version.map(|version| position.garbage(Note::Version(version))));
            Query { keys, span: None }
        };
        let (_, answer) = self.read(Place::At(position.as_bytes()), patience, query).await?;
        let (closure, record) = (&answer.values[0], &answer.values[1]);
        if closure.is_some() {
            self.current_record(&known, patience).await?;
        }
        let current = record.as_deref().map(Object::decode).transpose()?;
        if version.is_none() || current.as_ref().map(|object| object.info.version) == version {
            return Ok(current);
        }
        let note: Option<Discard> = answer.values[2].as_deref().map(records::decode).transpose()?;
        Ok(note.and_then(|note| Some(Object { info: note.info?, layout: note.layout })))
    }
}
