//! The cases of `docs/spec/vectors/transfers.json`, which every library runs.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_client::store::Store;
use keelhaul_client::{Client, FileSource, Pages, PutOptions, ReaderSource, Source};
use keelhaul_lab::farm::{BUCKET, Farm};
use keelhaul_lab::{MIB, random_bytes};
use object_store::ObjectStoreExt;
use object_store::buffered::BufWriter;
use serde_json::Value;
use tokio::io::AsyncReadExt;
use tokio::sync::Notify;

pub(crate) fn table(field: &str) -> Vec<Value> {
    let table = include_str!("../../../docs/spec/vectors/transfers.json");
    serde_json::from_str::<Value>(table).unwrap()[field].as_array().unwrap().clone()
}

/// A source that meets its event when it has been read up to `half`.
struct Halfway<'a, S> {
    source: S,
    half: u64,
    event: Option<&'a (dyn Fn() -> io::Result<bool> + Sync)>,
    /// The event has cancelled the call, which is how a future ends: by not being polled again.
    is_cancelled: bool,
}

impl<S: Source> Source for Halfway<'_, S> {
    fn size(&self) -> Option<u64> {
        self.source.size()
    }

    fn is_replayable(&self) -> bool {
        self.source.is_replayable()
    }

    async fn ready(&mut self, offset: u64) -> io::Result<u64> {
        if let Some(event) = self.event.take_if(|_| offset >= self.half) {
            self.is_cancelled = event()?;
        }
        if self.is_cancelled {
            return std::future::pending().await;
        }
        let ready = self.source.ready(offset).await?;
        Ok(if self.event.is_some() { ready.min(self.half - offset) } else { ready })
    }

    async fn fill(&mut self, offset: u64, pages: Pages) -> io::Result<Pages> {
        self.source.fill(offset, pages).await
    }

    async fn confirm(&mut self, checksum: u64) -> io::Result<()> {
        self.source.confirm(checksum).await
    }
}

async fn upload(client: &Client, way: &str, name: &str, source: impl Source) -> bool {
    if way != "part" {
        let options = PutOptions { live: way == "live", ..PutOptions::default() };
        return client.put(BUCKET, name, source, options).await.is_ok();
    }
    let upload = client.create_multipart(BUCKET, name, Default::default()).await.unwrap();
    upload.put_part(1, source, None).await.is_ok() && upload.finish(1, None).await.is_ok()
}

async fn try_upload(farm: &Farm, way: &str, case: &Value, size: usize) {
    let (kind, event) = (case["source"].as_str().unwrap(), case["event"].as_str().unwrap());
    let name = format!("{way} {kind} {event} {size}");
    let whole = random_bytes(1, if kind == "empty file" { 0 } else { size });
    let (path, cancel) = (tempfile::NamedTempFile::new().unwrap(), Notify::new());
    let (file, length) = (path.as_file(), whole.len() as u64);
    file.write_all_at(&whole, 0).unwrap();
    let happen = || {
        match event {
            "nothing" => {}
            "shrinks" => file.set_len(length * 3 / 4)?,
            "grows" => file.write_all_at(&random_bytes(2, size), length)?,
            "is rewritten" => file.write_all_at(&random_bytes(2, size), 0)?,
            "fails" => return Err(io::Error::other("the source has failed")),
            "is cancelled" | "is cancelled and ends" => cancel.notify_one(),
            _ => panic!("{event} is no event"),
        }
        Ok(event.starts_with("is cancelled"))
    };
    farm.put(&name, &"old".into()).await;
    let (own, half) = (FileSource::open(&path).await.unwrap(), length / 2);
    let first = async {
        let (event, is_cancelled) = (Some(&happen as _), false);
        if kind == "stream" {
            let reader = tokio::fs::File::from_std(File::open(&path).unwrap());
            let source = ReaderSource::new(reader, None);
            upload(&farm.client, way, &name, Halfway { source, half, event, is_cancelled }).await
        } else {
            let source = own.clone();
            upload(&farm.client, way, &name, Halfway { source, half, event, is_cancelled }).await
        }
    };
    let is_saved = tokio::select! {
        is_saved = first => is_saved,
        () = cancel.notified() => false,
    };
    assert_eq!(case["saved"], is_saved, "{name}");
    farm.assert_holds(&name, if is_saved { &whole } else { b"old" }).await;
    // A stream is moved into its call, so it is the compiler that refuses a repeat.
    if case["repeat_saved"] == true {
        assert!(upload(&farm.client, way, &name, own).await, "{name}");
        farm.assert_holds(&name, &whole).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p2_c_the_uploads_of_the_shared_table() {
    let farm = Farm::single().await;
    for way in ["plain", "live", "part"] {
        for case in table("uploads") {
            for size in table("sizes") {
                try_upload(&farm, way, &case, size.as_u64().unwrap() as usize).await;
            }
        }
    }
}

/// The store's writer is given bytes, so its caller's stream is the only source that it has.
#[tokio::test(flavor = "multi_thread")]
async fn p2_c_the_stores_uploads_of_the_shared_table() {
    let farm = Farm::single().await;
    let store = Arc::new(Store::new(farm.client.clone(), BUCKET));
    for case in table("uploads").iter().filter(|it| it["source"] == "stream") {
        for size in table("sizes") {
            farm.put("a", &"old".into()).await;
            let whole = random_bytes(1, size.as_u64().unwrap() as usize);
            let mut writer = BufWriter::with_capacity(store.clone(), "a".into(), MIB);
            writer.put(whole.slice(..whole.len() / 2)).await.unwrap();
            match case["event"].as_str().unwrap() {
                "nothing" => {
                    writer.put(whole.slice(whole.len() / 2..)).await.unwrap();
                    tokio::io::AsyncWriteExt::shutdown(&mut writer).await.unwrap();
                }
                "fails" => writer.abort().await.unwrap(),
                "is cancelled" | "is cancelled and ends" => drop(writer),
                event => panic!("{event} is no event"),
            }
            farm.assert_holds("a", if case["saved"] == true { &whole } else { b"old" }).await;
        }
    }
}

type Pieces = BoxStream<'static, io::Result<Bytes>>;

/// Each way to read an object.
async fn readers(client: &Client) -> [Pieces; 3] {
    let get = async || client.get(BUCKET, "a", Default::default()).await.unwrap();
    let reader = stream::unfold(get().await.into_reader(), async |mut reader| {
        let mut piece = Vec::with_capacity(MIB);
        match reader.read_buf(&mut piece).await {
            Ok(0) => None,
            read => Some((read.map(|_| piece.into()), reader)),
        }
    });
    let stored = Store::new(client.clone(), BUCKET).get(&"a".into()).await.unwrap();
    // A stream's error is its last item, and so stands for all the rest.
    let lasting = |pieces: Pieces| {
        let next = async |(mut pieces, has_failed): (Pieces, bool)| {
            let piece = pieces.next().await.or(has_failed.then(|| Err(io::Error::other("over"))))?;
            let has_failed = piece.is_err();
            Some((piece, (pieces, has_failed)))
        };
        stream::unfold((pieces, false), next).fuse().boxed()
    };
    [
        lasting(get().await.into_stream().map_err(io::Error::from).boxed()),
        reader.fuse().boxed(),
        lasting(stored.into_stream().map_err(io::Error::other).boxed()),
    ]
}

/// Reads up to an error or the end, and says whether it was the end.
async fn drain(pieces: &mut Pieces, got: &mut Vec<u8>) -> bool {
    loop {
        match pieces.next().await {
            Some(Ok(piece)) => got.extend(piece),
            ending => return ending.is_none(),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn p4_d_the_reads_of_the_shared_table() {
    let (farm, whole) = (Farm::single().await, random_bytes(1, 24 * MIB));
    for case in table("reads") {
        farm.put("a", &whole).await;
        let client = &farm.client;
        let mut reads = readers(client).await.map(|pieces| (pieces, Vec::new()));
        for (pieces, got) in &mut reads {
            got.extend(pieces.next().await.unwrap().unwrap());
        }
        match case["event"].as_str().unwrap() {
            "is replaced" => _ = farm.put("a", &"new".into()).await,
            "is deleted" => _ = client.delete(BUCKET, "a", Default::default()).await.unwrap(),
            "times out" => farm.cluster.pause("serve"),
            event => panic!("{event} is no event"),
        }
        let drains = reads.iter_mut().map(|(pieces, got)| drain(pieces, got));
        let ends = futures::future::join_all(drains).await;
        if case["event"] == "times out" {
            farm.cluster.resume("serve");
        }
        assert_eq!(ends, [case["may_fail"] == false; 3]);
        for (pieces, got) in &mut reads {
            let is_sound =
                if drain(pieces, got).await { whole == *got } else { whole.starts_with(got) };
            assert!(is_sound, "{case}: {} bytes", got.len());
        }
    }
}
