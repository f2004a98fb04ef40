//! Brings the reports and histories of a run's parts to one machine, through the store itself.
//!
//! Part I leaves `I.jsonl` and then `I.json` in a folder that is named after the run. So a report
//! that is there has its history beside it, and nothing of an earlier run is taken for this one's.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Instant;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use keelhaul_client::{Client, Config, Download, ErrorKind, FileSource, GetOptions, PutOptions};

use crate::content::WRITE_ATTRIBUTE;
use crate::rendezvous::{self, CALL};
use crate::timers::{OPERATION_TIMEOUT, POLL};
use crate::{Error, Report, run};

const CONCURRENT_PARTS: usize = 8;

/// All that the parts of a run have left.
pub struct Gathered {
    /// The report of the whole.
    pub report: Report,
    /// The histories of the parts that kept one.
    pub histories: Vec<PathBuf>,
}

/// Leaves one part's report and history in the run's bucket, for [`gather`].
pub fn upload(report: &Report, history: Option<&Path>, config: Config) -> Result<(), Error> {
    let ([part], false) = (&report.parts[..], report.run.is_empty()) else {
        return Err(Error::Merge("only one of several parts can be uploaded"));
    };
    let (bucket, stem) = (&report.bucket, stem(&report.run, part.index));
    run::runtime("bench-upload")?.block_on(async {
        let client = Client::new(config)?;
        if let Some(path) = history {
            let file = File::open(path).and_then(FileSource::new).map_err(Error::file(path))?;
            client.put(bucket, &format!("{stem}.jsonl"), file, PutOptions::default()).await?;
        }
        let json = Bytes::from(serde_json::to_vec(report).expect("a report is plain data"));
        client.put(bucket, &format!("{stem}.json"), json, PutOptions::default()).await?;
        Ok(())
    })
}

/// Waits for every part of the latest run in `bucket`, and saves what they left in the empty folder `out`.
pub fn gather(bucket: &str, out: &Path, config: Config) -> Result<Gathered, Error> {
    fs::create_dir_all(out).map_err(Error::file(out))?;
    // The histories of two runs would be judged as one.
    if fs::read_dir(out).map_err(Error::file(out))?.next().is_some() {
        return Err(Error::file(out)(std::io::ErrorKind::DirectoryNotEmpty.into()));
    }
    run::runtime("bench-gather")?.block_on(async {
        let client = Client::new(config)?;
        let call = client.head(bucket, &rendezvous::name(CALL), None).await?;
        let run = call.metadata.and_then(|it| Some(it.attributes.get(WRITE_ATTRIBUTE)?.to_owned()));
        // A part must first end its run, and upload its history.
        let (run, deadline) = (run.unwrap_or_default(), Instant::now() + 8 * OPERATION_TIMEOUT);
        let parts = Parts { client, bucket, run, out, deadline };

        let first = parts.fetch(0).await?;
        let count = first.report.parts.first().map_or(1, |part| part.count);
        let others = stream::iter(1..count).map(|index| parts.fetch(index));
        let add = async |mut whole: Gathered, part: Gathered| {
            whole.histories.extend(part.histories);
            Ok(Gathered { report: whole.report.merge(part.report)?, ..whole })
        };
        others.buffered(CONCURRENT_PARTS).try_fold(first, add).await
    })
}

struct Parts<'a> {
    client: Client,
    bucket: &'a str,
    run: String,
    out: &'a Path,
    deadline: Instant,
}

impl Parts<'_> {
    async fn fetch(&self, index: u32) -> Result<Gathered, Error> {
        let report = loop {
            if let Some(path) = self.save(index, "json").await? {
                break Report::load(&path)?;
            }
            if Instant::now() > self.deadline {
                let reason = format!("part {index} has uploaded no report in 15 minutes");
                return Err(Error::Store { task: "gather", reason });
            }
            tokio::time::sleep(POLL).await;
        };
        Ok(Gathered { report, histories: Vec::from_iter(self.save(index, "jsonl").await?) })
    }

    /// Downloads one of a part's files, if it is there.
    async fn save(&self, index: u32, extension: &str) -> Result<Option<PathBuf>, Error> {
        let name = format!("{}.{extension}", stem(&self.run, index));
        let path = self.out.join(format!("part-{index}.{extension}"));
        match self.client.get(self.bucket, &name, GetOptions::default()).await {
            Ok(download) => write(download, &path).await.map(|()| Some(path)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error.into()),
        }
    }
}

async fn write(mut download: Download, path: &Path) -> Result<(), Error> {
    let mut file = File::create(path).map_err(Error::file(path))?;
    while let Some(bytes) = download.next().await? {
        file.write_all(&bytes).map_err(Error::file(path))?;
    }
    Ok(())
}

fn stem(run: &str, index: u32) -> String {
    rendezvous::name(&format!("{run}/{index}"))
}
