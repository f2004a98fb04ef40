//! The code in docs/guide/rust.md. It makes the buckets `films` and `masters`.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use keelhaul_client::store::Store;
use keelhaul_client::{
    BucketOptions, ChangeKind, Client, Condition, Config, GetOptions, Key, PutOptions, WatchFrom,
};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let client = Client::new(Config::find(None, None)?)?;
    tour(&client).await
}

pub(crate) async fn tour(client: &Client) -> Result<(), Box<dyn Error>> {
    client.create_bucket("films").await?;
    let playlist = Bytes::from("#EXTM3U\n");
    let first = client.put("films", "index.m3u8", playlist, PutOptions::default()).await?;

    let part = GetOptions { range: Some((1..4).into()), ..GetOptions::default() };
    assert_eq!(client.get("films", "index.m3u8", part).await?.bytes().await?, "EXT");

    let mut upload = client.upload("films", "live.ts", None, PutOptions::default());
    upload.write(vec![0x47; 188]).await?;
    upload.finish().await?;

    let mut download = client.get("films", "live.ts", GetOptions::default()).await?;
    while let Some(bytes) = download.next().await? {
        assert_eq!(bytes[0], 0x47);
    }

    let options = PutOptions {
        key: Some(Key::new("job-17")),
        condition: Some(Condition::Version(first.version)),
        ..PutOptions::default()
    };
    let second = client.put("films", "index.m3u8", Bytes::from("v2"), options.clone()).await?;
    let replay = client.put("films", "index.m3u8", Bytes::from("v2"), options).await?;
    assert_eq!(replay, second);

    let options = BucketOptions { feed: true, ..BucketOptions::default() };
    client.create_bucket_with("masters", options).await?;
    let mut watch = client.watch("masters", "in/", WatchFrom::Now).await?;
    client.put("masters", "in/film.mov", Bytes::from("frames"), PutOptions::default()).await?;
    let change = watch.next().await?;
    assert_eq!((&*change.name, change.kind()), ("in/film.mov", ChangeKind::Put));

    let patient = GetOptions { wait: Duration::from_secs(60), ..GetOptions::default() };
    assert_eq!(client.get("masters", "in/film.mov", patient).await?.bytes().await?, "frames");

    let store: Arc<dyn ObjectStore> = Arc::new(Store::new(client.clone(), "films"));
    let path = Path::from("stats/day-1.csv");
    store.put(&path, "title,views\n".into()).await?;
    assert_eq!(store.get_range(&path, 0..5).await?, "title");
    Ok(())
}
