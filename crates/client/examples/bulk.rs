//! Times one large upload from memory and its download, and prints both in MB/s. Other languages'
//! clients are measured against it.
//!
//! Usage: `bulk BUCKET MIB`, with `KEELHAUL_CONFIG` set.

use std::error::Error;
use std::time::Instant;

use bytes::Bytes;
use keelhaul_client::{Client, Config, GetOptions, PutOptions};

const MIB: usize = 1 << 20;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let bucket = arguments.next().ok_or("usage: bulk BUCKET MIB")?;
    let pieces: usize = arguments.next().ok_or("usage: bulk BUCKET MIB")?.parse()?;
    let piece = Bytes::from_iter(rand::random_iter::<u8>().take(MIB));
    let whole = Bytes::from(piece.repeat(pieces));
    let client = Client::new(Config::find(None, None)?)?;
    client.ready().await?;
    let report = |what, start: Instant| {
        println!("{what} {:.0}", (pieces * MIB) as f64 / 1e6 / start.elapsed().as_secs_f64());
    };

    let start = Instant::now();
    client.put_parallel(&bucket, "bulk", whole.clone(), PutOptions::default()).await?;
    report("put", start);

    let start = Instant::now();
    let mut upload = client.upload(&bucket, "bulk", None, PutOptions::default());
    for _ in 0..pieces {
        upload.write(piece.clone()).await?;
    }
    upload.finish().await?;
    report("write", start);

    let start = Instant::now();
    let bytes = client.get(&bucket, "bulk", GetOptions::default()).await?.bytes().await?;
    report("get", start);
    assert!(bytes == whole);

    let start = Instant::now();
    let mut download = client.get(&bucket, "bulk", GetOptions::default()).await?;
    while download.next().await?.is_some() {}
    report("read", start);
    Ok(())
}
