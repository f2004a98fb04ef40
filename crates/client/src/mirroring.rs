//! What a mirror asks of its two clusters, besides their objects (O-110, O-111).

use keelhaul_model::object::request::Operation as Request;
use keelhaul_model::object::{
    BucketStanding, ConfigureBucket, MirrorPlace, MirrorPlaces, PlacePage, Probe, Probed,
};

use crate::operation::Operation;
use crate::requests::Reply;
use crate::{Client, Result};

impl Client {
    /// Whether the bucket has lost objects, and whether its cluster has been put back to before an earlier
    /// answer's lineage, unless `since` is empty. An older cluster knows of neither.
    pub async fn bucket_standing(&self, bucket: &str, since: &[u8]) -> Result<BucketStanding> {
        self.standing(bucket, since, true, false).await
    }

    /// The same, of the catalog shards that can be reached.
    pub async fn reachable_standing(&self, bucket: &str, since: &[u8]) -> Result<BucketStanding> {
        self.standing(bucket, since, true, true).await
    }

    /// Only its losses, which need no shard but the root.
    pub async fn bucket_losses(&self, bucket: &str) -> Result<BucketStanding> {
        self.standing(bucket, &[], false, false).await
    }

    async fn standing(
        &self,
        bucket: &str,
        since: &[u8],
        of_every_shard: bool,
        allow_partial: bool,
    ) -> Result<BucketStanding> {
        let (bucket, standing_since) = (bucket.to_owned(), Some(since.to_vec()));
        let asked = ConfigureBucket {
            bucket,
            standing_since,
            of_every_shard,
            allow_partial,
            ..Default::default()
        };
        let request = |_| Request::ConfigureBucket(asked.clone());
        Operation::read(self).call(request, Reply::Body, |_| None).await
    }

    /// The catalog shard that has a name now, as a standing numbers them.
    pub async fn shard_of(&self, bucket: &str, name: &str) -> Result<u32> {
        let probe = Probe { bucket: bucket.into(), name: name.into(), ..Probe::default() };
        let request = |_| Request::Probe(probe.clone());
        Ok(Operation::read(self).call(request, Reply::Answer, |_: &Probed| None).await?.shard)
    }

    /// How far each mirror into the bucket has got. It takes any grant on the bucket.
    pub async fn mirror_places(&self, bucket: &str) -> Result<Vec<MirrorPlace>> {
        let mut all = Vec::<MirrorPlace>::new();
        loop {
            let start_after = all.last().map(|it| it.route.clone()).unwrap_or_default();
            let page = self
                .places(MirrorPlaces { bucket: bucket.into(), start_after, ..Default::default() })
                .await?;
            all.extend(page.places);
            if !page.more {
                return Ok(all);
            }
        }
    }

    /// Stores `place`, or with no content removes it, if its route's content is `replaces`. It gives the
    /// content that the route has afterwards. A late request is known only by `replaces`, so a route should
    /// never have one content twice.
    pub async fn save_mirror_place(
        &self,
        bucket: &str,
        place: MirrorPlace,
        replaces: Vec<u8>,
    ) -> Result<Vec<u8>> {
        let save = MirrorPlaces {
            bucket: bucket.into(),
            save: Some(place),
            replaces,
            ..Default::default()
        };
        Ok(self.places(save).await?.places.pop().unwrap_or_default().content)
    }

    async fn places(&self, request: MirrorPlaces) -> Result<PlacePage> {
        let begin = if request.save.is_some() { Operation::change } else { Operation::read };
        let request = |_| Request::MirrorPlaces(request.clone());
        begin(self).call(request, Reply::Body, |_| None).await
    }
}
