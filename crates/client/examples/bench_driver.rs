//! Times calls of the Rust client, against which the other languages' are measured.
//! `bench/compare/interfaces.py` describes its job.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use keelhaul_client::{Client, Config, GetOptions, PutOptions, Result};
use tokio::task::JoinSet;

#[derive(serde::Deserialize)]
struct Job {
    call: Call,
    bucket: String,
    prefix: String,
    data: String,
    size: usize,
    stride: usize,
    streams: usize,
    objects: usize,
    calls: usize,
    #[serde(skip)]
    begun: AtomicUsize,
}

#[derive(serde::Deserialize)]
#[serde(rename_all = "lowercase")]
enum Call {
    Put,
    Get,
    Read,
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let job = std::env::args().nth(1).ok_or("usage: bench_driver JOB")?;
    let job: Arc<Job> = Arc::new(serde_json::from_str(&job)?);
    let data = Bytes::from(std::fs::read(&job.data)?);
    let client = Client::new(Config::find(None, None)?)?;
    client.ready().await?;

    let start = Instant::now();
    let stream = |_| job.clone().run(client.clone(), data.clone());
    for result in JoinSet::from_iter((0..job.streams).map(stream)).join_all().await {
        result?;
    }
    println!("{}", start.elapsed().as_secs_f64());
    Ok(())
}

impl Job {
    async fn run(self: Arc<Self>, client: Client, data: Bytes) -> Result<()> {
        let numbers = std::iter::repeat_with(|| self.begun.fetch_add(1, Relaxed));
        for number in numbers.take_while(|number| *number < self.calls) {
            let object = number % self.objects;
            let body = data.slice(object * self.stride..).slice(..self.size);
            self.call(&client, &format!("{}/{object}", self.prefix), body).await?;
        }
        Ok(())
    }

    async fn call(&self, client: &Client, name: &str, body: Bytes) -> Result<()> {
        let get = || client.get(&self.bucket, name, GetOptions::default());
        match self.call {
            Call::Put => _ = client.put(&self.bucket, name, body, PutOptions::default()).await?,
            Call::Get => assert!(get().await?.bytes().await? == body, "wrong bytes"),
            Call::Read => {
                let (mut download, mut rest) = (get().await?, &*body);
                while let Some(chunk) = download.next().await? {
                    rest = rest.strip_prefix(&*chunk).expect("wrong bytes");
                }
                assert!(rest.is_empty(), "too few bytes");
            }
        }
        Ok(())
    }
}
