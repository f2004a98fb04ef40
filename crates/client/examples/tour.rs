//! The code in docs/guide/rust.md. It makes the bucket `films`.

use std::error::Error;
use std::sync::Arc;

use bytes::Bytes;
use keelhaul_client::store::Store;
use keelhaul_client::{Client, Condition, Config, GetOptions, Key, PutOptions};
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
    while let Some(chunk) = download.next().await? {
        assert_eq!(chunk[0], 0x47);
    }

    let options = PutOptions {
        key: Some(Key::new("job-17")),
        condition: Some(Condition::Version(first.version)),
        ..PutOptions::default()
    };
    let second = client.put("films", "index.m3u8", Bytes::from("v2"), options.clone()).await?;
    let replay = client.put("films", "index.m3u8", Bytes::from("v2"), options).await?;
    assert_eq!(replay, second);

    let store: Arc<dyn ObjectStore> = Arc::new(Store::new(client.clone(), "films"));
    let path = Path::from("stats/day-1.csv");
    store.put(&path, "title,views\n".into()).await?;
    assert_eq!(store.get_range(&path, 0..5).await?, "title");
    Ok(())
}
