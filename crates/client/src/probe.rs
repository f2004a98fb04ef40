//! What a writer needs in order to notice that something has changed since it looked.

use keelhaul_model::object::request::Operation as Request;
use keelhaul_model::object::{Probe, Probed};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{Client, Condition, Key, ObjectInfo, Result};

/// All that a probe shows of a name.
#[derive(Clone, Debug)]
pub struct NameState {
    /// Its object, if it has one.
    pub object: Option<ObjectInfo>,
    /// It holds until the name is written.
    pub unchanged: Condition,
    /// A write on that condition would follow this version.
    pub last: u64,
    /// The object was written or tagged after this number was [drawn](Client::draw_undo_number), and before any higher one.
    pub undo_number: u64,
}

impl Client {
    /// Gives a name's object if it has one, and a condition that no longer holds once the name has
    /// been written (O-108). Unlike [`Condition::Absent`], that notices a put and then a delete.
    pub async fn probe(&self, bucket: &str, name: &str) -> Result<(Option<ObjectInfo>, Condition)> {
        self.probe_with_version(bucket, name)
            .await
            .map(|(object, unchanged, _)| (object, unchanged))
    }

    /// The same, with the version that a write on that condition would follow.
    pub async fn probe_with_version(
        &self,
        bucket: &str,
        name: &str,
    ) -> Result<(Option<ObjectInfo>, Condition, u64)> {
        self.name_state(bucket, name).await.map(|it| (it.object, it.unchanged, it.last))
    }

    /// The same, in full.
    pub async fn name_state(&self, bucket: &str, name: &str) -> Result<NameState> {
        let request = |_| {
            Request::Probe(Probe { bucket: bucket.into(), name: name.into(), ..Probe::default() })
        };
        let version = |it: &Probed| Some(it.object.as_ref()?.version);
        let probed = Operation::read(self).call(request, Reply::Answer, version).await?;
        let absent = Condition::AbsentSince(probed.absent_since);
        let unchanged = version(&probed).map_or(absent, Condition::Version);
        let last = version(&probed).unwrap_or(probed.absent_since.wrapping_sub(probed.raised_by));
        Ok(NameState { object: probed.object, unchanged, last, undo_number: probed.undo_number })
    }

    /// What a write of this name with `key` has saved, with its tag, if the key is still remembered (O-109).
    pub async fn recall(&self, bucket: &str, name: &str, key: &Key) -> Result<Option<ObjectInfo>> {
        let key = Some(key.to_wire());
        let probe = Probe { bucket: bucket.into(), name: name.into(), key, keep: None };
        let request = |_| Request::Probe(probe.clone());
        Ok(Operation::read(self).call(request, Reply::Answer, |_: &Probed| None).await?.saved)
    }

    /// The Unix time by a gateway's clock. It takes no request.
    pub async fn date_ms(&self) -> Result<u64> {
        Ok(self.new_key().await?.to_wire().issued_ms)
    }

    /// A number that changes when the cluster is recovered, and so may have lost writes (O-73). It
    /// takes no request.
    pub async fn origin(&self) -> Result<u64> {
        Ok(self.new_key().await?.to_wire().origin.unwrap_or(0))
    }
}
