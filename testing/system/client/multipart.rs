//! Multipart uploads, and the parallel put that is made of one.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use keelhaul_client::{
    BLOCK_SIZE, CompleteOptions, Condition, CopyOptions, ErrorKind, GetOptions, Key, Multipart,
    Pages, PartInfo, PutOptions, Source, Tag,
};
use keelhaul_lab::farm::{BUCKET, Farm, Gated};
use keelhaul_lab::{Cluster, MIB, TIMEOUT, random_bytes};

async fn begin(farm: &Farm, name: &str) -> Multipart {
    farm.client.create_multipart(BUCKET, name, Default::default()).await.unwrap()
}

/// Sends `body` as parts of these sizes, many at a time.
async fn send(upload: &Multipart, body: &Bytes, sizes: &[usize]) -> Vec<PartInfo> {
    let mut rest = body.clone();
    let parts =
        sizes.iter().zip(1..).map(|(size, n)| upload.put_part(n, rest.split_to(*size), None));
    stream::iter(parts).buffered(256).map(Result::unwrap).collect().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p1_g_parts_of_any_size_read_as_one_object_and_any_range_of_it() {
    let farm = Farm::single().await;
    let awkward = [1, BLOCK_SIZE - 1, 0, BLOCK_SIZE, BLOCK_SIZE + 1, MIB + 7, 3, 2 * BLOCK_SIZE];
    let most: Vec<_> = (0..10_000).map(|n| 1 + n % 5).collect();
    for (name, sizes) in [("awkward", &awkward[..]), ("most", &most)] {
        let (upload, body) = (begin(&farm, name).await, random_bytes(1, sizes.iter().sum()));
        let parts = send(&upload, &body, sizes).await;
        assert_eq!(upload.parts().await.unwrap(), parts);
        assert_eq!(farm.read(name).await, Err(ErrorKind::NotFound));
        let written = upload.complete(&parts, Default::default()).await.unwrap();
        assert_eq!(written.checksum, farm.put("plain", &body).await.checksum);
        farm.assert_holds(name, &body).await;

        let ends = sizes.iter().scan(0, |end, size| Some(*end + size).inspect(|sum| *end = *sum));
        for end in ends.step_by(1 + sizes.len() / 20) {
            for (before, after) in [(1, 1), (0, 2), (2, 0), (200, 300)] {
                let range =
                    end.saturating_sub(before).min(body.len() - 1)..body.len().min(end + after);
                let wanted = Some((range.start as u64..range.end as u64).into());
                let read = farm.read_with(name, GetOptions { range: wanted, ..Default::default() });
                assert_eq!(read.await.unwrap(), body[range]);
            }
        }
    }
    farm.client.copy(BUCKET, "awkward", BUCKET, "copy", CopyOptions::default()).await.unwrap();
    farm.assert_holds("copy", &farm.read("awkward").await.unwrap()).await;
}

#[tokio::test]
async fn p3_a_completion_is_conditional_checked_and_takes_effect_once() {
    let farm = Farm::single().await;
    let (upload, body) = (begin(&farm, "a").await, random_bytes(1, 30));
    farm.put("a", &"old".into()).await;
    let stale = send(&upload, &random_bytes(2, 30), &[10, 20]).await;
    let parts = send(&upload, &body, &[10, 20]).await;
    let tag = Some(Tag { etag: "mine-2".into(), detail: vec![7], ..Tag::default() });
    let complete = async |parts: &[PartInfo], key: &'static str, condition| {
        let (key, tag) = (Some(Key::new(key)), tag.clone());
        let options = CompleteOptions { key, condition, tag, ..CompleteOptions::default() };
        upload.complete(parts, options).await.map_err(|error| error.kind())
    };
    let unsent = [PartInfo { number: 3, ..parts[0].clone() }];
    for wrong in [&stale[..], &unsent] {
        let fresh = upload.complete(wrong, CompleteOptions::default()).await;
        assert_eq!(fresh.unwrap_err().kind(), ErrorKind::PartMismatch);
        // An earlier call with this key could arrive once the parts have.
        let options = CompleteOptions { key: Some(Key::new("k")), ..CompleteOptions::default() };
        let error = upload.complete(wrong, options).await.unwrap_err();
        assert!(error.is_outcome_unknown() && error.cause_kind() == ErrorKind::PartMismatch);
    }
    let absent = Some(Condition::Absent);
    assert_eq!(complete(&parts, "if", absent).await, Err(ErrorKind::ConditionFailed));
    farm.assert_holds("a", b"old").await;

    let (first, second) = tokio::join!(complete(&parts, "k", None), complete(&parts, "k", None));
    assert_eq!((first, first.unwrap().version), (second, 2));
    farm.assert_holds("a", &body).await;
    let info = farm.client.head(BUCKET, "a", Some(Condition::etag("mine-2"))).await.unwrap();
    assert_eq!(info.tag, tag);

    farm.put("a", &"new".into()).await;
    assert_eq!(complete(&parts, "k", None).await, first);
    assert_eq!(complete(&parts[..1], "k", None).await, Err(ErrorKind::KeyReused));
    assert_eq!(complete(&parts, "other", None).await, Err(ErrorKind::UploadNotFound));
    assert_eq!(upload.abort(None).await.unwrap_err().kind(), ErrorKind::UploadNotFound);
    farm.assert_holds("a", b"new").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p5_a_stalled_part_holds_back_no_other_and_p1_parts_outlive_their_gateway() {
    let farm = Farm::replicated(|config| config.connections = 1).await;
    let (upload, body) = (begin(&farm, "a").await, random_bytes(1, 12 * MIB + 5));
    let (slow, mut gate) = Gated::new(&body.slice(4 * MIB + 1..), false, 5 * MIB);
    let (last, mut parts) = tokio::join!(upload.put_part(3, slow, None), async {
        gate.reached().await;
        let parts = send(&upload, &body, &[3 * MIB, MIB + 1]).await;
        farm.cluster.kill(&farm.log.gateway_at(0));
        gate.open();
        parts
    });
    parts.push(last.unwrap());
    upload.complete(&parts, Default::default()).await.unwrap();
    farm.cluster.kill("storage-0");
    farm.assert_holds("a", &body).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p2_f_parts_outlast_the_sweep_until_they_are_dropped_aborted_or_expire() {
    let cluster = Cluster::builder().set("keeper.abandon_after=2s").set("keeper.grace=1s");
    let farm = Farm::on(cluster.gateways(1).storage(3).catalog_shards(1).start(), |_| {}).await;
    let wait_for_chunks = |count: u64| {
        let is_so = |status: &serde_json::Value| status["chunks"] == count;
        tokio::task::block_in_place(|| farm.cluster.wait_status("only some are left", is_so));
    };
    let body = random_bytes(1, 300);
    let (kept, aborted) = (begin(&farm, "kept").await, begin(&farm, "aborted").await);
    send(&kept, &random_bytes(2, 200), &[100; 2]).await;
    let parts = send(&kept, &body, &[100; 3]).await;
    send(&aborted, &body, &[100; 3]).await;
    aborted.abort(None).await.unwrap();
    // Its parts are collected only after `abandon_after`, so by then the sweep has had its chance.
    let dying = Dying { body: random_bytes(3, 130 * MIB), at: 40 * MIB as u64 };
    farm.client.put_parallel(BUCKET, "abandoned", dying, PutOptions::default()).await.unwrap_err();
    let started = Instant::now();
    while farm.client.list_multiparts(BUCKET, "", ("", None)).await.unwrap().uploads.len() > 1 {
        assert!(started.elapsed() < TIMEOUT, "the abandoned upload never expired");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    wait_for_chunks(3);

    kept.complete(&parts[..2], Default::default()).await.unwrap();
    wait_for_chunks(2);
    farm.assert_holds("kept", &body[..200]).await;
    farm.client.delete(BUCKET, "kept", Default::default()).await.unwrap();
    wait_for_chunks(0);
}

/// A source that fails at one offset.
#[derive(Clone)]
struct Dying {
    body: Bytes,
    at: u64,
}

impl Source for Dying {
    fn size(&self) -> Option<u64> {
        self.body.size()
    }

    fn is_replayable(&self) -> bool {
        true
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        self.body.ready(offset).await
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        if (offset..offset + pages.len() as u64).contains(&self.at) {
            return Err(io::Error::other("a bad sector"));
        }
        self.body.fill(offset, pages).await
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn p3_d_a_parallel_put_resumes_and_replays_as_a_put_does() {
    let farm = Farm::on(Cluster::builder().serve(), |config| config.connections = 2).await;
    let body = random_bytes(1, 150 * MIB + 1);
    let key = Some(farm.client.new_key().await.unwrap());
    let options = || PutOptions { resume: true, key: key.clone(), ..PutOptions::default() };
    let bytes_sent = || farm.log.take_attempts().iter().map(|it| it.bytes_sent).sum::<u64>();

    // Four parts go at a time, so one has been saved when the fifth begins.
    let dying = Dying { body: body.clone(), at: 149 * MIB as u64 };
    let error = farm.client.put_parallel(BUCKET, "a", dying, options()).await.unwrap_err();
    assert!(!error.is_outcome_unknown());
    assert_eq!(farm.read("a").await, Err(ErrorKind::NotFound));
    let attempts = farm.log.take_attempts();
    let used = |place| attempts.iter().any(|it| it.connection == place && it.bytes_sent > 0);
    assert!(used(0) && used(1));

    let written = farm.client.put_parallel(BUCKET, "a", body.clone(), options()).await.unwrap();
    assert!(bytes_sent() <= (body.len() - 32 * MIB) as u64);
    farm.assert_holds("a", &body).await;

    farm.put("a", &"new".into()).await;
    let replayed = farm.client.put_parallel(BUCKET, "a", body.clone(), options()).await;
    assert_eq!((replayed.unwrap(), bytes_sent()), (written, 3));
    let other = farm.client.put_parallel(BUCKET, "a", body.slice(1..), options()).await;
    assert_eq!(other.unwrap_err().kind(), ErrorKind::KeyReused);
    farm.assert_holds("a", b"new").await;
}
